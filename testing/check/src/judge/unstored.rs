//! Which names and attributes may have a change that is stuck, because the store refuses the log.

use std::collections::HashMap;

use super::early::UNSTORED;
use super::footprint::{Footprint, changed_paths, directory};
use super::trouble::Trouble;
use crate::history::{Call, Fault, FrameName, History, NAMES_PER_FRAME, Op, Time};

/// For one refusal: when the first change of each path began that the store may not have taken.
/// A directory's listing is its path with a slash at the end.
pub struct Unstored(HashMap<String, Time>);

impl Unstored {
    pub fn new(refusal: &Fault, history: &History, trouble: &Trouble) -> Unstored {
        let (from, to) = (refusal.begin - UNSTORED, refusal.end.saturating_add(trouble.allowance));
        let ops = history.ops.iter().take_while(|op| op.begin <= to);
        let is_unstored = |op: &&Op| from <= op.end && from <= trouble.void_by(op);
        let mut paths = HashMap::new();
        for op in ops.filter(|op| !op.call.only_reads()).filter(is_unstored) {
            let mut changed = changed_paths(op, history);
            if op.call.changes_names() {
                changed.extend(changed.clone().iter().map(|path| directory(path).into()));
            }
            // A new link changes the file, under whichever name it is found.
            if let Call::Advance(frame, _) = op.call {
                changed.extend((0..NAMES_PER_FRAME).map(|hop| FrameName(frame, hop).path()));
            }
            for path in changed {
                paths.entry(path).or_insert(op.begin);
            }
        }
        Unstored(paths)
    }

    /// Whether such a change of this path had begun by the end of the read.
    pub fn has(&self, path: &str, read: &Op) -> bool {
        self.0.get(path).is_some_and(|&begin| begin <= read.end)
    }

    /// Whether the read is of such a path, or goes through one.
    pub fn is_needed_by(&self, read: &Op, history: &History) -> bool {
        let is_changed = |path: &str| self.has(path, read);
        Footprint::of(read, history).walks().any(|path| {
            is_changed(path) || path.match_indices('/').any(|(slash, _)| is_changed(&path[..slash]))
        })
    }
}
