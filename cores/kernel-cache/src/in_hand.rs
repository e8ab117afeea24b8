//! The requests in hand that stand between a revocation and the pages that it must drop.
//!
//! A page that can be stored into is fetched only under a capability, so its fetch may be waiting
//! for the very revocation that wants to drop it, with the page locked. Such a page has no bytes
//! yet, and so no stores. The drop therefore goes **around** it, and makes the fetch start again.

use std::ops::Range;
use std::time::Duration;

/// How long a revocation lets a fetch go on reading. It doubles whenever that has not been enough,
/// so that a busy writer elsewhere cannot starve the fetch.
const FIRST_PATIENCE: Duration = Duration::from_millis(50);

/// Names a request, or a moment among the requests.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Turn(u64);

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Transit {
    /// Its pages are locked, and have no bytes yet.
    Fetch,
    WriteBack,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Asking,
    Reading,
    /// A revocation has gone around it.
    Void,
}

struct Request {
    name: Turn,
    transit: Transit,
    bytes: Range<u64>,
    /// When it last began to ask for the capability.
    asked: Turn,
    stage: Stage,
    patience: Duration,
}

/// Those of one file. They are bounded by the requests that the kernel may have under way.
#[derive(Default)]
pub struct InHand {
    requests: Vec<Request>,
    last: Turn,
}

impl InHand {
    /// A moment after all that has happened so far.
    pub fn now(&mut self) -> Turn {
        self.last.0 += 1;
        self.last
    }

    /// `bytes` are those of whole pages. A fetch goes on to ask for the capability.
    pub fn arrived(&mut self, transit: Transit, bytes: Range<u64>) -> Turn {
        let (name, stage, patience) = (self.now(), Stage::Asking, FIRST_PATIENCE);
        let request = Request { name, transit, bytes, asked: name, stage, patience };
        self.requests.push(request);
        name
    }

    pub fn answered(&mut self, name: Turn) {
        self.requests.retain(|it| it.name != name);
    }

    pub fn has(&self, transit: Transit) -> bool {
        self.requests.iter().any(|it| it.transit == transit)
    }

    /// The fetch has the capability, or has had it. Returns false if it must ask again.
    pub fn begin_reading(&mut self, name: Turn) -> bool {
        let now = self.now();
        let Some(fetch) = self.requests.iter_mut().find(|it| it.name == name) else { return true };
        match fetch.stage {
            Stage::Void => (fetch.stage, fetch.asked) = (Stage::Asking, now),
            _ => fetch.stage = Stage::Reading,
        }
        fetch.stage == Stage::Reading
    }

    /// Returns whether the kernel may have what the fetch has read. From then on drops wait for its
    /// pages. Otherwise it must ask again.
    pub fn end_reading(&mut self, name: Turn) -> bool {
        let Some(fetch) = self.requests.iter().find(|it| it.name == name) else { return true };
        let bytes = fetch.bytes.clone();
        let may_answer = self.begin_reading(name);
        if may_answer {
            // An earlier fetch of these pages has been given up by its caller, and locks nothing.
            self.requests.retain(|it| {
                let overlaps = it.bytes.start < bytes.end && bytes.start < it.bytes.end;
                !(it.transit == Transit::Fetch && it.name <= name && overlaps)
            });
        }
        may_answer
    }

    /// Whether a revocation that `began` then, and has `waited` so long, should let some fetch finish.
    pub fn is_worth_waiting(&self, began: Turn, waited: Duration) -> bool {
        self.requests
            .iter()
            .any(|it| it.asked < began && it.stage == Stage::Reading && waited < it.patience)
    }

    /// The fetches whose capability the revocation has taken must start again.
    pub fn void(&mut self, began: Turn) {
        for fetch in self.requests.iter_mut().filter(|it| it.asked < began) {
            if std::mem::replace(&mut fetch.stage, Stage::Void) == Stage::Reading {
                fetch.patience = fetch.patience.saturating_mul(2);
            }
        }
    }

    /// Our own mount has changed these bytes, so the fetches that may have read them must start again.
    pub fn overtake(&mut self, bytes: &Range<u64>) {
        let overlaps = |it: &Request| it.bytes.start < bytes.end && bytes.start < it.bytes.end;
        let reading =
            self.requests.iter_mut().filter(|it| it.stage == Stage::Reading && overlaps(it));
        reading.for_each(|fetch| fetch.stage = Stage::Void);
    }

    /// All of the file but the pages that fetches have locked.
    pub fn around_fetches(&self) -> Vec<Range<u64>> {
        let locked = self.requests.iter().filter(|it| it.transit == Transit::Fetch);
        let mut locked = Vec::from_iter(locked.map(|it| it.bytes.clone()));
        locked.sort_unstable_by_key(|bytes| bytes.start);
        let (mut free, mut from) = (Vec::new(), 0);
        for bytes in locked {
            free.extend((from < bytes.start).then_some(from..bytes.start));
            from = from.max(bytes.end);
        }
        free.push(from..u64::MAX);
        free
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_fetch_that_a_drop_has_gone_around_is_not_answered_with_what_it_has_read() {
        let mut in_hand = InHand::default();
        let fetch = in_hand.arrived(Transit::Fetch, 4096..8192);
        assert!(in_hand.begin_reading(fetch));
        let began = in_hand.now();
        let later = in_hand.arrived(Transit::Fetch, 0..4096);
        in_hand.void(began);
        assert_eq!(in_hand.around_fetches(), [const { 8192..u64::MAX }]);

        assert!(in_hand.begin_reading(later) && in_hand.end_reading(later));
        assert!(!in_hand.end_reading(fetch));
        assert_eq!(in_hand.around_fetches(), [0..4096, 8192..u64::MAX]);
        assert!(in_hand.begin_reading(fetch) && in_hand.end_reading(fetch));
    }

    #[test]
    fn a_fetch_that_its_own_mount_has_overtaken_reads_again() {
        let mut in_hand = InHand::default();
        let [ours, other] = [0, 4096].map(|at| in_hand.arrived(Transit::Fetch, at..at + 4096));
        assert!(in_hand.begin_reading(ours) && in_hand.begin_reading(other));
        in_hand.overtake(&(100..101));
        assert!(!in_hand.end_reading(ours) && in_hand.end_reading(other));
        assert!(in_hand.begin_reading(ours) && in_hand.end_reading(ours));
    }

    #[test]
    fn a_slow_fetch_is_given_longer_each_time() {
        let mut in_hand = InHand::default();
        let fetch = in_hand.arrived(Transit::Fetch, 0..4096);
        for is_long_enough in [false, false, true] {
            assert!(in_hand.begin_reading(fetch));
            let began = in_hand.now();
            assert_eq!(in_hand.is_worth_waiting(began, 3 * FIRST_PATIENCE), is_long_enough);
            in_hand.void(began);
            assert!(!in_hand.end_reading(fetch));
        }
    }

    #[test]
    fn a_fetch_whose_caller_has_died_does_not_shield_the_page_that_another_has_filled() {
        let mut in_hand = InHand::default();
        let [_, again] = [(); 2].map(|()| in_hand.arrived(Transit::Fetch, 0..4096));
        assert!(in_hand.begin_reading(again) && in_hand.end_reading(again));
        assert_eq!(in_hand.around_fetches(), [const { 0..u64::MAX }]);
    }
}
