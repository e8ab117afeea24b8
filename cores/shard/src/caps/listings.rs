//! Listings as they were last encoded, and how much each is wanted. A launch wave asks for the same ones a
//! thousand times.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::pack::Part;
use baton_protocol::{Id, Region, Tick};
use bytes::Bytes;
use rustc_hash::FxHashMap;

use crate::context::Context;
use crate::state::{Lsn, ids_in};

const LISTINGS_KEPT: Duration = Duration::from_secs(10);
const DEMAND_KEPT: Duration = Duration::from_secs(60);
const DEMANDS_MAX: usize = 1 << 15;
/// Data that nobody has asked for yet must not fill the link on which leases are renewed.
const GUESSED_BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const GUESSED_AHEAD: Duration = Duration::from_secs(1);
/// Twenty times what it takes to encode a byte. So the listings of a directory whose files keep changing take a
/// twentieth of the thread, unless somebody needs them.
const REST_PER_BYTE: Duration = Duration::from_nanos(300);
/// A shorter one costs little more than the request does.
const DEAR_BYTES: usize = 16 << 10;
/// What has been read of a directory that turns out to be too large.
const TOO_LARGE_BYTES: usize = 128 << 10;

pub(super) struct Encoded {
    pub bytes: Bytes,
    /// The serials of the files that were not quiet.
    pub left_out: Vec<u64>,
    pub seen: Lsn,
    pub subdirectories: Vec<Id>,
    pub has_names: bool,
    /// Set if it begins a pack.
    pub part: Option<Part>,
}

/// A guess can make a writer wait for a dead client that never wanted it. So the guesses of a directory are
/// held to a multiple of the clients that have asked for it.
#[derive(Default)]
pub(super) struct Demand {
    pub asked: u32,
    pub guessed: u32,
    /// The clients that were not given it. They are the sample that shows how many would have used it.
    passed: u32,
    touched: Tick,
}

impl Demand {
    /// At least one in eight of the sample has come back for it.
    pub fn is_popular(&self) -> bool {
        self.asked >= 4 && self.passed / 8 <= self.asked
    }

    pub fn allows_a_guess(&self) -> bool {
        self.guessed.saturating_sub(7).div_ceil(if self.is_popular() { 64 } else { 4 })
            <= self.asked
    }

    pub fn count(&mut self, is_guessed: bool) {
        let count = if is_guessed { &mut self.guessed } else { &mut self.passed };
        *count += 1;
        // The past fades, so that a directory that has gone out of use is soon guessed no more.
        if *count > 1 << 13 {
            [&mut self.asked, &mut self.guessed, &mut self.passed]
                .into_iter()
                .for_each(|it| *it /= 2);
        }
    }
}

#[derive(Default)]
pub struct Listings {
    /// `None` for a directory that is too large.
    by_dir: BTreeMap<Id, (Tick, Option<Encoded>)>,
    bytes: usize,
    /// Until when each long one is not worth encoding again, and whether a change has spoilt it.
    rests: FxHashMap<Id, (Tick, bool)>,
    demands: FxHashMap<Id, Demand>,
    /// When the guesses so far will have been sent, at the rate that they are allowed.
    guessed_until: Tick,
}

impl Listings {
    /// One that leaves nothing out is kept for as long as it is used.
    pub(super) fn get(&mut self, dir: Id, now: Tick) -> Option<Option<&Encoded>> {
        let (kept_since, encoded) = self.by_dir.get_mut(&dir)?;
        if encoded.as_ref().is_some_and(|it| it.left_out.is_empty()) {
            *kept_since = now;
        }
        Some(encoded.as_ref())
    }

    pub(super) fn keep(&mut self, dir: Id, encoded: Option<Encoded>, limit: usize, now: Tick) {
        self.forget(dir);
        if self.bytes > limit {
            (self.by_dir, self.bytes) = Default::default();
        }
        self.bytes += encoded.as_ref().map_or(0, |it| it.bytes.len());
        self.by_dir.insert(dir, (now, encoded));
    }

