//! What only one client may have: a new name, or a lock.

use std::collections::HashMap;

use super::{Case, Verdict};
use crate::history::{Call, NEVER, Op, Reply};
use crate::promise::Promise;

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let races = case.group(|call| if let Call::Claim(name) = *call { Some(name) } else { None });
    for claims in races.into_values() {
        let winner = claims.iter().copied().find(|claim| claim.done());
        for &claim in claims.iter().filter(|claim| !claim.in_doubt()) {
            verdict.count(Promise::Names);
            let may_have_won =
                |other: &&Op| other.reply != Some(Reply::Taken) && other.begin <= claim.end;
            if let Some(winner) =
                winner.filter(|winner| claim.done() && winner.stamp != claim.stamp)
            {
                verdict.broken(Promise::Names, "two clients made the same name", &[winner, claim]);
            } else if !claims.iter().any(may_have_won) {
                verdict.broken(Promise::ExactlyOnce, "a name was taken, but by nobody", &claims);
            }
        }
    }
    let locks = case.group(|call| match *call {
        Call::Lock(shot) | Call::Unlock(shot) => Some(shot),
        _ => None,
    });
    for ops in locks.into_values() {
        check_lock(case, &ops, verdict);
    }
}

fn check_lock<'h>(case: &Case<'h>, ops: &[&'h Op], verdict: &mut Verdict<'h>) {
    let mut next_unlock = HashMap::new();
    let mut holds = Vec::new();
    for &op in ops.iter().rev() {
        if matches!(op.call, Call::Unlock(_)) {
            next_unlock.insert((op.client(), op.actor), op);
        } else if op.done() {
            holds.push((op, next_unlock.remove(&(op.client(), op.actor))));
        }
    }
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
        if let Some(&(first, let_go)) = held.first() {
            let witness: Vec<_> =
                [Some(first), let_go, Some(lock), unlock].into_iter().flatten().collect();
            verdict.broken(Promise::Locks, "two held one lock", &witness);
        }
        held.push((lock, unlock));
    }
}
