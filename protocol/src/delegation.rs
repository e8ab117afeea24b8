//! Delegations of directories, and the changes that a client buffers under them.

use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::message::Cap;
use crate::{
    AttrChange, Entry, Flush, Id, Ino, Name, NewInode, Op, Rename, ShardId, Timestamp, Token,
    WINDOW,
};

/// The most changes in one [`Batch`].
pub const BATCH_CHANGES_MAX: usize = 256;
/// Changes to inodes with more bytes of extended attributes and link target are not buffered.
pub const BUFFERED_EXTRAS_MAX: usize = 4096;

/// The right to buffer changes to one [home](Id::home): a directory's names and attributes, and the
/// files that were born in it. It is part of a hold on the directory.
///
/// Those changes are kept coherent as buffered writes are. Whoever reads anything in the home asks
/// the holder to flush, and may cache none of it. Whoever changes it recalls the delegation.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delegation {
    /// The first of [`Delegation::INOS`] inode numbers that only the holder may use. A directory
    /// that is made under a delegation shares its parent's numbers.
    pub first_ino: Ino,
    /// The first of [`Delegation::SUBDIRECTORIES`] serials that only the holder may use.
    pub first_subdirectory: u64,
    /// The holder's [`Rights::root`](crate::message::Rights), so that it can foresee a refusal.
    pub root: bool,
}

impl Delegation {
    pub const INOS: u64 = 1 << 16;
    pub const SUBDIRECTORIES: u64 = 1024;
    /// A file that grows past this size needs a hold of its own.
    pub const FILE_SIZE_MAX: u64 = 4 * WINDOW;

    pub fn ino(&self, index: u64) -> Ino {
        Ino(self.first_ino.0 + index * u64::from(ShardId::LIMIT))
    }

    pub fn has_ino(&self, ino: Ino) -> bool {
        let index = ino.0.wrapping_sub(self.first_ino.0) / u64::from(ShardId::LIMIT);
        index < Delegation::INOS && self.ino(index) == ino
    }

    pub fn subdirectories(&self) -> std::ops::Range<u64> {
        self.first_subdirectory..self.first_subdirectory + Delegation::SUBDIRECTORIES
    }

    /// The delegation of a directory that is made under this one. Its hold has the same token too.
    pub fn inherited(self) -> Delegation {
        Delegation { first_subdirectory: 1, ..self }
    }

    /// Whether a change that concerns an inode of this owner is sure to be allowed.
    pub fn covers(&self, uid: u32) -> bool {
        self.root || uid != 0
    }
}

/// Changes that have already returned to their callers, in the order in which they were made. A
/// client has one batch in flight, which is what keeps that order across shards.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    /// The home of the first change, and the client's hold on it.
    pub dir: Id,
    pub token: Token,
    #[serde(deserialize_with = "at_most::<_, _, BATCH_CHANGES_MAX>")]
    pub changes: Vec<Buffered>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Buffered {
    /// The client has shown this time already, so the shard uses it in the place of its own.
    pub at: Timestamp,
    pub change: BufferedChange,
}

/// Each has the meaning of the [`Op`] that [`BufferedChange::to_op`] gives.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BufferedChange {
    /// The client has chosen `entry` from its delegation. A new directory is delegated at once.
    Create {
        dir: Id,
        name: Name,
        new: NewInode,
        entry: Entry,
    },
    Link {
        dir: Id,
        name: Name,
        entry: Entry,
    },
    Unlink {
        dir: Id,
        name: Name,
        entry: Entry,
    },
    Rename(Box<Rename>),
    SetAttr {
        id: Id,
        change: AttrChange,
    },
    /// The file has no hold. The token is that of the hold on its home.
    Write(Flush),
}

impl BufferedChange {
    /// The request that would make the same change, and that is subject to the same checks.
    pub fn to_op(&self) -> Op {
        match self.clone() {
            BufferedChange::Create { dir, name, new, .. } => {
                Op::Create { dir, name, new, write: false }
            }
            BufferedChange::Link { dir, name, entry } => Op::Link { dir, name, entry },
            BufferedChange::Unlink { dir, name, entry } => Op::Unlink { dir, name, entry },
            BufferedChange::Rename(rename) => Op::Rename(rename),
            BufferedChange::SetAttr { id, change } => Op::SetAttr { id, change },
            BufferedChange::Write(flush) => Op::Flush(flush),
        }
    }

    /// The inodes that it changes, each once. The first is its target.
    pub fn inodes(&self) -> Vec<Id> {
        match self {
            BufferedChange::Create { dir, entry, .. }
            | BufferedChange::Link { dir, entry, .. }
            | BufferedChange::Unlink { dir, entry, .. } => vec![*dir, entry.id],
            BufferedChange::Rename(rename) => rename.inodes(),
            BufferedChange::SetAttr { id, .. } | BufferedChange::Write(Flush { id, .. }) => {
                vec![*id]
            }
        }
    }

    /// The names that it changes, each with what it leads to before and afterwards.
    pub fn names(&self) -> Vec<(Id, &Name, Option<Entry>, Option<Entry>)> {
        match self {
            BufferedChange::Create { dir, name, entry, .. }
            | BufferedChange::Link { dir, name, entry } => vec![(*dir, name, None, Some(*entry))],
            BufferedChange::Unlink { dir, name, entry } => vec![(*dir, name, Some(*entry), None)],
            BufferedChange::Rename(it) => vec![
                (it.from_dir, &it.from_name, Some(it.entry), it.replaced.filter(|_| it.exchange)),
                (it.to_dir, &it.to_name, it.replaced, Some(it.entry)),
            ],
            BufferedChange::SetAttr { .. } | BufferedChange::Write(_) => Vec::new(),
        }
    }

    /// The capabilities that it ends. A directory's `Cap::Inode` stands for its times too.
    pub fn caps(&self) -> Vec<Cap> {
        let names = self.names().into_iter().map(|(dir, name, ..)| Cap::Name(dir, name.hashed()));
        names.chain(self.inodes().into_iter().map(Cap::Inode)).collect()
    }
}
