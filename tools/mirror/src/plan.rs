//! Decides what is copied next and what is kept, and makes each change of the head.
//!
//! The trees follow one another, and an object is in an unbroken run of them. So what only one tree has is what is newer
//! than the tree before it, and is not in the tree after it.

use baton_protocol::Name;
use baton_protocol::snapshot::{Era, Schedule};

use crate::format::{Garbage, Head, Kept, Link, Lost, Position, Taken, Unfinished};

const OWN_PREFIX: &str = "mirror-";

/// The id of the mirror that has taken a snapshot, if one has.
fn taker(name: &Name) -> Option<u32> {
    let rest = str::from_utf8(name.as_bytes()).ok()?.strip_prefix(OWN_PREFIX)?;
    let (id, batch) = rest.split_once('-')?;
    u32::from_str_radix(id, 16).ok().filter(|_| id.len() == 8 && batch.parse::<u64>().is_ok())
}

/// Which of these, oldest first, a schedule keeps: for each rule, the newest of each of its latest periods that have
/// any. The newest of all stays too, and so does one that a person has taken, for as long as the volume has it.
fn are_kept(all: &[&Taken], keep: &Schedule, source: &[Taken]) -> Vec<bool> {
    let is_by_hand = |it: &Taken| !it.is_scheduled && taker(&it.name).is_none();
    let stays = |it: &&Taken| keep.0.is_empty() || is_by_hand(it) && source.contains(it);
    let mut kept = Vec::from_iter(all.iter().map(stays));
    kept.last_mut().into_iter().for_each(|it| *it = true);
    for rule in &keep.0 {
        let mut newest_first = Vec::from_iter((0..all.len()).rev());
        newest_first.dedup_by_key(|at| rule.name_at(all[*at].at));
        newest_first.into_iter().take(rule.count.into()).for_each(|at| kept[at] = true);
    }
    kept
}

impl Head {
    /// A name for the snapshot that the present run takes.
    pub fn own_name(&self) -> Name {
        Name::new(format!("{OWN_PREFIX}{:08x}-{}", self.id, self.batch)).expect("it is plain")
    }

    fn is_own(&self, snapshot: &Taken) -> bool {
        taker(&snapshot.name) == Some(self.id)
    }

    /// The era of the newest kept snapshot, if the source still has that. Only then can it tell what has changed.
    pub fn base(&self, source: &[Taken]) -> Option<Era> {
        self.snapshots.last().filter(|it| source.contains(&it.taken)).map(|it| it.taken.era)
    }

    /// What the newest kept snapshot lacks, if anything.
    pub fn lost(&self) -> Option<&Lost> {
        self.snapshots.last().map(|it| &it.lost).filter(|it| !it.files.is_empty())
    }

