//! Writers that may not know that their files have moved here.
//!
//! Only the exporter can send them here, and it may have died before it did. So readers do not take
//! them for silent until the exporter's shard has been heard from again.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::{Id, Region, SessionId, ShardId};

use crate::shard::Shard;
use crate::state::ServiceTime;

pub struct UnnotifiedWriters {
    exporter: ShardId,
    since: ServiceTime,
    writers: BTreeSet<SessionId>,
}

impl Shard {
    pub(crate) fn expect_unnotified(&mut self, exporter: ShardId, region: &Region) {
        let holds = self.cx.state.own.holds.range((region.root, SessionId(0))..);
        let mut writers = BTreeSet::new();
        for ((id, writer), hold) in holds.take_while(|((id, _), _)| id.is_under(&region.root)) {
            let heard = self.readers.of(*writer).map_or(hold.heard, |it| it.heard.max(hold.heard));
            let was_answering = self.cx.served().since(heard) < self.cx.timing().writer_silence();
            if region.contains(id) && hold.buffers() && was_answering && !self.is_linked(*writer) {
                writers.insert(*writer);
            }
        }
        if !writers.is_empty() {
            self.handoff.unnotified.push(UnnotifiedWriters {
                exporter,
                since: self.cx.served(),
                writers,
            });
        }
    }

    /// A replay does not tell which writers came with which move, or when.
    pub(crate) fn expect_any_unnotified(&mut self) {
        let all = Region { root: Id::ROOT, holes: Vec::new() };
        for exporter in self.cx.state.imported.keys().copied().collect::<Vec<_>>() {
            self.expect_unnotified(exporter, &all);
        }
    }

    pub(crate) fn may_be_unnotified(&self, writer: SessionId) -> bool {
        self.handoff.unnotified.iter().any(|unnotified| unnotified.writers.contains(&writer))
    }

    /// If that is a successor, it has been sending its writers here only for as long as it has served.
    pub(crate) fn exporter_is_alive(&mut self, exporter: ShardId, served_for: Duration) {
        let (served, notice) = (self.cx.served(), self.cx.timing().move_notice());
        let began = served.earlier_by(served_for);
        let are_told = |it: &mut UnnotifiedWriters| {
            it.exporter == exporter && served.since(it.since) >= notice
        };
        for unnotified in
            self.handoff.unnotified.extract_if(.., are_told).filter(|it| it.since < began)
        {
            let holds = self.cx.clocks_mut().holds.iter_mut();
            let theirs = holds.filter(|((_, of), _)| unnotified.writers.contains(of));
            theirs.for_each(|(_, hold)| hold.renew(began));
        }
    }

    pub(crate) fn forget_unnotified(&mut self) {
        let (mut all, patience) =
            (std::mem::take(&mut self.handoff.unnotified), self.cx.timing().unnotified_wait());
        all.retain_mut(|unnotified| {
            unnotified.writers.retain(|writer| !self.is_linked(*writer));
            !unnotified.writers.is_empty() && self.cx.served().since(unnotified.since) < patience
        });
        self.handoff.unnotified = all;
    }

    fn is_linked(&self, session: SessionId) -> bool {
        self.readers.of(session).is_some_and(|reader| reader.is_linked())
    }
}
