use serde::{Deserialize, Serialize};

use crate::Id;

/// What one move carries: a subtree, less the subtrees inside it that the exporter did not own.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub root: Id,
    /// In ascending order, and none is under another.
    pub holes: Vec<Id>,
}

impl Region {
    /// Whether it contains anything from `top` down.
    pub fn overlaps(&self, top: Id) -> bool {
        self.root.is_under(&top) || self.contains(&top)
    }

    pub fn contains(&self, id: &Id) -> bool {
        // All that is under a hole follows it directly in the order of ids.
        let nearest = || self.holes[..self.holes.partition_point(|hole| hole <= id)].last();
        id.is_under(&self.root) && !nearest().is_some_and(|hole| id.is_under(hole))
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use super::*;
    use crate::Ino;

    /// A move asks this of everything that it carries, in one turn.
    #[test]
    fn a_region_with_many_holes_is_quick_to_say_what_it_contains() {
        let root = Id::ROOT.subdirectory(1, Ino(2));
        let shot = |number| root.subdirectory(number, Ino(number));
        let mut holes = Vec::from_iter((1..100_000).step_by(2).map(shot));
        holes.sort();
        let (region, began) = (Region { root, holes }, Instant::now());
        for number in 1..100_000 {
            for id in
                [shot(number), shot(number).file(Ino(7)), shot(number).subdirectory(1, Ino(8))]
            {
                assert_eq!(region.contains(&id), number % 2 == 0, "{id}");
            }
            assert!(region.contains(&root.file(Ino(number))));
            assert!(began.elapsed() < Duration::from_secs(10), "it is slow");
        }
        assert!(region.contains(&root) && !region.contains(&Id::ROOT));
    }
}
