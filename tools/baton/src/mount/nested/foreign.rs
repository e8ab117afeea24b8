//! The mounts that lie only in a copy of ours, as those of a container do.
//!
//! Linux detaches one if a check of its name meets the mount's death, and leaves no trace. So a running mount keeps
//! a note of them. Each has a line with the id of its copy, and then its line of that table.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Kernel, MountView};
use parking_lot::Mutex;

use super::all_in;
use super::tree::LOST;
use crate::mounts::{Mount, Notes, Table};

/// Linux tells of changes only to whoever keeps that namespace alive, and of no new namespace.
const LOOK_EVERY: Duration = Duration::from_secs(1);

/// While it lasts, the note is kept.
pub struct Census {
    mountpoint: PathBuf,
    notes: Notes,
    kernel: Kernel,
    noted: Mutex<Option<Vec<u8>>>,
}

impl Census {
    pub fn start(mountpoint: &Path, notes: Notes, kernel: Kernel) -> Arc<Census> {
        let (mountpoint, noted) = (mountpoint.to_owned(), Mutex::default());
        let census = Arc::new(Census { mountpoint, notes, kernel, noted });
        let kept = Arc::downgrade(&census);
        _ = std::thread::Builder::new().name("foreign-mounts".into()).spawn(move || {
            while kept.upgrade().map(|it| it.take()).is_some() {
                std::thread::sleep(LOOK_EVERY);
            }
        });
        census
    }

    /// Brings the note up to date, as a mount must just before it ends.
    pub fn take(&self) {
        let noted = &mut *self.noted.lock();
        // Otherwise the look may have come too late.
        if let Some(text) = self.look().filter(|_| !self.kernel.has_ended())
            && noted.as_ref() != Some(&text)
        {
            self.notes.tell_of_foreign(noted.insert(text));
        }
    }

    fn look(&self) -> Option<Vec<u8>> {
        let (table, mut text) = (Table::read().ok()?, Vec::new());
        let own =
            table.with_device(self.notes.device()).find(|it| it.point() == self.mountpoint)?;
        // No new mount would propagate.
        own.group()?;
        let ours = all_in(&table, own);
        for theirs in MountView::all().ok()?.into_iter().map(|it| Table::with(it.rows)) {
            for copy in theirs.with_device(own.device()).filter(|it| it.root() == own.root()) {
                for mount in foreign_in(&theirs, copy, &[(own.point(), &ours)]) {
                    text.extend(
                        [format!("{} ", copy.id()).as_bytes(), mount.line(), b"\n"].concat(),
                    );
                }
            }
        }
        Some(text)
    }
}

/// Whether one that was noted for this copy of a dead mount is no longer in it.
pub fn is_any_missing(table: &Table, copy: &Mount) -> bool {
    let (note, id) = (copy.last_foreign(), format!("{} ", copy.id()));
    let lines = note.split(|byte| *byte == b'\n').filter_map(|it| it.strip_prefix(id.as_bytes()));
    let all = all_in(table, copy);
    let is_there =
        |noted: &Mount| all.iter().any(|it| (it.id(), it.device()) == (noted.id(), noted.device()));
    !lines.map(Table::parse).all(|noted| noted.all().all(is_there))
}

/// The mounts in `outer` that have no counterpart among those known to lie in another copy, at the given path.
pub fn foreign_in(table: &Table, outer: &Mount, known: &[(&Path, &Vec<Mount>)]) -> Vec<Mount> {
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
    all_in(table, outer).into_iter().filter(|it| !is_known(it)).collect()
}
