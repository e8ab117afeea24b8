//! The bound of promise 5, as docs/semantics.md states it, and what each kind of fault cost.

use std::collections::HashMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::queues::{Queues, Span, steps_of};
use super::{Case, OpenBug, Verdict, pages};
use crate::history::{Call, Client, Effect, Fault, File, NEVER, Op, Reply, SECOND, Through, Time};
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
    let killed: HashMap<u32, Time> =
        case.history.clients.keys().map(|&c| (c, trouble.killed_at(c))).collect();
    let (last_moment, queues) = (case.history.last_moment(), Queues::new(case.history));

    // A wait for a lock has its bound only while the lock is free, and a program's calls are not seen.
    let is_timed = |op: &&Op| !matches!(op.call, Call::AwaitLock(_)) && !op.call.is_program();
    for op in case.history.ops.iter().filter(is_timed) {
        let promise = if op.call.is_sync() { Promise::Bounded } else { Promise::NoHang };
        verdict.count(promise);
        if op.call.changes_names() {
            verdict.count(Promise::Prompt);
        }
        let begin = op.begin + op.call.lag();
        let end = op.end.min(killed[&op.client()]).min(last_moment).max(begin);
        let took = (end - begin).saturating_sub(2 * case.history.clock_error);
        // Too short to have waited for anybody's lease, and too many to ask about.
        let silent = took > SECOND / 2 && meets_a_silent_rival(case, op, (begin, end), waits_for);
        let steps = steps_of(op, (begin, end), case.history);
        // A wait for a silent writer is that writer's cost, which is known: its write lease.
        if op.end != NEVER && !silent {
            let longest = steps.iter().map(|(from, to)| to - from).fold(0, Time::max);
            charge(case, op, longest.min(took), verdict);
        }
        // Half of it, so that the report can say which calls came close.
        if took <= trouble.allowance / 2 {
            continue;
        }
        // Those ahead are judged themselves, so only the time between and after them is this call's.
        // A kill ends a whole queue at once, and then only its first call has nobody ahead.
        let ahead = Vec::from_iter(queues.ahead_of(op));
        let locked_out = &queues.seen_behind_writes(op);
        let waits = steps.iter().flat_map(|&(began, ended)| {
            let ahead = ahead.iter().filter_map(|&(from, to)| {
                let died_together = ended == end && end < op.end && end <= to && from < began;
                (began < to && to < ended || died_together).then_some((from, to.min(ended)))
            });
            let mut breaks: Vec<_> = ahead.chain([(ended, ended)]).collect();
            breaks.sort();
            let mut from = began;
            breaks.into_iter().map(move |(to, next)| {
                let since = from;
                from = from.max(next);
                let within = locked_out.iter().filter(|span| since <= span.0 && span.1 <= to);
                Wait::new(case, op, since, to, silent).without(case, op, within)
            })
        });
        let worst = waits.max_by_key(|wait| wait.took as i64 - wait.bound as i64);
        let worst = worst.expect("the call's end is a break");
        if !worst.is_overdue() {
            verdict.close_calls.push((worst.bound - worst.took, worst, op));
        } else if op.call.changes_names() && worst.took <= worst.bound + trouble.read_lease {
            verdict.broken(Promise::Prompt, format!("a change of names {worst}"), &[op]);
        } else {
            verdict.broken(promise, format!("a call {worst}"), &[op]);
        }
    }
}

/// A client's wait between two moments, and the terms of its bound.
#[derive(Clone, Copy)]
pub struct Wait {
    took: Time,
    bound: Time,
    unreachable: Time,
    k: Time,
    w: Time,
}

impl Wait {
    pub(super) fn new(case: &Case, op: &Op, from: Time, to: Time, silent_rival: bool) -> Wait {
        let (trouble, client) = (&case.trouble, op.client());
        let took = to.saturating_sub(from + 2 * case.history.clock_error);
        let stops = |fault: &Fault| {
            fault.effect == Effect::Outage
                || trouble.silences(fault, client)
                || may_be_undecided(case, op, fault)
        };
        let unreachable = trouble.time_under(from, to, stops);
        let (k, w) = (trouble.during(from, to).count().max(1) as Time, Time::from(silent_rival));
        let bound = unreachable + k * trouble.allowance + w * k * trouble.write_lease;
        Wait { took, bound, unreachable, k, w }
    }

    /// Leaves out spans of this wait that were not the file system's, unless U has them already.
    fn without<'s>(self, case: &Case, op: &Op, spans: impl Iterator<Item = &'s Span>) -> Wait {
        let beyond_u =
            |&(from, to): &Span| to - from - Wait::new(case, op, from, to, false).unreachable;
        Wait { took: self.took.saturating_sub(spans.map(beyond_u).sum()), ..self }
    }

    pub fn is_overdue(&self) -> bool {
        self.took > self.bound
    }
}

impl fmt::Display for Wait {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        let Wait { took, bound, unreachable, k, w } = *self;
        let [took, bound, u] = [took, bound, unreachable].map(|time| time as f64 / SECOND as f64);
        write!(out, "took {took:.2} s; its bound is {bound:.2} s (U = {u:.2} s, k = {k}, w = {w})")
    }
}

/// Whether the fault is a refusal by the store, and the call a change that a server may have accepted before it knew of
/// that, or that went to two servers. Nobody can tell its outcome until the store takes the log again.
fn may_be_undecided(case: &Case, op: &Op, refusal: &Fault) -> bool {
    let mut faults = case.trouble.during(op.begin, op.begin);
    matches!(refusal.effect, Effect::StoreFull | Effect::StoreRefuses)
        && case.history.changes_something(op)
        && !matches!(op.call, Call::Sync(_) | Call::SyncAll)
        && (op.begin <= refusal.begin + case.trouble.allowance
            || faults.any(|it| may_send_elsewhere(case, op.client(), it)))
}

