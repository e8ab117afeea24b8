//! Decides which server runs which shard. It does no I/O and reads no clock.
//!
//! Safety never depends on it: a successor fences the shard's log, whatever made it try. A wrong
//! decision here costs the shard's writers one read lease, and a late one keeps them waiting.
//!
//! | What happened to a shard's host | How the others know | Who takes the shard |
//! |---|---|---|
//! | Killed | Its port refuses them | The least loaded of the majority |
//! | Paused, or cut off from the majority | 0.8 s without a heartbeat | The same |
//! | Cut off from the store | It says so, while their own writes succeed | The same |
//! | The same, and heard only by others that are too | Its store heartbeat stands still | The same |
//! | Unable to start it for want of keepers | It says so, in the same way | The same, among those that keepers vouch to |
//! | Gone with most of the cluster | Its store heartbeat in the store stands still | The largest camp left |
//! | Nothing, but it stands in for a server that is back | That server asks it to resign, once all of the store answers it | That server |
//! | Back, while the store refuses a successor's claim | Its heartbeats show that it runs the shard | Nobody |
//! | The store stalls for all | Their own writes stall too | Nobody |
//! | Anything but death, while most keepers are away | The keepers do not answer them either | Nobody |
//!
//! A server that keeps failing would stop a shard for good if it got it each time, since every
//! successor first waits out a read lease. So one that has just started or woken, or does not run
//! its own shard, comes last for any shard, and no host resigns for one that is new or flapping.
//! A slow server comes after the other steady ones, and leaves its own shard with a faster host.
//!
//! ```text
//! let mut monitor = FailoverMonitor::new(config);
//! monitor.step(now, Input::Servers(roster), &mut effects);
//! loop {
//!     for input in whatever_has_arrived { monitor.step(now, input, &mut effects) }
//!     let wake = monitor.poll(now, &mut effects);
//!     carry out the effects, then sleep until `wake` or the next input
//! }
//! ```

mod interface;
mod peers;
mod queue;
mod roll_call;
mod stalls;
mod store_heartbeats;
mod trial;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Contact, ShardId, Sighting, Tick};
pub use interface::*;

use crate::peers::{PROBATION, Peers};
use crate::queue::{Load, queue_for};
use crate::roll_call::RollCall;
use crate::stalls::Stalls;
use crate::store_heartbeats::{OUTAGE, StoreHeartbeats};
use crate::trial::Trial;

const HEARTBEAT: Duration = Duration::from_millis(100);
const SILENCE: Duration = Duration::from_millis(800);
/// A server is new for this long after it has started, or woken from a pause that others have noticed.
const NEW: Duration = Duration::from_millis(1600);
/// How long each candidate leaves a shard to the one before it.
const TURN: Duration = Duration::from_millis(300);
/// How long a server must have been fit before it takes a shard from a host that is fit too.
const SETTLE: Duration = Duration::from_secs(1);
/// A host that has been asked to resign has this many read leases to do so.
const RESIGNATION: u32 = 5;
/// A shard that has just been taken over has a backlog to serve, and a second replay would double its
/// clients' wait. Merely to even the load, it is not moved for this many read leases.
const CONVALESCENCE: u32 = 5;
/// If the store keeps a successor waiting as well, the trouble may be with the shard's objects,
/// and passing it round would only slow its return.
const SUCCESSOR_OUTAGE: Duration = Duration::from_secs(5);
/// An overloaded host that somebody still hears keeps its shards for so much longer. A successor would have the
/// same crowd, and all of its handshakes too.
const STRUGGLE: Duration = Duration::from_secs(3);
/// Someone must restore a damaged object, and trying sooner would only fill the log.
const DAMAGED_RETRY: Duration = Duration::from_secs(10);

