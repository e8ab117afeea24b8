//! A descriptor's offset after an append that has not landed where the kernel meant it to.
//!
//! The kernel stores its own guess once we have answered. So the thread is stopped on its way out of the call,
//! and the offset is set through a copy of its descriptor.

use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use baton_fuse::{InodeProbe, NodeId, apart, on_the_way_out};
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
    /// For a piece that has ended at `end`, and is about to succeed.
    pub async fn follow(
        self: &Arc<Self>,
        probe: &InodeProbe,
        node: NodeId,
        piece: &Piece,
        end: u64,
    ) {
        // Otherwise an earlier call's offset could be set over this one's.
        if end == piece.bytes().end && Arc::strong_count(self) == 1 {
            return;
        }
        let thread = piece.caller.thread;
        let descriptor = Writer::of(thread, piece.flags).await.moves_offset_of();
        let Some((process, descriptor)) = processes::process_of(thread).zip(descriptor) else {
            return;
        };
        self.end.store(end, SeqCst);
        let (this, probe, (says, is_traced)) = (self.clone(), probe.clone(), oneshot::channel());
        drop(Pool::Own.run(move || {
            let set = move || {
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
