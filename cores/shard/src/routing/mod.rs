//! Where to send what this shard does not own.
//!
//! Each shard tells the others what it owns, now and then and after every move. A wrong guess costs
//! only another redirect, so none of this is logged. A shard also tells them while the store refuses its
//! log, so that no call waits for it by way of another.

mod hints;

use std::collections::BTreeMap;

use baton_protocol::message::Request;
use baton_protocol::{Id, ShardId, Tick};

use self::hints::Hints;
use crate::context::Context;
use crate::io::StoreRefusal;
use crate::peer::{Message, Subtrees};
use crate::state::ServiceTime;
use crate::waiting::{Admitted, Wait};

#[derive(Default)]
pub struct Routing {
    /// All the shards that exist, this one included.
    peers: Vec<ShardId>,
    hints: Hints,
    /// The subtree that is on its way here from each shard, and until when its requests wait for it.
    arriving: BTreeMap<ShardId, (Id, Tick)>,
    announcements: u64,
    announce_at: Tick,
    /// The shards that have said that their logs are refused, and until when that is believed.
    refused: BTreeMap<ShardId, (StoreRefusal, Tick)>,
    announce_refusal_at: Tick,
}

impl Routing {
    pub fn peers(&self) -> &[ShardId] {
        &self.peers
    }

    pub fn set_peers(&mut self, peers: Vec<ShardId>) {
        if self.peers != peers {
            self.peers = peers;
            self.announce_soon();
        }
    }

    /// Says which subtree, if any, is on its way here from `exporter`, and until when to wait for it.
    pub fn set_arriving(&mut self, exporter: ShardId, subtree: Option<(Id, Tick)>) {
        match subtree {
            Some(subtree) => self.arriving.insert(exporter, subtree),
            None => self.arriving.remove(&exporter),
        };
    }

    /// Where to send a request for an id that is not ours, or `None` to wait for news.
    pub fn route(&self, cx: &Context, id: Id) -> Option<(Id, ShardId)> {
        let outbox = cx.state.outbox.iter().filter(|(_, (_, it))| it.region.contains(&id));
        let (subtree, shard) = match outbox.max_by_key(|(_, (number, _))| *number) {
            _ if self.expects(cx, id) => None,
            Some((to, (_, it))) => Some((it.region.root, *to)),
            None => self.hints.guess(id),
        }?;
        // A hint that is older than our own map may cover ids that are ours.
        Some((subtree.max(cx.state.ownership.boundary(id)), shard))
    }

    fn expects(&self, cx: &Context, id: Id) -> bool {
        self.expected_from(cx, id).is_some()
    }

    /// The shard that has offered a subtree with this id. It may go on serving that for a while.
    pub fn expected_from(&self, cx: &Context, id: Id) -> Option<ShardId> {
        let mut expected = self.arriving.iter();
        expected.find(|(_, (dir, until))| id.is_under(dir) && cx.now() < *until).map(|it| *it.0)
    }

    /// As [`Routing::route`], but the news may never come: the owner may be cut off from us and not
    /// from the client, whose holds it is timing. So an old request tries each shard in turn.
    pub fn direct(&self, cx: &Context, admitted: &Admitted) -> Option<(Id, ShardId)> {
        let Request { seq, age, ref op, .. } = admitted.request;
        let (id, waited) = (op.target(), cx.now() - admitted.since);
        let is_old = age > 0 || waited > cx.timing().routing_wait();
        let is_known = || {
            let boundary = cx.state.ownership.boundary(id);
            self.expects(cx, id)
                || cx.state.outbox.values().any(|(_, it)| it.region.contains(&id))
                || self.hints.guess(id).is_some_and(|(subtree, _)| subtree >= boundary)
        };
        if !is_old || is_known() {
            return self.route(cx, id);
        }
        let others: Vec<_> = self.peers.iter().filter(|it| **it != cx.config.id).collect();
        let turn = seq.0.wrapping_add(age.into()).checked_rem(others.len() as u64)?;
        Some((id.alloc_dir(), *others[turn as usize]))
    }

    /// The subtrees of all shards, as far as this one knows, for a client that has just linked.
    pub fn map(&self, cx: &Context) -> Vec<(Id, ShardId)> {
        let mut map = self.hints.map().clone();
        map.extend(cx.state.ownership.roots().into_iter().map(|root| (root, cx.config.id)));
        map.into_iter().collect()
    }

    /// Takes another shard's word on what it owns.
    pub fn hear(&mut self, cx: &mut Context, from: ShardId, subtrees: Subtrees) {
        if self.hints.hear(from, subtrees) {
            cx.waiting.wake(Wait::Move);
        }
    }

    /// This shard's word on what it owns, with a version above all that it has given before.
    pub fn subtrees(&mut self, cx: &Context) -> Subtrees {
        self.announcements += 1;
        let version = (cx.log.term, self.announcements);
        // If the store never takes an export, the region is still read here.
        let leaving = cx.unstored_exports().map(|it| it.region.root);
        Subtrees { version, roots: cx.state.ownership.roots().into_iter().chain(leaving).collect() }
    }

    pub fn announce_soon(&mut self) {
        self.announce_at = Tick(0);
    }

    /// Tells the other shards what this one owns, if that is due.
    pub fn announce(&mut self, cx: &mut Context) {
        if cx.now() >= self.announce_at {
            self.announce_at = cx.now() + cx.timing().announcement();
            let (subtrees, served_for) = (self.subtrees(cx), cx.served().since(ServiceTime::START));
            for peer in self.peers.iter().filter(|peer| **peer != cx.config.id) {
                cx.io.tell(*peer, Message::Owns { subtrees: subtrees.clone(), served_for });
            }
        }
    }

    /// Tells the other shards that the store refuses this one's log, if it does and that is due.
    pub fn announce_refusal(&mut self, cx: &mut Context) {
        let Some(cause) = cx.log_refusal().filter(|_| cx.now() >= self.announce_refusal_at) else {
            return;
        };
        self.announce_refusal_at = cx.now() + cx.timing().refusal_notice();
        for peer in self.peers.iter().filter(|peer| **peer != cx.config.id) {
            cx.io.tell(*peer, Message::LogRefused { is_full: cause == StoreRefusal::Full });
        }
    }

    pub fn hear_of_refusal(&mut self, cx: &Context, from: ShardId, is_full: bool) {
        let cause = if is_full { StoreRefusal::Full } else { StoreRefusal::Denied };
        self.refused.insert(from, (cause, cx.now() + 4 * cx.timing().refusal_notice()));
    }

    /// Whether that shard has lately said that the store refuses its log.
    pub fn is_refused(&self, cx: &Context, shard: ShardId) -> bool {
        self.refused.get(&shard).is_some_and(|(_, until)| cx.now() < *until)
    }

    /// Why no change can be made to `id`, if it belongs to another shard whose log is refused.
    pub fn refusal_of(&self, cx: &Context, id: Id) -> Option<StoreRefusal> {
        if cx.owns(id) || self.refused.values().all(|(_, until)| *until <= cx.now()) {
            return None;
        }
        let (cause, until) = self.refused.get(&self.route(cx, id)?.1)?;
        (cx.now() < *until).then_some(*cause)
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(!self.arriving.contains_key(&cx.config.id));
    }
}
