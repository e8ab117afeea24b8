//! `baton mount --replace` under load. It excuses nothing, so the recorder of the seat carries on.

use std::time::Duration;

use anyhow::{Result, ensure};

use super::lab::wait_for;
use super::strike::{Strike, wait};
use crate::history::{Effect, History, Seat, now};
use crate::judge::was_troubled;

impl Strike<'_> {
    /// Replaces each mount twice, except one that is the first process of its container.
    pub fn replace_mounts(&self) -> Result<()> {
        let seats = (0..self.cluster.options.mounts).filter(|&it| !self.cluster.is_contained(it));
        seats.clone().chain(seats).try_for_each(|seat| {
            self.noted(Effect::Harmless, &format!("seat {seat}"), || self.replace_mount(seat))?;
            wait(Duration::from_millis(self.below(1000) as u64))
        })
    }

    /// A replacement may fail only while another fault is in force. The old process must then go on.
    fn replace_mount(&self, seat: Seat) -> Result<()> {
        let (cluster, old) = (self.cluster, "replaced-mount");
        let (name, begin) = (cluster.client_process(seat), now());
        let mut command = cluster.mount_command(seat, &cluster.client_name(seat));
        cluster.rename(&name, old);
        cluster.spawn(&name, command.arg("--replace"))?;
        let has_ended = |name| cluster.exit_status(name).is_some();
        wait_for("a replacement to take over or to fail", || has_ended(old) || has_ended(&name))?;
        if let Some(status) = cluster.exit_status(old) {
            cluster.kill(old);
            ensure!(status.success(), "the replaced {name} failed ({status}); see its log");
            cluster.note_chore("mount --replace");
            return Ok(());
        }
        let status = cluster.exit_status(&name).expect("it has ended");
        cluster.kill(&name);
        cluster.rename(old, &name);
        let faults = History::load(&[cluster.history().join("faults.jsonl")], 0)?;
        ensure!(
            status.code() == Some(1) && was_troubled(&faults, cluster.options.leases, begin, now()),
            "{name} could not be replaced ({status}); see its log"
        );
        cluster.note_chore("mount --replace that failed in another fault");
        Ok(())
    }
}
