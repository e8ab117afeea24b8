//! The versions of the wire that this process speaks.
//!
//! A test can have it stand for a later release, with `BATON_TEST_WIRES=OLDEST-NEWEST`. Only a build with
//! debug assertions has this, since no release speaks what it then does. See journal/rolling-upgrade.md.

use std::ops::RangeInclusive;

use baton_protocol::codec::{OLDEST_WIRE_VERSION, WIRE_VERSION};

pub fn spoken() -> RangeInclusive<u16> {
    #[cfg(debug_assertions)]
    if let Ok(range) = std::env::var("BATON_TEST_WIRES") {
        let (oldest, newest) = range.split_once('-').expect("a range has a dash");
        return oldest.parse().expect("a number")..=newest.parse().expect("a number");
    }
    OLDEST_WIRE_VERSION..=WIRE_VERSION
}

pub fn newest() -> u16 {
    *spoken().end()
}

/// The bits that this version inverts in a message's length. In a version that only tests have those are
/// all, so two ends that disagree on their connection's version understand no message.
pub fn length_mask(version: u16) -> u32 {
    if cfg!(debug_assertions) && version > WIRE_VERSION { u32::MAX } else { 0 }
}
