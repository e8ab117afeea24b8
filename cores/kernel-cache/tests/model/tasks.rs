//! A scheduler that runs one task at a time, chosen by the seed, on a clock of its own.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::pin::Pin;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use baton_protocol::Tick;

pub fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

struct Task {
    future: Pin<Box<dyn Future<Output = ()>>>,
    is_in_mount: bool,
    /// It has found nothing to do since any task last got further.
    is_blocked: bool,
}

pub struct Tasks {
    dice: RefCell<fastrand::Rng>,
    tasks: RefCell<Vec<Task>>,
    now: Cell<Tick>,
    /// The earliest time for which a blocked task is waiting.
    alarm: Cell<Option<Tick>>,
    frozen_until: Cell<Tick>,
    got_further: Cell<bool>,
}

impl Tasks {
    pub fn new(seed: u64) -> Tasks {
        Tasks {
            dice: RefCell::new(fastrand::Rng::with_seed(seed)),
            tasks: RefCell::default(),
            now: Cell::new(Tick(1)),
            alarm: Cell::default(),
            frozen_until: Cell::default(),
            got_further: Cell::default(),
        }
    }

    pub fn now(&self) -> Tick {
        self.now.get()
    }

    pub fn below(&self, bound: u64) -> u64 {
        self.dice.borrow_mut().u64(..bound)
    }

    pub fn spawn(&self, future: impl Future<Output = ()> + 'static) {
        let task = Task { future: Box::pin(future), is_in_mount: false, is_blocked: false };
        self.tasks.borrow_mut().push(task);
    }

    pub fn spawn_in_mount(&self, future: impl Future<Output = ()> + 'static) {
        self.spawn(future);
        self.tasks.borrow_mut().last_mut().unwrap().is_in_mount = true;
    }

    pub fn freeze_mount(&self, span: Duration) {
        self.frozen_until.set(self.now() + span);
    }

    pub fn was_frozen_since(&self, then: Tick) -> bool {
        self.frozen_until.get() >= then
    }

    pub fn clear(&self) {
        drop(self.tasks.take());
    }

    /// Runs one task up to its next wait or, if all are blocked, moves the clock on.
    pub fn step(&self) {
        let mut tasks = self.tasks.borrow_mut();
        let is_frozen = self.now() < self.frozen_until.get();
        let can_run = |task: &Task| !(task.is_blocked || is_frozen && task.is_in_mount);
        let ready: Vec<usize> = (0..tasks.len()).filter(|it| can_run(&tasks[*it])).collect();
        if ready.is_empty() {
            let thaw = Some(self.frozen_until.get()).filter(|_| is_frozen);
            let next = self.alarm.take().into_iter().chain(thaw).min();
            self.now.set(next.expect("the sweeper always waits").max(self.now()));
            return tasks.iter_mut().for_each(|task| task.is_blocked = false);
        }
        let mut task = tasks.swap_remove(ready[self.below(ready.len() as u64) as usize]);
        drop(tasks);
        self.now.set(self.now() + Duration::from_micros(1));
        let is_done = task.future.as_mut().poll(&mut Context::from_waker(Waker::noop())).is_ready();
        let mut tasks = self.tasks.borrow_mut();
        task.is_blocked = true;
        tasks.extend((!is_done).then_some(task));
        if self.got_further.take() || is_done {
            tasks.iter_mut().for_each(|task| task.is_blocked = false);
        }
    }

    /// Lets other tasks run first. Returns false if the deadline came before the condition held.
    pub async fn until_or(&self, deadline: Option<Tick>, holds: impl Fn() -> bool) -> bool {
        let mut has_yielded = false;
        poll_fn(|_| {
            if !std::mem::replace(&mut has_yielded, true) {
                self.got_further.set(true);
                return Poll::Pending;
            }
            if holds() || deadline.is_some_and(|deadline| self.now() >= deadline) {
                return Poll::Ready(holds());
            }
            self.alarm.set(self.alarm.get().into_iter().chain(deadline).min());
            Poll::Pending
        })
        .await
    }

    pub async fn until(&self, holds: impl Fn() -> bool) {
        self.until_or(None, holds).await;
    }

    pub async fn sleep(&self, span: Duration) {
        self.until_or(Some(self.now() + span), || false).await;
    }

    /// Mostly no time at all, and one time in `odds` up to `longest`.
    pub fn while_away(&self, odds: u64, longest: Duration) -> Duration {
        let span = longest * self.below(1000) as u32 / 1000;
        if self.below(odds) == 0 { span } else { Duration::ZERO }
    }

    pub async fn dawdle(&self, odds: u64, longest: Duration) {
        self.sleep(self.while_away(odds, longest)).await;
    }
}
