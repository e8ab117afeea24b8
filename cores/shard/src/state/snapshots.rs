//! What is logged of snapshots.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::snapshot::{Era, Schedule, Snapshot, time_of_list};
use baton_protocol::{Id, Level, Name, Region, Timestamp};
use serde::{Deserialize, Serialize};

/// All that a shard must know of one volume's snapshots in order to keep them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Eras {
    pub current: Era,
    /// The earlier eras that are snapshots, or may be about to become one.
    pub kept: BTreeSet<Era>,
}

impl Eras {
    /// The newest snapshot that needs what spans these eras.
    pub fn keeper(&self, span: Range<Era>) -> Option<Era> {
        self.kept.range(..span.end).next_back().copied().filter(|it| *it >= span.start)
    }

    /// An era that either has given up stays so. So news may come late, twice, or in any order.
    pub fn merged(&self, other: &Eras) -> Eras {
        let is_kept = |era: &&Era| {
            [self, other].iter().all(|it| **era >= it.current || it.kept.contains(era))
        };
        let kept = self.kept.union(&other.kept).filter(is_kept).copied().collect();
        Eras { current: self.current.max(other.current), kept }
    }
}

/// The snapshots of one volume. It belongs to the volume's top directory.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Catalog {
    /// The last era that an attempt at a snapshot was given. It is stored before any shard ends that era.
    pub drawn: Era,
    /// Oldest first.
    pub snapshots: Vec<Snapshot>,
    pub schedule: Schedule,
    /// The volume is gone. The catalog stays, so that every shard comes to hear that nothing is kept.
    pub is_closed: bool,
    /// From level 16 on. It is stored beside the rest.
    #[serde(skip)]
    pub history: Option<History>,
}

/// What a catalog's list of snapshots cannot tell.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct History {
    /// When a snapshot was last taken or deleted.
    pub changed: Timestamp,
    /// The snapshots of the schedule's current periods that were deleted by hand, and are not taken again.
    pub deleted: Vec<Name>,
}

impl Catalog {
    pub fn changed(&self) -> Timestamp {
        self.history.as_ref().map_or_else(|| time_of_list(&self.snapshots), |it| it.changed)
    }

    /// The list is about to change. Returns its history, if the level has one.
    pub fn note_change(&mut self, level: Level, now: Timestamp) -> Option<&mut History> {
        let changed = self.changed().raised_to(now);
        let has_history = level >= Level::L16 || self.history.is_some();
        let history = has_history.then(|| self.history.get_or_insert_default())?;
        history.changed = changed;
        Some(history)
    }

    pub fn delete(&mut self, name: &Name, level: Level, now: Timestamp) {
        let current = Vec::from_iter(self.schedule.0.iter().map(|rule| rule.name_at(now)));
        if let Some(History { deleted, .. }) = self.note_change(level, now) {
            deleted.retain(|it| it != name && current.contains(it));
            deleted.extend(current.contains(name).then(|| name.clone()));
        }
        self.snapshots.retain(|it| it.name != *name);
    }

    /// Whether the schedule has yet to take the snapshot of a current period.
    pub fn is_due(&self, name: &Name) -> bool {
        !self.has(name) && self.history.as_ref().is_none_or(|it| !it.deleted.contains(name))
    }

    pub fn has(&self, name: &Name) -> bool {
        self.snapshots.iter().any(|it| it.name == *name)
    }

