//! The way from a request to its reply.
//!
//! Each request becomes a future that is polled once on the thread that read it. Whatever the
//! client has cached is answered there and then; only what must wait goes to the runtime.

mod answer;
mod outsiders;
mod patience;
mod upper_cache;

use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use baton_client::{Client, Generation, Host};
use baton_fuse::{
    Abilities, Caller, Errno, Fetches, NodeId, Operation, Reply, Request, Session, WriteSource,
};
use baton_kernel_cache::{Ledger, RequestContext};
use baton_net::clock::tick as now;
use baton_net::latency::Recorder;
use baton_protocol::permission::Need;
use baton_protocol::{Kind, NewInode};
use futures::future::{Either, OptionFuture, maybe_done, select};
use tracing::Instrument;

use self::answer::Answer;
use self::patience::{Patience, Wait};
use self::upper_cache::KernelCache;
use crate::attrs::Attrs;
use crate::caller::{Listener, Signals};
use crate::convert::{self, Failure, Result, name};
use crate::expiry::{Arrivals, Expiry};
use crate::file_handles::HandleTable;
use crate::files::{Files, Piece};
use crate::kernel::{Caches, LOCK_PATIENCE};
use crate::locks::{Holders, Locks};
use crate::names::Names;
use crate::options::Options;
use crate::owners::{Namer, for_user};
use crate::squash::Squash;

/// A long name lasts only while the client caches it. A listed file that is in use counts four times.
const FACTS_FOR_LONG_NAMES: usize = 1_000_000;

/// The mount's components. Only this module knows them all.
pub struct FileSystem {
    client: Client,
    caches: Arc<Caches>,
    attrs: Attrs,
    files: Arc<Files>,
    locks: Locks,
    names: Arc<Names>,
    arrivals: Arc<Arrivals>,
    expiry: Expiry,
    signals: Arc<Signals>,
    fetches: Arc<Fetches>,
    patience: Patience,
    handle_table: Option<Arc<HandleTable>>,
    waits: Arc<Recorder>,
    read_lease: Duration,
    squash: Option<Squash>,
}

impl FileSystem {
    /// Starts the client too, since each needs the other.
    pub fn new(
        host: Arc<dyn Host>,
        session: &Session,
        mountpoint: &Path,
        mut options: Options,
    ) -> Arc<FileSystem> {
        let caches = Caches::new(session, mountpoint.into());
        let holders = Holders::new(Some(session.device()));
        holders.follow_others_at(mountpoint);
        let arrivals = Arrivals::new(session, caches.clone());
        let kernel_cache =
            Arc::new(KernelCache::new(caches.clone(), arrivals.clone(), holders.clone()));
        options.client.upper_cache = Some(kernel_cache.clone());
        options.client.cached_facts = options.client.cached_facts.max(FACTS_FOR_LONG_NAMES);
        let leases = host.leases();
        let client = Client::new(host, options.client);
        let attrs = Attrs::new(client.clone(), caches.clone());
        let files = Arc::new(Files::new(
            client.clone(),
            caches.clone(),
            attrs.clone(),
            options.sync_close,
            session,
            options.mapped_bytes,
            leases,
        ));
        let names = Arc::new(Names::new(client.clone(), caches.clone(), files.clone()));
        let file_system = Arc::new(FileSystem {
            locks: Locks::new(client.clone(), session.queue(), files.clone(), holders),
            expiry: Expiry::new(client.clone(), caches.clone(), arrivals.clone(), files.clone()),
            signals: Arc::default(),
            fetches: Fetches::watch(session.kernel()),
            patience: Patience::new(client.clone(), leases),
            handle_table: options
                .handle_table
                .or_else(|| HandleTable::in_memory().ok().map(Arc::new)),
            waits: Arc::default(),
            read_lease: leases.read,
            squash: Squash::new(client.clone(), caches.clone()),
            client,
            caches,
            attrs,
            files,
            names,
            arrivals,
        });
        kernel_cache.serve(&file_system);
        file_system
    }

    pub fn files(&self) -> &Arc<Files> {
        &self.files
    }

    pub fn holders(&self) -> &Arc<Holders> {
        self.locks.holders()
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn waits(&self) -> Arc<Recorder> {
        self.waits.clone()
    }

    /// Tries the kernel, and says why if it can be given no names. It blocks, and others must be serving.
    pub fn choose_naming(&self, abilities: Abilities) -> std::result::Result<(), &'static str> {
        self.caches.choose_naming(abilities.expires_names)
    }

