//! Failover monitors on a pretend network and store, with shards that only claim and stall.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_failover::{Config, Effect, FailoverMonitor, Host, Input, NoAnswer, Run, StoreHeartbeat};
use baton_protocol::{Leases, ShardId, Tick};

const STEP: Duration = Duration::from_millis(10);

struct Server {
    monitor: FailoverMonitor,
    paused: bool,
    inbox: Vec<Input>,
    runs: BTreeMap<ShardId, u64>,
    /// Since when the store has not answered, and what waits for it.
    stalled: Option<Tick>,
    waiting: Vec<Effect>,
    warned: Tick,
}

#[derive(Default)]
struct Farm {
    size: u16,
    now: Tick,
    servers: BTreeMap<u16, Server>,
    cut: BTreeSet<(u16, u16)>,
    claims: BTreeMap<ShardId, Host>,
    store_heartbeats: BTreeMap<ShardId, StoreHeartbeat>,
    /// This server's reads of claims wait, although the rest of the store answers it.
    cannot_read_claims: Option<u16>,
    /// This server's claims and store heartbeats are within its reach, but not all of the store.
    lacks_a_daemon: Option<u16>,
    claims_are_damaged: bool,
    /// The keepers vouch to none of these servers, so on them the terms that are `unvouched` do not serve.
    lack_keepers: BTreeSet<u16>,
    unvouched: BTreeSet<(ShardId, u64)>,
    /// Most keepers have gone, which only those that `lack_keepers` have noticed. Their logs stand still.
    keepers_gone_since: Option<Tick>,
    /// Heartbeats to this server take so long.
    lagging: Option<(u16, Duration)>,
    /// Each with when it arrives.
    late: VecDeque<(Tick, Input)>,
    takeovers: u32,
    resignations: u32,
}

impl Farm {
    fn of(size: u16) -> Farm {
        let mut farm = Farm { size, ..Farm::default() };
        (0..size).for_each(|server| farm.start(server));
        farm.run(5.0);
        assert_eq!(farm.hosts(), Vec::from_iter(0..size));
        assert_eq!(std::mem::take(&mut farm.takeovers), u32::from(size));
        farm
    }

    fn start(&mut self, id: u16) {
        let config = Config { me: ShardId(id), nonce: self.now.0, leases: Leases::default() };
        let inbox = vec![Input::Servers((0..self.size).map(ShardId).collect())];
        let (monitor, runs, waiting) = (FailoverMonitor::new(config), BTreeMap::new(), Vec::new());
        self.servers.insert(
            id,
            Server { monitor, paused: false, inbox, runs, stalled: None, waiting, warned: Tick(0) },
        );
    }

    fn kill(&mut self, id: u16) {
        self.servers.remove(&id);
    }

    fn pause(&mut self, id: u16, paused: bool) {
        self.servers.get_mut(&id).unwrap().paused = paused;
    }

    fn stall(&mut self, id: u16, stalled: bool) {
        self.servers.get_mut(&id).unwrap().stalled = stalled.then_some(self.now);
    }

    fn separate(&mut self, left: &[u16], right: &[u16]) {
        for (&a, &b) in left.iter().flat_map(|a| right.iter().map(move |b| (a, b))) {
            self.cut.extend([(a, b), (b, a)]);
        }
    }

    fn hosts(&self) -> Vec<u16> {
        self.claims.values().map(|host| host.server.0).collect()
    }

    fn run(&mut self, seconds: f64) {
        let end = self.now + Duration::from_secs_f64(seconds);
        while self.now < end {
            self.now = self.now + STEP;
            (0..self.size).for_each(|id| self.turn(id));
        }
    }

