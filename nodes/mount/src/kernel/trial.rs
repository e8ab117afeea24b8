//! Finds out, when the mount starts, which names this kernel can safely be given.
//!
//! The mount uses a name in its own root. Its requests are answered without the cluster: the name is
//! absent, and cannot be made.

use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU32};
use std::time::Duration;

use baton_fuse::{Errno, NodeId, Notice, this_thread};
use baton_kernel_cache::Naming;
use baton_kernel_cache::duties::Position;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Caches;
use crate::caller::stacks;

const NAME: &str = ".baton-trial";
/// How often we look for the trial's thread to have gone to sleep.
const LOOKS: usize = 100_000;
const LOOK_EVERY: Duration = Duration::from_micros(100);

#[derive(Default)]
pub struct Trial {
    /// Zero, which is none of ours, unless the trial is under way.
    thread: AtomicU32,
    /// Where the thread was when it asked for attributes, and `None` for its lookup.
    requests: Mutex<Vec<Option<Position>>>,
    /// The stack of its last lookup had the functions by which we know a walk that waits for the lock.
    shows_waits: AtomicBool,
    reads_stacks: AtomicBool,
    notices_miss_locks: AtomicBool,
}

/// What a trial has found, but for the ledger's part.
#[derive(Serialize, Deserialize)]
pub struct TrialEstate {
    reads_stacks: bool,
    notices_miss_locks: bool,
}

impl Trial {
    pub fn bequeath(&self) -> TrialEstate {
        let reads_stacks = self.reads_stacks.load(SeqCst);
        TrialEstate { reads_stacks, notices_miss_locks: self.notices_miss_locks() }
    }

    pub fn inherit(&self, estate: TrialEstate) {
        self.reads_stacks.store(estate.reads_stacks, SeqCst);
        self.notices_miss_locks.store(estate.notices_miss_locks, SeqCst);
    }

    pub fn is_on(&self, thread: u32) -> bool {
        thread != 0 && self.thread.load(SeqCst) == thread
    }

    /// The trial's thread has asked for attributes. This blocks until it is asleep.
    pub fn asked_for_attrs(&self) {
        let position =
            self.once_asleep(|it| Some(stacks::position(it)).filter(|it| *it != Position::Running));
        self.requests.lock().push(Some(position.unwrap_or(Position::Unknown)));
    }

    /// The same, for the name.
    pub fn asked_for_name(&self) {
        let shows_waits = self.once_asleep(stacks::would_have_shown_its_wait);
        self.shows_waits.store(shows_waits == Some(true), SeqCst);
        self.requests.lock().push(None);
    }

    /// `look` gives nothing while the trial's thread is running.
    fn once_asleep<T>(&self, look: impl Fn(u32) -> Option<T>) -> Option<T> {
        (0..LOOKS).find_map(|_| {
            look(self.thread.load(SeqCst)).or_else(|| {
                std::thread::sleep(LOOK_EVERY);
                None
            })
        })
    }

    /// Where a thread is, if stacks have been seen to tell a path walk from a lock's holder.
    pub(super) fn position(&self, thread: u32) -> Position {
        if self.reads_stacks.load(SeqCst) { stacks::position(thread) } else { Position::Unknown }
    }

    /// Whether a notice about a name that the kernel does not have returns without taking a lock.
    pub fn notices_miss_locks(&self) -> bool {
        self.notices_miss_locks.load(SeqCst)
    }

    /// Returns the outcome of the call, and its requests.
    fn watch<T>(&self, call: impl FnOnce() -> T) -> (T, Vec<Option<Position>>) {
        self.thread.store(this_thread(), SeqCst);
        let outcome = call();
        self.thread.store(0, SeqCst);
        (outcome, std::mem::take(&mut self.requests.lock()))
    }
}

/// A success proves what the kernel can do. A failure may be a look at a bad moment, or another
/// program's call that came in between.
fn ever(succeeds: impl Fn() -> bool) -> bool {
    (0..5).any(|_| succeeds())
}

impl Caches {
    /// Tries the kernel, and from then on gives it long names if it can take them. It blocks, and others
    /// must be serving requests.
    pub fn choose_naming(&self, expires_names: bool) {
        let reads_stacks = ever(|| self.stacks_show_who_has_the_lock());
        self.trial.reads_stacks.store(reads_stacks, SeqCst);
        self.trial.notices_miss_locks.store(!self.notices_find_absent_names(), SeqCst);
        let is_safe = expires_names && !self.trial.notices_miss_locks() && reads_stacks;
        if is_safe && ever(|| self.stacks_show_who_waits()) {
            tracing::info!("the kernel will keep names until they are revoked");
            self.ledger().naming = Naming::Long;
        }
    }

    /// What the kernel lacks, if it is given no long names.
    pub fn obstacle_to_long_names(&self, expires_names: bool) -> Option<&'static str> {
        match self.ledger().naming {
            Naming::Long => None,
            _ if !expires_names || self.trial.notices_miss_locks() => {
                Some("cannot be told safely that a name has expired")
            }
            _ => Some("has stacks that do not tell a path walk from a lock's holder"),
        }
    }

    /// A `mkdir` is a path walk before its lookup, and the lock's holder after it.
    fn stacks_show_who_has_the_lock(&self) -> bool {
        self.ledger().attrs_changing(NodeId::ROOT);
        self.forget_attrs(NodeId::ROOT);
        let (outcome, requests) = self
            .trial
            .watch(|| self.inode_probe.visit(NodeId::ROOT)?.make_directory(NAME.as_bytes()));
        self.ledger().attrs_changed(NodeId::ROOT);
        match requests[..] {
            [.., Some(Position::Walking), None, Some(Position::Elsewhere)] => true,
            // On a read-only mount, nobody checks permissions under the lock.
            [.., Some(Position::Walking), None] => outcome == Err(Errno::ROFS),
            _ => false,
        }
    }

    /// Without that, an expiry would hold up paths for as long as its directory is locked.
    fn stacks_show_who_waits(&self) -> bool {
        self.trial.shows_waits.store(false, SeqCst);
        let _ = self.trial.watch(|| self.inode_probe.visit(NodeId::ROOT)?.look_up(NAME.as_bytes()));
        self.trial.shows_waits.load(SeqCst)
    }

    /// From Linux 6.19 until it was mended in 7.1, a notice missed them, and took no lock for them.
    fn notices_find_absent_names(&self) -> bool {
        // If memory is short, the kernel may have let go of the name by itself.
        (0..3).any(|_| {
            let (_, requests) =
                self.trial.watch(|| self.inode_probe.visit(NodeId::ROOT)?.look_up(NAME.as_bytes()));
            !requests.contains(&None)
                || self.kernel.notify(Notice::Name(NodeId::ROOT, NAME.as_bytes()))
        })
    }
}
