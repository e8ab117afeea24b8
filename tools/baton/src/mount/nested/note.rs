//! The note that a running mount keeps of those within it, for its successor.
//!
//! Each has its line of the table. A line that begins with `=` may follow, with its inodes.

use std::fs::File;
use std::os::fd::OwnedFd;
use std::path::Path;
use std::sync::Weak;
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, ResolveFlags, StatxFlags};
use serde::{Deserialize, Serialize};

use super::all_in;
use super::calls::{cached, is_root_of, open_bare, open_below};
use crate::mounts::{Mount, Notes, Table};

/// A machine that starts many containers changes its table all the time.
const LOOK_AT_MOST_EVERY: Duration = Duration::from_millis(20);
/// A rename changes the paths in the table, and Linux signals none.
const LOOK_FOR_RENAMES_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 250_000_000 };

#[derive(Clone, PartialEq)]
pub struct Inner {
    pub mount: Mount,
    pub inodes: Option<Inodes>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Inodes {
    /// The number of the one that it is mounted on.
    pub point: u64,
    pub root: Inode,
}

/// A disk gives a number out again, but with another time of birth.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Inode {
    pub number: u64,
    birth: (i64, u32),
}

impl Inode {
    pub fn of(file: &OwnedFd) -> Option<Inode> {
        let stat = cached(file, StatxFlags::INO | StatxFlags::BTIME).ok()?;
        Some(Inode { number: stat.stx_ino, birth: (stat.stx_btime.tv_sec, stat.stx_btime.tv_nsec) })
    }
}

impl Inodes {
    fn of(mount: &Mount, how: ResolveFlags) -> Option<Inodes> {
        let (dir, name) = (mount.point().parent()?, Path::new(mount.point().file_name()?));
        let dir = open_below(CWD, dir, how).ok()?;
        let point = open_bare(&dir, name, how).ok()?;
        let root = open_below(&dir, name, how).ok().filter(|it| is_root_of(it, mount))?;
        Some(Inodes { point: Inode::of(&point)?.number, root: Inode::of(&root)? })
    }
}

/// What the process of this mount has last noted.
pub fn read(outer: &Mount) -> Vec<Inner> {
    let mut noted: Vec<Inner> = Vec::new();
    for line in outer.last_inner().split(|byte| *byte == b'\n') {
        if let (Some(inodes), Some(last)) = (line.strip_prefix(b"="), noted.last_mut()) {
            last.inodes = serde_json::from_slice(inodes).ok();
        }
        noted.extend(Table::parse(line).all().map(|it| Inner { mount: it.clone(), inodes: None }));
    }
    noted
}

fn text_of(inner: &[Inner]) -> Vec<u8> {
    let mut text = Vec::new();
    for Inner { mount, inodes } in inner {
        text.extend(mount.line());
        text.extend(format!("\n={}\n", serde_json::json!(inodes)).bytes());
    }
    text
}

/// Gives each the inodes that were noted for it. Linux uses an id again at once, so that alone does not tell.
pub fn recognise(mounts: Vec<Mount>, noted: &[Inner]) -> Vec<Inner> {
    let recognise = |mount: Mount| {
        let is_it = |it: &Mount| {
            (it.id(), it.device(), it.point()) == (mount.id(), mount.device(), mount.point())
        };
        Inner { inodes: noted.iter().find(|it| is_it(&it.mount)).and_then(|it| it.inodes), mount }
    };
    mounts.into_iter().map(recognise).collect()
}

pub fn keep(mountpoint: &Path, notes: &Notes, watch: &Weak<()>) -> std::io::Result<()> {
    let (changes, mut noted) = (File::open("/proc/self/mountinfo")?, None::<Vec<Inner>>);
    let mut has_changed = true;
    while watch.strong_count() > 0 {
        if let Ok(table) = Table::read()
            && let Some(own) = table.with_device(notes.device()).find(|it| it.point() == mountpoint)
        {
            // A process that has taken a mount over goes on with its note.
            let before = noted.clone().unwrap_or_else(|| read(own));
            let mut inner = recognise(all_in(&table, own), &before);
            let mut leave = |inner: &Vec<Inner>| {
                if noted.as_ref() != Some(inner) && watch.strong_count() > 0 {
                    notes.tell_of_inner(&text_of(noted.insert(inner.clone())));
                }
            };
            // A walk can wait for the servers.
            leave(&inner);
            for it in &mut inner {
                let is_new = !before.iter().any(|known| known.mount == it.mount);
                if is_new || has_changed {
                    // One that looks the same may have been mounted again, and then its path is in the cache.
                    let is_known = !is_new && it.inodes.is_some();
                    let how = if is_known { ResolveFlags::CACHED } else { ResolveFlags::empty() };
                    it.inodes = Inodes::of(&it.mount, how).or(it.inodes);
                }
            }
            leave(&inner);
        }
        std::thread::sleep(LOOK_AT_MOST_EVERY);
        let limit =
            noted.as_ref().is_some_and(|it| !it.is_empty()).then_some(&LOOK_FOR_RENAMES_EVERY);
        has_changed = poll(&mut [PollFd::new(&changes, PollFlags::PRI)], limit) != Ok(0);
    }
    Ok(())
}
