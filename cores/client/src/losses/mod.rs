//! The files that lack something which this client has told its callers was written, or another
//! mount of its machine has.
//!
//! Such a file is **incomplete**. Reporting that does not end it, because nobody can tell which
//! caller needs to know. It ends only when nothing is missing any more: the same bytes have been
//! written again or cut off, or the file is gone. Or a person acknowledges it.

mod handover;
mod records;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_protocol::Id;
use baton_protocol::sabotage::{Defence, is_off};
use rangemap::RangeSet;

use self::records::Recorded;
pub use self::records::{Findings, Review};
use crate::{Error, Unstored};

/// With this many incomplete files the client stops buffering, so that it can lose little more.
const FILES_BEFORE_WRITING_THROUGH: usize = 16 << 10;
/// What was already buffered, and mapped pages, can still be lost. Past this, everything fails.
const FILES_MAX: usize = 256 << 10;
/// How many ranges all files together may lack, which takes about 50 MB. Beyond it a range
/// grows rather than gain a neighbour, and shrinks only from its ends.
const PIECES_MAX: usize = if cfg!(test) { 1 << 10 } else { 1 << 20 };
/// SQLite empties its shared memory by cutting it to this size, and then maps it.
const STUB_BYTES_MAX: u64 = 3;

/// The reasons for which writers may still map an incomplete file. Any new loss ends them, but for a store into a
/// mapping from before an expiry, which was to change nothing anyway.
#[derive(Clone, Copy, Default)]
pub(crate) struct Leniency {
    /// This client has cut the file to a [stub](STUB_BYTES_MAX).
    pub is_stub: bool,
    pub lacks_only_old_stores: bool,
}

struct Loss {
    why: Error,
    bytes: RangeSet<u64>,
    /// When it last grew, by [`Losses::clock`].
    grown: u64,
    /// Some of it is our own, or that of a mount which ours [succeeds](crate::Config::succeeds).
    fails_sync_all: bool,
    /// No mark covered some of it, so that a record of it need not exist.
    is_unmarked: bool,
    leniency: Leniency,
    /// It has since been changed ahead of its lost bytes, so it is no log.
    is_rewritten: bool,
}

#[derive(Default)]
pub(crate) struct Losses {
    files: BTreeMap<Id, Loss>,
    /// The sum of every [`Loss::pieces`].
    pieces: usize,
    /// A loss that no `syncfs` has reported yet, even if it has been repaired since.
    unreported: Option<Error>,
    /// How many there have been.
    count: u64,
    /// A loss for which there was no room. It may concern any file.
    overflow: Option<Error>,
    /// The files of which their shards may believe otherwise than this table says.
    unrecorded: BTreeSet<Id>,
    /// The shards bound these, since each stands for one of their records.
    recorded: BTreeMap<Id, Recorded>,
    /// Orders the news of losses and the reviews.
    clock: u64,
    /// How many losses no expiry accounts for.
    pub without_expiry: u64,
}

impl Losses {
    /// For a loss of this client's own, or of one that it [succeeds](crate::Config::succeeds).
    pub fn record(&mut self, id: Id, why: &Error, missing: impl IntoIterator<Item = Range<u64>>) {
        self.unreported = Some(why.clone());
        self.count += 1;
        self.mark_maybe_lost(id);
        self.add(id, why, missing);
        self.files.entry(id).and_modify(|it| it.fails_sync_all = true);
    }

    fn add(&mut self, id: Id, why: &Error, missing: impl IntoIterator<Item = Range<u64>>) {
        if self.files.len() >= FILES_MAX && !self.files.contains_key(&id) {
            self.overflow = Some(why.clone());
            return;
        }
        self.clock += 1;
        let loss = self.files.entry(id).or_insert_with(|| Loss::new(why));
        let others = self.pieces - loss.pieces();
        missing.into_iter().for_each(|it| loss.add(it, others + loss.pieces() < PIECES_MAX));
        (loss.grown, loss.leniency) = (self.clock, Leniency::default());
        self.pieces = others + loss.pieces();
        self.forget_if_complete(id);
    }

    /// The file's shard may not know of its loss, so no review may end that.
    pub fn note_unmarked(&mut self, id: Id) {
        self.files.entry(id).and_modify(|it| it.is_unmarked = true);
        self.mark_maybe_lost(id);
    }

    pub fn leniency(&self, id: Id) -> Leniency {
        let of_a_whole_file = Leniency { is_stub: false, lacks_only_old_stores: true };
        let listed = self.files.get(&id).map_or(of_a_whole_file, |it| it.leniency);
        if self.overflow.is_some() { Leniency::default() } else { listed }
    }

