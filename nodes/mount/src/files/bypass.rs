//! Which handles bypass the page cache.
//!
//! Writers should. The page cache shows their bytes before we have taken them, keeps a page locked while
//! we wait for other mounts, and cuts an append in two at a page boundary. But on some kernels io_uring
//! [loses its position](LostPositions) in such a handle, and nothing says at an `open` whether a ring
//! will ever use it. `journal/ring-positions.md` weighs the two.

use std::ops::Range;

use baton_client::Error;
use baton_fuse::{Caller, Errno, LostPositions, NodeId};
use baton_net::clock::tick as now;

use super::{Files, OpenFile};
use crate::caller::{Reader, stacks, system_call};
use crate::convert::Result;

impl Files {
    pub(super) fn bypasses_pages(&self, open: &OpenFile) -> bool {
        let abilities = &self.abilities;
        let must_refuse_stores = abilities.refuses_stores && open.may_be_stored_into();
        let is_kept_for_rings = match abilities.lost_positions {
            LostPositions::Never => false,
            // Its reads and writes pass the page cache by all the same.
            _ if open.flags & libc::O_DIRECT != 0 => true,
            LostPositions::Always => !must_refuse_stores,
            LostPositions::WithODirect | LostPositions::Unknown => false,
        };
        if open.appends() {
            // An append needs no position.
            true
        } else if is_kept_for_rings {
            false
        } else if abilities.maps_direct_files {
            // The pages of a file that keeps changing would only be dropped again, and the fetches
            // beside a writer that could map it would need the right to buffer.
            open.is_writable()
                || self.may_be_stored_into(open.node)
                || self.caches.ledger().is_contended(open.node, now())
        } else {
            // Linux refuses every shared mapping of such a handle.
            !open.uses_pages() || must_refuse_stores
        }
    }

    /// Before Linux 6.6 a handle with `O_DIRECT` is kept for rings, so its `mmap` cannot be refused. Its faults can.
    pub(super) async fn refuse_loose_mapping(
        &self,
        node: NodeId,
        caller: Caller,
        is_readahead: bool,
    ) -> Result<()> {
        if self.abilities.refuses_stores
            && self.may_be_stored_into(node)
            && Reader::mapped_for_writing(caller.thread).await?.contains(&node.ino().0)
            // A `read` then asks for the page that it needs, and sleeps, so that its call can be seen.
            && (is_readahead || system_call(caller.thread).await.is_none())
        {
            tracing::warn!(
                "a shared writable mapping gets SIGBUS, since it needs -o loose_mappings"
            );
            return Err(Errno::NODEV.into());
        }
        Ok(())
    }

    /// Such a mapping still gets the pages that others have fetched. Linux loses a store only beside a write-back
    /// of its page, so no sync vouches for a page that has had one.
    pub(super) fn refuse_loose_stores(&self, open: &OpenFile, pages: Range<u64>) -> Result<()> {
        if self.abilities.refuses_stores {
            tracing::warn!(
                "stores into a shared mapping count as lost, since they need -o loose_mappings"
            );
            open.file.lost(pages, &Error::Lost);
            return Err(Error::Lost.into());
        }
        Ok(())
    }

    /// Fails a read or write by io_uring after which Linux would leave the position where it was.
    /// Nothing says whether the call has an offset of its own. `flags` are the descriptor's now.
    pub(super) async fn refuse_if_position_is_lost(
        &self,
        open: &OpenFile,
        thread: u32,
        flags: i32,
    ) -> Result<()> {
        let may_be_lost = match self.abilities.lost_positions {
            LostPositions::Never => false,
            LostPositions::WithODirect => flags & libc::O_DIRECT != 0,
            LostPositions::Always | LostPositions::Unknown => true,
        };
        if open.is_direct && may_be_lost && stacks::works_for_a_ring(thread).await {
            // After this error libuv makes the call by a thread of its own.
            return Err(Errno::OPNOTSUPP.into());
        }
        Ok(())
    }
}
