//! What servers and operators say to a keeper, and what it replies. Keepers do not talk to each other.
//!
//! Any message may be lost, repeated or overtaken, at no cost but time. A segment lasts only while the
//! messages to each member arrive in order, since records are never sent again.

use std::fmt;
use std::sync::Arc;

use baton_protocol::ShardId;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::stamp::{Stamp, Writer};

/// A keeper keeps its name when its disk is replaced.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct KeeperName(pub Arc<str>);

impl From<&str> for KeeperName {
    fn from(name: &str) -> KeeperName {
        KeeperName(name.into())
    }
}

impl fmt::Display for KeeperName {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Drawn at random at each start of a keeper. Within one life it forgets nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life(pub u64);

/// Drawn at random when a keeper finds its disk empty or damaged. An older copy of a disk has the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskId(pub u64);

/// What keepers vouch for.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Subject {
    Log(ShardId),
    /// The object with this key.
    Object(String),
    /// How many logs there are. A keeper that has caught up on this has missed nothing of any later log.
    Logs,
}

/// Every reply repeats it, so that a server knows which of its shards or vouchers the reply is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Caller {
    pub file_system: u64,
    pub subject: Subject,
    /// Drawn at random, so that no reply to an earlier caller is taken for a fresh one.
    pub nonce: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ToKeeper {
    /// Only servers and operators may send this.
    Call { caller: Caller, call: Call },
    /// Is answered by [`FromKeeper::Status`].
    Status,
    /// An operator's word that this keeper has missed nothing of this file system. It then vouches for
    /// every subject, with the notes that it has. Nothing but an operator's command may send this.
    ///
    /// A keeper of another file system obeys only if `replaces` names that one, and then forgets all of it.
    /// The answer is [`FromKeeper::Status`], once the order is on disk or has been refused.
    Found { file_system: u64, replaces: Option<u64> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Call {
    /// Is answered by [`Reply::Known`].
    Ask,
    /// The store has had this state. It is answered by [`Reply::Noted`] once that is on disk, and frees the
    /// room of the records below its end.
    Note {
        stamp: Stamp,
        /// The store had this very state after the caller had heard of that life, so the keeper has missed
        /// nothing that was answered before it began.
        catches_up: Option<Life>,
    },
    /// Is answered by [`Reply::Synced`]. The keeper must have noted a swap of the same writer.
    Append { writer: Writer, life: Life, position: u64, record: Bytes },
    /// Refuses this writer's records from now on, and is answered by [`Reply::Records`].
    Seal { writer: Writer, from: u64 },
    /// The same, but the reply may begin with drained records, of any writer.
    Salvage { writer: Writer, from: u64 },
    /// A record that has gone through the store, to be kept for a repair. It has no answer.
    Drained { writer: Writer, position: u64, record: Bytes },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FromKeeper {
    Reply { caller: Caller, life: Life, reply: Reply },
    Status(KeeperStatus),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reply {
    Known {
        disk: DiskId,
        standing: Standing,
        stamp: Stamp,
    },
    /// The stamp is the one that was sent, or follows it.
    Noted {
        standing: Standing,
        stamp: Stamp,
    },
    /// The stamp that was sent neither follows this one nor is followed by it.
    Contradicted {
        stamp: Stamp,
    },
    /// Each record below this position is on the disk, or a note there says that the store has it.
    Synced {
        end: u64,
    },
    Records(Records),
    Refused(Refusal),
}

/// Some of the records that a sealed keeper has of one writer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Records {
    pub writer: Writer,
    pub disk: DiskId,
    /// It has dropped the records that the store had by this note.
    pub stamp: Stamp,
    /// The position of the first in `records`.
    pub from: u64,
    pub records: Vec<Bytes>,
    /// It has none from this position on.
    pub end: u64,
}

/// How far a keeper can be trusted to have the last note that it has taken of a subject.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Standing {
    /// Its disk knows of no file system.
    Empty,
    /// Its disk was empty once, and has had notes since, but none of this subject.
    Joined,
    /// It has started since it last caught up. Its disk may be an older copy, which it cannot know.
    Restarted,
    /// It has caught up or been founded in its present life.
    Current,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    /// It belongs to the file system with this id.
    OtherFileSystem(u64),
    /// A successor is closing the segment.
    Sealed,
    /// The record is for another life, or an earlier record or note has not arrived.
    OutOfTurn,
    /// Its ring has no room until records have been drained.
    Full,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct KeeperStatus {
    pub life: Life,
    pub disk: DiskId,
    pub file_system: Option<u64>,
    /// An operator has founded it with this disk.
    pub is_founded: bool,
    /// How many subjects it has notes of, and for how many of those it has yet to catch up.
    pub subjects: u64,
    pub subjects_behind: u64,
    /// The room that undrained records take, and the most that they may.
    pub undrained_bytes: u64,
    pub room_bytes: u64,
    /// These count from its start.
    pub appends: u64,
    pub refusals: u64,
    pub syncs: u64,
}
