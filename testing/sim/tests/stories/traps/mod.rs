//! Traps that file systems and databases have fallen into, one test each.

mod appends;
mod discards;
mod flushes;
mod leases;
mod moves;
mod store;

pub use flushes::append_with_a_lost_answer_across_a_move;
pub use store::wake_a_deposed_owner;
