//! What a keeper notes of a stored object, so that an older copy of that object is known for one.

use serde::{Deserialize, Serialize};

/// Names one state of an object that only swaps change. It is stored, in the index and on keepers' disks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub writer: Writer,
    /// How many swaps have made this state. An object that does not exist has none.
    pub swaps: u64,
    /// The store has the log's records below this position. Of any other object, it is a digest of what is counted.
    pub end: u64,
    /// How many of the swaps have added or removed a keeper.
    pub keeper_changes: u64,
}

/// One start of a shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Writer {
    pub term: u64,
    /// Drawn at random, since a store that has gone back hands out the same terms again.
    pub nonce: u64,
    /// The number of its first swap.
    pub first_swap: u64,
}

impl Stamp {
    /// For an object that counts its own changes, whoever makes them.
    pub fn of_count(swaps: u64, digest: u64) -> Stamp {
        Stamp { swaps, end: digest, ..Stamp::default() }
    }

    /// Whether this state is `earlier`, or can have come of it by swaps.
    ///
    /// Say that term 1 has made swaps 1 to 5, and the store goes back to swap 3. Then term 2 begins with swap 4,
    /// and none of its states follows swap 5, however many more it makes. Those of term 3 could, so nothing
    /// is built on a term's first swap before the keepers have noted it.
    pub fn follows(self, earlier: Stamp) -> bool {
        match self.writer == earlier.writer {
            true => self.swaps >= earlier.swaps,
            false => {
                self.writer.term > earlier.writer.term && self.writer.first_swap > earlier.swaps
            }
        }
    }
}
