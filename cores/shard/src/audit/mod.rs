//! Whether a stored object can be believed, for a shard that loads it and for `baton fsck`.

mod leftovers;

use baton_protocol::codec::{Damaged, decode, unseal};
use baton_protocol::{Entry, Extent, Id, Ino, Inode, Name};
use serde::de::DeserializeOwned;

pub use self::leftovers::Suspects;
use crate::Claim;
use crate::format::{Head, Key, Page};
use crate::log::Record;
use crate::state::State;

/// Every key that a shard writes begins with one of these.
pub const PREFIXES: [&str; 5] = ["dir/", "leaf/", "log/", "snap/", "shard/"];

/// A good seal shows only that some server wrote the object. If a bug made it absurd, the shard
/// must call it damaged: a panic would take down each server that tried the shard, one by one.
pub trait Stored: DeserializeOwned {
    fn is_sound(&self) -> bool;
}

pub fn open<T: Stored>(key: &str, object: &[u8]) -> Result<T, Damaged> {
    Some(unseal(key, object)?).filter(T::is_sound).ok_or(Damaged::Malformed)
}

/// Whether counting could have got this far, and can go on.
pub fn are_counts<const N: usize>(counts: [u64; N]) -> bool {
    counts.iter().all(|count| *count < 1 << 50)
}

/// Decodes an object, and if it is a page, returns the inodes that it holds. Pages lag behind the
/// log, so any of them may since have been removed.
pub fn inodes_in(key: &str, object: &[u8]) -> Result<Vec<(Id, Ino)>, Damaged> {
    let (kind, rest) = key.split_once('/').ok_or(Damaged::Malformed)?;
    let page = match kind {
        "dir" => open::<Head>(key, object)?.page,
        "leaf" => open::<Page>(key, object)?,
        "log" => open::<Record>(key, object).map(|_| Page::default())?,
        "snap" => open::<State>(key, object).map(|_| Page::default())?,
        _ => open::<Claim>(key, object).map(|_| Page::default())?,
    };
    let home = rest.split('.').next().and_then(|home| home.parse::<Id>().ok());
    let mut inodes = Vec::new();
    for (key, value) in page.from(Key::Directory) {
        let home = home.ok_or(Damaged::Malformed)?;
        match key {
            Key::Directory => inodes.push((home, decode::<Inode>(value)?.ino)),
            Key::File { serial, end: 0 } if serial < 1 << 61 => {
                decode::<Inode>(value)?;
                inodes.push((home.file(Ino(serial)), Ino(serial)));
            }
            Key::File { .. } => _ = decode::<Extent>(value)?,
            Key::Name(_) => _ = decode::<(Name, Entry)>(value)?,
            Key::DirAllocator => {}
        }
    }
    Ok(inodes)
}
