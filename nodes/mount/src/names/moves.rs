//! Follows the directories that another mount has moved while they are in use here.
//!
//! Linux answers `..` and `getcwd` from its own copy of a directory. Before `..` it checks the directory's
//! permissions, and the move has revoked those. So that walk is held until the copy has the right parent.
//! `getcwd` asks nothing, so we watch the working directories, and move them as soon as we hear.
//! The mount that has made the rename waits for that.

use std::sync::Arc;
use std::time::Duration;

use baton_client::{Error, Stale};
use baton_fuse::{Caller, Errno, NodeId};
use baton_kernel_cache::duties::{self, Driver, Position, UNKNOWN_THREAD_PATIENCE};
use baton_kernel_cache::{Ledger, Place, RequestContext};
use baton_net::clock::tick as now;
use baton_protocol::{Error as Refusal, Id, Inode, Name, NameHash, Tick};
use futures::future::{BoxFuture, OptionFuture, Shared, join_all};
use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Names;
use crate::caller::{self, processes};
use crate::convert::Result;
use crate::kernel::REQUESTS;
use crate::threads::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(5);
/// A move that fails so often cannot be made.
const FAILURES_MAX: u32 = 16;
/// Another mount waits no longer for a move that has been seen so often to be behind a change of ours.
const BLOCKED_LOOKS_MAX: usize = 10;
/// A rename that waits longer for its directories is made on second copies, and they are moved afterwards.
const SECOND_TRY_PATIENCE: Duration = Duration::from_secs(1);
const FOLLOWED_AT_ONCE: usize = 16;
/// We look for working directories for no more than one part in so many of the time.
const SEARCH_SHARE: u32 = 100;
/// A search can miss a process that forks and ends under it, so even an idle mount makes one this often.
const IDLE_SEARCH_EVERY: Duration = Duration::from_secs(300);

/// A directory counts as in use for so many read leases. The kernel may keep its attributes for one, and the
/// watch then has two to find who has entered it.
const IN_USE_FOR: u32 = 3;
const ROOTED_FOR: Duration = Duration::from_millis(100);
const DOUBTED_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Watch {
    may_have_moved: Notify,
    /// Ancestors of directories in use, which the watch is to look at once.
    doubted: Mutex<FxHashSet<NodeId>>,
    /// Those that have been found in place since then, with all above them. It saves a deep tree many looks.
    rooted: Mutex<Option<(Tick, FxHashSet<NodeId>)>>,
    /// The moves for which each thread's second try waits.
    awaited: Mutex<FxHashMap<u32, Shared<BoxFuture<'static, ()>>>>,
}

impl Watch {
    pub fn look_at_once(&self) {
        *self.rooted.lock() = None;
        self.may_have_moved.notify_one();
    }
}

/// A directory on the true way from the root.
struct Step {
    id: Id,
    /// `None` if it has moved on while we looked.
    name: Option<Name>,
    /// Where the kernel had it before we looked.
    places: Vec<Place>,
}

#[derive(PartialEq)]
enum Attempt {
    InPlace,
    /// Each directory on the way has the right parent, but one may lack its name.
    Unnamed,
    /// Something else was moving a directory on the way.
    Raced,
    Failed,
}

impl Names {
    /// Returns once `..` leads to a parent that the directory has had since the request was made, or the
    /// caller is seen not to be on a walk.
    pub(super) async fn hold_until_in_place(
        self: &Arc<Self>,
        thread: u32,
        dir: NodeId,
        inode: &Inode,
    ) -> Result<()> {
        let (mut failures, mut last_seen) = (0, now());
        let start = || {
            let this = self.clone();
            tokio::spawn(async move { this.follow(dir).await })
        };
        let mut attempt = None;
        while attempt.is_some() || self.caches.ledger().is_misplaced(dir, inode) {
            if let Ok(outcome) = timeout(LOOK_EVERY, attempt.get_or_insert_with(start)).await {
                match outcome.map_err(|_| Errno::IO)?? {
                    Attempt::InPlace | Attempt::Unnamed => break,
                    Attempt::Raced => {}
                    Attempt::Failed => failures += 1,
                }
                attempt = None;
                sleep(LOOK_EVERY).await;
            }
            // The holder of a lock that the move needs makes the same request. After `ESTALE` it lets go.
            match self.caches.position(thread) {
                Position::Elsewhere if !caller::changes_directory(thread).await => break,
                Position::Unknown if !self.caches.ledger().is_renaming_between_directories() => {}
                _ => last_seen = now(),
            }
            if failures >= FAILURES_MAX || now() - last_seen > UNKNOWN_THREAD_PATIENCE {
                return Err(Errno::STALE.into());
            }
        }
        Ok(())
    }

