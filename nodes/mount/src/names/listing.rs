//! Open directories, and the listings that are read through them.

use std::sync::Arc;
use std::time::Duration;

use baton_client::{DirPage, Leased};
use baton_fuse::{Caller, HandleId, Listing, NodeId};
use baton_kernel_cache::{Found, Occasion, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::{Entry, Id, Ino, Kind, Name, NameHash};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::{Listed, Names, in_directory};
use crate::convert::Result;

/// The cookies that follow `.` and `..`. No name's hash is so small.
const AFTER_DOT: u64 = 1;
const AFTER_DOT_DOT: u64 = 2;
const WATCHED_AT_ONCE: usize = 64;

pub struct OpenDirectory {
    node: NodeId,
    /// A shard's page of names is larger than the kernel's buffer, so the rest is kept for its next
    /// request, along with the cookies at which the last reply began and ended. A request for any
    /// other place follows a seek, which begins a new listing.
    page: Mutex<Option<(NameHash, NameHash, DirPage)>>,
    /// Its opener is not root, and so depends on whom the kernel takes for the owner.
    is_a_users: bool,
    /// The user and the group that the kernel was last shown for its sake.
    shown_owner: Mutex<Option<(u32, u32)>>,
}

#[derive(Serialize, Deserialize)]
pub struct DirectoryEstate {
    number: HandleId,
    node: NodeId,
    is_a_users: bool,
}

impl Names {
    /// A listing goes on from its cookie.
    pub fn bequeath(&self) -> Vec<DirectoryEstate> {
        let all = self.directories.with_numbers().into_iter();
        all.map(|(number, it)| DirectoryEstate { number, node: it.node, is_a_users: it.is_a_users })
            .collect()
    }

    pub fn inherit_directories(&self, directories: Vec<DirectoryEstate>) {
        for DirectoryEstate { number, node, is_a_users } in directories {
            let (page, shown_owner) = Default::default();
            self.directories.inherit(
                number,
                node,
                OpenDirectory { node, page, is_a_users, shown_owner },
            );
            self.gate_if_removed(node);
        }
    }

    pub fn open_dir(&self, node: NodeId, opener: Caller) -> HandleId {
        let (page, shown_owner) = Default::default();
        let open = OpenDirectory { node, page, is_a_users: opener.uid != 0, shown_owner };
        let handle = self.directories.insert(node, open);
        self.gate_if_removed(node);
        handle
    }

    pub(super) fn gate_if_removed(&self, dir: NodeId) {
        self.files.gate_if_removed(dir, || self.directories.oldest_of(dir).is_some());
    }

    /// Keeps the attributes of open directories cached, so that another mount's `chown` has us catch
    /// up, and shows the kernel any new owner that we have missed. Never returns.
    pub async fn watch_owners(&self, read_lease: Duration) {
        let watch = async |(node, open): (NodeId, Arc<OpenDirectory>)| {
            let Ok(id) = self.caches.id(node) else { return };
            let Ok(Leased { value: inode, .. }) = self.client.getattr(id).await else { return };
            let owner = Some((inode.uid, inode.gid));
            let is_news = std::mem::replace(&mut *open.shown_owner.lock(), owner) != owner;
            if is_news {
                self.caches.show_owner(node, &inode).await;
            }
        };
        loop {
            if self.directories.all().is_empty() {
                crate::kernel::REQUESTS.rest().await;
            }
            tokio::time::sleep(read_lease / 4).await;
            let mut open = self.directories.all();
            open.retain(|(_, it)| it.is_a_users);
            stream::iter(open).for_each_concurrent(WATCHED_AT_ONCE, watch).await;
        }
    }

    pub fn release_dir(&self, handle: HandleId) -> Result<()> {
        self.directories.remove(handle).map(|open| self.gate_if_removed(open.node))
    }

    pub async fn read_dir(
        &self,
        context: &RequestContext,
        handle: HandleId,
        cookie: u64,
        size: u32,
        with_entries: bool,
    ) -> Result<Listed> {
        let (dir, open) = (context.id, self.directories.get(handle)?);
        let mut listing = Listing::new(size, with_entries);
        if let Some(names) = self.names_to_renew(context, size) {
            return Ok(Listed { listing, names, occasion: Occasion::Renewal });
        }
        if cookie < AFTER_DOT_DOT {
            let (own, parent) = self.numbers_of_the_dots(dir).await?;
            if cookie < AFTER_DOT {
                listing.push(b".", own.0, Kind::Directory, AFTER_DOT, None);
            }
            listing.push(b"..", parent.0, Kind::Directory, AFTER_DOT_DOT, None);
        }

        let after = NameHash(if cookie <= AFTER_DOT_DOT { 0 } else { cookie });
        let rest = |page: &DirPage| page.names.partition_point(|(name, _)| name.hashed() <= after);
        let kept = open.page.lock().take().filter(|(began, ended, page)| {
            *began < after && after <= *ended && (rest(page) < page.names.len() || !page.more)
        });
        let page = match kept {
            Some((.., page)) => page,
            None => self.client.readdir(dir, after).await.map_err(in_directory)?,
        };
        let with_entries =
            with_entries && self.caches.ledger().is_worth_entries(context.node, now());
        let names = page.names[rest(&page)..].iter().take(listing.room()).map(|(name, entry)| {
            let is_fresh = || self.caches.ledger().is_fresh(context.node, name);
            let found =
                (with_entries && !is_fresh()).then(|| self.cached(dir, name, *entry)).flatten();
            (name.clone(), *entry, found)
        });
        let names: Vec<_> = names.collect();
        *open.page.lock() = names.last().map(|(name, ..)| (after, name.hashed(), page));
        Ok(Listed { listing, names, occasion: Occasion::Listing })
    }

    /// The inode numbers of `.` and `..`. The mount's root is its own parent.
    async fn numbers_of_the_dots(&self, dir: Id) -> Result<(Ino, Ino)> {
        let inode = self.client.getattr(dir).await.map_err(in_directory)?.value;
        let root = self.caches.id(NodeId::ROOT)?;
        let Some(parent) = inode.parent.filter(|_| dir != root) else {
            return Ok((inode.ino, inode.ino));
        };
        let known = self.caches.ledger().remains(parent);
        Ok(match known {
            Some(known) => (inode.ino, known.ino),
            None => (inode.ino, self.client.getattr(parent).await?.value.ino),
        })
    }

    /// If this listing is an errand that renews names, as many of those as fit in `size` bytes.
    fn names_to_renew(
        &self,
        context: &RequestContext,
        size: u32,
    ) -> Option<Vec<(Name, Entry, Option<Found>)>> {
        let (mut room, mut names) = (Listing::new(size, true), Vec::new());
        let mut ledger = self.caches.ledger();
        let left = ledger.errands().names_to_renew(context.thread, context.node)?;
        while let Some(name) = left.pop_if(|name| room.has_room_for(name.as_bytes())) {
            room.push(name.as_bytes(), 0, Kind::File, 0, None);
            names.push(name);
        }
        drop(ledger);
        let present = names.into_iter().filter_map(|name| {
            let entry = self.client.cached_name(context.id, &name)?.value?;
            let found = self.cached(context.id, &name, entry);
            Some((name, entry, found))
        });
        Some(present.collect())
    }

    /// A listing may be old and must not ask every writer to flush, so it carries only what is
    /// cached.
    fn cached(&self, dir: Id, name: &Name, entry: Entry) -> Option<Found> {
        let attr = self.unless_buffered(entry.id, self.client.cached_attr(entry.id)?);
        let named =
            self.client.cached_name(dir, name).filter(|named| named.value == Some(entry))?;
        let entry = Leased { value: entry, valid_for: named.valid_for };
        Some(Found { name: name.clone(), entry, attr })
    }
}
