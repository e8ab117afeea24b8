//! Makes the system calls of an [`Errand`], each on a thread of its own.

use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Errno, NodeId, Visited, apart, this_thread};
use baton_kernel_cache::{Errand, Place, Version};
use baton_net::clock::tick as now;
use baton_protocol::Timestamp;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{ATTEMPTS, Caches};
use crate::caller::stacks;
use crate::threads::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(1);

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
        if !is_expiry {
            return call.await;
        }
        loop {
            match timeout(LOOK_EVERY, &mut call).await {
                Err(_) if !running.lock().is_some_and(has_dropped) => {}
                outcome => return outcome.unwrap_or(true),
            }
        }
    }

    fn make_call(&self, errand: &Errand) -> Result<(), Errno> {
        let thread = this_thread();
        let visit = |dir| {
            // A file handle waits for nothing, but costs the directory its name's timeout. A path does not.
            let walked = matches!(errand, Errand::Renew { .. } | Errand::Look(..))
                .then(|| self.walk_to(dir));
            let visited = walked.flatten().map_or_else(|| self.inode_probe.visit(dir), Ok);
            self.ledger().errands().arrive(thread, errand.clone());
            visited
        };
        match *errand {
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
                visit(parent)?.look_up(name.as_bytes())?;
                self.ledger().errands().was_answered(thread).then_some(()).ok_or(Errno::AGAIN)
            }
            Errand::Carry { from, to, ref name, .. } => {
                let (from, to) = (self.inode_probe.visit(from)?, self.inode_probe.visit(to)?);
                self.ledger().errands().arrive(thread, errand.clone());
                from.rename_into(&to, name.as_bytes())
            }
            Errand::Look(dir, version) => {
                let it = visit(dir)?.believed()?;
                let [ctime, mtime] = [it.stx_ctime, it.stx_mtime]
                    .map(|it| Timestamp::clamped(it.tv_sec, it.tv_nsec));
                (Version { ctime, mtime, nlink: it.stx_nlink } == version)
                    .then_some(())
                    .ok_or(Errno::AGAIN)
            }
            Errand::EndTimeout(dir) => {
                self.ledger().errands().arrive(thread, errand.clone());
                let visited = self.inode_probe.visit(dir)?;
                for _ in (0..ATTEMPTS).take_while(|_| self.ledger().can_end_timeout(dir, now())) {
                    if visited.takes_in_a_marked_answer()? {
                        return Ok(());
                    }
                }
                Err(Errno::AGAIN)
            }
            Errand::Pass(dir) => {
                self.ledger().errands().arrive(thread, errand.clone());
                self.inode_probe.visit(dir)?.pass_lock()
            }
        }
    }

    /// Blocks until we have had the lock of this directory.
    pub(super) fn pass_by_a_call(&self, dir: NodeId) -> Result<(), Errno> {
        while !self.ledger().errands().begin(this_thread()) {
            std::thread::sleep(LOOK_EVERY);
        }
        let outcome = self.make_call(&Errand::Pass(dir));
        self.ledger().errands().end(this_thread());
        outcome
    }

    /// Has the kernel find the name, as it would for any program.
    pub async fn look_up(self: &Arc<Self>, (dir, name): Place) -> Result<(), Errno> {
        let caches = self.clone();
        let call = move || caches.inode_probe.visit(dir)?.look_up(name.as_bytes());
        Pool::Requests.run(|| apart(call)).await
    }

    fn walk_to(&self, dir: NodeId) -> Option<Visited> {
        let (mut path, names) = (self.inode_probe.mountpoint.clone(), self.ledger().path(dir)?);
        path.extend(names.iter().map(|name| OsStr::from_bytes(name.as_bytes())));
        self.inode_probe.walk_to(dir, &path).ok()
    }
}
