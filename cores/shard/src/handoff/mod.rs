//! Moving a subtree to another shard.
//!
//! 1. **Prepare.** The exporter offers, and the importer accepts if it is healthy. Nothing is
//!    frozen, and the move can simply be dropped.
//! 2. **Export.** In one step the exporter stops serving the region and logs that. This is the
//!    commit point: from here on the move only rolls forward, and it never waits for a client.
//! 3. **Import.** The exporter, or its successor, sends the bundle until the importer has logged it.

mod ownership;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::message::Request;
use baton_protocol::{Error, Id, MoveId, Outcome, ShardId, Tick, shorten_for_drift};

use self::ownership::Hints;
pub use self::ownership::{Ownership, Subtrees};
use crate::chores::Chore;
use crate::peer::Message;
use crate::readers::Roll;
use crate::requests::Admitted;
use crate::resignation::Resignation;
use crate::state::{Consignment, Edit, Stamp};
use crate::waiting::{Halt, Wait, Work};
use crate::{Event, Shard};

/// How many read leases an operator's move may wait for an importer that is not ready.
const MOVE_PATIENCE: u32 = 8;
/// Write-backs in flight while a move waits for them.
const PAGES_BEFORE_A_MOVE: usize = 64;

struct Offer {
    dir: Id,
    made: Tick,
    is_accepted: bool,
    /// What is left of this pass over the region's dirty homes. The heaviest is last.
    unwritten: Vec<Id>,
}

/// The part of an undelivered export that is not logged.
struct Delivery {
    /// The export record, and when it was made; `None` if a predecessor made it.
    exported: Option<(Stamp, Tick)>,
    /// With when it was taken.
    roll: Option<(Arc<Roll>, Tick)>,
    sent: u32,
    resend_at: Tick,
}

#[derive(Default)]
pub struct Handoff {
    pub peers: Vec<ShardId>,
    hints: Hints,
    announcements: u64,
    announce_at: Tick,
    offers: BTreeMap<ShardId, Offer>,
    deliveries: BTreeMap<ShardId, Delivery>,
    /// Subtrees that were accepted, and until when their early requests are parked.
    expected: BTreeMap<ShardId, (Id, Tick)>,
    /// Bundles to acknowledge once the log is durable this far.
    receipts: BTreeMap<ShardId, Stamp>,
}

impl Shard {
    /// Where to send a request for an id that is not ours, or `None` to wait for news.
    pub(crate) fn route(&self, id: Id) -> Option<(Id, ShardId)> {
        let outbox = self.state.outbox.iter().filter(|(_, (_, it))| it.region.contains(&id));
        let (subtree, shard) = match outbox.max_by_key(|(_, (number, _))| *number) {
            _ if self.expects(id) => None,
            Some((to, (_, it))) => Some((it.region.root, *to)),
            None => self.handoff.hints.guess(id),
        }?;
        // A hint that is older than our own map may cover ids that are ours.
        Some((subtree.max(self.state.ownership.boundary(id)), shard))
    }

    fn expects(&self, id: Id) -> bool {
        let mut expected = self.handoff.expected.values();
        expected.any(|(dir, until)| id.is_under(dir) && self.now.tick < *until)
    }

    /// As [`Shard::route`], but the news may never come: the owner may be cut off from us and not
    /// from the client, whose holds it is timing. So an old request tries each shard in turn.
    pub(crate) fn direct(&self, admitted: &Admitted) -> Option<(Id, ShardId)> {
        let Request { seq, age, ref op, .. } = admitted.request;
        let (id, waited) = (op.target(), self.now.tick - admitted.since);
        let is_old = age > 0 || waited > self.config.leases.read / 2;
        let is_known = || {
            let boundary = self.state.ownership.boundary(id);
            self.expects(id)
                || self.state.outbox.values().any(|(_, it)| it.region.contains(&id))
                || self.handoff.hints.guess(id).is_some_and(|(subtree, _)| subtree >= boundary)
        };
        if !is_old || is_known() {
            return self.route(id);
        }
        let others: Vec<_> =
            self.handoff.peers.iter().filter(|it| **it != self.config.id).collect();
        let turn = seq.0.wrapping_add(age.into()).checked_rem(others.len() as u64)?;
        Some((id.nursery(), *others[turn as usize]))
    }

    pub(crate) fn map(&self) -> Vec<(Id, ShardId)> {
        let mut map = self.handoff.hints.map.clone();
        map.extend(self.state.ownership.roots().into_iter().map(|root| (root, self.config.id)));
        map.into_iter().collect()
    }

    pub(crate) fn moves_in_flight(&self) -> usize {
        self.handoff.offers.len() + self.state.outbox.len()
    }

