//! No two owners hold conflicting locks, unless the first may have lost its lease.

use baton_protocol::{Lock, LockMode};

use super::file::File;
use super::{Verdict, violation};
use crate::history::{Ask, Call, NEVER};

pub(super) fn check(file: &File) -> Verdict {
    for (first, second) in overlaps(file) {
        let expired = |call: &Call| file.history.may_have_expired(call.client, second.end);
        if !expired(first) && !expired(second) {
            return violation("two owners held conflicting locks", [first, second]);
        }
    }
    Ok(())
}

/// Each lock that was lost without being released, with a later lock that shows it.
pub(super) fn successions<'a>(file: &File<'a>) -> Vec<(&'a Call, &'a Call)> {
    overlaps(file).into_iter().filter(|(first, second)| first.end < second.start).collect()
}

/// The conflicting locks of which the second was granted before the first was released.
fn overlaps<'a>(file: &File<'a>) -> Vec<(&'a Call, &'a Call)> {
    let mut overlaps = Vec::new();
    let asked = |call: &&Call| match call.ask {
        Ask::Lock { lock, .. } => Some(lock),
        _ => None,
    };
    let calls: Vec<(&Call, Lock)> =
        file.calls.iter().filter_map(|it| Some((*it, asked(it)?))).collect();
    let held =
        || calls.iter().filter(|(call, lock)| call.succeeded() && lock.mode != LockMode::Unlock);
    for (first, lock) in held() {
        let next_of_owner =
            calls.iter().find(|(call, its)| its.owner == lock.owner && call.start > first.end);
        let released = next_of_owner.map_or(NEVER, |(call, _)| call.start);
        for (second, other) in
            held().filter(|(call, _)| first.end < call.end && call.end < released)
        {
            overlaps.extend(conflict(lock, other).then_some((*first, *second)));
        }
    }
    overlaps
}

fn conflict(one: &Lock, other: &Lock) -> bool {
    one.kind == other.kind
        && one.owner != other.owner
        && one.first <= other.last
        && other.first <= one.last
        && [one.mode, other.mode].contains(&LockMode::Exclusive)
}
