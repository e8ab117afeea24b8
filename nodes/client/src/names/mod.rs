//! The calls on names and attributes, by id.

mod bulk;
pub(crate) mod changes;
mod lookups;
pub(crate) mod permission;
pub(crate) mod search;
mod stripes;

pub use self::changes::{Condition, Created, RenameMode, Unnamed};
pub use self::permission::User;
