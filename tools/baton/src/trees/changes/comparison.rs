//! Turns the changes of homes into paths.
//!
//! Only a directory with a [lasting path](Pair::lasting_path) reports its own changes. Any other lies under a name that
//! has changed in such a one, and all under that name is listed.
//!
//! An inode does not know its names. Those of a changed file are sought where it was born and among the new names. If
//! some are elsewhere, a walk of the whole tree finds them.

use std::sync::Arc;

use anyhow::Result;
use baton_protocol::changes::{Change, Named, Place, Question};
use baton_protocol::{Entry, Id, Kind};
use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::pair::{Page, Pair, joined};
use super::printer::{Printer, Verb};
use crate::trees::jobs::{Jobs, Work};

/// The most files that are sought in one pass over a directory's names.
const SOUGHT_MAX: usize = 1 << 16;
/// The most files whose new names are counted. Any more can only cost a walk.
const COUNTED_MAX: usize = 1 << 20;

pub struct Comparison {
    pair: Pair,
    pub printer: Printer,
    /// For each changed file, how many of its names are outside the directory where it was born.
    strays: Mutex<FxHashMap<Id, u32>>,
    /// How many such names of each file have been reported as new.
    new_names: Mutex<FxHashMap<Id, u32>>,
    /// For each file under a new path, how many of its names are not. A copying program that is not given them all
    /// would part them.
    moved_links: Mutex<FxHashMap<Id, u32>>,
    /// The striped directories that have been reported as modified, which each of their stripes may show.
    striped: Mutex<FxHashSet<Id>>,
}

/// Files that both snapshots have and that have changed, with how many of their names are yet to be found.
type Sought = FxHashMap<Id, u32>;

pub enum Job {
    Home {
        home: Id,
        from: Place,
        sought: Sought,
    },
    /// Lists a directory that only one snapshot has at this path. `other` is the one that the other has there.
    Tree {
        side: Side,
        dir: Id,
        path: Bytes,
        other: Option<Id>,
        from: Place,
    },
    /// Looks for the names of strays in a directory of the newer snapshot, and in all below it.
    Search {
        dir: Id,
        from: Place,
    },
}

#[derive(Clone, Copy, PartialEq)]
pub enum Side {
    Older,
    Newer,
}

impl Work for Comparison {
    type Job = Job;

    async fn work(&self, job: Job) -> Result<Vec<Job>> {
        match job {
            Job::Home { home, from, sought } => self.compare_home(home, from, sought).await,
            Job::Tree { side, dir, path, other, from } => {
                let Pair { older, newer, .. } = self.pair;
                let (era, other_era) =
                    if side == Side::Older { (older, newer) } else { (newer, older) };
                let Page { names, next } = self.pair.names(dir, era, from).await?;
                let rest =
                    next.map(|from| Job::Tree { side, dir, path: path.clone(), other, from });
                let mut jobs = Vec::from_iter(rest);
                for Named { name, entry } in names {
                    let twin = match other {
                        Some(other) => self.pair.lookup(other, other_era, &name).await?,
                        None => None,
                    };
                    self.count_new_name(side, dir.stripe_for(&name), entry);
                    if side == Side::Newer
                        && !entry.id.is_directory()
                        && self.printer.is_for_copying()
                    {
                        let names = self.pair.link_count(entry.id).await?;
                        if names > 1 {
                            *self.moved_links.lock().entry(entry.id).or_insert(names) -= 1;
                        }
                    }
                    jobs.extend(self.report(side, joined(&path, &name), entry, twin)?);
                }
                Ok(jobs)
            }
            Job::Search { dir, from } => {
                let Page { names, next } = self.pair.names(dir, self.pair.newer, from).await?;
                let mut jobs = Vec::from_iter(next.map(|from| Job::Search { dir, from }));
                for named @ Named { entry: Entry { id, .. }, .. } in names {
                    if id.is_directory() {
                        jobs.push(Job::Search { dir: id, from: Place::FIRST_NAME });
                    } else if id.home() != dir.stripe_for(&named.name)
                        && self.strays.lock().contains_key(&id)
                        || self.moved_links.lock().contains_key(&id)
                    {
                        self.report_if_old(dir, &named).await?;
                    }
                }
                Ok(jobs)
            }
        }
    }

    fn progress(&self) -> (u64, String) {
        (self.printer.count(), "changes found".into())
    }
}

impl Comparison {
    pub fn new(pair: Pair, printer: Printer) -> Comparison {
        let (strays, new_names, moved_links, striped) = Default::default();
        Comparison { pair, printer, strays, new_names, moved_links, striped }
    }

    pub async fn run(self: &Arc<Self>, jobs: &Jobs, volume: Id) -> Result<()> {
        jobs.run(
            self,
            Job::Home { home: volume, from: Place::Directory, sought: Sought::default() },
        )
        .await?;
        let new_names = std::mem::take(&mut *self.new_names.lock());
        self.strays.lock().retain(|id, names| new_names.get(id).is_none_or(|new| new < names));
        self.moved_links.lock().retain(|_, names| *names > 0);
        if !(self.strays.lock().is_empty() && self.moved_links.lock().is_empty()) {
            jobs.run(self, Job::Search { dir: volume, from: Place::FIRST_NAME }).await?;
        }
        if self.printer.lacks_the_top() {
            self.printer.print(
                Verb::Modified,
                &self.stand_in_for(volume).await?,
                Kind::Directory,
            )?;
        }
        Ok(())
    }

