//! The checks that a server makes before it first writes to its store, in their order.

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use anyhow::{anyhow, bail};
use baton_net::problems::Problems;
use baton_net::security::Admission;
use baton_net::{Cluster, Dialer};
use baton_protocol::Level;
use baton_protocol::permission::PermitKey;
use baton_store::{Counted, Store};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::net::TcpListener;

use super::high_water::{self, Evidence, HighWater, UNVOUCHED};
use super::{Compared, FileSystem, Guarded, Reporting, newcomers, revocations};
use crate::process::reachable;
use crate::stored::credentials::{self, Security};
use crate::stored::{Roster, Superblock, wait_for_store};

const SLOW_TO_OPEN: Duration = Duration::from_millis(500);
/// How often a server without a note looks for one that can vouch for its store.
const VOUCHER_GAP: Duration = Duration::from_secs(1);

/// A server that has yet to join. The fields are those of its options.
pub struct Candidate<'a> {
    pub url: &'a str,
    pub name: &'a str,
    pub listen: &'a str,
    pub advertise: Option<String>,
    pub keyless: bool,
    pub security: Security,
    pub state_dir: &'a Path,
    pub trusts_store: bool,
}

/// What a server has once every check has passed.
pub struct Established {
    pub superblock: Superblock,
    /// The metadata is a copy and the blocks are not, so no shard may run.
    pub is_copy: bool,
    /// The store to use. It passes all on to `counted`, and that to `guarded`.
    pub compared: Arc<Compared>,
    pub counted: Arc<Counted>,
    pub guarded: Arc<Guarded>,
    /// The same store, on connections of its own and without any check.
    pub spare_store: Arc<dyn Store>,
    pub high_water: Marks,
    pub listener: TcpListener,
    /// Where others find the listener.
    pub address: String,
    pub admission: Arc<Admission>,
    pub permit_key: PermitKey,
    pub lacks_keepers: Arc<AtomicBool>,
    pub dialer: Dialer,
    pub problems: Arc<Problems>,
}

/// A machine with a note vouches for the store. So one that could not tell by itself gets none until it has joined.
pub enum Marks {
    Noted(HighWater),
    Withheld(Evidence),
}

impl Marks {
    pub fn accept(self) -> HighWater {
        match self {
            Marks::Noted(high_water) => high_water,
            Marks::Withheld(evidence) => evidence.accept(),
        }
    }
}

/// Fails if the store is the wrong one. It waits for as long as the store is silent, or nobody can vouch for it.
pub async fn establish(candidate: Candidate<'_>) -> anyhow::Result<Established> {
    let Candidate { url, name, listen, keyless, .. } = candidate;
    let open = async {
        let file_system = wait_for_store(|| FileSystem::open(url), say).await?;
        let high_water = check_alone(&candidate, &file_system).await?;
        let again = || async { Ok(baton_store::open(url).await?) };
        anyhow::Ok((file_system, high_water, wait_for_store(again, say).await?))
    };
    let mut listener = None;
    let (file_system, high_water, spare_store) = tokio::select! {
        opened = open => opened?,
        never = tell_of_the_wait(listen, &mut listener) => match never {},
    };
    let is_copy = file_system.copied_metadata().inspect(|why| tracing::error!("{why}")).is_some();
    let FileSystem { store, superblock, identity } = file_system;
    let (guarded, problems) = (Guarded::new(store, superblock.id), Arc::<Problems>::default());
    let counted =
        Counted::new(Arc::new(Reporting { store: guarded.clone(), problems: problems.clone() }));
    let store: Arc<dyn Store> = counted.clone();
    let listener = match listener {
        Some(listener) => listener,
        None => baton_net::listen(listen).await.map_err(|error| {
            anyhow!("cannot listen on {listen}: {error}; choose another HOST:PORT with --listen")
        })?,
    };
    let bound = listener.local_addr()?;
    let address = candidate.advertise.clone().unwrap_or(reachable(bound));

    let data_url = baton_store::data_url(url)?;
    let establish = || candidate.security.clone().establish(&store, &problems, name, bound);
    let (admission, credential) = wait_for_store(establish, say).await?;
    let has_keepers = superblock.level.has_keepers();
    let lacks_keepers = revocations::watch(
        guarded.clone(),
        &identity,
        has_keepers,
        admission.clone(),
        problems.clone(),
    );
    let permit_key = wait_for_store(|| credentials::read(&*store), say).await?.permit_key();
    let cluster = Cluster { data_url, keyless, ..Cluster::of(identity, superblock.leases) };
    let dialer = Dialer::knowing(cluster, &[], credential);
    let check = async {
        let compared =
            check_with_others(&candidate, &address, &store, &dialer, &high_water).await?;
        let (cluster, names) = (dialer.cluster(), [name]);
        let may_join = || newcomers::may_join(&*store, &cluster.identity, &admission.own, &names);
        while !wait_for_store(may_join, say).await? {
            say("waiting for most keepers, without which no new server joins");
        }
        anyhow::Ok(compared)
    };
    // The others may be starting too, as after a power cut, and must not wait for our answer meanwhile.
    let compared = tokio::select! {
        compared = check => Arc::new(compared?),
        why = guarded.disowned() => return Err(why),
        never = baton_net::waiting::say_so(&listener) => match never {},
    };
    Ok(Established {
        superblock,
        is_copy,
        compared,
        counted,
        guarded,
        spare_store,
        high_water,
        listener,
        address,
        admission,
        permit_key,
        lacks_keepers,
        dialer,
        problems,
    })
}

