//! A note in the data store of how far a shard's log has come.
//!
//! A log that has lost its end, or that has been put back from an older copy, looks whole from
//! inside. Served like that, it would take every newer block for garbage. The anchor lives with the
//! blocks, so it is not rolled back with the metadata, and a replay that stops short of it is refused.
//!
//! Only positions that are durable are written, so a late write can make it too low, but never too high.
//!
//! No start of a shard claims it before it has read the anchor, however long the data store takes.
//!
//! The anchor lags, and nothing waits for it. So the same note is also kept beside the log, as its
//! **end**, and no change is confirmed before that covers it. The end is swapped, so that no late
//! write can lower it.

use std::collections::VecDeque;
use std::time::Duration;

use baton_protocol::codec::{seal, unseal};
use baton_protocol::message::Reach;
use baton_protocol::store::{Condition, Version};
use baton_protocol::{ShardId, Tick};
use serde::{Deserialize, Serialize};

use crate::interface::{Config, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::Lsn;

pub const BEHIND: &str = "the log ends here, but it has been seen to go further: its end is lost, \
    or the metadata is an older copy. To give up all that is newer, run `baton adopt`";

pub fn anchor_key(shard: ShardId) -> String {
    format!("data/anchor.{shard}")
}

pub fn end_key(shard: ShardId) -> String {
    format!("end/{shard}")
}

/// The term of the anchor's writer.
pub fn term_in_anchor(key: &str, body: &[u8]) -> Option<u64> {
    unseal::<Note>(key, body).ok().map(|note| note.term)
}

pub fn position_in_anchor(key: &str, body: &[u8]) -> Option<u64> {
    unseal::<Note>(key, body).ok().map(|note| note.position)
}

/// What is stored. An anchor that is missing or corrupt demands nothing, and is soon written anew.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Note {
    /// Replay must reach it.
    pub position: u64,
    term: u64,
    /// Shows `baton adopt` that a shard lives, even while its log stands still.
    time: u64,
}

impl Note {
    /// One of an earlier generation, whose write was under way during `baton adopt`, counts as missing.
    pub fn of(config: &Config, key: fn(ShardId) -> String, answer: Answer) -> Note {
        let Answer::Found(body, _) = answer else { return Note::default() };
        let note = unseal::<Note>(&key(config.id), &body).ok();
        note.filter(|note| note.term >= config.least_term()).unwrap_or_default()
    }

    /// Whether its writer had come further than where one of these later terms began, so that the
    /// log has grown over lost records.
    pub fn is_past(&self, fences: &VecDeque<Reach>) -> bool {
        fences.iter().any(|it| self.term < it.term && self.position > it.position)
    }
}

/// Keeps the anchor close behind the log. Nothing waits for its writes.
#[derive(Default)]
pub struct Anchor {
    is_writing: bool,
    /// When the last write began, and the last edit that it covered.
    last: Option<(Tick, Lsn)>,
}

impl Anchor {
    /// All records before `position` are in the store, and they hold the edits up to `durable`.
    pub fn poll(
        &mut self,
        now: Tick,
        (term, position, durable): (u64, u64, Lsn),
        config: &Config,
        io: &mut Io,
    ) {
        let is_due = self.last.is_none_or(|(at, covered)| {
            now - at >= config.timing().anchor_interval(covered < durable)
        });
        if !is_due || self.is_writing {
            return;
        }
        (self.is_writing, self.last) = (true, Some((now, durable)));
        let key = anchor_key(config.id);
        let body = seal(&key, &Note { position, term, time: now.0 });
        io.put(Purpose::Log(LogIo::WriteAnchor), key, body, Condition::Always);
    }

    pub fn written(&mut self) {
        self.is_writing = false;
    }
}

/// Keeps the note of the log's end beyond every durable edit.
#[derive(Default)]
pub struct End {
    /// The last edit that it covers. `None` until it covers the replay.
    pub noted: Option<Lsn>,
    /// When the write that is under way began, and what it covers.
    writing: Option<(Tick, Lsn)>,
    /// The version that the store was last seen to have.
    version: Option<Version>,
}

impl End {
    /// Takes in what the store has, and returns its note.
    pub fn read(&mut self, config: &Config, answer: Answer) -> Note {
        self.version = if let Answer::Found(_, it) = &answer { Some(it.clone()) } else { None };
        self.writing = None;
        Note::of(config, end_key, answer)
    }

    /// Another write has come between. If that is a successor's, it must stay.
    pub fn read_again(&mut self, term: u64, answer: Answer, config: &Config, io: &mut Io) {
        let writing = self.writing;
        if self.read(config, answer).term > term {
            self.writing = writing;
            io.stop(Stop::Deposed);
        }
    }

    /// As [`Anchor::poll`].
    pub fn poll(
        &mut self,
        now: Tick,
        (term, position, durable): (u64, u64, Lsn),
        config: &Config,
        io: &mut Io,
    ) {
        if self.writing.is_none() && self.noted < Some(durable) {
            self.writing = Some((now, durable));
            let key = end_key(config.id);
            let body = seal(&key, &Note { position, term, time: now.0 });
            let when = self.version.clone().map_or(Condition::Absent, Condition::Matches);
            io.put(Purpose::Log(LogIo::WriteEnd), key, body, when);
        }
    }

    pub fn written(&mut self, answer: Answer, config: &Config, io: &mut Io) {
        let Answer::Won(version) = answer else {
            return io.get(Purpose::Log(LogIo::ReadEnd), end_key(config.id));
        };
        self.version = Some(version);
        self.noted = self.writing.take().map(|(_, covered)| covered);
    }

    pub fn stalled_for(&self, now: Tick) -> Duration {
        self.writing.map_or(Duration::ZERO, |(began, _)| now - began)
    }
}
