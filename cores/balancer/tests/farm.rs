//! The balancer over a pretend farm, whose load is noisy and whose servers saturate.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_balancer::{Balancer, Move, Report, Rules, summarise};
use baton_protocol::{Id, Ino, ShardId, Tick};

const CAPACITY: f64 = 100_000.0;

struct Farm {
    servers: u16,
    owners: BTreeMap<Id, ShardId>,
    /// What the clients of each directory would ask of a server that kept up.
    demand: BTreeMap<Id, f64>,
    /// How many of the next moves are dropped.
    drops: usize,
    rules: Rules,
    balancer: Balancer,
    now: Tick,
    random: fastrand::Rng,
}

fn child(parent: Id, serial: u64) -> Id {
    parent.subdirectory(serial + 1, Ino(2))
}

fn shot(number: u64) -> Id {
    child(child(Id::ROOT, number % 3), number)
}

impl Farm {
    fn of(servers: u16, seed: u64) -> Farm {
        Farm {
            servers,
            owners: [(Id::ROOT, ShardId(0))].into(),
            demand: BTreeMap::new(),
            drops: 0,
            rules: Rules::default(),
            balancer: Balancer::default(),
            now: Tick(0),
            random: fastrand::Rng::with_seed(seed),
        }
    }

    /// Over its scenes, textures, logs and frames.
    fn heat(&mut self, shot: Id, rate: f64) {
        for (serial, share) in (0..).zip([0.1, 0.2, 0.3, 0.4]) {
            self.demand.insert(child(shot, serial), rate * share);
        }
    }

    fn owner(&self, dir: Id) -> u16 {
        dir.lineage().find_map(|prefix| self.owners.get(&prefix)).unwrap().0
    }

    fn load(&self, server: u16) -> f64 {
        self.demand
            .iter()
            .filter(|(dir, _)| self.owner(**dir) == server)
            .map(|(_, rate)| rate)
            .sum()
    }

    fn busiest_over_mean(&self) -> f64 {
        let loads = || (0..self.servers).map(|server| self.load(server));
        loads().fold(0.0, f64::max) * f64::from(self.servers) / loads().sum::<f64>()
    }

    fn report(&mut self, server: u16) -> Report {
        let (shard, load) = (ShardId(server), self.load(server));
        let own = self.demand.iter().filter(|(dir, _)| self.owner(**dir) == server);
        let mut homes: Vec<_> = own.map(|(&dir, &rate)| (dir, rate)).collect();
        for (_, rate) in &mut homes {
            *rate *= (CAPACITY / load).min(1.0) * (0.7 + 0.6 * self.random.f64());
        }
        let subtrees = self.owners.iter().filter(|(_, owner)| **owner == shard);
        let subtrees: Vec<_> = subtrees.map(|(&dir, _)| dir).collect();
        let (loads, utilisation) = (summarise(&homes, &subtrees), (load / CAPACITY).min(1.0));
        Report { shard, server: shard, utilisation, subtrees, loads }
    }

    fn run(&mut self, seconds: u32) -> Vec<Move> {
        let mut moves = Vec::new();
        for _ in 0..seconds {
            self.now = self.now + Duration::from_secs(1);
            for server in 0..self.servers {
                let report = self.report(server);
                self.balancer.hear(self.now, report);
            }
            for parent in self.balancer.listings_wanted(self.now, &self.rules) {
                let all = self.demand.keys().flat_map(|dir| dir.lineage());
                let children = all.filter(|dir| dir.birthplace() == Some(parent));
                self.balancer.listed(parent, Vec::from_iter(BTreeSet::from_iter(children)));
            }
            for wish in self.balancer.decide(self.now, &self.rules) {
                assert_eq!(self.owner(wish.dir), wish.from.0, "{wish:?}");
                if let Some(fewer) = self.drops.checked_sub(1) {
                    self.drops = fewer;
                    continue;
                }
                self.owners.insert(wish.dir, wish.to);
                let owners = self.owners.clone();
                let above = |dir: Id| dir.lineage().skip(1).find_map(|id| owners.get(&id));
                self.owners.retain(|&dir, owner| above(dir) != Some(owner));
                moves.push(wish);
            }
        }
        moves
    }
}