pub struct FailoverMonitor {
    config: Config,
    /// The time during which this monitor has been running. It stands still while the process is
    /// paused or starved, so that a server does not blame others for its own deafness.
    now: Tick,
    driver_now: Tick,
    new_until: Tick,
    stalls: Stalls,
    next_round: Tick,
    /// Something has happened that should not wait for the next round.
    hurried: bool,
    peers: Peers,
    store_heartbeats: StoreHeartbeats,
    fit_since: Option<Tick>,
    /// A shard that it started meanwhile would only wait.
    lacks_keepers_since: Option<Tick>,
    roll_call: RollCall,
    trial: Trial,
    slow: BTreeSet<ShardId>,
    shards: BTreeMap<ShardId, Ward>,
    runs: BTreeMap<ShardId, Run>,
    resigning: BTreeSet<ShardId>,
    /// Shards that this server asks their hosts for.
    wants: BTreeSet<ShardId>,
    is_leaving: bool,
}

/// What is known of one shard, wherever it runs.
struct Ward {
    host: Host,
    /// When the server in `host` was learnt.
    since: Tick,
    /// The same for its term.
    term_since: Tick,
    has_served: bool,
    /// When a host was last known to be able to commit.
    progressed: Tick,
    /// The store has said no to its log since it last served.
    was_refused: bool,
    /// The last heartbeat of a host. It tells a successor when that host's leases end.
    sighting: Option<Sighting>,
    /// Why this server should take it, and since when.
    wanting: Option<(Reason, Tick)>,
    reading_claim: bool,
    /// This server would take it but for its damaged claim, and no ally was first to say so.
    stands_in: bool,
    not_before: Tick,
}

impl FailoverMonitor {
    pub fn new(config: Config) -> FailoverMonitor {
        FailoverMonitor {
            config,
            now: Tick(0),
            driver_now: Tick(0),
            new_until: Tick(0) + NEW,
            stalls: Stalls::default(),
            next_round: Tick(0),
            hurried: false,
            peers: Peers::new(config.me),
            store_heartbeats: StoreHeartbeats::default(),
            fit_since: None,
            lacks_keepers_since: None,
            roll_call: RollCall::default(),
            trial: Trial::default(),
            slow: BTreeSet::new(),
            shards: BTreeMap::new(),
            runs: BTreeMap::new(),
            resigning: BTreeSet::new(),
            wants: BTreeSet::new(),
            is_leaving: false,
        }
    }

    /// Where each shard probably runs, for clients and for other shards.
    pub fn hosts(&self) -> impl Iterator<Item = (ShardId, Host)> {
        self.shards.iter().map(|(&shard, ward)| (shard, ward.host))
    }

    /// The shards that nobody can take, because their claims are refused or damaged. Each comes with a
    /// server that is trying, which can tell clients so, and with the term that it would end.
    pub fn claimants(&self) -> BTreeMap<ShardId, Host> {
        let allies = self.peers.allies(self.now).map(|(server, ally)| (server, &ally.runs));
        let mut claimants = BTreeMap::new();
        for (server, runs) in BTreeMap::from_iter(allies.chain([(self.config.me, &self.runs)])) {
            for (shard, _) in runs.iter().filter(|(_, run)| run.is_claimant()) {
                let term = self.shards.get(shard).map_or(0, |ward| ward.host.term);
                claimants.entry(*shard).or_insert(Host { term, server });
            }
        }
        let (own, allies) = (self.stands_in_for(), self.peers.allies(self.now));
        let allies = allies.map(|(server, ally)| (server, &ally.stands_in_for));
        for (server, shards) in BTreeMap::from_iter(allies.chain([(self.config.me, &own)])) {
            for (shard, ward) in shards.iter().filter_map(|it| self.shards.get_key_value(it)) {
                claimants.entry(*shard).or_insert(Host { term: ward.host.term, server });
            }
        }
        claimants
    }

    /// The shards that have been unable to commit for longer than two takeovers would explain, each with
    /// that time. One whose host only others can hear is theirs to judge.
    pub fn without_progress(&self) -> impl Iterator<Item = (ShardId, Duration)> {
        let (now, limit) = (self.now, 2 * (self.config.leases.read + 2 * SETTLE));
        let can_tell = move |host| {
            host == self.config.me
                || self.peers.ally(now, host).is_some()
                || self.peers.is_lost(now, host) && self.prevails()
        };
        let late = self.shards.iter().filter(move |(_, ward)| now - ward.progressed > limit);
        late.filter(move |(_, ward)| can_tell(ward.host.server))
            .map(move |(&shard, ward)| (shard, now - ward.progressed))
    }