    /// A path by which a copying program gets the top's attributes. Any directory in it will do. Without one, the top
    /// has all names of its files, and so can stand for itself.
    async fn stand_in_for(&self, top: Id) -> Result<Bytes> {
        let mut next = Some(Place::FIRST_NAME);
        while let Some(from) = next {
            let page = self.pair.names(top, self.pair.newer, from).await?;
            if let Some(dir) = page.names.iter().find(|it| it.entry.id.is_directory()) {
                return Ok(Bytes::copy_from_slice(dir.name.as_bytes()));
            }
            next = page.next;
        }
        Ok(Bytes::new())
    }

    async fn compare_home(&self, home: Id, from: Place, mut sought: Sought) -> Result<Vec<Job>> {
        let Pair { client, older, newer, .. } = &self.pair;
        let question =
            Question { since: Some(*older), from, until: Place::End, with_layouts: false };
        let found = client.changes(home, *newer, question).await?;
        let mut jobs = Vec::new();
        if (found.directory.is_some() || !found.names.is_empty())
            && let Some(path) = self.pair.lasting_path(home).await?
        {
            let dir = home.unstriped();
            if found.directory.is_some_and(|it| it.before != it.after)
                && (!dir.is_striped() || self.striped.lock().insert(dir))
            {
                self.printer.print_directory(&path)?;
            }
            for Change { before, after } in
                found.names.into_iter().filter(|it| it.before != it.after)
            {
                for (side, this, other) in
                    [(Side::Older, &before, &after), (Side::Newer, &after, &before)]
                {
                    let Some(Named { name, entry }) = this else { continue };
                    let twin = other.as_ref().filter(|it| it.name == *name).map(|it| it.entry);
                    self.count_new_name(side, home, *entry);
                    jobs.extend(self.report(side, joined(&path, name), *entry, twin)?);
                }
            }
        }
        for file in found.files {
            if let Change { before: Some(before), after: Some(after) } = file.inode
                && before != after
            {
                sought.insert(file.id, after.nlink);
            }
        }
        if sought.len() >= SOUGHT_MAX || found.reached >= Place::FIRST_CHILD {
            self.seek(home, std::mem::take(&mut sought)).await?;
        }
        let changed = found.children.iter().filter(|it| it.may_have_changed);
        let rest =
            (found.reached < Place::End).then_some(Job::Home { home, from: found.reached, sought });
        let children = changed.map(|it| Job::Home {
            home: it.id,
            from: Place::Directory,
            sought: Sought::default(),
        });
        Ok(rest.into_iter().chain(children).chain(jobs).collect())
    }

    /// For a name that leads to `entry` on one side, and to `twin` on the other.
    fn report(
        &self,
        side: Side,
        path: Bytes,
        entry: Entry,
        twin: Option<Entry>,
    ) -> Result<Option<Job>> {
        match (side, twin) {
            (Side::Older, None) => self.printer.print(Verb::Removed, &path, entry.kind)?,
            (Side::Older, Some(_)) => {}
            (Side::Newer, None) => self.printer.print(Verb::Added, &path, entry.kind)?,
            (Side::Newer, Some(_)) => self.printer.print(Verb::Modified, &path, entry.kind)?,
        }
        let (dir, other) = (entry.id, twin.map(|it| it.id).filter(Id::is_directory));
        // A copying program removes the whole tree by its top, and would follow a link that has taken its place.
        let is_implied = side == Side::Older && other.is_none() && self.printer.is_for_copying();
        Ok((dir.is_directory() && !is_implied).then_some(Job::Tree {
            side,
            dir,
            path,
            other,
            from: Place::FIRST_NAME,
        }))
    }

    fn count_new_name(&self, side: Side, dir: Id, Entry { id, .. }: Entry) {
        let mut counts = self.new_names.lock();
        if side == Side::Newer
            && !id.is_directory()
            && id.home() != dir
            && counts.len() < COUNTED_MAX
        {
            *counts.entry(id).or_default() += 1;
        }
    }

    async fn seek(&self, home: Id, mut sought: Sought) -> Result<()> {
        let mut next = Some(Place::FIRST_NAME);
        while let Some(from) = next.filter(|_| !sought.is_empty()) {
            let page = self.pair.names(home, self.pair.newer, from).await?;
            next = page.next;
            for named in page.names {
                let Some(left) = sought.get_mut(&named.entry.id) else { continue };
                *left -= 1;
                if *left == 0 {
                    sought.remove(&named.entry.id);
                }
                self.report_if_old(home, &named).await?;
            }
        }
        self.strays.lock().extend(sought);
        Ok(())
    }

    /// For a name of a changed file. One that is new has been reported as that.
    async fn report_if_old(&self, dir: Id, Named { name, entry }: &Named) -> Result<()> {
        if let Some(path) = self.pair.lasting_path(dir).await?
            && self.pair.lookup(dir, self.pair.older, name).await? == Some(*entry)
        {
            self.printer.print(Verb::Modified, &joined(&path, name), entry.kind)?;
        }
        Ok(())
    }
}
