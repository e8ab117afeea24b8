//! A whole cluster on one machine, under load, with moves and faults throughout.

mod catalogue;
mod clients;
mod cluster;
mod disk;
mod extremes;
mod gateways;
mod keepers;
mod lab;
mod replacement;
mod snapshots;
mod store;
mod strike;
mod stripes;

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use fastrand::Rng;
use serde_json::Value;

use crate::history::{Effect, Line, SECOND, Seat, now};
use crate::judge::Leases;
use crate::load::tree::{JOBS_PATH, PROGRAMS_PATH, SHOTS};
pub use catalogue::{EXTREMES, FAULTS};
use catalogue::{Fault, Target};
pub use cluster::FAKETIME;
use cluster::{Cluster, VOLUME};
pub use lab::enter;
use strike::Strike;

#[derive(clap::Args)]
pub struct Options {
    /// Where histories, logs and witnesses go
    pub dir: PathBuf,
    /// For how long to start new faults
    #[arg(long, default_value_t = 300)]
    pub seconds: u64,
    /// Each round of so many seconds gets a new cluster and the next seed, which bounds the history
    #[arg(long, default_value_t = 900)]
    pub round: u64,
    /// Chooses the faults and the calls. Their timing is the machine's
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    #[arg(long, value_enum, default_value = "directory")]
    pub store: store::Kind,
    /// Keep data in a store of its own, as docs/deploying.md advises
    #[arg(long)]
    data_apart: bool,
    /// Only these faults, or `none`; `baton-check list` names them [default: all but the extremes]
    #[arg(long, value_delimiter = ',')]
    faults: Vec<String>,
    /// Of those, only every Nth from the Ith on, so that N runs side by side cause them all
    #[arg(long, value_names = ["I", "N"], num_args = 2, default_values_t = [0, 1])]
    share: Vec<usize>,
    /// Up to how many faults come together. With 1, the cost of each is measured
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..))]
    together: u8,
    /// End once each fault has been caused, instead of after --seconds
    #[arg(long)]
    pub each_once: bool,
    /// How many extents the fault `fragmented-file` gives its file
    #[arg(long, default_value_t = 1_000_000, value_parser = clap::value_parser!(u32).range(16..))]
    extents: u32,
    /// Keep the history of a round that passes too
    #[arg(long)]
    pub keep: bool,
    #[arg(long, default_value_t = 5)]
    servers: usize,
    #[arg(long, default_value_t = 2)]
    gateways: usize,
    /// With none, the file system stays at the last level without them
    #[arg(long, default_value_t = 3)]
    keepers: usize,
    /// They take turns at being ordinary, in a pid namespace, `sync_close` with `direct`, and ordinary again
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(0..50))]
    mounts: Seat,
    /// Clients through the library. The last of them cheats
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(0..50))]
    libraries: Seat,
    #[command(flatten)]
    pub leases: Leases,
    /// Mount with no option, and in no pid namespace. With --gateways 0, that is the
    /// default configuration
    #[arg(long)]
    plain_mounts: bool,
    /// Work in a volume, and keep taking, reading and deleting snapshots of it
    #[arg(long)]
    snapshots: bool,
    /// Stripe the directories of frames and several others, and fail unless stripes go to other servers
    #[arg(long)]
    stripes: bool,
    /// Copy no large frames
    #[arg(long)]
    without_copies: bool,
    /// The program under test [default: `baton` beside this one]
    #[arg(long)]
    baton: Option<PathBuf>,
}

impl Options {
    fn baton(&self) -> PathBuf {
        let beside = || std::env::current_exe().unwrap_or_default().with_file_name("baton");
        self.baton.as_ref().and_then(|path| std::path::absolute(path).ok()).unwrap_or_else(beside)
    }

    fn faults(&self) -> Result<Vec<&'static Fault>> {
        let is_possible = |fault: &&Fault| (fault.possible)(self);
        if self.faults.is_empty() {
            return Ok(FAULTS.iter().filter(is_possible).collect());
        }
        let possible = FAULTS.iter().chain(EXTREMES).filter(is_possible);
        let named = self.faults.iter().filter(|name| *name != "none").map(|name| {
            let fault = possible.clone().find(|fault| fault.name == name);
            fault.with_context(|| {
                format!("no fault `{name}` in this cluster; see `baton-check list`")
            })
        });
        named.collect()
    }
}

