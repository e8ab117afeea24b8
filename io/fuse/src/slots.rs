//! The memory in which a [core's queue](crate::core_queues) passes one request and its answer.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, OwnedFd};

use io_uring::{opcode, squeue::Entry128, types};
use rustix::io::Errno;

use crate::handshake::BUFFER;
use crate::request::Header;
use crate::wire::Fields;
use crate::{Operation, RequestId, kernel};

const IN_HEADER: usize = 40;
/// Where the payload begins. Its memory is given back from `KEPT` on, which is a multiple of every page size.
const PAYLOAD: usize = 1024;
const KEPT: usize = 64 << 10;

/// `struct fuse_uring_req_header`, and then the vector that registers the slot.
#[repr(C)]
struct Head {
    in_out: [u8; 128],
    arguments: [u8; 128],
    flags: u64,
    commit_id: u64,
    payload_len: u32,
    unused: [u32; 3],
    parts: [libc::iovec; 2],
}

/// The address of a mapping that is never removed.
#[derive(Clone, Copy)]
pub(crate) struct Slot(usize);

impl Slot {
    pub fn new() -> Slot {
        let (access, flags) = (
            libc::PROT_READ | libc::PROT_WRITE,
            libc::MAP_PRIVATE | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE,
        );
        // SAFETY: the mapping is new, aligned, zeroed and long enough.
        unsafe {
            let start = libc::mmap(std::ptr::null_mut(), PAYLOAD + BUFFER, access, flags, -1, 0);
            assert!(start != libc::MAP_FAILED, "there is no memory for a request");
            let part = |at, iov_len| libc::iovec { iov_base: start.byte_add(at), iov_len };
            (*start.cast::<Head>()).parts =
                [part(0, std::mem::offset_of!(Head, parts)), part(PAYLOAD, BUFFER)];
            Slot(start as usize)
        }
    }

    /// Gives the slot to the kernel, which must not have it.
    pub fn command(self, what: u32, device: &OwnedFd, core: u16) -> Entry128 {
        const LEN_AT: usize = 24;
        // SAFETY: nobody writes to a slot that is new or answered.
        let (head, mut request) = (unsafe { &*(self.0 as *const Head) }, [0; 80]);
        request[8..16].copy_from_slice(&head.commit_id.to_ne_bytes());
        request[16..18].copy_from_slice(&core.to_ne_bytes());
        let command = opcode::UringCmd80::new(types::Fd(device.as_raw_fd()), what).cmd(request);
        let mut entry = command.addr(Some(head.parts.as_ptr() as u64)).build();
        // SAFETY: an entry is the kernel's struct, whose `len` the library has no way to set.
        unsafe { (&raw mut entry).byte_add(LEN_AT).cast::<u32>().write(head.parts.len() as u32) };
        entry
    }

    /// The head, and the payload with the room before it.
    unsafe fn parts<'a>(self) -> (&'a mut Head, &'a mut [u8], usize) {
        let (rest, room) = ((self.0 + size_of::<Head>()) as *mut u8, PAYLOAD - size_of::<Head>());
        // SAFETY: the caller has the slot for itself.
        unsafe {
            (&mut *(self.0 as *mut Head), std::slice::from_raw_parts_mut(rest, room + BUFFER), room)
        }
    }

    /// # Safety
    /// The caller must have the slot for itself.
    pub unsafe fn read_request(self) -> (Header, Result<Operation, Errno>) {
        // SAFETY: as above.
        let (head, bytes, at) = unsafe { self.parts() };
        let header = Header::decode(&mut Fields(&head.in_out)).expect("there is room for one");
        let (len, payload) =
            (Fields(&head.in_out).u32().unwrap_or(0) as usize, head.payload_len as usize);
        // The device gives the arguments and the payload as one.
        let arguments = &head.arguments[..len.saturating_sub(IN_HEADER + payload)];
        let request = &mut bytes[at - arguments.len()..at + payload];
        request[..arguments.len()].copy_from_slice(arguments);
        let operation = Operation::decode(&header, &mut Fields(request));
        (header, operation)
    }

    /// # Safety
    /// The caller must have the slot for itself.
    pub unsafe fn write_answer(self, error: i32, request: RequestId, body: &[impl AsRef<[u8]>]) {
        // SAFETY: as above.
        let ((head, bytes, at), mut len) = (unsafe { self.parts() }, 0);
        for piece in body.iter().map(AsRef::as_ref) {
            bytes[at + len..][..piece.len()].copy_from_slice(piece);
            len += piece.len();
        }
        head.payload_len = len as u32;
        head.in_out[..16].copy_from_slice(&kernel::header(error, request.0, len));
    }

    /// # Safety
    /// It must hold no request and no answer.
    pub unsafe fn release_memory(self) {
        // SAFETY: as above.
        unsafe {
            libc::madvise((self.0 + KEPT) as _, PAYLOAD + BUFFER - KEPT, libc::MADV_DONTNEED)
        };
    }
}
