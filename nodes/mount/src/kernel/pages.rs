//! Keeps the pages that the kernel has of a file, and the size that it believes, from going stale.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Client, Stale};
use baton_fuse::{ALL_PAGES, NodeId, Notice};
use baton_kernel_cache::{MARGIN, Pages};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Inode};
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use super::Caches;
use crate::caller::threads;

/// Each fails only if something else touches the inode at that very time.
const SHORTENING_ATTEMPTS: usize = 1000;

/// A request during which the kernel cannot drop pages that it will then keep.
pub struct Transfer<'a>(&'a Caches, NodeId);

impl<'a> Transfer<'a> {
    pub fn start(caches: &'a Caches, node: NodeId) -> Transfer<'a> {
        caches.pages(node, Pages::start_transfer);
        Transfer(caches, node)
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        self.0.pages(self.1, Pages::end_transfer);
    }
}

impl Caches {
    /// The node that a name of this inode leads to.
    pub fn node_for(&self, inode: &Inode) -> NodeId {
        self.ledger().node_for(inode.ino)
    }

    /// A node that the kernel has forgotten has no pages to act on.
    pub fn pages<T: Default>(&self, node: NodeId, act: impl FnOnce(&mut Pages) -> T) -> T {
        self.ledger().pages(node).map(act).unwrap_or_default()
    }

    /// `version`, if given, is a data version that was current before this call.
    pub async fn drop_pages(self: &Arc<Self>, node: NodeId, version: Option<u64>) {
        let caches = self.clone();
        let _ = spawn_blocking(move || {
            let dropping = caches.pages(node, |pages| pages.start_drop());
            caches.kernel.notify(Notice::Pages(node, ALL_PAGES));
            caches.pages(node, |pages| pages.end_drop(dropping, version));
        })
        .await;
    }

    /// Returns whether the node's pages were dropped within `patience`. A drop that takes longer goes
    /// on, and no other is begun here meanwhile, since each holds a thread.
    pub async fn try_to_drop_pages(self: &Arc<Self>, node: NodeId, patience: Duration) -> bool {
        if !self.being_dropped.lock().insert(node) {
            return false;
        }
        let caches = self.clone();
        let dropping = tokio::spawn(async move {
            caches.drop_pages(node, None).await;
            caches.being_dropped.lock().remove(&node);
        });
        timeout(patience, dropping).await.is_ok()
    }

    /// For a write of our own, which may lengthen the file once it is answered.
    pub async fn drop_some_pages(self: &Arc<Self>, node: NodeId, range: Range<u64>) {
        let caches = self.clone();
        let _ = spawn_blocking(move || {
            caches.kernel.notify(Notice::Pages(node, range));
            caches.wait_for_users_of_the_size(node);
        })
        .await;
    }

    /// The kernel pads a file's last page with zeros, and on hearing of a greater size believes the
    /// size before it drops that page. So the page must go first.
    pub async fn before_telling(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        if self.pages(node, |pages| pages.would_show_padding(inode)) {
            self.drop_pages(node, Some(inode.data_version)).await;
            let caches = self.clone();
            let _ = spawn_blocking(move || caches.wait_for_users_of_the_size(node)).await;
        }
    }

    /// The kernel is about to read or seek, as far as it believes the file to go.
    ///
    /// It ignores the attributes that it is waiting for if any notice, write or other reply comes
    /// first, and carries on with its old size and pages. So we set both right by other means.
    pub async fn prepare_to_read(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        let has_shrunk = self.pages(node, |pages| {
            pages.size().rely_on(inode);
            pages.size().may_seem_longer_than(inode.size)
        });
        if has_shrunk {
            let caches = self.clone();
            let _ = spawn_blocking(move || caches.shorten(node)).await;
        }
        self.show_new_bytes(node, inode).await;
    }

    /// Drops the pages that are older than this inode, and makes the file at least as long.
    pub async fn show_new_bytes(self: &Arc<Self>, node: NodeId, inode: &Inode) {
        self.pages(node, |pages| pages.size().rely_on(inode));
        if self.pages(node, |pages| pages.is_stale(inode)) {
            self.drop_pages(node, Some(inode.data_version)).await;
        }
        if self.pages(node, |pages| pages.size().may_seem_shorter_than(inode.size)) {
            let (caches, wanted) = (self.clone(), (inode.data_version, inode.size));
            let _ = spawn_blocking(move || caches.lengthen(node, wanted)).await;
        }
    }

    fn lengthen(&self, node: NodeId, (data_version, size): (u64, u64)) {
        let began = self.pages(node, |pages| pages.size().mark());
        self.wait_for_users_of_the_size(node);
        let size = self.pages(node, |pages| {
            // Buffered writes lengthen a file without changing its version.
            let newest = pages.size().newer_than(data_version).unwrap_or(size);
            pages.size().may_grow_to(newest);
            newest
        });
        if size > 0 {
            self.kernel.notify(Notice::AtLeast(node, size));
            self.pages(node, |pages| pages.size().grown(began, size));
        }
    }

    /// No notice shortens a file, so we have the kernel ask until we see that it has listened.
    fn shorten(&self, node: NodeId) {
        let Some(inode_probe) = &self.inode_probe else { return };
        self.pages(node, |pages| pages.size().start_look());
        self.wait_for_users_of_the_size(node);
        let seen = inode_probe.visit(node).and_then(|file| {
            let mut size = file.true_size()?;
            for _ in 0..SHORTENING_ATTEMPTS {
                let believed = file.believed_size()?;
                if believed > size {
                    size = file.true_size()?;
                }
                if believed <= size {
                    return Ok(believed);
                }
            }
            Err(baton_fuse::Errno::AGAIN)
        });
        if let Err(error) = seen {
            tracing::debug!(%error, node = node.0, "the kernel may believe a file too long");
        }
        self.pages(node, |pages| pages.size().end_look(seen.ok()));
    }

    fn wait_for_users_of_the_size(&self, node: NodeId) {
        let users = self.pages(node, |pages| pages.size().threads());
        if !users.is_empty() {
            drop(self.promising.write());
        }
        threads::wait_until_they_have_run(users, |_| false);
    }

    /// A mapping never asks us anything, so we ask on its behalf, and drop the pages unless a
    /// lease covers them.
    pub(super) async fn check_pages(self: Arc<Self>, client: Client, node: NodeId, id: Id) {
        let Some(context) = self.ledger().begin(node, 0, now()) else { return };
        let attr = timeout(MARGIN, client.getattr(id)).await.ok().and_then(Result::ok);
        let covered = attr.as_ref().is_some_and(|attr| {
            let mut ledger = self.ledger();
            let until = ledger.until(&context, &Stale::Inode(id), attr.valid_for);
            until > now() && ledger.pages(node).is_some_and(|it| it.confirm(&attr.value, until))
        });
        if !covered {
            self.drop_pages(node, attr.map(|attr| attr.value.data_version)).await;
        }
        self.pages(node, Pages::end_check);
    }
}
