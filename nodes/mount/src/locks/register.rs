//! A file in `/run` that says who has locks on a mount, for the next mount in its place.
//!
//! The locks of a mount that dies pass on, but their holders live, and their paths lead to the next mount.
//! Linux keeps no record of such locks. The file is named for the mount's device, so the next mount
//! to get that number removes it: by then no descriptor of the old one is left.
//!
//! A mount in another container may have had another `/run`. Its device's [`Label`] shows that it was here,
//! and once it has ended, every file of it that is still open counts as locked.

use std::fs::{self, DirBuilder, File};
use std::io::{self, Read};
use std::ops::RangeInclusive;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::OnceLock;

use baton_fuse::{Label, NodeId};
use baton_protocol::LockKind;
use rustc_hash::FxHashMap;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::caller::processes::{self, Moment};

/// The file begins with the mountpoint, padded with zeros. Slots follow, of which a free one has only zeros.
const HEAD: usize = 4096;
const SLOT: usize = 64;

#[derive(Clone, Copy)]
pub struct Slot(u64);

/// What one owner has locked of one file.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub node: NodeId,
    pub kind: LockKind,
    /// It is known to belong to a process, and not to an open file description.
    pub is_private: bool,
    /// From the first that it has locked to the last.
    pub bytes: RangeInclusive<u64>,
    /// Of whoever last took a lock.
    pub process: u32,
    /// When it took its first.
    pub since: Moment,
}

impl Entry {
    fn encode(&self) -> Vec<u8> {
        let Entry { node, kind, is_private, bytes, process, since } = self;
        let (process, is_flock) = ((*process).into(), (*kind == LockKind::Flock).into());
        let (first, last, is_private) = (*bytes.start(), *bytes.end(), (*is_private).into());
        let words = [node.0, is_flock, first, last, process, 0, since.0, is_private];
        words.map(u64::to_le_bytes).concat()
    }

    fn decode(slot: &[u8; SLOT]) -> Option<Entry> {
        let word = |at: usize| u64::from_le_bytes(slot.as_chunks().0[at]);
        (word(0) != 0).then(|| Entry {
            node: NodeId(word(0)),
            kind: if word(1) == 1 { LockKind::Flock } else { LockKind::Range },
            is_private: word(7) == 1,
            bytes: word(2)..=word(3),
            process: word(4) as u32,
            since: Moment(word(6)),
        })
    }
}

/// Ours. We keep it locked for as long as our locks stand.
pub struct Register {
    path: PathBuf,
    head: Vec<u8>,
    /// It is made for the first lock.
    file: Option<File>,
    slots: u64,
    free: Vec<Slot>,
    label: Option<Label>,
    /// An empty file in memory, locked as `file` is, for mounts that have another `/run`.
    token: Option<File>,
}

impl Register {
    pub fn new(device: (u32, u32), mountpoint: &Path) -> Register {
        let mut register = Register::in_folder("/run/baton".as_ref(), device, mountpoint);
        register.label = Label::of(device);
        // Without these, the next mount can only refuse too much.
        let _ = register.label.map(|it| register.announce(it));
        register
    }

    /// Leaves our label beside the register, which tells the next mount that it has our `/run`.
    fn announce(&mut self, label: Label) -> io::Result<()> {
        let token = File::from(memfd_create(token_name(label), MemfdFlags::CLOEXEC)?);
        self.token.insert(token).lock()?;
        self.create(&self.path.with_extension("label"))?.write_all_at(&label.0.to_le_bytes(), 0)
    }

    fn create(&self, path: &Path) -> io::Result<File> {
        let _ = self.path.parent().map(|it| DirBuilder::new().mode(0o755).create(it));
        // An earlier mount, or an attempt that found no room, has left its file.
        let _ = fs::remove_file(path);
        File::options().write(true).create_new(true).mode(0o600).open(path)
    }

    fn in_folder(folder: &Path, (major, minor): (u32, u32), mountpoint: &Path) -> Register {
        let path = folder.join(format!("{major}:{minor}.locks"));
        let _ = fs::remove_file(&path);
        // The mount itself answers nothing yet.
        let real = || Some(mountpoint.parent()?.canonicalize().ok()?.join(mountpoint.file_name()?));
        let mut head = real().as_deref().unwrap_or(mountpoint).as_os_str().as_bytes().to_vec();
        head.resize(HEAD, 0);
        Register { path, head, file: None, slots: 0, free: Vec::new(), label: None, token: None }
    }

    /// Writes the entry into its slot, or into a free one.
    pub fn enter(&mut self, slot: Option<Slot>, entry: &Entry) -> io::Result<Slot> {
        let used = slot.or(self.free.last().copied()).unwrap_or(Slot(self.slots));
        self.write(used, &entry.encode())?;
        self.free.pop_if(|_| slot.is_none());
        self.slots = self.slots.max(used.0 + 1);
        Ok(used)
    }

    pub fn strike(&mut self, slot: Slot) {
        // An entry that stays can only make the next mount refuse too much.
        let _ = self.write(slot, &[0; SLOT]);
        self.free.push(slot);
    }

    pub fn end(&mut self) {
        if self.slots == self.free.len() as u64 {
            let _ = self.file.as_ref().map(|it| it.set_len(0));
        }
        self.file.iter().chain(&self.token).for_each(|it| _ = it.unlock());
    }

    fn write(&mut self, Slot(slot): Slot, bytes: &[u8]) -> io::Result<()> {
        self.file()?.write_all_at(bytes, HEAD as u64 + slot * SLOT as u64)
    }

