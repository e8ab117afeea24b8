//! Moving a subtree to another shard.
//!
//! 1. **Prepare.** The exporter offers, and the importer accepts if it is healthy. Nothing is
//!    frozen, and the move can simply be dropped. What is dirty goes ahead in [`precopy`].
//! 2. **Export.** In one step the exporter stops serving the region and logs that. This is the
//!    commit point: from here on the move only rolls forward, and it never waits for a client.
//! 3. **Import.** The exporter, or its successor, sends the bundle until the importer has logged it.

mod precopy;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::message::Request;
use baton_protocol::{Error, Id, MoveId, Outcome, ShardId, Tick, shorten_for_drift};

use self::precopy::Series;
use crate::interface::Event;
use crate::peer::{ExportedCaps, Message, Subtrees};
use crate::resignation::Resignation;
use crate::routing::Hints;
use crate::shard::Shard;
use crate::state::{Edit, ExportedState, Lsn, PrecopyCursor, ServiceTime};
use crate::waiting::{Admitted, Halt, Wait};
use crate::writers::UnnotifiedWriters;

/// A bundle that counts on a precopy buffer is sent this often before it is sent whole.
const SHORT_BUNDLES: u32 = 2;
/// The dirty bytes that fit in one message between shards, with room for the rest of a bundle.
const BUNDLE_DIRTY_MAX: usize = 56 << 20;

struct Offer {
    dir: Id,
    made: Tick,
    is_accepted: bool,
    series: Option<Series>,
}

/// The part of an undelivered export that is not logged.
struct Delivery {
    /// The export record, and when it was made; `None` if a predecessor made it.
    exported: Option<(Lsn, Tick)>,
    /// With when it was taken.
    exported_caps: Option<(Arc<ExportedCaps>, Tick)>,
    /// The exported state, less what the importer has in its precopy buffer.
    short: Option<(PrecopyCursor, Arc<ExportedState>)>,
    sent: u32,
    resend_at: Tick,
}

impl Delivery {
    fn short(&self) -> Option<&(PrecopyCursor, Arc<ExportedState>)> {
        self.short.as_ref().filter(|_| self.sent <= SHORT_BUNDLES)
    }
}

#[derive(Default)]
pub struct Handoff {
    pub peers: Vec<ShardId>,
    hints: Hints,
    announcements: u64,
    announce_at: Tick,
    offers: BTreeMap<ShardId, Offer>,
    series_begun: u64,
    deliveries: BTreeMap<ShardId, Delivery>,
    /// Subtrees that were accepted, and until when their early requests are parked.
    expected: BTreeMap<ShardId, (Id, Tick)>,
    /// Bundles to acknowledge once the log is durable this far.
    receipts: BTreeMap<ShardId, Lsn>,
    /// The same for chunks.
    precopy_acks: BTreeMap<ShardId, (PrecopyCursor, Lsn)>,
    /// At most the imports of two read leases.
    pub unnotified: Vec<UnnotifiedWriters>,
}

impl Shard {
    /// Where to send a request for an id that is not ours, or `None` to wait for news.
    pub(crate) fn route(&self, id: Id) -> Option<(Id, ShardId)> {
        let outbox = self.cx.state.outbox.iter().filter(|(_, (_, it))| it.region.contains(&id));
        let (subtree, shard) = match outbox.max_by_key(|(_, (number, _))| *number) {
            _ if self.expects(id) => None,
            Some((to, (_, it))) => Some((it.region.root, *to)),
            None => self.handoff.hints.guess(id),
        }?;
        // A hint that is older than our own map may cover ids that are ours.
        Some((subtree.max(self.cx.state.ownership.boundary(id)), shard))
    }

    fn expects(&self, id: Id) -> bool {
        let mut expected = self.handoff.expected.values();
        expected.any(|(dir, until)| id.is_under(dir) && self.cx.now() < *until)
    }

