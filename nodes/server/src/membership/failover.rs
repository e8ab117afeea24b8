//! Drives the failover monitor: heartbeats, store heartbeats, and the starting and stopping of
//! shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_failover::{Config, Effect, FailoverMonitor, Host, Input, NoAnswer, StoreHeartbeat};
use baton_net::problems::Kind;
use baton_net::{Cluster, LARGE, clock};
use baton_protocol::{ShardId, Tick};
use baton_shard::{Claim, Mark};
use baton_store::{Condition, Hedger, StoreError};
use futures::future::ready;
use futures::{StreamExt, stream};
use tokio::sync::{Notify, mpsc};
use tokio::time::{sleep, timeout};
use tracing::{info, warn};

use crate::health::keeper_watch;
use crate::host::{Command, Hosted, Hosting};
use crate::membership::gossip::{self, Gossiper};
use crate::node::Node;
use crate::node::clocks::Clocks;
use crate::node::messages::{Gossip, TO_MONITOR_MAX, ToMonitor};
use crate::stored::{self, Roster};

/// Heartbeats tell of a new roster sooner. This is for a server that no longer gets any.
const ROSTER_CHECK: Duration = Duration::from_secs(5);
/// While all is well the thread naps this long before it listens again. Waking for each heartbeat
/// of each server would be most of what an idle server does.
const NAP: Duration = Duration::from_millis(50);
/// Heartbeats do not pass through the shards, so a stuck one would be nobody's to take over. If its
/// thread has not run for this many rounds and this long, the shard is started anew.
const HALTED_ROUNDS: u32 = 8;
const HALTED: Duration = Duration::from_secs(1);
/// So it is if its thread has had this much of a processor without a word. A task that it is in must have
/// a strike first, or it would stop the successor too.
const SPINNING: Duration = Duration::from_millis(1200);
/// That may only have been long work, which the successor has too. So it is not done again for this long.
const SPINNING_GAP: Duration = Duration::from_secs(600);
/// It keeps its priority until any task has been proven stuck. An honest one would starve, and be refused for that.
const DEMOTION: Duration = Duration::from_secs(12);
/// Such a thread keeps its memory until it wakes.
const ABANDONED_MAX: usize = 2;
/// A thread that does run may have a long piece of work, which a successor would have too. This many
/// rounds without a word from it, half a minute or so, end the process.
const STUCK_ROUNDS: u32 = 300;
const FEW_ROUNDS: Duration = Duration::from_millis(500);
const LATE_STORE_HEARTBEAT: Duration = Duration::from_millis(50);
const STORE_HEARTBEAT_KEYS: u32 = 10;
/// Of a hundred daemons, so many keys miss about one.
const TRIAL_KEYS: u32 = 512;
const TRIAL_KEYS_AT_ONCE: usize = 32;
const ROSTER_GAP: Duration = Duration::from_millis(50);

/// Since a shard last reported. Rounds stand still while the process is paused.
struct Quiet {
    since: Tick,
    rounds: u32,
    /// Those of them, on end, in which its thread was not running or ready to.
    halted_rounds: u32,
    /// Its thread's processor time when it was first seen outside any long task, if it has been ever since.
    spinning_from: Option<Duration>,
}

struct FailoverDriver {
    node: Arc<Node>,
    hosting: Arc<Hosting>,
    gossiper: Arc<Gossiper>,
    monitor: FailoverMonitor,
    effects: Vec<Effect>,
    hedger: Arc<Hedger>,
    camp: BTreeSet<ShardId>,
    quiet: BTreeMap<ShardId, Quiet>,
    /// The shards whose threads had stopped running or were spinning, until those end.
    abandoned: Vec<Hosted>,
    lets_spin_until: Tick,
    clocks: Clocks,
    is_overruled: bool,
    roster_revision: u64,
    roster_is_stale: Arc<Notify>,
}

