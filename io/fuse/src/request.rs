//! What the kernel asks, decoded.

use baton_protocol::{Lock, LockKind, LockMode, Timestamp};
use bytes::Bytes;
use rustix::io::Errno;

use crate::wire::{Fields, OWN_FILE, from_kernel};
use crate::{HandleId, NodeId, RequestId};

#[derive(Debug)]
pub struct Request {
    /// The inode acted on or, for an operation on a name, its directory.
    pub node: NodeId,
    pub caller: Caller,
    pub operation: Operation,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Caller {
    pub uid: u32,
    pub gid: u32,
    /// Zero if the kernel asks on its own account, or for a thread outside our pid namespace.
    pub thread: u32,
}

impl Caller {
    /// Whether the mount is making this call on itself.
    pub fn is_the_mount(&self) -> bool {
        self.thread != 0 && crate::sys::is_our_thread(self.thread)
    }
}

/// A `write`, or as much of one as the kernel sends at a time.
#[derive(Debug, PartialEq)]
pub struct Piece {
    pub caller: Caller,
    pub handle: HandleId,
    pub offset: u64,
    pub data: Bytes,
    /// The descriptor's flags now, which `fcntl` may have changed.
    pub flags: i32,
    pub drop_setid: bool,
    /// The owner of the locks that the caller's process takes by `fcntl`.
    pub lock_owner: u64,
}

impl Piece {
    pub fn bytes(&self) -> std::ops::Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }
}

/// `flags` and `mode` are those of the system call of the same name. Modes arrive with the umask
/// not yet applied, because a default ACL overrides it.
#[derive(Debug, PartialEq)]
pub enum Operation {
    Lookup {
        name: Bytes,
    },
    /// Takes no reply. The kernel has dropped this many of the entries that named each node.
    Forget(Vec<(NodeId, u64)>),
    /// Takes no reply. A signal has reached the thread that waits for this request.
    Interrupt(RequestId),
    /// With a handle, the kernel asks so as to read or seek.
    GetAttr {
        handle: Option<HandleId>,
    },
    SetAttr(SetAttr),
    ReadLink,
    Symlink {
        name: Bytes,
        target: Bytes,
    },
    /// `mknod` or `mkdir`; `mode` includes the type.
    Make {
        name: Bytes,
        mode: u32,
        umask: u32,
        rdev: u32,
    },
    Create {
        name: Bytes,
        mode: u32,
        umask: u32,
        flags: i32,
    },
    Unlink {
        name: Bytes,
    },
    RemoveDir {
        name: Bytes,
    },
    Rename {
        name: Bytes,
        to_dir: NodeId,
        to_name: Bytes,
        flags: u32,
    },
    Link {
        name: Bytes,
        target: NodeId,
    },
    Open {
        flags: i32,
    },
    /// The bytes go straight to the caller. The flags are the descriptor's now.
    Read {
        handle: HandleId,
        offset: u64,
        size: u32,
        flags: i32,
    },
    /// They go to the page cache.
    Fetch {
        handle: HandleId,
        offset: u64,
        size: u32,
    },
    Write(Piece),
    /// Whole pages into which a mapping has stored. No caller is waiting.
    WriteBack(Piece),
    /// One descriptor was closed.
    Flush {
        handle: HandleId,
        lock_owner: u64,
    },
    /// The last descriptor or mapping of an open file is gone.
    Release {
        handle: HandleId,
    },
    Fsync {
        handle: HandleId,
    },
    Fallocate {
        handle: HandleId,
        offset: u64,
        length: u64,
        mode: i32,
    },
    /// `SEEK_DATA` or `SEEK_HOLE`.
    Seek {
        handle: HandleId,
        offset: u64,
        whence: i32,
    },
    CopyRange {
        source: NodeId,
        from: (HandleId, u64),
        target: NodeId,
        to: (HandleId, u64),
        length: u64,
    },
    OpenDir,
    ReadDir {
        handle: HandleId,
        cookie: u64,
        size: u32,
        with_entries: bool,
    },
    ReleaseDir {
        handle: HandleId,
    },
    FsyncDir,
    /// A `size` of zero asks only how long the answer is.
    GetXattr {
        name: Bytes,
        size: u32,
    },
    ListXattr {
        size: u32,
    },
    SetXattr {
        name: Bytes,
        value: Bytes,
        flags: i32,
        drop_setgid: bool,
    },
    RemoveXattr {
        name: Bytes,
    },
    TestLock(LockRequest),
    SetLock {
        request: LockRequest,
        wait: bool,
    },
    StatFs,
    /// `sync`, `syncfs` or the end of an unmount.
    SyncFs,
}