    /// As [`Shard::route`], but the news may never come: the owner may be cut off from us and not
    /// from the client, whose holds it is timing. So an old request tries each shard in turn.
    pub(crate) fn direct(&self, admitted: &Admitted) -> Option<(Id, ShardId)> {
        let Request { seq, age, ref op, .. } = admitted.request;
        let (id, waited) = (op.target(), self.cx.now() - admitted.since);
        let is_old = age > 0 || waited > self.cx.timing().routing_wait();
        let is_known = || {
            let boundary = self.cx.state.ownership.boundary(id);
            self.expects(id)
                || self.cx.state.outbox.values().any(|(_, it)| it.region.contains(&id))
                || self.handoff.hints.guess(id).is_some_and(|(subtree, _)| subtree >= boundary)
        };
        if !is_old || is_known() {
            return self.route(id);
        }
        let others: Vec<_> =
            self.handoff.peers.iter().filter(|it| **it != self.cx.config.id).collect();
        let turn = seq.0.wrapping_add(age.into()).checked_rem(others.len() as u64)?;
        Some((id.alloc_dir(), *others[turn as usize]))
    }

    pub(crate) fn map(&self) -> Vec<(Id, ShardId)> {
        let mut map = self.handoff.hints.map.clone();
        map.extend(
            self.cx.state.ownership.roots().into_iter().map(|root| (root, self.cx.config.id)),
        );
        map.into_iter().collect()
    }

    pub(crate) fn moves_in_flight(&self) -> usize {
        self.handoff.offers.len() + self.cx.state.outbox.len()
    }

    /// An operator's request ends here only if we are its target: after the export it is redirected.
    pub(crate) fn move_for(&mut self, dir: Id, to: ShardId, asked: Tick) -> Result<Outcome, Halt> {
        if to == self.cx.config.id {
            Ok(Outcome::Done)
        } else if !dir.is_subtree() {
            Err(Error::Invalid.into())
        } else if self.cx.now() - asked > self.cx.timing().operator_move_wait() {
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
            let offer = Offer { dir, made: self.cx.now(), is_accepted: false, series: None };
            self.handoff.offers.insert(to, offer);
            self.cx.io.tell(to, Message::Offer { dir });
            // Starts any read that this needs while the offer is on its way.
            self.may_part_from_birthplace(dir);
        }
    }

    fn may_export(&self, dir: Id, to: ShardId) -> bool {
        self.cx.is_serving()
            && self.cx.now() >= self.cx.grace_until()
            && dir.is_subtree()
            && self.cx.owns(dir)
            && to != self.cx.config.id
            && !self.cx.state.outbox.contains_key(&to)
            && self.fits_in_a_bundle(dir)
    }

    /// Only keys that wait for damaged pages can take a region far past the limit of dirty bytes.
    fn fits_in_a_bundle(&self, dir: Id) -> bool {
        let bytes = || self.cx.state.own.dirty.bytes_in(&self.cx.state.ownership.region(dir));
        self.cache.damaged().stranded_bytes() == 0 || bytes() <= BUNDLE_DIRTY_MAX
    }

    pub(crate) fn hear(&mut self, from: ShardId, message: Message) {
        let (now, timing) = (self.cx.now(), self.cx.timing());
        match message {
            Message::Owns { subtrees, served_for } => {
                self.exporter_is_alive(from, served_for);
                self.hear_of_subtrees(from, subtrees);
            }
            Message::Goodbye(session) => self.readers.say_goodbye(session, &mut self.cx.io),
            _ if !self.cx.is_serving() => {}
            Message::Txn { to, txn_message, hops } => self.deliver(to, txn_message, hops),
            Message::Offer { dir } => {
                let precopy_buffers: usize =
                    self.cx.state.precopy_buffers.values().map(|it| it.dirty.bytes()).sum();
                let has_room = self.resignation == Resignation::None
                    && self.cx.writable_bytes() + precopy_buffers
                        < self.cx.config.limits.dirty_bytes / 4 * 3;
                if has_room
                    && now >= self.cx.grace_until()
                    && self.cx.log.stalled_for(now) < timing.healthy_append()
                {
                    self.handoff.expected.insert(from, (dir, now + timing.acceptance_life()));
                    self.cx.io.tell(from, Message::Accept { dir });
                }
            }
            Message::Accept { dir } => {
                if let Some(offer) = self.handoff.offers.get_mut(&from).filter(|it| it.dir == dir) {
                    offer.is_accepted = true;
                    self.advance_offers();
                } else if !self.cx.state.outbox.contains_key(&from) {
                    self.cx.io.tell(from, Message::Withdraw { dir });
                }
            }
            Message::Withdraw { dir } => {
                self.handoff.expected.retain(|of, (expected, _)| (*of, *expected) != (from, dir));
                self.cx.waiting.wake(Wait::Move);
            }
            Message::PrecopyChunk { dir, cursor, dirty } => self.precopy(from, dir, cursor, dirty),
            Message::PrecopyAck(cursor) => self.chunk_logged(from, cursor),
            Message::Bundle { number, exported, counts_on, exported_caps, age } => {
                let id = MoveId { exporter: from, number };
                self.import(id, (exported, counts_on), (exported_caps, age));
            }
            Message::Imported { number, owns } => {
                self.hear_of_subtrees(from, owns);
                self.delivered(from, number);
            }
        }
    }

