//! What every backend needs to know about keys.

use crate::{Owner, StoreError};

const LONGEST: usize = 200;
pub const BLOCKS: &str = "data/";

pub const PROBES: &str = "data/probe.";

pub fn is_block(key: &str) -> bool {
    key.starts_with(BLOCKS)
}

/// A shard's anchor is kept with the blocks, but is tiny and must follow the log on a full store.
/// The same goes for the owner and for probes, since a full store must still be adopted and swept.
pub fn may_use_reserve(key: &str) -> bool {
    !is_block(key)
        || key.starts_with("data/anchor.")
        || key == Owner::KEY
        || key.starts_with(PROBES)
}

pub fn is_head(key: &str) -> bool {
    key.starts_with("dir/")
}

pub fn is_log(key: &str) -> bool {
    key.starts_with("log/")
}

/// The index of a log that keepers commit, or a run of its records.
pub fn is_replicated_log(key: &str) -> bool {
    key.starts_with("index/") || key.starts_with("run/")
}

/// The note of a log's end.
pub fn is_end(key: &str) -> bool {
    key.starts_with("end/")
}

/// So no swap can race with its deletion.
pub fn is_never_swapped(key: &str) -> bool {
    is_block(key)
        || ["log/", "run/", "leaf/", "snap/", "anchor/", "events/"]
            .iter()
            .any(|it| key.starts_with(it))
}

/// The log that the key is a record of: `log/3` for `log/3/17`.
pub fn log_of(key: &str) -> Option<&str> {
    key.rsplit_once('/').map(|(log, _)| log).filter(|log| is_log(log))
}

/// Block keys come from clients, so a key must never lead out of the store.
pub fn check(key: &str) -> Result<(), StoreError> {
    let is_word = |word: &str| {
        !matches!(word, "" | "." | "..")
            && word.bytes().all(|b| matches!(b, b'0'..=b'9' | b'a'..=b'z' | b'.' | b'-'))
    };
    if key.len() <= LONGEST && key.split('/').all(is_word) {
        Ok(())
    } else {
        Err(StoreError::Unavailable(format!("{key:?} is not a valid key")))
    }
}
