//! How the kernel and the mount name an inode to each other.

use baton_protocol::Ino;
use serde::{Deserialize, Serialize};

/// A node id holds its inode's number in this many low bits. The next seven tell twins apart.
const INO_BITS: u32 = 56;
const LAST_TWIN: u64 = 127;

/// The number by which the kernel names an inode. It need not be its `st_ino`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub const ROOT: NodeId = NodeId(1);

    /// The inode number, which a file handle needs. That of a stand-in belongs to no inode.
    pub fn ino(self) -> Ino {
        Ino(self.0 & !(LAST_TWIN << INO_BITS))
    }

    /// The ids that an inode's nodes can have, the usual one first.
    pub(crate) fn all_for(ino: Ino) -> impl Iterator<Item = NodeId> {
        (0..=LAST_TWIN).map(move |twin| NodeId(twin << INO_BITS | ino.0))
    }
}
