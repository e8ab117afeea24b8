//! How recently an inode has changed, which decides whether its names are worth caching.
//!
//! Taking a name back shuts its directory's gate, and makes path walks wait. So names that are likely
//! to change soon are not promised. Only speed depends on these rules.

use std::time::Duration;

use baton_protocol::{Name, NameHash, Tick};

/// How long after a change we expect another.
const UNSETTLED_FOR: Duration = Duration::from_secs(3);
/// How long a directory gets no short names, once somebody has had to wait for one to time out.
const JAMMED_FOR: Duration = Duration::from_secs(10);
/// How long after a name has changed we expect it to change again, and for how many in a directory.
const RESTLESS_FOR: Duration = Duration::from_secs(60);
const RESTLESS_MAX: usize = 16;

#[derive(Default)]
pub struct Unrest {
    ours_until: Tick,
    others_until: Tick,
    jammed_until: Tick,
    /// The names that have changed last, oldest first, and until when each counts.
    restless: Vec<(NameHash, Tick)>,
}

impl Unrest {
    pub fn changed_by_us(&mut self, now: Tick) {
        self.ours_until = now + UNSETTLED_FOR;
    }

    pub fn changed_by_others(&mut self, now: Tick) {
        self.others_until = now + UNSETTLED_FOR;
    }

    pub fn name_changed(&mut self, name: &Name, now: Tick) {
        let hash = name.hashed();
        self.restless.retain(|(other, until)| *other != hash && now < *until);
        if self.restless.len() == RESTLESS_MAX {
            self.restless.remove(0);
        }
        self.restless.push((hash, now + RESTLESS_FOR));
    }

    pub fn is_restless(&self, name: &Name, now: Tick) -> bool {
        let wanted = name.hashed();
        self.restless.iter().any(|(hash, until)| now < *until && *hash == wanted)
    }

    pub fn has_restless_names(&self, now: Tick) -> bool {
        self.restless.last().is_some_and(|(_, until)| now < *until)
    }

    pub fn jam(&mut self, now: Tick) {
        self.jammed_until = now + JAMMED_FOR;
    }

    pub fn is_ours_to_change(&self, now: Tick) -> bool {
        now < self.ours_until
    }

    pub fn is_others_to_change(&self, now: Tick) -> bool {
        now < self.others_until
    }

    pub fn is_jammed(&self, now: Tick) -> bool {
        now < self.jammed_until
    }
}
