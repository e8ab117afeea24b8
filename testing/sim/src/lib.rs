//! A deterministic simulator for batonfs.
//!
//! The real shard and failover monitor cores and the whole client library run on one thread, in
//! virtual time, in a [`world`] where everything that can go wrong is drawn from one seed. What
//! clients were told is kept as a [`history`], and [`check`]ed against the promises.
//!
//! ```text
//! cargo run --profile sim -p baton-sim -- --seeds 100000    # a campaign
//! cargo run --profile sim -p baton-sim -- --trace 4711      # one seed, message by message
//! cargo run --profile sim -p baton-sim -- --digest          # one hash of a thousand traces
//! ```

pub mod audit;
pub mod campaign;
pub mod check;
pub mod digest;
pub mod faults;
pub mod history;
pub mod nodes;
pub mod picture;
pub mod workload;
pub mod world;
