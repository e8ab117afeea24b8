//! The one bound on a server's or a gateway's memory, and the limits that follow from it.
//!
//! The caches and the buffers for blocks come off first. Of the rest, a gateway gives all to its
//! connections, and a server gives two fifths to those and three fifths to its shards.

use std::sync::Arc;

use anyhow::ensure;
use baton_gateway::Limits as GatewayLimits;
use baton_net::Error;
use baton_protocol::Holdings;
use baton_shard::Limits;
use parking_lot::Mutex;

/// For the program itself, its threads, and the small tables that have fixed bounds.
const FIXED_BYTES: u64 = 96 << 20;
/// The least that is worth sharing out.
const SHARED_BYTES_MIN: u64 = 128 << 20;
/// The most that one connection takes before anything else counts it: its TLS buffers, and a few
/// short messages each way. One that is idle takes far less.
const CONNECTION_BYTES: u64 = 160 << 10;
/// A server is sized to run its own shard, and to stand in for one other server.
const SHARDS_EXPECTED: usize = 2;
/// Connections that have yet to say what they want.
const GREETINGS_MAX: usize = 4096;
/// Whoever asks for a relay shows no credential, so all of them share this one.
pub const STRANGERS: u64 = u64::MAX;

#[derive(Clone, Copy, Debug)]
pub struct Memory {
    pub(crate) blocks: GatewayLimits,
    all: u64,
    connections: usize,
    /// The cache of pages for one shard.
    cache_bytes: usize,
    /// For all that the shards hold besides.
    shard_bytes: usize,
}

impl Memory {
    pub fn for_server(all: u64, cache: u64, blocks: GatewayLimits) -> anyhow::Result<Memory> {
        let left = left_of(all, SHARDS_EXPECTED as u64 * cache, blocks)?;
        Ok(Memory {
            blocks,
            all,
            connections: usize::try_from(left / 5 * 2 / CONNECTION_BYTES)?,
            cache_bytes: usize::try_from(cache)?,
            shard_bytes: usize::try_from(left / 5 * 3)?,
        })
    }

    pub fn for_gateway(all: u64, blocks: GatewayLimits) -> anyhow::Result<Memory> {
        let connections = usize::try_from(left_of(all, 0, blocks)? / CONNECTION_BYTES)?;
        Ok(Memory { blocks, all, connections, cache_bytes: 0, shard_bytes: 0 })
    }

    /// The limits of each shard, while the server runs so many.
    pub(crate) fn for_each_of(&self, shards: usize) -> Limits {
        let shards = shards.max(SHARDS_EXPECTED);
        let cache_bytes = self.cache_bytes * SHARDS_EXPECTED / shards;
        Limits { cache_bytes, ..Limits::within(self.shard_bytes / shards) }
    }

    /// A process that grows by this much in one step of one task may be about to be killed for it.
    pub(crate) fn runaway_bytes(&self) -> u64 {
        self.all / 4
    }

    pub(crate) fn greetings(&self) -> usize {
        GREETINGS_MAX.min(self.connections / 8)
    }

    pub(crate) fn seats(&self) -> Seats {
        Seats::new(self.connections - self.greetings())
    }
}

/// The store's client may have a copy of each block that is on its way.
fn left_of(all: u64, pages: u64, blocks: GatewayLimits) -> anyhow::Result<u64> {
    let taken = FIXED_BYTES + pages + blocks.cache + 2 * blocks.buffers;
    let least = (taken + SHARED_BYTES_MIN).div_ceil(1 << 20);
    ensure!(
        all >> 20 >= least,
        "with these caches and buffers, --memory must be {least}MiB or more"
    );
    Ok(all - taken)
}

/// The clients' connections that have been greeted and are kept.
#[derive(Clone)]
pub struct Seats {
    limit: usize,
    taken: Arc<Mutex<Holdings>>,
}

/// It is given back when this is dropped.
pub struct Seat {
    taken: Arc<Mutex<Holdings>>,
    credential: u64,
    width: usize,
}

impl Seats {
    pub fn new(limit: usize) -> Seats {
        Seats { limit, taken: Arc::default() }
    }

    pub fn take(&self, credential: u64) -> Result<Seat, Error> {
        self.take_some(credential, 1)
    }

    /// For a connection that its caller can do without. It gets none unless most seats are free.
    pub fn take_spare(&self, credential: u64) -> Option<Seat> {
        let are_plenty = self.taken.lock().total() < self.limit / 4;
        are_plenty.then(|| self.take(credential).ok())?
    }

    /// A link for blocks can also have a thousand calls that wait for buffers.
    pub fn take_for_blocks(&self, credential: u64) -> Result<Seat, Error> {
        self.take_some(credential, 2)
    }

    fn take_some(&self, credential: u64, width: usize) -> Result<Seat, Error> {
        let mut taken = self.taken.lock();
        if !taken.has_reserve(credential, self.limit) {
            let why = "its credential has all the connections that --memory allows";
            return Err(Error::Refused(why.into()));
        }
        taken.take(credential, width);
        Ok(Seat { taken: self.taken.clone(), credential, width })
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        self.taken.lock().give_back(self.credential, self.width);
    }
}
