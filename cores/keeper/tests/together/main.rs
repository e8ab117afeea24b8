//! The keeper and the log together, with a store, disks and links that fail.

mod campaign;
mod disk;
mod objects;
mod server;
mod stories;
mod world;
