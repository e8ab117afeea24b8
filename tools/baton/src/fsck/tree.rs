//! Walks the tree, and holds each name against its inode, and each extent against its block.

use std::cell::RefCell;
use std::collections::BTreeSet;

use anyhow::Result;
use baton_net::{AdminClient, AdminError, Dialer};
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{Entry, Error, Extent, Id, Ino, Inode, Kind, Source, Timestamp, block};
use baton_store::Store;
use indicatif::ProgressBar;
use rustc_hash::{FxHashMap, FxHashSet};

use super::volumes::Contents;
use super::{Counts, Fault, Problem};
use crate::walk::{self, Named, Visitor};

pub struct Tree<'a> {
    pub store: &'a dyn Store,
    pub deep: bool,
    pub progress: ProgressBar,
    /// Whose link counts were wrong the last time, so that this time their paths are noted.
    pub suspects: RefCell<FxHashMap<Ino, Option<(Id, String)>>>,
    pub found: RefCell<Found>,
}

#[derive(Default)]
pub struct Found {
    pub counts: Counts,
    pub problems: Vec<Problem>,
    /// The only thing that is kept for every file.
    pub links: FxHashMap<Ino, Links>,
    pub directories: Vec<Id>,
    /// What has a name, and could not be read.
    pub unreadable: FxHashSet<Ino>,
    pub volumes: Contents,
}

#[derive(Clone, Copy, PartialEq)]
pub struct Links {
    pub recorded: u32,
    pub seen: u32,
    changed: Timestamp,
    is_file: bool,
}

impl Visitor for Tree<'_> {
    async fn visit(&self, admin_client: &mut AdminClient, named: &Named) -> Result<bool> {
        self.progress.inc(1);
        let Entry { id, ino, kind } = named.entry;
        if let Some(place) = self.suspects.borrow_mut().get_mut(&ino) {
            *place = Some((id, named.shown()));
        }
        if let Some(links) = self.found.borrow_mut().links.get_mut(&ino) {
            links.seen += 1;
            return Ok(false);
        }
        let asked = match kind {
            Kind::File => walk::extents(admin_client, id).await,
            _ => admin_client.inode(id).await.map(|inode| (inode, Vec::new())),
        };
        let (inode, extents) = match asked {
            Ok(answer) => answer,
            Err(AdminError::Refused(why)) => {
                self.unreadable(named, why);
                return Ok(false);
            }
            Err(error) => return Err(error.into()),
        };
        let is_new = self.check_inode(named, &inode);
        if is_new && kind == Kind::File {
            self.check_extents(named, &inode, &extents);
            self.check_blocks(named, &extents).await?;
        }
        Ok(is_new)
    }

    fn unreadable(&self, named: &Named, why: Error) {
        match why {
            Error::Stale | Error::NotFound => {
                self.report(Fault::DanglingName, named, "the name leads to no inode".into());
            }
            why => {
                self.found.borrow_mut().unreadable.insert(named.entry.ino);
                self.report(Fault::Unreadable, named, why.to_string());
            }
        }
    }
}

