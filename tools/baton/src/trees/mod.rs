//! The commands that work on a whole tree, without a mount and with many requests at once.

pub mod changes;
pub mod clone;
mod confinement;
pub mod du;
mod faults;
pub mod import;
pub mod jobs;
mod leases;
mod place;
pub mod restore;
pub mod rm;
mod seen;
mod trail;
mod under_way;
