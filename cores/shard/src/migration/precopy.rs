//! Sending a region's dirty keys ahead of its move, so that the pause does not grow with them.
//!
//! While it goes on serving, the exporter sends them a chunk at a time, and the importer logs
//! each into a *precopy buffer*. The bundle then carries only what has changed since. A precopy
//! buffer is never needed: the exporter's log has everything, and a bundle that stays unanswered is
//! sent whole.
//!
//! A key in the precopy buffer is replaced only by a later copy. So the region is not written back
//! meanwhile, or a key could change and be clean again without the importer hearing of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Region, ShardId};

use crate::peer::Message;
use crate::shard::Shard;
use crate::state::{Dirty, Edit, ExportedState, Lsn, PrecopyCursor, ids_in};

/// The exporter's record of what the importer has.
pub struct Series {
    cursor: PrecopyCursor,
    /// How far each home's changes are in the precopy buffer.
    homes: BTreeMap<Id, Lsn>,
    /// The homes in the chunk that is on its way, and when it was taken.
    sending: Option<(Vec<Id>, Lsn)>,
}

impl Series {
    /// A exported state that is whole again once the precopy buffer is added, if there is a precopy
    /// buffer.
    pub fn shorten(self, whole: &ExportedState) -> Option<(PrecopyCursor, Arc<ExportedState>)> {
        (self.cursor.count > 0).then(|| {
            let dirty = &whole.subtree.dirty;
            let subtree =
                whole.subtree.with(self.owed(dirty, dirty.homes.keys().copied(), usize::MAX));
            (
                self.cursor,
                Arc::new(ExportedState { region: whole.region.clone(), subtree, ..*whole }),
            )
        })
    }

    /// The keys that the importer may lack, of as many of those homes as it takes to pass `limit`.
    fn owed(&self, dirty: &Dirty, homes: impl Iterator<Item = Id>, limit: usize) -> Dirty {
        let mut owed = Dirty::default();
        for home in homes {
            owed.copy_changes(dirty, home, self.homes.get(&home).copied());
            if owed.bytes() > limit {
                break;
            }
        }
        owed
    }
}

impl Shard {
    /// Sends the next chunk, if it is time to. Returns whether the rest is light enough for
    /// the bundle.
    pub(super) fn precopy_next_chunk(&mut self, to: ShardId, region: &Region) -> bool {
        let (dirty, light) = (&self.cx.state.own.dirty, self.cx.config.limits.dirty_bytes / 32);
        let Some(offer) = self.handoff.offers.get_mut(&to) else { return false };
        if offer.series.is_none() && dirty.bytes_in(region) <= light {
            return true;
        }
        let series = offer.series.get_or_insert_with(|| {
            self.handoff.series_begun += 1;
            let cursor =
                PrecopyCursor { series: (self.cx.log.term, self.handoff.series_begun), count: 0 };
            Series { cursor, homes: BTreeMap::new(), sending: None }
        });
        if series.sending.is_some() {
            return false;
        }
        let mut homes = ids_in(&dirty.homes, region);
        homes.sort_by_cached_key(|home| series.homes.get(home).copied());
        let owed = series.owed(dirty, homes.into_iter(), light);
        if owed.bytes() <= light {
            return true;
        }
        series.sending = Some((owed.homes.keys().copied().collect(), self.cx.log.latest));
        let (dir, cursor) = (offer.dir, series.cursor.next());
        self.cx.io.tell(to, Message::PrecopyChunk { dir, cursor, dirty: Arc::new(owed) });
        false
    }

    pub(super) fn chunk_logged(&mut self, to: ShardId, cursor: PrecopyCursor) {
        let series = self.handoff.offers.get_mut(&to).and_then(|offer| offer.series.as_mut());
        if let Some(series) = series.filter(|series| series.cursor.next() == cursor)
            && let Some((homes, as_of)) = series.sending.take()
        {
            series.cursor = cursor;
            series.homes.extend(homes.into_iter().map(|home| (home, as_of)));
            self.advance_offers();
        }
    }

    pub(crate) fn is_being_sent_ahead(&self, home: Id) -> bool {
        let mut offers = self.handoff.offers.values();
        offers.any(|offer| offer.series.is_some() && home.is_under(&offer.dir))
            && !is_off(Defence::WhatIsSentAheadStaysDirty)
    }

    /// What leaves may change, be written back, and return.
    pub(super) fn end_series_that_overlap(&mut self, dir: Id) {
        for offer in self.handoff.offers.values_mut() {
            offer.series.take_if(|_| dir.is_under(&offer.dir) || offer.dir.is_under(&dir));
        }
    }

    pub(super) fn precopy(
        &mut self,
        from: ShardId,
        dir: Id,
        cursor: PrecopyCursor,
        dirty: Arc<Dirty>,
    ) {
        let has = self
            .cx
            .state
            .precopy_buffers
            .get(&from)
            .map_or(PrecopyCursor::default(), |it| it.cursor);
        let is_next = cursor == has.next() || cursor.count == 1 && cursor.series > has.series;
        let expected = self.handoff.expected.get_mut(&from).filter(|(it, _)| *it == dir);
        if let Some((_, until)) = expected.filter(|_| is_next) {
            *until = self.cx.now() + self.cx.timing().acceptance_life();
            self.cx.log(Edit::PrecopyBuffer { from, chunk: Some((cursor, dirty)) });
            self.handoff.precopy_acks.insert(from, (cursor, self.cx.log.latest));
        }
    }

    /// The answer waits for the log so that the import will not have to.
    pub(super) fn acknowledge_chunks(&mut self) {
        let durable = self.cx.log.durable;
        for (exporter, (cursor, _)) in
            self.handoff.precopy_acks.extract_if(.., |_, it| it.1 <= durable)
        {
            self.cx.io.tell(exporter, Message::PrecopyAck(cursor));
        }
    }

    pub(crate) fn discard_unclaimed_precopies(&mut self) {
        let is_expected =
            |from| self.handoff.expected.get(from).is_some_and(|(_, until)| self.cx.now() < *until);
        let unclaimed = self.cx.state.precopy_buffers.keys().filter(|from| !is_expected(from));
        for from in unclaimed.copied().collect::<Vec<_>>() {
            self.cx.log(Edit::PrecopyBuffer { from, chunk: None });
        }
    }
}