    /// Does the work that no request asks for. Never returns.
    pub async fn keep_house(self: Arc<Self>) {
        let sweep = self.caches.clone().sweep(self.client.clone());
        let shed = self.caches.clone().shed();
        let owners = self.names.watch_owners(self.read_lease);
        let places = self.names.watch_places(self.read_lease);
        let deadlines = self.files.keep_deadlines();
        tokio::join!(sweep, deadlines, owners, places, shed, self.client.log_losses());
    }

    /// Answers the kernel's requests until the file system is unmounted. Several threads may serve at once.
    pub fn serve(self: &Arc<Self>, session: &Session) -> std::io::Result<()> {
        session.serve(
            || self.arrivals.stamp(),
            |request, reply, began| self.take(request, reply, began),
        )
    }

    fn take(self: &Arc<Self>, request: Request, reply: Reply, began: Generation) {
        let Request { node, caller, operation } = request;
        let span = tracing::trace_span!("request", id = reply.id().0, node = node.0, caller.thread)
            .entered();
        match &operation {
            Operation::Write { offset, data, .. } => {
                tracing::trace!("Write {} at {offset}", data.len())
            }
            _ => tracing::trace!("{operation:?}"),
        }
        self.arrivals.note(caller.thread);
        let node = match operation {
            Operation::Forget(forgotten) => {
                return forgotten.into_iter().for_each(|(node, count)| self.forget(node, count));
            }
            Operation::Interrupt(request) if self.signals.interrupt(request) => return,
            Operation::Interrupt(_) => return reply.interrupt_again(),
            Operation::Rename { .. } if self.caches.ledger().errands().carries(caller.thread) => {
                return reply.done();
            }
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
        let wait = Wait::of(&operation);
        let is_fetch = matches!(operation, Operation::Read { fills_pages: true, .. });
        let cached_write = match &operation {
            Operation::Write { offset, data, source: WriteSource::Pages, .. } => {
                Some(*offset..offset + data.len() as u64)
            }
            _ => None,
        };
        let fetch = is_fetch.then(|| self.fetches.begin(reply.id()));
        let listen = || Arc::new(self.signals.listen(reply.id()));
        let listener = (wait == Wait::Lock).then(listen);
        let (this, for_a_lock) = (self.clone(), listener.clone());
        let waiter = wait.may_take_effect().then(baton_client::Caller::default);
        let its_waiter = waiter.clone();
        let mut answer = Box::pin(async move {
            let began = this.arrivals.date(caller, &operation, began).await;
            let call = this.carry_out(context, caller, operation, began, for_a_lock.as_deref());
            (began, Client::called_by(its_waiter, Client::began_in(began, call)).await)
        });
        if let Poll::Ready(answer) = answer.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            return self.finish(&context, answer, reply);
        }
        let (this, listener, arrived) = (self.clone(), listener.unwrap_or_else(listen), now());
        let waiting = async move {
            let _fetch = fetch;
            tokio::select! {
                biased;
                answer = &mut answer => {
                    this.finish(&context, answer, reply);
                    tracing::trace!("waited {:?}", now() - arrived);
                    return this.waits.record(now() - arrived);
                }
                () = this.patience.run_out(wait, caller.thread, &listener) => {}
            }
            if is_fetch {
                // The reply unlocks its pages, so drops must no longer go around them.
                drop(answer);
                return reply.error(wait.errno());
            }
            let mut answer = pin!(maybe_done(answer));
            if let Some(waiter) = waiter {
                this.client.withdraw_call(&waiter);
                // Whoever sees the process end must not meet its change afterwards.
                select(&mut answer, pin!(this.client.outwait_withdrawn_calls())).await;
                let is_made = matches!(answer.as_mut().output_mut(), Some((_, Ok(_))));
                if wait == Wait::Change && is_made {
                    let answer = answer.take_output().expect("it is done");
                    return this.finish(&context, answer, reply);
                }
            }
            if let Some(bytes) = cached_write {
                // A write-back may be waiting for the write, so that goes on meanwhile.
                let mut dropped = pin!(this.files.prepare_to_fail(node, bytes));
                if let Either::Right(_) = select(&mut dropped, &mut answer).await {
                    dropped.await;
                }
            }
            reply.error(wait.errno());
            answer.await;
            if wait.may_take_effect() {
                // The kernel believes that nothing has changed.
                let recall = this.caches.ledger().revoke_all();
                this.caches.recall(recall).await;
            }
        };
        tokio::spawn(waiting.instrument(span.exit()));
    }

