//! Every fault, as a short story: note it, cause it, wait, mend it.

use std::sync::atomic::{AtomicU32, Ordering};
use std::time::Duration;

use anyhow::Result;
use fastrand::Rng;
use rustix::process::Signal;

use super::Options;
use super::cluster::Cluster;
use super::lab::{Host, Partition, shell};
use super::store::{self, OSDS};
use crate::history::{Effect, Line, Seat, now};
use crate::load::tree::SHOTS;

/// Faults of different targets can be combined.
#[derive(Clone, Copy, PartialEq)]
pub enum Target {
    Servers,
    Client,
    Store,
    Clock,
    Everything,
}

pub struct Fault {
    pub name: &'static str,
    pub target: Target,
    pub possible: fn(&Options) -> bool,
    pub cause: fn(&Strike) -> Result<()>,
}

const fn fault(name: &'static str, target: Target, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target, possible: |_| true, cause }
}

const fn on_rados(fault: Fault) -> Fault {
    Fault { possible: |options| options.store == store::Kind::Rados, ..fault }
}

const fn on_mount(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Client, possible: |options| options.mounts > 0, cause }
}

const fn on_library(name: &'static str, cause: fn(&Strike) -> Result<()>) -> Fault {
    Fault { name, target: Target::Client, possible: |options| options.libraries > 0, cause }
}

pub const FAULTS: &[Fault] = {
    use Target::*;
    &[
        fault("kill-server", Servers, |s| s.kill_servers(1, s.past_takeover())),
        fault("restart-server", Servers, |s| s.kill_servers(1, Duration::from_millis(200))),
        fault("empty-disk", Servers, |s| s.change_disk("rm -rf $disk; mkdir $disk")),
        fault("old-disk", Servers, |s| s.change_disk("rm -rf $disk; cp -a $disk.old $disk")),
        fault("kill-successor", Servers, |s| s.kill_successor()),
        fault("kill-minority", Servers, |s| s.kill_servers(s.minority(), s.past_takeover())),
        fault("kill-all-but-one", Servers, |s| s.kill_servers(s.everyone() - 1, s.past_takeover())),
        fault("pause-server", Servers, |s| s.pause_servers(1, s.past_takeover())),
        fault("blink-server", Servers, |s| s.pause_servers(1, s.around_read_lease())),
        fault("wake-after-trim", Servers, |s| s.pause_servers(1, Duration::from_secs(35))),
        fault("isolate-server", Servers, |s| s.cut_servers(1, Reach::All, Way::Both)),
        fault("isolate-minority", Servers, |s| s.cut_servers(s.minority(), Reach::All, Way::Both)),
        fault("deaf-server", Servers, |s| s.cut_servers(1, Reach::All, Way::In)),
        fault("mute-server", Servers, |s| s.cut_servers(1, Reach::All, Way::Out)),
        fault("server-from-peers", Servers, |s| s.cut_servers(1, Reach::Servers, Way::Both)),
        fault("server-deaf-to-peers", Servers, |s| s.cut_servers(1, Reach::Servers, Way::In)),
        on_rados(fault("server-from-store", Servers, |s| {
            s.cut_servers(1, Reach::Store, Way::Both)
        })),
        on_rados(fault("server-deaf-to-store", Servers, |s| {
            s.cut_servers(1, Reach::Store, Way::In)
        })),
        on_mount("kill-mount", |s| s.kill_client(s.a_mount())),
        on_library("kill-library", |s| s.kill_client(s.a_library())),
        on_mount("pause-mount", |s| s.pause_client(s.a_mount(), s.around_read_lease())),
        on_library("pause-library", |s| s.pause_client(s.a_library(), s.around_read_lease())),
        on_mount("expire-mount", |s| s.pause_client(s.a_mount(), s.past_write_lease())),
        on_library("expire-library", |s| s.pause_client(s.a_library(), s.past_write_lease())),
        fault("isolate-client", Client, |s| s.cut_client(Way::Both, s.past_write_lease())),
        fault("deaf-client", Client, |s| s.cut_client(Way::In, s.past_takeover())),
        fault("client-from-owner", Client, |s| s.cut_from_owner(Way::Both)),
        fault("client-deaf-to-owner", Client, |s| s.cut_from_owner(Way::In)),
        fault("slow-store", Store, |s| s.slow_store()),
        fault("stall-store", Store, |s| s.stall_store(s.past_write_lease())),
        fault("full-store", Store, |s| s.fill_store()),
        on_rados(fault("kill-osd", Store, |s| s.hit_osd(Signal::KILL))),
        on_rados(fault("freeze-osd", Store, |s| s.hit_osd(Signal::STOP))),
        fault("jump-clocks", Clock, |s| s.jump_clocks()),
        fault("kill-all-servers", Servers, |s| s.kill_servers(s.everyone(), s.past_write_lease())),
        fault("pause-all-servers", Servers, |s| {
            s.pause_servers(s.everyone(), s.past_write_lease())
        }),
        fault("power-cut", Everything, |s| s.cut_power()),
    ]
};

