//! Waits until the requests that the kernel has queued so far have been handed to the file system.
//!
//! Nobody waits for the answer to a release, so a program can be well past its last `close` of a
//! file before we have heard of it. An echo joins the end of the queue, and so comes after that.

use std::sync::Arc;

use parking_lot::{Condvar, Mutex, RwLock};

use crate::{Kernel, NodeId};

pub struct Queue {
    kernel: Kernel,
    /// Must be shared from before a request is read until it has been handed on.
    pub(crate) handing: RwLock<()>,
    echoes: Mutex<Echoes>,
    echoed: Condvar,
}

/// They are numbered from one, and come in the order in which they were asked for.
#[derive(Default)]
struct Echoes {
    asked: u64,
    heard: u64,
}

impl Queue {
    pub(crate) fn new(kernel: Kernel) -> Arc<Queue> {
        let (handing, echoes, echoed) = Default::default();
        Arc::new(Queue { kernel, handing, echoes, echoed })
    }

    pub(crate) fn hear_echo(&self, number: u64) {
        let mut echoes = self.echoes.lock();
        echoes.heard = echoes.heard.max(number);
        self.echoed.notify_all();
    }

    /// The connection has ended, so no echo will come.
    pub(crate) fn end(&self) {
        self.hear_echo(u64::MAX);
    }

    /// Blocks, and others must be serving requests. The echo is that of any of these regular files. If the
    /// kernel has none of them any more, all requests about them have been read.
    pub fn wait_for(&self, files: &[NodeId]) {
        let mut echoes = self.echoes.lock();
        let number = echoes.asked + 1;
        let is_asked = |file: &NodeId| self.kernel.ask_for_echo(*file, number).is_ok();
        if self.kernel.has_unread_requests() && files.iter().any(is_asked) {
            echoes.asked = number;
            self.echoed.wait_while(&mut echoes, |echoes| echoes.heard < number);
        }
        drop(echoes);
        drop(self.handing.write());
    }
}
