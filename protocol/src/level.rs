//! Levels of the stored format. `docs/format.md` says what each has added, and how to add one.

use std::fmt;
use std::sync::LazyLock;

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
    pub const L16: Level = Level(16);
    pub const L17: Level = Level(17);
    pub const L18: Level = Level(18);
    pub const NEWEST: Level = Level::L18;
    /// The last that needs no keepers. A cluster goes no further unless it is given some.
    pub const WITHOUT_KEEPERS: Level = Level::L16;
    /// Stands for the next level in tests, and no release will ever have it. Each value that is sealed
    /// with it has one more byte.
    pub const OF_TESTS: Level = Level(9999);

    /// The highest that this process reads.
    ///
    /// With `BATON_TEST_LEVEL` set, that is [`Level::OF_TESTS`]. Only a build with debug assertions has
    /// this, since no release opens such a store. See journal/rolling-upgrade.md.
    pub fn ceiling() -> Level {
        static IS_A_TEST: LazyLock<bool> =
            LazyLock::new(|| std::env::var_os("BATON_TEST_LEVEL").is_some());
        if cfg!(debug_assertions) && *IS_A_TEST { Level::OF_TESTS } else { Level::NEWEST }
    }

    /// Whether the logs are replicated on keepers from this level on.
    pub fn has_keepers(self) -> bool {
        self > Level::WITHOUT_KEEPERS && self != Level::OF_TESTS
    }

    /// The highest level up to this one that needs no keepers.
    pub fn without_keepers(self) -> Level {
        if self.has_keepers() { Level::WITHOUT_KEEPERS } else { self }
    }

    /// What comes between a value and a seal of this level.
    pub(crate) fn suffix(self) -> &'static [u8] {
        if self == Level::OF_TESTS { b"T" } else { b"" }
    }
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
