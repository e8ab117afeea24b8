//! A lock has one holder unless all share it, and is free when it has none.

use std::collections::HashMap;

use super::latest::Latest;
use super::timing::Wait;
use super::{Case, Verdict};
use crate::history::{Call, NEVER, Op, PROCESS_LOCK, Reply, Time};
use crate::promise::Promise;

/// A call that took the lock or may have, and the call that let it go.
type Hold<'h> = (&'h Op, Option<&'h Op>);

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let locks = case.group(|call| match *call {
        Call::Lock(shot) | Call::AwaitLock(shot) | Call::Share(shot) | Call::Unlock(shot) => {
            Some(shot)
        }
        _ => None,
    });
    for ops in locks.into_values() {
        let mut next_unlock = HashMap::new();
        let mut holds = Vec::new();
        for &op in ops.iter().rev() {
            if matches!(op.call, Call::Unlock(_)) {
                next_unlock.insert((op.client(), op.actor), op);
            } else if op.reply != Some(Reply::Taken) {
                holds.push((op, next_unlock.remove(&(op.client(), op.actor))));
            }
        }
        check_exclusion(
            case,
            holds.iter().copied().filter(|(lock, _)| lock.done()).collect(),
            verdict,
        );
        check_freedom(case, &ops, &holds, verdict);
    }
}

fn shares(lock: &Op) -> bool {
    matches!(lock.call, Call::Share(_))
}

fn check_exclusion<'h>(case: &Case<'h>, mut holds: Vec<Hold<'h>>, verdict: &mut Verdict<'h>) {
    holds.sort_by_key(|(lock, _)| lock.end);
    let until = |unlock: Option<&Op>| unlock.map_or(NEVER, |unlock| unlock.begin);
    let mut held: Vec<(&Op, Option<&Op>)> = Vec::new();
    for (lock, unlock) in holds {
        verdict.count(Promise::Locks);
        // A holder that was silent may be told of its lock only after it has lost it again.
        let lapsed = |held: &Op| case.trouble.may_have_expired(held.client(), held.begin, lock.end);
        held.retain(|&(first, unlock)| until(unlock) > lock.end && !lapsed(first));
        if until(unlock) <= lock.end || lapsed(lock) {
            continue;
        }
        if let Some(&(first, let_go)) =
            held.iter().find(|(first, _)| !(shares(first) && shares(lock)))
        {
            let witness: Vec<_> =
                [Some(first), let_go, Some(lock), unlock].into_iter().flatten().collect();
            verdict.broken(Promise::Locks, "two held one lock", &witness);
        }
        held.push((lock, unlock));
    }
}

/// The latest moment at which the lock can still be this holder's.
fn released_by(case: &Case, (lock, unlock): Hold) -> Time {
    let (trouble, client) = (&case.trouble, lock.client());
    let released = match unlock.unwrap_or(lock) {
        // A dead client cannot try again, and its lease does not run during an outage.
        last if matches!(last.reply, Some(Reply::Failed(_))) => {
            trouble.void_by(last).max(last.end + trouble.write_lease)
        }
        // This unlock is the death of a process, which Linux lets go without an answer once its mount is dead.
        last if last.call == Call::Unlock(PROCESS_LOCK)
            && trouble.killed_at(client) <= last.end =>
        {
            NEVER
        }
        _ => unlock.map_or(NEVER, |unlock| unlock.end),
    };
    let silences = trouble.during(lock.begin, released).filter(|f| trouble.silences(f, client));
    let lapses = silences.filter_map(|silence| {
        let lapse = trouble.lease_end(silence, NEVER).saturating_add(trouble.allowance);
        let outlasts = lock.end <= silence.begin && lapse <= silence.end;
        (outlasts || trouble.kills(silence, client)).then_some(lapse)
    });
    lapses.fold(released, Time::min)
}

fn check_freedom<'h>(
    case: &Case<'h>,
    ops: &[&'h Op],
    holds: &[Hold<'h>],
    verdict: &mut Verdict<'h>,
) {
    let trouble = &case.trouble;
    let spans: Vec<_> = holds.iter().map(|&hold| (hold, released_by(case, hold))).collect();
    let holders = || spans.iter().map(|&(hold, until)| (hold.0.begin, until, hold));
    let last_held = Latest::new(holders());
    let last_held_alone = Latest::new(holders().filter(|(.., hold)| !shares(hold.0)));
    for &refused in ops.iter().filter(|op| op.reply == Some(Reply::Taken)) {
        verdict.count(Promise::Locks);
        let rivals = if shares(refused) { &last_held_alone } else { &last_held };
        let last = rivals.before(refused.end + 1);
        if last.is_none_or(|(until, _)| until < refused.begin) {
            let held = last.into_iter().flat_map(|(_, (lock, unlock))| [Some(lock), unlock]);
            let witness: Vec<_> = held.flatten().chain([refused]).collect();
            verdict.broken(Promise::Locks, "a lock that nobody held was refused", &witness);
        }
    }

    // Two who wait in vain must not excuse each other, so a waiter holds only just before it is told.
    let taken_from = |lock: &Op| {
        let told_late = lock.in_doubt() || trouble.hindered(lock.client(), lock.begin, lock.end);
        if told_late { lock.begin } else { lock.begin.max(lock.end - trouble.allowance) }
    };
    let mut held: Vec<_> =
        spans.iter().map(|&((lock, _), until)| (taken_from(lock), until, lock.stamp)).collect();
    held.sort();
    let last_moment = case.history.last_moment();
    for &wait in ops.iter().filter(|op| matches!(op.call, Call::AwaitLock(_))) {
        let end = wait.end.min(trouble.killed_at(wait.client())).min(last_moment);
        if end <= wait.begin + trouble.allowance {
            continue;
        }
        let others = held.iter().filter(|&&(from, _, stamp)| stamp != wait.stamp && from < end);
        let mut free_from = wait.begin;
        for &(from, until, _) in others.chain([&(end, end, wait.stamp)]) {
            let free = (from > free_from).then(|| Wait::new(case, wait, free_from, from, false));
            if let Some(why) = free.filter(Wait::is_overdue) {
                verdict.broken(Promise::Locks, format!("a wait for a free lock {why}"), &[wait]);
            }
            free_from = free_from.max(until);
        }
    }
}
