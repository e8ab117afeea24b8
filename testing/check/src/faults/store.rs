//! The store under the cluster, and what can go wrong with it.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};

use super::disk::Ext4;
use super::lab::{HUB, output, shell, wait_for};

pub const OSDS: [&str; 4] = ["osd.0", "osd.1", "osd.2", "osd.3"];
pub const MONITOR: &str = "mon.a";

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Kind {
    /// On an ext4 of its own, which can be filled, frozen, and made to forget what was not synced
    Directory,
    /// Three replicas on four daemons
    Rados,
}

pub struct Store {
    pub kind: Kind,
    data_apart: bool,
    dir: PathBuf,
}

impl Store {
    pub fn start(kind: Kind, data_apart: bool, dir: PathBuf) -> Result<Store> {
        std::fs::create_dir_all(&dir)?;
        let store = Store { kind, data_apart, dir };
        match kind {
            Kind::Directory => Ext4(&store.dir).make("8G")?,
            Kind::Rados => {
                store.ceph_local(&["up", &OSDS.len().to_string()])?;
                store.ceph_local(&["pool", "baton"])?;
                if data_apart {
                    store.ceph_local(&["pool", "baton-data"])?;
                }
            }
        }
        Ok(store)
    }

    pub fn url(&self) -> String {
        let url = match self.kind {
            Kind::Directory => self.dir.join("ext4/store").display().to_string(),
            Kind::Rados => "rados://baton".into(),
        };
        if self.data_apart { format!("{url},data={url}-data") } else { url }
    }

    pub fn ceph_conf(&self) -> PathBuf {
        self.dir.join("ceph.conf")
    }

    fn run(&self, script: &str) -> Result<()> {
        let dir = self.dir.display();
        shell(&format!("cd '{dir}'\nexport CEPH_CONF='{dir}/ceph.conf'\n{script}")).map(drop)
    }

    fn ceph_local(&self, words: &[&str]) -> Result<()> {
        let script = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scripts/ceph-local");
        let mut command = Command::new(script);
        output(command.env("CEPH_ADDRESS", HUB).arg(words[0]).arg(&self.dir).args(&words[1..]))
            .map(drop)
    }

    /// A daemon is `osd.N` or `mon.a`.
    pub fn signal(&self, daemon: &str, signal: Signal) -> Result<()> {
        let pid = std::fs::read_to_string(self.dir.join(format!("run/{daemon}.pid")))?;
        Ok(kill_process(Pid::from_raw(pid.trim().parse()?).context("a bad pid file")?, signal)?)
    }

    pub fn start_daemon(&self, daemon: &str) -> Result<()> {
        // Its predecessor holds its locks until it has finished dying.
        let start = || self.ceph_local(&["start", daemon]);
        wait_for("a store daemon to start", || start().is_ok())
    }

    /// Gives a dead daemon a new, empty disk.
    pub fn wipe(&self, osd: &str) -> Result<()> {
        self.run(&format!(
            "uuid=$(cat {osd}/fsid); rm -rf {osd}; mkdir {osd}
             ceph-osd -i {} --mkfs --osd-uuid $uuid >>log/{osd}.out 2>&1",
            osd.trim_start_matches("osd.")
        ))
    }

    /// The numbers of a shard's log records, each in an object of its own or in a run.
    pub fn log(&self, shard: u64) -> Result<BTreeSet<u64>> {
        let names = shell(&match self.kind {
            Kind::Directory => {
                format!("cd '{}/ext4/store'; find log run -type f || true", self.dir.display())
            }
            // Records are keys of objects. One that has gone since the listing was trimmed; any
            // other failure must not pass for that.
            Kind::Rados => format!(
                r#"rados() {{ timeout 30 rados -c '{}' -p baton "$@"; }}
                 objects=$(rados ls)
                 for object in $(echo "$objects" | cut -f 1 | grep '^log/{shard}/'); do
                   keys=$(rados --object-locator log/{shard} listomapkeys $object 2>&1) ||
                     echo "$keys" | grep -q 'No such file'
                   echo "$keys" | grep -v 'No such file' || true
                 done
                 echo "$objects" | cut -f 1 | grep ^run/ || true"#,
                self.ceph_conf().display()
            ),
        })?;
        let folder = format!("log/{shard}/");
        let number = |name: &str| {
            u64::from_str_radix(name.strip_prefix(&folder)?.trim_end_matches('+'), 16).ok()
        };
        let runs = format!("run/{shard}/");
        let run = |name: &str| {
            let mut parts = name.strip_prefix(&runs)?.split('.');
            let mut bound = || u64::from_str_radix(parts.next()?, 16).ok();
            Some(bound()?..bound()?)
        };
        let in_runs = names.split_whitespace().filter_map(run).flatten();
        Ok(names.split_whitespace().filter_map(number).chain(in_runs).collect())
    }

