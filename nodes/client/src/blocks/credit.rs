//! What the clients that share a cache may spend on guesses.

use std::time::Duration;

use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use super::{Block, SMALL_BLOCK};

/// The credit starts at its limit, which is this part of the cache.
const CACHE_SHARE: usize = 3;
/// In a smaller cache, guesses would push out what is being read.
const CACHE_MIN: usize = 16 << 20;
/// More would stand in the way of what a reader is waiting for.
pub(crate) const BYTES_IN_FLIGHT: u32 = 2 * SMALL_BLOCK;
/// Longer than a render node computes between its bursts of reads.
const CROWD_MEMORY: Duration = Duration::from_secs(300);

pub(crate) struct Credit {
    bytes: Mutex<usize>,
    limit: usize,
    pub in_flight: Semaphore,
    crowd_is_forgotten: Mutex<Tick>,
    /// The shortest wait for a layout so far.
    pub round_trip: Mutex<Option<Duration>>,
}

impl Credit {
    pub fn new(capacity: usize) -> Credit {
        let limit = if capacity < CACHE_MIN { 0 } else { capacity / CACHE_SHARE };
        Credit {
            bytes: Mutex::new(limit),
            limit,
            in_flight: Semaphore::new(BYTES_IN_FLIGHT as usize),
            crowd_is_forgotten: Mutex::default(),
            round_trip: Mutex::default(),
        }
    }

    /// It earns only what it has cost. With more, guesses that are mostly wrong would go on for ever.
    pub fn guess_was_used(&self, block: Block) {
        self.earn(block.len as usize);
    }

    /// What is earned while a crowd is remembered is kept, since one large copy can crowd a gateway again and again.
    pub fn hear_of_a_crowd(&self, now: Tick) {
        if std::mem::replace(&mut *self.crowd_is_forgotten.lock(), now + CROWD_MEMORY) <= now {
            *self.bytes.lock() = 0;
        }
    }

    pub fn remembers_a_crowd(&self, now: Tick) -> bool {
        now < *self.crowd_is_forgotten.lock()
    }

    pub fn earn(&self, more: usize) {
        let mut bytes = self.bytes.lock();
        *bytes = self.limit.min(*bytes + more);
    }

    pub fn spend(&self, cost: usize) -> Option<()> {
        let mut bytes = self.bytes.lock();
        *bytes = bytes.checked_sub(cost)?;
        Some(())
    }
}
