//! What each operation does to names, inodes and extents, as functions over a [`Draft`].
//! Nothing here knows of clients, leases, the log or other shards.

mod bulk;
mod changes;
mod data;
mod draft;
mod extents;
mod past;
mod permission;
mod steps;
mod stripes;
mod versions;
mod volumes;
mod window;

use baton_protocol::message::Cap;
use baton_protocol::volume::Usage;
use baton_protocol::{
    AttrChange, Entry, Error, FILE_SIZE_MAX, Id, Ino, Inode, Kind, Name, NewInode, XATTR_BYTES_MAX,
    XattrMode,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::data::layout_weight;
pub use self::draft::{Change, Draft};
pub use self::past::PastView;
pub use self::steps::{Plan, plan, trial};
use self::stripes::Birth;
pub use self::window::{Wear, Written, window_range};
use crate::format::{COUNT_LIMIT, Key, are_counts};
use crate::state::{Edit, NUMBERS_AT_RISK, Step};
use crate::waiting::Halt;

const SYMLINK_MAX: usize = 4095;
/// More subdirectories than are made in one directory between a copy and its restore.
const SERIALS_OF_A_GENERATION: u64 = 1 << 32;

#[derive(Default, Serialize, Deserialize)]
pub struct DirAllocator {
    subdirectories: u64,
    /// The count of blind fences that `subdirectories` allows for.
    blind_fences: u64,
    /// The generation that it allows for.
    generation: u64,
}

impl baton_protocol::stored::Value for DirAllocator {}

impl Draft<'_> {
    pub fn create(
        &mut self,
        dir: Id,
        name: &Name,
        new: &NewInode,
        ino: Ino,
    ) -> Result<Entry, Halt> {
        let Birth { entry, new } = self.birth((dir, name), new, ino)?;
        self.bear(dir, name, &new, entry).map(|()| entry)
    }

    /// Makes an inode whose id has been chosen, and its first name.
    pub fn bear(&mut self, dir: Id, name: &Name, new: &NewInode, entry: Entry) -> Result<(), Halt> {
        check_new(new)?;
        let step =
            Step::Name { name: name.clone(), from: None, to: Some(entry), or: Error::Exists };
        self.step(dir, &step)?;
        self.put_new(entry.id, &new.born(entry.ino, dir, self.wall));
        Ok(())
    }

    fn put_new(&mut self, id: Id, inode: &Inode) {
        self.put(id.home(), Key::inode(id), Some(inode));
        self.count(id, Usage::of(id, inode));
        if let Some(birthplace) = id.birthplace().filter(|_| id.is_directory()) {
            self.put(birthplace, Key::child(id), Some(&0_u64));
            self.remove(id, Key::AllDirty);
            let (blind_fences, generation) = (self.blind_fences, self.generation);
            if blind_fences > 0 || generation > 0 {
                // Nothing has lost a subdirectory of a new directory, so its ids may stay short.
                let allocator = DirAllocator { subdirectories: 0, blind_fences, generation };
                self.put(id, Key::DirAllocator, Some(&allocator));
            }
            self.put_stripes(id, inode);
        }
    }

    fn next_subdirectory(&mut self, dir: Id, ino: Ino) -> Result<Id, Halt> {
        if !dir.is_subtree() {
            // Past the depth cap, directories are numbered by their inodes.
            return Ok(dir.subdirectory(0, ino));
        }
        // Its allocator may have forgotten any number of serials, but none this high.
        if self.may_have_gone_back(dir)? {
            return Ok(dir.subdirectory(COUNT_LIMIT + ino.0, ino));
        }
        let mut allocator = self.dir_allocator(dir)?;
        allocator.subdirectories += 1;
        let id = dir.subdirectory(allocator.subdirectories, ino);
        self.put(dir, Key::DirAllocator, Some(&allocator));
        Ok(id)
    }

    fn may_have_gone_back(&self, dir: Id) -> Result<bool, Halt> {
        Ok(!self.own.dirty.is_all_dirty(dir) && self.cache.head(dir)?.0.may_have_gone_back)
    }

    /// Each blind fence may have lost subdirectories whose ids clients still know, so the allocator
    /// skips ahead for every one that it has not allowed for yet. So it does for every generation.
    fn dir_allocator(&self, dir: Id) -> Result<DirAllocator, Halt> {
        let stored: DirAllocator = self.get(dir, Key::DirAllocator)?.unwrap_or_default();
        let blind_fences = self.blind_fences.max(stored.blind_fences);
        let skipped = (blind_fences - stored.blind_fences).saturating_mul(NUMBERS_AT_RISK);
        let generation = self.generation.max(stored.generation);
        let given_up = (generation - stored.generation).saturating_mul(SERIALS_OF_A_GENERATION);
        let subdirectories = stored.subdirectories.saturating_add(skipped).saturating_add(given_up);
        if !are_counts([subdirectories]) {
            return Err(Error::Corrupt.into());
        }
        Ok(DirAllocator { subdirectories, blind_fences, generation })
    }

    pub fn set_attr(&mut self, id: Id, change: &AttrChange) -> Result<Written, Halt> {
        let mut inode = self.inode(id)?;
        if !change.presumed.holds_for(&inode) {
            return Err(Error::Raced.into());
        }
        let mut written = Written::default();
        if let Some(size) = change.size {
            match inode.kind {
                Kind::File if size > FILE_SIZE_MAX => return Err(Error::TooLarge.into()),
                Kind::File => written = self.truncate(id, &mut inode, size)?,
                Kind::Directory => return Err(Error::IsDirectory.into()),
                _ => return Err(Error::Invalid.into()),
            }
            inode.mtime = inode.mtime.raised_to(self.wall);
        }
        if let Some((name, value, mode)) = &change.xattr {
            set_xattr(&mut inode.xattrs, name, value.as_ref(), *mode)?;
        }
        change.apply_to(&mut inode);
        inode.ctime = inode.ctime.raised_to(self.wall);
        self.set_inode(id, &inode);
        Ok(written)
    }

    /// Whether the inode has gone. Some of a file's extents may be left.
    pub fn is_partly_reaped(&self, file: Id) -> Result<bool, Halt> {
        Ok(self.get::<Inode>(file.home(), Key::inode(file))?.is_none())
    }

    /// Removes an orphan, and returns whether it is gone. A large file takes several turns, and is
    /// out of reach after the first. With `stays_listed` it remains among the orphans for now.
    pub fn reap(&mut self, id: Id, stays_listed: bool) -> Result<bool, Halt> {
        let is_first = !self.is_partly_reaped(id)?;
        let is_gone = (id.is_directory() || self.discard_some_data(id, is_first)?) && !stays_listed;
        if is_first {
            if id.is_directory() {
                self.remove(id, Key::DirAllocator);
            }
            self.remove(id.home(), Key::inode(id));
            self.end(Cap::Inode(id));
        }
        if is_gone {
            self.change.edits.push(Edit::Orphan { id, is_orphan: false });
        }
        Ok(is_gone)
    }
}

fn set_xattr(
    xattrs: &mut Vec<(Bytes, Bytes)>,
    name: &Bytes,
    value: Option<&Bytes>,
    mode: XattrMode,
) -> Result<(), Error> {
    let existed = xattrs.extract_if(.., |(old, _)| old == name).count() > 0;
    match mode {
        XattrMode::MustBeNew if existed => return Err(Error::Exists),
        XattrMode::MustExist if !existed => return Err(Error::NoAttribute),
        _ => xattrs.extend(value.map(|value| (name.clone(), value.clone()))),
    }
    check_xattrs(xattrs)
}

fn check_new(new: &NewInode) -> Result<(), Error> {
    if new.target.len() > SYMLINK_MAX { Err(Error::NameTooLong) } else { check_xattrs(&new.xattrs) }
}

fn check_xattrs(xattrs: &[(Bytes, Bytes)]) -> Result<(), Error> {
    let bytes: usize = xattrs.iter().map(|(name, value)| name.len().max(1) + value.len()).sum();
    if bytes > XATTR_BYTES_MAX { Err(Error::TooLarge) } else { Ok(()) }
}
