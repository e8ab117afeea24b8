//! The operator who takes snapshots of the volume and deletes them, whatever else goes on.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use fastrand::Rng;

use super::cluster::{Cluster, VOLUME};
use super::lab::{PATIENCE, output, shell, wait_for};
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

    /// Fails if a block is missing, or is left over once neither a snapshot nor a file has any bytes.
    /// Only what crashes have left may need `gc`, so that comes first.
    pub fn account_for_blocks(&self, snapshots: Vec<Snapshot>) -> Result<()> {
        let none_is_missing =
            || output(&mut self.fsck(PATIENCE, "--deep")).map(|said| eprint!("{said}"));
        self.store.age_drafts()?;
        self.baton(PATIENCE, &["gc"])?;
        none_is_missing()?;
        let in_use = self.store.blocks()?.len();
        ensure!(in_use > 0, "the check finds no block in the store, and so could miss any");
        snapshots.into_iter().for_each(|snapshot| _ = self.command_snapshot(snapshot, true));
        none_is_missing()?;

        // The files stay, since a removal could take along what a snapshot had failed to give back.
        let (patience, root) = (PATIENCE.as_secs(), self.mountpoint(0));
        shell(&format!(
            "cd '{}'
             timeout {patience} find . -type f -size +0 -exec truncate -s 0 {{}} +
             timeout {patience} sync -f .",
            root.display()
        ))?;
        wait_for("the space to come back", || self.store.blocks().is_ok_and(|it| it.is_empty()))
            .with_context(|| match self.store.blocks() {
                Ok(left) => {
                    let some = &left[..left.len().min(10)];
                    format!("{} of {in_use} blocks are left over, such as {some:?}", left.len())
                }
                Err(error) => format!("{error:#}"),
            })?;
        eprintln!("All {in_use} blocks went with the snapshots and the files' bytes.");
        none_is_missing()
    }

    /// Creates or deletes one, and says whether that succeeded.
    fn command_snapshot(&self, snapshot: Snapshot, deletes: bool) -> bool {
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
