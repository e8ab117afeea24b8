//! What this server hears of the others over the network.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{ShardId, Tick};

use crate::store_heartbeats::OUTAGE;
use crate::{Heartbeat, SILENCE};

/// The servers of a cluster that starts do not all start at once.
const FIRST_CONTACT: Duration = Duration::from_secs(3);
/// Two heartbeats are missing, and the third is due.
const MISSED: Duration = Duration::from_millis(300);
/// A majority that has lost touch with this server has taken its shards within this time.
const CONTESTED: Duration = Duration::from_secs(1);
/// A server that has twice in a row been lost within this time of its return is flapping, until it has
/// stayed for as long.
pub const PROBATION: Duration = Duration::from_secs(6);
/// A crowd fills a server's links, so that its word of that comes seldom.
const OVERLOAD_BELIEVED: Duration = Duration::from_secs(5);

pub struct Peers {
    me: ShardId,
    peers: BTreeMap<ShardId, Peer>,
    /// They count for no majority, and are lost for good.
    forgotten: BTreeSet<ShardId>,
}

#[derive(Default)]
struct Peer {
    /// Until then it is not held against it that it has never been in touch.
    expected_until: Tick,
    heard_until: Tick,
    /// It is heard, and says that it hears us.
    in_touch_until: Tick,
    /// When it last came in touch.
    returned: Tick,
    last_in_touch: Option<Tick>,
    /// How many of its stays before this one were short, on end.
    relapses: u32,
    /// Its port has refused us since it was last heard.
    has_refused: bool,
    overloaded_until: Tick,
    heartbeat: Heartbeat,
}

impl Peer {
    fn is_missed(&self, now: Tick) -> bool {
        self.heard_until - now <= SILENCE - MISSED
    }
}

impl Peers {
    pub fn new(me: ShardId) -> Peers {
        Peers { me, peers: BTreeMap::new(), forgotten: BTreeSet::new() }
    }

    pub fn add(&mut self, now: Tick, server: ShardId) {
        self.forgotten.remove(&server);
        if server != self.me {
            let expected = || Peer { expected_until: now + FIRST_CONTACT, ..Peer::default() };
            self.peers.entry(server).or_insert_with(expected);
        }
    }

    pub fn forget(&mut self, server: ShardId) {
        self.peers.remove(&server);
        self.forgotten.insert(server);
    }

    pub fn hear(&mut self, now: Tick, from: ShardId, heartbeat: Heartbeat) {
        let Some(peer) = self.peers.get_mut(&from) else { return };
        (peer.heard_until, peer.has_refused) = (now + SILENCE, false);
        if heartbeat.hears.contains(&self.me) {
            let is_restarted = peer.heartbeat.is_new && !peer.heartbeat.hears.contains(&self.me);
            if now >= peer.in_touch_until || is_restarted {
                let was_short = peer.last_in_touch.is_some_and(|it| it - peer.returned < PROBATION);
                peer.relapses = if was_short { peer.relapses.saturating_add(1) } else { 0 };
                peer.returned = now;
            }
            peer.last_in_touch = Some(now);
            (peer.in_touch_until, peer.expected_until) = (now + SILENCE, now);
        } else if !heartbeat.is_new {
            // It has waited out the silence already.
            peer.in_touch_until = peer.in_touch_until.min(now);
        }
        peer.heartbeat = heartbeat;
    }

    pub fn refused_by(&mut self, now: Tick, server: ShardId) {
        if let Some(peer) = self.peers.get_mut(&server) {
            (peer.heard_until, peer.in_touch_until, peer.has_refused) = (now, now, true);
        }
    }

