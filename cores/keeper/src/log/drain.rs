//! One drain: the runs that its records need, and then the swap of the index.
//!
//! A store may keep a few of its keys waiting for long, as RADOS does those of a placement group that has lost its
//! daemons. So a run that is late is also written under a **spare name**, and the index names the first to be stored.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_log::{Output, Tag};
use baton_protocol::Tick;
use baton_protocol::store::{Condition, StoreOp, Version};
use bytes::Bytes;

use super::context::Context;
use crate::index::{Index, Run, how_many_fit, weight};
use crate::notes::Look;

/// For all the runs of one drain. The store may be slow for every key, and then each only adds to its work.
const SPARE_NAMES: u32 = 3;
/// A spare name differs in its nonce, by a multiple of this. It is then no likelier than the first to be another writer's.
const NONCE_STEP: u64 = 0x9e37_79b9_7f4a_7c15;

pub(super) struct Drain {
    /// What the swap stores.
    pub index: Index,
    /// It names other members than the present index, or the same ones for a new segment.
    pub changes_segment: bool,
    /// The runs that the present index names and this one does not.
    pub trimmed: Vec<Run>,
    pub look: Look,
    /// The puts that are still under way of runs that have been stored under another name.
    pub beaten: Vec<(Tag, Run)>,
    unwritten: Vec<Unwritten>,
    spare_names: u32,
    swap: Option<Tag>,
}

struct Unwritten {
    /// Among the runs of the index.
    place: usize,
    records: Vec<Bytes>,
    names: BTreeMap<Tag, Run>,
}

impl Unwritten {
    fn put(&mut self, run: Run, cx: &mut Context, out: &mut Vec<Output>) {
        let body = run.seal(cx.setup.shard, cx.setup.level, self.records.clone());
        let put = StoreOp::Put { key: run.key(cx.setup.shard), body, when: Condition::Always };
        self.names.insert(cx.store(put, out), run);
    }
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
        let (limits, mut unwritten) = (cx.setup.limits, Vec::new());
        // A repair compares the last record with the keepers'.
        let left = usize::from(index.tail.last().is_some_and(|it| weight(it) <= limits.tail_bytes));
        while spills && index.tail.len() > left {
            let (start, count) = (
                index.tail_start(),
                how_many_fit(&index.tail[..index.tail.len() - left], limits.run_bytes),
            );
            let (swap, nonce) = (index.stamp.swaps, cx.setup.nonce);
            let run = Run { positions: start..start + count as u64, swap, nonce };
            let (place, records) = (index.runs.len(), index.tail.drain(..count).collect());
            let mut new = Unwritten { place, records, names: BTreeMap::new() };
            new.put(run.clone(), cx, out);
            unwritten.push(new);
            index.runs.push(run);
        }
        let look = cx.notes.begin_look();
        Drain {
            index,
            changes_segment,
            trimmed,
            look,
            beaten: Vec::new(),
            unwritten,
            spare_names: 0,
            swap: None,
        }
    }

    /// When the next spare name is due, if this drain `began` then and a run is late after `patience`.
    pub fn spare_name_at(&self, began: Tick, patience: Duration) -> Option<Tick> {
        let is_wanted = !self.unwritten.is_empty() && self.spare_names < SPARE_NAMES;
        is_wanted.then(|| began + patience * (1 << self.spare_names))
    }

    pub fn try_a_spare_name(&mut self, cx: &mut Context, out: &mut Vec<Output>) {
        let late = self.unwritten.iter_mut().min_by_key(|it| it.names.len());
        let late = late.expect("none is due otherwise");
        self.spare_names += 1;
        let nonce = cx.setup.nonce ^ NONCE_STEP.wrapping_mul(self.spare_names.into());
        late.put(Run { nonce, ..self.index.runs[late.place].clone() }, cx, out);
    }

    /// Sends the swap once the runs are stored.
    pub fn poll(&mut self, version: Option<&Version>, cx: &mut Context, out: &mut Vec<Output>) {
        if self.swap.is_none() && self.unwritten.is_empty() {
            let key = Index::key(cx.setup.shard);
            let body = self.index.seal(cx.setup.shard, cx.setup.level);
            let when = version.cloned().map_or(Condition::Absent, Condition::Matches);
            self.swap = Some(cx.store(StoreOp::Put { key, body, when }, out));
        }
    }

    pub fn waits_for(&self, tag: Tag) -> bool {
        self.swap == Some(tag) || self.unwritten.iter().any(|it| it.names.contains_key(&tag))
    }

    /// Returns whether the answer is to the swap.
    pub fn stored(&mut self, tag: Tag) -> bool {
        for mut written in self.unwritten.extract_if(.., |it| it.names.contains_key(&tag)) {
            self.index.runs[written.place] = written.names.remove(&tag).expect("it was just found");
            self.beaten.extend(written.names);
        }
        self.swap == Some(tag)
    }
}
