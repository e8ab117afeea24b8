//! The calls that make writes durable, and that tell of those which are lost.

mod durability;
mod records;
mod reviews;
mod showing;
mod syncs;

pub use self::records::RecordedLosses;
pub use self::syncs::Unstored;
