//! Waits until the stores into mappings that the kernel has started to write back have been answered.
//!
//! A kernel that sends a request for a sync does this itself, before that request and before it
//! drops a page. The others only start the write-backs, and each can then be in one of these places:
//!
//! 1. held back by a truncate or an `fsync`, which has the file locked meanwhile;
//! 2. held back because `MAX_BACKGROUND` requests are under way;
//! 3. in the kernel's queue, or in our hands;
//! 4. chained to an earlier write-back of the same page, until that is answered.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard};
use std::time::Duration;

use rustix::io::Errno;

use crate::handshake::MAX_BACKGROUND;
use crate::reply::Observer;
use crate::request::{Header, opcode};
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
    /// These count the requests of every kind that the kernel may send in the background.
    taken: u64,
    answered: u64,
    /// Each is known by the value of `taken` when it came.
    unanswered_write_backs: BTreeMap<u64, NodeId>,
    /// Echoes come in the order in which they were asked for.
    echoes_asked: u64,
    echoes: u64,
    has_ended: bool,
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
        match operation {
            Some(Operation::Open { flags } | Operation::Create { flags, .. })
                if flags & libc::O_ACCMODE == libc::O_RDWR =>
            {
                reply.observe(Opening { all: self.clone(), node: header.node })
            }
            Some(Operation::Release { handle }) => {
                self.state().mappable.remove(handle);
                self.take(None, reply)
            }
            Some(Operation::Read { .. } | Operation::ReleaseDir { .. }) => self.take(None, reply),
            Some(Operation::Write { source, .. }) => {
                self.take((*source == WriteSource::Mapping).then_some(header.node), reply)
            }
            _ if header.opcode == opcode::NOTIFY_REPLY => {
                self.state().echoes += 1;
                self.changed.notify_all();
            }
            _ => {}
        }
    }

    fn take(self: &Arc<Self>, written_back: Option<NodeId>, reply: &mut Reply) {
        let mut state = self.state();
        let number = state.taken;
        state.taken += 1;
        state.unanswered_write_backs.extend(written_back.map(|file| (number, file)));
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

    /// Blocks, and others must be serving requests. It takes no lock, so the caller of a request
    /// may hold that of a file, and it misses what a truncate under way is holding back.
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
        let mut asks = files.iter().map(|file| self.kernel.ask_for_echo(*file));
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
            !state.unanswered_write_backs.range(..taken).any(|(_, file)| files.contains(file))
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
        if state.unanswered_write_backs.remove(&self.number).is_some() {
            self.all.changed.notify_all();
        }
    }
}
