//! The processes under test, each on a host of its own with clocks of its own.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Mutex, RwLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process_group, waitpgid};

use super::Options;
use super::lab::{Host, PATIENCE, output, shell, wait_for};
use super::store::Store;
use crate::history::{Call, Effect, Line, Reply, Seat, Stamp, WITH_THE_REST, Writer, now};

pub const FIRST_PORT: u16 = 7400;
pub const RESTING_SHOT: &str = "/c";
/// Parts the lives of a process in its log.
const STARTED: &str = "-- started --";

pub struct Cluster<'a> {
    pub options: &'a Options,
    pub store: Store,
    pub notes: Writer,
    pub servers: Vec<Host>,
    pub seats: Vec<Host>,
    operator: Host,
    dir: PathBuf,
    seed: u64,
    /// By name: a host's own for its `baton`, and `load-SEAT` for a recorder.
    running: Mutex<BTreeMap<String, Child>>,
    clients: AtomicU32,
    occupants: Mutex<BTreeMap<Seat, Occupant>>,
    /// Of the servers that have left the first one.
    ports: Mutex<BTreeMap<String, u16>>,
    /// Whoever moves [`RESTING_SHOT`] holds this for reading.
    pub resting_shot: RwLock<()>,
    /// Odd while the power is off, or an object of the store is spoilt on purpose.
    pub store_switched: AtomicU32,
}

