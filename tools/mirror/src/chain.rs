//! Which trees share objects, and so what is garbage when one of them goes.
//!
//! The trees of the **chain** are each made from the one before, and an object is in an unbroken run of them. So what
//! only one of them has is what is newer than the tree before it, and is not in the tree after it.
//!
//! A snapshot that is copied after a newer one is a **fork**. It is made from one tree of the chain, its **stem**, and
//! no tree is made from it. So what only it has is what is newer than its stem. A stem stays in the chain for as long
//! as it has a fork, also once it is no snapshot any more.

use crate::format::{Garbage, Head, Kept, Link, Stem, Taken, Unfinished};

impl Kept {
    fn as_stem(&self) -> Stem {
        Stem { batch: self.batch, root: self.root }
    }
}

impl Head {
    /// The snapshots that are no forks.
    fn chained(&self) -> impl DoubleEndedIterator<Item = &Kept> {
        self.snapshots.iter().filter(|it| !self.notes.forks.contains_key(&it.batch))
    }

    /// The end of the chain, from which the next new snapshot is made.
    pub(crate) fn tip(&self) -> Option<&Kept> {
        self.chained().next_back()
    }

    fn chain(&self) -> impl Iterator<Item = Stem> {
        let stems = self.notes.forks.values().chain(&self.notes.forking);
        self.chained().map(Kept::as_stem).chain(stems.copied())
    }

    /// What a copy of this snapshot is to be a fork of: its own first copy, or else the next newer snapshot.
    pub(crate) fn stem_for(&self, taken: &Taken) -> Option<Stem> {
        let tip = self.tip()?;
        match self.snapshots.iter().find(|it| it.taken == *taken) {
            Some(first) if first == tip => None,
            Some(first) => Some(*self.notes.forks.get(&first.batch).unwrap_or(&first.as_stem())),
            None if !taken.is_older_than(&tip.taken) => None,
            None => self.chained().find(|it| taken.is_older_than(&it.taken)).map(Kept::as_stem),
        }
    }

    /// Each snapshot with a batch. What it has of earlier ones, a snapshot before it has too.
    pub fn with_first_batches(&self) -> Vec<(&Kept, u64)> {
        let (mut all, mut chained) = (Vec::new(), Vec::new());
        for kept in &self.snapshots {
            let stem = self.notes.forks.get(&kept.batch);
            let before = chained.partition_point(|it| stem.is_none_or(|stem| *it <= stem.batch));
            all.push((kept, chained[..before].last().map_or(0, |it| it + 1)));
            chained.extend(stem.is_none().then_some(kept.batch));
        }
        all
    }

    pub fn abandon_unfinished(&mut self) {
        self.supersede_unfinished(None);
        if let Some(stem) = self.notes.forking.take() {
            self.unchain(stem);
        }
    }

    pub(crate) fn supersede_unfinished(&mut self, successor: Option<Link>) -> Option<Unfinished> {
        let old = self.unfinished.take()?;
        let origin = self.notes.forking.or(self.tip().map(Kept::as_stem));
        let first_batch = origin.map_or(0, |it| it.batch + 1);
        self.garbage.extend(old.root.map(|root| Garbage::Tree { root, first_batch, successor }));
        Some(old)
    }

    pub(crate) fn remove(&mut self, at: usize) -> Taken {
        let kept = self.snapshots.remove(at);
        match self.notes.forks.remove(&kept.batch) {
            Some(stem) => {
                let (root, first_batch) = (kept.root, stem.batch + 1);
                self.garbage.push(Garbage::Tree { root, first_batch, successor: None });
                self.unchain(stem);
            }
            None => self.unchain(kept.as_stem()),
        }
        self.notes.given_up.remove(&kept.batch);
        self.notes.held.remove(&kept.batch);
        kept.taken
    }

    /// Makes it garbage, unless it is still a snapshot or a stem.
    fn unchain(&mut self, Stem { batch, root }: Stem) {
        let before = self.chain().map(|it| it.batch).filter(|it| *it < batch).max();
        let next = self.chain().filter(|it| it.batch >= batch).min_by_key(|it| it.batch);
        if next.is_none_or(|it| it.batch > batch) {
            let (first_batch, successor) = (before.map_or(0, |it| it + 1), next.map(|it| it.root));
            self.garbage.push(Garbage::Tree { root, first_batch, successor });
        }
    }
}
