//! Makes the system calls of an [`Errand`], each on a thread of its own.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Errno, NodeId, Notice, Visited, apart};
use baton_kernel_cache::{Errand, Place};
use baton_protocol::Name;
use parking_lot::Mutex;
use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use tokio::time::timeout;

use super::Caches;
use super::driver::NO_NAME;
use crate::caller::stacks;
use crate::threads::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// A mount without privilege may be unable to search some.
const DIRECTORIES_TRIED: usize = 16;

/// The number by which our own thread's requests come.
pub(super) fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

impl Caches {
    /// Returns whether the errand did what it was for.
    pub(super) async fn run_errand(self: &Arc<Self>, errand: Errand) -> bool {
        let (caches, running) = (self.clone(), Arc::new(Mutex::new(None)));
        let (is_expiry, thread) = (matches!(errand, Errand::Expire { .. }), running.clone());
        let mut call = Pool::Requests.run(move || {
            let outcome = apart(|| {
                if !caches.ledger().errands().begin(this_thread()) {
                    return Err(Errno::AGAIN);
                }
                *thread.lock() = Some(this_thread());
                let outcome = caches.make_call(&errand);
                *thread.lock() = None;
                caches.ledger().errands().end(this_thread());
                outcome
            });
            outcome
                .inspect_err(|error| tracing::debug!(%error, ?errand, "an errand failed"))
                .is_ok()
        });
        // A walk that has dropped an absent name goes on to wait for the lock.
        let has_dropped = |thread| {
            let trusts_no_name = self.ledger().errands().trusts_no_name(thread);
            trusts_no_name && stacks::waits_to_look_up(thread)
        };
        while is_expiry && !call.is_finished() {
            if let Ok(outcome) = timeout(LOOK_EVERY, &mut call).await {
                return outcome.unwrap_or(false);
            } else if running.lock().is_some_and(has_dropped) {
                return true;
            }
        }
        call.await.unwrap_or(false)
    }

    fn make_call(&self, errand: &Errand) -> Result<(), Errno> {
        let thread = this_thread();
        let visit = |dir| {
            let visited =
                self.reach(dir, matches!(errand, Errand::List { .. } | Errand::Renew { .. }));
            self.ledger().errands().arrive(thread, errand.clone());
            visited
        };
        match *errand {
            Errand::List { dir, limit } => visit(dir)?.list(limit),
            Errand::Renew { dir, ref names } => {
                let is_unfinished = |_: &usize| {
                    self.ledger()
                        .errands()
                        .names_to_renew(thread, dir)
                        .is_some_and(|it| !it.is_empty())
                };
                visit(dir)?.begin_listing((0..names.len()).take_while(is_unfinished))
            }
            Errand::Expire { dir, ref name, .. } => match visit(dir)?.look_up(name.as_bytes()) {
                _ if !self.ledger().errands().trusts_no_name(thread) => Err(Errno::AGAIN),
                Err(Errno::NOENT) => Ok(()),
                outcome => outcome,
            },
            Errand::Move { parent, ref name, .. } => {
                if let Ok(visited) = visit(parent) {
                    visited.look_up(name.as_bytes())?;
                } else {
                    look_up_path(&self.path(parent)?.join(OsStr::from_bytes(name.as_bytes())))?;
                }
                self.ledger().errands().was_answered(thread).then_some(()).ok_or(Errno::AGAIN)
            }
            Errand::Carry { from, to, ref name, .. } => {
                let (from, to) = (self.reach_somehow(from)?, self.reach_somehow(to)?);
                self.ledger().errands().arrive(thread, errand.clone());
                from.rename_into(&to, name.as_bytes())
            }
            Errand::Pass { to, ref name } => {
                self.ledger().errands().arrive(thread, errand.clone());
                let (root, to) = (self.reach_somehow(NodeId::ROOT)?, self.reach_somehow(to)?);
                let _ = root.rename_into(&to, name.as_bytes());
                self.ledger().errands().was_answered(thread).then_some(()).ok_or(Errno::AGAIN)
            }
        }
    }

    /// Blocks until we have had the lock that all renames between directories share, if any two
    /// directories can be reached.
    pub fn pass_lock_of_renames(&self) {
        self.begin_passing();
        let (name, tops) =
            (Name::new(NO_NAME).expect("it is valid"), self.ledger().top_directories());
        let pass = |to| self.make_call(&Errand::Pass { to, name: name.clone() }).is_ok();
        tops.into_iter().take(DIRECTORIES_TRIED).any(pass);
        self.ledger().errands().end(this_thread());
    }

    /// Blocks until we have had the lock of this file or directory.
    pub fn pass_inode_lock(&self, node: NodeId) {
        if !self.trial.notices_miss_locks() || self.pass_by_a_call(node).is_err() {
            self.kernel.notify(Notice::Name(node, NO_NAME));
        }
    }

    pub(super) fn pass_by_a_call(&self, node: NodeId) -> Result<(), Errno> {
        let name = Name::new(NO_NAME).expect("it is valid");
        self.begin_passing();
        self.ledger().errands().arrive(this_thread(), Errand::Pass { to: node, name });
        let visited = self.reach_somehow(node).or_else(|_| self.walk_to_file(node));
        let outcome = visited.and_then(|it| it.pass_lock());
        self.ledger().errands().end(this_thread());
        outcome
    }

    /// A thread that has to wait here is taken to be in the lock's queue.
    fn begin_passing(&self) {
        while !self.ledger().errands().begin(this_thread()) {
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Has the kernel find the name, as it would for any program.
    pub async fn look_up(self: &Arc<Self>, (dir, name): Place) -> Result<(), Errno> {
        let caches = self.clone();
        let call = move || caches.reach_somehow(dir)?.look_up(name.as_bytes());
        Pool::Requests.run(|| apart(call)).await.unwrap_or(Err(Errno::IO))
    }

    /// Without privilege, only a path leads there.
    pub(super) fn reach_somehow(&self, dir: NodeId) -> Result<Visited, Errno> {
        let by_path = |error| Visited::directory(dir, self.device.ok_or(error)?, &self.path(dir)?);
        self.reach(dir, false).or_else(by_path)
    }

    /// A file handle waits for nothing, but costs the directory its name's timeout. A path does not.
    fn reach(&self, dir: NodeId, prefers_path: bool) -> Result<Visited, Errno> {
        let probe = self.inode_probe.as_ref().ok_or(Errno::PERM)?;
        let walked = prefers_path.then(|| probe.walk_to(dir, &self.path(dir)?));
        walked.and_then(Result::ok).map_or_else(|| probe.visit(dir), Ok)
    }

    fn path(&self, dir: NodeId) -> Result<PathBuf, Errno> {
        let (mut path, names) =
            (self.mountpoint.clone(), self.ledger().path(dir).ok_or(Errno::NOENT)?);
        path.extend(names.iter().map(|name| OsStr::from_bytes(name.as_bytes())));
        Ok(path)
    }
}

/// Takes no privilege.
pub(super) fn look_up_path(path: &Path) -> Result<(), Errno> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::STATX_DONT_SYNC;
    statx(CWD, path, flags, StatxFlags::empty()).map(drop)
}
