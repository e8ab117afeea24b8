//! The processes under test, each on a host of its own with clocks of its own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::AtomicU32;
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, WaitOptions, kill_process_group, waitpgid};

use super::Options;
use super::clients::Occupant;
use super::lab::{Host, PATIENCE, output, shell, wait_for};
use super::store::Store;
use crate::history::{Effect, Line, Seat, WITH_THE_REST, Writer, now};

pub const FIRST_PORT: u16 = 7400;
/// The library that gives a process a wrong clock.
pub const FAKETIME: &str = "/usr/$LIB/faketime/libfaketimeMT.so.1";
/// Where everything is, with `--snapshots`.
pub const VOLUME: &str = "show";
pub const RESTING_SHOT: &str = "/c";
/// Parts the lives of a process in its log.
pub const STARTED: &str = "-- started --";

pub struct Cluster<'a> {
    pub options: &'a Options,
    pub store: Store,
    pub notes: Writer,
    pub servers: Vec<Host>,
    pub gateways: Vec<Host>,
    pub keepers: Vec<Host>,
    pub seats: Vec<Host>,
    operator: Host,
    pub dir: PathBuf,
    pub seed: u64,
    /// By name: a host's own for its `baton`, and `load-SEAT` for a recorder.
    running: Mutex<BTreeMap<String, Child>>,
    pub clients: AtomicU32,
    pub occupants: Mutex<BTreeMap<Seat, Occupant>>,
    /// Of the servers that have left the first one.
    ports: Mutex<BTreeMap<String, u16>>,
    /// Whoever moves [`RESTING_SHOT`] holds this for reading.
    pub resting_shot: RwLock<()>,
    /// Odd while the power is off, or an object of the store is spoilt on purpose.
    pub store_switched: AtomicU32,
}

impl<'a> Cluster<'a> {
    pub fn format(options: &'a Options, dir: PathBuf, seed: u64) -> Result<Self> {
        let hosts = |name: &str, count: usize, first_port: usize| -> Result<Vec<Host>> {
            (0..count).map(|i| Host::plug_in(format!("{name}-{i}"), first_port + i)).collect()
        };
        let cluster = Cluster {
            options,
            store: Store::start(options.store, options.data_apart, dir.join("store"))?,
            notes: Writer::open(&dir.join("history"), "faults", false)?,
            servers: hosts("server", options.servers, 10)?,
            gateways: hosts("gateway", options.gateways, 70)?,
            keepers: hosts("keeper", options.keepers, 60)?,
            seats: hosts("seat", usize::from(options.mounts + options.libraries), 100)?,
            operator: Host::plug_in("operator".into(), 2)?,
            dir,
            seed,
            running: Mutex::default(),
            clients: 1.into(),
            occupants: Mutex::default(),
            ports: Mutex::default(),
            resting_shot: RwLock::default(),
            store_switched: 0.into(),
        };
        fs::create_dir_all(cluster.dir.join("log"))?;
        // Mounts there come and go in containers too, whose copies would keep a disk in use.
        for folder in ["mnt", "keepers"] {
            shell(&format!(
                "mkdir '{0}'; mount --bind --make-shared '{0}' '{0}'",
                cluster.dir.join(folder).display()
            ))?;
        }
        for host in cluster.hosts() {
            fs::create_dir_all(cluster.disk(host))?;
            cluster.set_clock(host, 0)?;
        }
        let lease = |lease| humantime::format_duration(lease).to_string();
        let (read, write) = (lease(options.leases.read_lease), lease(options.leases.write_lease));
        let url = cluster.store.url();
        let mut format = vec!["format", &url, "--read-lease", &read, "--write-lease", &write];
        format.extend(cluster.keepers.is_empty().then_some("--without-keepers"));
        cluster.baton(PATIENCE, &format)?;
        cluster.issue(&cluster.operator, "admin")?;
        cluster.seats.iter().try_for_each(|seat| cluster.issue(seat, "read-write"))?;
        Ok(cluster)
    }

    pub fn hosts(&self) -> impl Iterator<Item = &Host> {
        self.servers.iter().chain(&self.seats).chain(&self.gateways).chain(&self.keepers)
    }

    pub fn credential(&self, host: &Host) -> PathBuf {
        self.dir.join(format!("{}.pem", host.name))
    }

    pub fn issue(&self, host: &Host, role: &str) -> Result<()> {
        let (url, file) = (self.store.url(), self.credential(host).display().to_string());
        let _ = fs::remove_file(&file);
        let words = ["credential", "issue", &url, &host.name, "--role", role, "--output", &file];
        self.baton(PATIENCE, &words).map(drop)
    }

    pub fn history(&self) -> PathBuf {
        self.dir.join("history")
    }

    /// All that a host has of its own: its working, home and temporary directory.
    pub fn disk(&self, host: &Host) -> PathBuf {
        self.dir.join("disks").join(&host.name)
    }

    pub fn addresses(&self) -> String {
        self.servers.iter().map(|server| self.address(server)).collect::<Vec<_>>().join(",")
    }

