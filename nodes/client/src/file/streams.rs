//! Fetching ahead of a reader that goes through a file in order, and dropping what it has passed.

use baton_client_core::View;
use baton_protocol::Source;

use super::read::claim;
use crate::File;
use crate::blocks::{Block, Intent};

impl File {
    pub(super) fn read_ahead(&self, read: &View) {
        let driver = self.client.driver();
        let ahead = self.readahead.lock().ahead_of(read.range.clone(), &driver.blocks.streams);
        if let Some(ahead) = ahead.filter(|ahead| ahead.start < ahead.end.min(read.size))
            && let Some(view) = driver.with(|core| core.cached_view(self.id, ahead))
        {
            claim(driver, self.id, view.range, view.extents, Intent::ReadAhead);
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
    }
}