#[derive(Clone, Copy, PartialEq)]
enum Way {
    In,
    Out,
    Both,
}

#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Servers,
    Store,
    All,
}

/// One fault being caused.
pub struct Strike<'a> {
    cluster: &'a Cluster<'a>,
    kind: &'static str,
    rng: std::cell::RefCell<Rng>,
}

impl<'a> Strike<'a> {
    pub fn new(cluster: &'a Cluster<'a>, kind: &'static str, seed: u64) -> Self {
        Strike { cluster, kind, rng: Rng::with_seed(seed).into() }
    }

    fn below(&self, limit: usize) -> usize {
        self.rng.borrow_mut().usize(..limit)
    }

    fn up_to(&self, longest: Duration) -> Duration {
        longest.mul_f64(self.rng.borrow_mut().f64())
    }

    fn around_read_lease(&self) -> Duration {
        self.up_to(2 * self.cluster.options.leases.read_lease)
    }

    /// Long enough that a cluster which only waited for the fault to end would break its bound.
    fn past_takeover(&self) -> Duration {
        self.cluster.options.leases.read_lease + Duration::from_secs(4) + self.around_read_lease()
    }

    fn past_write_lease(&self) -> Duration {
        self.cluster.options.leases.write_lease + self.past_takeover()
    }

    fn everyone(&self) -> usize {
        self.cluster.servers.len()
    }

    fn minority(&self) -> usize {
        (self.everyone() - 1) / 2
    }

    fn a_mount(&self) -> Seat {
        self.below(self.cluster.options.mounts.into()) as Seat
    }

