//! Directory pages: a directory's own inode, its names, and the files born in it, as sorted keys.
//!
//! A small directory is one **head** object. A large one is a head that lists immutable **leaves**,
//! so that one compare-and-swap changes any number of them. Changes collect in `Dirty`, above
//! the pages, and say what a key now is, never how it differs. Replay and import therefore read no
//! page, and it does not matter which of the last owner's page writes landed.

use std::collections::BTreeSet;
use std::ops::Range;

use baton_protocol::codec::seal;
use baton_protocol::store::{Condition, StoreOp};
use baton_protocol::stored::Value;
use baton_protocol::{Id, Ino, Inode, Kind, ShardId, Timestamp};
use serde::{Deserialize, Serialize};

use super::page::Key;
use super::{Stored, StoredPage, are_counts};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LeafId {
    pub shard: ShardId,
    pub term: u64,
    pub number: u64,
    /// The write of the head that first lists this leaf. Once that write is past, the leaf is
    /// listed or never will be.
    pub born: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageId {
    pub home: Id,
    /// `None` for the head.
    pub leaf: Option<LeafId>,
}

impl PageId {
    pub fn head(home: Id) -> PageId {
        PageId { home, leaf: None }
    }

    pub fn leaf(home: Id, leaf: LeafId) -> PageId {
        PageId { home, leaf: Some(leaf) }
    }

    pub fn key(&self) -> String {
        match self.leaf {
            None => format!("dir/{}", self.home),
            Some(LeafId { shard, term, number, born }) => {
                format!("leaf/{}.{shard}.{term}.{number}.{born}", self.home)
            }
        }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Head {
    /// The epoch of the head's last writer. An owner with a lower epoch has been deposed.
    pub epoch: u64,
    /// Rises with each write of the head. That makes each differ from all before it, for stores whose
    /// versions are content hashes.
    pub writes: u64,
    /// Makes every attempt to create the head differ from the others, too.
    pub attempt: u64,
    /// An operator has once made do with an older version, from which it stems.
    pub may_have_gone_back: bool,
    /// All the keys, unless there are leaves.
    pub page: StoredPage,
    /// The leaves, each with the least key that belongs to it. The first leaf also takes all the
    /// keys below.
    pub leaves: Vec<(Key, LeafId)>,
}

impl Head {
    /// Whether it holds nothing, as when it has only just been created. That says no more about
    /// the directory than a missing head does.
    pub fn is_blank(&self) -> bool {
        self.page.bytes() == 0 && self.leaves.is_empty()
    }

    /// Whether it was created with its keys, and has not been written since.
    pub fn is_created_whole(&self) -> bool {
        self.writes == 0 && self.attempt > 0 && !self.is_blank()
    }

    /// The keys that belong to the leaf at this position, or to the head if it has no leaves.
    pub fn keys_of(&self, at: usize) -> Range<Key> {
        let bound = |at: usize| self.leaves.get(at).map_or(Key::END, |(least, _)| *least);
        (if at == 0 { Key::default() } else { bound(at) })..bound(at + 1)
    }

    /// The position of the leaf that a key belongs to.
    pub fn leaf_of(&self, key: Key) -> usize {
        self.leaves.partition_point(|(least, _)| *least <= key).saturating_sub(1)
    }
}

/// What is wrong with a head that has not reached the count which its shard knows of.
pub const OLDER: &str =
    "it is older than it has been; put the newer one back, or see `baton accept-older --help`";

/// Only levels below 16 have this object.
pub fn head_version_key(home: Id) -> String {
    format!("anchor/{home}")
}

/// Those of a home's leaves that its head does not list, and that no write on its way can list.
pub fn spent_leaves(home: Id, head: &Head, mut keys: Vec<String>) -> Vec<String> {
    let listed: BTreeSet<_> =
        head.leaves.iter().map(|(_, leaf)| PageId::leaf(home, *leaf).key()).collect();
    let born = |key: &str| key.rsplit_once('.')?.1.parse::<u64>().ok();
    keys.retain(|key| !listed.contains(key) && born(key).is_some_and(|born| born <= head.writes));
    keys
}

impl Stored for Head {
    fn is_sound(&self) -> bool {
        are_counts([self.epoch, self.writes])
            && self.leaves.is_sorted_by(|a, b| a.0 < b.0)
            && self.leaves.last().is_none_or(|(least, _)| *least < Key::END)
    }
}

/// The writes that make an empty file system.
pub fn format(now: Timestamp) -> [StoreOp; 1] {
    let root = Inode {
        ino: Ino::ROOT,
        kind: Kind::Directory,
        mode: 0o755,
        nlink: 2,
        atime: now,
        mtime: now,
        ctime: now,
        ..Inode::default()
    };
    let page = StoredPage::plain(&[(Key::Directory, &root.store())]);
    let key = PageId::head(Id::ROOT).key();
    let body = seal(&key, &Head { page, ..Head::default() });
    [StoreOp::Put { key, body, when: Condition::Absent }]
}
