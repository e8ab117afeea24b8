//! What a mirror stores. Later releases must read all of it, so a struct here never changes and an enum only gains
//! variants. Anything else takes a new [`VERSION`]. `docs/format.md` describes it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use baton_protocol::codec::{decode, decode_stored, decode_stored_start, encode, encode_onto};
use baton_protocol::snapshot::{Era, Schedule, Snapshot};
use baton_protocol::{Id, Name, Timestamp};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub const HEAD: &str = "mirror";
const MAGIC: &[u8] = b"batonfs mirror\n";
/// A mirror stays at the first until it has a striped directory, which that would take for empty.
const FIRST_VERSION: u16 = 1;
const STRIPES_VERSION: u16 = 2;
/// Only while it has [`Notes`], or snapshots that were not copied in the order of their age.
const VERSION: u16 = 3;
/// Room for some 400,000 snapshots.
pub const HEAD_BYTES_MAX: u64 = 64 << 20;
/// No node that we write comes near it. It bounds what a forged one can take.
pub const NODE_BYTES_MAX: usize = 256 << 20;

pub type Hash = [u8; blake3::OUT_LEN];

pub fn hash(bytes: &[u8]) -> Hash {
    blake3::hash(bytes).into()
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Head {
    /// Drawn when the mirror is made. It is in the names of the snapshots that it takes.
    pub id: u32,
    pub made: Timestamp,
    pub source: Source,
    /// Without rules it keeps everything.
    pub keep: Schedule,
    /// In the order in which they were copied.
    pub snapshots: Vec<Kept>,
    pub unfinished: Option<Unfinished>,
    /// The last that was given out. No two swaps name new objects of the same one.
    pub batch: u64,
    /// Drawn by the run that has that batch. `None` once that has ended, and has left no object of it.
    pub runner: Option<u64>,
    /// To be deleted, in this order.
    pub garbage: Vec<Garbage>,
    /// It is stored as the version.
    #[serde(skip)]
    pub has_stripes: bool,
    /// It is stored after the rest.
    #[serde(skip)]
    pub notes: Notes,
}

/// A kept snapshot is known here by its batch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Notes {
    /// The source has gone back to a state without these, so no schedule drops them.
    pub held: BTreeSet<u64>,
    /// An operator has accepted that these lack files.
    pub given_up: BTreeSet<u64>,
    /// The mirror should have these, and has had no room for them.
    pub missing: Vec<Taken>,
    /// The snapshots that are not in the chain.
    pub forks: BTreeMap<u64, Stem>,
    /// That of the unfinished snapshot, if it is to be a fork.
    pub forking: Option<Stem>,
    /// Its own snapshots in the source that do not have its mark.
    pub inherited: Vec<Taken>,
}

/// The tree of the chain from which a fork was made.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stem {
    pub batch: u64,
    pub root: Link,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Source {
    pub file_system: u64,
    pub volume: Id,
    pub name: Name,
}

/// A snapshot of the source. An adopted file system may use an era again, but not at the same time.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Taken {
    pub name: Name,
    pub era: Era,
    pub at: Timestamp,
    pub is_scheduled: bool,
    pub unflushed: u32,
}

impl From<Snapshot> for Taken {
    fn from(Snapshot { name, era, taken, every, unflushed }: Snapshot) -> Taken {
        Taken { name, era, at: taken, is_scheduled: every.is_some(), unflushed }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Kept {
    pub taken: Taken,
    pub root: Link,
    /// None of its objects is of a later one, and all that the next snapshot adds are.
    pub batch: u64,
    pub lost: Lost,
}

/// The files of which the source had lost or damaged some bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lost {
    pub files: BTreeSet<Id>,
    /// There were too many to list.
    pub has_more: bool,
}

impl Lost {
    const LISTED_MAX: usize = 256;

    pub fn add(&mut self, file: Id) {
        if self.files.len() < Lost::LISTED_MAX {
            self.files.insert(file);
        }
        self.has_more |= !self.files.contains(&file);
    }
}

/// A tree that has this snapshot's keys before `next`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Unfinished {
    pub taken: Taken,
    /// Only what differs from the end of the chain is copied. Otherwise every key is replaced.
    pub is_incremental: bool,
    pub root: Option<Link>,
    pub next: Position,
    pub lost: Lost,
}

