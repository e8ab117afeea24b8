//! The mounts that lie within ours. A path that has led to a mount must lead to one until somebody unmounts it, so
//! a new mount gets those of the one whose place it takes before any program can see it.
//!
//! A path says only where to look. What is found there counts if it is the same inode.

mod calls;
mod followers;
mod note;
mod sources;
mod tree;

use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Arc;

use anyhow::Result;

use crate::mounts::{self, Mount, Notes, Table};
use note::Inner;

/// While it lasts, a note is kept of them. Linux detaches one if a check of its name meets the mount's death.
pub struct Watch {
    _alive: Arc<()>,
}

impl Watch {
    /// For a mount that has entered its path. It first brings that to the containers which still show a dead one.
    pub fn start(mountpoint: &Path, notes: Notes) -> Watch {
        followers::bring_along(mountpoint, notes.device());
        let (alive, mountpoint) = (Arc::new(()), mountpoint.to_owned());
        let watched = Arc::downgrade(&alive);
        let thread = std::thread::Builder::new().name("inner-mounts".into());
        _ = thread.spawn(move || note::keep(&mountpoint, &notes, &watched));
        Watch { _alive: alive }
    }
}

/// Returns a copy of `root` with the mounts that lie in the one at `mountpoint`, if there are any.
pub fn carry_over(mountpoint: &Path, root: &OwnedFd) -> Result<Option<OwnedFd>> {
    let Some(earlier) = mounts::at(mountpoint) else { return Ok(None) };
    let (table, noted) = (Table::read()?, note::read(&earlier));
    let mut inner = note::recognise(visible_in(&table, &earlier), &noted);
    if baton_fuse::is_dead(mountpoint) {
        // Its path may be an old one, since a rename changes no table of mounts.
        let is_there = |noted: &Inner| {
            let same = table.get(noted.mount.id());
            same.is_some_and(|it| it.device() == noted.mount.device() && table.hides_ours(it))
                || inner.iter().any(|it| it.mount.point() == noted.mount.point())
        };
        let gone = Vec::from_iter(noted.into_iter().filter(|it| !is_there(it)));
        inner.extend(gone.into_iter().filter(|it| it.mount.point().starts_with(mountpoint)));
        inner.sort_by_key(|it| it.mount.point().components().count());
        followers::hold_back(&earlier, &table);
    }
    if inner.is_empty() {
        return Ok(None);
    }
    let plan = tree::Plan { inner, top: mountpoint, task: Path::new("/proc/self"), flags_of: None };
    plan.assemble(root, mountpoint).map(Some)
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
