//! Brings this process's dealings with the kernel to a standstill, so that they can be handed over.
//!
//! Whatever could change what the kernel believes, or the mount does, counts as **work** while it is under way: a
//! request in hand, a call on our own mount, a notice, a read at the gate. When there is none the process can
//! be **frozen**, and then none begins. A pause only asks for that: the mount holds new requests back meanwhile.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use parking_lot::{Condvar, Mutex};

use crate::NodeId;

pub static PAUSE: Pause = Pause {
    is_on: AtomicBool::new(false),
    state: Mutex::new(State { work: 0, is_frozen: false, awaited: Vec::new() }),
    thawed: Condvar::new(),
};

thread_local! {
    static IS_WORKING: Cell<bool> = const { Cell::new(false) };
}

pub struct Pause {
    is_on: AtomicBool,
    state: Mutex<State>,
    thawed: Condvar,
}

struct State {
    /// A request may rest before it is counted, while its reader still keeps a freeze off.
    work: isize,
    is_frozen: bool,
    /// With whether the wait counts as work.
    awaited: Vec<(NodeId, bool)>,
}

/// While this lasts, a notice or a call of ours may be waiting for the lock or the pages of that node.
pub(crate) struct Awaited(NodeId, bool);

/// Among the awaited nodes, it stands for the lock that every rename between two directories takes.
pub const RENAME_LOCK: NodeId = NodeId(0);

impl Awaited {
    pub(crate) fn new(node: NodeId) -> Awaited {
        Awaited::by(node, true)
    }

    fn by(node: NodeId, is_work: bool) -> Awaited {
        PAUSE.state.lock().awaited.push((node, is_work));
        Awaited(node, is_work)
    }
}

impl Drop for Awaited {
    fn drop(&mut self) {
        let (awaited, own) = (&mut PAUSE.state.lock().awaited, (self.0, self.1));
        awaited.swap_remove(awaited.iter().rposition(|it| *it == own).expect("it is listed"));
    }
}

struct Until<F: FnMut()>(F);

impl<F: FnMut()> Drop for Until<F> {
    fn drop(&mut self) {
        self.0()
    }
}

impl Pause {
    pub fn is_on(&self) -> bool {
        self.is_on.load(SeqCst)
    }

    pub fn set(&self, is_on: bool) {
        self.is_on.store(is_on, SeqCst)
    }

    /// This blocks while the process is frozen.
    pub(crate) fn begin_work(&self) {
        let mut state = self.state.lock();
        self.thawed.wait_while(&mut state, |it| it.is_frozen);
        state.work += 1;
    }

    pub(crate) fn end_work(&self) {
        self.state.lock().work -= 1;
    }

    /// It lasts as long as the result.
    pub fn work(&self) -> impl Sized + Send + Sync {
        self.begin_work();
        Until(|| self.end_work())
    }

    /// The same for a thread's call.
    pub fn working<T>(&self, call: impl FnOnce() -> T) -> T {
        let _work = self.work();
        IS_WORKING.set(true);
        let _flag = Until(|| IS_WORKING.set(false));
        call()
    }

    /// For work that has reached a point at which it can be left to an heir. Dropping the result may block.
    pub fn rest(&self) -> impl Sized + Send {
        self.end_work();
        Until(|| self.begin_work())
    }

    /// A drop of pages harms no heir, however late it ends. Nor does the deputy's.
    pub(crate) fn notifying<T>(
        &self,
        node: NodeId,
        drops_pages: bool,
        send: impl FnOnce() -> T,
    ) -> T {
        let _awaited = Awaited::by(node, !drops_pages);
        let _rest = (drops_pages && IS_WORKING.get()).then(|| self.rest());
        send()
    }

    pub fn awaited_nodes(&self) -> Vec<NodeId> {
        self.state.lock().awaited.iter().map(|(node, _)| *node).collect()
    }

    pub fn does_work_await(&self, node: NodeId) -> bool {
        self.state.lock().awaited.contains(&(node, true))
    }

    pub fn has_work(&self) -> bool {
        self.state.lock().work != 0
    }

    /// `None` while there is work. Otherwise the process is frozen for as long as the result lasts.
    pub fn freeze(&self) -> Option<impl Sized + Send> {
        let mut state = self.state.lock();
        (state.work == 0).then(|| {
            state.is_frozen = true;
            Until(|| self.thaw())
        })
    }

    /// For an heir, which has no work yet.
    pub fn freeze_until_thawed(&self) {
        self.state.lock().is_frozen = true;
    }

    pub fn thaw(&self) {
        self.state.lock().is_frozen = false;
        self.thawed.notify_all();
    }
}
