//! Tells at once whether a set of names that a client has looked up is still as it was, however large the set is.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;

use baton_net::clock;
use baton_protocol::Tick;

/// Counts how often the client has had to forget any name.
#[derive(Default)]
pub struct Revocations(AtomicU64);

/// The default has lapsed.
#[derive(Clone, Copy, Default)]
pub struct Lease {
    revocations: u64,
    until: Tick,
}

impl Revocations {
    /// A lease on no name yet.
    pub fn begin(&self) -> Lease {
        Lease { revocations: self.0.load(SeqCst), until: Tick(u64::MAX) }
    }

    pub fn count_one(&self) {
        self.0.fetch_add(1, SeqCst);
    }

    pub fn spare(&self, lease: Lease) -> bool {
        self.0.load(SeqCst) == lease.revocations && clock::tick() < lease.until
    }
}

impl Lease {
    pub fn until(self) -> Tick {
        self.until
    }

    /// Also covers a name that was `asked` for after this lease began.
    pub fn and(self, asked: Tick, valid_for: Duration) -> Lease {
        Lease { until: self.until.min(asked + valid_for), ..self }
    }
}
