//! Servers, gateways and mounts of different releases in one cluster.
//!
//! The last release is built from the repository's history. A later one is this tree's debug build, with a
//! wire and a level that only tests have.
#![cfg(debug_assertions)]

mod farm;
mod nights;
mod rolling;
mod wires;
