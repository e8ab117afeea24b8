//! Waits until the requests that the kernel has queued so far have been handed to the file system.
//!
//! Nobody waits for the answer to a release, so a program can be well past its last `close` of a
//! file before we have heard of it. An echo joins the end of the queue, and so comes after that.

use std::sync::{Arc, Condvar, Mutex, MutexGuard, RwLock, RwLockReadGuard};

use crate::{Kernel, NodeId};

pub struct Queue {
    kernel: Kernel,
    handing: RwLock<()>,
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

    fn echoes(&self) -> MutexGuard<'_, Echoes> {
        self.echoes.lock().expect("nothing panics under this lock")
    }

    /// Must be held from before a request is read until it has been handed on.
    pub(crate) fn begin_handing(&self) -> RwLockReadGuard<'_, ()> {
        self.handing.read().expect("nothing panics under this lock")
    }

    pub(crate) fn hear_echo(&self, number: u64) {
        let mut echoes = self.echoes();
        echoes.heard = echoes.heard.max(number);
        self.echoed.notify_all();
    }

    /// The connection has ended, so no echo will come.
    pub(crate) fn end(&self) {
        self.hear_echo(u64::MAX);
    }

    /// Blocks, and others must be serving requests. If the kernel no longer has this regular file,
    /// all requests about it have been read.
    pub fn wait_for(&self, file: NodeId) {
        let mut echoes = self.echoes();
        let number = echoes.asked + 1;
        if self.kernel.has_unread_requests() && self.kernel.ask_for_echo(file, number).is_ok() {
            echoes.asked = number;
            drop(self.echoed.wait_while(echoes, |echoes| echoes.heard < number));
        } else {
            drop(echoes);
        }
        drop(self.handing.write());
    }
}
