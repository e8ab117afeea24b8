//! What a shard is told of the writes that a mount may be buffering, so that their loss outlives the mount.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};

use crate::codec::at_most;
use crate::{Id, Machine, SessionId};

const RANGES_MAX: usize = 16;

/// Some bytes of a file, or more than those if they are too scattered for a few ranges.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ByteRanges(#[serde(deserialize_with = "at_most::<_, _, RANGES_MAX>")] Vec<Range<u64>>);

impl FromIterator<Range<u64>> for ByteRanges {
    fn from_iter<I: IntoIterator<Item = Range<u64>>>(ranges: I) -> ByteRanges {
        let set = RangeSet::from_iter(ranges.into_iter().filter(|it| !it.is_empty()));
        let mut ranges = Vec::from_iter(set.iter().take(RANGES_MAX).cloned());
        if let (Some(last), Some(very_last)) = (ranges.last_mut(), set.last()) {
            last.end = very_last.end;
        }
        ByteRanges(ranges)
    }
}

impl ByteRanges {
    pub fn iter(&self) -> impl Iterator<Item = Range<u64>> {
        self.0.iter().cloned()
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Range::is_empty)
    }

    pub fn covers(&self, bytes: &Range<u64>) -> bool {
        bytes.is_empty() || self.0.iter().any(|it| it.start <= bytes.start && bytes.end <= it.end)
    }

    pub fn with(&self, more: impl IntoIterator<Item = Range<u64>>) -> ByteRanges {
        self.iter().chain(more).collect()
    }

    /// Those that are also among the others.
    pub fn within(&self, others: impl IntoIterator<Item = Range<u64>>) -> ByteRanges {
        let shared = |other: Range<u64>| {
            self.iter().map(move |it| it.start.max(other.start)..it.end.min(other.end))
        };
        others.into_iter().flat_map(shared).collect()
    }

    pub fn below(&self, size: u64) -> ByteRanges {
        self.within(std::iter::once(0..size))
    }
}

/// Where a mount is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    pub machine: Machine,
    /// A digest of its mount namespace and its path there.
    pub place: u64,
}

/// Says which bytes of a file a mount may have accepted and not committed. See [`Op::Mark`](crate::Op::Mark).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Mark {
    pub origin: Origin,
    /// The [`Tick`](crate::Tick) of its machine at which it was first made.
    pub since: u64,
    /// Rises with each mark of a session. Never zero.
    pub version: u64,
    pub bytes: ByteRanges,
    /// Pages are lent to a mapping, which can store anywhere within the file.
    pub has_pages: bool,
}

impl Mark {
    /// Whether it says that nothing is unstored.
    pub fn is_blank(&self) -> bool {
        self.bytes.is_empty() && !self.has_pages
    }

    pub fn without_bytes(&self) -> Mark {
        Mark { bytes: ByteRanges::default(), ..*self }
    }

    pub fn blank(&self) -> Mark {
        Mark { bytes: ByteRanges::default(), has_pages: false, ..*self }
    }
}

/// One entry of the answer to [`Op::Marks`](crate::Op::Marks).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MarkReport {
    pub id: Id,
    pub session: SessionId,
    pub mark: Mark,
    /// Its hold has ended, so the file lacks those bytes. Otherwise they may yet be committed, or the mark is blank.
    pub is_lost: bool,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn ranges_that_are_too_many_are_joined_and_none_is_forgotten() {
        let scattered = || (0..100).rev().map(|it| 10 * it..10 * it + 1);
        let ranges = ByteRanges::from_iter(scattered());
        assert_eq!(ranges.iter().count(), RANGES_MAX);
        assert!(scattered().all(|it| ranges.covers(&it)) && !ranges.covers(&(1..2)));
        assert_eq!(
            ranges.within([0..11, 985..2000]),
            [0..1, 10..11, 985..991].into_iter().collect()
        );
        assert!(ranges.below(0).is_empty());
    }
}
