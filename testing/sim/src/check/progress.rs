//! No call waits long while the servers and the store are well and its own client can reach them.
//!
//! Moves are no excuse, nor are other clients' troubles beyond the leases that bound them.

use std::time::Duration;

use baton_protocol::{Leases, stretch_for_drift};

use super::neighbours::unsynced_writes;
use super::{Verdict, violation};
use crate::history::{Ask, Call, History, NEVER, Victim};

/// What the last fault may still cost once it has healed: a store operation that it left to time
/// out, a takeover, and the longest backoff.
const AFTERMATH: Duration = Duration::from_secs(9);

/// A sync waits for no other writer, unless that is a mount of its own machine with a write that it answers for.
fn may_await_a_writer(history: &History, call: &Call) -> bool {
    !call.ask.is_sync() || unsynced_writes(history, call).next().is_some()
}

fn bound(leases: Leases, may_await_a_writer: bool) -> Duration {
    let other_writers = 2 * leases.write * u32::from(may_await_a_writer);
    AFTERMATH + stretch_for_drift(2 * leases.read + other_writers)
}

pub(super) fn check(history: &History) -> Verdict {
    let calls = || history.calls.iter().chain(&history.unknown_outcomes);
    let slow = |call: &&Call| {
        is_bounded(call)
            && call.end - call.start > bound(history.leases, false)
            && longest_calm(history, call)
                > bound(history.leases, may_await_a_writer(history, call))
    };
    if let Some(call) = calls().find(slow) {
        return violation("a call took too long, with no fault to blame", [call]);
    }
    if let Some(call) = calls().find(|call| passes_the_documented_bound(history, call)) {
        return violation("a call took too long by the formula in docs/semantics.md", [call]);
    }
    match calls().find(|call| dawdled(history, call)) {
        Some(call) => {
            violation("a call waited for a timer or a lease, though all was well", [call])
        }
        None => Ok(()),
    }
}

fn passes_the_documented_bound(history: &History, call: &Call) -> bool {
    let per_fault = history.leases.read + Duration::from_secs(2);
    if !is_bounded(call) || call.end - call.start <= per_fault {
        return false;
    }
    let outages = [Victim::Service, Victim::Store, Victim::Client(call.client)].into_iter();
    let unserved: Duration = outages.map(|it| history.troubled(it, call.start..call.end)).sum();
    let lately = call.start.saturating_sub(per_fault);
    let faults =
        history.troubles.iter().filter(|it| it.during.start < call.end && it.during.end >= lately);
    let other_writer = history.leases.write * u32::from(may_await_a_writer(history, call));
    call.end - call.start > unserved + (per_fault + other_writer) * faults.count().max(1) as u32
}

fn dawdled(history: &History, call: &Call) -> bool {
    // A name is kept this long for a rename that lost a race, and that may not come back.
    let turn = history.leases.read / 2 * u32::from(matches!(call.ask, Ask::Rename { .. }));
    is_bounded(call)
        && history.prompt.is_some_and(|prompt| call.end - call.start > prompt + turn)
        && history.troubles.iter().all(|trouble| trouble.during.start > call.end)
}

fn is_bounded(call: &Call) -> bool {
    call.end != NEVER && !matches!(call.ask, Ask::Lock { .. })
}

fn longest_calm(history: &History, call: &Call) -> Duration {
    let (mut longest, mut calm_since) = (Duration::ZERO, call.start);
    for trouble in history.troubles.iter().filter(|it| it.during.start < call.end) {
        let over = match trouble.victim {
            Victim::Client(other) if other != call.client => trouble.during.start,
            _ => trouble.during.end,
        };
        longest = longest.max(trouble.during.start.saturating_sub(calm_since));
        calm_since = calm_since.max(over);
    }
    longest.max(call.end.saturating_sub(calm_since))
}
