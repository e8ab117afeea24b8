//! Who probably owns what. It is only a hint: a wrong guess costs a redirect.

use baton_protocol::{Id, Region, ShardId};
use rustc_hash::FxHashMap;

const SUBTREES_MAX: usize = 16 << 10;

#[derive(Default)]
pub(crate) struct SubtreeMap(FxHashMap<Id, ShardId>);

impl SubtreeMap {
    pub fn owner(&self, id: Id) -> ShardId {
        id.lineage().find_map(|prefix| self.0.get(&prefix).copied()).unwrap_or_default()
    }

    /// A shard knows its own subtrees. For the rest, what we were told before is as good.
    pub fn greeted(&mut self, by: ShardId, map: Vec<(Id, ShardId)>) {
        for (subtree, shard) in map {
            if shard == by || !self.0.contains_key(&subtree) {
                self.insert(subtree, shard);
            }
        }
    }

    pub fn redirected(&mut self, target: Id, subtree: Id, shard: ShardId) {
        for prefix in target.lineage().take_while(|prefix| *prefix != subtree) {
            self.0.remove(&prefix);
        }
        self.insert(subtree, shard);
    }

    pub fn moved(&mut self, region: &Region, to: ShardId) {
        for hole in &region.holes {
            self.insert(*hole, self.owner(*hole));
        }
        self.0.retain(|subtree, _| !region.contains(subtree));
        if region.root.birthplace().is_none() || self.owner(region.root) != to {
            self.insert(region.root, to);
        }
    }

    fn insert(&mut self, subtree: Id, shard: ShardId) {
        if self.0.len() >= SUBTREES_MAX {
            self.0.clear();
        }
        self.0.insert(subtree, shard);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn a_redirect_overrides_a_longer_and_older_prefix() {
        let show = Id::ROOT.subdirectory(1, Ino(2));
        let shot = show.subdirectory(1, Ino(3));
        let mut map = SubtreeMap::default();
        map.moved(&Region { root: shot, holes: vec![] }, ShardId(1));
        map.moved(&Region { root: show, holes: vec![shot] }, ShardId(2));
        assert_eq!([Id::ROOT, show, shot].map(|id| map.owner(id).0), [0, 2, 1]);

        map.redirected(shot.file(Ino(9)), show, ShardId(2));
        assert_eq!(map.owner(shot), ShardId(2));
    }
}
