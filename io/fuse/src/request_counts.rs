//! How many requests of each kind the kernel has made, and how long their answers took.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crate::request::opcode;

/// By opcode. The first is for those that are out of range.
pub struct RequestCounts([Counters; 64]);

#[derive(Default)]
struct Counters {
    requests: AtomicU64,
    nanos: AtomicU64,
}

pub struct RequestCount {
    /// FUSE's name for it, in lower case.
    pub operation: String,
    pub requests: u64,
    /// From the reading of each to its answer, and so without the time that its caller takes to wake.
    pub time: Duration,
}

/// A request that has been read. Its time counts once this is dropped.
pub(crate) struct Unanswered {
    counts: Arc<RequestCounts>,
    index: usize,
    since: Instant,
}

impl RequestCounts {
    pub(crate) fn new() -> Arc<RequestCounts> {
        Arc::new(RequestCounts(std::array::from_fn(|_| Counters::default())))
    }

    pub(crate) fn count(self: &Arc<Self>, opcode: u32, now: Instant) -> Unanswered {
        let index = Some(opcode as usize).filter(|it| *it < self.0.len()).unwrap_or(0);
        self.0[index].requests.fetch_add(1, Relaxed);
        Unanswered { counts: self.clone(), index, since: now }
    }

    pub fn total(&self) -> u64 {
        self.0.iter().map(|it| it.requests.load(Relaxed)).sum()
    }

    pub fn by_operation(&self) -> impl Iterator<Item = RequestCount> {
        opcode::NAMES.iter().map(|&(opcode, name)| RequestCount {
            operation: name.to_lowercase(),
            requests: self.0[opcode as usize].requests.load(Relaxed),
            time: Duration::from_nanos(self.0[opcode as usize].nanos.load(Relaxed)),
        })
    }
}

impl Drop for Unanswered {
    fn drop(&mut self) {
        self.counts.0[self.index].nanos.fetch_add(self.since.elapsed().as_nanos() as u64, Relaxed);
    }
}