    fn a_library(&self) -> Seat {
        self.cluster.options.mounts + self.below(self.cluster.options.libraries.into()) as Seat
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
    fn noted(&self, effect: Effect, whom: &str, story: impl FnOnce() -> Result<()>) -> Result<()> {
        static NUMBER: AtomicU32 = AtomicU32::new(1);
        let label = format!("{whom} [{}]", NUMBER.fetch_add(1, Ordering::Relaxed));
        let (notes, kind) = (&self.cluster.notes, self.kind.into());
        eprintln!("  {kind}: {label}");
        notes.write(&Line::Fault { label: label.clone(), kind, effect, at: now() });
        story()?;
        notes.write(&Line::Mended { label, at: now() });
        Ok(())
    }

    fn lose_servers(&self, victims: &[&Host], story: impl FnOnce() -> Result<()>) -> Result<()> {
        let effect =
            if victims.len() > self.minority() { Effect::Outage } else { Effect::Takeover };
        let names: Vec<_> = victims.iter().map(|victim| victim.name.as_str()).collect();
        self.noted(effect, &names.join(" "), story)
    }

    fn kill_then(&self, victims: &[&Host], meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        self.lose_servers(victims, || {
            victims.iter().for_each(|victim| self.cluster.signal(&victim.name, Signal::KILL));
            victims.iter().for_each(|victim| self.cluster.kill(&victim.name));
            meanwhile()?;
            victims.iter().try_for_each(|victim| self.cluster.start_server(victim))
        })
    }

    fn kill_servers(&self, count: usize, length: Duration) -> Result<()> {
        self.kill_then(&self.victims(count), || wait(length))
    }

    fn change_disk(&self, script: &str) -> Result<()> {
        let victims = self.victims(1);
        let disk = self.cluster.disk(victims[0]);
        self.kill_then(&victims, || {
            shell(&format!("disk='{}'\n{script}", disk.display()))?;
            wait(self.around_read_lease())
        })
    }

    /// Kills a server, and then whoever took its place, while that one is still settling in.
    fn kill_successor(&self) -> Result<()> {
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

    fn pause(&self, processes: &[&str], length: Duration) -> Result<()> {
        processes.iter().for_each(|name| self.cluster.signal(name, Signal::STOP));
        wait(length)?;
        processes.iter().for_each(|name| self.cluster.signal(name, Signal::CONT));
        Ok(())
    }

    fn pause_servers(&self, count: usize, length: Duration) -> Result<()> {
        let victims = self.victims(count);
        let names: Vec<_> = victims.iter().map(|victim| victim.name.as_str()).collect();
        self.lose_servers(&victims, || self.pause(&names, length))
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

    fn cut_servers(&self, count: usize, reach: Reach, way: Way) -> Result<()> {
        let (victims, hub) = (self.victims(count), Host::hub());
        let mut others = Vec::new();
        others.extend(self.cluster.servers.iter().filter(|_| reach != Reach::Store));
        others.extend(self.cluster.seats.iter().filter(|_| reach == Reach::All));
        others.extend((reach != Reach::Servers).then_some(&hub));
        self.lose_servers(&victims, || self.cut(&victims, &others, way, self.past_takeover()))
    }

    fn kill_client(&self, seat: Seat) -> Result<()> {
        self.noted(Effect::Killed(seat), &format!("seat {seat}"), || {
            self.cluster.kill_client(seat);
            Ok(())
        })?;
        wait(self.around_read_lease())?;
        self.cluster.record("load", seat)
    }

    /// Of a mount only the daemon is frozen, so its applications go on asking the kernel's caches.
    fn pause_client(&self, seat: Seat, length: Duration) -> Result<()> {
        let process = self.cluster.client_process(seat);
        self.noted(Effect::Silent(seat), &format!("seat {seat}"), || {
            self.pause(&[&process], length)
        })
    }

    fn cut_client(&self, way: Way, length: Duration) -> Result<()> {
        let seat = self.below(self.cluster.seats.len());
        let servers: Vec<_> = self.cluster.servers.iter().collect();
        self.noted(Effect::Silent(seat as Seat), &format!("seat {seat}"), || {
            self.cut(&[&self.cluster.seats[seat]], &servers, way, length)
        })
    }

    fn cut_from_owner(&self, way: Way) -> Result<()> {
        let (seat, owner) = (self.below(self.cluster.seats.len()), self.victims(1));
        let whom = format!("seat {seat} from {}", owner[0].name);
        self.noted(Effect::Hindered(seat as Seat), &whom, || {
            self.cut(&[&self.cluster.seats[seat]], &owner, way, self.past_write_lease())
        })
    }

    fn hold_store(&self, length: Duration) -> Result<()> {
        self.cluster.store.stall(true)?;
        wait(length)?;
        self.cluster.store.stall(false)
    }

    fn stall_store(&self, length: Duration) -> Result<()> {
        self.noted(Effect::Outage, "store", || {
            self.hold_store(length)?;
            self.cluster.store.settle()
        })
    }

    /// Writes get through only between stalls of up to a read lease.
    fn slow_store(&self) -> Result<()> {
        self.noted(Effect::Outage, "store", || {
            for _ in 0..6 {
                self.hold_store(self.up_to(self.cluster.options.leases.read_lease))?;
                wait(self.up_to(Duration::from_millis(100)))?;
            }
            Ok(())
        })
    }

    fn fill_store(&self) -> Result<()> {
        self.noted(Effect::StoreFull, "store", || {
            self.cluster.store.fill(true)?;
            wait(self.past_takeover())?;
            self.cluster.store.fill(false)
        })
    }

    fn hit_osd(&self, signal: Signal) -> Result<()> {
        let (store, osd) = (&self.cluster.store, self.below(OSDS));
        self.noted(Effect::Outage, &format!("osd.{osd}"), || {
            store.signal_osd(osd, signal)?;
            wait(Duration::from_secs(15))?;
            if signal == Signal::KILL {
                store.start_osd(osd)
            } else {
                store.signal_osd(osd, Signal::CONT)
            }?;
            store.settle()
        })
    }

    fn jump_clocks(&self) -> Result<()> {
        let hosts = || self.cluster.servers.iter().chain(&self.cluster.seats);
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

    /// Everything dies at once, and the store keeps only what it had synced.
    pub fn cut_power_then(&self, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
        let cluster = self.cluster;
        self.noted(Effect::Outage, "everything", || {
            cluster.note_all_killed(self.kind);
            cluster.store.cut_power()?;
            cluster.kill_all();
            cluster.store.restore_power()?;
            cluster.servers.iter().try_for_each(|server| cluster.start_server(server))?;
            cluster.await_servers()
        })?;
        meanwhile()
    }

    fn cut_power(&self) -> Result<()> {
        let mut seats = 0..self.cluster.seats.len() as Seat;
        self.cut_power_then(|| seats.try_for_each(|seat| self.cluster.record("load", seat)))
    }
}

fn wait(length: Duration) -> Result<()> {
    std::thread::sleep(length);
    Ok(())
}