    fn hear_of_subtrees(&mut self, from: ShardId, subtrees: Subtrees) {
        if self.handoff.hints.hear(from, subtrees) {
            self.cx.waiting.wake(Wait::Move);
        }
    }

    fn subtrees(&mut self) -> Subtrees {
        self.handoff.announcements += 1;
        let version = (self.cx.log.term, self.handoff.announcements);
        Subtrees { version, roots: self.cx.state.ownership.roots() }
    }

    pub(crate) fn announce_soon(&mut self) {
        self.handoff.announce_at = Tick(0);
    }

    pub(crate) fn announce(&mut self) {
        if self.cx.now() >= self.handoff.announce_at {
            self.handoff.announce_at = self.cx.now() + self.cx.timing().announcement();
            let (subtrees, served_for) =
                (self.subtrees(), self.cx.served().since(ServiceTime::START));
            for peer in self.handoff.peers.iter().filter(|peer| **peer != self.cx.config.id) {
                self.cx.io.tell(*peer, Message::Owns { subtrees: subtrees.clone(), served_for });
            }
        }
    }

    pub(crate) fn advance_offers(&mut self) {
        let timing = self.cx.timing();
        for to in self.handoff.offers.keys().copied().collect::<Vec<_>>() {
            let Offer { dir, made, is_accepted, .. } = self.handoff.offers[&to];
            let waited = self.cx.now() - made;
            if waited > timing.offer_life() || !self.may_export(dir, to) {
                self.handoff.offers.remove(&to);
                self.cx.io.report(Event::MoveDropped { dir, to });
                self.cx.io.tell(to, Message::Withdraw { dir });
            } else if !is_accepted {
                self.cx.io.tell(to, Message::Offer { dir });
            } else if self.may_part_from_birthplace(dir)
                && (waited > timing.precopy_limit()
                    || self.precopy_next_chunk(to, &self.cx.state.ownership.region(dir)))
            {
                let series = self.handoff.offers.remove(&to).and_then(|offer| offer.series);
                self.export(dir, to, series);
            }
        }
    }

    fn export(&mut self, dir: Id, to: ShardId, series: Option<Series>) {
        let region = self.cx.state.ownership.region(dir);
        self.end_series_that_overlap(dir);
        self.cx.io.cancel(|purpose| purpose.subject().is_some_and(|id| region.contains(&id)));
        self.cache.forget(&region);
        self.write_back.forget(&region);
        self.compaction.forget(&region);
        self.listings.forget_region(&region);
        self.cx.log(Edit::Export { to, region });
        let exported = Some((self.cx.log.latest, self.cx.now()));
        let (_, whole) = &self.cx.state.outbox[&to];
        let short = series.and_then(|series| series.shorten(whole));
        let delivery =
            Delivery { exported, exported_caps: None, short, sent: 0, resend_at: Tick(0) };
        self.handoff.deliveries.insert(to, delivery);
        self.cx.io.counters.exports += 1;
        // Whatever was waiting in the region goes on waiting at the importer.
        self.cx.waiting.wake_all();
    }

