//! Takes closed segments to the store, fetches them for readers, and deletes those that have expired.
//!
//! A segment is written only once the store has the edit that closed it. So every start of the shard writes the same
//! events under its key, and a late write does no harm. What a crash leaves undeleted is the sweep's.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::time::Duration;

use baton_protocol::codec::unseal;
use baton_protocol::events::{Batch, Event, Expired, Packed, Position, SegmentId};
use baton_protocol::store::Condition;
use baton_protocol::{Error, Id, ShardId, Tick, Timestamp};
use serde::{Deserialize, Serialize};

use crate::context::Context;
use crate::interface;
use crate::io::{Answer, EventIo, Purpose};
use crate::peer::Message;
use crate::state::{Edit, EventEdit, Lsn, Stream};
use crate::usage::Accounts;
use crate::waiting::{Halt, Wait};

/// An open segment is closed at this age, or at an eighth of the time for which its events are kept.
const OPEN_MAX: Duration = Duration::from_secs(600);
/// Changes in a volume wait while so many of its closed segments are not stored.
const UNSTORED_MAX: usize = 64;
const WRITES_MAX: usize = 8;
const READS_MAX: usize = 32;
const DELETIONS_MAX: usize = 16;
const FETCHED_MAX: usize = 2 * READS_MAX;

/// As it is stored.
#[derive(Clone, Serialize, Deserialize)]
pub struct Segment {
    count: u32,
    /// The time of its last event.
    last: Timestamp,
    events: Packed,
}

/// Segments of one stream.
struct Span {
    of: SegmentId,
    numbers: Range<u64>,
}

/// What is known of a stream besides the log.
struct Progress {
    /// Those that the store has, as of the last poll.
    stored: Span,
    /// The segments before this one were closed by the edits up to this.
    closed: (u64, Lsn),
    /// Those before this one may be written.
    settled: u64,
    /// The next to expire is judged by this segment, which is the oldest that can be read.
    oldest: u64,
    /// What will have expired when it does.
    next_to_expire: Option<Expired>,
}

struct Fetched {
    id: SegmentId,
    at: Tick,
    /// `None` if it is missing or damaged.
    segment: Option<Segment>,
}

#[derive(Default)]
pub struct Archive {
    streams: BTreeMap<Id, Progress>,
    /// Whether the store has each, of those that the log does not call stored yet.
    writes: BTreeMap<SegmentId, bool>,
    reads: BTreeSet<SegmentId>,
    fetched: VecDeque<Fetched>,
    /// Each may be deleted once the store has that edit.
    spent: VecDeque<(Span, Lsn)>,
    deletions: usize,
    /// When the other shards are next told the time.
    tell_at: Tick,
}

fn age(now: Timestamp, time: Timestamp) -> Duration {
    Duration::from_nanos(now.0.saturating_sub(time.0).max(0) as u64)
}

impl Archive {
    /// Whether a change of `id` must wait for the store to take segments.
    pub fn is_backed_up(cx: &Context, id: Id) -> bool {
        let events = &cx.state.own.events;
        let stream = events.recorded(id).and_then(|volume| events.streams.get(&volume));
        stream.is_some_and(|it| it.closed.len() >= UNSTORED_MAX)
    }

    /// Call it now and then while the shard serves, and whenever the store has answered.
    pub fn poll(&mut self, cx: &mut Context, accounts: &Accounts, peers: &[ShardId]) {
        if cx.state.own.events.recordings.is_empty()
            && self.streams.is_empty()
            && self.spent.is_empty()
        {
            return;
        }
        self.fetched.retain(|it| cx.now() - it.at < cx.timing().read_lease());
        let others = Vec::from_iter(peers.iter().filter(|it| **it != cx.config.id));
        let now = cx.time_for_expiry(others.is_empty());
        if cx.now() >= self.tell_at
            && cx.state.own.events.recordings.values().any(|it| it.keep.is_some())
        {
            self.tell_at = cx.now() + cx.timing().announcement();
            let shown = cx.wall();
            others.into_iter().for_each(|to| cx.io.tell(*to, Message::Clock(shown)));
            cx.review_clocks();
        }
        if cx.may_change().is_ok() {
            let volumes = cx.state.own.events.recordings.keys().copied();
            for volume in Vec::from_iter(volumes.filter(|it| accounts.has_removed(*it))) {
                cx.log(Edit::Event(volume, EventEdit::Forget));
            }
            self.follow_streams(cx);
            for volume in Vec::from_iter(self.streams.keys().copied()) {
                self.store_closed(cx, volume);
                self.expire(cx, volume, now);
            }
        }
        self.delete_spent(cx);
    }

