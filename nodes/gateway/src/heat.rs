//! Finds the blocks that are read too much for one gateway's link.
//!
//! Every client asks the same gateway for a block, so that caches add up. In a launch wave one block
//! can draw more than a gigabyte a second. What goes beyond a limit is sent on to the other gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{BlockId, Id, Tick};

const WINDOW: Duration = Duration::from_millis(100);
/// Of one block in one window: about 1 Gbit/s.
const BYTES_MAX: u64 = 12 << 20;
/// A hot block is among the first to be read in any window.
const BLOCKS_MAX: usize = 4096;

#[derive(Default)]
pub struct Heat {
    until: Tick,
    served: BTreeMap<(Id, BlockId), u64>,
}

impl Heat {
    /// Counts a read, and returns whether the block had already had its share.
    pub fn is_hot(&mut self, now: Tick, key: (Id, BlockId), bytes: u32) -> bool {
        if now >= self.until || self.served.len() >= BLOCKS_MAX {
            *self = Heat { until: now + WINDOW, served: BTreeMap::new() };
        }
        let served = self.served.entry(key).or_default();
        std::mem::replace(served, *served + u64::from(bytes)) >= BYTES_MAX
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_hot_beyond_its_share_of_a_window_and_no_other_is() {
        let (mut heat, key) =
            (Heat::default(), |number| (Id::ROOT, BlockId { number, ..BlockId::FIRST }));
        assert_eq!((0..100).filter(|_| !heat.is_hot(Tick(1), key(1), 1 << 20)).count(), 12);
        assert!(!heat.is_hot(Tick(1), key(2), 1 << 20));
        assert!(!heat.is_hot(Tick(1) + WINDOW, key(1), 1 << 20));
    }
}
