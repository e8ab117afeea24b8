//! The store's operations as blocking calls on files.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{SystemTime, UNIX_EPOCH};

use baton_protocol::Sites;
use rustix::fs::{CWD, RenameFlags, renameat_with};
use xxhash_rust::xxh3::{xxh3_64, xxh3_128};

use super::claim::{self, Claim, Staged};
use super::keeper::Keeper;
use super::settle;
use crate::backend::{failure, if_present, unavailable};
use crate::{Condition, StoreError, StoreOp, StoreReply, StoreResult, Usage, Version, key};

/// Ends the name of every object's file.
pub const SUFFIX: char = '+';
/// Begins the name of each of the folders that blocks are spread over.
pub const SPREAD: &str = "data/_";
/// Holds most claims. No key can name it.
pub const STAGING: &str = "_staging";
/// Stands for the bytes of an object that the disk cannot read. It passes no checksum.
const UNREADABLE: &[u8] = b"the disk cannot read this object";

pub struct Files {
    pub root: PathBuf,
    staging: PathBuf,
    disk: u64,
    birth: Birth,
    keeper: Option<Keeper>,
}

/// Of the staging folder, which lasts as long as the store. A copy of it has another.
#[derive(Clone, Copy, PartialEq)]
struct Birth {
    /// `None` on an overlay, where a folder's number can change at any time.
    inode: Option<u64>,
    at: Option<SystemTime>,
}

impl Files {
    pub fn prepare(root: &Path) -> io::Result<()> {
        fs::create_dir_all(root.join(STAGING))?;
        root.ancestors()
            .filter_map(|folder| File::open(folder).ok())
            .take_while(|folder| !is_read_only(folder))
            .try_for_each(|folder| folder.sync_all())
    }

    pub fn open(root: &Path) -> io::Result<Self> {
        let staging = root.join(STAGING);
        for entry in fs::read_dir(&staging)?.flatten() {
            claim::discard_if_abandoned(&entry);
        }
        let is_overlay = rustix::fs::statfs(&staging)?.f_type == libc::OVERLAYFS_SUPER_MAGIC;
        if is_overlay {
            // A folder of a lower layer is born again at its first change, so that must come first.
            let _ = File::open(&staging)?.set_modified(SystemTime::now());
        }
        let (folder, disk) = (fs::metadata(&staging)?, rustix::fs::statvfs(&staging)?.f_fsid);
        // XFS and others give only the number of their device, which a restart may change.
        let disk = if disk == folder.dev() { 0 } else { disk };
        let birth = Birth { inode: (!is_overlay).then(|| folder.ino()), at: folder.created().ok() };
        Ok(Self { root: root.to_owned(), staging, disk, birth, keeper: Keeper::of(&folder) })
    }

    pub fn site(&self) -> String {
        let Birth { inode, at } = self.birth;
        let at = at.and_then(|at| at.duration_since(UNIX_EPOCH).ok()).unwrap_or_default();
        format!(
            "directory {}.{:x}{}{:x}",
            inode.unwrap_or(0),
            at.as_nanos(),
            Sites::DISK,
            self.disk
        )
    }

    pub fn execute(&self, op: StoreOp) -> StoreResult {
        self.check_present().map_err(failure)?;
        let path = self.path_of(op.key());
        match op {
            StoreOp::Get { .. } => self.get(&path, 0, u64::MAX).map(|body| found(body, version)),
            StoreOp::GetRange { offset, len, .. } => {
                self.get(&path, offset, len).map(|body| found(body, |_| Version(String::new())))
            }
            StoreOp::Put { key, body, when } => return self.put(&key, &path, &body, &when),
            StoreOp::Delete { key } => self.delete(&key, &path).map(|()| StoreReply::Deleted),
        }
        .map_err(failure)
    }

    /// Every object takes an inode, so the disk is as full as its bytes or its inodes are.
    pub fn usage(&self) -> io::Result<Usage> {
        let (mut bytes, inodes) = self.room()?;
        if let Some(inodes) = inodes {
            let part =
                u128::from(bytes.total) * u128::from(inodes.available) / u128::from(inodes.total);
            bytes.available = bytes.available.min(part.try_into().unwrap_or(u64::MAX));
        }
        Ok(bytes)
    }

    pub fn metadata_usage(&self) -> io::Result<Usage> {
        let (bytes, inodes) = self.room()?;
        Ok(bytes.or_if_few(inodes))
    }

