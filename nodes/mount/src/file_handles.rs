//! Finds the file for a handle from `name_to_handle_at` after the kernel has forgotten its inode.
//!
//! Of a handle the kernel passes on only the node id, which holds the inode number. A shard finds a
//! file by its [`Id`], which is too long for that. So the mount keeps a table from one to the other.
//! The table is only a hint: whatever it says is checked against the inode number of the file.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use baton_fuse::NodeId;
use baton_protocol::{Id, ShardId};

/// The length of an id, and its bytes.
const SLOT: usize = 32;
/// 32 MiB at most, for about the last million inodes that the kernel has forgotten.
const SLOTS_IN_MEMORY: u64 = 1 << 20;
/// A sparse file of 8 TiB, which ext4 allows. No two inodes meet in it before a shard has made billions.
const SLOTS_ON_DISK: u64 = 1 << 38;

/// A sparse file with a slot for each inode number. A newer inode overwrites an older in its slot.
pub struct HandleTable {
    file: File,
    slots: u64,
}

impl HandleTable {
    pub fn in_memory() -> io::Result<HandleTable> {
        Ok(HandleTable { file: baton_fuse::memory_file()?, slots: SLOTS_IN_MEMORY })
    }

    /// A table in memory, for an heir.
    pub fn bequeath(&self) -> io::Result<Option<File>> {
        (!self.outlives_the_mount()).then(|| self.file.try_clone()).transpose()
    }

    pub fn inherit(file: File) -> HandleTable {
        HandleTable { file, slots: SLOTS_IN_MEMORY }
    }

    pub fn on_disk(path: &Path) -> io::Result<HandleTable> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
        if ![0, SLOTS_ON_DISK * SLOT as u64].contains(&file.metadata()?.len()) {
            return Err(io::Error::other("it holds something else"));
        }
        file.set_len(SLOTS_ON_DISK * SLOT as u64)?;
        Ok(HandleTable { file, slots: SLOTS_ON_DISK })
    }

    /// Such a table must hear of each inode at once, since an unmount forgets none by name.
    pub fn outlives_the_mount(&self) -> bool {
        self.slots == SLOTS_ON_DISK
    }

    /// Each shard's inodes follow one another, so files made together share a block of the table.
    /// The shards' runs start at multiples of the golden ratio, which spreads any number evenly.
    fn offset(&self, node: NodeId) -> u64 {
        let (ino, shards) = (node.ino().0, u64::from(ShardId::LIMIT));
        let start = (ino % shards).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - self.slots.ilog2());
        (start + ino / shards) % self.slots * SLOT as u64
    }

    pub fn record(&self, node: NodeId, id: Id) {
        let (mut slot, id) = ([0; SLOT], id.as_bytes());
        slot[0] = id.len() as u8;
        slot[1..=id.len()].copy_from_slice(id);
        if let Err(error) = self.file.write_all_at(&slot, self.offset(node)) {
            tracing::debug!(%error, node = node.0, "a file handle will go stale");
        }
    }

    pub fn find(&self, node: NodeId) -> Option<Id> {
        let mut slot = [0; SLOT];
        self.file.read_exact_at(&mut slot, self.offset(node)).ok()?;
        Id::from_bytes(slot.get(1..=usize::from(slot[0]))?).filter(|id| *id != Id::ROOT)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn the_table_keeps_the_inodes_of_many_shards_apart() {
        let table = HandleTable::in_memory().unwrap();
        let inos = (0..24).flat_map(|shard| (1..500).map(move |n| Ino::drawn(ShardId(shard), n)));
        inos.clone().for_each(|ino| table.record(NodeId(ino.0), Id::ROOT.file(ino)));
        inos.for_each(|ino| assert_eq!(table.find(NodeId(ino.0)), Some(Id::ROOT.file(ino))));
        assert_eq!(table.find(NodeId(Ino::drawn(ShardId(0), 501).0)), None);
    }
}
