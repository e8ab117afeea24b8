//! Which calls Linux itself makes wait for which, on one mount.
//!
//! A change of names locks the directory of each name that it changes, and a path cannot be looked
//! up through a locked directory. A rename between directories also takes one lock for the whole mount.
//! A write locks its inode, and `copy_file_range` takes that lock to read the file. Any other read
//! counts as having waited for that lock only for as long as Linux showed it waiting there.

use std::collections::HashMap;

use super::footprint::Footprint;
use crate::history::{Call, File, History, Means, Op, SECOND, Through, Time};

/// A beginning and an end.
pub type Span = (Time, Time);

/// The steps of a call from `begin` to `end`. Each takes the kernel's locks anew, and has a bound of its own.
pub fn steps_of(op: &Op, (begin, end): Span, history: &History) -> Vec<Span> {
    let steps = history.steps.get(&op.stamp).into_iter().flatten().copied();
    let moments = [begin].into_iter().chain(steps.filter(|at| (begin..end).contains(at)));
    moments.clone().zip(moments.skip(1).chain([end])).collect()
}

/// A call, and those of its steps that were slow.
type HeldUp<'h> = (&'h Op, Footprint, Vec<Span>);

pub struct Queues<'h> {
    history: &'h History,
    /// For each mount, those of its changes of names that were held up.
    held_up: HashMap<u32, Vec<HeldUp<'h>>>,
    /// For each mount and file, the changes of that file that were held up with its inode locked.
    writing: HashMap<(u32, File), Vec<&'h Op>>,
}

impl<'h> Queues<'h> {
    pub fn new(history: &'h History) -> Self {
        let mut held_up = HashMap::<u32, Vec<_>>::new();
        let mut writing = HashMap::<_, Vec<_>>::new();
        let is_slow = |&(begin, end): &Span| end - begin > SECOND / 2 + 2 * history.clock_error;
        for op in history.ops.iter().filter(|op| is_slow(&(op.begin, op.end))) {
            if history.clients[&op.client()].through != Through::Mount {
                continue;
            } else if op.call.changes_names() {
                let mut steps = steps_of(op, (op.begin, op.end), history);
                steps.retain(is_slow);
                let change = (op, Footprint::of(op, history), steps);
                held_up.entry(op.client()).or_default().push(change);
            } else if let Call::Write(file, _)
            | Call::Append(file)
            | Call::Misfire(file)
            | Call::Truncate(file) = op.call
            {
                writing.entry((op.client(), file)).or_default().push(op);
            }
        }
        Queues { history, held_up, writing }
    }

    /// When each began and ended that this call would have had to wait for.
    pub fn ahead_of(&self, op: &Op) -> impl Iterator<Item = Span> {
        let footprint = Footprint::of(op, self.history);
        let changes = self.held_up.get(&op.client()).into_iter().flatten();
        let changes = changes
            .filter(move |(other, theirs, _)| {
                other.stamp != op.stamp && footprint.waits_for(theirs)
            })
            .flat_map(|(.., steps)| steps.iter().copied());
        let copies = self.history.means.get(&op.stamp) == Some(&Means::CopyFileRange);
        let writes = match op.call {
            Call::Read(file, _) | Call::Tail(file, _) if copies => {
                self.writing.get(&(op.client(), file))
            }
            _ => None,
        };
        let ahead = changes.chain(writes.into_iter().flatten().map(|it| (it.begin, it.end)));
        // A later change can get ahead of a read that is held up further up its path. It must be very
        // slow to count, or a stream of busy changes would excuse a read that is simply stuck.
        let is_ahead = |&(begin, end): &Span| {
            let overtakes = op.call.only_reads() && op.begin + SECOND / 2 < begin;
            begin < op.end && (!overtakes || end - begin > 2 * SECOND)
        };
        ahead.filter(is_ahead)
    }

    /// The spans in which this read was seen, again and again, to wait for the lock of a slow write.
    /// A synchronous write lets go of that before it ends, so the read may be the first to return.
    pub fn seen_behind_writes(&self, op: &Op) -> Vec<Span> {
        let (Call::Read(file, _) | Call::Tail(file, _)) = op.call else { return Vec::new() };
        let writes = || self.writing.get(&(op.client(), file)).into_iter().flatten();
        let sightings = self.history.locked_out.get(&op.stamp).into_iter().flatten().copied();
        let seen = sightings.filter(|at| writes().any(|it| (it.begin..it.end).contains(at)));
        // The load looks every 50 ms, but the machine can stand still for half a second unnoticed.
        seen.clone().zip(seen.skip(1)).filter(|(from, to)| to - from <= SECOND).collect()
    }
}
