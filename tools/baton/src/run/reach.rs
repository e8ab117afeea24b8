//! The mounts that a task can reach at or below a directory, any others that say that it writes on them,
//! and whether they have stored all that it has written.
//!
//! Each is asked by an extended attribute, which any user can read through any bind mount. The answer is a stamp that
//! changes when the mount loses a write, expires or is replaced. Each is kept open from when it is first seen, so that
//! an automounter cannot end it before it has answered.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_fuse::Device;
use baton_mount::{FLUSHED_LOSS_STAMP, LOSS_STAMP};
use parking_lot::Mutex;
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{AtFlags, Mode, OFlags, Statx, StatxFlags};
use rustix::io::Errno;

use super::inbox::Inbox;
use crate::mounts::{Mount, Table};

/// Writes under this path may be lost.
pub struct Doubt {
    pub path: PathBuf,
    pub why: String,
}

pub struct Reach(Arc<Mutex<Mounts>>);

struct Mounts {
    /// Its path when the task began. The task may rename it.
    dir: PathBuf,
    top: OwnedFd,
    /// By their ids, which Linux gives to no other mount while we have them open.
    open: BTreeMap<u64, Opened>,
    /// Those to which no path led when the task began.
    hidden: BTreeSet<u64>,
    /// The stamps from before the task.
    stamps: BTreeSet<Vec<u8>>,
    inbox: Inbox,
    /// The other mounts on which the task writes, each with its stamp from before that.
    outside: Vec<(Opened, Vec<u8>)>,
    doubt: Option<Doubt>,
}

struct Opened {
    path: PathBuf,
    file: OwnedFd,
    /// Its path led to another mount already, as that of a working directory can.
    is_covered: bool,
}

impl Reach {
    /// Call it before the task begins.
    pub fn watch(dir: &Path) -> io::Result<Reach> {
        let changes = File::open("/proc/self/mountinfo")?;
        let mounts = Arc::new(Mutex::new(Mounts::at(dir)?));
        let (watched, inbox) = (mounts.clone(), mounts.lock().inbox.socket.try_clone()?);
        std::thread::Builder::new().name("mounts".into()).spawn(move || {
            loop {
                let news = [(changes.as_fd(), PollFlags::PRI), (inbox.as_fd(), PollFlags::IN)];
                _ = poll(&mut news.map(|it| PollFd::from_borrowed_fd(it.0, it.1)), None);
                watched.lock().look_again();
            }
        })?;
        Ok(Reach(mounts))
    }

    /// Call it once the task has ended. It waits until each mount has stored or lost all that it has accepted.
    pub fn check(&self) -> Result<(), Doubt> {
        let mut mounts = self.0.lock();
        mounts.look_again();
        mounts.doubt.take().map_or(Ok(()), Err)?;
        // A mount that we have met only during the task must never have had a mishap.
        let is_good = |stamp: &Vec<u8>| mounts.stamps.contains(stamp) || stamp.ends_with(b".0");
        mounts.open.values().try_for_each(|it| it.check(is_good))?;
        mounts.outside.iter().try_for_each(|(it, before)| it.check(|stamp| stamp == before))
    }
}

impl Mounts {
    fn at(given: &Path) -> io::Result<Mounts> {
        // Only for a directory does Linux wake an automounter.
        let top = open(given, OFlags::DIRECTORY)?;
        let (dir, own_id, table) = (std::fs::canonicalize(given)?, mount_of(&top)?, Table::read()?);
        let is_covered = mount_of(&open(&dir, OFlags::empty())?)? != own_id;
        let own = Opened { file: top.try_clone()?, path: dir.clone(), is_covered };
        let ((open, hidden, stamps, outside), inbox) = (Default::default(), Inbox::open()?);
        let mut mounts = Mounts { dir, top, open, hidden, stamps, inbox, outside, doubt: None };
        for mount in mounts.not_yet_open(&table) {
            match Opened::of(mount) {
                Ok(Some(it)) => _ = mounts.open.insert(mount.id(), it),
                Err(error) if !leads_nowhere(&error) => return Err(error),
                _ => _ = mounts.hidden.insert(mount.id()),
            }
        }
        let is_automounted = |it: &Mount| {
            it.kind() == b"autofs" && (it.id() == own_id || it.point().starts_with(&mounts.dir))
        };
        match stamp_of(&own.file, LOSS_STAMP) {
            Err(error) if error.kind() != ErrorKind::Unsupported => return Err(error),
            Err(_) if !mounts.open.is_empty() || table.all().any(is_automounted) => {}
            stamp => _ = (stamp?, mounts.open.insert(own_id, own)),
        }
        let stamps = mounts.open.values().map(|it| stamp_of(&it.file, LOSS_STAMP));
        mounts.stamps = stamps.collect::<io::Result<_>>()?;
        Ok(mounts)
    }

