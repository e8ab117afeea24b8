//! The timeouts that the kernel is given, and how late it and its threads may be.

use std::time::Duration;

/// Every timeout ends this long before its lease. The kernel starts a timeout only when the waiting
/// thread runs, and rounds it up to its own tick.
pub const MARGIN: Duration = Duration::from_millis(150);
/// The longest that the kernel may keep a short name without asking.
pub const NAME_TIMEOUT: Duration = Duration::from_millis(250);
/// A short name counts as gone this long after it was given, if its thread has been seen to run.
pub const NAME_LEASE: Duration = Duration::from_millis(900);
/// A name has timed out this long after the kernel took it in, even if the kernel's tick is late.
pub const NAME_IS_GONE_IN: Duration = NAME_TIMEOUT.saturating_add(Duration::from_millis(50));
/// The timeout of a long name. The directory's gate, and not this timeout, keeps it within the lease.
pub const LONG_NAME_TIMEOUT: Duration = Duration::from_secs(3600);
