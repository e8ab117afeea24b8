//! Reads the streams of all shards as one, in order of time.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::events::{Batch, Cursor, Event, Position, Question, SegmentId, Summary};
use baton_protocol::{Error as Refusal, Outcome, ShardId, Timestamp};
use futures::future::try_join_all;

use super::{EventError, Result, Streams};
use crate::Error;

/// So much of what a round has read is kept for its second pass.
const KEPT_BYTES_MAX: usize = 128 << 20;

/// The stream of one shard.
#[derive(Default)]
struct Feed {
    position: Position,
    /// Nothing is taken from here on.
    end: Position,
    /// The rest of the last batch.
    events: VecDeque<Event>,
    is_closed: bool,
    kept: BTreeMap<Position, Batch>,
    kept_bytes: usize,
}

pub struct Merge {
    streams: Streams,
    began: Timestamp,
    /// In order of shard.
    feeds: Vec<Feed>,
}

impl Streams {
    async fn read(&self, (shard, began): (ShardId, Timestamp), from: Position) -> Result<Batch> {
        match self.ask(shard, Question::Read { began, from }).await {
            Ok(Outcome::Events(batch)) if batch.index <= from.index => Ok(batch),
            Ok(_) => Err(Error::BadAnswer.into()),
            Err(EventError::Client(Error::Refused(Refusal::Stale))) => Err(EventError::Expired),
            Err(EventError::Client(Error::Refused(Refusal::Corrupt))) => {
                Err(EventError::Lost(SegmentId {
                    shard,
                    volume: self.volume,
                    began,
                    number: from.segment,
                }))
            }
            Err(error) => Err(error),
        }
    }

    /// The position of the stream's first event from that time on.
    pub(super) async fn seek(
        &self,
        stream: (ShardId, Timestamp),
        summary: &Summary,
        time: Timestamp,
    ) -> Result<Position> {
        let (mut segments, mut found) =
            (summary.first_segment()..summary.end.segment + 1, summary.end);
        // What is wrong with the segment before those that are left.
        let mut doubt = None;
        while !segments.is_empty() {
            let segment = segments.start.midpoint(segments.end);
            let events = match self.read(stream, Position::start_of(segment)).await {
                Err(error @ (EventError::Lost(_) | EventError::Expired)) => {
                    (segments.start, doubt) = (segment + 1, Some(error));
                    continue;
                }
                batch => unpack(&batch?)?,
            };
            match events.iter().position(|it| it.time >= time) {
                Some(index @ 1..) => return Ok(Position { segment, index: index as u32 }),
                None if !events.is_empty() => (segments.start, doubt) = (segment + 1, None),
                _ => (segments.end, found) = (segment, Position::start_of(segment)),
            }
        }
        doubt.filter(|it| *it != EventError::Expired).map_or(Ok(found), Err)
    }
}

fn unpack(batch: &Batch) -> Result<Vec<Event>> {
    Ok(batch.events.unpack().map_err(|_| Error::BadAnswer)?)
}

impl Feed {
    fn is_dry(&self) -> bool {
        self.events.is_empty() && self.position < self.end
    }

    async fn fill(
        &mut self,
        streams: &Streams,
        stream: (ShardId, Timestamp),
        room: usize,
    ) -> Result<()> {
        while self.is_dry() {
            if std::mem::take(&mut self.is_closed) {
                self.position = Position::start_of(self.position.segment + 1);
                continue;
            }
            let batch = match self.kept.get(&self.position) {
                Some(batch) => batch.clone(),
                None => streams.read(stream, self.position).await?,
            };
            let passed = (self.position.index - batch.index) as usize;
            self.events.extend(unpack(&batch)?.into_iter().skip(passed));
            self.is_closed = batch.is_closed;
            if self.events.is_empty() && !self.is_closed {
                return Err(Error::BadAnswer.into());
            } else if self.kept_bytes < room {
                self.kept_bytes += batch.events.bytes();
                self.kept.insert(self.position, batch);
            }
        }
        Ok(())
    }
}

impl Merge {
    /// It has no events until it is [given ends](Merge::end_at).
    pub fn at(streams: &Streams, cursor: &Cursor) -> Merge {
        let mut merge = Merge { streams: streams.clone(), began: cursor.began, feeds: Vec::new() };
        merge.rewind(cursor);
        merge
    }

    pub fn rewind(&mut self, cursor: &Cursor) {
        let shards = cursor.positions.last_key_value().map_or(0, |(it, _)| usize::from(it.0) + 1);
        self.feeds.resize_with(shards.max(self.feeds.len()), Feed::default);
        for (shard, feed) in (0..).map(ShardId).zip(&mut self.feeds) {
            feed.position = cursor.positions.get(&shard).copied().unwrap_or_default();
            (feed.events, feed.is_closed) = Default::default();
        }
    }

    /// Any further shard's stream ends at its start.
    pub fn end_at(&mut self, ends: &[Position]) {
        self.feeds.resize_with(ends.len().max(self.feeds.len()), Feed::default);
        for (shard, feed) in self.feeds.iter_mut().enumerate() {
            feed.end = ends.get(shard).copied().unwrap_or_default();
        }
    }

    pub fn positions(&self) -> impl Iterator<Item = Position> {
        self.feeds.iter().map(|it| it.position)
    }

    pub fn has_reached(&self, ends: &[Position]) -> bool {
        self.positions().zip(ends).all(|(position, end)| position >= *end)
    }

    pub async fn next(&mut self) -> Result<Option<Event>> {
        if self.feeds.iter().any(Feed::is_dry) {
            let (streams, room) = (&self.streams, KEPT_BYTES_MAX / self.feeds.len());
            let feeds = (0..).map(ShardId).zip(&mut self.feeds).filter(|(_, it)| it.is_dry());
            try_join_all(feeds.map(|(shard, it)| it.fill(streams, (shard, self.began), room)))
                .await?;
        }
        let left = self.feeds.iter_mut().filter(|it| it.position < it.end);
        let Some(feed) = left.min_by_key(|it| it.events[0].time) else { return Ok(None) };
        feed.position.index += 1;
        Ok(feed.events.pop_front())
    }
}
