//! One client, with the test playing the shards, the store and the clock.

mod crowds;
mod guesses;
mod habits;
mod leases;
mod loans;
mod marks;
mod moves;
mod requests;
mod story;
mod watching;
mod writes;
