//! The proof that a session has opened a file for writing.

use serde::{Deserialize, Serialize};

use crate::{Id, SessionId, codec};

/// A session, with the serial of the credential by which it asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Principal {
    pub credential: u64,
    pub session: SessionId,
}

/// With this, a session may write to one file whatever becomes of the file's mode and owner, as a
/// descriptor may, for as long as it keeps its credential. No shard remembers it, so it outlasts moves, takeovers and lapsed leases.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Permit([u8; 16]);

/// The secret with which all the shards of a file system sign their permits.
#[derive(Clone, Copy)]
pub struct PermitKey([u8; 32]);

impl PermitKey {
    pub fn derived_from(secret: &[u8]) -> PermitKey {
        PermitKey(blake3::derive_key("batonfs 2027-01-05 permits to write", secret))
    }

    pub fn sign(&self, principal: Principal, file: Id) -> Permit {
        let hash = blake3::keyed_hash(&self.0, &codec::encode(&(principal, file)));
        Permit(*hash.as_bytes().first_chunk().expect("a hash has 32 bytes"))
    }

    /// It takes the same time wherever a forgery goes wrong.
    pub fn verifies(&self, permit: Permit, principal: Principal, file: Id) -> bool {
        u128::from_le_bytes(permit.0) ^ u128::from_le_bytes(self.sign(principal, file).0) == 0
    }
}

impl std::fmt::Debug for PermitKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("PermitKey")
    }
}
