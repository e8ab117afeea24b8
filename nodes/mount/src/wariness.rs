//! How long names are promised for. No I/O happens here.
//!
//! A name cannot be taken back while a call has its directory locked, and that call may be waiting
//! for the very change that wants the name. Then only the name's timeout ends the wait. So a mount
//! that has reason to expect this is **wary** for a while, and gives only brief timeouts.

use std::time::Duration;

use baton_protocol::Tick;

use crate::threads::TAKEN_IN_WITHIN;

const BRIEF: Duration = Duration::from_millis(100);
/// After the kernel has taken it in. It rounds a timeout up to its own tick, which may come late.
pub const BRIEF_IS_OVER_IN: Duration = Duration::from_millis(150);
const WARY_FOR: Duration = Duration::from_secs(60);
/// A new mount has had no time to see what the others are doing.
const WARY_AT_FIRST_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Wariness {
    until: Tick,
    long_promises_until: Tick,
    /// The same, of those that are being taken back.
    recalled_until: Tick,
}

impl Wariness {
    pub fn of_a_new_mount(now: Tick) -> Wariness {
        Wariness { until: now + WARY_AT_FIRST_FOR, ..Wariness::default() }
    }

    /// Returns whether the mount was at ease until now.
    pub fn alarm(&mut self, now: Tick) -> bool {
        std::mem::replace(&mut self.until, now + WARY_FOR) <= now
    }

    /// Given the most that the lease allows: a name's timeout, and by when it has surely run out.
    pub fn promise(&mut self, timeout: Duration, until: Tick, now: Tick) -> (Duration, Tick) {
        if now < self.until {
            return (timeout.min(BRIEF), until.min(now + TAKEN_IN_WITHIN + BRIEF_IS_OVER_IN));
        }
        self.long_promises_until = self.long_promises_until.max(until);
        (timeout, until)
    }

    pub fn long_promises_until(&self) -> Tick {
        self.long_promises_until.max(self.recalled_until)
    }

    /// Whether long promises are left over from before the alarm. The caller then takes them
    /// back while it still can, and calls [`Wariness::end_recall`].
    pub fn start_recall(&mut self, now: Tick) -> bool {
        let is_due = now < self.until.min(self.long_promises_until) && self.recalled_until < now;
        if is_due {
            self.recalled_until = std::mem::take(&mut self.long_promises_until);
        }
        is_due
    }

    /// `of` is what [`Wariness::long_promises_until`] said as it started.
    pub fn end_recall(&mut self, of: Tick) {
        if self.recalled_until == of {
            self.recalled_until = Tick(0);
        }
    }

    /// A name that is renamed keeps its timeout, and escapes a recall under way.
    pub fn renamed(&mut self, until: Tick) {
        self.long_promises_until = self.long_promises_until.max(until.min(self.recalled_until));
    }
}
