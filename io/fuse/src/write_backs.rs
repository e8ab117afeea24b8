//! Waits until the stores into mappings that the kernel has started to write back have been answered.
//!
//! A kernel that sends a request for a sync does this itself, before that request and before it
//! drops a page. The others only start the write-backs, and each can then be in one of these places:
//!
//! 1. held back by a truncate, an `fsync` or a `close`, which has the file locked meanwhile;
//! 2. held back because `MAX_BACKGROUND` requests are under way;
//! 3. in the kernel's queue, or in our hands;
//! 4. chained to an earlier write-back of the same page, until that is answered.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::time::{Duration, Instant};

use rustix::io::Errno;

use crate::handshake::MAX_BACKGROUND;
use crate::reply::Observer;
use crate::request::{Header, opcode};
use crate::unstarted::Unstarted;
use crate::{HandleId, Kernel, NodeId, Operation, Reply, WriteSource};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

pub struct WriteBacks {
    kernel: Kernel,
    reading: RwLock<()>,
    state: Mutex<State>,
    changed: Condvar,
}

#[derive(Default)]
struct State {
    /// What is open for reading and writing. The kernel releases it only after its write-backs.
    mappable: HashMap<HandleId, NodeId>,
    /// These count the requests of every kind that the kernel may send in the background, and those
    /// that have a role.
    taken: u64,
    answered: u64,
    /// Each is known by the value of `taken` when it came.
    unanswered: BTreeMap<u64, (NodeId, Role)>,
    /// Echoes come in the order in which they were asked for.
    echoes_asked: u64,
    echoes: u64,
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
    pub(crate) fn new(kernel: Kernel) -> Arc<WriteBacks> {
        let (reading, state, changed) = Default::default();
        Arc::new(WriteBacks { kernel, reading, state, changed })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics under this lock")
    }

    /// Must be held from before a request is read until it has been noted.
    pub(crate) fn begin_reading(&self) -> RwLockReadGuard<'_, ()> {
        self.reading.read().expect("nothing panics under this lock")
    }

    pub(crate) fn note(
        self: &Arc<Self>,
        header: &Header,
        operation: Option<&Operation>,
        reply: &mut Reply,
    ) {
        use Operation::*;
        let mut take = |role: Option<(NodeId, Role)>| self.take(role, reply);
        match operation {
            Some(Open { flags } | Create { flags, .. })
                if flags & libc::O_ACCMODE == libc::O_RDWR =>
            {
                reply.observe(Opening { all: self.clone(), node: header.node })
            }
            Some(Release { handle }) => {
                self.state().mappable.remove(handle);
                take(None)
            }
            Some(Read { .. } | ReleaseDir { .. }) => take(None),
            Some(Write { source: WriteSource::Mapping, .. }) => {
                take(Some((header.node, Role::WriteBack)))
            }
            Some(SetAttr(change)) if change.size.is_some() => {
                take(Some((header.node, Role::Truncate)))
            }
            Some(
                Write { .. }
                | SetAttr(_)
                | SetXattr { .. }
                | RemoveXattr { .. }
                | Fallocate { .. }
                | Seek { .. }
                | Fsync { .. },
            ) => take(Some((header.node, Role::OtherHolder))),
            Some(Link { target, .. }) => take(Some((*target, Role::OtherHolder))),
            Some(CopyRange { to, .. }) => {
                let file = self.state().mappable.get(to).copied();
                take(file.map(|file| (file, Role::OtherHolder)))
            }
            _ if header.opcode == opcode::NOTIFY_REPLY && header.id.0 == 0 => {
                self.state().echoes += 1;
                self.changed.notify_all();
            }
            _ => {}
        }
    }

    fn take(self: &Arc<Self>, role: Option<(NodeId, Role)>, reply: &mut Reply) {
        let mut state = self.state();
        let number = state.taken;
        state.taken += 1;
        state.unanswered.extend(role.map(|role| (number, role)));
        reply.observe(InHand { all: self.clone(), number });
    }

    /// The connection has ended, so no echo will come.
    pub(crate) fn end(&self) {
        self.state().has_ended = true;
        self.changed.notify_all();
    }

    pub(crate) fn wait_for_all(&self) -> Result<(), Errno> {
        let files: BTreeSet<NodeId> = self.state().mappable.values().copied().collect();
        files.iter().for_each(|file| self.kernel.pass_through_lock(*file));
        self.wait_for(&files)
    }

    /// Blocks until the kernel has let go of the write-backs that it is now holding back for this file.
    ///
    /// That takes the file's lock, which the caller of the very request that is being served may
    /// hold: a rename does not say which inodes it has locked. So if the holder stays unknown for
    /// `patience` this fails with `ESTALE`, after which the kernel unlocks them, and makes its call again.
    pub fn wait_for_release(&self, file: NodeId, patience: Duration) -> Result<(), Errno> {
        if self.state().has(file, Role::OtherHolder) {
            return Ok(());
        }
        let (kernel, (passing, passed)) = (self.kernel.clone(), mpsc::channel::<()>());
        Unstarted::new(move || {
            kernel.pass_through_lock(file);
            drop(passing);
        })
        .start();
        let mut explained_at = Instant::now();
        while passed.recv_timeout(LOOK_AGAIN) == Err(RecvTimeoutError::Timeout) {
            let state = self.state();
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
    pub fn wait_for(&self, files: &BTreeSet<NodeId>) -> Result<(), Errno> {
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
    fn empty_the_queue(&self, files: &BTreeSet<NodeId>) -> Result<bool, Errno> {
        let mut state = self.state();
        let mut asks = files.iter().map(|file| self.kernel.ask_for_echo(*file, 0));
        match asks.find(|it| *it != Err(Errno::NOENT)) {
            Some(asked) => asked?,
            // The kernel has none of the files any more, and so none of their pages.
            None => return Ok(true),
        }
        state.echoes_asked += 1;
        let State { answered, echoes_asked, .. } = *state;
        drop(state);
        self.wait_until(|state| state.echoes >= echoes_asked)?;
        drop(self.reading.write());
        let taken = self.state().taken;
        self.wait_until(|state| {
            let mut earlier = state.unanswered.range(..taken);
            !earlier.any(|(_, (file, role))| *role == Role::WriteBack && files.contains(file))
        })?;
        Ok(taken - answered < MAX_BACKGROUND.into())
    }

    fn wait_until(&self, is_so: impl Fn(&State) -> bool) -> Result<(), Errno> {
        let state = self.changed.wait_while(self.state(), |it| !it.has_ended && !is_so(it));
        if state.is_ok_and(|state| is_so(&state)) { Ok(()) } else { Err(Errno::NOTCONN) }
    }
}

struct Opening {
    all: Arc<WriteBacks>,
    node: NodeId,
}

impl Observer for Opening {
    fn opened(&self, handle: HandleId, created: Option<NodeId>) {
        self.all.state().mappable.insert(handle, created.unwrap_or(self.node));
    }
}

struct InHand {
    all: Arc<WriteBacks>,
    number: u64,
}

impl Observer for InHand {}

impl Drop for InHand {
    fn drop(&mut self) {
        let mut state = self.all.state();
        state.answered += 1;
        if let Some((_, Role::WriteBack)) = state.unanswered.remove(&self.number) {
            self.all.changed.notify_all();
        }
    }
}
