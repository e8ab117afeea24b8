//! The open bug H488. A mount's first lookup of a file waits for its silent writer with the directory
//! locked. A change there waits for that lock, and Linux has later lookups wait for the change.

use std::collections::HashSet;

use super::footprint::Footprint;
use super::queues::Span;
use super::{Case, OpenBug, timing};
use crate::history::{Call, History, Op, Reply, SECOND, Through};

/// The slow calls that were their mount's first to find a file, and what each may keep locked.
pub struct FirstLookups<'h>(Vec<(&'h Op, Footprint)>);

impl<'h> FirstLookups<'h> {
    pub fn new(history: &'h History) -> Self {
        use Call::*;
        let (mut found, mut slow) = (HashSet::new(), Vec::new());
        for op in history.ops.iter().filter(|op| !op.call.changes_names()) {
            let file = match op.call {
                Read(file, _) | Peek(file, _) | Tail(file, _) => file,
                Open(file) | Stat(file) | TruncatePath(file) | Misfire(file) => file,
                _ => continue,
            };
            if op.end - op.begin > SECOND / 2
                && history.clients[&op.client()].through == Through::Mount
                && !found.contains(&(op.client(), file))
            {
                slow.push((op, Footprint::of_a_rename_beside(file)));
            }
            if !matches!(op.reply, Some(Reply::Failed(_))) {
                found.insert((op.client(), file));
            }
        }
        FirstLookups(slow)
    }
}

/// Whether in this span the call may have been behind such a lookup, which a silent writer's buffer held up.
pub fn hold_up(case: &Case, op: &Op, (from, to): Span) -> bool {
    case.condemns != Some(OpenBug::H488)
        && case.first_lookups.0.iter().any(|(lookup, locked)| {
            let together = (from.max(lookup.begin), to.min(lookup.end));
            lookup.client() == op.client()
                && together.0 < together.1
                && Footprint::of(op, case.history).waits_for(locked)
                && timing::meets_a_silent_rival(
                    case,
                    lookup,
                    together,
                    timing::looks_at_buffered_writes,
                )
        })
}
