//! The calls that Linux holds back through an expiry, when we cannot see their threads.
//!
//! Such a call is in the queue of a lock whose holder is waiting for us. So before any old request is
//! failed, threads of our own go through every lock, and join the end of each queue that they meet.
//! Whatever has a lock while our thread is still waiting for it may be old.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use baton_fuse::{NodeId, Operation};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::caller::processes::OwnThread;
use crate::kernel::Caches;

const LOOK_EVERY: Duration = Duration::from_millis(1);
/// If `/proc` does not say, a thread that takes so long is taken to be in a queue.
const PASSING_TAKES: Duration = Duration::from_millis(100);
/// The same for one that first has to reach its inode, by requests that may need the cluster.
const PASSING_BY_A_CALL_TAKES: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
enum Lock {
    Inode(NodeId),
    /// The one that all renames between directories share.
    Renames,
}

/// One of our threads.
struct Passer {
    /// The lock that it is passing, and since when. `None` once it has ended.
    at: Mutex<Option<(Lock, Tick)>>,
    thread: OnceLock<Option<OwnThread>>,
    takes: Duration,
}

impl Passer {
    fn is_at(&self, lock: Lock) -> bool {
        self.at.lock().is_some_and(|(at, _)| at == lock)
    }

    fn is_slow(&self) -> bool {
        self.at.lock().is_some_and(|(_, since)| now() - since > self.takes)
    }

    fn is_queued(&self) -> bool {
        let is_held_up = |it: &Option<OwnThread>| it.as_ref().and_then(OwnThread::is_held_up);
        self.thread.get().is_some_and(|it| is_held_up(it).unwrap_or_else(|| self.is_slow()))
    }
}

pub struct Queues {
    caches: Arc<Caches>,
    /// The locks that are held bound these.
    passers: Mutex<Vec<Arc<Passer>>>,
}

impl Queues {
    pub fn new(caches: Arc<Caches>) -> Queues {
        Queues { caches, passers: Mutex::default() }
    }

    /// Returns once each lock has been passed, or has one of our threads waiting for it.
    pub async fn join_all(&self) {
        let inodes = self.caches.ledger().nodes().into_iter().map(Lock::Inode);
        let left = Arc::new(Mutex::new(Vec::from_iter(inodes.chain([Lock::Renames]))));
        loop {
            self.passers.lock().retain(|it| it.at.lock().is_some());
            let passers = self.passers.lock().clone();
            if passers.iter().all(|it| it.is_slow() || it.is_queued()) {
                let first = left.lock().pop();
                match first {
                    Some(it) if self.start(it, left.clone()).is_err() => left.lock().push(it),
                    // One that is only starved would pass its lock ahead of a call that has been woken.
                    None if passers.iter().all(|it| it.is_queued()) => return,
                    _ => {}
                }
            }
            sleep(LOOK_EVERY).await;
        }
    }

    /// A new thread, since those of a pool may all be waiting for requests that are waiting for this.
    fn start(&self, first: Lock, left: Arc<Mutex<Vec<Lock>>>) -> std::io::Result<()> {
        let by_call = self.caches.trial().notices_miss_locks();
        let takes = if by_call { PASSING_BY_A_CALL_TAKES } else { PASSING_TAKES };
        let passer =
            Arc::new(Passer { at: Some((first, now())).into(), thread: OnceLock::new(), takes });
        let (caches, this) = (self.caches.clone(), passer.clone());
        std::thread::Builder::new().name("kernel-call".into()).spawn(move || {
            this.thread.get_or_init(OwnThread::this);
            let mut next = Some(first);
            while let Some(lock) = next {
                match lock {
                    Lock::Inode(node) => caches.pass_inode_lock(node),
                    Lock::Renames => caches.pass_lock_of_renames(),
                }
                let mut at = this.at.lock();
                next = left.lock().pop();
                *at = next.map(|lock| (lock, now()));
            }
        })?;
        self.passers.lock().push(passer);
        Ok(())
    }

    /// Whether the request is a change that may have been ahead of us in a queue.
    pub async fn may_hold_back(&self, node: NodeId, operation: &Operation) -> bool {
        use Operation::*;
        match *operation {
            Rename { to_dir, .. } if to_dir != node => {
                self.waits_for(Lock::Renames).await || self.waits_at(node).await
            }
            Make { .. } | Symlink { .. } | Create { .. } | Link { .. } | Rename { .. } => {
                self.waits_at(node).await
            }
            Unlink { .. } | RemoveDir { .. } => self.waits_at(node).await,
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => self.waits_at(node).await,
            // A new call that is on its way to a lock must not take it just as our turn has come.
            GetAttr { handle: None } => {
                futures::join!(self.waits_at(node), self.waits_for(Lock::Renames));
                false
            }
            _ => false,
        }
    }

    /// Whether we are in the queue of this inode's lock.
    pub async fn waits_at(&self, node: NodeId) -> bool {
        self.waits_for(Lock::Inode(node)).await
    }

    /// A lock that we pass while a request is in hand is not that request's, so a thread that is on its way
    /// is given time to get there.
    async fn waits_for(&self, lock: Lock) -> bool {
        loop {
            let passer = self.passers.lock().iter().find(|it| it.is_at(lock)).cloned();
            match passer {
                None => return false,
                Some(it) if it.is_queued() && it.is_at(lock) => return true,
                Some(_) => sleep(LOOK_EVERY).await,
            }
        }
    }
}
