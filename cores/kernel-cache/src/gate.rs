//! The long names in one directory, and the gate that keeps the kernel from using them.
//!
//! Before the kernel uses any name in a directory, it checks the directory's permissions, and asks
//! us first if the directory's attributes have timed out. That check is the **gate**. Attributes
//! time out with the lease, so the names behind them may have a much longer timeout of their own.
//!
//! Dropping a name needs the directory's lock, and dropping attributes does not. So a revoked long
//! name first becomes **doubtful**, which shuts the gate: the directory's attributes are dropped and
//! get no new timeout, and path walks wait until the name has been dropped too.

use std::time::Duration;

use baton_protocol::{Name, Tick};
use rustc_hash::FxHashSet;

/// Listing a name to renew its attributes costs about this fraction of a request for them.
const NAMES_PER_REQUEST: usize = 32;
/// Fewer requests for attributes than this never pay for a listing.
const REQUESTS_AT_LEAST: usize = 16;
const REQUESTS_COUNT_FOR: Duration = Duration::from_millis(500);

/// A place in the order in which a ledger's names became doubtful.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Doubt(pub(crate) u64);

/// Doubtful names that are dropped together.
struct Batch {
    names: FxHashSet<Name>,
    oldest: Doubt,
}

#[derive(Default)]
pub struct Gate {
    trusted: FxHashSet<Name>,
    /// One batch is dropped at a time, while the next gathers.
    dropping: Option<Batch>,
    waiting: Option<Batch>,
    /// Requests for the attributes of files here, and when the count began.
    requests: (usize, Tick),
    is_being_renewed: bool,
}

impl Gate {
    pub fn is_shut(&self) -> bool {
        self.batches().next().is_some()
    }

    /// Whether a name that became doubtful at `doubt` or earlier has yet to be dropped.
    pub fn is_shut_by(&self, doubt: Doubt) -> bool {
        self.batches().any(|batch| batch.oldest <= doubt)
    }

    fn batches(&self) -> impl Iterator<Item = &Batch> {
        self.dropping.iter().chain(&self.waiting)
    }

    pub fn is_empty(&self) -> bool {
        self.trusted.is_empty() && !self.is_shut()
    }

    pub fn trusts(&self, name: &Name) -> bool {
        self.trusted.contains(name)
    }

    /// Whether the kernel may have this name with a long timeout.
    pub fn covers(&self, name: &Name) -> bool {
        self.trusts(name) || self.batches().any(|batch| batch.names.contains(name))
    }

    pub fn promise(&mut self, name: &Name) {
        assert!(!self.is_shut(), "a long name was promised behind a shut gate");
        self.trusted.insert(name.clone());
    }

    pub fn doubt(&mut self, name: &Name, doubt: Doubt) {
        self.trusted.remove(name);
        self.gather(doubt).insert(name.clone());
    }

    pub fn doubt_all(&mut self, doubt: Doubt) {
        if !self.trusted.is_empty() {
            let names = std::mem::take(&mut self.trusted);
            self.gather(doubt).extend(names);
        }
    }

    fn gather(&mut self, oldest: Doubt) -> &mut FxHashSet<Name> {
        &mut self.waiting.get_or_insert(Batch { names: FxHashSet::default(), oldest }).names
    }

    /// `None` if nothing is doubtful, or if another drop is under way.
    pub fn start_drop(&mut self) -> Option<(Vec<Name>, Doubt)> {
        if self.dropping.is_some() {
            return None;
        }
        self.dropping = self.waiting.take();
        self.dropping.as_ref().map(|batch| (batch.names.iter().cloned().collect(), batch.oldest))
    }

    pub fn end_drop(&mut self, oldest: Doubt) {
        self.dropping.take_if(|batch| batch.oldest == oldest);
    }

    /// Counts a request for the attributes of a file here. Once such requests have cost as much as
    /// a listing would, returns how many names are worth listing.
    pub fn start_renewal(&mut self, now: Tick) -> Option<usize> {
        if self.is_being_renewed {
            return None;
        }
        if now - self.requests.1 > REQUESTS_COUNT_FOR {
            self.requests = (0, now);
        }
        self.requests.0 += 1;
        let price = REQUESTS_AT_LEAST.max(self.trusted.len() / NAMES_PER_REQUEST);
        self.is_being_renewed = self.requests.0 >= price;
        self.is_being_renewed.then_some(2 * price * NAMES_PER_REQUEST)
    }

    pub fn is_being_renewed(&self) -> bool {
        self.is_being_renewed
    }

    pub fn end_renewal(&mut self) {
        (self.is_being_renewed, self.requests.0) = (false, 0);
    }

    pub fn check_invariants(&self) {
        assert!(!self.is_empty(), "an empty gate was kept");
        for batch in self.batches() {
            assert!(!batch.names.is_empty() && batch.names.is_disjoint(&self.trusted));
        }
    }
}
