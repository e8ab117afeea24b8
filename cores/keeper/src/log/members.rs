//! Which keepers the next segment names.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::Tick;

use super::context::Context;
use super::setup::Limits;
use crate::index::{MEMBERS, Member};
use crate::message::KeeperName;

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
pub(super) fn choose_members(
    now: Tick,
    keepers: &[KeeperName],
    left_out: &LeftOut,
    cx: &Context,
) -> Option<[Member; MEMBERS]> {
    // Shards begin at different keepers, to spread the load over more than three.
    let first = usize::from(cx.setup.shard.0).checked_rem(cx.listed.len())?;
    let (mut members, mut machines) = (Vec::new(), Vec::new());
    for listed in cx.listed[first..].iter().chain(&cx.listed[..first]) {
        let name = &listed.name;
        if members.len() < MEMBERS
            && keepers.contains(name)
            && !left_out.has(now, name)
            && !machines.contains(&&listed.machine)
            && let Some(known) = cx.notes.prompt(now, name)
        {
            members.push(Member { name: name.clone(), disk: known.disk, life: known.life });
            machines.push(&listed.machine);
        }
    }
    members.try_into().ok()
}