    fn turn(&mut self, id: u16) {
        let now = self.now;
        let Some(server) = self.servers.get_mut(&id).filter(|server| !server.paused) else {
            return;
        };
        if self.lagging.is_some_and(|(it, _)| it == id) {
            while let Some((_, input)) = self.late.pop_front_if(|(at, _)| *at <= now) {
                server.inbox.push(input);
            }
        }
        let stalled_for = server.stalled.map_or(Duration::ZERO, |since| now - since);
        let lacks_keepers = self.lack_keepers.contains(&id);
        let log_waits_for = self.keepers_gone_since.filter(|_| lacks_keepers).map(|it| now - it);
        server.inbox.push(Input::LacksKeepers(lacks_keepers));
        for (&shard, &term) in &server.runs {
            let run = Run {
                term,
                serving: stalled_for < Leases::default().read
                    && !(lacks_keepers && self.unvouched.contains(&(shard, term))),
                stalled_for: stalled_for.max(log_waits_for.unwrap_or_default()),
                is_refused: false,
                is_cut_off: false,
                position: 0,
            };
            let deposed = server.stalled.is_none() && self.claims[&shard].term > term;
            server.inbox.push(match deposed {
                true => Input::Stopped { shard, damaged: false },
                false => Input::Running { shard, run },
            });
        }
        let mut effects = std::mem::take(&mut server.waiting);
        for input in server.inbox.drain(..) {
            if let Input::Stopped { shard, .. } = input {
                server.runs.remove(&shard);
            }
            server.monitor.step(now, input, &mut effects);
        }
        server.monitor.poll(now, &mut effects);
        effects.into_iter().for_each(|effect| self.carry_out(id, effect));
    }

    fn carry_out(&mut self, id: u16, effect: Effect) {
        let server = self.servers.get_mut(&id).unwrap();
        match effect {
            Effect::Broadcast(heartbeat) => {
                for to in (0..self.size).filter(|&to| to != id && !self.cut.contains(&(id, to))) {
                    let (from, heartbeat) = (ShardId(id), heartbeat.clone());
                    let (receiver, input) = match self.servers.contains_key(&to) {
                        true => (to, Input::Heartbeat { from, heartbeat }),
                        false => (id, Input::Refused(ShardId(to))),
                    };
                    match self.lagging.filter(|(it, _)| *it == receiver) {
                        Some((_, lag)) => self.late.push_back((self.now + lag, input)),
                        None => self.servers.get_mut(&receiver).unwrap().inbox.push(input),
                    }
                }
            }
            Effect::Resign(shard) => {
                server.inbox.push(Input::Stopped { shard, damaged: false });
                self.resignations += 1;
            }
            Effect::Warn(_) => server.warned = self.now,
            Effect::Stop(shard) => drop(server.runs.remove(&shard)),
            Effect::CallKeepers => {
                let answer = self.keepers_gone_since.is_none() && !self.lack_keepers.contains(&id);
                server.inbox.push(Input::KeepersCalled(answer.then_some(()).ok_or(NoAnswer)))
            }
            effect if server.stalled.is_some() => server.waiting.push(effect),
            Effect::ReadClaim(_) if self.cannot_read_claims == Some(id) => {
                server.waiting.push(effect)
            }
            Effect::TryWholeStore => {
                let result = (self.lacks_a_daemon != Some(id)).then_some(()).ok_or(NoAnswer);
                server.inbox.push(Input::WholeStoreTried(result))
            }
            Effect::ReadClaim(shard) if self.claims_are_damaged => {
                server.inbox.push(Input::ClaimIsDamaged(shard))
            }
            Effect::ReadClaim(shard) => server
                .inbox
                .push(Input::Claim { shard, claim: Ok(self.claims.get(&shard).copied()) }),
            Effect::WriteStoreHeartbeat(store_heartbeat) => {
                self.store_heartbeats.insert(ShardId(id), store_heartbeat);
                server.inbox.push(Input::StoreHeartbeatWritten(Ok(())));
            }
            Effect::ReadStoreHeartbeat(of) => {
                let store_heartbeat = Ok(self.store_heartbeats.get(&of).cloned());
                server.inbox.push(Input::StoreHeartbeatRead { server: of, store_heartbeat });
            }
            Effect::Start { shard, succeeds, .. } => {
                let term = self.claims.get(&shard).map_or(0, |host| host.term);
                if term > succeeds {
                    return server.inbox.push(Input::Stopped { shard, damaged: false });
                }
                self.claims.insert(shard, Host { term: term + 1, server: ShardId(id) });
                server.runs.insert(shard, term + 1);
                self.takeovers += 1;
            }
        }
    }
}

#[test]
fn a_killed_server_is_replaced_at_once_and_gets_its_shard_back_when_it_returns() {
    let mut farm = Farm::of(3);
    farm.kill(0);
    farm.run(0.2);
    assert_eq!(farm.hosts(), [1, 1, 2]);
    farm.start(0);
    farm.run(30.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 1, 2], 2));
    assert_eq!(farm.resignations, 1, "a return must not cost the writers a second wait");
}