/// Runs one round in `dir`, and gives the folder of its history.
pub fn round(options: &Options, dir: &Path, seed: u64, length: Duration) -> Result<PathBuf> {
    let share =
        options.faults()?.into_iter().skip(options.share[0]).step_by(options.share[1].max(1));
    let faults: Vec<_> = share.collect();
    ensure!(
        options.baton().is_file(),
        "{} is missing: run `make build`",
        options.baton().display()
    );
    ensure!(!dir.exists(), "{} holds an earlier run: remove it, or name another", dir.display());
    let cluster = Cluster::format(options, std::path::absolute(dir)?, seed)?;
    let finished = AtomicBool::new(false);
    scope(|threads| {
        threads.spawn(|| watch_machine(&cluster, &finished, Effect::Stall, || ()));
        threads.spawn(|| {
            let probe = fs::File::create(dir.join("probe")).expect("the folder is ours");
            let sync = || drop(probe.write_at(b"x", 0).and_then(|_| probe.sync_all()));
            watch_machine(&cluster, &finished, Effect::Outage, sync);
        });
        if let Err(error) = exercise(&cluster, &faults, seed, length) {
            cluster.damage(&error);
            cluster.note_all_killed("run-abandoned");
        }
        finished.store(true, Ordering::Relaxed);
    });
    cluster.kill_all();
    cluster.store.remove()?;
    cluster.on_disks(&cluster.keepers, |disk| disk.remove())?;
    Ok(cluster.history())
}

fn exercise(cluster: &Cluster, faults: &[&Fault], seed: u64, length: Duration) -> Result<()> {
    let mut seats = 0..cluster.seats.len() as Seat;
    cluster.add_keepers()?;
    cluster.servers.iter().try_for_each(|server| cluster.start_server(server))?;
    cluster.start_gateways()?;
    cluster.await_servers()?;
    if cluster.options.snapshots {
        cluster
            .baton(lab::PATIENCE, &["volume", "create", &format!("/{VOLUME}"), "--quota=1TiB"])?;
    }
    if cluster.options.stripes {
        cluster.stripe_new_directories()?;
    }
    cluster.record("prepare", 0)?;
    cluster.await_record(0)?;
    for disk in cluster.servers.iter().map(|server| cluster.disk(server)) {
        lab::shell(&format!("cp -a '{0}' '{0}.old'", disk.display()))?;
    }
    seats.clone().try_for_each(|seat| cluster.record("load", seat))?;

    let mut rng = Rng::with_seed(seed);
    let calm = AtomicBool::new(false);
    let snapshots = scope(|threads| {
        for _ in 0..2 {
            let (rng, calm) = (rng.fork(), &calm);
            threads.spawn(move || keep_moving(cluster, calm, rng));
        }
        let (chores, calm) = (rng.fork(), &calm);
        for (path, seed) in [(JOBS_PATH, !seed), (PROGRAMS_PATH, !seed >> 1)] {
            threads.spawn(move || move_slowly(cluster, path, calm, Rng::with_seed(seed)));
        }
        threads.spawn(move || do_chores(cluster, calm, chores));
        if cluster.options.stripes {
            threads.spawn(move || cluster.watch_stripes(calm));
        }
        let take = move || cluster.keep_taking_snapshots(calm, Rng::with_seed(!seed >> 2));
        let taker = cluster.options.snapshots.then(|| threads.spawn(take));
        let survived = cause_faults(cluster, faults, &mut rng, length);
        calm.store(true, Ordering::Relaxed);
        survived.map(|()| taker.map(|taker| taker.join().expect("commands do not panic")))
    })?;
    fs::write(cluster.history().join("stop"), "")?;
    seats.try_for_each(|seat| cluster.await_record(seat))?;
    cluster.check_alive()?;

    // The audit must find everything in the store, not in anybody's memory.
    Strike::new(cluster, "final-power-cut", seed).cut_power_then(|| {
        cluster.record("audit", 0)?;
        cluster.await_record(0)
    })?;
    eprint!("{}", lab::output(&mut cluster.fsck(lab::PATIENCE, "--deep"))?);
    if let Some(snapshots) = snapshots {
        cluster.account_for_blocks(snapshots)?;
    }
    cluster.check_alive()
}

/// Deals the faults like cards, so that each has come before any comes twice.
fn cause_faults(
    cluster: &Cluster,
    faults: &[&Fault],
    rng: &mut Rng,
    length: Duration,
) -> Result<()> {
    let options = cluster.options;
    let deadline = Instant::now() + length;
    let mut deck = faults.to_vec();
    rng.shuffle(&mut deck);
    loop {
        // A fault's allowance must be over before the next begins, or neither would be alone.
        sleep(options.leases.read_lease + Duration::from_millis(rng.u64(2000..3000)));
        cluster.check_alive()?;
        if if options.each_once { deck.is_empty() } else { Instant::now() > deadline } {
            return Ok(());
        } else if deck.is_empty() {
            deck = faults.to_vec();
            rng.shuffle(&mut deck);
        }
        let mut hand: Vec<&Fault> = Vec::new();
        for _ in 0..rng.u8(1..=options.together) {
            let apart = |a: &Fault, b: &Fault| {
                a.target != b.target && ![a.target, b.target].contains(&Target::Everything)
            };
            let fits = deck.iter().position(|fault| hand.iter().all(|held| apart(fault, held)));
            hand.extend(fits.map(|index| deck.remove(index)));
        }
        scope(|threads| {
            let strike = |fault: &&Fault| {
                let (delay, seed) = (Duration::from_millis(rng.u64(..1500)), rng.u64(..));
                let (name, cause) = (fault.name, fault.cause);
                threads.spawn(move || {
                    sleep(delay);
                    cause(&Strike::new(cluster, name, seed))
                        .with_context(|| format!("during {name}"))
                })
            };
            let strikes: Vec<_> = hand.iter().map(strike).collect();
            strikes.into_iter().try_for_each(|strike| strike.join().expect("faults do not panic"))
        })?;
    }
}

