//! Who owns what and how loaded that makes them, with moves applied as they are planned.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Id, ShardId};

use crate::heat::Heat;
use crate::{Move, Reason, Report, Rules};

/// A server sheds load until it is within this of the mean.
const GOAL: f64 = 1.1;
/// A server with less than this of the mean is given more, even from those within the goal.
const STARVED: f64 = 0.6;
/// The most of the gap between two servers that one move may carry. Beyond a half it begins to
/// reverse the gap, and at the whole it would only chase a hot spot round the cluster.
const GAP_SHARE_MAX: f64 = 0.6;
/// A move must carry this much of a busy server's load to pay for itself: every client of the
/// directory will need a link and a lease at one more server.
const WORTHWHILE: f64 = 0.03;
/// Requests a second below which a directory is taken to have no clients that a move would disturb.
const UNUSED: f64 = 10.0;
/// A request takes a slow server about so many times as long.
const SLOWNESS: f64 = 2.0;

pub struct Picture<'a> {
    heat: &'a Heat,
    rules: &'a Rules,
    owners: BTreeMap<Id, ShardId>,
    /// The server of each shard that has reported lately.
    hosts: BTreeMap<ShardId, ShardId>,
    /// By server, in requests a second that would keep most servers as busy.
    loads: BTreeMap<ShardId, f64>,
    slow: BTreeSet<ShardId>,
    avoided: BTreeSet<ShardId>,
}

