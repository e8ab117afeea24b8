//! Sets what [travels with a call](crate::call), and tells of the client's generation.

use std::time::Duration;

use baton_protocol::Tick;

use crate::call::{BEGAN, CALLER, UNTIL, USER};
use crate::{Caller, Client, Generation};

impl Client {
    /// Runs `call` for somebody who may [go away](Client::withdraw_call). Without one it is seen through.
    pub fn called_by<F: Future>(
        caller: Option<Caller>,
        call: F,
    ) -> impl Future<Output = F::Output> {
        CALLER.scope(caller, call)
    }

    /// Names the user behind `call`, in the place of [`Options::user`](crate::Options::user).
    pub fn on_behalf_of<F: Future>(user: u32, call: F) -> impl Future<Output = F::Output> {
        USER.scope(user, call)
    }

    /// The call begins no further change, and those that it is waiting for are withdrawn.
    pub fn withdraw_call(&self, caller: &Caller) {
        self.driver().withdraw(|| caller.leave());
    }

    /// Returns once every change that has been withdrawn is answered, or past its deadline.
    pub async fn outwait_withdrawn_calls(&self) {
        let driver = self.driver();
        while driver.with(|core| core.may_orphans_be_made()) {
            driver.host.sleep(driver.host.leases().read / 16).await;
        }
    }

    /// The removals, renames and changes of attributes of `call` are made before the host's clock reaches
    /// `until`, whoever is frozen meanwhile. Otherwise they are never made, and fail with `Overdue`.
    pub fn no_later_than<F: Future>(until: Tick, call: F) -> impl Future<Output = F::Output> {
        UNTIL.scope(until, call)
    }

    /// How many times the client has found that it had expired.
    pub fn generation(&self) -> Generation {
        self.driver().with(|core| core.generation())
    }

    /// Runs `call` as one that began in `generation`. If that is over, or once it is, the call's
    /// changes fail with [`Error::Lost`], and so do those through any file that it opens.
    pub fn began_in<F: Future>(generation: Generation, call: F) -> impl Future<Output = F::Output> {
        BEGAN.scope(generation, call)
    }

    /// Makes one call of several steps. It begins now, unless it is part of an earlier one.
    pub fn as_one_call<F: Future>(&self, call: F) -> impl Future<Output = F::Output> + use<F> {
        BEGAN.scope(BEGAN.try_with(|began| *began).unwrap_or_else(|_| self.generation()), call)
    }

    /// The generation, and until when its locks are sure to stand. See [`Core::announce_locks`].
    pub fn announce_locks(&self, has_exclusive: bool) -> (Generation, Tick) {
        self.driver().with(|core| (core.generation(), core.announce_locks(has_exclusive)))
    }

    /// No neighbour has read what was announced before `generation` began.
    pub fn withdraw_announcements_before(&self, generation: Generation) {
        self.driver().with(|core| {
            if core.generation() == generation {
                core.withdraw_old_announcements();
            }
        })
    }

    /// See [`Core::follow_neighbours`].
    pub fn follow_neighbours(&self, until: Tick) {
        self.driver().with(|core| core.follow_neighbours(until))
    }

    /// See [`Core::expire_with_a_neighbour`].
    pub fn expire_with_a_neighbour(&self) {
        self.driver().with(|core| core.expire_with_a_neighbour())
    }

    /// The number of its last loss, from 1, unless all are acknowledged, or mended and reported.
    pub fn last_loss(&self) -> Option<u64> {
        self.driver().with(|core| core.last_loss())
    }

    /// The generation, and for how long it may have been over without the client's knowing.
    pub fn standing(&self) -> (Generation, Option<Duration>) {
        self.driver().with(|core| (core.generation(), core.lease_lapsed_for()))
    }
}