    /// The disk's bytes, and its inodes if it has a limit on those, each short of its own reserve.
    fn room(&self) -> io::Result<(Usage, Option<Usage>)> {
        let disk = rustix::fs::statvfs(&self.staging)?;
        let exact = |usage| Usage { is_exact: true, ..usage };
        let (total, available) = (disk.f_blocks * disk.f_frsize, disk.f_bavail * disk.f_frsize);
        // Some file systems that have no such limit always tell of none free.
        let is_limited = disk.f_files > 0 && disk.f_favail > 0;
        let inodes = is_limited.then(|| Usage::of_objects(disk.f_files, disk.f_favail));
        Ok((exact(Usage::short_of_reserve(total, available)), inodes.map(exact)))
    }

    /// A store whose disk has been unmounted must not pass for an empty one, nor must another that
    /// has been put in its place pass for it.
    pub fn check_present(&self) -> io::Result<()> {
        let Birth { inode, at } = self.birth;
        let what = match if_present(fs::metadata(&self.staging))? {
            Some(it) if inode.is_none_or(|inode| inode == it.ino()) && at == it.created().ok() => {
                return Ok(());
            }
            Some(_) => "is no longer the store that was opened: put that back, or start again",
            None => "has disappeared",
        };
        Err(io::Error::other(format!("{} {what}", self.root.display())))
    }

    /// Writers to one folder take turns at syncing it, and ext4 limits its size.
    fn path_of(&self, key: &str) -> PathBuf {
        self.root.join(match key.strip_prefix(key::BLOCKS) {
            Some(rest) => format!("{SPREAD}{:02x}/{rest}{SUFFIX}", xxh3_64(key.as_bytes()) as u8),
            None => format!("{key}{SUFFIX}"),
        })
    }

    /// An object that the disk has lost is as damaged as one with wrong bytes, and is given as one.
    fn get(&self, path: &Path, offset: u64, len: u64) -> io::Result<Option<Vec<u8>>> {
        let code = |read: &io::Result<_>| read.as_ref().err().and_then(io::Error::raw_os_error);
        let mut read = self.read(path, offset, len);
        // A disk that is away says the same, but takes no write either.
        let is_only_this = code(&read) == Some(libc::EIO) && self.takes_a_write();
        if is_only_this {
            read = self.read(path, offset, len);
        }
        match code(&read) {
            Some(libc::EUCLEAN | libc::EBADMSG) => Ok(Some(UNREADABLE.into())),
            Some(libc::EIO) if is_only_this && self.takes_a_write() => Ok(Some(UNREADABLE.into())),
            _ => read,
        }
    }

    fn takes_a_write(&self) -> bool {
        let draft = Staged::draft(&self.staging);
        let write = |mut file: File| file.write_all(b"?").and_then(|()| file.sync_all());
        settle::new_file(draft.path(), self.keeper).and_then(write).is_ok()
    }

    fn read(&self, path: &Path, offset: u64, len: u64) -> io::Result<Option<Vec<u8>>> {
        let Some(mut file) = if_present(File::open(path))? else {
            return self.check_present().map(|()| None);
        };
        settle::settle(&self.root, path, &file)?;
        let size = file.metadata()?.len();
        let len = len.min(size.saturating_sub(offset));
        let mut body = Vec::with_capacity(len as usize);
        file.seek(SeekFrom::Start(offset.min(size)))?;
        file.take(len).read_to_end(&mut body)?;
        Ok(Some(body))
    }

