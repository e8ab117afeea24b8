//! The records that a keeper has seen drained, for as long as it has room. Only a repair needs them.

use std::collections::VecDeque;

use baton_protocol::ShardId;
use bytes::Bytes;

use crate::index::weight;

/// Oldest first. A log has gaps here wherever it went through the store or to other members.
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
        let unbroken =
            later.zip(from..u64::MAX).take_while(|(it, position)| it.position == *position);
        unbroken.map(|(it, _)| &it.record).collect()
    }
}