    /// The blocks of file data, as the store itself lists them. Any object under `data/` counts, but
    /// for the three kinds that docs/format.md says are something else.
    pub fn blocks(&self) -> Result<Vec<String>> {
        let apart = if self.data_apart { "-data" } else { "" };
        let names = shell(&match self.kind {
            Kind::Directory => format!(
                "cd '{}/ext4/store{apart}'; find data -ignore_readdir_race -type f",
                self.dir.display()
            ),
            Kind::Rados => {
                format!("timeout 60 rados -c '{}' -p baton{apart} ls", self.ceph_conf().display())
            }
        })?;
        let is_block = |name: &&str| {
            let last = name.rsplit('/').next().unwrap_or_default();
            name.starts_with("data/")
                && !["owner", "anchor.", "tally"].iter().any(|other| last.starts_with(other))
        };
        Ok(names.lines().filter(is_block).map(String::from).collect())
    }

    /// The directory store keeps the draft of a dead writer for ten minutes. This lets them pass.
    pub fn age_drafts(&self) -> Result<()> {
        match self.kind {
            Kind::Directory => self.run(
                "find ext4/store*/data -ignore_readdir_race -name '_draft-*' -exec touch -cd '-1 hour' {} +",
            ),
            Kind::Rados => Ok(()),
        }
    }

    /// The files of the directory store that hold directory pages with this text in them.
    pub fn pages_with(&self, text: &str) -> Result<Vec<PathBuf>> {
        let folder = self.dir.join("ext4/store/dir");
        let paths = shell(&format!("grep -rlsF '{text}' '{}' || true", folder.display()))?;
        Ok(paths.lines().map(PathBuf::from).collect())
    }

    /// Waits until every daemon is in again and writes go through.
    pub fn settle(&self) -> Result<()> {
        if self.kind == Kind::Rados {
            self.run(&format!(
                "timeout 120 sh -c 'until ceph osd stat | grep -q \" {} up\"; do sleep 0.2; done'
                 timeout 120 rados -p baton -N probe bench 1 write -b 4096 -t 64",
                OSDS.len()
            ))?;
        }
        Ok(())
    }

    /// While stalled, no write finishes.
    pub fn stall(&self, stalled: bool) -> Result<()> {
        match self.kind {
            Kind::Directory => Ext4(&self.dir).freeze(stalled),
            Kind::Rados => {
                let signal = if stalled { Signal::STOP } else { Signal::CONT };
                OSDS.iter().try_for_each(|osd| self.signal(osd, signal))
            }
        }
    }

    pub fn fill(&self, full: bool) -> Result<()> {
        self.run(match (self.kind, full) {
            // The first ask fails, and keeps all that it could get.
            (Kind::Directory, true) => "fallocate -l 8G ext4/ballast || true",
            (Kind::Directory, false) => "rm ext4/ballast",
            // A daemon goes by the highest of the three, and takes a moment to act on it.
            (Kind::Rados, true) => {
                "for level in nearfull backfillfull full; do ceph osd set-$level-ratio 0.000001; done
                 timeout 60 sh -c 'until ceph osd dump | grep -q \"[ ,]full[ ,]\"; do sleep 0.2; done'"
            }
            (Kind::Rados, false) => {
                "for level in nearfull backfillfull full; do ceph osd set-$level-ratio 0.95; done
                 timeout 60 sh -c 'while ceph osd dump | grep -q \"[ ,]full[ ,]\"; do sleep 0.2; done'"
            }
        })
    }

    /// While it refuses, the directory store can be read, and every write fails for want of a right.
    pub fn refuse(&self, refusing: bool) -> Result<()> {
        // Files vanish under the first pass, and the second finds those that were made behind it.
        let pass = format!("chattr -Rf {}i ext4/store* || true", if refusing { '+' } else { '-' });
        self.run(&format!("{pass}\n{pass}"))
    }

    /// Takes all of the directory store's room but this much. `fill(false)` gives it back.
    pub fn leave(&self, mebibytes: u64) -> Result<()> {
        self.run(&format!(
            "fallocate -l $(($(df -m --output=avail ext4 | tail -n 1) - {mebibytes}))M ext4/ballast"
        ))
    }

    /// From this instant nothing more reaches the disk, not even the journal's open transaction.
    pub fn cut_power(&self) -> Result<()> {
        match self.kind {
            Kind::Directory => Ext4(&self.dir).cut_power(),
            Kind::Rados => OSDS
                .iter()
                .chain([&MONITOR])
                .try_for_each(|daemon| self.signal(daemon, Signal::KILL)),
        }
    }

    pub fn restore_power(&self) -> Result<()> {
        match self.kind {
            Kind::Directory => Ext4(&self.dir).restore_power(),
            Kind::Rados => {
                [MONITOR].iter().chain(&OSDS).try_for_each(|daemon| self.start_daemon(daemon))?;
                self.settle()
            }
        }
    }

    /// Stops it, and gives its space back.
    pub fn remove(&self) -> Result<()> {
        match self.kind {
            Kind::Directory => Ext4(&self.dir).remove(),
            Kind::Rados => self.ceph_local(&["down"]).and_then(|()| self.run("rm -rf osd.* mon.a")),
        }
    }
}
