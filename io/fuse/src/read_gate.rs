//! A gate before every read of the file system, for the calls that would otherwise ask us nothing.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads use the kernel's size and pages as they
//! are. So a fanotify mark on the superblock has every read wait for our permission, by whatever mount it
//! comes. The gate is **open** for a mount that has an ignore mark, which the first read through it
//! earns. **Shutting** removes all of those at once. That takes no path, no lock and no request, so the
//! [deputy](crate::Deputy) and the watchdog can do it too. `journal/read-gate.md` has the alternatives.
//!
//! One thread, the **keeper**, takes the reads from the kernel's queue. The kernel opens each one's file for
//! it, which is a request, so the keeper has descriptors of its own as [`apart`](crate::apart) explains.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, OnceLock};

use libc::{FAN_MARK_ADD, FAN_MARK_FILESYSTEM, FAN_MARK_FLUSH, FAN_MARK_MOUNT};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Errno;
use rustix::path::Arg;

use crate::request::Header;
use crate::{HandleId, NodeId, Opened, Operation, Reply, restart, side_process, sys};

/// Of the files that the kernel opens for the keeper.
const HANDLE: HandleId = HandleId(u64::MAX - 1);
/// How often the keeper looks whether it is still needed, and its heir whether the file system has gone.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// The keeper has no more descriptors than this, besides those of the reads that it keeps waiting.
const OWN_DESCRIPTORS: u64 = 8;

/// A call that is waiting at the gate.
#[derive(Clone, Copy, Debug)]
pub struct HeldRead {
    pub node: NodeId,
    /// Zero if it is outside our pid namespace.
    pub thread: u32,
    /// See [`ReadGate::arrivals`].
    pub number: u64,
    /// The number of a descriptor of the keeper, by which the kernel knows the call.
    name: RawFd,
}

/// The fanotify group, as the side processes share it.
pub(crate) struct Group {
    pub descriptor: OwnedFd,
    /// The most reads that have ever been kept waiting at once.
    pub most_waiting: &'static AtomicU64,
}

pub struct ReadGate {
    group: Group,
    keeper: Arc<Keeper>,
    answered: OnceLock<Sender<RawFd>>,
}

#[derive(Default)]
struct Keeper {
    thread: AtomicU32,
    /// Counts a read before it leaves the queue.
    taken: AtomicU64,
}

impl ReadGate {
    pub(crate) fn new() -> io::Result<ReadGate> {
        let most_waiting = &sys::shared_words(1)?[0];
        let group = Group { descriptor: sys::fanotify_group()?, most_waiting };
        Ok(ReadGate { group, keeper: Arc::default(), answered: Default::default() })
    }

    pub(crate) fn group(&self) -> io::Result<Group> {
        Ok(Group { descriptor: self.group.descriptor.try_clone()?, ..self.group })
    }

    pub(crate) fn put_up(
        &self,
        hidden_root: OwnedFd,
        judge: impl FnMut(HeldRead, &dyn Fn()) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let (keeper, (answered, names)) = (self.keeper.clone(), mpsc::channel());
        self.answered.set(answered).expect("a gate is put up once");
        let Group { descriptor, most_waiting } = self.group()?;
        sys::with_only(descriptor, move |descriptor| {
            keeper.keep(&Group { descriptor, most_waiting }, &names, judge)
        })?;
        let how = FAN_MARK_ADD | FAN_MARK_FILESYSTEM;
        Ok(sys::mark_reads(self.group.descriptor.as_fd(), how, hidden_root.as_fd())?)
    }

    /// Every read that begins from now on is judged.
    pub fn shut(&self) {
        shut(self.group.descriptor.as_fd());
    }

    /// Every read that has come to the gate so far has a lower number than this.
    pub fn arrivals(&self) -> u64 {
        let bytes = rustix::io::ioctl_fionread(&self.group.descriptor).expect("a group counts");
        bytes / size_of::<libc::fanotify_event_metadata>() as u64 + self.keeper.taken.load(SeqCst)
    }

    /// Lets a waiting read pass, or fails it. Linux gives `EPERM` in place of most errors, and before 6.14 of
    /// all. If its caller has been killed, this may end the mount, and so wait for our answers.
    pub fn answer(&self, read: HeldRead, outcome: Result<(), Errno>) {
        answer(self.group.descriptor.as_fd(), read.name, outcome);
        self.answered.get().inspect(|it| _ = it.send(read.name));
    }

    /// Has the call begin again, or else fail with `EPERM`. It must have done nothing yet. This waits until its thread has run.
    pub fn send_back(&self, read: HeldRead) {
        restart::fail_and_restart(read.thread, || self.answer(read, Err(Errno::PERM)));
    }

