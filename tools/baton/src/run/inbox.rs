//! The socket on which mounts say that the task writes on them. See [`TaskMark`].

use std::io::{self, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::unix::fs::MetadataExt;
use std::os::unix::net::UnixDatagram;

use baton_fuse::Device;
use baton_mount::TaskMark;
use rustix::io::Errno;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

pub struct Inbox {
    pub socket: UnixDatagram,
    /// The machine's, as our user namespace shows it. Only it can mount.
    root: u32,
}

impl Inbox {
    /// It marks this process, and so all that it starts.
    pub fn open() -> io::Result<Inbox> {
        let mark = TaskMark::new(fastrand::u64(..));
        let socket = UnixDatagram::bind_addr(&mark.address())?;
        rustix::net::sockopt::set_socket_passcred(&socket, true)?;
        let limit = Rlimit { current: Some(mark.0), ..getrlimit(Resource::Locks) };
        // Under a hard limit we hear of nothing, as from a mount in another network namespace.
        _ = setrlimit(Resource::Locks, limit);
        Ok(Inbox { socket, root: std::fs::metadata("/proc")?.uid() })
    }

    /// A mount's device, and its stamp from before the task's first write there. It does not wait.
    pub fn next(&self) -> io::Result<Option<(Device, Vec<u8>)>> {
        loop {
            let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
            let (mut control, mut message) = (RecvAncillaryBuffer::new(&mut space), [0; 128]);
            let (buffers, how) = (&mut [IoSliceMut::new(&mut message)], RecvFlags::DONTWAIT);
            let len = match recvmsg(&self.socket, buffers, &mut control, how) {
                Err(Errno::AGAIN) => return Ok(None),
                received => received?.bytes,
            };
            let is_from_root = control.drain().any(|it| {
                matches!(it, RecvAncillaryMessage::ScmCredentials(it) if it.uid.as_raw() == self.root)
            });
            if let Some(said) = TaskMark::read(&message[..len]).filter(|_| is_from_root) {
                return Ok(Some(said));
            }
        }
    }
}
