//! A keeper's directory, and the one file in it.

use std::fs::{self, DirBuilder, File, TryLockError};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_keeper::Keeper;
use baton_keeper::keeper::Write;
use baton_keeper::keeper::ring::RING_BYTES_MAX;
use baton_keeper::message::{DiskId, Life};
use baton_net::clock;
use rustix::fs::{Advice, fadvise, fstatfs};

const RING: &str = "ring";
const DRAFT: &str = "ring.new";
/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
const MIB: u64 = 1 << 20;
/// A quarter of a ring is room for records. One that finds no room is committed through the store.
const RING_BYTES_MIN: u64 = 16 * MIB;
/// A keeper that has just been killed keeps its lock until the kernel has finished with it.
const LOCK_PATIENCE: Duration = Duration::from_secs(2);

pub struct Disk {
    ring: File,
    path: PathBuf,
    _lock: File,
}

impl Disk {
    /// Returns the keeper that the ring describes. `new_bytes` is the size of the ring if there is none yet.
    pub fn open(dir: &Path, new_bytes: u64, is_trial: bool) -> anyhow::Result<(Disk, Keeper)> {
        ensure!(
            (RING_BYTES_MIN..=RING_BYTES_MAX as u64).contains(&new_bytes),
            "choose a --size from 16 MiB to 1 GiB"
        );
        let (lock, path) = (lock(dir)?, dir.join(RING));
        ensure!(
            is_trial || !IN_MEMORY.contains(&(fstatfs(&lock)?.f_type as u32)),
            "{} is in memory, so a power cut would lose answered changes; give --dir a directory on a disk",
            dir.display()
        );
        let shown = path.display();
        let length = match fs::metadata(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => 0,
            found => found.with_context(|| format!("cannot read {shown}"))?.len(),
        };
        if length == 0 {
            create(dir, new_bytes / MIB)
                .inspect_err(|_| drop(fs::remove_file(dir.join(DRAFT))))
                .with_context(|| format!("cannot make {shown}"))?;
        }
        let read = || {
            let ring = File::options().read(true).write(true).open(&path)?;
            // An earlier life may have left its last write, or the ring's name, in the kernel's cache.
            ring.sync_data()?;
            dir.canonicalize()?
                .ancestors()
                .take(2)
                .try_for_each(|it| File::open(it)?.sync_all())?;
            let mut image = vec![0; ring.metadata()?.len().min(RING_BYTES_MAX as u64 + 1) as usize];
            // Linux keeps a write that has failed in its cache, as if the disk had it, and tells of the failure only once.
            fadvise(&ring, 0, None, Advice::DontNeed)?;
            ring.read_exact_at(&mut image, 0)?;
            // Reading ahead has cached it in large folios, each of which a sync would write whole.
            fadvise(&ring, 0, None, Advice::DontNeed)?;
            io::Result::Ok((ring, image))
        };
        let (ring, image) = read().with_context(|| format!("cannot read {shown}"))?;
        let keeper = Keeper::start(&image, Life(fastrand::u64(..)), DiskId(fastrand::u64(..)))
            .with_context(|| {
                format!("cannot use {shown}. Move it away to begin with an empty disk")
            })?;
        Ok((Disk { ring, path, _lock: lock }, keeper))
    }

    /// Returns once the bytes are durable. After an error, nobody knows what the ring holds.
    pub fn write(&self, Write { offset, bytes }: &Write) -> anyhow::Result<()> {
        let written = self.ring.write_all_at(bytes, *offset).and_then(|()| self.ring.sync_data());
        written.with_context(|| format!("cannot write {}", self.path.display()))
    }
}

fn lock(dir: &Path) -> anyhow::Result<File> {
    let shown = dir.display();
    let made = DirBuilder::new().recursive(true).mode(0o700).create(dir);
    let folder =
        made.and_then(|()| File::open(dir)).with_context(|| format!("cannot use {shown}"))?;
    let deadline = clock::tick() + LOCK_PATIENCE;
    loop {
        match folder.try_lock() {
            Ok(()) => return Ok(folder),
            Err(TryLockError::WouldBlock) if clock::tick() < deadline => {
                std::thread::sleep(LOCK_PATIENCE / 100)
            }
            Err(TryLockError::WouldBlock) => {
                bail!("another keeper is using {shown}; give each its own --dir")
            }
            Err(TryLockError::Error(error)) => bail!("cannot lock {shown}: {error}"),
        }
    }
}

/// The zeros are really written, so that no later write needs room, and no later sync the file system's journal.
fn create(dir: &Path, mebibytes: u64) -> io::Result<()> {
    let draft = dir.join(DRAFT);
    let file = File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    let zeros = [0; 4096];
    for offset in (0..mebibytes * MIB).step_by(zeros.len()) {
        file.write_all_at(&zeros, offset)?;
    }
    file.sync_all()?;
    fs::rename(draft, dir.join(RING))
}
