//! Files of which another mount keeps writes, because the store does not take them.
//!
//! `splice` and its like stop at the kernel's size and ask nothing first. So if the file is open for reading, the kernel is given the
//! size that includes those writes. They then ask for a page, and we fail that. If the writes are
//! lost instead, that size is too great and nobody tells us, so we keep asking until it is right.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use baton_client::Error;
use baton_kernel_cache::Pages;
use baton_protocol::Id;
use parking_lot::Mutex;

use super::{Files, OpenFile};
use crate::convert::Result;

const ASK_EVERY: Duration = Duration::from_millis(500);

/// Each of these files has a task that removes it.
#[derive(Default)]
pub(super) struct KeptElsewhere(Mutex<BTreeMap<Id, Kept>>);

struct Kept {
    why: Error,
    /// The writes have been heard of since the task last asked.
    is_confirmed: bool,
}

impl Files {
    /// See [`UpperCache::kept_elsewhere`](baton_client::UpperCache::kept_elsewhere).
    pub fn hear_of_kept_writes(self: &Arc<Self>, id: Id, why: &Error) -> bool {
        self.nodes_of(id).into_iter().for_each(|it| self.caches.pages(it, Pages::missed_a_write));
        let kept = Kept { why: why.clone(), is_confirmed: true };
        if self.kept_elsewhere.0.lock().insert(id, kept).is_none() {
            tokio::spawn(self.clone().follow_kept_writes(id));
        }
        self.nodes_of(id).into_iter().any(|node| self.any_of(node, OpenFile::uses_pages))
    }

    async fn follow_kept_writes(self: Arc<Self>, id: Id) {
        loop {
            tokio::time::sleep(ASK_EVERY).await;
            self.kept_elsewhere.0.lock().entry(id).and_modify(|it| it.is_confirmed = false);
            // Whoever opens a file sets its size right.
            if self.nodes_of(id).into_iter().any(|node| self.any_of(node, |_| true)) {
                self.catch_up_all_nodes(id).await;
            }
            let mut files = self.kept_elsewhere.0.lock();
            if !files[&id].is_confirmed {
                files.remove(&id);
                return;
            }
        }
    }

    /// Fails a read of pages that has met the file's end, if the kernel may still believe in kept writes
    /// beyond that. It can ignore a short read, and would then show zeros in their place.
    pub(super) fn check_end(&self, open: &OpenFile, end: u64) -> Result<()> {
        let why = self.kept_elsewhere.0.lock().get(&open.file.id()).map(|it| it.why.clone());
        let is_short = |_: &_| self.caches.size(open.node, |size| size.may_seem_longer_than(end));
        why.filter(is_short).map_or(Ok(()), |why| Err(why.into()))
    }
}
