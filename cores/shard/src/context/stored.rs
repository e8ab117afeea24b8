//! The **stored state**, from which reads are answered while the store refuses the log.
//!
//! The shard's own state is then ahead of the store by edits that no reply may show, and one of them
//! in a directory would close every path through it. So the shard keeps what those edits replaced,
//! and works out what a successor would find if they never arrived. Nobody has been told of them, so
//! that state is still the true one.
//!
//! But a refused append may have been stored all the same, and a successor shows it at once. So such
//! a read grants nothing, and waits for a read of the claim that began after it arrived.
//!
//! The edits will be stored in the end, and a lock at another shard may have passed on by then. So what
//! was changed under a lock is noted, and nobody who holds a lock is shown its stored state.

use std::collections::{BTreeMap, VecDeque};
use std::ops::RangeInclusive;

use baton_protocol::message::Cap;
use baton_protocol::{Id, Region, Tick};

use super::Context;
use crate::state::{Edit, ExportedState, Lsn, State, Undo};

#[derive(Default)]
pub(super) struct Unstored {
    /// Of the edits that no reply may show yet. They are as bounded as the log's own queue.
    undos: VecDeque<(Lsn, Undo)>,
    /// What those edits change for sessions that held locks, and the last that does.
    under_locks: BTreeMap<Cap, Lsn>,
    view: Option<View>,
    /// The view's state and the shard's have changed places, for the length of one read.
    is_swapped: bool,
}

struct View {
    state: State,
    /// The last edit that it has. It is `None` once an import has been left out.
    through: Option<Lsn>,
    /// The regions that it owns, and the shard does not.
    leaving: Vec<Region>,
    /// Since when the shard has been able to answer from it without a break.
    since: Tick,
}

impl Unstored {
    pub(super) fn record(&mut self, lsn: Lsn, edit: &Edit, state: &State) {
        assert!(!self.is_swapped, "the stored state is only for reading");
        self.undos.extend(Undo::of(edit, state).map(|undo| (lsn, undo)));
        if let (Edit::Import { .. }, Some(view)) = (edit, &mut self.view) {
            view.through = None;
        }
    }

    /// The shard has been frozen, or has had no lease.
    pub(super) fn note_break(&mut self, now: Tick) {
        self.view.iter_mut().for_each(|view| view.since = now);
    }
}

impl Context {
    /// The exports that are not known to be stored, so that their bundles have not left.
    pub fn unstored_exports(&self) -> impl Iterator<Item = &ExportedState> {
        let undos = self.unstored.undos.iter().take_while(|_| !self.state.outbox.is_empty());
        let unstored = undos.filter(|(lsn, _)| *lsn > self.log.committed);
        unstored.filter_map(|(_, undo)| undo.exported(&self.state))
    }

    /// The latest edits have changed what `caps` cover, for a session that holds a lock.
    pub fn note_change_under_lock(&mut self, caps: Vec<Cap>) {
        self.unstored.under_locks.extend(caps.into_iter().map(|cap| (cap, self.log.latest)));
    }

    /// Whether the stored state lacks such a change of what one of `caps` covers.
    pub fn lacks_change_under_lock(&self, caps: RangeInclusive<Cap>) -> bool {
        self.unstored.under_locks.range(caps).any(|(_, lsn)| *lsn > self.log.committed)
    }

    /// Makes or drops the stored state. Returns the regions whose pages it no longer needs.
    pub fn review_stored_state(&mut self) -> Vec<Region> {
        let through = self.log.committed;
        let before = self.unstored.undos.len();
        while self.unstored.undos.pop_front_if(|(lsn, _)| *lsn <= through).is_some() {}
        if self.unstored.undos.len() < before {
            self.unstored.under_locks.retain(|_, lsn| *lsn > through);
        }
        let is_needed = self.log_refusal().is_some() && self.log.term > 0;
        let old = self.unstored.view.take_if(|it| !is_needed || it.through != Some(through));
        if is_needed && self.unstored.view.is_none() {
            let undos = self.unstored.undos.iter().rev().map(|(_, undo)| undo);
            let state = self.state.as_of(through, undos);
            let (leaving, since) =
                (self.unstored_exports().map(|it| it.region.clone()).collect(), self.now());
            self.unstored.view = Some(View { state, through: Some(through), leaving, since });
        }
        old.map_or_else(Vec::new, |view| view.leaving)
    }

    /// Since when reads have been answered from the stored state, if they can be now.
    pub fn stored_state_since(&self) -> Option<Tick> {
        let view = self.unstored.view.as_ref().filter(|_| self.now() < self.log.lease_until())?;
        Some(view.since)
    }

    /// Whether `id` is the shard's only in the stored state.
    pub fn is_leaving(&self, id: Id) -> bool {
        self.unstored.view.iter().flat_map(|view| &view.leaving).any(|it| it.contains(&id))
    }

    /// Runs `read` with the stored state, if there is one, in the place of the shard's own.
    pub fn in_stored_state<T>(&mut self, read: impl FnOnce(&mut Context) -> T) -> T {
        self.swap_states();
        let result = read(self);
        self.swap_states();
        result
    }

    pub fn is_in_stored_state(&self) -> bool {
        self.unstored.is_swapped
    }

    fn swap_states(&mut self) {
        if let Some(view) = &mut self.unstored.view {
            std::mem::swap(&mut view.state, &mut self.state.0);
            self.unstored.is_swapped ^= true;
        }
    }
}
