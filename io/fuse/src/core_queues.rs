//! FUSE over io_uring: each request is served on the core that made it, so no other core has to wake.
//!
//! The kernel has a queue for each core, and we have a thread and a ring for each queue. A request takes up a
//! **slot** until it is answered. Slots are added as they run out, so that those which wait keep no other out.
//! Only the ring's own thread hands answers in. Forgets, interrupts and notices still go through the device.
#![allow(unsafe_code)]

use std::cell::Cell;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak, mpsc};

use io_uring::{IoUring, opcode, squeue::Entry128, types};
use rustix::event::{EventfdFlags, eventfd};
use rustix::io::Errno;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use crate::request::Header;
use crate::slots::Slot;
use crate::{InodeProbe, Operation, RequestId, Unstarted};

type Ring = IoUring<Entry128>;
type Handler = Box<dyn Fn(Arrival) + Send + Sync>;

const RING_ENTRIES: u32 = 64;
/// So many slots of each core keep their memory.
const WARM_SLOTS: usize = 4;
const BELL: u64 = u64::MAX;
const REGISTER: u32 = 1;
const COMMIT_AND_FETCH: u32 = 2;

thread_local!(static OWN_CORE: Cell<*const Core> = const { Cell::new(std::ptr::null()) });
/// Those of the thread that started the queues.
static ALL_CORES: OnceLock<CpuSet> = OnceLock::new();

pub(crate) struct Arrival {
    pub header: Header,
    pub operation: Result<Operation, Errno>,
    pub place: Place,
}

/// Where a request's answer goes.
pub(crate) struct Place(Arc<Core>, usize);

/// The threads end when this is dropped, or the connection ends.
pub(crate) struct CoreQueues {
    cores: Vec<Arc<Core>>,
    starts: Vec<mpsc::Sender<Arc<OwnedFd>>>,
    sink: Weak<Sink>,
}

#[derive(Default)]
struct Sink {
    handler: OnceLock<Handler>,
    probe: OnceLock<InodeProbe>,
    /// The requests that came before there was one.
    early: Mutex<Vec<Arrival>>,
}

struct Core {
    number: u16,
    bell: OwnedFd,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// Each with the request that it has, until somebody begins to answer that.
    slots: Vec<(Slot, Option<RequestId>)>,
    answered: Vec<usize>,
    /// Each is dropped once the queue has been seen empty.
    waiting_for_empty: Vec<mpsc::Sender<()>>,
    has_ended: bool,
}

/// A new thread inherits the one core of a queue's thread, and calls this to get them all.
pub fn use_all_cores() {
    ALL_CORES.get().inspect(|all| _ = sched_setaffinity(None, all));
}

fn move_to(core: u16) -> Result<(), Errno> {
    let mut only = CpuSet::new();
    only.set(core.into());
    sched_setaffinity(None, &only)
}

fn locked<T>(lock: &Mutex<T>) -> MutexGuard<'_, T> {
    lock.lock().expect("nothing panics under this lock")
}

impl CoreQueues {
    /// Makes the threads and their rings, which must not fail once the kernel has been promised them.
    pub fn prepare() -> io::Result<CoreQueues> {
        let possible = std::fs::read_to_string("/sys/devices/system/cpu/possible")?;
        let last = possible.trim().rsplit(['-', ',']).next().unwrap_or_default();
        let (ours, sink) = (sched_getaffinity(None)?, Arc::<Sink>::default());
        ALL_CORES.get_or_init(|| ours);
        let mut queues = CoreQueues { cores: vec![], starts: vec![], sink: Arc::downgrade(&sink) };
        let (says, is_ready) = mpsc::channel();
        for number in 0..=last.parse().map_err(io::Error::other)? {
            // A core that we cannot reach could not be nudged.
            if usize::from(number) >= CpuSet::MAX_CPU {
                return Err(Errno::RANGE.into());
            }
            move_to(number).and_then(|()| sched_setaffinity(None, &ours))?;
            let bell = eventfd(0, EventfdFlags::CLOEXEC)?;
            let core = Arc::new(Core { number, bell, state: Mutex::default() });
            let ((start, started), sink, says) =
                (mpsc::channel::<Arc<OwnedFd>>(), sink.clone(), says.clone());
            queues.cores.push(core.clone());
            queues.starts.push(start);
            std::thread::Builder::new().name(format!("fuse-{number}")).spawn(move || {
                if ours.is_set(number.into()) {
                    _ = move_to(number);
                }
                // A side process that had it mapped would keep its requests waiting after our death.
                match Ring::builder()
                    .dontfork()
                    .setup_single_issuer()
                    .setup_defer_taskrun()
                    .build(RING_ENTRIES)
                {
                    Err(why) => _ = says.send(why),
                    Ok(ring) => {
                        drop(says);
                        if let Ok(device) = started.recv() {
                            core.serve(ring, &device, &sink);
                        }
                        core.end();
                    }
                }
            })?;
        }
        drop(says);
        is_ready.recv().map_or(Ok(queues), Err)
    }

