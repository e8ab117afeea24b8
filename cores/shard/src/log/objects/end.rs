//! The note of a log's **end**. No change is confirmed before it covers that change, so a log that has
//! lost its last records does not pass for whole. It is swapped, so that no late write can lower it.
//!
//! So that a change waits for one write and not two, the note is written beside the append. It cannot say
//! then that the record is there, so it **carries** the record, and a successor that misses it appends it. That is
//! right whether the record was lost or had not landed: in the second case it is as if the append had been slow.
//!
//! The swap also shows an owner that its store has gone back, where an append would just leave a gap. For that
//! the note follows heartbeats too, so that any copy which lacks a record has another note.
//!
//! Where one frozen daemon can stall that object, a late note is written to spare objects too. Any of
//! them will do, since a successor reads them all and goes by the furthest. The first spare also takes a note
//! that somebody needs while an older one is still being written.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::codec::{Damaged, seal, unseal};
use baton_protocol::store::{Condition, Version};
use baton_protocol::{Level, Tick};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::Tail;
use crate::interface::{Config, Event, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::log::end_copy::{Note, end_key, unreadable};
use crate::state::Lsn;

/// The usual object, which is place zero, and the spares. This number is part of the format.
const PLACES: u8 = 8;
/// No note is late sooner, nor before four appends would have ended.
const LATE: Duration = Duration::from_millis(50);
/// Records that are longer than this together are not carried, and the note follows them.
const CARRIED_BYTES_MAX: usize = 64 << 10;

/// What is stored from level 14 on. One that carries nothing is stored as its `note` alone.
#[derive(Default, Serialize, Deserialize)]
pub struct EndNote {
    note: Note,
    /// The records from its position on whose appends were under way, as they go to the store.
    carried: Vec<Bytes>,
}

impl EndNote {
    fn open(key: &str, body: &[u8]) -> Result<EndNote, Damaged> {
        let plain = |_| unseal(key, body).map(|note| EndNote { note, carried: Vec::new() });
        unseal(key, body).or_else(plain)
    }

    /// Its writer's term, its position, and the records that it carries.
    pub fn parts(key: &str, body: &[u8]) -> Option<(u64, u64, Vec<Bytes>)> {
        EndNote::open(key, body).ok().map(|it| (it.note.term, it.note.position, it.carried))
    }
}

/// The log must have all records before this position.
pub fn position_in_end(key: &str, body: &[u8]) -> Option<u64> {
    EndNote::open(key, body).ok().map(|it| it.note.position)
}

/// Keeps the note beyond every edit that is appended.
#[derive(Default)]
pub struct End {
    /// The last edit that a stored note covers.
    pub covered: Option<Lsn>,
    places: [Place; PLACES as usize],
    /// While a shard starts: how many have yet to be read, and the furthest position in the others.
    unread: u8,
    furthest: u64,
    /// What those carry, by term and position.
    carried: BTreeMap<(u64, u64), Bytes>,
    /// One that could not be read may have said more than all others.
    corruption: Option<Stop>,
}

#[derive(Default)]
struct Place {
    noted: Option<Lsn>,
    /// When the write that is under way began, and what it covers.
    writing: Option<(Tick, Lsn)>,
    /// The version that the store was last seen to have.
    version: Option<Version>,
    /// What was last read there.
    note: Note,
    /// The position after the records that our last note there covers.
    reach: u64,
}

fn key(config: &Config, place: u8) -> String {
    if place == 0 { end_key(config.id) } else { format!("{}.{place}", end_key(config.id)) }
}

impl End {
    pub fn begin_reading(config: &Config, io: &mut Io) -> End {
        let unread = if config.has_spare_ends { PLACES } else { 1 };
        (0..unread).for_each(|it| io.get(Purpose::Log(LogIo::ReadEnd(it)), key(config, it)));
        End { unread, ..End::default() }
    }

    /// Returns the position that replay must reach, once every place has been read.
    pub fn read(&mut self, place: u8, answer: Answer, config: &Config) -> Option<u64> {
        let EndNote { note, carried } = self.take_in(place, answer, config);
        self.furthest = note.position.max(self.furthest);
        self.carried.extend((note.position..u64::MAX).map(|it| (note.term, it)).zip(carried));
        self.unread -= 1;
        (self.unread == 0).then_some(self.furthest)
    }

    pub fn corruption(&self) -> Option<Stop> {
        self.corruption.clone()
    }

    pub fn notes(&self) -> impl Iterator<Item = Note> + use<> {
        self.places.each_ref().map(|it| it.note).into_iter()
    }

    /// The record that belongs at the end of a log whose last fence is of this term.
    pub fn carried_record(&self, term: u64, position: u64) -> Option<Bytes> {
        self.carried.get(&(term, position)).cloned()
    }

    /// One of an earlier generation, whose write was under way during `baton adopt`, counts as missing.
    fn take_in(&mut self, place: u8, answer: Answer, config: &Config) -> EndNote {
        let found =
            if let Answer::Found(body, version) = answer { Some((body, version)) } else { None };
        let (body, version) = found.unzip();
        let key = key(config, place);
        let end = body.map(|it| EndNote::open(&key, &it)).transpose().unwrap_or_else(|why| {
            self.corruption = Some(unreadable(&key, why));
            None
        });
        let end = end.filter(|it| it.note.term >= config.least_term()).unwrap_or_default();
        let place = &mut self.places[usize::from(place)];
        (place.version, place.note) = (version, end.note);
        end
    }

    /// Another write has come between. Before our first, that may be a predecessor's last. Anything else is a
    /// successor's or an objection, which must stay, or the store has gone back. The next replay finds out which.
    pub fn read_again(
        &mut self,
        number: u8,
        term: u64,
        answer: Answer,
        config: &Config,
        io: &mut Io,
    ) {
        let place = &self.places[usize::from(number)];
        let (version, known) = (place.version.clone(), place.note);
        let found = self.take_in(number, answer, config).note;
        let place = &mut self.places[usize::from(number)];
        let is_a_predecessors = place.noted.is_none()
            && found.term < term
            && (found.term, found.position) >= (known.term, known.position);
        if is_a_predecessors || place.version == version {
            (place.writing, place.reach) = (None, 0);
            return;
        }
        if found.term <= term {
            let why = "it is no longer what this shard has written".into();
            io.report(Event::Damaged { key: key(config, number), why });
        }
        io.stop(Stop::Deposed);
    }

    pub fn poll(&mut self, now: Tick, tail: &Tail, config: &Config, io: &mut Io) {
        let &Tail { term, position, committed, ref in_flight, appended, needed, append_time } =
            tail;
        let room = CARRIED_BYTES_MAX.min(config.limits.record_bytes / 2);
        let carries = appended > committed
            && io.level() >= Level::L14
            && in_flight.iter().map(Bytes::len).sum::<usize>() <= room;
        let covers = if carries { appended } else { committed };
        let wants_a_spare =
            config.has_spare_ends && io.level() >= Level::L14 && self.covered < Some(covers);
        for (number, place) in (0..).zip(&mut self.places) {
            let trails = number == 0 && appended == committed && place.reach < position;
            if place.writing.is_none() && (place.noted < Some(covers) || trails) {
                place.writing = Some((now, covers));
                let key = key(config, number);
                let note = Note { position, term, time: now.0 };
                let carried = if carries { in_flight.len() } else { 0 };
                place.reach = position + carried as u64;
                let body = match carries {
                    true => Level::L14.seal(&key, &EndNote { note, carried: in_flight.clone() }),
                    false => seal(&key, &note),
                };
                let when = place.version.clone().map_or(Condition::Absent, Condition::Matches);
                io.put(Purpose::Log(LogIo::WriteEnd(number)), key, body, when);
            }
            let is_behind = place.writing.is_some_and(|(_, its)| its < needed.min(covers));
            let is_late = place.stalled_for(now) >= LATE.max(4 * append_time);
            if !(wants_a_spare && (is_late || number == 0 && is_behind)) {
                return;
            }
        }
    }

    pub fn written(&mut self, number: u8, answer: Answer, config: &Config, io: &mut Io) {
        let Answer::Won(version) = answer else {
            return io.get(Purpose::Log(LogIo::ReadEnd(number)), key(config, number));
        };
        let place = &mut self.places[usize::from(number)];
        place.version = Some(version);
        place.noted = place.writing.take().map(|(_, covered)| covered);
        self.covered = self.covered.max(place.noted);
    }

    /// A write that another has overtaken holds nothing up.
    pub fn stalled_for(&self, now: Tick) -> Duration {
        let is_awaited = |place: &&Place| place.writing.map(|(_, covered)| covered) > self.covered;
        let awaited = self.places.iter().filter(is_awaited);
        awaited.map(|place| place.stalled_for(now)).max().unwrap_or_default()
    }
}

impl Place {
    fn stalled_for(&self, now: Tick) -> Duration {
        self.writing.map_or(Duration::ZERO, |(began, _)| now - began)
    }
}
