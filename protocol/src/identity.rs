//! What tells a file system from every other, and from every copy of itself.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Where a store physically is, as its backend tells. Unlike a URL, it is the same on every machine
/// that reaches the store, and unlike an object, it is not copied along with the store.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sites {
    pub metadata: String,
    pub data: String,
}

impl Sites {
    /// Begins the part of a site that a restart of the machine may change.
    pub const DISK: &str = " of disk ";

    /// The site of the metadata, without that part.
    pub fn lasting_metadata(&self) -> &str {
        self.metadata.split(Self::DISK).next().unwrap_or_default()
    }

    /// Whether the metadata, and whether the data, is elsewhere than it was at some earlier time.
    pub fn moved_since(&self, earlier: &Sites) -> [bool; 2] {
        let differ = |a: &str, b: &str| a.split(Self::DISK).next() != b.split(Self::DISK).next();
        [differ(&self.metadata, &earlier.metadata), differ(&self.data, &earlier.data)]
    }
}

/// Processes work together only if theirs are equal.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// Drawn at random by `baton format`, and again by every `baton adopt`.
    pub id: u64,
    /// Tells a copy from its original even if nobody has adopted it.
    pub sites: Sites,
}

impl Identity {
    /// Stands for all of it in a greeting.
    pub fn digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64(&crate::codec::encode(self))
    }

    /// Whether the data store of `other` is now this one's.
    pub fn has_replaced(&self, other: &Identity) -> bool {
        self.id != other.id && self.sites.data == other.sites.data
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Identity { id, sites: Sites { metadata, data } } = self;
        write!(f, "file system {id:016x} in {metadata}")?;
        if metadata == data { Ok(()) } else { write!(f, " and {data}") }
    }
}
