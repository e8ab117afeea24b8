//! Plain system calls, on any file system.

use std::cell::{Cell, OnceCell, RefCell};
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::mem::MaybeUninit;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

use anyhow::Context;
use memmap2::{Mmap, MmapMut};
use nix::fcntl::FcntlArg::{F_OFD_SETLK, F_OFD_SETLKW};
use nix::fcntl::fcntl;
use rustix::fs::{CWD, FallocateFlags, RawDir, RenameFlags, SeekFrom, XattrFlags};

use super::mapper::{Mapper, copy};
use super::tree::SCRATCH_PATH;
use super::{
    Access, Attributes, FileSystem, Handle, LockKind, Options, Rename, XATTR, means, stores,
};
use crate::history::{FalseStart, Means, now};

pub struct Mounted {
    root: PathBuf,
    client: u32,
    /// Held from the start, because `syncfs` reports only the errors since its file was opened.
    root_handle: File,
}

/// Longer than any fault of the check makes the store say no. A refusal that lasts ends the round.
const REFUSAL_PATIENCE: Duration = Duration::from_secs(20);

impl Mounted {
    pub fn new(
        root: &Path,
        options: &Options,
        false_starts: &mut Vec<FalseStart>,
    ) -> anyhow::Result<Mounted> {
        // A store that says no fails the call while the root's shard has no server, as is lawful.
        let client = options.client;
        let deadline = Instant::now() + REFUSAL_PATIENCE;
        let opened = loop {
            let begin = now();
            let opened = File::open(root);
            match opened.as_ref().err().and_then(io::Error::raw_os_error) {
                Some(errno @ (libc::ENOSPC | libc::EIO)) if Instant::now() < deadline => {
                    false_starts.push(FalseStart { client, errno, begin, end: now() });
                    std::thread::sleep(Duration::from_millis(200));
                }
                _ => break opened.with_context(|| format!("cannot open {}", root.display())),
            }
        };
        Ok(Mounted { root: root.to_owned(), client, root_handle: opened? })
    }
}

fn attributes(metadata: fs::Metadata) -> Attributes {
    let mtime = metadata.mtime() * 1_000_000_000 + metadata.mtime_nsec();
    let owner = (metadata.uid(), metadata.gid());
    Attributes { inode: metadata.ino(), size: metadata.len(), mtime, owner }
}

impl FileSystem for Mounted {
    fn open_with(
        &self,
        path: &str,
        access: Access,
        synchronous: bool,
    ) -> io::Result<Box<dyn Handle>> {
        let mut options = File::options();
        options.read(access != Access::CreateForCopy);
        options.write(!matches!(access, Access::Read | Access::DirectRead));
        options.append(access == Access::Append);
        options.create_new(matches!(access, Access::Create | Access::CreateForCopy));
        let sync = if fastrand::bool() { libc::O_SYNC } else { libc::O_DSYNC };
        let direct = matches!(access, Access::Direct | Access::DirectRead);
        let flag = |wanted, flag| if wanted { flag } else { 0 };
        options.custom_flags(flag(synchronous, sync) | flag(direct, libc::O_DIRECT));
        let file = options.open(self.root.join(path))?;
        let thread = rustix::thread::gettid().as_raw_nonzero();
        let scratch =
            means::Scratch(self.root.join(format!("{SCRATCH_PATH}/{}-{thread}", self.client)));
        let (mapping, dirty, means) = Default::default();
        Ok(Box::new(Opened {
            file,
            appends: access == Access::Append,
            mapping,
            dirty,
            means,
            scratch,
        }))
    }

    fn stat(&self, path: &str) -> io::Result<Attributes> {
        fs::metadata(self.root.join(path)).map(attributes)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = self.root.join(path).read_dir()?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn list_in_parts(&self, path: &str, reopens: &dyn Fn()) -> io::Result<Vec<String>> {
        let (mut names, mut position) = (Vec::new(), 0);
        let mut buffer = vec![MaybeUninit::uninit(); 32 << 10];
        'part: loop {
            let dir = File::open(self.root.join(path))?;
            rustix::fs::seek(&dir, SeekFrom::Start(position))?;
            let mut entries = RawDir::new(&dir, &mut buffer);
            while let Some(entry) = entries.next().transpose()? {
                names.push(entry.file_name().to_string_lossy().into_owned());
                position = entry.next_entry_cookie();
                if fastrand::u32(..300) == 0 {
                    reopens();
                    continue 'part;
                }
            }
            return Ok(names);
        }
    }

    fn mkdir(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.root.join(path))
    }

    fn rmdir(&self, path: &str) -> io::Result<()> {
        fs::remove_dir(self.root.join(path))
    }

    fn rename(&self, from: &str, to: &str, how: Rename) -> io::Result<()> {
        let flags = match how {
            Rename::Replace => RenameFlags::empty(),
            Rename::NoReplace => RenameFlags::NOREPLACE,
            Rename::Exchange => RenameFlags::EXCHANGE,
        };
        Ok(rustix::fs::renameat_with(CWD, self.root.join(from), CWD, self.root.join(to), flags)?)
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        fs::hard_link(self.root.join(from), self.root.join(to))
    }

    fn unlink(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.root.join(path))
    }

    fn symlink(&self, target: &str, path: &str) -> io::Result<()> {
        std::os::unix::fs::symlink(target, self.root.join(path))
    }

    fn read_link(&self, path: &str) -> io::Result<String> {
        Ok(fs::read_link(self.root.join(path))?.to_string_lossy().into_owned())
    }

    fn chown(&self, path: &str, (user, group): (u32, u32)) -> io::Result<()> {
        std::os::unix::fs::chown(self.root.join(path), Some(user), Some(group))
    }

    fn truncate(&self, path: &str) -> io::Result<()> {
        Ok(nix::unistd::truncate(&self.root.join(path), 0)?)
    }

    fn mountpoint(&self) -> Option<&Path> {
        Some(&self.root)
    }

    fn set_xattr(&self, path: &str, value: &[u8]) -> io::Result<()> {
        Ok(rustix::fs::setxattr(self.root.join(path), XATTR, value, XattrFlags::empty())?)
    }

    fn xattr(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let mut value = [0; 256];
        match rustix::fs::getxattr(self.root.join(path), XATTR, &mut value) {
            Err(rustix::io::Errno::NODATA) => Ok(None),
            len => Ok(Some(value[..len?].to_vec())),
        }
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        File::open(self.root.join(path))?.sync_all()
    }

    fn sync_all(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.root_handle)?)
    }
}

