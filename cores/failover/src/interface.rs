//! All that a driver, real or simulated, knows of a failover monitor.
//!
//! A server is known by the id of its own shard, so one type names both.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use baton_protocol::{ForeignTick, Leases, ShardId, Sighting};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug)]
pub struct Config {
    pub me: ShardId,
    /// Different for every start of the server.
    pub nonce: u64,
    pub leases: Leases,
}

/// Where a shard runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Host {
    /// Rises with every takeover. Zero for a shard that has never run.
    pub term: u64,
    pub server: ShardId,
}

/// How a shard is doing, from its own status.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Run {
    /// Zero until its claim is won.
    pub term: u64,
    pub serving: bool,
    pub stalled_for: Duration,
    /// The store says no to it.
    pub is_refused: bool,
    /// Other servers have shown that the store does for them what it does not do for this host.
    pub is_cut_off: bool,
    /// The store has all of its records before this one. Zero until its replay is over.
    pub position: u64,
}

impl Run {
    /// Whether it fails the shard's calls, because the store refuses to let it take the shard.
    pub(crate) fn is_claimant(&self) -> bool {
        self.term == 0 && self.is_refused
    }
}

/// What a server tells every other, ten times a second.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// By the clock that its shards go by.
    pub(crate) sent: ForeignTick,
    pub(crate) hears: BTreeSet<ShardId>,
    /// Those of them that have missed a few heartbeats.
    pub(crate) misses: BTreeSet<ShardId>,
    /// It has only just started or woken. So it means little if it has not heard somebody, and it may
    /// well be about to fail again.
    pub(crate) is_new: bool,
    /// Those that it hears and that hear it, and itself.
    pub(crate) camp: BTreeSet<ShardId>,
    /// For how long it has tried in vain to write its store heartbeat, or to have the keepers vouch.
    pub(crate) store_outage: Duration,
    pub(crate) runs: BTreeMap<ShardId, Run>,
    /// Shards whose hosts it asks to resign.
    pub(crate) wants: BTreeSet<ShardId>,
    /// Shards that it would take but for their damaged claims, and whose calls it fails meanwhile.
    pub(crate) stands_in_for: BTreeSet<ShardId>,
    pub(crate) is_leaving: bool,
    pub(crate) hosts: Vec<(ShardId, Host)>,
}

impl Heartbeat {
    pub fn runs(&self) -> &BTreeMap<ShardId, Run> {
        &self.runs
    }

    pub(crate) fn knows_of(&self, shard: ShardId, term: u64) -> bool {
        self.hosts.iter().all(|(it, host)| *it != shard || host.term >= term)
    }
}

/// What a server keeps rewriting in the store whenever anything seems amiss. While it changes, that
/// server is alive and can work, whether or not it can be heard.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoreHeartbeat {
    pub(crate) nonce: u64,
    pub(crate) count: u64,
    pub(crate) camp: BTreeSet<ShardId>,
}

impl StoreHeartbeat {
    pub fn key(server: ShardId) -> String {
        format!("pulse/{server}")
    }
}

/// The store failed, or did not answer in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NoAnswer;

#[derive(Clone, Debug)]
pub enum Input {
    /// Every server in the roster, this one too. Give it first, and again when it grows.
    Servers(Vec<ShardId>),
    /// This shard has no server of its own any more, until it is among the `Servers` again.
    Vacant(ShardId),
    Heartbeat {
        from: ShardId,
        heartbeat: Heartbeat,
    },
    /// Nothing listens at that server's address. Only hastens what silence would do.
    Refused(ShardId),
    /// As soon as a shard's term changes, and otherwise about ten times a second.
    Running {
        shard: ShardId,
        run: Run,
    },
    /// Whether too few keepers vouch to this server for it to start a shard. Only given if there are keepers.
    LacksKeepers(bool),
    /// The servers that get far less of their processors than most, from now on.
    Slow(BTreeSet<ShardId>),
    /// That server has just said that crowds wait at it.
    Overloaded(ShardId),
    /// This server is about to stop. It resigns its shards, and takes no more.
    Leave,
    /// A shard has stopped by itself. Not needed after an [`Effect::Stop`].
    Stopped {
        shard: ShardId,
        damaged: bool,
    },
    /// The term and host in the shard's claim, or `None` if it has none.
    Claim {
        shard: ShardId,
        claim: Result<Option<Host>, NoAnswer>,
    },
    /// The store has answered, but not with a claim.
    ClaimIsDamaged(ShardId),
    WholeStoreTried(Result<(), NoAnswer>),
    KeepersCalled(Result<(), NoAnswer>),
    StoreHeartbeatWritten(Result<(), NoAnswer>),
    StoreHeartbeatRead {
        server: ShardId,
        store_heartbeat: Result<Option<StoreHeartbeat>, NoAnswer>,
    },
}

/// Each effect on the store or the keepers must be answered exactly once, if only with [`NoAnswer`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Effect {
    /// To every other server. It may be lost.
    Broadcast(Heartbeat),
    /// Answered by [`Input::Claim`] or [`Input::ClaimIsDamaged`].
    ReadClaim(ShardId),
    /// Unconditionally, under this server's [`StoreHeartbeat::key`]. Answered by
    /// [`Input::StoreHeartbeatWritten`].
    WriteStoreHeartbeat(StoreHeartbeat),
    /// Answered by [`Input::StoreHeartbeatRead`].
    ReadStoreHeartbeat(ShardId),
    /// Have every part of the store answer this server. Answered by [`Input::WholeStoreTried`].
    TryWholeStore,
    /// Have most keepers answer this server. Answered by [`Input::KeepersCalled`].
    CallKeepers,
    /// Run the shard here, unless its claim has passed the term `succeeds`.
    Start { shard: ShardId, succeeds: u64, sighting: Option<Sighting>, reason: Reason },
    /// Tell the shard that another server may be about to take it. Repeated while that is so.
    Warn(ShardId),
    /// Have the shard resign, so that the next server takes it without a wait.
    Resign(ShardId),
    /// Another server has it: close its links and drop it.
    Stop(ShardId),
}

/// Why a server tries to take a shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reason {
    Own,
    Abandoned,
    HostSilent,
    HostWithoutStore,
    HostCrowded,
}

impl fmt::Display for Reason {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Reason::Own => "it is this server's own",
            Reason::Abandoned => "its host no longer runs it",
            Reason::HostSilent => "its host is dead, paused or cut off",
            Reason::HostWithoutStore => "its host cannot reach the store",
            Reason::HostCrowded => "its host fosters more than its share",
        })
    }
}
