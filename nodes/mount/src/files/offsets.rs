//! A descriptor's offset after an append that has not landed where the kernel meant it to.
//!
//! The kernel stores its own guess once we have answered. So the thread is stopped on its way out of the call,
//! and the offset is set through a copy of its descriptor.
//!
//! The result of a long append is set there too. All of it has landed with its first piece, and Linux stops short
//! if another thread takes the rest of the buffer away.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use baton_fuse::{InodeProbe, NodeId, apart, on_the_way_out, raise_result};
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::Piece;
use crate::caller::{Writer, processes};
use crate::threads::Pool;

/// Each thread that is yet to set it has a reference.
#[derive(Default)]
pub(super) struct TrueOffset {
    end: AtomicU64,
    setting: Mutex<()>,
}

impl TrueOffset {
    /// For a piece that has ended at `end`, and is about to succeed. `whole` is all that has landed with it, if that is more.
    pub async fn follow(
        self: &Arc<Self>,
        probe: &InodeProbe,
        node: NodeId,
        piece: &Piece,
        end: u64,
        whole: Option<Range<u64>>,
    ) {
        let thread = piece.caller.thread;
        let whole = whole.filter(|_| !processes::is_alone(thread));
        // Otherwise an earlier call's offset could be set over this one's.
        let is_in_place = end == piece.bytes().end && Arc::strong_count(self) == 1;
        if is_in_place && whole.is_none() {
            return;
        }
        let descriptor = Writer::of(thread, piece.flags).await.moves_offset_of();
        let descriptor = processes::process_of(thread).zip(descriptor);
        let setter = (!is_in_place && descriptor.is_some()).then(|| self.clone());
        match setter {
            Some(_) => self.end.store(end, SeqCst),
            None if whole.is_none() => return,
            None => {}
        }
        let (this, probe, (says, is_traced)) =
            (Arc::downgrade(self), probe.clone(), oneshot::channel());
        drop(Pool::Own.run(move || {
            let set = move || {
                let raised = whole.filter(|it| raise_result(thread, it.end - it.start));
                let setter = match raised {
                    Some(whole) => this.upgrade().inspect(|it| it.end.store(whole.end, SeqCst)),
                    None => setter,
                };
                let Some((this, (process, descriptor))) = setter.zip(descriptor) else { return };
                let _setting = this.setting.lock();
                _ = apart(|| {
                    let mut copy = File::from(probe.borrow((process, thread), descriptor, node)?);
                    copy.seek(SeekFrom::Start(this.end.load(SeqCst)))
                });
            };
            on_the_way_out(thread, |_| _ = says.send(()), set)
        }));
        _ = is_traced.await;
    }
}