    fn stands_in_for(&self) -> BTreeSet<ShardId> {
        self.shards.iter().filter(|(_, ward)| ward.stands_in).map(|(shard, _)| *shard).collect()
    }

    /// This server, and those that it hears and that hear it.
    pub fn camp(&self) -> BTreeSet<ShardId> {
        self.peers.camp(self.now)
    }

    /// For this server's shards, which blame no client for a silence that may be their own.
    pub fn contact(&self) -> Contact {
        if self.shards.len() == 1 {
            Contact::OnlyServer
        } else if self.peers.is_majority_prompt(self.now) {
            Contact::Majority
        } else if !self.peers.is_majority(self.now) && self.are_all_others_still() {
            Contact::Survivor
        } else {
            Contact::Unsure
        }
    }

    fn are_all_others_still(&self) -> bool {
        let camp = self.camp();
        self.shards.keys().all(|it| camp.contains(it) || self.store_heartbeats.is_still(*it))
    }

    /// Whether nothing is under way for which a heartbeat might be urgent.
    pub fn is_calm(&self) -> bool {
        !self.is_uneasy() && self.wants.is_empty() && self.resigning.is_empty()
    }

    pub fn step(&mut self, now: Tick, input: Input, out: &mut Vec<Effect>) {
        let now = self.advance(now);
        match input {
            Input::Servers(servers) => servers.into_iter().for_each(|server| self.enrol(server)),
            Input::Vacant(shard) => {
                self.enrol(shard);
                self.peers.forget(shard);
            }
            Input::Heartbeat { from, heartbeat } => {
                heartbeat.hosts.iter().for_each(|&(shard, host)| self.learn(shard, host, out));
                self.sight(&heartbeat);
                if heartbeat.hears.contains(&self.config.me) {
                    heartbeat.runs.iter().for_each(|(&shard, run)| self.note(shard, run));
                }
                self.hurried |= self.peers.ally(now, from).is_some_and(|before| {
                    heartbeat.camp.len() < before.camp.len()
                        || heartbeat.runs.len() < before.runs.len()
                });
                self.peers.hear(now, from, heartbeat);
            }
            Input::Refused(server) => {
                if self.peers.ally(now, server).is_some() {
                    self.next_round = now;
                }
                self.peers.refused_by(now, server);
            }
            Input::Running { shard, run } => {
                let Some(known) = self.runs.get_mut(&shard) else { return };
                if std::mem::replace(known, run).term != run.term {
                    self.next_round = now;
                }
                self.learn(shard, Host { term: run.term, server: self.config.me }, out);
                self.note(shard, &run);
                if run.is_claimant() && self.is_hosted_elsewhere(shard) {
                    self.end_run(shard, TURN);
                    out.push(Effect::Stop(shard));
                }
            }
            Input::LacksKeepers(lacks) => {
                self.roll_call.has_keepers = true;
                self.lacks_keepers_since = lacks.then(|| self.lacks_keepers_since.unwrap_or(now));
            }
            Input::Slow(servers) => self.slow = servers,
            Input::Overloaded(server) => self.peers.hear_of_overload(now, server),
            Input::Leave => (self.is_leaving, self.next_round) = (true, now),
            Input::Stopped { shard, damaged } => {
                self.end_run(shard, if damaged { DAMAGED_RETRY } else { TURN })
            }
            Input::Claim { shard, claim } => self.consider(shard, claim, out),
            Input::WholeStoreTried(result) => self.trial.ended(now, result),
            Input::KeepersCalled(result) => {
                self.roll_call.ended(now, result);
                self.hurried = true;
            }
            Input::ClaimIsDamaged(shard) => self.meet_damage(shard),
            Input::StoreHeartbeatWritten(result) => self.store_heartbeats.written(now, result),
            Input::StoreHeartbeatRead { server, store_heartbeat } => {
                self.store_heartbeats.read(now, server, store_heartbeat)
            }
        }
    }

