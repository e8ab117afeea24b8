//! One client, with the test playing the shards, the store and the clock.

mod leases;
mod moves;
mod requests;
mod storing;
mod story;
mod watching;
mod writes;
