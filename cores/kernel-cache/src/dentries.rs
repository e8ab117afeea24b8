//! The names in one directory that the kernel has been promised.
//!
//! To take a name back the kernel must lock its directory. It also holds that lock for the whole
//! of a change that we make there, and that change may be waiting for another mount that is stuck
//! in the same way. So no names are promised in a directory while it is changing. That makes such a
//! wait rare, and a short timeout, whatever the lease, ends the waits that remain.

use std::time::Duration;

use baton_protocol::{Kind, Name, Tick};
use rustc_hash::FxHashMap;

/// How long after a change we expect another.
const UNSETTLED_FOR: Duration = Duration::from_secs(3);
/// Within a burst of our own changes, each would have to clear what the last one was promised.
const BURST_GAP: Duration = Duration::from_millis(5);
/// So many lookups without a change also end a burst.
const BURST_LOOKUPS: u32 = 16;

#[derive(Default)]
pub struct Dentries {
    promised: FxHashMap<Name, Tick>,
    /// Our own changes under way, and when the last one ended.
    changing: u32,
    changed_at: Option<Tick>,
    lookups_since: u32,
    /// When a change of ours last began, including one that needed no names cleared.
    touched_at: Option<Tick>,
    revoked_at: Option<Tick>,
}

impl Dentries {
    pub fn is_empty(&self) -> bool {
        self.promised.is_empty()
    }

    /// Whether a name of this kind, or an absent one, must not be cached just now.
    pub fn is_withheld(&self, kind: Option<Kind>, now: Tick) -> bool {
        self.is_withheld_for_us(kind, now) || self.is_withheld_for_others(kind, now)
    }

    pub fn is_withheld_for_us(&self, kind: Option<Kind>, now: Tick) -> bool {
        let within = |span| self.changed_at.is_some_and(|at| now < at + span);
        self.changing > 0
            || match kind {
                // Each create is preceded by the lookup of an absent name.
                None => within(UNSETTLED_FOR),
                Some(_) => within(BURST_GAP) && self.lookups_since <= BURST_LOOKUPS,
            }
    }

    /// Every path below a subdirectory needs its name, and few changes touch it, so it is exempt.
    pub fn is_withheld_for_others(&self, kind: Option<Kind>, now: Tick) -> bool {
        kind != Some(Kind::Directory) && self.revoked_at.is_some_and(|at| now < at + UNSETTLED_FOR)
    }

    /// Whether we have just changed the directory, and so are likely to change it again.
    pub fn is_ours_to_change(&self, now: Tick) -> bool {
        self.changed_at.max(self.touched_at).is_some_and(|at| now < at + UNSETTLED_FOR)
    }

    pub fn touch(&mut self, now: Tick) {
        self.touched_at = Some(now);
    }

    pub fn looked_up(&mut self) {
        self.lookups_since = self.lookups_since.saturating_add(1);
    }

    pub fn promise(&mut self, name: &Name, until: Tick) {
        let promised = self.promised.entry(name.clone()).or_default();
        *promised = until.max(*promised);
    }

    pub fn get(&self, name: &Name) -> Option<Tick> {
        self.promised.get(name).copied()
    }

    pub fn all(&self) -> impl Iterator<Item = (&Name, Tick)> {
        self.promised.iter().map(|(name, until)| (name, *until))
    }

    /// Another client has changed something in the directory.
    pub fn unsettle(&mut self, now: Tick) {
        self.revoked_at = Some(now);
    }

    pub fn begin_change(&mut self) {
        self.changing += 1;
    }

    pub fn end_change(&mut self, now: Tick) {
        self.changing = self.changing.saturating_sub(1);
        (self.changed_at, self.lookups_since) = (Some(now), 0);
    }

    /// The kernel has dropped every promised name, and a change has kept it from getting more.
    pub fn cleared(&mut self) {
        self.promised.clear();
    }

    pub fn sweep(&mut self, now: Tick) {
        self.promised.retain(|_, until| *until >= now);
        if self.promised.is_empty() {
            self.promised.shrink_to_fit();
        }
    }
}
