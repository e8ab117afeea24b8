//! This machine's mounts, and the notes that those of batonfs leave for commands.

use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::Context;
use baton_fuse::{Device, Label, MountRow};
use baton_protocol::Machine;

use crate::landing::Landing;

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// The name is empty, except in a test cluster.
pub fn this_machine(name: &str) -> anyhow::Result<Machine> {
    let boot_id = std::fs::read_to_string(BOOT_ID)
        .with_context(|| format!("mount /proc, since {BOOT_ID} cannot be read"))?;
    Ok(Machine::new(boot_id.trim(), name))
}

/// Each mount leaves its servers' addresses here, under its device number.
pub const NOTES: &str = "/run/baton";
const TERMS: &str = ".terms";
const VOLUME: &str = ".volume";
const PROCESS: &str = ".process";
const SOCKET: &str = ".socket";
const GENERATION: &str = ".generation";
const ENDING: &str = ".ending";
const INNER: &str = ".inner";
const FOREIGN: &str = ".foreign";

fn note_of(device: Device, ending: &str) -> PathBuf {
    Path::new(NOTES).join(format!("{device}{ending}"))
}

/// Its root is what a bind mount shows, as Linux last saw it, below the volume or the root that was mounted.
#[derive(Clone, Debug, PartialEq)]
pub struct Mount(MountRow);

/// All mounts of this namespace, of any kind.
pub struct Table(Vec<Mount>);

impl Mount {
    pub fn id(&self) -> u64 {
        self.0.id
    }

    /// Its major and minor number, which no other mount on this machine has.
    pub fn device(&self) -> Device {
        self.0.device
    }

    pub fn is_ours(&self) -> bool {
        self.0.kind.ends_with(b".baton")
    }

    /// Such as `ext4`.
    pub fn kind(&self) -> &[u8] {
        &self.0.kind
    }

    fn fields(&self) -> impl DoubleEndedIterator<Item = &[u8]> {
        self.0.line.split(|byte| *byte == b' ')
    }

    /// Those of its file system.
    fn options(&self) -> impl Iterator<Item = &[u8]> {
        self.fields().next_back().unwrap_or_default().split(|byte| *byte == b',')
    }

    /// What was mounted, such as a block device.
    pub fn source(&self) -> PathBuf {
        let source = self.fields().nth_back(1).unwrap_or_default();
        MountRow::unescape(source.strip_prefix(b"baton:").unwrap_or(source))
    }

    /// What it shows of its file system.
    pub fn root(&self) -> &Path {
        &self.0.root
    }

    /// Its own flags, and not those of its file system.
    pub fn has_flag(&self, flag: &str) -> bool {
        self.fields()
            .nth(5)
            .is_some_and(|it| it.split(|c| *c == b',').any(|it| it == flag.as_bytes()))
    }

    /// Whether its root has lost its name. `root` then ends with a mark of that.
    pub fn has_lost_its_root(&self) -> bool {
        self.fields().nth(3).is_some_and(|it| it.ends_with(b"//deleted"))
    }

    /// The peer group that it is in.
    pub fn group(&self) -> Option<&[u8]> {
        self.tag(b"shared:")
    }

    /// The peer group whose slave it is.
    pub fn master(&self) -> Option<&[u8]> {
        self.tag(b"master:")
    }

    fn tag(&self, name: &[u8]) -> Option<&[u8]> {
        self.fields().skip(6).take_while(|it| *it != b"-").find_map(|it| it.strip_prefix(name))
    }

    /// As the table has it.
    pub fn line(&self) -> &[u8] {
        &self.0.line
    }

    /// The user who made it.
    pub fn owner(&self) -> u32 {
        let owner = |it: &[u8]| str::from_utf8(it.strip_prefix(b"user_id=")?).ok()?.parse().ok();
        self.options().find_map(owner).unwrap_or(0)
    }

    pub fn point(&self) -> &Path {
        &self.0.point
    }

    /// Where a path from the root of the file system appears in this mount, if it does.
    pub fn show(&self, path: &Path) -> Option<PathBuf> {
        let below = path.strip_prefix(self.top().join(&self.0.root)).ok()?;
        Some(self.0.point.components().chain(below.components()).collect())
    }

    /// The volume or the root that was mounted, if the notes are right.
    pub fn top(&self) -> PathBuf {
        Path::new("/").join(self.volume())
    }

