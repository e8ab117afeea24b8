//! The namespace is linearizable: some order of all calls, which respects real time, gives every
//! answer that was given. So each change happened once, atomically, and no rename made a cycle.
//!
//! The search is Wing and Gong's, with a memory of dead ends. A call that changes nothing is
//! placed as soon as it agrees with the tree, which never rules an order out. Nor does putting off
//! every change that has no bearing on the call which must end first (a *stubborn set*). Without that,
//! each dead end would be tried again with every subset of the changes that never returned.

mod tree;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_client::Error;
use baton_protocol::{Error as Refusal, Id, Ino, NameHash};
use rustc_hash::FxHashSet;
use tree::{Answer, Edits, Footprint, Step, Tree};

use super::{Verdict, violation};
use crate::history::{Ask, Call, History, NEVER, Told};

/// A search that visits more states than this fails the run, rather than stalling a campaign.
const STATES_MAX: usize = 200_000;
const STATES_AT_FIRST: usize = 2_000;

struct Op<'a> {
    call: &'a Call,
    step: Step,
    answer: Answer,
    /// It has taken effect by then, if at all. With [`NEVER`], it need not.
    end: Duration,
}

#[derive(Clone, Copy)]
enum Next {
    Make(usize),
    /// The call's outcome was unknown, and its time is up.
    Forgo(usize),
}

/// One choice of the next change, and what is needed to take it back.
struct Choice {
    untried: Vec<Next>,
    placed: Vec<usize>,
    undo: Edits,
    /// How many of the choices up to this one were guesses.
    guesses: usize,
}

struct Search<'a> {
    ops: Vec<Op<'a>>,
    tree: Tree,
    unplaced: BTreeSet<usize>,
    by_end: BTreeSet<(Duration, usize)>,
    fingerprint: u64,
}

pub(super) fn check(history: &History) -> Verdict {
    // After a wrong turn, hundreds of unknown outcomes can be tried in vain in every combination. So
    // orders that need few of them are looked for first. Any order that is found will do.
    let mut tries = [usize::MAX, 0, 1, 2, 3].into_iter();
    if tries.any(|guesses| search(history, guesses, history.calls.len() + STATES_AT_FIRST).is_ok())
    {
        return Ok(());
    }
    search(history, usize::MAX, STATES_MAX)
}

/// Makes no more than so many `guesses`: changes that did not return, and whose result nobody saw.
fn search(history: &History, guesses: usize, states_max: usize) -> Verdict {
    let ops = ops(history);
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
        if visited.len() > states_max {
            let open = search.bearing_on(furthest.1).into_iter().map(|it| search.ops[it].call);
            return violation("the search for an order of these calls was given up", open);
        }
        match choice.untried.pop() {
            Some(next) => {
                let made =
                    choice.guesses + usize::from(guesses < usize::MAX && search.is_guess(next));
                if made > guesses {
                    continue;
                }
                let mut next = Choice { guesses: made, ..search.choose(Some(next)) };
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

    fn choose(&mut self, chosen: Option<Next>) -> Choice {
        let (change, edits) = match chosen {
            Some(Next::Make(index)) => (Some(index), self.tree.edits(&self.ops[index].step)),
            Some(Next::Forgo(index)) => (Some(index), None),
            None => (None, None),
        };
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
        Choice { untried: self.candidates(), placed, undo, guesses: 0 }
    }

    fn is_guess(&self, next: Next) -> bool {
        matches!(next, Next::Make(index)
            if matches!(self.ops[index].call.told, Told::Nothing) && !self.was_seen(index))
    }

    /// What may come next, the likeliest last.
    fn candidates(&self) -> Vec<Next> {
        let Some(&(_, due)) = self.by_end.first() else { return Vec::new() };
        let mut changes = self.bearing_on(due);
        changes.retain(|index| {
            let op = &self.ops[*index];
            op.answer == Answer::Done && self.tree.edits(&op.step).is_some()
        });
        // The changes that returned come first, by their ends, and then those whose result was seen.
        // The others stay in order of nearness.
        changes.sort_by_cached_key(|&index| match &self.ops[index] {
            Op { call: Call { told: Told::Nothing, .. }, .. } => (NEVER, !self.was_seen(index)),
            op => (op.end, false),
        });
        let is_possible = changes.contains(&due);
        let mut candidates: Vec<Next> = changes.into_iter().rev().map(Next::Make).collect();
        if matches!(self.ops[due].call.told, Told::Nothing) {
            let at = if is_possible && self.was_seen(due) { 0 } else { candidates.len() };
            candidates.insert(at, Next::Forgo(due));
        }
        candidates
    }

    /// Whether a lookup that has yet to be placed finds the name that this change would make, or the
    /// next lookup misses the one that it would remove.
    fn was_seen(&self, change: usize) -> bool {
        let (place, id) = match self.ops[change].step {
            Step::Create(place, id) | Step::Link(place, id) => (place, Some(id)),
            Step::Rename { from, to, .. } => (to, self.tree.at(from)),
            Step::Remove { place, .. } => {
                let later = self.unplaced.range(change..).map(|index| &self.ops[*index]);
                let mut lookups =
                    later.filter(|op| matches!(op.step, Step::Lookup(it) if it == place));
                return lookups.next().is_some_and(|op| op.answer == Answer::Id(None));
            }
            _ => return false,
        };
        let mut later = self.unplaced.iter().map(|index| &self.ops[*index]);
        id.is_some()
            && later.any(|op| {
                matches!(op.step, Step::Lookup(it) if it == place) && op.answer == Answer::Id(id)
            })
    }

    /// This call, the open calls whose order with it matters, those whose order with them does, and so
    /// on, the nearest first.
    fn bearing_on(&self, due: usize) -> Vec<usize> {
        let with_footprint = |index: usize| -> (usize, Footprint) {
            let Op { step, answer, .. } = &self.ops[index];
            (index, self.tree.footprint(step, *answer))
        };
        let mut rest: Vec<_> = self.open().filter(|it| *it != due).map(with_footprint).collect();
        let (mut bearing, mut unexplored) = (Vec::new(), VecDeque::from([with_footprint(due)]));
        while let Some((index, footprint)) = unexplored.pop_front() {
            bearing.push(index);
            unexplored.extend(rest.extract_if(.., |(_, other)| footprint.conflicts_with(other)));
        }
        bearing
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
                Told::Failed(Error::Refused(Refusal::NoSpace | Refusal::OverQuota)) => return None,
                Told::Failed(Error::Refused(refusal)) => Answer::Refused(*refusal),
                Told::Failed(_) => return None,
                Told::Nothing if answer != Answer::Done => return None,
                _ => answer,
            };
            Some(Op { call, step, answer, end: history.over_by(call) })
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
                id.is_directory() == *directory
                    && id.birthplace() == Some(dir.stripe_for(name).alloc_dir())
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
