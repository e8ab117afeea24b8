//! Each credential's share of a shard's links and of its thread.
//!
//! Links cost nothing to make, so it would not do to give each the same time. Credentials get equal
//! time, and each passes its own round its links. One that is alone gets all of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The most links that one credential may have to one shard.
const LINKS_MAX: usize = 16_384;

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

/// Takes each link's bytes and credential, and returns the links to close so that no credential has
/// more than `limit`. The largest go first.
pub fn over_the_limit<L: Ord>(mut links: Vec<(usize, u64, L)>, limit: usize) -> Vec<L> {
    if links.iter().map(|(bytes, ..)| bytes).sum::<usize>() <= limit {
        return Vec::new();
    }
    links.sort_unstable();
    let mut totals = BTreeMap::<u64, usize>::new();
    let is_over = |(bytes, credential, link)| {
        let total = totals.entry(credential).or_default();
        *total += bytes;
        (*total > limit).then_some(link)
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
        let links = vec![(6, 0, 'a'), (1, 0, 'b'), (5, 0, 'c'), (9, 1, 'd')];
        assert_eq!(over_the_limit(links, 10), ['a']);
    }
}
