//! The requests that are meant for one shard: which are queued, which are in the link's window, and
//! which the shard has parked. [`baton_protocol::flow`] has the rules.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::events::Author;
use baton_protocol::flow::{IN_FLIGHT_MAX, REQUEST_WINDOW_BYTES};
use baton_protocol::{Op, Seq};

/// Room in the window that only urgent requests may use. Other clients' reads wait for our flushes,
/// so our own waiting reads must never keep those from being sent.
const RESERVED: usize = 32;
/// Releases are urgent only while fewer than this many are in the window. Otherwise whatever followed
/// the closing of very many files would wait for all of them.
const URGENT_RELEASES: usize = 32;
/// The queue of what every open file asks for after an expiry: its attributes, and a hold to watch it by.
const CATCH_UPS: usize = 6;
/// A crowd of those gives way only while this many are in the window, or busy callers would starve it.
const CATCH_UPS_SENT: usize = 32;

/// What a request needs of the window.
#[derive(Clone, Copy)]
pub(crate) struct Size {
    is_urgent: bool,
    is_release: bool,
    is_renewal: bool,
    is_catch_up: bool,
    is_heavy: bool,
    bulk_bytes: usize,
}

impl Size {
    pub fn of(op: &Op, is_withdrawn: bool) -> Size {
        let is_release = matches!(op, Op::Release { .. });
        let is_renewal = matches!(op, Op::RenewHold { .. } | Op::RenewHolds { .. });
        let (is_urgent, is_heavy) = (op.is_urgent(), op.is_heavy() && !is_withdrawn);
        let is_catch_up = matches!(op, Op::GetAttr { .. } | Op::Acquire { write_to: None, .. });
        let bulk_bytes = op.bulk_bytes();
        Size { is_urgent, is_release, is_renewal, is_catch_up, is_heavy, bulk_bytes }
    }

