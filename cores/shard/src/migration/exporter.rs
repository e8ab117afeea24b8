//! The side of a move that gives the subtree away. It has one state for each shard that it is moving
//! something to.
//!
//! ```text
//! Thinning ◄─► Offered ──► Accepted ──► Committed ──► Delivering ──► (none, once the importer has logged it)
//!    └────────────┴───────────┴─► (none, if the move is dropped)
//!                                       after a takeover: Inherited ──► (none)
//! ```

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, MoveId, Region, ShardId, Tick};

use super::precopy::{Series, rest_bytes};
use crate::commit::Clients;
use crate::context::Context;
use crate::interface::Event;
use crate::peer::{Bundle, ExportedCaps, Message};
use crate::routing::Routing;
use crate::state::{Edit, ExportedState, Lsn, PrecopyCursor, ServiceTime};
use crate::storage::{Cache, is_hurried, may_part_from_birthplace};
use crate::waiting::Wait;
use crate::writers::Evictions;

/// The dirty bytes that fit in one message between shards, with room for the rest of a bundle.
const BUNDLE_DIRTY_MAX: usize = 56 << 20;

/// The same for sessions, holds and the rest of what is logged. Only capabilities come on top, and a
/// message between shards has room for all that a shard can have of those.
const BUNDLE_REST_MAX: usize = 192 << 20;

enum Export {
    /// The region's idle capability tables are being recalled, from this home on. Then it is offered anew.
    Thinning(Offer, Id),
    /// The importer has not answered yet.
    Offered(Offer),
    /// The shard still serves the subtree, and sends its dirty keys ahead if there are many.
    Accepted(Offer, Option<Series>),
    /// The export is logged, and not yet durable.
    Committed(Commit),
    /// The bundle is being sent, with the capabilities as they were taken at that time.
    Delivering(Commit, (Arc<ExportedCaps>, Tick), Resend),
    /// A predecessor committed the move, and the region's capabilities died with it.
    Inherited(Resend),
}

#[derive(Clone, Copy)]
struct Offer {
    dir: Id,
    made: Tick,
    /// When it was last thinned, or the importer last logged a chunk, or else the same.
    advanced: Tick,
    /// Its capability tables have been counted, and thinned if there were too many.
    is_weighed: bool,
}

impl Offer {
    fn new(dir: Id, now: Tick) -> Offer {
        Offer { dir, made: now, advanced: now, is_weighed: false }
    }
}

#[derive(Clone)]
struct Commit {
    lsn: Lsn,
    at: Tick,
    /// The exported state, less what the importer has in its precopy buffer.
    short: Option<(PrecopyCursor, Arc<ExportedState>)>,
}

#[derive(Default)]
struct Resend {
    sent: u32,
    due: Tick,
}

impl Export {
    /// The move's offer, as long as the move can still be dropped.
    fn offer(&self) -> Option<Offer> {
        match *self {
            Export::Thinning(offer, _) | Export::Offered(offer) | Export::Accepted(offer, _) => {
                Some(offer)
            }
            Export::Committed(_) | Export::Delivering(..) | Export::Inherited(_) => None,
        }
    }

    /// What the bundle carries in place of the whole state, if it still counts on a precopy buffer.
    fn short(&self) -> Option<&(PrecopyCursor, Arc<ExportedState>)> {
        match self {
            Export::Delivering(commit, ..) => commit.short.as_ref(),
            _ => None,
        }
    }
}

#[derive(Default)]
pub struct Exporter {
    /// By importer.
    moves: BTreeMap<ShardId, Export>,
    series_begun: u64,
}

impl Exporter {
    pub fn in_flight(&self, cx: &Context) -> usize {
        self.moves.values().filter_map(Export::offer).count() + cx.state.outbox.len()
    }

    /// The shards that have an offer which is neither committed nor dropped.
    pub fn offered_to(&self) -> Vec<ShardId> {
        self.moves.iter().filter_map(|(to, export)| export.offer().map(|_| *to)).collect()
    }

