//! How recently an inode has changed, which decides whether its names are worth caching.
//!
//! Taking a name back shuts its directory's gate, and makes path walks wait. So names that are likely
//! to change soon are not promised. Only speed depends on these rules.

use std::time::Duration;

use baton_protocol::Tick;

/// How long after a change we expect another.
const UNSETTLED_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Unrest {
    ours_until: Tick,
    others_until: Tick,
}

impl Unrest {
    pub fn changed_by_us(&mut self, now: Tick) {
        self.ours_until = now + UNSETTLED_FOR;
    }

    pub fn changed_by_others(&mut self, now: Tick) {
        self.others_until = now + UNSETTLED_FOR;
    }

    pub fn is_ours_to_change(&self, now: Tick) -> bool {
        now < self.ours_until
    }

    pub fn is_others_to_change(&self, now: Tick) -> bool {
        now < self.others_until
    }
}