/// After a partition, a server's connections to the store's daemons come back one by one.
#[test]
fn a_server_that_cannot_take_its_shard_yet_does_not_keep_its_hosts_resigning() {
    let mut farm = Farm::of(5);
    farm.separate(&[0, 1, 2, 3], &[4]);
    farm.run(20.0);
    (farm.cut, farm.cannot_read_claims) = (BTreeSet::new(), Some(4));
    farm.run(10.0);
    assert_eq!(farm.resignations, 1);
    farm.cannot_read_claims = None;
    farm.run(1.0);
    assert_eq!(farm.hosts(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_shard_goes_home_only_once_all_of_the_store_answers_its_server() {
    let mut farm = Farm::of(5);
    for returns in 0..2 {
        farm.separate(&[0, 1, 2, 3], &[4]);
        farm.run(20.0);
        (farm.cut, farm.lacks_a_daemon) = (BTreeSet::new(), Some(4));
        farm.run(30.0);
        assert_eq!((farm.hosts()[4], farm.resignations), (0, returns));
        farm.lacks_a_daemon = None;
        farm.run(1.0);
        assert_eq!((farm.hosts()[4], farm.resignations), (4, returns + 1));
    }
}

#[test]
fn a_server_that_leaves_resigns_and_does_not_take_its_shard_again() {
    let mut farm = Farm::of(3);
    farm.servers.get_mut(&0).unwrap().inbox.push(Input::Leave);
    farm.run(0.1);
    assert_eq!(farm.hosts(), [1, 1, 2]);
    farm.run(30.0);
    assert_eq!((farm.takeovers, farm.resignations), (1, 1));
}

#[test]
fn the_shard_of_a_server_that_ends_once_it_has_resigned_is_taken_at_once() {
    let is_taken = |size| {
        let mut farm = Farm::of(size);
        // It ends sooner than the store answers.
        farm.cannot_read_claims = Some(1);
        farm.servers.get_mut(&0).unwrap().inbox.push(Input::Leave);
        while !farm.servers[&0].runs.is_empty() {
            farm.run(0.01);
        }
        farm.kill(0);
        farm.run(0.1);
        farm.cannot_read_claims = None;
        farm.run(0.7);
        farm.hosts()[0] == 1
    };
    assert!(is_taken(3));
    assert!(is_taken(2), "of two servers' shards, one has no host");
}

#[test]
fn a_paused_server_is_replaced_within_a_second_and_blames_nobody_when_it_wakes() {
    let mut farm = Farm::of(3);
    farm.pause(1, true);
    farm.run(1.0);
    assert_eq!(farm.hosts(), [0, 2, 2]);
    farm.run(10.0);
    farm.pause(1, false);
    farm.run(30.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 1, 2], 2));
}

#[test]
fn a_short_hiccup_or_a_machine_that_freezes_as_a_whole_moves_nothing() {
    let mut farm = Farm::of(3);
    for (servers, seconds) in [(0..1, 0.6), (0..3, 20.0)] {
        servers.clone().for_each(|id| farm.pause(id, true));
        farm.run(seconds);
        servers.for_each(|id| farm.pause(id, false));
        farm.run(5.0);
    }
    assert_eq!(farm.takeovers, 0);
}

#[test]
fn the_only_survivor_takes_everything_and_shares_it_with_the_first_to_return() {
    let mut farm = Farm::of(6);
    [0, 1, 2, 3, 4].into_iter().for_each(|id| farm.kill(id));
    farm.run(1.7);
    assert_eq!(farm.hosts(), [5; 6]);
    farm.start(0);
    farm.run(30.0);
    assert_eq!(farm.hosts(), [0, 0, 0, 5, 5, 5]);
}

#[test]
fn a_minority_loses_its_shards_and_leaves_them_until_the_network_heals() {
    let mut farm = Farm::of(5);
    farm.separate(&[0, 1], &[2, 3, 4]);
    farm.run(1.0);
    assert_eq!(farm.hosts(), [2, 3, 2, 3, 4]);
    farm.run(60.0);
    assert_eq!(farm.takeovers, 2);
    farm.cut.clear();
    farm.run(5.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 1, 2, 3, 4], 4));
}

