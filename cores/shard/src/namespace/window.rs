//! The aligned windows of a file, and how much a change has worn each.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::WINDOW;

/// What a change did to one window, for deciding when to compact it.
#[derive(Clone, Copy, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Wear {
    pub extents: usize,
    pub inline_bytes: u64,
    /// A block is now partly unused.
    pub frayed: bool,
}

/// By the number of the window.
pub type Written = BTreeMap<u64, Wear>;

pub fn window_range(window: u64) -> Range<u64> {
    window * WINDOW..(window + 1) * WINDOW
}
