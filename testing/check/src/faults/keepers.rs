//! Keepers, each with a disk of its own, and their faults. A living shard carries on without them,
//! so they cost a detour and excuse no more.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use serde_json::Value;

use super::cluster::{Cluster, FIRST_PORT};
use super::disk::Ext4;
use super::lab::{Host, PATIENCE, shell, wait_for};
use super::strike::{Reach, Strike, Way, wait};
use crate::history::Effect;

impl Cluster<'_> {
    fn keepers_folder(&self, keeper: &Host) -> PathBuf {
        self.dir.join("keepers").join(&keeper.name)
    }

    /// Does the same to the disk of each.
    pub fn on_disks<'h>(
        &self,
        keepers: impl IntoIterator<Item = &'h Host>,
        change: impl Fn(&Ext4) -> Result<()>,
    ) -> Result<()> {
        keepers.into_iter().try_for_each(|keeper| change(&Ext4(&self.keepers_folder(keeper))))
    }

    /// Runs a script in the folder that holds the keeper's own, which is `kept`.
    fn beside_ring(&self, keeper: &Host, script: &str) -> Result<()> {
        shell(&format!("cd '{}/ext4'\n{script}", self.keepers_folder(keeper).display())).map(drop)
    }

    /// Starts them for the first time, and gives them to the file system.
    pub fn add_keepers(&self) -> Result<()> {
        if self.keepers.is_empty() {
            return Ok(());
        }
        self.on_disks(&self.keepers, |disk| disk.make("512M"))?;
        self.keepers.iter().try_for_each(|keeper| self.issue(keeper, "keeper"))?;
        self.start_keepers()?;
        let url = self.store.url();
        let listed = self.keepers.iter().map(|it| format!("{}={}", it.name, address(it)));
        let listed = Vec::from_iter(listed);
        let mut words = vec!["keepers", "add", &url];
        words.extend(listed.iter().map(String::as_str));
        wait_for("the keepers to be added", || self.baton(PATIENCE, &words).is_ok())
    }

    fn start_keeper(&self, keeper: &Host) -> Result<()> {
        let mut command = self.on(keeper);
        command.arg(self.options.baton()).args(["keeper", "--listen", &address(keeper)]);
        command.args(["--name", &keeper.name, "--machine", &keeper.name]);
        command.arg("--credential").arg(self.credential(keeper));
        self.spawn(
            &keeper.name,
            command.arg("--dir").arg(self.keepers_folder(keeper).join("ext4/kept")),
        )
    }

    pub fn start_keepers(&self) -> Result<()> {
        self.keepers.iter().try_for_each(|keeper| self.start_keeper(keeper))
    }

    /// The manual has an operator wait for this before the next keeper is restarted.
    pub fn await_keepers(&self) -> Result<()> {
        let has_caught_up = |report: &&Value| {
            let contents = &report["status"]["contents"];
            !contents["file_system"].is_null() && contents["subjects_behind"] == 0
        };
        wait_for("every keeper to catch up", || {
            let status = self.status().unwrap_or_default();
            let reports = status["keepers"].as_array().into_iter().flatten();
            reports.filter(has_caught_up).count() == self.keepers.len()
        })
    }
}

fn address(keeper: &Host) -> String {
    format!("{}:{FIRST_PORT}", keeper.address)
}

impl<'a> Strike<'a> {
    pub fn a_keeper(&self) -> Vec<&'a Host> {
        vec![&self.cluster.keepers[self.below(self.cluster.keepers.len())]]
    }

    pub fn every_keeper(&self) -> Vec<&'a Host> {
        self.cluster.keepers.iter().collect()
    }

    fn lose_keepers(&self, victims: &[&Host], story: impl FnOnce() -> Result<()>) -> Result<()> {
        self.noted(Effect::Detour, &Host::names(victims).join(" "), story)?;
        self.cluster.await_keepers()
    }

    /// Their disks keep only what was synced. The script then sees to each one's folder.
    pub fn cut_keepers_power(&self, victims: &[&Host], script: &str) -> Result<()> {
        let (cluster, all) = (self.cluster, || victims.iter().copied());
        self.lose_keepers(victims, || {
            cluster.on_disks(all(), |disk| disk.cut_power())?;
            all().for_each(|victim| cluster.kill(&victim.name));
            cluster.on_disks(all(), |disk| disk.restore_power())?;
            all().try_for_each(|victim| cluster.beside_ring(victim, script))?;
            wait(self.past_takeover())?;
            all().try_for_each(|victim| cluster.start_keeper(victim))
        })
    }

    pub fn age_keepers_disk(&self) -> Result<()> {
        let victims = self.a_keeper();
        self.cluster.beside_ring(victims[0], "cp -a kept old; sync -f old")?;
        wait(Duration::from_secs(3))?;
        self.cut_keepers_power(&victims, "rm -r kept; mv old kept")
    }

    pub fn stall_keepers_disk(&self) -> Result<()> {
        let victims = self.a_keeper();
        self.lose_keepers(&victims, || {
            self.cluster.on_disks([victims[0]], |disk| disk.freeze(true))?;
            wait(self.past_takeover())?;
            self.cluster.on_disks([victims[0]], |disk| disk.freeze(false))
        })
    }

    pub fn pause_keepers(&self, victims: &[&Host]) -> Result<()> {
        self.lose_keepers(victims, || self.pause(&Host::names(victims), self.past_takeover()))
    }

    pub fn cut_keeper(&self, way: Way) -> Result<()> {
        let victims = self.a_keeper();
        self.lose_keepers(&victims, || self.cut_off(&victims, Reach::All, way))
    }
}