    fn address(&self, server: &Host) -> String {
        let ports = self.ports.lock().expect("no panics");
        format!("{}:{}", server.address, ports.get(&server.name).unwrap_or(&FIRST_PORT))
    }

    /// From its next start the server listens where no running client has been told to look.
    pub fn relocate(&self, server: &Host) {
        *self.ports.lock().expect("no panics").entry(server.name.clone()).or_insert(FIRST_PORT) +=
            1;
    }

    /// Runs an operator's command.
    pub fn baton(&self, patience: Duration, words: &[&str]) -> Result<String> {
        output(&mut self.command(patience, words))
    }

    /// The path of a shot is taken to be in the volume, if there is one.
    pub fn command(&self, patience: Duration, words: &[&str]) -> Command {
        let mut words = Vec::from_iter(words.iter().map(|word| word.to_string()));
        let takes_a_path =
            ["move", "pin", "unpin", "warm", "where", "stripe"].contains(&&*words[0]);
        if self.options.snapshots && takes_a_path {
            words[1] = format!("/{VOLUME}{}", words[1]);
        }
        let mut command = self.operator.command();
        command.args(["timeout", "-sKILL", &patience.as_secs_f64().to_string()]);
        command.arg(self.options.baton()).args(words);
        command.env("BATON_CREDENTIAL", self.credential(&self.operator));
        command.env("BATON_CLUSTER", self.addresses()).env("CEPH_CONF", self.store.ceph_conf());
        command
    }

    /// It must be told where metadata is if that is kept apart.
    pub fn fsck(&self, patience: Duration, flag: &str) -> Command {
        let mut command = self.command(patience, &["fsck", flag]);
        command.args(self.options.data_apart.then(|| format!("--store={}", self.store.url())));
        command
    }

    pub fn place(&self, path: &str) -> Option<serde_json::Value> {
        let answer = self.baton(Duration::from_secs(1), &["where", path, "--json"]).ok()?;
        serde_json::from_str(&answer).ok()
    }

    pub fn owner(&self, path: &str) -> Option<usize> {
        let place = self.place(path)?;
        self.servers.iter().position(|server| place["server"] == server.name)
    }

    /// Runs a command on a path, unless that is to rest, and says whether it succeeded.
    pub fn disturb(&self, patience: Duration, path: &str, words: &[&str]) -> bool {
        let awake = path.starts_with(RESTING_SHOT).then(|| self.resting_shot.try_read());
        awake.as_ref().is_none_or(Result::is_ok) && self.baton(patience, words).is_ok()
    }

    /// The host's wall clock is always wrong by some minutes, and by `jump` seconds on top.
    pub fn set_clock(&self, host: &Host, jump: i64) -> Result<()> {
        let path = self.dir.join("disks").join(format!("{}.clock", host.name));
        let draft = path.with_extension("draft");
        fs::write(&draft, format!("{:+}\n", self.host_rng(host).i64(-600..600) + jump))?;
        Ok(fs::rename(draft, path)?)
    }

    fn host_rng(&self, host: &Host) -> fastrand::Rng {
        fastrand::Rng::with_seed(
            host.address
                .bytes()
                .fold(self.seed, |seed, byte| seed.rotate_left(7) ^ u64::from(byte)),
        )
    }

    pub fn on(&self, host: &Host) -> Command {
        self.on_within(host, &[])
    }

    /// `namespaces` are further options of `unshare`.
    pub fn on_within(&self, host: &Host, namespaces: &[&str]) -> Command {
        let (mut command, disk) = (host.command(), self.disk(host));
        let uptime = self.host_rng(host).u32(..10_000_000).to_string();
        command.arg("unshare").args(namespaces).args([
            "--time",
            "--fork",
            "--monotonic",
            &uptime,
            "--boottime",
            &uptime,
        ]);
        command.args(["env", &format!("LD_PRELOAD={FAKETIME}")]);
        command.env("FAKETIME_TIMESTAMP_FILE", disk.with_extension("clock"));
        for flag in [
            "FAKETIME_CACHE_DURATION",
            "FAKETIME_DONT_FAKE_MONOTONIC",
            "NO_FAKE_STAT",
            "FAKETIME_DISABLE_SHM",
        ] {
            command.env(flag, "1");
        }
        command
            .env("CEPH_CONF", self.store.ceph_conf())
            .env("RUST_BACKTRACE", "1")
            .env("RUST_LIB_BACKTRACE", "0");
        if self.seats.contains(host) {
            command.env("BATON_CREDENTIAL", self.credential(host));
        }
        command.current_dir(&disk).env("HOME", &disk).env("TMPDIR", &disk);
        command
    }

