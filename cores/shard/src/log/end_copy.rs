//! A note in the data store of how far a shard's log has come.
//!
//! A log that has lost its end, or that has been put back from an older copy, looks whole from
//! inside. Served like that, it would take every newer block for garbage. The end copy lives with the
//! blocks, so it is not rolled back with the metadata, and a replay that stops short of it is refused.
//!
//! Only positions that are durable are written, so a late write can make it too low, but never too high.
//!
//! No start of a shard claims it before it has read the end copy, however long the data store takes.
//!
//! The end copy lags, and nothing waits for it. So the same note is also kept beside the log, as its
//! [end](super::objects).

use std::collections::VecDeque;

use baton_protocol::codec::{Damaged, seal, unseal};
use baton_protocol::message::Reach;
use baton_protocol::store::Condition;
use baton_protocol::{ShardId, Tick};
use serde::{Deserialize, Serialize};

use crate::interface::{Config, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::Lsn;

pub const BEHIND: &str = "the log ends here, but it has been seen to go further: its end is lost, \
    or the metadata is an older copy. To give up all that is newer, run `baton adopt`";

pub fn log_end_copy_key(shard: ShardId) -> String {
    format!("data/anchor.{shard}")
}

pub fn end_key(shard: ShardId) -> String {
    format!("end/{shard}")
}

/// The term of the end copy's writer.
pub fn term_in_log_end(key: &str, body: &[u8]) -> Option<u64> {
    unseal::<Note>(key, body).ok().map(|note| note.term)
}

pub fn position_in_log_end(key: &str, body: &[u8]) -> Option<u64> {
    unseal::<Note>(key, body).ok().map(|note| note.position)
}

/// What is stored. An end copy that is missing demands nothing, and is soon written anew.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Note {
    /// Replay must reach it.
    pub position: u64,
    pub(super) term: u64,
    /// Shows `baton adopt` that a shard lives, even while its log stands still.
    pub(super) time: u64,
}

impl Note {
    /// One of an earlier generation, whose write was under way during `baton adopt`, counts as missing.
    pub fn of(config: &Config, key: &str, answer: Answer) -> Result<Note, Stop> {
        let Answer::Found(body, _) = answer else { return Ok(Note::default()) };
        let note = unseal::<Note>(key, &body).map_err(|why| unreadable(key, why))?;
        Ok(if note.term >= config.least_term() { note } else { Note::default() })
    }

    /// Whether its writer had come further than where one of these later terms began, so that the
    /// log has grown over lost records.
    pub fn is_past(&self, fences: &VecDeque<Reach>) -> bool {
        fences.iter().any(|it| self.term < it.term && self.position > it.position)
    }
}

/// Such a note may be all that tells of a lost end, so only an operator may do without it.
pub(super) fn unreadable(key: &str, why: Damaged) -> Stop {
    let mut stop = Stop::unreadable(key.into(), why);
    if let Stop::Damaged { why, .. } = &mut stop {
        *why += ". To serve the log as it is, though its end may be lost, delete this object";
    }
    stop
}

/// Keeps the end copy close behind the log. Nothing waits for its writes.
#[derive(Default)]
pub struct LogEndCopy {
    is_writing: bool,
    /// When the last write began, and the last edit that it covered.
    last: Option<(Tick, Lsn)>,
}

impl LogEndCopy {
    /// All records before `position` are in the store, and they hold the edits up to `durable`.
    pub fn poll(
        &mut self,
        now: Tick,
        (term, position, durable): (u64, u64, Lsn),
        config: &Config,
        io: &mut Io,
    ) {
        let is_due = self.last.is_none_or(|(at, covered)| {
            now - at >= config.timing().log_end_copy_interval(covered < durable)
        });
        if !is_due || self.is_writing {
            return;
        }
        (self.is_writing, self.last) = (true, Some((now, durable)));
        let key = log_end_copy_key(config.id);
        let body = seal(&key, &Note { position, term, time: now.0 });
        io.put(Purpose::Log(LogIo::WriteLogEndCopy), key, body, Condition::Always);
    }

    pub fn written(&mut self) {
        self.is_writing = false;
    }
}
