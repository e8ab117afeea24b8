//! The mounts that lie within ours. A path that has led to a mount must lead to one until somebody unmounts it, so
//! a new mount gets those of the one whose place it takes before any program can see it.
//!
//! No path leads through a dead mount. What lay in one is found again by another mount of its file system, or by
//! its device. Failing both, its place gets a mount that fails every call.

use std::ffi::OsStr;
use std::fs::File;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, Result};
use baton_fuse::{Device, real_root};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{
    AtFlags, CWD, FileType, Mode, OFlags, ResolveFlags, Statx, StatxFlags, openat2, statx,
};
use rustix::io::Errno;
use rustix::mount::{
    MountAttrFlags, MountFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags, mount_remount,
    move_mount, open_tree, unmount,
};
use rustix::process::chdir;

use crate::mounts::{self, Mount, Notes, Table};

/// A machine that starts many containers changes its table all the time.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(20);
const FLAGS: [(&str, MountFlags); 5] = [
    ("ro", MountFlags::RDONLY),
    ("nosuid", MountFlags::NOSUID),
    ("nodev", MountFlags::NODEV),
    ("noexec", MountFlags::NOEXEC),
    ("nosymfollow", MountFlags::NOSYMFOLLOW),
];

/// Keeps a note of them while it lasts. Linux detaches one if a check of its name meets the mount's death.
pub struct Watch {
    _alive: Arc<()>,
}

impl Watch {
    pub fn start(mountpoint: &Path, notes: Notes) -> Watch {
        let (alive, mountpoint) = (Arc::new(()), mountpoint.to_owned());
        let watched = Arc::downgrade(&alive);
        let thread = std::thread::Builder::new().name("inner-mounts".into());
        _ = thread.spawn(move || keep_note(&mountpoint, &notes, &watched));
        Watch { _alive: alive }
    }
}

fn keep_note(mountpoint: &Path, notes: &Notes, watch: &Weak<()>) -> std::io::Result<()> {
    let (changes, mut noted) = (File::open("/proc/self/mountinfo")?, None);
    while watch.strong_count() > 0 {
        if let Ok(table) = Table::read() {
            let own = table.with_device(notes.device()).find(|it| it.point() == mountpoint);
            let inner = own.map(|it| visible_in(&table, it));
            if let Some(inner) = inner.filter(|it| noted.as_ref() != Some(it)) {
                notes.tell_of_inner(noted.insert(inner));
            }
        }
        std::thread::sleep(LOOK_AT_MOST_EVERY);
        _ = poll(&mut [PollFd::new(&changes, PollFlags::PRI)], None);
    }
    Ok(())
}

/// Each comes before those that lie in it.
fn visible_in(table: &Table, outer: &Mount) -> Vec<Mount> {
    let mut visible = Vec::new();
    let inner = Vec::from_iter(table.inside(outer).filter(|it| it.point() != outer.point()));
    let hides = |it: &Mount, other: &Mount| it != other && other.point().starts_with(it.point());
    for &mount in inner.iter().filter(|other| !inner.iter().any(|it| hides(it, other))) {
        let pile = std::iter::successors(Some(mount), |it| table.cover_of(it));
        let top = pile.last().unwrap_or(mount);
        visible.push(top.clone());
        visible.extend(visible_in(table, top));
    }
    visible
}

/// Returns a copy of `root` with the mounts that lie in the one at `mountpoint`, if there are any.
pub fn carry_over(mountpoint: &Path, root: &OwnedFd) -> Result<Option<OwnedFd>> {
    let Some(earlier) = mounts::at(mountpoint) else { return Ok(None) };
    let table = Table::read()?;
    let mut inner = visible_in(&table, &earlier);
    if baton_fuse::is_dead(mountpoint) {
        let is_known = |it: &Mount| inner.iter().any(|known| known.point() == it.point());
        let gone = Vec::from_iter(earlier.last_inner().into_iter().filter(|it| !is_known(it)));
        inner.extend(gone.into_iter().filter(|it| it.point().starts_with(mountpoint)));
        inner.sort_by_key(|it| it.point().components().count());
    }
    if inner.is_empty() {
        return Ok(None);
    }
    let assemble = || {
        // Before Linux 6.15, only what is attached can be mounted on.
        baton_fuse::enter_private_namespace()?;
        baton_fuse::uncover(mountpoint)?;
        let copies = Vec::from_iter(inner.iter().map(|it| copy_of(it, &table, mountpoint)));
        attach(root, &open(mountpoint)?)?;
        for (mount, copy) in inner.iter().zip(copies) {
            let point = mount.point().display();
            place(mount, copy, (root, mountpoint)).with_context(|| format!("on {point}"))?;
        }
        Ok(Some(clone(root, OpenTreeFlags::AT_RECURSIVE)?))
    };
    std::thread::scope(|scope| {
        let thread = std::thread::Builder::new().spawn_scoped(scope, assemble)?;
        thread.join().expect("it does not panic")
    })
}

