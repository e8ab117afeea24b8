//! Decides which directories move to which server. It does no I/O and reads no clock.
//!
//! One balancer runs in a cluster, beside shard 0. Each shard [reports](Balancer::hear) to it once
//! a second, and once a second it [decides](Balancer::decide). It remembers nothing that matters,
//! and two of them could at worst make a useless move.
//!
//! It is safe to leave on because it is reluctant:
//!
//! - A server must be busy, and well above the mean, for several seconds in a row.
//! - A move must leave both of its servers better off than the busier one was.
//! - A whole plan is made at once and carried out a few moves at a time. The next waits until the
//!   load has been measured afresh.
//! - No plan is made in a launch wave.
//! - A slow server is given nothing, and is emptied while the others have room. It counts as full, and its load
//!   as double.
//! - What has moved is left alone for a while.
//!
//! The one thing that it does ahead of the load is to deal out the cold siblings of what has moved.

mod families;
mod heat;
mod interface;
mod picture;
mod stripes;
mod waves;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::{Id, ShardId, Tick};
pub use heat::summarise;
pub use interface::*;
pub use stripes::Dealer;

use crate::families::Families;
use crate::heat::Heat;
use crate::picture::{Picture, owner};
use crate::stripes::Returns;
use crate::waves::Waves;

/// Requests a second that make a server busy. So does a shard that uses most of a processor. One that is
/// woken for each request uses half of one long before any has to wait.
pub const BUSY: u32 = 5000;
const BUSY_UTILISATION: f64 = 0.8;
/// How far above the mean a server must be.
const TRIGGER: f64 = 1.2;
const SUSTAINED: Duration = Duration::from_secs(4);
/// Noise can hold a server just over the trigger for a few seconds, so below this it takes longer.
const GROSS: f64 = 1.5;
const SUSTAINED_MILDLY: Duration = Duration::from_secs(12);
/// Shots that were throttled by one server speed up unevenly on many, and by then a server may be only
/// nearly busy. So a plan may be corrected this many times, each within [`CORRECTION`] of the last.
const CORRECTIONS: u32 = 2;
const CORRECTION: Duration = Duration::from_secs(8);
const NEARLY_BUSY: f64 = 0.75;
const REST: Duration = Duration::from_secs(30);
/// For what somebody else has moved.
const COURTESY: Duration = Duration::from_secs(10);
const PLAN_MAX: usize = 64;
/// Or one for each server, if that is more. It takes a second or two to hear that a move is done.
const IN_FLIGHT_MAX: usize = 8;
/// A move that has not shown in the reports by then was dropped.
const IN_FLIGHT: Duration = Duration::from_secs(5);
const FRESH: Duration = Duration::from_millis(2500);

#[derive(Default)]
pub struct Balancer {
    reports: BTreeMap<ShardId, (Tick, Report)>,
    heat: Heat,
    waves: Waves,
    began: Option<Tick>,
    decided: Option<Tick>,
    /// Since when each server has been in need of relief.
    strained: BTreeMap<ShardId, Tick>,
    /// Since when each has been nearly busy.
    warm: BTreeMap<ShardId, Tick>,
    /// When each last said that it was overloaded, within a [`REST`].
    overloaded: BTreeMap<ShardId, Tick>,
    slow: BTreeSet<ShardId>,
    planned: VecDeque<Move>,
    in_flight: Vec<(Tick, Move)>,
    /// No plan before this.
    measuring_until: Tick,
    corrections_left: u32,
    /// Until when each directory is left alone.
    resting: BTreeMap<Id, Tick>,
    families: Families,
    returns: Returns,
}

impl Balancer {
    pub fn hear(&mut self, now: Tick, report: Report) {
        if let Some((_, before)) = self.reports.get(&report.shard) {
            let had: BTreeSet<_> = before.subtrees.iter().collect();
            for &arrived in report.subtrees.iter().filter(|dir| !had.contains(dir)) {
                self.resting.entry(arrived).or_insert(now + COURTESY);
            }
        }
        self.reports.insert(report.shard, (now, report));
    }

    /// A server that is short of processors serves few requests and uses little of one, and yet is full.
    pub fn hear_of_overload(&mut self, now: Tick, server: ShardId) {
        self.overloaded.insert(server, now);
    }

    /// The servers that get far less of their processors than most, from now on.
    pub fn set_slow(&mut self, servers: BTreeSet<ShardId>) {
        self.slow = servers;
    }

