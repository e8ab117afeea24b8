//! The first pass of a round, which finds the names that the second will need.
//!
//! A name is the one that an earlier event gave, or else the one that the next event takes away. Only if there is
//! neither is it the one that the directory has now. A file may have further names, unless it was made among the events
//! or its count of links says otherwise.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::events::{Action, Dentry};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Name, NameHash};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::names::{
    DirNames, FILES_KEPT, FileNames, Known, Names, Renaming, renamings, unnamed_file,
};
use crate::{Client, Error, Result};

const SCANS_AT_ONCE: usize = 64;
/// A file that has left its birthplace is sought among so many names below the paths that were asked for.
const SEARCHED_MAX: usize = 1 << 20;
/// So often a round follows directories that were renamed during its search. Then the events go without a path.
const REPEATS_MAX: u32 = 16;

/// A file of which the earlier events have not given enough names.
struct Sought {
    /// That of its first event in the round, and the names that it had there.
    place: u64,
    names: Names,
    /// The names that it is known to have had since. Any other that turns up, it had at that place.
    ever: FxHashSet<Dentry>,
    /// How many of them it still has.
    count: usize,
    /// One of its events has no name yet.
    is_nameless: bool,
    /// Its count of links at some time after the end of the round, and how many it has gained since that end.
    links: Option<u32>,
    gained: usize,
}

impl Sought {
    fn has_had(&mut self, name: &Dentry) {
        if self.ever.insert(name.clone()) {
            self.names.present.push(name.clone());
            (self.count, self.is_nameless) = (self.count + 1, false);
        }
    }

    fn has_no_other_name(&self) -> bool {
        self.links.is_some_and(|it| it == 0 || it as usize + self.gained <= self.count)
    }
}

pub struct Sighting {
    pub id: Id,
    pub name: Dentry,
    /// If the search has told.
    pub links: Option<u32>,
}

#[derive(Default)]
pub struct Survey {
    /// The whole volume was asked for, so any of a file's names will do.
    takes_any_name: bool,
    /// The directories whose paths are needed.
    needed: FxHashSet<Id>,
    sought: BTreeMap<Id, Sought>,
    /// What the last search has seen. It counts only after the events up to then.
    sightings: Vec<Sighting>,
    /// The files that the tree was searched for. They have no other name there unless a directory was renamed meanwhile.
    unseen: Vec<Id>,
    repeats: u32,
    /// No search is made twice.
    sought_at_home: FxHashSet<Id>,
    sought_away: FxHashSet<Id>,
    sought_below: FxHashSet<Id>,
    /// The files whose names have changed since the end of the round.
    changed_since: FxHashSet<Id>,
    /// The directories that have been renamed since its start.
    moved: BTreeSet<Id>,
    /// Those of them that were not known when the last search of the tree began.
    newly_moved: Vec<Id>,
    /// Names that other files had at the end of the round, and that the next may need.
    spare: Vec<Sighting>,
}

impl Survey {
    pub fn of(paths: &[Vec<Name>]) -> Survey {
        Survey { takes_any_name: paths.iter().any(Vec::is_empty), ..Survey::default() }
    }

