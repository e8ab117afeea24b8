//! The volumes that are being held still for a snapshot.
//!
//! Changes wait while their volume is frozen, but nothing relies on that. Every edit passes here on its
//! way to the log, and one that a snapshot could notice ends the stillness that the shard has vouched for.

use std::collections::BTreeMap;

use baton_protocol::{Id, Region};

use crate::state::Edit;

/// What may not begin in a volume. Each includes those before it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Frozen {
    #[default]
    Nothing,
    Moves,
    Transactions,
    Changes,
}

/// What has happened here in a volume since a snapshot of it was begun.
#[derive(Clone, Copy, Default)]
pub struct Watch {
    pub frozen: Frozen,
    /// Its keys, its transactions or its regions have changed so often.
    pub changes: u64,
    pub imports: u64,
}

#[derive(Default)]
pub struct Freezes(pub BTreeMap<Id, Watch>);

impl Freezes {
    pub fn at(&self, id: Id) -> Frozen {
        let volume = if self.0.is_empty() { None } else { id.volume() };
        volume.and_then(|it| self.0.get(&it)).map_or(Frozen::Nothing, |it| it.frozen)
    }

    pub fn hold_back(&self, region: &Region) -> bool {
        self.0.iter().any(|(volume, it)| it.frozen >= Frozen::Moves && region.overlaps(*volume))
    }

    pub(super) fn note(&mut self, edit: &Edit) {
        if self.0.is_empty() {
            return;
        }
        let (region, is_import) = match edit {
            Edit::Put { key, .. } if !key.has_versions() => return,
            Edit::Put { home: id, .. }
            | Edit::Backlog { file: id, .. }
            | Edit::Transaction { id, .. }
            | Edit::Intent { id, .. } => {
                let watch = id.volume().and_then(|volume| self.0.get_mut(&volume));
                return watch.into_iter().for_each(|it| it.changes += 1);
            }
            Edit::Export { region, .. } => (region, false),
            Edit::Import { exported, .. } => (&exported.region, true),
            _ => return,
        };
        for (_, watch) in self.0.iter_mut().filter(|(volume, _)| region.overlaps(**volume)) {
            watch.changes += 1;
            watch.imports += u64::from(is_import);
        }
    }
}