    fn not_yet_open<'a>(&self, table: &'a Table) -> Vec<&'a Mount> {
        let now = std::fs::read_link(link_to(&self.top));
        let dirs = Vec::from_iter([&self.dir].into_iter().chain(&now));
        let below =
            table.all_ours().filter(|it| dirs.iter().any(|dir| it.point().starts_with(dir)));
        below.filter(|it| !self.open.contains_key(&it.id())).collect()
    }

    fn look_again(&mut self) {
        if let Err(error) = self.look_below().and_then(|()| self.look_outside()) {
            self.doubt(self.dir.clone(), error.to_string());
        }
    }

    fn look_below(&mut self) -> io::Result<()> {
        let table = Table::read()?;
        self.hidden.retain(|it| table.get(*it).is_some());
        for mount in self.not_yet_open(&table) {
            match Opened::of(mount) {
                Ok(Some(it)) => _ = self.open.insert(mount.id(), it),
                // The task has no more rights than we have.
                Err(error) if error.kind() == ErrorKind::PermissionDenied => {}
                _ if self.hidden.contains(&mount.id()) => {}
                _ => self.doubt(mount.point().into(), "a mount has come and gone there".into()),
            }
        }
        Ok(())
    }

    fn look_outside(&mut self) -> io::Result<()> {
        while let Some((device, stamp)) = self.inbox.next()? {
            let mut known = self.open.values().chain(self.outside.iter().map(|it| &it.0));
            if known.any(|it| it.device() == Some(device)) {
                continue;
            }
            let table = Table::read()?;
            match table.with_device(device).find_map(|it| Opened::of(it).ok()?) {
                // The task need not have come by this path.
                Some(it) => self.outside.push((Opened { is_covered: true, ..it }, stamp)),
                None => {
                    let why =
                        format!("the task has written on mount {device}, to which no path leads");
                    self.doubt(self.dir.clone(), why)
                }
            }
        }
        Ok(())
    }

    fn doubt(&mut self, path: PathBuf, why: String) {
        self.doubt.get_or_insert(Doubt { path, why });
    }
}

impl Opened {
    /// `None` if its path leads to another.
    fn of(mount: &Mount) -> io::Result<Option<Opened>> {
        let file = open(mount.point(), OFlags::empty())?;
        let (path, is_it) = (mount.point().into(), mount_of(&file)? == mount.id());
        Ok(is_it.then_some(Opened { path, file, is_covered: false }))
    }

    fn device(&self) -> Option<Device> {
        let stat = known_of(&self.file).ok()?;
        Some(Device { major: stat.stx_dev_major, minor: stat.stx_dev_minor })
    }

    fn check(&self, is_good: impl Fn(&Vec<u8>) -> bool) -> Result<(), Doubt> {
        let why = match self.stamps() {
            Err(error) => error.to_string(),
            Ok([flushed, _]) if !is_good(&flushed) => {
                "its mount has expired or lost a write".into()
            }
            Ok([flushed, by_path]) if by_path != flushed => "its mount has been replaced".into(),
            Ok(_) => return Ok(()),
        };
        Err(Doubt { path: self.path.clone(), why })
    }

    /// That of this mount, and that of the one to which its path leads by now. The task may have renamed or
    /// removed the directory.
    fn stamps(&self) -> io::Result<[Vec<u8>; 2]> {
        let flushed = stamp_of(&self.file, FLUSHED_LOSS_STAMP)?;
        if self.is_covered {
            return Ok([flushed.clone(), flushed]);
        }
        let nearest = self.path.ancestors().find_map(|it| open(it, OFlags::empty()).ok());
        Ok([flushed, stamp_of(&nearest.ok_or(ErrorKind::NotFound)?, LOSS_STAMP)?])
    }
}

fn leads_nowhere(error: &io::Error) -> bool {
    use ErrorKind::{NotADirectory, NotFound, PermissionDenied};
    matches!(error.kind(), NotFound | NotADirectory | PermissionDenied)
}

/// It may be of any kind, and need not be readable.
fn open(path: &Path, flags: OFlags) -> io::Result<OwnedFd> {
    Ok(rustix::fs::open(path, flags | OFlags::PATH | OFlags::CLOEXEC, Mode::empty())?)
}

fn link_to(file: &OwnedFd) -> String {
    format!("/proc/self/fd/{}", file.as_raw_fd())
}

/// It sends no request.
fn known_of(file: &OwnedFd) -> io::Result<Statx> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    Ok(rustix::fs::statx(file, "", flags, StatxFlags::MNT_ID)?)
}

fn mount_of(file: &OwnedFd) -> io::Result<u64> {
    Ok(known_of(file)?.stx_mnt_id)
}

/// See [`baton_client::Client::loss_stamp`].
fn stamp_of(file: &OwnedFd, attribute: &str) -> io::Result<Vec<u8>> {
    let mut stamp = [0; 64];
    match rustix::fs::getxattr(link_to(file), attribute, &mut stamp) {
        Ok(len) => Ok(stamp[..len].to_vec()),
        Err(Errno::NODATA | Errno::OPNOTSUPP) => {
            Err(io::Error::new(ErrorKind::Unsupported, "its file system tells of no losses"))
        }
        Err(error) => Err(error.into()),
    }
}