    /// The names of the files that were sought, by the place from which they hold, and the spare ones.
    pub fn findings(self) -> (FxHashMap<u64, Names>, Vec<Sighting>) {
        (self.sought.into_values().map(|it| (it.place, it.names)).collect(), self.spare)
    }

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
        let Some(file) = unnamed_file(action).filter(|_| is_wanted) else { return };
        if let Some(sought) = self.sought.get_mut(&file) {
            sought.is_nameless |= sought.count == 0;
            return;
        }
        let nothing = Names::default();
        let names = files.get(file).unwrap_or(&nothing);
        self.needed.extend(names.directories());
        let (count, is_nameless) = (names.present.len(), names.present.is_empty());
        if names.known != Known::All && (is_nameless || !self.takes_any_name) {
            let (ever, names) = (names.present.iter().cloned().collect(), names.clone());
            let sought = Sought { place, names, ever, count, is_nameless, links: None, gained: 0 };
            self.sought.insert(file, sought);
        }
    }

    /// Takes an event that follows the round.
    pub fn note_later(&mut self, action: &Action, dirs: &mut DirNames) {
        for renaming in renamings(action) {
            self.changed_since.insert(renaming.id);
            if let Some(sought) = self.sought.get_mut(&renaming.id) {
                sought.gained += usize::from(renaming.old.is_none());
            }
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
        let Some(sought) = self.sought.get_mut(&id) else { return };
        self.needed.extend(old.iter().chain(&new).map(|it| it.dir));
        old.into_iter().for_each(|name| sought.has_had(name));
        sought.ever.extend(new.cloned());
        sought.count = (sought.count + new.iter().len()).saturating_sub(old.iter().len());
    }

    /// All events up to the end of the last search have been noted.
    pub fn believe_the_search(&mut self, dirs: &mut DirNames) {
        for sighting in std::mem::take(&mut self.sightings) {
            let Sighting { id, ref name, links } = sighting;
            if id.is_directory() {
                dirs.presume(id, name);
                continue;
            }
            if let Some(sought) = self.sought.get_mut(&id) {
                self.needed.insert(name.dir);
                sought.has_had(name);
                sought.links = links.or(sought.links);
            }
            if self.spare.len() < FILES_KEPT && !self.changed_since.contains(&id) {
                self.spare.push(sighting);
            }
        }
        for sought in self.sought.values_mut().filter(|it| it.has_no_other_name()) {
            sought.names.known = Known::All;
        }
        let mut unseen = std::mem::take(&mut self.unseen);
        unseen.retain(|it| self.needs_more(&self.sought[it]));
        if self.newly_moved.is_empty() || is_off(Defence::SearchesFollowRenames) {
            for file in unseen.drain(..) {
                self.sought.entry(file).and_modify(|it| it.names.known = Known::Wanted);
            }
        }
        self.unseen = unseen;
    }

    fn needs_more(&self, sought: &Sought) -> bool {
        sought.names.known == Known::Some && (sought.is_nameless || !self.takes_any_name)
    }

    /// The files and directories whose names are still wanted.
    fn unknown(&self, dirs: &DirNames) -> BTreeSet<Id> {
        let files = self.sought.iter().filter(|(_, it)| self.needs_more(it)).map(|(id, _)| *id);
        let (mut unknown, mut passed) = (BTreeSet::from_iter(files), FxHashSet::default());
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
        below: (Id, &[Vec<Name>]),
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
        // The count of links is quicker than a listing to show that a known name is the only one.
        let has_none = |id: &Id| {
            self.sought.get(id).is_none_or(|it| it.is_nameless && it.names.last.is_none())
        };
        let at_home = unknown.iter().copied().filter(has_none);
        let at_home = Vec::from_iter(at_home.filter(|it| self.sought_at_home.insert(*it)));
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
        if !away.is_empty() {
            let parents = self.look_at(client, away).await?;
            self.scan(client, parents, &unknown, 0).await?;
            return Ok(true);
        }
        let files = unknown.iter().copied().filter(|it| !it.is_directory());
        let files = Vec::from_iter(files.filter(|it| self.sought_below.insert(*it)));
        if files.is_empty() {
            return Ok(false);
        }
        if self.search_trees(client, below, &unknown).await? {
            self.unseen = files;
        }
        Ok(true)
    }

    /// Notes the files' counts of links, and returns the directories' parents.
    async fn look_at(&mut self, client: &Client, ids: Vec<Id>) -> Result<BTreeSet<Id>> {
        let look = |id: Id| async move { (id, client.peek(id).await) };
        let mut inodes = stream::iter(ids).map(look).buffered(SCANS_AT_ONCE);
        let mut parents = BTreeSet::new();
        while let Some((id, inode)) = inodes.next().await {
            if matches!(inode, Err(Error::Refused(baton_protocol::Error::Corrupt))) {
                continue;
            }
            let inode = unless_refused(inode)?.map(|it| it.value).filter(|it| it.nlink > 0);
            match self.sought.get_mut(&id) {
                Some(sought) => sought.links = Some(inode.map_or(0, |it| it.nlink)),
                None => parents.extend(inode.and_then(|it| it.parent)),
            }
        }
        Ok(parents)
    }

    /// Returns whether it has seen all of the trees, and of what may have been in them.
    async fn search_trees(
        &mut self,
        client: &Client,
        (volume, paths): (Id, &[Vec<Name>]),
        unknown: &BTreeSet<Id>,
    ) -> Result<bool> {
        let mut tops = Vec::new();
        for path in paths {
            let mut top = Some(volume);
            for name in path {
                let Some(dir) = top.filter(Id::is_directory) else { break };
                let found = client.lookup_many(dir, std::slice::from_ref(name), false).await;
                top = unless_refused(found)?.and_then(|mut it| Some(it.pop()??.entry.id));
                let name = Dentry { dir, name: name.clone() };
                self.sightings.extend(top.map(|id| Sighting { id, name, links: None }));
            }
            tops.extend(top.filter(Id::is_directory));
        }
        tops.extend(&self.moved);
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
            left.extend(self.sightings[before..].iter().map(|it| it.id).filter(Id::is_directory));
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
                        let (name, links) =
                            (Dentry { dir, name: found.name }, found.inode.map(|it| it.nlink));
                        sightings.push(Sighting { id, name, links });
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
