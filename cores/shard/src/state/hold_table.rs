//! All holds, with an index of the few that do more than keep a file open.
//!
//! A file can have thousands of readers that hold it. No request may have to look at them all just to
//! find its writer or its locks.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, RangeBounds};

use baton_protocol::{Id, Lock, LockMode, Region, SessionId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Hold;
use crate::budget::Budget;

type Key = (Id, SessionId);
type Roles = smallvec::SmallVec<[Role; 4]>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Role {
    /// It may have changes that the shard has not seen. A file has one at most.
    Buffers,
    Writes,
    Locks,
    LocksExclusively,
}

fn roles_of(hold: &Hold) -> impl Iterator<Item = Role> + use<> {
    let is_exclusive = |lock: &Lock| lock.mode == LockMode::Exclusive;
    let roles = [
        (Role::Buffers, hold.buffers()),
        (Role::Writes, hold.usable_grant().is_some()),
        (Role::Locks, !hold.locks.is_empty()),
        (Role::LocksExclusively, hold.locks.iter().any(is_exclusive)),
    ];
    roles.into_iter().filter_map(|(role, has_it)| has_it.then_some(role))
}

/// A hold's grant and locks change only through [`HoldTable::set`] and [`HoldTable::lock`].
#[derive(Clone, Debug, Default)]
pub struct HoldTable {
    all: BTreeMap<Key, Hold>,
    by_role: BTreeSet<(Role, Key)>,
}

impl HoldTable {
    /// Each hold that is looked at is charged to the turn.
    pub fn on(&self, id: Id, budget: &Budget) -> impl Iterator<Item = (SessionId, &Hold)> {
        let holds = self.all.range((id, SessionId(0))..=(id, SessionId(u64::MAX)));
        holds.map(|((_, session), hold)| (*session, hold)).inspect(|_| budget.charge_turn(1))
    }

    /// The same for those that have this role.
    pub fn in_role(
        &self,
        role: Role,
        id: Id,
        budget: &Budget,
    ) -> impl Iterator<Item = (SessionId, &Hold)> {
        let holds = self.starting_at(role, id).take_while(move |((of, _), _)| *of == id);
        holds.map(|((_, session), hold)| (session, hold)).inspect(|_| budget.charge_turn(1))
    }

    /// The holds with this role on `first` and on all ids that follow it.
    pub fn starting_at(&self, role: Role, first: Id) -> impl Iterator<Item = (Key, &Hold)> {
        let keys = self.by_role.range((role, (first, SessionId(0)))..);
        keys.take_while(move |(of, _)| *of == role).map(|(_, key)| (*key, &self.all[key]))
    }

    /// Returns the hold that it replaces.
    pub fn set(&mut self, key: Key, hold: Option<Hold>) -> Option<Hold> {
        let roles = |hold: &Option<Hold>| Roles::from_iter(hold.iter().flat_map(roles_of));
        let after = roles(&hold);
        let old = match hold {
            Some(hold) => self.all.insert(key, hold),
            None => self.all.remove(&key),
        };
        let before = roles(&old);
        for role in before.iter().filter(|it| !after.contains(it)) {
            self.by_role.remove(&(*role, key));
        }
        self.by_role.extend(after.iter().filter(|it| !before.contains(it)).map(|it| (*it, key)));
        old
    }

    pub fn lock(&mut self, key: Key, lock: Lock) {
        if let Some(mut hold) = self.set(key, None) {
            hold.lock(lock);
            self.set(key, Some(hold));
        }
    }

    pub fn split_off(&mut self, region: &Region) -> HoldTable {
        HoldTable {
            all: self.all.extract_if(.., |(id, _), _| region.contains(id)).collect(),
            by_role: self.by_role.extract_if(.., |(_, (id, _))| region.contains(id)).collect(),
        }
    }

    pub fn get_mut(&mut self, key: &Key) -> Option<&mut Hold> {
        self.all.get_mut(key)
    }

    /// Does nothing if there is no such hold.
    pub fn adjust(&mut self, key: Key, change: impl FnOnce(&mut Hold)) {
        self.all.entry(key).and_modify(change);
    }

    pub fn range_mut(
        &mut self,
        keys: impl RangeBounds<Key>,
    ) -> impl Iterator<Item = (&Key, &mut Hold)> {
        self.all.range_mut(keys)
    }

    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut Hold> {
        self.all.values_mut()
    }

    pub fn check_invariants(&self) {
        let roles = self.all.iter().flat_map(|(key, it)| roles_of(it).map(|role| (role, *key)));
        assert_eq!(self.by_role, roles.collect());
        let buffered = self.starting_at(Role::Buffers, Id::ROOT).map(|((id, _), _)| id);
        assert!(buffered.is_sorted_by(|a, b| a < b), "two sessions may buffer one file");
    }
}

impl Deref for HoldTable {
    type Target = BTreeMap<Key, Hold>;

    fn deref(&self) -> &Self::Target {
        &self.all
    }
}

impl Extend<(Key, Hold)> for HoldTable {
    fn extend<T: IntoIterator<Item = (Key, Hold)>>(&mut self, holds: T) {
        holds.into_iter().for_each(|(key, hold)| _ = self.set(key, Some(hold)));
    }
}

impl FromIterator<(Key, Hold)> for HoldTable {
    fn from_iter<T: IntoIterator<Item = (Key, Hold)>>(holds: T) -> HoldTable {
        let mut table = HoldTable::default();
        table.extend(holds);
        table
    }
}

impl IntoIterator for HoldTable {
    type Item = (Key, Hold);
    type IntoIter = std::collections::btree_map::IntoIter<Key, Hold>;

    fn into_iter(self) -> Self::IntoIter {
        self.all.into_iter()
    }
}

impl Serialize for HoldTable {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.all.serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for HoldTable {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<HoldTable, D::Error> {
        BTreeMap::deserialize(deserializer).map(HoldTable::from_iter)
    }
}