    pub fn spawn(&self, name: &str, command: &mut Command) -> Result<()> {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.dir.join(format!("log/{name}.log")))?;
        writeln!(&log, "{STARTED}")?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let child = command.spawn().with_context(|| format!("cannot start {name}"))?;
        self.running.lock().expect("no panics").insert(name.into(), child);
        Ok(())
    }

    /// From now on the process is known by the new name, which must be free.
    pub fn rename(&self, name: &str, new_name: &str) {
        let mut running = self.running.lock().expect("no panics");
        let child = running.remove(name).expect("it was started");
        assert!(running.insert(new_name.into(), child).is_none(), "{new_name} is running");
    }

    /// That of the wrapper which sets its clocks.
    pub fn pid(&self, name: &str) -> Option<u32> {
        self.running.lock().expect("no panics").get(name).map(|child| child.id())
    }

    pub fn signal(&self, name: &str, signal: Signal) {
        if let Some(child) = self.running.lock().expect("no panics").get(name) {
            // If it has died, `check_alive` says so.
            let _ = kill_process_group(Pid::from_child(child), signal);
        }
    }

    /// Returns once the process and all that it started have ended.
    pub fn kill(&self, name: &str) {
        self.signal(name, Signal::KILL);
        let child = self.running.lock().expect("no panics").remove(name);
        let Some(child) = child else { return };
        // The child is only the wrapper that sets the clocks. The program inside it keeps its port
        // and its files until it has ended too, and it is our child by then, since we adopt all orphans.
        let (group, deadline) = (Pid::from_child(&child), Instant::now() + PATIENCE);
        while waitpgid(group, WaitOptions::NOHANG).is_ok() && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(1));
        }
    }

    /// SIGTERM, and as long as it takes.
    pub fn stop(&self, name: &str) -> Result<()> {
        self.signal(name, Signal::TERM);
        wait_for(&format!("{name} to stop"), || self.exit_status(name).is_some())?;
        self.kill(name);
        Ok(())
    }

    pub fn start_server(&self, host: &Host) -> Result<()> {
        let mut command = self.on(host);
        command.arg(self.options.baton()).args(["server", &self.store.url(), "--name", &host.name]);
        // Some have so little memory that they drop pages and read them again.
        if self.servers.iter().skip(1).step_by(2).any(|server| server == host) {
            command.args(["--cache", "1MiB"]);
        }
        self.spawn(&host.name, command.args(["--listen", &self.address(host)]))
    }

    pub fn start_gateway(&self, host: &Host) -> Result<()> {
        let mut command = self.on(host);
        command.arg(self.options.baton()).args([
            "gateway",
            &self.store.url(),
            "--name",
            &host.name,
        ]);
        // One has so little room that it is often busy, and must read most blocks from the store.
        if self.gateways.first() != Some(host) {
            command.args([
                "--cache=4MiB",
                "--block-buffers=16MiB",
                "--uncommitted-per-session=32MiB",
            ]);
        }
        self.spawn(&host.name, command.args(["--listen", &self.address(host)]))
    }

    pub fn start_gateways(&self) -> Result<()> {
        self.gateways.iter().try_for_each(|gateway| self.start_gateway(gateway))
    }

    pub fn status(&self) -> Option<serde_json::Value> {
        serde_json::from_str(&self.baton(Duration::from_secs(5), &["status", "--json"]).ok()?).ok()
    }

    /// It waits for the gateways too, since a mount that finds none keeps to the store for good.
    pub fn await_servers(&self) -> Result<()> {
        wait_for("every server and gateway to be up", || {
            let status = self.status();
            let up = |kind: &str| {
                let all = status.as_ref().and_then(|status| status[kind].as_array());
                all.into_iter().flatten().filter(|one| one["up"] == true).count()
            };
            up("servers") == self.servers.len() && up("gateways") == self.gateways.len()
        })
    }

    pub fn was_started(&self, name: &str) -> bool {
        self.running.lock().expect("no panics").contains_key(name)
    }

    pub fn exit_status(&self, name: &str) -> Option<ExitStatus> {
        self.running.lock().expect("no panics").get_mut(name)?.try_wait().ok()?
    }

    pub fn kill_all(&self) {
        let names: Vec<_> = self.running.lock().expect("no panics").keys().cloned().collect();
        names.iter().for_each(|name| self.signal(name, Signal::KILL));
        (0..self.seats.len() as Seat).for_each(|seat| self.kill_client(seat));
        names.iter().for_each(|name| self.kill(name));
    }

    pub fn check_alive(&self) -> Result<()> {
        for (name, child) in self.running.lock().expect("no panics").iter_mut() {
            if let Some(status) = child.try_wait()? {
                anyhow::bail!("{name} died unasked ({status}); see log/{name}.log");
            }
        }
        Ok(())
    }

    pub fn note_all_killed(&self, kind: &str) {
        for seat in 0..self.seats.len() as Seat {
            let (label, kind, effect) = (WITH_THE_REST.into(), kind.into(), Effect::Killed(seat));
            self.notes.write(&Line::Fault { label, kind, effect, at: now() });
        }
        self.notes.write(&Line::Mended { label: WITH_THE_REST.into(), at: now() });
    }

    pub fn note_chore(&self, what: &str) {
        self.notes.write(&Line::Chore { what: what.into() });
    }

    pub fn damage(&self, error: &anyhow::Error) {
        self.notes.write(&Line::Damage { what: format!("{error:#}"), at: now() });
    }
}