    /// Returns when to call it again, if no input comes first.
    pub fn poll(&mut self, driver_now: Tick, out: &mut Vec<Effect>) -> Tick {
        let now = self.advance(driver_now);
        let round = now >= self.next_round;
        if round {
            self.next_round = now + HEARTBEAT;
            if self.is_uneasy() {
                out.extend(self.store_heartbeats.write(now, self.config.nonce, &self.camp()));
            }
            out.push(Effect::Broadcast(self.heartbeat()));
            if self.peers.is_slipping(now) {
                out.extend(self.runs.keys().map(|&shard| Effect::Warn(shard)));
            }
        }
        if std::mem::take(&mut self.hurried) || round {
            self.decide(out);
        }
        driver_now + (self.next_round - now)
    }

    fn advance(&mut self, driver_now: Tick) -> Tick {
        self.now = self.now + (driver_now - self.driver_now).min(2 * HEARTBEAT);
        if self.driver_now > Tick(0) {
            self.stalls.note(self.now, driver_now - self.driver_now);
        }
        if driver_now - self.driver_now >= SILENCE {
            (self.new_until, self.fit_since) = (self.now + NEW, None);
            self.peers.pardon();
        }
        self.driver_now = driver_now;
        self.now
    }

    fn end_run(&mut self, shard: ShardId, retry_after: Duration) {
        self.next_round = self.now;
        self.runs.remove(&shard);
        if let Some(ward) = self.shards.get_mut(&shard) {
            ward.not_before = self.now + retry_after;
        }
    }

    fn is_new(&self) -> bool {
        self.now < self.new_until
    }

    fn enrol(&mut self, server: ShardId) {
        self.peers.add(self.now, server);
        self.shards.entry(server).or_insert(Ward {
            host: Host { term: 0, server },
            since: self.now,
            term_since: self.now,
            has_served: false,
            progressed: self.now,
            was_refused: false,
            sighting: None,
            wanting: None,
            reading_claim: false,
            stands_in: false,
            not_before: self.now,
        });
    }

    /// Whether anybody may soon need this server's store_heartbeat, as evidence for or against a
    /// takeover.
    fn is_uneasy(&self) -> bool {
        let is_ailing = |runs: &BTreeMap<ShardId, Run>, outage: Duration| {
            runs.is_empty()
                || outage > HEARTBEAT
                || runs.values().any(|run| !run.serving || run.stalled_for > HEARTBEAT)
        };
        self.peers.is_anyone_late(self.now)
            || is_ailing(&self.runs, self.store_heartbeats.outage(self.now))
            || self.peers.allies(self.now).any(|(_, ally)| is_ailing(&ally.runs, ally.store_outage))
    }

    fn heartbeat(&self) -> Heartbeat {
        Heartbeat {
            sent: self.driver_now.into(),
            hears: self.peers.heard(self.now),
            misses: self.peers.missed(self.now),
            is_new: self.is_new(),
            camp: self.camp(),
            store_outage: self
                .store_heartbeats
                .outage(self.now)
                .max(self.lacks_keepers_since.map_or(Duration::ZERO, |it| self.now - it)),
            runs: self.runs.clone(),
            wants: self.wants.clone(),
            stands_in_for: self.stands_in_for(),
            is_leaving: self.is_leaving,
            hosts: self.hosts().collect(),
        }
    }

    fn learn(&mut self, shard: ShardId, host: Host, out: &mut Vec<Effect>) {
        let Some(ward) = self.shards.get_mut(&shard) else { return };
        if host.term > ward.host.term {
            // A server that claims at each of its starts would otherwise never be late.
            if host.server != ward.host.server || ward.host.term == 0 {
                ward.since = self.now;
            }
            (ward.host, ward.term_since) = (host, self.now);
            (ward.has_served, ward.wanting, ward.stands_in) = (false, None, false);
            if host.server != self.config.me && self.runs.remove(&shard).is_some() {
                out.push(Effect::Stop(shard));
            }
        }
    }

