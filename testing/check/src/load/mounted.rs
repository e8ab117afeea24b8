//! Plain system calls, on any file system.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use rustix::fs::XattrFlags;

use super::{Access, Attributes, FileSystem, Handle, XATTR};

pub struct Mounted {
    root: PathBuf,
    /// Held from the start, because `syncfs` reports only the errors since its file was opened.
    root_handle: File,
}

impl Mounted {
    pub fn new(root: &Path) -> anyhow::Result<Mounted> {
        let opened = File::open(root).with_context(|| format!("cannot open {}", root.display()));
        Ok(Mounted { root: root.to_owned(), root_handle: opened? })
    }
}

fn attributes(metadata: fs::Metadata) -> Attributes {
    let mtime = metadata.mtime() * 1_000_000_000 + metadata.mtime_nsec();
    Attributes { size: metadata.len(), mtime, owner: (metadata.uid(), metadata.gid()) }
}

impl FileSystem for Mounted {
    fn open(&self, path: &str, access: Access) -> io::Result<Box<dyn Handle>> {
        let mut options = File::options();
        options.read(true).write(access != Access::Read);
        options.append(access == Access::Append).create_new(access == Access::Create);
        Ok(Box::new(options.open(self.root.join(path))?))
    }

    fn stat(&self, path: &str) -> io::Result<Attributes> {
        fs::metadata(self.root.join(path)).map(attributes)
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let entries = self.root.join(path).read_dir()?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn mkdir(&self, path: &str) -> io::Result<()> {
        fs::create_dir(self.root.join(path))
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.root.join(from), self.root.join(to))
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

    fn sync_all(&self) -> io::Result<()> {
        Ok(rustix::fs::syncfs(&self.root_handle)?)
    }
}

impl Handle for File {
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; len];
        let read = self.read_at(&mut bytes, offset)?;
        bytes.truncate(read);
        Ok(bytes)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.write_all_at(bytes, offset)
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        io::Write::write_all(&mut &*self, bytes)
    }

    fn truncate(&self) -> io::Result<()> {
        self.set_len(0)
    }

    fn set_mtime(&self, mtime: i64) -> io::Result<()> {
        self.set_modified(UNIX_EPOCH + Duration::from_nanos(mtime as u64))
    }

    fn stat(&self) -> io::Result<Attributes> {
        self.metadata().map(attributes)
    }

    fn sync(&self) -> io::Result<()> {
        self.sync_all()
    }

    fn try_lock(&self) -> io::Result<bool> {
        match File::try_lock(self) {
            Ok(()) => Ok(true),
            Err(fs::TryLockError::WouldBlock) => Ok(false),
            Err(fs::TryLockError::Error(error)) => Err(error),
        }
    }

    fn unlock(&self) -> io::Result<()> {
        File::unlock(self)
    }

    fn close(self: Box<Self>) -> io::Result<()> {
        Ok(nix::unistd::close(*self)?)
    }
}