#[test]
fn shots_that_turn_hot_at_once_are_spread_in_half_a_minute_and_then_left_alone() {
    for (seed, rate) in (0..20).zip([300.0, 16_000.0].into_iter().cycle()) {
        let mut farm = Farm::of(24, seed);
        (0..24).for_each(|number| farm.heat(shot(number), rate));
        let moves = farm.run(30).len();
        assert!(farm.busiest_over_mean() < 1.25, "seed {seed}: {}", farm.busiest_over_mean());
        assert!(moves < 30, "seed {seed}: {moves} moves");
        assert_eq!(farm.run(600), [], "seed {seed}");
    }
}

#[test]
fn shots_of_very_different_sizes_are_spread_too() {
    for seed in 0..10 {
        let mut farm = Farm::of(24, seed);
        (0..100)
            .for_each(|number| farm.heat(shot(number), 40_000.0 / (number + 1) as f64 + 2000.0));
        farm.run(30);
        assert!(farm.busiest_over_mean() < 1.25, "seed {seed}: {}", farm.busiest_over_mean());
        farm.run(60);
        assert_eq!(farm.run(300), [], "seed {seed}");
    }
}

#[test]
fn a_directory_too_hot_for_any_server_stays_and_its_neighbours_leave() {
    let mut farm = Farm::of(4, 1);
    farm.demand.insert(shot(0), 3.0 * CAPACITY);
    (1..4).for_each(|number| farm.heat(shot(number), 20_000.0));
    let moves = farm.run(600);
    assert!(moves.len() <= 4, "{moves:?}");
    assert_eq!((farm.owner(shot(0)), farm.load(0)), (0, 3.0 * CAPACITY));
}

#[test]
fn neither_a_quiet_night_nor_short_bursts_nor_a_switched_off_balancer_move_anything() {
    let mut farm = Farm::of(4, 1);
    for _ in 0..20 {
        (0..8).for_each(|number| farm.heat(shot(number), 400.0));
        assert_eq!(farm.run(5), []);
        (0..8).for_each(|number| farm.heat(shot(number), 10_000.0));
        assert_eq!(farm.run(3), []);
    }
    farm.rules.off = true;
    assert_eq!(farm.run(60), []);
}

#[test]
fn what_is_left_after_a_wave_is_not_worth_spreading() {
    let mut farm = Farm::of(24, 1);
    (0..100).for_each(|number| farm.heat(child(shot(0), 10 + number), 1.0));
    (1..3).for_each(|number| _ = farm.demand.insert(shot(number), 4000.0));
    let moves = farm.run(8);
    (1..3).for_each(|number| _ = farm.demand.insert(shot(number), 100.0));
    assert!(moves.len() + farm.run(60).len() <= 2, "{moves:?}");
}

#[test]
fn a_plan_is_not_corrected_for_a_server_that_is_far_from_busy() {
    let mut farm = Farm::of(24, 1);
    (0..24).for_each(|number| farm.heat(shot(number), 300.0));
    farm.owners.insert(shot(24), ShardId(1));
    farm.heat(shot(24), 1500.0);
    let moves = farm.run(60);
    assert!(!moves.is_empty() && moves.iter().all(|wish| wish.from.0 == 0), "{moves:?}");
}

#[test]
fn a_wave_that_follows_a_plan_is_not_taken_for_a_flaw_in_it() {
    let mut farm = Farm::of(24, 1);
    farm.owners.extend((10..24).map(|number| (shot(number), ShardId(number as u16))));
    (0..3).for_each(|number| _ = farm.demand.insert(shot(number), 3000.0));
    while farm.run(1).is_empty() {}
    for number in 10..24 {
        farm.heat(shot(number), 20_000.0);
        assert_eq!(farm.run(2), []);
        farm.heat(shot(number), 0.0);
    }
}

#[test]
fn a_wave_that_stays_on_one_server_moves_nothing_unless_it_lasts() {
    for seed in 0..10 {
        let mut farm = Farm::of(24, seed);
        farm.heat(shot(0), 2000.0);
        farm.run(20);
        (1..3).for_each(|number| farm.heat(shot(number), 40_000.0));
        assert_eq!(farm.run(11), [], "seed {seed}");
        assert_ne!(farm.run(10), [], "seed {seed}");
    }
}