/// What the store and this machine's notes can tell.
async fn check_alone(candidate: &Candidate<'_>, file_system: &FileSystem) -> anyhow::Result<Marks> {
    let Candidate { url, name, state_dir, trusts_store, .. } = *candidate;
    let FileSystem { store, superblock, .. } = file_system;
    let evidence = Evidence::read(state_dir, file_system, url, name)?;
    // Keepers vouch for each log when its shard starts.
    let has_keepers = superblock.level.has_keepers();
    if !has_keepers {
        wait_for_store(|| evidence.refuse_an_older_store(file_system), say).await?;
    }
    let is_vouched_for = has_keepers
        || trusts_store
        || wait_for_store(|| evidence.suffices(file_system), say).await?;
    // RADOS lists only by reading every name in its pool, so that is left to the first server with a note.
    let is_first = is_vouched_for && !evidence.has_a_note();
    if superblock.level < Level::L14 && (is_first || !baton_store::is_rados(url)) {
        wait_for_store(|| high_water::refuse_stranded_records(&**store, url), say).await?;
    }
    wait_for_store(|| file_system.check_conditions(), say).await?;
    let marks =
        if is_vouched_for { Marks::Noted(evidence.accept()) } else { Marks::Withheld(evidence) };
    wait_for_store(|| file_system.settle(), say).await?;
    Ok(marks)
}

/// What only the other servers can tell.
async fn check_with_others(
    &Candidate { url, name, .. }: &Candidate<'_>,
    address: &str,
    store: &Arc<dyn Store>,
    dialer: &Dialer,
    marks: &Marks,
) -> anyhow::Result<Compared> {
    loop {
        let earlier = wait_for_store(|| Roster::read(&**store), say).await?;
        refuse_a_namesake(dialer, &earlier, name, address).await?;
        let mut others = earlier.servers;
        others.retain(|it| it.name != name && it.address != address && !it.address.is_empty());
        dialer.check_welcome(&others).await?;
        let admit = || Compared::admitted(store.clone(), url, dialer.clone(), others.clone());
        let compared = wait_for_store(admit, say).await?;
        // A store that takes no probe takes no other write of ours until it has been compared.
        if matches!(marks, Marks::Noted(_))
            || !compared.is_unanswered() && is_any_running(dialer, &others).await
        {
            return Ok(compared);
        }
        say(&format!("waiting for another server: {UNVOUCHED}"));
        tokio::time::sleep(VOUCHER_GAP).await;
    }
}

fn say(waiting: &str) {
    tracing::warn!("{waiting}");
}

/// Listens early if the store is slow to open, so that mounts know to wait too.
async fn tell_of_the_wait(address: &str, listener: &mut Option<TcpListener>) -> Infallible {
    tokio::time::sleep(SLOW_TO_OPEN).await;
    match baton_net::listen(address).await {
        Ok(early) => baton_net::waiting::say_so(listener.insert(early)).await,
        // It is tried again, and reported, once the store has answered.
        Err(_) => std::future::pending().await,
    }
}

/// A server that runs has compared the store with its own notes, or has been vouched for in its turn.
async fn is_any_running(dialer: &Dialer, servers: &[baton_net::Server]) -> bool {
    let asked = servers.iter().map(|it| dialer.ask(it, &baton_net::admin::Request::Status));
    let is_status = |reply| matches!(reply, Ok(baton_net::admin::Reply::Status(_)));
    FuturesUnordered::from_iter(asked).any(|reply| std::future::ready(is_status(reply))).await
}

/// Two servers of one name would take their shard from each other for ever.
async fn refuse_a_namesake(
    dialer: &Dialer,
    roster: &Roster,
    name: &str,
    address: &str,
) -> anyhow::Result<()> {
    let moved = |server: &&baton_net::Server| server.name == name && server.address != address;
    if let Some(earlier) = roster.servers.iter().find(moved)
        && let Ok(baton_net::admin::Reply::Status(status)) =
            dialer.ask(earlier, &baton_net::admin::Request::Status).await
        && status.name == name
    {
        bail!("{name} is running at {}; stop it, or choose another --name", earlier.address);
    }
    Ok(())
}