    /// What has become of the eras before `current`.
    pub fn eras_before(&self, current: Era) -> Eras {
        let kept = self.snapshots.iter().map(|it| it.era).filter(|era| *era < current);
        Eras { current, kept: kept.collect() }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum SnapshotEdit {
    Catalog {
        volume: Id,
        catalog: Arc<Catalog>,
    },
    /// They are merged with those that the shard has.
    Eras {
        volume: Id,
        eras: Eras,
    },
    /// Changes [`Snapshots::homes`].
    Home {
        home: Id,
        keeper: Era,
        is_listed: bool,
    },
    /// As `Catalog`, for one that has a history.
    CatalogWithHistory {
        volume: Id,
        catalog: Catalog,
        history: History,
    },
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Snapshots {
    /// By volume. Every move carries a copy, so the era of an id never falls.
    pub eras: BTreeMap<Id, Eras>,
    pub catalogs: BTreeMap<Id, Arc<Catalog>>,
    /// The homes to prune once a snapshot of a volume is deleted: those with a past key of which it is
    /// the [keeper](Eras::keeper). A home that is left out has a mark in its birthplace instead.
    pub homes: BTreeMap<(Id, Era), BTreeSet<Id>>,
}

impl Snapshots {
    /// The eras of the volume that `id` is in, if that has any snapshot.
    pub fn of(&self, id: Id) -> Option<&Eras> {
        let volume = if self.eras.is_empty() { None } else { id.volume() };
        self.eras.get(&volume?).filter(|it| !it.kept.is_empty())
    }

    pub fn catalog(&self, volume: Id) -> Catalog {
        self.catalogs.get(&volume).map(|it| Catalog::clone(it)).unwrap_or_default()
    }

    pub fn is_kept(&self, id: Id, snapshot: Era) -> bool {
        self.of(id).is_some_and(|it| it.kept.contains(&snapshot))
    }

    /// The edit that lists a home, unless it is listed.
    pub fn listing(&self, home: Id, keeper: Era) -> Option<SnapshotEdit> {
        let listed = self.homes.get(&(home.volume()?, keeper));
        let edit = SnapshotEdit::Home { home, keeper, is_listed: true };
        listed.is_none_or(|it| !it.contains(&home)).then_some(edit)
    }

    pub fn homes_listed(&self) -> usize {
        self.homes.values().map(BTreeSet::len).sum()
    }

    pub(super) fn histories(&self) -> BTreeMap<Id, History> {
        self.catalogs
            .iter()
            .filter_map(|(volume, it)| Some((*volume, it.history.clone()?)))
            .collect()
    }

    pub(super) fn set_histories(&mut self, mut histories: BTreeMap<Id, History>) {
        for (volume, catalog) in &mut self.catalogs {
            Arc::make_mut(catalog).history = histories.remove(volume);
        }
    }

    pub(super) fn apply(&mut self, edit: SnapshotEdit) {
        match edit {
            SnapshotEdit::Catalog { volume, catalog } => _ = self.catalogs.insert(volume, catalog),
            SnapshotEdit::CatalogWithHistory { volume, catalog, history } => {
                self.catalogs.insert(volume, Catalog { history: Some(history), ..catalog }.into());
            }
            SnapshotEdit::Eras { volume, eras } => {
                let own = self.eras.entry(volume).or_default();
                *own = own.merged(&eras);
            }
            SnapshotEdit::Home { home, keeper, is_listed } => {
                let Some(key) = home.volume().map(|volume| (volume, keeper)) else { return };
                let homes = self.homes.entry(key).or_default();
                _ = if is_listed { homes.insert(home) } else { homes.remove(&home) };
                if homes.is_empty() {
                    self.homes.remove(&key);
                }
            }
        }
    }

    pub(super) fn split_off(&mut self, region: &Region) -> Snapshots {
        let mut homes = BTreeMap::<_, BTreeSet<_>>::new();
        self.homes.retain(|key, staying| {
            if region.overlaps(key.0) {
                let leaving = BTreeSet::from_iter(staying.extract_if(.., |it| region.contains(it)));
                homes.extend((!leaving.is_empty()).then_some((*key, leaving)));
            }
            !staying.is_empty()
        });
        // Its marks stay behind. No snapshot has the first era, so the importer looks for itself.
        if let Some(volume) = region.root.volume().filter(|it| self.eras.contains_key(it)) {
            homes.entry((volume, Era::default())).or_default().insert(region.root);
        }
        let eras = self.eras.iter().filter(|_| !is_off(Defence::ErasMove));
        let eras = eras.filter(|(volume, _)| region.overlaps(**volume));
        Snapshots {
            eras: eras.map(|(volume, eras)| (*volume, eras.clone())).collect(),
            catalogs: self.catalogs.extract_if(.., |volume, _| region.contains(volume)).collect(),
            homes,
        }
    }

    pub(super) fn absorb(&mut self, Snapshots { eras, catalogs, homes }: Snapshots) {
        eras.into_iter().for_each(|(volume, eras)| self.apply(SnapshotEdit::Eras { volume, eras }));
        self.catalogs.extend(catalogs);
        homes.into_iter().for_each(|(key, homes)| self.homes.entry(key).or_default().extend(homes));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn old_news_brings_no_snapshot_back_and_takes_no_newer_one_away() {
        let eras = |current, kept: &[u32]| Eras {
            current: Era(current),
            kept: kept.iter().copied().map(Era).collect(),
        };
        let (deleted, taken) = (eras(3, &[2]), eras(4, &[1, 2, 3]));
        assert_eq!(deleted.merged(&taken), eras(4, &[2, 3]));
        assert_eq!(taken.merged(&deleted), eras(4, &[2, 3]));
        assert_eq!(taken.merged(&Eras::default()), taken);
    }
}
