//! Directory pages in memory: the cache of clean pages, and the write-back of dirty keys.

mod absence;
mod cache;
mod damage;
mod write_back;

pub use self::cache::{Cache, Loaded};
pub use self::write_back::WriteBack;
