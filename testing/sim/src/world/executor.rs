//! Tasks and timers on one thread, in virtual time.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::Future;
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, Wake, Waker};
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::{Pid, world};

/// More steps than this without the clock moving is a busy loop.
const STEPS_AT_ONCE_MAX: u64 = 3_000_000;

type Ready = Arc<Mutex<Vec<u64>>>;
type TimerKey = (Duration, u64);

struct Task {
    owner: Pid,
    future: Pin<Box<dyn Future<Output = ()>>>,
    waker: Waker,
}

struct TaskWaker {
    task: u64,
    ready: Ready,
}

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.wake_by_ref();
    }

    fn wake_by_ref(self: &Arc<Self>) {
        self.ready.lock().expect("one thread").push(self.task);
    }
}

#[derive(Default)]
pub(super) struct Executor {
    now: Cell<Duration>,
    serial: Cell<u64>,
    steps_at_once: Cell<u64>,
    pub steps_left: Cell<Option<u64>>,
    tasks: RefCell<FxHashMap<u64, Task>>,
    ready: Ready,
    /// Woken while their process was paused.
    frozen: RefCell<Vec<u64>>,
    timers: RefCell<BTreeMap<TimerKey, Waker>>,
}

impl Executor {
    pub fn now(&self) -> Duration {
        self.now.get()
    }

    pub fn advance(&self, by: Duration) {
        self.now.set(self.now.get() + by);
    }

    fn next_serial(&self) -> u64 {
        self.serial.replace(self.serial.get() + 1)
    }

    pub fn spawn(&self, owner: Pid, future: Pin<Box<dyn Future<Output = ()>>>) {
        let task = self.next_serial();
        let waker = Waker::from(Arc::new(TaskWaker { task, ready: self.ready.clone() }));
        waker.wake_by_ref();
        self.tasks.borrow_mut().insert(task, Task { owner, future, waker });
    }

    pub fn thaw(&self) {
        self.ready.lock().expect("one thread").append(&mut self.frozen.borrow_mut());
    }

    /// Tasks are dropped outside the borrow, since a destructor may spawn another.
    pub fn drop_tasks(&self, of: impl Fn(Pid) -> bool) {
        let doomed: BTreeMap<u64, Task> =
            self.tasks.borrow_mut().extract_if(|_, task| of(task.owner)).collect();
        drop(doomed);
    }

    /// Polls one ready task, chosen at random as threads would, or else fires the next timer.
    pub fn step(&self) {
        let steps = self.steps_at_once.replace(self.steps_at_once.get() + 1);
        assert!(steps < STEPS_AT_ONCE_MAX, "something spins without waiting");
        let left =
            self.steps_left.replace(self.steps_left.get().map(|left| left.saturating_sub(1)));
        assert!(left != Some(0), "the run is out of steps: something floods");
        let chosen = {
            let mut ready = self.ready.lock().expect("one thread");
            let len = ready.len() as u64;
            (len > 0).then(|| ready.swap_remove(world().dice.below(len) as usize))
        };
        match chosen {
            Some(task) => self.poll(task),
            None => self.fire(),
        }
    }

    fn poll(&self, id: u64) {
        let Some(mut task) = self.tasks.borrow_mut().remove(&id) else { return };
        if task.owner.is_paused() {
            self.frozen.borrow_mut().push(id);
        } else if !task.owner.is_alive()
            || task.future.as_mut().poll(&mut Context::from_waker(&task.waker)).is_ready()
            || !task.owner.is_alive()
        {
            return;
        }
        self.tasks.borrow_mut().insert(id, task);
    }

    fn fire(&self) {
        let next = self.timers.borrow_mut().pop_first();
        let ((at, _), timer) = next.expect("every task waits, and nothing will wake any");
        if at > self.now.get() {
            self.now.set(at);
            self.steps_at_once.set(0);
        }
        timer.wake();
    }
}

/// Ready at a point of true time.
pub struct Sleep {
    until: Duration,
    timer: Option<TimerKey>,
}

pub fn sleep_until(until: Duration) -> Sleep {
    Sleep { until, timer: None }
}

pub fn sleep(duration: Duration) -> Sleep {
    sleep_until(super::now() + duration)
}

impl Future for Sleep {
    type Output = ();

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let executor = &world().executor;
        if executor.now() >= self.until {
            return Poll::Ready(());
        }
        let until = self.until;
        let key = *self.timer.get_or_insert_with(|| (until, executor.next_serial()));
        executor.timers.borrow_mut().insert(key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        if let Some((key, world)) = self.timer.zip(super::try_world()) {
            world.executor.timers.borrow_mut().remove(&key);
        }
    }
}

/// `None` if the future is not ready in time.
pub async fn within<T>(limit: Duration, future: impl Future<Output = T>) -> Option<T> {
    let (mut future, mut timer) = (std::pin::pin!(future), sleep(limit));
    std::future::poll_fn(|context| match future.as_mut().poll(context) {
        Poll::Ready(value) => Poll::Ready(Some(value)),
        Poll::Pending => Pin::new(&mut timer).poll(context).map(|()| None),
    })
    .await
}
