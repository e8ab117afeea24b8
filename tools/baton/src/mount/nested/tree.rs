//! Putting copies of mounts into a mount that no path leads to yet.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;

use anyhow::{Context, Result};
use rustix::fs::{FileType, ResolveFlags};
use rustix::io::Errno;
use rustix::mount::{
    MountAttrFlags, MountFlags, MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_change,
    mount_remount, move_mount,
};

use super::calls::{
    BY_DESCRIPTORS, attach, clone, in_private, link_to, open, open_below, open_mount,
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

/// Mounts that lay in the one at `top`, as the process `task` saw them. Each comes before those that lie in it.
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
            let mut placed = Vec::new();
            for ((inner, copy), kin) in self.inner.iter().zip(copies).zip(&kin) {
                let point = inner.mount.point().display();
                let copy = self.place(inner, copy, root).with_context(|| format!("on {point}"))?;
                placed.extend(copy.zip(kin.as_ref()).map(|it| (it, point)));
            }
            for ((copy, kin), point) in placed {
                if let Err(error) = kin.adopt(&copy) {
                    tracing::warn!("later mounts will not propagate to {point} ({error})");
                }
            }
            Ok(clone(root, OpenTreeFlags::AT_RECURSIVE)?)
        })
    }

    /// Returns the copy, if it has taken its place.
    fn place(
        &self,
        inner: &Inner,
        copy: Option<OwnedFd>,
        root: &OwnedFd,
    ) -> Result<Option<OwnedFd>> {
        let point = inner.mount.point();
        let is_it = |found: &OwnedFd| {
            inner.inodes.zip(Inode::of(found)).is_none_or(|(noted, it)| noted.point == it.number)
        };
        let target = open_below(root, point.strip_prefix(self.top)?, ResolveFlags::empty());
        let target = match target.and_then(|it| if is_it(&it) { Ok(it) } else { Err(Errno::NOENT) })
        {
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
            attach(&dead_mount(&target)?, &target)?;
            return Ok(None);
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
fn dead_mount(target: &OwnedFd) -> Result<OwnedFd> {
    let device = File::options().read(true).write(true).open("/dev/fuse")?.into();
    let is_a_file =
        FileType::from_raw_mode(rustix::fs::fstat(target)?.st_mode) != FileType::Directory;
    let mode = if is_a_file { "100000" } else { "40000" };
    let options = [("source", LOST), ("allow_other", ""), ("rootmode", mode)];
    Ok(baton_fuse::mount_connection(&device, None, &options, MountAttrFlags::empty())?)
}
