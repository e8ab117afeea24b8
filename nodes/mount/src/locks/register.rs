//! A file in `/run` that says who has locks on a mount, for the machine's other mounts and the next in its place.
//!
//! The locks of a mount that expires or dies pass on, but their holders live, and have paths that lead to other mounts.
//! Linux keeps no record of such locks. The file is named for the mount's device, so the next mount
//! to get that number removes it: by then no descriptor of the old one is left.

use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use baton_client::Generation;
use baton_fuse::{Device, Label, NodeId};
use baton_protocol::{Id, LockKind, Machine, Tick};
use rustix::fs::{MemfdFlags, memfd_create};
use serde::{Deserialize, Serialize};

use super::spans::Outline;
use super::taking::Taking;
use crate::caller::processes;

/// The file begins with the [`Place`], and the [`Standing`]. Slots follow, of which a free one has only zeros.
const MOUNTPOINT: usize = 4096;
const LABEL: usize = MOUNTPOINT + 16;
const STANDING: usize = LABEL + 8;
const MACHINE: usize = STANDING + Standing::BYTES;
/// The one word that other mounts write while ours lives. It is 1 once any of them follows our exclusive locks.
const FOLLOWED: usize = MACHINE + 8;
const HEAD: usize = MOUNTPOINT + SLOT;
const SLOT: usize = 128;
/// Where a slot has the length of the file's id, and then its bytes.
const ID: usize = 96;
/// A length that no slot has room for.
const NO_ID: u8 = u8::MAX;

/// What makes other mounts' locks matter to a mount.
#[derive(Clone)]
pub struct Place {
    pub folder: PathBuf,
    pub device: Device,
    pub label: Option<Label>,
    machine: Machine,
    /// A mark of this layout and the mountpoint, padded with zeros, and then the file system, the pid namespace and the label.
    head: Vec<u8>,
}

/// Whom another mount's exclusive lock stops on ours, once it is lost.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reach {
    Everybody,
    /// That mount has our kernel, and plays another machine.
    Holders,
}

impl Place {
    pub fn new(
        folder: &Path,
        device: Device,
        mountpoint: &Path,
        file_system: u64,
        machine: Machine,
    ) -> Place {
        // The mount itself answers nothing yet.
        let real = || Some(mountpoint.parent()?.canonicalize().ok()?.join(mountpoint.file_name()?));
        let mut head =
            [b"2", real().as_deref().unwrap_or(mountpoint).as_os_str().as_bytes()].concat();
        head.resize(MOUNTPOINT, 0);
        let label = Label::of(device);
        head.extend(encode([file_system, processes::namespace(), label.map_or(0, |it| it.0)]));
        Place { folder: folder.into(), device, label, machine, head }
    }

    /// `None` if the locks in that register are no concern of ours.
    pub fn reach_of(&self, register: &File) -> io::Result<Option<Reach>> {
        let mut head = [0; FOLLOWED];
        register.read_exact_at(&mut head, 0)?;
        let [has_our_path, has_our_files] =
            [0..MOUNTPOINT, MOUNTPOINT..LABEL].map(|part| head[part.clone()] == self.head[part]);
        let has_our_processes = head[MOUNTPOINT + 8..LABEL] == self.head[MOUNTPOINT + 8..LABEL];
        let has_our_machine = decode(&head[MACHINE..]) == [self.machine.0];
        Ok(match has_our_path && has_our_processes || has_our_files && has_our_machine {
            true => Some(Reach::Everybody),
            false => has_our_files.then_some(Reach::Holders),
        })
    }

    /// Whether the mount with this label keeps its register in our folder.
    pub fn is_shared_with(&self, device: Device, label: Label) -> bool {
        fs::read_to_string(self.path(device, "label")).is_ok_and(|it| it == label.0.to_string())
    }

    pub fn register_of(&self, device: Device) -> PathBuf {
        self.path(device, "locks")
    }

    fn path(&self, device: Device, ending: &str) -> PathBuf {
        self.folder.join(format!("{device}.{ending}"))
    }
}

/// The device whose register this is.
pub fn device_of(path: &Path) -> Option<Device> {
    Device::parse(path.file_name()?.to_str()?.strip_suffix(".locks")?)
}

/// The label of the mount whose register this is.
pub fn label_in(register: &File) -> io::Result<Option<Label>> {
    let mut bytes = [0; 8];
    register.read_exact_at(&mut bytes, LABEL as u64)?;
    Ok(Some(Label(u64::from_le_bytes(bytes))).filter(|it| it.0 != 0))
}

/// The file system of the mount whose register this is.
pub fn file_system_in(register: &File) -> io::Result<u64> {
    let mut bytes = [0; 8];
    register.read_exact_at(&mut bytes, MOUNTPOINT as u64)?;
    Ok(u64::from_le_bytes(bytes))
}

