//! Waits until the stores into mappings that the kernel has started to write back have been answered.
//!
//! A kernel that sends a request for a sync does this itself, before that request and before it
//! drops a page. The others only start the write-backs, and each can then be in one of these places:
//!
//! 1. held back by a truncate, an `fsync` or a `close`, which has the file locked meanwhile;
//! 2. held back because `MAX_BACKGROUND` requests are under way;
//! 3. in the kernel's queue, or in our hands;
//! 4. chained to an earlier write-back of the same page, until that is answered.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use rustix::io::Errno;

use crate::handshake::MAX_BACKGROUND;
use crate::unstarted::Unstarted;
use crate::{Kernel, NodeId, Operation, Queue, Reply, Request};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

pub struct WriteBacks {
    kernel: Kernel,
    queue: Arc<Queue>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// These count the requests of every kind that the kernel may send in the background, and those
    /// that have a role.
    taken: u64,
    answered: u64,
    /// Each is known by the value of `taken` when it came.
    unanswered: BTreeMap<u64, (NodeId, Role)>,
    has_ended: bool,
}

/// What a request shows of a file's write-backs, until it is answered.
#[derive(Clone, Copy, PartialEq)]
enum Role {
    WriteBack,
    /// Its caller has the file's lock, and holds them back.
    Truncate,
    /// Its caller has the file's lock, and has let go of any that it held back.
    OtherHolder,
}

impl State {
    fn has(&self, file: NodeId, role: Role) -> bool {
        self.unanswered.values().any(|it| *it == (file, role))
    }
}

impl WriteBacks {
    pub(crate) fn new(kernel: Kernel, queue: Arc<Queue>) -> Arc<WriteBacks> {
        Arc::new(WriteBacks { kernel, queue, state: Mutex::default(), changed: Condvar::new() })
    }

    pub(crate) fn note(self: &Arc<Self>, request: &Request, reply: &mut Reply) {
        use Operation::*;
        let (node, operation) = (request.node, &request.operation);
        let role = match (operation, operation.locked_file(node)) {
            (Release { .. } | ReleaseDir { .. } | Read { .. } | Fetch { .. }, _) => None,
            (WriteBack(_), _) => Some((node, Role::WriteBack)),
            (SetAttr(change), _) if change.size.is_some() => Some((node, Role::Truncate)),
            (_, Some(file)) => Some((file, Role::OtherHolder)),
            (_, None) => return,
        };
        let (this, mut state) = (self.clone(), self.state.lock());
        let number = state.taken;
        state.taken += 1;
        state.unanswered.extend(role.map(|role| (number, role)));
        reply.observer = Some(Box::new(move |_| {
            let mut state = this.state.lock();
            state.answered += 1;
            state.unanswered.remove(&number);
            this.changed.notify_all();
        }));
    }

    /// The connection has ended, and every write-back with it.
    pub(crate) fn end(&self) {
        self.state.lock().has_ended = true;
        self.changed.notify_all();
    }

    /// Blocks until the kernel has let go of the write-backs that it is now holding back for this file.
    ///
    /// That takes the file's lock, which the caller of the very request that is being served may
    /// hold: a rename does not say which inodes it has locked. So if the holder stays unknown for
    /// `patience` this fails with `ESTALE`, after which the kernel unlocks them, and makes its call again.
    pub fn wait_for_release(&self, file: NodeId, patience: Duration) -> Result<(), Errno> {
        if self.state.lock().has(file, Role::OtherHolder) {
            return Ok(());
        }
        let (kernel, (passing, passed)) = (self.kernel.clone(), mpsc::channel::<()>());
        Unstarted::new(move || {
            // A notice about a name takes the lock before the kernel sees that this is no directory.
            kernel.notify(crate::Notice::Name(file, b"any"));
            drop(passing);
        })
        .start();
        let mut explained_at = Instant::now();
        while passed.recv_timeout(LOOK_AGAIN) == Err(RecvTimeoutError::Timeout) {
            let state = self.state.lock();
            if state.has(file, Role::OtherHolder) {
                break;
            } else if state.has(file, Role::Truncate) || state.has(file, Role::WriteBack) {
                explained_at = Instant::now();
            } else if explained_at.elapsed() > patience {
                return Err(Errno::STALE);
            }
        }
        Ok(())
    }

    /// Blocks, and others must be serving requests. It takes no lock, and so misses what is held back.
    pub fn wait_for(&self, files: &[NodeId]) -> Result<(), Errno> {
        // The second round is for those that were chained to one of the first.
        for _ in 0..2 {
            while !self.empty_the_queue(files)? {
                std::thread::sleep(LOOK_AGAIN);
            }
        }
        Ok(())
    }

    /// Waits for the write-backs that are in the kernel's queue or in our hands. Returns false if
    /// so many requests were under way that the kernel may have held others back.
    fn empty_the_queue(&self, files: &[NodeId]) -> Result<bool, Errno> {
        let answered = self.state.lock().answered;
        self.queue.wait_for(files);
        let mut state = self.state.lock();
        let taken = state.taken;
        self.changed.wait_while(&mut state, |state| {
            let mut earlier = state.unanswered.range(..taken);
            let is_awaited = |(file, role): &_| *role == Role::WriteBack && files.contains(file);
            !state.has_ended && earlier.any(|it| is_awaited(it.1))
        });
        (!state.has_ended).then_some(taken - answered < MAX_BACKGROUND.into()).ok_or(Errno::NOTCONN)
    }
}
