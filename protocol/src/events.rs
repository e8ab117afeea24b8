//! An **event** says who has changed a name or finished a file, and when. A volume has them while it is **recorded**.
//!
//! A shard logs an event together with its change, and adds it to its own **stream** for that volume. Streams never
//! move, so a reader merges those of all shards, and its [`Cursor`] is a [`Position`] in each. A stream is a series of
//! numbered **segments**, which go to the store when they are closed, and expire whole.
//!
//! An event names directories and files by their ids. The reader works out their paths, from the names that they have
//! now and the events since.

use std::collections::BTreeMap;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::{Damaged, decode, encode};
use crate::{Entry, Error, Id, Name, SessionId, ShardId, Timestamp};

/// So that a segment fits into a message, however long its names are.
pub const SEGMENT_EVENTS_MAX: usize = 4096;
/// No more of a client's name is kept.
pub const CLIENT_BYTES_MAX: usize = 128;
const SEGMENT_BYTES_MAX: usize = crate::message::MESSAGE_MAX;

/// On whose behalf a client sends a request. Nothing is allowed or refused by it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Author {
    pub user: Option<u32>,
    /// If the request gives up the right to write a file, that is not because its writers have finished.
    pub is_cut_short: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Actor {
    pub session: SessionId,
    /// What the client calls itself. It is empty if the shard does not know.
    pub client: Arc<str>,
    /// Its serial, or zero. Only this does not rest on the client's word.
    pub credential: u64,
    pub user: Option<u32>,
}

/// The requests of one user of one client, since that client came to this start of one shard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UserReport {
    pub session: SessionId,
    pub client: String,
    pub user: Option<u32>,
    pub requests: u64,
}

/// One name in one directory.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Dentry {
    pub dir: Id,
    pub name: Name,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Action {
    Create {
        at: Dentry,
        entry: Entry,
    },
    Link {
        at: Dentry,
        entry: Entry,
    },
    Remove {
        at: Dentry,
        entry: Entry,
    },
    /// In an exchange, what was `replaced` is now at `from`.
    Rename {
        from: Dentry,
        to: Dentry,
        entry: Entry,
        replaced: Option<Entry>,
        is_exchange: bool,
    },
    /// One client's writers have closed the file, and all that they wrote is committed.
    Write {
        file: Id,
    },
    /// One client's right to write the file has ended in any other way.
    Abandon {
        file: Id,
    },
    Truncate {
        file: Id,
        size: u64,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    pub time: Timestamp,
    pub actor: Actor,
    pub action: Action,
}

/// Whether a volume has events. Every shard logs it, and every move carries it. The greater of two counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Recording {
    /// The revision that has last turned it on or off. Each has streams of its own.
    pub began: Timestamp,
    pub revision: Timestamp,
    /// For how long events are kept. `None` turns it off.
    pub keep: Option<Duration>,
    /// When all shards were known to record. Until then some change may lack its event.
    pub whole_since: Option<Timestamp>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub segment: u64,
    /// So many of its events come before.
    pub index: u32,
}

impl Position {
    pub fn start_of(segment: u64) -> Position {
        Position { segment, index: 0 }
    }
}

/// What has expired of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expired {
    /// The end of the last segment that has.
    pub end: Position,
    /// The time of its last event.
    pub time: Timestamp,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    /// Answered with a [`Summary`].
    Summary,
    /// The same, once the shard has logged this or a greater one. It takes an admin, and level 18.
    Record(Recording),
    /// The same, once the store has all that it rests on. A sweep may delete by it.
    StoredSummary,
    /// Answered with a [`Batch`]. It is `Error::Stale` if the events have expired, or are of another recording,
    /// `Error::Invalid` beyond the end, and `Error::Corrupt` if the store has lost them.
    Read { began: Timestamp, from: Position },
}

/// What one shard has of one volume.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub recording: Option<Recording>,
    pub is_volume_removed: bool,
    pub expired: Option<Expired>,
    /// The segments before this one are in the store, unless they have expired.
    pub stored: u64,
    pub end: Position,
    pub now: Timestamp,
    pub generation: u64,
    /// How many shards it knows of. That includes any to which it has moved something.
    pub shards: u16,
    /// From 18 on, every server can be asked about events.
    pub level: crate::Level,
}

impl Summary {
    /// The oldest that is kept.
    pub fn first_segment(&self) -> u64 {
        self.expired.map_or(0, |it| it.end.segment + 1)
    }

    /// Whether the stream has everything from this position on.
    pub fn has_all_from(&self, position: Position) -> bool {
        self.expired.is_none_or(|it| it.end <= position)
    }
}

/// The events of one segment, from some index to its present end.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// It may be before the one that was asked for.
    pub index: u32,
    pub events: Packed,
    pub is_closed: bool,
}

/// A list of events, encoded and then compressed with Zstandard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packed(Bytes);