pub fn token_name(label: Label) -> String {
    format!("baton-locks-{}", label.0)
}

/// What another mount reads before each change, to learn whether it must look at the entries.
#[derive(Clone, Copy, PartialEq)]
pub struct Standing {
    /// Some may be of earlier generations, and so lost.
    pub has_lost: bool,
    /// No lock of this generation passes on before then. It is [`Standing::FOR_EVER`] only while there is none.
    pub sure_until: Tick,
    pub generation: Generation,
    /// Grows after each change of the entries or the generation.
    pub version: u64,
    /// One of this generation is exclusive, or was until a time when it may have been lost.
    pub has_exclusive: bool,
    /// How often exclusive locks have been lost, for a reader that looks only after they are closed.
    pub losses: u64,
}

impl Standing {
    pub const FOR_EVER: Tick = Tick(u64::MAX);
    pub const EMPTY: Standing = Standing {
        has_lost: false,
        sure_until: Standing::FOR_EVER,
        generation: Generation(0),
        version: 0,
        has_exclusive: false,
        losses: 0,
    };
    const BYTES: usize = 48;

    pub fn read(register: &File) -> io::Result<Standing> {
        // Linux does not keep a read of a file from seeing half of a write.
        let read = || {
            let mut bytes = [0; Standing::BYTES];
            register.read_exact_at(&mut bytes, STANDING as u64).map(|()| bytes)
        };
        let mut bytes = read()?;
        while let again = read()?
            && again != bytes
        {
            bytes = again;
        }
        Ok(Standing::of_words(decode(&bytes)))
    }

    fn of_words(
        [has_lost, until, generation, version, has_exclusive, losses]: [u64; 6],
    ) -> Standing {
        Standing {
            has_lost: has_lost == 1,
            sure_until: Tick(until),
            generation: Generation(generation),
            version,
            has_exclusive: has_exclusive == 1,
            losses,
        }
    }

    /// Once all locks of this generation are lost.
    pub fn after_their_loss(self) -> Standing {
        let losses = self.losses + u64::from(self.has_exclusive);
        Standing { sure_until: Standing::FOR_EVER, has_exclusive: false, losses, ..self }
    }

    fn words(self) -> [u64; 6] {
        let Standing { has_lost, sure_until, generation, version, has_exclusive, losses } = self;
        [has_lost.into(), sure_until.0, generation.0, version, has_exclusive.into(), losses]
    }

    fn write(self, register: &File) -> io::Result<()> {
        register.write_all_at(&encode(self.words()), STANDING as u64)
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Slot(u64);

/// What one owner has locked of one file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    pub node: NodeId,
    /// `None` if the lock is only presumed, since its mount's register is out of reach.
    pub id: Option<Id>,
    pub kind: LockKind,
    /// It is known to belong to a process, and not to an open file description.
    pub is_private: bool,
    /// Whether the descriptor through which it was last taken is, if that is known.
    pub is_writable: Option<bool>,
    pub bytes: Outline,
    /// Linux scrambles it with a key of each mount's own, so no other mount has the same.
    pub owner: u64,
    /// Of whoever last took a lock.
    pub process: u32,
    pub generation: Generation,
    /// It is lost, and an operator has said that it need stop only its holders.
    pub is_acknowledged: bool,
    /// An heir reads it from the register.
    #[serde(skip)]
    pub taking: Taking,
}

impl Entry {
    pub fn ino(&self) -> u64 {
        self.node.ino().0
    }

    /// The process that took it, and the one from which that had the descriptor.
    pub fn takers(&self) -> impl Iterator<Item = u32> + use<> {
        [self.process].into_iter().chain(self.taking.elder().map(|it| it.thread))
    }

    /// Whether its loss stops more than its holders.
    pub fn stops_everybody(&self) -> bool {
        self.bytes.is_exclusive && !self.is_acknowledged
    }

    /// The kind of one that is only presumed is unknown.
    pub fn may_be_a(&self, kind: LockKind) -> bool {
        self.kind == kind || self.id.is_none()
    }

    fn write(&self, register: &File, slot: Slot) -> io::Result<()> {
        let (is_flock, id) = (self.kind == LockKind::Flock, self.id.unwrap_or_default());
        let flags = [
            is_flock,
            self.is_private,
            self.bytes.is_exclusive,
            self.bytes.is_whole,
            self.is_acknowledged,
            self.is_writable.is_some(),
            self.is_writable == Some(true),
        ];
        let [taken_at, taking @ ..] = self.taking.words();
        let mut bytes = encode([
            self.node.0,
            flags.into_iter().rfold(0, |bits, it| bits << 1 | u64::from(it)),
            self.bytes.first,
            self.bytes.last,
            self.owner,
            self.bytes.sample,
            self.process.into(),
            taken_at,
            self.generation.0,
        ]);
        bytes.extend(encode(taking));
        debug_assert_eq!(bytes.len(), ID);
        bytes.push(self.id.map_or(NO_ID, |it| it.as_bytes().len() as u8));
        bytes.extend(id.as_bytes());
        bytes.resize(SLOT, 0);
        register.write_all_at(&bytes, slot.offset())
    }