    /// For one that has just been kept, with the bytes that follow it in its pack.
    pub(super) fn charge_encoding(&mut self, dir: Id, packed: usize, now: Tick) {
        let bytes =
            packed + self.by_dir[&dir].1.as_ref().map_or(TOO_LARGE_BYTES, |it| it.bytes.len());
        if bytes >= DEAR_BYTES {
            self.rests.insert(dir, (now + REST_PER_BYTE * bytes as u32, false));
        }
    }

    /// Whether a change has spoilt a long listing soon after it was encoded, as among a job's open logs.
    pub(super) fn is_dear(&self, dir: Id, now: Tick) -> bool {
        self.rests.get(&dir).is_some_and(|&(until, is_spoilt)| is_spoilt && now < until)
    }

    /// Without `may_begin`, only of a directory that has been asked for or guessed lately.
    pub(super) fn demand(&mut self, dir: Id, may_begin: bool, now: Tick) -> Option<&mut Demand> {
        let demand = match may_begin && self.demands.len() < DEMANDS_MAX {
            true => self.demands.entry(dir).or_default(),
            false => self.demands.get_mut(&dir)?,
        };
        if may_begin {
            demand.touched = now;
        }
        Some(demand)
    }

    pub(super) fn has_bytes_for_guesses(&self, now: Tick) -> bool {
        self.guessed_until < now + GUESSED_AHEAD
    }

    pub(super) fn charge_guess(&mut self, bytes: usize, now: Tick) {
        let cost = Duration::from_secs_f64(bytes as f64 / GUESSED_BYTES_PER_SECOND);
        self.guessed_until = self.guessed_until.max(now) + cost;
    }

    /// Something in the directory has changed.
    pub fn spoil(&mut self, dir: Id) {
        self.rests.get_mut(&dir).into_iter().for_each(|(_, is_spoilt)| *is_spoilt = true);
        self.forget(dir);
    }

    pub fn forget(&mut self, dir: Id) {
        if let Some((_, Some(encoded))) = self.by_dir.remove(&dir) {
            self.bytes -= encoded.bytes.len();
        }
    }

    pub fn export(&mut self, region: &Region) {
        ids_in(&self.by_dir, region).into_iter().for_each(|dir| self.forget(dir));
    }

    pub fn check_invariants(&self, cx: &Context) {
        let encoded = self.by_dir.values().flat_map(|(_, it)| it);
        assert_eq!(self.bytes, encoded.map(|it| it.bytes.len()).sum::<usize>());
        assert!(self.by_dir.keys().all(|dir| cx.owns(*dir)));
    }

    pub fn forget_old(&mut self, now: Tick) {
        self.by_dir.retain(|_, (kept_since, _)| now - *kept_since < LISTINGS_KEPT);
        self.bytes = self.by_dir.values().flat_map(|(_, it)| it).map(|it| it.bytes.len()).sum();
        self.rests.retain(|_, (until, _)| now < *until);
        self.demands.retain(|_, it| now - it.touched < DEMAND_KEPT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns how many of 4,000 clients were given the directory, and how many had to ask.
    fn wave(one_user_in: u32) -> (u32, u32) {
        let mut demand = Demand::default();
        for _ in 0..4000 {
            let is_guessed = demand.allows_a_guess();
            demand.count(is_guessed);
            demand.asked += u32::from(!is_guessed && demand.passed % one_user_in == 0);
        }
        (demand.guessed, demand.asked)
    }

    #[test]
    fn only_a_directory_that_many_use_is_guessed_for_nearly_all() {
        assert_eq!(wave(5000), (8, 0));
        let (guessed, asked) = wave(50);
        assert!(guessed <= 8 + 4 * asked);
        assert!(wave(3).1 < 64);
    }
}
