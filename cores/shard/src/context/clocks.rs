//! The time of day for events, which readers merge by their times.
//!
//! While a volume is recorded, shards tell each other what their clocks show. Events are dated by the clock that is
//! furthest ahead, and expire by the one that is furthest behind. So no single clock that is wrong deletes any.

use std::collections::BTreeMap;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{ShardId, Tick, Timestamp};

use super::Context;

/// A time that is further ahead of the shard's own clock is taken to be wrong.
const LEAD_NANOS_MAX: i64 = 300_000_000_000;
/// So many announcements are remembered of each shard, since any one may have been late.
const READINGS: u32 = 4;

#[derive(Clone, Copy)]
struct Reading {
    shown: Timestamp,
    heard: Tick,
    /// What our own showed then.
    own: Timestamp,
}

#[derive(Default)]
pub struct Clocks {
    /// The most advanced that each shard has lately told.
    readings: BTreeMap<ShardId, Reading>,
    /// The most advanced of those that are believed.
    foremost: Option<Reading>,
}

impl Reading {
    /// What its clock shows when ours shows this, unless ours has been set.
    fn by(self, own: Timestamp) -> Timestamp {
        Timestamp(self.shown.0.saturating_add(own.0.saturating_sub(self.own.0)))
    }

    /// The same by our ticks.
    fn at(self, now: Tick) -> Timestamp {
        Timestamp(self.shown.0.saturating_add((now - self.heard).as_nanos() as i64))
    }
}

impl Context {
    pub fn hear_clock(&mut self, from: ShardId, shown: Timestamp) {
        let (now, memory) = (self.now(), READINGS * self.timing().announcement());
        let new = Reading { shown, heard: now, own: self.wall() };
        let old = self.clocks.readings.entry(from).or_insert(new);
        if old.at(now) <= shown || now - old.heard >= memory {
            *old = new;
        }
        self.review_clocks();
    }

    /// Call it now and then.
    pub fn review_clocks(&mut self) {
        let (now, memory) = (self.now(), 2 * READINGS * self.timing().announcement());
        self.clocks.readings.retain(|_, it| now - it.heard < memory);
        let believed = self.clocks.readings.values().filter(|it| self.is_near(it.at(now)));
        self.clocks.foremost = believed.max_by_key(|it| it.at(now)).copied();
    }

    fn is_near(&self, time: Timestamp) -> bool {
        time.0.saturating_sub(self.wall().0) <= LEAD_NANOS_MAX
    }

    /// It follows the last event, which may have come with a move.
    pub fn time_of_an_event(&self) -> Timestamp {
        let foremost = self.clocks.foremost.filter(|_| !is_off(Defence::ShardsShareClocks));
        let time = foremost
            .map_or(self.wall(), |it| it.at(self.now()).min(it.by(self.wall())).max(self.wall()));
        let latest = self.state.own.events.latest;
        if self.is_near(latest) { latest.raised_to(time) } else { time }
    }

    /// `None` until it has heard another shard's clock, unless there is no other.
    pub fn time_for_expiry(&self, is_alone: bool) -> Option<Timestamp> {
        let others = self.clocks.readings.values().map(|it| it.at(self.now())).min();
        others.map(|it| it.min(self.wall())).or(is_alone.then(|| self.wall()))
    }
}
