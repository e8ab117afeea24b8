//! Requests about the names in a directory.

use std::pin::pin;
use std::time::Duration;

use baton_client::{Attr, Created, DirPage, Error, Generation, Leased, RenameMode};
use baton_fuse::{Errno, Listing, NodeId, Operation};
use baton_kernel_cache::{Place, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::AttrChange;
use baton_protocol::{Entry, Error as Refusal, Id, Kind, Name, NameHash, NewInode};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::acl;
use crate::answer::{Answer, Found, Listed};
use crate::changes::Change;
use crate::convert::{self, Failure, Result};
use crate::files::access;
use crate::serve::FileSystem;

/// A name whose inode vanishes under us this often in a row is reported as stale.
const LOOKUP_ATTEMPTS: usize = 16;
const ATTRIBUTES_PATIENCE: Duration = Duration::from_millis(20);
/// The cookies that follow `.` and `..`. No name's hash is so small.
const AFTER_DOT: u64 = 1;
const AFTER_DOT_DOT: u64 = 2;

pub struct OpenDirectory {
    pub opened_in: Generation,
    /// A shard's page of names is larger than the kernel's buffer, so the rest is kept for its next
    /// request, along with the cookie at which the page began.
    page: Mutex<Option<(NameHash, DirPage)>>,
}

impl OpenDirectory {
    pub fn new(opened_in: Generation) -> OpenDirectory {
        OpenDirectory { opened_in, page: Mutex::default() }
    }
}

/// To its users, a directory that is gone has no such name, and takes none.
fn in_directory(error: Error) -> Failure {
    if error == Error::Refused(Refusal::Stale) { Errno::NOENT.into() } else { error.into() }
}

fn found(name: Name, Created { entry, attr }: Created) -> Found {
    Found { name, entry, attr }
}

impl FileSystem {
    /// Prepares for the request, if it changes names.
    pub fn begin_change(
        &self,
        context: &RequestContext,
        operation: &Operation,
        places: &[Place],
    ) -> Result<Option<Change>> {
        use Operation::*;
        let dir = context.node;
        // The kernel also locks the directories that it moves or removes.
        let subdirectory = |dir, name| self.caches.ledger().places().occupant(dir, name);
        let (locked, names) = match operation {
            Make { .. } | Symlink { .. } | Create { .. }
                if self.client.has_delegation(context.id) =>
            {
                return Ok(None);
            }
            Make { name, .. }
            | Symlink { name, .. }
            | Create { name, .. }
            | Link { name, .. }
            | Unlink { name } => ([None; 3], [name; 2]),
            RemoveDir { name } => ([subdirectory(dir, name), None, None], [name; 2]),
            Rename { name, to_dir, to_name, .. } => (
                [Some(*to_dir), subdirectory(dir, name), subdirectory(*to_dir, to_name)],
                [name, to_name],
            ),
            _ => return Ok(None),
        };
        let mut dirs: Vec<NodeId> = locked.into_iter().flatten().chain([dir]).collect();
        dirs.sort_unstable();
        dirs.dedup();
        // `bind` is the one such call that the kernel does not try again.
        let is_bind =
            matches!(operation, Make { mode, .. } if convert::kind(*mode) == Kind::Socket);
        let retrying_thread = Some(context.thread).filter(|&thread| thread != 0 && !is_bind);
        self.second_tries.begin(&self.caches, (dirs, names, places), retrying_thread).map(Some)
    }

    pub async fn lookup(&self, dir: &RequestContext, name: Name) -> Result<Answer> {
        let mut answer = self.find(dir.id, name, true).await?;
        if let Answer::Found(Found { entry: Leased { valid_for, .. }, .. })
        | Answer::Absent(Leased { valid_for, .. }) = &mut answer
            && self.second_tries.is_promised_nothing(dir.thread)
        {
            *valid_for = Duration::ZERO;
        }
        Ok(match answer {
            Answer::Found(found) if found.entry.value.kind == Kind::Directory => {
                self.found_directory(dir, found).await
            }
            answer => answer,
        })
    }

    async fn find(&self, dir: Id, name: Name, name_is_enough: bool) -> Result<Answer> {
        for _ in 0..LOOKUP_ATTEMPTS {
            let Leased { value, valid_for } =
                self.client.lookup(dir, &name).await.map_err(in_directory)?;
            let Some(value) = value else {
                return Ok(Answer::Absent(Leased { value: name, valid_for }));
            };
            let mut attr = pin!(self.client.getattr(value.id));
            let attr = match timeout(ATTRIBUTES_PATIENCE, &mut attr).await {
                Ok(attr) => attr,
                Err(_) => match name_is_enough.then(|| self.to_be_ignored(value)).flatten() {
                    Some(attr) => {
                        let entry = Leased::uncached(value);
                        return Ok(Answer::Found(Found { name, entry, attr }));
                    }
                    None => attr.await,
                },
            };
            match attr {
                Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => {}
                attr => {
                    let (entry, attr) = (Leased { value, valid_for }, attr?);
                    self.caches.before_telling(&attr.value).await;
                    return Ok(Answer::Found(Found { name, entry, attr }));
                }
            }
        }
        Err(Errno::STALE.into())
    }

    /// A change that spans shards hides an inode while it waits for us to drop its name, which we
    /// cannot do while a lookup has the directory locked. If the kernel has that inode, the lookup
    /// can do without attributes: whoever needs them asks again.
    fn to_be_ignored(&self, entry: Entry) -> Option<Leased<Attr>> {
        let inode = self.caches.ledger().as_last_told(entry)?;
        self.caches.forget_attrs(NodeId(entry.ino.0)).then(|| Leased::uncached(inode.into()))
    }

    async fn inherit(&self, dir: Id, new: NewInode, umask: u32) -> Result<NewInode> {
        let parent = self.client.getattr(dir).await.map_err(in_directory)?;
        Ok(acl::inherit(new, umask as u16, &parent.value))
    }

    pub async fn make(&self, dir: Id, name: Name, new: NewInode, umask: u32) -> Result<Answer> {
        let new = self.inherit(dir, new, umask).await?;
        let created = self.client.create(dir, &name, new).await.map_err(in_directory)?;
        Ok(Answer::Made(found(name, created)))
    }

    pub async fn create(
        &self,
        dir: Id,
        name: Name,
        new: NewInode,
        umask: u32,
        flags: i32,
    ) -> Result<Answer> {
        let new = self.inherit(dir, new, umask).await?;
        loop {
            match self.client.create_open(dir, &name, new.clone()).await {
                Err(Error::Refused(Refusal::Exists)) if flags & libc::O_EXCL == 0 => {}
                outcome => {
                    let (created, file) = outcome.map_err(in_directory)?;
                    let found = found(name, created);
                    let open = self.opened(file, found.node(), flags);
                    return Ok(Answer::Created(found, open));
                }
            }
            if let Answer::Found(found) = self.find(dir, name.clone(), false).await? {
                return self.open_rival(found, new.uid, flags).await;
            }
        }
    }

    /// Another mount created the name since the kernel looked. The kernel checks no permission on
    /// what it believes to have created, so unless the case is plain we answer `ESTALE`, upon which
    /// it starts the whole call again. It does that only once.
    async fn open_rival(&self, mut found: Found, uid: u32, flags: i32) -> Result<Answer> {
        let (id, inode) = (found.entry.value.id, &found.attr.value);
        let is_allowed = uid == 0 || (uid == inode.uid && inode.mode & 0o600 == 0o600);
        let has_setid = inode.mode & (acl::SETUID | acl::SETGID) != 0;
        if inode.kind != Kind::File || !is_allowed || has_setid {
            return Err(Errno::STALE.into());
        }
        let open = self.open(found.node(), id, flags).await?;
        if flags & libc::O_TRUNC != 0 && access(flags) == baton_client::Access::Write {
            let change = AttrChange { size: Some(0), ..AttrChange::default() };
            found.attr = self.client.setattr(id, change).await?.ok_or(Errno::STALE)?;
        }
        Ok(Answer::Created(found, open))
    }

    pub fn id(&self, node: NodeId) -> Result<Id> {
        Ok(self.caches.ledger().id(node).ok_or(Errno::STALE)?)
    }

    pub async fn link(&self, dir: Id, name: Name, target: NodeId) -> Result<Answer> {
        let id = self.id(target)?;
        let inode = self.client.getattr(id).await?.value;
        let entry = Entry { id, ino: inode.ino, kind: inode.kind };
        self.collect_stores(self.mapped_for_writing(), entry, Id::ROOT).await;
        let created = self.client.link(dir, &name, entry).await.map_err(in_directory)?;
        self.caches.before_telling(&created.attr.value).await;
        Ok(Answer::Made(found(name, created)))
    }

    pub async fn rename(
        &self,
        from: (NodeId, Name),
        to: (NodeId, Name),
        flags: u32,
    ) -> Result<Answer> {
        let mode = match flags {
            0 => RenameMode::Replace,
            libc::RENAME_NOREPLACE => RenameMode::NoReplace,
            libc::RENAME_EXCHANGE => RenameMode::Exchange,
            _ => return Err(Errno::INVAL.into()),
        };
        let (from, to) = ((from.0, &from.1), (to.0, &to.1));
        // Booked beforehand, since the client may take the new name back before it returns to us.
        self.caches.ledger().renamed(from, to);
        self.caches.ledger().renamed(to, from);
        let (from_dir, to_dir) = (self.id(from.0)?, self.id(to.0)?);
        let mapped = self.mapped_for_writing();
        let published =
            [Some((from_dir, from.1)), (mode == RenameMode::Exchange).then_some((to_dir, to.1))];
        for (dir, name) in published.into_iter().flatten().filter(|_| !mapped.is_empty()) {
            if let Some(entry) = self.client.lookup(dir, name).await.map_err(in_directory)?.value {
                self.collect_stores(mapped.clone(), entry, dir).await;
            }
        }
        self.client.rename(from_dir, from.1, to_dir, to.1, mode).await.map_err(in_directory)?;
        let mut ledger = self.caches.ledger();
        if let Some(dir) =
            ledger.places().occupant(from.0, from.1.as_bytes()).filter(|_| from.0 != to.0)
        {
            ledger.places().uproot(&[dir, from.0, to.0], now());
        }
        let [from, to] = [from, to].map(|(dir, name)| (dir, name.clone()));
        ledger.places().renamed(from, to, mode == RenameMode::Exchange);
        Ok(Answer::Done)
    }

    pub async fn read_dir(
        &self,
        context: &RequestContext,
        open: &OpenDirectory,
        cookie: u64,
        size: u32,
        with_entries: bool,
    ) -> Result<Answer> {
        let dir = context.id;
        let real = self.caches.ledger().stands_in_for(context.node).unwrap_or(context.node);
        let mut listing = Listing::new(size, with_entries);
        if cookie < AFTER_DOT {
            listing.push(b".", real.0, libc::S_IFDIR, AFTER_DOT, None);
        }
        if cookie < AFTER_DOT_DOT {
            let parent = self.client.getattr(dir).await.map_err(in_directory)?.value.parent;
            let parent = parent.and_then(|parent| self.caches.ledger().node(parent));
            listing.push(b"..", parent.unwrap_or(real).0, libc::S_IFDIR, AFTER_DOT_DOT, None);
        }

        let after = NameHash(if cookie <= AFTER_DOT_DOT { 0 } else { cookie });
        let rest = |page: &DirPage| page.names.partition_point(|(name, _)| name.hashed() <= after);
        let kept = open.page.lock().take().filter(|(began, page)| {
            *began < after && (rest(page) < page.names.len() || !page.more)
        });
        let (began, page) = match kept {
            Some(kept) => kept,
            None => (after, self.client.readdir(dir, after).await.map_err(in_directory)?),
        };
        let with_entries =
            with_entries && self.caches.ledger().is_worth_entries(context.node, now());
        let names = page.names[rest(&page)..].iter().take(listing.room()).map(|(name, entry)| {
            let is_fresh = || {
                let node = NodeId(entry.ino.0);
                self.long_names && self.caches.ledger().is_fresh(context.node, name, node, now())
            };
            let found =
                (with_entries && !is_fresh()).then(|| self.cached(dir, name, *entry)).flatten();
            (name.clone(), *entry, found)
        });
        let names = names.collect();
        *open.page.lock() = Some((began, page));
        Ok(Answer::Listing(Listed { listing, names }))
    }

    /// A listing may be old and must not ask every writer to flush, so it carries only what is
    /// cached.
    fn cached(&self, dir: Id, name: &Name, entry: Entry) -> Option<Found> {
        let attr = self.client.cached_attr(entry.id)?;
        let named =
            self.client.cached_name(dir, name).filter(|named| named.value == Some(entry))?;
        let entry = Leased { value: entry, valid_for: named.valid_for };
        Some(Found { name: name.clone(), entry, attr })
    }
}