    /// Whether the dirty keys of `home` are being sent ahead, and so must not be written back.
    pub fn is_precopying(&self, home: Id) -> bool {
        let covers = |it: &Export| matches!(it, Export::Accepted(offer, Some(_)) if home.is_under(&offer.dir));
        self.moves.values().any(covers) && !is_off(Defence::WhatIsSentAheadStaysDirty)
    }

    /// Begins to move `dir` to another shard, unless that cannot be done now.
    pub fn offer(
        &mut self,
        cx: &mut Context,
        cache: &mut Cache,
        routing: &Routing,
        dir: Id,
        to: ShardId,
    ) {
        if may_export(cx, cache, dir, to)
            && routing.peers().contains(&to)
            && !self.moves.contains_key(&to)
            && self.moves.values().filter_map(Export::offer).all(|offer| offer.dir != dir)
        {
            self.moves.insert(to, Export::Offered(Offer::new(dir, cx.now())));
            tell_offer(cx, dir, to);
            // Starts any read that the move needs while the offer is on its way.
            may_part_from_birthplace(cx, cache, dir);
        }
    }

    /// Offers a removed directory to the shard that owns the directory in which it was made.
    pub fn offer_back(&mut self, cx: &mut Context, cache: &mut Cache, routing: &Routing, dir: Id) {
        if let Some((_, to)) = dir.birthplace().and_then(|parent| routing.route(cx, parent)) {
            self.offer(cx, cache, routing, dir, to);
        }
    }

    /// The importer has accepted `dir`. Returns whether that offer still stands.
    pub fn accepted(&mut self, cx: &mut Context, to: ShardId, dir: Id) -> bool {
        match self.moves.get(&to) {
            Some(&Export::Offered(offer)) if offer.dir == dir => {
                self.moves.insert(to, Export::Accepted(offer, None));
                true
            }
            Some(Export::Accepted(offer, _)) if offer.dir == dir => true,
            _ => {
                if !cx.state.outbox.contains_key(&to) {
                    cx.io.tell(to, Message::Withdraw { dir });
                }
                false
            }
        }
    }

    /// The importer has logged a chunk of dirty keys. Returns whether the next may be sent.
    pub fn chunk_logged(&mut self, cx: &Context, to: ShardId, cursor: PrecopyCursor) -> bool {
        let Some(Export::Accepted(offer, Some(series))) = self.moves.get_mut(&to) else {
            return false;
        };
        let is_news = series.acknowledged(cursor);
        if is_news && cx.now() - offer.made < cx.timing().longest_precopy() {
            offer.advanced = cx.now();
        }
        is_news
    }

    /// The importer has lost what was sent ahead. One that is merely slow would only be slower for all of it.
    pub fn send_whole(&mut self, cx: &Context, to: ShardId, number: u64) {
        if let Some(Export::Delivering(commit, _, resend)) = self.moves.get_mut(&to)
            && cx.state.outbox[&to].0 == number
            && commit.short.take().is_some()
        {
            resend.due = cx.now();
        }
    }

