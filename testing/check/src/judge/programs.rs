//! Real programs: every commit that was acknowledged is there, and a program fails only for a cause.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::ops::RangeInclusive;

use super::{Case, Verdict};
use crate::history::{Call, Op, Program, Reply, Stamp, Time};
use crate::promise::Promise;

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let programs = case.group(|call| match *call {
        Call::Start(program) | Call::Verify(program) => Some(program),
        Call::Commit(program) | Call::KilledCommit(program) => Some(program),
        _ => None,
    });
    programs.values().for_each(|ops| check_records(ops, verdict));
    check_complaints(case, &programs, verdict);
}

fn check_records<'h>(ops: &[&'h Op], verdict: &mut Verdict<'h>) {
    let is_commit = |op: &&Op| matches!(op.call, Call::Commit(_) | Call::KilledCommit(_));
    let (commits, checks): (Vec<&Op>, Vec<&Op>) = ops.iter().copied().partition(is_commit);
    let begun: HashMap<Stamp, Time> = commits.iter().map(|op| (op.stamp, op.begin)).collect();
    for check in checks {
        let Some(Reply::Records(records)) = &check.reply else { continue };
        let present: HashSet<_> = records.iter().collect();
        let is_gone = |op: &&&Op| op.done_by() < check.begin && !present.contains(&op.stamp);
        let is_invented = |record| begun.get(record).is_none_or(|&begin| check.end < begin);
        if let Some(commit) = commits.iter().find(is_gone) {
            let why = "a commit that was acknowledged is gone";
            verdict.broken(Promise::Programs, why, &[commit, check]);
        } else if records.iter().any(is_invented) {
            verdict.broken(Promise::Programs, "nobody had committed a record", &[check]);
        }
    }
}

/// Whether these are the calls of this call's program, and another of them may have held its lock.
fn is_contended(case: &Case, op: &Op, ops: &[&Op]) -> bool {
    let trouble = &case.trouble;
    let released_by = |other: &Op| match other.reply {
        None => trouble.dead_by(other.client()),
        // A lock whose release failed may stay taken for a write lease.
        _ if trouble.refusals(other.begin, other.end).next().is_some() => {
            other.end + trouble.write_lease
        }
        _ => other.end,
    };
    let holds = |other: &&Op| {
        other.stamp != op.stamp && other.begin <= op.end && op.begin <= released_by(other)
    };
    ops.iter().any(|other| other.stamp == op.stamp) && ops.iter().any(holds)
}

/// A SQLite process has exclusive locks only during its calls. If it loses one, that stops all programs of its mount
/// until the call fails. This is when the first such call began that was under way at some time `during` that.
fn locks_lost_from(case: &Case, client: u32, during: RangeInclusive<Time>) -> Option<Time> {
    let is_sqlites = |it: &&Op| {
        use Call::{Commit, KilledCommit, Start, Verify};
        matches!(it.call, Start(of) | Commit(of) | KilledCommit(of) | Verify(of) if !matches!(of, Program::Counter(_)))
    };
    let calls = case.history.ops.iter().filter(|it| it.client() == client).filter(is_sqlites);
    let met = calls.filter(|it| it.begin <= *during.end() && *during.start() <= it.end);
    met.map(|it| it.begin).min()
}

/// SQLite calls a database malformed when a read of it fails, so even that complaint can have a cause.
/// If it is true, a later process says it again without one.
fn check_complaints<'h>(
    case: &Case<'h>,
    programs: &BTreeMap<Program, Vec<&Op>>,
    verdict: &mut Verdict<'h>,
) {
    let trouble = &case.trouble;
    let mut starts = HashMap::<(u32, u8), Time>::new();
    // When each client began the last process that synced its counter.
    let mut whole = HashMap::<u32, Time>::new();
    for op in case.history.ops.iter().filter(|op| op.call.is_program()) {
        verdict.count(Promise::Programs);
        let (client, thread) = (op.client(), (op.client(), op.actor));
        let (started, program) = match op.call {
            Call::Commit(program) | Call::KilledCommit(program) => {
                (starts.get(&thread).copied().unwrap_or(op.begin), Some(program))
            }
            _ => (op.begin, None),
        };
        starts.insert(thread, started);
        let counts = matches!(program, Some(Program::Counter(_)));
        if counts && op.done() {
            whole.insert(client, started);
        }
        let words = match &op.reply {
            Some(Reply::Taken) if !programs.values().any(|ops| is_contended(case, op, ops)) => {
                "a database that nobody was using was locked".into()
            }
            Some(Reply::Complaint(words)) => words.clone(),
            Some(Reply::Failed(errno)) => std::io::Error::from_raw_os_error(*errno).to_string(),
            _ => continue,
        };
        // `msync` and a new mapping go on reporting a loss, whereas SQLite must recover from one.
        let reports = [format!("(os error {})", libc::EIO), format!("signal: {} ", libc::SIGBUS)];
        let reports_loss = counts && reports.iter().any(|it| words.contains(it));
        let since = if reports_loss {
            whole.get(&client).map_or(0, |&at| at.min(started))
        } else {
            started
        };
        // Another process's lost lock only refuses changes, so it explains no damage.
        let is_damage = ["malformed", "half there"].iter().any(|it| words.contains(it));
        let stopped = locks_lost_from(case, client, started..=op.end).filter(|_| !is_damage);
        let since = since.min(stopped.unwrap_or(since));
        // A counter runs between its commits too.
        let running = if counts { started } else { op.begin };
        if !trouble.may_have_expired(client, since, op.end)
            && trouble.refusals(running, op.end).next().is_none()
        {
            verdict.broken(Promise::Programs, format!("a program failed: {words}"), &[op]);
        }
    }
}