    /// The directories whose subdirectories it would like to [be told](Balancer::listed) now.
    pub fn listings_wanted(&mut self, now: Tick, rules: &Rules) -> Vec<Id> {
        if rules.off { Vec::new() } else { self.families.listings_wanted(now) }
    }

    pub fn listed(&mut self, parent: Id, children: Vec<Id>) {
        self.families.listed(parent, children);
    }

    /// The moves to ask for now.
    pub fn decide(&mut self, now: Tick, rules: &Rules) -> Vec<Move> {
        let elapsed = now - self.decided.replace(now).unwrap_or(now);
        let latest = || fresh(&self.reports, now).flat_map(|report| report.loads.iter().copied());
        self.heat.update(elapsed, latest());
        let follows_moves = now < self.measuring_until + CORRECTION;
        let is_wave = self.waves.observe(now, latest().map(|(_, rate)| rate).sum(), follows_moves);
        self.resting.retain(|_, until| now < *until);
        self.overloaded.retain(|_, at| now - *at < REST);

        let mut owners = self.owners();
        self.in_flight.retain(|(_, wish)| owner(&owners, wish.dir) != Some(wish.to));
        for (_, dropped) in self.in_flight.extract_if(.., |(since, _)| now - *since >= IN_FLIGHT) {
            // An overloaded server drops moves, and must not then keep their load for a whole rest.
            self.resting.remove(&dropped.dir);
            self.families.dropped(dropped.dir);
        }
        if rules.off {
            self.planned.clear();
        }
        owners.extend(self.in_flight.iter().map(|(_, wish)| (wish.dir, wish.to)));

        let idle_stripes = self.returns.due(now, &owners, &self.heat, rules);
        let heat = std::mem::take(&mut self.heat);
        let mut picture =
            Picture::new(&heat, rules, owners, self.slow.clone(), fresh(&self.reports, now));
        picture.avoid(self.overloaded.keys().copied());
        self.watch_strain(now, rules, &picture);
        let (before, most) = (self.in_flight.len(), IN_FLIGHT_MAX.max(picture.importers().count()));
        while self.in_flight.len() < most
            && let Some(wish) = picture.obey(|dir| self.is_clear(dir))
        {
            picture.apply(&wish);
            self.in_flight.push((now, wish));
            // They were made under other rules.
            self.planned.clear();
        }
        // To a new balancer everything looks cold and idle. Moves that a slow server drops must leave others room.
        let has_measured = now - *self.began.get_or_insert(now) >= SUSTAINED;
        while self.in_flight.len() < most / 2
            && self.planned.is_empty()
            && has_measured
            && !rules.off
            && let Some(wish) =
                picture.evacuate(|dir| self.is_clear(dir) && (!is_wave || picture.is_cold(dir)))
        {
            picture.apply(&wish);
            self.in_flight.push((now, wish));
        }
        let shifts_load = self.in_flight.iter().any(|(_, wish)| match wish.reason {
            Reason::Ahead | Reason::Idle => false,
            // The rise that follows such a move is still a wave.
            Reason::Imbalance { .. } => !self.slow.contains(&wish.from),
            _ => true,
        });
        if shifts_load || !self.planned.is_empty() {
            self.measuring_until = now + SUSTAINED;
        } else if !rules.off && !is_wave && now >= self.measuring_until {
            self.plan(now, &mut picture);
        }

        while self.in_flight.len() < most
            && self.planned.front().is_some_and(|next| self.is_clear(next.dir))
            && let Some(wish) = self.planned.pop_front()
        {
            let may_import = !rules.drained.contains(&wish.to) && !self.slow.contains(&wish.to);
            if may_import && owner(&rules.pins, wish.dir).is_none() {
                self.resting.insert(wish.dir, now + REST);
                self.families.relieved(now, wish.dir);
                self.in_flight.push((now, wish));
            }
        }
        let mut families = std::mem::take(&mut self.families);
        while self.in_flight.len() < most
            && self.planned.is_empty()
            && !rules.off
            && let Some(wish) = families.deal(&picture, |dir| self.is_clear(dir))
        {
            picture.apply(&wish);
            self.in_flight.push((now, wish));
        }
        for wish in idle_stripes.into_iter().filter(|_| !is_wave) {
            let is_served = picture.importers().any(|it| it == wish.to);
            if self.in_flight.len() < most && is_served && self.is_clear(wish.dir) {
                self.in_flight.push((now, wish));
            }
        }
        (self.heat, self.families) = (heat, families);
        self.in_flight[before..].iter().map(|&(_, wish)| wish).collect()
    }

