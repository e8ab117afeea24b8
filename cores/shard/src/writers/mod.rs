//! The clients that write: their holds, the callbacks that make them flush, whether
//! each is still alive, and ending their holds on an operator's word.

mod callbacks;
mod changed_bytes;
mod debts;
mod eviction;
mod holds;
mod liveness;
mod lock_queue;
pub mod losses;
pub mod marks;
mod seekers;
mod warnings;

pub use self::callbacks::Callbacks;
pub use self::changed_bytes::ChangedBytes;
pub use self::eviction::Evictions;
pub use self::liveness::Liveness;
pub use self::lock_queue::{LockQueues, conflicts};
pub use self::seekers::Seekers;
pub use self::warnings::Warnings;