    /// Answers the request if it is about a file that was opened for the keeper, which never uses it.
    pub(crate) fn serve(
        &self,
        header: &Header,
        operation: &Operation,
        reply: Reply,
    ) -> Option<Reply> {
        let is_keepers = || header.caller.thread == self.keeper.thread.load(SeqCst);
        match *operation {
            Operation::Open { .. } if header.caller.thread != 0 && is_keepers() => {
                let (direct, keep_pages) = (true, true);
                reply.opened(&Opened { handle: HANDLE, direct, keep_pages, flush_on_close: false })
            }
            Operation::Flush { handle: HANDLE, .. } | Operation::Release { handle: HANDLE } => {
                reply.done()
            }
            _ => return Some(reply),
        }
        None
    }
}

impl Keeper {
    /// Returns once the gate has been dropped.
    fn keep(
        &self,
        Group { descriptor: group, most_waiting }: &Group,
        answered: &Receiver<RawFd>,
        mut judge: impl FnMut(HeldRead, &dyn Fn()) -> bool,
    ) {
        self.thread.store(rustix::thread::gettid().as_raw_pid() as u32, SeqCst);
        let mut waiting = HashMap::new();
        loop {
            match answered.try_recv() {
                Ok(name) => _ = waiting.remove(&name),
                Err(TryRecvError::Disconnected) => return,
                Err(TryRecvError::Empty) if has_reads(group.as_fd()) => {
                    let number = self.taken.fetch_add(1, SeqCst);
                    let Some((mut file, thread)) = sys::take_read(group.as_fd()) else { continue };
                    let name = file.as_raw_fd();
                    let path = format!("/proc/thread-self/fd/{name}");
                    let node = path.into_with_c_str(sys::node_of).map(NodeId);
                    let open = || _ = open_for(group.as_fd(), &file);
                    // Our own reads ask for no bytes.
                    let passes = |node| {
                        sys::is_our_thread(thread)
                            || judge(HeldRead { node, thread, number, name }, &open)
                    };
                    match node.map(passes) {
                        Ok(false) => {
                            // The number must stay in use, but the file would keep the mount busy.
                            _ = rustix::io::dup2(group, &mut file);
                            waiting.insert(name, file);
                            most_waiting.fetch_max(waiting.len() as u64, SeqCst);
                        }
                        outcome => answer(group.as_fd(), name, outcome.map(drop)),
                    }
                }
                Err(TryRecvError::Empty) => {}
            }
        }
    }
}

fn has_reads(group: BorrowedFd) -> bool {
    poll(&mut [PollFd::new(&group, PollFlags::IN)], Some(&LOOK_EVERY)) == Ok(1)
}

/// The kernel checks the permissions of what is marked. The hidden root's never time out, so this sends no request.
fn open_for(group: BorrowedFd, file: &OwnedFd) -> Result<(), Errno> {
    let hidden_root = sys::open_node(file, (NodeId::ROOT.0, 0), OFlags::PATH)?;
    let ignore = libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
    sys::mark_reads(group, FAN_MARK_ADD | FAN_MARK_MOUNT | ignore, hidden_root.as_fd())
}

pub(crate) fn shut(group: BorrowedFd) {
    _ = sys::mark_reads(group, FAN_MARK_FLUSH | FAN_MARK_MOUNT, CWD);
}

fn answer(group: BorrowedFd, name: RawFd, outcome: Result<(), Errno>) {
    let send = |verdict: u32| {
        rustix::io::write(group, [name as u32, verdict].map(u32::to_ne_bytes).as_flattened())
    };
    _ = match outcome {
        Ok(()) => send(libc::FAN_ALLOW),
        Err(error) => send(libc::FAN_DENY | (error.raw_os_error() as u32) << 24)
            .or_else(|_| send(libc::FAN_DENY)),
    };
}

/// The connection has ended, but files may stay open. The gate lasts only as long as its group, so this leaves
/// a process behind that fails every read until the file system has gone. It neither allocates nor locks.
pub(crate) fn fail_all_reads(group: BorrowedFd, most_waiting: &AtomicU64) {
    _ = side_process::fork(c"fuse-gate", [group], |[group]| {
        let Ok(marks) = rustix::fs::open(c"/proc/self/fdinfo/0", OFlags::RDONLY, Mode::empty())
        else {
            return;
        };
        let is_mounted = || {
            let mut text = [0; 512];
            let len = rustix::io::pread(&marks, &mut text, 0).unwrap_or(0);
            text[..len].windows(5).any(|it| it == b"sdev:")
        };
        if is_mounted() {
            _ = side_process::let_go_of_all_mounts();
        }
        while is_mounted() {
            shut(group);
            // Those that the keeper had taken.
            for name in 0..most_waiting.load(SeqCst) + OWN_DESCRIPTORS {
                answer(group, name as RawFd, Err(Errno::IO));
            }
            // The kernel fails a read itself if it cannot open the file.
            if has_reads(group)
                && let Some((file, _)) = sys::take_read(group)
            {
                answer(group, file.as_raw_fd(), Err(Errno::IO));
            }
        }
    });
}
