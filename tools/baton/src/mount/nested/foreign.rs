//! The mounts that lie only in a copy of ours, as those of a container do.
//!
//! Linux detaches one if a check of its name meets the mount's death, and leaves no trace. So a running mount keeps
//! a note of them. Each has a line with the id of its copy, the unique id of that or a dash, and then its line of that table.

use std::cell::LazyCell;
use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use baton_fuse::{Kernel, MountView};
use parking_lot::Mutex;

use super::all_in;
use super::calls::unique_id;
use super::tree::LOST;
use super::view::View;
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
        for MountView { tasks, rows } in MountView::all().ok()? {
            let theirs = Table::with(rows);
            for copy in theirs.with_device(own.device()).filter(|it| it.root() == own.root()) {
                let unique = LazyCell::new(|| tasks.iter().find_map(|it| unique_id(it, copy)));
                for mount in foreign_in(&theirs, copy, &[(own.point(), &ours)]) {
                    let unique = unique.map_or("-".into(), |it| it.to_string());
                    let ids = format!("{} {unique} ", copy.id());
                    text.extend([ids.as_bytes(), mount.line(), b"\n"].concat());
                }
            }
        }
        Some(text)
    }
}

/// Whether one that was noted for this copy of a dead mount is no longer in it.
pub fn is_any_missing(view: &View, copy: &Mount) -> bool {
    let (note, id) = (copy.last_foreign(), format!("{} ", copy.id()));
    let lines = note.split(|byte| *byte == b'\n').filter_map(|it| it.strip_prefix(id.as_bytes()));
    // Linux uses a plain id again at once. Without both unique ids, the line may be of this copy.
    let unique = LazyCell::new(|| unique_id(&view.task, copy));
    let lines = lines.filter_map(|line| {
        let (noted, row) = line.split_at(line.iter().position(|byte| *byte == b' ')?);
        let noted = str::from_utf8(noted).ok().and_then(|it| it.parse::<u64>().ok());
        noted.zip(*unique).is_none_or(|it| it.0 == it.1).then_some(&row[1..])
    });
    let all = all_in(&view.table, copy);
    let is_there =
        |noted: &Mount| all.iter().any(|it| (it.id(), it.device()) == (noted.id(), noted.device()));
    !lines.map(Table::parse).all(|noted| noted.all().all(is_there))
}

/// The mounts in `outer` that have no counterpart among those known to lie in another copy, at the given path.
pub fn foreign_in(table: &Table, outer: &Mount, known: &[(&Path, &Vec<Mount>)]) -> Vec<Mount> {
    let mut by_path = HashMap::<_, Vec<_>>::new();
    for (top, mounts) in known {
        for it in *mounts {
            by_path.entry(it.point().strip_prefix(top).ok()).or_default().push(it);
        }
    }
    let is_known = |mount: &Mount| {
        let below = mount.point().strip_prefix(outer.point()).ok();
        let is_alike = |it: &Mount| {
            (it.device(), it.root()) == (mount.device(), mount.root())
                || it.source() == Path::new(LOST)
        };
        by_path.get(&below).is_some_and(|all| all.iter().copied().any(is_alike))
    };
    all_in(table, outer).into_iter().filter(|it| !is_known(it)).collect()
}