    /// The kernel holds every request back from the handshake until this has taken effect.
    pub fn start(&self, device: &Arc<OwnedFd>) {
        self.starts.iter().for_each(|it| _ = it.send(device.clone()));
    }

    /// The requests that have come while there is no handler.
    pub fn take_early(&self) -> Vec<Arrival> {
        self.sink.upgrade().map(|it| std::mem::take(&mut *locked(&it.early))).unwrap_or_default()
    }

    pub fn hand_to(&self, probe: InodeProbe, handler: Handler) {
        let Some(sink) = self.sink.upgrade() else { return };
        sink.probe.get_or_init(|| probe);
        let mut early = locked(&sink.early);
        early.drain(..).for_each(sink.handler.get_or_init(|| handler));
    }

    /// Blocks until every request that has been made so far has been handed on.
    pub fn wait_for_all(&self) {
        let (waiting, are_empty) = mpsc::channel();
        for core in &self.cores {
            let mut state = locked(&core.state);
            if !state.has_ended {
                state.waiting_for_empty.push(waiting.clone());
                core.ring_bell();
            }
        }
        drop(waiting);
        _ = are_empty.recv();
    }

    pub fn place_of(&self, request: RequestId) -> Option<Place> {
        self.cores.iter().find_map(|core| {
            let number = locked(&core.state).slots.iter().position(|it| it.1 == Some(request))?;
            Some(Place(core.clone(), number))
        })
    }
}

impl Drop for CoreQueues {
    fn drop(&mut self) {
        self.cores.iter().for_each(|core| core.end());
    }
}

impl Place {
    /// Only a request's first answer counts.
    pub fn answer(self, error: i32, request: RequestId, body: &[impl AsRef<[u8]>]) {
        let Place(core, number) = self;
        let claimed = match &mut locked(&core.state).slots[number] {
            (slot, its) if *its == Some(request) => its.take().map(|_| *slot),
            _ => None,
        };
        let Some(slot) = claimed else { return };
        // SAFETY: the kernel has handed the slot over, its request is decoded, and we alone have claimed it.
        unsafe { slot.write_answer(error, request, body) };
        locked(&core.state).answered.push(number);
        if OWN_CORE.get() != Arc::as_ptr(&core) {
            core.ring_bell();
        }
    }
}

impl Sink {
    /// Requests that found no slot get none that is new, but only one that has been answered. So this
    /// makes a request on their core that is answered at once.
    fn nudge(&self, core: u16) {
        let Some(probe) = self.probe.get().cloned() else { return };
        Unstarted::new(move || _ = move_to(core).and_then(|()| probe.send_a_request())).start();
    }

    fn take(&self, arrival: Arrival) {
        let early = self.handler.get().is_none().then(|| locked(&self.early));
        match (self.handler.get(), early) {
            (Some(handler), _) => handler(arrival),
            (None, early) => early.expect("a handler stays").push(arrival),
        }
    }
}

impl Core {
    fn ring_bell(&self) {
        _ = rustix::io::write(&self.bell, &1u64.to_ne_bytes());
    }

    fn end(&self) {
        let mut state = locked(&self.state);
        (state.has_ended, state.waiting_for_empty) = (true, Vec::new());
        self.ring_bell();
    }

