//! Follows a path of this machine as Linux would, to where it lands in a batonfs mount.
//!
//! An operator asks about a file because its mount is stuck. So once the rest of the path can only mean to Linux
//! what it means to the servers, it is left to them, and the mount gets no request.

use std::ffi::{OsStr, OsString};
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use baton_fuse::Identity;
use rustix::fs::{self, AtFlags, CWD, FileType, Mode, OFlags, StatxFlags};
use rustix::io::Errno;

use crate::mounts::{Mount, Table};

pub const SYMLINKS_MAX: usize = 40;
const SEARCH_PATIENCE: Duration = Duration::from_secs(20);
const FUSE_SUPER_MAGIC: fs::FsWord = 0x6573_5546;

/// The last thing on a path that Linux has been asked for, and the names that follow it.
pub struct Landing {
    pub mount: Mount,
    pub identity: Identity,
    /// Where Linux last saw it, below the mount's volume or root. It may have moved since.
    pub hint: PathBuf,
    /// None is `..`.
    pub names: Vec<OsString>,
    /// The path's last name is a symbolic link outside the mounts.
    pub is_behind_a_link: bool,
    /// The mounts that lay in this one before Linux was asked for the path.
    inner: Vec<Mount>,
    spot: Spot,
}

struct Spot {
    file: OwnedFd,
    mount: u64,
    is_link: bool,
    is_directory: bool,
}

