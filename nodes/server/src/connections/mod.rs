//! How a process takes calls, also in a crowd, and how it calls the keepers.

pub mod blocks;
pub mod greeter;
mod greetings;
pub mod keeper_links;
mod lobby;
pub mod overload;