#[test]
fn a_server_that_says_that_it_is_overloaded_is_relieved_of_a_small_load_and_given_none() {
    let mut farm = Farm::of(4, 1);
    (0..6).for_each(|number| farm.heat(shot(number), 500.0));
    assert_eq!(farm.run(30), []);
    let mut moves = Vec::new();
    for _ in 0..15 {
        [0, 1].into_iter().for_each(|it| farm.balancer.hear_of_overload(farm.now, ShardId(it)));
        moves.extend(farm.run(1));
    }
    assert!(farm.load(0) <= 1500.0 && farm.load(1) == 0.0, "{moves:?}");
}

#[test]
fn a_server_that_joins_gets_its_share() {
    let mut farm = Farm::of(23, 1);
    (0..96).for_each(|number| farm.heat(shot(number), 4000.0));
    farm.run(120);
    farm.servers += 1;
    let moves = farm.run(20);
    assert!(farm.load(23) >= 0.6 * 16_000.0 && moves.len() <= 6, "{} {moves:?}", farm.load(23));
}

#[test]
fn pins_and_drains_hold_whatever_the_load_and_with_the_balancer_off() {
    let mut farm = Farm::of(4, 1);
    (0..12).for_each(|number| farm.heat(shot(number), 8000.0));
    farm.rules.pins = (0..6).map(|number| (shot(number), ShardId(1))).collect();
    let moves = farm.run(120);
    assert!((0..6).all(|number| farm.owner(child(shot(number), 3)) == 1));
    assert!(moves.iter().all(|wish| wish.from.0 != 1), "{moves:?}");

    (farm.rules.off, farm.rules.drained) = (true, vec![ShardId(0)]);
    farm.run(5);
    assert!(farm.owners.values().all(|owner| owner.0 != 0));
    farm.rules.off = false;
    assert!(farm.run(120).iter().all(|wish| wish.to.0 != 0));
}

/// Forty-three shots that render all night, and twenty-eight that nobody has touched yet.
fn full_night(seed: u64) -> Farm {
    let mut farm = Farm::of(24, seed);
    (0..71).for_each(|number| farm.heat(shot(number), if number < 43 { 3000.0 } else { 0.0 }));
    farm
}

#[test]
fn a_full_night_is_spread_in_ten_seconds_and_new_shots_have_left_before_their_wave() {
    for seed in 0..10 {
        let mut farm = full_night(seed);
        farm.run(10);
        assert!(farm.busiest_over_mean() < 1.5, "seed {seed}: {}", farm.busiest_over_mean());
        farm.run(30);
        assert_eq!(farm.run(60), [], "seed {seed}");

        let servers: BTreeSet<_> = (43..57).map(|number| farm.owner(shot(number))).collect();
        assert!(servers.len() >= 10, "seed {seed}: the wave's 14 shots are on {servers:?}");
        for number in 43..57 {
            farm.heat(shot(number), 60_000.0);
            assert_eq!(farm.run(1), [], "seed {seed}");
            farm.heat(shot(number), 0.0);
        }
        assert_eq!(farm.run(300), [], "seed {seed}");
    }
}

#[test]
fn moves_that_an_overloaded_server_drops_are_soon_asked_for_again() {
    let mut farm = full_night(1);
    farm.drops = 40;
    farm.run(25);
    assert!(farm.busiest_over_mean() < 1.5, "{}", farm.busiest_over_mean());
}

#[test]
fn shots_that_are_made_later_are_dealt_out_once_and_not_without_end() {
    let mut farm = full_night(1);
    farm.run(60);
    let parent_of_all = farm.owner(child(Id::ROOT, 0));
    let later: Vec<_> = (100..124).map(|number| child(child(Id::ROOT, 0), number)).collect();
    later.iter().for_each(|&shot| farm.heat(shot, 0.0));
    farm.rules.pins.insert(later[0], ShardId(parent_of_all));
    farm.run(10);
    assert_eq!(farm.owner(later[0]), parent_of_all);
    assert!(BTreeSet::from_iter(later.iter().map(|&shot| farm.owner(shot))).len() >= 20);

    // An operator puts them back.
    farm.owners.retain(|dir, _| !later.contains(dir));
    assert_eq!(farm.run(60), []);

    for number in 1000..2500 {
        farm.demand.insert(shot(number), 0.0);
        farm.run(u32::from(number % 20 == 0));
    }
    assert!(farm.owners.len() <= 32 * 24, "{} subtrees", farm.owners.len());
}

