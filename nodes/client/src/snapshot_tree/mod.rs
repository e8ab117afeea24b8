//! The directory `.snapshot` of each volume and all below it, as a mount shows them.
//!
//! Only the names in `.snapshot` itself ever change, so nothing else needs a lease. Once a snapshot has been
//! deleted, each call about it gives its old answer or `Stale`.

mod data;
mod names;

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::permission::{Identities, Need};
use baton_protocol::snapshot::{DIRECTORY, Era};
use baton_protocol::{Entry, Error as Refusal, Id, Ino, Inode, Kind, Layout, Name};
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};

use self::names::Page;
pub use self::names::PastName;
use crate::file::readahead::ReadaheadState;
use crate::{Attr, Client, Result};

/// No inode has a number that begins with these three bits, and no other node of a mount.
const PREFIX: u64 = 0b110;
const PREFIX_SHIFT: u32 = 61;
/// That many bits of the golden ratio, whose multiples lie as far apart as any can.
const ERA_STEP: u64 = 0x9e37_79b9_7f4a_7c15 >> 3 | 1;
const PAGES_KEPT: NonZeroUsize = NonZeroUsize::new(32).unwrap();
const LAYOUTS_KEPT: NonZeroUsize = NonZeroUsize::new(128).unwrap();

/// An inode in one snapshot. A volume's id in era zero stands for its `.snapshot`.
type Version = (Id, Era);

#[derive(Clone, Serialize, Deserialize)]
pub struct PastNode {
    /// The upper cache knows it by this, which is the same on every mount.
    pub number: Ino,
    /// Its inode number is the one that it is [shown with](Shift).
    pub attr: Attr,
    version: Version,
    shift: Shift,
    /// The parent's `number`, and the one that it is shown with.
    parent: Ino,
    parent_shown: Ino,
    /// The user `nobody` may search every directory on the way here from the snapshot's top.
    is_reached_by_nobody: bool,
    #[serde(skip)]
    readahead: Arc<Mutex<ReadaheadState>>,
}

/// One snapshot.
#[derive(Clone, Copy)]
struct Within {
    era: Era,
    shift: Shift,
}

impl PastNode {
    fn within(&self) -> Within {
        Within { era: self.version.1, shift: self.shift }
    }

    pub fn id(&self) -> Id {
        self.version.0
    }

    /// The number that it had outside the snapshot, unless it is a volume's top.
    pub fn live_ino(&self) -> Ino {
        Ino(self.attr.ino.0.wrapping_sub(self.shift.0) & !(!0 << PREFIX_SHIFT))
    }

    fn is_the_list(&self) -> bool {
        self.version.1 == Era::default()
    }

    /// For how long the names in this directory may be cached.
    pub fn names_last(&self) -> Duration {
        if self.is_the_list() { Duration::ZERO } else { SnapshotTree::CACHED_FOR }
    }
}

/// The nodes that the upper cache knows, as a mount leaves them to its heir.
#[derive(Serialize, Deserialize)]
pub struct SnapshotsEstate(FxHashMap<Ino, (PastNode, u64)>);

pub struct SnapshotTree {
    client: Client,
    nobody: Identities,
    /// Those that the upper cache knows, and how often it has been told of each.
    nodes: Mutex<FxHashMap<Ino, (PastNode, u64)>>,
    /// What the names of snapshots led to when they were last looked up.
    eras: Mutex<LruCache<(Id, Name), Era>>,
    pages: Mutex<LruCache<(Version, u64), Arc<Page>>>,
    layouts: Mutex<LruCache<Version, Arc<Layout>>>,
}

/// What one snapshot adds to all inode numbers. So two are equal within it only for one inode.
///
/// Programs are shown a shift that follows from the snapshot's name. Those that compare two snapshots thus never take
/// two versions for one file. And to an incremental backup, a snapshot that is taken again under its old name has the
/// same files as before.
#[derive(Clone, Copy, Serialize, Deserialize)]
struct Shift(u64);

impl Shift {
    fn of_name(snapshot: &Name) -> Shift {
        Shift(snapshot.hashed().0)
    }

    fn applied_to(self, entry: Entry) -> Ino {
        let ino = if entry.id.is_volume() { entry.id.serial().wrapping_neg() } else { entry.ino.0 };
        Ino(PREFIX << PREFIX_SHIFT | ino.wrapping_add(self.0) & !(!0 << PREFIX_SHIFT))
    }
}

/// Each era has another shift, since what a node leads to must never change.
fn number(entry: Entry, era: Era) -> Ino {
    Shift(u64::from(era.0).wrapping_mul(ERA_STEP)).applied_to(entry)
}

fn top_of(volume: Id) -> Entry {
    Entry { id: volume, ..Entry::ROOT }
}

