//! The files that lack something which this client has told its callers was written.
//!
//! Such a file is **incomplete**. Reporting that does not end it, because nobody can tell which
//! caller needs to know. It ends only when nothing is missing any more: the same bytes have been
//! written again or cut off, the same name has been made again, or the file is gone.
//!
//! Whatever is buffered names what would be [`Missing`] without it. A new kind of buffered change
//! needs only to [`record`](Losses::record) that when it is dropped, and to
//! [`repair`](Losses::repair) it when it is made again.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, NameHash};

use crate::Error;

/// With this many incomplete files the client stops buffering, so that it can lose little more.
const FILES_BEFORE_WRITING_THROUGH: usize = 16 << 10;
/// What was already buffered, and mapped pages, can still be lost. Past this, everything fails.
const FILES_MAX: usize = 256 << 10;
/// With more pieces missing, a file counts as missing altogether.
const PIECES_MAX: usize = 64;

#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) enum Missing {
    Bytes(Range<u64>),
    /// A name in a directory.
    Name(NameHash),
    Attributes,
}

impl Missing {
    /// Only truncating a file to nothing, or removing a file or a directory, repairs this.
    pub const EVERYTHING: Missing = Missing::Bytes(0..u64::MAX);

    pub fn name(&self) -> Option<NameHash> {
        if let Missing::Name(name) = self { Some(*name) } else { None }
    }
}

struct Loss {
    why: Error,
    missing: Vec<Missing>,
}

#[derive(Default)]
pub(crate) struct Losses {
    files: BTreeMap<Id, Loss>,
    /// A loss that no `syncfs` has reported yet, even if it has been repaired since.
    unreported: Option<Error>,
    /// A loss for which there was no room. It may concern any file.
    overflow: Option<Error>,
    /// How many write-backs of mapped pages each file has under way.
    write_backs: BTreeMap<Id, u32>,
}

impl Losses {
    pub fn record(&mut self, id: Id, why: &Error, missing: impl IntoIterator<Item = Missing>) {
        self.unreported = Some(why.clone());
        if self.files.len() >= FILES_MAX && !self.files.contains_key(&id) {
            self.overflow = Some(why.clone());
            return;
        }
        let loss = self.files.entry(id).or_insert(Loss { why: why.clone(), missing: Vec::new() });
        for piece in missing {
            match (loss.missing.last_mut(), piece) {
                (Some(Missing::Bytes(last)), Missing::Bytes(next)) if last.end == next.start => {
                    last.end = next.end;
                }
                (_, piece) => loss.missing.push(piece),
            }
            loss.bound();
        }
    }

    /// Something has been lost that may leave no file of this client's incomplete.
    pub fn record_unplaced(&mut self, why: &Error) {
        self.unreported = Some(why.clone());
    }

    /// `made` has been written again, and can only be lost anew by another `record`.
    pub fn repair(&mut self, id: Id, made: Missing) {
        let is_meant = !self.write_backs.contains_key(&id);
        let Some(loss) = self.files.get_mut(&id).filter(|_| is_meant) else { return };
        for piece in std::mem::take(&mut loss.missing) {
            match (piece, &made) {
                (Missing::Bytes(lost), Missing::Bytes(made)) => {
                    let before = lost.start..lost.end.min(made.start);
                    let after = lost.start.max(made.end)..lost.end;
                    let left = [before, after].into_iter().filter(|left| !left.is_empty());
                    loss.missing.extend(left.map(Missing::Bytes));
                }
                (piece, made) => loss.missing.extend((piece != *made).then_some(piece)),
            }
        }
        loss.bound();
        if loss.missing.is_empty() {
            self.files.remove(&id);
        }
    }

    /// A page is written back whole, with the old bytes where the lost ones should have been. So
    /// nothing that is written to the file repairs it until [`Losses::end_write_back`].
    pub fn begin_write_back(&mut self, id: Id) {
        *self.write_backs.entry(id).or_default() += 1;
    }

    pub fn end_write_back(&mut self, id: Id) {
        match self.write_backs.get_mut(&id) {
            Some(count @ 2..) => *count -= 1,
            _ => drop(self.write_backs.remove(&id)),
        }
    }

    /// The file is gone.
    pub fn forget(&mut self, id: Id) {
        self.files.remove(&id);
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

    pub fn has_overflowed(&self) -> Result<(), Error> {
        self.overflow.clone().map_or(Ok(()), Err)
    }

    /// The incomplete files that follow `after`, in order.
    pub fn after(&self, after: Option<Id>) -> impl Iterator<Item = Id> {
        let from = after.map_or(std::ops::Bound::Unbounded, std::ops::Bound::Excluded);
        self.files.range((from, std::ops::Bound::Unbounded)).map(|(id, _)| *id)
    }

    pub fn has_room(&self) -> bool {
        self.files.len() < FILES_BEFORE_WRITING_THROUGH
    }
}

impl Loss {
    fn bound(&mut self) {
        if self.missing.len() > PIECES_MAX {
            self.missing = vec![Missing::EVERYTHING];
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

    #[test]
    fn a_file_is_incomplete_until_every_lost_byte_is_written_again() {
        let mut losses = Losses::default();
        losses.record(file(0), &Error::StoreFull, [Missing::Bytes(10..20), Missing::Bytes(20..30)]);
        for made in [0..12, 15..18, 25..u64::MAX, 18..25] {
            losses.repair(file(0), Missing::Bytes(made));
            assert_eq!(losses.check(file(0)), Err(Error::StoreFull));
        }
        losses.repair(file(0), Missing::Bytes(12..15));
        assert_eq!(losses.check(file(0)), Ok(()));
    }

    #[test]
    fn a_file_with_too_many_gaps_to_list_stays_incomplete_until_it_is_emptied() {
        let mut losses = Losses::default();
        let gaps = || (0..1000).map(|n| Missing::Bytes(2 * n..2 * n + 1));
        losses.record(file(0), &Error::Lost, gaps());
        losses.repair(file(0), Missing::Bytes(0..1990));
        assert_eq!(losses.check(file(0)), Err(Error::Lost));
        losses.repair(file(0), Missing::EVERYTHING);
        assert_eq!(losses.check(file(0)), Ok(()));
    }

    #[test]
    fn a_full_table_stops_the_buffering_and_one_that_overflows_fails_everything() {
        let mut losses = Losses::default();
        for number in 0..FILES_MAX {
            assert_eq!(losses.has_room(), number < FILES_BEFORE_WRITING_THROUGH);
            losses.record(file(number), &Error::Lost, [Missing::EVERYTHING]);
        }
        assert_eq!(losses.check(file(FILES_MAX)), Ok(()));
        losses.record(file(FILES_MAX), &Error::Lost, [Missing::EVERYTHING]);
        assert_eq!(losses.check(file(FILES_MAX)), Err(Error::Lost));
        assert!(losses.report_anywhere().is_err() && losses.report_anywhere().is_err());
    }
}
