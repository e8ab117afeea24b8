//! Judging stored objects without a running shard, for `baton fsck` and `baton gc`.

mod inventory;
mod leftovers;

use baton_protocol::codec::{Damaged, decode, unseal_bytes};
use baton_protocol::{Entry, Extent, Id, Ino, Inode, Name};

pub use self::inventory::Inventory;
pub use self::leftovers::{Leftovers, Suspects};
use crate::format::{Checkpoint, Claim, Head, Key, Page, open};
use crate::log::Record;
use crate::state::State;

/// Every key that a shard writes begins with one of these.
pub const PREFIXES: [&str; 5] = ["dir/", "leaf/", "log/", "snap/", "shard/"];

/// Decodes an object, and if it is a page, returns the inodes that it holds. Pages lag behind the
/// log, so any of them may since have been removed.
pub fn inodes_in(key: &str, object: &[u8]) -> Result<Vec<(Id, Ino)>, Damaged> {
    let (kind, rest) = key.split_once('/').ok_or(Damaged::Malformed)?;
    let page = match kind {
        "dir" => open::<Head>(key, object)?.page,
        "leaf" => open::<Page>(key, object)?,
        "log" => open::<Record>(key, object).map(|_| Page::default())?,
        "snap" if Checkpoint::is_part(key) => unseal_bytes(key, object).map(|_| Page::default())?,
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
            Key::DirAllocator | Key::AllDirty | Key::Child(_) => {}
        }
    }
    Ok(inodes)
}