    fn decode(slot: &[u8; SLOT]) -> Option<Entry> {
        let [node, flags, first, last, owner, sample, process, at, generation, a, b, c] =
            decode(slot);
        let [is_flock, is_private, is_exclusive, is_whole, is_acknowledged, has_mode, is_writable] =
            std::array::from_fn(|bit| flags >> bit & 1 == 1);
        (node != 0).then(|| Entry {
            node: NodeId(node),
            id: slot[ID + 1..].get(..slot[ID].into()).and_then(Id::from_bytes),
            kind: if is_flock { LockKind::Flock } else { LockKind::Range },
            is_private,
            is_writable: has_mode.then_some(is_writable),
            owner,
            bytes: Outline { first, last, is_exclusive, is_whole, sample },
            process: process as u32,
            generation: Generation(generation),
            is_acknowledged,
            taking: Taking::of_words([at, a, b, c]),
        })
    }

    pub fn read_all(register: &File) -> io::Result<Vec<(Slot, Entry)>> {
        let mut slots = vec![0; (register.metadata()?.len() as usize).saturating_sub(HEAD)];
        let len = register.read_at(&mut slots, HEAD as u64)?;
        let slots = (0..).map(Slot).zip(slots[..len].as_chunks().0);
        Ok(slots.filter_map(|(slot, bytes)| Some((slot, Entry::decode(bytes)?))).collect())
    }
}

impl Slot {
    fn offset(self) -> u64 {
        HEAD as u64 + self.0 * SLOT as u64
    }
}

/// Only for the register of a mount that has ended.
pub fn acknowledge_in(register: &File, is_meant: impl Fn(&Entry) -> bool) -> io::Result<()> {
    for (slot, entry) in Entry::read_all(register)?.into_iter().filter(|it| is_meant(&it.1)) {
        Entry { is_acknowledged: true, ..entry }.write(register, slot)?;
    }
    let standing = Standing::read(register)?;
    Standing { version: standing.version + 1, ..standing }.write(register)
}

/// The same. Nobody has any of its locked files open.
pub fn clear(register: &File) -> io::Result<()> {
    register.set_len(HEAD as u64)?;
    Standing { has_lost: false, ..Standing::read(register)?.after_their_loss() }.write(register)
}

/// Has its mount keep exclusive locks for as long as it has said. This must come before the first read of that.
pub fn follow(register: &File) -> io::Result<()> {
    register.write_all_at(&encode([1]), FOLLOWED as u64)
}

/// One that only we have, for a mount that has ended.
pub fn in_memory(entries: impl Iterator<Item = Entry>) -> io::Result<File> {
    let register = File::from(memfd_create("baton-presumed-locks", MemfdFlags::CLOEXEC)?);
    (0..).zip(entries).try_for_each(|(slot, it)| it.write(&register, Slot(slot)))?;
    Standing { has_lost: true, ..Standing::EMPTY }.write(&register)?;
    Ok(register)
}

fn encode<const N: usize>(words: [u64; N]) -> Vec<u8> {
    words.map(u64::to_le_bytes).concat()
}

fn decode<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|at| u64::from_le_bytes(bytes.as_chunks().0[at]))
}

/// Ours. We keep it locked for as long as our locks stand.
pub struct Register {
    place: Place,
    /// It is made for the first lock.
    file: Option<File>,
    standing: Standing,
    slots: u64,
    free: Vec<Slot>,
    /// An empty file in memory, locked as `file` is, for mounts that have another `/run`.
    token: Option<File>,
    has_ended: bool,
}

/// With it go the register's file and its token, as far as there are any. Both stay locked.
#[derive(Serialize, Deserialize)]
pub struct RegisterEstate {
    standing: [u64; 6],
    slots: u64,
    free: Vec<Slot>,
    has_file: bool,
    has_token: bool,
}

impl Register {
    pub fn bequeath(&self) -> (RegisterEstate, impl Iterator<Item = &File>) {
        let estate = RegisterEstate {
            standing: self.standing.words(),
            slots: self.slots,
            free: self.free.clone(),
            has_file: self.file.is_some(),
            has_token: self.token.is_some(),
        };
        (estate, self.file.iter().chain(&self.token))
    }

    /// This writes nothing.
    pub fn inherit(
        place: Place,
        RegisterEstate { standing, slots, free, has_file, has_token }: RegisterEstate,
        files: &mut impl Iterator<Item = File>,
    ) -> Register {
        let [file, token] = [has_file, has_token].map(|it| it.then(|| files.next()).flatten());
        let standing = Standing::of_words(standing);
        Register { place, file, standing, slots, free, token, has_ended: false }
    }

