//! What the shard keeps in the store besides its log: the cache of clean pages, the write-back of
//! dirty keys into pages, and the deletion of blocks that are no longer used.

mod absence;
mod cache;
mod collector;
mod damage;
mod head_counts;
mod spent_leaves;
mod write_back;

pub use self::absence::{
    Turn, check_dead, may_part_from_birthplace, owned_birthplace, pass_count_to_birthplace,
};
pub use self::cache::{Cache, Evidence, Loaded};
pub use self::collector::Collector;
pub use self::write_back::{BULK_EXTENTS, WriteBack, is_hurried};
