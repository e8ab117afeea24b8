//! Which handles bypass the page cache.
//!
//! Every handle that can write does. The page cache would show a write's bytes before we have taken them,
//! and put them over a mapping's stores even if the write then fails. But on some kernels io_uring
//! [loses its position](LostPositions) in such a handle, so there its calls are refused.
//! `journal/direct-writes.md` weighs the two.

use baton_fuse::{Errno, LostPositions};
use baton_net::clock::tick as now;

use super::{Files, OpenFile};
use crate::caller::stacks;
use crate::convert::Result;

impl Files {
    pub(super) fn bypasses_pages(&self, open: &OpenFile) -> bool {
        let serves_rings = match self.abilities.lost_positions {
            LostPositions::Never => true,
            LostPositions::WithODirect | LostPositions::Unknown => open.flags & libc::O_DIRECT == 0,
            LostPositions::Always => false,
        };
        // A reader gains nothing by pages that would only be dropped again, and its fetches beside
        // a writer that could map the file would need the right to buffer.
        let are_pages_costly = || {
            self.may_be_stored_into(open.node)
                || self.caches.ledger().is_contended(open.node, now())
        };
        open.is_writable() || self.abilities.maps_direct_files && serves_rings && are_pages_costly()
    }

    pub(super) fn may_lose_position(&self, open: &OpenFile, flags: i32) -> bool {
        match self.abilities.lost_positions {
            LostPositions::Never => false,
            LostPositions::WithODirect => open.is_direct && flags & libc::O_DIRECT != 0,
            LostPositions::Always | LostPositions::Unknown => open.is_direct,
        }
    }

    /// Fails a read or write by io_uring after which Linux would leave the position where it was.
    /// Nothing says whether the call has an offset of its own. `flags` are the descriptor's now.
    pub(super) async fn refuse_if_position_is_lost(
        &self,
        open: &OpenFile,
        thread: u32,
        flags: i32,
    ) -> Result<()> {
        if self.may_lose_position(open, flags) && stacks::works_for_a_ring(thread).await {
            // After this error a recent libuv makes the call by a thread of its own.
            return Err(Errno::OPNOTSUPP.into());
        }
        Ok(())
    }
}