    /// Repeats or drops the offer to `to`, or sends keys ahead. Returns the region once it is time
    /// for the other components to let go of it, and then for [`Exporter::commit`].
    pub fn advance_offer(
        &mut self,
        cx: &mut Context,
        cache: &mut Cache,
        to: ShardId,
    ) -> Option<Region> {
        let export = self.moves.get_mut(&to)?;
        let Offer { dir, advanced, .. } = export.offer()?;
        let waited = cx.now() - advanced;
        if waited > cx.timing().offer_life() || !may_export(cx, cache, dir, to) {
            self.drop_offer(cx, dir, to);
            return None;
        }
        let Export::Accepted(_, series) = export else {
            if let Export::Offered(_) = export {
                tell_offer(cx, dir, to);
            }
            return None;
        };
        if !may_part_from_birthplace(cx, cache, dir) {
            return None;
        }
        let region = cx.state.ownership.region(dir);
        let is_held_back = cx.freezes.hold_back(&region);
        // Changes may need write-back long before the snapshot lets the move go on.
        if is_held_back && is_hurried(cx) {
            *series = None;
            return None;
        }
        let is_due = waited > cx.timing().precopy_limit()
            || series.is_none() && cx.state.own.dirty.bytes_in(&region) <= rest_bytes(cx);
        if !is_due {
            let series = series.get_or_insert_with(|| {
                self.series_begun += 1;
                Series::new((cx.log.term, self.series_begun))
            });
            if !series.send_chunk(cx, to, &region) {
                return None;
            }
        }
        if is_held_back {
            return None;
        }
        // A move that is committed can only roll forward, so its bundle must be sure to arrive.
        if cx.state.own.encoded_len_of(&region) > BUNDLE_REST_MAX {
            self.drop_offer(cx, dir, to);
            return None;
        }
        Some(region)
    }

    fn drop_offer(&mut self, cx: &mut Context, dir: Id, to: ShardId) {
        self.moves.remove(&to);
        cx.io.report(Event::MoveDropped { dir, to });
        cx.io.tell(to, Message::Withdraw { dir });
    }

    /// The commit point: the shard stops serving the region, and the move can only roll forward.
    pub fn commit(&mut self, cx: &mut Context, to: ShardId, region: Region) {
        let Some(Export::Accepted(Offer { dir, .. }, series)) = self.moves.remove(&to) else {
            unreachable!("only an accepted move is committed");
        };
        // What leaves may change, be written back and return, unseen by a series that overlaps it.
        for other in self.moves.values_mut() {
            if let Export::Accepted(offer, series) = other {
                series.take_if(|_| dir.is_under(&offer.dir) || offer.dir.is_under(&dir));
            }
        }
        cx.log(Edit::Export { to, region });
        cx.hurry_log(cx.log.latest);
        let (_, whole) = &cx.state.outbox[&to];
        let short = series.and_then(|series| series.shorten(whole));
        self.moves
            .insert(to, Export::Committed(Commit { lsn: cx.log.latest, at: cx.now(), short }));
        cx.io.counters.exports += 1;
        // Whatever was waiting in the region goes on waiting at the importer.
        cx.waiting.wake_all();
    }

    /// Takes up the moves that a predecessor committed. Their bundles carry no capabilities, so they
    /// leave only once the predecessor's clients have stopped using theirs.
    pub fn recovered(&mut self, cx: &Context) {
        let inherited = || Export::Inherited(Resend { sent: 0, due: cx.grace_until() });
        self.moves = cx.state.outbox.keys().map(|to| (*to, inherited())).collect();
    }

    /// Puts off the offers of regions that have too many capability tables, and thins those.
    fn thin(&mut self, cx: &mut Context, Clients { caps, sessions, .. }: &mut Clients) {
        for (&to, export) in &mut self.moves {
            if let Export::Offered(offer) = export
                && !std::mem::replace(&mut offer.is_weighed, true)
                && caps.needs_thinning(cx, &cx.state.ownership.region(offer.dir))
            {
                *export = Export::Thinning(*offer, offer.dir);
            }
            let Export::Thinning(Offer { dir, made, advanced, .. }, next) = export else {
                continue;
            };
            let (region, now) = (cx.state.ownership.region(*dir), cx.now());
            let rest = caps.thin(cx, sessions, &region, *next);
            match rest.or_else(|| caps.needs_thinning(cx, &region).then_some(*dir)) {
                Some(home) if now - *made < cx.timing().longest_precopy() => {
                    (*next, *advanced) = (home, now)
                }
                _ => {
                    tell_offer(cx, *dir, to);
                    *export = Export::Offered(Offer { is_weighed: true, ..Offer::new(*dir, now) });
                }
            }
        }
    }

