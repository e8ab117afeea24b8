//! The few records that trimming keeps, so that an older claim can tell that it is one.
//!
//! A backup that is copied over its store puts the claim and the notes of the log's end back, and
//! leaves all newer objects where they are. Replay then ends where the later log has been trimmed, and
//! the records that would show this lie any distance ahead, in a store that may take hours to list.
//!
//! So trimming keeps the last records that it covers, and for each power of two, the last record whose
//! position is a multiple of that. From wherever replay ends, the next multiple of some power of two is
//! one of those. The larger powers stay for ever, so that replay need not look beyond the next.

use std::collections::BTreeSet;

use super::PIPELINE;

/// Replay reads so many consecutive records at once.
pub const READ_AHEAD: u64 = 64;
/// The powers of two stay for ever from this one on.
const LEAST_POWER: u64 = 1024;

/// The positions that stay when a log is trimmed up to `end`, apart from its fences.
pub fn kept_below(end: u64) -> BTreeSet<u64> {
    let last = end.saturating_sub(1);
    let round = (0..u64::BITS).flat_map(|bits| [last >> bits << bits, LEAST_POWER.max(1 << bits)]);
    // The last record knows only that those before its pipeline were there.
    let recent = end.saturating_sub(PIPELINE)..end;
    round.filter(|it| (READ_AHEAD..end).contains(it)).chain(recent).collect()
}

/// A log that has ever reached `position` has a record at one of these, however it was trimmed since.
/// A round position may be one that a fence has skipped, and then that fence is there.
pub fn ahead_of(position: u64) -> BTreeSet<u64> {
    let bits = 0..=position.max(LEAST_POWER).next_power_of_two().ilog2();
    let round = bits.map(|bits| position.next_multiple_of(1 << bits));
    round.flat_map(|it| it + 1 - PIPELINE..=it).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn from_any_earlier_position_a_kept_record_is_found() {
        let far = [1023, 1024, 1025, 2049, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, 0x1234_5678_9abc];
        for end in (READ_AHEAD..700).chain(far) {
            let kept = kept_below(end);
            assert!(kept.len() as u32 <= 2 * end.ilog2());
            for position in (READ_AHEAD..end.min(700)).chain(far).filter(|it| *it < end) {
                assert!(!ahead_of(position).is_disjoint(&kept), "from {position} to {end}");
            }
        }
    }

    #[test]
    fn a_later_trim_needs_nothing_that_an_earlier_one_has_deleted() {
        for (earlier, later) in (0..300).flat_map(|it| (it..300).map(move |later| (it, later))) {
            let kept = kept_below(earlier);
            assert!(kept_below(later).range(..earlier).all(|it| kept.contains(it)));
        }
    }
}