    /// Each class has a queue of its own, so one that has no room holds up no other.
    fn class(self) -> usize {
        match (self.is_release, self.is_renewal) {
            (true, _) => 4,
            (_, true) => 5,
            _ if self.is_catch_up => CATCH_UPS,
            _ => 2 * usize::from(!self.is_urgent) + usize::from(self.bulk_bytes > 0),
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    /// With its place in the queue.
    Queued(Seq),
    Sent,
    Parked,
}

#[derive(Default)]
pub(crate) struct Lane {
    requests: BTreeMap<Seq, (Size, Stage)>,
    /// (place, request), by class.
    queues: [BTreeSet<(Seq, Seq)>; 7],
    sent: usize,
    sent_bytes: usize,
    sent_releases: usize,
    sent_catch_ups: usize,
    /// Whether the next of a crowd of catch-ups is taken from the back of their queue.
    is_newest_next: bool,
    /// How far the last `ToShard::Answered` on its link went.
    pub told_below: Seq,
    pub told_author: Author,
}

impl Lane {
    /// Has the request sent, or sent again. `newest` is the last number that was given out.
    pub fn enqueue(&mut self, seq: Seq, size: Size, newest: Seq) {
        let place = match self.requests.get(&seq) {
            Some((_, Stage::Queued(_))) => return,
            // A link loses nothing, so a copy could only pile up behind the original.
            Some((_, Stage::Sent)) if size.bulk_bytes > 0 || size.is_heavy => return,
            // It has had its turn, and goes behind those that have not.
            Some((_, Stage::Parked)) => Seq(newest.0 + 1),
            Some((_, Stage::Sent)) | None => seq,
        };
        self.set(seq, size, Stage::Queued(place));
    }

    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    /// Whether it is on the link, or at the shard, which has said nothing of it.
    pub fn is_sent(&self, seq: Seq) -> bool {
        matches!(self.requests.get(&seq), Some((_, Stage::Sent)))
    }

    /// The next request for which the window has room. It counts as sent.
    ///
    /// More catch-ups than fit in the window let all else go first. They leave from both ends of their
    /// queue in turn, since a caller is likely to be waiting for the newest.
    pub fn next_to_send(&mut self) -> Option<Seq> {
        let is_surplus = |size: Size| size.is_release && self.sent_releases >= URGENT_RELEASES;
        let is_urgent = |size: Size| size.is_urgent && !is_surplus(size);
        // The flushes of all that is buffered can take longer than a write lease.
        let goes_first = |size: Size| size.is_renewal && self.requests.len() > IN_FLIGHT_MAX;
        let has_room = |size: Size| {
            self.sent + if is_urgent(size) { 0 } else { RESERVED } < IN_FLIGHT_MAX
                && (size.bulk_bytes == 0 || self.sent_bytes < REQUEST_WINDOW_BYTES)
        };
        let are_crowded = self.queues[CATCH_UPS].len() > IN_FLIGHT_MAX;
        let gives_way = |size: Size| {
            is_surplus(size)
                || size.is_catch_up && are_crowded && self.sent_catch_ups >= CATCH_UPS_SENT
        };
        let heads = self.queues.iter().enumerate().filter_map(|(class, queue)| match class {
            CATCH_UPS if are_crowded && self.is_newest_next => queue.last(),
            _ => queue.first(),
        });
        let (seq, size) = heads
            .map(|&(place, seq)| (place, seq, self.requests[&seq].0))
            .filter(|(.., size)| has_room(*size))
            .min_by_key(|(place, seq, size)| {
                (!goes_first(*size), !is_urgent(*size), gives_way(*size), *place, *seq)
            })
            .map(|(_, seq, size)| (seq, size))?;
        self.is_newest_next ^= size.is_catch_up;
        self.set(seq, size, Stage::Sent);
        Some(seq)
    }

    /// Takes the request out of the window. Returns whether it was in it.
    pub fn park(&mut self, seq: Seq) -> bool {
        let Some(&(size, Stage::Sent)) = self.requests.get(&seq) else { return false };
        self.set(seq, size, Stage::Parked);
        true
    }

    /// The shard has forgotten whatever went by the old link.
    pub fn relinked(&mut self) {
        self.told_below = Seq(0);
        self.told_author = Author::default();
        let gone =
            self.requests.iter().filter(|(_, (_, stage))| !matches!(stage, Stage::Queued(_)));
        for (seq, size) in gone.map(|(seq, (size, _))| (*seq, *size)).collect::<Vec<_>>() {
            self.set(seq, size, Stage::Queued(seq));
        }
    }

    pub fn has_bulk_queued(&self) -> bool {
        let mut heads = self.queues.iter().filter_map(BTreeSet::first);
        heads.any(|(_, seq)| self.requests[seq].0.bulk_bytes > 0)
    }

    pub fn remove(&mut self, seq: Seq) {
        match self.requests.remove(&seq) {
            Some((size, Stage::Queued(place))) => {
                _ = self.queues[size.class()].remove(&(place, seq))
            }
            Some((size, Stage::Sent)) => {
                self.sent =
                    self.sent.checked_sub(1).expect("each request that has left is counted");
                self.sent_catch_ups -= usize::from(size.is_catch_up);
                self.sent_releases -= usize::from(size.is_release);
                self.sent_bytes -= size.bulk_bytes;
            }
            Some((_, Stage::Parked)) | None => {}
        }
    }

    fn set(&mut self, seq: Seq, size: Size, stage: Stage) {
        self.remove(seq);
        self.requests.insert(seq, (size, stage));
        match stage {
            Stage::Queued(place) => _ = self.queues[size.class()].insert((place, seq)),
            Stage::Sent => {
                self.sent += 1;
                self.sent_catch_ups += usize::from(size.is_catch_up);
                self.sent_releases += usize::from(size.is_release);
                self.sent_bytes += size.bulk_bytes;
            }
            Stage::Parked => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Id;

    use super::*;

    #[test]
    fn a_crowd_of_catch_ups_is_not_starved_by_calls_that_keep_the_window_full() {
        let (mut lane, id) = (Lane::default(), Id::ROOT);
        for seq in (0..2000).map(Seq) {
            let op = if seq.0 < 1000 { Op::GetAttr { id, whole: false } } else { Op::Sync { id } };
            lane.enqueue(seq, Size::of(&op, false), seq);
        }
        let sent = std::iter::from_fn(|| lane.next_to_send());
        assert_eq!(sent.filter(|seq| seq.0 < 1000).count(), CATCH_UPS_SENT);
    }
}