    /// For a path of this machine that begins with the mount point.
    pub fn below_its_top(&self, path: &Path) -> Option<PathBuf> {
        Some(self.0.root.iter().chain(path.strip_prefix(&self.0.point).ok()?).collect())
    }

    pub fn is_read_only(&self) -> bool {
        self.has_flag("ro") || self.options().any(|it| it == b"ro")
    }

    fn note(&self, ending: &str) -> Option<String> {
        std::fs::read_to_string(note_of(self.device(), ending)).ok()
    }

    pub fn servers(&self) -> Option<Vec<String>> {
        Some(self.note("")?.lines().map(String::from).collect())
    }

    /// A digest of its options and its credential.
    pub fn terms(&self) -> Option<String> {
        self.note(TERMS)
    }

    /// Empty unless a volume is mounted by itself.
    pub fn volume(&self) -> String {
        self.note(VOLUME).unwrap_or_default()
    }

    pub fn label(&self) -> Option<Label> {
        Label::of(self.device())
    }

    fn signed_note(&self, ending: &str) -> Option<Vec<u8>> {
        let label = self.label()?;
        let note = std::fs::read(note_of(self.device(), ending)).ok()?;
        note.strip_prefix(format!("{}\n", label.0).as_bytes()).map(Vec::from)
    }

    /// The one that last began to serve it, if it can be replaced.
    pub fn process(&self) -> Option<i32> {
        String::from_utf8(self.signed_note(PROCESS)?).ok()?.parse().ok()
    }

    /// Where that process waits for a replacement.
    pub fn socket(&self) -> PathBuf {
        note_of(self.device(), SOCKET)
    }

    /// That of its root's file handle.
    pub fn generation(&self) -> Option<u32> {
        String::from_utf8(self.signed_note(GENERATION)?).ok()?.parse().ok()
    }

    /// The note of the mounts that lay in it when its process last looked.
    pub fn last_inner(&self) -> Vec<u8> {
        self.signed_note(INNER).unwrap_or_default()
    }

    /// The same of those that lay only in a copy of it.
    pub fn last_foreign(&self) -> Vec<u8> {
        self.signed_note(FOREIGN).unwrap_or_default()
    }
}

/// The notes of one mount. The next with the same number overwrites them. Without the right to write one,
/// commands just need `--cluster` as well.
#[derive(Clone)]
pub struct Notes {
    device: Device,
}

impl Notes {
    pub fn of(device: Device) -> Notes {
        // Whatever the umask, nobody else may write there: commands and later mounts believe it.
        let _ = DirBuilder::new().recursive(true).mode(0o755).create(NOTES);
        Notes { device }
    }

    pub fn device(&self) -> Device {
        self.device
    }

    fn leave(&self, ending: &str, text: &[u8]) {
        let path = note_of(self.device, ending);
        let note = File::options().write(true).create(true).truncate(true).mode(0o644).open(path);
        let _ = note.and_then(|mut it| it.write_all(text));
    }

    /// For a note that a mount of another release would not overwrite. It is whole, whenever we are killed.
    fn leave_signed(&self, ending: &str, text: &[u8]) {
        let label = Label::of(self.device).map_or(0, |it| it.0);
        let draft = format!("{ending}-draft");
        self.leave(&draft, &[format!("{label}\n").as_bytes(), text].concat());
        let [draft, note] = [&draft, ending].map(|it| note_of(self.device, it));
        let _ = std::fs::rename(draft, note);
    }

    pub fn tell_of_cluster(&self, servers: &[String], volume: &str, terms: &str) {
        for (ending, text) in [(TERMS, terms), (VOLUME, volume), ("", &servers.join("\n"))] {
            self.leave(ending, text.as_bytes());
        }
    }

    pub fn socket(&self) -> PathBuf {
        note_of(self.device, SOCKET)
    }

    pub fn tell_of_process(&self) {
        self.leave_signed(PROCESS, std::process::id().to_string().as_bytes());
    }

    /// This process ends the mount, which has saved all writes. The device may be free by now, so this is not signed.
    pub fn tell_of_good_ending(&self) {
        self.leave(ENDING, std::process::id().to_string().as_bytes());
    }

