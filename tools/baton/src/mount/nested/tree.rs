//! Putting copies of mounts into a mount that no path leads to yet.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FileType, ResolveFlags, StatxFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountAttrFlags, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, UnmountFlags,
    mount_change, mount_remount, move_mount, unmount,
};

use super::calls::{
    BY_DESCRIPTORS, attach, cached, clone, in_private, link_to, open, open_bare, open_below,
    open_mount,
};
use super::note::{Inner, Inode};
use super::sources::{Sources, THIS_THREAD};
use crate::mounts::{Mount, Table};

/// The source of a mount that stands for one which could not be found.
pub const LOST: &str = "lost";
const FLAGS: [(&str, MountFlags); 5] = [
    ("ro", MountFlags::RDONLY),
    ("nosuid", MountFlags::NOSUID),
    ("nodev", MountFlags::NODEV),
    ("noexec", MountFlags::NOEXEC),
    ("nosymfollow", MountFlags::NOSYMFOLLOW),
];

/// Mounts that lay in the one at `top`, as the process `task` saw them. They are in the order of `all_in`.
pub struct Plan<'a> {
    pub inner: Vec<Inner>,
    pub top: &'a Path,
    pub task: &'a Path,
    /// The mount whose flags the root is to have, if not its own.
    pub flags_of: Option<&'a Mount>,
}

impl Plan<'_> {
    /// Returns a copy of `root` with copies of them all. `spare` is any directory of our namespace.
    pub fn assemble(&self, root: &OwnedFd, spare: &Path) -> Result<OwnedFd> {
        let table = Table::read()?;
        let kin = Vec::from_iter(self.inner.iter().map(|it| Kin::of(&it.mount, &table)));
        // Before Linux 6.15, only what is attached can be mounted on.
        in_private(|| {
            let sources =
                Sources { table: Table::of(Path::new(THIS_THREAD))?, spare, task: self.task };
            let copies = Vec::from_iter(self.inner.iter().map(|it| sources.copy_of(it)));
            attach(root, &open(spare)?)?;
            // Nothing that is mounted in it here may show anywhere else.
            mount_change(
                link_to(root),
                MountPropagationFlags::DOWNSTREAM | MountPropagationFlags::REC,
            )?;
            self.flags_of.map(|it| copy_flags(it, root)).transpose()?;
            let mut placed = Vec::<(&Path, OwnedFd, Option<&Kin>)>::new();
            for ((inner, copy), kin) in self.inner.iter().zip(copies).zip(&kin) {
                let (point, kin) = (inner.mount.point(), kin.as_ref().filter(|_| copy.is_some()));
                match self
                    .place(inner, copy, root)
                    .with_context(|| format!("on {}", point.display()))?
                {
                    Some(copy) => placed.push((point, copy, kin)),
                    // What it has hidden must not come to light.
                    None => {
                        let hidden =
                            Vec::from_iter(placed.extract_if(.., |it| it.0.starts_with(point)));
                        hidden
                            .iter()
                            .rev()
                            .try_for_each(|it| unmount(link_to(&it.1), UnmountFlags::DETACH))?;
                    }
                }
            }
            for (point, copy, kin) in placed {
                let (point, Some(kin)) = (point.display(), kin) else { continue };
                if let Err(error) = kin.adopt(&copy) {
                    tracing::warn!("later mounts will not propagate to {point} ({error})");
                }
            }
            Ok(clone(root, OpenTreeFlags::AT_RECURSIVE)?)
        })
    }

    /// Returns the mount that has taken its place.
    fn place(
        &self,
        inner: &Inner,
        copy: Option<OwnedFd>,
        root: &OwnedFd,
    ) -> Result<Option<OwnedFd>> {
        let point = inner.mount.point();
        let path = Path::new(".").join(point.strip_prefix(self.top)?);
        let (dir, name) = path.parent().zip(path.file_name()).context("it is on the root")?;
        let find = || {
            let (name, how) = (Path::new(name), ResolveFlags::empty());
            let dir = open_below(root, dir, how)?;
            let bare = Inode::of(&open_bare(&dir, name, how)?);
            let is_it = inner.inodes.zip(bare).is_none_or(|(noted, it)| noted.point == it.number);
            if is_it { open_below(&dir, name, how) } else { Err(Errno::NOENT) }
        };
        let target = match find() {
            // Another machine has removed or replaced it, or it lay in what is lost.
            Err(why @ (Errno::NOENT | Errno::NOTDIR | Errno::LOOP | Errno::NOTCONN)) => {
                tracing::warn!(
                    "the mount on {} is gone with its mount point ({why})",
                    point.display()
                );
                return Ok(None);
            }
            target => target?,
        };
        let Some(copy) = copy else {
            tracing::warn!(
                "the mount on {} is lost, so calls there fail; mount it again",
                point.display()
            );
            let dead = dead_mount(&target)?;
            attach(&dead, &target)?;
            return Ok(Some(dead));
        };
        attach(&copy, &target)?;
        copy_flags(&inner.mount, &copy)?;
        Ok(Some(copy))
    }
}

fn copy_flags(from: &Mount, to: &OwnedFd) -> Result<(), Errno> {
    let flags = FLAGS.into_iter().filter(|(name, _)| from.has_flag(name));
    mount_remount(link_to(to), flags.fold(MountFlags::BIND, |all, it| all | it.1), "")
}

/// A mount of our namespace from which later mounts have come to an inner one.
struct Kin {
    mount: OwnedFd,
    is_master: bool,
}

impl Kin {
    fn of(inner: &Mount, table: &Table) -> Option<Kin> {
        let find = |is_master, is_kin: &dyn Fn(&Mount) -> bool| {
            let others = table.with_device(inner.device()).filter(|it| it.id() != inner.id());
            let mut kin = others.filter(|it| is_kin(it) && inner.root().starts_with(it.root()));
            let mount = kin.find_map(|it| open_mount(Path::new("/proc/self"), it))?;
            Some(Kin { mount, is_master })
        };
        let of_its_master = |master| {
            find(true, &|it| it.group() == Some(master))
                .or_else(|| find(true, &|it| it.group().is_none() && it.master() == Some(master)))
        };
        let peer = inner.group().and_then(|group| find(false, &|it| it.group() == Some(group)));
        peer.or_else(|| inner.master().and_then(of_its_master))
    }

    /// It comes last, since what is mounted in a peer is mounted in all.
    fn adopt(&self, copy: &OwnedFd) -> Result<(), Errno> {
        let how = BY_DESCRIPTORS | MoveMountFlags::MOVE_MOUNT_SET_GROUP;
        move_mount(&self.mount, "", copy, "", how)?;
        match self.is_master {
            true => mount_change(link_to(copy), MountPropagationFlags::DOWNSTREAM),
            false => Ok(()),
        }
    }
}

/// One of FUSE, whose connection has ended.
pub fn dead_mount(target: &OwnedFd) -> Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?.into();
    let is_a_file = FileType::from_raw_mode(cached(target, StatxFlags::TYPE)?.stx_mode.into())
        != FileType::Directory;
    let mode = if is_a_file { "100000" } else { "40000" };
    let options = [("source", LOST), ("allow_other", ""), ("rootmode", mode)];
    Ok(baton_fuse::mount_connection(&device, None, &options, MountAttrFlags::empty())?)
}
