//! The note of a log's **end**. No change is confirmed before it covers that change, so a log that has
//! lost its last records does not pass for whole. It is swapped, so that no late write can lower it.
//!
//! Where one frozen daemon can stall that object, a late note is written to spare objects too. Any of
//! them will do, since a successor reads them all and goes by the furthest.

use std::time::Duration;

use baton_protocol::codec::seal;
use baton_protocol::store::{Condition, Version};
use baton_protocol::{Level, Tick};

use super::anchor::{Note, end_key};
use crate::interface::{Config, Stop};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::state::Lsn;

/// The usual object, which is place zero, and the spares. This number is part of the format.
const PLACES: u8 = 8;
/// No note is late sooner, nor before four appends would have ended.
const LATE: Duration = Duration::from_millis(50);

/// Keeps the note beyond every durable edit.
#[derive(Default)]
pub struct End {
    /// The last edit that it covers. `None` until it covers the replay.
    pub noted: Option<Lsn>,
    places: [Place; PLACES as usize],
    /// While a shard starts: how many have yet to be read, and the furthest position in the others.
    unread: u8,
    furthest: u64,
}

#[derive(Default)]
struct Place {
    noted: Option<Lsn>,
    /// When the write that is under way began, and what it covers.
    writing: Option<(Tick, Lsn)>,
    /// The version that the store was last seen to have.
    version: Option<Version>,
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
        self.furthest = self.take_in(place, answer, config).position.max(self.furthest);
        self.unread -= 1;
        (self.unread == 0).then_some(self.furthest)
    }

    fn take_in(&mut self, place: u8, answer: Answer, config: &Config) -> Note {
        self.places[usize::from(place)].version =
            if let Answer::Found(_, it) = &answer { Some(it.clone()) } else { None };
        Note::of(config, &key(config, place), answer)
    }

    /// Another write has come between. If that is a successor's, it must stay.
    pub fn read_again(
        &mut self,
        (place, term): (u8, u64),
        answer: Answer,
        config: &Config,
        io: &mut Io,
    ) {
        match self.take_in(place, answer, config).term > term {
            true => io.stop(Stop::Deposed),
            false => self.places[usize::from(place)].writing = None,
        }
    }

    /// All records before `position` are in the store, and they hold the edits up to `durable`.
    pub fn poll(
        &mut self,
        (now, append_time): (Tick, Duration),
        (term, position, durable): (u64, u64, Lsn),
        config: &Config,
        io: &mut Io,
    ) {
        let wants_a_spare =
            config.has_spare_ends && io.level() >= Level::L14 && self.noted < Some(durable);
        for (number, place) in (0..).zip(&mut self.places) {
            if place.writing.is_none() && place.noted < Some(durable) {
                place.writing = Some((now, durable));
                let key = key(config, number);
                let body = seal(&key, &Note { position, term, time: now.0 });
                let when = place.version.clone().map_or(Condition::Absent, Condition::Matches);
                io.put(Purpose::Log(LogIo::WriteEnd(number)), key, body, when);
            }
            if !wants_a_spare || place.stalled_for(now) < LATE.max(4 * append_time) {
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
        self.noted = self.noted.max(place.noted);
    }

    /// A write that another has overtaken holds nothing up.
    pub fn stalled_for(&self, now: Tick) -> Duration {
        let is_awaited = |place: &&Place| place.writing.map(|(_, covered)| covered) > self.noted;
        let awaited = self.places.iter().filter(is_awaited);
        awaited.map(|place| place.stalled_for(now)).max().unwrap_or_default()
    }
}

impl Place {
    fn stalled_for(&self, now: Tick) -> Duration {
        self.writing.map_or(Duration::ZERO, |(began, _)| now - began)
    }
}
