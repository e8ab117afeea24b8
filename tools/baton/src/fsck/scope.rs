//! What is to be checked, and how much has been.

use std::ops::AddAssign;
use std::sync::Arc;

use baton_protocol::Id;
use baton_store::Store;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// The reads of the store that are in flight for one directory.
pub const READS: usize = 4;

#[derive(Clone)]
pub struct Scope {
    pub store: Arc<dyn Store>,
    pub has_metadata: bool,
    pub deep: bool,
    /// After the first pass, the inodes that the last has found fault with.
    pub doubted: Option<Arc<FxHashSet<Id>>>,
}

impl Scope {
    /// Whether its blocks or its pages are read from the store.
    pub fn reads(&self, id: Id) -> bool {
        self.doubted.as_ref().is_none_or(|doubted| doubted.contains(&id))
    }
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct Counts {
    pub directories: u64,
    pub files: u64,
    pub bytes: u64,
    pub blocks: u64,
    /// The inodes, names and extents that are kept for snapshots.
    pub versions: u64,
}

impl AddAssign for Counts {
    fn add_assign(&mut self, more: Counts) {
        self.directories += more.directories;
        self.files += more.files;
        self.bytes = self.bytes.saturating_add(more.bytes);
        self.blocks += more.blocks;
        self.versions += more.versions;
    }
}
