//! Our threads that open a file only for what the kernel then does, and must never wait for the cluster.

use std::collections::HashMap;
use std::time::Duration;

use baton_protocol::{Inode, Kind};
use parking_lot::Mutex;
use rustix::io::Errno;

use crate::Operation::{Flush, GetAttr, Open, OpenDir, Read, Release, ReleaseDir};
use crate::{HandleId, Kernel, NodeId, Notice, Opened, Reply, Request, sys};

const HANDLE: HandleId = HandleId(u64::MAX - 1);

#[derive(Default)]
pub(crate) struct Probers {
    /// With each its file, or `None` if it opens any.
    threads: Mutex<HashMap<u32, Option<NodeId>>>,
    /// Any other node that they ask about is a regular file.
    pub directory: Mutex<Option<NodeId>>,
}

impl Probers {
    pub fn probe<T>(&self, file: Option<NodeId>, calls: impl FnOnce() -> T) -> T {
        self.threads.lock().insert(sys::this_thread(), file);
        let outcome = calls();
        self.threads.lock().remove(&sys::this_thread());
        outcome
    }

    pub fn have_made(&self, Request { node, caller, operation }: &Request) -> bool {
        let may_be_any = *node != NodeId::ROOT || *operation == OpenDir;
        let is_probed = |file: &Option<NodeId>| file.map_or(may_be_any, |it| it == *node);
        match operation {
            Read { handle, .. } | Flush { handle, .. } | Release { handle } => *handle == HANDLE,
            ReleaseDir { handle } => *handle == HANDLE,
            _ => self.threads.lock().get(&caller.thread).is_some_and(is_probed),
        }
    }

    pub fn answer(&self, kernel: &Kernel, Request { node, operation, .. }: Request, reply: Reply) {
        match operation {
            // The notice has the kernel ignore these attributes.
            GetAttr { .. } if kernel.notify(Notice::Attributes(node)) => {
                let is_directory = *self.directory.lock() == Some(node);
                let kind = if is_directory { Kind::Directory } else { Kind::File };
                reply.attr(&Inode { ino: node.ino(), kind, ..Inode::default() }, Duration::ZERO)
            }
            Open { .. } | OpenDir => {
                reply.opened(&Opened { direct: true, handle: HANDLE, ..Opened::default() })
            }
            Read { .. } | Flush { .. } | Release { .. } | ReleaseDir { .. } => reply.done(),
            // Refused its ACL, a check of permissions goes by root's powers, and the kernel keeps nothing.
            _ => reply.error(Errno::ACCESS),
        }
    }
}
