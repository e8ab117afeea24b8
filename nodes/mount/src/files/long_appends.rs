//! The appends that Linux sends in several pieces. Either all have landed with the first, or the right to
//! buffer keeps other mounts from appending between them.
//!
//! No piece is marked as the last. But the call has the inode's lock throughout, so it has ended once somebody
//! else has had that lock. Until then its thread's piece at the next offset counts as the call's next.
//! But a piece is answered from what has landed already only if its thread is seen to be still in that call.

use std::collections::hash_map::Entry;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_client::File;
use baton_fuse::{Errno, NodeId, Piece};
use baton_kernel_cache::duties::Driver;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::sleep;

use super::{Files, OpenFile};
use crate::caller::WriteId;
use crate::convert::{Failure, Result};
use crate::kernel::Caches;

/// Of a call's waits for the lock, each of which takes a thread.
const WAITS_MAX: usize = 4;
/// One call after another could keep other mounts out for ever. So this often, a piece waits for them to
/// have their turn, in case it begins a call.
const TURN_EVERY: Duration = Duration::from_millis(100);
const TURN_PATIENCE: Duration = Duration::from_millis(20);

pub(super) struct LongAppends {
    caches: Arc<Caches>,
    calls: Mutex<FxHashMap<NodeId, Call>>,
}

struct Call {
    newest: Arc<Cut>,
    waits: Arc<Semaphore>,
    turn_is_due: Instant,
    /// Other mounts are kept out while this lasts.
    _alone: Option<oneshot::Sender<()>>,
}

/// The end of one piece, after which its call may go on.
pub(super) struct Cut {
    node: NodeId,
    thread: u32,
    offset: u64,
    pub rest: Mutex<Option<Rest>>,
}

/// What has landed with a call's first piece, and is yet to be answered for.
pub(super) struct Rest {
    pub of: WriteId,
    pub landed: Range<u64>,
    /// Why no more has.
    pub failure: Option<Failure>,
}

impl Cut {
    fn after(node: NodeId, piece: &Piece, rest: Option<Rest>) -> Arc<Cut> {
        Arc::new(Cut {
            node,
            thread: piece.caller.thread,
            offset: piece.bytes().end,
            rest: rest.into(),
        })
    }
}

impl LongAppends {
    pub fn new(caches: Arc<Caches>) -> Arc<LongAppends> {
        Arc::new(LongAppends { caches, calls: Mutex::default() })
    }

    pub fn begin(
        self: &Arc<Self>,
        node: NodeId,
        piece: &Piece,
        alone: Option<oneshot::Sender<()>>,
    ) -> Arc<Cut> {
        let call = Call {
            newest: Cut::after(node, piece, None),
            waits: Arc::new(Semaphore::new(WAITS_MAX)),
            turn_is_due: Instant::now() + TURN_EVERY,
            _alone: alone,
        };
        self.wait_for_end(self.calls.lock().entry(node).insert_entry(call).get())
    }

    /// `None` unless the piece goes on with such a call. Fails if its bytes may have landed already, and may not.
    pub async fn resume(
        self: &Arc<Self>,
        open: &OpenFile,
        piece: &Piece,
    ) -> Result<Option<Arc<Cut>>> {
        let (node, thread) = (open.node, piece.caller.thread);
        let Some(is_due) = self.calls.lock().get(&node).map(|it| it.turn_is_due) else {
            return Ok(None);
        };
        let gives_a_turn = is_due <= Instant::now();
        if gives_a_turn {
            give_a_turn(&open.file).await;
        }
        let newest = self.calls.lock().get(&node).map(|it| it.newest.clone());
        let goes_on = newest.and_then(|it| it.rest.lock().as_ref()?.of.goes_on());
        let mut calls = self.calls.lock();
        let Some(mut call) = calls.remove(&node) else { return Ok(None) };
        if (call.newest.thread, call.newest.offset) != (thread, piece.offset) {
            return Ok(None);
        } else if gives_a_turn {
            call.turn_is_due = Instant::now() + TURN_EVERY;
        }
        let rest = call.newest.rest.lock().take();
        // Linux may have cut the call short, and then its thread's next append has this very offset.
        if rest.is_some() && !goes_on.ok_or(Errno::INTR)? {
            return Ok(None);
        }
        call.newest = Cut::after(node, piece, rest);
        Ok(Some(self.wait_for_end(calls.entry(node).or_insert(call))))
    }

    /// Only a wait that began under the newest piece proves anything. An older one may have had the lock before the call.
    fn wait_for_end(self: &Arc<Self>, call: &Call) -> Arc<Cut> {
        let (this, cut, waits) = (self.clone(), call.newest.clone(), call.waits.clone());
        tokio::spawn(async move {
            let _wait = waits.acquire().await;
            if this.calls.lock().get(&cut.node).is_some_and(|it| Arc::ptr_eq(&it.newest, &cut)) {
                Driver::pass_lock(&*this.caches, cut.node).await;
                this.end_at(&cut);
            }
        });
        call.newest.clone()
    }

    /// The call has no piece after this cut.
    pub fn end_at(&self, cut: &Arc<Cut>) {
        if let Entry::Occupied(call) = self.calls.lock().entry(cut.node)
            && Arc::ptr_eq(&call.get().newest, cut)
        {
            call.remove();
        }
    }

    pub fn have_ended(&self) -> bool {
        self.calls.lock().is_empty()
    }

    /// Another kind of request has arrived for which the kernel holds the inode's lock.
    pub fn heard_with_the_lock(&self, node: NodeId) {
        self.calls.lock().remove(&node);
    }
}

impl Files {
    /// Keeps others out until the piece's call has ended.
    pub(super) async fn begin_long_append(
        self: &Arc<Self>,
        open: &OpenFile,
        piece: &Piece,
    ) -> Result<Arc<Cut>> {
        give_a_turn(&open.file).await;
        let (alone, ended) = oneshot::channel();
        self.keep_others_out(open, async { _ = ended.await }).await?;
        Ok(self.long_appends.begin(open.node, piece, Some(alone)))
    }
}

async fn give_a_turn(file: &File) {
    let began = Instant::now();
    while file.is_taking_pages_back() && began.elapsed() < TURN_PATIENCE {
        sleep(Duration::from_millis(1)).await;
    }
}
