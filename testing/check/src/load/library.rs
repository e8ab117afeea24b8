//! The same calls through `baton-client`, from plain threads.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use baton_client::{Client, File, Host, Options, Paths, RealHost};
use baton_protocol::{AttrChange, Inode, Lock, LockKind, LockMode, Timestamp, XattrMode};
use bytes::Bytes;
use tokio::runtime::{self, Runtime};

use super::cheat::{self, Replaying};
use super::{Access, Attributes, FileSystem, Handle, XATTR};
use crate::history::Reply;

pub struct Library {
    runtime: Runtime,
    host: Arc<dyn Host>,
    client: Client,
    paths: Paths,
}

struct Open {
    runtime: runtime::Handle,
    client: Client,
    file: File,
}

impl Library {
    pub fn connect(servers: &[String], name: String, cheat: bool) -> anyhow::Result<Library> {
        let runtime =
            runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        // A fault may have taken every server just now.
        let deadline = Instant::now() + Duration::from_secs(120);
        let host: Arc<dyn Host> = loop {
            match runtime.block_on(RealHost::connect(servers)) {
                Err(_) if Instant::now() < deadline => {
                    std::thread::sleep(Duration::from_millis(200))
                }
                connected => break connected?,
            }
        };
        let world = if cheat { Arc::new(Replaying::new(host.clone())) } else { host.clone() };
        let client =
            runtime.block_on(async { Client::new(world, Options { name, ..Options::default() }) });
        Ok(Library { runtime, host, paths: client.paths(), client })
    }

    fn wait<T>(&self, call: impl Future<Output = baton_client::Result<T>>) -> io::Result<T> {
        wait(self.runtime.handle(), call)
    }

    fn change(&self, path: &str, change: AttrChange) -> io::Result<()> {
        self.wait(self.paths.setattr(path, change)).map(drop)
    }
}

fn wait<T>(
    runtime: &runtime::Handle,
    call: impl Future<Output = baton_client::Result<T>>,
) -> io::Result<T> {
    runtime.block_on(call).map_err(|error| io::Error::from_raw_os_error(error.errno()))
}

fn attributes(inode: &Inode) -> Attributes {
    Attributes { size: inode.size, mtime: inode.mtime.0, owner: (inode.uid, inode.gid) }
}

impl FileSystem for Library {
    fn open(&self, path: &str, access: Access) -> io::Result<Box<dyn Handle>> {
        let file = match access {
            Access::Create => self.wait(self.paths.create_new(path)),
            Access::Read => self.wait(self.paths.open(path, baton_client::Access::Read)),
            Access::Write | Access::Append => {
                self.wait(self.paths.open(path, baton_client::Access::Write))
            }
        }?;
        Ok(Box::new(Open {
            runtime: self.runtime.handle().clone(),
            client: self.client.clone(),
            file,
        }))
    }

    fn stat(&self, path: &str) -> io::Result<Attributes> {
        self.wait(self.paths.stat(path)).map(|inode| attributes(&inode))
    }

    fn list(&self, path: &str) -> io::Result<Vec<String>> {
        let names = self.wait(self.paths.list(path))?;
        Ok(names
            .iter()
            .map(|(name, _)| String::from_utf8_lossy(name.as_bytes()).into_owned())
            .collect())
    }

    fn mkdir(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.mkdir(path)).map(drop)
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.wait(self.paths.rename(from, to))
    }

    fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.wait(self.paths.hard_link(from, to))
    }

    fn unlink(&self, path: &str) -> io::Result<()> {
        self.wait(self.paths.unlink(path))
    }

    fn symlink(&self, target: &str, path: &str) -> io::Result<()> {
        self.wait(self.paths.symlink(target, path))
    }

    fn read_link(&self, path: &str) -> io::Result<String> {
        Ok(self.wait(self.paths.read_link(path))?.to_string_lossy().into_owned())
    }

    fn chown(&self, path: &str, (user, group): (u32, u32)) -> io::Result<()> {
        self.change(path, AttrChange { uid: Some(user), gid: Some(group), ..AttrChange::default() })
    }

    fn set_xattr(&self, path: &str, value: &[u8]) -> io::Result<()> {
        let xattr = Some((XATTR.into(), Some(Bytes::copy_from_slice(value)), XattrMode::Any));
        self.change(path, AttrChange { xattr, ..AttrChange::default() })
    }

    fn xattr(&self, path: &str) -> io::Result<Option<Vec<u8>>> {
        let inode = self.wait(self.paths.stat(path))?;
        Ok(inode.xattrs.iter().find(|(name, _)| name == XATTR).map(|(_, value)| value.to_vec()))
    }

    fn sync_all(&self) -> io::Result<()> {
        self.wait(self.client.sync_all())
    }

    fn overrun(&self, path: &str) -> Reply {
        let refused = self.runtime.block_on(cheat::overrun(&*self.host, &self.client, path));
        refused.map_or(Reply::Absent, |refused| if refused { Reply::Taken } else { Reply::Done })
    }
}

impl Open {
    fn change(&self, change: AttrChange) -> io::Result<()> {
        wait(&self.runtime, self.client.setattr(self.file.id(), change)).map(drop)
    }

    fn lock(&self, mode: LockMode) -> io::Result<()> {
        let lock = Lock { kind: LockKind::Flock, mode, owner: 1, pid: 1, first: 0, last: u64::MAX };
        wait(&self.runtime, self.file.lock(lock, false))
    }
}

impl Handle for Open {
    fn read(&self, offset: u64, len: usize) -> io::Result<Vec<u8>> {
        wait(&self.runtime, self.file.read(offset, len)).map(Vec::from)
    }

    fn write(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        wait(&self.runtime, self.file.write(offset, Bytes::copy_from_slice(bytes)))
    }

    fn append(&self, bytes: &[u8]) -> io::Result<()> {
        wait(&self.runtime, self.file.append(Bytes::copy_from_slice(bytes))).map(drop)
    }

    fn truncate(&self) -> io::Result<()> {
        self.change(AttrChange { size: Some(0), ..AttrChange::default() })
    }

    fn set_mtime(&self, mtime: i64) -> io::Result<()> {
        self.change(AttrChange { mtime: Some(Timestamp(mtime)), ..AttrChange::default() })
    }

    fn stat(&self) -> io::Result<Attributes> {
        wait(&self.runtime, self.file.attr()).map(|attr| attributes(&attr.value))
    }

    fn sync(&self) -> io::Result<()> {
        wait(&self.runtime, self.file.sync())
    }

    fn try_lock(&self) -> io::Result<bool> {
        match self.lock(LockMode::Exclusive) {
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => Ok(false),
            locked => locked.map(|()| true),
        }
    }

    fn unlock(&self) -> io::Result<()> {
        self.lock(LockMode::Unlock)
    }

    fn close(self: Box<Self>) -> io::Result<()> {
        wait(&self.runtime, async { self.file.check() })
    }
}
