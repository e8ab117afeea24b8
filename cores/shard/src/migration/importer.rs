//! The side of a move that takes the subtree. It has one state for each shard that it has accepted
//! something from.
//!
//! ```text
//! Accepted ──► Precopying ◄──► Lapsed        (none, once the bundle or a withdrawal comes)
//!     └──────────────────────────▲
//! ```
//!
//! A bundle is imported in any state, or in none: the exporter has committed the move, so the
//! importer may no longer refuse it.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{Id, MoveId, ShardId, Tick, shorten_for_drift};

use crate::commit::Clients;
use crate::context::Context;
use crate::interface::Event;
use crate::peer::{Bundle, Message};
use crate::routing::Routing;
use crate::state::{Dirty, Edit, Lsn, PrecopyCursor};
use crate::txn::Transactions;
use crate::waiting::Wait;
use crate::writers::Liveness;

#[derive(Clone, Copy)]
enum Import {
    /// Requests for `dir` wait here for it until then.
    Accepted { dir: Id, until: Tick },
    /// The same, and some of the subtree's dirty keys are in the precopy buffer.
    Precopying { dir: Id, until: Tick },
    /// The exporter has been quiet for too long, so the precopy buffer has been discarded.
    Lapsed { dir: Id },
}

impl Import {
    fn dir(self) -> Id {
        let (Import::Accepted { dir, .. }
        | Import::Precopying { dir, .. }
        | Import::Lapsed { dir }) = self;
        dir
    }

    fn until(self) -> Option<Tick> {
        match self {
            Import::Accepted { until, .. } | Import::Precopying { until, .. } => Some(until),
            Import::Lapsed { .. } => None,
        }
    }
}

/// Each of its maps is by exporter.
#[derive(Default)]
pub struct Importer {
    moves: BTreeMap<ShardId, Import>,
    /// Chunks to acknowledge once the log is durable this far, so that the import need not wait.
    chunk_acks: BTreeMap<ShardId, (PrecopyCursor, Lsn)>,
    /// Bundles to acknowledge once the log is durable this far.
    bundle_acks: BTreeMap<ShardId, Lsn>,
    /// In this turn.
    has_imported: bool,
}

impl Importer {
    /// Every change of state passes here, so that routing always knows which requests should wait.
    fn enter(&mut self, routing: &mut Routing, from: ShardId, state: Option<Import>) {
        routing.set_arriving(from, state.and_then(|it| Some((it.dir(), it.until()?))));
        match state {
            Some(state) => self.moves.insert(from, state),
            None => self.moves.remove(&from),
        };
    }

    fn is_about(&self, from: ShardId, dir: Id) -> bool {
        self.moves.get(&from).is_some_and(|import| import.dir() == dir)
    }

    /// Accepts an offer if the shard is healthy and has room. Otherwise the offer goes unanswered.
    pub fn offered(&mut self, cx: &mut Context, routing: &mut Routing, from: ShardId, dir: Id) {
        let (now, timing) = (cx.now(), cx.timing());
        let buffered: usize = cx.state.precopy_buffers.values().map(|it| it.dirty.bytes()).sum();
        let has_room = cx.writable_bytes() + buffered < cx.config.limits.dirty_bytes / 4 * 3;
        if has_room && now >= cx.grace_until() && cx.log.stalled_for(now) < timing.healthy_append()
        {
            let until = now + timing.acceptance_life();
            self.enter(routing, from, Some(Import::Accepted { dir, until }));
            cx.io.tell(from, Message::Accept { dir });
        }
    }

    /// No bundle is coming, so the requests that waited for `dir` go elsewhere.
    pub fn withdrawn(&mut self, cx: &mut Context, routing: &mut Routing, from: ShardId, dir: Id) {
        if self.is_about(from, dir) {
            self.enter(routing, from, None);
        }
        cx.waiting.wake(Wait::Move);
    }

    /// Logs a chunk of dirty keys, if it is the next of its series or the first of a later one.
    pub fn precopy(
        &mut self,
        cx: &mut Context,
        routing: &mut Routing,
        (from, dir): (ShardId, Id),
        (cursor, dirty): (PrecopyCursor, Arc<Dirty>),
    ) {
        let has = cx.state.precopy_buffers.get(&from).map(|it| it.cursor).unwrap_or_default();
        let is_next = cursor == has.next() || cursor.count == 1 && cursor.series > has.series;
        if is_next && self.is_about(from, dir) {
            let until = cx.now() + cx.timing().acceptance_life();
            self.enter(routing, from, Some(Import::Precopying { dir, until }));
            cx.log(Edit::PrecopyBuffer { from, chunk: Some((cursor, dirty)) });
            self.chunk_acks.insert(from, (cursor, cx.log.latest));
        }
    }

