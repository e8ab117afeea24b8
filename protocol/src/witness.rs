//! The contract between a shard and its witnesses.
//!
//! A **witness** is another server that keeps a shard's newest edits in memory until the store has
//! them. Once both of its witnesses hold an edit, the shard may answer **early**, ahead of the store.
//! A successor **seals** one of them, and puts what that witness holds into its fence.
//!
//! A successor may be unable to reach witnesses that are well. So a witness that is left holding edits
//! also writes them to the store, as a [`Deposit`], where any successor finds them.
//!
//! Any of these messages may be lost, repeated or overtaken. Edits are never sent twice: whatever a
//! witness has missed soon reaches the store, and the witness then carries on from there.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Leases, ShardId};

/// The most bytes of edits that a shard has with its witnesses and not in the store.
pub const TAIL_BYTES_MAX: usize = 1 << 20;

/// A witness deposits a tail once this many of its ticks have each found the same oldest batch.
pub const TICKS_TO_DEPOSIT: u32 = 4;

/// How often a witness looks for tails that have been left with it.
pub fn witness_tick(leases: Leases) -> Duration {
    leases.read / 16
}

/// One start of one server. A server that has restarted has forgotten what it held, and so is
/// another witness.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct WitnessId {
    /// The server, known by its own shard.
    pub server: ShardId,
    pub incarnation: u64,
}

/// A place in a shard's log: after the edit numbered `lsn` of the start that has `term`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogMark {
    pub term: u64,
    pub lsn: u64,
}

/// The edits that follow the LSN `after`, up to and including `through`. A batch ends only where a
/// change is whole.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Batch {
    pub after: u64,
    pub through: u64,
    /// Only a shard can read them.
    pub edits: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ToWitness {
    pub shard: ShardId,
    /// The term whose edits are meant. A successor names its predecessor's.
    pub term: u64,
    pub order: Order,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Order {
    /// Keep these batches, and drop those up to `stored`, which the store has. Without batches it
    /// asks whether the witness is there. Answered by [`Testimony::Holding`].
    Hold { stored: u64, batches: Vec<Batch> },
    /// Acknowledge nothing more of this term. Answered by [`Testimony::Sealed`].
    Seal,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FromWitness {
    pub witness: WitnessId,
    pub term: u64,
    pub testimony: Testimony,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Testimony {
    /// Every edit up to `through` is with this witness or in the store.
    Holding { through: u64 },
    /// All that the witness holds of the term, in order. There may be gaps.
    Sealed { tail: Vec<Batch> },
}

/// A copy of a witness's tail in the store. A shard has one, which is only ever swapped for one that
/// reaches further. That loses nothing, since whatever the later one lacks is in the log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Deposit {
    /// Every edit of that term up to this one is in `tail` or in the log.
    pub reaches: LogMark,
    pub tail: Vec<Batch>,
}

impl Deposit {
    pub fn key(shard: ShardId) -> String {
        format!("tail/{shard}")
    }
}

/// The other servers, in the order in which `host` prefers them as witnesses. Each comes with its rack.
///
/// The racks take turns, from the one after the host's. Each begins with its server that has the
/// host's own place, which spreads the work evenly.
pub fn candidates<Rack: Ord>(mut servers: Vec<(Rack, ShardId)>, host: ShardId) -> Vec<ShardId> {
    servers.sort();
    let mut racks = Vec::from_iter(servers.chunk_by(|a, b| a.0 == b.0));
    let place = |rack: &[(Rack, ShardId)]| rack.iter().position(|it| it.1 == host);
    let own = racks.iter().enumerate().find_map(|(at, rack)| Some((at + 1, place(rack)?)));
    let (next_rack, place) = own.unwrap_or_default();
    racks.rotate_left(next_rack);
    let round = |round: usize| {
        let with_more = racks.iter().filter(move |rack| round < rack.len());
        with_more.map(move |rack| rack[(place + round) % rack.len()].1)
    };
    (0..servers.len()).flat_map(round).filter(|it| *it != host).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn witnesses_are_in_other_racks_and_every_server_is_one_equally_often() {
        for racks in [1, 2, 3, 4, 24] {
            let rack = |server: ShardId| server.0 / (24 / racks);
            let servers = Vec::from_iter((0..24).map(ShardId).map(|it| (rack(it), it)));
            let mut duties = [0; 24];
            for (own, host) in servers.clone() {
                let all = candidates(servers.clone(), host);
                assert_eq!(std::collections::BTreeSet::from_iter(&all).len(), 23);
                all[..2].iter().for_each(|it| duties[usize::from(it.0)] += 1);
                let spread = std::collections::BTreeSet::from([own, rack(all[0]), rack(all[1])]);
                assert_eq!(spread.len(), racks.min(3).into());
            }
            assert_eq!(duties, [2; 24]);
        }
    }
}
