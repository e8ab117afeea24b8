//! Whether most keepers answer a server that would take a shard from a host that may be alive.
//!
//! Such a host goes on through the store while most keepers are away, and a successor would wait for them. A server
//! learns of their absence only seconds later by itself, so it asks them first.

use std::time::Duration;

use baton_protocol::Tick;

use crate::{Effect, NoAnswer, TURN};

/// For so long an answer counts.
const FRESH: Duration = Duration::from_millis(600);

#[derive(Default)]
pub struct RollCall {
    pub has_keepers: bool,
    is_under_way: bool,
    counts_until: Tick,
    due: Tick,
}

impl RollCall {
    pub fn is_answered(&self, now: Tick) -> bool {
        !self.has_keepers || now < self.counts_until
    }

    /// Keeps the answer fresh for as long as it is called.
    pub fn pursue(&mut self, now: Tick) -> Option<Effect> {
        let is_due = self.has_keepers && !self.is_under_way && self.due <= now;
        self.is_under_way |= is_due;
        is_due.then_some(Effect::CallKeepers)
    }

    pub fn ended(&mut self, now: Tick, result: Result<(), NoAnswer>) {
        (self.is_under_way, self.due) = (false, now + TURN);
        self.counts_until = if result.is_ok() { now + FRESH } else { now };
    }
}
