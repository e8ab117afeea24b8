//! Decides what is copied next and what is kept, and makes each change of the head.

use baton_protocol::snapshot::{Era, Schedule};

use crate::format::{Garbage, Head, Kept, Link, Lost, Position, Taken, Unfinished};
use crate::own::{Mark, Own};
use crate::record::by_age;

/// So many of its own snapshots stay in the volume because their copies lack files, and may yet be mended.
const MENDABLE_MAX: usize = 64;

/// Which of these, oldest first, a schedule keeps: for each rule, the newest of each of its latest periods that have
/// any. The newest of all stays too, and so does one that a person has taken, for as long as the volume has it.
fn are_kept(all: &[&Taken], keep: &Schedule, source: &[Taken]) -> Vec<bool> {
    let is_by_hand = |it: &Taken| !it.is_scheduled && Mark::of(&it.name).is_none();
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
    /// The era of the end of the chain, if the source still has that. Only then can it tell what has changed.
    pub fn base(&self, source: &[Taken]) -> Option<Era> {
        self.tip().filter(|it| source.contains(&it.taken)).map(|it| it.taken.era)
    }

    /// The snapshots of the source that the schedule keeps, and that the mirror has no copy of or is to copy `again`.
    /// Oldest first. One of its own that a newer copy has overtaken is not among them, nor are those of other mirrors.
    pub fn owed(&self, source: &[Taken], own: &Own, again: &[Taken]) -> Vec<Taken> {
        let newest = self.newest().map(|it| &it.taken);
        let is_overtaken = |it| own.has(it) && newest.is_some_and(|new| it.is_older_than(new));
        let new = source.iter().filter(|it| !self.has(it) && !own.is_another_mirrors(it));
        let new = Vec::from_iter(new.filter(|it| !is_overtaken(it)));
        let all = by_age(self.snapshots.iter().map(|it| &it.taken).chain(new.clone()), |it| it);
        let kept = all.iter().zip(are_kept(&all, &self.keep, source)).filter(|it| it.1);
        let is_owed = |it: &&Taken| new.contains(it) || again.contains(it) && source.contains(it);
        kept.map(|it| *it.0).filter(is_owed).cloned().collect()
    }

    /// Those of its own snapshots in the source that no run will need again. The newest stays for its mark.
    pub fn spent<'a>(&self, source: &'a [Taken], own: &Own, unfit: &[Taken]) -> Vec<&'a Taken> {
        let lacking = self.snapshots.iter().filter(|it| self.falls_short(it)).map(|it| &it.taken);
        let mendable = lacking.filter(|it| own.has(it) && source.contains(it)).take(MENDABLE_MAX);
        let owed = self.owed(source, own, &[]);
        let needed = Vec::from_iter(
            mendable
                .chain(owed.iter().filter(|it| !unfit.contains(it)))
                .chain(self.tip().map(|it| &it.taken))
                .chain(self.unfinished.as_ref().map(|it| &it.taken))
                .chain(source.iter().rfind(|it| own.has(it))),
        );
        source.iter().filter(|it| own.has(it) && !needed.contains(it)).collect()
    }

    /// Whether the source can still tell the rest of what is being copied.
    pub fn can_go_on(&self, source: &[Taken]) -> bool {
        self.unfinished.as_ref().is_some_and(|it| {
            source.contains(&it.taken) && (!it.is_incremental || self.base(source).is_some())
        })
    }

    /// Makes `unfinished` the next of the `wanted` snapshots. Returns false if there is none.
    pub fn choose(&mut self, source: &[Taken], wanted: &[Taken]) -> bool {
        if self.can_go_on(source) {
            return true;
        }
        // Only a whole copy tries again what is lost and not listed.
        let is_listed = self.tip().is_some_and(|it| !it.lost.has_more);
        let base = self.base(source).filter(|_| is_listed);
        // A whole copy has just outlasted one snapshot of the schedule, and would outlast the next.
        let is_slow = self.unfinished.is_some() && base.is_none();
        let lasting = wanted.iter().find(|it| !it.is_scheduled).or(wanted.last());
        let Some(taken) = (if is_slow { lasting } else { wanted.first() }) else { return false };
        let stem = self.stem_for(taken);
        let is_incremental = stem.is_none() && base.is_some_and(|era| era < taken.era);
        if is_incremental || stem != self.notes.forking {
            self.abandon_unfinished();
        }
        self.notes.forking = stem;
        let origin = stem.map(|it| it.root).or(self.tip().map(|it| it.root));
        let root = self.unfinished.as_ref().map_or(origin, |it| it.root);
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

    /// The present batch has brought the unfinished tree as far as `next`, or to its end.
    pub fn advance(&mut self, root: Link, next: Option<Position>) {
        let old = self.supersede_unfinished(Some(root)).expect("something was being copied");
        match next {
            Some(next) => self.unfinished = Some(Unfinished { root: Some(root), next, ..old }),
            None => self.add(Kept { taken: old.taken, root, batch: self.batch, lost: old.lost }),
        }
        self.batch += 1;
    }

    /// A second copy of a snapshot replaces the first only if it has every file that the first has.
    fn add(&mut self, new: Kept) {
        let first = self.snapshots.iter().position(|it| it.taken == new.taken);
        let worse = first.map(|at| {
            let (old, new) = (&self.snapshots[at].lost, &new.lost);
            let is_better = !new.has_more && new.files.is_subset(&old.files);
            if is_better { at } else { self.snapshots.len() }
        });
        self.notes.forks.extend(self.notes.forking.take().map(|stem| (new.batch, stem)));
        self.snapshots.push(new);
        if let Some(at) = worse {
            self.remove(at);
        }
    }

    /// Takes the head from whoever has it.
    pub fn claim(&mut self, runner: u64) {
        self.garbage.extend(self.runner.replace(runner).map(|_| Garbage::Batch(self.batch)));
        self.batch += 1;
    }

    /// For when the source has gone back to an older state. What it lacks may be nowhere else.
    pub fn hold(&mut self, source: &[Taken]) {
        let only_here = self.snapshots.iter().filter(|it| !source.contains(&it.taken));
        self.notes.held.extend(only_here.map(|it| it.batch));
    }

    /// Whether the source's store has been put back. It then lacks the newest, and either uses its eras again or has an
    /// own snapshot again that the newest had replaced.
    pub fn has_gone_back(&self, source: &[Taken]) -> bool {
        let Some(Kept { taken: newest, .. }) = self.newest() else { return false };
        let mark = Mark::of(&newest.name);
        let is_back = |it: &Taken| mark.is_some() && Mark::of(&it.name) == mark;
        let tells = |it: &Taken| it.era <= newest.era && (it.at > newest.at || is_back(it));
        !source.contains(newest) && source.iter().any(tells)
    }

    /// From now on what this one lacks fails no run.
    pub fn give_up(&mut self, kept: &Kept) {
        self.notes.given_up.extend((!kept.is_whole()).then_some(kept.batch));
    }

    /// From now on the schedule alone decides about this one.
    pub fn release(&mut self, kept: &Kept) {
        self.notes.held.remove(&kept.batch);
    }

    /// Returns those that the schedule has dropped. While one that stays lacks a file, any older one may have the last
    /// whole version of that, so all of those stay too.
    pub fn expire(&mut self, source: &[Taken]) -> Vec<Taken> {
        let all = self.by_age();
        let mut kept =
            are_kept(&Vec::from_iter(all.iter().map(|it| &it.taken)), &self.keep, source);
        let tip = self.tip().map(|it| it.batch);
        for (it, is_kept) in all.iter().zip(&mut kept) {
            *is_kept |= self.is_held(it) || Some(it.batch) == tip;
        }
        let lacking = all.iter().zip(&kept).rposition(|(it, kept)| *kept && self.falls_short(it));
        let dropped = all.iter().zip(kept).skip(lacking.unwrap_or(0)).filter(|it| !it.1);
        let dropped = Vec::from_iter(dropped.map(|it| it.0.batch));
        let remove = |batch| self.remove(self.snapshots.partition_point(|it| it.batch < batch));
        dropped.into_iter().map(remove).collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::snapshot::Keep;
    use baton_protocol::{Ino, Name, Timestamp};

    use super::*;
    use crate::format::Address;
    use crate::tests::empty_head;

    fn taken(name: &str, minute: u32) -> Taken {
        let (at, is_scheduled) = (Timestamp(i64::from(minute) * 60_000_000_000), name == "hourly");
        Taken { name: Name::new(name).unwrap(), era: Era(minute), at, is_scheduled, unflushed: 0 }
    }

    fn own(minute: u32) -> Taken {
        taken(&Mark::new(empty_head().id, "here").name(minute.into()).to_string(), minute)
    }

    /// It lacks the files with these numbers.
    fn copy_lacking(head: &mut Head, snapshot: &Taken, files: &[u64]) {
        assert!(head.choose(&[], std::slice::from_ref(snapshot)));
        let lost = &mut head.unfinished.as_mut().unwrap().lost;
        files.iter().for_each(|it| lost.add(head.source.volume.file(Ino(*it))));
        copy(head, None);
    }

    fn daily_head() -> Head {
        Head { keep: Schedule(vec![Keep { every: 86_400, count: 1 }]), ..empty_head() }
    }

    fn copy(head: &mut Head, next: Option<Position>) {
        head.advance(
            Link { address: Address { batch: head.batch, number: 0 }, hash: [0; 32] },
            next,
        );
    }

    fn chosen(head: &mut Head, source: &[Taken]) -> Option<(u32, bool)> {
        let wanted = head.owed(source, &Own::new(head, "here", source), &[]);
        let unfinished = head.choose(source, &wanted).then(|| head.unfinished.clone())?;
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
        let foreign = taken(&Mark::new(0xffff, "there").name(1).to_string(), 3);
        let source = [taken("hourly", 1), taken("hourly", 2), foreign, own(4), taken("hourly", 5)];
        let halfway = Some(Position::File { home: head.source.volume, serial: 9 });
        assert_eq!(chosen(&mut head, &source), Some((1, false)));
        copy(&mut head, halfway);
        assert!(head.choose(&source, &[]) && head.unfinished.as_ref().map(|it| it.next) == halfway);
        // What it has copied of a snapshot that has gone is where the next one starts from.
        assert_eq!(chosen(&mut head, &source[1..]), Some((4, false)));
        assert!(head.unfinished.as_ref().unwrap().root.is_some() && head.garbage.is_empty());
        copy(&mut head, None);
        assert_eq!(chosen(&mut head.clone(), &source[2..]), Some((5, true)));
        assert_eq!(chosen(&mut head.clone(), &source[4..]), Some((5, false)));
        // The same era of an adopted file system.
        let other = Taken { at: Timestamp(1), ..own(4) };
        assert_eq!(chosen(&mut head.clone(), &[other]), Some((4, false)));
        assert_eq!(chosen(&mut head, &source[2..4]), None);
        // One that it has passed over is still owed.
        assert_eq!(chosen(&mut head.clone(), &source[1..]), Some((2, false)));
        let source = [own(1), source[2].clone(), own(4), own(6)];
        assert_eq!(head.spent(&source, &Own::new(&head, "here", &source), &[]), [&own(1)]);
    }

    #[test]
    fn l3302_a_second_copy_replaces_the_first_only_if_it_has_all_that_the_first_has() {
        let (mut head, by_hand) = (empty_head(), taken("final", 1));
        copy_lacking(&mut head, &by_hand, &[7, 8]);
        copy_lacking(&mut head, &own(2), &[]);
        let lost = |head: &Head| Vec::from_iter(head.by_age().iter().map(|it| it.lost.files.len()));
        for (files, left) in [(&[9][..], 2), (&[8], 1), (&[], 0)] {
            assert_eq!(head.shortfalls().len(), 1);
            copy_lacking(&mut head, &by_hand, files);
            assert_eq!(lost(&head), [left, 0]);
        }
        assert!(head.shortfalls().is_empty() && head.newest().unwrap().taken == own(2));
        assert_eq!(Head::unseal(&head.seal()).unwrap(), head);
    }

    #[test]
    fn l3311_nothing_expires_that_is_older_than_a_snapshot_which_lacks_a_file() {
        let (mut head, source) = (daily_head(), [taken("final", 2)]);
        for (it, lost) in [(&own(1), &[][..]), (&source[0], &[7]), (&own(3), &[]), (&own(4), &[])] {
            copy_lacking(&mut head, it, lost);
        }
        assert_eq!(head.expire(&source), [own(3)]);
        head.give_up(&head.snapshots[1].clone());
        assert!(head.shortfalls().is_empty());
        assert_eq!(head.expire(&source), [own(1)]);
    }

    #[test]
    fn l3311_what_a_source_that_has_gone_back_lacks_stays_until_it_is_released() {
        let mut head = daily_head();
        [own(1), taken("final", 2), own(3)].iter().for_each(|it| copy_lacking(&mut head, it, &[]));
        let source = [own(1), Taken { era: Era(2), ..own(9) }];
        assert!(head.has_gone_back(&source) && !head.has_gone_back(&[own(9)]));
        head.hold(&source);
        copy_lacking(&mut head, &source[1], &[]);
        let mut head = Head::unseal(&head.seal()).unwrap();
        assert!(!head.has_gone_back(&source));
        assert_eq!(head.expire(&source), [own(1)]);
        head.release(&head.snapshots[0].clone());
        assert_eq!(head.expire(&source), [taken("final", 2)]);
    }

    #[test]
    fn l4529_a_source_that_has_a_replaced_snapshot_again_has_gone_back() {
        let mut head = daily_head();
        copy_lacking(&mut head, &own(3), &[]);
        assert!(head.has_gone_back(&[own(1)]));
        assert!(!head.has_gone_back(&[own(1), own(3)]) && !head.has_gone_back(&[taken("old", 1)]));
    }

    #[test]
    fn p4524_an_unmarked_snapshot_of_its_own_is_still_spent_after_a_marked_one_is_copied() {
        let (mut head, source) = (empty_head(), [taken("mirror-00000abc-1", 1), own(2)]);
        copy_lacking(&mut head, &source[0], &[7]);
        let first_run = Own::new(&head, "here", &source);
        copy_lacking(&mut head, &source[1], &[]);
        first_run.note_in(&mut head);
        copy_lacking(&mut head, &source[0], &[]);
        let head = Head::unseal(&head.seal()).unwrap();
        assert_eq!(head.spent(&source, &Own::new(&head, "here", &source), &[]), [&source[0]]);
    }

    /// Nothing tells the other mirror's snapshot from a person's that release 0.3.0 has passed over.
    #[test]
    fn p4527_an_unmarked_snapshot_of_another_mirror_is_not_owed() {
        let (mut head, source) = (empty_head(), [taken("mirror-1a2b3c4d-1", 1), own(2)]);
        copy_lacking(&mut head, &source[1], &[]);
        let owed = head.owed(&source, &Own::new(&head, "here", &source), &[]);
        baton_known_bugs::expect_failure("P4527", "is owed", || {
            assert!(owed.is_empty(), "{owed:?} is owed");
        });
    }
}