    /// An operator's request ends here only if we are its target: after the export it is redirected.
    pub(crate) fn move_for(&mut self, dir: Id, to: ShardId, asked: Tick) -> Result<Outcome, Halt> {
        if to == self.config.id {
            Ok(Outcome::Done)
        } else if !dir.is_subtree() {
            Err(Error::Invalid.into())
        } else if self.now.tick - asked > self.config.leases.read * MOVE_PATIENCE {
            Err(Error::MoveRefused.into())
        } else {
            self.offer(dir, to);
            Err(Wait::Move.into())
        }
    }

    pub(crate) fn offer(&mut self, dir: Id, to: ShardId) {
        if self.may_export(dir, to)
            && self.handoff.peers.contains(&to)
            && !self.handoff.offers.contains_key(&to)
            && self.handoff.offers.values().all(|offer| offer.dir != dir)
        {
            let offer =
                Offer { dir, made: self.now.tick, is_accepted: false, unwritten: Vec::new() };
            self.handoff.offers.insert(to, offer);
            self.io.tell(to, Message::Offer { dir });
        }
    }

    fn may_export(&self, dir: Id, to: ShardId) -> bool {
        self.is_serving()
            && self.now.tick >= self.grace_until
            && dir.is_subtree()
            && self.state.ownership.owns(dir)
            && to != self.config.id
            && !self.state.outbox.contains_key(&to)
    }

    pub(crate) fn hear(&mut self, from: ShardId, message: Message) {
        let (now, lease) = (self.now.tick, self.config.leases.read);
        match message {
            Message::Owns(subtrees) => self.hear_of_subtrees(from, subtrees),
            _ if !self.is_serving() => {}
            Message::Letter { to, letter, hops } => self.deliver(to, letter, hops),
            Message::Offer { dir } => {
                let has_room = self.resignation == Resignation::None
                    && self.state.own.dirty.bytes() < self.config.limits.dirty_bytes / 4 * 3;
                if has_room && now >= self.grace_until && self.log.stalled_for(now) < lease / 8 {
                    self.handoff.expected.insert(from, (dir, now + lease / 2));
                    self.io.tell(from, Message::Accept { dir });
                }
            }
            Message::Accept { dir } => {
                if let Some(offer) = self.handoff.offers.get_mut(&from).filter(|it| it.dir == dir) {
                    offer.is_accepted = true;
                    self.advance_offers();
                } else if !self.state.outbox.contains_key(&from) {
                    self.io.tell(from, Message::Withdraw { dir });
                }
            }
            Message::Withdraw { dir } => {
                self.handoff.expected.retain(|of, (expected, _)| (*of, *expected) != (from, dir));
                self.waiting.wake(Wait::Move);
            }
            Message::Bundle { number, consignment, roll } => {
                self.import(MoveId { exporter: from, number }, consignment, roll);
            }
            Message::Imported { number, owns } => {
                self.hear_of_subtrees(from, owns);
                self.delivered(from, number);
            }
        }
    }

    fn hear_of_subtrees(&mut self, from: ShardId, subtrees: Subtrees) {
        if self.handoff.hints.hear(from, subtrees) {
            self.waiting.wake(Wait::Move);
        }
    }

    fn subtrees(&mut self) -> Subtrees {
        self.handoff.announcements += 1;
        let version = (self.log.term, self.handoff.announcements);
        Subtrees { version, roots: self.state.ownership.roots() }
    }

    pub(crate) fn announce_soon(&mut self) {
        self.handoff.announce_at = Tick(0);
    }

    pub(crate) fn announce(&mut self) {
        if self.now.tick >= self.handoff.announce_at {
            self.handoff.announce_at = self.now.tick + self.config.leases.read / 2;
            let subtrees = self.subtrees();
            for peer in self.handoff.peers.iter().filter(|peer| **peer != self.config.id) {
                self.io.tell(*peer, Message::Owns(subtrees.clone()));
            }
        }
    }

    pub(crate) fn advance_offers(&mut self) {
        let lease = self.config.leases.read;
        for (to, mut offer) in std::mem::take(&mut self.handoff.offers) {
            let (dir, waited) = (offer.dir, self.now.tick - offer.made);
            if waited > lease / 2 || !self.may_export(dir, to) {
                self.io.report(Event::MoveDropped { dir, to });
                self.io.tell(to, Message::Withdraw { dir });
                continue;
            }
            let (region, dirty) = (self.state.ownership.region(dir), &self.state.own.dirty);
            // What is dirty travels in the bundle, and so sets the length of the pause.
            let is_light = dirty.bytes_in(&region) <= self.config.limits.dirty_bytes / 32;
            if offer.is_accepted && (is_light || waited > lease / 4) {
                self.export(dir, to);
                continue;
            }
            if !is_light && offer.unwritten.is_empty() {
                offer.unwritten = dirty.by_weight(&region);
            }
            if !offer.is_accepted {
                self.io.tell(to, Message::Offer { dir });
            }
            self.handoff.offers.insert(to, offer);
        }
        self.lighten_offers();
    }

