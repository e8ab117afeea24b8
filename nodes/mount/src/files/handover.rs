//! The open files of a mount that is handed over. None has a lent page, so no originals are passed on.

use std::pin::pin;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_client::Handle;
use baton_fuse::{HandleId, NodeId, PAUSE};
use baton_kernel_cache::Standing;
use baton_protocol::{Id, Tick};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Files;
use super::open_file::Creation;

const LOOK_EVERY: Duration = Duration::from_millis(5);

#[derive(Serialize, Deserialize)]
pub struct FileEstate {
    number: HandleId,
    node: NodeId,
    id: Id,
    pub handle: Handle,
    flags: i32,
    is_direct: bool,
    creation: Option<Creation>,
    sought_end: Option<u64>,
    was_opened_whole: bool,
    /// By a read that has yet to come to the gate.
    least_size_seen: Option<u64>,
}

impl Files {
    /// For a fetch that is about to borrow pages. Drops know of it, and go around it, so the loan can end
    /// meanwhile. An heir begins it again. But a notice of a new size cannot go around it.
    pub(super) async fn rest_during_a_pause(&self, node: NodeId) {
        let mut is_over = pin!(self.rest_is_over.notified());
        if PAUSE.is_on() && self.borrows_pages(node) {
            let _rest = PAUSE.rest();
            while timeout(LOOK_EVERY, &mut is_over).await.is_err() && !PAUSE.does_work_await(node) {
            }
        }
    }

    pub fn end_rests(&self) {
        self.rest_is_over.notify_waiters();
    }

    /// `None` unless every call that we have answered is known to be done with its file. Otherwise no plan
    /// changes while the result lasts.
    pub fn stand_still(&self) -> Option<impl Sized> {
        let have_ended = self.erasures.have_ended() && self.long_appends.have_ended();
        have_ended.then(|| self.deadlines.stand_still())
    }

    pub fn bequeath(&self) -> Vec<FileEstate> {
        let all = self.handles.with_numbers().into_iter().map(|(number, open)| FileEstate {
            number,
            node: open.node,
            id: open.file.id(),
            handle: open.file.handle(),
            flags: open.flags,
            is_direct: open.is_direct,
            creation: *open.creation.lock(),
            sought_end: *open.sought_end.lock(),
            was_opened_whole: open.was_opened_whole.load(Relaxed),
            least_size_seen: self.deadlines.rule.lock().least_seen(open.node),
        });
        all.collect()
    }

    /// Each file is unverified until it has caught up.
    pub fn inherit(&self, files: Vec<FileEstate>) {
        for it in files {
            let mut open = self.opened(self.client.reopen(it.id, it.handle), it.node, it.flags);
            open.is_direct = it.is_direct;
            (open.creation, open.sought_end) = (it.creation.into(), it.sought_end.into());
            open.was_opened_whole = it.was_opened_whole.into();
            open.lingering.closed();
            self.handles.inherit(it.number, it.node, open);
            if let Some(least) = it.least_size_seen {
                let seen = Standing { until: Tick(0), sizes: least..=least, is_nameless: false };
                _ = self.deadlines.rule.lock().trust(it.node, seen, Tick(0));
            }
            self.deadlines.give_sign_of_life();
            self.plan(it.node, Some(it.id));
        }
    }
}
