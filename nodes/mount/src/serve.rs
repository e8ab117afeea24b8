//! The way from a request to its reply.
//!
//! Each request becomes a future that is polled once on the thread that read it. Whatever the
//! client has cached is answered there and then; only what must wait goes to the runtime.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::task::{Context, Waker};
use std::time::Duration;

use baton_client::{Client, Generation};
use baton_fuse::{Caller, Errno, NodeId, Operation, Reply, Request, RequestId};
use baton_kernel_cache::RequestContext;
use baton_net::clock::tick as now;
use baton_net::latency::Recorder;
use baton_protocol::{Kind, NewInode};

use crate::answer::Answer;
use crate::caches::Caches;
use crate::changes::SecondTries;
use crate::convert::{self, Failure, Result, name};
use crate::expiry::{Arrivals, Step};
use crate::file_handles::HandleTable;
use crate::files::OpenFile;
use crate::handles::Handles;
use crate::locks::Locks;
use crate::names::OpenDirectory;
use crate::originals::Originals;
use crate::threads;
use crate::write_back::BypassTable;

/// How often we look whether the caller of a slow request has been killed.
const WATCH_EVERY: Duration = Duration::from_millis(250);
/// How long an exiting process is kept while its files are closed.
const EXIT_PATIENCE: Duration = Duration::from_secs(2);
/// The user, and its group.
const NOBODY: u32 = 65534;

pub struct FileSystem {
    pub client: Client,
    pub caches: Arc<Caches>,
    pub arrivals: Arc<Arrivals>,
    pub files: Handles<OpenFile>,
    pub directories: Handles<OpenDirectory>,
    pub locks: Locks,
    pub bypasses: BypassTable,
    pub handle_table: Option<Arc<HandleTable>>,
    pub originals: Originals,
    pub second_tries: SecondTries,
    pub sync_close: bool,
    pub long_names: bool,
    /// How many more stacks to read before giving up on long names.
    pub looks_for_a_walk: AtomicU32,
    pub waits: Arc<Recorder>,
    pub squash_root: bool,
    pub maps_direct_files: bool,
}

