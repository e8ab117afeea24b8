//! Judging stored objects without a running shard, for `baton fsck` and `baton gc`.

mod inventory;
mod leftovers;
mod past;
#[cfg(test)]
mod pinned;

use baton_protocol::codec::{Damaged, unseal_bytes};
use baton_protocol::stored::Value;
use baton_protocol::{Entry, Extent, Id, Ino, Inode, Name};

pub use self::inventory::Inventory;
pub use self::leftovers::{Leftovers, Suspects};
pub use self::past::has_past_keys;
use crate::format::{Checkpoint, Claim, Head, Key, PageId, StoredPage, head_anchor_key, open};
use crate::log::Record;
use crate::state::State;

/// Every key that a shard writes begins with one of these.
pub const PREFIXES: [&str; 5] = ["dir/", "leaf/", "log/", "snap/", "shard/"];

/// Ends the key of an empty object, with which a server tries whether it may write a log.
pub const LOG_PROBE: &str = "/probe";

/// Decodes an object, and if it is a page, returns the inodes that it holds. Pages lag behind the
/// log, so any of them may since have been removed.
pub fn inodes_in(key: &str, object: &[u8]) -> Result<Vec<(Id, Ino)>, Damaged> {
    let (kind, rest) = key.split_once('/').ok_or(Damaged::Malformed)?;
    let page = match kind {
        "dir" => open::<Head>(key, object)?.page,
        "leaf" => open::<StoredPage>(key, object)?,
        "log" if key.ends_with(LOG_PROBE) => StoredPage::default(),
        "log" => open::<Record>(key, object).map(|_| StoredPage::default())?,
        "snap" if Checkpoint::is_part(key) => {
            unseal_bytes(key, object).map(|_| StoredPage::default())?
        }
        "snap" => open::<State>(key, object).map(|_| StoredPage::default())?,
        _ => open::<Claim>(key, object).map(|_| StoredPage::default())?,
    };
    let home = rest.split('.').next().and_then(|home| home.parse::<Id>().ok());
    let mut inodes = Vec::new();
    for (key, value) in page.entries()? {
        let home = home.ok_or(Damaged::Malformed)?;
        match key {
            Key::Directory => inodes.push((home, Inode::load(value)?.ino)),
            Key::File { serial, end: 0 } if serial < 1 << 61 => {
                Inode::load(value)?;
                inodes.push((home.file(Ino(serial)), Ino(serial)));
            }
            Key::File { .. } => _ = Extent::load(value)?,
            Key::Name(_) => _ = <(Name, Entry)>::load(value)?,
            Key::Past { .. } => _ = key.examine(value)?,
            Key::DirAllocator | Key::AllDirty | Key::Child(_) => {}
        }
    }
    Ok(inodes)
}

/// The keys of a directory's anchor and of its head, which must be read in that order.
pub fn anchor_and_head(dir: Id) -> [String; 2] {
    [head_anchor_key(dir), PageId::head(dir).key()]
}

/// What is wrong with the head of a directory that should have one, if it is lost or older.
/// Before they were read, its shard knew of so many `writes`.
pub fn lack_in_head(dir: Id, [anchor, head]: [Option<&[u8]>; 2], writes: u64) -> Option<String> {
    let Some(head) = head else { return Some("it is missing".into()) };
    let head = open::<Head>(&PageId::head(dir).key(), head).ok()?;
    if head.is_blank() {
        return Some("it is blank".into());
    }
    match head.anchored(dir, anchor)? {
        anchored if head.writes < anchored => {
            Some(format!("it is older than {} says", head_anchor_key(dir)))
        }
        _ => (head.writes < writes).then(|| head.why_older().into()),
    }
}
