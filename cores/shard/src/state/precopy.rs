//! The dirty keys that an importer has been sent ahead of a move, and has logged.

use serde::{Deserialize, Serialize};

use super::dirty::Dirty;

/// The first `count` chunks of one series. Later series of an exporter compare greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrecopyCursor {
    /// The exporter's term, and a count within that term.
    pub series: (u64, u64),
    pub count: u32,
}

impl PrecopyCursor {
    pub fn includes(self, other: PrecopyCursor) -> bool {
        self.series == other.series && self.count >= other.count
    }

    pub fn next(self) -> PrecopyCursor {
        PrecopyCursor { count: self.count.saturating_add(1), ..self }
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct PrecopyBuffer {
    pub cursor: PrecopyCursor,
    pub dirty: Dirty,
}

impl PrecopyBuffer {
    pub fn add(&mut self, cursor: PrecopyCursor, chunk: &Dirty) {
        if self.cursor.series != cursor.series {
            self.dirty = Dirty::default();
        }
        self.cursor = cursor;
        self.dirty.overlay(chunk);
    }
}