impl SnapshotTree {
    /// A deleted snapshot goes from the kernel's cache of names after this long.
    pub const CACHED_FOR: Duration = Duration::from_secs(60);

    pub fn new(client: Client) -> SnapshotTree {
        SnapshotTree {
            client,
            nobody: Identities::all_but_root().nobody(),
            nodes: Mutex::default(),
            eras: LruCache::new(PAGES_KEPT).into(),
            pages: LruCache::new(PAGES_KEPT).into(),
            layouts: LruCache::new(LAYOUTS_KEPT).into(),
        }
    }

    pub fn bequeath(&self) -> SnapshotsEstate {
        SnapshotsEstate(self.nodes.lock().clone())
    }

    pub fn inherit(&self, estate: SnapshotsEstate) {
        *self.nodes.lock() = estate.0;
    }

    pub fn has_number(number: u64) -> bool {
        number >> PREFIX_SHIFT == PREFIX
    }

    /// `None` unless the name leads into the tree. One that was made before level 15 keeps its meaning.
    pub async fn entrance(&self, dir: Id, name: &[u8]) -> Result<Option<PastNode>> {
        if !dir.is_volume()
            || name != DIRECTORY
            || Box::pin(self.client.lookup(dir, &Name::new(name)?)).await?.value.is_some()
        {
            return Ok(None);
        }
        let (ino, version) = (number(top_of(dir), Era::default()), (dir, Era::default()));
        // With one link, no program infers how many subdirectories it has.
        let inode = Inode { ino, kind: Kind::Directory, mode: 0o555, nlink: 1, ..Inode::default() };
        let new = PastNode {
            number: ino,
            attr: inode.into(),
            version,
            shift: Shift(0),
            parent: ino,
            parent_shown: ino,
            is_reached_by_nobody: true,
            readahead: Arc::default(),
        };
        Ok(Some(self.node(ino.0).unwrap_or(new)))
    }

    /// The times of `.snapshot` are those of the last change of its names.
    pub async fn attr(&self, node: &PastNode) -> Result<Attr> {
        if !node.is_the_list() {
            return Ok(node.attr.clone());
        }
        let time = self.client.snapshots_changed(node.id()).await?;
        Ok(Inode { atime: time, mtime: time, ctime: time, ..Inode::clone(&node.attr) }.into())
    }

    pub fn node(&self, number: u64) -> Result<PastNode> {
        Ok(self.nodes.lock().get(&Ino(number)).ok_or(Refusal::Stale)?.0.clone())
    }

    /// The upper cache is about to be told of the node.
    pub fn remember(&self, node: &PastNode) {
        let mut nodes = self.nodes.lock();
        let (known, times) = nodes.entry(node.number).or_insert_with(|| (node.clone(), 0));
        known.is_reached_by_nobody |= node.is_reached_by_nobody;
        *times += 1;
    }

    pub fn forget(&self, number: u64, times: u64) {
        let mut nodes = self.nodes.lock();
        match nodes.get_mut(&Ino(number)) {
            Some((_, told)) if *told > times => *told -= times,
            _ => drop(nodes.remove(&Ino(number))),
        }
    }

    fn child(
        &self,
        dir: &PastNode,
        entry: Entry,
        within: Within,
        inode: &Inode,
    ) -> Result<PastNode> {
        let (number, version) = (number(entry, within.era), (entry.id, within.era));
        if self.nodes.lock().get(&number).is_some_and(|(known, _)| known.version != version) {
            return Err(Refusal::NameCollides.into());
        }
        let is_reached_by_nobody =
            dir.is_reached_by_nobody && self.nobody.meet(Need::Search, &dir.attr).is_ok();
        let attr = Inode { ino: within.shift.applied_to(entry), ..inode.clone() }.into();
        Ok(PastNode {
            number,
            attr,
            version,
            shift: within.shift,
            parent: dir.number,
            parent_shown: dir.attr.ino,
            is_reached_by_nobody,
            readahead: Arc::default(),
        })
    }

    /// The kernel lets root read everything, but a credential that may not act as root makes it `nobody`.
    pub async fn check_reading_by_nobody(&self, node: &PastNode) -> Result<()> {
        if !node.is_reached_by_nobody {
            return Err(Refusal::NoAccess.into());
        }
        self.nobody.meet(Need::Read, &node.attr)?;
        self.client.check_way_to(node.id().volume().unwrap_or(Id::ROOT), &self.nobody).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_numbers_of_a_years_snapshots_by_the_minute_lie_a_trillion_apart() {
        let mut numbers = Vec::from_iter((0..366 * 1440).map(|it| number(Entry::ROOT, Era(it)).0));
        numbers.sort();
        assert!(numbers.iter().all(|it| SnapshotTree::has_number(*it)));
        assert!(numbers.windows(2).all(|it| it[1] - it[0] > 1 << 40));
    }
}