    fn sight(&mut self, heartbeat: &Heartbeat) {
        let (theirs, ours) = (heartbeat.sent, self.driver_now);
        for (shard, &Run { term, position, .. }) in &heartbeat.runs {
            if let Some(ward) = self.shards.get_mut(shard).filter(|ward| ward.host.term == term) {
                let position = ward.sighting.map_or(position, |it| it.position.max(position));
                ward.sighting = Some(Sighting { term, theirs, ours, position });
            }
        }
    }

    fn note(&mut self, shard: ShardId, run: &Run) {
        if let Some(ward) = self.shards.get_mut(&shard) {
            ward.has_served |= run.serving && run.term == ward.host.term;
            if run.term == ward.host.term {
                // With keepers it serves on for a while after its log has come to a stop.
                let is_stuck = !run.serving || run.stalled_for >= OUTAGE / 4;
                ward.was_refused = run.is_refused || ward.was_refused && is_stuck;
                let is_past_grace = self.now - ward.term_since >= self.config.leases.read;
                if run.serving && run.stalled_for < self.config.leases.read && is_past_grace {
                    ward.progressed = self.now;
                }
            }
        }
    }

    /// Reads the claim of each shard that it is this server's turn to take.
    fn decide(&mut self, out: &mut Vec<Effect>) {
        let now = self.now;
        self.store_heartbeats.watch(now, &self.peers.strangers(now), out);
        let fit = self.prevails()
            && self.lacks_keepers_since.is_none()
            && self.store_heartbeats.outage(now) < OUTAGE;
        self.fit_since = fit.then(|| self.fit_since.unwrap_or(now));
        let me = self.config.me;
        if self.shards.get(&me).is_none_or(|ward| ward.host.server == me) {
            self.trial.forget();
        } else if let Some(since) = self.fit_since {
            out.extend(self.trial.pursue(now, since));
        }

        self.resign_what_is_wanted(out);
        self.wants.clear();
        let (mut loads, is_new) = (self.loads(), self.is_new());
        let wanted: Vec<_> = self.shards.keys().map(|&shard| (shard, self.reason(shard))).collect();
        for (shard, reason) in wanted {
            let ward = self.shards.get_mut(&shard).expect("just listed");
            let unchanged = ward.wanting.filter(|(earlier, _)| Some(*earlier) == reason);
            ward.wanting = unchanged.or(reason.map(|reason| (reason, now)));
            ward.stands_in &= unchanged.is_some();
            let Some((reason, since)) = ward.wanting else { continue };
            let may_be_served = reason != Reason::Abandoned
                && ward.host.server != me
                && !self.peers.has_refused(ward.host.server);
            out.extend(may_be_served.then(|| self.roll_call.pursue(now)).flatten());
            let may_take = !may_be_served || self.roll_call.is_answered(now);
            let is_asked_for = self.peers.ally(now, ward.host.server).is_some();
            let wait = match reason {
                Reason::Own | Reason::HostCrowded if is_asked_for => {
                    // While the store keeps this server waiting, another would take the shard, and
                    // be asked to resign in its turn.
                    if may_take && !ward.reading_claim {
                        self.wants.insert(shard);
                    }
                    (self.config.leases.read * RESIGNATION).max(PROBATION + self.config.leases.read)
                }
                Reason::Own if is_new && ward.host.term > 0 => TURN * self.peers.elders(now),
                Reason::Own | Reason::HostCrowded => Duration::ZERO,
                _ => TURN * queue_for(shard, self.config.me, &mut loads),
            };
            let may_be_busy = matches!(reason, Reason::HostSilent | Reason::HostWithoutStore)
                && !self.peers.has_refused(ward.host.server);
            let is_struggling =
                reason == Reason::HostSilent && self.peers.is_struggling(now, ward.host.server);
            let wait = wait
                + self.stalls.lenience(now) * u32::from(may_be_busy)
                + STRUGGLE * u32::from(is_struggling);
            if may_take && now >= since + wait && now >= ward.not_before && !ward.reading_claim {
                ward.reading_claim = true;
                out.push(Effect::ReadClaim(shard));
            }
        }
    }

