//! Which component answers each of the kernel's operations.

use baton_client::Reader;
use baton_fuse::{Caller, Errno, NodeId, Operation};
use baton_kernel_cache::RequestContext;
use baton_net::clock::tick as now;
use baton_protocol::permission::Need;
use baton_protocol::{Kind, NewInode};

use super::answer::Answer;
use super::stamps::is_a_stamp;
use super::{FileSystem, outsiders, untold_losses};
use crate::caller::Listener;
use crate::convert::{self, Failure, Result, name};
use crate::owners::{Namer, for_user};
use crate::squash::Squash;

impl FileSystem {
    /// The answer to a write raises the kernel's size, so it first waits for any pending cut of that size.
    async fn wrote(&self, node: NodeId, end: u64, count: Option<usize>) -> Answer {
        self.caches.until_cut(node, end).await;
        Answer::Wrote { node, end, count }
    }

    /// Every request allocates and moves this future, so the largest of its parts are boxed.
    pub(super) async fn answer(
        &self,
        context: RequestContext,
        caller: Caller,
        operation: Operation,
        listener: Option<&Listener>,
    ) -> Result<Answer> {
        use Operation::*;
        let RequestContext { node, id, .. } = context;
        // Locks and shares are of the machine's users, whoever those are to the servers.
        let local @ Caller { uid: user, .. } = caller;
        let (caller, operation) = match self.squash {
            Some(_) => Squash::demote(caller, operation),
            None => (caller, operation),
        };
        let new = |mode, rdev| NewInode {
            kind: baton_fuse::kind_of(mode),
            mode: convert::permissions(mode),
            uid: caller.uid,
            gid: caller.gid,
            rdev,
            ..NewInode::default()
        };
        let (FileSystem { client, files, locks, names, .. }, attrs) = (self, &self.files.attrs);
        let namer = |other_dir| Namer::of(caller, &self.caches, [node, other_dir]);
        let _locked = files.hear(node, caller, &operation);
        let mut changing = names.begin_change((node, caller.thread), &operation).await;
        match operation {
            Lookup { name: it } if it == "." || it == ".." => {
                let (entry, attr) = names.look_up_by_handle(&context, it == "..").await?;
                Ok(Answer::Nameless(entry, attr))
            }
            Lookup { name: it } if caller.thread == 0 => {
                outsiders::show(names.lookup(&context, caller, name(it)?).await?)
            }
            Lookup { name: it } => {
                names.lookup(&context, caller, name(it)?).await.map(Answer::LookedUp)
            }
            Make { name: it, mode, umask, rdev } => names
                .make(&context, caller, name(it)?, new(mode, rdev), umask)
                .await
                .map(Answer::Made),
            Symlink { name: it, target } => {
                let link = NewInode { kind: Kind::Symlink, target, ..new(0o777, 0) };
                names.make(&context, caller, name(it)?, link, 0).await.map(Answer::Made)
            }
            Create { name: it, mode, umask, flags } => {
                locks.check_room(user, None)?;
                let (found, open) =
                    names.create(&context, caller, name(it)?, new(mode, 0), umask, flags).await?;
                Box::pin(files.admit_opener(&open, caller)).await?;
                locks.opened(user, &open);
                Ok(Answer::Created(found, open))
            }
            Link { name: it, target } => {
                let link = names.link(id, caller, name(it)?, target);
                for_user(namer(node), link).await.map(Answer::Made)
            }
            Unlink { name: ref it } | RemoveDir { name: ref it } => {
                let (it, is_directory) = (name(it.clone())?, matches!(operation, RemoveDir { .. }));
                let changing = changing.as_mut().ok_or(Errno::INVAL)?;
                let remove = names.remove(changing, (node, it.clone()), is_directory);
                for_user(namer(node), remove).await.map(|()| Answer::Removed(it))
            }
            Rename { name: it, to_dir, to_name, flags } => {
                let places = [(node, name(it)?), (to_dir, name(to_name)?)];
                let rename = names.rename(changing.as_mut().ok_or(Errno::INVAL)?, places, flags);
                done(for_user(namer(to_dir), Box::pin(rename)).await)
            }
            OpenDir => {
                client.check_access(id, Need::Read).await?;
                Ok(Answer::Directory(caller))
            }
            ReadDir { handle, cookie, size, with_entries } => names
                .read_dir(&context, handle, cookie, size, with_entries)
                .await
                .map(Answer::Listing),
            ReleaseDir { handle } => done(names.release_dir(handle)),
            FsyncDir => done(client.sync_file(id).await),

            GetAttr { handle } => {
                if let Some(attr) = self.caches.ledger().attrs_to_end_timeout(&context, now()) {
                    return Ok(Answer::Marked(attr));
                }
                let mut attr = names.attributes(&context, caller, handle.is_some()).await?;
                match handle {
                    Some(handle) => files.prepare_to_read(handle, caller, &attr.value).await?,
                    None => files.prepare_to_stat(node, caller, &mut attr.value).await,
                }
                let is_for_the_size = handle.is_some() || caller.is_the_mount();
                if !is_for_the_size {
                    Box::pin(self.caches.show_mode(node, &attr.value)).await?;
                }
                Ok(if is_for_the_size { Answer::Size(attr) } else { Answer::Attr(attr) })
            }
            SetAttr(change) => {
                Box::pin(files.setattr((node, id), caller, change)).await.map(Answer::Changed)
            }
            ReadLink => Ok(Answer::Pieces(vec![client.getattr(id).await?.value.target.clone()])),
            GetXattr { name, size } if is_a_stamp(&name) => Box::pin(self.stamp(&name, size)).await,
            GetXattr { name, size } => {
                client.check_access(id, Need::Read).await?;
                Ok(Answer::Xattr(attrs.get_xattr(&context, caller, &name).await?, size))
            }
            ListXattr { size } => Ok(Answer::Xattr(attrs.list_xattrs(id, caller).await?, size)),
            SetXattr { name, value, flags, drop_setgid } => done(
                Box::pin(attrs.set_xattr((node, id), caller, (name, value), flags, drop_setgid))
                    .await,
            ),
            RemoveXattr { name } => {
                done(Box::pin(attrs.remove_xattr((node, id), caller, name)).await)
            }
            StatFs => attrs.statfs(id, caller).await.map(Answer::Space),
            SyncFs => {
                files.collect_stores_for_sync().await?;
                Box::pin(untold_losses::sync(client, caller)).await?;
                files.note_all_that_are_saved();
                Ok(Answer::Done)
            }

            Open { flags } => {
                locks.check_room(user, Some(id))?;
                files.until_created(node, caller.thread).await;
                let open = files.open(node, id, flags).await?;
                Box::pin(files.admit_opener(&open, caller)).await?;
                locks.opened(user, &open);
                Ok(Answer::File(open))
            }
            Read { handle, offset, size, flags } => {
                let (open, bytes) = (files.get(handle)?, (offset, size as usize));
                files.read(&open, bytes, (caller, flags)).await.map(Answer::Pieces)
            }
            Fetch { handle, offset, size } => {
                let open = files.get(handle)?;
                files.fetch(&open, offset, size as usize, caller.thread).await.map(Answer::Pieces)
            }
            WriteBack(pages) => {
                files.write_back(&*files.get(pages.handle)?, (pages.offset, &pages.data)).await?;
                Ok(Answer::Count(pages.data.len()))
            }
            Write(piece) => {
                let open = files.get(piece.handle)?;
                // A database recovers by reading its files, which a lost write would forbid on this machine.
                let is_of_a_database = open.may_be_stored_into()
                    && locks.holders.locks_records(open.file.id(), &piece);
                let _unbuffered = is_of_a_database.then(|| open.file.unbuffered());
                let count = Box::pin(files.write(&open, &piece)).await?;
                let end = piece.offset + count as u64;
                Ok(self.wrote(node, end, Some(count)).await)
            }
            Fallocate { handle, offset, length, mode } => {
                files.fallocate(&*files.get(handle)?, caller, offset, length, mode).await?;
                Ok(match mode & libc::FALLOC_FL_KEEP_SIZE {
                    0 => self.wrote(node, offset + length, None).await,
                    _ => Answer::Done,
                })
            }
            Seek { handle, offset, whence } => {
                files.seek(&*files.get(handle)?, offset, whence).await.map(Answer::Offset)
            }
            CopyRange { source, from: (from, start), to: (to, to_offset), length, .. } => {
                let (to, open, past) =
                    (files.get(to)?, files.get(from), self.snapshots.node(source.0));
                let from = match (&past, &open) {
                    (Ok(past), _) => Reader::Past(&self.snapshots, past),
                    (_, open) => Reader::Live(&open.as_ref().map_err(|it| *it)?.file),
                };
                let copy = files.copy_range((from, start), (&to, to_offset), length, caller);
                Ok(match Box::pin(copy).await? {
                    0 => Answer::Count(0),
                    it => self.wrote(to.node, to_offset + it as u64, Some(it)).await,
                })
            }
            Fsync { handle } => done(files.fsync(&*files.get(handle)?, caller).await),
            Flush { handle, lock_owner } => {
                let open = files.get(handle)?;
                let written = files.close(&open).await;
                locks.closed_by((&open, handle), caller.thread, lock_owner).await;
                done(written)
            }
            Release { handle } => {
                locks.released(&*files.release(handle)?, handle).await;
                Ok(Answer::Done)
            }

            TestLock(lock) => locks.test_lock(lock).await.map(Answer::Conflict),
            SetLock { request, .. } => done(locks.set_lock(local, request, listener).await),
            Forget(_) | Interrupt(_) => unreachable!("these take no answer"),
        }
    }
}

fn done<T, E: Into<Failure>>(result: std::result::Result<T, E>) -> Result<Answer> {
    result.map(|_| Answer::Done).map_err(Into::into)
}
