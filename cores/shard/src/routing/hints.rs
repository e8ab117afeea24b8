//! Who owns the ids that this shard does not. That is only hearsay, and may be out of date.

use std::collections::BTreeMap;

use baton_protocol::{Id, ShardId};

use crate::peer::Subtrees;
use crate::state::longest_prefix;

/// The latest word from each other shard. Once all are current, the longest prefix is the owner.
#[derive(Default)]
pub struct Hints {
    heard: BTreeMap<ShardId, Subtrees>,
    map: BTreeMap<Id, ShardId>,
}

impl Hints {
    /// Takes a shard's word on what it owns, and returns whether that changed the map.
    pub fn hear(&mut self, from: ShardId, subtrees: Subtrees) -> bool {
        let known = self.heard.entry(from).or_default();
        if subtrees.version <= known.version {
            return false;
        }
        let is_current = known.roots == subtrees.roots
            && subtrees.roots.iter().all(|root| self.map.get(root) == Some(&from));
        *known = subtrees;
        if !is_current {
            // Where two shards name the same root, the one heard last is the better guess.
            let all = self.heard.iter().chain(self.heard.get_key_value(&from));
            self.map =
                all.flat_map(|(shard, it)| it.roots.iter().map(|id| (*id, *shard))).collect();
        }
        !is_current
    }

    pub fn map(&self) -> &BTreeMap<Id, ShardId> {
        &self.map
    }

    /// The subtree that `id` is probably in, and its owner.
    pub fn guess(&self, id: Id) -> Option<(Id, ShardId)> {
        longest_prefix(&self.map, id)
    }
}