    /// The kernel refuses a rename if its own copies say that a directory would end up inside itself. So a
    /// rename waits until the directories above this one are in place. Returns whether they are known to be.
    /// If not, the attributes must get no timeout, so that a later rename asks.
    pub(super) async fn check_ancestors(
        self: &Arc<Self>,
        context: &RequestContext,
        caller: Caller,
    ) -> Result<bool> {
        let doubted = self.doubted_ancestors(context.node);
        if doubted.is_empty() || caller.is_the_mount() {
            return Ok(doubted.is_empty());
        }
        if caller::renames(caller.thread).await
            && self.caches.position(caller.thread) != Position::Elsewhere
        {
            self.hold_until_rooted(caller.thread, &doubted).await?;
        }
        let mut all = self.watch.doubted.lock();
        if all.len() < DOUBTED_MAX {
            all.extend(&doubted);
        }
        self.watch.may_have_moved.notify_one();
        Ok(false)
    }

    async fn hold_until_rooted(self: &Arc<Self>, thread: u32, ancestors: &[NodeId]) -> Result<()> {
        for &dir in ancestors {
            let Ok(id) = self.caches.id(dir) else { continue };
            let Ok(attr) = self.client.getattr(id).await else { continue };
            if self.caches.ledger().is_misplaced(dir, &attr.value) {
                // All that is above it is set right too.
                return self.hold_until_in_place(thread, dir, &attr.value).await;
            }
        }
        Ok(())
    }

    fn doubted_ancestors(&self, dir: NodeId) -> Vec<NodeId> {
        let (ledger, mut rooted) = (self.caches.ledger(), self.watch.rooted.lock());
        let (since, known) = rooted.take().filter(|it| now() < it.0 + ROOTED_FOR).unzip();
        let (since, known) = rooted.insert((since.unwrap_or_else(now), known.unwrap_or_default()));
        let above = Vec::from_iter(ledger.ancestors(dir).take_while(|it| !known.contains(it)));
        let since = *since;
        drop((ledger, rooted));
        let mut doubted = above.clone();
        doubted.retain(|dir| !self.is_known_to_be_in_place(*dir));
        if let Some((_, known)) =
            self.watch.rooted.lock().as_mut().filter(|it| it.0 == since && doubted.is_empty())
        {
            known.extend(above);
        }
        doubted
    }

    /// Asks no server.
    fn is_known_to_be_in_place(&self, dir: NodeId) -> bool {
        let (id, places) = (self.caches.id(dir), self.caches.ledger().places_of(dir));
        let (Ok(id), Some((parent, name))) = (id, places.last()) else { return true };
        let named = self.caches.id(*parent).ok().and_then(|it| self.client.cached_name(it, name));
        named.and_then(|it| it.value).is_some_and(|it| it.id == id)
            && places.iter().all(|it| it.0 == *parent)
            || (self.client.cached_attr(id))
                .is_some_and(|attr| !self.caches.ledger().is_misplaced(dir, &attr.value))
    }

