//! The one path from a drafted change to the log.
//!
//! A change may be made only once no client can be relying on what it changes. So committing involves
//! every component that knows about clients, and [`Clients`] groups those.

mod deferrals;
mod pauses;
mod rename_queue;

use baton_protocol::message::Cap;
use baton_protocol::permission::Principal;
use baton_protocol::{Id, Region, SessionId};

use self::deferrals::Deferrals;
use self::pauses::Pauses;
use self::rename_queue::RenameQueue;
use crate::caps::{Caps, Listings};
use crate::context::Context;
use crate::format::Key;
use crate::ids::ClientId;
use crate::namespace::Change;
use crate::sessions::{RecordShares, RequestLimits, Sessions};
use crate::state::{Edit, Step};
use crate::timing::Timing;
use crate::waiting::{Admitted, Halt, MaintenanceJob, Wait};
use crate::writers::{Callbacks, ChangedBytes, Evictions, Liveness, LockQueues, Seekers, Warnings};

/// All that the shard knows of its clients besides what is logged.
pub struct Clients {
    pub sessions: Sessions,
    pub records: RecordShares,
    pub limits: RequestLimits,
    pub caps: Caps,
    pub listings: Listings,
    pub liveness: Liveness,
    pub seekers: Seekers,
    pub callbacks: Callbacks,
    pub warnings: Warnings,
    pub changed_bytes: ChangedBytes,
    pub locks: LockQueues,
    pub evictions: Evictions,
    pub renames: RenameQueue,
    pub deferrals: Deferrals,
    pub pauses: Pauses,
}

impl Clients {
    pub fn new(timing: Timing) -> Clients {
        Clients {
            sessions: Sessions::default(),
            warnings: Warnings::default(),
            changed_bytes: ChangedBytes::default(),
            records: RecordShares::default(),
            limits: RequestLimits::default(),
            caps: Caps::new(timing),
            listings: Listings::default(),
            liveness: Liveness::default(),
            seekers: Seekers::default(),
            callbacks: Callbacks::default(),
            locks: LockQueues::default(),
            evictions: Evictions::default(),
            renames: RenameQueue::default(),
            deferrals: Deferrals::default(),
            pauses: Pauses::default(),
        }
    }

    /// Makes a change on behalf of `session`, unless a transaction or a capability is
    /// still in its way. `spare` names a client that may keep a capability, because it has seen to
    /// its own cache.
    pub fn commit(
        &mut self,
        cx: &mut Context,
        change: Change,
        session: SessionId,
        spare: impl Fn(Cap) -> Option<ClientId>,
    ) -> Result<(), Wait> {
        for cap in &change.ends {
            if let Cap::Inode(id) = *cap
                && cx.state.own.intents_on(id).any(|step| matches!(step, Step::Verify(_)))
            {
                self.caps.want(*cap, cx.now());
                return Err(Wait::File(id));
            }
        }
        self.revoke_and_log(cx, change, session, spare)
    }

