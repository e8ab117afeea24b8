//! Every cell that is read holds what the newest binding write put there, and nothing lands twice.

use std::collections::BTreeMap;

use baton_client::Error;

use super::file::{Change, File, seen};
use super::{Verdict, violation};
use crate::history::{Ask, Call, Cell, NEVER, Stamp, Told};

/// For each cell and write, the last read to show that the write was then the committed one.
type Current<'a> = BTreeMap<(u64, Stamp), &'a Call>;

pub(super) fn check(file: &File) -> Verdict {
    let reads = file.calls.iter().flat_map(|call| seen(call).into_iter().map(|cell| (*call, cell)));
    let reads: Vec<(&Call, (u64, Cell))> = reads.collect();
    let mut current = Current::new();
    for &(read, (at, cell)) in reads.iter().filter(|(_, (_, cell))| cell.stamp != 0) {
        let source = file.changes.iter().find(|change| change.stamp == cell.stamp);
        let Some(source) = source.filter(|source| source.call.start < read.end) else {
            return violation("a read returned bytes that nobody had written", [read]);
        };
        if source.cells.start + u64::from(cell.index) != at {
            let what = "a write was applied twice, or in the wrong place";
            return violation(what, [source.call, read]);
        }
        // A write to a watched file waits in its client's buffer, where it shows until it is lost.
        let was_buffered = matches!(source.call.told, Told::Failed(Error::Lost))
            && source.call.client == read.client
            && read.start < source.call.end;
        if matches!(source.call.told, Told::Failed(_)) && !was_buffered {
            return violation("a write that was refused has appeared", [source.call, read]);
        }
        if source.call.client != read.client {
            current.insert((at, cell.stamp), read);
        }
    }
    // The first pass finds the plainer witnesses.
    for current in [&Current::new(), &current] {
        reads.iter().try_for_each(|&(read, cell)| is_fresh(file, current, read, cell))?;
    }
    appends_never_collide(file)
}

/// A hole may come from the creation of the file or from any truncate, so each is tried.
fn is_fresh(file: &File, current: &Current, read: &Call, (at, cell): (u64, Cell)) -> Verdict {
    let here = || file.changes.iter().filter(|change| change.cells.contains(&at));
    let seen_after = |old: &Change, new: &Change| {
        let last_seen = current.get(&(at, new.stamp)).copied();
        last_seen.filter(|seen| old.committed < seen.start && old.stamp != new.stamp)
    };
    let newer = |old: Option<&Change>| {
        let replaces =
            |new| old.is_none_or(|old| old.precedes(new) || seen_after(old, new).is_some());
        here().find(|new| replaces(new) && file.binds(new, read))
    };
    let sources = here().filter(|old| old.stamp == cell.stamp && old.call.start < read.end);
    let sources = sources.map(Some).chain((cell.stamp == 0).then_some(None));
    let replaced: Option<Vec<_>> = sources.map(|old| Some((old, newer(old)?))).collect();
    let Some(&(old, new)) = replaced.as_ref().and_then(|all| all.first()) else { return Ok(()) };
    let what = match new.committed < read.start {
        true => "stale read: it misses a change that was durable before it began",
        false => "stale read: it misses a write that had returned on a client that still answers",
    };
    let proof = old.and_then(|old| seen_after(old, new));
    violation(
        what,
        old.map(|old| old.call).into_iter().chain([new.call]).chain(proof).chain([read]),
    )
}

fn appends_never_collide(file: &File) -> Verdict {
    let is_landed =
        |it: &&Change| matches!(it.call.ask, Ask::Append { .. }) && it.committed < NEVER;
    let appends: Vec<&Change> = file.changes.iter().filter(is_landed).collect();
    for (index, one) in appends.iter().enumerate() {
        for other in &appends[index + 1..] {
            let overlap = one.cells.start < other.cells.end && other.cells.start < one.cells.end;
            let between = |cut: &Change| {
                matches!(cut.call.ask, Ask::Truncate { .. })
                    && !cut.precedes(one)
                    && !(one.precedes(cut) && other.precedes(cut))
            };
            if overlap && !file.changes.iter().any(between) {
                return violation("two appends landed on the same bytes", [one.call, other.call]);
            }
        }
    }
    Ok(())
}