/// Where a walk of the source goes on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Position {
    Directory { home: Id },
    Name { home: Id, hash: u64 },
    File { home: Id, serial: u64 },
    Window { file: Id, number: u64 },
    Child { home: Id, rank: u64 },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Garbage {
    /// All of its objects, which no swap has named.
    Batch(u64),
    /// Those objects of a tree that are of `first_batch` or later, and that the tree after it lacks.
    Tree { root: Link, first_batch: u64, successor: Option<Link> },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Address {
    pub batch: u64,
    /// From zero in each batch.
    pub number: u32,
}

impl Address {
    /// Stores refuse such keys a little before they are full, so the head can still be swapped.
    pub fn key(self) -> String {
        format!("data/m{:x}.{:x}", self.batch, self.number)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Link {
    pub address: Address,
    /// Of the whole object.
    pub hash: Hash,
}

/// It is never empty, and is in order of keys.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Node {
    Leaf(Vec<Item>),
    /// One of height 1 has leaves.
    Branch {
        height: u8,
        children: Vec<Subtree>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Subtree {
    /// Its first key.
    pub first: Bytes,
    pub link: Link,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Item {
    pub key: Bytes,
    pub value: Bytes,
    /// The objects with a window's bytes. No other key links to them.
    pub links: Vec<Link>,
}

/// The value of a window is a list of these, in order. What they leave out is holes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// From the start of the window.
    pub offset: u32,
    pub content: Content,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    Here(Bytes),
    /// From `at` on, in the object of the item's link with this index.
    Linked {
        link: u32,
        at: u32,
        len: u32,
        origin: Origin,
    },
    /// The source could not give them.
    Lost {
        len: u32,
    },
}

/// Where the source had some bytes. A later snapshot that has them from there again needs no new copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Origin {
    /// Of a block, or of an inline extent.
    pub hash: Hash,
    pub at: u32,
}

impl Head {
    pub fn seal(&self) -> Bytes {
        let is_in_order = self.snapshots.is_sorted_by(|a, b| !b.taken.is_older_than(&a.taken));
        let version = match (is_in_order && self.notes == Notes::default(), self.has_stripes) {
            (true, false) => FIRST_VERSION,
            (true, true) => STRIPES_VERSION,
            (false, _) => VERSION,
        };
        let mut object = encode_onto(self, [MAGIC, &version.to_le_bytes()].concat());
        if version == VERSION {
            object = encode_onto(&(self.has_stripes, &self.notes), object);
        }
        object.extend(hash(&object));
        object.into()
    }

    pub fn unseal(object: &[u8]) -> Result<Head> {
        let damaged = || format!("the object `{HEAD}` is damaged, or is not that of a mirror");
        let (covered, sum) = object.split_last_chunk().with_context(damaged)?;
        let rest = covered.strip_prefix(MAGIC).filter(|_| hash(covered) == *sum);
        let (version, head) = rest.and_then(<[u8]>::split_first_chunk).with_context(damaged)?;
        match u16::from_le_bytes(*version) {
            version @ (FIRST_VERSION | STRIPES_VERSION) => {
                let head = decode_stored(head).with_context(|| format!("the object `{HEAD}`"))?;
                Ok(Head { has_stripes: version == STRIPES_VERSION, ..head })
            }
            VERSION => {
                let (head, rest) = decode_stored_start(head).with_context(damaged)?;
                let (has_stripes, notes) = decode_stored(rest).with_context(damaged)?;
                Ok(Head { has_stripes, notes, ..head })
            }
            later => bail!(
                "the mirror is of version {later}, and this program reads {VERSION}; run a newer release"
            ),
        }
    }
}

impl Node {
    pub fn pack(&self) -> Bytes {
        zstd::bulk::compress(&encode(self), 1).expect("it has room for any outcome").into()
    }

    pub fn unpack(object: &[u8]) -> Result<Node> {
        let len = zstd::zstd_safe::get_frame_content_size(object).ok().flatten();
        let len = len.filter(|it| *it <= NODE_BYTES_MAX as u64).context("it is no node")?;
        let node = decode_stored(&zstd::bulk::decompress(object, len as usize)?)?;
        let is_sound = match &node {
            Node::Leaf(items) => !items.is_empty() && items.is_sorted_by(|a, b| a.key < b.key),
            Node::Branch { children: it, .. } => {
                !it.is_empty() && it.is_sorted_by(|a, b| a.first < b.first)
            }
        };
        ensure!(is_sound, "its keys are out of order");
        Ok(node)
    }

    pub fn first(&self) -> &Bytes {
        match self {
            Node::Leaf(items) => &items[0].key,
            Node::Branch { children, .. } => &children[0].first,
        }
    }

    pub fn height(&self) -> u8 {
        if let Node::Branch { height, .. } = self { *height } else { 0 }
    }
}

impl Item {
    pub fn new(key: Bytes, value: Vec<u8>) -> Item {
        Item { key, value: value.into(), links: Vec::new() }
    }

    /// About what it takes in a node.
    pub fn bytes(&self) -> usize {
        self.key.len() + self.value.len() + self.links.len() * size_of::<Link>() + 3
    }

    pub fn pieces(&self) -> Result<Vec<Piece>> {
        Ok(decode(&self.value)?)
    }
}