    /// Another mount may have renamed the directory, and is waiting for us to follow. It must not wait long for
    /// a change of ours that has a lock, which may be waiting for that very mount, or for a silent one.
    pub async fn catch_up(self: &Arc<Self>, id: Id, read_lease: Duration) {
        let node = self.caches.ledger().node(id).filter(|_| id.is_directory());
        let is_used = |dir: &NodeId| {
            self.caches.ledger().was_used_within(*dir, read_lease * IN_USE_FOR, now())
        };
        let (Some(dir), this) = (node.filter(is_used), self.clone()) else { return };
        let mut following =
            tokio::spawn(async move { timeout(read_lease, this.keep_following(dir)).await });
        let mut blocked_looks = 0;
        while timeout(LOOK_EVERY, &mut following).await.is_err()
            && blocked_looks < BLOCKED_LOOKS_MAX
        {
            blocked_looks += usize::from(self.caches.ledger().may_hold_up_a_move(dir));
        }
    }

    async fn keep_following(&self, dir: NodeId) {
        while let Ok(Attempt::Raced | Attempt::Unnamed) = self.follow_if_moved(dir).await {
            sleep(LOOK_EVERY).await;
        }
        // Another thread may have been told of the new name, and have yet to move the kernel's copy.
        let parent = self.caches.ledger().places_of(dir).pop().map(|place| place.0);
        OptionFuture::from(parent.map(|it| self.caches.pass_lock(it))).await;
    }

    /// Has a `chdir` start again if it has found a stand-in.
    pub(super) async fn keep_out_of_stand_ins(
        self: &Arc<Self>,
        dir: &RequestContext,
    ) -> Result<()> {
        let RequestContext { node, thread, .. } = *dir;
        let Some(real) = self.caches.ledger().stands_in_for(node) else { return Ok(()) };
        // Unlike this call, `fchdir` does not start again.
        if caller::stacks::finds_what_it_changes(thread, &["sys_chdir"]).await != Some(true) {
            return Ok(());
        }
        let Some(parent) = self.caches.ledger().must_reenter(thread, node) else { return Ok(()) };
        self.follow_before_second_try((parent, thread), vec![real]).await;
        Err(Errno::STALE.into())
    }

    /// The thread is about to let go of its locks and make a call again, which should find the kernel's own
    /// copies of these directories. It asks for the attributes of `parent` on its way, and is held there.
    pub(super) async fn follow_before_second_try(
        self: &Arc<Self>,
        (parent, thread): (NodeId, u32),
        dirs: Vec<NodeId>,
    ) {
        if dirs.is_empty() {
            return;
        }
        let (this, recall) = (self.clone(), self.caches.ledger().attrs_changing(parent));
        let follow = async move {
            let all = join_all(dirs.into_iter().map(|dir| this.keep_following(dir)));
            _ = timeout(SECOND_TRY_PATIENCE, all).await;
            this.watch.awaited.lock().remove(&thread);
            this.caches.ledger().attrs_changed(parent);
        };
        let follow = follow.boxed().shared();
        self.watch.awaited.lock().insert(thread, follow.clone());
        tokio::spawn(follow);
        self.caches.recall(recall).await;
    }

    pub(super) async fn until_followed(&self, thread: u32) {
        let awaited = self.watch.awaited.lock().get(&thread).cloned();
        OptionFuture::from(awaited).await;
    }

    /// Has the watch look at once, if a directory may have lost its name.
    pub fn hear_of_revocations(&self, stale: &[Stale]) {
        let ledger = self.caches.ledger();
        if stale.iter().any(|it| ledger.names_a_directory(it)) {
            self.watch.look_at_once();
        }
    }

