//! The names in one directory that the kernel has been promised. No I/O happens here.
//!
//! To take a name back the kernel must lock its directory. It also holds that lock for the whole
//! of a change that we make there, and that change may be waiting for another mount in the same
//! plight. So no names are promised in a directory while it is changing.

use std::time::Duration;

use baton_protocol::{Kind, Name, Tick};
use rustc_hash::FxHashMap;

/// How long after a change we expect another, and so promise no file's name.
const FILES_WITHHELD_FOR: Duration = Duration::from_secs(3);
/// Every path below a subdirectory needs its name, so those are promised again sooner.
const SUBDIRECTORIES_WITHHELD_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Dentries {
    promised: FxHashMap<Name, Tick>,
    /// Our own changes under way, and when the last one ended.
    changing: u32,
    changed_at: Option<Tick>,
    /// When anybody last changed the directory, as far as we know.
    unsettled_at: Option<Tick>,
}

impl Dentries {
    pub fn is_empty(&self) -> bool {
        self.promised.is_empty()
    }

    pub fn is_withheld(&self, kind: Option<Kind>, now: Tick) -> bool {
        let (since, pause) = match kind {
            Some(Kind::Directory) => (self.changed_at, SUBDIRECTORIES_WITHHELD_FOR),
            _ => (self.unsettled_at, FILES_WITHHELD_FOR),
        };
        self.changing > 0 || since.is_some_and(|since| now < since + pause)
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

    pub fn unsettle(&mut self, now: Tick) {
        self.unsettled_at = Some(now);
    }

    pub fn begin_change(&mut self) {
        self.changing += 1;
    }

    pub fn end_change(&mut self, now: Tick) {
        self.changing = self.changing.saturating_sub(1);
        (self.changed_at, self.unsettled_at) = (Some(now), Some(now));
    }

    /// The kernel has dropped them all, and a change has kept it from getting more.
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