    /// Sends the bundles and receipts that the log has caught up with, or that are due again.
    pub(crate) fn advance_deliveries(&mut self) {
        let (now, durable) = (self.cx.now(), self.cx.log.durable);
        for (&to, (number, exported)) in &self.cx.state.outbox {
            let delivery = self.handoff.deliveries.entry(to).or_insert(Delivery {
                exported: None,
                exported_caps: None,
                short: None,
                sent: 0,
                // The region's readers died with the predecessor, so they must lapse first.
                resend_at: self.cx.grace_until(),
            });
            if now < delivery.resend_at || delivery.exported.is_some_and(|it| it.0 > durable) {
                continue;
            }
            let region = &exported.region;
            if delivery.exported.is_some() && delivery.exported_caps.is_none() {
                let id = MoveId { exporter: self.cx.config.id, number: *number };
                let writers = exported.subtree.holds.keys().map(|(_, session)| *session);
                let clocks = (now, self.cx.served());
                let exported_caps =
                    self.readers.export((id, region, to), writers, clocks, &mut self.cx.io);
                delivery.exported_caps = Some((Arc::new(exported_caps), now));
                self.cx.io.report(Event::Exported { dir: region.root, to });
            }
            delivery.resend_at =
                now + self.cx.timing().bundle_resend() * (1 << delivery.sent.min(3));
            delivery.sent += 1;
            let (exported_caps, age) = match &delivery.exported_caps {
                Some((exported_caps, taken)) => (Some(exported_caps.clone()), now - *taken),
                None => (None, self.cx.served().since(ServiceTime::START)),
            };
            let (counts_on, exported) = match delivery.short() {
                Some((cursor, short)) => (Some(*cursor), short),
                None => (None, exported),
            };
            let (number, exported) = (*number, exported.clone());
            self.cx
                .io
                .tell(to, Message::Bundle { number, exported, counts_on, exported_caps, age });
        }
        self.acknowledge_chunks();
        let due = self.handoff.receipts.extract_if(.., |_, lsn| *lsn <= durable);
        for (exporter, _) in due.collect::<Vec<_>>() {
            let (number, owns) = (self.cx.state.imported[&exporter], self.subtrees());
            self.cx.io.tell(exporter, Message::Imported { number, owns });
        }
    }

    fn import(
        &mut self,
        id: MoveId,
        (exported, counts_on): (Arc<ExportedState>, Option<PrecopyCursor>),
        (exported_caps, age): (Option<Arc<ExportedCaps>>, Duration),
    ) {
        let from = id.exporter;
        if self.cx.state.imported.get(&from).is_none_or(|last| *last < id.number) {
            let precopy = self.cx.state.precopy_buffers.get(&from);
            if counts_on.is_some_and(|cursor| precopy.is_none_or(|it| !it.cursor.includes(cursor)))
            {
                return;
            }
            let region = exported.region.clone();
            let mut exported = exported;
            if exported_caps.is_none() {
                // Its clocks come from a replay, which knows of no renewal.
                let ExportedState { served, subtree, .. } = Arc::make_mut(&mut exported);
                subtree.clocks().for_each(|clock| *clock = *served);
                // But a writer with something buffered has been sent here all the while that both
                // shards served, so readers need not give it a whole lease more to turn up.
                let waited = age
                    .min(self.cx.served().since(ServiceTime::START))
                    .min(self.cx.timing().writer_silence());
                let heard = served.earlier_by(waited);
                subtree.holds.values_mut().for_each(|hold| hold.heard = heard);
            }
            self.cx.log(Edit::Import { id, exported, with_precopy: counts_on.is_some() });
            if let Some(exported_caps) = exported_caps {
                let exported_caps = (Arc::unwrap_or_clone(exported_caps), shorten_for_drift(age));
                let clocks = (self.cx.now(), self.cx.served());
                self.readers.adopt((id, &region), exported_caps, clocks, &mut self.cx.io);
                self.expect_unnotified(from, &region);
            }
            self.handoff.expected.remove(&from);
            self.deliver_early_txn_messages();
            self.cx.io.counters.imports += 1;
            self.cx.io.report(Event::Imported { dir: region.root, from });
            self.cx.waiting.wake(Wait::Move);
            self.announce_soon();
        }
        self.handoff.receipts.insert(from, self.cx.log.latest);
    }

    fn delivered(&mut self, to: ShardId, number: u64) {
        let Some((_, exported)) = self.cx.state.outbox.get(&to).filter(|it| it.0 == number) else {
            return;
        };
        self.evictions.departed(&exported.subtree, self.cx.now());
        let delivery = self.handoff.deliveries.remove(&to);
        let bundled = delivery.as_ref().and_then(Delivery::short).map_or(exported, |it| &it.1);
        let (dir, bytes) = (bundled.region.root, bundled.subtree.bytes() as u64);
        let exported = delivery.and_then(|it| it.exported);
        let pause = self.cx.now() - exported.map_or(self.cx.started(), |(_, at)| at);
        self.cx.io.report(Event::Moved { dir, to, pause, bytes });
        self.cx.log(Edit::Delivered { to });
        self.cx.waiting.wake(Wait::Move);
        self.announce_soon();
    }
}