    fn resign_what_is_wanted(&mut self, out: &mut Vec<Effect>) {
        self.resigning.retain(|shard| self.runs.contains_key(shard));
        for &shard in self.runs.keys() {
            let is_wanted = self.peers.allies(self.now).any(|(id, ally)| {
                ally.wants.contains(&shard) && !ally.is_new && !self.peers.is_flapping(self.now, id)
            });
            if (self.is_leaving || is_wanted && shard != self.config.me)
                && self.resigning.insert(shard)
            {
                out.push(Effect::Resign(shard));
            }
        }
    }

    /// Goes ahead only if the store agrees with the rumours that the decision was based on.
    fn consider(
        &mut self,
        shard: ShardId,
        claim: Result<Option<Host>, NoAnswer>,
        out: &mut Vec<Effect>,
    ) {
        let Some(ward) = self.shards.get_mut(&shard) else { return };
        (ward.reading_claim, ward.stands_in) = (false, false);
        let Ok(claim) = claim else { return };
        self.hurried = true;
        claim.into_iter().for_each(|host| self.learn(shard, host, out));
        let earlier = self.shards[&shard].wanting.map(|(reason, _)| reason);
        if let Some(reason) = self.reason(shard).filter(|&reason| Some(reason) == earlier) {
            self.resigning.remove(&shard);
            self.runs.insert(shard, Run::default());
            self.next_round = self.now;
            let Ward { host, sighting, .. } = self.shards[&shard];
            out.push(Effect::Start { shard, succeeds: host.term, sighting, reason });
        }
    }

    /// Only a server that would be entitled to the shard may fail its calls. One that has a host which
    /// is well serves on, whatever its claim looks like.
    fn meet_damage(&mut self, shard: ShardId) {
        let (me, prevails) = (self.config.me, self.prevails());
        let Some(ward) = self.shards.get_mut(&shard) else { return };
        let has_no_host = match ward.wanting {
            None | Some((Reason::HostCrowded, _)) => false,
            Some((Reason::Own, _)) => ward.host.server == me,
            Some(_) => true,
        };
        let yields = self.peers.allies(self.now).any(|(server, ally)| {
            ally.stands_in_for.contains(&shard) && (server < me || !ward.stands_in)
        });
        (ward.reading_claim, ward.stands_in) = (false, has_no_host && prevails && !yields);
    }

    fn prevails(&self) -> bool {
        self.peers.is_majority(self.now)
            || !self.peers.knows_of_a_majority(self.now)
                && self.store_heartbeats.prevails(&self.camp(), |it| self.peers.was_leaving(it))
    }

    /// Why this server should run a shard that it does not.
    fn reason(&self, shard: ShardId) -> Option<Reason> {
        let (now, me, ward) = (self.now, self.config.me, &self.shards[&shard]);
        if self.is_leaving || self.runs.contains_key(&shard) {
            return None;
        }
        if shard == me && ward.host.server == me {
            return Some(Reason::Own);
        }
        // A new host gets the time to be heard from.
        if !ward.has_served && now - ward.since < SILENCE || self.is_being_claimed(shard) {
            return None;
        }
        let trouble = match self.peers.ally(now, ward.host.server) {
            None if ward.host.server == me => Some(Reason::Abandoned),
            None if self.peers.is_lost(now, ward.host.server) => Some(Reason::HostSilent),
            None => {
                self.store_heartbeats.is_still(ward.host.server).then_some(Reason::HostWithoutStore)
            }
            Some(host) => match host.runs.get(&shard) {
                // A heartbeat that has been held up may be from before its sender took the shard.
                None if !host.knows_of(shard, ward.host.term) => return None,
                None => Some(Reason::Abandoned),
                Some(run) => self.lacks_store(ward, host, run).then_some(Reason::HostWithoutStore),
            },
        };
        if trouble.is_some() {
            return trouble.filter(|_| self.prevails());
        }
        // Without the host's help it is a takeover like any other, and the writers who have waited
        // out the last one get their turn first. A majority would only take it back from a minority.
        let settled = self.fit_since.is_some_and(|since| now - since >= SETTLE)
            && (self.peers.ally(now, ward.host.server).is_some()
                || self.peers.is_majority(now)
                    && now - ward.since >= self.config.leases.read + SETTLE);
        match shard {
            _ if !settled => None,
            _ if self.slow.contains(&me) && !self.slow.contains(&ward.host.server) => None,
            _ if shard == me => self.trial.is_passed(self.fit_since?).then_some(Reason::Own),
            _ => self.should_relieve(shard, ward.host.server).then_some(Reason::HostCrowded),
        }
    }