    /// Stops waiting for exporters that have gone quiet, and discards what nobody will claim.
    pub fn lapse(&mut self, cx: &mut Context, routing: &mut Routing) {
        let is_over = |import: &Import| import.until().is_some_and(|until| until <= cx.now());
        let over = self.moves.iter().filter(|(_, import)| is_over(import));
        for (from, dir) in over.map(|(from, it)| (*from, it.dir())).collect::<Vec<_>>() {
            self.enter(routing, from, Some(Import::Lapsed { dir }));
        }
        for from in cx.state.precopy_buffers.keys().copied().collect::<Vec<_>>() {
            if self.moves.get(&from).and_then(|import| import.until()).is_none() {
                cx.log(Edit::PrecopyBuffer { from, chunk: None });
            }
        }
    }

    /// Logs a bundle and hands each component its part, unless the bundle is a repeat.
    pub fn import(
        &mut self,
        cx: &mut Context,
        (routing, clients, transactions): (&mut Routing, &mut Clients, &mut Transactions),
        from: ShardId,
        Bundle { number, mut exported, counts_on, exported_caps, age, level }: Bundle,
    ) {
        cx.io.raise_level(level);
        if cx.state.imported.get(&from).is_none_or(|last| *last < number) {
            let precopy = cx.state.precopy_buffers.get(&from);
            if counts_on.is_some_and(|cursor| precopy.is_none_or(|it| !it.cursor.includes(cursor)))
            {
                return cx.io.tell(from, Message::LacksPrecopy(number));
            }
            let (id, region) = (MoveId { exporter: from, number }, exported.region.clone());
            if exported_caps.is_none() {
                Liveness::restart_clocks(cx, Arc::make_mut(&mut exported), age);
            }
            cx.log(Edit::Import { id, exported, with_precopy: counts_on.is_some() });
            cx.hurry_log(cx.log.latest);
            clients.seekers.stop_excusing(cx, region.root);
            if let Some(caps) = exported_caps {
                clients.callbacks.import_watchers(cx, &caps.watchers);
                clients.locks.import(cx, &mut clients.sessions, &caps.waiters);
                let caps = (Arc::unwrap_or_clone(caps), shorten_for_drift(age));
                clients.caps.import(cx, &mut clients.sessions, (id, &region), caps);
                clients.liveness.import(cx, &clients.sessions, from, &region);
            }
            self.enter(routing, from, None);
            transactions.import(cx, (routing, &clients.sessions));
            cx.io.counters.imports += 1;
            cx.io.report(Event::Imported { dir: region.root, from });
            routing.announce_soon();
            self.bundle_acks.remove(&from);
            self.has_imported = true;
        }
        self.bundle_acks.entry(from).or_insert(cx.log.latest);
    }

    /// Call it once the turn's append is on its way. Thousands of requests may have been waiting for the
    /// region, and each of their answers needs that append.
    pub fn admit_waiting(&mut self, cx: &mut Context) {
        if std::mem::take(&mut self.has_imported) {
            cx.waiting.wake(Wait::Move);
        }
    }

    /// Acknowledges the chunks and bundles that the log has caught up with.
    pub fn acknowledge(&mut self, cx: &mut Context, routing: &mut Routing) {
        let log = &cx.log;
        for (exporter, (cursor, _)) in
            self.chunk_acks.extract_if(.., |_, it| log.await_durable(it.1))
        {
            cx.io.tell(exporter, Message::PrecopyAck(cursor));
        }
        for (exporter, _) in self.bundle_acks.extract_if(.., |_, lsn| log.await_durable(*lsn)) {
            let (number, owns) = (cx.state.imported[&exporter], routing.subtrees(cx));
            cx.io.tell(exporter, Message::Imported { number, owns });
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.bundle_acks.keys().all(|from| cx.state.imported.contains_key(from)));
        for (from, import) in &self.moves {
            match import {
                Import::Accepted { .. } => {}
                Import::Precopying { .. } => assert!(cx.state.precopy_buffers.contains_key(from)),
                Import::Lapsed { .. } => assert!(!cx.state.precopy_buffers.contains_key(from)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::peer::Subtrees;
    use crate::testkit::*;

    #[test]
    fn requests_wait_for_an_accepted_subtree_only_until_its_exporter_goes_quiet() {
        let (mut cx, mut routing, mut importer) =
            (context(), Routing::default(), Importer::default());
        let (dir, cursor) = (directory(), PrecopyCursor { series: (1, 1), count: 1 });
        routing.hear(&mut cx, OTHER_SHARD, Subtrees { version: (1, 1), roots: vec![dir] });
        importer.offered(&mut cx, &mut routing, OTHER_SHARD, dir);
        importer.precopy(&mut cx, &mut routing, (OTHER_SHARD, dir), (cursor, Arc::default()));
        importer.acknowledge(&mut cx, &mut routing);
        assert_eq!(told(&mut cx), ["accept"], "the chunk is not durable yet");

        for is_expected in [true, false] {
            pass(&mut cx, LEASE / 4);
            importer.lapse(&mut cx, &mut routing);
            importer.check_invariants(&cx);
            assert_eq!(routing.route(&cx, dir).is_none(), is_expected);
            assert_eq!(cx.state.precopy_buffers.len(), usize::from(is_expected));
        }
    }
}