/// Whether the fault can make the client send a call a second time: it strikes servers, or the client's links to them.
fn may_send_elsewhere(case: &Case, client: u32, fault: &Fault) -> bool {
    use Effect::*;
    match fault.effect {
        Takeover | Outage | Stall | Lossy => true,
        Hindered(seat) | Silent(seat) | Stopped(seat) | CutOff(seat) => {
            seat == case.history.clients[&client].seat
        }
        Harmless | Detour | RelicLost | StoreFull | ReserveOnly | StoreRefuses => false,
        Evicted(_) | Revoked(_) | Killed(_) => false,
    }
}

fn meets_a_silent_rival(
    case: &Case,
    op: &Op,
    (from, to): Span,
    needs: fn(&Case, &Op, &Client, &Fault) -> bool,
) -> bool {
    let mut rivals = case.history.clients.values().filter(|it| it.number != op.client());
    rivals.any(|rival| {
        hold_outs(case, rival.number, from, to).any(|silence| needs(case, op, rival, silence))
    })
}

/// Whether the call needs a right that the rival may have had when it fell silent.
fn waits_for(case: &Case, op: &Op, rival: &Client, silence: &Fault) -> bool {
    // The descriptor of a misfire has written nothing, but lets the mount's reads borrow that right.
    let has_borrowed = |file| {
        let lately = (silence.begin.saturating_sub(case.trouble.allowance), silence.begin);
        case.condemns != Some(OpenBug::H25)
            && rival.through == Through::Mount
            && case.descriptors.has_one(file, rival.number, lately)
    };
    let has_written = |file| {
        case.writers.get(&file).is_some_and(|it| it.contains(&rival.number)) || has_borrowed(file)
    };
    match op.call {
        Call::Misfire(file) => has_written(file),
        _ if looks_at_buffered_writes(case, op, rival, silence) => true,
        // It collects the stores of its mount, and so meets the pages that such a fetch has locked.
        Call::SyncAll if case.condemns != Some(OpenBug::H25) => {
            let begun = case.slow.iter().take_while(|other| other.begin < op.end);
            let mut beside = begun.filter(|it| it.client() == op.client() && op.begin < it.end);
            beside.any(|other| {
                pages::used_by(other, case.history).is_some()
                    && waits_for(case, other, rival, silence)
            })
        }
        // An earlier fetch that waits for the rival keeps its page locked.
        _ => {
            let borrowed = || case.borrowed_by(op, op.begin.min(silence.begin));
            op.call.writes().or_else(borrowed).is_some_and(has_written)
        }
    }
}

/// Whether the call looks at a file that the rival, a mount, had written just before it fell silent, and had
/// not committed by a sync or a `stat`. One that is cut off can go on writing for a read lease.
fn looks_at_buffered_writes(case: &Case, op: &Op, rival: &Client, silence: &Fault) -> bool {
    use Call::*;
    let file = match op.call {
        Read(file, _) | Peek(file, _) | Tail(file, _) | Stat(file) => Some(file),
        Open(file) | TruncatePath(file) | Misfire(file) => Some(file),
        Probe(name) | Fetch(name) | Grip(name) | Reread(name) => Some(File::Frame(name.0)),
        _ => None,
    };
    let writes = |it: &&Op| match it.call {
        Write(..) | Append(_) | Fill(_) => {
            let is_synced =
                case.history.durable.contains_key(&it.stamp) && it.done_by() < silence.begin;
            it.call.writes() == file && !is_synced
        }
        Plant(spot) => {
            op.call == Look(spot)
                && !spot.is_symlink()
                && !spot.is_renamed()
                && it.reply != Some(Reply::Taken)
        }
        _ => false,
    };
    let lease = case.trouble.read_lease;
    let around = case.calls_during(silence.begin.saturating_sub(lease), silence.begin + lease);
    let mut last = around.filter(|it| it.client() == rival.number);
    let Some(written) = last.clone().filter(writes).map(|it| it.end).max() else { return false };
    let commits =
        |it: &Op| it.call == SyncAll || matches!(it.call, Sync(of) | Stat(of) if Some(of) == file);
    rival.through == Through::Mount
        && !last
            .any(|it| commits(it) && !it.in_doubt() && written < it.begin && it.end < silence.begin)
}

/// The faults by which the client may be silent and still have its write lease in this span.
fn hold_outs<'c>(
    case: &'c Case,
    client: u32,
    from: Time,
    to: Time,
) -> impl Iterator<Item = &'c Fault> {
    let trouble = &case.trouble;
    let silences = trouble.during(0, to).filter(move |fault| trouble.silences(fault, client));
    silences.filter(move |silence| {
        if trouble.kills(silence, client) {
            from <= trouble.lease_end(silence, to) && trouble.killed_at(client) == silence.begin
        } else if trouble.revokes(silence, client) {
            from <= trouble.lease_end(silence, to)
        } else {
            from <= silence.end.saturating_add(trouble.allowance)
        }
    })
}

fn charge<'h>(case: &Case, op: &'h Op, took: Time, verdict: &mut Verdict<'h>) {
    let mut faults = case.trouble.during(op.begin, op.end);
    let first = faults.next();
    let kind = first.map_or("none", |fault| &fault.kind);
    if faults.any(|fault| fault.kind != kind)
        || first.is_some_and(|fault| case.trouble.silences(fault, op.client()))
    {
        return;
    }
    if first.is_none() && took > SECOND {
        verdict.calm_calls.push((took, op));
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