    /// Sends the bundles whose exports have become durable, and those that are due again.
    pub fn send_bundles(&mut self, cx: &mut Context, clients: &mut Clients) {
        self.thin(cx, clients);
        let now = cx.now();
        for (&to, export) in &mut self.moves {
            let Some((number, whole)) = cx.state.outbox.get(&to).cloned() else { continue };
            if let Export::Committed(commit) = export
                && cx.log.await_durable(commit.lsn)
            {
                let moved = (MoveId { exporter: cx.config.id, number }, &whole.region, to);
                let writers = whole.subtree.holds.keys().map(|(_, session)| *session);
                clients.callbacks.announce_before_leaving(cx, &mut clients.sessions, &whole);
                let watchers = clients.callbacks.export_watchers(cx, &whole.region);
                let waiters = clients.locks.export(&whole.region, now);
                let told = writers.chain(watchers.iter().map(|it| it.session));
                let told = told.chain(waiters.iter().map(|it| it.session));
                let caps = clients.caps.export(cx, &mut clients.sessions, moved, told);
                let caps = ExportedCaps { watchers, waiters, ..caps };
                cx.io.report(Event::Exported { dir: whole.region.root, to });
                *export =
                    Export::Delivering(commit.clone(), (Arc::new(caps), now), Resend::default());
            }
            let (resend, exported_caps, age) = match export {
                Export::Delivering(_, (caps, taken), resend) => {
                    (resend, Some(caps.clone()), now - *taken)
                }
                Export::Inherited(resend) => (resend, None, cx.served().since(ServiceTime::START)),
                _ => continue,
            };
            if now < resend.due {
                continue;
            }
            resend.due = now + cx.timing().bundle_resend() * (1 << resend.sent.min(3));
            resend.sent += 1;
            clients.seekers.tell_importer(cx, to, &whole);
            let (counts_on, exported) = match export.short() {
                Some((cursor, short)) => (Some(*cursor), short.clone()),
                None => (None, whole),
            };
            let level = cx.io.level();
            cx.io.tell(
                to,
                Message::Bundle(Bundle { number, exported, counts_on, exported_caps, age, level }),
            );
        }
    }

    /// The importer has logged the bundle with this number, which ends the move.
    pub fn delivered(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        evictions: &mut Evictions,
        (to, number): (ShardId, u64),
    ) {
        let Some((_, whole)) = cx.state.outbox.get(&to).filter(|it| it.0 == number) else { return };
        evictions.departed(&whole.subtree, cx.now());
        let export = self.moves.remove(&to);
        let bundled = export.as_ref().and_then(Export::short).map_or(whole, |it| &it.1);
        let (dir, bytes) = (bundled.region.root, bundled.subtree.bytes() as u64);
        let unserved_since = match export {
            Some(Export::Committed(commit) | Export::Delivering(commit, ..)) => commit.at,
            _ => cx.started(),
        };
        cx.io.report(Event::Moved { dir, to, pause: cx.now() - unserved_since, bytes });
        cx.log(Edit::Delivered { to });
        cx.waiting.wake(Wait::Move);
        routing.announce_soon();
    }

    pub fn check_invariants(&self, cx: &Context) {
        let committed = self.moves.iter().filter(|(_, export)| export.offer().is_none());
        assert!(committed.map(|(to, _)| to).eq(cx.state.outbox.keys()));
    }

    pub fn check_cheap_invariants(&self, cx: &Context) {
        for export in self.moves.values() {
            if let Export::Delivering(commit, ..) = export {
                assert!(
                    commit.lsn <= cx.log.durable,
                    "a bundle left before its export was durable"
                );
            }
        }
    }
}

fn tell_offer(cx: &mut Context, dir: Id, to: ShardId) {
    let records = cx.state.own.weight_of_sessions();
    cx.io.tell(to, Message::Offer { dir, records });
}