    pub fn keep_leniency(&mut self, id: Id, leniency: Leniency) {
        self.files.entry(id).and_modify(|it| it.leniency = leniency);
    }

    /// This client has truncated the file.
    pub fn cut(&mut self, id: Id, size: u64) {
        self.files.entry(id).and_modify(|it| it.leniency.is_stub |= size <= STUB_BYTES_MAX);
        self.repair(id, size..u64::MAX);
    }

    /// `made` has been written again, and can only be lost anew by another `record`.
    pub fn repair(&mut self, id: Id, made: Range<u64>) {
        if let Some(loss) = self.files.get_mut(&id) {
            loss.is_rewritten |= loss.bytes.first().is_some_and(|it| made.start < it.start);
            self.remove(id, made);
        }
    }

    fn remove(&mut self, id: Id, bytes: Range<u64>) {
        let Some(loss) = self.files.get_mut(&id) else { return };
        let others = self.pieces - loss.pieces();
        loss.remove(bytes, self.pieces < PIECES_MAX);
        self.pieces = others + loss.pieces();
        self.forget_if_complete(id);
    }

    pub fn is_rewritten(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|it| it.is_rewritten)
    }

    /// Whether a sync of everything must fail while the file is incomplete.
    pub fn fails_sync_all(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|it| it.fails_sync_all)
    }

    fn forget_if_complete(&mut self, id: Id) {
        if self.files.get(&id).is_some_and(Loss::is_empty) {
            self.files.remove(&id);
            self.mark_maybe_lost(id);
        }
    }

    /// The file's shard may have to be told whether it is incomplete.
    pub fn mark_maybe_lost(&mut self, id: Id) {
        if self.unrecorded.len() < FILES_MAX {
            self.unrecorded.insert(id);
        }
    }

    /// Takes those files, each with whether it lacks writes that no mark covered.
    pub fn take_unrecorded(&mut self) -> Vec<(Id, bool)> {
        let ids = std::mem::take(&mut self.unrecorded);
        let is_unmarked = |id| self.files.get(&id).is_none_or(|it| it.is_unmarked);
        ids.into_iter().map(|id| (id, self.check(id).is_err() && is_unmarked(id))).collect()
    }

    /// The file is gone.
    pub fn forget(&mut self, id: Id) {
        self.pieces -= self.files.remove(&id).map_or(0, |loss| loss.pieces());
    }

    /// A person knows of these losses. If no others are left, nothing need be reported any more.
    pub fn acknowledge(&mut self, files: &[Id]) {
        for &id in files {
            self.forget(id);
            self.mark_maybe_lost(id);
        }
        if !self.files.values().any(|it| it.fails_sync_all) {
            (self.unreported, self.overflow) = (None, None);
        }
    }

    /// Fails if the file may be incomplete.
    pub fn check(&self, id: Id) -> Result<(), Error> {
        let why = self.files.get(&id).map(|loss| &loss.why).or(self.overflow.as_ref());
        why.filter(|_| !is_off(Defence::LossesAreKept)).cloned().map_or(Ok(()), Err)
    }

    /// Fails if a loss has not been reported by this before, or the table has overflowed.
    pub fn report_anywhere(&mut self) -> Result<(), Error> {
        self.unreported.take().or(self.overflow.clone()).map_or(Ok(()), Err)
    }

    /// The number of the last, unless a sync of everything would succeed.
    pub fn last(&self) -> Option<u64> {
        (self.unreported.is_some()
            || self.overflow.is_some()
            || self.files.values().any(|it| it.fails_sync_all))
        .then_some(self.count)
    }

    pub fn has_overflowed(&self) -> Result<(), Error> {
        self.overflow.clone().map_or(Ok(()), Err)
    }

    /// The incomplete files that follow `after`, in order.
    pub fn after(&self, after: Option<Id>) -> impl Iterator<Item = Id> {
        let from = after.map_or(std::ops::Bound::Unbounded, std::ops::Bound::Excluded);
        self.files.range((from, std::ops::Bound::Unbounded)).map(|(id, _)| *id)
    }

    pub fn list(&self) -> impl Iterator<Item = Unstored> {
        self.files.iter().map(|(id, loss)| {
            // A mark that reaches to the end says nothing of how much was written.
            let is_known = !loss.bytes.contains(&(u64::MAX - 1));
            let bytes = loss.bytes.iter().filter(|_| is_known).map(|it| it.end - it.start).sum();
            Unstored { file: *id, bytes, is_kept: false, why: loss.why.clone() }
        })
    }

    pub fn has_room(&self) -> bool {
        self.files.len() < FILES_BEFORE_WRITING_THROUGH
    }

    pub fn check_invariants(&self) {
        assert_eq!(self.pieces, self.files.values().map(Loss::pieces).sum());
        assert!(self.files.len() <= FILES_MAX && self.pieces <= PIECES_MAX + FILES_MAX);
        assert!(self.files.values().all(|loss| !loss.is_empty()));
    }
}

