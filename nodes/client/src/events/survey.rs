//! The first pass of a round, which finds the names that the second will need.
//!
//! A name is the one that an earlier event gave, or else the one that the next event takes away. Only if there is
//! neither is it the one that the directory has now.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::events::{Action, Dentry};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Name, NameHash};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::names::{DirNames, FILES_KEPT, FileNames, Renaming, renamings, unnamed_file};
use crate::{Client, Error, Result};

const SCANS_AT_ONCE: usize = 64;
/// A file that has left its birthplace is sought among so many names below the path that was asked for.
const SEARCHED_MAX: usize = 1 << 20;
/// So often a round follows directories that were renamed during its search. Then the events go without a path.
const REPEATS_MAX: u32 = 16;

/// A file of which no earlier event has given a name.
#[derive(Default)]
struct Unnamed {
    /// The places of its events in the round.
    places: Vec<u64>,
    /// It did not have these then.
    gained: Vec<Dentry>,
}

/// What is known of the name of an event's file, besides that.
#[derive(Clone)]
pub enum Naming {
    Is(Dentry),
    /// It had none below the path that was asked for.
    Elsewhere,
}

#[derive(Default)]
pub struct Survey {
    /// The directories whose paths are needed.
    needed: FxHashSet<Id>,
    unnamed: BTreeMap<Id, Unnamed>,
    /// By the place of the event.
    pub namings: FxHashMap<u64, Naming>,
    /// What the last search has seen. It counts only after the events up to then.
    sightings: Vec<(Id, Dentry)>,
    absent: Vec<Id>,
    /// The files that the search of the tree has not seen. They are absent unless a directory was renamed meanwhile.
    unseen: Vec<Id>,
    repeats: u32,
    /// No search is made twice.
    sought_at_home: FxHashSet<Id>,
    sought_away: FxHashSet<Id>,
    /// The files whose names have changed since the end of the round.
    changed_since: FxHashSet<Id>,
    /// The directories that have been renamed since its start.
    moved: BTreeSet<Id>,
    /// Those of them that were not known when the last search of the tree began.
    newly_moved: Vec<Id>,
    /// Names that other files had at the end of the round, and that the next may need.
    pub spare: Vec<(Id, Dentry)>,
}

impl Survey {
    /// Takes the event at this place of the round. `files` has followed those before it.
    pub fn note(
        &mut self,
        (place, action): (u64, &Action),
        is_wanted: bool,
        files: &FileNames,
        dirs: &mut DirNames,
    ) {
        for renaming in renamings(action) {
            if is_wanted || renaming.id.is_directory() {
                self.needed.extend(renaming.old.iter().chain(&renaming.new).map(|it| it.dir));
            }
            self.learn_from(renaming, dirs);
        }
        if let Some(file) = unnamed_file(action).filter(|_| is_wanted) {
            match files.get(file) {
                Some(name) => _ = self.needed.insert(name.dir),
                None => self.unnamed.entry(file).or_default().places.push(place),
            }
        }
    }

    /// Takes an event that follows the round.
    pub fn note_later(&mut self, action: &Action, dirs: &mut DirNames) {
        for renaming in renamings(action) {
            self.changed_since.insert(renaming.id);
            self.learn_from(renaming, dirs);
        }
    }

    fn learn_from(&mut self, Renaming { id, old, new }: Renaming, dirs: &mut DirNames) {
        if id.is_directory() {
            old.or(new).into_iter().for_each(|name| dirs.presume(id, name));
            if old.and(new).is_some() && self.moved.insert(id) {
                self.newly_moved.push(id);
            }
            return;
        }
        old.into_iter().for_each(|name| self.name(id, name));
        if let Some(unnamed) = self.unnamed.get_mut(&id) {
            unnamed.gained.extend(new.cloned());
        }
    }

    fn name(&mut self, file: Id, name: &Dentry) {
        if self.unnamed.get(&file).is_some_and(|it| !it.gained.contains(name)) {
            self.needed.insert(name.dir);
            self.settle(file, &Naming::Is(name.clone()));
        }
    }

    fn settle(&mut self, file: Id, naming: &Naming) {
        let places = self.unnamed.remove(&file).into_iter().flat_map(|it| it.places);
        self.namings.extend(places.map(|place| (place, naming.clone())));
    }

    /// All events up to the end of the last search have been noted.
    pub fn believe_the_search(&mut self, dirs: &mut DirNames) {
        for (id, name) in std::mem::take(&mut self.sightings) {
            if id.is_directory() {
                dirs.presume(id, &name);
                continue;
            }
            self.name(id, &name);
            if self.spare.len() < FILES_KEPT && !self.changed_since.contains(&id) {
                self.spare.push((id, name));
            }
        }
        self.unseen.retain(|it| self.unnamed.contains_key(it));
        if self.newly_moved.is_empty() || is_off(Defence::SearchesFollowRenames) {
            self.absent.append(&mut self.unseen);
        }
        std::mem::take(&mut self.absent)
            .into_iter()
            .for_each(|it| self.settle(it, &Naming::Elsewhere));
    }

    /// The files and directories whose names are still wanted.
    fn unknown(&self, dirs: &DirNames) -> BTreeSet<Id> {
        let (mut unknown, mut passed) =
            (BTreeSet::from_iter(self.unnamed.keys().copied()), FxHashSet::default());
        for &(mut dir) in &self.needed {
            while !dir.is_volume() && passed.insert(dir) {
                let Some(parent) = dirs.parent(dir) else {
                    unknown.insert(dir);
                    break;
                };
                dir = parent;
            }
        }
        unknown
    }

