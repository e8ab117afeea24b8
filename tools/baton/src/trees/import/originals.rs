//! Finds the files of the source that are, or were, files of the file system that gets the copy.
//!
//! After `cp -al` such a file has a name in the destination too. It is no copy, since a write to it would change the
//! original. Its name in the source can be any, so only a walk over all that is copied can tell.

use std::sync::Arc;

use anyhow::Result;
use baton_protocol::{Entry, Ino, Kind};

use super::rules::Rules;
use super::source::{Directory, Item, Lineage, Listing, blocking};
use crate::trees::jobs::{Jobs, Work};
use crate::trees::seen::Seen;

const LISTED_AT_ONCE: usize = 256;

pub struct Originals {
    file_system: u64,
    /// The top of the copy.
    copy: Entry,
    rules: Rules,
    /// Of the source's top.
    device: u64,
    numbers: Seen,
}

pub enum Job {
    Begin(Arc<dyn Directory>),
    Enter(Arc<dyn Directory>, Box<Item>),
    List(Arc<dyn Directory>, Listing),
}

impl Originals {
    pub async fn find(
        jobs: &Jobs,
        source: Arc<dyn Directory>,
        file_system: u64,
        copy: Entry,
        (rules, device): (Rules, u64),
    ) -> Result<Arc<Originals>> {
        let originals =
            Arc::new(Originals { file_system, copy, rules, device, numbers: Seen::default() });
        jobs.run(&originals, Job::Begin(source)).await.map(|()| originals)
    }

    pub fn has(&self, file: Entry) -> Result<bool> {
        Ok(self.numbers.get(&file.ino)?.is_some())
    }
}

/// A name that cannot be read is left for the import itself to report.
impl Work for Originals {
    type Job = Job;

    async fn work(&self, job: Job) -> Result<Vec<Job>> {
        let (file_system, copy) = (self.file_system, self.copy);
        let open = move |dir: Arc<dyn Directory>| match dir.lineage(file_system, copy)? {
            Lineage::Foreign => Ok(Vec::new()),
            // What is put back into its own place may keep the files that it had.
            Lineage::Past(id) if id == copy.id => Ok(Vec::new()),
            _ => Ok(vec![Job::List(dir.clone(), dir.list()?)]),
        };
        let (dir, mut listing) = match job {
            Job::Begin(top) => return blocking(move || open(top)).await,
            Job::Enter(above, item) => {
                return Ok(blocking(move || open(above.enter(&item)?)).await.unwrap_or_default());
            }
            Job::List(dir, listing) => (dir, listing),
        };
        let (source, rules) = (dir.clone(), self.rules.clone());
        let read = move || {
            let names = listing.by_ref().take(LISTED_AT_ONCE).map_while(Result::ok);
            let item = |name| {
                let name = Some(name).filter(|it| !rules.excludes(it, false))?;
                Some(Item { attrs: source.attrs(Some(&name)).ok()?, name })
            };
            Ok((Vec::from_iter(names.map(item)), listing))
        };
        let (items, listing) = blocking(read).await?;
        let rest = (items.len() == LISTED_AT_ONCE).then(|| Job::List(dir.clone(), listing));
        let mut more = Vec::from_iter(rest);
        for item in items.into_iter().flatten() {
            let ino = Ino(item.attrs.version.ino);
            match item.attrs.new.kind {
                // A mount in the source can show the copy itself.
                Kind::Directory if ino == copy.ino => {}
                Kind::Directory if self.rules.leaves_out(&item, self.device) => {}
                Kind::Directory => more.push(Job::Enter(dir.clone(), item.into())),
                _ => drop(self.numbers.insert(&ino, copy)?),
            }
        }
        Ok(more)
    }

    fn progress(&self) -> (u64, String) {
        (0, "files copied, while the source's hard links are sought".into())
    }
}
