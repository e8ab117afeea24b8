//! A file's attributes, for the requests whose callers may have a directory locked.
//!
//! **None of those waits for the file's writer,** which may be silent for a write lease. A change in that directory
//! would wait for the lock, and Linux puts every later lookup there behind the change. The kernel gets no timeout for
//! a file's attributes, so whoever needs the size or the times asks again, without that lock.

use std::pin::pin;
use std::time::Duration;

use baton_client::{Attr, Leased};
use baton_fuse::{Caller, Errno, NodeId};
use baton_protocol::{Entry, Id, Name, acl};
use tokio::time::timeout;

use super::{LookedUp, Names};
use crate::caller;
use crate::convert::Result;

const PATIENCE: Duration = Duration::from_millis(20);

/// What the kernel will do with the attributes in a lookup's answer.
pub(super) enum ForLookup {
    Taken(Leased<Attr>),
    Ignored(Leased<Attr>),
}

impl Names {
    /// A node that the kernel has may be open, so it is told all that its writer has, or else nothing if that will do.
    pub(super) async fn attr_for_a_lookup(
        &self,
        walker: Caller,
        dir: Id,
        Entry { id, ino, .. }: Entry,
    ) -> baton_client::Result<ForLookup> {
        let node = self.caches.ledger().node_for(ino);
        if !self.caches.ledger().is_forgotten(node) {
            if let Ok(attr) = timeout(PATIENCE, self.client.getattr(id)).await {
                return attr.map(ForLookup::Taken);
            }
            // A slow change between shards may hide the inode, too.
            if !self.may_need_the_owner(walker, dir, node).await
                && let Some(attr) = self.to_be_ignored(node)
            {
                return Ok(ForLookup::Ignored(attr));
            }
        }
        self.client.describe(id).await.map(ForLookup::Taken)
    }

    /// Whether the kernel may refuse the call for the owner that it remembers. In a sticky directory it tests
    /// that for removals, renames, creates and symbolic links.
    async fn may_need_the_owner(&self, caller: Caller, dir: Id, node: NodeId) -> bool {
        let is_anothers_in_a_sticky_one = {
            let ledger = self.caches.ledger();
            let dir = ledger.node(dir).and_then(|it| ledger.as_last_told(it));
            dir.is_some_and(|it| it.mode & acl::STICKY != 0)
                && ledger.as_last_told(node).is_some_and(|it| it.uid != caller.uid)
        };
        caller.uid != 0
            && (is_anothers_in_a_sticky_one || caller::acts_as_owner(caller.thread).await)
    }

    /// Linux checks that a user may link another's file only once it has locked the new name's directory.
    pub(super) async fn stat_unless_linking(
        &self,
        id: Id,
        caller: Caller,
    ) -> baton_client::Result<Leased<Attr>> {
        let mut stat = pin!(self.client.stat(id));
        match timeout(self.read_lease / 8, &mut stat).await {
            Ok(attr) => attr,
            Err(_) if caller::links(caller.thread).await => self.client.describe(id).await,
            Err(_) => stat.await,
        }
    }

    /// The file that another mount has created ahead of our caller, who is about to open it. After `ESTALE` the
    /// kernel looks it up, and opens it without the lock.
    pub(super) async fn find_rival(&self, dir: Id, name: &Name) -> Result<LookedUp> {
        timeout(self.read_lease / 2, self.find(dir, name, None)).await.map_err(|_| Errno::STALE)?
    }
}
