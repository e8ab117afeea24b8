//! The commands that change the file system's own objects. All but the upgrade work while no server runs.

pub mod adoption;
pub mod formatting;
pub mod keeper_orders;
pub mod keeper_repair;
mod salvaged_objects;
pub mod upgrade;
