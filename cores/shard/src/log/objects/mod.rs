//! A log that is kept in the store: one object for each record, created only if its position is free.
//!
//! A few appends may be in flight, but a record counts only once all before it are there. A successor
//! puts its fence in the first free position, which the old owner can therefore never get past, and
//! goes on beyond the few that the old owner may still write. Fences are never trimmed, which makes
//! them hold for ever.
//!
//! A log that has lost its last records looks whole. So a second write notes its new end before a
//! change is confirmed to a client, and a replay must reach that.

mod end;
mod landmarks;
mod mark;
mod replay;
mod trimming;

use std::time::Duration;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::Condition;
use baton_protocol::{Level, Tick};
use bytes::Bytes;

use self::end::End;
pub use self::end::{EndNote, position_in_end};
pub use self::replay::{Batch, Replay, Verdict};
pub use self::trimming::Trimming;
use super::record::{Record, record_key};
use crate::interface::Config;
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::Lsn;

/// The most appends in flight. This number is part of the format, as a fence skips this many
/// positions.
pub const PIPELINE: u64 = 4;
/// The most positions in a row that a crash leaves empty: those that a fence skips, and then those of appends
/// that a later one has overtaken.
pub const LOG_GAP_MAX: u64 = 2 * (PIPELINE - 1);

impl Record {
    /// How many positions it takes as an object, and below which position its writer knew all to be there.
    pub fn reach(&self) -> (u64, u64) {
        (if self.is_fence() { PIPELINE } else { 1 }, self.durable_below)
    }
}

/// Whether the log goes on with keepers after this record.
pub fn is_last_object(key: &str, record: &[u8]) -> bool {
    Level::WITHOUT_KEEPERS.passed_by(key, record).is_some_and(Level::has_keepers)
}

/// How far the owner has come with its log.
pub struct Tail {
    pub term: u64,
    /// All records before this position count.
    pub position: u64,
    /// The last edit in those.
    pub committed: Lsn,
    /// The records that follow, whose appends are under way.
    pub in_flight: Vec<Bytes>,
    /// The last edit in those.
    pub appended: Lsn,
    /// Somebody waits for the edits up to this one.
    pub needed: Lsn,
    pub append_time: Duration,
}

/// The owner's side.
#[derive(Default)]
pub struct ObjectLog {
    /// The position of the first record that this owner has sealed with that level or a later one.
    first_of_level_14: Option<u64>,
    end: End,
    /// The end cannot be noted, so nothing is appended either. The shard then stops serving, and no
    /// time counts against the writers that wait for their answers.
    is_end_stuck: bool,
}

impl ObjectLog {
    pub fn window(&self) -> usize {
        if self.is_end_stuck { 0 } else { PIPELINE as usize }
    }

    /// The records below `counted` are known to be there.
    pub fn append(
        &mut self,
        position: u64,
        counted: u64,
        body: Bytes,
        config: &Config,
        io: &mut Io,
    ) {
        // A successor that has replayed a record of level 14 fences as that level asks, and no other need.
        let when = if is_off(Defence::Fence) {
            Condition::Always
        } else if io.level() >= Level::L14
            && *self.first_of_level_14.get_or_insert(position) < counted
        {
            Condition::Next
        } else {
            Condition::Absent
        };
        io.put(Purpose::Log(LogIo::Append(position)), record_key(config.id, position), body, when);
    }

    /// The last edit whose loss a successor would notice. `None` until a note covers the replay.
    pub fn confirmed(&self, committed: Lsn) -> Option<Lsn> {
        self.end.covered.min(Some(committed))
    }

    /// For how long a confirmation has been waiting for the note of the end.
    pub fn unnoted_for(&self, now: Tick) -> Duration {
        self.end.stalled_for(now)
    }

    /// Takes no appends while the note of the end has been waiting for longer than `patience`.
    pub fn review_stall(&mut self, now: Tick, patience: Duration) {
        self.is_end_stuck = self.unnoted_for(now) > patience;
    }

    pub fn poll(&mut self, now: Tick, tail: &Tail, config: &Config, io: &mut Io) {
        self.end.poll(now, tail, config, io);
    }

    /// The store has answered a write of the note of the end, or a read that followed a lost one.
    pub fn noted(&mut self, what: LogIo, answer: Answer, term: u64, config: &Config, io: &mut Io) {
        match what {
            LogIo::WriteEnd(place) => self.end.written(place, answer, config, io),
            LogIo::ReadEnd(place) => self.end.read_again(place, term, answer, config, io),
            _ => unreachable!("{what:?} is about no note"),
        }
    }
}