/// Who is in a seat now.
struct Occupant {
    /// In the history.
    number: u32,
    /// In `baton clients`.
    name: String,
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
        for host in cluster.servers.iter().chain(&cluster.seats) {
            fs::create_dir_all(cluster.disk(host))?;
            cluster.set_clock(host, 0)?;
        }
        let lease = |lease| humantime::format_duration(lease).to_string();
        let (read, write) = (lease(options.leases.read_lease), lease(options.leases.write_lease));
        let url = cluster.store.url();
        let mut format = vec!["format", &url, "--read-lease", &read, "--write-lease", &write];
        format.extend(options.witnesses.then_some("--witnesses=on"));
        cluster.baton(PATIENCE, &format)?;
        cluster.issue(&cluster.operator, "admin")?;
        cluster.seats.iter().try_for_each(|seat| cluster.issue(seat, "read-write"))?;
        Ok(cluster)
    }

    fn credential(&self, host: &Host) -> PathBuf {
        self.dir.join(format!("{}.pem", host.name))
    }

    pub fn issue(&self, host: &Host, role: &str) -> Result<()> {
        let (url, file) = (self.store.url(), self.credential(host).display().to_string());
        let _ = fs::remove_file(&file);
        let words = ["credential", "issue", &url, &host.name, "--role", role, "--output", &file];
        self.baton(PATIENCE, &words).map(drop)
    }

    /// Every option of a mount has a seat, and the seed says which library buffers names.
    fn flavour(&self, seat: Seat) -> &'static str {
        match seat.checked_sub(self.options.mounts) {
            None => ["plain", "buffer-names", "sync-close", "no-loop"][usize::from(seat % 4)],
            Some(library) if seat > 0 && u64::from(library) == self.seed % 3 => "buffer-names",
            Some(_) => "plain",
        }
    }

    pub fn client_name(&self, seat: Seat) -> String {
        self.occupants.lock().expect("no panics")[&seat].name.clone()
    }

    pub fn history(&self) -> PathBuf {
        self.dir.join("history")
    }

    /// All that a host has of its own: its working, home and temporary directory.
    pub fn disk(&self, host: &Host) -> PathBuf {
        self.dir.join("disks").join(&host.name)
    }

    fn mountpoint(&self, seat: Seat) -> PathBuf {
        self.dir.join(format!("mnt/{seat}"))
    }

    pub fn is_mount(&self, seat: Seat) -> bool {
        seat < self.options.mounts
    }

    fn addresses(&self) -> String {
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

    pub fn command(&self, patience: Duration, words: &[&str]) -> Command {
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

    fn on(&self, host: &Host) -> Command {
        let (mut command, disk) = (host.command(), self.disk(host));
        let uptime = self.host_rng(host).u32(..10_000_000).to_string();
        command.args([
            "unshare",
            "--time",
            "--fork",
            "--monotonic",
            &uptime,
            "--boottime",
            &uptime,
        ]);
        command.args(["env", "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1"]);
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

    fn spawn(&self, name: &str, command: &mut Command) -> Result<()> {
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
        // and its files until it has ended too, and it is our child by then, since we are process 1.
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

    pub fn await_servers(&self) -> Result<()> {
        wait_for("every server to be up", || {
            let status = self.baton(Duration::from_secs(5), &["status", "--json"]).ok();
            let status =
                status.and_then(|text| serde_json::from_str::<serde_json::Value>(&text).ok());
            let servers = status.as_ref().and_then(|status| status["servers"].as_array());
            servers.is_some_and(|all| {
                all.iter().filter(|s| s["up"] == true).count() == self.servers.len()
            })
        })
    }

    /// The process that holds a seat's caches and leases.
    pub fn client_process(&self, seat: Seat) -> String {
        format!("{}-{seat}", if self.is_mount(seat) { "mount" } else { "load" })
    }

    fn mount(&self, seat: Seat, client: &str) -> Result<()> {
        let mountpoint = self.mountpoint(seat);
        fs::create_dir_all(&mountpoint)?;
        let mut command = self.on(&self.seats[usize::from(seat)]);
        command.arg(self.options.baton()).args(["mount", &self.addresses()]).arg(&mountpoint);
        // A small memory, so that the cache on disk is used.
        command.args(["--cache-dir", "cache", "--cache-size", "64MiB", "--memory-cache", "16MiB"]);
        let option = Some(self.flavour(seat)).filter(|&flavour| flavour != "plain");
        command.args(["--name", client]).args(option.map(|option| format!("--{option}")));
        let name = self.client_process(seat);
        self.spawn(&name, &mut command)?;
        let entry = format!(" {} ", mountpoint.display());
        wait_for("a mount", || {
            // It refuses to start while no server answers, which another fault may be seeing to.
            if self.exit_status(&name).is_some_and(|status| status.code() == Some(1)) {
                let _ = self.spawn(&name, &mut command);
            }
            fs::read_to_string("/proc/mounts").is_ok_and(|all| all.contains(&entry))
        })
    }

    /// Starts `baton-check record PART` in a seat, after its mount if that is not running.
    pub fn record(&self, part: &str, seat: Seat) -> Result<()> {
        let this = std::env::current_exe()?;
        let number = self.clients.fetch_add(1, Ordering::Relaxed);
        let mounted =
            self.running.lock().expect("no panics").contains_key(&self.client_process(seat));
        let mut occupants = self.occupants.lock().expect("no panics");
        let name = occupants.remove(&seat).filter(|_| mounted).map(|occupant| occupant.name);
        let name = name.unwrap_or(format!("client-{number}"));
        occupants.insert(seat, Occupant { number, name: name.clone() });
        drop(occupants);
        let mut command;
        if self.is_mount(seat) {
            if !mounted {
                self.mount(seat, &name)?;
            }
            command = Command::new(this);
            command.args(["record", part, "--mount"]).arg(self.mountpoint(seat));
        } else {
            command = self.on(&self.seats[usize::from(seat)]);
            command.arg(this).args(["record", part, "--servers", &self.addresses()]);
            command.args((usize::from(seat) + 1 == self.seats.len()).then_some("--cheat"));
        }
        command.arg("--history").arg(self.history()).args([
            format!("--client={number}"),
            format!("--flavour={}", self.flavour(seat)),
            format!("--seat={seat}"),
            format!("--seats={}", self.seats.len()),
            format!("--seed={}", self.seed),
            format!("--seconds={}", u32::MAX),
        ]);
        self.spawn(&format!("load-{seat}"), &mut command)
    }

    fn exit_status(&self, name: &str) -> Option<ExitStatus> {
        self.running.lock().expect("no panics").get_mut(name)?.try_wait().ok()?
    }

    pub fn await_record(&self, seat: Seat) -> Result<()> {
        let name = format!("load-{seat}");
        wait_for(&format!("{name} to finish"), || self.exit_status(&name).is_some())?;
        let status = self.exit_status(&name);
        self.running.lock().expect("no panics").remove(&name);
        ensure!(status.is_some_and(|status| status.success()), "{name} failed; see its log");
        Ok(())
    }

    pub fn kill_client(&self, seat: Seat) {
        self.signal(&self.client_process(seat), Signal::KILL);
        self.signal(&format!("load-{seat}"), Signal::KILL);
        if self.is_mount(seat) {
            // Forcing aborts the connection, which frees whatever still waits on it.
            let _ = shell(&format!("umount -cifl '{}'", self.mountpoint(seat).display()));
        }
        self.kill(&self.client_process(seat));
        self.kill(&format!("load-{seat}"));
    }

    /// Ends the load, and then records `umount` as its client's last sync.
    pub fn unmount(&self, seat: Seat) -> Result<()> {
        self.kill(&format!("load-{seat}"));
        let stamp = Stamp::new(self.occupants.lock().expect("no panics")[&seat].number, u32::MAX);
        self.notes.write(&Line::Begin(stamp, 0, now(), Call::SyncAll));
        shell(&format!(
            "timeout {} umount -ci '{}'",
            PATIENCE.as_secs(),
            self.mountpoint(seat).display()
        ))?;
        self.notes.write(&Line::End(stamp, now(), Reply::Done));
        self.kill(&self.client_process(seat));
        Ok(())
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

    pub fn damage(&self, error: &anyhow::Error) {
        self.notes.write(&Line::Damage { what: format!("{error:#}"), at: now() });
    }
}