fn place(mount: &Mount, copy: Option<OwnedFd>, (root, at): (&OwnedFd, &Path)) -> Result<()> {
    let (point, flags) = (mount.point(), OFlags::PATH | OFlags::CLOEXEC);
    let below = point.strip_prefix(at)?;
    let target = match openat2(root, below, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS) {
        // Another machine has removed or replaced it, or it lay in what is lost.
        Err(why @ (Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NOTCONN)) => {
            tracing::warn!("the mount on {} is gone with its mount point ({why})", point.display());
            return Ok(());
        }
        target => target?,
    };
    let Some(copy) = copy else {
        tracing::warn!(
            "the mount on {} is lost, so calls there fail; mount it again",
            point.display()
        );
        return Ok(attach(&dead_mount(&target)?, &target)?);
    };
    attach(&copy, &target)?;
    let flags = FLAGS.into_iter().filter(|(name, _)| mount.has_flag(name));
    Ok(mount_remount(link_to(&copy), flags.fold(MountFlags::BIND, |all, it| all | it.1), "")?)
}

/// A mount that shows what this one does. `spare` is a directory that may be covered for a moment.
fn copy_of(mount: &Mount, table: &Table, spare: &Path) -> Option<OwnedFd> {
    let clone_at = |path: &Path| {
        let found = open(path).ok()?;
        let stat = cached(&found, StatxFlags::empty()).ok()?;
        let is_right =
            Device { major: stat.stx_dev_major, minor: stat.stx_dev_minor } == mount.device();
        is_right.then(|| clone(&found, OpenTreeFlags::empty()).ok())?
    };
    let by_another = |other: &Mount| {
        clone_at(&other.point().join(mount.root().strip_prefix(other.root()).ok()?))
    };
    // Given the device of a file system that is mounted, Linux mounts the same one.
    let by_its_device = || {
        let (source, kind) = (mount.source(), OsStr::from_bytes(mount.kind()));
        let number = rustix::fs::stat(&source).ok()?.st_rdev;
        let (major, minor) = (rustix::fs::major(number), rustix::fs::minor(number));
        (Device { major, minor } == mount.device()).then_some(())?;
        let again = |flags| rustix::mount::mount(&source, spare, kind, flags, None);
        again(MountFlags::empty()).or_else(|_| again(MountFlags::RDONLY)).ok()?;
        // One of batonfs then shows its hidden directory, in which no name may be looked up.
        let top = match mount.is_ours() {
            true => chdir(spare).ok().and_then(|()| real_root(CWD, mount.generation()?).ok()),
            false => open(spare).ok(),
        };
        let copy = top.and_then(|top| clone_at(&Path::new(&link_to(&top)).join(mount.root())));
        unmount(spare, UnmountFlags::DETACH).ok().and(copy)
    };
    // The note of one that has been detached may name a device that is another's by now.
    let is_alike = |it: &&Mount| (it.kind(), it.source()) == (mount.kind(), mount.source());
    let alike = Vec::from_iter(table.with_device(mount.device()).filter(is_alike));
    alike.first()?;
    clone_at(mount.point())
        .or_else(|| alike.into_iter().find_map(by_another))
        .or_else(by_its_device)
}

/// What Linux knows of it without a request.
fn cached(file: &OwnedFd, fields: StatxFlags) -> Result<Statx, Errno> {
    statx(file, "", AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC, fields)
}

/// One of FUSE, whose connection has ended.
fn dead_mount(target: &OwnedFd) -> Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?.into();
    let is_a_file =
        FileType::from_raw_mode(rustix::fs::fstat(target)?.st_mode) != FileType::Directory;
    let mode = if is_a_file { "100000" } else { "40000" };
    let options = [("source", "lost"), ("allow_other", ""), ("rootmode", mode)];
    Ok(baton_fuse::mount_connection(&device, None, &options, MountAttrFlags::empty())?)
}

/// It sends a mount's root no request.
fn open(path: &Path) -> Result<OwnedFd, Errno> {
    rustix::fs::openat(CWD, path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty())
}

/// It leads to that very mount, even if it is covered.
fn link_to(file: &OwnedFd) -> String {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd())
}

fn clone(of: impl AsFd, how: OpenTreeFlags) -> Result<OwnedFd, Errno> {
    let flags = OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC;
    open_tree(of, "", how | flags | OpenTreeFlags::AT_EMPTY_PATH)
}

const BY_DESCRIPTORS: MoveMountFlags =
    MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH.union(MoveMountFlags::MOVE_MOUNT_T_EMPTY_PATH);

fn attach(mount: &OwnedFd, on: &OwnedFd) -> Result<(), Errno> {
    move_mount(mount, "", on, "", BY_DESCRIPTORS)
}