    /// Keeps the store busy with the pages of what is about to move. Returns whether there are any.
    pub(crate) fn lighten_offers(&mut self) -> bool {
        let room = PAGES_BEFORE_A_MOVE.saturating_sub(self.write_back.in_flight());
        let mut offers = self.handoff.offers.values_mut();
        let Some(offer) = offers.find(|it| !it.unwritten.is_empty()) else { return false };
        let homes: Vec<_> = std::iter::from_fn(|| offer.unwritten.pop()).take(room).collect();
        self.waiting
            .ready
            .extend(homes.into_iter().map(|home| Work::Chore(Chore::WriteBack(home))));
        true
    }

    fn export(&mut self, dir: Id, to: ShardId) {
        let region = self.state.ownership.region(dir);
        self.io.cancel(|purpose| purpose.subject().is_some_and(|id| region.contains(&id)));
        self.cache.forget(&region);
        self.write_back.forget(&region);
        self.compaction.forget(&region);
        self.listings.forget_region(&region);
        self.log_edit(Edit::Export { to, region });
        let exported = Some((self.log.latest, self.now.tick));
        let delivery = Delivery { exported, roll: None, sent: 0, resend_at: Tick(0) };
        self.handoff.deliveries.insert(to, delivery);
        self.io.counters.exports += 1;
        // Whatever was waiting in the region goes on waiting at the importer.
        self.waiting.wake_all();
    }

    /// Sends the bundles and receipts that the log has caught up with, or that are due again.
    pub(crate) fn advance_deliveries(&mut self) {
        let (now, durable) = (self.now.tick, self.log.durable);
        for (&to, (number, consignment)) in &self.state.outbox {
            let delivery = self.handoff.deliveries.entry(to).or_insert(Delivery {
                exported: None,
                roll: None,
                sent: 0,
                // The region's readers died with the predecessor, so they must lapse first.
                resend_at: self.grace_until,
            });
            if now < delivery.resend_at || delivery.exported.is_some_and(|it| it.0 > durable) {
                continue;
            }
            let region = &consignment.region;
            if delivery.exported.is_some() && delivery.roll.is_none() {
                let id = MoveId { exporter: self.config.id, number: *number };
                let writers = consignment.cargo.holds.keys().map(|(_, session)| *session);
                let clocks = (now, self.served);
                let roll = self.readers.export((id, region, to), writers, clocks, &mut self.io);
                delivery.roll = Some((Arc::new(roll), now));
                self.io.report(Event::Exported { dir: region.root, to });
            }
            delivery.resend_at = now + self.config.leases.read / 16 * (1 << delivery.sent.min(3));
            delivery.sent += 1;
            let aged = |(roll, taken): &(Arc<Roll>, Tick)| (roll.clone(), now - *taken);
            let roll = delivery.roll.as_ref().map(aged);
            let (number, consignment) = (*number, consignment.clone());
            self.io.tell(to, Message::Bundle { number, consignment, roll });
        }
        let due = self.handoff.receipts.extract_if(.., |_, stamp| *stamp <= durable);
        for (exporter, _) in due.collect::<Vec<_>>() {
            let (number, owns) = (self.state.imported[&exporter], self.subtrees());
            self.io.tell(exporter, Message::Imported { number, owns });
        }
    }

    fn import(
        &mut self,
        id: MoveId,
        consignment: Arc<Consignment>,
        roll: Option<(Arc<Roll>, Duration)>,
    ) {
        let from = id.exporter;
        if self.state.imported.get(&from).is_none_or(|last| *last < id.number) {
            let region = consignment.region.clone();
            let mut consignment = consignment;
            if roll.is_none() {
                // Its clocks come from a replay, which knows of no renewal.
                let Consignment { served, cargo, .. } = Arc::make_mut(&mut consignment);
                cargo.clocks().for_each(|clock| *clock = *served);
            }
            self.log_edit(Edit::Import { id, consignment });
            if let Some((roll, age)) = roll {
                let roll = (Arc::unwrap_or_clone(roll), shorten_for_drift(age));
                let clocks = (self.now.tick, self.served);
                self.readers.adopt((id, &region), roll, clocks, &mut self.io);
            }
            self.handoff.expected.remove(&from);
            self.deliver_early_letters();
            self.io.counters.imports += 1;
            self.io.report(Event::Imported { dir: region.root, from });
            self.waiting.wake(Wait::Move);
            self.announce_soon();
        }
        self.handoff.receipts.insert(from, self.log.latest);
    }

    fn delivered(&mut self, to: ShardId, number: u64) {
        let Some((_, consignment)) = self.state.outbox.get(&to).filter(|it| it.0 == number) else {
            return;
        };
        let (dir, bytes) = (consignment.region.root, consignment.cargo.bytes() as u64);
        let exported = self.handoff.deliveries.remove(&to).and_then(|it| it.exported);
        let pause = self.now.tick - exported.map_or(self.started, |(_, at)| at);
        self.io.report(Event::Moved { dir, to, pause, bytes });
        self.log_edit(Edit::Delivered { to });
        self.waiting.wake(Wait::Move);
        self.announce_soon();
    }
}
