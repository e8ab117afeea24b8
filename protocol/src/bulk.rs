//! Operations on many names of one directory at once, for programs that import, measure or remove a
//! whole tree. They take no hold and are granted nothing, so they leave nothing behind at the shard.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::{Entry, Inode, Layout, Name, NameHash, NewInode, Timestamp};

/// The most names in one request. Other clients wait while a shard works on it.
pub const NAMES_MAX: usize = 128;
/// The most that the files of one request may [weigh](WholeFile::weight), and those of one reply.
pub const BYTES_MAX: usize = 1 << 20;
/// The most data that a file can be born with.
pub const DATA_MAX: usize = 16 << 10;

/// An inode of any kind that is born with its times and its data.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WholeFile {
    pub name: Name,
    pub new: NewInode,
    pub atime: Timestamp,
    pub mtime: Timestamp,
    /// Empty unless it is a plain file.
    pub data: Bytes,
}

impl WholeFile {
    /// The memory that it takes.
    pub fn weight(&self) -> usize {
        let lists = self.name.as_bytes().len() + self.new.target.len() + self.data.len();
        size_of::<WholeFile>() + lists + crate::inode::weigh_xattrs(&self.new.xattrs)
    }
}

/// Which names of a directory are asked about.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Wanted {
    /// Those that follow this hash, in order.
    After(NameHash),
    /// Those of these that exist, in this order.
    Named(#[serde(deserialize_with = "at_most::<_, _, NAMES_MAX>")] Vec<Name>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    pub name: Name,
    pub entry: Entry,
    /// `None` if it was born elsewhere, is a directory, or may have buffered changes.
    pub inode: Option<Inode>,
    /// All of it, if that was asked for and is small.
    pub layout: Option<Layout>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Scanned {
    pub found: Vec<Found>,
    /// The search stopped after the last that it found, of which there is then one.
    pub more: bool,
}

impl Scanned {
    pub fn goes_on_after(&self) -> Option<NameHash> {
        self.found.last().filter(|_| self.more).map(|last| last.name.hashed())
    }
}