    /// For before a new process has the mount, which may have the number of an earlier one.
    pub fn forget_ending(&self) {
        _ = std::fs::remove_file(note_of(self.device, ENDING));
    }

    pub fn has_ended_well(&self, process: i32) -> bool {
        std::fs::read_to_string(note_of(self.device, ENDING))
            .is_ok_and(|it| it.parse() == Ok(process))
    }

    pub fn tell_of_generation(&self, generation: u32) {
        self.leave_signed(GENERATION, generation.to_string().as_bytes());
    }

    pub fn tell_of_inner(&self, note: &[u8]) {
        self.leave_signed(INNER, note);
    }

    pub fn tell_of_foreign(&self, note: &[u8]) {
        self.leave_signed(FOREIGN, note);
    }
}

/// The batonfs mount on this very directory.
pub fn at(mountpoint: &Path) -> Option<Mount> {
    let Landing { mount, hint, names, .. } = Landing::of(mountpoint).ok()??;
    (names.is_empty() && hint == mount.root()).then_some(mount)
}

/// The same, unless its process has died.
pub fn working_at(mountpoint: &Path) -> Option<Mount> {
    at(mountpoint).filter(|_| rustix::fs::statfs(mountpoint).is_ok())
}

impl Table {
    pub fn read() -> std::io::Result<Table> {
        Ok(Table::with(MountRow::all()?))
    }

    /// That of a process or a thread, given its directory in `/proc`.
    pub fn of(task: &Path) -> std::io::Result<Table> {
        Ok(Table::parse(&std::fs::read(task.join("mountinfo"))?))
    }

    pub fn parse(text: &[u8]) -> Table {
        Table::with(MountRow::parse(text))
    }

    pub fn with(rows: Vec<MountRow>) -> Table {
        let mount =
            |row: MountRow| Mount(MountRow { root: without_hidden_directory(&row.root), ..row });
        Table(rows.into_iter().map(mount).collect())
    }

    pub fn get(&self, id: u64) -> Option<&Mount> {
        self.0.iter().find(|it| it.0.id == id)
    }

    pub fn has(&self, mount: &Mount) -> bool {
        self.get(mount.0.id).is_some()
    }

    pub fn ours(&self, id: u64) -> Option<&Mount> {
        self.get(id).filter(|it| it.is_ours())
    }

    pub fn all(&self) -> impl Iterator<Item = &Mount> {
        self.0.iter()
    }

    pub fn all_ours(&self) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(|it| it.is_ours())
    }

    pub fn is_proc(&self, id: u64) -> bool {
        self.get(id).is_some_and(|it| it.0.kind == b"proc")
    }

    pub fn inside(&self, outer: &Mount) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(|it| it.0.parent == outer.0.id && it.0.id != outer.0.id)
    }

    /// The mount that lies on its root.
    pub fn cover_of(&self, mount: &Mount) -> Option<&Mount> {
        self.inside(mount).find(|it| it.0.point == mount.0.point)
    }

    pub fn parent_of(&self, mount: &Mount) -> Option<&Mount> {
        self.get(mount.0.parent).filter(|it| it.0.id != mount.0.id)
    }

    /// The mount on whose root it lies.
    pub fn beneath(&self, mount: &Mount) -> Option<&Mount> {
        self.parent_of(mount).filter(|it| it.0.point == mount.0.point)
    }

    /// What it is mounted on, by a file system and a path in that. This is the same in every namespace.
    pub fn place_of(&self, mount: &Mount) -> Option<(Device, PathBuf)> {
        self.parent_of(mount).and_then(|it| Some((it.device(), it.below_its_top(mount.point())?)))
    }

    pub fn with_device(&self, device: Device) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(move |it| it.0.device == device)
    }

    /// Whether it lies in a batonfs mount, or on top of one.
    pub fn hides_ours(&self, mount: &Mount) -> bool {
        let outwards = std::iter::successors(Some(mount), |it| self.get(it.0.parent));
        outwards.take(self.0.len()).any(|it| self.ours(it.0.id).is_some())
    }
}

/// A mount that root has made shows the file system below a hidden directory.
fn without_hidden_directory(root: &Path) -> PathBuf {
    let root = root.strip_prefix("/").unwrap_or(root);
    root.strip_prefix(baton_fuse::ROOT_NAME).unwrap_or(root).into()
}