    /// Answers the request, unless its caller may not make it or an expiry has come in between.
    async fn carry_out(
        &self,
        context: RequestContext,
        caller: Caller,
        operation: Operation,
        began: Generation,
        listener: Option<&Listener>,
    ) -> Result<Answer> {
        let RequestContext { node, id, .. } = context;
        if outsiders::is_refused(caller, &operation) {
            self.undo_in_the_kernel(caller, &operation).await?;
            return Err(Errno::ACCESS.into());
        }
        let admitted = self.expiry.admit((node, caller.thread), &operation, began).await?;
        if let Err(refusal) = self.locks.guard(id, caller, &operation).await {
            self.undo_in_the_kernel(caller, &operation).await?;
            let answer = match self.locks.may_reopen(id, &operation) {
                true => self.files.truncate_nothing((node, id)).await,
                false => Err(refusal),
            };
            return self.expiry.review(admitted, answer.map(Answer::Changed)).await;
        }
        let rewritten = self.rewritten_by(node, &operation);
        let who = match &self.squash {
            Some(squash) => squash.admit(node, caller, &operation).await?,
            None => None,
        };
        let answer =
            Client::acting_as(who, self.answer(context, caller, operation, listener)).await;
        OptionFuture::from(rewritten.map(|node| self.files.show_to_twins(node))).await;
        self.expiry.review(admitted, answer).await
    }

    /// For a request that is refused. A write may have put its bytes into the page cache already.
    async fn undo_in_the_kernel(&self, caller: Caller, operation: &Operation) -> Result<()> {
        if let Operation::Write { handle, offset, data, source: WriteSource::Pages, .. } = operation
        {
            self.files.unwrite(&*self.files.get(*handle)?, caller, (*offset, data)).await;
        }
        Ok(())
    }

    /// The node through which the request may change a file's bytes or size.
    fn rewritten_by(&self, node: NodeId, operation: &Operation) -> Option<NodeId> {
        match operation {
            Operation::Write { .. } | Operation::Fallocate { .. } => Some(node),
            Operation::SetAttr(change) => change.size.map(|_| node),
            Operation::CopyRange { to, .. } => self.files.get(*to).ok().map(|open| open.node),
            _ => None,
        }
    }

    fn forget(&self, node: NodeId, lookups: u64) {
        let id = self.caches.ledger().id(node);
        if let Some((table, id)) = self.handle_table.as_ref().zip(id)
            && !Ledger::is_stand_in(node)
        {
            table.record(node, id);
        }
        self.caches.ledger().forget(node, lookups);
    }

    fn finish(
        &self,
        context: &RequestContext,
        (began, answer): (Generation, Result<Answer>),
        reply: Reply,
    ) {
        match answer {
            Ok(answer) => self.send(context, began, answer, reply),
            Err(Failure(errno)) => reply.error(errno),
        }
    }

    /// This answer raises the kernel's size, so it follows any cut that is not waiting for its pages.
    async fn wrote(
        &self,
        (node, is_cached): (NodeId, bool),
        end: u64,
        count: Option<usize>,
    ) -> Answer {
        let cut = self.caches.until_cut(node, end);
        match is_cached {
            true => _ = tokio::time::timeout(LOCK_PATIENCE, cut).await,
            false => cut.await,
        }
        Answer::Wrote { node, end, count }
    }

