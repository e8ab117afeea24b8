//! Blocks on a local disk: one sparse file each, laid out like the object in the store.
//!
//! There is no index to keep true and nothing is synced. Every stripe is checked against its
//! block's hash on each read, so a stripe that was never fetched, a write torn by a crash, a rotten
//! sector and a forgery are all just misses. So is a read that the disk does not answer.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use baton_protocol::BlockId;
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::FxBuildHasher;
use tokio::sync::Semaphore;
use tokio::task::spawn_blocking;

/// A disk that is further behind than this does not get to slow reads down: it misses out.
const UNWRITTEN_BYTES_MAX: usize = 128 << 20;
/// A disk that hangs keeps no more of the runtime's threads, which a directory store needs too.
const THREADS: usize = 64;
const PATIENCE: Duration = Duration::from_secs(3);
const SECTOR: u64 = 512;
const FOLDERS: u64 = 256;

pub(super) struct Disk {
    dir: PathBuf,
    capacity: u64,
    usage: Mutex<Usage>,
    unwritten: Arc<Semaphore>,
    threads: Arc<Semaphore>,
    /// A read has been given up, so the disk is left alone until it has done all that it was asked.
    is_late: AtomicBool,
    /// Held locked, because two processes would each think that they had all the room.
    _claim: File,
}

struct Usage {
    /// What each block takes up, by key.
    blocks: LruCache<String, u64, FxBuildHasher>,
    bytes: u64,
}

/// A new pipe belongs to whoever a new file would.
fn own_user() -> io::Result<u32> {
    Ok(File::from(OwnedFd::from(io::pipe()?.0)).metadata()?.uid())
}

async fn on_a_thread<T: Send + 'static>(
    threads: Arc<Semaphore>,
    work: impl FnOnce() -> T + Send + 'static,
) -> Option<T> {
    let thread = threads.acquire_owned().await.ok()?;
    let work = move || {
        let _until_done = thread;
        work()
    };
    spawn_blocking(work).await.ok()
}

impl Disk {
    pub fn open(dir: &Path, capacity: u64) -> io::Result<Disk> {
        let dir = dir.join("blocks");
        // File data is stored as it is, so it is for our own user only.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&dir)?;
        let claim = File::open(&dir)?;
        let (found, user) = (claim.metadata()?, own_user()?);
        if found.uid() != user || found.mode() & 0o077 != 0 {
            let why = format!("{} must belong to this user, with mode 700", dir.display());
            return Err(io::Error::new(io::ErrorKind::PermissionDenied, why));
        }
        claim.try_lock().map_err(|_| {
            let why =
                format!("another client keeps its cache in {}; choose another", dir.display());
            io::Error::new(io::ErrorKind::ResourceBusy, why)
        })?;

        let mut found = Vec::new();
        for folder in 0..FOLDERS {
            let folder = dir.join(format!("{folder:02x}"));
            fs::create_dir_all(&folder)?;
            for entry in fs::read_dir(folder)? {
                let entry = entry?;
                let key = format!("data/{}", entry.file_name().to_string_lossy());
                if BlockId::from_key(&key).is_some() {
                    let metadata = entry.metadata()?;
                    found.push((metadata.modified()?, key, metadata.blocks() * SECTOR));
                }
            }
        }
        found.sort_unstable();

        let usage = Usage { blocks: LruCache::unbounded_with_hasher(FxBuildHasher), bytes: 0 };
        let unwritten = Arc::new(Semaphore::new(UNWRITTEN_BYTES_MAX));
        let threads = Arc::new(Semaphore::new(THREADS));
        let disk = Disk {
            dir,
            capacity,
            usage: Mutex::new(usage),
            unwritten,
            threads,
            is_late: false.into(),
            _claim: claim,
        };
        found.into_iter().for_each(|(_, key, bytes)| disk.account(key, bytes));
        Ok(disk)
    }

    /// Whatever is there. The caller checks it.
    pub async fn read(&self, key: &str, range: Range<u64>) -> Option<Bytes> {
        self.usage.lock().blocks.get(key).filter(|_| self.keeps_up())?;
        let path = self.path(key);
        let read = move || {
            let file = File::open(path)?;
            let mut bytes = vec![0; (range.end - range.start) as usize];
            file.read_exact_at(&mut bytes, range.start)?;
            // Carries the order of use over to the next mount.
            let _ = file.set_modified(SystemTime::now());
            io::Result::Ok(bytes.into())
        };
        let read = tokio::time::timeout(PATIENCE, on_a_thread(self.threads.clone(), read)).await;
        read.inspect_err(|_| self.is_late.store(true, Relaxed)).ok()??.ok()
    }

    fn keeps_up(&self) -> bool {
        if self.threads.available_permits() == THREADS {
            self.is_late.store(false, Relaxed);
        }
        !self.is_late.load(Relaxed)
    }

    /// In the background, if at all.
    pub fn write(self: &Arc<Self>, key: &str, offset: u64, bytes: Bytes) {
        let permit = self.unwritten.clone().try_acquire_many_owned(bytes.len() as u32);
        let Some(permit) = permit.ok().filter(|_| self.keeps_up()) else { return };
        let (disk, key) = (self.clone(), key.to_owned());
        tokio::spawn(on_a_thread(self.threads.clone(), move || {
            let _permit = permit;
            let file =
                File::options().write(true).create(true).truncate(false).open(disk.path(&key));
            if let Ok(file) = file {
                let _ = file.write_all_at(&bytes, offset);
                disk.account(key, file.metadata().map_or(0, |it| it.blocks() * SECTOR));
            }
        }));
    }

    /// Notes what a block now takes up, and makes room for that.
    fn account(&self, key: String, bytes: u64) {
        let mut usage = self.usage.lock();
        // Even an empty file takes an inode.
        let bytes = bytes.max(SECTOR);
        usage.bytes = usage.bytes + bytes - usage.blocks.put(key, bytes).unwrap_or(0);
        let mut evicted = Vec::new();
        while usage.bytes > self.capacity
            && let Some((key, bytes)) = usage.blocks.pop_lru()
        {
            usage.bytes -= bytes;
            evicted.push(key);
        }
        drop(usage);
        evicted.iter().for_each(|key| drop(fs::remove_file(self.path(key))));
    }

    fn path(&self, key: &str) -> PathBuf {
        let (file, block) = BlockId::from_key(key).expect("only blocks are cached");
        let folder = (file.serial() / 1024 + block.number) % FOLDERS;
        self.dir.join(format!("{folder:02x}/{}", key.trim_start_matches("data/")))
    }
}