/// The store is used from the main runtime, because its pooled connections must not belong to a thread that
/// naps.
pub async fn run(
    hosting: Arc<Hosting>,
    gossiper: Arc<Gossiper>,
    mut news: mpsc::Receiver<ToMonitor>,
) {
    let node = hosting.node.clone();
    let leases = node.dialer.cluster().leases;
    let mut watch = FailoverDriver {
        monitor: FailoverMonitor::new(Config {
            me: node.me.shard,
            nonce: fastrand::u64(..),
            leases,
        }),
        camp: [node.me.shard].into(),
        node,
        hosting,
        gossiper,
        effects: Vec::new(),
        hedger: Arc::new(Hedger::new(LATE_STORE_HEARTBEAT, 4 * STORE_HEARTBEAT_KEYS)),
        quiet: BTreeMap::new(),
        abandoned: Vec::new(),
        lets_spin_until: Tick(0),
        clocks: Clocks::default(),
        is_overruled: false,
        roster_revision: 0,
        roster_is_stale: Arc::default(),
    };
    watch.node.main.spawn(follow_roster(watch.node.clone(), watch.roster_is_stale.clone()));
    let mut batch = Vec::new();
    loop {
        watch.meet_new_servers();
        if watch.node.level().has_keepers() {
            watch.step(Input::LacksKeepers(watch.node.lacks_keepers.load(Relaxed)));
        }
        batch.drain(..).for_each(|news| watch.hear(news));
        let now = clock::tick();
        let wake = watch.monitor.poll(now, &mut watch.effects);
        watch.hosting.set_contact(watch.monitor.contact());
        let only_beats = watch.effects.iter().all(|effect| matches!(effect, Effect::Broadcast(_)));
        std::mem::take(&mut watch.effects).into_iter().for_each(|effect| watch.carry_out(effect));
        watch.publish_hosts();
        watch.hosting.review_stand_ins();
        if only_beats && watch.monitor.is_calm() {
            // Lets the heartbeats go out first.
            tokio::task::yield_now().await;
            std::thread::sleep(NAP.min(wake - now));
            tokio::task::yield_now().await;
        }
        let _ = timeout(wake - clock::tick(), news.recv_many(&mut batch, TO_MONITOR_MAX)).await;
    }
}

impl FailoverDriver {
    fn step(&mut self, input: Input) {
        self.monitor.step(clock::tick(), input, &mut self.effects);
    }

    fn meet_new_servers(&mut self) {
        let cluster = self.node.dialer.cluster();
        if std::mem::replace(&mut self.roster_revision, cluster.revision) != cluster.revision {
            let servers: Vec<_> = cluster.servers.iter().map(|server| server.shard).collect();
            for &server in servers.iter().filter(|&&server| server != self.node.me.shard) {
                let speak = || gossip::speak_to(self.gossiper.clone(), server);
                self.gossiper.peers.meet(server, speak);
            }
            self.step(Input::Servers(servers));
            cluster.vacant.iter().for_each(|shard| self.step(Input::Vacant(*shard)));
            self.gossiper.checks.forget(&cluster.vacant);
        }
    }