    /// Returns once the connection has ended.
    fn serve(self: &Arc<Self>, mut ring: Ring, device: &OwnedFd, sink: &Sink) {
        OWN_CORE.set(Arc::as_ptr(self));
        let command = |what, number: usize, slot: Slot| {
            slot.command(what, device, self.number).user_data(number as u64)
        };
        // It is never freed, since the read may outlast this thread.
        let rung = Box::into_raw(Box::new(0u64)).cast();
        let listen = opcode::Read::new(types::Fd(self.bell.as_raw_fd()), rung, 8).build();
        let listen = Entry128::from(listen.user_data(BELL));
        push(&mut ring, &listen);
        let (mut free, mut cooling, mut is_nudged) = (0, Vec::new(), false);
        loop {
            let mut state = locked(&self.state);
            let State { slots, answered, waiting_for_empty, has_ended: false } = &mut *state else {
                return;
            };
            for number in answered.drain(..) {
                push(&mut ring, &command(COMMIT_AND_FETCH, number, slots[number].0));
                cooling.extend((number >= WARM_SLOTS).then_some((number, slots[number].0)));
                (free, is_nudged) = (free + 1, false);
            }
            let must_nudge = free == 0 && !slots.is_empty();
            is_nudged |= must_nudge;
            while free == 0 || slots.len() < WARM_SLOTS {
                slots.push((Slot::new(), None));
                push(&mut ring, &command(REGISTER, slots.len() - 1, slots[slots.len() - 1].0));
                free += 1;
            }
            let waiting = if is_nudged { 0 } else { waiting_for_empty.len() };
            drop(state);
            if must_nudge {
                while !enter(&mut ring, false) {}
                sink.nudge(self.number);
            }
            // With a slot free, a call that brings nothing shows that the queue is empty.
            let only_looks = waiting > 0 || cooling.len() > WARM_SLOTS;
            let is_idle = ring.completion().is_empty();
            let has_entered = (is_idle || !ring.submission().is_empty())
                && enter(&mut ring, is_idle && !only_looks);
            let done = ring.completion().next();
            match done.map(|it| (it.user_data(), -it.result())) {
                None if has_entered && only_looks => {
                    let mut state = locked(&self.state);
                    let waiting = waiting.min(state.waiting_for_empty.len());
                    state.waiting_for_empty.drain(..waiting);
                    // SAFETY: they have no request, and the kernel fills them only while we enter the ring.
                    cooling.drain(..).for_each(|(_, slot)| unsafe { slot.release_memory() });
                }
                None => {}
                Some((BELL, _)) => push(&mut ring, &listen),
                Some((number, 0)) => {
                    let (number, mut state) = (number as usize, locked(&self.state));
                    // SAFETY: the kernel has just handed the slot over, and nobody can claim it yet.
                    let (header, operation) = unsafe { state.slots[number].0.read_request() };
                    state.slots[number].1 = Some(header.id);
                    drop(state);
                    free -= 1;
                    cooling.retain(|it| it.0 != number);
                    sink.take(Arrival { header, operation, place: Place(self.clone(), number) });
                }
                Some((_, libc::ENOTCONN | libc::ECONNABORTED | libc::ECANCELED)) => return,
                Some((_, error)) => {
                    tracing::error!(error, core = self.number, "the kernel refused a slot");
                    // It then goes back to the device, unless the queues are in use already.
                    free -= 1;
                    if free == 0 && sink.handler.get().is_none() {
                        return;
                    }
                }
            }
        }
    }
}

fn push(ring: &mut Ring, entry: &Entry128) {
    // SAFETY: what an entry points to is never freed.
    while unsafe { ring.submission().push(entry) }.is_err() {
        _ = ring.submit();
    }
}

/// Submits, and has the kernel deliver the requests that it has. Returns whether that has worked.
fn enter(ring: &mut Ring, waits: bool) -> bool {
    const GETEVENTS: u32 = 1;
    let count = ring.submission().len();
    // SAFETY: it passes no argument.
    let entered =
        unsafe { ring.submitter().enter::<()>(count as u32, waits.into(), GETEVENTS, None) };
    entered.is_ok_and(|submitted| submitted == count)
}
