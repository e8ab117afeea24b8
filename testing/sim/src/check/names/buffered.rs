//! A buffered change of names is held to be in force from when it returns, with the two exceptions
//! of docs/semantics.md. While its client is silent, others may read without it. And if its client
//! loses its write lease first, or the store is full, it may never happen.
//!
//! A loss takes the whole end of the client's queue. So a change that was made proves that those
//! ahead of it were made too, and the search need only choose where each queue was cut.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Error, Id};

use super::Op;
use super::tree::{Answer, Place, Step};
use crate::history::{Ask, Call, History, NEVER};

pub(super) fn allow_for_silence(history: &History, ops: &mut Vec<Op>) {
    let mut excused = vec![false; ops.len()];
    let occupants = if history.names_at_risk { occupants(ops) } else { return };
    let fates = fates(history, ops);
    for (&index, &Fate { landed, may_be_lost }) in &fates {
        let (change, step) = (ops[index].call, ops[index].step.clone());
        let subjects = match step {
            Step::Create(_, id) | Step::Link(_, id) => BTreeSet::from([id]),
            _ => {
                let wants_directory = matches!(step, Step::Remove { directory: true, .. });
                let all = occupants.get(&step.places()[0]).into_iter().flatten().copied();
                all.filter(|id| id.is_directory() == wants_directory).collect()
            }
        };
        for (op, excused) in ops.iter().zip(&mut excused) {
            let Call { client, start, end, .. } = *op.call;
            let is_in_doubt = match client == change.client {
                true => may_be_lost,
                false => !may_be_lost && start < landed && is_silent(history, change, end),
            };
            *excused |= is_in_doubt
                && end > change.start
                && op.answer != Answer::Done
                && (op.step.depends_on(&step, &subjects)
                    || op.answer == Answer::Refused(Error::NotEmpty));
        }
        if may_be_lost {
            ops[index].end = NEVER;
        }
    }
    let mut excused = excused.into_iter();
    ops.retain(|_| excused.next() == Some(false));
    keep_in_order(history, ops);
}

/// What the history shows of a change that may have been buffered.
#[derive(Clone, Copy)]
struct Fate {
    /// A shard had it by then.
    landed: Duration,
    may_be_lost: bool,
}

/// The fates of the changes that may have been buffered, by their indexes.
fn fates(history: &History, ops: &[Op]) -> BTreeMap<usize, Fate> {
    let changes = || ops.iter().enumerate().filter(|(_, op)| is_change(op));
    let own_evidence = |&Op { call, ref step, .. }: &Op| {
        if !history.may_be_buffered(call) {
            return Fate { landed: call.end, may_be_lost: false };
        }
        let landed = synced(history, call, step).min(witnessed(history, ops, call, step));
        let may_be_lost = landed == NEVER && history.may_have_lost(call.client, call.start..NEVER);
        Fate { landed, may_be_lost }
    };
    let evidence: Vec<_> = changes().map(|(index, op)| (index, op, own_evidence(op))).collect();
    let mut fates = BTreeMap::new();
    for &(index, op, mut fate) in evidence.iter().filter(|it| history.may_be_buffered(it.1.call)) {
        // A rename proves nothing here, since it may have had nothing to do.
        for (_, later, its) in
            evidence.iter().filter(|it| !matches!(it.1.step, Step::Rename { .. }))
        {
            if history.is_queued_behind(later.call, op.call) {
                fate.landed = fate.landed.min(its.landed);
                fate.may_be_lost &= its.may_be_lost;
            }
        }
        fates.insert(index, fate);
    }
    fates
}

fn is_change(op: &Op) -> bool {
    op.answer == Answer::Done && op.call.succeeded()
}

/// Lets no change take effect before those that were ahead of it and may have been lost.
fn keep_in_order(history: &History, ops: &mut [Op]) {
    let may_be_lost = |op: &Op| op.end != op.call.end;
    let doubtful: Vec<_> = (0..ops.len()).filter(|index| may_be_lost(&ops[*index])).collect();
    for index in 0..ops.len() {
        let op = &ops[index];
        // Any other buffered change is placed when it returns, which is before it is really made.
        if is_change(op) && (may_be_lost(op) || !history.may_be_buffered(op.call)) {
            let is_ahead = |other: &usize| history.is_queued_behind(op.call, ops[*other].call);
            ops[index].follows = doubtful.iter().copied().filter(is_ahead).collect();
        }
    }
}

/// All that each name may ever have led to.
fn occupants(ops: &[Op]) -> BTreeMap<Place, BTreeSet<Id>> {
    let mut occupants = BTreeMap::<Place, BTreeSet<Id>>::new();
    for op in ops.iter().filter(|op| op.answer == Answer::Done) {
        match op.step {
            Step::Create(place, id) | Step::Link(place, id) => {
                _ = occupants.entry(place).or_default().insert(id)
            }
            Step::Rename { from, to, .. } => {
                let both =
                    [from, to].map(|place| occupants.get(&place).cloned().unwrap_or_default());
                occupants.entry(to).or_default().extend(&both[0]);
                occupants.entry(from).or_default().extend(&both[1]);
            }
            _ => {}
        }
    }
    // Calls overlap, so the order of their starts is not enough. What was seen makes up for that.
    for op in ops {
        if let (Step::Lookup(place), Answer::Id(Some(id))) = (&op.step, op.answer) {
            occupants.entry(*place).or_default().insert(id);
        }
    }
    occupants
}

fn is_silent(history: &History, change: &Call, by: Duration) -> bool {
    history.was_silent(change.client, change.start..by)
}

/// A loss is reported only once, so no sync vouches for anything after one has failed.
fn synced(history: &History, change: &Call, step: &Step) -> Duration {
    let made = |file| matches!(*step, Step::Create(_, id) if id == file);
    let covers = |call: &&Call| call.ask.is_sync() && call.ask.file().is_none_or(made);
    let own = history.calls.iter().filter(|it| it.client == change.client && it.end > change.start);
    let syncs = own.filter(covers);
    let failed = syncs.clone().find(|sync| !sync.succeeded()).map_or(NEVER, |sync| sync.start);
    let vouching = syncs.filter(|sync| sync.start > change.end && sync.end < failed);
    vouching.map(|sync| sync.end).min().unwrap_or(NEVER)
}

/// When another client had seen what was created, or had been owed the sight of the change.
fn witnessed(history: &History, ops: &[Op], change: &Call, step: &Step) -> Duration {
    let made = if let Step::Create(_, id) = *step { Some(id) } else { None };
    let proves = |op: &&Op| {
        let call = op.call;
        let is_here = op.step.places().iter().any(|(dir, _)| *dir == step.places()[0].0);
        let has_waited = match call.ask {
            Ask::Lookup { .. } | Ask::List { .. } => !is_silent(history, change, call.end),
            _ => matches!(op.step, Step::Create(..) | Step::Link(..) | Step::Remove { .. }),
        };
        let is_owed = || {
            is_here
                && has_waited
                && call.start > change.end
                && !history.may_have_lost(change.client, change.start..call.end)
        };
        call.client != change.client
            && call.succeeded()
            && (matches!(op.step, Step::Lookup(_))
                && made.is_some()
                && op.answer == Answer::Id(made)
                || is_owed())
    };
    ops.iter().filter(proves).map(|op| op.call.end).min().unwrap_or(NEVER)
}