#[test]
fn a_minority_deposes_nobody_when_the_network_splits_and_heals_one_link_at_a_time() {
    let mut farm = Farm::of(5);
    farm.separate(&[0, 1], &[3, 4]);
    farm.run(0.5);
    farm.separate(&[0, 1], &[2]);
    farm.run(10.0);
    assert_eq!((&farm.hosts()[2..], farm.takeovers), (&[2, 3, 4][..], 2));

    farm.cut.retain(|&(a, b)| a != 2 && b != 2);
    farm.run(2.0);
    assert_eq!(farm.hosts()[2..], [2, 3, 4]);
    farm.cut.clear();
    farm.run(10.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 1, 2, 3, 4], 4));
}

#[test]
fn store_heartbeats_cost_nothing_while_all_is_well_and_old_ones_mislead_no_minority() {
    let mut farm = Farm::of(5);
    let at_the_start = farm.store_heartbeats.clone();
    farm.run(60.0);
    assert_eq!(farm.store_heartbeats, at_the_start);
    farm.separate(&[0, 1], &[2, 3, 4]);
    farm.run(30.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![2, 3, 2, 3, 4], 2));
}

#[test]
fn an_even_split_has_one_winner() {
    let mut farm = Farm::of(4);
    farm.separate(&[0, 3], &[1, 2]);
    farm.run(60.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 3, 0, 3], 2));
}

#[test]
fn a_server_that_can_speak_but_not_hear_loses_its_shard_once() {
    for cut in [[(1, 0), (2, 0)], [(0, 1), (0, 2)]] {
        let mut farm = Farm::of(3);
        farm.cut.extend(cut);
        farm.run(1.0);
        assert_eq!(farm.hosts(), [1, 1, 2]);
        farm.run(60.0);
        assert_eq!((farm.hosts(), farm.takeovers), (vec![1, 1, 2], 1));
    }
}

#[test]
fn a_server_that_is_losing_touch_either_way_warns_its_shard_and_a_survivor_stops_doing_so() {
    let was_just_warned = |farm: &Farm, id| farm.now - farm.servers[&id].warned <= 10 * STEP;
    for cut in [[(1, 0), (2, 0)], [(0, 1), (0, 2)]] {
        let mut farm = Farm::of(3);
        farm.cut.extend(cut);
        farm.run(0.5);
        assert_eq!([0, 1, 2].map(|id| was_just_warned(&farm, id)), [true, false, false]);
    }
    let mut farm = Farm::of(3);
    [1, 2].into_iter().for_each(|id| farm.pause(id, true));
    farm.run(2.0);
    assert!(!was_just_warned(&farm, 0));
}

#[test]
fn one_broken_cable_deposes_nobody() {
    let mut farm = Farm::of(3);
    farm.separate(&[0], &[1]);
    farm.run(60.0);
    assert_eq!(farm.takeovers, 0);
}

#[test]
fn a_server_without_the_store_loses_its_shard_until_it_has_the_store_again() {
    let mut farm = Farm::of(3);
    farm.stall(2, true);
    farm.run(1.4);
    assert_eq!(farm.hosts(), [0, 1, 0]);
    farm.run(30.0);
    farm.stall(2, false);
    farm.run(30.0);
    assert_eq!((farm.hosts(), farm.takeovers), (vec![0, 1, 2], 2));
}

#[test]
fn a_server_whose_store_is_back_within_a_read_lease_keeps_its_shard() {
    let mut farm = Farm::of(3);
    farm.stall(2, true);
    farm.run(1.5);
    farm.stall(2, false);
    farm.run(30.0);
    assert_eq!(farm.hosts(), [0, 1, 2]);
    baton_known_bugs::expect_failure("H1744", "its shard has been away", || {
        assert!(farm.takeovers == 0, "its shard has been away");
    });
}

#[test]
fn a_store_that_stalls_for_everyone_and_recovers_unevenly_starts_no_duel() {
    let mut farm = Farm::of(3);
    (0..3).for_each(|id| farm.stall(id, true));
    farm.run(15.0);
    for id in 0..3 {
        farm.stall(id, false);
        farm.run(1.5);
    }
    farm.run(30.0);
    assert_eq!(farm.takeovers, 0);
}

#[test]
fn eleven_orphans_go_to_eleven_different_servers() {
    let mut farm = Farm::of(24);
    (0..11).for_each(|id| farm.pause(id, true));
    farm.run(1.4);
    let fosters = BTreeSet::from_iter(farm.hosts().into_iter().take(11));
    assert!(fosters.len() == 11 && fosters.first() >= Some(&11), "{fosters:?}");
}

