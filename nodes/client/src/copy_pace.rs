//! How much a client has the store copy at once.

use baton_protocol::Tick;
use parking_lot::Mutex;
use tokio::sync::Semaphore;

/// Under way at once, for all files. That is an eighth of what a gateway allows a session by default.
pub(crate) const WINDOWS_MAX: u32 = 64;
/// In one flush. With fewer, a store that is slow to answer would mostly be idle.
pub(crate) const WINDOWS_MIN: u32 = 8;
pub(crate) struct Copies {
    pub under_way: Semaphore,
    pub pace: Mutex<Pace>,
}

pub(crate) struct Pace {
    /// In one flush. The file's readers wait for that, so it is kept to a part of a read lease.
    pub windows: u32,
    /// After a failure, the shortcut is not tried before this.
    pub resumes: Tick,
}

impl Default for Copies {
    fn default() -> Copies {
        let pace = Pace { windows: WINDOWS_MIN, resumes: Tick::default() };
        Copies { under_way: Semaphore::new(WINDOWS_MAX as usize), pace: pace.into() }
    }
}
