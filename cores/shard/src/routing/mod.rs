//! Where to send what this shard does not own.

mod hints;

pub use self::hints::Hints;
