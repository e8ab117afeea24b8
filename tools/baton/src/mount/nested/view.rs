//! Acting in another process's mount namespace.

use std::os::fd::{AsFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use baton_fuse::MountView;
use rustix::thread::{LinkNameSpaceType, move_into_link_name_space};

use super::calls::{in_private, link_to, open, open_mount};
use crate::mounts::{Mount, Table};

/// A mount namespace, as the processes with one root directory see it.
pub struct View {
    /// One of them, in `/proc`.
    pub task: PathBuf,
    others: Vec<PathBuf>,
    pub table: Table,
}

impl View {
    /// Each table is read when its turn comes, since what is done in one namespace can propagate to the next.
    pub fn all() -> impl Iterator<Item = View> {
        MountView::all().into_iter().flatten().filter_map(|MountView { tasks, .. }| {
            let mut tasks = tasks.into_iter();
            let (table, task) = tasks.find_map(|it| Some((Table::of(&it).ok()?, it)))?;
            Some(View { task, others: tasks.collect(), table })
        })
    }

    /// Only then may it have mounts from us. Another's root could change their flags.
    pub fn has_our_root(&self) -> bool {
        let users = |task: &Path| std::fs::read_link(task.join("ns/user")).ok();
        let ours = users(Path::new("/proc/self"));
        users(&self.task) == ours && self.others.iter().all(|it| users(it) == ours || !it.exists())
    }

    pub fn open(&self, mount: &Mount) -> Result<OwnedFd> {
        open_mount(&self.task, mount).context("its path does not lead to it")
    }

    pub fn is_dead(&self, mount: &Mount) -> bool {
        self.open(mount).is_ok_and(|it| baton_fuse::is_dead(Path::new(&link_to(&it))))
    }

    pub fn detach(&self, dead: &Mount) -> Result<()> {
        // The unmount of another copy may have taken it along.
        if Table::of(&self.task)?.get(dead.id()).is_none_or(|it| it.device() != dead.device()) {
            return Ok(());
        }
        ensure!(self.is_dead(dead), "it is covered, or works");
        self.at(dead, |top| Ok(baton_fuse::unmount(Path::new(&link_to(top)))?))
    }

    /// Gives `work` that mount's root. It runs in this namespace, but with our root directory, and so with our `/proc`.
    pub fn at<T: Send>(
        &self,
        mount: &Mount,
        work: impl FnOnce(&OwnedFd) -> Result<T> + Send,
    ) -> Result<T> {
        let (namespace, root) =
            (std::fs::File::open(self.task.join("ns/mnt"))?, open(Path::new("/"))?);
        let top = self.open(mount)?;
        in_private(|| {
            move_into_link_name_space(namespace.as_fd(), Some(LinkNameSpaceType::Mount))?;
            rustix::process::fchdir(&root)?;
            rustix::process::chroot(".")?;
            work(&top)
        })
    }

    pub fn report(&self, mount: &Mount, outcome: Result<()>) {
        if let Err(error) = outcome {
            let (point, task) = (mount.point().display(), self.task.display());
            tracing::warn!(
                "cannot renew {point} for the process {task} ({error:#}); start its container again"
            );
        }
    }
}