    /// Looks for what is unknown, first where it was born. Returns false if nothing is left to try.
    pub async fn search(
        &mut self,
        client: &Client,
        dirs: &DirNames,
        below: (Id, &[Name]),
    ) -> Result<bool> {
        let unknown = self.unknown(dirs);
        if !self.unseen.is_empty() {
            self.repeats += 1;
            let tops = std::mem::take(&mut self.newly_moved);
            if self.repeats > REPEATS_MAX || !self.search_below(client, tops, &unknown).await? {
                self.unseen.clear();
            }
            return Ok(true);
        }
        let at_home =
            Vec::from_iter(unknown.iter().copied().filter(|it| self.sought_at_home.insert(*it)));
        if !at_home.is_empty() {
            let has_files = at_home.iter().any(|it| !it.is_directory());
            // Most directories are still where they were born, so their ancestors come with the same search.
            let ancestors = at_home.iter().flat_map(|it| it.lineage().skip(1)).map(Id::unstriped);
            let mut homes = BTreeSet::from_iter(at_home.iter().filter_map(|it| it.birthplace()));
            homes.extend(
                ancestors.filter(|it| dirs.parent(*it).is_none()).filter_map(|it| it.birthplace()),
            );
            let homes = homes.into_iter().map(Id::unstriped).filter(|it| *it != Id::ROOT).collect();
            self.scan(client, homes, &unknown, if has_files { FILES_KEPT } else { 0 }).await?;
            return Ok(true);
        }
        let away =
            Vec::from_iter(unknown.iter().copied().filter(|it| self.sought_away.insert(*it)));
        let (mut parents, mut files) = (BTreeSet::new(), Vec::new());
        let look = |id: Id| async move { unless_refused(client.peek(id).await).map(|it| (id, it)) };
        let mut inodes = stream::iter(away.clone()).map(look).buffered(SCANS_AT_ONCE);
        while let Some((id, inode)) = inodes.try_next().await? {
            match inode.filter(|it| it.value.nlink > 0) {
                Some(inode) if id.is_directory() => parents.extend(inode.value.parent),
                Some(_) => files.push(id),
                None => self.absent.extend((!id.is_directory()).then_some(id)),
            }
        }
        self.scan(client, parents, &unknown, 0).await?;
        if !files.is_empty() && self.search_tree(client, below, &unknown).await? {
            self.unseen = files;
        }
        Ok(!away.is_empty())
    }

    /// Returns whether it has seen all of the tree, and of what may have been in it.
    async fn search_tree(
        &mut self,
        client: &Client,
        (volume, path): (Id, &[Name]),
        unknown: &BTreeSet<Id>,
    ) -> Result<bool> {
        let mut top = Some(volume);
        for name in path {
            let Some(dir) = top.filter(Id::is_directory) else { break };
            let found =
                unless_refused(client.lookup_many(dir, std::slice::from_ref(name), false).await)?;
            top = found.and_then(|mut it| Some(it.pop()??.entry.id));
            self.sightings.extend(top.map(|id| (id, Dentry { dir, name: name.clone() })));
        }
        let tops = top.filter(Id::is_directory).into_iter().chain(self.moved.iter().copied());
        let tops = Vec::from_iter(tops);
        self.newly_moved.clear();
        self.search_below(client, tops, unknown).await
    }

    /// Returns whether it has seen all that is below these directories.
    async fn search_below(
        &mut self,
        client: &Client,
        mut left: Vec<Id>,
        unknown: &BTreeSet<Id>,
    ) -> Result<bool> {
        let mut seen = 0;
        while !left.is_empty() && seen < SEARCHED_MAX {
            let (next, before) =
                (left.split_off(left.len().saturating_sub(SCANS_AT_ONCE)), self.sightings.len());
            seen += self.scan(client, next.into_iter().collect(), unknown, 0).await?;
            left.extend(
                self.sightings[before..].iter().map(|(id, _)| *id).filter(Id::is_directory),
            );
        }
        Ok(left.is_empty())
    }

    /// Notes the subdirectories, what is `unknown`, and some `more` files. Returns how many names it has seen.
    async fn scan(
        &mut self,
        client: &Client,
        dirs: BTreeSet<Id>,
        unknown: &BTreeSet<Id>,
        more: usize,
    ) -> Result<usize> {
        let state = Mutex::new((&mut self.sightings, 0));
        let scan = async |dir: Id| {
            let mut next = Some(NameHash::default());
            while let Some(after) = next
                && let Some(scanned) = unless_refused(client.scan(dir, after).await)?
            {
                next = scanned.goes_on_after();
                let (sightings, seen) = &mut *state.lock();
                for found in scanned.found {
                    let id = found.entry.id;
                    if id.is_directory() || unknown.contains(&id) || *seen < more {
                        sightings.push((id, Dentry { dir, name: found.name }));
                    }
                    *seen += 1;
                }
            }
            Ok::<_, Error>(())
        };
        stream::iter(dirs).map(scan).buffer_unordered(SCANS_AT_ONCE).try_collect::<()>().await?;
        Ok(state.into_inner().1)
    }
}

/// What is removed or damaged has no names to give.
fn unless_refused<T>(result: Result<T>) -> Result<Option<T>> {
    use baton_protocol::Error::{Corrupt, NotFound, Stale};
    match result {
        Err(Error::Refused(Corrupt | NotFound | Stale)) => Ok(None),
        result => result.map(Some),
    }
}