impl<'a> Picture<'a> {
    pub fn new<'r>(
        heat: &'a Heat,
        rules: &'a Rules,
        owners: BTreeMap<Id, ShardId>,
        slow: BTreeSet<ShardId>,
        fresh: impl Iterator<Item = &'r Report>,
    ) -> Picture<'a> {
        let hosts = fresh.map(|report| (report.shard, report.server)).collect();
        let (loads, avoided) = (BTreeMap::new(), BTreeSet::new());
        let mut picture = Picture { heat, rules, owners, hosts, loads, slow, avoided };
        picture.weigh();
        picture
    }

    /// But for the slow ones, they are the last to be given load, however idle they look.
    pub fn avoid(&mut self, servers: impl Iterator<Item = ShardId>) {
        self.avoided.extend(servers);
    }

    pub fn load(&self, server: ShardId) -> f64 {
        self.loads.get(&server).copied().unwrap_or(0.0)
    }

    /// What one of its requests adds to its load.
    pub fn weight(&self, server: ShardId) -> f64 {
        if self.slow.contains(&server) { SLOWNESS } else { 1.0 }
    }

    /// What each importer that is not slow would have, if those shared it all.
    pub fn mean(&self) -> f64 {
        let requests = self.loads.iter().map(|(server, load)| load / self.weight(*server));
        requests.sum::<f64>() / self.fast_importers().count().max(1) as f64
    }

    pub fn is_anyone_starved(&self) -> bool {
        self.fast_importers().any(|server| self.load(server) < STARVED * self.mean())
    }

    /// The next move that a pin or a drain calls for.
    pub fn obey(&self, may_move: impl Fn(Id) -> bool) -> Option<Move> {
        let dirs = self.rules.pins.keys().chain(self.owners.keys());
        dirs.copied().filter(|&dir| may_move(dir)).find_map(|dir| {
            let from = self.owner(dir).filter(|from| self.hosts.contains_key(from))?;
            let (to, reason) = match self.pin(dir) {
                Some(to) => (to, Reason::Pinned),
                None if self.rules.drained.contains(&from) => (self.idlest()?, Reason::Drained),
                None => return None,
            };
            (from != to && self.hosts.contains_key(&to)).then_some(Move { dir, from, to, reason })
        })
    }

    /// The next subtree of a slow server for which a fast one has room.
    ///
    /// A cold one goes too, since it may be the next wave's, and then it is too late to move it. Such ones weigh
    /// nothing, so they are spread by their number. At its parent's owner one would merge, and count no more.
    pub fn evacuate(&self, may_move: impl Fn(Id) -> bool) -> Option<Move> {
        let cold_at = |server| {
            self.owners.iter().filter(|&(&dir, &at)| at == server && self.is_cold(dir)).count()
        };
        self.owners.iter().find_map(|(&dir, &from)| {
            let server = *self.hosts.get(&from).filter(|it| self.slow.contains(it))?;
            (may_move(dir) && !self.is_tied(dir)).then_some(())?;
            let load = self.subtrees_of(server).get(&dir).copied().unwrap_or(0.0);
            let above = dir.birthplace().and_then(|parent| self.owner(parent));
            let has_room = |to: &ShardId| self.load(*to) + load < self.rules.busy();
            let to = self.fast_importers().filter(has_room).min_by_key(|&to| {
                let rivals = self.is_cold(dir).then(|| (Some(to) == above, cold_at(to)));
                (self.avoided.contains(&to), rivals, self.load(to) as u64)
            })?;
            let (exporter, importer) = (self.load(server) / SLOWNESS, self.load(to));
            let reason = Reason::Imbalance { dir: load, exporter, importer, mean: self.mean() };
            Some(Move { dir, from, to, reason })
        })
    }

    /// The one subtree that best evens out `server` and the idlest, if any is worth moving.
    pub fn relieve(&self, server: ShardId, may_move: impl Fn(Id) -> bool) -> Option<Move> {
        let to = self.idlest().filter(|to| !self.slow.contains(to))?;
        let (exporter, importer, mean) = (self.load(server), self.load(to), self.mean());
        if exporter <= mean * if importer < STARVED * mean { 1.0 } else { GOAL } {
            return None;
        }
        let ideal = (mean - importer).min((exporter - mean).max(mean * (1.0 - STARVED) / 2.0));
        let sizes = WORTHWHILE * self.rules.busy()..=GAP_SHARE_MAX * (exporter - importer);
        let candidates = self.subtrees_of(server).into_iter();
        // Of equals the outermost comes first, which keeps a shot together.
        let (dir, load) = candidates
            .filter(|&(dir, load)| sizes.contains(&load) && may_move(dir) && !self.is_tied(dir))
            .min_by(|a, b| (a.1 - ideal).abs().total_cmp(&(b.1 - ideal).abs()))?;
        let exporter = exporter / self.weight(server);
        let reason = Reason::Imbalance { dir: load, exporter, importer, mean };
        Some(Move { dir, from: self.owner(dir)?, to, reason })
    }

    /// The importers that are not busy with more than their share already.
    pub fn takers(&self) -> impl Iterator<Item = ShardId> {
        let most = self.rules.busy().max(crate::GROSS * self.mean());
        self.fast_importers().filter(move |&server| self.load(server) < most)
    }

    pub fn subtrees(&self) -> usize {
        self.owners.len()
    }

    /// The owner of a directory, if nobody has chosen a place for it or for any part of it.
    pub fn unplaced(&self, dir: Id) -> Option<ShardId> {
        let is_split = self.owners.range(dir..).next().is_some_and(|(root, _)| root.is_under(&dir));
        self.owner(dir).filter(|_| !is_split && !self.is_tied(dir))
    }

    pub fn is_cold(&self, dir: Id) -> bool {
        self.heat.under(dir) < UNUSED
    }

    pub fn apply(&mut self, wish: &Move) {
        self.owners.insert(wish.dir, wish.to);
        self.weigh();
    }

    fn weigh(&mut self) {
        let mut loads = BTreeMap::<ShardId, f64>::new();
        for (dir, rate) in self.heat.iter() {
            self.server(dir).into_iter().for_each(|at| *loads.entry(at).or_default() += rate);
        }
        loads.iter_mut().for_each(|(server, load)| *load *= self.weight(*server));
        self.loads = loads;
    }

    /// Servers that run their own shard and are not drained.
    pub fn importers(&self) -> impl Iterator<Item = ShardId> {
        let at_home = self.hosts.iter().filter(|(shard, server)| shard == server);
        at_home.map(|(&shard, _)| shard).filter(|shard| !self.rules.drained.contains(shard))
    }

    fn fast_importers(&self) -> impl Iterator<Item = ShardId> {
        self.importers().filter(|server| !self.slow.contains(server))
    }

    /// Among the idle, the one with the fewest subtrees.
    fn idlest(&self) -> Option<ShardId> {
        let subtrees = |shard| self.owners.values().filter(|&&owner| owner == shard).count();
        self.importers().min_by_key(|&server| {
            let (is_slow, is_avoided) =
                (self.slow.contains(&server), self.avoided.contains(&server));
            (is_slow, is_avoided, self.load(server) as u64, subtrees(server))
        })
    }

    fn owner(&self, dir: Id) -> Option<ShardId> {
        owner(&self.owners, dir)
    }

    fn server(&self, dir: Id) -> Option<ShardId> {
        self.hosts.get(&self.owner(dir)?).copied()
    }

    fn pin(&self, dir: Id) -> Option<ShardId> {
        owner(&self.rules.pins, dir)
    }

    /// Whether moving it would take something that is pinned along.
    fn is_tied(&self, dir: Id) -> bool {
        let mut below = self.rules.pins.range(dir..).take_while(|(pin, _)| pin.is_under(&dir));
        self.pin(dir).is_some() || below.any(|(_, &to)| Some(to) == self.owner(dir))
    }

    /// Each warm directory of a server, with all the load that would leave with it.
    fn subtrees_of(&self, server: ShardId) -> BTreeMap<Id, f64> {
        let mut totals = BTreeMap::new();
        for (home, rate) in self.heat.iter().filter(|&(home, _)| self.server(home) == Some(server))
        {
            let shard = self.owner(home);
            for dir in home.lineage().take_while(|&dir| self.owner(dir) == shard) {
                *totals.entry(dir).or_default() += rate;
            }
        }
        totals
    }
}

pub fn owner(owners: &BTreeMap<Id, ShardId>, dir: Id) -> Option<ShardId> {
    dir.lineage().find_map(|prefix| owners.get(&prefix).copied())
}
