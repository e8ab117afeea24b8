//! Asks the kernel whether it is holding back a write-back of a file, whoever has that file's lock.
//!
//! Before Linux 6.16 such a page counts as clean. But a read past the page cache looks for the write-backs
//! in its range first. It waits for them if there are any, and takes no lock if there are none.

use std::collections::HashMap;
use std::os::fd::OwnedFd;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use rustix::fs::OFlags;
use rustix::io::Errno;

use crate::request::Header;
use crate::{Attr, HandleId, Kernel, NodeId, Notice, Opened, Operation, Reply, sys};

/// One read covers so many bytes. Its buffer is never filled.
pub const PROBED_BYTES: u64 = 64 << 20;
const HANDLE: HandleId = HandleId(u64::MAX - 2);

/// Our threads that are making such a read, and their files. Their requests must wait for nothing.
#[derive(Default)]
pub(crate) struct Probers(Mutex<HashMap<u32, NodeId>>);

impl Probers {
    fn threads(&self) -> MutexGuard<'_, HashMap<u32, NodeId>> {
        self.0.lock().expect("nothing panics under this lock")
    }

    pub fn read(
        &self,
        root: &OwnedFd,
        (node, generation): (NodeId, u32),
        starts: &[u64],
    ) -> Result<(), Errno> {
        let thread = rustix::thread::gettid().as_raw_pid() as u32;
        self.threads().insert(thread, node);
        let file = sys::open_node(root, (node.0, generation), OFlags::RDONLY);
        self.threads().remove(&thread);
        let (file, mut buffer) = (file?, Box::<[u8]>::new_uninit_slice(PROBED_BYTES as usize));
        starts.iter().try_for_each(|at| rustix::io::pread(&file, &mut *buffer, *at).map(drop))
    }

    /// Answers the request if it is a prober's.
    pub fn serve(
        &self,
        kernel: &Kernel,
        (header, operation): (&Header, &Operation),
        reply: Reply,
    ) -> Option<Reply> {
        let is_opening = || self.threads().get(&header.caller.thread) == Some(&header.node);
        match *operation {
            // The kernel ignores an answer that a notice has overtaken.
            Operation::GetAttr { .. } if is_opening() => {
                kernel.notify(Notice::Attributes(header.node));
                reply.attr(&Attr { mode: libc::S_IFREG, ..Attr::default() }, Duration::ZERO)
            }
            // It does not remember this of an ACL, and lets root in all the same.
            Operation::GetXattr { .. } if is_opening() => reply.error(Errno::ACCESS),
            Operation::Open { .. } if is_opening() => {
                let (direct, keep_pages) = (true, true);
                reply.opened(&Opened { handle: HANDLE, direct, keep_pages, flush_on_close: false })
            }
            Operation::Read { handle: HANDLE, .. }
            | Operation::Flush { handle: HANDLE, .. }
            | Operation::Release { handle: HANDLE } => reply.done(),
            _ => return Some(reply),
        }
        None
    }
}
