//! The objects that a shard keeps in the store.

mod head;
mod page;

pub use self::head::{Head, LeafId, PageId, format, spent_leaves};
pub use self::page::{Key, Page, merge};
