//! One mount: the handshake, and the loop that reads requests.

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

use crate::attach::{self, MountError, MountOptions, SyncDelivery};
use crate::inode_probe::LOCK_XATTR;
use crate::request::{Header, opcode};
use crate::wire::{Fields, Record};
use crate::{InodeProbe, Kernel, NodeId, Operation, Reply, Request, hidden_root};

/// The largest read or write in one request, which is also the kernel's default limit.
const MAX_TRANSFER: u32 = 1 << 20;
const BUFFER: usize = MAX_TRANSFER as usize + 4096;
const PROTOCOL: (u32, u32) = (7, 38);
/// Read-ahead, write-back and `Release` requests that the kernel may have under way. More wait there,
/// whatever their file. Some can wait a write lease for another mount, so this is far more than speed needs.
const MAX_BACKGROUND: u16 = 8192;
/// There is work for two after this many requests without a pause, or with a read this long.
const BACKLOG: u64 = 16;
const LONG_READ: u32 = 256 << 10;

/// An extended attribute of the root that is never listed, and counts the kernel's requests so far.
pub const REQUEST_COUNT_XATTR: &str = "fuse.requests";

mod feature {
    const ASYNC_READ: u32 = 1 << 0;
    const POSIX_LOCKS: u32 = 1 << 1;
    /// The kernel looks up `.` and `..` to open a file handle whose inode it has forgotten.
    const EXPORT_SUPPORT: u32 = 1 << 4;
    const BIG_WRITES: u32 = 1 << 5;
    const DONT_MASK: u32 = 1 << 6;
    const FLOCK_LOCKS: u32 = 1 << 10;
    /// Without it, `read` serves cached pages even after the attributes have timed out.
    const AUTO_INVAL_DATA: u32 = 1 << 12;
    const DO_READDIRPLUS: u32 = 1 << 13;
    const READDIRPLUS_AUTO: u32 = 1 << 14;
    const PARALLEL_DIROPS: u32 = 1 << 18;
    const POSIX_ACL: u32 = 1 << 20;
    const MAX_PAGES: u32 = 1 << 22;
    const CACHE_SYMLINKS: u32 = 1 << 23;
    /// Without it, the kernel asks for `security.capability` before every write.
    const HANDLE_KILLPRIV_V2: u32 = 1 << 28;
    const SETXATTR_EXT: u32 = 1 << 29;

    /// Says that a second word of features follows.
    pub const INIT_EXT: u32 = 1 << 30;
    /// In the second word, since Linux 6.6: handles that bypass the page cache may be mapped.
    pub const DIRECT_IO_ALLOW_MMAP: u32 = 1 << 4;

    /// Linux has offered all of these since 5.13. The write-back cache is left out on purpose:
    /// with it the kernel trusts its own idea of a file's size over ours. So is `ASYNC_DIO`:
    /// with it the pieces of one write race each other, and an append lands shuffled.
    pub const NEEDED: u32 = ASYNC_READ
        | POSIX_LOCKS
        | EXPORT_SUPPORT
        | BIG_WRITES
        | DONT_MASK
        | FLOCK_LOCKS
        | AUTO_INVAL_DATA
        | DO_READDIRPLUS
        | READDIRPLUS_AUTO
        | PARALLEL_DIROPS
        | POSIX_ACL
        | MAX_PAGES
        | CACHE_SYMLINKS
        | HANDLE_KILLPRIV_V2
        | SETXATTR_EXT;
}

pub struct Session {
    kernel: Kernel,
    sync: SyncDelivery,
    maps_direct_files: bool,
    inode_probe: Option<InodeProbe>,
    requests: AtomicU64,
    /// Held by the one thread that waits for the next request.
    watch: Mutex<()>,
}

impl Session {
    /// Mounts and shakes hands. Applications wait until some thread calls [`Session::serve`].
    pub fn mount(mountpoint: &Path, options: &MountOptions) -> Result<Session, MountError> {
        attach::prepare_mountpoint(mountpoint)
            .map_err(|error| MountError::Mountpoint(mountpoint.into(), error))?;
        let mut session = match Session::connect_with_hidden_root(mountpoint, options) {
            Some(connected) => connected?,
            None => Session::connect(mountpoint, options, NodeId::ROOT)?,
        };
        attach::tune(mountpoint);
        session.inode_probe = InodeProbe::new(mountpoint, session.kernel.root);
        Ok(session)
    }

    /// Returns `None` without the privilege to make a mount namespace.
    fn connect_with_hidden_root(
        mountpoint: &Path,
        options: &MountOptions,
    ) -> Option<Result<Session, MountError>> {
        let refused = |error| MountError::Refused(format!("cannot attach the root: {error}"));
        let connect = || {
            let session = Session::connect(mountpoint, options, hidden_root::REAL_ROOT)?;
            let root =
                hidden_root::detach_real_root(&session.kernel, mountpoint, &mut vec![0; BUFFER]);
            Ok((session, root.map_err(refused)?))
        };
        let in_private = || hidden_root::enter_private_namespace().is_ok().then(connect);
        let connected = std::thread::scope(|scope| scope.spawn(in_private).join());
        Some(connected.expect("mounting does not panic")?.and_then(|(session, root)| {
            // On failure the session must end first, or dropping `root` would wait for its answers.
            let attached = hidden_root::attach(&root, mountpoint).map(|()| session);
            attached.map_err(refused)
        }))
    }

