//! Sees each read, upload and discard of a block through.
//!
//! Blocks are immutable and their names are ours alone, so trying again is always safe. A store or
//! gateway that is slow, busy or away is tried for as long as the client lives. Only a store that is
//! full, or that goes on refusing, is an error.

mod store;
mod uploads;

pub(crate) use self::store::Store;
pub(crate) use self::uploads::{UploadQueue, Uploader, Writer};
