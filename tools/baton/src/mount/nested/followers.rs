//! The copies of our mount that propagation has put elsewhere, as in containers.
//!
//! Linux brings them the new mount by itself. But it leaves the dead one on top of that if an unmount does not
//! reach all that lies in it, such as the container's own mounts. What goes wrong here leaves it so, and calls fail.

use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use baton_fuse::Device;
use rustix::mount::{
    MountPropagationFlags, MoveMountFlags, OpenTreeFlags, mount_change, move_mount,
};
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::calls::{BY_DESCRIPTORS, attach, clone, in_private, link_to, open, open_mount};
use super::note::{self, Inner};
use super::tree::{LOST, Plan};
use super::visible_in;
use crate::mounts::{Mount, Table};

/// A path in a container can lead through a file system that is stuck. The work then goes on in the background.
const WAIT_AT_MOST: Duration = Duration::from_secs(10);

/// A mount namespace, as the processes with one root directory see it.
struct View {
    /// One of them, in `/proc`.
    task: PathBuf,
    /// Only then may it have mounts from us. Another's root could change their flags.
    has_our_root: bool,
}

/// Before Linux 6.5 a new mount propagates onto the top of the dead one, and would hide a container's own mounts
/// in that. So such a one gets a dead cover, and Linux puts the new mount beneath.
pub fn hold_back(dead: &Mount, table: &Table) {
    if dead.group().is_none() {
        return;
    }
    let ours = visible_in(table, dead);
    for view in View::all() {
        let Ok(theirs) = Table::of(&view.task) else { continue };
        let follows = |it: &&Mount| {
            it.root() == dead.root() && it.group() != dead.group() && it.master().is_some()
        };
        for copy in theirs.with_device(dead.device()).filter(follows) {
            let is_alone = theirs.cover_of(copy).is_none()
                && !theirs.beneath(copy).is_some_and(Mount::is_ours);
            if is_alone && !own_mounts(&theirs, copy, &[(dead.point(), &ours)]).is_empty() {
                let cover = || {
                    let top = view.open(copy)?;
                    view.enter(|| {
                        let cover = clone(&top, OpenTreeFlags::AT_RECURSIVE)?;
                        attach(&cover, &top)?;
                        // Otherwise the new mount would propagate onto the cover too.
                        Ok(mount_change(link_to(&cover), MountPropagationFlags::PRIVATE)?)
                    })
                };
                view.report(copy, cover());
            }
        }
    }
}

/// Takes away the dead mounts that hide copies of the living one, and carries over what lies in them.
pub fn bring_along(mountpoint: &Path, device: Device) {
    let Ok(table) = Table::read() else { return };
    let own = table.with_device(device).find(|it| it.point() == mountpoint);
    let Some(own) = own.filter(|it| it.group().is_some()).cloned() else { return };
    let (done, has_ended) = std::sync::mpsc::channel::<()>();
    _ = std::thread::Builder::new().spawn(move || {
        for view in View::all() {
            let Ok(theirs) = Table::of(&view.task) else { continue };
            for copy in theirs.with_device(device).filter(|it| it.root() == own.root()) {
                view.report(copy, view.bring_to_light(&own, copy, &theirs));
            }
        }
        drop(done);
    });
    _ = has_ended.recv_timeout(WAIT_AT_MOST);
}

impl View {
    fn all() -> Vec<View> {
        let (mut views, our_users) =
            (BTreeMap::new(), std::fs::read_link("/proc/self/ns/user").ok());
        for task in std::fs::read_dir("/proc").into_iter().flatten().flatten().map(|it| it.path()) {
            let link = |name| std::fs::read_link(task.join(name)).ok();
            let Some(key) = link("ns/mnt").zip(link("root")) else { continue };
            let has_our_root = link("ns/user") == our_users;
            views.entry(key).or_insert(View { task, has_our_root }).has_our_root &= has_our_root;
        }
        views.into_values().collect()
    }

