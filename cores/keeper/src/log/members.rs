//! Which keepers the next segment names.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Tick;

use super::context::Context;
use super::setup::{Limits, Listed};
use crate::index::{MEMBERS, Member};
use crate::message::KeeperName;

/// A difference of pace that means nothing.
const NOISE: Duration = Duration::from_millis(1);

/// Members that have failed. One slow sync keeps a keeper out only for a moment. Each failure that soon follows
/// its return doubles that, so that a slow disk seldom makes a call wait.
#[derive(Default)]
pub(super) struct LeftOut(BTreeMap<KeeperName, Pause>);

struct Pause {
    until: Tick,
    length: Duration,
}

impl LeftOut {
    pub fn add(&mut self, now: Tick, name: &KeeperName, limits: Limits) {
        if !self.has(now, name) {
            let length =
                self.0.get(name).map_or(limits.late, |it| 2 * it.length).min(32 * limits.repeat);
            self.0.insert(name.clone(), Pause { until: now + length, length });
        }
    }

    /// Forgets the failures of those that have been back for a while.
    pub fn forgive(&mut self, now: Tick, limits: Limits) {
        self.0.retain(|_, pause| now < pause.until + 4 * limits.repeat);
    }

    pub fn next_return(&self, now: Tick) -> Option<Tick> {
        self.0.values().map(|it| it.until).filter(|until| now < *until).min()
    }

    fn has(&self, now: Tick, name: &KeeperName) -> bool {
        self.0.get(name).is_some_and(|it| now < it.until)
    }
}

/// Three of these keepers that answer in time, on three machines, and that are not left out until later.
///
/// Every commit waits for the slowest member. So a keeper that takes much longer than the third quickest comes last.
pub(super) fn choose_members(
    now: Tick,
    keepers: &[KeeperName],
    left_out: &LeftOut,
    cx: &Context,
) -> Option<[Member; MEMBERS]> {
    // Shards begin at different keepers, to spread the load over more than three.
    let first = usize::from(cx.setup.shard.0).checked_rem(cx.listed.len())?;
    let in_turn = cx.listed[first..].iter().chain(&cx.listed[..first]);
    let mut candidates = Vec::from_iter(
        in_turn
            .filter(|it| keepers.contains(&it.name) && !left_out.has(now, &it.name))
            .filter_map(|it| Some((it, cx.notes.prompt(now, &it.name)?))),
    );
    let mut paces = Vec::from_iter(candidates.iter().map(|(it, _)| cx.notes.pace(&it.name)));
    paces.sort_unstable();
    let usual = *paces.get(MEMBERS - 1)?;
    // Among the quick ones, only the order of the turn counts.
    candidates.sort_by_key(|(it, _)| cx.notes.pace(&it.name).max(usual + usual / 2 + NOISE / 2));
    let (mut members, mut machines) = (Vec::new(), Vec::new());
    for (Listed { name, machine }, known) in candidates {
        if members.len() < MEMBERS && !machines.contains(&machine) {
            members.push(Member { name: name.clone(), disk: known.disk, life: known.life });
            machines.push(machine);
        }
    }
    members.try_into().ok()
}

/// Whether a change of members, for which commits wait one drain, would halve the time that they take.
pub(super) fn is_much_quicker(other: &[Member], present: &[Member], cx: &Context) -> bool {
    let slowest = |members: &[Member]| members.iter().map(|it| cx.notes.pace(&it.name)).max();
    slowest(other).map(|it| 2 * it + NOISE) < slowest(present)
}
