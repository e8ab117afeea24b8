//! Finds the blocks that are read too much for one gateway's link, for clients of wire 20, which take no hints.
//!
//! Every client asks the same gateway for a block, so that caches add up. In a launch wave one block
//! can draw more than a gigabyte a second. What goes beyond a limit is sent on to the other gateways.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::{BlockId, Id, Tick};

const WINDOW: Duration = Duration::from_millis(100);
/// Of one block in each window: about 1 Gbit/s.
const SHARE: u64 = 12 << 20;
/// A few readers at once are not worth a fetch by every gateway.
const BURST: u64 = 48 << 20;
/// Beyond this all are forgotten, and a hot one is soon found again.
const BLOCKS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Heat {
    cooled: Tick,
    served: BTreeMap<(Id, BlockId), u64>,
}

impl Heat {
    /// Counts a read, unless the block has had its share.
    pub fn is_hot(&mut self, now: Tick, key: (Id, BlockId), bytes: u32) -> bool {
        if now - self.cooled >= WINDOW {
            let windows = (now - std::mem::replace(&mut self.cooled, now)).div_duration_f64(WINDOW);
            self.served.retain(|_, served| {
                *served = served.saturating_sub((SHARE as f64 * windows) as u64);
                *served > 0
            });
        } else if self.served.len() >= BLOCKS_MAX {
            self.served.clear();
        }
        let served = self.served.entry(key).or_default();
        let is_hot = *served >= BURST;
        *served += if is_hot { 0 } else { bytes.into() };
        is_hot
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_is_hot_beyond_a_burst_and_its_share_and_no_other_is() {
        let (mut heat, key) =
            (Heat::default(), |number| (Id::ROOT, BlockId { number, ..BlockId::FIRST }));
        assert_eq!((0..100).filter(|_| !heat.is_hot(Tick(1), key(1), 1 << 20)).count(), 48);
        assert!(!heat.is_hot(Tick(1), key(2), 1 << 20));
        assert_eq!(
            (0..100).filter(|_| !heat.is_hot(Tick(0) + WINDOW, key(1), 1 << 20)).count(),
            12
        );
    }
}
