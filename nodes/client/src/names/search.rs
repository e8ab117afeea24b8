//! Finds the names of files, which do not know their own.

use std::collections::{BTreeMap, BTreeSet};
use std::ffi::OsStr;
use std::os::unix::ffi::OsStrExt;
use std::path::PathBuf;

use baton_protocol::{ANCESTRY_MAX, Error as Refusal, Id, Name, NameHash};

use crate::{Client, Error, Options, Result};

/// How many names one search looks at.
const SEARCHED_NAMES_MAX: usize = 250_000;
/// A page with fewer names than this counts as this many, since it costs a request all the same.
const NAMES_PER_REQUEST: usize = 100;

/// A directory and a name in it, for each file that has been found.
pub(crate) type Places = BTreeMap<Id, (Id, Name)>;

impl Client {
    /// Those of `files` that have a name in the directory.
    pub(crate) async fn names_in(&self, dir: Id, files: BTreeSet<Id>) -> Result<Places> {
        Ok(self.search(dir, false, &files).await?.0)
    }

    /// Looks for `files` in `top`, and below it if the search `descends`. Also returns whether it has
    /// given up, because there are too many names.
    pub(crate) async fn search(
        &self,
        top: Id,
        descends: bool,
        files: &BTreeSet<Id>,
    ) -> Result<(Places, bool)> {
        let (mut found, mut work) = (Places::new(), 0);
        let mut unread = vec![(top, NameHash(0))];
        while let Some((dir, after)) = unread.pop().filter(|_| found.len() < files.len()) {
            if work > SEARCHED_NAMES_MAX {
                return Ok((found, true));
            }
            let page = match self.readdir(dir, after).await {
                Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => continue,
                page => page?,
            };
            work += page.names.len().max(NAMES_PER_REQUEST);
            let last = page.names.last().map_or(after, |(name, _)| name.hashed());
            unread.extend(page.more.then_some((dir, last)));
            for (name, entry) in page.names {
                unread.extend(
                    (descends && entry.id.is_directory()).then_some((entry.id, NameHash(0))),
                );
                found.extend(files.get(&entry.id).map(|id| (*id, (dir, name))));
            }
        }
        Ok((found, false))
    }

    /// A path for each of the files that can be found. Nearly all are where they were created.
    pub async fn paths_of(&self, files: BTreeSet<Id>) -> BTreeMap<Id, PathBuf> {
        let mut by_home = BTreeMap::<Id, BTreeSet<Id>>::new();
        for file in files.iter().filter(|file| !file.is_directory()) {
            by_home.entry(file.home().unstriped()).or_default().insert(*file);
        }
        let (mut places, mut elsewhere, mut nameless) =
            (Places::new(), BTreeSet::new(), BTreeSet::new());
        for (home, born_there) in by_home {
            places.extend(self.names_in(home, born_there.clone()).await.unwrap_or_default());
            for file in born_there.into_iter().filter(|file| !places.contains_key(file)) {
                match self.describe(file).await.map(|attr| attr.value.nlink) {
                    Ok(1..) => elsewhere.insert(file),
                    Ok(0) | Err(Error::Refused(Refusal::Stale | Refusal::NotFound)) => {
                        nameless.insert(file)
                    }
                    Err(_) => continue,
                };
            }
        }
        places.extend(self.search(Id::ROOT, true, &elsewhere).await.unwrap_or_default().0);
        let mut paths = BTreeMap::new();
        for file in files {
            let names = match self.path_of(file, &mut places).await {
                None if !nameless.contains(&file) => self.last_path(file),
                names => names,
            };
            let names = names
                .map(|it| it.into_iter().map(|it| OsStr::from_bytes(it.as_bytes()).to_owned()));
            paths
                .extend(names.map(|names| (file, ["/".into()].into_iter().chain(names).collect())));
        }
        paths
    }

    /// A store that refuses can keep a directory from being listed.
    fn last_path(&self, file: Id) -> Option<Vec<Name>> {
        let Options { upper_cache, top, .. } = &self.driver().options;
        let below = upper_cache.as_ref()?.last_path(file)?;
        Some(top.iter().map(|top| top.name.clone()).chain(below).collect())
    }

    /// Climbs to the root, and adds the directories on the way to `places`.
    async fn path_of(&self, mut id: Id, places: &mut Places) -> Option<Vec<Name>> {
        let mut names = Vec::new();
        while id != Id::ROOT && names.len() < ANCESTRY_MAX {
            if id.is_directory() && !places.contains_key(&id) {
                places.extend(self.names_in(self.parent(id).await.ok()??, [id].into()).await.ok()?);
            }
            let (dir, name) = places.get(&id)?;
            names.push(name.clone());
            id = *dir;
        }
        (id == Id::ROOT).then(|| names.into_iter().rev().collect())
    }
}
