//! Judging stored objects without a running shard, for `baton fsck` and `baton gc`.

mod contents;
mod inventory;
mod leftovers;
mod levels;
mod past;
#[cfg(test)]
mod pinned;
pub mod salvage;

use baton_keeper::Index;
use baton_keeper::index::Run;
use baton_protocol::codec::{Damaged, unseal_bytes};
use baton_protocol::{Id, Ino};

pub use self::contents::{BornFile, Contents};
pub use self::inventory::Inventory;
pub use self::leftovers::{Leftovers, Suspects};
pub use self::levels::level_needed;
pub use self::past::{PastValue, Version, has_past_keys};
use crate::format::{Checkpoint, Claim, Head, OLDER, PageId, StoredPage, open};
use crate::log::{Record, record_key};
use crate::state::State;

/// Every key that a shard writes begins with one of these.
pub const PREFIXES: [&str; 7] = ["dir/", "leaf/", "log/", "snap/", "shard/", "index/", "run/"];
pub const PAGE_PREFIXES: [&str; 2] = ["dir/", "leaf/"];

/// Ends the key of an empty object, with which a server tries whether it may write a log.
pub const LOG_PROBE: &str = "/probe";

/// Decodes an object, and if it is a page, returns the inodes that it holds. Pages lag behind the
/// log, so any of them may since have been removed.
pub fn inodes_in(key: &str, object: &[u8]) -> Result<Vec<(Id, Ino)>, Damaged> {
    let (kind, _) = key.split_once('/').ok_or(Damaged::Malformed)?;
    let page = match kind {
        "dir" => open::<Head>(key, object)?.page,
        "leaf" => open::<StoredPage>(key, object)?,
        "log" if key.ends_with(LOG_PROBE) => StoredPage::default(),
        "log" => open::<Record>(key, object).map(|_| StoredPage::default())?,
        "index" | "run" => replicated_records(key, object).map(|_| StoredPage::default())?,
        "snap" if Checkpoint::is_part(key) => {
            unseal_bytes(key, object).map(|_| StoredPage::default())?
        }
        "snap" => open::<State>(key, object).map(|_| StoredPage::default())?,
        _ => open::<Claim>(key, object).map(|_| StoredPage::default())?,
    };
    let (home, mut contents) = (home_of_page(key), Contents::default());
    page.entries()?.try_for_each(|entry| contents.add(home.ok_or(Damaged::Malformed)?, entry))?;
    let files = contents.files.iter().map(|file| (file.id, Ino(file.id.serial())));
    Ok(home.zip(contents.directory.map(|inode| inode.ino)).into_iter().chain(files).collect())
}

/// The records in an index or in a run.
fn replicated_records(key: &str, object: &[u8]) -> Result<Vec<Record>, Damaged> {
    let (shard, first, bodies) = match Run::of_key(key) {
        Some((shard, run)) => (shard, run.positions.start, run.open(shard, object)?),
        None => {
            let shard = Index::shard_of_key(key).ok_or(Damaged::Malformed)?;
            let index = Index::open(shard, object)?;
            (shard, index.tail_start(), index.tail)
        }
    };
    (first..)
        .zip(bodies)
        .map(|(position, body)| open(&record_key(shard, position), &body))
        .collect()
}

pub fn home_of_page(key: &str) -> Option<Id> {
    let rest = PAGE_PREFIXES.iter().find_map(|prefix| key.strip_prefix(prefix))?;
    rest.split('.').next()?.parse().ok()
}

/// How often a head has been written, unless it is blank, and the keys of its leaves. Like the next,
/// this leaves the values to whoever reads them through their shard.
pub fn read_head(home: Id, object: &[u8]) -> Result<(Option<u64>, Vec<String>), Damaged> {
    let head = open::<Head>(&PageId::head(home).key(), object)?;
    let leaves = head.leaves.iter().map(|(_, leaf)| PageId::leaf(home, *leaf).key());
    Ok(((!head.is_blank()).then_some(head.writes), leaves.collect()))
}

pub fn read_leaf(key: &str, object: &[u8]) -> Result<(), Damaged> {
    open::<StoredPage>(key, object).map(drop)
}

pub fn head_key(dir: Id) -> String {
    PageId::head(dir).key()
}

/// What is wrong with the head of a directory that should have one, if it is lost or older.
/// Before it was read, its shard knew of so many `writes`.
pub fn lack_in_head(dir: Id, head: Option<&[u8]>, writes: u64) -> Option<String> {
    let Some(head) = head else { return Some("it is missing".into()) };
    let head = open::<Head>(&PageId::head(dir).key(), head).ok()?;
    if head.is_blank() {
        return Some("it is blank".into());
    }
    (head.writes < writes).then(|| OLDER.into())
}