    pub fn new(place: Place) -> Register {
        let _ = fs::remove_file(place.path(place.device, "locks"));
        let standing = Standing::EMPTY;
        let mut register = Register {
            place,
            file: None,
            standing,
            slots: 0,
            free: Vec::new(),
            token: None,
            has_ended: false,
        };
        // Without these, the next mount can only refuse too much.
        let _ = register.place.label.map(|it| register.leave_label(it));
        register
    }

    /// Leaves our label beside the register, which tells the next mount that it has our `/run`.
    fn leave_label(&mut self, label: Label) -> io::Result<()> {
        let token = File::from(memfd_create(token_name(label), MemfdFlags::CLOEXEC)?);
        self.token.insert(token).lock()?;
        self.create("label")?.write_all_at(label.0.to_string().as_bytes(), 0)
    }

    fn create(&self, ending: &str) -> io::Result<File> {
        let path = self.place.path(self.place.device, ending);
        let _ = DirBuilder::new().mode(0o755).create(&self.place.folder);
        // An earlier mount, or an attempt that found no room, has left its file.
        let _ = fs::remove_file(&path);
        File::options().read(true).write(true).create_new(true).mode(0o600).open(path)
    }

    /// Writes the entry into its slot, or into a free one.
    pub fn enter(&mut self, slot: Option<Slot>, entry: &Entry) -> io::Result<Slot> {
        let used = slot.or(self.free.last().copied()).unwrap_or(Slot(self.slots));
        entry.write(self.file()?, used)?;
        if entry.generation != self.standing.generation {
            self.standing.has_lost = true;
            self.standing.losses += u64::from(entry.bytes.is_exclusive);
        }
        self.note_change()?;
        self.free.pop_if(|_| slot.is_none());
        self.slots = self.slots.max(used.0 + 1);
        Ok(used)
    }

    pub fn read(&self, slot: Slot) -> Option<Entry> {
        let mut bytes = [0; SLOT];
        self.file.as_ref()?.read_exact_at(&mut bytes, slot.offset()).ok()?;
        Entry::decode(&bytes)
    }

    /// `None` frees the slot. If this fails, other mounts only refuse too much.
    pub fn rewrite(&mut self, slot: Slot, entry: Option<&Entry>) {
        let _ = self.file.as_ref().map(|file| match entry {
            Some(entry) => entry.write(file, slot),
            None => file.write_all_at(&[0; SLOT], slot.offset()),
        });
        let _ = self.note_change();
        self.free.extend(entry.is_none().then_some(slot));
    }

    pub fn standing(&self) -> Standing {
        self.standing
    }

    /// This needs no room, since it only overwrites.
    pub fn set(&mut self, standing: Standing) {
        if std::mem::replace(&mut self.standing, standing) != standing {
            let _ = self.file.as_ref().map(|it| standing.write(it));
        }
    }

    pub fn expired(&mut self, generation: Generation, has_exclusive: bool) {
        self.standing.has_exclusive |= has_exclusive;
        let has_lost = !self.is_empty();
        self.standing = Standing { generation, has_lost, ..self.standing.after_their_loss() };
        let _ = self.note_change();
    }

    pub fn has_ended(&self) -> bool {
        self.has_ended
    }

    pub fn end(&mut self) {
        self.has_ended = true;
        let _ = self.file.as_ref().filter(|_| self.is_empty()).map(clear);
        self.file.iter().chain(&self.token).for_each(|it| _ = it.unlock());
    }

    /// If not, no other mount counts on anything that we have written so far.
    pub fn is_followed(&self) -> bool {
        let mut word = [0; 8];
        let is_set = |it: &File| it.read_at(&mut word, FOLLOWED as u64).is_err() || word != [0; 8];
        self.file.as_ref().is_some_and(is_set)
    }

    fn is_empty(&self) -> bool {
        self.slots == self.free.len() as u64
    }

    fn note_change(&mut self) -> io::Result<()> {
        self.standing.version += 1;
        self.file.as_ref().map_or(Ok(()), |it| self.standing.write(it))
    }

    /// It gets its name once it is locked and has its head, since others look at it only once.
    fn file(&mut self) -> io::Result<&File> {
        if self.file.is_none() {
            let file = self.create("new")?;
            file.lock()?;
            file.write_all_at(&self.place.head, 0)?;
            self.standing.write(&file)?;
            file.write_all_at(&encode([self.place.machine.0, 0]), MACHINE as u64)?;
            let [new, path] = ["new", "locks"].map(|it| self.place.path(self.place.device, it));
            fs::rename(new, path)?;
            self.file = Some(file);
        }
        Ok(self.file.as_ref().expect("it has just been made"))
    }
}