impl Packed {
    pub fn of(events: &[Event]) -> Packed {
        Packed(
            zstd::bulk::compress(&encode(events), 1).expect("it has room for any outcome").into(),
        )
    }

    pub fn unpack(&self) -> Result<Vec<Event>, Damaged> {
        let len = zstd::zstd_safe::get_frame_content_size(&self.0).ok().flatten();
        let len = len.filter(|it| *it <= SEGMENT_BYTES_MAX as u64).ok_or(Damaged::Malformed)?;
        decode(&zstd::bulk::decompress(&self.0, len as usize).map_err(|_| Damaged::Malformed)?)
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// Names a segment in the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SegmentId {
    pub shard: ShardId,
    pub volume: Id,
    pub began: Timestamp,
    pub number: u64,
}

impl SegmentId {
    pub const PREFIX: &str = "events/";

    pub fn key(&self) -> String {
        let SegmentId { shard, volume, began, number } = self;
        format!("{}{shard}/{volume}.{:x}.{number:x}", Self::PREFIX, began.0)
    }

    pub fn from_key(key: &str) -> Option<SegmentId> {
        let (shard, rest) = key.strip_prefix(Self::PREFIX)?.split_once('/')?;
        let (volume, rest) = rest.split_once('.')?;
        let (began, number) = rest.split_once('.')?;
        let [began, number] = [began, number].map(|it| u64::from_str_radix(it, 16).ok());
        Some(SegmentId {
            shard: ShardId(shard.parse().ok()?),
            volume: volume.parse().ok().filter(Id::is_volume)?,
            began: Timestamp(began? as i64),
            number: number?,
        })
    }

    /// Whether its shard, which has answered thus after the object was seen, will never read it.
    pub fn is_spent(&self, summary: &Summary) -> bool {
        summary.is_volume_removed
            || summary
                .recording
                .is_some_and(|it| (self.began, self.number) < (it.began, summary.first_segment()))
    }
}

/// How far a reader has come. As text it is hexadecimal, and ends with a checksum.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    pub volume: Id,
    pub began: Timestamp,
    /// An adoption gives up events, and others take their positions.
    pub generation: u64,
    /// Any other shard's stream is read from its start.
    pub positions: BTreeMap<ShardId, Position>,
}

fn checksum(bytes: &[u8]) -> [u8; 4] {
    (xxhash_rust::xxh3::xxh3_64(bytes) as u32).to_le_bytes()
}

impl fmt::Display for Cursor {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut bytes = encode(self);
        bytes.extend(checksum(&bytes));
        let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
        f.write_str(&String::from_iter(digits.filter_map(|it| char::from_digit(it.into(), 16))))
    }
}

impl std::str::FromStr for Cursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Cursor, Error> {
        let parse = || {
            let byte = |at: usize| u8::from_str_radix(text.get(at..at + 2)?, 16).ok();
            let bytes = (0..text.len()).step_by(2).map(byte).collect::<Option<Vec<u8>>>()?;
            let (encoded, sum) = bytes.split_last_chunk()?;
            decode(encoded).ok().filter(|_| *sum == checksum(encoded))
        };
        parse().ok_or(Error::Invalid)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Ino, Kind};

    #[test]
    fn a_cursor_that_is_cut_or_mistyped_is_refused() {
        let positions = [(ShardId(3), Position { segment: 700, index: 9 })].into();
        let cursor =
            Cursor { volume: Id::of_volume(1), began: Timestamp(5), generation: 0, positions };
        let text = cursor.to_string();
        assert_eq!(text.parse(), Ok(cursor));
        for at in 0..text.len() {
            let other = if &text[at..=at] == "0" { "1" } else { "0" };
            for wrong in [&text[..at], &[&text[..at], other, &text[at + 1..]].concat()] {
                assert_eq!(wrong.parse::<Cursor>(), Err(Error::Invalid), "{wrong}");
            }
        }
    }

    #[test]
    fn a_segment_of_the_largest_events_fits_into_a_message() {
        let deep = (0..40).fold(Id::ROOT, |dir, _| dir.subdirectory(1, Ino(u64::MAX >> 3)));
        let at = Dentry { dir: deep, name: Name::new([b'x'; 255]).unwrap() };
        let entry = Entry { id: deep, ino: Ino(u64::MAX), kind: Kind::Directory };
        let (from, to, replaced) = (at.clone(), at, Some(entry));
        let (client, user) = ("x".repeat(CLIENT_BYTES_MAX).into(), Some(u32::MAX));
        let event = Event {
            time: Timestamp(i64::MAX),
            actor: Actor { session: SessionId(u64::MAX), client, credential: u64::MAX, user },
            action: Action::Rename { from, to, entry, replaced, is_exchange: true },
        };
        let events = vec![event; SEGMENT_EVENTS_MAX];
        assert!(encode(&events).len() < SEGMENT_BYTES_MAX * 7 / 8);
        assert_eq!(Packed::of(&events).unpack(), Ok(events));
    }
}
