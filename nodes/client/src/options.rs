//! What a client is set up with.

use std::sync::Arc;

use baton_protocol::message::{Fact, ToClient};
use baton_protocol::{Id, Ino, Name};

use crate::{BlockCache, UpperCache};

// What each switch that is off by default gains, and when to turn it on, stands beside its
// flag in tools/baton/src/mount/args.rs.
#[derive(Clone)]
pub struct Options {
    /// What operators see in `baton clients`.
    pub name: String,
    /// Whom `baton events` and `baton top` show for its requests.
    pub user: Option<u32>,
    /// The owner of what [`Paths`](crate::Paths) creates.
    pub uid: u32,
    pub gid: u32,
    /// How many names and inodes are cached.
    pub cached_facts: usize,
    /// Writes wait while this much is buffered.
    pub dirty_bytes: usize,
    /// Writes up to this size travel to the shard in the flush, instead of to the store.
    pub inline_bytes: usize,
    /// `None` gives the client 64 MiB of its own.
    pub blocks: Option<BlockCache>,
    /// Blocks are read from the store itself, which may have lost what a gateway still has.
    pub reads_afresh: bool,
    /// No write returns before it is durable.
    pub write_through: bool,
    pub upper_cache: Option<Arc<dyn UpperCache>>,
    /// The volume that the upper cache takes for its root, if not the real one.
    pub top: Option<Top>,
    /// For a client whose callers can outlive it, as a mount's do.
    pub machine: Option<baton_protocol::Machine>,
    /// See [`Origin::place`](baton_protocol::Origin::place).
    pub place: u64,
    /// An earlier client in that place may still be making writes.
    pub shares_its_place: bool,
}

impl Default for Options {
    fn default() -> Options {
        Options {
            name: "library".into(),
            user: None,
            uid: 0,
            gid: 0,
            cached_facts: 200_000,
            dirty_bytes: 64 << 20,
            inline_bytes: 16 << 10,
            blocks: None,
            reads_afresh: false,
            write_through: false,
            upper_cache: None,
            top: None,
            machine: None,
            place: 0,
            shares_its_place: true,
        }
    }
}

/// A volume that is mounted by itself.
#[derive(Clone, Debug)]
pub struct Top {
    pub name: Name,
    pub id: Id,
}

impl Top {
    /// Gives its directory the inode number of a root, by which a mount knows its own.
    pub(crate) fn renumber(&self, message: &mut ToClient) {
        let ToClient::Reply(reply) = message else { return };
        for fact in &mut reply.facts {
            match fact {
                Fact::Inode { id, inode, .. } if *id == self.id => inode.ino = Ino::ROOT,
                _ => {}
            }
        }
    }
}
