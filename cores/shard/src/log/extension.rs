//! By how much a record extends the shard's own lease, on a store that is too slow for any other.
//!
//! A lease runs from the start of an append or of a read of the claim. If both take too long, each is
//! over by the time that it is known of. So a record can say that the lease on it lasts longer, and a
//! successor that finds it at the end of the log serves nobody until the extension has passed.
//! The leases of clients are as short as ever, so the next record can take an extension back.

use std::time::Duration;

use baton_protocol::Tick;

use crate::timing::Timing;

/// No store that is of any use needs more.
pub const EXTENSION_MAX: Duration = Duration::from_secs(600);

/// How long the store has lately taken.
#[derive(Default)]
pub struct Delays {
    /// Of two appends, until they counted. They did not overlap, since one stall delays all that do.
    appends: [Duration; 2],
    /// When the later of them counted.
    counted: Tick,
    claim_read: Duration,
}

impl Delays {
    pub fn appended(&mut self, started: Tick, now: Tick) {
        if started >= self.counted {
            (self.appends, self.counted) = ([self.appends[1], now - started], now);
        }
    }

    pub fn read_claim(&mut self, asked: Tick, now: Tick) {
        self.claim_read = now - asked;
    }

    pub fn extension(&self, timing: Timing) -> Duration {
        let usual = self.appends[0].min(self.appends[1]);
        timing.lease_extension(usual, self.claim_read).min(EXTENSION_MAX)
    }
}