impl Spot {
    fn open(dir: impl std::os::fd::AsFd, name: &Path, flags: OFlags) -> Result<Spot, Errno> {
        Spot::of(fs::openat(dir, name, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
    }

    fn of(file: OwnedFd) -> Result<Spot, Errno> {
        let cached = AtFlags::STATX_DONT_SYNC | AtFlags::EMPTY_PATH;
        let stat = fs::statx(&file, "", cached, StatxFlags::MNT_ID | StatxFlags::TYPE)?;
        let kind = FileType::from_raw_mode(stat.stx_mode.into());
        let (is_link, is_directory) = (kind == FileType::Symlink, kind == FileType::Directory);
        Ok(Spot { file, mount: stat.stx_mnt_id, is_link, is_directory })
    }

    fn seen_at(&self) -> std::io::Result<PathBuf> {
        std::fs::read_link(format!("/proc/self/fd/{}", self.file.as_raw_fd()))
    }

    fn list(&self) -> Result<fs::Dir, Errno> {
        fs::Dir::new(fs::openat(
            &self.file,
            ".",
            OFlags::DIRECTORY | OFlags::CLOEXEC,
            Mode::empty(),
        )?)
    }

    /// Linux learns that another machine has moved a directory, with the mounts in it, by looking up its new name.
    fn look_up_all_directories(&self) -> Result<()> {
        let (began, mut listings) = (Instant::now(), vec![self.list()?]);
        while let Some(listing) = listings.last_mut() {
            ensure!(began.elapsed() < SEARCH_PATIENCE, "the search takes too long");
            let Some(entry) = listing.next().transpose()? else {
                listings.pop();
                continue;
            };
            let name = OsStr::from_bytes(entry.file_name().to_bytes());
            if entry.file_type() == FileType::Directory && name != "." && name != ".." {
                let inner = Spot::open(listing.fd()?, name.as_ref(), OFlags::NOFOLLOW)?;
                listings.extend((inner.mount == self.mount).then(|| inner.list()).transpose()?);
            }
        }
        Ok(())
    }
}

pub fn mount_of(file: &OwnedFd) -> Result<u64> {
    Ok(Spot::of(file.try_clone()?)?.mount)
}

/// `None` unless the file is in a batonfs mount.
pub fn identity_of(file: &OwnedFd) -> Result<Option<Identity>> {
    Ok(Table::read()?.ours(mount_of(file)?).map(|_| Identity::of(file)).transpose()?)
}

/// Last first.
fn steps(path: &Path) -> impl Iterator<Item = OsString> {
    path.iter().rev().filter(|it| *it != ".").map(OsString::from)
}

impl Landing {
    /// `None` if the path has nothing to do with any batonfs mount.
    pub fn of(path: &Path) -> Result<Option<Landing>> {
        // To open `.` would take the mount's permission.
        let start = if path.has_root() { "/" } else { "/proc/self/cwd" };
        walk(Spot::open(CWD, start.as_ref(), OFlags::empty())?, path)
    }

    /// Goes on by another path than its names.
    pub fn follow(self, path: &Path) -> Result<Landing> {
        walk(self.spot, path)?.context("its mount has gone")
    }

    /// A mount that hides something below the whole path. Linux is only asked if any mount lies in this one.
    pub fn cover(&self) -> Result<Option<PathBuf>> {
        let is_tree = self.names.is_empty() && self.spot.is_directory;
        let known = self.known_cover()?;
        if known.is_some() || !is_tree || self.inner.is_empty() {
            return Ok(known);
        }
        self.spot
            .look_up_all_directories()
            .context("cannot tell whether a mount hides a part of it")?;
        self.known_cover()
    }

    /// The lookup of a directory's new name can detach the mounts in it.
    fn known_cover(&self) -> Result<Option<PathBuf>> {
        let (table, whole) =
            (Table::read()?, self.spot.seen_at()?.join(PathBuf::from_iter(&self.names)));
        if let Some(gone) = self.inner.iter().find(|it| !table.has(it)) {
            bail!(
                "the mount on {} has just gone, and may have hidden a part of it",
                gone.point().display()
            );
        }
        let mut points = table.inside(&self.mount).map(Mount::point);
        Ok(points.find(|it| it.starts_with(&whole)).map(PathBuf::from))
    }

    fn new(table: &Table, mount: &Mount, spot: Spot, names: Vec<OsString>) -> Result<Landing> {
        let seen_at = spot.seen_at()?;
        Ok(Landing {
            mount: mount.clone(),
            identity: Identity::of(&spot.file).context("Linux does not say which file it is")?,
            hint: mount.below_its_top(&seen_at).context("its mount has just been moved")?,
            names,
            is_behind_a_link: false,
            inner: table.inside(mount).cloned().collect(),
            spot,
        })
    }
}

fn walk(mut at: Spot, path: &Path) -> Result<Option<Landing>> {
    let (table, mut left) = (Table::read()?, Vec::from_iter(steps(path)));
    let (mut links, mut is_behind_a_link, mut has_met_ours) = (0, false, false);
    while let Some(step) = left.last() {
        let ours = table.ours(at.mount);
        has_met_ours |= ours.is_some();
        let only_descends = left.iter().all(|it| it != ".." && it != "/");
        // Only Linux knows which directories have a mount on them: their names in the table may be old.
        if ours.is_some_and(|it| only_descends && table.inside(it).next().is_none())
            && Identity::of(&at.file) != Ok(Identity::Top(0))
        {
            break;
        }
        let mut next = match Spot::open(&at.file, step.as_ref(), OFlags::NOFOLLOW) {
            Err(Errno::NOENT | Errno::NOTDIR) if ours.is_none() || only_descends => break,
            next => next?,
        };
        if next.is_link && ours.is_some() && only_descends {
            break;
        } else if next.is_link && table.is_proc(at.mount) {
            // Such a link need not lead where its text says.
            next = Spot::open(&at.file, step.as_ref(), OFlags::empty())?;
            is_behind_a_link |= left.len() == 1;
        }
        left.pop();
        if next.is_link {
            links += 1;
            ensure!(links <= SYMLINKS_MAX, Errno::LOOP);
            is_behind_a_link |= left.is_empty();
            let text = OsString::from_vec(fs::readlinkat(&next.file, "", [])?.into_bytes());
            left.extend(steps(text.as_ref()));
        } else {
            at = next;
        }
    }
    if let Some(mount) = table.ours(at.mount) {
        left.reverse();
        return Ok(Some(Landing { is_behind_a_link, ..Landing::new(&table, mount, at, left)? }));
    }
    match table.get(at.mount) {
        Some(other) if has_met_ours || table.hides_ours(other) => {
            bail!("it leads out of batonfs, to what is mounted on {}", other.point().display())
        }
        None if has_met_ours || fs::fstatfs(&at.file)?.f_type == FUSE_SUPER_MAGIC => {
            bail!("it leads to a mount that has been detached, or is of another namespace")
        }
        _ => Ok(None),
    }
}