    /// Notices the segments that the state has ceased to name, for whatever reason.
    fn follow_streams(&mut self, cx: &Context) {
        let (events, latest) = (&cx.state.own.events, cx.log.latest);
        let is_over = |volume: &Id, it: &mut Progress| {
            !events.streams.contains_key(volume)
                || events.recordings[volume].began != it.stored.of.began
        };
        for (_, Progress { mut stored, settled, .. }) in self.streams.extract_if(.., is_over) {
            stored.numbers.end = stored.numbers.end.max(settled);
            self.writes.retain(|id, is_done| !*is_done || id.volume != stored.of.volume);
            self.spent.push_back((stored, latest));
        }
        for (&volume, stream) in &events.streams {
            let (first, began) = (stream.first_segment(), events.recordings[&volume].began);
            let of = SegmentId { shard: cx.config.id, volume, began, number: 0 };
            let progress = self.streams.entry(volume).or_insert_with(|| Progress {
                stored: Span { of, numbers: first..first },
                closed: (0, Lsn::default()),
                settled: 0,
                oldest: first,
                next_to_expire: None,
            });
            let before = std::mem::replace(&mut progress.stored.numbers, first..stream.stored);
            if before.start < first {
                self.spent.push_back((Span { of, numbers: before.start..first }, latest));
            }
        }
    }

    fn store_closed(&mut self, cx: &mut Context, volume: Id) {
        let progress = self.streams.get_mut(&volume).expect("it is followed");
        let id = |number| SegmentId { number, ..progress.stored.of };
        while self.writes.get(&id(stream(cx, volume).stored)) == Some(&true) {
            self.writes.remove(&id(stream(cx, volume).stored));
            cx.log(Edit::Event(volume, EventEdit::Stored));
            cx.waiting.wake(Wait::Segment);
        }
        let longest = OPEN_MAX.min(keep(cx, volume) / 8);
        if stream(cx, volume).open.first().is_some_and(|it| age(cx.wall(), it.time) >= longest) {
            cx.log(Edit::Event(volume, EventEdit::Close));
        }
        let stream = stream(cx, volume);
        if progress.closed.0 == progress.settled {
            progress.closed = (stream.end().segment, cx.log.latest);
        }
        if progress.closed.0 > progress.settled && cx.log.await_durable(progress.closed.1) {
            progress.settled = progress.closed.0;
        }
        let mut room = WRITES_MAX.saturating_sub(self.writes.values().filter(|it| !**it).count());
        let mut puts = Vec::new();
        for (number, events) in (stream.stored..progress.settled).zip(&stream.closed) {
            if room > 0 && !self.writes.contains_key(&id(number)) {
                puts.push((id(number), Segment::of(events)));
                room -= 1;
            }
        }
        for (id, segment) in puts {
            let body = cx.io.level().seal(&id.key(), &segment);
            cx.io.put(Purpose::Events(EventIo::Write(id)), id.key(), body, Condition::Always);
            self.writes.insert(id, false);
        }
    }

    /// Events are kept a little longer than was asked, so that a reader who begins with the oldest can finish.
    fn expire(&mut self, cx: &mut Context, volume: Id, now: Option<Timestamp>) {
        let (progress, keep) =
            (self.streams.get_mut(&volume).expect("it is followed"), keep(cx, volume));
        let is_due = |it: &mut Expired| {
            now.is_some_and(|now| age(now, it.time) > keep.saturating_add(keep / 16))
        };
        if let Some(expired) = progress.next_to_expire.take_if(is_due) {
            cx.log(Edit::Event(volume, EventEdit::Expire(expired)));
            progress.oldest += 1;
        }
        if progress.next_to_expire.is_none() && progress.oldest < stream(cx, volume).stored {
            let id = SegmentId { number: progress.oldest, ..progress.stored.of };
            self.fetch(cx, id);
        }
    }

    fn delete_spent(&mut self, cx: &mut Context) {
        while self.deletions < DELETIONS_MAX
            && let Some((span, after)) = self.spent.front_mut()
            && cx.log.await_durable(*after)
        {
            match span.numbers.next() {
                Some(number) => {
                    let key = SegmentId { number, ..span.of }.key();
                    cx.io.delete(Purpose::Events(EventIo::Delete), key);
                    self.deletions += 1;
                }
                None => drop(self.spent.pop_front()),
            }
        }
    }

