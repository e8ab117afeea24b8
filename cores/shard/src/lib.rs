//! The shard core: one log, the subtrees it owns, and the clients that cache them. It does no I/O
//! and reads no clock; [`interface`] says how to drive it.
//!
//! Every piece of work, whether a request, a step of a transaction or a maintenance job, is tried
//! against a [`draft`] of the state. If something is in the way (a page to load, a capability to
//! revoke, a buffer to recall), the draft is thrown away, the work [waits](waiting), and is later
//! tried again from the top. So nothing is ever half done, and a subtree can leave between any two
//! steps.

mod audit;
mod compaction;
mod completions;
mod delegations;
mod draft;
mod eviction;
mod facts;
mod handoff;
mod holds;
pub mod interface;
mod io;
mod leftovers;
mod log;
mod maintenance;
mod namespace;
mod pages;
mod peer;
mod readers;
mod requests;
mod resignation;
mod shard;
mod state;
mod transaction;
mod turns;
mod waiting;

pub use audit::{PREFIXES, inodes_in};
pub use interface::*;
pub use leftovers::Suspects;
pub use pages::format;
pub use peer::PeerMessage;
pub use shard::Shard;
