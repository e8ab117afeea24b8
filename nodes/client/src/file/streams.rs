//! Fetching ahead of a reader that goes through a file in order, and dropping what it has passed.

use baton_client_core::View;
use baton_protocol::Source;

use super::read::{Piece, claim};
use crate::File;
use crate::blocks::Block;

impl File {
    pub(super) fn claim_and_read_ahead(&self, read: &View) -> Vec<Piece> {
        let driver = self.client.driver();
        let (intent, ahead) =
            self.readahead.lock().plan(read.range.clone(), &driver.blocks.streams);
        let pieces = claim(driver, self.id, read.range.clone(), &read.extents, intent);
        if let Some((ahead, intent)) = ahead
            && ahead.start < ahead.end.min(read.size)
            && let Some(view) = driver.with(|core| core.cached_view(self.id, ahead))
        {
            claim(driver, self.id, view.range, view.extents, intent);
        }
        // Such a file would push all else out of the cache, and then its own start. Its memory is used again instead.
        if read.size > driver.blocks.capacity() as u64
            && let Some(passed) = { self.readahead.lock().passed() }
            && let Some(view) = driver.with(|core| core.cached_view(self.id, passed))
        {
            for extent in view.extents {
                if let Source::Block { block: id, at, block_len: len, hash } = extent.source
                    && u64::from(at) + extent.len == u64::from(len)
                {
                    driver.blocks.evict(Block { id, file: self.id, len, hash });
                }
            }
        }
        pieces
    }
}