    /// The second half of [`Clients::commit`], for a transaction that has won its intents already.
    pub fn revoke_and_log(
        &mut self,
        cx: &mut Context,
        Change { puts, edits, ends, is_sealed }: Change,
        session: SessionId,
        spare: impl Fn(Cap) -> Option<ClientId>,
    ) -> Result<(), Wait> {
        assert!(is_sealed || puts.is_empty(), "a snapshot would lose what this change replaces");
        ends.iter().for_each(|cap| self.listings.forget(cap.home()));
        self.caps.clear(cx, &mut self.sessions, &ends, spare)?;
        self.caps.changed(&ends, session, cx.now());
        let puts = puts.into_iter().map(|((home, key), value)| Edit::Put { home, key, value });
        for edit in puts.chain(edits) {
            let relocked = match edit {
                Edit::Hold { id, .. } | Edit::Lock { id, .. } => Some(id),
                _ => None,
            };
            match edit {
                Edit::Put { key: Key::Past { .. }, .. } => {}
                Edit::Put { home, .. } => self.listings.spoil(home),
                // A client can invent blocks faster than any store deletes them.
                Edit::Garbage { .. } if cx.state.garbage.len() >= cx.config.limits.garbage() => {
                    continue;
                }
                Edit::Hold { id, session, ref hold } => {
                    self.listings.spoil(id.home());
                    self.callbacks.hold_changing(cx, (id, session), hold.as_ref());
                }
                Edit::Backlog { file, .. } => {
                    cx.waiting.wake(Wait::File(file));
                    cx.waiting.start_jobs([MaintenanceJob::Fold(file)].into_iter());
                }
                _ => {}
            }
            cx.log(edit);
            if let Some(id) = relocked {
                self.locks.notify(cx, &mut self.sessions, id);
                self.callbacks.debts().hold_changed(cx, id);
            }
        }
        for cap in ends {
            match cap {
                Cap::Inode(id) => cx.waiting.wake(Wait::File(id)),
                Cap::Name(dir, hash) if self.renames.taken((dir, hash), session, cx.now()) => {
                    cx.waiting.wake(Wait::File(dir));
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// A kernel goes on using an owner, or a directory's place, that has been revoked. So those who cache the
    /// inode now are among those whom a `CatchUp` reaches after this session's change.
    pub fn keep_watchers(&mut self, cx: &Context, id: Id, by: Principal) {
        self.keep_those_watching(cx, id, by.credential, |it| it != by.session);
    }

    /// The answer to a rename across shards does not have the moved directory's attributes. So its caller
    /// caches them no more, though it may be working there when another renames that directory.
    pub fn keep_the_mover(&mut self, cx: &Context, id: Id, steps: &[Step], by: Principal) {
        if steps.iter().any(|step| matches!(step, Step::Reparent(_))) {
            self.keep_those_watching(cx, id, by.credential, |it| it == by.session);
        }
    }

    fn keep_those_watching(
        &mut self,
        cx: &Context,
        id: Id,
        credential: u64,
        is_kept: impl Fn(SessionId) -> bool,
    ) {
        let Clients { caps, sessions, callbacks, .. } = self;
        let watchers = Vec::from_iter(callbacks.expected_holders(id));
        let watchers = watchers.into_iter().filter_map(|it| sessions.of(it));
        let holders = caps.holders(Cap::Inode(id)).filter_map(|it| sessions.get(it));
        for client in holders.chain(watchers) {
            cx.budget.charge_turn(1);
            if is_kept(client.session()) && client.may_be_using(cx, id) {
                callbacks.expect_hold(cx, id, Principal { credential, session: client.session() });
            }
        }
    }

    /// The same, if these steps rename or remove the directory.
    pub fn watch_a_move(&mut self, cx: &Context, id: Id, steps: &[Step], by: Principal) {
        if steps.iter().any(|step| matches!(step, Step::Reparent(_) | Step::Retire)) {
            self.keep_watchers(cx, id, by);
        }
    }

    /// `Ok` once no session but the request's may buffer changes to `id`.
    pub fn recall_buffer(
        &mut self,
        cx: &mut Context,
        id: Id,
        request: &Admitted,
    ) -> Result<(), Halt> {
        self.callbacks.check_not_kept(cx, id, request)?;
        Ok(self.callbacks.recall_buffer(cx, &mut self.sessions, id, request.session)?)
    }

    /// `Ok` once the read would see every buffered write to `id` that it must.
    pub fn see_buffered_writes(
        &mut self,
        cx: &mut Context,
        id: Id,
        read: &Admitted,
    ) -> Result<(), Halt> {
        self.callbacks.check_not_kept(cx, id, read)?;
        Ok(self.callbacks.see_buffered_writes(
            cx,
            (&mut self.sessions, &self.liveness),
            id,
            read,
        )?)
    }

    /// The client has unmounted, and caches nothing any more.
    pub fn goodbye(&mut self, cx: &mut Context, session: SessionId) {
        if let Some(client) = self.sessions.end(cx, session) {
            self.caps.stop_waiting_for(client);
        }
    }

    pub fn wake_the_limited(&mut self, cx: &mut Context) {
        self.limits.wake(cx, &self.sessions, |client| self.caps.awaits(client));
    }

    pub fn announce_for_writers(&mut self, cx: &mut Context) {
        self.callbacks.announce_for_writers(cx, &mut self.sessions);
    }

    /// Drops what has outlived its use, which keeps each component bounded.
    pub fn forget_old(&mut self, cx: &Context) {
        self.callbacks.forget_old(cx);
        self.warnings.forget_old(cx);
        self.deferrals.forget_old(cx);
        self.liveness.forget_old(cx, &self.sessions);
        self.seekers.forget_old(cx, &self.sessions);
        self.sessions.forget_departed(cx);
        self.listings.forget_old(cx.now());
        self.evictions.forget_old(cx.now());
        self.caps.sweep(&self.sessions, cx.now());
    }

    /// The region is leaving. Its capabilities stay until the export is durable, and then go in the
    /// bundle. Callbacks and queues of renames are not carried, and lapse by themselves.
    pub fn export(&mut self, cx: &mut Context, region: &Region) {
        self.liveness.export(cx, &self.sessions, region);
        self.listings.export(region);
    }

    pub fn check_invariants(&self, cx: &Context) {
        let Clients {
            warnings: _,
            changed_bytes: _,
            seekers: _,
            sessions,
            records: _,
            limits: _,
            caps,
            listings,
            liveness,
            callbacks,
            locks,
            evictions,
            renames,
            deferrals: _,
            pauses: _,
        } = self;
        sessions.check_invariants(cx);
        caps.check_invariants();
        listings.check_invariants(cx);
        liveness.check_invariants(cx);
        callbacks.check_invariants();
        locks.check_invariants();
        evictions.check_invariants(cx);
        renames.check_invariants();
    }
}