#[test]
fn a_crowded_host_is_relieved_only_once_its_new_shards_have_caught_up() {
    let mut farm = Farm::of(5);
    (1..5).for_each(|id| farm.kill(id));
    farm.run(4.0);
    assert_eq!(farm.hosts(), [0; 5]);

    farm.start(1);
    farm.run(5.0);
    assert_eq!(farm.hosts(), [0, 1, 0, 0, 0]);
    farm.run(8.0);
    assert_eq!(farm.hosts(), [0, 1, 1, 0, 0]);
}

#[test]
fn a_server_that_reaches_only_one_peer_loses_its_shard_once() {
    for ally in 0..4 {
        let mut farm = Farm::of(5);
        farm.separate(&[4], &Vec::from_iter((0..4).filter(|it| *it != ally)));
        farm.run(60.0);
        assert_eq!(farm.takeovers, 1, "with server {ally} as its ally");
    }
}

#[test]
fn shards_come_to_rest_whichever_cables_between_five_servers_are_broken() {
    let cables = Vec::from_iter((0..5).flat_map(|a| (0..a).map(move |b| (a, b))));
    let mut restless = Vec::new();
    for broken in 0..1 << cables.len() {
        let mut farm = Farm::of(5);
        let cut = cables.iter().enumerate().filter(|(cable, _)| broken >> cable & 1 == 1);
        cut.for_each(|(_, &(a, b))| farm.separate(&[a], &[b]));
        farm.run(25.0);
        let before = farm.takeovers;
        farm.run(15.0);
        restless.extend((farm.takeovers > before).then_some((farm.takeovers, farm.cut)));
    }
    assert!(restless.is_empty(), "{} of them, such as {:?}", restless.len(), restless[0]);
}

#[test]
fn the_only_server_with_the_store_takes_every_shard_although_it_reaches_only_one_peer() {
    let mut farm = Farm::of(5);
    farm.separate(&[4], &[1, 2, 3]);
    farm.run(10.0);
    (0..4).for_each(|id| farm.stall(id, true));
    farm.run(2.7);
    assert_eq!(farm.hosts(), [4; 5]);
    (0..4).for_each(|id| farm.stall(id, false));
    farm.run(30.0);
    let before = farm.takeovers;
    farm.run(30.0);
    assert_eq!((&farm.hosts()[..4], farm.takeovers), (&[0, 1, 2, 3][..], before));
}

#[test]
fn shards_come_to_rest_on_servers_with_the_store_whichever_cables_are_broken() {
    let cables = Vec::from_iter((0..5).flat_map(|a| (0..a).map(move |b| (a, b))));
    let mut stranded = Vec::new();
    for broken in 0..1 << cables.len() {
        let mut farm = Farm::of(5);
        let cut = cables.iter().enumerate().filter(|(cable, _)| broken >> cable & 1 == 1);
        cut.for_each(|(_, &(a, b))| farm.separate(&[a], &[b]));
        // Each set of cables meets another set of servers, of which there are 30.
        let storeless = Vec::from_iter((0..5).filter(|id| (broken % 30 + 1) >> id & 1 == 1));
        farm.run(5.0);
        storeless.iter().for_each(|&id| farm.stall(id, true));
        farm.run(35.0);
        let before = farm.takeovers;
        farm.run(15.0);
        if farm.takeovers > before || farm.hosts().iter().any(|it| storeless.contains(it)) {
            stranded.push((farm.takeovers - before, farm.hosts(), storeless, farm.cut));
        }
    }
    assert!(
        stranded.is_empty(),
        "{} of them, such as {:?}",
        stranded.len(),
        &stranded[..stranded.len().min(8)]
    );
}

