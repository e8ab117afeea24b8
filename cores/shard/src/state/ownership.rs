//! Which ids a shard owns. It is logged, so the shard knows it for certain.

use std::collections::BTreeMap;

use baton_protocol::{Id, Region, ShardId};
use serde::{Deserialize, Serialize};

/// Only the prefixes where ownership flips, so a subtree that comes home leaves no trace.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Ownership(BTreeMap<Id, bool>);

impl Ownership {
    pub fn at_format(shard: ShardId) -> Ownership {
        Ownership((shard == ShardId(0)).then_some((Id::ROOT, true)).into_iter().collect())
    }

    pub fn owns(&self, id: Id) -> bool {
        longest_prefix(&self.0, id).is_some_and(|(_, is_owned)| is_owned)
    }

    /// The nearest prefix of `id` at which ownership flips.
    pub fn boundary(&self, id: Id) -> Id {
        longest_prefix(&self.0, id).map_or(Id::ROOT, |(prefix, _)| prefix)
    }

    pub fn roots(&self) -> Vec<Id> {
        self.0.iter().filter(|(_, is_owned)| **is_owned).map(|(root, _)| *root).collect()
    }

    /// All that is owned from `root` down, as far as the first subtrees that are not.
    pub fn region(&self, root: Id) -> Region {
        let mut holes: Vec<Id> = Vec::new();
        for (prefix, _) in self.0.range(root..).take_while(|(prefix, _)| prefix.is_under(&root)) {
            if *prefix != root && !holes.last().is_some_and(|hole| prefix.is_under(hole)) {
                holes.push(*prefix);
            }
        }
        Region { root, holes }
    }

    pub fn assign(&mut self, region: &Region, is_owned: bool) {
        let holes: Vec<_> = region.holes.iter().map(|hole| (*hole, self.owns(*hole))).collect();
        self.0.retain(|prefix, _| !region.contains(prefix));
        for (prefix, is_owned) in [(region.root, is_owned)].into_iter().chain(holes) {
            self.0.remove(&prefix);
            if self.owns(prefix) != is_owned {
                self.0.insert(prefix, is_owned);
            }
        }
    }
}

/// The entry whose key is the longest prefix of `id`.
pub fn longest_prefix<V: Copy>(map: &BTreeMap<Id, V>, id: Id) -> Option<(Id, V)> {
    // The nearest key at or before an id is usually a prefix of it, which ends the search at once.
    let (nearest, value) = map.range(..=id).next_back()?;
    if id.is_under(nearest) {
        return Some((*nearest, *value));
    }
    id.lineage().find_map(|prefix| Some((prefix, *map.get(&prefix)?)))
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn nested_subtrees_that_leave_and_return_leave_no_trace() {
        let show = Id::ROOT.subdirectory(1, Ino(2));
        let shot = show.subdirectory(1, Ino(3));
        let frames = shot.subdirectory(1, Ino(4));
        let mut ours = Ownership::at_format(ShardId(0));

        let the_frames = ours.region(frames);
        let the_shot = Region { root: shot, holes: vec![frames] };
        ours.assign(&ours.region(shot), false);
        ours.assign(&the_frames, true);
        let the_show = ours.region(show);
        assert_eq!(the_show.holes, [shot]);

        ours.assign(&the_show, false);
        assert_eq!(ours.roots(), [Id::ROOT, frames]);
        ours.assign(&the_shot, true);
        assert_eq!(ours.roots(), [Id::ROOT, shot]);
        assert!(ours.owns(frames.file(Ino(9))) && !ours.owns(show.file(Ino(8))));
        ours.assign(&the_show, true);
        assert_eq!(ours.0.len(), 1);
    }
}
