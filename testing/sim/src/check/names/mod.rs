//! The namespace is linearizable: some order of all calls, which respects real time, gives every
//! answer that was given. So each change happened once, atomically, and no rename made a cycle.
//!
//! The search is Wing and Gong's, with a memory of dead ends. A call that changes nothing is
//! placed as soon as it agrees with the tree, which never rules an order out.

mod births;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_client::Error;
use baton_protocol::{Error as Refusal, Id, Ino, NameHash};
use rustc_hash::FxHashSet;
use tree::{Answer, Edits, Step, Tree};

use super::{Verdict, violation};
use crate::history::{Ask, Call, History, NEVER, Told};

struct Op<'a> {
    call: &'a Call,
    step: Step,
    answer: Answer,
    /// It has taken effect by then. With [`NEVER`], it need not at all.
    end: Duration,
}

/// One choice of the next change, and what is needed to take it back.
struct Choice {
    untried: Vec<usize>,
    placed: Vec<usize>,
    undo: Edits,
}

struct Search<'a> {
    ops: Vec<Op<'a>>,
    tree: Tree,
    unplaced: BTreeSet<usize>,
    by_end: BTreeSet<(Duration, usize)>,
    fingerprint: u64,
}

pub(super) fn check(history: &History) -> Verdict {
    let mut ops = ops(history);
    births::allow_for_silence(history, &mut ops);
    let mut search = Search {
        unplaced: (0..ops.len()).collect(),
        by_end: ops.iter().enumerate().map(|(index, op)| (op.end, index)).collect(),
        tree: Tree::default(),
        fingerprint: 0,
        ops,
    };
    let mut visited = FxHashSet::default();
    let mut furthest = (Duration::ZERO, 0);
    let mut choices = vec![search.choose(None)];
    while let Some(choice) = choices.last_mut() {
        let Some(&(horizon, blocker)) = search.by_end.first().filter(|(end, _)| *end != NEVER)
        else {
            return Ok(());
        };
        if horizon > furthest.0 {
            furthest = (horizon, blocker);
        }
        match choice.untried.pop() {
            Some(index) => {
                let mut next = search.choose(Some(index));
                if !visited.insert((search.fingerprint, search.tree.fingerprint)) {
                    next.untried.clear();
                }
                choices.push(next);
            }
            None => search.take_back(choices.pop().expect("just seen")),
        }
    }
    let stuck = &search.ops[furthest.1];
    let changes =
        search.ops.iter().filter(|op| op.answer == Answer::Done && op.call.start < furthest.0);
    let mut witness: Vec<&Call> = changes.rev().take(8).map(|op| op.call).collect();
    witness.reverse();
    witness.push(stuck.call);
    violation("no order of the changes to names explains the last of these answers", witness)
}

impl Search<'_> {
    /// The calls that may come next: those that began before any unplaced call ended.
    fn open(&self) -> impl Iterator<Item = usize> {
        let horizon = self.by_end.first().map_or(NEVER, |(end, _)| *end);
        self.unplaced.iter().copied().take_while(move |index| self.ops[*index].call.start < horizon)
    }

    fn toggle(&mut self, index: usize) {
        let key = (self.ops[index].end, index);
        if !(self.unplaced.remove(&index) && self.by_end.remove(&key)) {
            self.unplaced.insert(index);
            self.by_end.insert(key);
        }
        self.fingerprint ^= tree::hash(index);
    }

    fn choose(&mut self, change: Option<usize>) -> Choice {
        let edits = change.and_then(|index| self.tree.edits(&self.ops[index].step));
        let undo = self.tree.edit(&edits.unwrap_or_default());
        let (mut placed, mut next) = (Vec::new(), Vec::from_iter(change));
        loop {
            next.iter().for_each(|index| self.toggle(*index));
            placed.append(&mut next);
            let agrees = |op: &Op| self.tree.agrees(&op.step, op.answer);
            next.extend(self.open().filter(|index| agrees(&self.ops[*index])));
            if next.is_empty() {
                break;
            }
        }
        let possible = |op: &Op| {
            op.answer == Answer::Done && self.tree.edits(&op.step).is_some() && self.matters(op)
        };
        let mut untried: Vec<usize> =
            self.open().filter(|index| possible(&self.ops[*index])).collect();
        untried.sort_by_key(|index| std::cmp::Reverse(self.ops[*index].end));
        Choice { untried, placed, undo }
    }

    /// A create that may be lost can wait until something depends on it. Otherwise every dead end
    /// would be tried again with every subset of those.
    fn matters(&self, op: &Op) -> bool {
        let (Step::Create(place, id), true) = (&op.step, op.end != op.call.end) else {
            return true;
        };
        let mut others =
            self.open().map(|index| &self.ops[index]).filter(|it| it.end == it.call.end);
        others.any(|it| it.step.concerns(*place, *id) || self.tree.would_remove(&it.step, place.0))
    }

    fn take_back(&mut self, choice: Choice) {
        choice.placed.into_iter().for_each(|index| self.toggle(index));
        self.tree.edit(&choice.undo);
    }
}

