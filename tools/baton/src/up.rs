use std::fs;
use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use baton_net::admin::{ClusterProblem, ServerStatus, Status};
use baton_net::keepers::Keeper;
use baton_net::problems::Kind;
use baton_net::security::Role;
use baton_net::{Dialer, Gateway};
use baton_protocol::permission::Identities;
use baton_protocol::{Leases, Level};
use baton_server::{Evidence, FileSystem, Roster, Superblock, UNVOUCHED, credentials};
use bytesize::ByteSize;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use crate::credential;
use crate::format::{LeaseArgs, WitnessArgs};
use crate::local::{ADMIN, Local, MOUNTS, Process, Settings};
use crate::output::progress;
use crate::server::{TrustArgs, usual_state_dir};
use crate::target::connect;

const PATIENCE: Duration = Duration::from_secs(90);
/// How long calls may hang on a dead mount before its watchdog counts as dead too.
const WATCHDOG_PATIENCE: Duration = Duration::from_secs(2);
/// All keepers have been started, so a shard that waits for them for this long waits for a person.
const KEEPER_PATIENCE: Duration = Duration::from_secs(10);
const CREDENTIAL_LIFETIME: Duration = Duration::from_hours(24 * 3650);
/// The fewest that a file system can have.
const KEEPERS: usize = 3;
const GLANCE: Duration = Duration::from_millis(25);

/// Start a cluster on this machine, or whatever of it is not running
#[derive(clap::Args)]
#[command(after_help = "Example:\n  baton up /tmp/farm --servers 5")]
pub struct Args {
    /// Where it keeps its settings, logs, mounts and, by default, its store
    dir: PathBuf,
    /// How many metadata servers [default: 3, or as many as before]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..=1024))]
    servers: Option<u16>,
    // With gateways, mounts hold no keys and share a cache: a task read 0.35 MB from the store,
    // against 6.45. A warm night on one machine was no faster, so there are none by default. Start
    // some to try a farm's layout, or if the store is the limit. See journal/gateways.md.
    /// How many gateways. With any, mounts never open the store [default: 0, or as many as before]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=256))]
    gateways: Option<u16>,
    /// How many keepers: none, or from 3 on. A file system that has had some always needs them [default: 3 for a new file system, or as many as before]
    #[arg(long, value_parser = clap::value_parser!(u16).range(..=16))]
    keepers: Option<u16>,
    /// How many mounts [default: 2, or as many as before]
    #[arg(long)]
    mounts: Option<usize>,
    /// For mounts that start from now on, such as sync_close [default: as before]
    #[arg(long, value_name = "OPTION[,...]")]
    mount_options: Option<String>,
    /// /a/directory, rados://POOL or s3://BUCKET/PREFIX [default: DIR/store]
    #[arg(long, value_name = "URL")]
    store: Option<String>,
    /// Each server's memory for directories [default: 1GiB, or as much as before]
    #[arg(long, value_name = "SIZE", value_parser = crate::input::size)]
    cache: Option<ByteSize>,
    // Keeps other local users from being administrators, and a request costs a server about 2%
    // more. It is off so that a trial needs no credentials. Turn it on wherever the machine is
    // shared, as `make run` does. See journal/security.md and journal/bugs/S12-local-users.md.
    /// Have the servers want credentials, as they do off loopback, and make some in DIR/credentials
    #[arg(long)]
    tls: bool,
    #[command(flatten)]
    leases: LeaseArgs,
    #[command(flatten)]
    witnesses: WitnessArgs,
    #[command(flatten)]
    trust: TrustArgs,
}

pub async fn run(args: Args) -> anyhow::Result<()> {
    for folder in ["run", "log"].map(|folder| args.dir.join(folder)) {
        fs::create_dir_all(&folder).with_context(|| format!("cannot make {}", folder.display()))?;
    }
    let lock = Local::lock(&args.dir)?;
    let (mut local, is_new) = settle(&args)?;
    let _lock = local.with_its_ceph_conf(lock)?;
    choose_addresses(&mut local).await?;
    let has_keepers = prepare_store(&mut local, &args, is_new).await?.has_keepers();
    local.save()?;
    local.settings.has_notes &= !args.trust.trust_store;
    let keepers_started = local.start_keepers().await?;
    if has_keepers {
        local.list_keepers().await?;
        local.found_new_keepers(args.trust.trust_store).await?;
    }
    let servers_started = start_servers(&local).await;
    if servers_started.is_err() {
        return keepers_started.and(servers_started);
    }
    if !std::mem::replace(&mut local.settings.has_notes, true) {
        local.save()?;
    }
    start_gateways(&local).await?;
    if !has_keepers && !local.settings.keepers.is_empty() {
        local.list_keepers().await?;
        until_servers_know_of_keepers(&local).await?;
    }
    start_mounts(&local).await?;
    progress("");
    keepers_started.context("all else is running")?;
    say!("{}", what_to_try(&local).trim_end());
    Ok(())
}