impl Loss {
    fn new(why: &Error) -> Loss {
        Loss {
            why: why.clone(),
            bytes: RangeSet::new(),
            grown: 0,
            fails_sync_all: false,
            is_unmarked: false,
            leniency: Leniency::default(),
            is_rewritten: false,
        }
    }

    fn pieces(&self) -> usize {
        self.bytes.len()
    }

    fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Without room, more counts as missing than is.
    fn add(&mut self, lost: Range<u64>, has_room: bool) {
        if lost.is_empty() {
            return;
        }
        let neighbour = self.bytes.last().filter(|_| !has_room && !self.bytes.overlaps(&lost));
        let joined = neighbour.unwrap_or(&lost);
        self.bytes.insert(joined.start.min(lost.start)..joined.end.max(lost.end));
    }

    /// Without room, no range is split.
    fn remove(&mut self, made: Range<u64>, has_room: bool) {
        let is_split = |lost: &Range<u64>| lost.start < made.start && made.end < lost.end;
        if !made.is_empty() && (has_room || !self.bytes.get(&made.start).is_some_and(is_split)) {
            self.bytes.remove(made);
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    fn file(number: usize) -> Id {
        Id::ROOT.file(Ino(number as u64 + 2))
    }

    fn every_other_byte(pieces: usize) -> impl DoubleEndedIterator<Item = Range<u64>> {
        (0..pieces as u64).map(|n| 2 * n..2 * n + 1)
    }

    #[test]
    fn a_file_is_incomplete_until_every_lost_byte_is_written_again() {
        let mut losses = Losses::default();
        losses.record(file(0), &Error::StoreFull, [10..20, 20..30]);
        for made in [0..12, 15..18, 25..u64::MAX, 18..25] {
            losses.repair(file(0), made);
            assert_eq!(losses.check(file(0)), Err(Error::StoreFull));
        }
        losses.repair(file(0), 12..15);
        assert_eq!(losses.check(file(0)), Ok(()));
    }

    #[test]
    fn a_thousand_gaps_are_mended_in_any_order_and_not_before_the_last() {
        let mut losses = Losses::default();
        losses.record(file(0), &Error::Lost, every_other_byte(1000));
        for start in (0..1000).map(|n| 2 * (n * 7 % 1000)) {
            assert_eq!(losses.check(file(0)), Err(Error::Lost));
            losses.repair(file(0), start..start + 1);
        }
        assert_eq!(losses.check(file(0)), Ok(()));
    }

    #[test]
    fn more_gaps_than_can_be_listed_are_never_forgotten_and_are_mended_by_writing_in_order() {
        let (mut losses, pieces) = (Losses::default(), 3 * PIECES_MAX);
        losses.record(file(0), &Error::Lost, every_other_byte(pieces));
        losses.record(file(1), &Error::Lost, every_other_byte(pieces).rev());
        for id in [file(1), file(0)] {
            every_other_byte(pieces)
                .rev()
                .take(pieces - 1)
                .for_each(|made| losses.repair(id, made));
            losses.check_invariants();
            assert!(losses.pieces <= PIECES_MAX + 1 && losses.check(id).is_err());
            (0..2 * pieces as u64).for_each(|at| losses.repair(id, at..at + 1));
            assert_eq!(losses.check(id), Ok(()));
        }
    }

    #[test]
    fn a_full_table_stops_the_buffering_and_one_that_overflows_fails_everything() {
        let mut losses = Losses::default();
        for number in 0..FILES_MAX {
            assert_eq!(losses.has_room(), number < FILES_BEFORE_WRITING_THROUGH);
            losses.record(file(number), &Error::Lost, every_other_byte(1));
        }
        assert_eq!(losses.check(file(FILES_MAX)), Ok(()));
        losses.record(file(FILES_MAX), &Error::Lost, every_other_byte(1));
        assert_eq!(losses.check(file(FILES_MAX)), Err(Error::Lost));
        assert!(losses.report_anywhere().is_err() && losses.report_anywhere().is_err());
        losses.acknowledge(&Vec::from_iter(losses.after(None)));
        assert_eq!(losses.check(file(FILES_MAX)).and(losses.report_anywhere()), Ok(()));
    }
}
