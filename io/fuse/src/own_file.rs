//! A file of zeros that we serve to ourselves, for what the kernel does when it is written or synced.

use std::fs::File;
use std::io;
use std::os::fd::OwnedFd;
use std::path::Path;

use baton_protocol::{Ino, Inode};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::MountAttrFlags;

use crate::handshake::{BUFFER, shake_hands};
use crate::hidden_root::{FOR_EVER, made_up};
use crate::wire::OWN_FILE;
use crate::{Entry, Kernel, NodeId, Opened, Operation, PAUSE, Reply, sys};

/// Two pages, on any machine.
pub(crate) const SIZE: u64 = 128 << 10;

/// Never answers `ENOSYS`, after which the kernel would spare a whole mount that kind of request.
pub(crate) fn answer(operation: &Operation, reply: Reply, direct: bool) {
    let attr = Inode { ino: Ino(OWN_FILE.0), size: SIZE, mode: 0o600, nlink: 1, ..<_>::default() };
    match operation {
        Operation::Lookup { .. } => reply.entry(&Entry::cached_for(FOR_EVER, OWN_FILE, attr)),
        Operation::GetAttr { .. } => reply.attr(&attr, FOR_EVER),
        Operation::Open { .. } => reply.opened(&Opened { direct, ..Opened::default() }),
        Operation::Read { size, .. } | Operation::Fetch { size, .. } => {
            reply.data(&vec![0; *size as usize])
        }
        Operation::Write(it) | Operation::WriteBack(it) => reply.count(it.data.len() as u32),
        Operation::Flush { .. }
        | Operation::Fsync { .. }
        | Operation::Release { .. }
        | Operation::SyncFs => reply.done(),
        _ => reply.error(Errno::NODATA),
    }
}

/// Opens the file in a new file system, which is attached nowhere and ends when the file is closed.
/// Every request waits for `admit`, and fails if that does. `admit` must use no descriptor.
/// Also returns a clone of its connection, which keeps that from ending with us until it is closed.
pub(crate) fn in_a_file_system_of_its_own(
    block_device: Option<&Path>,
    admit: impl FnMut(&Operation) -> Result<(), Errno> + Send + 'static,
) -> io::Result<(File, OwnedFd)> {
    let flags = OFlags::RDWR | OFlags::CLOEXEC;
    let device = rustix::fs::open("/dev/fuse", flags, Mode::empty())?;
    let root = sys::mount_connection(&device, block_device, &[], MountAttrFlags::empty())?;
    let clone = sys::clone_connection(&device)?;
    // When we are killed, closing our other descriptors can wait for this file system. So its
    // device must be closed by a thread that closes nothing else.
    sys::with_only(device, |device| {
        let kernel = Kernel::new(device, NodeId::ROOT, Default::default());
        _ = shake_hands(&kernel).map(|_| serve(&kernel, admit));
    })?;
    Ok((rustix::fs::openat(root, "baton", flags, Mode::empty())?.into(), clone))
}

/// Serves such a file system in another process's stead, given any descriptor of its connection.
pub(crate) fn inherit(
    connection: &OwnedFd,
    admit: impl FnMut(&Operation) -> Result<(), Errno> + Send + 'static,
) -> io::Result<()> {
    sys::with_only(sys::clone_connection(connection)?, |device| {
        serve(&Kernel::new(device, NodeId::ROOT, Default::default()), admit)
    })
}

fn serve(kernel: &Kernel, mut admit: impl FnMut(&Operation) -> Result<(), Errno>) {
    let mut buffer = vec![0; BUFFER];
    _ = rustix::io::ioctl_fionbio(&kernel.device, true);
    loop {
        _ = poll(&mut [PollFd::new(&kernel.device, PollFlags::IN)], None);
        let _work = PAUSE.work();
        let (header, operation, reply) = match kernel.receive(&mut buffer) {
            Ok(received) => received,
            Err(Errno::AGAIN | Errno::INTR | Errno::NOENT) => continue,
            Err(_) => return,
        };
        match operation.and_then(|it| admit(&it).map(|()| it)) {
            Ok(Operation::GetAttr { .. }) if header.node == NodeId::ROOT => {
                reply.attr(&made_up(), FOR_EVER)
            }
            Ok(operation) => answer(&operation, reply, true),
            Err(error) => reply.error(error),
        }
    }
}