/// A move may fail, for its target may be down; the summary says how many completed.
fn keep_moving(cluster: &Cluster, calm: &AtomicBool, mut rng: Rng) {
    while !calm.load(Ordering::Relaxed) {
        let shot = SHOTS[rng.usize(..SHOTS.len())];
        let below = ["/frames", "/frames", "/batches", "/drafts"].get(rng.usize(..10));
        let path = format!("/{shot}{}", below.unwrap_or(&""));
        let to = &cluster.servers[rng.usize(..cluster.servers.len())].name;
        if cluster.disturb(Duration::from_secs(3), &path, &["move", &path, "--to", to]) {
            cluster.notes.write(&Line::Moved { what: format!("{path} to {to}"), at: now() });
        }
        sleep(Duration::from_millis(rng.u64(..800)));
    }
}

/// The files of the jobs and of the programs are in no shot, and have slower movers of their own.
fn move_slowly(cluster: &Cluster, path: &str, calm: &AtomicBool, mut rng: Rng) {
    let path = format!("/{path}");
    while !calm.load(Ordering::Relaxed) {
        let to = &cluster.servers[rng.usize(..cluster.servers.len())].name;
        if cluster.disturb(Duration::from_secs(3), &path, &["move", &path, "--to", to]) {
            cluster.notes.write(&Line::Moved { what: format!("{path} to {to}"), at: now() });
        }
        sleep(Duration::from_millis(rng.u64(..6000)));
    }
}

/// What else operators do to a cluster in use. None of it excuses anything.
fn do_chores(cluster: &Cluster, calm: &AtomicBool, mut rng: Rng) {
    let patience = Duration::from_secs(10);
    while !calm.load(Ordering::Relaxed) {
        let shot = format!("/{}", SHOTS[rng.usize(..SHOTS.len())]);
        let to = &cluster.servers[rng.usize(..cluster.servers.len())].name;
        for words in [&["pin", &shot, "--to", to][..], &["gc"], &["unpin", &shot], &["warm", &shot]]
        {
            if cluster.disturb(patience, &shot, words) {
                cluster.note_chore(words[0]);
            }
            sleep(Duration::from_millis(rng.u64(..2000)));
        }
        let power = || cluster.store_switched.load(Ordering::Relaxed);
        let (before, said) = (power(), cluster.fsck(3 * patience, "--json").output());
        let said = said.ok().and_then(|said| serde_json::from_slice::<Value>(&said.stdout).ok());
        // With the power off, the store's directory is an empty mount point. While an object is
        // spoilt on purpose, fsck is right to complain.
        if let Some(said) = said.filter(|_| before.is_multiple_of(2) && before == power()) {
            let problems = said["problems"].as_array().map_or(&[][..], Vec::as_slice);
            match problems.iter().find(|problem| problem["fault"] != "unreadable") {
                Some(problem) => cluster.damage(&anyhow!("fsck found, under load: {problem}")),
                None if said["sound"] == true => cluster.note_chore("fsck"),
                None => cluster.note_chore("fsck that could not read something"),
            }
        }
    }
}

/// A busy machine can starve its processes or stall its disk. That is a fault like any other,
/// though not of our making, so it is measured and goes in the history.
fn watch_machine(cluster: &Cluster, finished: &AtomicBool, effect: Effect, probe: impl Fn()) {
    let kind = if effect == Effect::Stall { "machine-stalled" } else { "machine-disk-stalled" };
    let mut begin = now();
    while !finished.load(Ordering::Relaxed) {
        sleep(Duration::from_millis(20));
        probe();
        let end = now();
        if end - begin > SECOND / 2 {
            let label = format!("{kind} at {begin}");
            cluster.notes.write(&Line::Fault {
                label: label.clone(),
                kind: kind.into(),
                effect,
                at: begin,
            });
            cluster.notes.write(&Line::Mended { label, at: end });
        }
        begin = end;
    }
}
