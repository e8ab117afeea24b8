//! A successor's side of a log of objects: reading it to its end, judging whether that is its true end,
//! and putting a fence there.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::Level;
use baton_protocol::store::Condition;
use bytes::Bytes;

use super::end::End;
use super::landmarks::{self, READ_AHEAD};
use super::{ObjectLog, PIPELINE};
use crate::format::open;
use crate::interface::{Config, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::log::end_copy::BEHIND;
use crate::log::record::{Record, record_key};
use crate::state::State;

const MISSING: &str = "it is missing";
const STRANDED: &str = "it is missing, and later records are there. If a backup has been copied over \
    this store, empty the store and put the backup in again";

/// What was found at some consecutive positions, and at the landmarks beyond them.
#[derive(Default)]
pub struct Batch {
    read: BTreeMap<u64, Option<Bytes>>,
    /// How many positions were asked for: all before `until`, and some landmarks.
    asked: usize,
    until: u64,
}

impl Batch {
    pub fn get(&self, position: u64) -> Option<&Bytes> {
        self.read.get(&position)?.as_ref()
    }
}

/// What the first position without a record means.
pub enum Verdict {
    ReadOn,
    /// The note of the end carries the record, and it is being put there.
    Completing,
    /// The log ends there.
    Whole,
    /// The record is lost, unless a later owner has trimmed it.
    Lost(&'static str),
}

pub struct Replay {
    end: End,
    /// The position that replay must reach by the notes of the end, once all have been read.
    pub noted_end: Option<u64>,
    batch: Batch,
    /// The positions further ahead that have been read. Each is read only once.
    landmarks: BTreeSet<u64>,
    /// Some record's writer knew that all positions before this were there.
    durable_below: u64,
    /// A position that was missing although a later one was there.
    gap: Option<u64>,
}

impl Replay {
    pub fn begin(config: &Config, io: &mut Io) -> Replay {
        Replay {
            end: End::begin_reading(config, io),
            noted_end: None,
            batch: Batch::default(),
            landmarks: BTreeSet::new(),
            durable_below: 0,
            gap: None,
        }
    }

    pub fn note_read(&mut self, place: u8, answer: Answer, config: &Config) {
        self.noted_end = self.end.read(place, answer, config);
    }

    /// A note that cannot be read may have said more than all others.
    pub fn check_notes(&self) -> Result<(), Stop> {
        self.end.corruption().map_or(Ok(()), Err)
    }

    /// Reads the records that are likely to be the last, if the log reaches `end`.
    pub fn glimpse(end: u64, config: &Config, io: &mut Io) {
        let last = end.saturating_sub(1);
        (last..last.saturating_add(READ_AHEAD)).for_each(|position| ask(position, config, io));
    }

    /// Reads the first fence. That stays for ever, so a log without it has never been trimmed.
    pub fn probe(config: &Config, io: &mut Io) {
        ask(0, config, io);
    }

    pub fn was_never_trimmed(&mut self) {
        self.landmarks = landmarks::ahead_of(READ_AHEAD);
    }

    pub fn read(&mut self, from: u64, config: &Config, io: &mut Io) {
        let until = from + READ_AHEAD;
        let mut positions = landmarks::ahead_of(until).split_off(&until);
        positions.retain(|position| self.landmarks.insert(*position));
        positions.extend(from..until);
        self.batch = Batch { read: BTreeMap::new(), asked: positions.len(), until };
        positions.into_iter().for_each(|position| ask(position, config, io));
    }

    /// Returns the batch with its last answer.
    pub fn record_read(&mut self, position: u64, answer: Answer) -> Option<Batch> {
        let body = if let Answer::Found(body, _) = answer { Some(body) } else { None };
        self.batch.read.insert(position, body);
        (self.batch.read.len() == self.batch.asked).then(|| std::mem::take(&mut self.batch))
    }

    /// Takes in what the batch has beyond `position`, where it has no record. Returns whether it looks far
    /// enough beyond that for a [verdict](Replay::judge).
    pub fn look_beyond(
        &mut self,
        position: u64,
        batch: &Batch,
        config: &Config,
    ) -> Result<bool, Stop> {
        for (later, body) in batch.read.range(position..) {
            let Some(body) = body else { continue };
            let key = record_key(config.id, *later);
            let record = open::<Record>(&key, body).map_err(|why| Stop::unreadable(key, why))?;
            self.durable_below = self.durable_below.max(record.durable_below);
        }
        Ok(position + PIPELINE < batch.until)
    }

    /// The `state` has all records before `position`. It `is_behind` if something outside the log says so.
    pub fn judge(
        &mut self,
        position: u64,
        state: &State,
        is_behind: bool,
        config: &Config,
        io: &mut Io,
    ) -> Verdict {
        let should_be_there = position < self.durable_below;
        let is_behind = is_behind
            || Some(position) < self.noted_end
            || self.end.notes().any(|note| note.is_past(&state.terms.fences));
        if let Some(record) = self.end.carried_record(state.terms.current, position) {
            let key = record_key(config.id, position);
            io.put(Purpose::Log(LogIo::Append(position)), key, record, Condition::Fence);
            Verdict::Completing
        } else if !should_be_there && !is_behind {
            Verdict::Whole
        } else if self.gap.replace(position) != Some(position) {
            // The reads may have raced with an owner that is still appending.
            Verdict::ReadOn
        } else {
            Verdict::Lost(match (should_be_there, is_behind) {
                (true, true) => MISSING,
                (false, _) => BEHIND,
                (true, false) => STRANDED,
            })
        }
    }

    pub fn fence(position: u64, body: Bytes, config: &Config, io: &mut Io) {
        let when = if io.level() >= Level::L14 { Condition::Fence } else { Condition::Absent };
        io.put(Purpose::Log(LogIo::Append(position)), record_key(config.id, position), body, when);
    }

    /// The fence has been confirmed.
    pub fn finish(&mut self) -> ObjectLog {
        ObjectLog { end: std::mem::take(&mut self.end), ..ObjectLog::default() }
    }
}

fn ask(position: u64, config: &Config, io: &mut Io) {
    io.get(Purpose::Log(LogIo::Read(position)), record_key(config.id, position));
}
