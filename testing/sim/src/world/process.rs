//! Machines, the processes on them, and their clocks.

use std::fmt;
use std::future::Future;
use std::time::Duration;

use baton_protocol::{Now, Tick, Timestamp};
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Map;

use super::{Rules, Sleep, now, sleep_until, world};

const MILLION: u128 = 1_000_000;
/// The fastest clock that the protocol allows beside one that keeps true time, in millionths.
pub const DRIFT_MAX: u64 = 20_000;
const WALL_AT_START: i64 = 1_800_000_000_000_000_000;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Machine {
    /// The test itself, which no fault touches.
    Director,
    Store,
    Server(usize),
    Client(usize),
    Gateway(usize),
    Keeper(usize),
}

impl Machine {
    /// Kills whatever runs on it.
    pub fn kill(self) {
        let pids = (0..world().processes.borrow().len()).map(Pid);
        pids.filter(|pid| pid.machine() == self).for_each(Pid::kill);
    }
}

impl fmt::Debug for Machine {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Machine::Director => f.write_str("test"),
            Machine::Store => f.write_str("store"),
            Machine::Server(number) => write!(f, "m{number}"),
            Machine::Client(number) => write!(f, "c{number}"),
            Machine::Keeper(number) => write!(f, "k{number}"),
            Machine::Gateway(number) => write!(f, "g{number}"),
        }
    }
}

/// One life of one program.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pid(usize);

pub type Task<T> = Map<oneshot::Receiver<T>, fn(Result<T, oneshot::Canceled>) -> Option<T>>;

pub(super) struct Process {
    machine: Machine,
    alive: bool,
    pauses: u32,
    /// Millionths of true time.
    rate: u128,
    tick_at_start: u64,
    wall_error: i64,
}

/// When a clock that is right showed this.
pub fn true_time(wall: Timestamp) -> Duration {
    Duration::from_nanos((wall.0 - WALL_AT_START) as u64)
}

impl Pid {
    pub const DIRECTOR: Pid = Pid(0);

    /// Its clock gains `drift` millionths on true time.
    pub fn start(machine: Machine, drift: u64) -> Pid {
        let world = world();
        let (rate, tick_at_start) = (MILLION + u128::from(drift), world.dice.below(1 << 50));
        let mut processes = world.processes.borrow_mut();
        processes.push(Process {
            machine,
            alive: true,
            pauses: 0,
            rate,
            tick_at_start,
            wall_error: 0,
        });
        Pid(processes.len() - 1)
    }

    /// Another process on its machine, with the same clock.
    pub fn sibling(self) -> Pid {
        let process = self.with(|it| Process { alive: true, pauses: 0, ..*it });
        let world = world();
        let mut processes = world.processes.borrow_mut();
        processes.push(process);
        Pid(processes.len() - 1)
    }

    fn with<T>(self, look: impl FnOnce(&mut Process) -> T) -> T {
        look(&mut world().processes.borrow_mut()[self.0])
    }

    pub fn machine(self) -> Machine {
        self.with(|process| process.machine)
    }

    pub fn is_alive(self) -> bool {
        self.with(|process| process.alive)
    }

    pub fn is_paused(self) -> bool {
        self.with(|process| process.pauses > 0 && process.alive)
    }

    pub fn now(self) -> Now {
        self.with(|process| {
            let elapsed = (now().as_nanos() * process.rate / MILLION) as u64;
            let wall = match world().has_true_walls.get() {
                true => now().as_nanos() as i64,
                false => process.wall_error + elapsed as i64,
            };
            Now {
                tick: Tick(process.tick_at_start + elapsed),
                wall: Timestamp(WALL_AT_START + wall),
            }
        })
    }

    /// The true time at which its clock will show `tick`.
    pub fn when(self, tick: Tick) -> Duration {
        self.with(|process| {
            let elapsed = u128::from(tick.0.saturating_sub(process.tick_at_start));
            Duration::from_nanos((elapsed * MILLION).div_ceil(process.rate) as u64)
        })
    }

    pub fn sleep_until(self, tick: Tick) -> Sleep {
        sleep_until(self.when(tick))
    }

    pub fn set_wall_error(self, nanoseconds: i64) {
        self.with(|process| process.wall_error = nanoseconds);
    }

    /// The answer is `None` if the process dies first. Dropping it leaves the task running.
    pub fn spawn<T: 'static>(self, task: impl Future<Output = T> + 'static) -> Task<T> {
        let (done, result) = oneshot::channel();
        self.detach(async move { drop(done.send(task.await)) });
        result.map(Result::ok)
    }

    pub fn detach(self, task: impl Future<Output = ()> + 'static) {
        if self.is_alive() {
            world().executor.spawn(self, Box::pin(task));
        }
    }

    /// Whether something that it sent a moment ago sets out. If it has been killed or frozen since,
    /// that may still have been in one of its buffers.
    pub(super) async fn gets_it_out(self) -> bool {
        if (self.is_alive() && !self.is_paused()) || world().dice.chance(0.5) {
            return true;
        }
        Rules::until(|| !self.is_paused()).await;
        self.is_alive()
    }

    /// Its clock runs on, and what is sent to it waits. Pauses nest.
    pub fn pause(self) {
        crate::trace!(self.machine(), "PAUSED");
        self.with(|process| process.pauses += 1);
    }

    pub fn resume(self) {
        crate::trace!(self.machine(), "RESUMED");
        self.with(|process| process.pauses = process.pauses.saturating_sub(1));
        world().executor.thaw();
        world().rules.stir();
    }

    /// It does nothing more, not even in its destructors. What it has sent may still arrive.
    pub fn kill(self) {
        crate::trace!(self.machine(), "KILLED");
        self.with(|process| process.alive = false);
        world().executor.drop_tasks(|owner| owner == self);
        world().rules.stir();
    }

    pub(super) fn kill_all_but_the_director() {
        world().processes.borrow_mut()[1..].iter_mut().for_each(|process| process.alive = false);
    }

    pub(super) fn kill_all() {
        world().processes.borrow_mut().iter_mut().for_each(|process| process.alive = false);
        world().executor.drop_tasks(|_| true);
    }
}
