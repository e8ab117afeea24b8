//! The bound of promise 5, as docs/semantics.md states it, and what each kind of fault cost.

use std::collections::HashMap;

use super::{Case, Verdict};
use crate::history::{Call, Effect, Fault, File, NEVER, Op, SECOND, Time};
use crate::promise::Promise;

/// The longest calls of clients that a kind of fault did not itself strike, when it came alone.
#[derive(Clone, Copy, Default)]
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
    let last_moment = case.history.last_moment();

    for op in &case.history.ops {
        let promise = if op.call.is_sync() { Promise::Bounded } else { Promise::NoHang };
        verdict.count(promise);
        let end = op.end.min(killed[&op.client()]).min(last_moment).max(op.begin);
        let took = (end - op.begin).saturating_sub(2 * case.history.clock_error);
        if op.end != NEVER {
            charge(case, op, took, verdict);
        }
        if took <= trouble.allowance {
            continue;
        }
        let stops = |fault: &Fault| is_outage(fault) || trouble.silences(fault, op.client());
        let unreachable = trouble.time_under(op.begin, end, stops);
        let faults = trouble.during(op.begin, end).count().max(1) as Time;
        let rivals = match (&op.call, op.call.writes()) {
            (Call::SyncAll, _) => case.history.clients.keys().copied().collect(),
            (_, Some(file)) => writers.get(&file).cloned().unwrap_or_default(),
            _ => Vec::new(),
        };
        let rivals = rivals.iter().filter(|&&rival| rival != op.client());
        let silent = rivals.filter(|&&rival| may_hold_out(case, rival, op.begin, end)).count();
        let leases = if silent > 0 { faults } else { 0 };
        let bound = unreachable + faults * trouble.allowance + leases * trouble.write_lease;
        if took > bound {
            let seconds = |time: Time| time as f64 / SECOND as f64;
            let why = format!(
                "a call took {:.2} s; its bound is {:.2} s (U = {:.2} s, k = {faults}, w = {})",
                seconds(took),
                seconds(bound),
                seconds(unreachable),
                silent.min(1),
            );
            verdict.broken(promise, why, &[op]);
        }
    }
}

fn is_outage(fault: &Fault) -> bool {
    matches!(fault.effect, Effect::Outage | Effect::StoreFull)
}

/// Whether the client may be silent and still have its write lease at some time in this span.
fn may_hold_out(case: &Case, client: u32, from: Time, to: Time) -> bool {
    let trouble = &case.trouble;
    let mut silences = trouble.during(0, to).filter(|fault| trouble.silences(fault, client));
    silences.any(|silence| {
        if !trouble.kills(silence, client) {
            return from <= silence.end.saturating_add(trouble.allowance);
        }
        // The dead never come back. A lease does not run during an outage, and starts again
        // after a takeover.
        let mut ends = silence.begin + trouble.write_lease;
        for fault in trouble.during(silence.begin, to) {
            if fault.begin <= ends && (is_outage(fault) || fault.effect == Effect::Takeover) {
                ends = ends.max(fault.end.saturating_add(trouble.allowance + trouble.write_lease));
            }
        }
        from <= ends && case.trouble.killed_at(client) == silence.begin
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
        Call::SyncAll | Call::Put(_) | Call::Advance(..) | Call::Claim(_) | Call::Tangle => {
            &mut cost.change
        }
        _ if op.call.writes().is_some() => &mut cost.change,
        _ => &mut cost.other,
    };
    *longest = took.max(*longest);
}
