//! What records rely on beside the log, for a repair that puts them back into a store which has lost them.
//!
//! A shard forgets what it has handed to the store. So a record that says so destroys the only copy, if its object
//! has gone with the store.

use baton_protocol::codec::{Damaged, decode_stored, unseal_bytes};
use baton_protocol::events::SegmentId;
use baton_protocol::stored::Value;
use baton_protocol::{Extent, Id, Ino, Level, SessionId, ShardId};
use bytes::Bytes;

use crate::events::Segment;
use crate::format::{Claim, Key, SERIAL_LIMIT, Stored, open};
use crate::log::{Record, record_key};
use crate::state::{Edit, EventEdit, Lsn, ServiceTime, State};

#[derive(Default)]
pub struct Needs {
    /// A move hands over only what is not yet in pages, and the exporter forgets the rest. That a snapshot, or a part
    /// of a long group, can do without the pages that were written before it has not been shown.
    pub later_pages: bool,
    /// The keys of blocks into which the shard has compacted bytes that it then gives up.
    pub compacted_blocks: Vec<String>,
    /// See [`Replay`].
    pub segments_of_events: bool,
}

impl Needs {
    pub fn of(shard: ShardId, records: &[(u64, Bytes)]) -> Result<Needs, Damaged> {
        let mut needs = Needs::default();
        for (position, body) in records {
            let record: Record = open(&record_key(shard, *position), body)?;
            needs.later_pages |= record.is_a_part();
            record.edits.iter().try_for_each(|edit| needs.add(edit))?;
        }
        needs.compacted_blocks.sort();
        needs.compacted_blocks.dedup();
        Ok(needs)
    }

    fn add(&mut self, edit: &Edit) -> Result<(), Damaged> {
        use Edit::*;
        match edit {
            Export { .. }
            | Delivered { .. }
            | Import { .. }
            | PrecopyBuffer { .. }
            | Snapshot(_) => self.later_pages = true,
            PackedPuts(puts) => puts.unpack()?.iter().try_for_each(|it| self.add(it))?,
            &Put {
                home,
                key: Key::File { serial: serial @ ..SERIAL_LIMIT, end: 1.. },
                value: Some(ref value),
            } => {
                let block = Extent::load(value)?.block().filter(|it| it.session == SessionId(0));
                self.compacted_blocks.extend(block.map(|it| it.key(home.file(Ino(serial)))));
            }
            Event(_, EventEdit::Stored) => self.segments_of_events = true,
            _ => {}
        }
        Ok(())
    }
}

/// Replays a log from its checkpoint, to make the segments of events again that its records call stored.
pub struct Replay {
    shard: ShardId,
    state: State,
    /// Of the next record.
    pub position: u64,
    parts: Vec<u8>,
    segments: Vec<(SegmentId, Segment)>,
}

impl Replay {
    pub fn checkpoint_keys(shard: ShardId, claim: &Claim) -> Vec<String> {
        claim
            .checkpoint
            .iter()
            .flat_map(|it| (0..it.parts).map(|part| it.key(shard, part)))
            .collect()
    }

    /// `checkpoint` has the objects with those keys.
    pub fn begin(shard: ShardId, claim: &Claim, checkpoint: &[Bytes]) -> Result<Replay, Damaged> {
        let mut encoded = Vec::new();
        for (key, part) in Replay::checkpoint_keys(shard, claim).iter().zip(checkpoint) {
            encoded.extend_from_slice(unseal_bytes(key, part)?);
        }
        let state =
            if checkpoint.is_empty() { State::new(shard) } else { decode_stored(&encoded)? };
        let (position, parts, segments) = (claim.replay_from(), Vec::new(), Vec::new());
        state
            .is_sound()
            .then_some(Replay { shard, state, position, parts, segments })
            .ok_or(Damaged::Malformed)
    }

    pub fn add(&mut self, body: &[u8], is_object: bool) -> Result<(), Damaged> {
        let mut record: Record = open(&record_key(self.shard, self.position), body)?;
        self.position += if is_object { record.reach().0 } else { 1 };
        record.join(&mut self.parts)?;
        for edit in record.edits {
            match edit {
                Edit::Fence => self.parts.clear(),
                Edit::Event(volume, EventEdit::Stored) => {
                    self.segments.extend(self.first_closed(volume))
                }
                _ => {}
            }
            self.state.apply(edit, Lsn::default(), ServiceTime::START);
        }
        Ok(())
    }

    fn first_closed(&self, volume: Id) -> Option<(SegmentId, Segment)> {
        let events = &self.state.own.events;
        let (stream, began) = (events.streams.get(&volume)?, events.recordings.get(&volume)?.began);
        let id = SegmentId { shard: self.shard, volume, began, number: stream.stored };
        Some((id, Segment::of(stream.closed.front()?)))
    }

    /// The keys and objects of those that have not expired.
    pub fn segments(&self, level: Level) -> Vec<(String, Bytes)> {
        let events = &self.state.own.events;
        let is_kept = |id: &SegmentId| {
            events.recordings.get(&id.volume).is_some_and(|it| it.began == id.began)
                && events.streams.get(&id.volume).is_some_and(|it| it.first_segment() <= id.number)
        };
        let kept = self.segments.iter().filter(|(id, _)| is_kept(id));
        kept.map(|(id, segment)| (id.key(), level.seal(&id.key(), segment))).collect()
    }
}
