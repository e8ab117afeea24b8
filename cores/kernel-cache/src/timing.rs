//! The timeouts that the kernel is given, and how late it and its threads may be.

use std::time::Duration;

/// Every timeout ends this long before its lease. The kernel starts a timeout only when the waiting
/// thread runs, and rounds it up to its own tick.
pub const MARGIN: Duration = Duration::from_millis(150);
/// The timeout of a long name. The directory's gate, and not this timeout, keeps it within the lease.
pub const LONG_NAME_TIMEOUT: Duration = Duration::from_secs(3600);
