//! The operator who takes snapshots of the volume and deletes them, whatever else goes on.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use fastrand::Rng;

use super::cluster::{Cluster, VOLUME};
use crate::history::{Line, Snapshot, SnapshotCommand, now};

/// Beyond so many, one is deleted for each that is taken.
const KEPT: usize = 5;
/// One in so many is left for the audit.
const LASTING: Snapshot = 16;

impl Cluster<'_> {
    /// Gives those that may be left.
    pub fn keep_taking_snapshots(&self, calm: &AtomicBool, mut rng: Rng) -> Vec<Snapshot> {
        let (mut passing, mut lasting) = (Vec::new(), Vec::new());
        for snapshot in (1..).take_while(|_| !calm.load(Ordering::Relaxed)) {
            self.command_snapshot(snapshot, false);
            if snapshot % LASTING == 1 { &mut lasting } else { &mut passing }.push(snapshot);
            std::thread::sleep(Duration::from_millis(rng.u64(..3000)));
            if passing.len() > KEPT {
                let doomed = passing.swap_remove(rng.usize(..passing.len()));
                lasting.extend((!self.command_snapshot(doomed, true)).then_some(doomed));
            }
        }
        [passing, lasting].concat()
    }

    /// Creates or deletes one, and says whether that succeeded.
    pub fn command_snapshot(&self, snapshot: Snapshot, deletes: bool) -> bool {
        let (verb, begin) = (if deletes { "delete" } else { "create" }, now());
        let words = ["snapshot", verb, &format!("{VOLUME}@{snapshot}")];
        let error = self.baton(Duration::from_secs(30), &words).err();
        let error = error.map(|error| error.to_string().lines().last().unwrap_or_default().into());
        let is_done = error.is_none();
        let command = SnapshotCommand { snapshot, deletes, begin, end: now(), error };
        self.notes.write(&Line::Snapshot(command));
        if is_done {
            self.notes.write(&Line::Chore { what: format!("snapshot {verb}") });
        }
        is_done
    }
}