    /// The snapshots that follow the newest kept one, but for those of other mirrors.
    fn newer<'a>(&self, source: &'a [Taken]) -> Vec<&'a Taken> {
        let is_newer = |it: &Taken| match (self.base(source), self.snapshots.last()) {
            (Some(base), _) => it.era > base,
            (None, Some(newest)) if !self.is_own(it) => it.at > newest.taken.at,
            // A clock may have gone back.
            (None, _) => self.snapshots.iter().all(|kept| kept.taken != *it),
        };
        let is_foreign = |it: &Taken| taker(&it.name).is_some_and(|id| id != self.id);
        source.iter().filter(|it| is_newer(it) && !is_foreign(it)).collect()
    }

    /// Whether an earlier run has taken a snapshot, and has not got to its end.
    pub fn lacks_an_own(&self, source: &[Taken]) -> bool {
        self.newer(source).into_iter().any(|it| self.is_own(it))
    }

    /// Those of its own snapshots in the source that no run will need again.
    pub fn spent<'a>(&self, source: &'a [Taken]) -> Vec<&'a Taken> {
        let base = self.base(source);
        source.iter().filter(|it| self.is_own(it) && Some(it.era) < base).collect()
    }

    /// Whether the source can still tell the rest of what is being copied.
    pub fn can_go_on(&self, source: &[Taken]) -> bool {
        self.unfinished.as_ref().is_some_and(|it| {
            source.contains(&it.taken) && (!it.is_incremental || self.base(source).is_some())
        })
    }

    /// Makes `unfinished` the next snapshot to copy. Returns false if there is none.
    pub fn choose(&mut self, source: &[Taken]) -> bool {
        if self.can_go_on(source) {
            return true;
        }
        let newer = self.newer(source);
        let all = Vec::from_iter(self.snapshots.iter().map(|it| &it.taken).chain(newer.clone()));
        let kept = are_kept(&all, &self.keep, source).split_off(self.snapshots.len());
        let wanted = newer.into_iter().zip(kept).filter_map(|(it, kept)| kept.then_some(it));
        // Only a whole copy tries again what is lost and not listed.
        let is_incremental =
            self.base(source).is_some() && self.lost().is_none_or(|it| !it.has_more);
        let wanted = Vec::from_iter(wanted);
        // A whole copy has just outlasted one snapshot of the schedule, and would outlast the next.
        let is_slow = self.unfinished.is_some() && !is_incremental;
        let lasting = wanted.iter().find(|it| !it.is_scheduled).or(wanted.last());
        let Some(&taken) = (if is_slow { lasting } else { wanted.first() }) else { return false };
        if is_incremental {
            self.supersede_unfinished(None);
        }
        let newest = self.snapshots.last().map(|it| it.root);
        let root = self.unfinished.as_ref().map_or(newest, |it| it.root);
        let next = Position::Directory { home: self.source.volume };
        self.unfinished = Some(Unfinished {
            taken: taken.clone(),
            is_incremental,
            root,
            next,
            lost: Lost::default(),
        });
        true
    }

    fn first_batch_after(&self, snapshots: usize) -> u64 {
        self.snapshots[..snapshots].last().map_or(0, |it| it.batch + 1)
    }

    fn supersede_unfinished(&mut self, successor: Option<Link>) -> Option<Unfinished> {
        let (old, first_batch) =
            (self.unfinished.take()?, self.first_batch_after(self.snapshots.len()));
        self.garbage.extend(old.root.map(|root| Garbage::Tree { root, first_batch, successor }));
        Some(old)
    }

    /// The present batch has brought the unfinished tree as far as `next`, or to its end.
    pub fn advance(&mut self, root: Link, next: Option<Position>) {
        let old = self.supersede_unfinished(Some(root)).expect("something was being copied");
        match next {
            Some(next) => self.unfinished = Some(Unfinished { root: Some(root), next, ..old }),
            None => self.snapshots.push(Kept {
                taken: old.taken,
                root,
                batch: self.batch,
                lost: old.lost,
            }),
        }
        self.batch += 1;
    }

    /// Takes the head from whoever has it.
    pub fn claim(&mut self, runner: u64) {
        self.garbage.extend(self.runner.replace(runner).map(|_| Garbage::Batch(self.batch)));
        self.batch += 1;
    }

    /// Returns those that the schedule has dropped. While the newest lacks a file, an older one may have its last
    /// good version, so all stay.
    pub fn expire(&mut self, source: &[Taken]) -> Vec<Taken> {
        if self.lost().is_some() {
            return Vec::new();
        }
        let all = Vec::from_iter(self.snapshots.iter().map(|it| &it.taken));
        let (mut at, mut expired) = (0, Vec::new());
        for is_kept in are_kept(&all, &self.keep, source) {
            if is_kept {
                at += 1;
                continue;
            }
            let Kept { taken, root, .. } = self.snapshots.remove(at);
            let successor = Some(self.snapshots[at].root);
            self.garbage.push(Garbage::Tree {
                root,
                first_batch: self.first_batch_after(at),
                successor,
            });
            expired.push(taken);
        }
        expired
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Timestamp;
    use baton_protocol::snapshot::Keep;

    use super::*;
    use crate::format::Address;
    use crate::tests::empty_head;

    fn taken(name: &str, minute: u32) -> Taken {
        let (at, is_scheduled) = (Timestamp(i64::from(minute) * 60_000_000_000), name == "hourly");
        Taken { name: Name::new(name).unwrap(), era: Era(minute), at, is_scheduled, unflushed: 0 }
    }

    fn copy(head: &mut Head, next: Option<Position>) {
        head.advance(
            Link { address: Address { batch: head.batch, number: 0 }, hash: [0; 32] },
            next,
        );
    }

    fn chosen(head: &mut Head, source: &[Taken]) -> Option<(u32, bool)> {
        let unfinished = head.choose(source).then(|| head.unfinished.clone())?;
        unfinished.map(|it| (it.taken.era.0, it.is_incremental))
    }

    #[test]
    fn a_schedule_keeps_the_newest_of_each_period_and_what_a_person_still_keeps() {
        let hourly = [10, 50, 70, 130, 140, 1500, 1510].map(|minute| taken("hourly", minute));
        let (old, gone) = (taken("final", 1), taken("draft", 2));
        let all = Vec::from_iter([&old, &gone].into_iter().chain(&hourly));
        let kept = |rules: &[(u32, u16)]| {
            let keep =
                Schedule(rules.iter().map(|&(every, count)| Keep { every, count }).collect());
            let kept = all.iter().zip(are_kept(&all, &keep, std::slice::from_ref(&old)));
            Vec::from_iter(kept.filter(|it| it.1).map(|it| it.0.era.0))
        };
        assert_eq!(kept(&[]).len(), all.len());
        assert_eq!(kept(&[(3600, 3)]), [1, 70, 140, 1510]);
        assert_eq!(kept(&[(60, 2), (86_400, 5)]), [1, 140, 1500, 1510]);
    }

    #[test]
    fn a_copy_is_incremental_only_while_the_source_has_the_newest_kept_snapshot() {
        let mut head = empty_head();
        let own = |minute| taken(&format!("mirror-{:08x}-{minute}", empty_head().id), minute);
        let foreign = taken("mirror-0000ffff-1", 3);
        let source = [taken("hourly", 1), taken("hourly", 2), foreign, own(4), taken("hourly", 5)];
        let halfway = Some(Position::File { home: head.source.volume, serial: 9 });
        assert_eq!(chosen(&mut head, &source), Some((1, false)));
        copy(&mut head, halfway);
        assert!(head.choose(&source) && head.unfinished.as_ref().map(|it| it.next) == halfway);
        // What it has copied of a snapshot that has gone is where the next one starts from.
        assert_eq!(chosen(&mut head, &source[1..]), Some((4, false)));
        assert!(head.unfinished.as_ref().unwrap().root.is_some() && head.garbage.is_empty());
        copy(&mut head, None);
        assert_eq!(chosen(&mut head.clone(), &source), Some((5, true)));
        assert_eq!(chosen(&mut head.clone(), &source[4..]), Some((5, false)));
        // The same era of an adopted file system.
        let other = Taken { at: Timestamp(1), ..own(4) };
        assert_eq!(chosen(&mut head.clone(), &[other]), Some((4, false)));
        assert_eq!(chosen(&mut head, &source[..4]), None);
        assert_eq!(head.spent(&[own(1), source[2].clone(), own(4), own(6)]), [&own(1)]);
    }
}
