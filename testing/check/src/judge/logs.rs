//! Appended records: each whole, there once, in order, and there as soon as it is due.

use std::collections::{BTreeMap, HashMap, HashSet};

use super::latest::Owed;
use super::{Case, Verdict};
use crate::history::{Call, File, Op, Reply, Stamp};
use crate::promise::Promise;

/// Where a record is, and the first read to say so.
#[derive(Clone, Copy)]
struct Place<'h> {
    index: u64,
    append: &'h Op,
    read: &'h Op,
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let logs = case.group(|call| match *call {
        Call::Append(file) | Call::Tail(file, _) | Call::Stat(file @ File::Log(..)) => Some(file),
        _ => None,
    });
    for (file, ops) in logs {
        let (appends, mut reads): (Vec<&Op>, Vec<&Op>) =
            ops.iter().partition(|op| matches!(op.call, Call::Append(_)));
        reads.retain(|read| !read.in_doubt() && !case.fates.is_private(read, file));
        reads.sort_by_key(|read| read.end);
        let places = place(&appends, &reads, verdict);
        check_order(&places, verdict);
        for place in &places {
            let fate = case.fates.of(place.append);
            if fate.fenced_at() < place.append.begin {
                let witness: Vec<_> = fate.fence().chain([place.append, place.read]).collect();
                verdict.broken(Promise::Leased, "an expired client's append took effect", &witness);
            }
        }
        check_lengths(case, &appends, &places, &reads, verdict);
        let mut plain = reads.iter().filter(|read| !case.history.is_unasked(read));
        if let Some(whole) = plain.rfind(|read| read.call == Call::Tail(file, 0)) {
            check_losses(case, &appends, whole, verdict);
        }
    }
}

fn records(read: &Op) -> impl Iterator<Item = (u64, Stamp)> {
    let (from, stamps) = match (&read.call, &read.reply) {
        (Call::Tail(_, from), Some(Reply::Records(stamps))) => (*from, &stamps[..]),
        _ => (0, &[][..]),
    };
    (from..).zip(stamps.iter().copied())
}

fn place<'h>(appends: &[&'h Op], reads: &[&'h Op], verdict: &mut Verdict<'h>) -> Vec<Place<'h>> {
    let appends: HashMap<Stamp, &Op> = appends.iter().map(|&op| (op.stamp, op)).collect();
    let mut by_index = BTreeMap::<u64, Place>::new();
    let mut by_stamp = HashMap::<Stamp, Place>::new();
    for &read in reads {
        verdict.count(Promise::Intact);
        for (index, stamp) in records(read) {
            let Some(&append) = appends.get(&stamp).filter(|append| append.begin <= read.end)
            else {
                let why = format!("record {index} is nothing that anybody had appended");
                verdict.broken(Promise::Intact, why, &[read]);
                break;
            };
            let place = Place { index, append, read };
            let (here, first) =
                (*by_index.entry(index).or_insert(place), *by_stamp.entry(stamp).or_insert(place));
            if here.append.stamp != stamp {
                let why = format!("record {index} was replaced by another");
                verdict.broken(Promise::ExactlyOnce, why, &[here.append, here.read, append, read]);
                break;
            } else if first.index != index {
                let why = format!("one append is both record {} and record {index}", first.index);
                verdict.broken(Promise::ExactlyOnce, why, &[append, first.read, read]);
                break;
            }
        }
    }
    by_index.into_values().collect()
}

fn check_order<'h>(places: &[Place<'h>], verdict: &mut Verdict<'h>) {
    let mut newest: Option<&Place> = None;
    let mut by_actor = HashMap::new();
    for place in places {
        verdict.count(Promise::ExactlyOnce);
        let append = place.append;
        // One thread's own order needs no clock.
        let own = by_actor.insert((append.client(), append.actor), place);
        let overtaker = (newest.filter(|newest| append.done_by() < newest.append.begin))
            .or(own.filter(|own| append.done() && own.append.stamp > append.stamp));
        if let Some(first) = overtaker {
            let why = format!("record {} was appended before record {}", place.index, first.index);
            verdict.broken(
                Promise::ExactlyOnce,
                why,
                &[append, first.append, first.read, place.read],
            );
        }
        if newest.is_none_or(|newest| newest.append.begin < append.begin) {
            newest = Some(place);
        }
    }
}

fn check_lengths<'h>(
    case: &Case<'h>,
    appends: &[&'h Op],
    places: &[Place<'h>],
    reads: &[&'h Op],
    verdict: &mut Verdict<'h>,
) {
    let due = |place: &Place<'h>| {
        let fate = case.fates.of(place.append);
        fate.due.min(place.read.end).min(fate.fenced_at().max(place.append.begin))
    };
    let fate = |place: &Place<'h>| case.fates.of(place.append);
    let furthest = Owed::new(places.iter().map(|at| (due(at), fate(at), at.index, at)));
    for &read in reads.iter().filter(|read| !case.is_unreachable(read)) {
        let length = match (&read.call, &read.reply) {
            (Call::Tail(_, from), Some(Reply::Records(stamps))) => from + stamps.len() as u64,
            (Call::Stat(file), Some(Reply::Attributes { size, .. })) => {
                let written = appends.partition_point(|append| append.begin <= read.end);
                let record = file.record() as u64;
                if size % record != 0 || *size > written as u64 * record {
                    let why = format!("no {written} or fewer whole appends make this size");
                    verdict.broken(Promise::Monotonic, why, &[read]);
                }
                size / record
            }
            _ => continue,
        };
        let Some((index, place)) = furthest.to(read, case) else { continue };
        let fate = case.fates.of(place.append);
        let promise = fate.owed_to(read, &case.trouble);
        verdict.count(promise);
        if length <= index {
            let proof = [fate.sync, Some(place.read)].into_iter().flatten();
            let proof = proof.chain(fate.fence()).filter(|op| op.end < read.begin);
            let witness: Vec<_> = proof.chain([place.append, read]).collect();
            let landed_late = read.begin <= fate.due.min(place.read.end);
            let promise = if landed_late { Promise::Leased } else { promise };
            verdict.broken(
                promise,
                format!("the log ended before record {index}, which was due"),
                &witness,
            );
        }
    }
}

/// Only the end of what an unreachable client wrote through a handle may be missing.
fn check_losses<'h>(case: &Case<'h>, appends: &[&'h Op], whole: &'h Op, verdict: &mut Verdict<'h>) {
    let present: HashSet<Stamp> = records(whole).map(|(_, stamp)| stamp).collect();
    let mut missing = HashMap::new();
    for &append in appends.iter().filter(|append| append.done()) {
        let fate = case.fates.of(append);
        let promise = fate.owed_to(whole, &case.trouble);
        let handle = fate.open.map(|open| open.stamp);
        let due = fate.due < whole.begin;
        verdict.count(if due { promise } else { Promise::Leased });
        if present.contains(&append.stamp) {
            if let Some(lost) = missing.remove(&handle) {
                let why = "an append is missing although a later one through its handle is there";
                verdict.broken(Promise::ExactlyOnce, why, &[lost, append, whole]);
            }
        } else if due {
            let witness: Vec<_> = fate.sync.into_iter().chain([append, whole]).collect();
            verdict.broken(promise, "an append was lost", &witness);
        } else {
            missing.insert(handle, append);
        }
    }
}
