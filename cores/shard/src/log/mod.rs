//! The shard's log: one object per group commit, each created only if its position is free.
//!
//! One append is in flight at a time, so a deposed owner's next position is exactly where its
//! successor put the fence. Fences are never trimmed, which makes them hold for ever.
//!
//! The log is also the shard's own lease: it promises nothing beyond one read lease after the start
//! of its last successful append, and that is how long a successor waits.

mod checkpoint;
mod recovery;

use std::time::Duration;

use baton_protocol::codec::seal;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::Condition;
use baton_protocol::{ShardId, Tick};
use serde::{Deserialize, Serialize};

use self::checkpoint::Checkpoints;
pub use self::checkpoint::Trimmed;
pub use self::recovery::{Recovered, Recovery};
use crate::audit::{Stored, are_counts};
use crate::io::{Answer, Io, Purpose};
use crate::state::{Edit, Stamp, State};
use crate::{Config, Stop};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogIo {
    ReadClaim,
    WriteClaim,
    ReadCheckpoint,
    WriteCheckpoint,
    Read(u64),
    Append,
    Trim,
}

#[derive(Debug, Serialize, Deserialize)]
pub struct Record {
    /// Only one start of the shard has this term, so a record that is read back is surely its own.
    term: u64,
    inos_drawn: u64,
    edits: Vec<Edit>,
}

impl Stored for Record {
    fn is_sound(&self) -> bool {
        let is_unsound = |edit: &Edit| matches!(edit, Edit::Import { consignment, .. } if !consignment.is_sound());
        are_counts([self.term, self.inos_drawn]) && !self.edits.iter().any(is_unsound)
    }
}

fn record_key(shard: ShardId, position: u64) -> String {
    format!("log/{shard}/{position:016x}")
}

struct Append {
    started: Tick,
    through: Stamp,
    epoch: u64,
}

#[derive(Default)]
pub struct Log {
    pub term: u64,
    /// Where the next record goes, or the one in flight.
    pub position: u64,
    pub latest: Stamp,
    pub durable: Stamp,
    /// Only this may be written into pages: a higher one might never reach the log.
    pub durable_epoch: u64,
    pub promised_until: Tick,
    open: Vec<Edit>,
    open_bytes: usize,
    in_flight: Option<Append>,
    heartbeat_due: Tick,
    checkpoints: Checkpoints,
}

impl Log {
    pub fn push(&mut self, edit: Edit) -> Stamp {
        self.open_bytes += match &edit {
            Edit::Put { value: Some(value), .. } => 32 + value.len(),
            _ => 64,
        };
        self.open.push(edit);
        self.latest.0 += 1;
        self.latest
    }

    pub fn is_backed_up(&self, config: &Config) -> bool {
        self.open_bytes >= config.limits.dirty_bytes / 4
    }

    pub fn stalled_for(&self, now: Tick) -> Duration {
        self.in_flight.as_ref().map_or(Duration::ZERO, |append| now - append.started)
    }

    /// Appends all that was pushed while the last append was in flight, or a heartbeat.
    pub fn poll(&mut self, now: Tick, config: &Config, state: &State, io: &mut Io) {
        self.checkpoints.poll(now, config, io);
        if self.in_flight.is_some() || (self.open.is_empty() && now < self.heartbeat_due) {
            return;
        }
        let edits = std::mem::take(&mut self.open);
        let key = record_key(config.id, self.position);
        let body = seal(&key, &Record { term: self.term, inos_drawn: state.inos_drawn, edits });
        let bytes = body.len();
        io.counters.appends += 1;
        let when = if is_off(Defence::Fence) { Condition::Always } else { Condition::Absent };
        io.put(Purpose::Log(LogIo::Append), key, body, when);
        self.open_bytes = 0;
        self.heartbeat_due = now + config.leases.read / 8;
        self.in_flight = Some(Append { started: now, through: self.latest, epoch: state.epoch });
        // Only now does the state match a whole number of records.
        self.checkpoints.appended(self.position + 1, bytes, config, state, io);
    }

    pub fn answered(&mut self, what: LogIo, answer: Answer, config: &Config, io: &mut Io) {
        match (what, answer) {
            (LogIo::Append, Answer::Won(_)) => {
                let append = self.in_flight.take().expect("an answer follows an append");
                self.position += 1;
                self.durable = append.through;
                self.durable_epoch = append.epoch;
                self.promised_until = append.started + config.leases.read;
            }
            (LogIo::Append, _) => return io.stop(Stop::Deposed),
            (what, answer) => self.checkpoints.answered(what, answer, config, io),
        }
        self.checkpoints.advance(self.position, config, io);
    }
}
