//! The keys of a directory as its shard has them, for `baton fsck`. Keys and values are in their stored
//! forms, which only `baton-shard` decodes.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::{Id, Ino};

/// The most keys in one reply. Other clients wait while a shard makes it.
pub const KEYS_MAX: u16 = 2048;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Excerpt {
    pub home: Id,
    /// Keys and their values, in order and as of one moment.
    pub entries: Bytes,
    /// The key to go on from, unless there are no more.
    pub next: Option<Bytes>,
    /// Some keys before that are in a damaged page.
    pub is_damaged: bool,
    /// The head has been written at least so often, unless the store need not have it.
    pub head_writes: Option<u64>,
    /// The inodes whose names an unfinished transaction is changing here.
    pub in_doubt: Vec<Id>,
    /// Those of its files for which some client may have buffered writes, in order.
    pub buffered: Vec<Ino>,
}
