//! Declines the pages that the kernel asks for around a fault, while gateways are crowded.
//!
//! The kernel then asks for the page that its program waits for, and the client library fetches more
//! than that only if its gateway has room. See `journal/kernel-read-ahead.md`.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use baton_fuse::Errno;
use baton_kernel_cache::{Crowd, Ruling};

use super::{Files, OpenFile};
use crate::convert::Result;

impl Files {
    pub(super) fn decline_if_a_dear_guess(&self, open: &OpenFile, fetch: Range<u64>) -> Result<()> {
        let (node, file) = (open.node, &open.file);
        let crowd = if open.has_been_read.load(Relaxed)
            || file.has_bandwidth_to_spare()
            || self.may_be_stored_into(node)
        {
            Crowd::None
        } else if file.is_in_a_crowd() {
            Crowd::Now
        } else {
            Crowd::Lately
        };
        match self.caches.pages(node, |pages| pages.declined.rule_on(fetch, crowd)) {
            Ruling::Fetch => {}
            Ruling::Decline => return Err(Errno::IO.into()),
            Ruling::Relent(empty) => {
                let caches = self.caches.clone();
                tokio::spawn(async move {
                    for pages in empty {
                        caches.drop_around_fetches(node, pages).await
                    }
                });
            }
        }
        Ok(())
    }
}