impl Tree<'_> {
    pub fn has_met(&self, ino: Ino) -> bool {
        let found = self.found.borrow();
        found.links.contains_key(&ino) || found.unreadable.contains(&ino)
    }

    /// A file that lacks a name may have it in a directory that was moved during the walk. So its
    /// count is not judged if any directory has changed since it was visited.
    pub async fn excuse_missed_names(&self, dialer: &Dialer) -> Result<()> {
        let lacks_a_name = |it: &Links| it.is_file && it.seen < it.recorded;
        if !self.found.borrow().links.values().any(lacks_a_name) {
            return Ok(());
        }
        let (mut admin_client, directories) =
            (AdminClient::new(dialer), self.found.borrow().directories.clone());
        for dir in directories {
            let now = match admin_client.inode(dir).await {
                Err(AdminError::Refused(_)) => None,
                inode => Some(inode?),
            };
            let links = &mut self.found.borrow_mut().links;
            if now.is_none_or(|now| links.get(&now.ino).is_none_or(|it| it.changed != now.ctime)) {
                complain!(
                    "Directories were changing, so some link counts are unchecked; add --store."
                );
                links.retain(|_, it| !lacks_a_name(it));
                break;
            }
        }
        Ok(())
    }

    fn report(&self, fault: Fault, named: &Named, detail: String) {
        self.report_unless_changing(fault, named, detail, Timestamp(0));
    }

    fn report_unless_changing(
        &self,
        fault: Fault,
        named: &Named,
        detail: String,
        changed: Timestamp,
    ) {
        let (path, problem) = (Some(named.shown()), Problem::about(fault, named.entry.id, detail));
        self.found.borrow_mut().problems.push(Problem { path, changed, ..problem });
    }

    /// Returns false if another name of it was checked meanwhile.
    fn check_inode(&self, named: &Named, inode: &Inode) -> bool {
        let Entry { id, ino, kind } = named.entry;
        let is_directory = kind == Kind::Directory;
        if (inode.ino, inode.kind, id.is_directory()) != (ino, kind, is_directory) {
            let (named_as, is) = ((kind, ino.0), (inode.kind, inode.ino.0));
            self.report(Fault::Mismatch, named, format!("named as {named_as:?}, but is {is:?}"));
        }
        if is_directory && named.dir.is_some_and(|dir| inode.parent != Some(dir.id)) {
            let detail = "its `..` is another directory".into();
            self.report_unless_changing(Fault::WrongParent, named, detail, inode.ctime);
        }
        let mut found = self.found.borrow_mut();
        if is_directory && let Some(parent) = named.dir.and_then(|d| found.links.get_mut(&d.ino)) {
            parent.seen += 1;
        }
        // A directory has a `.` beside its name.
        let unseen = Links {
            recorded: inode.nlink,
            seen: is_directory.into(),
            changed: inode.ctime,
            is_file: !is_directory,
        };
        let is_new = !found.links.contains_key(&ino);
        found.links.entry(ino).or_insert(unseen).seen += 1;
        found.directories.extend((is_directory && is_new).then_some(id));
        if is_new {
            found.volumes.add(id, inode);
        }
        let counts = &mut found.counts;
        *if is_directory { &mut counts.directories } else { &mut counts.files } +=
            u64::from(is_new);
        is_new
    }

    fn check_extents(&self, named: &Named, inode: &Inode, extents: &[Extent]) {
        let is_sound = |extent: &Extent| extent.is_well_formed() && extent.source != Source::Hole;
        let detail = if !extents.iter().all(is_sound) {
            "an extent is malformed".into()
        } else if !extents.is_sorted_by(|a, b| a.end() <= b.offset) {
            "two extents overlap".into()
        } else if extents.last().is_some_and(|last| last.end() > inode.size) {
            format!("it has data past its size of {}", inode.size)
        } else {
            let stored: u64 = extents.iter().map(|extent| extent.len).sum();
            self.found.borrow_mut().counts.bytes += stored;
            if stored == inode.stored || inode.is_freeing && stored < inode.stored {
                return;
            }
            format!("its extents hold {stored} bytes, and its inode says {}", inode.stored)
        };
        self.report_unless_changing(Fault::BadLayout, named, detail, inode.ctime);
    }

    async fn check_blocks(&self, named: &Named, extents: &[Extent]) -> Result<()> {
        let blocks = extents.iter().filter_map(|extent| match extent.source {
            Source::Block { block, block_len, hash, .. } => Some((block, block_len, hash)),
            _ => None,
        });
        for (block, block_len, hash) in blocks.collect::<BTreeSet<_>>() {
            let key = block.key(named.entry.id);
            let mut stripes = block::stripes(0..block_len.into());
            if !self.deep {
                // The last stripe shows that the block is there, is whole, and is the right one.
                stripes.start = stripes.end.saturating_sub(1);
            }
            let range = block::object_range(stripes.clone(), block_len);
            let (offset, len) = (range.start, range.end - range.start);
            match self.store.execute(StoreOp::GetRange { key: key.clone(), offset, len }).await? {
                StoreReply::Found { body, .. } => {
                    if let Err(why) = block::decode(hash, stripes, block_len, body) {
                        self.report(Fault::DamagedBlock, named, format!("{key}: {why}"));
                    }
                }
                _ => self.report(Fault::MissingBlock, named, format!("{key} is not in the store")),
            }
            self.found.borrow_mut().counts.blocks += 1;
        }
        Ok(())
    }
}
