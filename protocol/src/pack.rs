//! A **pack** is a quiet directory's [`Listing`], followed by the layouts of its small files with their data.
//!
//! A shard grants the listing and names its hash, and the listing has the hash of each layout. So gateways can
//! serve the bytes to a crowd, and none need be trusted. A pack is never stored: the shard makes it again for
//! each gateway that asks. A client that cannot get it asks the shard as if there were none.

use std::ops::Range;

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::message::Listing;
use crate::{BlockHash, Id, codec};

/// The most that the layouts add to a pack.
pub const DATA_MAX: u64 = 2 << 20;

/// The listing or one layout, encoded.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Part {
    pub len: u32,
    pub hash: BlockHash,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PackId {
    pub dir: Id,
    pub listing: Part,
}

impl Part {
    pub fn of(bytes: &[u8]) -> Part {
        Part { len: bytes.len() as u32, hash: BlockHash(blake3::hash(bytes).into()) }
    }

    /// `None` unless these are its bytes.
    pub fn decode<T: DeserializeOwned>(self, bytes: &[u8]) -> Option<T> {
        (Part::of(bytes) == self).then(|| codec::decode(bytes).ok())?
    }
}

impl PackId {
    /// Each layout's file, and its place in the pack that has this listing.
    pub fn layouts(self, listing: &Listing) -> impl Iterator<Item = (Id, Part, Range<u32>)> {
        listing.packed.iter().flatten().scan(self.listing.len, |end, &(file, part)| {
            let start = std::mem::replace(end, end.checked_add(part.len)?);
            Some((file, part, start..*end))
        })
    }
}