#[test]
fn all_name_one_server_to_fail_the_calls_on_a_damaged_claim_but_only_while_its_shard_has_no_host() {
    let named = |farm: &Farm| {
        let of = |it: &Server| it.monitor.claimants().get(&ShardId(0)).map(|host| host.server.0);
        Vec::from_iter(BTreeSet::from_iter(farm.servers.values().map(of)))
    };
    let mut farm = Farm::of(5);
    farm.claims_are_damaged = true;
    farm.kill(0);
    farm.run(0.5);
    assert_eq!(named(&farm), [Some(1)]);
    farm.run(5.0);
    assert_eq!(named(&farm), [Some(1)]);
    farm.kill(1);
    farm.run(1.0);
    assert!(matches!(named(&farm)[..], [Some(2..)]));
    farm.claims_are_damaged = false;
    farm.run(30.0);
    assert_eq!(named(&farm), [None]);

    // Its own server returns, first cut off and then not, and cannot read the claim of its fosterer.
    farm.claims_are_damaged = true;
    farm.separate(&[0], &[2, 3, 4]);
    farm.start(0);
    for round in 0..300 {
        farm.cut.retain(|_| round < 100);
        farm.run(0.1);
        let has_host = farm.servers.values().any(|it| it.runs.contains_key(&ShardId(0)));
        assert!(named(&farm) == [None] || !has_host);
    }
}

#[test]
fn forgotten_servers_count_for_no_majority_and_their_shards_still_find_hosts() {
    let mut farm = Farm::of(6);
    (0..6).for_each(|server| farm.kill(server));
    for server in 3..6 {
        farm.start(server);
        let vacant = (0..3).map(|shard| Input::Vacant(ShardId(shard)));
        farm.servers.get_mut(&server).unwrap().inbox.extend(vacant);
    }
    farm.run(2.5);
    assert!(farm.hosts().iter().all(|host| *host >= 3), "{:?}", farm.hosts());
    farm.kill(3);
    farm.run(0.2);
    assert!(farm.hosts().iter().all(|host| *host >= 4), "{:?}", farm.hosts());
}

#[test]
fn a_server_that_flaps_gets_its_shard_back_only_once_it_has_stopped() {
    let mut farm = Farm::of(3);
    farm.run(10.0);
    for _ in 0..20 {
        farm.kill(0);
        farm.start(0);
        farm.run(4.0);
    }
    assert_eq!((farm.hosts(), farm.resignations), (vec![1, 1, 2], 2));
    farm.run(3.0);
    assert_eq!((farm.hosts(), farm.resignations), (vec![0, 1, 2], 3));
}

#[test]
fn no_orphan_goes_to_a_server_that_is_back_without_all_of_the_store() {
    for victim in [0, 1] {
        let mut farm = Farm::of(5);
        farm.separate(&[0, 1, 2, 3], &[4]);
        farm.run(20.0);
        (farm.cut, farm.lacks_a_daemon) = (BTreeSet::new(), Some(4));
        farm.run(5.0);
        farm.kill(victim);
        farm.run(1.0);
        assert!(farm.hosts().iter().all(|it| ![victim, 4].contains(it)), "{:?}", farm.hosts());
    }
}

#[test]
fn servers_that_are_all_short_of_processors_do_not_take_shards_in_circles() {
    let mut farm = Farm::of(3);
    farm.run(10.0);
    // In tenths of a second: how long each waits for a processor, and how often.
    let rhythms = [(12, 23), (14, 29), (17, 37)];
    for tenth in 0..1000 {
        (0..).zip(rhythms).for_each(|(id, (wait, every))| farm.pause(id, tenth % every < wait));
        farm.run(0.1);
    }
    assert!(farm.takeovers <= 3, "{} takeovers", farm.takeovers);

    // A death is no matter of opinion.
    (0..3).for_each(|id| farm.pause(id, false));
    farm.run(2.0);
    let dead = farm.hosts()[0];
    farm.kill(dead);
    farm.run(0.7);
    assert_ne!(farm.hosts()[0], dead);
}

#[test]
fn a_server_that_hardly_runs_loses_its_shard() {
    let mut farm = Farm::of(3);
    for (is_paused, seconds) in [(true, 0.6), (false, 0.02)].repeat(50) {
        farm.pause(0, is_paused);
        farm.run(seconds);
    }
    baton_known_bugs::expect_failure("K61", "it has kept its shard", || {
        assert!(farm.hosts()[0] != 0, "it has kept its shard");
    });
}

#[test]
fn while_keepers_are_away_no_shard_leaves_a_living_host() {
    let mut farm = Farm::of(3);
    farm.kill(1);
    farm.run(3.0);
    let hosts = farm.hosts();
    farm.lack_keepers.extend(0..3);
    farm.start(1);
    farm.run(30.0);
    assert_eq!((farm.hosts(), farm.resignations), (hosts, 0));
    farm.lack_keepers.clear();
    farm.run(5.0);
    assert_eq!(farm.hosts(), [0, 1, 2]);
}

