//! Levels of the stored format. `docs/format.md` says what each has added, and how to add one.

use std::fmt;

use serde::{Deserialize, Serialize};

/// A release reads every level up to its newest, and writes nothing that is above its cluster's. That
/// only rises, and only once every server and gateway can read it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Level(pub u16);

impl Level {
    /// The oldest that any release reads.
    pub const FIRST: Level = Level(12);
    pub const L13: Level = Level(13);
    pub const L14: Level = Level(14);
    pub const L15: Level = Level(15);
    pub const NEWEST: Level = Level::L15;
}

impl Default for Level {
    fn default() -> Level {
        Level::FIRST
    }
}

impl fmt::Display for Level {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}
