//! The directories in which this client has lately changed a name. Others may show their old times for
//! a read lease, unless a sync has them catch up.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::{Id, Tick, stretch_for_drift};

pub(crate) struct ChangedDirectories {
    memory: Duration,
    /// Those of the `memory` from `newer_since`, and of the one before.
    newer: BTreeSet<Id>,
    older: BTreeSet<Id>,
    newer_since: Tick,
}

impl ChangedDirectories {
    pub fn new(read_lease: Duration) -> ChangedDirectories {
        let (newer, older, newer_since) = Default::default();
        ChangedDirectories { memory: stretch_for_drift(read_lease), newer, older, newer_since }
    }

    pub fn note(&mut self, now: Tick, dir: Id) {
        self.age(now);
        self.newer.insert(dir);
    }

    pub fn lately(&mut self, now: Tick) -> Vec<Id> {
        self.age(now);
        self.newer.union(&self.older).copied().collect()
    }

    fn age(&mut self, now: Tick) {
        let age = now - self.newer_since;
        if age >= self.memory {
            let newer = std::mem::take(&mut self.newer);
            self.older = if age < 2 * self.memory { newer } else { BTreeSet::new() };
            self.newer_since = now;
        }
    }
}
