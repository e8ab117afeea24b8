//! This machine's mounts, and the notes that those of batonfs leave for commands.

use std::ffi::OsString;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use crate::landing::Landing;

/// Each mount leaves its servers' addresses here, under its device number.
const NOTES: &str = "/run/baton";
const TERMS: &str = ".terms";
const VOLUME: &str = ".volume";

#[derive(Clone, Debug, PartialEq)]
pub struct Mount {
    id: u64,
    parent: u64,
    kind: Vec<u8>,
    device: String,
    owner: u32,
    /// What a bind mount shows, as Linux last saw it, below the volume or the root that was mounted.
    root: PathBuf,
    point: PathBuf,
    /// As Linux shows them, for the mount and then for its file system.
    options: String,
}

/// All mounts of this namespace, of any kind.
pub struct Table(Vec<Mount>);

impl Mount {
    /// Its major and minor number, which no other mount on this machine has.
    pub fn device(&self) -> &str {
        &self.device
    }

    /// The user who made it.
    pub fn owner(&self) -> u32 {
        self.owner
    }

    pub fn point(&self) -> &Path {
        &self.point
    }

    /// Where a path from the root of the file system appears in this mount, if it does.
    pub fn show(&self, path: &Path) -> Option<PathBuf> {
        let below = path.strip_prefix(self.top().join(&self.root)).ok()?;
        Some(self.point.components().chain(below.components()).collect())
    }

    /// The volume or the root that was mounted, if the notes are right.
    pub fn top(&self) -> PathBuf {
        Path::new("/").join(self.volume())
    }

    /// For a path of this machine that begins with the mount point.
    pub fn below_its_top(&self, path: &Path) -> Option<PathBuf> {
        Some(self.root.iter().chain(path.strip_prefix(&self.point).ok()?).collect())
    }

    pub fn is_read_only(&self) -> bool {
        self.options.split(',').any(|it| it == "ro")
    }

    fn note(&self, ending: &str) -> Option<String> {
        std::fs::read_to_string(Path::new(NOTES).join(self.device.clone() + ending)).ok()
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
}

/// The next mount with the same number overwrites the note. Without the right to write one,
/// commands just need `--cluster` as well.
pub fn leave_note(mountpoint: &Path, (servers, volume): (&[String], &str), terms: &str) {
    if let Some(mount) = at(mountpoint) {
        // Whatever the umask, nobody else may write there: commands and later mounts believe it.
        let _ = DirBuilder::new().recursive(true).mode(0o755).create(NOTES);
        let servers = servers.join("\n");
        for (ending, text) in [(TERMS, terms), (VOLUME, volume), ("", &servers)] {
            let path = Path::new(NOTES).join(mount.device.clone() + ending);
            let note =
                File::options().write(true).create(true).truncate(true).mode(0o644).open(path);
            let _ = note.and_then(|mut it| it.write_all(text.as_bytes()));
        }
    }
}

/// The batonfs mount on this very directory.
pub fn at(mountpoint: &Path) -> Option<Mount> {
    let Landing { mount, hint, names, .. } = Landing::of(mountpoint).ok()??;
    (names.is_empty() && hint == mount.root).then_some(mount)
}

/// The same, unless its process has died.
pub fn working_at(mountpoint: &Path) -> Option<Mount> {
    at(mountpoint).filter(|_| rustix::fs::statfs(mountpoint).is_ok())
}

impl Table {
    pub fn read() -> std::io::Result<Table> {
        Ok(Table(parse(&std::fs::read("/proc/self/mountinfo")?)))
    }

    pub fn get(&self, id: u64) -> Option<&Mount> {
        self.0.iter().find(|it| it.id == id)
    }

    pub fn has(&self, mount: &Mount) -> bool {
        self.get(mount.id).is_some()
    }

    pub fn ours(&self, id: u64) -> Option<&Mount> {
        self.get(id).filter(|it| it.kind.ends_with(b".baton"))
    }

    pub fn all_ours(&self) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(|it| it.kind.ends_with(b".baton"))
    }

    pub fn is_proc(&self, id: u64) -> bool {
        self.get(id).is_some_and(|it| it.kind == b"proc")
    }

    pub fn inside(&self, outer: &Mount) -> impl Iterator<Item = &Mount> {
        self.0.iter().filter(|it| it.parent == outer.id && it.id != outer.id)
    }

    /// Whether it lies in a batonfs mount, or on top of one.
    pub fn hides_ours(&self, mount: &Mount) -> bool {
        let outwards = std::iter::successors(Some(mount), |it| self.get(it.parent));
        outwards.take(self.0.len()).any(|it| self.ours(it.id).is_some())
    }
}

fn parse(mountinfo: &[u8]) -> Vec<Mount> {
    let mounts = mountinfo.split(|byte| *byte == b'\n').filter_map(|line| {
        let fields: Vec<_> = line.split(|byte| *byte == b' ').collect();
        let kind = fields.iter().skip_while(|field| **field != b"-").nth(1)?;
        let [id, parent, device, root, point, flags, ..] = fields[..] else { return None };
        let device = String::from_utf8_lossy(device).into();
        let options = String::from_utf8_lossy(fields.last()?);
        let owner = options.split(',').find_map(|it| it.strip_prefix("user_id=")?.parse().ok());
        let number = |field| std::str::from_utf8(field).ok()?.parse().ok();
        Some(Mount {
            id: number(id)?,
            parent: number(parent)?,
            kind: kind.to_vec(),
            device,
            owner: owner.unwrap_or(0),
            root: without_hidden_directory(&unescape(root)),
            point: unescape(point),
            options: format!("{},{options}", String::from_utf8_lossy(flags)),
        })
    });
    mounts.collect()
}

/// A mount that root has made shows the file system below a hidden directory.
fn without_hidden_directory(root: &Path) -> PathBuf {
    let root = root.strip_prefix("/").unwrap_or(root);
    root.strip_prefix(baton_fuse::ROOT_NAME).unwrap_or(root).into()
}

/// The kernel writes a space, a tab, a newline or a backslash as three octal digits.
fn unescape(field: &[u8]) -> PathBuf {
    let mut pieces = field.split(|byte| *byte == b'\\');
    let mut path = pieces.next().unwrap_or_default().to_vec();
    for (digits, rest) in pieces.filter_map(<[u8]>::split_first_chunk::<3>) {
        path.push(digits.iter().fold(0, |byte, digit| byte << 3 | digit & 7));
        path.extend(rest);
    }
    OsString::from_vec(path).into()
}
