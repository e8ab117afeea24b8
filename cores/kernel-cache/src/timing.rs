//! The timeouts that the kernel is given, and how late it and its threads may be.

use std::time::Duration;

/// Every timeout ends this long before its lease. The kernel starts a timeout only when the waiting
/// thread runs, and rounds it up to its own tick.
pub const MARGIN: Duration = Duration::from_millis(150);
/// No thread that we have answered takes longer than this to run.
pub const TAKEN_IN_WITHIN: Duration = Duration::from_millis(600);
/// The longest that the kernel may keep a name without asking.
pub const NAME_TIMEOUT: Duration = Duration::from_millis(250);
/// A name has timed out this long after the kernel took it in, even if the kernel's tick is late.
pub const NAME_IS_GONE_IN: Duration = NAME_TIMEOUT.saturating_add(Duration::from_millis(50));
/// The timeout of a long name. The directory's gate, and not this timeout, keeps it within the lease.
pub const LONG_NAME_TIMEOUT: Duration = Duration::from_secs(3600);