#[test]
fn siblings_in_light_use_stay_even_when_caches_come_to_answer_for_them() {
    let mut farm = full_night(1);
    let packages: Vec<_> = (71..110).map(shot).collect();
    packages.iter().for_each(|&package| farm.heat(package, 50.0));
    farm.run(60);
    packages.iter().for_each(|&package| farm.heat(package, 0.0));
    farm.run(60);
    assert!(packages.iter().all(|package| !farm.owners.contains_key(package)));
}

#[test]
fn an_idle_server_that_is_slow_keeps_no_other_from_being_relieved() {
    let mut farm = Farm::of(4, 1);
    farm.balancer.set_slow([ShardId(1)].into());
    (0..12).for_each(|number| farm.heat(shot(number), 8000.0));
    // As after a wave.
    [0, 2, 3].into_iter().for_each(|it| farm.balancer.hear_of_overload(farm.now, ShardId(it)));
    let moves = farm.run(20);
    assert!((0..4).all(|server| (farm.load(server) > 0.0) == (server != 1)), "{moves:?}");
}

#[test]
fn a_server_that_turns_slow_gets_no_more_of_a_plan_that_was_made_before() {
    let mut farm = Farm::of(4, 1);
    (0..60).for_each(|number| _ = farm.demand.insert(child(Id::ROOT, 10 + number), 1500.0));
    while farm.run(1).is_empty() {}
    farm.balancer.set_slow([ShardId(1)].into());
    let moves = farm.run(20);
    assert!(!moves.is_empty() && moves.iter().all(|it| it.to != ShardId(1)), "{moves:?}");
}

#[test]
fn a_slow_server_gives_up_even_its_only_hot_directory_and_is_given_nothing() {
    let mut farm = Farm::of(4, 1);
    farm.balancer.set_slow([ShardId(1)].into());
    farm.owners.insert(shot(0), ShardId(1));
    farm.demand.insert(shot(0), 1000.0);
    assert_eq!(farm.run(60).len(), 1);
    assert_ne!(farm.owner(shot(0)), 1);

    (1..12).for_each(|number| farm.heat(shot(number), 8000.0));
    let moves = farm.run(120);
    assert!((0..4).all(|server| (farm.load(server) > 0.0) == (server != 1)), "{moves:?}");
    assert_eq!(farm.run(300), []);
}

/// Each of eight servers has four shots that render and two that are cold. A ninth has the root.
fn spread_night() -> Farm {
    let mut farm = Farm::of(9, 1);
    farm.owners.insert(Id::ROOT, ShardId(8));
    for number in 0..48 {
        farm.owners.insert(shot(number), ShardId(number as u16 % 8));
        farm.heat(shot(number), if number < 32 { 100.0 } else { 0.0 });
    }
    assert_eq!(farm.run(30), []);
    farm
}

#[test]
fn a_server_that_turns_slow_is_emptied_before_a_wave_finds_its_cold_shots() {
    let mut farm = spread_night();
    farm.rules.pins.insert(shot(2), ShardId(2));
    farm.balancer.set_slow([ShardId(1), ShardId(2)].into());
    farm.run(4);
    let left = Vec::from_iter((0..48).filter(|&it| [1, 2].contains(&farm.owner(shot(it)))));
    assert_eq!(left, [2]);
    let cold_at = |server| (32..48).filter(|&it| farm.owner(shot(it)) == server).count();
    assert!((0..9).all(|server| cold_at(server) <= 3), "the cold shots have gathered");

    // What somebody moves there leaves again.
    farm.owners.insert(shot(3), ShardId(1));
    assert_eq!(farm.run(2).len(), 1);
    assert_eq!(farm.run(300), []);
}

#[test]
fn a_slow_server_keeps_what_is_in_use_in_a_wave_and_all_if_the_balancer_is_off() {
    let mut farm = spread_night();
    farm.rules.off = true;
    farm.balancer.set_slow([ShardId(1)].into());
    assert_eq!(farm.run(10), []);

    farm.rules.off = false;
    farm.heat(shot(35), 20_000.0);
    let moved = BTreeSet::from_iter(farm.run(8).iter().map(|it| it.dir));
    assert_eq!(moved, [shot(33), shot(41)].into());
}

#[test]
fn a_slow_server_keeps_its_part_while_the_others_are_busy() {
    let mut farm = Farm::of(4, 1);
    for number in 0..7 {
        farm.owners.insert(shot(number), ShardId(number as u16 % 4));
        farm.heat(shot(number), 20_000.0);
    }
    farm.balancer.set_slow([ShardId(3)].into());
    assert_eq!(farm.run(120), []);
}
