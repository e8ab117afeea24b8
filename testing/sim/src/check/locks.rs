//! No two owners hold conflicting locks, unless the first may have lost its lease.

use baton_protocol::{Lock, LockMode};

use super::file::File;
use super::{Verdict, violation};
use crate::history::{Ask, Call, NEVER};

pub(super) fn check(file: &File) -> Verdict {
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
            let expired = |call: &Call| file.history.may_have_expired(call.client, second.end);
            if conflict(lock, other) && !expired(first) && !expired(second) {
                return violation("two owners held conflicting locks", [*first, *second]);
            }
        }
    }
    Ok(())
}

fn conflict(one: &Lock, other: &Lock) -> bool {
    one.kind == other.kind
        && one.owner != other.owner
        && one.first <= other.last
        && other.first <= one.last
        && [one.mode, other.mode].contains(&LockMode::Exclusive)
}
