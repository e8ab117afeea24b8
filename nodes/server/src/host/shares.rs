//! Each credential's share of a shard's thread.
//!
//! Links cost nothing to make, so it would not do to give each the same time. Credentials get equal
//! time, and each passes its own round its links. One that is alone gets all of it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::Tick;

/// How long one credential's links are read, or written, before the sockets of others are looked at.
const SLICE: Duration = Duration::from_micros(500);
/// For each so many links that wait for a visit, slices and turns last as long again. Their fixed costs then
/// count for less, and the delay is small beside that queue.
const LINKS_PER_STRETCH: usize = 64;
const STRETCH_MAX: usize = 4;
/// A slice while credentials compete, which they do for so long after two have been heard in a row.
const CONTESTED_SLICE: Duration = Duration::from_micros(25);
const CONTEST: Duration = Duration::from_millis(10);
/// How much time a credential can save up by being idle. It is enough for a few requests and their
/// answers, which therefore go before all of a flood.
const SAVINGS_MAX: Duration = Duration::from_micros(200);

/// What a link waits for.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Step {
    /// To be read, and to hand its messages to the shard.
    Visit,
    Flush,
    /// Room for a long message.
    Admit,
}

struct Share<T> {
    links: usize,
    /// For each kind of step, the links that wait for it, in order.
    queues: [VecDeque<T>; 3],
    /// How much of the thread's time it has had.
    used: Duration,
}

impl<T> Share<T> {
    fn wants(&self, step: Step) -> bool {
        !self.queues[step as usize].is_empty()
    }
}

pub struct Shares<T> {
    by_credential: BTreeMap<u64, Share<T>>,
    /// The most that any credential had used when it was chosen.
    floor: Duration,
    last_heard: u64,
    contested_until: Tick,
}

impl<T> Shares<T> {
    pub fn new() -> Shares<T> {
        Shares {
            by_credential: BTreeMap::new(),
            floor: Duration::ZERO,
            last_heard: 0,
            contested_until: Tick(0),
        }
    }

    pub fn link(&mut self, credential: u64) {
        let new = || Share { links: 0, queues: Default::default(), used: Duration::ZERO };
        self.by_credential.entry(credential).or_insert_with(new).links += 1;
    }

    pub fn unlink(&mut self, credential: u64) {
        let share = self.by_credential.get_mut(&credential).expect("it has a link");
        share.links -= 1;
        if share.links == 0 {
            self.by_credential.remove(&credential);
        }
    }

    pub fn hear(&mut self, credential: u64, now: Tick) {
        if std::mem::replace(&mut self.last_heard, credential) != credential {
            self.contested_until = now + CONTEST;
        }
    }

    pub fn slice(&self, now: Tick) -> Duration {
        if now < self.contested_until { CONTESTED_SLICE } else { SLICE * self.stretch(now) }
    }

    /// How many times their usual length slices and turns may have.
    pub fn stretch(&self, now: Tick) -> u32 {
        if now < self.contested_until {
            return 1;
        }
        let queues = self.by_credential.values().map(|it| it.queues[Step::Visit as usize].len());
        (1 + queues.sum::<usize>() / LINKS_PER_STRETCH).min(STRETCH_MAX) as u32
    }

    pub fn push(&mut self, credential: u64, step: Step, link: T) {
        let share = self.by_credential.get_mut(&credential).expect("it has a link");
        share.used = share.used.max(self.floor.saturating_sub(SAVINGS_MAX));
        share.queues[step as usize].push_back(link);
    }

    /// How many of the credential's links wait for this.
    pub fn count(&self, credential: u64, step: Step) -> usize {
        self.by_credential.get(&credential).map_or(0, |share| share.queues[step as usize].len())
    }

    /// The credential that has had least, of those that wait for this and that `may`. Links are not
    /// visited while their credential's answers wait to be flushed.
    pub fn next(&mut self, step: Step, may: impl Fn(u64) -> bool) -> Option<u64> {
        let is_due =
            |it: &Share<T>| it.wants(step) && !(step == Step::Visit && it.wants(Step::Flush));
        let due = self.by_credential.iter().filter(|(of, share)| is_due(share) && may(**of));
        let (credential, share) = due.min_by_key(|(_, share)| share.used)?;
        self.floor = self.floor.max(share.used);
        Some(*credential)
    }

    pub fn pop(&mut self, credential: u64, step: Step) -> Option<T> {
        self.by_credential.get_mut(&credential)?.queues[step as usize].pop_front()
    }

    pub fn charge(&mut self, credential: u64, time: Duration) {
        self.by_credential.entry(credential).and_modify(|share| share.used += time);
    }

    pub fn wants(&self, step: Step) -> bool {
        self.by_credential.values().any(|it| it.wants(step))
    }

    pub fn is_idle(&self) -> bool {
        !self.wants(Step::Visit) && !self.wants(Step::Flush)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credential_that_says_nothing_shortens_no_slice() {
        let (mut shares, now) = (Shares::<()>::new(), Tick(1));
        [0, 1].into_iter().for_each(|credential| shares.link(credential));
        shares.hear(0, now);
        assert_eq!(shares.slice(now), SLICE);
        shares.hear(1, now);
        assert_eq!([now, now + CONTEST].map(|it| shares.slice(it)), [CONTESTED_SLICE, SLICE]);
    }

    #[test]
    fn a_long_queue_stretches_slices_unless_credentials_compete() {
        let (mut shares, now) = (Shares::new(), Tick(1));
        shares.link(0);
        (0..1000).for_each(|_| shares.push(0, Step::Visit, ()));
        assert_eq!(shares.slice(now), SLICE * STRETCH_MAX as u32);
        shares.hear(1, now);
        assert_eq!((shares.slice(now), shares.stretch(now)), (CONTESTED_SLICE, 1));
    }

    #[test]
    fn credentials_get_equal_time_however_many_links_they_have_and_however_long_they_were_idle() {
        let (mut shares, mut used) = (Shares::new(), [0u64; 2]);
        let mut serve = |shares: &mut Shares<()>| {
            let credential = shares.next(Step::Visit, |_| true).unwrap();
            shares.pop(credential, Step::Visit).unwrap();
            let micros = [100, 10][credential as usize];
            used[credential as usize] += micros;
            shares.charge(credential, Duration::from_micros(micros));
            shares.push(credential, Step::Visit, ());
            used
        };
        shares.link(1);
        for _ in 0..16_384 {
            shares.link(0);
            shares.push(0, Step::Visit, ());
        }
        let [alone, _] = (0..1000).map(|_| serve(&mut shares)).fold([0; 2], |_, used| used);

        shares.push(1, Step::Visit, ());
        let [many, one] = (0..1100).map(|_| serve(&mut shares)).fold([0; 2], |_, used| used);
        assert!(
            (many - alone + SAVINGS_MAX.as_micros() as u64).abs_diff(one) <= 200,
            "{many} {one}"
        );
    }
}