    fn hear(&mut self, news: ToMonitor) {
        match news {
            ToMonitor::Input(input) => self.step(input),
            ToMonitor::Shard { shard, nonce, input } => {
                let mut shards = self.hosting.shards.lock();
                if shards.get(&shard).is_some_and(|hosted| hosted.nonce == nonce) {
                    self.quiet.remove(&shard);
                    if let Input::Stopped { .. } = input {
                        shards.remove(&shard);
                        self.roster_is_stale.notify_one();
                    }
                    drop(shards);
                    self.step(input);
                }
            }
            ToMonitor::Heartbeat { from, revision, clock, heartbeat } => {
                self.clocks.hear(clock::tick(), from, clock);
                if revision > self.node.roster.borrow().revision {
                    self.roster_is_stale.notify_one();
                }
                if let Some(host) = self.node.dialer.cluster().server(from)
                    && !self.node.level().has_keepers()
                {
                    for (&shard, run) in heartbeat.runs() {
                        let mark = Mark { term: run.term, position: run.position, fence: None };
                        self.node.high_water.hear(&host.name, shard, mark);
                    }
                }
                self.step(Input::Heartbeat { from, heartbeat });
            }
            ToMonitor::Caller(connection) => {
                tokio::spawn(gossip::listen(self.gossiper.clone(), connection));
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        let (node, hosting) = (self.node.clone(), self.hosting.clone());
        match effect {
            Effect::Broadcast(heartbeat) => {
                let (from, revision) = (node.me.shard, node.roster.borrow().revision);
                let clock = self.clocks.show(clock::tick(), clock::own_wall());
                let rack = String::new();
                let gossip = Gossip::Heartbeat { from, rack, revision, clock, heartbeat };
                self.gossiper.peers.tell_all(&gossip);
                if node.overload.is_to_be_told(clock::tick()) {
                    node.dialer.hear_of_overload(from);
                    self.gossiper.peers.tell_all(&Gossip::Overloaded { from });
                }
                self.log_changes_of_camp();
                self.check_for_stuck_shards();
                self.report_lack_of_progress();
                self.review_clock();
            }
            Effect::ReadClaim(shard) => {
                self.ask_store(async move { read_claim(&hosting, shard).await })
            }
            Effect::WriteStoreHeartbeat(store_heartbeat) => {
                let hedger = self.hedger.clone();
                self.ask_store(async move {
                    hosting.reach.until_whole().await;
                    write_store_heartbeat(&node, &hedger, store_heartbeat).await
                })
            }
            Effect::ReadStoreHeartbeat(server) => self.ask_store(async move {
                let key = StoreHeartbeat::key(server);
                let store_heartbeat = match stored::get(&*node.store, &key).await {
                    Ok(found) => Ok(found.map(|(padded, _): ((_, Vec<u8>), _)| padded.0)),
                    Err(error) if error.is::<StoreError>() => Err(NoAnswer),
                    // It is no sign of life. A server that lives soon replaces it.
                    Err(_) => {
                        let why = "it cannot be read, and may be deleted";
                        node.problems.raise_for(2 * ROSTER_CHECK, Kind::Damaged, &key, why);
                        Ok(None)
                    }
                };
                Input::StoreHeartbeatRead { server, store_heartbeat }
            }),
            Effect::TryWholeStore => {
                self.ask_store(async move { Input::WholeStoreTried(try_every_daemon(&node).await) })
            }
            Effect::CallKeepers => self.ask_store(async move {
                let have_answered = keeper_watch::do_most_answer(&node).await;
                Input::KeepersCalled(have_answered.then_some(()).ok_or(NoAnswer))
            }),
            Effect::Start { shard, succeeds, sighting, reason } => {
                info!(%shard, from = node.host_name(shard), %reason, "taking a shard");
                match Hosted::start(hosting.clone(), shard, succeeds, sighting) {
                    Ok(hosted) => drop(hosting.shards.lock().insert(shard, hosted)),
                    Err(error) => {
                        warn!(%shard, %error, "cannot start a thread for the shard");
                        self.step(Input::Stopped { shard, damaged: false });
                    }
                }
            }
            Effect::Warn(shard) => {
                if let Some(hosted) = hosting.shards.lock().get(&shard) {
                    hosted.suggest(Command::Input(baton_shard::Input::Warn));
                }
            }
            Effect::Resign(shard) => {
                info!(%shard, "resigning, once the leases have run out");
                let resign = Command::Input(baton_shard::Input::Resign);
                if let Some(hosted) = hosting.shards.lock().get(&shard).cloned() {
                    tokio::spawn(async move { hosted.tell(resign).await });
                }
            }
            Effect::Stop(shard) => {
                info!(%shard, "another server has taken the shard");
                hosting.shards.lock().remove(&shard).iter().for_each(Hosted::stop);
            }
        }
    }

    fn ask_store(&self, answer: impl Future<Output = Input> + Send + 'static) {
        let monitor = self.hosting.monitor.clone();
        self.node
            .main
            .spawn(async move { monitor.send(ToMonitor::Input(answer.await)).await.is_ok() });
    }

    fn publish_hosts(&self) {
        let known = self.node.dialer.cluster();
        let news = self.monitor.hosts().filter(|(shard, host)| host.term > known.term_of(*shard));
        let hosts: BTreeMap<_, _> = news.collect();
        let claimants = self.monitor.claimants();
        if !hosts.is_empty() || claimants != known.claimants {
            self.node.dialer.learn(Cluster { hosts, claimants, ..Cluster::default() });
        }
    }

    fn check_for_stuck_shards(&mut self) {
        let (shards, now) = (self.hosting.shards.lock().clone(), clock::tick());
        self.quiet.retain(|shard, _| shards.contains_key(shard));
        self.abandoned.retain(|hosted| !hosted.has_ended());
        for (shard, hosted) in shards {
            let quiet = self.quiet.entry(shard).or_insert(Quiet {
                since: now,
                rounds: 0,
                halted_rounds: 0,
                spinning_from: None,
            });
            quiet.rounds += 1;
            assert!(quiet.rounds < STUCK_ROUNDS, "the thread of shard {shard} is stuck");
            let is_halted = quiet.rounds > 2 && hosted.is_halted();
            quiet.halted_rounds = if is_halted { quiet.halted_rounds + 1 } else { 0 };
            let has_halted = quiet.halted_rounds >= HALTED_ROUNDS && now - quiet.since >= HALTED;
            let may_spin = quiet.rounds > 2 && !is_halted && hosted.reading().status.serving;
            let used = may_spin.then(|| hosted.time_within_budgets()).flatten();
            quiet.spinning_from = used.and(quiet.spinning_from).or(used);
            let spins =
                used.zip(quiet.spinning_from).is_some_and(|(to, from)| to >= from + SPINNING)
                    && now >= self.lets_spin_until;
            if self.abandoned.len() < ABANDONED_MAX
                && (has_halted || spins && hosted.warn_successors())
            {
                // To its successor it is a frozen server like any other, and the fence stops it.
                let why = if spins { "is spinning" } else { "has stopped running" };
                warn!(%shard, "giving the shard up, because its thread {why}");
                if spins {
                    self.lets_spin_until = now + SPINNING_GAP;
                    hosted.demote_after(DEMOTION);
                }
                hosted.stop();
                let (nonce, input) = (hosted.nonce, Input::Stopped { shard, damaged: false });
                self.hear(ToMonitor::Shard { shard, nonce, input });
                self.abandoned.push(hosted);
            }
        }
    }

    fn report_lack_of_progress(&self) {
        for (shard, time) in self.monitor.without_progress() {
            let (host, seconds) = (self.node.host_name(shard), time.as_secs());
            let why = format!("it has made no progress for {seconds} s, and was last on {host}");
            self.node.problems.raise_for(
                FEW_ROUNDS,
                Kind::NoProgress,
                &format!("shard {shard}"),
                why,
            );
        }
    }

    fn review_clock(&mut self) {
        let servers = self.node.dialer.cluster().servers.len();
        let verdict = self.clocks.review(clock::tick(), clock::own_wall(), servers);
        clock::overrule(verdict);
        if !std::mem::replace(&mut self.is_overruled, verdict.is_some()) && self.is_overruled {
            warn!("this machine's clock is wrong, so the server goes by those of the others");
        }
    }

    fn log_changes_of_camp(&mut self) {
        let (camp, cluster) = (self.monitor.camp(), self.node.dialer.cluster());
        for server in camp.symmetric_difference(&self.camp).filter_map(|&id| cluster.server(id)) {
            match camp.contains(&server.shard) {
                true => info!(server = server.name, "in touch"),
                false => warn!(server = server.name, "lost touch"),
            }
        }
        self.camp = camp;
    }
}

/// A server that can write any of a few objects has the store. If some others stall, a successor would
/// most likely wait for them too, and `reach` finds out whether it would not.
async fn write_store_heartbeat(node: &Node, hedger: &Hedger, heartbeat: StoreHeartbeat) -> Input {
    let (key, padded) = (&StoreHeartbeat::key(node.me.shard), &(heartbeat, vec![0_u8; LARGE]));
    let attempt = |number| async move {
        let key = if number == 0 { key.clone() } else { format!("{key}.{number}") };
        stored::put(&*node.store, &key, padded, Condition::Always).await
    };
    let written = hedger.run((STORE_HEARTBEAT_KEYS, Duration::ZERO), attempt).await;
    Input::StoreHeartbeatWritten(written.map_err(|_| NoAnswer))
}

/// Looks for objects that are not there, on the connections that shards use. Only RADOS has parts.
async fn try_every_daemon(node: &Node) -> Result<(), NoAnswer> {
    let look = |number| async move {
        stored::is_within_reach(&*node.store, &format!("absent/{number}")).await
    };
    let looks = stream::iter(0..TRIAL_KEYS).map(look).buffer_unordered(TRIAL_KEYS_AT_ONCE);
    (!node.is_on_rados || looks.all(ready).await).then_some(()).ok_or(NoAnswer)
}

async fn read_claim(hosting: &Hosting, shard: ShardId) -> Input {
    let node = &hosting.node;
    let read = stored::get::<Claim>(&*node.store, &Claim::key(shard)).await;
    let claim =
        match read.inspect_err(|error| warn!(%shard, %error, "cannot read the shard's claim")) {
            Ok(None) => Ok(None),
            Ok(Some((Claim { term, host, .. }, _))) => {
                server_named(node, &host).await.map(|server| Some(Host { term, server }))
            }
            Err(error) if error.is::<StoreError>() => Err(NoAnswer),
            Err(error) => {
                node.problems.raise_for(2 * ROSTER_CHECK, Kind::Damaged, &Claim::key(shard), error);
                hosting.stand_ins.cannot_start(shard);
                return Input::ClaimIsDamaged(shard);
            }
        };
    Input::Claim { shard, claim }
}

/// A host that is not in our roster has only just joined, or has been forgotten. Then this server counts as
/// one that has abandoned the shard.
async fn server_named(node: &Node, host: &str) -> Result<ShardId, NoAnswer> {
    let known = || node.dialer.cluster().server_named(host).map(|server| server.shard);
    if known().is_none() {
        node.adopt_roster(Roster::read(&*node.store).await.map_err(|_| NoAnswer)?);
    }
    let is_any_forgotten = !node.dialer.cluster().vacant.is_empty();
    known().or(is_any_forgotten.then_some(node.me.shard)).ok_or(NoAnswer)
}

async fn follow_roster(node: Arc<Node>, stale: Arc<Notify>) {
    loop {
        // Commands change the keepers in the store, and tell no server.
        let check = if node.level().has_keepers() { ROSTER_CHECK / 5 } else { ROSTER_CHECK };
        let _ = timeout(check, stale.notified()).await;
        match Roster::read(&*node.store).await {
            Ok(roster) => node.adopt_roster(roster),
            Err(error) => warn!(%error, "cannot read the roster"),
        }
        sleep(ROSTER_GAP).await;
    }
}
