//! This machine's batonfs mounts, so that a command can be given a path inside one.
//!
//! Finding one does not touch it, unless the path has a `..` after a name: an operator asks about a
//! file because its mount is stuck.

use std::ffi::OsString;
use std::fs::{DirBuilder, File};
use std::io::Write;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Component, Path, PathBuf};

/// Each mount leaves its servers' addresses here, under its device number.
const NOTES: &str = "/run/baton";
const TERMS: &str = ".terms";
const FILE_SYSTEM: &str = ".id";
const VOLUME: &str = ".volume";
const SYMLINKS_MAX: usize = 40;

#[derive(Clone, Debug, PartialEq)]
pub struct Mount {
    id: Vec<u8>,
    parent: Vec<u8>,
    device: String,
    owner: u32,
    /// What is mounted, which for a bind mount is not the root.
    root: PathBuf,
    point: PathBuf,
    /// As Linux shows them, for the mount and then for its file system.
    options: String,
}

#[derive(Debug, PartialEq)]
pub struct Inside {
    pub mount: Mount,
    /// From the root of the file system.
    pub path: PathBuf,
}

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
        Some(
            self.point
                .components()
                .chain(path.strip_prefix(&self.root).ok()?.components())
                .collect(),
        )
    }

    fn note(&self, ending: &str) -> Option<String> {
        std::fs::read_to_string(Path::new(NOTES).join(self.device.clone() + ending)).ok()
    }

    pub fn servers(&self) -> Option<Vec<String>> {
        Some(self.note("")?.lines().map(String::from).collect())
    }

    /// The id of its file system.
    pub fn file_system(&self) -> Option<u64> {
        self.note(FILE_SYSTEM)?.parse().ok()
    }

    /// A digest of its options and its credential.
    pub fn terms(&self) -> Option<String> {
        self.note(TERMS)
    }

    /// Empty unless a volume is mounted by itself.
    pub fn volume(&self) -> String {
        self.note(VOLUME).unwrap_or_default()
    }

    /// Linux takes such a volume for the root.
    fn below_its_volume(self) -> Mount {
        let top = Path::new("/").join(self.volume());
        Mount { root: top.components().chain(self.root.components().skip(1)).collect(), ..self }
    }
}

/// The next mount with the same number overwrites the note. Without the right to write one,
/// commands just need `--cluster` as well.
pub fn leave_note(
    mountpoint: &Path,
    file_system: u64,
    (servers, volume): (&[String], &str),
    terms: &str,
) {
    if let Some(Inside { mount, .. }) = find(mountpoint) {
        // Whatever the umask, nobody else may write there: commands and later mounts believe it.
        let _ = DirBuilder::new().recursive(true).mode(0o755).create(NOTES);
        let (id, servers) = (file_system.to_string(), servers.join("\n"));
        for (ending, text) in [(TERMS, terms), (FILE_SYSTEM, &id), (VOLUME, volume), ("", &servers)]
        {
            let path = Path::new(NOTES).join(mount.device.clone() + ending);
            let note =
                File::options().write(true).create(true).truncate(true).mode(0o644).open(path);
            let _ = note.and_then(|mut it| it.write_all(text.as_bytes()));
        }
    }
}

/// The mount on this very directory, unless its process has died.
pub fn working_at(mountpoint: &Path) -> Option<Mount> {
    let Inside { mount, path } = find(mountpoint)?;
    (path == mount.root && rustix::fs::statfs(mountpoint).is_ok()).then_some(mount)
}

pub fn find(path: &Path) -> Option<Inside> {
    if path.as_os_str().as_encoded_bytes().starts_with(b"baton:") {
        return None;
    }
    let mounts = parse(&std::fs::read("/proc/self/mountinfo").ok()?);
    find_among(&Vec::from_iter(mounts.into_iter().map(Mount::below_its_volume)), path)
}

/// Follows symlinks only outside the mounts. In one it goes by names alone, and leaves the links to
/// the servers.
fn find_among(mounts: &[Mount], path: &Path) -> Option<Inside> {
    let mut path = std::path::absolute(without_climbs(path)).ok()?;
    'again: for _ in 0..SYMLINKS_MAX {
        let (mut reached, mut rest) = (PathBuf::new(), path.components());
        let mut inside: Option<Inside> = None;
        while let Some(step) = rest.next() {
            match step {
                Component::ParentDir => _ = reached.pop(),
                step => reached.push(step),
            }
            match (innermost(mounts, &reached), &mut inside) {
                (Some(mount), Some(so_far)) if so_far.mount == *mount => so_far.path.push(step),
                (Some(mount), _) => {
                    let below = reached.strip_prefix(&mount.point).ok()?;
                    let path = mount.root.components().chain(below.components()).collect();
                    inside = Some(Inside { mount: mount.clone(), path });
                }
                (None, _) => {
                    inside = None;
                    if let Ok(target) = reached.read_link() {
                        path = reached.parent()?.join(target).join(rest);
                        continue 'again;
                    }
                }
            }
        }
        return inside;
    }
    None
}