#[test]
fn a_shard_that_waits_for_keepers_goes_to_a_server_that_reaches_them_and_stays() {
    let mut farm = Farm::of(3);
    farm.lack_keepers.insert(1);
    farm.run(10.0);
    assert_eq!(farm.takeovers, 0, "an owner carries on through the store");
    farm.unvouched.insert((ShardId(1), farm.claims[&ShardId(1)].term));
    farm.run(30.0);
    assert!(!farm.hosts().contains(&1) && farm.takeovers == 1, "{:?}", farm.hosts());
}

#[test]
fn a_host_that_is_the_first_to_miss_the_keepers_keeps_its_shard() {
    let mut farm = Farm::of(3);
    farm.keepers_gone_since = Some(farm.now);
    farm.run(2.0);
    farm.lack_keepers.insert(1);
    farm.run(10.0);
    assert_eq!(farm.takeovers, 0);
}

#[test]
fn a_paused_host_loses_its_shard_only_once_the_keepers_are_back() {
    let mut farm = Farm::of(3);
    farm.keepers_gone_since = Some(farm.now);
    farm.pause(0, true);
    farm.run(10.0);
    assert_eq!(farm.takeovers, 0);
    farm.keepers_gone_since = None;
    farm.run(1.0);
    assert!(!farm.hosts().contains(&0));
}

#[test]
fn a_server_that_has_yet_to_miss_the_keepers_does_not_ask_for_its_shard() {
    let mut farm = Farm::of(3);
    farm.kill(1);
    farm.run(3.0);
    farm.keepers_gone_since = Some(farm.now);
    farm.start(1);
    farm.run(30.0);
    assert_eq!((farm.takeovers, farm.resignations), (1, 0));
}

impl Farm {
    fn tell_all(&mut self, input: Input) {
        self.servers.values_mut().for_each(|server| server.inbox.push(input.clone()));
    }

    fn slow_down(&mut self, servers: &[u16]) {
        self.tell_all(Input::Slow(servers.iter().copied().map(ShardId).collect()));
    }
}

#[test]
fn a_slow_server_takes_no_shard_that_a_fast_one_can_and_leaves_its_own_there_until_it_recovers() {
    let mut farm = Farm::of(5);
    farm.slow_down(&[0, 1]);
    farm.run(10.0);
    farm.pause(0, true);
    farm.run(1.0);
    assert_eq!(farm.hosts(), [2, 1, 2, 3, 4]);
    farm.pause(0, false);
    farm.run(60.0);
    assert_eq!(farm.takeovers, 1);
    farm.slow_down(&[1]);
    farm.run(1.0);
    assert_eq!(farm.hosts(), [0, 1, 2, 3, 4]);
}

#[test]
fn a_slow_server_takes_a_shard_that_no_fast_one_can() {
    let mut farm = Farm::of(2);
    farm.slow_down(&[1]);
    farm.kill(0);
    farm.run(3.0);
    assert_eq!(farm.hosts(), [1, 1]);
}

/// Its links are full, so the heartbeats that reach it are seconds old, and the store tells it of its successor.
#[test]
fn a_deposed_host_does_not_take_its_shard_back_on_a_heartbeat_from_before_the_takeover() {
    let mut farm = Farm::of(5);
    farm.lagging = Some((0, Duration::from_millis(2500)));
    farm.cut.extend((1..5).map(|to| (0, to)));
    farm.run(4.0);
    assert_eq!((farm.hosts()[0], farm.takeovers), (1, 1));
}

#[test]
fn an_overloaded_host_is_borne_with_for_a_while_but_only_if_somebody_hears_it() {
    let seconds_until_taken = |is_overloaded, unheard_by: &[u16]| {
        let mut farm = Farm::of(5);
        if is_overloaded {
            farm.tell_all(Input::Overloaded(ShardId(0)));
        }
        farm.separate(&[0], unheard_by);
        (1..10).find(|_| {
            farm.run(1.0);
            farm.takeovers > 0
        })
    };
    assert_eq!(seconds_until_taken(false, &[1, 2, 3]), Some(1));
    assert_eq!(seconds_until_taken(true, &[1, 2, 3]), Some(4));
    assert_eq!(seconds_until_taken(true, &[1, 2, 3, 4]), Some(1));
}
