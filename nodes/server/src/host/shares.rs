//! Each credential's share of a shard's links, of their buffers and of its thread.
//!
//! Links cost nothing to make, so it would not do to give each the same time. Credentials get equal
//! time, and each passes its own round its links. One that is alone gets all of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most links that one credential may have to one shard.
const LINKS_MAX: usize = 16_384;
/// What one credential's links may hold for a moment. It is a full window of replies for each mount
/// of a large farm, since all of them may ask for the same listing at once.
const PASSING_BYTES_MAX: usize = 4 << 30;
/// What those of them may hold that have not been empty for a while.
const LINGERING_BYTES_MAX: usize = 256 << 20;
const LINGERING: Duration = Duration::from_secs(10);

struct Share<T> {
    links: usize,
    /// Its links that have something to say, in the order in which they became ready.
    ready: VecDeque<T>,
    /// How much of the thread's time it has had.
    used: Duration,
}

pub struct Shares<T> {
    by_credential: BTreeMap<u64, Share<T>>,
    /// What the last credential to be served had used. Nobody saves up time by being idle.
    floor: Duration,
}

impl<T> Shares<T> {
    pub fn new() -> Shares<T> {
        Shares { by_credential: BTreeMap::new(), floor: Duration::ZERO }
    }

    /// Returns false if the credential has too many links.
    pub fn link(&mut self, credential: u64) -> bool {
        let new = || Share { links: 0, ready: VecDeque::new(), used: Duration::ZERO };
        let share = self.by_credential.entry(credential).or_insert_with(new);
        let has_room = share.links < LINKS_MAX;
        share.links += usize::from(has_room);
        has_room
    }

    pub fn unlink(&mut self, credential: u64) {
        let share = self.by_credential.get_mut(&credential).expect("it has a link");
        share.links -= 1;
        if share.links == 0 {
            self.by_credential.remove(&credential);
        }
    }

    pub fn is_contested(&self) -> bool {
        self.by_credential.len() > 1
    }

    pub fn push(&mut self, credential: u64, ready: T) {
        if let Some(share) = self.by_credential.get_mut(&credential) {
            share.used = share.used.max(self.floor);
            share.ready.push_back(ready);
        }
    }

    /// The next link of the credential that has had least.
    pub fn pop(&mut self) -> Option<T> {
        let waiting = self.by_credential.values_mut().filter(|share| !share.ready.is_empty());
        let share = waiting.min_by_key(|share| share.used)?;
        self.floor = share.used;
        share.ready.pop_front()
    }

    pub fn charge(&mut self, credential: u64, time: Duration) {
        self.by_credential.entry(credential).and_modify(|share| share.used += time);
    }

    pub fn ready(&self) -> impl Iterator<Item = &T> {
        self.by_credential.values().flat_map(|share| &share.ready)
    }

    pub fn retain(&mut self, keeps: impl Fn(&T) -> bool) {
        self.by_credential.values_mut().for_each(|share| share.ready.retain(&keeps));
    }
}

/// What one link holds of messages that are on their way in or out.
pub struct Weight<L> {
    pub bytes: usize,
    /// For how long it has held some.
    pub age: Duration,
    pub credential: u64,
    pub link: L,
}

/// The links to close so that each credential is within its limits. The fullest go first.
pub fn overfull<L>(mut links: Vec<Weight<L>>) -> Vec<L> {
    links.retain(|link| link.bytes > 0);
    links.sort_unstable_by_key(|link| link.bytes);
    let mut totals = BTreeMap::<(u64, bool), usize>::new();
    let is_over = |Weight { bytes, age, credential, link }| {
        let lingers = age >= LINGERING;
        let total = totals.entry((credential, lingers)).or_default();
        *total += bytes;
        (*total > if lingers { LINGERING_BYTES_MAX } else { PASSING_BYTES_MAX }).then_some(link)
    };
    links.into_iter().filter_map(is_over).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn credentials_get_equal_time_however_many_links_they_have_and_however_long_they_were_idle() {
        let (mut shares, mut used) = (Shares::new(), [0u64; 2]);
        let mut serve = |shares: &mut Shares<u64>| {
            let credential = shares.pop().unwrap();
            let micros = [100, 10][credential as usize];
            used[credential as usize] += micros;
            shares.charge(credential, Duration::from_micros(micros));
            shares.push(credential, credential);
            used
        };
        assert!(shares.link(1));
        while shares.link(0) {
            shares.push(0, 0);
        }
        assert_eq!(shares.ready().count(), LINKS_MAX);
        let [alone, _] = (0..1000).map(|_| serve(&mut shares)).fold([0; 2], |_, used| used);

        shares.push(1, 1);
        let [many, one] = (0..1100).map(|_| serve(&mut shares)).fold([0; 2], |_, used| used);
        assert!((many - alone).abs_diff(one) <= 200, "{many} {one}");
    }

    #[test]
    fn only_the_largest_links_of_a_credential_that_is_over_its_limit_are_closed() {
        let weight = |megabytes: usize, age, credential, link| Weight {
            bytes: megabytes << 20,
            age,
            credential,
            link,
        };
        let mut links = Vec::from_iter((0..4000).map(|_| weight(1, Duration::ZERO, 0, "a wave")));
        links.push(weight(100, Duration::ZERO, 0, "beyond the wave"));
        links.push(weight(200, LINGERING, 0, "deaf"));
        links.push(weight(100, LINGERING, 0, "slow"));
        links.push(weight(200, LINGERING, 1, "another's"));
        assert_eq!(overfull(links), ["beyond the wave", "deaf"]);
    }
}
