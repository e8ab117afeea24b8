//! Faults that are loads of an extreme size, starved programs, unmounts that lose writes, and the
//! loss of an object from the store.

use std::fs;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

use super::lab::{FOR_EACH_PROCESS, PATIENCE, shell, wait_for};
use super::strike::Strike;
use crate::history::{Effect, Seat};
use crate::load::tree::{RELIC, relic_dir};
use crate::load::{Extreme, PROGRAM_NAMES};

impl Strike<'_> {
    /// Asks these clients for a load, and waits until all have finished it.
    fn ask(&self, seats: &[Seat], extreme: Extreme) -> Result<()> {
        // The load is many calls, and the judge times each of them.
        self.ask_within(5 * PATIENCE, seats, extreme)
    }

    fn ask_within(&self, patience: Duration, seats: &[Seat], extreme: Extreme) -> Result<()> {
        let requests = || seats.iter().map(|&seat| Extreme::request(&self.cluster.history(), seat));
        let text = serde_json::to_vec(&extreme)?;
        requests().try_for_each(|request| fs::write(request, &text))?;
        let deadline = Instant::now() + patience;
        while requests().any(|request| request.exists()) {
            ensure!(Instant::now() < deadline, "{extreme:?} did not finish in {patience:?}");
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(())
    }

    fn impose(&self, seats: &[Seat], extreme: Extreme) -> Result<()> {
        self.noted(Effect::Harmless, &format!("seats {seats:?}"), || self.ask(seats, extreme))
    }

    /// A library makes extents far faster than a mount does, so it is asked if there is one.
    pub fn fragment_a_file(&self) -> Result<()> {
        let options = self.cluster.options;
        let seat = if options.libraries > 0 { options.mounts } else { 0 };
        self.impose(&[seat], Extreme::Fragments(options.extents))
    }

    pub fn rename_from_very_deep(&self) -> Result<()> {
        self.impose(&[0], Extreme::DeepRename)
    }

    pub fn append_in_bursts(&self) -> Result<()> {
        self.impose(&[0, 1], Extreme::Bursts)
    }

    /// The calls of seat 0 that have nothing to do with the dead mount must not wait with the rest.
    pub fn wait_for_a_dead_mount(&self) -> Result<()> {
        self.ask(&[1], Extreme::Hoard)?;
        std::thread::scope(|threads| {
            let killer = threads.spawn({
                let (cluster, seed) = (self.cluster, self.below(usize::MAX) as u64);
                move || Strike::new(cluster, "wait-for-dead-mount", seed).kill_client(1, "")
            });
            std::thread::sleep(Duration::from_millis(100));
            self.ask(&[0], Extreme::ClaimHoard).and(killer.join().expect("faults do not panic"))
        })
    }

    /// Gives the real programs only the idle time of one core, and keeps that core busy. Nobody may
    /// wait for them.
    pub fn starve_programs(&self) -> Result<()> {
        let allowed = sched_getaffinity(None)?;
        let cores: Vec<_> = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).collect();
        let (core, mut busy) = (cores[self.below(cores.len())], CpuSet::new());
        busy.set(core);
        // The second field of `stat` is a process's name, and the 41st its policy, which children inherit.
        let programs = format!("$2 ~ /^.({}).$/", PROGRAM_NAMES.join("|"));
        let starved = format!("$41 == {}", libc::SCHED_IDLE);
        let schedule = |whom: &str, policy: &str, cores: &[usize]| {
            let cores: Vec<_> = cores.iter().map(usize::to_string).collect();
            shell(&format!(
                "{FOR_EACH_PROCESS}
                 for pid in $(cat $(for_each_process 'echo /proc/$pid/stat') | awk '{whom} {{ print $1 }}'); do
                   taskset -apc {} $pid && chrt --{policy} -ap 0 $pid || true
                 done",
                cores.join(",")
            ))
        };
        self.noted(Effect::Harmless, &format!("on core {core}"), || {
            let deadline = Instant::now() + self.past_takeover();
            std::thread::scope(|threads| {
                for _ in 0..8 {
                    threads.spawn(|| {
                        sched_setaffinity(None, &busy).expect("the core is allowed");
                        while Instant::now() < deadline {}
                    });
                }
                while Instant::now() < deadline {
                    schedule(&programs, "idle", &[core])?;
                    std::thread::sleep(Duration::from_millis(500));
                }
                schedule(&starved, "other", &cores).map(drop)
            })
        })
    }

    /// Has a client fill the store, and expects the removal of a large file to let a client write again.
    pub fn make_room(&self) -> Result<()> {
        self.noted(Effect::ReserveOnly, "store", || {
            // batonfs keeps back 1 GiB at most, and a client is to fill the rest.
            self.cluster.store.leave(1024 + 256)?;
            self.ask(&[0], Extreme::Ballast)?;
            std::thread::sleep(self.past_takeover());
            let made = self.ask_within(PATIENCE / 2, &[0], Extreme::Jettison);
            self.cluster.store.fill(false).and(made)
        })
    }

    /// The unmount comes before the mount's programs have had time to write again what it has lost.
    pub fn unmount_expired(&self) -> Result<()> {
        let seat = self.a_mount();
        self.pause_client(seat, self.past_write_lease())?;
        self.unmount(seat)
    }

    /// The mount has writes that it cannot store, and must name them as it ends.
    pub fn unmount_when_full(&self) -> Result<()> {
        let (cluster, seat) = (self.cluster, self.a_mount());
        self.noted(Effect::StoreFull, "store", || {
            cluster.store.fill(true)?;
            std::thread::sleep(self.around_read_lease());
            self.noted(Effect::Killed(seat), &format!("seat {seat}"), || {
                cluster.unmount(seat, true)
            })?;
            cluster.store.fill(false)
        })?;
        cluster.record("load", seat)
    }

    /// Removes or damages the object of a directory, makes the servers read it and collect garbage,
    /// and then puts it back, as a store that recovers it would.
    pub fn spoil_relic(&self, damage: bool) -> Result<()> {
        let cluster = self.cluster;
        let (dir, mut pages) = (format!("/{}", relic_dir()), Vec::new());
        // Moving the directory drops its page from the old owner's cache.
        let pass_around = || {
            for server in &cluster.servers {
                let _ =
                    cluster.baton(Duration::from_secs(3), &["move", &dir, "--to", &server.name]);
            }
        };
        wait_for("the relic's page to be written", || {
            pages = cluster.store.pages_with(&RELIC[dir.len()..]).unwrap_or_default();
            !pages.is_empty()
        })?;
        let seats: Vec<_> = (0..cluster.seats.len() as Seat).collect();
        cluster.store_switched.fetch_add(1, Ordering::Relaxed);
        self.noted(Effect::RelicLost, &dir, || {
            let sound = pages.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
            for (page, bytes) in pages.iter().zip(&sound) {
                let mut bytes = bytes.clone();
                let middle = bytes.len() / 2;
                bytes[middle] ^= 0xff;
                if damage { fs::write(page, bytes) } else { fs::remove_file(page) }?;
            }
            pass_around();
            self.ask(&seats, Extreme::WatchRelic(2))?;
            let _ = cluster.baton(Duration::from_secs(30), &["gc"]);
            self.ask(&seats, Extreme::WatchRelic(2))?;
            for (page, bytes) in pages.iter().zip(&sound) {
                fs::write(page, bytes)?;
                fs::File::open(page)?.sync_all()?;
            }
            Ok(())
        })?;
        cluster.store_switched.fetch_add(1, Ordering::Relaxed);
        self.ask(&seats, Extreme::WatchRelic(6))
    }
}