fn ops(history: &History) -> Vec<Op<'_>> {
    let (mut used, mut created, mut met) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
    for call in &history.calls {
        let mut uses =
            |dir: Id, name: NameHash| used.entry(dir).or_insert_with(BTreeSet::new).insert(name);
        match (&call.ask, &call.told) {
            (Ask::Create { dir, name, .. } | Ask::Link { dir, name, .. }, _) => {
                _ = uses(*dir, name.hashed());
            }
            (Ask::Rename { to, .. }, _) => _ = uses(to.0, to.1.hashed()),
            (Ask::List { dir }, Told::Names(names)) => {
                for (name, entry) in names {
                    uses(*dir, name.hashed());
                    met.insert(entry.id);
                }
            }
            _ => {}
        }
        if let Told::Entry(Some(entry)) = call.told {
            let known =
                if matches!(call.ask, Ask::Create { .. }) { &mut created } else { &mut met };
            known.insert(entry.id);
        }
    }
    let foundlings: Vec<Id> = met.difference(&created).copied().collect();
    let mut ops = Vec::new();
    for (serial, call) in (1 << 40..).zip(&history.calls) {
        let steps = steps(call, serial, &used, &foundlings);
        ops.extend(steps.into_iter().filter_map(|(step, answer)| {
            let answer = match &call.told {
                Told::Failed(Error::Refused(Refusal::NoSpace)) => return None,
                Told::Failed(Error::Refused(refusal)) => Answer::Refused(*refusal),
                Told::Failed(_) => return None,
                Told::Nothing if answer != Answer::Done => return None,
                _ => answer,
            };
            Some(Op { call, step, answer, end: call.end })
        }));
    }
    ops
}

/// What a call stands for, with the answer if it succeeded.
fn steps(
    call: &Call,
    serial: u64,
    used: &BTreeMap<Id, BTreeSet<NameHash>>,
    foundlings: &[Id],
) -> Vec<(Step, Answer)> {
    let found = match call.told {
        Told::Entry(entry) => entry.map(|entry| entry.id),
        _ => None,
    };
    let change = |step| vec![(step, Answer::Done)];
    match (&call.ask, &call.told) {
        (Ask::Lookup { dir, name }, _) => {
            vec![(Step::Lookup((*dir, name.hashed())), Answer::Id(found))]
        }
        // POSIX does not make a listing atomic: each name is a lookup of its own.
        (Ask::List { dir }, Told::Names(names)) => {
            let listed: BTreeMap<_, _> =
                names.iter().map(|(name, it)| (name.hashed(), it.id)).collect();
            let lookup = |hash: &NameHash| {
                (Step::Lookup((*dir, *hash)), Answer::Id(listed.get(hash).copied()))
            };
            used.get(dir).into_iter().flatten().map(lookup).collect()
        }
        (Ask::Stat { file }, Told::Attr(attr)) if !file.is_directory() => {
            vec![(Step::Links(*file), Answer::Count(attr.nlink))]
        }
        (Ask::Stat { file }, Told::Attr(attr)) => {
            vec![(Step::Parent(*file), Answer::Id(attr.parent.filter(|_| attr.nlink > 0)))]
        }
        (
            Ask::List { dir: id }
            | Ask::Stat { file: id }
            | Ask::Truncate { file: id, .. }
            | Ask::Utimens { file: id, .. }
            | Ask::Chgrp { file: id, .. },
            Told::Failed(_),
        ) => vec![(Step::Links(*id), Answer::Count(0))],
        (Ask::Create { dir, name, directory }, _) => {
            // A create that never returned made one of the foundlings, or something never seen.
            let unseen = if *directory {
                dir.subdirectory(serial, Ino(serial))
            } else {
                dir.file(Ino(serial))
            };
            let fits = |id: &&Id| {
                id.is_directory() == *directory && id.birthplace() == Some(dir.alloc_dir())
            };
            let guesses = foundlings.iter().filter(fits).filter(|_| call.end == NEVER).copied();
            let ids = guesses.chain([found.unwrap_or(unseen)]);
            ids.flat_map(|id| change(Step::Create((*dir, name.hashed()), id))).collect()
        }
        (Ask::Link { dir, name, file }, _) => change(Step::Link((*dir, name.hashed()), *file)),
        (Ask::Remove { dir, name, directory }, _) => {
            change(Step::Remove { place: (*dir, name.hashed()), directory: *directory })
        }
        (Ask::Rename { from, to, mode }, _) => change(Step::Rename {
            from: (from.0, from.1.hashed()),
            to: (to.0, to.1.hashed()),
            mode: *mode,
        }),
        _ => Vec::new(),
    }
}