fn may_export(cx: &Context, cache: &Cache, dir: Id, to: ShardId) -> bool {
    cx.is_serving()
        && cx.now() >= cx.grace_until()
        && dir.is_subtree()
        && cx.owns(dir)
        && to != cx.config.id
        && !cx.state.outbox.contains_key(&to)
        && fits_in_a_bundle(cx, cache, dir)
}

/// Only keys that wait for damaged pages can take a region far past the limit of dirty bytes.
fn fits_in_a_bundle(cx: &Context, cache: &Cache, dir: Id) -> bool {
    let bytes = || cx.state.own.dirty.bytes_in(&cx.state.ownership.region(dir));
    cache.damaged().stranded_bytes() == 0 || bytes() <= BUNDLE_DIRTY_MAX
}

#[cfg(test)]
mod tests {
    use baton_protocol::message::Cap;

    use super::*;
    use crate::format::Key;
    use crate::ids::ClientId;
    use crate::testkit::*;

    #[test]
    fn a_move_can_be_dropped_until_its_commit_and_its_bundle_waits_for_the_log() {
        let (mut cx, mut cache, mut routing) = (context(), Cache::default(), Routing::default());
        let (mut clients, mut exporter, dir) =
            (Clients::new(cx.timing()), Exporter::default(), directory());
        routing.set_peers(vec![cx.config.id, OTHER_SHARD]);
        cx.log(Edit::Put { home: dir, key: Key::Directory, value: Some("an inode".into()) });
        cx.log(Edit::Put { home: dir, key: Key::AllDirty, value: None });

        exporter.offer(&mut cx, &mut cache, &routing, dir, OTHER_SHARD);
        pass(&mut cx, LEASE);
        assert!(exporter.advance_offer(&mut cx, &mut cache, OTHER_SHARD).is_none());
        assert_eq!(told(&mut cx), ["offer", "withdraw"]);

        exporter.offer(&mut cx, &mut cache, &routing, dir, OTHER_SHARD);
        assert!(exporter.accepted(&mut cx, OTHER_SHARD, dir));
        let region = exporter.advance_offer(&mut cx, &mut cache, OTHER_SHARD).unwrap();
        exporter.commit(&mut cx, OTHER_SHARD, region);
        exporter.send_bundles(&mut cx, &mut clients);
        assert_eq!(told(&mut cx), ["offer"]);
        pass(&mut cx, LEASE);
        exporter.send_bundles(&mut cx, &mut clients);
        exporter.check_invariants(&cx);
        assert_eq!((told(&mut cx), cx.owns(dir)), (vec!["bundle"], false));
    }

    #[test]
    fn a_crawlers_tables_are_recalled_before_the_commit_and_a_crowds_are_not() {
        let (mut cx, mut cache, mut routing) = (context(), Cache::default(), Routing::default());
        let (mut clients, mut exporter, dir) =
            (Clients::new(cx.timing()), Exporter::default(), directory());
        routing.set_peers(vec![cx.config.id, OTHER_SHARD]);
        for serial in 0..20_000 {
            let visited = dir.subdirectory(serial, baton_protocol::Ino(2));
            clients.caps.grant(Cap::Home(visited), ClientId(0), cx.now());
        }
        (0..100).for_each(|it| clients.caps.grant(Cap::Home(dir), ClientId(it), cx.now()));
        (0..100).for_each(|_| pass(&mut cx, LEASE / 2));

        exporter.offer(&mut cx, &mut cache, &routing, dir, OTHER_SHARD);
        let mut turn = || {
            exporter.send_bundles(&mut cx, &mut clients);
            clients.caps.check_invariants();
            exporter.accepted(&mut cx, OTHER_SHARD, dir)
        };
        assert!(matches!((0..100).find(|_| turn()), Some(10..)));
        assert_eq!(clients.caps.count(), 100);
    }
}
