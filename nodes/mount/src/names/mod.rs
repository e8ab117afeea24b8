//! Requests about the names in a directory.

mod changes;
mod found;
mod listing;
mod long_names;
mod moved;

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;

use baton_client::{Attr, Client, Created, Error, Leased, RenameMode};
use baton_fuse::{Errno, NodeId, Operation};
use baton_kernel_cache::{Place, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::{AttrChange, Entry, Error as Refusal, Id, Kind, Name, NewInode};
use tokio::time::timeout;

use self::changes::{Change, SecondTries};
pub use self::found::{Found, Listed, LookedUp};
use self::listing::OpenDirectory;
use self::long_names::LOOKS_FOR_A_WALK;
use crate::convert::{self, Failure, Result};
use crate::files::{Files, OpenFile, access};
use crate::handles::Handles;
use crate::kernel::{Caches, Changing};
use baton_protocol::acl;

/// A name whose inode vanishes under us this often in a row is reported as stale.
const LOOKUP_ATTEMPTS: usize = 16;
const ATTRIBUTES_PATIENCE: Duration = Duration::from_millis(20);

/// To its users, a directory that is gone has no such name, and takes none.
fn in_directory(error: Error) -> Failure {
    if error == Error::Refused(Refusal::Stale) { Errno::NOENT.into() } else { error.into() }
}

fn found(name: Name, Created { entry, attr }: Created) -> Found {
    Found { name, entry, attr }
}

pub struct Names {
    client: Client,
    caches: Arc<Caches>,
    files: Arc<Files>,
    directories: Handles<OpenDirectory>,
    second_tries: SecondTries,
    long_names: bool,
    /// How many more stacks to read before giving up on long names.
    looks_for_a_walk: AtomicU32,
}

/// While this lasts, the kernel is promised no names in the directories that a request changes.
pub struct Cleared<'a> {
    _real: Vec<(Change, Changing<'a>)>,
    _locked: Option<Change>,
}

impl Names {
    pub fn new(client: Client, caches: Arc<Caches>, files: Arc<Files>, long_names: bool) -> Names {
        Names {
            client,
            caches,
            files,
            directories: Handles::new(),
            second_tries: SecondTries::default(),
            long_names,
            looks_for_a_walk: if long_names { LOOKS_FOR_A_WALK } else { 0 }.into(),
        }
    }

    /// A lookup or a request for attributes has arrived, which may be a step of a path walk.
    pub async fn begin_step(&self, context: &RequestContext) {
        if let Some(reparent) = self.second_tries.prepare(context).await {
            self.finish_reparent(context, reparent).await;
        }
        if context.id.is_directory() {
            self.look_for_a_walk(context.thread).await;
        }
    }

    /// Returns once the kernel may be given these attributes of the node that it asked about.
    pub async fn before_attributes(&self, context: &RequestContext, is_leased: bool) -> Result<()> {
        if self.long_names && context.id.is_directory() {
            self.pass_gate(context, is_leased).await?;
        } else if self.long_names && is_leased {
            self.renew_neighbours(context);
        }
        Ok(())
    }

    /// The thread has been answered `ESTALE`, so the kernel may make its call once more.
    pub fn expect_second_try(&self, thread: u32) {
        self.second_tries.expect(thread);
    }

    /// A request is about to be answered, and the kernel may have held locks for it all this time.
    pub fn held_up_for(&self, waited: Duration) {
        self.second_tries.held_up_for(waited);
    }

    /// Prepares for the request, if it changes names.
    pub async fn clear(
        &self,
        context: &RequestContext,
        operation: &Operation,
    ) -> Result<Cleared<'_>> {
        let changed_names = self.changed_names(context.node, operation);
        let locked = self.begin_change(context, operation, &changed_names)?;
        let real = self.clear_real_directories(context, operation).await;
        self.withdraw_long_names(&changed_names).await;
        Ok(Cleared { _real: real, _locked: locked })
    }

    /// The kernel looks up `.` to open a handle, and `..` to find a directory's way to the root.
    pub async fn look_up_by_handle(
        &self,
        node: NodeId,
        mut id: Id,
        parent: bool,
    ) -> Result<(Entry, Leased<Attr>)> {
        if parent {
            id = self.client.getattr(id).await?.value.parent.ok_or(Errno::STALE)?;
        }
        let attr = match self.client.getattr(id).await {
            Err(Error::Refused(Refusal::NotFound)) => return Err(Errno::STALE.into()),
            attr => attr?,
        };
        let (ino, kind) = (attr.value.ino, attr.value.kind);
        if attr.value.nlink == 0 || !parent && ino != node.ino() {
            return Err(Errno::STALE.into());
        }
        self.caches.before_telling(if parent { NodeId(ino.0) } else { node }, &attr.value).await;
        Ok((Entry { id, ino, kind }, attr))
    }

    fn begin_change(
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

    pub async fn lookup(&self, dir: &RequestContext, name: Name) -> Result<LookedUp> {
        let mut answer = self.find(dir.id, name, true).await?;
        if let LookedUp::Found(Found { entry: Leased { valid_for, .. }, .. })
        | LookedUp::Absent(Leased { valid_for, .. }) = &mut answer
            && self.second_tries.is_promised_nothing(dir.thread)
        {
            *valid_for = Duration::ZERO;
        }
        Ok(match answer {
            LookedUp::Found(found) if found.entry.value.kind == Kind::Directory => {
                self.found_directory(dir, found).await
            }
            answer => answer,
        })
    }

    async fn find(&self, dir: Id, name: Name, name_is_enough: bool) -> Result<LookedUp> {
        for _ in 0..LOOKUP_ATTEMPTS {
            let Leased { value, valid_for } =
                self.client.lookup(dir, &name).await.map_err(in_directory)?;
            let Some(value) = value else {
                return Ok(LookedUp::Absent(Leased { value: name, valid_for }));
            };
            let mut attr = pin!(self.client.getattr(value.id));
            let attr = match timeout(ATTRIBUTES_PATIENCE, &mut attr).await {
                Ok(attr) => attr,
                Err(_) => match name_is_enough.then(|| self.to_be_ignored(value)).flatten() {
                    Some(attr) => {
                        let entry = Leased::uncached(value);
                        return Ok(LookedUp::Found(Found { name, entry, attr }));
                    }
                    None => attr.await,
                },
            };
            match attr {
                Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => {}
                attr => {
                    let (entry, attr) = (Leased { value, valid_for }, attr?);
                    self.caches
                        .before_telling(self.caches.node_for(&attr.value), &attr.value)
                        .await;
                    return Ok(LookedUp::Found(Found { name, entry, attr }));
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
        self.caches
            .forget_attrs(self.caches.node_for(&inode))
            .then(|| Leased::uncached(inode.into()))
    }

    async fn inherit(&self, dir: Id, new: NewInode, umask: u32) -> Result<NewInode> {
        let parent = self.client.getattr(dir).await.map_err(in_directory)?;
        Ok(acl::inherit(new, umask as u16, &parent.value))
    }

    pub async fn make(&self, dir: Id, name: Name, new: NewInode, umask: u32) -> Result<Found> {
        let new = self.inherit(dir, new, umask).await?;
        let created = self.client.create(dir, &name, new).await.map_err(in_directory)?;
        Ok(found(name, created))
    }

    pub async fn create(
        &self,
        dir: Id,
        name: Name,
        new: NewInode,
        umask: u32,
        flags: i32,
    ) -> Result<(Found, OpenFile)> {
        let new = self.inherit(dir, new, umask).await?;
        loop {
            match self.client.create_open(dir, &name, new.clone()).await {
                Err(Error::Refused(Refusal::Exists)) if flags & libc::O_EXCL == 0 => {}
                outcome => {
                    let (created, file) = outcome.map_err(in_directory)?;
                    let found = found(name, created);
                    let open =
                        self.files.opened(file, self.caches.node_for(&found.attr.value), flags);
                    return Ok((found, open));
                }
            }
            if let LookedUp::Found(found) = self.find(dir, name.clone(), false).await? {
                return self.open_rival(found, new.uid, flags).await;
            }
        }
    }

    /// Another mount created the name since the kernel looked. The kernel checks no permission on
    /// what it believes to have created, so unless the case is plain we answer `ESTALE`, upon which
    /// it starts the whole call again. It does that only once.
    async fn open_rival(
        &self,
        mut found: Found,
        uid: u32,
        flags: i32,
    ) -> Result<(Found, OpenFile)> {
        let (id, inode) = (found.entry.value.id, &found.attr.value);
        let is_allowed = uid == 0 || (uid == inode.uid && inode.mode & 0o600 == 0o600);
        let has_setid = inode.mode & (acl::SETUID | acl::SETGID) != 0;
        if inode.kind != Kind::File || !is_allowed || has_setid {
            return Err(Errno::STALE.into());
        }
        let open = self.files.open(self.caches.node_for(inode), id, flags).await?;
        if flags & libc::O_TRUNC != 0 && access(flags) == baton_client::Access::Write {
            let change = AttrChange { size: Some(0), ..AttrChange::default() };
            found.attr = self.client.setattr(id, change).await?.ok_or(Errno::STALE)?;
        }
        Ok((found, open))
    }

    pub async fn link(&self, dir: Id, name: Name, target: NodeId) -> Result<Found> {
        let id = self.caches.id(target)?;
        let inode = self.client.getattr(id).await?.value;
        let entry = Entry { id, ino: inode.ino, kind: inode.kind };
        self.files.collect_stores(self.files.mapped_for_writing(), entry, Id::ROOT).await;
        let created = self.client.link(dir, &name, entry).await.map_err(in_directory)?;
        self.caches.before_telling(target, &created.attr.value).await;
        Ok(found(name, created))
    }

    pub async fn rename(&self, from: (NodeId, Name), to: (NodeId, Name), flags: u32) -> Result<()> {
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
        let (from_dir, to_dir) = (self.caches.id(from.0)?, self.caches.id(to.0)?);
        let mapped = self.files.mapped_for_writing();
        let published =
            [Some((from_dir, from.1)), (mode == RenameMode::Exchange).then_some((to_dir, to.1))];
        for (dir, name) in published.into_iter().flatten().filter(|_| !mapped.is_empty()) {
            if let Some(entry) = self.client.lookup(dir, name).await.map_err(in_directory)?.value {
                self.files.collect_stores(mapped.clone(), entry, dir).await;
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
        Ok(())
    }
}
