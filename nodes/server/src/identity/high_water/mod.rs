//! Keeps a store that has gone back in time from being served, at the levels that have no keepers.
//!
//! An older copy of a whole store looks from inside like one whose servers have merely stopped. So every server
//! keeps a **mark** of how far it has seen each log come, in memory and on its own disk. There are two rules:
//!
//! - A server whose mark a log has not reached keeps everybody from serving that log, through the store.
//! - A server without a note starts only if somebody vouches for the store.

mod comparison;
mod marks;
mod notes;
mod start;
mod stranded;

pub use marks::HighWater;
pub use start::{Evidence, UNVOUCHED};
pub use stranded::refuse_stranded_records;
