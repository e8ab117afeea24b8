//! What is logged of volumes.

use std::collections::BTreeMap;

use baton_protocol::Id;
use baton_protocol::volume::{Usage, Volume};
use serde::{Deserialize, Serialize};

/// All volumes. It belongs to the root, and changes together with their names there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeTable {
    /// Rises with every change. Zero if there has never been a volume, or the root is elsewhere.
    pub revision: u64,
    /// That of the newest volume, which may be gone.
    pub last_serial: u64,
    pub volumes: BTreeMap<Id, Volume>,
}

impl VolumeTable {
    pub(super) fn set(&mut self, id: Id, volume: Option<Volume>) {
        self.revision += 1;
        self.last_serial = self.last_serial.max(id.serial());
        super::set(&mut self.volumes, id, volume);
    }

    /// An older table knows nothing of a newer volume, and does not take it for removed.
    pub fn has_removed(&self, id: Id) -> bool {
        id.serial() <= self.last_serial && !self.volumes.contains_key(&id)
    }
}

/// A sum for each volume. None of them is zero.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums(BTreeMap<Id, Usage>);

impl Sums {
    pub fn of(&self, volume: Id) -> Usage {
        self.0.get(&volume).copied().unwrap_or_default()
    }

    pub fn add(&mut self, volume: Id, change: Usage) {
        let sum = Some(self.of(volume) + change).filter(|it| *it != Usage::default());
        super::set(&mut self.0, volume, sum);
    }

    pub fn iter(&self) -> impl Iterator<Item = (Id, Usage)> {
        self.0.iter().map(|(volume, sum)| (*volume, *sum))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