/// The settings that the cluster had, changed as asked, and whether it is a new one.
fn settle(args: &Args) -> anyhow::Result<(Local, bool)> {
    let store = args.store.as_deref().map(baton_store::absolute_url).transpose()?;
    let earlier = Local::find(&args.dir)?;
    let is_new = earlier.is_none();
    let fresh =
        Settings { store: store.clone(), mounts: 2, has_notes: true, ..Settings::default() };
    let mut local = earlier.unwrap_or(Local { dir: args.dir.canonicalize()?, settings: fresh });
    let (dir, had) = (args.dir.display(), local.store());
    ensure!(store.is_none_or(|url| url == had), "{dir} uses the store {had}; choose another DIR");
    if let Some(original) = local.original() {
        bail!(
            "{dir} is a copy of {}, and would change that cluster's store, {had}. Give a copy of the \
             store to `baton adopt`, and run `baton up ANOTHER_DIR --store COPY`. If this \
             directory is to replace that one, move that one away first",
            original.dir.display()
        );
    }
    local.settings.dir = local.dir.clone();

    let had = local.settings.servers.len();
    let servers = args.servers.map_or(if is_new { 3 } else { had }, usize::from);
    ensure!(servers >= had, "{dir} has {had} servers; to empty one, use `baton drain`");
    while local.settings.servers.len() < servers {
        local.settings.servers.push(local.free_address()?);
    }
    let had = local.settings.gateways.len();
    let gateways = args.gateways.map_or(had, usize::from);
    ensure!(gateways >= had, "{dir} has {had} gateways; for fewer, choose another DIR");
    while local.settings.gateways.len() < gateways {
        local.settings.gateways.push(local.free_address()?);
    }
    let had = local.settings.keepers.len();
    let keepers = args.keepers.map_or(had, usize::from);
    ensure!(
        keepers >= had,
        "{dir} has {had} keepers; to take one out of use, run `baton keepers remove`"
    );
    ensure!(!(1..KEEPERS).contains(&keepers), "choose --keepers 0, or at least {KEEPERS}");
    local.want_keepers(keepers)?;
    let mounts = args.mounts.unwrap_or(local.settings.mounts);
    if let Some(extra) = local.mounts().iter().skip(mounts).find(|mount| mount.is_running()) {
        bail!("{} is running; for fewer mounts, first run `baton down {dir}`", extra.name);
    }
    local.settings.mounts = mounts;
    if let Some(list) = args.mount_options.as_ref().filter(|list| !list.is_empty()) {
        local.settings.mount_options = Some(list.clone());
    }
    if args.tls && !local.settings.tls {
        let all = [local.servers(), local.gateways(), local.mounts()];
        let is_idle = all.iter().flatten().all(|it| !it.is_running());
        ensure!(is_idle, "{dir} is running without TLS; first run `baton down {dir}`");
        local.settings.tls = true;
    }
    if let Some(cache) = args.cache {
        local.settings.cache = Some(cache.as_u64().to_string());
    }
    if let Some(conf) = std::env::var_os("CEPH_CONF") {
        local.settings.ceph_conf = Some(std::path::absolute(conf)?);
    }
    Ok((local, is_new))
}

/// A process keeps its port if it can, because the running mounts and servers know it.
async fn choose_addresses(local: &mut Local) -> anyhow::Result<()> {
    let deadline = Instant::now() + Duration::from_secs(3);
    let mut settings = local.settings.clone();
    let addresses = settings.servers.iter_mut().chain(&mut settings.gateways);
    let processes = [local.servers(), local.gateways(), local.keepers()];
    for (process, address) in processes.iter().flatten().zip(addresses.chain(&mut settings.keepers))
    {
        while !process.is_running() && TcpListener::bind(&*address).is_err() {
            // Its last life may still be closing its sockets.
            sleep(GLANCE).await;
            if Instant::now() > deadline {
                *address = local.free_address()?;
            }
        }
    }
    local.settings = settings;
    Ok(())
}

