//! Every fault, as a short story: note it, cause it, wait, mend it.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::cluster::{Cluster, FIRST_PORT, RESTING_SHOT};
use super::lab::{Host, PATIENCE, Partition, output, shell, wait_for};
use super::store::OSDS;
use crate::history::{Effect, Line, Seat, WITH_THE_REST, now};
use crate::load::tree::SHOTS;

#[derive(Clone, Copy, PartialEq)]
pub enum Way {
    In,
    Out,
    Both,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Reach {
    Servers,
    Store,
    Keepers,
    All,
}

/// One fault being caused.
pub struct Strike<'a> {
    pub cluster: &'a Cluster<'a>,
    kind: &'static str,
    rng: std::cell::RefCell<Rng>,
}

impl<'a> Strike<'a> {
    pub fn new(cluster: &'a Cluster<'a>, kind: &'static str, seed: u64) -> Self {
        Strike { cluster, kind, rng: Rng::with_seed(seed).into() }
    }

    pub fn below(&self, limit: usize) -> usize {
        self.rng.borrow_mut().usize(..limit)
    }

    fn up_to(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.borrow_mut().f64())
    }

    pub fn around_read_lease(&self) -> Duration {
        self.up_to(2 * self.cluster.options.leases.read_lease)
    }

    /// Long enough that a cluster which only waited for the fault to end would break its bound.
    pub fn past_takeover(&self) -> Duration {
        self.cluster.options.leases.read_lease + Duration::from_secs(4) + self.around_read_lease()
    }

    pub fn past_write_lease(&self) -> Duration {
        self.cluster.options.leases.write_lease + self.past_takeover()
    }

    pub fn everyone(&self) -> usize {
        self.cluster.servers.len()
    }

    pub fn minority(&self) -> usize {
        (self.everyone() - 1) / 2
    }

    pub fn a_mount(&self) -> Seat {
        self.below(self.cluster.options.mounts.into()) as Seat
    }

    pub fn a_library(&self) -> Seat {
        self.cluster.options.mounts + self.below(self.cluster.options.libraries.into()) as Seat
    }

    pub fn an_osd(&self) -> &'static str {
        OSDS[self.below(OSDS.len())]
    }

    fn a_seat(&self) -> (Seat, &'a Host) {
        let seat = self.below(self.cluster.seats.len());
        (seat as Seat, &self.cluster.seats[seat])
    }

    /// The first of them serves the root or a busy shot.
    fn victims(&self, count: usize) -> Vec<&'a Host> {
        let mut servers: Vec<_> = self.cluster.servers.iter().collect();
        self.rng.borrow_mut().shuffle(&mut servers);
        let shot = SHOTS.get(self.below(SHOTS.len() + 1)).unwrap_or(&"");
        if let Some(owner) = self.cluster.owner(&format!("/{shot}")) {
            servers.sort_by_key(|&server| *server != self.cluster.servers[owner]);
        }
        servers.truncate(count);
        servers
    }

    /// Runs the story between the two notes that put it in the history.
    pub fn noted(
        &self,
        effect: Effect,
        whom: &str,
        story: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        static NUMBER: AtomicU32 = AtomicU32::new(1);
        let label = format!("{whom} [{}]", NUMBER.fetch_add(1, Ordering::Relaxed));
        eprintln!("  {}: {label}", self.kind);
        self.noted_as(label, effect, story)
    }

    fn noted_as(
        &self,
        label: String,
        effect: Effect,
        story: impl FnOnce() -> Result<()>,
    ) -> Result<()> {
        let (notes, kind) = (&self.cluster.notes, self.kind.into());
        notes.write(&Line::Fault { label: label.clone(), kind, effect, at: now() });
        story()?;
        notes.write(&Line::Mended { label, at: now() });
        Ok(())
    }

    fn lose_servers(&self, victims: &[&Host], story: impl FnOnce() -> Result<()>) -> Result<()> {
        let effect =
            if victims.len() > self.minority() { Effect::Outage } else { Effect::Takeover };
        self.noted(effect, &Host::names(victims).join(" "), story)
    }

    fn kill_then(&self, victims: &[&Host], meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        self.lose_servers(victims, || {
            victims.iter().for_each(|victim| self.cluster.signal(&victim.name, Signal::KILL));
            victims.iter().for_each(|victim| self.cluster.kill(&victim.name));
            meanwhile()?;
            victims.iter().try_for_each(|victim| self.cluster.start_server(victim))
        })
    }

    pub fn kill_servers(&self, count: usize, length: Duration) -> Result<()> {
        self.kill_then(&self.victims(count), || wait(length))
    }

    /// As an operator does for an upgrade.
    pub fn stop_server(&self, drain: bool) -> Result<()> {
        let (cluster, victims) = (self.cluster, self.victims(1));
        let name = victims[0].name.as_str();
        self.lose_servers(&victims, || {
            if drain {
                // Another fault may keep it from finishing.
                let _ = cluster.baton(Duration::from_secs(15), &["drain", name]);
            }
            cluster.stop(name)?;
            wait(self.around_read_lease())?;
            cluster.start_server(victims[0])
        })?;
        let undo = || cluster.baton(Duration::from_secs(5), &["drain", name, "--undo"]).is_ok();
        wait_for("a drain to be undone", || !drain || undo())
    }

    pub fn relocate_server(&self) -> Result<()> {
        let victims = self.victims(1);
        self.kill_then(&victims, || {
            self.cluster.relocate(victims[0]);
            wait(self.around_read_lease())
        })
    }

    pub fn change_disk(&self, script: &str) -> Result<()> {
        let victims = self.victims(1);
        self.kill_then(&victims, || {
            on_disk(self.cluster, victims[0], script)?;
            wait(self.around_read_lease())
        })
    }

    /// Kills a server, and then whoever took its place, while that one is still settling in.
    pub fn kill_successor(&self) -> Result<()> {
        let path = format!("/{}", SHOTS[self.below(SHOTS.len())]);
        let servers = &self.cluster.servers;
        let first = self.cluster.owner(&path).unwrap_or(0);
        self.kill_then(&[&servers[first]], || {
            wait(self.up_to(self.cluster.options.leases.read_lease))?;
            let second = self.cluster.owner(&path).filter(|&second| second != first);
            let second = &servers[second.unwrap_or((first + 1) % servers.len())];
            let effect = if self.minority() < 2 { Effect::Outage } else { Effect::Takeover };
            self.noted(effect, &second.name, || {
                self.cluster.kill(&second.name);
                wait(self.past_takeover())?;
                self.cluster.start_server(second)
            })
        })
    }

    pub fn pause(&self, processes: &[&str], length: Duration) -> Result<()> {
        processes.iter().for_each(|name| self.cluster.signal(name, Signal::STOP));
        wait(length)?;
        processes.iter().for_each(|name| self.cluster.signal(name, Signal::CONT));
        Ok(())
    }

    pub fn pause_servers(&self, count: usize, length: Duration) -> Result<()> {
        let victims = self.victims(count);
        self.lose_servers(&victims, || self.pause(&Host::names(&victims), length))
    }

    /// When it wakes, the records after its own last are gone. Only a busy log is
    /// trimmed soon, so one shot is kept on its shard meanwhile.
    pub fn pause_until_trimmed(&self) -> Result<()> {
        let (cluster, victims) = (self.cluster, self.victims(1));
        let name = victims[0].name.as_str();
        let _resting = cluster.resting_shot.write();
        let mut shard = None;
        wait_for("a shot to be pinned", || {
            let _ = cluster.baton(Duration::from_secs(5), &["pin", RESTING_SHOT, "--to", name]);
            let place = cluster.place(RESTING_SHOT).filter(|place| place["server"] == name);
            shard = place.and_then(|place| place["shard"].as_u64());
            shard.is_some()
        })?;
        let log = || cluster.store.log(shard?).ok().filter(|log| !log.is_empty());
        self.lose_servers(&victims, || {
            cluster.signal(name, Signal::STOP);
            wait(Duration::from_secs(10))?;
            let mut newest = log().and_then(|log| log.last().copied());
            wait(Duration::from_secs(25))?;
            // Fences stay for ever, so it is enough that most of the stretch has gone.
            wait_for("its log to be trimmed", || {
                log().is_some_and(|log| {
                    let newest = *newest.get_or_insert(*log.last().expect("it is not empty"));
                    log.range(newest.saturating_sub(50)..=newest).count() < 10
                })
            })?;
            cluster.signal(name, Signal::CONT);
            Ok(())
        })
    }

    fn cut(&self, inside: &[&Host], outside: &[&Host], way: Way, length: Duration) -> Result<()> {
        let mut cuts = Vec::new();
        for &one in inside {
            for &other in outside.iter().filter(|other| !inside.contains(other)) {
                cuts.extend((way != Way::In).then_some((one, other)));
                cuts.extend((way != Way::Out).then_some((other, one)));
            }
        }
        let partition = Partition::new(format!("cut-{}", self.kind), &cuts)?;
        wait(length)?;
        partition.mend()
    }

    pub fn cut_off(&self, victims: &[&Host], reach: Reach, way: Way) -> Result<()> {
        let hub = Host::hub();
        let others: Vec<_> = match reach {
            Reach::Servers => self.cluster.servers.iter().collect(),
            Reach::Store => vec![&hub],
            Reach::Keepers => self.cluster.keepers.iter().collect(),
            Reach::All => self.cluster.hosts().chain([&hub]).collect(),
        };
        self.cut(victims, &others, way, self.past_takeover())
    }

    pub fn cut_servers(&self, count: usize, reach: Reach, way: Way) -> Result<()> {
        let victims = self.victims(count);
        self.lose_servers(&victims, || self.cut_off(&victims, reach, way))
    }

    /// The script sees to its disk before the next client takes the seat.
    pub fn kill_client(&self, seat: Seat, script: &str) -> Result<()> {
        self.noted(Effect::Killed(seat), &format!("seat {seat}"), || {
            self.cluster.kill_client(seat);
            Ok(())
        })?;
        on_disk(self.cluster, &self.cluster.seats[usize::from(seat)], script)?;
        wait(self.around_read_lease())?;
        self.cluster.record("load", seat)
    }

    pub fn age_mounts_disk(&self) -> Result<()> {
        let seat = self.a_mount();
        let copy = "rm -rf $disk.old; cp -a $disk $disk.old || true";
        on_disk(self.cluster, &self.cluster.seats[usize::from(seat)], copy)?;
        wait(Duration::from_secs(3))?;
        self.kill_client(seat, "rm -rf $disk; mv $disk.old $disk")
    }

    pub fn unmount(&self, seat: Seat) -> Result<()> {
        let may_lack_writes = self.cluster.may_lack_writes(seat)?;
        self.noted(Effect::Killed(seat), &format!("seat {seat}"), || {
            self.cluster.unmount(seat, may_lack_writes)
        })?;
        self.cluster.record("load", seat)
    }

    pub fn evict(&self) -> Result<()> {
        let (seat, _) = self.a_seat();
        self.noted(Effect::Evicted(seat), &format!("seat {seat}"), || {
            let evict = ["evict", &self.cluster.client_name(seat)];
            wait_for("an eviction", || self.cluster.baton(Duration::from_secs(10), &evict).is_ok())
        })
    }

    pub fn revoke(&self) -> Result<()> {
        let (cluster, seat) = (self.cluster, self.a_mount());
        let host = &cluster.seats[usize::from(seat)];
        self.noted(Effect::Revoked(seat), &format!("seat {seat}"), || {
            cluster.baton(PATIENCE, &["credential", "revoke", &cluster.store.url(), &host.name])?;
            wait(self.past_takeover())?;
            cluster.issue(host, "read-write")?;
            self.noted_as(WITH_THE_REST.into(), Effect::Killed(seat), || {
                cluster.kill_client(seat);
                Ok(())
            })
        })?;
        cluster.record("load", seat)
    }

    /// Of a mount only the daemon is frozen, so its applications go on asking the kernel's caches.
    pub fn pause_client(&self, seat: Seat, length: Duration) -> Result<()> {
        let process = self.cluster.client_process(seat);
        self.noted(Effect::Stopped(seat), &format!("seat {seat}"), || {
            self.pause(&[&process], length)
        })
    }

    pub fn cut_client(&self, way: Way, length: Duration) -> Result<()> {
        let (seat, host) = self.a_seat();
        let servers: Vec<_> = self.cluster.servers.iter().collect();
        self.noted(Effect::CutOff(seat), &format!("seat {seat}"), || {
            self.cut(&[host], &servers, way, length)
        })
    }

    /// It loses the gateways too, and must carry on by way of a server.
    pub fn cut_client_from_store(&self) -> Result<()> {
        let ((seat, host), hub) = (self.a_seat(), Host::hub());
        let ways: Vec<_> = self.cluster.gateways.iter().chain([&hub]).collect();
        self.noted(Effect::Detour, &format!("seat {seat}"), || {
            self.cut(&[host], &ways, Way::Both, self.past_takeover())
        })
    }

    pub fn cut_from_owner(&self, way: Way) -> Result<()> {
        let ((seat, host), owner) = (self.a_seat(), self.victims(1));
        let whom = format!("seat {seat} from {}", owner[0].name);
        self.noted(Effect::Hindered(seat), &whom, || {
            self.cut(&[host], &owner, way, self.past_write_lease())
        })
    }

    fn hold_store(&self, length: Duration) -> Result<()> {
        self.cluster.store.stall(true)?;
        wait(length)?;
        self.cluster.store.stall(false)
    }

    pub fn stall_store(&self, length: Duration) -> Result<()> {
        self.noted(Effect::Outage, "store", || {
            self.hold_store(length)?;
            self.cluster.store.settle()
        })
    }

    /// Writes get through only between stalls of up to a read lease.
    pub fn slow_store(&self) -> Result<()> {
        self.noted(Effect::Outage, "store", || {
            for _ in 0..6 {
                self.hold_store(self.up_to(self.cluster.options.leases.read_lease))?;
                wait(self.up_to(Duration::from_millis(100)))?;
            }
            Ok(())
        })
    }

    pub fn fill_store(&self) -> Result<()> {
        self.noted(Effect::StoreFull, "store", || {
            self.cluster.store.fill(true)?;
            wait(self.past_takeover())?;
            self.cluster.store.fill(false)
        })
    }

    pub fn refuse_writes(&self) -> Result<()> {
        self.noted(Effect::StoreRefuses, "store", || {
            self.cluster.store.refuse(true)?;
            wait(self.past_takeover())?;
            self.cluster.store.refuse(false)
        })
    }

    pub fn hit_daemon(&self, daemon: &str, signal: Signal) -> Result<()> {
        let store = &self.cluster.store;
        self.noted(Effect::Outage, daemon, || {
            store.signal(daemon, signal)?;
            wait(Duration::from_secs(15))?;
            if signal == Signal::KILL {
                store.start_daemon(daemon)
            } else {
                store.signal(daemon, Signal::CONT)
            }?;
            store.settle()
        })
    }

    pub fn wipe_osd(&self) -> Result<()> {
        let (store, osd) = (&self.cluster.store, self.an_osd());
        self.noted(Effect::Outage, osd, || {
            store.signal(osd, Signal::KILL)?;
            wait(self.past_takeover())?;
            store.wipe(osd)?;
            store.start_daemon(osd)?;
            store.settle()
        })
    }

    /// Every connection to every server, gateway and keeper ends at once, with whatever was in it, three times.
    pub fn reset_connections(&self) -> Result<()> {
        let ours = |end| format!("( {end} >= :{FIRST_PORT} and {end} < :{} )", FIRST_PORT + 500);
        let filter = format!("{} or {}", ours("sport"), ours("dport"));
        self.noted(Effect::Takeover, "every server", || {
            for _ in 0..3 {
                for host in self.cluster.hosts().filter(|it| !self.cluster.seats.contains(it)) {
                    output(host.command().args(["ss", "-tK", "state", "established", &filter]))?;
                }
                wait(Duration::from_millis(1500))?;
            }
            Ok(())
        })
    }

    /// TCP's back-off can then silence anybody for a while.
    pub fn lose_packets(&self) -> Result<()> {
        self.noted(Effect::Outage, "one in twenty", || {
            self.noted_as(WITH_THE_REST.into(), Effect::Lossy, || {
                let loss = Partition::lossy(format!("cut-{}", self.kind), 5)?;
                wait(self.past_takeover().min(self.cluster.options.leases.write_lease / 3))?;
                loss.mend()
            })
        })
    }

    pub fn jump_clocks(&self) -> Result<()> {
        let hosts = || self.cluster.hosts();
        self.noted(Effect::Harmless, "every host, by up to an hour each way", || {
            for _ in 0..3 {
                for host in hosts() {
                    self.cluster.set_clock(host, self.below(7200) as i64 - 3600)?;
                }
                wait(Duration::from_millis(1500))?;
            }
            hosts().try_for_each(|host| self.cluster.set_clock(host, 0))
        })
    }

    /// Everything dies at once, and the store and the keepers keep only what they had synced.
    pub fn cut_power_then(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let cluster = self.cluster;
        self.noted(Effect::Outage, "everything", || {
            cluster.note_all_killed(self.kind);
            cluster.store_switched.fetch_add(1, Ordering::Relaxed);
            cluster.on_disks(&cluster.keepers, |disk| disk.cut_power())?;
            cluster.store.cut_power()?;
            cluster.kill_all();
            cluster.store.restore_power()?;
            cluster.on_disks(&cluster.keepers, |disk| disk.restore_power())?;
            cluster.start_keepers()?;
            cluster.store_switched.fetch_add(1, Ordering::Relaxed);
            cluster.servers.iter().try_for_each(|server| cluster.start_server(server))?;
            cluster.start_gateways()?;
            cluster.await_servers()
        })?;
        cluster.await_keepers()?;
        meanwhile()
    }

    pub fn cut_power(&self) -> Result<()> {
        let mut seats = 0..self.cluster.seats.len() as Seat;
        self.cut_power_then(|| seats.try_for_each(|seat| self.cluster.record("load", seat)))
    }
}

fn on_disk(cluster: &Cluster, host: &Host, script: &str) -> Result<()> {
    shell(&format!("disk='{}'\n{script}", cluster.disk(host).display())).map(drop)
}

pub fn wait(length: Duration) -> Result<()> {
    std::thread::sleep(length);
    Ok(())
}
