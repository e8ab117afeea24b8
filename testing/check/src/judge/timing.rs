//! The bound of promise 5, as docs/semantics.md states it, and what each kind of fault cost.

use std::collections::HashMap;

use serde::{Deserialize, Serialize};

use super::{Case, Verdict};
use crate::history::{Call, Fault, File, History, NEVER, Op, SECOND, Through, Time};
use crate::promise::Promise;

/// The longest calls of clients that a kind of fault did not itself strike, when it came alone.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Cost {
    pub times: u32,
    pub alone: u32,
    pub sync: Time,
    pub change: Time,
    pub cached_read: Time,
    pub other: Time,
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let trouble = &case.trouble;
    for fault in case.history.distinct_faults() {
        let cost = verdict.costs.entry(fault.kind.clone()).or_default();
        cost.times += 1;
        cost.alone +=
            u32::from(trouble.during(fault.begin, fault.end).all(|other| other.kind == fault.kind));
    }
    let mut writers = HashMap::<File, Vec<u32>>::new();
    for op in &case.history.ops {
        if let Call::Open(file) = op.call
            && !writers.entry(file).or_default().contains(&op.client())
        {
            writers.entry(file).or_default().push(op.client());
        }
    }
    let killed: HashMap<u32, Time> =
        case.history.clients.keys().map(|&c| (c, trouble.killed_at(c))).collect();
    let (last_moment, held_up) = (case.history.last_moment(), held_up_changes(case.history));

    // A wait for a lock has its bound only while the lock is free.
    for op in case.history.ops.iter().filter(|op| !matches!(op.call, Call::AwaitLock(_))) {
        let promise = if op.call.is_sync() { Promise::Bounded } else { Promise::NoHang };
        verdict.count(promise);
        if op.call.changes_names() {
            verdict.count(Promise::Prompt);
        }
        let begin = op.begin + op.call.lag();
        let end = op.end.min(killed[&op.client()]).min(last_moment).max(begin);
        let took = (end - begin).saturating_sub(2 * case.history.clock_error);
        // Too short to have waited for anybody's lease, and too many to ask about.
        let silent = took > SECOND / 2 && {
            let clients = case.history.clients.values();
            let rivals = match (&op.call, op.call.writes()) {
                (Call::SyncAll, _) => clients.map(|client| client.number).collect(),
                (Call::Plant(_) | Call::Settle(_) | Call::Raze(_), _) => {
                    clients.filter(|c| c.buffers_names).map(|c| c.number).collect()
                }
                (_, Some(file)) => writers.get(&file).cloned().unwrap_or_default(),
                _ => Vec::new(),
            };
            let mut rivals = rivals.iter().filter(|&&rival| rival != op.client());
            rivals.any(|&rival| may_hold_out(case, rival, begin, end))
        };
        // A wait for a silent writer is that writer's cost, which is known: its write lease.
        if op.end != NEVER && !silent {
            charge(case, op, took, verdict);
        }
        if took <= trouble.allowance {
            continue;
        }
        // docs/semantics.md: a path waits its turn behind the changes that are held up on its mount,
        // and a change may wait a read lease for a name that another mount's kernel has locked.
        // Those ahead are judged themselves, so only the time between and after them is this call's.
        let ahead = held_up.get(&op.client()).filter(|_| op.call.may_take_a_path());
        let ahead = ahead.into_iter().flatten().copied().filter(|&(_, to)| begin < to && to < end);
        let grace = if op.call.changes_names() { trouble.read_lease } else { 0 };
        let steps = case.history.steps.get(&op.stamp).into_iter().flatten().filter(|&&at| at < end);
        let mut breaks: Vec<_> = ahead.chain(steps.chain([&end]).map(|&at| (at, at))).collect();
        breaks.sort();
        let late = |grace| {
            let mut from = begin;
            breaks.iter().find_map(|&(to, next)| {
                let since = from;
                from = from.max(next);
                overdue(case, op.client(), since, to, silent, grace)
            })
        };
        if let Some(why) = late(grace) {
            verdict.broken(promise, format!("a call {why}"), &[op]);
        } else if let Some(why) = late(0) {
            verdict.broken(Promise::Prompt, format!("a change of names {why}"), &[op]);
        }
    }
}

/// For each mount, when those changes of names began and ended that were held up.
fn held_up_changes(history: &History) -> HashMap<u32, Vec<(Time, Time)>> {
    let mut spans = HashMap::<u32, Vec<_>>::new();
    for op in history.ops.iter().filter(|op| op.call.changes_names()) {
        let slow = op.end - op.begin > SECOND / 2 + 2 * history.clock_error;
        if slow && history.clients[&op.client()].through == Through::Mount {
            spans.entry(op.client()).or_default().push((op.begin, op.end));
        }
    }
    spans
}

/// Says by how much, if a client's wait between two moments passed the bound.
pub fn overdue(
    case: &Case,
    client: u32,
    from: Time,
    to: Time,
    silent_rival: bool,
    grace: Time,
) -> Option<String> {
    let trouble = &case.trouble;
    let took = to.saturating_sub(from + 2 * case.history.clock_error);
    let stops = |fault: &Fault| fault.is_outage() || trouble.silences(fault, client);
    let unreachable = trouble.time_under(from, to, stops);
    let (k, w) = (trouble.during(from, to).count().max(1) as Time, Time::from(silent_rival));
    let bound = unreachable + k * trouble.allowance + w * k * trouble.write_lease + grace;
    let [took_s, bound_s, u] = [took, bound, unreachable].map(|time| time as f64 / SECOND as f64);
    (took > bound).then(|| {
        format!("took {took_s:.2} s; its bound is {bound_s:.2} s (U = {u:.2} s, k = {k}, w = {w})")
    })
}

/// Whether the client may be silent and still have its write lease at some time in this span.
fn may_hold_out(case: &Case, client: u32, from: Time, to: Time) -> bool {
    let trouble = &case.trouble;
    let mut silences = trouble.during(0, to).filter(|fault| trouble.silences(fault, client));
    silences.any(|silence| {
        if trouble.kills(silence, client) {
            from <= trouble.lease_end(silence, to) && trouble.killed_at(client) == silence.begin
        } else {
            from <= silence.end.saturating_add(trouble.allowance)
        }
    })
}

fn charge(case: &Case, op: &Op, took: Time, verdict: &mut Verdict) {
    let mut faults = case.trouble.during(op.begin, op.end);
    let first = faults.next();
    let kind = first.map_or("none", |fault| &fault.kind);
    if faults.any(|fault| fault.kind != kind)
        || first.is_some_and(|fault| case.trouble.silences(fault, op.client()))
    {
        return;
    }
    if !verdict.costs.contains_key(kind) {
        verdict.costs.insert(kind.to_owned(), Cost::default());
    }
    let cost = verdict.costs.get_mut(kind).expect("just inserted");
    let longest = match op.call {
        Call::Sync(_) => &mut cost.sync,
        Call::ReadAsset(_) => &mut cost.cached_read,
        _ if op.call.only_reads() => &mut cost.other,
        _ => &mut cost.change,
    };
    *longest = took.max(*longest);
}
