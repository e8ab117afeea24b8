//! One drain: the runs that its records need, and then the swap of the index.

use std::collections::BTreeSet;

use baton_log::{Output, Tag};
use baton_protocol::store::{Condition, StoreOp, Version};

use super::context::Context;
use crate::index::{Index, Run, how_many_fit, weight};
use crate::notes::Look;

pub(super) struct Drain {
    /// What the swap stores.
    pub index: Index,
    /// It names other members than the present index, or the same ones for a new segment.
    pub changes_segment: bool,
    /// The runs that the present index names and this one does not.
    pub trimmed: Vec<Run>,
    pub look: Look,
    unwritten_runs: BTreeSet<Tag>,
    swap: Option<Tag>,
}

impl Drain {
    /// `index` has the new records in its tail, however long that makes it.
    pub fn begin(
        mut index: Index,
        changes_segment: bool,
        trim_below: u64,
        spills: bool,
        cx: &mut Context,
        out: &mut Vec<Output>,
    ) -> Drain {
        let spent = index.runs.partition_point(|run| run.positions.end <= trim_below);
        let trimmed = index.runs.drain(..spent).collect();
        let (shard, limits) = (cx.setup.shard, cx.setup.limits);
        let mut unwritten_runs = BTreeSet::new();
        // A repair compares the last record with the keepers'.
        let left = usize::from(index.tail.last().is_some_and(|it| weight(it) <= limits.tail_bytes));
        while spills && index.tail.len() > left {
            let (start, count) = (
                index.tail_start(),
                how_many_fit(&index.tail[..index.tail.len() - left], limits.run_bytes),
            );
            let (swap, nonce) = (index.stamp.swaps, cx.setup.nonce);
            let run = Run { positions: start..start + count as u64, swap, nonce };
            let body = run.seal(shard, cx.setup.level, index.tail.drain(..count).collect());
            let put = StoreOp::Put { key: run.key(shard), body, when: Condition::Always };
            unwritten_runs.insert(cx.store(put, out));
            index.runs.push(run);
        }
        let look = cx.notes.begin_look();
        Drain { index, changes_segment, trimmed, look, unwritten_runs, swap: None }
    }

    /// Sends the swap once the runs are stored.
    pub fn poll(&mut self, version: Option<&Version>, cx: &mut Context, out: &mut Vec<Output>) {
        if self.swap.is_none() && self.unwritten_runs.is_empty() {
            let key = Index::key(cx.setup.shard);
            let body = self.index.seal(cx.setup.shard, cx.setup.level);
            let when = version.cloned().map_or(Condition::Absent, Condition::Matches);
            self.swap = Some(cx.store(StoreOp::Put { key, body, when }, out));
        }
    }

    pub fn waits_for(&self, tag: Tag) -> bool {
        self.swap == Some(tag) || self.unwritten_runs.contains(&tag)
    }

    /// Returns whether the answer is to the swap.
    pub fn stored(&mut self, tag: Tag) -> bool {
        self.unwritten_runs.remove(&tag);
        self.swap == Some(tag)
    }
}
