//! The same calls through `baton-client`, from plain threads.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_client::{Client, File, Host, Options, Paths, RealHost, RenameMode};
use baton_protocol::{AttrChange, Inode, Lock, LockMode, Timestamp, XattrMode};
use bytes::Bytes;
use tokio::runtime::{self, Runtime};

use super::cheat::{self, Replaying};
use super::{Access, Attributes, FileSystem, Handle, LockKind, Rename, XATTR};
use crate::history::Reply;

pub struct Library {
    runtime: Runtime,
    host: Arc<dyn Host>,
    client: Client,
    paths: Paths,
    /// The volume, or nothing.
    top: PathBuf,
}

struct Open {
    runtime: runtime::Handle,
    file: File,
    synchronous: bool,
    lock_owner: u64,
}

impl Library {
    pub fn connect(options: &super::Options, name: String) -> anyhow::Result<Library> {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        // A fault may have taken every server just now.
        let deadline = Instant::now() + Duration::from_secs(120);
        let host: Arc<dyn Host> = loop {
            match runtime.block_on(RealHost::connect(&options.servers)) {
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(200))
                }
                connected => break connected?,
            }
        };
        let world =
            if options.cheat { Arc::new(Replaying::new(host.clone())) } else { host.clone() };
        let top = options.volume.clone().unwrap_or_default().into();
        let options = Options { name, ..Options::default() };
        let client = runtime.block_on(async { Client::new(world, options) });
        Ok(Library { runtime, host, top, paths: client.paths(), client })
    }

    fn wait<T>(&self, call: impl Future<Output = baton_client::Result<T>>) -> io::Result<T> {
        wait(self.runtime.handle(), call)
    }

    fn change(&self, path: &str, change: AttrChange) -> io::Result<()> {
        self.wait(self.paths.setattr(self.top.join(path), change)).map(drop)
    }
}

fn wait<T>(
    runtime: &runtime::Handle,
    call: impl Future<Output = baton_client::Result<T>>,
) -> io::Result<T> {
    runtime.block_on(call).map_err(|error| io::Error::from_raw_os_error(error.errno()))
}

fn attributes(inode: &Inode) -> Attributes {
    let owner = (inode.uid, inode.gid);
    Attributes { inode: inode.ino.0, size: inode.size, mtime: inode.mtime.0, owner }
}

impl FileSystem for Library {
    fn open_with(
        &self,
        path: &str,
        access: Access,
        synchronous: bool,
    ) -> io::Result<Box<dyn Handle>> {
        let file = match access {
            Access::Create | Access::CreateForCopy => {
                self.wait(self.paths.create_new(self.top.join(path)))
            }
            Access::Read | Access::DirectRead => {
                self.wait(self.paths.open(self.top.join(path), baton_client::Access::Read))
            }
            Access::Write | Access::Direct | Access::Append => {
                self.wait(self.paths.open(self.top.join(path), baton_client::Access::Write))
            }
        }?;
        Ok(Box::new(Open {
            runtime: self.runtime.handle().clone(),
            file,
            synchronous,
            lock_owner: fastrand::u64(..),
        }))
    }

    fn stat(&self, path: &str) -> io::Result<Attributes> {
        self.wait(self.paths.stat(self.top.join(path))).map(|inode| attributes(&inode))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let names = self.wait(self.paths.list(self.top.join(path)))?;
        Ok(names
            .iter()
            .map(|(name, _)| String::from_utf8_lossy(name.as_bytes()).into_owned())
            .collect())
    }

