//! Sending a region's dirty keys ahead of its move, so that the pause does not grow with them.
//!
//! While it goes on serving, the exporter sends them an instalment at a time, and the importer logs
//! each into a *deposit*. The bundle then carries only what has changed since. A deposit is never
//! needed: the exporter's log has everything, and a bundle that stays unanswered is sent whole.
//!
//! A key in the deposit is replaced only by a later copy. So the region is not written back
//! meanwhile, or a key could change and be clean again without the importer hearing of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Region, ShardId};
use serde::{Deserialize, Serialize};

use crate::Shard;
use crate::pages::Dirty;
use crate::peer::Message;
use crate::state::{Consignment, Edit, Stamp, ids_in};

/// The first `count` instalments of one series. Later series of an exporter compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Paid {
    series: (u64, u64),
    count: u32,
}

impl Paid {
    pub fn includes(self, other: Paid) -> bool {
        self.series == other.series && self.count >= other.count
    }

    fn next(self) -> Paid {
        Paid { count: self.count.saturating_add(1), ..self }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposit {
    pub paid: Paid,
    pub dirty: Dirty,
}

impl Deposit {
    pub fn add(&mut self, paid: Paid, instalment: &Dirty) {
        if self.paid.series != paid.series {
            self.dirty = Dirty::default();
        }
        self.paid = paid;
        self.dirty.overlay(instalment);
    }
}

/// The exporter's record of what the importer has.
pub struct Series {
    paid: Paid,
    /// How far each home's changes are in the deposit.
    homes: BTreeMap<Id, Stamp>,
    /// The homes in the instalment that is on its way, and when it was taken.
    sending: Option<(Vec<Id>, Stamp)>,
}

impl Series {
    /// A consignment that is whole again once the deposit is added, if there is a deposit.
    pub fn shorten(self, whole: &Consignment) -> Option<(Paid, Arc<Consignment>)> {
        (self.paid.count > 0).then(|| {
            let dirty = &whole.cargo.dirty;
            let cargo = whole.cargo.with(self.owed(dirty, dirty.homes.keys().copied(), usize::MAX));
            (self.paid, Arc::new(Consignment { region: whole.region.clone(), cargo, ..*whole }))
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
    /// Sends the next instalment, if it is time to. Returns whether the rest is light enough for
    /// the bundle.
    pub(super) fn pay_ahead(&mut self, to: ShardId, region: &Region) -> bool {
        let (dirty, light) = (&self.state.own.dirty, self.config.limits.dirty_bytes / 32);
        let Some(offer) = self.handoff.offers.get_mut(&to) else { return false };
        if offer.series.is_none() && dirty.bytes_in(region) <= light {
            return true;
        }
        let series = offer.series.get_or_insert_with(|| {
            self.handoff.series_begun += 1;
            let paid = Paid { series: (self.log.term, self.handoff.series_begun), count: 0 };
            Series { paid, homes: BTreeMap::new(), sending: None }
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
        series.sending = Some((owed.homes.keys().copied().collect(), self.log.latest));
        let (dir, paid) = (offer.dir, series.paid.next());
        self.io.tell(to, Message::Instalment { dir, paid, dirty: Arc::new(owed) });
        false
    }

    pub(super) fn instalment_logged(&mut self, to: ShardId, paid: Paid) {
        let series = self.handoff.offers.get_mut(&to).and_then(|offer| offer.series.as_mut());
        if let Some(series) = series.filter(|series| series.paid.next() == paid)
            && let Some((homes, as_of)) = series.sending.take()
        {
            series.paid = paid;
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

    pub(super) fn deposit(&mut self, from: ShardId, dir: Id, paid: Paid, dirty: Arc<Dirty>) {
        let has = self.state.deposits.get(&from).map_or(Paid::default(), |it| it.paid);
        let is_next = paid == has.next() || paid.count == 1 && paid.series > has.series;
        let expected = self.handoff.expected.get_mut(&from).filter(|(it, _)| *it == dir);
        if let Some((_, until)) = expected.filter(|_| is_next) {
            *until = self.now.tick + self.config.leases.read / 2;
            self.log_edit(Edit::Deposit { from, instalment: Some((paid, dirty)) });
            self.handoff.deposited.insert(from, (paid, self.log.latest));
        }
    }

    /// The answer waits for the log so that the import will not have to.
    pub(super) fn acknowledge_instalments(&mut self) {
        let durable = self.log.durable;
        for (exporter, (paid, _)) in self.handoff.deposited.extract_if(.., |_, it| it.1 <= durable)
        {
            self.io.tell(exporter, Message::Deposited(paid));
        }
    }

    pub(crate) fn discard_unclaimed_deposits(&mut self) {
        let is_expected =
            |from| self.handoff.expected.get(from).is_some_and(|(_, until)| self.now.tick < *until);
        let unclaimed = self.state.deposits.keys().filter(|from| !is_expected(from));
        for from in unclaimed.copied().collect::<Vec<_>>() {
            self.log_edit(Edit::Deposit { from, instalment: None });
        }
    }
}
