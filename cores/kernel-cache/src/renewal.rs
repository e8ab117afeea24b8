//! Counts what the kernel keeps asking about in one directory, to find when a listing would be cheaper.
//!
//! A name that the kernel already has can be given a long timeout only by a listing, which holds the
//! directory's lock. So the mount lists directories itself.

use std::time::Duration;

use baton_protocol::{Name, Tick};
use rustc_hash::FxHashMap;

/// Fewer requests than this never pay for a listing, unless one name is hot.
const REQUESTS_AT_LEAST: usize = 16;
const NAMES_COUNTED: usize = 256;
const REQUESTS_COUNT_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub struct Renewal {
    /// Since `since`: the revalidations of each name.
    names: FxHashMap<Name, u32>,
    since: Tick,
    pub is_running: bool,
    /// Path walks wait for the renewal until then.
    pub holds_until: Tick,
}

impl Renewal {
    fn count_at(&mut self, now: Tick) {
        if now - self.since > REQUESTS_COUNT_FOR || self.names.len() >= NAMES_COUNTED {
            self.names.clear();
            self.since = now;
        }
    }

    /// Counts a revalidation, and returns how many that name has had lately.
    pub fn asked_for_name(&mut self, name: &Name, now: Tick) -> u32 {
        self.count_at(now);
        let count = self.names.entry(name.clone()).or_default();
        *count += 1;
        *count
    }

    pub fn has_many_names(&self) -> bool {
        self.names.len() >= REQUESTS_AT_LEAST
    }

    /// Returns false if one is running already.
    pub fn start(&mut self) -> bool {
        !std::mem::replace(&mut self.is_running, true)
    }

    pub fn take_names(&mut self) -> Vec<Name> {
        self.names.drain().map(|(name, _)| name).collect()
    }

    pub fn is_idle(&self, now: Tick) -> bool {
        !self.is_running && now - self.since > REQUESTS_COUNT_FOR
    }
}
