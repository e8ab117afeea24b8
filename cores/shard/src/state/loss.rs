//! The record of a file that lacks a client's buffered changes, or may.

use std::sync::Arc;

use baton_protocol::{ByteRanges, Mark};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// What the client called itself.
    pub client: String,
    pub credential: u64,
    /// The client has said so. Otherwise only its right to buffer is known to have ended.
    pub is_certain: bool,
    /// The machine that has lost them, and the bytes that are missing. It is stored by an edit and a table
    /// of its own.
    #[serde(skip)]
    pub mark: Option<Arc<Mark>>,
    /// The most that is missing if no store into a lent page is. It is stored likewise, and lasts as long as the mark's version.
    #[serde(skip)]
    pub written: Option<ByteRanges>,
}