    fn fetch(&mut self, cx: &mut Context, id: SegmentId) {
        if self.reads.len() < READS_MAX && self.reads.insert(id) {
            cx.io.get(Purpose::Events(EventIo::Read(id)), id.key());
        }
    }

    pub fn answered(&mut self, cx: &mut Context, what: EventIo, answer: Answer) {
        match what {
            EventIo::Write(id) if self.progress_of(id).is_some() => {
                _ = self.writes.insert(id, true)
            }
            EventIo::Write(id) => {
                self.writes.remove(&id);
                let numbers = id.number..id.number + 1;
                self.spent.push_back((Span { of: id, numbers }, cx.log.latest));
            }
            EventIo::Delete => self.deletions -= 1,
            EventIo::Read(id) => self.was_fetched(cx, id, answer),
        }
    }

    fn progress_of(&mut self, id: SegmentId) -> Option<&mut Progress> {
        self.streams.get_mut(&id.volume).filter(|it| it.stored.of.began == id.began)
    }

    fn was_fetched(&mut self, cx: &mut Context, id: SegmentId, answer: Answer) {
        let segment = match answer {
            Answer::Found(body, _) => {
                unseal::<Segment>(&id.key(), &body).map_err(|it| it.to_string())
            }
            _ => Err("it is missing".into()),
        };
        if let Some(progress) = self.progress_of(id) {
            match &segment {
                Ok(Segment { count, last, .. }) if progress.oldest == id.number => {
                    let end = Position { segment: id.number, index: *count };
                    progress.next_to_expire = Some(Expired { end, time: *last });
                }
                Err(why) if progress.stored.numbers.start <= id.number => {
                    let is_awaited =
                        progress.oldest == id.number && progress.next_to_expire.is_none();
                    progress.oldest += u64::from(is_awaited);
                    cx.io.report(interface::Event::Damaged { key: id.key(), why: why.clone() });
                }
                _ => {}
            }
        }
        self.reads.remove(&id);
        self.fetched.retain(|it| it.id != id);
        self.fetched.truncate(FETCHED_MAX - 1);
        self.fetched.push_front(Fetched { id, at: cx.now(), segment: segment.ok() });
        cx.waiting.wake(Wait::Segment);
    }

    /// See [`Question::Read`](baton_protocol::events::Question::Read).
    pub fn read(&mut self, cx: &mut Context, id: SegmentId, index: u32) -> Result<Batch, Halt> {
        let (events, none) = (&cx.state.own.events, Stream::default());
        if events.recorded(id.volume).is_none() || events.recordings[&id.volume].began != id.began {
            return Err(Error::Stale.into());
        }
        let stream = events.streams.get(&id.volume).unwrap_or(&none);
        let from = Position { segment: id.number, index };
        match (stream.expired.filter(|it| from <= it.end), id.number.checked_sub(stream.stored)) {
            (Some(expired), _) if from < expired.end => Err(Error::Stale.into()),
            (Some(_), _) => Ok(Batch { index, events: Packed::of(&[]), is_closed: true }),
            _ if from > stream.end() || id.number < stream.first_segment() => {
                Err(Error::Invalid.into())
            }
            (None, Some(unstored)) => {
                let closed = stream.closed.get(unstored as usize);
                let events =
                    closed.unwrap_or(&stream.open).get(index as usize..).ok_or(Error::Invalid)?;
                Ok(Batch { index, events: Packed::of(events), is_closed: closed.is_some() })
            }
            (None, None) => {
                match self.fetched.iter().find(|it| it.id == id).map(|it| &it.segment) {
                    Some(Some(it)) => {
                        Ok(Batch { index: 0, events: it.events.clone(), is_closed: true })
                    }
                    Some(None) => Err(Error::Corrupt.into()),
                    None => {
                        self.fetch(cx, id);
                        Err(Wait::Segment.into())
                    }
                }
            }
        }
    }
}

impl Segment {
    pub(crate) fn of(events: &[Event]) -> Segment {
        let last = events.iter().map(|it| it.time).max().unwrap_or_default();
        Segment { count: events.len() as u32, last, events: Packed::of(events) }
    }
}

fn stream(cx: &Context, volume: Id) -> &Stream {
    &cx.state.own.events.streams[&volume]
}

fn keep(cx: &Context, volume: Id) -> Duration {
    cx.state.own.events.recordings[&volume].keep.expect("it has a stream")
}
