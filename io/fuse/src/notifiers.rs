//! Threads that send the notices which can wait for one of our own answers.
//!
//! On an old kernel no signal ends such a wait. If the waiting thread shared our descriptors, it would
//! keep them open after we had been killed, and the request that it waits for would never end. A notifier
//! has only a clone of the connection. So our own descriptor closes, which fails the requests that we
//! had read. The notifier then ends too, and the connection with it, even if the watchdog is dead.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::sys;

/// Our own threads that wait for a notice bound the busy ones.
const IDLE_MAX: usize = 16;

type Write = Box<dyn FnOnce(&OwnedFd) -> Result<(), Errno> + Send>;
type Job = (Write, Sender<Result<(), Errno>>);

#[derive(Default)]
pub(crate) struct Notifiers {
    idle: Mutex<Vec<Sender<Job>>>,
}

impl Notifiers {
    /// Blocks until the notice has been written. Without a notifier, this thread writes it.
    pub fn send(
        &self,
        device: &OwnedFd,
        write: impl FnOnce(&OwnedFd) -> Result<(), Errno> + Send + 'static,
    ) -> Result<(), Errno> {
        let idle = self.idle.lock().pop();
        let Some(notifier) = idle.or_else(|| spawn(device)) else { return write(device) };
        let (tell, told) = mpsc::channel();
        notifier.send((Box::new(write), tell)).expect("a notifier stays while it can be reached");
        let outcome = told.recv().expect("a notifier answers");
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_MAX {
            idle.push(notifier);
        }
        outcome
    }
}

fn spawn(device: &OwnedFd) -> Option<Sender<Job>> {
    let (notifier, jobs) = mpsc::channel::<Job>();
    let work = move |clone: OwnedFd| {
        jobs.into_iter().for_each(|(write, tell)| _ = tell.send(write(&clone)));
    };
    sys::with_only(sys::clone_connection(device).ok()?, work).ok().map(|()| notifier)
}
