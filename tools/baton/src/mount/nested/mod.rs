//! The mounts that lie within ours. A path that has led to a mount must lead to one until somebody unmounts it, so
//! a new mount gets those of the one whose place it takes before any program can see it.
//!
//! A path says only where to look. What is found there counts if it is the same inode.

mod calls;
mod followers;
mod foreign;
mod note;
mod sources;
mod tree;
mod view;

use std::cmp::Reverse;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;

use crate::mounts::{self, Mount, Notes, Table};
pub use followers::HeldBack;
pub use foreign::Census;
use note::Inner;

/// While it lasts, a note is kept of them. Linux detaches one if a check of its name meets the mount's death.
pub struct Watch {
    _alive: Arc<()>,
}

impl Watch {
    /// For a mount that has entered its path. It first brings that to the containers which still show a dead one.
    pub fn start(mountpoint: &Path, notes: Notes, held: HeldBack) -> Watch {
        followers::bring_along(mountpoint, notes.device(), held);
        let (alive, mountpoint) = (Arc::new(()), mountpoint.to_owned());
        let watched = Arc::downgrade(&alive);
        let thread = std::thread::Builder::new().name("inner-mounts".into());
        _ = thread.spawn(move || note::keep(&mountpoint, &notes, &watched));
        Watch { _alive: alive }
    }
}

/// Returns a copy of `root` with the mounts that lie in the one at `mountpoint`, if there are any.
pub fn carry_over(
    mountpoint: &Path,
    root: &OwnedFd,
    held: &mut HeldBack,
) -> Result<Option<OwnedFd>> {
    let Some(earlier) = mounts::at(mountpoint) else { return Ok(None) };
    let (table, noted) = (Table::read()?, note::read(&earlier));
    let mut inner = note::recognise(all_in(&table, &earlier), &noted);
    if baton_fuse::is_dead(mountpoint) {
        // Its path may be an old one, since a rename changes no table of mounts.
        let is_there = |noted: &Inner| {
            let same = table.get(noted.mount.id());
            same.is_some_and(|it| it.device() == noted.mount.device() && table.hides_ours(it))
                || inner.iter().any(|it| it.mount.point() == noted.mount.point())
        };
        let is_gone = |it: &Inner| !is_there(it) && it.mount.point().starts_with(mountpoint);
        let mut next = 0;
        for (is_gone, noted) in Vec::from_iter(noted.into_iter().map(|it| (is_gone(&it), it))) {
            if is_gone {
                inner.insert(next, noted);
                next += 1;
            } else if let Some(at) = inner.iter().position(|it| it.mount == noted.mount) {
                next = next.max(at + 1);
            }
        }
        let ours = Vec::from_iter(inner.iter().map(|it| it.mount.clone()));
        followers::hold_back((&earlier, &ours), &table, held);
    }
    if inner.is_empty() {
        return Ok(None);
    }
    let plan = tree::Plan { inner, top: mountpoint, task: Path::new("/proc/self"), flags_of: None };
    plan.assemble(root, mountpoint).map(Some)
}

/// In an order in which mounting each at its path makes the same tree: before those that lie in it, or hide it.
fn all_in(table: &Table, outer: &Mount) -> Vec<Mount> {
    fn add(table: &Table, mut siblings: Vec<&Mount>, all: &mut Vec<Mount>) {
        siblings.sort_by_key(|it| Reverse(it.point().components().count()));
        for mount in siblings {
            all.push(mount.clone());
            add(table, table.inside(mount).collect(), all);
        }
    }
    let mut all = Vec::new();
    add(table, table.inside(outer).filter(|it| it.point() != outer.point()).collect(), &mut all);
    all
}

/// Whether no path leads to this one of [`all_in`].
fn is_hidden(mount: &Mount, all: &[Mount]) -> bool {
    let mut later = all.iter().skip_while(|it| *it != mount).skip(1);
    later.any(|it| mount.point().starts_with(it.point()))
}
