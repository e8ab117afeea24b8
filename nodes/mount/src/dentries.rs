//! The names in one directory that the kernel has been promised. No I/O happens here.
//!
//! To take a name back the kernel must lock its directory. It also holds that lock for the whole
//! of a change that we make there, and that change may be waiting for another mount in the same
//! plight. So no names are promised in a directory while it is changing.

use std::time::Duration;

use baton_protocol::{Name, Tick};
use rustc_hash::FxHashMap;

/// How long after a change we expect another.
const UNSETTLED_FOR: Duration = Duration::from_secs(3);

/// Every path below a subdirectory needs its name, and few changes touch it, so it is given up
/// only for those.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub enum Class {
    /// Anything but a directory, and names that are absent.
    File,
    Directory,
}

#[derive(Default)]
pub struct Dentries {
    promised: FxHashMap<Name, (Class, Tick)>,
    /// By class: our own changes under way, and until when others are expected.
    changing: [u32; 2],
    unsettled_until: [Tick; 2],
}

impl Dentries {
    pub fn is_empty(&self) -> bool {
        self.promised.is_empty()
    }

    pub fn is_withheld(&self, class: Class, now: Tick) -> bool {
        (class as usize..2).any(|by| self.changing[by] > 0 || now < self.unsettled_until[by])
    }

    pub fn promise(&mut self, name: &Name, class: Class, until: Tick) {
        let promised = self.promised.entry(name.clone()).or_insert((class, until));
        *promised = (class, until.max(promised.1));
    }

    pub fn get(&self, name: &Name) -> Option<(Class, Tick)> {
        self.promised.get(name).copied()
    }

    /// The promises that a change of this class could run into.
    pub fn up_to(&self, class: Class) -> impl Iterator<Item = (&Name, Tick)> {
        let concerned = self.promised.iter().filter(move |(_, (of, _))| *of <= class);
        concerned.map(|(name, (_, until))| (name, *until))
    }

    pub fn unsettle(&mut self, class: Class, now: Tick) {
        self.unsettled_until[class as usize] = now + UNSETTLED_FOR;
    }

    pub fn begin_change(&mut self, class: Class) {
        self.changing[class as usize] += 1;
    }

    pub fn end_change(&mut self, class: Class, now: Tick) {
        self.changing[class as usize] = self.changing[class as usize].saturating_sub(1);
        self.unsettle(class, now);
    }

    /// The kernel has dropped all that [`Dentries::up_to`] named, and a change has kept it from
    /// getting more.
    pub fn cleared(&mut self, class: Class) {
        self.promised.retain(|_, (of, _)| *of > class);
    }

    pub fn sweep(&mut self, now: Tick) {
        self.promised.retain(|_, (_, until)| *until >= now);
        if self.promised.is_empty() {
            self.promised.shrink_to_fit();
        }
    }
}
