//! The records that a keeper has seen drained, for as long as it has room. Only a repair needs them.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::ShardId;
use bytes::Bytes;

use crate::index::weight;

/// In the order of their arrival. A log has gaps here wherever it went to other members, or a message was lost.
#[derive(Default)]
pub(super) struct History {
    records: VecDeque<Drained>,
    bytes: usize,
}

struct Drained {
    shard: ShardId,
    position: u64,
    record: Bytes,
}

impl History {
    pub fn add(&mut self, shard: ShardId, position: u64, record: Bytes) {
        self.bytes += weight(&record);
        self.records.push_back(Drained { shard, position, record });
    }

    pub fn keep_at_most(&mut self, bytes: usize) {
        while let Some(oldest) = self.records.pop_front_if(|_| self.bytes > bytes) {
            self.bytes -= weight(&oldest.record);
        }
    }

    /// The shard's records from this position on, up to the first gap.
    pub fn unbroken_from(&self, shard: ShardId, from: u64) -> Vec<&Bytes> {
        let later = self.records.iter().filter(|it| it.shard == shard && it.position >= from);
        let later = BTreeMap::from_iter(later.map(|it| (it.position, &it.record)));
        (from..u64::MAX).map_while(|position| later.get(&position).copied()).collect()
    }
}
