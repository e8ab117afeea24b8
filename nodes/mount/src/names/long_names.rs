//! Names that the kernel keeps until they are revoked, with the option `long_names`.
//!
//! The kernel asks for a directory's timed-out attributes before it uses any name there. While a
//! revoked name has yet to be dropped, we hold that request back. `baton-kernel-cache` calls this
//! the directory's gate, and decides when it is shut.
//!
//! Dropping a name needs the directory's lock, and the lock's holder may send the very same request.
//! Holding that one back would be a deadlock. The thread's kernel stack tells the two apart.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_fuse::{Errno, NodeId, Operation};
use baton_kernel_cache::{Place, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::Name;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Names;
use crate::caller::threads::{self, Position};
use crate::convert::Result;

/// After so many requests with no path walk in their stacks, we conclude that none will show.
pub const LOOKS_FOR_A_WALK: u32 = 10_000;
/// Most drops are over before it is worth reading a stack.
const FIRST_LOOK_AFTER: Duration = Duration::from_millis(1);
const LOOK_AT_LEAST_EVERY: Duration = Duration::from_millis(100);
/// How long we hold a thread that may have the lock. `ESTALE` then makes it unlock and try again.
const UNKNOWN_THREAD_PATIENCE: Duration = Duration::from_secs(3);

impl Names {
    /// Names stay short until we have seen that this kernel's stacks show a path walk.
    pub(super) async fn look_for_a_walk(&self, thread: u32) {
        let has_a_look_left = || {
            self.looks_for_a_walk.fetch_update(Relaxed, Relaxed, |left| left.checked_sub(1)).is_ok()
        };
        if has_a_look_left() && threads::is_walking(thread).await {
            self.looks_for_a_walk.store(0, Relaxed);
            self.caches.ledger().allow_long_names();
            tracing::info!("the kernel will keep names until they are revoked");
        }
    }

    /// Returns once a request for a directory's attributes may be answered. `is_leased` says
    /// whether the client gave those attributes under a lease.
    pub(super) async fn pass_gate(&self, context: &RequestContext, is_leased: bool) -> Result<()> {
        let (caches, dir) = (&self.caches, context.node);
        if !caches.ledger().has_long_names(dir) {
            return Ok(());
        }
        if !is_leased && !self.client.has_lease_on(context.id) {
            let recall = caches.ledger().lacks_lease(dir);
            caches.recall(recall).await;
        }
        let Some(doubt) = caches.ledger().arrive_at_gate(dir) else { return Ok(()) };
        let (mut pause, mut last_seen) = (FIRST_LOOK_AFTER, now());
        let mut opened = pin!(caches.until_dropped(dir, doubt));
        while timeout(pause, &mut opened).await.is_err() {
            match threads::position(context.thread) {
                Position::Walking => last_seen = now(),
                Position::Elsewhere => break,
                Position::Unknown if now() - last_seen > UNKNOWN_THREAD_PATIENCE => {
                    return Err(Errno::STALE.into());
                }
                Position::Unknown => {}
            }
            pause = LOOK_AT_LEAST_EVERY.min(pause * 2);
        }
        Ok(())
    }

    /// The names that the request changes, in the directories for which stand-ins stand.
    pub(super) fn changed_names(&self, dir: NodeId, operation: &Operation) -> Vec<Place> {
        use Operation::*;
        let names = match operation {
            _ if !self.long_names => return Vec::new(),
            Make { name, .. }
            | Symlink { name, .. }
            | Create { name, .. }
            | Link { name, .. }
            | Unlink { name }
            | RemoveDir { name } => vec![(dir, name)],
            Rename { name, to_dir, to_name, .. } => vec![(dir, name), (*to_dir, to_name)],
            _ => return Vec::new(),
        };
        let ledger = self.caches.ledger();
        let place = |(dir, name): (NodeId, &bytes::Bytes)| {
            Some((ledger.stands_in_for(dir).unwrap_or(dir), Name::new(&name[..]).ok()?))
        };
        names.into_iter().filter_map(place).collect()
    }

    /// For a change that goes ahead with the directory locked: walks there wait until it is over.
    pub(super) async fn withdraw_long_names(&self, places: &[Place]) {
        if !places.is_empty() {
            let recall = self.caches.ledger().withdraw_long_names(places, now());
            if !recall.gates.is_empty() {
                self.caches.recall(recall).await;
            }
        }
    }

    /// The kernel has asked for a file's attributes. If it keeps asking about files in that
    /// directory, we list the directory ourselves, which renews them all at a fraction of the cost.
    pub(super) fn renew_neighbours(&self, file: &RequestContext) {
        let Some(inode_probe) = self.caches.inode_probe() else { return };
        let Some((dir, limit)) = self.caches.ledger().start_renewal(file, now()) else { return };
        let (caches, inode_probe) = (self.caches.clone(), inode_probe.clone());
        spawn_blocking(move || {
            if let Err(error) = inode_probe.visit(dir).and_then(|dir| dir.list(limit)) {
                tracing::debug!(%error, dir = dir.0, "could not renew attributes by a listing");
            }
            caches.ledger().end_renewal(dir);
        });
    }
}