#[derive(Debug, Default, PartialEq)]
pub struct SetAttr {
    pub mode: Option<u32>,
    pub uid: Option<u32>,
    pub gid: Option<u32>,
    pub size: Option<u64>,
    pub atime: Option<SetTime>,
    pub mtime: Option<SetTime>,
    pub handle: Option<HandleId>,
    /// The change costs the file its setuid bit, and its setgid bit if the group may execute it.
    pub drop_setid: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SetTime {
    Now,
    To(Timestamp),
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LockRequest {
    pub handle: HandleId,
    pub lock: Lock,
}

pub(crate) struct Header {
    pub opcode: u32,
    pub id: RequestId,
    pub node: NodeId,
    pub caller: Caller,
}

impl Header {
    pub fn decode(fields: &mut Fields) -> Result<Header, Errno> {
        let header = Header {
            opcode: fields.skip(4)?.u32()?,
            id: RequestId(fields.u64()?),
            node: NodeId(fields.u64()?),
            caller: Caller { uid: fields.u32()?, gid: fields.u32()?, thread: fields.u32()? },
        };
        fields.skip(4)?;
        Ok(header)
    }

    pub fn takes_a_reply(&self) -> bool {
        use opcode::*;
        !matches!(self.opcode, FORGET | BATCH_FORGET | INTERRUPT | NOTIFY_REPLY)
    }
}

/// The flag of a write that is a write-back.
pub(crate) const WRITE_CACHE: u32 = 1 << 0;

macro_rules! opcodes {
    ($($name:ident = $number:literal,)*) => {
        pub(crate) mod opcode {
            $(pub const $name: u32 = $number;)*
            pub const NAMES: &[(u32, &str)] = &[$(($number, stringify!($name))),*];
        }
    };
}

opcodes! {
    LOOKUP = 1, FORGET = 2, GETATTR = 3, SETATTR = 4, READLINK = 5, SYMLINK = 6, MKNOD = 8,
    MKDIR = 9, UNLINK = 10, RMDIR = 11, RENAME = 12, LINK = 13, OPEN = 14, READ = 15, WRITE = 16,
    STATFS = 17, RELEASE = 18, FSYNC = 20, SETXATTR = 21, GETXATTR = 22, LISTXATTR = 23,
    REMOVEXATTR = 24, FLUSH = 25, INIT = 26, OPENDIR = 27, READDIR = 28, RELEASEDIR = 29,
    FSYNCDIR = 30, GETLK = 31, SETLK = 32, SETLKW = 33, CREATE = 35, INTERRUPT = 36, DESTROY = 38,
    NOTIFY_REPLY = 41, BATCH_FORGET = 42, FALLOCATE = 43, READDIRPLUS = 44, RENAME2 = 45,
    LSEEK = 46, COPY_FILE_RANGE = 47, SYNCFS = 50,
}

impl Operation {
    pub fn changes_names(&self) -> bool {
        use Operation::*;
        matches!(self, Make { .. } | Symlink { .. } | Create { .. } | Link { .. })
            || matches!(self, Rename { .. } | Unlink { .. } | RemoveDir { .. })
    }

    /// The file whose lock the caller has, if this is a request about `node`.
    pub fn locked_file(&self, node: NodeId) -> Option<NodeId> {
        use Operation::*;
        match self {
            Write(_) | SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => Some(node),
            Fallocate { .. } | Fsync { .. } | Seek { .. } => Some(node),
            Link { target, .. } | CopyRange { target, .. } => Some(*target),
            _ => None,
        }
    }

    /// Fails with `ENOSYS` for what we do not offer, after which the kernel stops asking.
    pub(crate) fn decode(header: &Header, f: &mut Fields) -> Result<Operation, Errno> {
        use Operation::*;
        use opcode::*;
        const GETATTR_FH: u32 = 1 << 0;
        const READ_LOCKOWNER: u32 = 1 << 1;
        const WRITE_KILL_SUIDGID: u32 = 1 << 2;
        const SETXATTR_ACL_KILL_SGID: u32 = 1 << 0;

        // Fields are evaluated in the order in which they are written, which is the kernel's.
        Ok(match header.opcode {
            LOOKUP => Lookup { name: f.name()? },
            FORGET => forget(vec![(header.node, f.u64()?)]),
            BATCH_FORGET => {
                let count = f.u32()?;
                f.skip(4)?;
                let forgotten = (0..count).map(|_| Ok((from_kernel(f.u64()?), f.u64()?)));
                forget(forgotten.collect::<Result<_, Errno>>()?)
            }
            INTERRUPT => Interrupt(RequestId(f.u64()?)),
            GETATTR => {
                GetAttr { handle: (f.u32()? & GETATTR_FH != 0).then_some(handle(f.skip(4)?)?) }
            }
            SETATTR => SetAttr(self::SetAttr::decode(f)?),
            READLINK => ReadLink,
            SYMLINK => Symlink { name: f.name()?, target: f.name()? },
            MKNOD => {
                Make { mode: f.u32()?, rdev: f.u32()?, umask: f.u32()?, name: f.skip(4)?.name()? }
            }
            MKDIR => {
                Make { mode: f.u32()? | libc::S_IFDIR, umask: f.u32()?, name: f.name()?, rdev: 0 }
            }
            CREATE => Create {
                flags: f.u32()? as i32,
                mode: f.u32()?,
                umask: f.u32()?,
                name: f.skip(4)?.name()?,
            },
            UNLINK => Unlink { name: f.name()? },
            RMDIR => RemoveDir { name: f.name()? },
            RENAME => Rename {
                to_dir: from_kernel(f.u64()?),
                name: f.name()?,
                to_name: f.name()?,
                flags: 0,
            },
            RENAME2 => Rename {
                to_dir: from_kernel(f.u64()?),
                flags: f.u32()?,
                name: f.skip(4)?.name()?,
                to_name: f.name()?,
            },
            LINK => Link { target: NodeId(f.u64()?), name: f.name()? },
            OPEN => Open { flags: f.u32()? as i32 },
            READ => match (handle(f)?, f.u64()?, f.u32()?, f.u32()? & READ_LOCKOWNER) {
                (handle, offset, size, 0) => Fetch { handle, offset, size },
                (handle, offset, size, _) => {
                    Read { handle, offset, size, flags: f.skip(8)?.u32()? as i32 }
                }
            },
            WRITE => {
                let (handle, offset, size) = (handle(f)?, f.u64()?, f.u32()?);
                let how = f.u32()?;
                let piece = Piece {
                    caller: header.caller,
                    handle,
                    offset,
                    drop_setid: how & WRITE_KILL_SUIDGID != 0,
                    lock_owner: f.u64()?,
                    flags: f.u32()? as i32,
                    data: f.skip(4)?.bytes(size)?,
                };
                if how & WRITE_CACHE == 0 { Write(piece) } else { WriteBack(piece) }
            }
            FLUSH => Flush { handle: handle(f)?, lock_owner: f.skip(8)?.u64()? },
            RELEASE => Release { handle: handle(f)? },
            FSYNC => Fsync { handle: handle(f)? },
            FALLOCATE => Fallocate {
                handle: handle(f)?,
                offset: f.u64()?,
                length: f.u64()?,
                mode: f.u32()? as i32,
            },
            LSEEK => Seek { handle: handle(f)?, offset: f.u64()?, whence: f.u32()? as i32 },
            COPY_FILE_RANGE => CopyRange {
                source: header.node,
                from: (handle(f)?, f.u64()?),
                target: NodeId(f.u64()?),
                to: (handle(f)?, f.u64()?),
                length: f.u64()?,
            },
            OPENDIR => OpenDir,
            READDIR | READDIRPLUS => ReadDir {
                handle: handle(f)?,
                cookie: f.u64()?,
                size: f.u32()?,
                with_entries: header.opcode == READDIRPLUS,
            },
            RELEASEDIR => ReleaseDir { handle: handle(f)? },
            FSYNCDIR => FsyncDir,
            GETXATTR => GetXattr { size: f.u32()?, name: f.skip(4)?.name()? },
            LISTXATTR => ListXattr { size: f.u32()? },
            SETXATTR => {
                let size = f.u32()?;
                SetXattr {
                    flags: f.u32()? as i32,
                    drop_setgid: f.u32()? & SETXATTR_ACL_KILL_SGID != 0,
                    name: f.skip(4)?.name()?,
                    value: f.bytes(size)?,
                }
            }
            REMOVEXATTR => RemoveXattr { name: f.name()? },
            GETLK => TestLock(LockRequest::decode(f)?),
            SETLK | SETLKW => {
                SetLock { request: LockRequest::decode(f)?, wait: header.opcode == SETLKW }
            }
            STATFS => StatFs,
            SYNCFS | DESTROY => SyncFs,
            _ => return Err(Errno::NOSYS),
        })
    }
}

fn forget(mut nodes: Vec<(NodeId, u64)>) -> Operation {
    nodes.retain(|(node, _)| *node != OWN_FILE);
    Operation::Forget(nodes)
}

fn handle(fields: &mut Fields) -> Result<HandleId, Errno> {
    fields.u64().map(HandleId)
}

impl SetAttr {
    fn decode(f: &mut Fields) -> Result<SetAttr, Errno> {
        const MODE: u32 = 1 << 0;
        const UID: u32 = 1 << 1;
        const GID: u32 = 1 << 2;
        const SIZE: u32 = 1 << 3;
        const ATIME: u32 = 1 << 4;
        const MTIME: u32 = 1 << 5;
        const FH: u32 = 1 << 6;
        const ATIME_NOW: u32 = 1 << 7;
        const MTIME_NOW: u32 = 1 << 8;
        const KILL_SUIDGID: u32 = 1 << 11;

        let valid = f.u32()?;
        let has = |bit: u32| valid & bit != 0;
        let time = |given, now, seconds: u64, nanos| {
            let to = SetTime::To(Timestamp::clamped(seconds as i64, nanos));
            has(given).then_some(if has(now) { SetTime::Now } else { to })
        };
        let handle = has(FH).then_some(handle(f.skip(4)?)?);
        let size = has(SIZE).then_some(f.u64()?);
        let (atime, mtime) = (f.skip(8)?.u64()?, f.u64()?);
        Ok(SetAttr {
            handle,
            size,
            atime: time(ATIME, ATIME_NOW, atime, f.skip(8)?.u32()?),
            mtime: time(MTIME, MTIME_NOW, mtime, f.u32()?),
            mode: has(MODE).then_some(f.skip(4)?.u32()?),
            uid: has(UID).then_some(f.skip(4)?.u32()?),
            gid: has(GID).then_some(f.u32()?),
            drop_setid: has(KILL_SUIDGID),
        })
    }
}

impl LockRequest {
    fn decode(f: &mut Fields) -> Result<LockRequest, Errno> {
        const FLOCK: u32 = 1 << 0;
        let (handle, owner, first, last) = (handle(f)?, f.u64()?, f.u64()?, f.u64()?);
        let mode = match f.u32()? as i32 {
            libc::F_RDLCK => LockMode::Shared,
            libc::F_WRLCK => LockMode::Exclusive,
            libc::F_UNLCK => LockMode::Unlock,
            _ => return Err(Errno::INVAL),
        };
        let pid = f.u32()?;
        let kind = if f.u32()? & FLOCK != 0 { LockKind::Flock } else { LockKind::Range };
        Ok(LockRequest { handle, lock: Lock { kind, mode, owner, pid, first, last } })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(opcode: u32, body: &[u8]) -> Result<Operation, Errno> {
        let caller = Caller { uid: 0, gid: 0, thread: 0 };
        let header = Header { opcode, id: RequestId(2), node: NodeId::ROOT, caller };
        Operation::decode(&header, &mut Fields(body))
    }

    #[test]
    fn a_request_cut_short_anywhere_is_refused() {
        let mut rename = [7u64.to_ne_bytes(), 0u64.to_ne_bytes()].concat();
        rename.extend(b"old\0new\0");
        let (name, to_name) = (Bytes::from("old"), Bytes::from("new"));
        let whole = Operation::Rename { name, to_dir: NodeId(7), to_name, flags: 0 };
        assert_eq!(decode(opcode::RENAME2, &rename), Ok(whole));
        for len in 0..rename.len() {
            assert_eq!(decode(opcode::RENAME2, &rename[..len]), Err(Errno::INVAL));
        }
    }

    #[test]
    fn an_operation_from_a_newer_kernel_is_declined() {
        assert_eq!(decode(999, &[]), Err(Errno::NOSYS));
    }

    #[test]
    fn a_time_before_1970_survives_and_one_beyond_our_range_is_clamped() {
        assert_eq!(Timestamp::clamped(-5, 1), Timestamp(-4_999_999_999));
        assert_eq!(Timestamp::clamped(i64::MAX, 7), Timestamp(9_223_372_036_000_000_000));
    }
}