    fn put(&self, key: &str, path: &Path, body: &[u8], when: &Condition) -> StoreResult {
        let published = self.publish(key, path, body, when);
        if !matches!(published, Ok(Some(_))) {
            self.prune(path);
        }
        let file = published.map_err(|error| match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => StoreError::Full,
            // Linux lets nothing replace a file whose inode is damaged, however long we wait.
            _ if matches!(error.raw_os_error(), Some(libc::EUCLEAN | libc::EBADMSG)) => {
                StoreError::Refused(error.to_string())
            }
            _ => failure(error),
        })?;
        // From here on the object is visible, so that any failure leaves the outcome unknown.
        settle::settle(&self.root, path, &file.ok_or(StoreError::Lost)?).map_err(unavailable)?;
        Ok(StoreReply::Written(match when {
            Condition::Always => Version(String::new()),
            _ => version(body),
        }))
    }

    /// Gives the object its name, or returns `None` if the condition does not hold.
    fn publish(
        &self,
        key: &str,
        path: &Path,
        body: &[u8],
        when: &Condition,
    ) -> io::Result<Option<File>> {
        // A block may take half of the room that is left. So large writes stop before small ones,
        // and one that succeeds has not left the store full.
        if !key::may_use_reserve(key) && self.usage()?.available < 2 * body.len() as u64 {
            return Err(io::ErrorKind::StorageFull.into());
        }
        let (draft, mut file) = self.draft_beside(path)?;
        file.write_all(body)?;
        file.sync_all()?;
        let won = match when {
            Condition::Always => rename(draft, path, RenameFlags::empty())?,
            Condition::Absent | Condition::Next | Condition::Fence => {
                rename(draft, path, RenameFlags::NOREPLACE)?
            }
            Condition::Matches(expected) => self.swap(key, &draft, path, expected)?,
        };
        Ok(won.then_some(file))
    }

    /// Drafts in one shared directory would make every writer sync that directory too, in turn.
    fn draft_beside(&self, path: &Path) -> io::Result<(Staged, File)> {
        let folder = path.parent().unwrap_or(&self.root);
        for _ in claim::attempts() {
            let draft = Staged::draft(folder);
            if let Some(file) = if_present(settle::new_file(draft.path(), self.keeper))? {
                return Ok((draft, file));
            }
            self.check_present()?;
            settle::new_folders(&self.root, folder, self.keeper)?;
        }
        Err(contended(path))
    }

    /// Every change waits for the swap of a log's end, and Linux makes only one rename between two
    /// folders at a time. The ends are few, so their claims can be looked for among them.
    fn claims_on<'a>(&'a self, key: &str, path: &'a Path) -> &'a Path {
        path.parent().filter(|_| key::is_end(key)).unwrap_or(&self.staging)
    }

    fn swap(&self, key: &str, draft: &Staged, path: &Path, expected: &Version) -> io::Result<bool> {
        for _ in claim::attempts() {
            let claim = Claim::to_replace(self.claims_on(key, path), key, draft)?;
            if self.get(path, 0, u64::MAX)?.is_none_or(|body| version(&body) != *expected) {
                return Ok(false);
            }
            if claim.replace(path)? {
                return Ok(true);
            }
        }
        Err(contended(path))
    }

    fn delete(&self, key: &str, path: &Path) -> io::Result<()> {
        if key::is_never_swapped(key) {
            // These must go even when there is no room for a claim.
            if_present(fs::remove_file(path))?;
        } else {
            self.delete_with_claim(key, path)?;
        }
        self.check_present()?;
        // A log keeps its fences, and its appends would wait for the try.
        if !key::is_log(key) {
            self.prune(path);
        }
        settle::sync_folder_of(&self.root, path)
    }

    /// Removes the folders above `path` that are empty.
    fn prune(&self, path: &Path) {
        let mut folders = path.ancestors().skip(1).take_while(|&folder| folder != self.root);
        let _ = folders.try_for_each(fs::remove_dir);
    }

    fn delete_with_claim(&self, key: &str, path: &Path) -> io::Result<()> {
        for _ in claim::attempts() {
            let claims = self.claims_on(key, path);
            if !path.try_exists()? || Claim::to_delete(claims, key)?.delete(path)? {
                return Ok(());
            }
        }
        Err(contended(path))
    }
}

fn rename(draft: Staged, path: &Path, flags: RenameFlags) -> io::Result<bool> {
    match renameat_with(CWD, draft.path(), CWD, path, flags) {
        Ok(()) => {
            draft.has_gone();
            Ok(true)
        }
        Err(rustix::io::Errno::EXIST) => Ok(false),
        Err(error) => Err(error.into()),
    }
}

/// As in S3, a version is a hash of the body: whatever is swapped carries a rising counter.
fn version(body: &[u8]) -> Version {
    Version(format!("{:032x}", xxh3_128(body)))
}

fn found(body: Option<Vec<u8>>, version: impl Fn(&[u8]) -> Version) -> StoreReply {
    body.map_or(StoreReply::Missing, |body| StoreReply::Found {
        version: version(&body),
        body: body.into(),
    })
}

fn is_read_only(folder: &File) -> bool {
    rustix::fs::fstatvfs(folder)
        .is_ok_and(|disk| disk.f_flag.contains(rustix::fs::StatVfsMountFlags::RDONLY))
}

fn contended(path: &Path) -> io::Error {
    io::Error::other(format!("too many writers at {}", path.display()))
}
