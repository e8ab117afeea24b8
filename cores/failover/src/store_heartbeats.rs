//! What the store tells of this server and of those that it cannot hear.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use baton_protocol::{ShardId, Tick};

use crate::{Effect, NoAnswer, StoreHeartbeat};

const STORE_HEARTBEAT_EVERY: Duration = Duration::from_millis(300);
/// A server is without the store once it has written nothing for this long, while this one wrote
/// [`PROOF`] store heartbeats. Counting writes as well as time keeps a slow store from looking like
/// a cut.
pub const OUTAGE: Duration = Duration::from_secs(1);
const PROOF: usize = 3;
/// A store recovers for some before others, so after a stall of its own a server blames nobody
/// for as long again, up to this.
const LENIENCE_MAX: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct StoreHeartbeats {
    count: u64,
    due: Tick,
    writing: Option<Tick>,
    /// When the first write began that has not been followed by a success.
    trying_since: Option<Tick>,
    /// When the last few successful writes began.
    written: VecDeque<Tick>,
    lenient_until: Tick,
    watched: BTreeMap<ShardId, Observation>,
}

#[derive(Default)]
struct Observation {
    due: Tick,
    reading: Option<Tick>,
    /// What was last read, and when it was first seen.
    seen: Option<(Option<StoreHeartbeat>, Tick)>,
    /// It has changed while watched, so it tells of the present.
    beating: bool,
    /// It has not changed although it had every chance to.
    still: bool,
}

impl StoreHeartbeats {
    pub fn write(&mut self, now: Tick, nonce: u64, camp: &BTreeSet<ShardId>) -> Option<Effect> {
        if self.writing.is_some() || now < self.due {
            return None;
        }
        (self.writing, self.due, self.count) =
            (Some(now), now + STORE_HEARTBEAT_EVERY, self.count + 1);
        self.trying_since.get_or_insert(now);
        Some(Effect::WriteStoreHeartbeat(StoreHeartbeat {
            nonce,
            count: self.count,
            camp: camp.clone(),
        }))
    }

    pub fn written(&mut self, now: Tick, result: Result<(), NoAnswer>) {
        let (Some(began), Ok(())) = (self.writing.take(), result) else { return };
        let took = self.outage(now);
        self.trying_since = None;
        if took > OUTAGE / 2 {
            self.lenient_until = self.lenient_until.max(now + (OUTAGE + took).min(LENIENCE_MAX));
        }
        self.written.push_back(began);
        if self.written.len() > PROOF {
            self.written.pop_front();
        }
    }

    pub fn outage(&self, now: Tick) -> Duration {
        self.trying_since.map_or(Duration::ZERO, |since| now - since)
    }

    /// Whether the store has served this server well for all of that time.
    pub fn has_worked_for(&self, now: Tick, time: Duration) -> bool {
        self.written.len() == PROOF
            && now - self.written[0] <= time
            && now >= self.lenient_until
            && self.outage(now) < OUTAGE / 2
    }

    /// Keeps reading the store heartbeats of `servers`, and forgets all others.
    pub fn watch(&mut self, now: Tick, servers: &[ShardId], out: &mut Vec<Effect>) {
        self.watched.retain(|server, _| servers.contains(server));
        for &server in servers {
            let watch = self.watched.entry(server).or_default();
            if watch.reading.is_none() && now >= watch.due {
                (watch.reading, watch.due) = (Some(now), now + STORE_HEARTBEAT_EVERY / 2);
                out.push(Effect::ReadStoreHeartbeat(server));
            }
        }
    }

    pub fn read(
        &mut self,
        now: Tick,
        server: ShardId,
        store_heartbeat: Result<Option<StoreHeartbeat>, NoAnswer>,
    ) {
        let Some(watch) = self.watched.get_mut(&server) else { return };
        let (Some(began), Ok(store_heartbeat)) = (watch.reading.take(), store_heartbeat) else {
            return;
        };
        match &watch.seen {
            Some((seen, since)) if *seen == store_heartbeat => {
                let proven = self.written.len() == PROOF && self.written[0] >= *since;
                watch.still |= proven && began - *since >= OUTAGE && began >= self.lenient_until;
            }
            earlier => {
                watch.beating = earlier.is_some();
                (watch.seen, watch.still) = (Some((store_heartbeat, now)), false);
            }
        }
    }

    pub fn is_still(&self, server: ShardId) -> bool {
        self.watched.get(&server).is_some_and(|watch| watch.still)
    }

    /// Whether each watched server is either gone, or in a lesser camp. Of two camps of one size,
    /// the one with the lowest id that is not in both prevails. One that `was_leaving` takes no shard, and so
    /// counts as gone until it shows a sign of life.
    pub fn prevails(
        &self,
        camp: &BTreeSet<ShardId>,
        was_leaving: impl Fn(ShardId) -> bool,
    ) -> bool {
        let strength = |camp: &BTreeSet<ShardId>| (camp.len(), Reverse(camp.clone()));
        self.watched.iter().all(|(server, watch)| match &watch.seen {
            _ if watch.still => true,
            Some((Some(store_heartbeat), _)) if watch.beating => {
                strength(camp) > strength(&store_heartbeat.camp)
            }
            _ => was_leaving(*server),
        })
    }
}