impl FileSystem {
    pub fn take(self: &Arc<Self>, request: Request, reply: Reply, began: Generation) {
        let Request { node, caller, operation } = request;
        match &operation {
            Operation::Write { offset, data, .. } => {
                tracing::trace!(node = node.0, caller.thread, "Write {} at {offset}", data.len())
            }
            _ => tracing::trace!(node = node.0, caller.thread, "{operation:?}"),
        }
        let node = match operation {
            Operation::Forget(forgotten) => {
                return forgotten.into_iter().for_each(|(node, count)| self.forget(node, count));
            }
            Operation::Interrupt(request) => return self.locks.interrupt(request),
            // These can outlive their node, or have none.
            Operation::Release { .. } | Operation::ReleaseDir { .. } | Operation::SyncFs => {
                NodeId::ROOT
            }
            _ => node,
        };
        let known = self.caches.ledger().begin(node, caller.thread, now());
        let by_handle = || {
            let is_dot = matches!(&operation, Operation::Lookup { name } if name == ".");
            let id = self.handle_table.as_ref().filter(|_| is_dot)?.find(node)?;
            Some(self.caches.ledger().begin_with_id((node, id), caller.thread, now()))
        };
        let Some(context) = known.or_else(by_handle) else {
            return reply.error(Errno::STALE);
        };
        let (this, id) = (self.clone(), reply.id());
        let mut answer = Box::pin(async move {
            let began = this.arrivals.old_calls.began(caller.thread).await.unwrap_or(began);
            let step = (Step::of(&operation), caller.thread, began);
            Client::began_in(began, async {
                let answer = this.answer(id, context, caller, operation, began).await;
                this.end_step(step, answer).await
            })
            .await
        });
        if let std::task::Poll::Ready(answer) =
            answer.as_mut().poll(&mut Context::from_waker(Waker::noop()))
        {
            return self.finish(&context, answer, reply);
        }
        let (this, began) = (self.clone(), now());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                answer = &mut answer => {
                    this.second_tries.held_up_for(now() - began);
                    this.finish(&context, answer, reply);
                    tracing::trace!(caller.thread, "waited {:?}", now() - began);
                    return this.waits.record(now() - began);
                }
                () = until_dying(caller.thread) => reply.error(Errno::INTR),
            }
            // The kernel believes that the request failed, but it may yet change something.
            drop(answer.await);
            let recall = this.caches.ledger().revoke_all();
            this.caches.recall(recall).await;
        });
    }

    fn forget(&self, node: NodeId, lookups: u64) {
        let id = self.caches.ledger().id(node);
        if let Some((table, id)) = self.handle_table.as_ref().zip(id)
            && self.caches.ledger().stands_in_for(node).is_none()
        {
            table.record(node, id);
        }
        self.caches.ledger().forget(node, lookups);
    }

    fn finish(&self, context: &RequestContext, answer: Result<Answer>, reply: Reply) {
        match answer {
            Ok(answer) => self.send(context, answer, reply),
            Err(Failure(errno)) => {
                if errno == Errno::STALE {
                    self.second_tries.expect(context.thread);
                }
                reply.error(errno)
            }
        }
    }

    async fn answer(
        &self,
        request: RequestId,
        context: RequestContext,
        caller: Caller,
        operation: Operation,
        began: Generation,
    ) -> Result<Answer> {
        use Operation::*;
        let RequestContext { node, id, .. } = context;
        let owner = |id| if id == 0 && self.squash_root { NOBODY } else { id };
        let new = |mode, rdev| NewInode {
            kind: convert::kind(mode),
            mode: convert::permissions(mode),
            uid: owner(caller.uid),
            gid: owner(caller.gid),
            rdev,
            ..NewInode::default()
        };
        if matches!(operation, Lookup { .. } | GetAttr { .. })
            && let Some(reparent) = self.second_tries.prepare(&context).await
        {
            self.finish_reparent(&context, reparent).await;
        }
        if matches!(operation, Lookup { .. } | GetAttr { .. }) && id.is_directory() {
            self.look_for_a_walk(caller.thread).await;
        }
        self.check_descriptor(&context, &operation).await?;
        let changed_names = self.changed_names(node, &operation);
        let _change = self.begin_change(&context, &operation, &changed_names)?;
        let _real = self.clear_real_directories(&context, &operation).await;
        self.withdraw_long_names(&changed_names).await;
        match operation {
            Lookup { name: it } if it == "." || it == ".." => {
                self.look_up_by_handle(node, id, it == "..").await
            }
            Lookup { name: it } => self.lookup(&context, name(it)?).await,
            Make { name: it, mode, umask, rdev } => {
                self.make(id, name(it)?, new(mode, rdev), umask).await
            }
            Symlink { name: it, target } => {
                let link = NewInode { kind: Kind::Symlink, target, ..new(0o777, 0) };
                self.make(id, name(it)?, link, 0).await
            }
            Create { name: it, mode, umask, flags } => {
                self.create(id, name(it)?, new(mode, 0), umask, flags).await
            }
            Link { name: it, target } => self.link(id, name(it)?, target).await,
            Unlink { name: it } => done(self.client.unlink(id, &name(it)?).await),
            RemoveDir { name: it } => done(self.client.rmdir(id, &name(it)?).await),
            Rename { name: it, to_dir, to_name, flags } => {
                self.rename((node, name(it)?), (to_dir, name(to_name)?), flags).await
            }
            OpenDir => Ok(Answer::Directory(OpenDirectory::new(began))),
            ReadDir { handle, cookie, size, with_entries } => {
                self.read_dir(&context, &*self.directories.get(handle)?, cookie, size, with_entries)
                    .await
            }
            ReleaseDir { handle } => done(self.directories.remove(handle)),
            FsyncDir => done(self.client.sync_file(id).await),

            GetAttr { handle } => self.getattr(&context, handle).await,
            SetAttr(change) => self.setattr(id, caller, change).await,
            ReadLink => Ok(Answer::Data(self.client.getattr(id).await?.value.target.clone())),
            GetXattr { name, size } => self.get_xattr(id, &name, size).await,
            ListXattr { size } => self.list_xattrs(id, caller, size).await,
            SetXattr { name, value, flags, drop_setgid } => {
                self.set_xattr(id, name, value, flags, drop_setgid).await
            }
            RemoveXattr { name } => self.remove_xattr(id, name).await,
            StatFs => self.statfs().await,
            SyncFs => done(self.client.sync_all().await),

            Open { flags } => self.open(node, id, flags).await.map(Answer::File),
            Read { handle, offset, size, fills_pages } => {
                self.read(&*self.files.get(handle)?, offset, size, fills_pages, caller.thread).await
            }
            Write { handle, offset, data, flags, drop_setid } => {
                let open = self.files.get(handle)?;
                let written = self.write(&open, caller, (offset, data), flags, drop_setid).await;
                open.note_write(written.is_err());
                written
            }
            Fallocate { handle, offset, length, mode } => {
                self.fallocate(&*self.files.get(handle)?, caller, offset, length, mode).await
            }
            Seek { handle, offset, whence } => self.files.get(handle)?.seek(offset, whence).await,
            CopyRange { from, from_offset, to, to_offset, length } => {
                let (from, to) = (self.files.get(from)?, self.files.get(to)?);
                self.copy_range((&from, from_offset), (&to, to_offset), length, caller).await
            }
            Fsync { handle } => done(self.files.get(handle)?.file.sync().await),
            Flush { handle, lock_owner } => self.close(&*self.files.get(handle)?, lock_owner).await,
            Release { handle } => self.release(handle).await,

            TestLock(lock) => self.test_lock(lock).await,
            SetLock { request: lock, wait } => {
                self.set_lock(caller, lock, wait.then_some(request)).await
            }
            Forget(_) | Interrupt(_) => unreachable!("these take no answer"),
        }
    }
}

pub fn done<T, E: Into<Failure>>(result: std::result::Result<T, E>) -> Result<Answer> {
    result.map(|_| Answer::Done).map_err(Into::into)
}

/// Once we have read a request, the kernel holds its caller until we answer, through any signal.
/// Answering `EINTR` to every interrupt would break programs that expect no such thing of `stat`,
/// and a second, fatal signal sends no second interrupt. So we look for ourselves.
async fn until_dying(thread: u32) {
    let started = now();
    loop {
        tokio::time::sleep(WATCH_EVERY).await;
        if threads::is_being_killed(thread)
            || (now() - started > EXIT_PATIENCE && threads::is_exiting(thread))
        {
            return;
        }
    }
}
