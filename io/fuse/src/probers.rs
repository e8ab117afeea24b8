//! Our threads that open a file only for what the kernel then does, and must never wait for the cluster.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::{Attr, HandleId, Kernel, NodeId, Notice, Opened, Operation, Reply, Request, sys};

const HANDLE: HandleId = HandleId(u64::MAX - 1);

/// With each thread its file, or `None` if it opens any.
#[derive(Default)]
pub(crate) struct Probers(Mutex<HashMap<u32, Option<NodeId>>>);

impl Probers {
    pub fn probe<T>(&self, file: Option<NodeId>, calls: impl FnOnce() -> T) -> T {
        self.0.lock().insert(sys::this_thread(), file);
        let outcome = calls();
        self.0.lock().remove(&sys::this_thread());
        outcome
    }

    pub fn have_made(&self, Request { node, caller, operation }: &Request) -> bool {
        use Operation::{Flush, Read, Release};
        let is_probed =
            |file: &Option<NodeId>| file.map_or(*node != NodeId::ROOT, |it| it == *node);
        match operation {
            Read { handle, .. } | Flush { handle, .. } | Release { handle } => *handle == HANDLE,
            _ => self.0.lock().get(&caller.thread).is_some_and(is_probed),
        }
    }
}

pub(crate) fn answer(kernel: &Kernel, Request { node, operation, .. }: Request, reply: Reply) {
    match operation {
        // The notice has the kernel ignore these attributes.
        Operation::GetAttr { .. } if kernel.notify(Notice::Attributes(node)) => {
            let attr = Attr { ino: node.ino().0, mode: libc::S_IFREG, ..Attr::default() };
            reply.attr(&attr, Duration::ZERO)
        }
        Operation::Open { .. } => reply.opened(&Opened { direct: true, ..Opened::file(HANDLE) }),
        Operation::Read { .. } | Operation::Flush { .. } | Operation::Release { .. } => {
            reply.done()
        }
        // Refused its ACL, a check of permissions goes by root's powers, and the kernel keeps nothing.
        _ => reply.error(Errno::ACCESS),
    }
}
