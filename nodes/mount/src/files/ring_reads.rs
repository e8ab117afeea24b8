//! Reads by io_uring past the page cache, in a process that has a writable mapping of ours.
//!
//! If the buffer is in that mapping, its pages could be dropped before they are filled, and nothing says
//! where it is. But to pin a page for a read makes it dirty. So the buffer is elsewhere if all stores have been
//! written back, and none has come since before the read began. Otherwise the read fails. As a rule io_uring
//! then tries it again by itself, and meets no stores but those that have been made meanwhile.

use baton_fuse::{ALL_PAGES, Errno, NodeId};
use baton_net::clock::tick as now;
use baton_protocol::Tick;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::Files;
use crate::caller::Reader;
use crate::convert::Result;

/// To forget a thread costs it one more try.
const THREADS_MAX: usize = 4096;
/// io_uring tries a read 128 times, and each look drops pages. So only four of so many tries in a row get one.
const TRIES_IN_A_ROUND: u32 = 32;

#[derive(Clone, Copy, Default)]
struct RingReader {
    /// It has not pinned the buffer of its next read before this.
    pins_after: Tick,
    refusals: u32,
}

/// By their threads.
#[derive(Default)]
pub(super) struct RingReaders(Mutex<FxHashMap<u32, RingReader>>);

impl RingReaders {
    /// The thread's read is about to be answered.
    fn note(&self, thread: u32, refusals: u32) {
        let mut threads = self.0.lock();
        if threads.len() == THREADS_MAX {
            threads.clear();
        }
        threads.insert(thread, RingReader { pins_after: now(), refusals });
    }
}

impl Files {
    /// Fails unless the buffer of the thread's read is in none of these files.
    pub(super) async fn rule_out_buffer_in(
        &self,
        mut nodes: Vec<NodeId>,
        thread: u32,
    ) -> Result<()> {
        let mapped = Reader::mapped_for_writing(thread).await?;
        nodes.retain(|node| mapped.contains(&node.ino().0));
        if nodes.is_empty() {
            return Ok(());
        }
        let reader = self.ring_readers.0.lock().get(&thread).copied().unwrap_or_default();
        let is_elsewhere =
            reader.refusals < 4 && self.have_no_stores_since(&nodes, reader.pins_after).await;
        let refusals = if is_elsewhere { 0 } else { (reader.refusals + 1) % TRIES_IN_A_ROUND };
        self.ring_readers.note(thread, refusals);
        if is_elsewhere { Ok(()) } else { Err(Errno::OPNOTSUPP.into()) }
    }

    async fn have_no_stores_since(&self, nodes: &[NodeId], since: Tick) -> bool {
        for &node in nodes.iter().filter(|it| self.caches.may_have_stores(**it)) {
            self.caches.drop_around_fetches(node, ALL_PAGES).await;
            if self.caches.until_collected(node).await.is_err() {
                return false;
            }
        }
        !nodes.iter().any(|node| self.caches.pages(*node, |it| it.was_written_back_since(since)))
    }
}