    /// Keeps the paths of working directories and open ones right. Never returns.
    pub async fn watch_places(&self, read_lease: Duration) {
        let (mut working, mut search_at, every) = (Vec::new(), now(), read_lease / 2);
        let (mut threads, mut list_at) = (Vec::new(), now());
        let mut listed_at = Tick(0);
        loop {
            let is_idle = working.is_empty() && self.directories.all().is_empty();
            let pause = OptionFuture::from(is_idle.then(|| REQUESTS.rest())).then(|_| sleep(every));
            let is_due = tokio::select! { () = pause => true, () = self.watch.may_have_moved.notified() => false };
            // Nobody enters a directory without attributes that we have given, and those have run out.
            let knows_all = REQUESTS.until() + read_lease * IN_USE_FOR < listed_at;
            let must_search = !(is_due && knows_all) || now() > listed_at + IDLE_SEARCH_EVERY;
            if must_search && now() >= list_at {
                listed_at = now();
                threads = self.look_at_threads().await;
                list_at = listed_at + every.max((now() - listed_at) * SEARCH_SHARE);
                search_at = listed_at;
            }
            if must_search && now() >= search_at {
                let began = now();
                working = self.working_directories(threads.clone()).await;
                search_at = began + every.min((now() - began) * SEARCH_SHARE);
            }
            let open = self.directories.all().into_iter().map(|(node, _)| node);
            let mut watched = self.caches.ledger().with_ancestors(open.chain(working.clone()));
            watched.iter().for_each(|dir| self.caches.ledger().note_use(*dir, now()));
            watched.extend(std::mem::take(&mut *self.watch.doubted.lock()));
            // One shard that is away must not keep us from the others' directories.
            let watch = async |dir| drop(timeout(read_lease, self.follow_if_moved(dir)).await);
            stream::iter(watched).for_each_concurrent(FOLLOWED_AT_ONCE, watch).await;
            sleep(LOOK_EVERY).await;
        }
    }

    /// Strikes the threads that have ended from the ledger. Returns those with working directories of their own.
    async fn look_at_threads(&self) -> Vec<u32> {
        let caches = self.caches.clone();
        let look = move || {
            let mut ended = caches.ledger().callers();
            ended.retain(|it| processes::has_ended(*it));
            ended.into_iter().for_each(|it| caches.ledger().forget_caller(it));
            let has_directories = caches.ledger().has_directories();
            if has_directories { processes::threads_that_work_apart() } else { Vec::new() }
        };
        Pool::Requests.run(look).await
    }

    async fn working_directories(&self, threads: Vec<u32>) -> Vec<NodeId> {
        if !self.caches.ledger().has_directories() {
            return Vec::new();
        }
        let (caches, device) = (self.caches.clone(), self.caches.device);
        let are_ours = move |names: &FxHashSet<Name>| caches.ledger().directories_called(names);
        let search = move || processes::working_directories(device, threads, are_ours);
        let found = Pool::Requests.run(search).await;
        // A revalidation of an old name can drop a directory that has got its new one since.
        for (dir, _) in found.iter().filter(|(_, has_lost_its_name)| *has_lost_its_name) {
            let mut ledger = self.caches.ledger();
            let place = ledger.places_of(*dir).pop().filter(|it| ledger.is_named(*dir, it));
            place.inspect(|it| ledger.refuse_name(it));
        }
        found.into_iter().map(|(dir, _)| dir).collect()
    }

    /// It also keeps the directory's attributes cached, so that its rename has us catch up.
    async fn follow_if_moved(&self, dir: NodeId) -> Result<Attempt> {
        let (id, place) = (self.caches.id(dir)?, self.caches.ledger().places_of(dir).pop());
        let (parent, name) = place.ok_or(Errno::STALE)?;
        let inode = self.client.getattr(id).await.map(|it| it.value);
        if inode.as_ref().is_ok_and(|it| it.nlink == 0) {
            return Ok(self.take_name_from(dir).await);
        }
        let found = self.client.lookup(self.caches.id(parent)?, &name).await;
        if found.is_ok_and(|it| it.value.is_some_and(|entry| entry.id == id)) {
            let ledger = self.caches.ledger();
            let is_named = !Ledger::is_stand_in(parent) && ledger.is_named(dir, &(parent, name));
            if is_named && !ledger.is_misplaced(dir, &*inode?) {
                return Ok(Attempt::InPlace);
            }
        }
        self.follow(dir).await
    }

