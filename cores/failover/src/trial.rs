//! Whether all of the store answers a server that wants its own shard back.
//!
//! After a partition, its connections to the store's daemons come back one by one. Its store heartbeat
//! needs only one of them, but a shard needs all, and its calls would wait for the last.

use baton_protocol::Tick;

use crate::{Effect, NoAnswer, TURN};

#[derive(Default)]
pub struct Trial {
    /// When the trial that is under way began.
    began: Option<Tick>,
    /// The same for the last that was passed.
    passed: Option<Tick>,
    due: Tick,
}

impl Trial {
    pub fn is_passed(&self, since: Tick) -> bool {
        self.passed >= Some(since)
    }

    /// Keeps trying until a trial that began no earlier than `since` has been passed.
    pub fn pursue(&mut self, now: Tick, since: Tick) -> Option<Effect> {
        if self.is_passed(since) || self.began.is_some() || now < self.due {
            return None;
        }
        self.began = Some(now);
        Some(Effect::TryWholeStore)
    }

    pub fn ended(&mut self, now: Tick, result: Result<(), NoAnswer>) {
        (self.passed, self.due) = (self.began.take().filter(|_| result.is_ok()), now + TURN);
    }

    /// The shard is home. Whatever takes it away again calls for a new trial.
    pub fn forget(&mut self) {
        self.passed = None;
    }
}