    /// Whether another server may be answering the shard's clients. A claimant must then give way: a writer
    /// that was sent to it would seem silent to that host, whose readers would pass its writes.
    fn is_hosted_elsewhere(&self, shard: ShardId) -> bool {
        let Some(&Ward { host, .. }) = self.shards.get(&shard) else { return false };
        let answers = |run: &Run| run.term == host.term && (run.serving || run.is_refused);
        host.term > 0
            && host.server != self.config.me
            && match self.peers.ally(self.now, host.server) {
                Some(ally) => ally.runs.get(&shard).is_some_and(answers),
                None => {
                    !self.peers.is_lost(self.now, host.server)
                        && !self.store_heartbeats.is_still(host.server)
                }
            }
    }

    fn is_being_claimed(&self, shard: ShardId) -> bool {
        self.peers.allies(self.now).any(|(_, ally)| {
            ally.store_outage < OUTAGE && ally.runs.get(&shard).is_some_and(|run| run.term == 0)
        })
    }

    /// Both the shard and its host's store_heartbeat must be stuck: one slow object is not an outage.
    ///
    /// A host whose log is refused still answers reads, which a successor could not without its fence.
    fn lacks_store(&self, ward: &Ward, host: &Heartbeat, run: &Run) -> bool {
        let outage = host.store_outage.max(run.stalled_for);
        let is_as_good_as_any = ward.was_refused && !run.is_cut_off;
        outage >= if ward.has_served { OUTAGE } else { SUCCESSOR_OUTAGE }
            && host.store_outage >= if is_as_good_as_any { SUCCESSOR_OUTAGE } else { OUTAGE / 2 }
            && (run.stalled_for >= OUTAGE / 4 || !run.serving)
            && self.store_heartbeats.has_worked_for(self.now, outage)
            && self.lacks_keepers_since.is_none()
    }

    /// The idlest server takes one fostered shard at a time from a host with two more than itself.
    fn should_relieve(&self, shard: ShardId, host: ShardId) -> bool {
        let (now, me) = (self.now, self.config.me);
        let Some(crowded) = self.peers.ally(now, host) else { return false };
        let is_orphan = |&&id: &&ShardId| id != me && self.peers.is_lost(now, id);
        crowded.runs.len() >= self.runs.len() + 2
            && now - self.shards[&shard].since >= self.config.leases.read * CONVALESCENCE
            && self.runs.get(&me).is_some_and(|_| self.runs.values().all(|run| run.serving))
            && crowded.runs.keys().find(is_orphan) == Some(&shard)
            && queue_for(shard, me, &mut self.loads()) == 0
    }

    /// Of each server of this camp.
    fn loads(&self) -> BTreeMap<ShardId, Load> {
        let load = |id, it: &Heartbeat| Load {
            is_unfit: it.store_outage >= OUTAGE || it.is_leaving,
            is_unproven: it.is_new,
            is_home: it.runs.contains_key(&id),
            is_slow: self.slow.contains(&id),
            runs: it.runs.len(),
        };
        let me = self.config.me;
        let mut mine = load(me, &self.heartbeat());
        mine.is_unproven |=
            !mine.is_home && !self.fit_since.is_some_and(|since| self.trial.is_passed(since));
        let allies = self.peers.allies(self.now).map(|(id, it)| (id, load(id, it)));
        allies.chain([(me, mine)]).collect()
    }
}
