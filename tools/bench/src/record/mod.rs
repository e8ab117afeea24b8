//! What a run finds out, in a form that adds up across clients, processes and machines.

mod histogram;
mod ledger;
mod tasks;

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

pub use histogram::Histogram;
pub use ledger::{Ledger, Subject};
pub use tasks::{Call, TaskTrace, tasks_as_csv};

const EXAMPLES_MAX: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    /// Checked, but not timed.
    WarmUp,
    /// Without moves or faults, to compare with.
    Calm,
    Measured,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Count {
    /// Tasks or operations, whichever the scenario is made of.
    Done,
    Unfinished,
    Calls,
    Changes,
    Ailing,
    Audited,
    FailedMoves,
    Faults,
    ServerRequests,
    ServerMessages,
    ServerCpuMicros,
    ClientCpuMicros,
    GatewayCpuMicros,
    StoreCpuMicros,
    StoreReadBytes,
    StoreWrites,
    PagesLoaded,
    /// Files that an earlier fill had made.
    Found,
    /// Processes that use the store, and do not tell us how much. Mounts that open it are such.
    UncountedStoreUsers,
    /// These two are readings at the end of a phase, not sums over it.
    ServerResidentBytes,
    Subtrees,
    /// Of the one server that had the most.
    BusiestServerRequests,
    /// From the kernel to the mounts of batonfs.
    FuseRequests,
    /// Of the one thread that had the most, among the servers on this machine.
    BusiestThreadMicros,
    /// While one strike of `faults` lasted.
    Takeovers {
        strike: u32,
    },
    /// Those of `ServerRequests` that were counted in one second of the run.
    RequestsAt {
        second: u64,
    },
    /// From the start of the warm-up to the end of the audit. A shard that goes home counts too.
    AllTakeovers,
    /// To a shard, with those that replace a broken one.
    Links,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Timing {
    /// The scenario's own figure, which is also plotted.
    Wait,
    /// Parts of a task's wait.
    Lateness,
    Software,
    Scene,
    Textures,
    Output,
    /// Parts of that: one call of each kind.
    Create,
    LogLine,
    Rename,
    Fsync,
    /// Of these, only the calls that no cache answered.
    Lookup,
    Read,
    Publish,
    /// A client that has nothing to do with the trouble.
    Bystander,
    /// From asking for a move until it is done.
    Move,
    /// How long a moving subtree was unserved.
    Pause,
    /// From the start of the run until a fixed amount of work was done.
    Finish,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Mark {
    Move,
    Fault,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Record {
    counts: BTreeMap<(Phase, Count), u64>,
    timings: BTreeMap<(Phase, Timing), Histogram>,
    /// [`Timing::Wait`], by the start of a slice of time.
    pub timeline: BTreeMap<Duration, Histogram>,
    pub marks: Vec<(Duration, Mark)>,
    pub ledger: Ledger,
    /// Those that healthy clients finished.
    pub tasks: Vec<TaskTrace>,
    pub wrong_answers: u64,
    pub examples: Vec<String>,
}

impl Record {
    pub fn count(&mut self, phase: Phase, count: Count, more: u64) {
        *self.counts.entry((phase, count)).or_default() += more;
    }

    pub fn time(&mut self, phase: Phase, timing: Timing, duration: Duration) {
        self.timings.entry((phase, timing)).or_default().add(duration);
    }

    pub fn wrong(&mut self, what: String) {
        self.wrong_answers += 1;
        if self.examples.len() < EXAMPLES_MAX {
            self.examples.push(what);
        }
    }

    pub fn merge(&mut self, other: Record) {
        for ((phase, count), more) in other.counts {
            self.count(phase, count, more);
        }
        for (timing, histogram) in other.timings {
            self.timings.entry(timing).or_default().merge(&histogram);
        }
        for (slice, histogram) in other.timeline {
            self.timeline.entry(slice).or_default().merge(&histogram);
        }
        self.marks.extend(other.marks);
        self.tasks.extend(other.tasks);
        self.ledger.merge(other.ledger);
        self.wrong_answers += other.wrong_answers;
        self.examples.extend(other.examples);
        self.examples.truncate(EXAMPLES_MAX);
    }

    /// `None` if nobody could count it.
    pub fn counted(&self, phase: Phase, count: Count) -> Option<u64> {
        self.counts.get(&(phase, count)).copied()
    }

    /// NaN if nobody could count it.
    pub fn measured(&self, count: Count) -> f64 {
        self.counted(Phase::Measured, count).map_or(f64::NAN, |sum| sum as f64)
    }

    /// Over all phases.
    pub fn total(&self, count: Count) -> u64 {
        self.counts.iter().filter(|((_, which), _)| *which == count).map(|(_, sum)| sum).sum()
    }

    pub fn timed(&self, phase: Phase, timing: Timing) -> Histogram {
        self.timings.get(&(phase, timing)).cloned().unwrap_or_default()
    }
}
