//! Finds the objects that others refer to, and that the store does not have.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Id, ShardId};

use crate::format::{Claim, Head, PageId, open};
use crate::log::{Record, record_key};

#[derive(Default)]
struct ShardObjects {
    has_claim: bool,
    /// Where replay starts, if the claim can be read.
    replay_from: Option<u64>,
    /// For each record, where replay goes on after it.
    records: BTreeMap<u64, u64>,
    /// Some record's writer knew that all positions before this were there.
    durable_below: u64,
}

/// A store that is in use changes while it is listed, so believe only what several inventories agree on.
#[derive(Default)]
pub struct Inventory {
    present: BTreeSet<String>,
    needed: BTreeSet<String>,
    shards: BTreeMap<ShardId, ShardObjects>,
}

impl Inventory {
    /// A corrupt object counts as present, and refers to nothing.
    pub fn add(&mut self, key: &str, object: &[u8]) {
        let mut words = key.split('/');
        let (kind, owner) = (words.next(), words.next().unwrap_or_default());
        match (kind, owner.parse::<Id>(), owner.parse().map(ShardId)) {
            (Some("dir"), Ok(home), _) => {
                let leaves = open::<Head>(key, object).into_iter().flat_map(|head| head.leaves);
                self.needed.extend(leaves.map(|(_, leaf)| PageId::leaf(home, leaf).key()));
            }
            (Some("shard"), _, Ok(shard)) => {
                let claim = open::<Claim>(key, object).ok();
                let objects = self.shards.entry(shard).or_default();
                objects.has_claim = true;
                objects.replay_from = claim.as_ref().map(Claim::replay_from);
                let checkpoint = claim.and_then(|it| it.checkpoint);
                self.needed.extend(checkpoint.into_iter().flat_map(|it| it.keys(shard)));
            }
            (Some("log"), _, Ok(shard)) => {
                let Some(Ok(at)) = words.next().map(|at| u64::from_str_radix(at, 16)) else {
                    return;
                };
                let (span, durable_below) = open(key, object).map_or((1, 0), Record::reach);
                let objects = self.shards.entry(shard).or_default();
                objects.records.insert(at, at.saturating_add(span));
                objects.durable_below = objects.durable_below.max(durable_below);
            }
            _ => _ = self.present.insert(key.into()),
        }
    }

    /// Of each log, only the first missing record is given.
    pub fn missing(&self) -> Vec<String> {
        let mut missing: Vec<_> = self.needed.difference(&self.present).cloned().collect();
        for (&shard, objects) in &self.shards {
            if !objects.has_claim {
                missing.push(Claim::key(shard));
            }
            let replay = std::iter::successors(objects.replay_from, |at| {
                objects.records.get(at).copied().filter(|next| next > at)
            });
            let gap = replay.last().filter(|end| *end < objects.durable_below);
            missing.extend(gap.map(|position| record_key(shard, position)));
        }
        missing
    }
}
