//! What only one client may have: a new name, or the last word on a directory.

use super::{Case, Verdict};
use crate::history::{Call, Op, Reply};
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
    let nests = case.group(|call| match *call {
        Call::Dig(nest) | Call::Settle(nest) | Call::Raze(nest) => Some(nest),
        _ => None,
    });
    for ops in nests.into_values() {
        check_nest(&ops, verdict);
    }
    let inodes = case.group(|call| if let Call::Inode(shot) = *call { Some(shot) } else { None });
    for ops in inodes.into_values() {
        let answered: Vec<_> = ops.into_iter().filter(|op| !op.in_doubt()).collect();
        for pair in answered.windows(2) {
            verdict.count(Promise::Names);
            if pair[0].reply != pair[1].reply {
                verdict.broken(Promise::Names, "an inode number changed", pair);
            }
        }
    }
}

/// A directory that is made once, and from which nothing is ever unlinked.
fn check_nest<'h>(ops: &[&'h Op], verdict: &mut Verdict<'h>) {
    let is_raze = |op: &Op| matches!(op.call, Call::Raze(_));
    let is_dig = |op: &Op| matches!(op.call, Call::Dig(_));
    for &op in ops.iter().filter(|op| !op.in_doubt() && !is_dig(op)) {
        verdict.count(Promise::Names);
        let others = || ops.iter().copied().filter(|other| other.stamp != op.stamp);
        let may_have = |other: &Op| (other.done() || other.in_doubt()) && other.begin <= op.end;
        let why = match op.reply {
            Some(Reply::Absent) => {
                let dug = others().any(|other| is_dig(other) && other.done_by() < op.begin);
                (dug && !others().any(|other| is_raze(other) && may_have(other)))
                    .then_some("a directory is gone that nobody removed")
            }
            Some(Reply::Taken) => (!others()
                .any(|other| !is_dig(other) && !is_raze(other) && may_have(other)))
            .then_some("an empty directory was not empty"),
            _ => (is_raze(op) && others().any(|other| !is_dig(other) && other.done()))
                .then_some("a directory was removed twice, or with a file in it"),
        };
        if let Some(why) = why {
            verdict.broken(Promise::Names, why, ops);
        }
    }
}
