//! Read capabilities: who may cache what, and how a capability is taken back.

mod cap_table;
mod exported_caps;
mod facts;
mod revocation;

pub use self::cap_table::CapTable;
pub use self::facts::{Facts, Listings};
pub use self::revocation::{Contention, Revocation};
