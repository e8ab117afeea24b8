//! Ties each call to the [`Generation`] in which it began.
//!
//! A call takes several steps, such as a lookup, a flush and a rename, and the client may expire
//! between any two. So the generation travels with the call's future, and every change that the
//! future asks for is checked against it, however deep in the call that is.

use std::time::Duration;

use baton_client_core::Core;
use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};

use crate::{Client, Error, Generation, Result};

tokio::task_local! {
    static BEGAN: Generation;
}

/// The generation of the call that is being polled. Outside any call, it is the current one.
pub(crate) fn of_the_call(core: &Core) -> Generation {
    BEGAN.try_with(|began| *began).unwrap_or(core.generation())
}

/// Fails if the client has expired since the call that is being polled began, or its caller has gone.
pub(crate) fn check(core: &Core) -> Result<()> {
    crate::caller::check()?;
    let is_current = of_the_call(core) == core.generation() || is_off(Defence::OldCallsAreVoid);
    if is_current { Ok(()) } else { Err(Error::Lost) }
}

impl Client {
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
