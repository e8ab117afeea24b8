//! Remembers the reads of blocks that have failed, to notice when a program reads such a block well.

use std::ops::Range;

use lru::LruCache;
use parking_lot::Mutex;

use super::Block;

const BLOCKS_MAX: usize = 1024;

pub struct Damage {
    /// The stripes of each block that are in doubt. One that was missing has none: any read shows that it is back.
    doubts: Mutex<LruCache<Block, Vec<u64>>>,
}

impl Default for Damage {
    fn default() -> Damage {
        Damage { doubts: Mutex::new(LruCache::unbounded()) }
    }
}

impl Damage {
    pub fn note(&self, block: Block, stripes: Option<Range<u64>>) {
        let mut blocks = self.doubts.lock();
        let doubted = blocks.get_or_insert_mut(block, Vec::new);
        if let Some(stripes) = stripes {
            doubted.retain(|it| !stripes.contains(it));
            doubted.extend(stripes);
        }
        if blocks.len() > BLOCKS_MAX {
            blocks.pop_lru();
        }
    }

    /// These stripes have been read well. Returns whether that ends the last doubt about the block.
    pub fn ends_with(&self, block: Block, stripes: &Range<u64>) -> bool {
        let mut blocks = self.doubts.lock();
        let Some(doubted) = blocks.peek_mut(&block) else { return false };
        doubted.retain(|it| !stripes.contains(it));
        doubted.is_empty() && blocks.pop(&block).is_some()
    }
}
