//! What is left in the store for snapshots.

use crate::format::{Head, Key, StoredPage, open};

/// Whether the object is a head or a leaf, and holds something that no live file needs.
pub fn has_past_keys(key: &str, object: &[u8]) -> bool {
    let page = match key.split_once('/') {
        Some(("dir", _)) => open::<Head>(key, object).map(|head| head.page),
        _ => open::<StoredPage>(key, object),
    };
    page.is_ok_and(|page| page.entries().is_ok_and(|mut all| all.any(|it| it.0 >= Key::FIRST_PAST)))
}
