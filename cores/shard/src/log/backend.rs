//! Where an owner's records go: into [objects](super::objects), or to [keepers](super::replicated).
//!
//! Every log begins as objects. The first record that is sealed with a level that has keepers is the last
//! object, and the replicated log goes on at the next position. An owner that learns of such a level appends
//! that record by itself, and then fences the replicated log as any new term would.

use std::time::Duration;

use baton_log::Event;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Level, Tick};
use bytes::Bytes;

use super::objects::{ObjectLog, PIPELINE, Tail};
use super::replicated::{News, ReplicatedLog};
use crate::interface::{Config, Stop};
use crate::io::{Io, LogIo, Purpose};
use crate::state::Lsn;

/// Appends to the store start no closer together than this. A fast store gains nothing from overlapping them.
pub const SPACING_MIN: Duration = Duration::from_millis(1);

/// So many appends to keepers are usually under way on a busy shard. Each costs its thread three system calls.
const OVERLAP_WITH_KEEPERS: u32 = 8;

pub enum Backend {
    Objects(Box<ObjectLog>, Closing),
    Replicated(Box<ReplicatedLog>, Opening),
}

/// How far an owner has come with ending its log of objects.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Closing {
    No,
    /// The last record is appended as soon as no other is under way.
    Due,
    /// It has been, and the log goes on at this position once it counts.
    Appended(u64),
}

/// How far an owner has come with going on in the replicated log.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Opening {
    Reading,
    /// The next record is its fence.
    AtTheEnd,
    Fencing,
    Done,
}

impl Default for Backend {
    fn default() -> Backend {
        Backend::Objects(Box::default(), Closing::No)
    }
}

impl Backend {
    pub fn replicated(&self) -> Option<&ReplicatedLog> {
        if let Backend::Replicated(log, _) = self { Some(log) } else { None }
    }

    /// How many appends may be under way.
    pub fn window(&self, now: Tick) -> usize {
        match self {
            Backend::Objects(log, Closing::No) => log.window(),
            Backend::Objects(log, Closing::Due) => log.window().min(1),
            Backend::Replicated(_, Opening::AtTheEnd) => 1,
            Backend::Replicated(log, Opening::Done) => log.window(now),
            _ => 0,
        }
    }

    /// Spread evenly over the time that one takes, each append carries a fair share.
    pub fn spacing(&self, append_time: Duration) -> Duration {
        match self {
            Backend::Objects(..) => SPACING_MIN.max(append_time / PIPELINE as u32),
            Backend::Replicated(..) => append_time / OVERLAP_WITH_KEEPERS,
        }
    }

    /// Whether the next group is to be the last object. It has no edits.
    pub fn is_closing(&self) -> bool {
        matches!(self, Backend::Objects(_, Closing::Due))
    }

    /// Whether the change to keepers waits for an append.
    pub fn is_changing(&self) -> bool {
        self.is_closing() || matches!(self, Backend::Replicated(_, Opening::AtTheEnd))
    }

    /// With which level any other record is sealed.
    pub fn level(&self, io: &Io) -> Level {
        if self.replicated().is_some() { io.level() } else { io.level().without_keepers() }
    }

    /// The records below `counted` are known to be there.
    pub fn append(
        &mut self,
        now: Tick,
        position: u64,
        counted: u64,
        body: Bytes,
        config: &Config,
        io: &mut Io,
    ) {
        match self {
            Backend::Objects(log, _) => log.append(position, counted, body, config, io),
            Backend::Replicated(log, opening @ Opening::AtTheEnd) => {
                *opening = Opening::Fencing;
                log.fence(now, position, body, io);
            }
            Backend::Replicated(log, _) => log.append(now, position, body, io),
        }
    }

    /// The last object is on its way, and the log goes on at `next`.
    pub fn closed(&mut self, next: u64) {
        if let Backend::Objects(_, closing) = self {
            *closing = Closing::Appended(next);
        }
    }

    /// Goes on with the change to keepers. Returns the end of the objects, once they are done with.
    pub fn leave_objects(
        &mut self,
        now: Tick,
        tail: &Tail,
        config: &Config,
        io: &mut Io,
    ) -> Option<u64> {
        let Backend::Objects(objects, closing) = self else { return None };
        match *closing {
            Closing::No => *closing = Closing::Due,
            Closing::Appended(next)
                if tail.position == next
                    && objects.confirmed(tail.committed) == Some(tail.committed) =>
            {
                io.cancel(|it| matches!(it, Purpose::Log(LogIo::ReadEnd(_) | LogIo::WriteEnd(_))));
                let mut log = Box::new(ReplicatedLog::new(tail.term, Some(next), config, io));
                log.read(now, next, io);
                *self = Backend::Replicated(log, Opening::Reading);
                return Some(next);
            }
            _ => {}
        }
        None
    }

    pub fn hear(&mut self, now: Tick, news: News, io: &mut Io) {
        let Backend::Replicated(log, opening) = self else { return };
        log.hear(now, news, io);
        while let Some(event) = log.next_event() {
            match event {
                Event::End => *opening = Opening::AtTheEnd,
                Event::Fenced { .. } => *opening = Opening::Done,
                Event::Records(_) | Event::Outrun | Event::Deposed => io.stop(Stop::Deposed),
                Event::Damaged { key, why } => io.stop(Stop::Damaged { key, why }),
            }
        }
    }

    /// Of the edits up to `committed`, the last whose loss a successor would notice.
    pub fn confirmed(&self, committed: Lsn) -> Option<Lsn> {
        match self {
            Backend::Objects(log, _) => log.confirmed(committed),
            Backend::Replicated(..) => Some(committed),
        }
    }

    /// Of the records below `counted`, how many the store has.
    pub fn drained(&self, counted: u64) -> u64 {
        match self.replicated() {
            Some(log) if !is_off(Defence::NothingOvertakesTheDrain) => {
                log.progress().drained.min(counted)
            }
            _ => counted,
        }
    }

    /// For how long a confirmation has been waiting for the note of the log's end.
    pub fn unnoted_for(&self, now: Tick) -> Duration {
        if let Backend::Objects(log, _) = self { log.unnoted_for(now) } else { Duration::ZERO }
    }

    pub fn holds_up_changes(&self, what: LogIo) -> bool {
        match what {
            LogIo::Replicated(tag) => {
                self.replicated().is_some_and(|log| log.holds_up_commits(tag))
            }
            _ => matches!(what, LogIo::Append(_) | LogIo::ReadEnd(_) | LogIo::WriteEnd(_)),
        }
    }
}
