//! The one bound on a server's or a gateway's memory, and the limits that follow from it.
//!
//! The caches and the buffers for blocks come off first. Of the rest, a gateway gives all to its
//! connections, and a server gives two fifths to those and three fifths to its shards.
//!
//! These are each shard's limits with the default of 16 GiB. With less, the large ones shrink alike. A
//! server is sized for two shards of at most 3.7 GiB; if it comes to run more, they share that.
//!
//! - **The shard's time.** A session: as many messages in a round as each other session of its
//!   credential. A credential: as much as each other credential that wants any. Beyond that: requests
//!   wait.
//! - **Room in a log that is behind.** A session: sessions take turns. A credential: credentials take
//!   turns. Beyond that: changes wait.
//! - **Connections to the whole server. One for blocks counts twice, and all relays count
//!   as one credential.** A session: 1 link. A credential: about 20,000, and 25,000 with claims. All:
//!   about 29,000, or what the limit on open files leaves. Beyond that: as [`super::seats`] says.
//! - **Replies that no socket has taken.** A session: 128 KiB, and the replies of one turn. A
//!   credential: 512 MiB. All: 1 GiB. Beyond that: requests wait.
//! - **Messages on their way in.** A session: 4 MiB. A credential: 128 MiB. All: 256 MiB. Beyond that:
//!   long messages are not read.
//! - **Either of those, in links that have not been empty for 10 s.** All: a quarter. Beyond that: the
//!   fullest links of the credential with most are closed, and for a while its others get only 2 s.
//! - **Requests that wait.** A session: 384, and 8 MiB of large ones. A credential: 256 MiB, of which
//!   the last eighth is for reads. Large ones other than flushes are kept only below 8 MiB. All: 512
//!   MiB. Beyond that: clients send them again later.
//! - **Holds and locks.** A session: 131,072. A credential: 32,768 even if others have taken the rest.
//!   All: 524,288, besides those reserves. Beyond that: `ENFILE`. Locks may take half of each.
//! - **Read capabilities.** All: 4,194,304. Beyond that: the coldest are recalled. A quarter further
//!   on, only writers get more.
//! - **Directories and files in unfinished operations that span shards.** A credential: 32,768. All:
//!   twice that. Beyond that: clients send them again later.
//! - **Completion records, kept for up to an hour.** A session: 8,192. A credential: 2,097,152. All:
//!   twice that. Beyond that: each session has few changes under way at a time.
//! - **Unanswered changes that watermarks name, beyond 8 a session.** A session: 65,536. A credential:
//!   half of all. All: 4,194,304, divided by the number of shards. Beyond that: records are kept for
//!   longer, and then changes wait.
//! - **Sessions that have changed something in the last hour.** A credential: 262,144. All: twice that.
//!   Beyond that: a new session's changes wait.
//! - **Removed files that are not freed yet.** All: 2,097,152. Beyond that: removals wait.
//! - **Unused blocks that are not deleted yet.** All: 524,288. Beyond that: they are left to the daily
//!   sweep. From half of that, removed files are not freed.
//! - **Files about which sessions that watch every file have been asked, in a read lease.** A
//!   credential: 32,768. All: twice that. Beyond that: writers wait a read lease for them.
//! - **Reported problems.** All: 32 of each kind, shown only as warnings. Beyond that: gathered into
//!   one.
//! - **Lines in the server's own log.** All: 1,000 of each kind in a minute. Beyond that: left out.
//!
//! The records of an operation that spans shards count at each shard that keeps one. Moves can bring a
//! shard up to twice its limit of sessions and records, which takes no share from another credential.

use anyhow::ensure;
use baton_gateway::Limits as GatewayLimits;
use baton_shard::Limits;
use rustix::process::{Resource, getrlimit};

use super::seats::Seats;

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
/// Callers that wait to be greeted. Each has a socket and a task, so many take as much as one connection.
const LOBBY_MAX: usize = 16_384;
const CALLERS_PER_CONNECTION: usize = 64;
/// A server that stands in for another may get so many links from a large farm.
const FARM: usize = 8192;
/// The most descriptors that are kept from callers, for the store, the keepers and the other servers.
const OWN_FILES_MAX: usize = 2048;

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
            connections: connections_within(left / 5 * 2)?,
            cache_bytes: usize::try_from(cache)?,
            shard_bytes: usize::try_from(left / 5 * 3)?,
        })
    }

    pub fn for_gateway(all: u64, blocks: GatewayLimits) -> anyhow::Result<Memory> {
        let connections = connections_within(left_of(all, 0, blocks)?)?;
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
        GREETINGS_MAX.min(self.connections / 8).min(files_for_newcomers())
    }

    /// Callers must never take the descriptors without which the process would lose its store.
    pub(crate) fn seats(&self) -> Seats {
        let (seats, files) = (self.connections - self.greetings(), open_files_max());
        let own = OWN_FILES_MAX.min(files / 8 * 3);
        let sockets = files - own - self.greetings() - files_for_newcomers();
        if sockets < seats.min(FARM) {
            tracing::warn!(
                "the limit of {files} open files leaves room for {sockets} connections, and --memory for \
                 {seats}; raise the hard limit with `ulimit -n` or LimitNOFILE"
            );
        }
        Seats::new(seats, sockets)
    }
}

/// Each caller in the lobby takes a little of the memory too.
fn connections_within(bytes: u64) -> anyhow::Result<usize> {
    let connections = usize::try_from(bytes / CONNECTION_BYTES)?;
    Ok(connections - lobby_for(connections / 8) / CALLERS_PER_CONNECTION)
}

/// How many callers may wait for so many places among the greetings, if there are descriptors for them.
pub(crate) fn lobby_for(places: usize) -> usize {
    LOBBY_MAX.min(32 * places)
}

fn open_files_max() -> usize {
    getrlimit(Resource::Nofile).current.and_then(|it| it.try_into().ok()).unwrap_or(usize::MAX)
}

/// The greetings get so many descriptors at most, and the lobby at least. It also has those of free seats.
pub(crate) fn files_for_newcomers() -> usize {
    open_files_max() / 16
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
