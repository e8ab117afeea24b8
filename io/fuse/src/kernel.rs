//! Our end of the connection, and the notices that make the kernel forget.

use std::io::IoSlice;
use std::ops::Range;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;

pub(crate) use crate::identity::Generation;
use crate::notifiers::Notifiers;
use crate::wire::{OWN_FILE, REAL_ROOT, Record, for_kernel};
use crate::{NodeId, PAUSE, sys};

/// A length that the kernel reads as negative means "to the end".
pub const ALL_PAGES: Range<u64> = 0..u64::MAX;

const INVAL_INODE: i32 = 2;
const INVAL_ENTRY: i32 = 3;
const STORE: i32 = 4;
const NO_PAGES: u64 = -1i64 as u64;

#[derive(Clone)]
pub struct Kernel {
    pub(crate) device: Arc<OwnedFd>,
    /// The number by which this kernel knows [`NodeId::ROOT`].
    pub(crate) root: NodeId,
    pub(crate) generation: Generation,
    is_unmounted: Arc<AtomicBool>,
    /// If there are these, the notices that can block go by them.
    pub(crate) notifiers: Option<Arc<Notifiers>>,
}

impl Generation {
    /// Our own file is in no file system.
    pub(crate) fn of(self, node: NodeId) -> u32 {
        match node {
            NodeId(0) | OWN_FILE => 0,
            NodeId::ROOT | REAL_ROOT => self.top,
            _ => self.below,
        }
    }
}

