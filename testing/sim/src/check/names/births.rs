//! A buffered change of a name is in force from when it returns, with the two exceptions of
//! docs/semantics.md. While its client is silent, others may read the directory without it. And
//! if its client loses its write lease first, it may never happen.

use std::time::Duration;

use baton_protocol::Id;

use super::Op;
use super::tree::{Answer, Place, Step};
use crate::history::{Ask, Call, History, NEVER};

pub(super) fn allow_for_silence(history: &History, ops: &mut Vec<Op>) {
    let mut excused = vec![false; ops.len()];
    for index in 0..ops.len() {
        let create = ops[index].call;
        let (place, id, result) = match ops[index].step {
            _ if !history.may_be_buffered(create) => continue,
            Step::Create(place, id) => (place, id, Some(id)),
            Step::Remove { place, .. } => (place, last_found(&ops[..index], create, place), None),
            Step::Rename { from, to, .. } if from.0 == to.0 && from != to => {
                let id = last_found(&ops[..index], create, from);
                (from, id, None)
            }
            _ => continue,
        };
        let places = ops[index].step.places();
        let landed = synced(history, create, result.unwrap_or(place.0)).min(witnessed(
            history,
            ops,
            create,
            (place, result),
        ));
        let may_be_lost = landed == NEVER && history.may_have_expired(create.client, NEVER);
        for (op, excused) in ops.iter().zip(&mut excused) {
            let Call { client, start, end, .. } = *op.call;
            let is_in_doubt = match client == create.client {
                true => may_be_lost,
                false => !may_be_lost && start < landed && is_silent(history, create, end),
            };
            *excused |= is_in_doubt
                && end > create.start
                && op.answer != Answer::Done
                && places.iter().any(|place| op.step.concerns(*place, id));
        }
        if may_be_lost {
            ops[index].end = NEVER;
        }
    }
    let mut excused = excused.into_iter();
    ops.retain(|_| excused.next() == Some(false));
}

/// What the call's client has last found under the name, or else the name's directory.
fn last_found(earlier: &[Op], call: &Call, place: Place) -> Id {
    let mut own = earlier.iter().rev().filter(|op| op.call.client == call.client);
    let found = own.find_map(|op| match (&op.step, op.answer) {
        (&Step::Lookup(it), Answer::Id(Some(id))) | (&Step::Create(it, id), Answer::Done) => {
            (it == place).then_some(id)
        }
        _ => None,
    });
    found.unwrap_or(place.0)
}

fn is_silent(history: &History, create: &Call, by: Duration) -> bool {
    history.was_silent(create.client, create.start..by)
}

/// A loss is reported only once, so no sync vouches for anything after one has failed.
fn synced(history: &History, create: &Call, id: Id) -> Duration {
    let covers = |call: &&Call| call.ask.is_sync() && call.ask.file().is_none_or(|file| file == id);
    let own = history.calls.iter().filter(|it| it.client == create.client && it.end > create.start);
    let syncs = own.filter(covers);
    let failed = syncs.clone().find(|sync| !sync.succeeded()).map_or(NEVER, |sync| sync.start);
    let vouching = syncs.filter(|sync| sync.start > create.end && sync.end < failed);
    vouching.map(|sync| sync.end).min().unwrap_or(NEVER)
}

/// When another client had seen the file, or had been owed the sight of it.
fn witnessed(
    history: &History,
    ops: &[Op],
    create: &Call,
    (place, result): (Place, Option<Id>),
) -> Duration {
    let proves = |op: &&Op| {
        let call = op.call;
        let is_here = op.step.places().iter().any(|(dir, _)| *dir == place.0);
        let has_waited = match call.ask {
            Ask::Lookup { .. } | Ask::List { .. } => !is_silent(history, create, call.end),
            _ => matches!(op.step, Step::Create(..) | Step::Link(..) | Step::Remove { .. }),
        };
        let is_owed = || {
            is_here
                && has_waited
                && call.start > create.end
                && !history.may_have_expired(create.client, call.end)
        };
        call.client != create.client
            && call.succeeded()
            && (matches!(op.step, Step::Lookup(_))
                && result.is_some()
                && op.answer == Answer::Id(result)
                || is_owed())
    };
    ops.iter().filter(proves).map(|op| op.call.end).min().unwrap_or(NEVER)
}