    fn connect(
        mountpoint: &Path,
        options: &MountOptions,
        root: NodeId,
    ) -> Result<Session, MountError> {
        let (device, mut sync) = attach::attach(mountpoint, options)?;
        let kernel = Kernel { device: Arc::new(device), root };
        let (minor, maps_direct_files) =
            shake_hands(&kernel).inspect_err(|_| drop(attach::unmount(mountpoint)))?;
        if minor < 34 {
            sync = SyncDelivery::Missing("this kernel is older than Linux 5.14".into());
        }
        rustix::io::ioctl_fionbio(&kernel.device, true).map_err(MountError::Handshake)?;
        Ok(Session {
            kernel,
            sync,
            maps_direct_files,
            inode_probe: None,
            requests: AtomicU64::new(0),
            watch: Mutex::new(()),
        })
    }

    pub fn kernel(&self) -> Kernel {
        self.kernel.clone()
    }

    pub fn inode_probe(&self) -> Option<InodeProbe> {
        self.inode_probe.clone()
    }

    pub fn sync_delivery(&self) -> &SyncDelivery {
        &self.sync
    }

    /// Whether a file that was opened as `direct` can be mapped with `MAP_SHARED`.
    pub fn maps_direct_files(&self) -> bool {
        self.maps_direct_files
    }

    /// Hands requests to `handler` until the file system is unmounted. Several threads may serve
    /// at once.
    ///
    /// The kernel would wake waiting threads in turn, each on a core that has gone cold. So one
    /// thread at a time is on watch and takes every request, until there is work for two.
    ///
    /// `stamp` is called just before each request leaves the kernel's queue, and its result is
    /// handed on with that request.
    pub fn serve<S>(
        &self,
        stamp: impl Fn() -> S,
        mut handler: impl FnMut(Request, Reply, S),
    ) -> std::io::Result<()> {
        let mut buffer = vec![0; BUFFER];
        let (mut watch, mut backlog) = (None, 0);
        loop {
            let stamp = stamp();
            let len = match rustix::io::read(&self.kernel.device, &mut buffer) {
                Ok(len) => len,
                Err(Errno::AGAIN) => {
                    watch.get_or_insert_with(|| self.watch.lock());
                    let _ = poll(&mut [PollFd::new(&self.kernel.device, PollFlags::IN)], None);
                    backlog = 0;
                    continue;
                }
                // `ENOENT`: the request was withdrawn while we read it.
                Err(Errno::INTR | Errno::NOENT) => continue,
                Err(Errno::NODEV) => return Ok(()),
                Err(error) => return Err(error.into()),
            };
            let mut fields = Fields(&buffer[..len]);
            let mut header = Header::decode(&mut fields)?;
            let reply = Reply::new(self.kernel(), header.id, header.takes_a_reply());
            let requests = self.requests.fetch_add(1, Ordering::Relaxed);
            // Only a forged file handle leads to the hidden directory, but `syncfs` names it.
            let is_hidden = header.node == NodeId::ROOT && self.kernel.root != NodeId::ROOT;
            header.node = hidden_root::from_kernel(header.node.0);
            let operation = Operation::decode(&header, &mut fields);

            backlog += 1;
            let is_long = matches!(operation, Ok(Operation::Read { size: LONG_READ.., .. }));
            if is_long || backlog > BACKLOG {
                watch = None;
            }
            match operation {
                Ok(_) if is_hidden && header.opcode != opcode::SYNCFS => reply.error(Errno::STALE),
                Ok(Operation::GetXattr { name, size })
                    if header.node == NodeId::ROOT && name == REQUEST_COUNT_XATTR =>
                {
                    reply_with_count(reply, requests, size);
                }
                Ok(Operation::RemoveXattr { name }) if name == LOCK_XATTR => {
                    reply.error(Errno::NODATA);
                }
                Ok(operation) => handler(
                    Request { node: header.node, caller: header.caller, operation },
                    reply,
                    stamp,
                ),
                Err(error) => reply.error(error),
            }
        }
    }
}

/// The count has a fixed width, so that it still fits a buffer that was sized by an earlier call.
fn reply_with_count(reply: Reply, count: u64, room: u32) {
    let text = format!("{count:020}");
    match room as usize {
        0 => reply.count(text.len() as u32),
        room if room < text.len() => reply.error(Errno::RANGE),
        _ => reply.data(text.as_bytes()),
    }
}

/// Returns the kernel's minor protocol version, and whether it maps direct files.
fn shake_hands(kernel: &Kernel) -> Result<(u32, bool), MountError> {
    let mut buffer = vec![0; BUFFER];
    let len = rustix::io::read(&kernel.device, &mut buffer).map_err(MountError::Handshake)?;
    let mut fields = Fields(&buffer[..len]);
    let mut offer = || {
        let header = Header::decode(&mut fields)?;
        Ok((header, fields.u32()?, fields.u32()?, fields.skip(4)?.u32()?))
    };
    let (header, major, minor, offered) = offer().map_err(MountError::Handshake)?;
    if header.opcode != opcode::INIT
        || major != PROTOCOL.0
        || offered & feature::NEEDED != feature::NEEDED
    {
        return Err(MountError::OldKernel { major, minor });
    }
    let second_word = fields.u32().unwrap_or(0) & feature::DIRECT_IO_ALLOW_MMAP;
    let (read_ahead, time_granularity_ns) = (u32::MAX, 1);
    let mut out = Record::new();
    out.u32(PROTOCOL.0)
        .u32(PROTOCOL.1)
        .u32(read_ahead)
        .u32(feature::NEEDED | offered & feature::INIT_EXT);
    out.u16(MAX_BACKGROUND).u16(MAX_BACKGROUND / 4 * 3).u32(MAX_TRANSFER);
    out.u32(time_granularity_ns).u16((MAX_TRANSFER / 4096) as u16).zeros(2);
    out.u32(second_word).zeros(28);
    kernel.send(0, header.id.0, &[&out.0]).map_err(MountError::Handshake)?;
    Ok((minor, second_word != 0))
}
