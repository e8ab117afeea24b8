//! Everything outside batonfs: time, chance, processes, the network and the object store.
//!
//! A world belongs to one thread, as an asynchronous runtime does, so that the handles which the
//! client library keeps can be plain numbers, and so `Send`.

mod dice;
mod executor;
mod net;
mod process;
mod rules;
mod store;
mod trace;

use std::cell::{Cell, RefCell};
use std::future::Future;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::rc::Rc;
use std::time::Duration;

pub use dice::Dice;
pub use executor::{Sleep, sleep, sleep_until, within};
use futures::FutureExt;
pub use net::{Inlet, Net, Weather, carried};
pub use process::{DRIFT_MAX, Machine, Pid, Task, true_time};
pub use rules::{Gate, Rule, Rules, Traffic, Verdict};
pub use store::{Refusing, Room, Store, is_of_log};
pub use trace::{Counts, Trace};

pub struct World {
    pub seed: u64,
    pub dice: Dice,
    /// A random run keeps its logs as objects, whatever its seed.
    pub shuns_keepers: Cell<bool>,
    /// Every clock shows the true time of day, however its ticks drift.
    pub has_true_walls: Cell<bool>,
    /// A third of the writes are copies of blocks, as by `copy_file_range`.
    pub copies_blocks: Cell<bool>,
    pub net: Net,
    pub store: Store,
    pub rules: Rules,
    pub trace: Trace,
    executor: executor::Executor,
    processes: RefCell<Vec<process::Process>>,
}

impl World {
    /// Makes a flood of messages a failure, where it would otherwise only make the run endless.
    pub fn limit_steps(&self, steps: u64) {
        self.executor.steps_left.set(Some(steps));
    }

    /// Kills every process, ends every task but the calling one, and lifts all faults. The stored objects stay.
    pub fn end_all_but_the_caller(&self) {
        Pid::kill_all_but_the_director();
        // The destructors of the first may have spawned more.
        (0..2).for_each(|_| self.executor.drop_tasks(|_| true));
        self.net.heal();
        self.store.heal();
    }
}

thread_local! {
    static WORLD: RefCell<Option<Rc<World>>> = const { RefCell::new(None) };
}

pub fn world() -> Rc<World> {
    try_world().expect("called inside `simulate`")
}

fn try_world() -> Option<Rc<World>> {
    WORLD.with_borrow(Clone::clone)
}

/// True time, which no process can read.
pub fn now() -> Duration {
    world().executor.now()
}

/// True time, but later than every earlier moment, so that a history has no ties.
pub fn moment() -> Duration {
    world().executor.advance(Duration::from_nanos(1));
    now()
}

pub const fn ms(milliseconds: u64) -> Duration {
    Duration::from_millis(milliseconds)
}

pub const fn secs(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

pub struct Ending<T> {
    /// An error is the message of a panic, in the test or in the code under it.
    pub result: Result<T, String>,
    pub counts: Counts,
    pub trace: Vec<String>,
    pub took: Duration,
}

/// Runs `story` to its end in a new world. The same seed gives the same run, traced or not.
pub fn simulate<T: 'static>(
    seed: u64,
    traced: bool,
    story: impl Future<Output = T> + 'static,
) -> Ending<T> {
    let world = Rc::new(World {
        seed,
        dice: Dice::new(seed),
        shuns_keepers: Cell::default(),
        has_true_walls: Cell::default(),
        copies_blocks: Cell::default(),
        net: Net::default(),
        store: Store::default(),
        rules: Rules::default(),
        trace: Trace::new(traced),
        executor: executor::Executor::default(),
        processes: RefCell::default(),
    });
    WORLD.set(Some(world.clone()));
    let told = Rc::new(RefCell::new(None));
    let ending = told.clone();
    Pid::start(Machine::Director, 0)
        .detach(story.map(move |value| drop(ending.replace(Some(value)))));

    let result = catch_unwind(AssertUnwindSafe(|| {
        loop {
            world.executor.step();
            if let Some(value) = told.take() {
                return value;
            }
        }
    }));
    let (counts, trace) = world.trace.finish();
    let took = now();
    if catch_unwind(Pid::kill_all).is_err() {
        // The first panic poisoned a lock that destructors take, and it is the one to report.
        assert!(result.is_err(), "a destructor panicked");
    }
    WORLD.set(None);
    let message = |panic: Box<dyn std::any::Any + Send>| match panic.downcast::<String>() {
        Ok(text) => *text,
        Err(other) => other.downcast_ref::<&str>().unwrap_or(&"a panic").to_string(),
    };
    Ending { result: result.map_err(message), counts, trace, took }
}
