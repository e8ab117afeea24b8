//! Threads that send the notices which can wait for one of our own answers.
//!
//! On an old kernel no signal ends such a wait. If the waiting thread shared our descriptors, it would
//! keep them open after we had been killed, and the request that it waits for would never end. A courier
//! has only a clone of the connection. So our own descriptor closes, which fails the requests that we
//! had read. The courier then ends too, and the connection with it, even if the watchdog is dead.

use std::os::fd::OwnedFd;
use std::sync::mpsc::{self, Sender};

use parking_lot::Mutex;
use rustix::io::Errno;

use crate::sys;

/// Our own threads that wait for a notice bound the busy ones.
const IDLE_MAX: usize = 16;

type Write = Box<dyn FnOnce(&OwnedFd) -> Result<(), Errno> + Send>;
type Errand = (Write, Sender<Result<(), Errno>>);

#[derive(Default)]
pub(crate) struct Couriers {
    idle: Mutex<Vec<Sender<Errand>>>,
}

impl Couriers {
    /// Blocks until the notice has been written. Without a courier, this thread writes it.
    pub fn send(
        &self,
        device: &OwnedFd,
        write: impl FnOnce(&OwnedFd) -> Result<(), Errno> + Send + 'static,
    ) -> Result<(), Errno> {
        let idle = self.idle.lock().pop();
        let Some(courier) = idle.or_else(|| hire(device)) else { return write(device) };
        let (tell, told) = mpsc::channel();
        courier.send((Box::new(write), tell)).expect("a courier stays while it can be reached");
        let outcome = told.recv().expect("a courier answers");
        let mut idle = self.idle.lock();
        if idle.len() < IDLE_MAX {
            idle.push(courier);
        }
        outcome
    }
}

fn hire(device: &OwnedFd) -> Option<Sender<Errand>> {
    let (courier, errands) = mpsc::channel::<Errand>();
    let work = move |clone: OwnedFd| {
        errands.into_iter().for_each(|(write, tell)| _ = tell.send(write(&clone)));
    };
    sys::with_only(sys::clone_connection(device).ok()?, work).ok().map(|()| courier)
}