    /// Brings the kernel's copy of the directory to where it is now, from the root down.
    async fn follow(&self, dir: NodeId) -> Result<Attempt> {
        let (mut steps, mut id, mut node) = (Vec::<Step>::new(), self.caches.id(dir)?, Some(dir));
        let root = self.caches.id(NodeId::ROOT)?;
        while id != root {
            let places = node.map(|it| self.caches.ledger().places_of(it)).unwrap_or_default();
            let parent = match self.client.parent(id).await? {
                // It has been removed, and keeps its parent.
                None if steps.is_empty() => return Ok(self.take_name_from(dir).await),
                Some(parent) if steps.iter().all(|step| step.id != parent) => parent,
                _ => return Ok(Attempt::Raced),
            };
            steps.push(Step { id, name: self.name_in(parent, id, &places).await?, places });
            (id, node) = (parent, self.caches.ledger().node(parent));
        }

        let (mut parent, mut is_raced) = (NodeId::ROOT, false);
        while let Some(Step { id, name, places }) = steps.pop() {
            let real = self.caches.ledger().node(id);
            let node = if steps.is_empty() { Some(dir) } else { real };
            // A stand-in goes without a name, which it would take from the real directory.
            if node != real && places.last() != name.clone().map(|it| (parent, it)).as_ref() {
                self.take_name_from(dir).await;
            }
            let name = name.filter(|_| node == real);
            if let Some(node) = node {
                match duties::follow(&*self.caches, node, &places, parent, name.is_some()).await {
                    Some(true) => {}
                    Some(false) => return Ok(Attempt::Failed),
                    None => return Ok(Attempt::Raced),
                }
            }
            let mut is_barred = false;
            let is_named =
                |place: &Place| node.is_some_and(|it| self.caches.ledger().is_named(it, place));
            if let Some(place) = name.map(|name| (parent, name))
                && (!is_named(&place) || places.iter().any(|it| it.0 != parent))
            {
                let found = self.caches.look_up(place.clone()).await;
                is_barred = found.is_err_and(|it| it != Errno::NOENT);
                if let Some(node) = node {
                    duties::drop_made_up_name(&*self.caches, node, parent).await;
                }
                // The kernel has been given a stand-in, or the directory has moved on.
                is_raced |= !is_barred && node.is_some() && !is_named(&place);
            }
            let ledger = self.caches.ledger();
            match ledger.node(id).filter(|it| !ledger.places_of(*it).is_empty()) {
                _ if steps.is_empty() => {}
                Some(node) => parent = node,
                None => return Ok(if is_barred { Attempt::Failed } else { Attempt::Raced }),
            }
        }
        Ok(if is_raced { Attempt::Unnamed } else { Attempt::InPlace })
    }

    /// The directory's name leads elsewhere or nowhere. Once the kernel has dropped it, `getcwd` fails there.
    async fn take_name_from(&self, dir: NodeId) -> Attempt {
        let place = self.caches.ledger().places_of(dir).pop();
        if let Some(place) = place.filter(|it| self.caches.ledger().is_named(dir, it)) {
            self.caches.drop_name(place.0, place.1).await;
        }
        Attempt::InPlace
    }

    /// A directory does not know its name. Most keep the one that they had.
    async fn name_in(&self, parent: Id, dir: Id, places: &[Place]) -> Result<Option<Name>> {
        let search = async {
            if let Some((_, name)) = places.last()
                && self.client.lookup(parent, name).await?.value.is_some_and(|it| it.id == dir)
            {
                return Ok(Some(name.clone()));
            }
            let mut after = NameHash(0);
            loop {
                let page = self.client.readdir(parent, after).await?;
                after = page.names.last().map_or(after, |(name, _)| name.hashed());
                let found = page.names.into_iter().find(|(_, entry)| entry.id == dir);
                if found.is_some() || !page.more {
                    return Ok(found.map(|(name, _)| name));
                }
            }
        };
        match search.await {
            Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => Ok(None),
            name => Ok(name?),
        }
    }
}