/// Returns the file system's level.
async fn prepare_store(local: &mut Local, args: &Args, is_new: bool) -> anyhow::Result<Level> {
    let leases = &args.leases;
    let url = local.store();
    // A store that has vanished from under a cluster must not be replaced by an empty one.
    let store =
        if is_new { baton_store::create(&url).await } else { baton_store::open(&url).await }?;
    if is_new && Superblock::find(&*store).await?.is_none() {
        let id = baton_server::format(&url, leases.or(Leases::default()), true).await?.id;
        local.put_keepers_disks_aside(id)?;
    }
    let file_system = FileSystem::open(&url).await?;
    let is_vouched_for = file_system.superblock.level.has_keepers()
        || args.trust.trust_store
        || !local.settings.has_notes
        || local.servers().iter().any(Process::is_running)
        || Evidence::read(&usual_state_dir(), &file_system, &url, "")?
            .suffices(&file_system)
            .await?;
    let FileSystem { store, superblock, identity } = file_system;
    let had = superblock.leases;
    let Leases { read, write } = had;
    ensure!(
        leases.or(had) == had,
        "{url} was formatted with leases of {read:?} and {write:?}; for others, use a new store"
    );
    // As a server, since the cluster that may be running may want a credential.
    let authority = credentials::read(&*store).await?;
    let probe = authority.for_own_use("up")?;
    // Another directory may have taken the store over, with the names of our servers.
    let ours = Vec::from_iter(local.servers().into_iter().zip(&local.settings.servers));
    let Roster { servers: mut earlier, keepers, .. } = Roster::read(&*store).await?;
    let is_unserved = earlier.is_empty() && keepers.is_empty() && local.settings.keepers_added == 0;
    // Only `baton forget` takes a server off a roster.
    let knows_us = earlier.iter().any(|it| ours.iter().any(|(our, _)| our.name == it.name));
    ensure!(
        is_new || knows_us || earlier.is_empty(),
        "here {url} leads to a file system that {} has never served: {identity}. Check this \
         machine's CEPH_CONF, AWS_ENDPOINT or disks, or choose another DIR",
        local.dir.display()
    );
    let is_growing = ours.iter().any(|(our, _)| earlier.iter().all(|it| our.name != it.name));
    let has_others = earlier.iter().any(|it| ours.iter().all(|(our, _)| our.name != it.name));
    earlier.retain(|it| {
        is_new || ours.iter().any(|(our, address)| our.name == it.name && **address != it.address)
    });
    let earlier = Vec::from_iter(earlier.into_iter().map(|server| server.address));
    if !earlier.is_empty()
        && let Ok(others) = Dialer::connect_with(&earlier, Some(probe)).await
        && others.cluster().identity == identity
    {
        let at = others.cluster().servers.first().map(|server| server.address.clone());
        bail!("a cluster is running on {url}; use it with --cluster {}", at.unwrap_or_default());
    }
    // Its keepers were those of another such directory, or it has been adopted since it had any.
    let is_vacant = |it: &Keeper| it.address.is_empty() || is_new && it.name.starts_with("keeper-");
    if !keepers.is_empty() && keepers.iter().all(is_vacant) {
        local.want_keepers(KEEPERS)?;
    }
    // Our servers would only wait for each other.
    ensure!(is_vouched_for || has_others, UNVOUCHED);
    for (name, role) in [(ADMIN, Role::Admin), (MOUNTS, Role::ReadWrite)] {
        // After `baton adopt` the store has another authority.
        let is_ours =
            |file: &PathBuf| fs::read_to_string(file).is_ok_and(|pem| authority.has_issued(&pem));
        if let Some(file) = local.credential(name).filter(|file| !is_ours(file)) {
            let _ = fs::remove_file(&file);
            fs::create_dir_all(file.with_file_name(""))?;
            credential::issue(
                &*store,
                name,
                (role, Identities::all_but_root(), Default::default()),
                CREDENTIAL_LIFETIME,
                &file,
            )
            .await?;
        }
    }
    if baton_server::lacks_needed_keepers(&*store).await? {
        match args.keepers {
            Some(0) => baton_server::set_need_of_keepers(&*store, false).await?,
            _ => local.want_keepers(KEEPERS)?,
        }
    }
    // A file system that has been served keeps its level, since nothing undoes a rise.
    if is_unserved && args.keepers != Some(0) {
        // Before any server has joined, so that the logs have keepers from their first record on.
        local.want_keepers(KEEPERS)?;
        local.start_first_keepers().await?;
    }
    let servers = local.servers();
    let names = Vec::from_iter(servers.iter().map(|it| it.name.as_str()));
    if !is_new && !is_unserved && is_growing {
        local.save()?;
        // Those that fail are reported later.
        let _ = local.start_keepers().await?;
        let credential = authority.for_own_use("up")?;
        let may_join = baton_server::may_join(&*store, &identity, &credential, &names).await?;
        ensure!(may_join, "most keepers do not answer, and without them no new server joins");
    }
    // All at once and in order, so that server-0 has shard 0 and owns everything at first.
    let enrol = |roster: &mut Roster| {
        for (gateway, address) in local.gateways().into_iter().zip(&local.settings.gateways) {
            roster.enrol_gateway(&Gateway { name: gateway.name, address: address.clone() })?;
        }
        let mut servers = local.servers().into_iter().zip(&local.settings.servers);
        servers.try_for_each(|(server, address)| roster.enrol(&server.name, address))
    };
    Roster::update(&*store, enrol).await?;
    Ok(Superblock::find(&*store).await?.context("the superblock is missing")?.level)
}