    fn mkdir(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.mkdir(self.top.join(path))).map(drop)
    }

    fn rmdir(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.rmdir(self.top.join(path)))
    }

    fn rename(&self, from: &str, to: &str, how: Rename) -> io::Result<()> {
        let mode = match how {
            Rename::Replace => RenameMode::Replace,
            Rename::NoReplace => RenameMode::NoReplace,
            Rename::Exchange => RenameMode::Exchange,
        };
        self.wait(self.paths.rename_with(self.top.join(from), self.top.join(to), mode))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.wait(self.paths.hard_link(self.top.join(from), self.top.join(to)))
    }

    fn unlink(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.unlink(self.top.join(path)))
    }

    fn symlink(&self, target: &str, path: &str) -> io::Result<()> {
        self.wait(self.paths.symlink(target, self.top.join(path)))
    }

    fn read_link(&self, path: &str) -> io::Result<String> {
        Ok(self.wait(self.paths.read_link(self.top.join(path)))?.to_string_lossy().into_owned())
    }

    fn chown(&self, path: &str, (user, group): (u32, u32)) -> io::Result<()> {
        self.change(path, AttrChange { uid: Some(user), gid: Some(group), ..AttrChange::default() })
    }

    fn truncate(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.truncate(self.top.join(path), 0))
    }

    fn set_xattr(&self, path: &str, value: &[u8]) -> io::Result<()> {
        let xattr = Some((XATTR.into(), Some(Bytes::copy_from_slice(value)), XattrMode::Any));
        self.change(path, AttrChange { xattr, ..AttrChange::default() })
    }

    fn xattr(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let inode = self.wait(self.paths.stat(self.top.join(path)))?;
        Ok(inode.xattrs.iter().find(|(name, _)| name == XATTR).map(|(_, value)| value.to_vec()))
    }

    fn sync_dir(&self, path: &str) -> io::Result<()> {
        self.wait(self.client.sync_file(self.wait(self.paths.resolve(self.top.join(path)))?.id))
    }

    fn sync_all(&self) -> io::Result<()> {
        self.wait(self.client.sync_all())
    }

    fn overrun(&self, path: &str) -> Reply {
        let refused =
            self.runtime.block_on(cheat::overrun(&*self.host, &self.client, &self.top.join(path)));
        refused.map_or(Reply::Absent, |refused| if refused { Reply::Taken } else { Reply::Done })
    }
}

impl Open {
    fn change(&self, change: AttrChange) -> io::Result<()> {
        wait(&self.runtime, self.file.setattr(change)).map(drop)
    }

    fn set_lock(&self, kind: LockKind, mode: LockMode, waiting: bool) -> io::Result<()> {
        let (kind, first, last) = match kind {
            LockKind::Whole => (baton_protocol::LockKind::Flock, 0, u64::MAX),
            LockKind::Range => (baton_protocol::LockKind::Range, 15, 30),
        };
        let lock = Lock { kind, mode, owner: self.lock_owner, pid: 1, first, last };
        wait(&self.runtime, self.file.lock(lock, waiting))
    }

    fn wrote(&self) -> io::Result<()> {
        if self.synchronous { self.sync() } else { Ok(()) }
    }
}

impl Handle for Open {
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        wait(&self.runtime, self.file.read(offset, len)).map(Vec::from)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        wait(&self.runtime, self.file.write(offset, Bytes::copy_from_slice(bytes)))?;
        self.wrote()
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        wait(&self.runtime, self.file.append(Bytes::copy_from_slice(bytes)))?;
        self.wrote()
    }

    fn seek_data(&self, offset: u64) -> io::Result<u64> {
        wait(&self.runtime, self.file.seek_data(offset))
    }

    fn chmod(&self, mode: u16) -> io::Result<()> {
        self.change(AttrChange { mode: Some(mode), ..AttrChange::default() })
    }

    fn truncate(&self, size: u64) -> io::Result<()> {
        self.change(AttrChange { size: Some(size), ..AttrChange::default() })
    }

    fn punch(&self, offset: u64, len: u64) -> io::Result<()> {
        wait(&self.runtime, self.file.punch_hole(offset, len))
    }

    fn set_mtime(&self, mtime: i64) -> io::Result<()> {
        self.change(AttrChange { mtime: Some(Timestamp(mtime)), ..AttrChange::default() })
    }

    fn chown(&self, (user, group): (u32, u32)) -> io::Result<()> {
        self.change(AttrChange { uid: Some(user), gid: Some(group), ..AttrChange::default() })
    }

    fn stat(&self) -> io::Result<Attributes> {
        wait(&self.runtime, self.file.attr()).map(|attr| attributes(&attr.value))
    }

    fn sync(&self) -> io::Result<()> {
        wait(&self.runtime, self.file.sync())
    }

    fn lock(&self, kind: LockKind, wait: bool) -> io::Result<()> {
        self.set_lock(kind, LockMode::Exclusive, wait)
    }

    fn share(&self, kind: LockKind) -> io::Result<()> {
        self.set_lock(kind, LockMode::Shared, false)
    }

    fn unlock(&self, kind: LockKind) -> io::Result<()> {
        self.set_lock(kind, LockMode::Unlock, false)
    }

    fn close(self: Box<Self>) -> io::Result<()> {
        wait(&self.runtime, async { self.file.check() })
    }
}