    /// A shard that is silent still owns what it last said. Where two claim a subtree, the later
    /// report wins.
    fn owners(&self) -> BTreeMap<Id, ShardId> {
        let mut reports: Vec<_> = self.reports.values().collect();
        reports.sort_by_key(|(at, _)| *at);
        let claims = reports.into_iter().map(|(_, report)| report);
        claims.flat_map(|report| report.subtrees.iter().map(|&dir| (dir, report.shard))).collect()
    }

    /// Whether no move is under way above or below it.
    fn is_clear(&self, dir: Id) -> bool {
        self.in_flight.iter().all(|(_, wish)| !dir.is_under(&wish.dir) && !wish.dir.is_under(&dir))
    }

    /// Goes by each second's own figures, because a decayed average stays high after a burst.
    fn watch_strain(&mut self, now: Tick, rules: &Rules, picture: &Picture) {
        let mut servers = BTreeMap::<ShardId, (f64, f64)>::new();
        for report in fresh(&self.reports, now) {
            let (load, utilisation) = servers.entry(report.server).or_default();
            let requests: f64 = report.loads.iter().map(|(_, rate)| rate).sum();
            *load += requests * picture.weight(report.server);
            *utilisation = utilisation.max(report.utilisation);
        }
        let busy = rules.busy();
        let warm = servers.iter().filter(|(_, (load, _))| *load >= NEARLY_BUSY * busy);
        self.warm = since(&self.warm, warm.map(|(&server, _)| server), now);
        let uneven = threshold(picture);
        servers.retain(|server, &mut (load, utilisation)| {
            let is_full = utilisation >= BUSY_UTILISATION
                || self.slow.contains(server)
                || self.overloaded.get(server).is_some_and(|at| now - *at < FRESH);
            load > uneven && (load >= busy || is_full && load >= busy / 10.0)
        });
        self.strained = since(&self.strained, servers.into_keys(), now);
    }

    fn plan(&mut self, now: Tick, picture: &mut Picture) {
        let sustained = self.strained.iter().filter(|&(&server, &since)| {
            let is_gross = picture.load(server) > GROSS * picture.mean();
            now - since >= if is_gross { SUSTAINED } else { SUSTAINED_MILDLY }
        });
        let mut exporters: BTreeSet<_> = sustained.map(|(&server, _)| server).collect();
        let is_correction = exporters.is_empty();
        if self.corrections_left > 0 && now < self.measuring_until + CORRECTION {
            // A wave that passes from server to server must not be chased.
            let warm = self.warm.iter().filter(|(_, since)| now - **since >= SUSTAINED);
            exporters.extend(warm.map(|(&server, _)| server));
        }
        exporters.retain(|&server| picture.load(server) > threshold(picture));

        while self.planned.len() < PLAN_MAX
            && let Some(&busiest) = exporters.iter().max_by_key(|&&id| picture.load(id) as u64)
        {
            let is_planned = |dir| self.planned.iter().any(|wish| wish.dir == dir);
            let may_move = |dir| !self.resting.contains_key(&dir) && !is_planned(dir);
            if let Some(wish) = picture.relieve(busiest, may_move) {
                picture.apply(&wish);
                self.planned.push_back(wish);
            } else {
                exporters.remove(&busiest);
            }
        }
        if !self.planned.is_empty() {
            self.corrections_left =
                if is_correction { self.corrections_left - 1 } else { CORRECTIONS };
        }
    }
}

/// Since when each of the `servers` has been among them.
fn since(
    before: &BTreeMap<ShardId, Tick>,
    servers: impl Iterator<Item = ShardId>,
    now: Tick,
) -> BTreeMap<ShardId, Tick> {
    servers.map(|server| (server, before.get(&server).copied().unwrap_or(now))).collect()
}

/// The load above which a server has more than its share.
fn threshold(picture: &Picture) -> f64 {
    picture.mean() * if picture.is_anyone_starved() { 1.0 } else { TRIGGER }
}

fn fresh(reports: &BTreeMap<ShardId, (Tick, Report)>, now: Tick) -> impl Iterator<Item = &Report> {
    reports.values().filter(move |(at, _)| now - *at < FRESH).map(|(_, report)| report)
}