/// Returns once each server runs its own shard.
pub async fn start_servers(local: &Local) -> anyhow::Result<()> {
    let mut servers = local.servers();
    servers.iter_mut().filter(|server| !server.is_running()).try_for_each(Process::start)?;
    let (deadline, mut waits_since) = (Instant::now() + PATIENCE, None);
    loop {
        servers.iter_mut().try_for_each(Process::check)?;
        let late = match connect(&local.settings.servers, local.credential(ADMIN).as_deref()).await
        {
            Ok(dialer) => {
                let status = dialer.status().await?;
                refuse_an_older_store(&status, &servers).await?;
                match status.problems.iter().find(|it| it.problem.kind == Kind::LogWaits) {
                    Some(it) => ensure!(
                        waits_since.get_or_insert_with(Instant::now).elapsed() < KEEPER_PATIENCE,
                        "{}",
                        it.problem
                    ),
                    None => waits_since = None,
                }
                unready(&dialer, &status, &servers)
            }
            Err(error) if error.is_final() => return Err(error.into()),
            Err(_) => servers.iter().collect(),
        };
        let Some(first) = late.first() else { return Ok(()) };
        let (name, log) = (&first.name, first.log.display());
        ensure!(Instant::now() < deadline, "{name} does not serve, and may be paused; see {log}");
        progress(&format!("{} of {} servers ready", servers.len() - late.len(), servers.len()));
        sleep(GLANCE).await;
    }
}

/// Stops the servers that this command has started, since every remedy begins with that.
async fn refuse_an_older_store(status: &Status, servers: &[Process]) -> anyhow::Result<()> {
    let started = || servers.iter().filter(|it| it.was_started());
    let is_news = |it: &&ClusterProblem| started().any(|server| it.servers.contains(&server.name));
    let mut refusals = status.problems.iter().filter(|it| it.problem.is_an_older_store());
    let Some(ClusterProblem { problem, .. }) = refusals.find(is_news) else { return Ok(()) };
    for server in started() {
        server.ended(Instant::now()).await;
    }
    bail!("{}: {}", problem.subject, problem.detail)
}

fn unready<'a>(dialer: &Dialer, status: &Status, servers: &'a [Process]) -> Vec<&'a Process> {
    let cluster = dialer.cluster();
    let serves_own_shard = |server: &&ServerStatus| {
        let own = cluster.server_named(&server.name).map(|server| server.shard);
        let latest = |id| status.servers.iter().flat_map(|s| &s.shards).filter(move |s| s.id == id);
        server.shards.iter().any(|shard| {
            Some(shard.id) == own && shard.serving && latest(shard.id).all(|s| s.term <= shard.term)
        })
    };
    let ready: Vec<_> = status.servers.iter().filter(serves_own_shard).collect();
    servers.iter().filter(|server| ready.iter().all(|ready| ready.name != server.name)).collect()
}