struct Opened {
    file: File,
    appends: bool,
    mapping: OnceCell<Mmap>,
    dirty: RefCell<Option<Mapper>>,
    means: Cell<Means>,
    scratch: means::Scratch,
}

fn range(kind: i32) -> libc::flock {
    libc::flock { l_type: kind as i16, l_whence: 0, l_start: 10, l_len: 10, l_pid: 0 }
}

impl Handle for Opened {
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        means::read(&self.file, self.means.get(), &self.scratch, offset, len)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        means::write(&self.file, self.means.get(), &self.scratch, offset, bytes)
    }

    #[allow(unsafe_code)]
    fn peek(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mapping = match self.mapping.get() {
            Some(mapping) => mapping,
            None => {
                // SAFETY: only the kernel ever touches the mapped bytes, in `copy`.
                let mapping = unsafe { Mmap::map(&self.file) }?;
                self.mapping.get_or_init(|| mapping)
            }
        };
        let mut bytes = vec![0; len];
        copy(&mapping[offset as usize..][..len], &mut bytes).map(|()| bytes)
    }

    fn send(&self, mut offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let (mut out, into) = io::pipe()?;
        let mut bytes = vec![0; rustix::fs::sendfile(&into, &self.file, Some(&mut offset), len)?];
        out.read_exact(&mut bytes).map(|()| bytes)
    }

    #[allow(unsafe_code)]
    fn store(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let _may_store = stores::MAPPINGS.begin();
        // SAFETY: as in `peek`.
        let mut mapping = unsafe { MmapMut::map_mut(&self.file) }?;
        copy(bytes, &mut mapping[offset as usize..][..bytes.len()])?;
        mapping.flush()
    }

    fn dirty(&self, bytes: &[u8]) -> io::Result<()> {
        match &mut *self.dirty.borrow_mut() {
            Some(mapper) => mapper.store(bytes),
            slot => slot.insert(Mapper::start(&self.file)?).store(bytes),
        }
    }

    fn choose(&self, means: Means) {
        self.means.set(means);
    }

    fn misfire(&self, means: Means) -> io::Result<()> {
        means::misfire(&self.file, means, self.appends)
    }

    fn seek_data(&self, offset: u64) -> io::Result<u64> {
        Ok(rustix::fs::seek(&self.file, SeekFrom::Data(offset))?)
    }

    fn chmod(&self, mode: u16) -> io::Result<()> {
        self.file.set_permissions(fs::Permissions::from_mode(mode.into()))
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        match self.means.get() {
            Means::Plain => (&self.file).write_all(bytes),
            means => means::write(&self.file, means, &self.scratch, 0, bytes),
        }
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        Ok(rustix::fs::ftruncate(&self.file, size)?)
    }

    fn punch(&self, offset: u64, len: u64) -> io::Result<()> {
        let hole = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        Ok(rustix::fs::fallocate(&self.file, hole, offset, len)?)
    }

    fn set_mtime(&self, mtime: i64) -> io::Result<()> {
        self.file.set_modified(UNIX_EPOCH + Duration::from_nanos(mtime as u64))
    }

    fn chown(&self, (user, group): (u32, u32)) -> io::Result<()> {
        std::os::unix::fs::fchown(&self.file, Some(user), Some(group))
    }

    fn stat(&self) -> io::Result<Attributes> {
        self.file.metadata().map(attributes)
    }

    fn sync(&self) -> io::Result<()> {
        if fastrand::bool() { self.file.sync_all() } else { self.file.sync_data() }
    }

    fn lock(&self, kind: LockKind, wait: bool) -> io::Result<()> {
        let exclusive = range(libc::F_WRLCK);
        match (kind, wait) {
            (LockKind::Whole, true) => self.file.lock(),
            (LockKind::Whole, false) => Ok(self.file.try_lock()?),
            (LockKind::Range, true) => Ok(fcntl(&self.file, F_OFD_SETLKW(&exclusive)).map(drop)?),
            (LockKind::Range, false) => Ok(fcntl(&self.file, F_OFD_SETLK(&exclusive)).map(drop)?),
        }
    }

    fn share(&self, kind: LockKind) -> io::Result<()> {
        match kind {
            LockKind::Whole => Ok(self.file.try_lock_shared()?),
            LockKind::Range => Ok(fcntl(&self.file, F_OFD_SETLK(&range(libc::F_RDLCK))).map(drop)?),
        }
    }

    fn unlock(&self, kind: LockKind) -> io::Result<()> {
        match kind {
            LockKind::Whole => self.file.unlock(),
            LockKind::Range => Ok(fcntl(&self.file, F_OFD_SETLK(&range(libc::F_UNLCK))).map(drop)?),
        }
    }

    fn close(self: Box<Self>) -> io::Result<()> {
        Ok(nix::unistd::close(self.file)?)
    }
}