    fn bring_to_light(&self, own: &Mount, copy: &Mount, table: &Table) -> Result<()> {
        let pile =
            Vec::from_iter(std::iter::successors(table.cover_of(copy), |it| table.cover_of(it)));
        let Some((&top, &lowest)) = pile.last().zip(pile.first()) else { return Ok(()) };
        if !pile.iter().all(|it| it.is_ours() && it.device() != own.device()) || !self.is_dead(top)
        {
            return Ok(());
        }
        let noted = Vec::from_iter(note::read(top).into_iter().map(|it| it.mount));
        let known = [(own.point(), &noted), (copy.point(), &visible_in(table, copy))];
        let inner = own_mounts(table, top, &known);
        if inner.is_empty() {
            return pile.iter().rev().try_for_each(|it| self.detach(it));
        }
        ensure!(self.has_our_root, "it has mounts of its own, and another user namespace");
        ensure!(copy.group() != own.group(), "its own mounts would propagate to ours");
        let ours = open_mount(Path::new("/proc/self"), own).context("ours is covered")?;
        let plan = Plan { inner, top: top.point(), task: &self.task, flags_of: Some(top) };
        let tree = plan.assemble(&clone(ours, OpenTreeFlags::AT_RECURSIVE)?, own.point())?;
        pile[1..].iter().rev().try_for_each(|it| self.detach(it))?;
        let dead = self.open(lowest)?;
        self.enter(|| {
            let beneath = BY_DESCRIPTORS | MoveMountFlags::MOVE_MOUNT_BENEATH;
            match move_mount(&tree, "", &dead, "", beneath) {
                Ok(()) => Ok(baton_fuse::unmount(Path::new(&link_to(&dead)))?),
                Err(_) => Ok(attach(&tree, &dead)?),
            }
        })
    }

    fn open(&self, mount: &Mount) -> Result<OwnedFd> {
        open_mount(&self.task, mount).context("its path does not lead to it")
    }

    fn is_dead(&self, mount: &Mount) -> bool {
        self.open(mount).is_ok_and(|it| baton_fuse::is_dead(Path::new(&link_to(&it))))
    }

    fn detach(&self, dead: &Mount) -> Result<()> {
        // The unmount of another copy may have taken it along.
        if Table::of(&self.task)?.get(dead.id()).is_none_or(|it| it.device() != dead.device()) {
            return Ok(());
        }
        ensure!(self.is_dead(dead), "it is covered, or works");
        let top = self.open(dead)?;
        self.enter(|| Ok(baton_fuse::unmount(Path::new(&link_to(&top)))?))
    }

    /// Runs `work` in that namespace, but with our root directory, and so with our `/proc`.
    fn enter(&self, work: impl FnOnce() -> Result<()> + Send) -> Result<()> {
        let (namespace, root) =
            (std::fs::File::open(self.task.join("ns/mnt"))?, open(Path::new("/"))?);
        in_private(|| {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
            rustix::process::fchdir(&root)?;
            rustix::process::chroot(".")?;
            work()
        })
    }

    fn report(&self, copy: &Mount, outcome: Result<()>) {
        if let Err(error) = outcome {
            let (point, task) = (copy.point().display(), self.task.display());
            tracing::warn!(
                "cannot renew {point} for the process {task} ({error:#}); start its container again"
            );
        }
    }
}

/// The mounts in `outer` that have no counterpart among those known to lie in another copy, at the given path.
fn own_mounts(table: &Table, outer: &Mount, known: &[(&Path, &Vec<Mount>)]) -> Vec<Inner> {
    let is_known = |mount: &Mount| {
        let below = mount.point().strip_prefix(outer.point()).ok();
        let is_alike = |it: &Mount| {
            (it.device(), it.root()) == (mount.device(), mount.root())
                || it.source() == Path::new(LOST)
        };
        known.iter().any(|(top, mounts)| {
            mounts.iter().any(|it| it.point().strip_prefix(top).ok() == below && is_alike(it))
        })
    };
    let own = visible_in(table, outer).into_iter().filter(|it| !is_known(it));
    own.map(|mount| Inner { mount, inodes: None }).collect()
}
