//! What stands between a drafted change and the log.

mod rename_queue;

pub use self::rename_queue::Turns;
