//! A move's pause grows with the capability tables that its bundle carries, and a crawler leaves one in
//! each directory that it visits. So where a region has very many, those that few clients hold and nobody has
//! lately asked for are recalled first, while the shard still serves it. See `journal/moving-under-load.md`.

use std::time::Duration;

use baton_protocol::message::Cap;
use baton_protocol::{Id, Region};

use super::Caps;
use crate::context::Context;
use crate::sessions::Sessions;

/// A table with more capabilities than this is cheaper to carry than to recall.
const FEW_CAPABILITIES: usize = 16;
/// No more are recalled while so many revocations are unanswered, since a bundle carries those too.
const RECALLS_UNANSWERED: usize = 4096;

/// A move carries so many idle tables: 8,192 under the default limits.
fn carried(cx: &Context) -> usize {
    cx.config.limits.capabilities / 512
}

impl Caps {
    /// The homes in the region, from `from` on, whose tables are not worth carrying.
    fn idle_homes(&self, cx: &Context, region: &Region, from: Id) -> impl Iterator<Item = Id> {
        let (now, timing) = (cx.now(), self.timing);
        let under = self.tables.range(from..).take_while(|(home, _)| home.is_under(&region.root));
        let idle = under.filter(move |(home, table)| {
            table.capabilities <= FEW_CAPABILITIES
                && now >= table.granted + timing.contention()
                && table.changed.is_none_or(|changed| now >= changed + timing.read_lease())
                && now >= table.old_times_gone_at + timing.old_times_memory()
                && region.contains(home)
        });
        idle.map(|(home, _)| *home)
    }

    pub fn needs_thinning(&self, cx: &Context, region: &Region) -> bool {
        let most = carried(cx);
        self.tables.len() > most && self.idle_homes(cx, region, region.root).nth(most).is_some()
    }

    /// Recalls one turn's worth of idle tables. Returns where to go on, unless that was all.
    pub fn thin(
        &mut self,
        cx: &mut Context,
        sessions: &mut Sessions,
        region: &Region,
        from: Id,
    ) -> Option<Id> {
        let room = RECALLS_UNANSWERED.saturating_sub(self.revocations.len());
        let room = room.min(1 + carried(cx) / 8);
        let homes = Vec::from_iter(self.idle_homes(cx, region, from).take(room + 1));
        for home in homes.iter().take(room) {
            for (cap, holders) in self.strike(Cap::Home(*home), None) {
                let holders = holders.into_iter().map(|it| (it, cx.now() + Duration::MAX));
                self.revoke(cx, sessions, cap, holders.collect());
            }
            self.tables.remove(home);
        }
        homes.get(room).copied()
    }
}
