//! How `baton run` learns of every mount on which its task writes, by whatever path and in whatever namespace.
//!
//! The task inherits a [`TaskMark`], which names a socket. Before a mount lets a marked process open a file for
//! writing, it sends its device and its [loss stamp](Client::loss_stamp) there.

use std::io::{self, ErrorKind};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::{Duration, Instant};

use baton_client::Client;
use baton_fuse::{Device, Errno};
use parking_lot::Mutex;
use rustc_hash::FxHashSet;

use crate::caller::processes;
use crate::convert::Result;

/// Any may be told again.
const TOLD_MAX: usize = 1 << 12;
const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_millis(10);
/// The socket is a user's, and the kernel holds the directory's lock while a `create` waits.
const WAIT_FOR_ROOM_MAX: Duration = Duration::from_secs(1);

/// A value of `RLIMIT_LOCKS`, which every child inherits and Linux does not enforce.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct TaskMark(pub u64);

impl TaskMark {
    const RANDOM_BITS: u32 = 48;
    const SIGN: u64 = 0x0BA7;

    pub fn new(random: u64) -> TaskMark {
        TaskMark(
            (TaskMark::SIGN << TaskMark::RANDOM_BITS) | (random % (1 << TaskMark::RANDOM_BITS)),
        )
    }

    fn of(thread: u32) -> Option<TaskMark> {
        let limit = processes::limit_on_locks(thread)?;
        (limit >> TaskMark::RANDOM_BITS == TaskMark::SIGN).then_some(TaskMark(limit))
    }

    pub fn address(self) -> SocketAddr {
        SocketAddr::from_abstract_name(format!("baton-run-{:x}", self.0)).expect("it is short")
    }

    /// The device and the stamp in a mount's message.
    pub fn read(message: &[u8]) -> Option<(Device, Vec<u8>)> {
        let (device, stamp) = str::from_utf8(message).ok()?.split_once(' ')?;
        Some((Device::parse(device)?, stamp.into()))
    }
}

#[derive(Default)]
pub struct Supervisors {
    told: Mutex<FxHashSet<TaskMark>>,
}

impl Supervisors {
    /// The thread is about to open a file for writing, which it must not do if this fails.
    pub async fn tell(&self, thread: u32, device: Device, client: &Client) -> Result<()> {
        let Some(mark) = TaskMark::of(thread) else {
            return Ok(());
        };
        let began = Instant::now();
        while let Err(error) = self.tell_once(mark, device, client) {
            if error.kind() != ErrorKind::WouldBlock || began.elapsed() > WAIT_FOR_ROOM_MAX {
                Err(Errno::IO)?;
            }
            tokio::time::sleep(LOOK_FOR_ROOM_EVERY).await;
        }
        Ok(())
    }

    /// It does not wait. However many threads a task has, we take one of the few places in its socket.
    fn tell_once(&self, mark: TaskMark, device: Device, client: &Client) -> io::Result<()> {
        if self.told.lock().contains(&mark) {
            return Ok(());
        }
        let message = format!("{device} {}", client.loss_stamp());
        let socket = UnixDatagram::unbound()?;
        socket.set_nonblocking(true)?;
        let told = &mut *self.told.lock();
        if told.len() == TOLD_MAX {
            told.clear();
        }
        if !told.contains(&mark) {
            match socket.send_to_addr(message.as_bytes(), &mark.address()) {
                // It has ended, or has another network.
                Err(error) if error.kind() == ErrorKind::ConnectionRefused => {}
                sent => _ = sent?,
            }
            told.insert(mark);
        }
        Ok(())
    }
}
