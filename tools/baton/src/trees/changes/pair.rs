//! Reads two snapshots of a volume, and finds the paths of their directories.

use std::collections::BTreeMap;
use std::num::NonZeroUsize;
use std::sync::Arc;

use anyhow::{Context, Result};
use baton_client::{Client, Error};
use baton_protocol::changes::{Named, Place, Question};
use baton_protocol::snapshot::{Era, Past, PastRead};
use baton_protocol::{Entry, Error as Refusal, Id, Name, NameHash, stripes};
use bytes::Bytes;
use futures::future::try_join_all;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

const PATHS_CACHED: NonZeroUsize = NonZeroUsize::new(1 << 16).unwrap();
const PAGES_CACHED: NonZeroUsize = NonZeroUsize::new(256).unwrap();

pub struct Pair {
    pub client: Client,
    pub older: Era,
    pub newer: Era,
    paths: Mutex<LruCache<Id, Option<Bytes>>>,
    pages: Mutex<LruCache<(Id, Place), SharedPage>>,
}

pub struct Page {
    pub names: Vec<Named>,
    pub next: Option<Place>,
}

/// Those of one page of the newer snapshot.
struct Subdirectories {
    names: BTreeMap<Id, Name>,
    next: Option<Place>,
}

/// Whoever needs it first reads it, and the others wait.
type SharedPage = Arc<OnceCell<Subdirectories>>;

pub fn joined(dir: &[u8], name: &Name) -> Bytes {
    [dir, if dir.is_empty() { b"" } else { b"/" }, name.as_bytes()].concat().into()
}

impl Pair {
    pub fn new(client: Client, older: Era, newer: Era) -> Pair {
        let (paths, pages) =
            (LruCache::new(PATHS_CACHED).into(), LruCache::new(PAGES_CACHED).into());
        Pair { client, older, newer, paths, pages }
    }

    pub async fn names(&self, dir: Id, era: Era, from: Place) -> Result<Page> {
        let read = async |home| {
            let question =
                Question { since: None, from, until: Place::FIRST_FILE, with_layouts: false };
            let found = self.client.changes(home, era, question).await?;
            let names = found.names.into_iter().filter_map(|it| it.after).collect();
            let resume = match found.reached {
                Place::Name(NameHash(next)) => Some(NameHash(next.saturating_sub(1))),
                _ => None,
            };
            anyhow::Ok(stripes::Page { names, resume })
        };
        let pages = try_join_all(dir.name_holders().map(read)).await?;
        let stripes::Page { names, resume } = stripes::merge_pages(pages, |it: &Named| &it.name);
        Ok(Page { names, next: resume.map(|last| Place::Name(NameHash(last.0 + 1))) })
    }

    pub async fn lookup(&self, dir: Id, era: Era, name: &Name) -> Result<Option<Entry>> {
        match self.client.read_past(dir, era, PastRead::Lookup(name.clone())).await? {
            Past::Names { names, .. } => Ok(names.first().map(|it| it.1)),
            _ => Err(Error::BadAnswer.into()),
        }
    }

    /// In the newer snapshot.
    pub async fn link_count(&self, file: Id) -> Result<u32> {
        match self.client.read_past(file, self.newer, PastRead::Inode).await? {
            Past::Inode(found) => Ok(found.inode.nlink),
            _ => Err(Error::BadAnswer.into()),
        }
    }

    /// `None` if the newer snapshot lacks the directory. That is no word of a snapshot that has been deleted.
    pub async fn parent(&self, dir: Id) -> Result<Option<Id>> {
        match self.client.read_past(dir, self.newer, PastRead::Inode).await {
            Ok(Past::Inode(found)) => Ok(found.inode.parent),
            Ok(_) => Err(Error::BadAnswer.into()),
            Err(Error::Refused(Refusal::Stale)) => {
                let (from, until) = (Place::Directory, Place::FIRST_NAME);
                let question = Question { since: None, from, until, with_layouts: false };
                Ok(self.client.changes(dir, self.newer, question).await.map(|_| None)?)
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The path of a directory, if the same directories lead to it by the same names in both snapshots.
    pub async fn lasting_path(&self, dir: Id) -> Result<Option<Bytes>> {
        let (mut below, mut at) = (Vec::new(), dir.unstriped());
        let mut path = loop {
            let known = self.paths.lock().get(&at).cloned();
            match known {
                _ if at.is_volume() => break Some(Bytes::new()),
                Some(known) => break known,
                None => {}
            }
            let Some(parent) = self.parent(at).await? else { break None };
            below.push(std::mem::replace(&mut at, parent));
        };
        while let Some(next) = below.pop() {
            if let Some(above) = path {
                let name = self.name_of(at, next).await?;
                let is_old =
                    self.lookup(at, self.older, &name).await?.is_some_and(|it| it.id == next);
                path = is_old.then(|| joined(&above, &name));
            }
            self.paths.lock().put(next, path.clone());
            at = next;
        }
        Ok(path)
    }

    async fn name_of(&self, parent: Id, dir: Id) -> Result<Name> {
        let mut from = Place::FIRST_NAME;
        loop {
            let cell = self.pages.lock().get_or_insert((parent, from), Arc::default).clone();
            let read = async || {
                let Page { names, next } = self.names(parent, self.newer, from).await?;
                let names = names.into_iter().filter(|it| it.entry.id.is_directory());
                anyhow::Ok(Subdirectories {
                    names: names.map(|it| (it.entry.id, it.name)).collect(),
                    next,
                })
            };
            let page = cell.get_or_try_init(read).await?;
            match page.names.get(&dir) {
                Some(name) => return Ok(name.clone()),
                None => {
                    from =
                        page.next.with_context(|| format!("{dir} has no name; run `baton fsck`"))?
                }
            }
        }
    }
}