    fn file(&mut self) -> io::Result<&File> {
        if self.file.is_none() {
            let file = self.create(&self.path)?;
            file.lock()?;
            file.write_all_at(&self.head, 0)?;
            self.file = Some(file);
        }
        Ok(self.file.as_ref().expect("it has just been made"))
    }

    /// Those of the other mounts that have been made at our mountpoint.
    pub fn left_by_others(&self) -> Vec<Left> {
        let open = |entry: fs::DirEntry| {
            let name = entry.file_name();
            let (major, minor) = name.to_str()?.strip_suffix(".locks")?.split_once(':')?;
            let device = (major.parse().ok()?, minor.parse().ok()?);
            let mut file = File::options().read(true).write(true).open(entry.path()).ok()?;
            let mut head = [0; HEAD];
            file.read_exact(&mut head).ok()?;
            (head[..] == self.head).then_some(Left {
                device,
                file: Some(file),
                label: None,
                entries: OnceLock::new(),
            })
        };
        let folder = self.path.parent().and_then(|it| fs::read_dir(it).ok());
        let noted = folder.into_iter().flatten().flatten().filter_map(open);
        // A register with the number of a mount that is out of reach is that of a still earlier one.
        let by_device = noted.chain(self.out_of_reach()).map(|it| (it.device, it));
        FxHashMap::from_iter(by_device).into_values().collect()
    }

    /// The mounts at our mountpoint whose registers are not in our folder.
    fn out_of_reach(&self) -> impl Iterator<Item = Left> {
        let is_foreign = |((major, minor), label): &((u32, u32), Label)| {
            let noted = fs::read(self.path.with_file_name(format!("{major}:{minor}.label")));
            Some(*label) != self.label && !noted.is_ok_and(|it| it == label.0.to_le_bytes())
        };
        let all = self.label.into_iter().flat_map(Label::in_same_place);
        all.filter(is_foreign).map(|(device, label)| Left {
            device,
            file: processes::memory_file_of(label.process(), &token_name(label)),
            label: Some(label),
            entries: OnceLock::new(),
        })
    }
}

fn token_name(label: Label) -> String {
    format!("baton-locks-{}", label.0)
}

/// The register of an earlier mount. That may still be running, if it was only detached.
pub struct Left {
    pub device: (u32, u32),
    /// It is locked until that mount has ended.
    file: Option<File>,
    /// Only if the register is out of our reach. `file` is then the mount's token.
    label: Option<Label>,
    entries: OnceLock<Vec<Entry>>,
}

impl Left {
    pub fn has_ended(&self) -> bool {
        self.file.as_ref().is_none_or(|it| it.try_lock_shared().is_ok())
    }

    /// Whether [`Left::entries`] has yet to search `/proc`, which may wait for our own answers.
    pub fn needs_a_search(&self) -> bool {
        self.label.is_some() && self.entries.get().is_none()
    }

    /// Blocks until it has ended.
    pub fn entries(&self) -> &[Entry] {
        let wait = || self.file.as_ref().map_or(Ok(()), File::lock_shared);
        while wait().is_err_and(|it| it.kind() == io::ErrorKind::Interrupted) {}
        self.entries.get_or_init(|| {
            if self.label.is_some() {
                return processes::all().flat_map(|it| self.presumed_of(it)).collect();
            }
            let mut slots = Vec::new();
            let _ = self.file.as_ref().map(|mut it| it.read_to_end(&mut slots));
            slots.as_chunks().0.iter().filter_map(Entry::decode).collect()
        })
    }

    /// The most that the process can have held. No file of a dead mount can be opened anew.
    fn presumed_of(&self, process: u32) -> impl Iterator<Item = Entry> {
        let (kind, is_private, since) = (LockKind::Flock, false, Moment(0));
        let entry =
            move |node| Entry { node, kind, is_private, bytes: 0..=u64::MAX, process, since };
        processes::files_on(self.device, process).map(entry)
    }

    /// Another mount has got its device's number.
    pub fn is_replaced(&self) -> bool {
        let is_removed = |file: &File| file.metadata().is_ok_and(|it| it.nlink() == 0);
        self.label.map_or_else(
            || self.file.iter().any(is_removed),
            |it| Label::of(self.device) != Some(it),
        )
    }

    /// No later mount need look at it.
    pub fn clear(&self) {
        let _ = self.file.as_ref().map(|it| it.set_len(0));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_mount_in_the_same_place_finds_the_locks_that_stood_when_another_ended() {
        let folder = tempfile::tempdir().unwrap();
        let mount = |minor, at: &str| Register::in_folder(folder.path(), (7, minor), at.as_ref());
        let (kind, is_private, since) = (LockKind::Flock, true, Moment(6));
        let entry = |node| Entry { node, kind, is_private, bytes: 2..=3, process: 4, since };
        let mut first = mount(0, "/shows");
        let slots = [8, 9].map(|node| first.enter(None, &entry(NodeId(node))).unwrap());
        first.strike(slots[0]);
        assert!(mount(1, "/other").left_by_others().is_empty());

        let left = mount(1, "/shows/").left_by_others().pop().unwrap();
        assert_eq!((left.device, left.has_ended()), ((7, 0), false));
        first.end();
        assert_eq!(left.entries(), [entry(NodeId(9))]);
        assert!(!left.is_replaced());
        assert!(mount(0, "/shows").left_by_others().is_empty() && left.is_replaced());
    }
}