#[derive(Debug)]
pub enum Notice<'a> {
    /// Forget the attributes and ACLs, and ignore those in any reply now under way. Never blocks.
    Attributes(NodeId),
    /// As `Attributes`, and drop the pages in a range. Blocks while a read or write holds one of them, and
    /// writes back those dirtied through a mapping.
    Pages(NodeId, Range<u64>),
    /// The file is at least this long, whatever replies are ignored. Blocks while a read or write
    /// holds its last page.
    AtLeast(NodeId, u64),
    /// Look this name up again before using it. Blocks while any request holds the directory.
    ///
    /// The name is only marked as expired, so working directories and mount points below it
    /// survive. A kernel without `Abilities::expires_names` drops it outright.
    Name(NodeId, &'a [u8]),
    /// As `Name`, but drop it outright.
    NameGone(NodeId, &'a [u8]),
    /// Let go of those of these inodes that are not in use. An old kernel refuses it.
    Prune(&'a [NodeId]),
}

impl Kernel {
    pub(crate) fn new(device: OwnedFd, root: NodeId, generation: Generation) -> Kernel {
        let (is_unmounted, notifiers) = Default::default();
        Kernel { device: Arc::new(device), root, generation, is_unmounted, notifiers }
    }

    /// Whether the kernel has said that the last user of the file system has gone. The end of the
    /// connection proves less: after an abort, the kernel goes on answering from its caches.
    pub fn is_unmounted(&self) -> bool {
        self.is_unmounted.load(SeqCst)
    }

    /// Whether the connection has ended while files may still be open, as by `umount -f`.
    pub fn is_aborted(&self) -> bool {
        self.has_ended() && !self.is_unmounted()
    }

    pub(crate) fn note_unmount(&self) {
        self.is_unmounted.store(true, SeqCst);
    }

    /// Returns whether the kernel knew the inode or name.
    pub fn notify(&self, notice: Notice) -> bool {
        self.notify_after(notice, || ())
    }

    /// `prelude` runs on the thread that then sends the notice, which may have none of our descriptors.
    pub fn notify_after(&self, notice: Notice, prelude: impl FnOnce() + Send + 'static) -> bool {
        const PRUNE: i32 = 9;
        const EXPIRE_ONLY: u32 = 1 << 0;

        let (mut out, number) = (Record::new(), |node| for_kernel(node, self.root));
        let (code, out) = match notice {
            Notice::Attributes(node) => (INVAL_INODE, out.u64(number(node)).u64(NO_PAGES).zeros(8)),
            Notice::Pages(node, Range { start, end }) => {
                (INVAL_INODE, out.u64(number(node)).u64(start).u64(end - start))
            }
            Notice::Prune(nodes) => {
                let head = out.u32(nodes.len() as u32).zeros(12);
                (PRUNE, nodes.iter().fold(head, |out, node| out.u64(node.0)))
            }
            // The only notice that sets a size is one that stores bytes, and any byte of ours might land
            // on a newer one. But the kernel sets the size first, so we offer a byte that it cannot read.
            Notice::AtLeast(node, size) => (STORE, out.u64(node.0).u64(size - 1).u32(1).zeros(4)),
            Notice::Name(dir, name) | Notice::NameGone(dir, name) => {
                let flags = if matches!(notice, Notice::Name(..)) { EXPIRE_ONLY } else { 0 };
                out.u64(number(dir)).u32(name.len() as u32).u32(flags);
                (INVAL_ENTRY, out.bytes(name).zeros(1))
            }
        };
        let bytes =
            [&header(code, 0, out.0.len() + usize::from(code == STORE))[..], &out.0].concat();
        let write = move |device: &OwnedFd| {
            prelude();
            match code {
                STORE => sys::write_with_unreadable_byte(device, &bytes),
                _ => rustix::io::write(device, &bytes).map(drop),
            }
        };
        let sent = match notice {
            Notice::Attributes(_) => write(&self.device),
            Notice::Prune(_) => self.send_blocking(write),
            Notice::Pages(node, _) => PAUSE.notifying(node, true, || self.send_blocking(write)),
            Notice::AtLeast(node, _) | Notice::Name(node, _) | Notice::NameGone(node, _) => {
                PAUSE.notifying(node, false, || self.send_blocking(write))
            }
        };
        match sent {
            Ok(()) | Err(Errno::FAULT) => true,
            Err(Errno::NOENT | Errno::NOTDIR | Errno::NODEV) => false,
            Err(error) => {
                tracing::debug!(%error, ?notice, "the kernel refused a notice");
                false
            }
        }
    }

    fn send_blocking(
        &self,
        write: impl FnOnce(&OwnedFd) -> Result<(), Errno> + Send + 'static,
    ) -> Result<(), Errno> {
        match &self.notifiers {
            Some(it) => it.send(&self.device, write),
            None => write(&self.device),
        }
    }

    /// [`Notice::Pages`] for a regular file, for whoever may not allocate.
    pub(crate) fn notice_of_pages(file: NodeId, bytes: &Range<u64>) -> [u8; 40] {
        Kernel::notice_of_inode([file.0, bytes.start, bytes.end - bytes.start])
    }

    /// The same for [`Notice::Attributes`], by the kernel's number of any node.
    pub(crate) fn notice_of_attributes(number: u64) -> [u8; 40] {
        Kernel::notice_of_inode([number, NO_PAGES, 0])
    }

    /// A notice that does nothing but wait for the lock of a regular file.
    pub(crate) fn notice_that_passes_lock(file: NodeId) -> [u8; 40] {
        let mut notice = Kernel::notice_of_inode([file.0, 0, u64::from_ne_bytes(*b"no name\0")]);
        notice[..16].copy_from_slice(&header(INVAL_ENTRY, 0, 24));
        notice[24..28].copy_from_slice(&7u32.to_ne_bytes());
        notice
    }

    /// Has the kernel queue again all requests that have been read and not answered. One before Linux 6.9 refuses it.
    pub(crate) fn notice_to_resend() -> [u8; 16] {
        const RESEND: i32 = 7;
        header(RESEND, 0, 0)
    }

    fn notice_of_inode(words: [u64; 3]) -> [u8; 40] {
        let mut notice = [0; 40];
        notice[..16].copy_from_slice(&header(INVAL_INODE, 0, 24));
        notice[16..].copy_from_slice(words.map(u64::to_ne_bytes).as_flattened());
        notice
    }

    /// The answer with which this request fails.
    pub(crate) fn refusal_of(request: &[u8], error: Errno) -> [u8; 16] {
        let id = request[8..].first_chunk().map_or(0, |id| u64::from_ne_bytes(*id));
        header(-error.raw_os_error(), id, 0)
    }

    /// Whether the device has a request that no thread has read yet.
    pub fn has_unread_requests(&self) -> bool {
        let mut device = [PollFd::new(&self.device, PollFlags::IN)];
        poll(&mut device, Some(&Default::default())).is_err()
            || device[0].revents().contains(PollFlags::IN)
    }

    /// Whether the connection has ended.
    pub fn has_ended(&self) -> bool {
        has_ended(self.device.as_fd())
    }

    /// Puts a `NOTIFY_REPLY` at the end of the kernel's queue, by asking for no bytes of a regular
    /// file. Fails with `ENOENT` if the kernel does not have that file. It has `number` for its id.
    pub(crate) fn ask_for_echo(&self, file: NodeId, number: u64) -> Result<(), Errno> {
        const RETRIEVE: i32 = 5;
        self.send(RETRIEVE, 0, &[&Record::new().u64(number).u64(file.0).zeros(16).0])
    }

    pub(crate) fn send(&self, code: i32, id: u64, body: &[impl AsRef<[u8]>]) -> Result<(), Errno> {
        let header = header(code, id, body.iter().map(|piece| piece.as_ref().len()).sum());
        let pieces = [&header[..]].into_iter().chain(body.iter().map(AsRef::as_ref));
        rustix::io::writev(&self.device, &pieces.map(IoSlice::new).collect::<Vec<_>>()).map(drop)
    }
}

pub(crate) fn has_ended(connection: BorrowedFd) -> bool {
    let mut device = [PollFd::new(&connection, PollFlags::empty())];
    poll(&mut device, Some(&Default::default())).is_ok_and(|ready| ready > 0)
}

/// For a reply or a notice with a body of `len` bytes.
pub(crate) fn header(code: i32, id: u64, len: usize) -> [u8; 16] {
    let mut header = [0; 16];
    header[..4].copy_from_slice(&(16 + len as u32).to_ne_bytes());
    header[4..8].copy_from_slice(&code.to_ne_bytes());
    header[8..].copy_from_slice(&id.to_ne_bytes());
    header
}
