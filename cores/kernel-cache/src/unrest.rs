//! How recently an inode has changed, which decides whether its names are worth caching.
//!
//! Taking a name back shuts its directory's gate, and makes path walks wait. So names that are likely
//! to change soon are not promised. Only speed depends on these rules.

use std::time::Duration;

use baton_protocol::Tick;

/// How long after a change we expect another.
const UNSETTLED_FOR: Duration = Duration::from_secs(3);
/// Each create follows the lookup of an absent name. So many of those with no change among them are a search.
const MISSES_OF_A_SEARCH: u32 = 12;

#[derive(Default)]
pub struct Unrest {
    ours_until: Tick,
    others_until: Tick,
    misses: u32,
}

impl Unrest {
    pub fn changed_by_us(&mut self, now: Tick) {
        (self.ours_until, self.misses) = (now + UNSETTLED_FOR, 0);
    }

    pub fn changed_by_others(&mut self, now: Tick) {
        (self.others_until, self.misses) = (now + UNSETTLED_FOR, 0);
    }

    /// A name has been found absent.
    pub fn missed(&mut self) {
        self.misses += 1;
        if self.misses == MISSES_OF_A_SEARCH {
            *self = Unrest::default();
        }
    }

    pub fn is_ours_to_change(&self, now: Tick) -> bool {
        now < self.ours_until
    }

    pub fn is_others_to_change(&self, now: Tick) -> bool {
        now < self.others_until
    }
}
