//! Gives back the space of deleted snapshots.
//!
//! The state lists the homes that each snapshot keeps past keys in, so only those are looked at. To
//! bound that list, a home can be replaced in it by its birthplace, which then has a **mark** for it.

use std::collections::BTreeMap;

use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{Id, Region, SessionId};

use super::expiry::{has_room_to_reap, pace_freeing};
use crate::commit::Clients;
use crate::context::Context;
use crate::format::{Key, Stamp};
use crate::namespace::Draft;
use crate::state::{Edit, SnapshotEdit};
use crate::storage::{Cache, WriteBack, owned_birthplace};
use crate::waiting::{Halt, MaintenanceJob, Wait};

/// Homes that are given marks in one round of housekeeping.
const MARKS_PER_ROUND: usize = 1024;

#[derive(Default)]
pub struct Pruning {
    /// Where each job goes on. It begins again after a move or a takeover.
    cursors: BTreeMap<(Id, Era), Key>,
    /// Each round begins further on, so that homes with damaged pages do not keep the others waiting.
    offered: usize,
}

impl Pruning {
    pub fn start_what_is_due(&mut self, cx: &mut Context) {
        let snapshots = &cx.state.own.snapshots;
        let lists = snapshots.homes.iter().filter(|((of, era), _)| !snapshots.is_kept(*of, *era));
        let count: usize = lists.clone().map(|(_, homes)| homes.len()).sum();
        let due = lists.flat_map(|((_, era), homes)| {
            homes.iter().map(|home| MaintenanceJob::Prune(*home, *era))
        });
        let most = count.min(MaintenanceJob::Prune(Id::ROOT, Era::default()).limit());
        let due = Vec::from_iter(due.cycle().skip(self.offered % count.max(1)).take(most));
        self.offered = self.offered.wrapping_add(most);
        cx.waiting.start_jobs(due.into_iter());
        Pruning::shorten_the_lists(cx);
    }

    fn shorten_the_lists(cx: &mut Context) {
        let snapshots = &cx.state.own.snapshots;
        let excess = snapshots.homes_listed().saturating_sub(cx.config.limits.kept_homes);
        if excess == 0 || cx.may_change().is_err() {
            return;
        }
        // Such a home has past keys, so it has a head, and so has its birthplace.
        let lists = snapshots.homes.iter().filter(|((of, era), _)| snapshots.is_kept(*of, *era));
        let listed = lists.flat_map(|((_, era), homes)| homes.iter().rev().map(|it| (*it, *era)));
        let movable = listed.filter(|(home, _)| !home.is_volume());
        let movable = movable.filter_map(|(it, era)| Some((it, era, owned_birthplace(cx, it)?)));
        for (home, keeper, birthplace) in Vec::from_iter(movable.take(excess.min(MARKS_PER_ROUND)))
        {
            let value = Some(Stamp::of(keeper).onto(home.store()));
            cx.log(Edit::Put { home: birthplace, key: Key::mark(home, keeper), value });
            let listing = cx.state.own.snapshots.listing(birthplace, keeper);
            let unlisting = SnapshotEdit::Home { home, keeper, is_listed: false };
            listing.into_iter().chain([unlisting]).for_each(|it| cx.log(Edit::Snapshot(it)));
        }
    }

    /// Takes the next step in dropping what a home has kept for a deleted snapshot.
    pub fn prune(
        &mut self,
        cx: &mut Context,
        (cache, write_back): (&Cache, &mut WriteBack),
        clients: &mut Clients,
        job @ (home, deleted): (Id, Era),
    ) -> Result<(), Halt> {
        // It is started again in a later round, if it is still listed.
        if cx.state.own.snapshots.listing(home, deleted).is_some() || !has_room_to_reap(cx) {
            return Ok(());
        }
        cx.may_change()?;
        pace_freeing(cx, write_back, home)?;
        let is_crowded = cx.state.own.snapshots.homes_listed() > 2 * cx.config.limits.kept_homes
            && cx.state.own.snapshots.homes_listed() > MARKS_PER_ROUND;
        let first = self.cursors.get(&job).copied().unwrap_or(Key::FIRST_PAST);
        let mut draft = Draft::of(cx, cache);
        let rest = draft.prune(job, first, is_crowded)?;
        let mut change = draft.change;
        // A marked directory that has moved away was listed at its importer.
        change.edits.retain(|edit| match edit {
            Edit::Snapshot(SnapshotEdit::Home { home, .. }) => cx.owns(*home),
            _ => true,
        });
        clients.commit(cx, change, SessionId(0), |_| None)?;
        match rest {
            Some(rest) => self.cursors.insert(job, rest),
            None => self.cursors.remove(&job),
        };
        if rest.is_some() && !is_crowded { Err(Wait::Turn.into()) } else { Ok(()) }
    }

    pub fn export(&mut self, region: &Region) {
        self.cursors.retain(|(home, _), _| !region.contains(home));
    }

    pub fn check_invariants(&self, cx: &Context) {
        let snapshots = &cx.state.own.snapshots;
        assert!(self.cursors.keys().all(|(home, era)| snapshots.listing(*home, *era).is_none()));
        let mut ids = snapshots.homes.values().flatten().chain(snapshots.catalogs.keys());
        assert!(ids.all(|id| cx.owns(*id)));
    }
}