    pub fn has_refused(&self, server: ShardId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.has_refused)
    }

    pub fn hear_of_overload(&mut self, now: Tick, server: ShardId) {
        if let Some(peer) = self.peers.get_mut(&server) {
            peer.overloaded_until = now + OVERLOAD_BELIEVED;
        }
    }

    /// Whether it has lately been overloaded, and its heartbeats still get through to anybody in this camp.
    pub fn is_struggling(&self, now: Tick, server: ShardId) -> bool {
        self.peers.get(&server).is_some_and(|peer| {
            let is_heard = now < peer.heard_until
                || self.allies(now).any(|(_, ally)| ally.hears.contains(&server));
            now < peer.overloaded_until && !peer.has_refused && is_heard
        })
    }

    pub fn heard(&self, now: Tick) -> BTreeSet<ShardId> {
        self.peers.iter().filter(|(_, peer)| now < peer.heard_until).map(|(&id, _)| id).collect()
    }

    pub fn missed(&self, now: Tick) -> BTreeSet<ShardId> {
        let is_missed = |peer: &Peer| now < peer.heard_until && peer.is_missed(now);
        self.peers.iter().filter(|(_, peer)| is_missed(peer)).map(|(&id, _)| id).collect()
    }

    /// Whether this server is losing touch with most of the cluster, or has only just lost it.
    pub fn is_slipping(&self, now: Tick) -> bool {
        let is_slipping = |peer: &&Peer| match now < peer.in_touch_until {
            true => peer.is_missed(now) || peer.heartbeat.misses.contains(&self.me),
            false => now < peer.in_touch_until + CONTESTED,
        };
        2 * self.peers.values().filter(is_slipping).count() > self.peers.len()
    }

    /// The servers that are in touch with this one, and their latest heartbeats.
    pub fn allies(&self, now: Tick) -> impl Iterator<Item = (ShardId, &Heartbeat)> {
        let in_touch = self.peers.iter().filter(move |(_, peer)| now < peer.in_touch_until);
        in_touch.map(|(&id, peer)| (id, &peer.heartbeat))
    }

    pub fn ally(&self, now: Tick, server: ShardId) -> Option<&Heartbeat> {
        self.peers.get(&server).filter(|peer| now < peer.in_touch_until).map(|peer| &peer.heartbeat)
    }

    /// This server has stalled, so it may have lost touch through no fault of the others.
    pub fn pardon(&mut self) {
        self.peers.values_mut().for_each(|peer| peer.relapses = 0);
    }

    pub fn is_flapping(&self, now: Tick, server: ShardId) -> bool {
        self.peers.get(&server).is_some_and(|it| it.relapses >= 2 && now - it.returned < PROBATION)
    }

    /// How many may have been running for a while: those that say so, and one for all that say nothing.
    pub fn elders(&self, now: Tick) -> u32 {
        let (heard, silent): (Vec<_>, Vec<_>) =
            self.peers.values().partition(|peer| now < peer.heard_until);
        heard.iter().filter(|it| !it.heartbeat.is_new).count() as u32
            + u32::from(!silent.is_empty())
    }

    /// Whether it was about to stop when it was last heard.
    pub fn was_leaving(&self, server: ShardId) -> bool {
        self.peers.get(&server).is_some_and(|peer| peer.heartbeat.is_leaving)
    }

    /// This server and its allies.
    pub fn camp(&self, now: Tick) -> BTreeSet<ShardId> {
        self.allies(now).map(|(id, _)| id).chain([self.me]).collect()
    }

    pub fn is_majority(&self, now: Tick) -> bool {
        2 * (self.allies(now).count() + 1) > self.peers.len() + 1
    }

    /// The same, without those with which a few heartbeats have been missed, in either direction.
    pub fn is_majority_prompt(&self, now: Tick) -> bool {
        let is_prompt = |(id, ally): &(ShardId, &Heartbeat)| {
            !self.peers[id].is_missed(now) && !ally.misses.contains(&self.me)
        };
        2 * (self.allies(now).filter(is_prompt).count() + 1) > self.peers.len() + 1
    }

    /// Whether an ally that has the store is in touch with most of the cluster.
    pub fn knows_of_a_majority(&self, now: Tick) -> bool {
        self.allies(now).any(|(_, ally)| {
            ally.store_outage < OUTAGE && 2 * ally.camp.len() > self.peers.len() + 1
        })
    }

    /// Whether any server has missed a few heartbeats, or says that it has missed ours.
    pub fn is_anyone_late(&self, now: Tick) -> bool {
        self.peers.values().any(|peer| peer.in_touch_until - now < SILENCE / 2)
    }

    /// Whether most servers have lost touch with it, or in a minority most of this camp. One broken
    /// cable deposes nobody. Nor does a minority that still hears one server of the other side.
    pub fn is_lost(&self, now: Tick, server: ShardId) -> bool {
        let Some(peer) = self.peers.get(&server) else { return self.forgotten.contains(&server) };
        if now < peer.in_touch_until.max(peer.expected_until) {
            return false;
        }
        let accusers = self.allies(now).filter(|(_, ally)| !ally.camp.contains(&server)).count();
        let others =
            if self.is_majority(now) { self.peers.len() } else { self.allies(now).count() };
        2 * (accusers + 1) > others + 1
    }

    /// Those that are not in touch, and of which only the store can tell. A minority asks it about those
    /// that its camp cannot vouch for. And an ally without the store cannot take the shards of those
    /// that it does vouch for, which may be without the store too.
    pub fn strangers(&self, now: Tick) -> Vec<ShardId> {
        let is_minority = !self.is_majority(now);
        let is_store_lost = self.allies(now).any(|(_, ally)| ally.store_outage >= OUTAGE);
        let is_stranger = |(id, peer): &(&ShardId, &Peer)| {
            let is_vouched_for = || now >= peer.expected_until && !self.is_lost(now, **id);
            now >= peer.in_touch_until && if is_vouched_for() { is_store_lost } else { is_minority }
        };
        self.peers.iter().filter(is_stranger).map(|(&id, _)| id).collect()
    }
}