/// Only Linux can tell where `name/..` leads, since the name may be a link. If it cannot either, the
/// path stays as it is, and the servers say what is wrong with it.
fn without_climbs(path: &Path) -> PathBuf {
    let mut climbs = path.ancestors().filter(|it| it.ends_with(".."));
    let has_a_name = |it: &&Path| it.components().any(|it| matches!(it, Component::Normal(_)));
    let resolve = |it: &Path| Some(it.canonicalize().ok()?.join(path.strip_prefix(it).ok()?));
    climbs.next().filter(has_a_name).and_then(resolve).unwrap_or_else(|| path.into())
}

/// A later mount lies in an earlier one, or covers it. One that has been moved keeps its place in
/// the list, but names its new parent.
fn innermost<'a>(mounts: &'a [Mount], path: &Path) -> Option<&'a Mount> {
    let around = || mounts.iter().filter(|mount| path.starts_with(&mount.point));
    let child_of = |outer: &&Mount| around().rfind(|it| it.parent == outer.id);
    std::iter::successors(around().next_back(), child_of).take(mounts.len()).last()
}

fn parse(mountinfo: &[u8]) -> Vec<Mount> {
    let mounts = mountinfo.split(|byte| *byte == b'\n').filter_map(|line| {
        let fields: Vec<_> = line.split(|byte| *byte == b' ').collect();
        let kind = fields.iter().skip_while(|field| **field != b"-").nth(1)?;
        let [id, parent, device, root, point, flags, ..] = fields[..] else { return None };
        let device = String::from_utf8_lossy(device).into();
        let options = String::from_utf8_lossy(fields.last()?);
        let owner = options.split(',').find_map(|it| it.strip_prefix("user_id=")?.parse().ok());
        kind.ends_with(b".baton").then(|| Mount {
            id: id.into(),
            parent: parent.into(),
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
    let top = Path::new("/");
    top.join(root.strip_prefix(top.join(baton_fuse::ROOT_NAME)).unwrap_or(root))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_path_belongs_to_the_innermost_mount_that_is_not_covered() {
        let mounts = parse(
            b"39 41 7:3 / /nowhere/film/moved rw - fuseblk.baton /dev/loop3 rw\n\
              40 21 7:0 / /nowhere/film/covered rw - fuseblk.baton /dev/loop0 rw\n\
              41 21 7:1 / /nowhere/film rw - fuseblk.baton /dev/loop1 rw\n\
              42 41 7:2 / /nowhere/film/archive rw - fuseblk.baton /dev/loop2 rw\n",
        );
        for (path, device, below) in [
            ("/nowhere/film/shot", "7:1", "/shot"),
            ("/nowhere/film/covered/shot", "7:1", "/covered/shot"),
            ("/nowhere/film/archive", "7:2", "/"),
            ("/nowhere/film/archive/shot", "7:2", "/shot"),
            ("/nowhere/film/archive/../shot", "7:1", "/shot"),
            ("/nowhere/film/shot/../archive", "7:2", "/"),
            ("/nowhere/film/link/../shot", "7:1", "/link/../shot"),
            ("/nowhere/film/moved/shot", "7:3", "/shot"),
        ] {
            let Inside { mount, path } = find_among(&mounts, path.as_ref()).unwrap();
            assert_eq!((mount.device(), path), (device, below.into()));
        }
    }

    #[test]
    fn a_path_is_found_through_spaces_bind_mounts_and_symlinks() {
        let mounts = parse(
            b"21 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
              40 21 7:0 / /nowhere/the\\040farm rw - fuseblk.baton /dev/loop0 rw\n\
              41 21 7:0 /.mount-root/shows/a /nowhere/a rw shared:9 - fuseblk.baton /dev/loop0 rw\n",
        );
        let path_of = |path: &Path| find_among(&mounts, path).map(|inside| inside.path);
        assert_eq!(path_of("/nowhere/the farm".as_ref()), Some("/".into()));
        assert_eq!(path_of("/nowhere/x/../a/shot010".as_ref()), Some("/shows/a/shot010".into()));
        assert_eq!(path_of("/nowhere/ab".as_ref()), None);

        let home = tempfile::tempdir().unwrap();
        std::os::unix::fs::symlink("/nowhere/the farm/shows", home.path().join("shows")).unwrap();
        assert_eq!(path_of(&home.path().join("shows/b")), Some("/shows/b".into()));
    }
}
