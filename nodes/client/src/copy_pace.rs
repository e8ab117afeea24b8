//! How much of one file a client has the store copy at once.

use baton_protocol::Tick;

/// In one flush.
pub(crate) const WINDOWS_MAX: u32 = 64;
/// With fewer, a store that is slow to answer would mostly be idle.
pub(crate) const WINDOWS_MIN: u32 = 8;

pub(crate) struct Pace {
    /// In one flush. The file's readers wait for that, so it is kept to a part of a read lease.
    pub windows: u32,
    /// After a failure, the shortcut is not tried before this.
    pub resumes: Tick,
}

impl Default for Pace {
    fn default() -> Pace {
        Pace { windows: WINDOWS_MIN, resumes: Tick::default() }
    }
}
