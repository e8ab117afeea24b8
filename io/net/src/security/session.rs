//! Session ids that cannot be claimed by another client.
//!
//! Ids are public: they are in the names of blocks, and `baton caps` shows them. So an id is the
//! hash of a secret, which its owner shows with every link. Servers need to remember nothing, and
//! it holds even among the thousands of machines that may share one credential.

use aws_lc_rs::digest::{SHA256, digest};
use baton_protocol::SessionId;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SessionSecret([u8; 16]);

impl SessionSecret {
    pub fn random() -> SessionSecret {
        let mut secret = [0; 16];
        // The first use of AWS-LC's generator measures the processor's jitter, which is slow.
        getrandom::fill(&mut secret).expect("the kernel always has random bytes");
        SessionSecret(secret)
    }

    pub fn session(&self) -> SessionId {
        let hash = digest(&SHA256, &self.0);
        let first = hash.as_ref().first_chunk().expect("a hash has 32 bytes");
        SessionId(u64::from_le_bytes(*first).max(1))
    }
}

impl std::fmt::Debug for SessionSecret {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(f, "the secret of {}", self.session())
    }
}