/// They learn of the new level from the store, a moment later.
async fn until_servers_know_of_keepers(local: &Local) -> anyhow::Result<()> {
    let dialer = connect(&local.settings.servers, local.credential(ADMIN).as_deref()).await?;
    let deadline = Instant::now() + PATIENCE;
    while dialer.status().await?.problems.iter().any(|it| it.problem.kind == Kind::NoKeepers) {
        ensure!(Instant::now() < deadline, "a server does not use the keepers; see `baton status`");
        sleep(GLANCE).await;
    }
    Ok(())
}

/// Returns once each gateway answers, and every server knows of it.
async fn start_gateways(local: &Local) -> anyhow::Result<()> {
    let mut gateways = local.gateways();
    gateways.iter_mut().filter(|gateway| !gateway.is_running()).try_for_each(Process::start)?;
    let deadline = Instant::now() + PATIENCE;
    while !gateways.is_empty() {
        gateways.iter_mut().try_for_each(Process::check)?;
        let dialer = connect(&local.settings.servers, local.credential(ADMIN).as_deref()).await?;
        let (status, revision) = (dialer.status().await?, dialer.cluster().revision);
        if status.servers.iter().all(|server| !server.up || server.revision == revision) {
            gateways.retain(|gateway| {
                !status.gateways.iter().any(|it| it.up && it.name == gateway.name)
            });
        }
        if let Some(Process { name, log, .. }) = gateways.first() {
            ensure!(Instant::now() < deadline, "{name} does not answer; see {}", log.display());
            progress(&format!("waiting for {name}"));
            sleep(GLANCE).await;
        }
    }
    Ok(())
}

async fn start_mounts(local: &Local) -> anyhow::Result<()> {
    let mut mounts = local.mounts();
    for (number, mount) in mounts.iter_mut().enumerate().filter(|(_, mount)| !mount.is_running()) {
        // A dead mount keeps its place until the new one takes it.
        let at = local.mountpoint(number);
        if !local.is_mounted(number) {
            fs::create_dir_all(at)?;
        } else if is_dead(&at, WATCHDOG_PATIENCE).await.is_none() {
            local.abort(number)?;
        }
        mount.start()?;
    }
    let deadline = Instant::now() + PATIENCE;
    for (number, mount) in mounts.iter_mut().enumerate() {
        let late = format!("{} does not work; see {}", mount.name, mount.log.display());
        progress(&format!("waiting for {}", mount.name));
        let at = local.mountpoint(number);
        while !local.is_mounted(number) || is_dead(&at, PATIENCE).await.context(late.clone())? {
            mount.check()?;
            ensure!(Instant::now() < deadline, late);
            sleep(GLANCE / 4).await;
        }
        ensure!(matches!(timeout(PATIENCE, tokio::fs::metadata(at)).await, Ok(Ok(_))), late);
    }
    Ok(())
}

/// `None` if the mount gives no answer in time.
async fn is_dead(mountpoint: &Path, patience: Duration) -> Option<bool> {
    let at = mountpoint.to_owned();
    timeout(patience, spawn_blocking(move || baton_fuse::is_dead(&at))).await.ok()?.ok()
}

fn what_to_try(local: &Local) -> String {
    let Settings { servers, gateways, keepers, mounts, .. } = &local.settings;
    let dir = local.dir.display();
    let exe = std::env::args().next().unwrap_or_else(|| "baton".into());
    let mut lines = vec![format!("export BATON_CLUSTER={dir}")];
    if let Some(last) = mounts.checked_sub(1) {
        lines.push(format!("mkdir {dir}/mnt/0/shot010"));
        lines.push(format!("echo hello > {dir}/mnt/0/shot010/notes"));
        lines.push(format!("{exe} move /shot010 --to server-{}", servers.len() - 1));
        lines.push(format!("cat {dir}/mnt/{last}/shot010/notes"));
    }
    lines.extend([format!("{exe} status"), format!("{exe} down {dir}")]);
    let steps: String = lines.iter().map(|line| format!("  {line}\n")).collect();
    let [gateways, keepers] =
        [("gateways", gateways), ("keepers", keepers)].map(|(what, all)| match all.len() {
            0 => String::new(),
            count => format!(" {what}: {count},"),
        });
    format!(
        "Running, with servers: {},{gateways}{keepers} mounts: {mounts}. Try:\n\n{steps}",
        servers.len()
    )
}
