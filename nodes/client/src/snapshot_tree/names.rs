//! Lookups and listings.

use std::sync::Arc;

use baton_protocol::snapshot::{Past, PastInode, PastRead};
use baton_protocol::{Entry, Error as Refusal, Id, Ino, Kind, Layout, Name, NameHash};
use bytes::Bytes;

use super::{PastNode, Shift, SnapshotTree, Version, Within, top_of};
use crate::{Error, Result};

/// The cookie that follows `.` and `..`. No name's hash is so small.
const AFTER_DOTS: u64 = 2;

/// One answer of a shard.
pub(super) struct Page {
    names: Vec<(Name, Entry, Option<Box<PastInode>>)>,
    /// It has every name from where it began through this hash.
    through: u64,
}

impl Page {
    fn after(&self, hash: u64) -> &[(Name, Entry, Option<Box<PastInode>>)] {
        &self.names[self.names.partition_point(|it| it.0.hashed().0 <= hash)..]
    }

    pub fn layout_of(&self, file: Id) -> Option<&Layout> {
        self.names.iter().find(|it| it.1.id == file)?.2.as_ref()?.layout.as_ref()
    }
}

pub struct PastName {
    pub name: Bytes,
    pub ino: Ino,
    pub kind: Kind,
    /// Resumes the listing after this name.
    pub cookie: u64,
    /// If it was at hand.
    pub node: Option<PastNode>,
}

impl PastName {
    fn new(name: &Name, entry: Entry, shift: Shift, cookie: u64) -> PastName {
        let name = Bytes::copy_from_slice(name.as_bytes());
        PastName { name, ino: shift.applied_to(entry), kind: entry.kind, cookie, node: None }
    }
}

impl SnapshotTree {
    pub async fn lookup(&self, dir: &PastNode, name: &[u8]) -> Result<Option<PastNode>> {
        let name = match name {
            b"." => return Ok(Some(dir.clone())),
            b".." if dir.is_the_list() => return Err(Refusal::Stale.into()),
            b".." => return self.node(dir.parent.0).map(Some),
            _ if dir.is_the_list() => return self.snapshot_called(dir, Name::new(name)?).await,
            _ => Name::new(name)?,
        };
        let before = name.hashed().0 - 1;
        let page = match self.kept_page(dir.version, before) {
            Some(page) => page,
            None => self.ask_for_names(dir.version, PastRead::Lookup(name.clone())).await?,
        };
        match page.after(before).first().filter(|it| it.0 == name) {
            Some((_, it, Some(past))) => self.child(dir, *it, dir.within(), &past.inode).map(Some),
            Some((_, it, None)) => self.ask_for_child(dir, *it, dir.within()).await.map(Some),
            None => Ok(None),
        }
    }

    /// A snapshot is never renamed. So if the one that had the name is still there, it still has it.
    async fn snapshot_called(&self, list: &PastNode, name: Name) -> Result<Option<PastNode>> {
        let key = (list.id(), name);
        let (mut era, mut has_asked) = (self.eras.lock().get(&key).copied(), false);
        loop {
            if let Some(era) = era {
                let within = Within { era, shift: Shift::of_name(&key.1) };
                match self.ask_for_child(list, top_of(key.0), within).await {
                    Err(Error::Refused(Refusal::Stale)) => {}
                    found => {
                        return found.map(Some).inspect(|_| _ = self.eras.lock().put(key, era));
                    }
                }
            }
            if std::mem::replace(&mut has_asked, true) {
                return Ok(None);
            }
            let (all, _) = self.client.snapshots(key.0).await?;
            era = all.iter().find(|it| it.name == key.1).map(|it| it.era);
        }
    }

    /// Up to `most` of the names after a cookie, which is zero at the start. There are none only at the end.
    pub async fn list(&self, dir: &PastNode, after: u64, most: usize) -> Result<Vec<PastName>> {
        let parent = match dir.is_the_list() {
            true => self.client.peek(dir.id()).await?.value.ino,
            false => dir.parent_shown,
        };
        let dots = [(".", dir.attr.ino, 1), ("..", parent, AFTER_DOTS)];
        let dots = dots.map(|(name, ino, cookie)| PastName {
            name: name.into(),
            ino,
            kind: Kind::Directory,
            cookie,
            node: None,
        });
        let follows = |it: &PastName| it.cookie > after;
        if dir.is_the_list() {
            let (all, _) = self.client.snapshots(dir.id()).await?;
            let all = all.iter().map(|it| {
                PastName::new(
                    &it.name,
                    top_of(dir.id()),
                    Shift::of_name(&it.name),
                    AFTER_DOTS + u64::from(it.era.0),
                )
            });
            return Ok(dots.into_iter().chain(all).filter(follows).take(most).collect());
        }
        let page = self.page_after(dir.version, after.max(AFTER_DOTS)).await?;
        let names = page.after(after).iter().map(|(name, entry, past)| {
            let node =
                past.as_ref().and_then(|it| self.child(dir, *entry, dir.within(), &it.inode).ok());
            PastName { node, ..PastName::new(name, *entry, dir.shift, name.hashed().0) }
        });
        Ok(dots.into_iter().filter(follows).chain(names).take(most).collect())
    }

    /// The first that has a name after this hash, or else the last.
    async fn page_after(&self, dir: Version, mut hash: u64) -> Result<Arc<Page>> {
        loop {
            let page = match self.kept_page(dir, hash) {
                Some(page) => page,
                None => {
                    let page = self.ask_for_names(dir, PastRead::Names { after: NameHash(hash) });
                    page.await.inspect(|it| _ = self.pages.lock().put((dir, hash), it.clone()))?
                }
            };
            match page.through {
                u64::MAX => return Ok(page),
                _ if !page.after(hash).is_empty() => return Ok(page),
                through if through > hash => hash = through,
                _ => return Err(Error::BadAnswer),
            }
        }
    }

    /// One that says what follows this hash.
    fn kept_page(&self, dir: Version, hash: u64) -> Option<Arc<Page>> {
        let mut pages = self.pages.lock();
        let covering =
            pages.iter().find(|(key, it)| key.0 == dir && (key.1..it.through).contains(&hash));
        let key = *covering?.0;
        pages.get(&key).cloned()
    }

    async fn ask_for_names(&self, (dir, era): Version, read: PastRead) -> Result<Arc<Page>> {
        let Past::Names { names, resume } = self.client.read_past(dir, era, read).await? else {
            return Err(Error::BadAnswer);
        };
        Ok(Arc::new(Page { names, through: resume.map_or(u64::MAX, |it| it.0) }))
    }

    async fn ask_for_child(
        &self,
        dir: &PastNode,
        entry: Entry,
        within: Within,
    ) -> Result<PastNode> {
        match self.client.read_past(entry.id, within.era, PastRead::Inode).await? {
            Past::Inode(past) => self.child(dir, entry, within, &past.inode),
            _ => Err(Error::BadAnswer),
        }
    }
}
