//! Which names and attributes may have a change that is stuck, because the store refuses the log.

use std::collections::HashMap;

use super::footprint::{Footprint, changed_paths, directory};
use super::trouble::Trouble;
use crate::history::{Call, Fault, FrameName, History, NAMES_PER_FRAME, NEVER, Op, Program, Time};

/// The half second for which a write may stay in its buffer, and the half second for which a machine can
/// stand still without the history knowing.
const UNSTORED: Time = crate::history::SECOND;

/// When the first change of each path began. A directory's listing is its path with a slash at the end.
type Changes = HashMap<String, Time>;

/// For one refusal, the changes that the store may not have taken.
pub struct Unstored {
    all: Changes,
    /// Those that were made under a lock, or that may span shards.
    hidden_from_locks: Changes,
    locks: LockSpans,
}

/// For each client, when it may have held some lock.
struct LockSpans(HashMap<u32, Vec<(Time, Time)>>);

impl LockSpans {
    /// A lock outlasts a call that fails to end it. A program's locks are not in the history: they last
    /// for its call, but SQLite keeps one for as long as it has a write-ahead log open.
    fn of(history: &History, allowance: Time) -> LockSpans {
        let (mut all, mut held) = (HashMap::<u32, Vec<_>>::new(), HashMap::<_, Vec<usize>>::new());
        for op in &history.ops {
            let spans = all.entry(op.client()).or_default();
            let over = if op.in_doubt() { NEVER } else { op.end.saturating_add(allowance) };
            match op.call {
                Call::Lock(lock) | Call::AwaitLock(lock) | Call::Share(lock) => {
                    if op.done() {
                        held.entry((op.client(), op.actor, lock)).or_default().push(spans.len());
                    }
                    spans.push((op.begin, if op.done() { NEVER } else { over }));
                }
                Call::Unlock(lock) => {
                    let ended = held.remove(&(op.client(), op.actor, lock)).unwrap_or_default();
                    ended.into_iter().for_each(|at| spans[at].1 = over);
                }
                Call::Start(Program::Wal(_)) => spans.push((op.begin, NEVER)),
                Call::Run(_) => {}
                _ if op.call.is_program() => spans.push((op.begin, over)),
                _ => {}
            }
        }
        LockSpans(all)
    }

    fn overlap(&self, client: u32, from: Time, to: Time) -> bool {
        self.0[&client].iter().any(|(begin, end)| *begin <= to && from <= *end)
    }
}

impl Unstored {
    pub fn new(refusal: &Fault, history: &History, trouble: &Trouble) -> Unstored {
        let (from, to) = (refusal.begin - UNSTORED, refusal.end.saturating_add(trouble.allowance));
        let ops = history.ops.iter().take_while(|op| op.begin <= to);
        let is_unstored = |op: &&Op| from <= op.end && from <= trouble.void_by(op);
        let locks = LockSpans::of(history, trouble.allowance);
        let (mut all, mut hidden_from_locks): (Changes, Changes) = Default::default();
        for op in ops.filter(|op| !op.call.only_reads()).filter(is_unstored) {
            let mut changed = changed_paths(op, history);
            if op.call.changes_names() {
                changed.extend(changed.clone().iter().map(|path| directory(path).into()));
            }
            // A new link changes the file, under whichever name it is found.
            if let Call::Advance(frame, _) = op.call {
                changed.extend((0..NAMES_PER_FRAME).map(|hop| FrameName(frame, hop).path()));
            }
            // A buffered write is sent some time after its call.
            let sent_by = op.end.saturating_add(trouble.allowance);
            let is_hidden =
                op.call.changes_names() || locks.overlap(op.client(), op.begin, sent_by);
            let kinds = [(&mut all, true), (&mut hidden_from_locks, is_hidden)];
            for (changes, _) in kinds.into_iter().filter(|(_, is_so)| *is_so) {
                changed.iter().for_each(|path| _ = changes.entry(path.clone()).or_insert(op.begin));
            }
        }
        Unstored { all, hidden_from_locks, locks }
    }

    /// Whether such a change of this path had begun by the end of the read.
    pub fn has(&self, path: &str, read: &Op) -> bool {
        precedes(&self.all, path, read)
    }

    /// Whether the reader may hold a lock, and the path has a change that no such client is shown.
    pub fn is_hidden_from_locks(&self, path: &str, read: &Op) -> bool {
        precedes(&self.hidden_from_locks, path, read)
            && self.locks.overlap(read.client(), read.begin, read.end)
    }

    /// Whether the read is of such a path, or goes through one.
    pub fn is_needed_by(&self, read: &Op, history: &History) -> bool {
        let is_changed = |path: &str| self.has(path, read);
        Footprint::of(read, history).walks().any(|path| {
            is_changed(path) || path.match_indices('/').any(|(slash, _)| is_changed(&path[..slash]))
        })
    }
}

fn precedes(changes: &Changes, path: &str, read: &Op) -> bool {
    changes.get(path).is_some_and(|&begin| begin <= read.end)
}
