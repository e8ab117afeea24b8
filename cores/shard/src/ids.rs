//! Small identifiers that several components share.

use baton_protocol::Id;
use baton_protocol::message::Cap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Stands for a client's session within one start of one shard. It is half the size of a session's
/// id, which matters because the capability tables hold millions of them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ClientId(pub u32);

/// The holders of one capability, sorted. It may name clients that are long gone.
pub type Holders = SmallVec<[ClientId; 4]>;

/// A capability, less its home. A name's hash leaves room below and above it for the other kinds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Slot(u64);

impl Slot {
    pub const DIRECTORY: Slot = Slot(0);
    pub const TIMES: Slot = Slot(1);
    pub const LISTING: Slot = Slot(2);

    pub fn file(serial: u64) -> Slot {
        Slot(1 << 63 | serial)
    }

    pub fn is_name(self) -> bool {
        Slot::LISTING < self && self < Slot::file(0)
    }

    pub fn of(cap: Cap) -> Slot {
        match cap {
            Cap::Name(_, hash) => Slot(hash.0),
            Cap::Inode(id) if id.is_directory() => Slot::DIRECTORY,
            Cap::Inode(id) => Slot::file(id.serial()),
            Cap::Times(_) => Slot::TIMES,
            Cap::Home(_) => Slot::LISTING,
        }
    }
}

/// An aligned range of a file, which is the unit of compaction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Window {
    pub file: Id,
    /// Where it starts, or where the next part starts of one that is compacted in parts.
    pub offset: u64,
}