    async fn answer(
        &self,
        context: RequestContext,
        caller: Caller,
        operation: Operation,
        listener: Option<&Listener>,
    ) -> Result<Answer> {
        use Operation::*;
        let RequestContext { node, id, .. } = context;
        let (caller, operation) = match self.squash {
            Some(_) => Squash::demote(caller, operation),
            None => (caller, operation),
        };
        let new = |mode, rdev| NewInode {
            kind: convert::kind(mode),
            mode: convert::permissions(mode),
            uid: caller.uid,
            gid: caller.gid,
            rdev,
            ..NewInode::default()
        };
        let FileSystem { client, attrs, files, locks, names, .. } = self;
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
                names.lookup(&context, caller, name(it)?).await.map(Answer::from)
            }
            Make { name: it, mode, umask, rdev } => names
                .make((&context, caller), name(it)?, new(mode, rdev), umask)
                .await
                .map(Answer::Made),
            Symlink { name: it, target } => {
                let link = NewInode { kind: Kind::Symlink, target, ..new(0o777, 0) };
                names.make((&context, caller), name(it)?, link, 0).await.map(Answer::Made)
            }
            Create { name: it, mode, umask, flags } => {
                let (found, open) =
                    names.create((&context, caller), name(it)?, new(mode, 0), umask, flags).await?;
                Ok(Answer::Created(found, open))
            }
            Link { name: it, target } => {
                let link = names.link((id, caller), name(it)?, target);
                for_user(namer(node), link).await.map(Answer::Made)
            }
            Unlink { name: ref it } | RemoveDir { name: ref it } => {
                let (place, is_directory) =
                    ((node, name(it.clone())?), matches!(operation, RemoveDir { .. }));
                let remove =
                    names.remove(changing.as_mut().ok_or(Errno::INVAL)?, place, is_directory);
                done(for_user(namer(node), remove).await)
            }
            Rename { name: it, to_dir, to_name, flags } => {
                let places = [(node, name(it)?), (to_dir, name(to_name)?)];
                let rename = names.rename(changing.as_mut().ok_or(Errno::INVAL)?, places, flags);
                done(for_user(namer(to_dir), rename).await)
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
                let mut attr = names.attributes(&context, caller, handle.is_some()).await?;
                match handle {
                    Some(handle) => files.prepare_to_read(handle, caller, &attr.value).await?,
                    None => files.prepare_to_stat(node, caller, &mut attr.value).await,
                }
                let is_for_the_size = handle.is_some() || caller.is_the_mount();
                Ok(if is_for_the_size { Answer::Size(attr) } else { Answer::Attr(attr) })
            }
            SetAttr(change) => files.setattr((node, id), caller, change).await.map(Answer::Changed),
            ReadLink => Ok(Answer::Data(client.getattr(id).await?.value.target.clone())),
            GetXattr { name, size } => {
                client.check_access(id, Need::Read).await?;
                Answer::fitted(attrs.get_xattr(id, &name).await?, size)
            }
            ListXattr { size } => Answer::fitted(attrs.list_xattrs(id, caller).await?, size),
            SetXattr { name, value, flags, drop_setgid } => {
                done(attrs.set_xattr((node, id), caller, (name, value), flags, drop_setgid).await)
            }
            RemoveXattr { name } => done(attrs.remove_xattr((node, id), caller, name).await),
            StatFs => attrs.statfs().await.map(Answer::Space),
            SyncFs => {
                files.collect_stores_for_sync().await?;
                done(client.sync_all().await)
            }

            Open { flags } => {
                files.until_created(node, caller.thread).await;
                files.open(node, id, flags).await.map(Answer::File)
            }
            Read { handle, offset, size, fills_pages, flags } => {
                let open = files.get(handle)?;
                Ok(Answer::Pieces(match fills_pages {
                    true => files.fetch(&open, offset, size as usize, caller).await?,
                    false => files.read(&open, (offset, size as usize), (caller, flags)).await?,
                }))
            }
            Write { handle, offset, data, source: WriteSource::Mapping, .. } => {
                files.write_back(&*files.get(handle)?, (offset, &data)).await?;
                Ok(Answer::Count(data.len()))
            }
            Write { handle, offset, data, flags, source, drop_setid } => {
                let (open, count) = (files.get(handle)?, data.len());
                let is_cached = source == WriteSource::Pages;
                files
                    .write(&open, Piece { caller, offset, data, flags, is_cached, drop_setid })
                    .await?;
                Ok(self.wrote((node, is_cached), offset + count as u64, Some(count)).await)
            }
            Fallocate { handle, offset, length, mode } => {
                files.fallocate(&*files.get(handle)?, caller, offset, length, mode).await?;
                Ok(match mode & libc::FALLOC_FL_KEEP_SIZE {
                    0 => self.wrote((node, false), offset + length, None).await,
                    _ => Answer::Done,
                })
            }
            Seek { handle, offset, whence } => {
                files.seek(&*files.get(handle)?, offset, whence).await.map(Answer::Offset)
            }
            CopyRange { from, from_offset, to, to_offset, length } => {
                let (from, to) = (files.get(from)?, files.get(to)?);
                let copy = files.copy_range((&from, from_offset), (&to, to_offset), length, caller);
                Ok(match copy.await? {
                    0 => Answer::Count(0),
                    it => self.wrote((to.node, false), to_offset + it as u64, Some(it)).await,
                })
            }
            Fsync { handle } => done(files.fsync(&*files.get(handle)?, caller).await),
            Flush { handle, lock_owner } => {
                let open = files.get(handle)?;
                let written = files.close(&open).await;
                locks.closed_by(&open, lock_owner).await;
                done(written)
            }
            Release { handle } => {
                locks.released(&*files.release(handle)?, handle).await;
                Ok(Answer::Done)
            }

            TestLock(lock) => locks.test_lock(lock).await.map(Answer::Lock),
            SetLock { request, .. } => done(locks.set_lock(caller, request, listener).await),
            Forget(_) | Interrupt(_) => unreachable!("these take no answer"),
        }
    }
}

fn done<T, E: Into<Failure>>(result: std::result::Result<T, E>) -> Result<Answer> {
    result.map(|_| Answer::Done).map_err(Into::into)
}
