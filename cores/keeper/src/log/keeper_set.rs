//! How the keepers that an index names come to be the listed ones.
//!
//! Each step adds or removes one, so most of the one set and most of the other always share a keeper. And most of
//! both have first noted the present index. So a store that goes back to an earlier set is found out by that set.

use baton_protocol::Tick;

use super::context::Context;
use crate::index::{Index, KEEPERS_MAX};
use crate::message::KeeperName;

/// In calls that are repeated: the longest hold, and the pause after one that was in vain.
const HOLD_REPEATS: u32 = 4;
const PAUSE_REPEATS: u32 = 32;

/// The set that is one step nearer to the listed ones, if it may be stored.
pub(super) fn next_keepers(index: &Index, cx: &Context) -> Option<Vec<KeeperName>> {
    step(&index.keepers, cx, |keepers| cx.notes.noted_by_most(keepers) == Some(index.stamp))
}

fn step(
    present: &[KeeperName],
    cx: &Context,
    is_ready: impl Fn(&[KeeperName]) -> bool,
) -> Option<Vec<KeeperName>> {
    if cx.listed.is_empty() || cx.listed.iter().map(|it| &it.name).eq(present) {
        return None;
    }
    let absent = Vec::from_iter(cx.listed_names().filter(|it| !present.contains(it)));
    let mut next = present.to_vec();
    if absent.is_empty() || present.len() == KEEPERS_MAX {
        next.remove(present.iter().position(|it| cx.listed_names().all(|name| name != *it))?);
    } else {
        // One with no note would count as a lost disk.
        next.push(absent.into_iter().find(|it| is_ready(std::slice::from_ref(it)))?);
        next.sort();
    }
    (is_ready(present) && is_ready(&next)).then_some(next)
}

/// A busy log begins each drain as the last one ends, when no keeper can have noted that yet. It would never take a
/// step, so a drain is held back while a step lacks only notes that are on their way.
#[derive(Default)]
pub(super) struct Hold {
    pub until: Option<Tick>,
    not_before: Tick,
}

impl Hold {
    pub fn keeps_back(&mut self, now: Tick, index: &Index, cx: &Context) -> bool {
        let repeat = cx.setup.limits.repeat;
        if self.until.is_some_and(|until| until <= now) {
            self.not_before = now + PAUSE_REPEATS * repeat;
        }
        let is_wanted = self.not_before <= now
            && next_keepers(index, cx).is_none()
            && step(&index.keepers, cx, |keepers| cx.notes.are_most_here(keepers)).is_some();
        self.until = is_wanted.then(|| self.until.unwrap_or(now + HOLD_REPEATS * repeat));
        is_wanted
    }
}
