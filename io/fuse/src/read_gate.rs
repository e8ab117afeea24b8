//! A gate before every read of the file system, for the calls that would otherwise ask us nothing.
//!
//! `sendfile`, `splice`, `copy_file_range` and asynchronous reads use the kernel's size and pages as they
//! are. So a fanotify mark on the superblock has every read wait for our permission, by whatever mount it
//! comes. The gate is **open** for a mount that has an ignore mark, which the first read through it
//! earns. **Shutting** removes all of those at once. That takes no path, no lock and no request, so the
//! [deputy](crate::Deputy) and the watchdog can do it too. `journal/read-gate.md` has the alternatives.
//!
//! A read that waits for another program's group pins the mount's next mark, and a pinned ignore mark applies even
//! after its removal. So the mount's gate has two **leaves**, each a group with such marks, and is shut if either is.
//!
//! An ignore mark overrides every other mark of its group. So a third group has the **gates of single files**,
//! which are marks on their inodes, and which let the mount's gate open again while those files are in doubt.
//!
//! One thread, the **gatekeeper**, takes the reads from the kernel's queue. The kernel opens each one's file for
//! it, which is a request, so the gatekeeper has descriptors of its own as [`apart`](crate::apart) explains.

use std::collections::HashMap;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::sync::{Arc, OnceLock};

use libc::{FAN_MARK_ADD, FAN_MARK_FILESYSTEM, FAN_MARK_FLUSH, FAN_MARK_MOUNT};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{CWD, Mode, OFlags};
use rustix::io::Errno;
use rustix::path::Arg;

use crate::kernel::Generation;
use crate::probers::Probers;
use crate::{NodeId, PAUSE, restart, side_process, sys};

/// How often the gatekeeper looks for reads that have been answered, and the side process whether the file system has gone.
const LOOK_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };
/// How often a gatekeeper with no waiting reads looks whether it is still needed.
const IDLE_LOOK_EVERY: Timespec = Timespec { tv_sec: 5, tv_nsec: 0 };
/// The gatekeeper has no more descriptors than this, besides those of the reads that it keeps waiting.
const OWN_DESCRIPTORS: u64 = 8;

/// The last of the groups is that of the files' gates. The others are the leaves.
const FILES: usize = 2;

/// A call that is waiting at the gate.
#[derive(Clone, Copy, Debug)]
pub struct HeldRead {
    pub node: NodeId,
    /// Zero if it is outside our pid namespace.
    pub thread: u32,
    /// It may come to the others as well, before or afterwards.
    group: usize,
    /// The number of a descriptor of the gatekeeper, by which the kernel knows the call.
    name: RawFd,
}

impl HeldRead {
    pub fn is_at_files_gate(&self) -> bool {
        self.group == FILES
    }
}

/// The fanotify groups, as the side processes share them.
pub(crate) struct Groups {
    /// Those of the mount's gate, and that of the files' own.
    pub descriptors: [OwnedFd; 3],
    /// The most reads that have ever been kept waiting at once.
    pub most_waiting: &'static AtomicU64,
}

pub struct ReadGate {
    groups: Groups,
    answered: OnceLock<Sender<RawFd>>,
}

/// What the gatekeeper can do while it has the file of a read.
pub struct Gates<'a> {
    groups: &'a [OwnedFd; 3],
    file: &'a OwnedFd,
    generation: Generation,
    probers: &'a Probers,
}

impl ReadGate {
    pub(crate) fn new() -> io::Result<ReadGate> {
        ReadGate::of([sys::fanotify_group()?, sys::fanotify_group()?, sys::fanotify_group()?])
    }

    pub(crate) fn of(descriptors: [OwnedFd; 3]) -> io::Result<ReadGate> {
        let groups = Groups { descriptors, most_waiting: &sys::shared_words(1)?[0] };
        Ok(ReadGate { groups, answered: Default::default() })
    }

    pub(crate) fn groups(&self) -> io::Result<Groups> {
        let [first, second, files] = self.groups.descriptors.each_ref().map(OwnedFd::try_clone);
        Ok(Groups { descriptors: [first?, second?, files?], ..self.groups })
    }

    pub(crate) fn start_keeper(
        &self,
        generation: Generation,
        probers: Arc<Probers>,
        judge: impl FnMut(HeldRead, Gates) -> bool + Send + 'static,
    ) -> io::Result<()> {
        let (answered, names) = mpsc::channel();
        self.answered.set(answered).expect("a gate is put up once");
        let Groups { descriptors, most_waiting } = self.groups()?;
        sys::with_only_these(descriptors, move |descriptors| {
            let groups = Groups { descriptors, most_waiting };
            probers.probe(None, || keep(&groups, (generation, &probers), &names, judge))
        })
    }

    pub(crate) fn put_up(&self, hidden_root: OwnedFd) -> io::Result<()> {
        let how = FAN_MARK_ADD | FAN_MARK_FILESYSTEM;
        let mark = |leaf| sys::mark_reads(leaf, how, hidden_root.as_fd(), c".");
        Ok(leaves(&self.groups.descriptors).into_iter().try_for_each(mark)?)
    }

    /// Every read that begins from now on is judged.
    pub fn shut(&self) {
        shut(leaves(&self.groups.descriptors));
    }

    /// Lets a waiting read pass, or fails it. Linux gives `EIO` in place of most errors, and before 6.14 `EPERM`
    /// in place of all. If its caller has been killed, this may end the mount, and so wait for our answers.
    pub fn answer(&self, read: HeldRead, outcome: Result<(), Errno>) {
        let group = &self.groups.descriptors[read.group];
        answer(group.as_fd(), read.name, outcome);
        self.answered.get().inspect(|it| _ = it.send(read.name));
        PAUSE.end_work();
    }

    /// Fails a call that has done nothing yet with any error, or else with `EPERM`. This waits until its thread has run.
    pub fn fail_call(&self, read: HeldRead, error: Errno) {
        let result = (-error.raw_os_error()).into();
        restart::fail_with(read.thread, result, || self.answer(read, Err(Errno::PERM)));
    }

    /// Has the call begin again, or else fail with `EPERM`. It must have done nothing yet. This waits until its thread has run.
    pub fn send_back(&self, read: HeldRead) {
        restart::fail_with(read.thread, restart::AGAIN, || self.answer(read, Err(Errno::PERM)));
    }
}

/// The gatekeeper's work. Returns once the gate has been dropped.
fn keep(
    Groups { descriptors: groups, most_waiting }: &Groups,
    (generation, probers): (Generation, &Probers),
    answered: &Receiver<RawFd>,
    mut judge: impl FnMut(HeldRead, Gates) -> bool,
) {
    let mut waiting = HashMap::new();
    loop {
        let pause = if waiting.is_empty() { IDLE_LOOK_EVERY } else { LOOK_EVERY };
        let have_reads = match answered.try_recv() {
            Ok(name) => {
                waiting.remove(&name);
                continue;
            }
            Err(TryRecvError::Disconnected) => return,
            Err(TryRecvError::Empty) => with_reads(groups.each_ref().map(AsFd::as_fd), pause),
        };
        for (number, group) in have_reads {
            let _work = PAUSE.work();
            let Some((mut file, thread)) = sys::take_read(group) else { continue };
            // This ends with its answer.
            PAUSE.begin_work();
            let name = file.as_raw_fd();
            let node = link_to(&file).into_with_c_str(sys::handle_of).map(|it| NodeId(it.0));
            let gates = Gates { groups, file: &file, generation, probers };
            match node.map(|node| judge(HeldRead { node, thread, group: number, name }, gates)) {
                Ok(false) => {
                    // The number must stay in use, but the file would keep the mount busy.
                    _ = rustix::io::dup2(group, &mut file);
                    waiting.insert(name, file);
                    most_waiting.fetch_max(waiting.len() as u64, SeqCst);
                }
                outcome => {
                    answer(group, name, outcome.map(drop));
                    PAUSE.end_work();
                }
            }
        }
    }
}

/// Waits a moment for a read at any gate. Each group comes with its number.
fn with_reads(
    groups: [BorrowedFd<'_>; 3],
    pause: Timespec,
) -> impl Iterator<Item = (usize, BorrowedFd<'_>)> {
    let mut polled = groups.map(|it| PollFd::from_borrowed_fd(it, PollFlags::IN));
    _ = poll(&mut polled, Some(&pause));
    groups
        .into_iter()
        .enumerate()
        .zip(polled)
        .filter(|(_, it)| !it.revents().is_empty())
        .map(|(it, _)| it)
}

fn leaves([first, second, _]: &[impl AsFd; 3]) -> [BorrowedFd<'_>; 2] {
    [first.as_fd(), second.as_fd()]
}

fn link_to(file: &OwnedFd) -> String {
    format!("/proc/thread-self/fd/{}", file.as_raw_fd())
}

impl Gates<'_> {
    /// Opens the gate of the read's mount. The hidden root's attributes never time out, so this sends no request.
    ///
    /// A read that waits at a file's gate would pin a leaf's mark too. So the files' group first gets a mark there
    /// that does nothing, to be pinned in its place.
    pub fn open_mounts(&self) {
        let ignore = libc::FAN_MARK_IGNORED_MASK | libc::FAN_MARK_IGNORED_SURV_MODIFY;
        let (files, how) = (&self.groups[FILES], FAN_MARK_ADD | FAN_MARK_MOUNT | ignore);
        let hidden_root = sys::open_node(self.file, (NodeId::ROOT.0, 0), OFlags::PATH);
        _ = hidden_root.and_then(|it| {
            sys::mark(files.as_fd(), (how, libc::FAN_OPEN_EXEC), it.as_fd(), c".")?;
            let open = |leaf| sys::mark_reads(leaf, how, it.as_fd(), c".");
            leaves(self.groups).into_iter().try_for_each(open)
        });
    }

    /// Gives a file or a directory a gate of its own, and calls `then`. The gate goes when the kernel forgets the
    /// inode, or lets go of any name of it while it counts no link.
    pub fn put_up_for(&self, node: NodeId, then: impl FnOnce()) {
        let open = |flags| sys::open_node(self.file, (node.0, self.generation.of(node)), flags);
        *self.probers.directory.lock() = open(OFlags::PATH | OFlags::DIRECTORY).ok().map(|_| node);
        if let Ok(file) = open(OFlags::PATH)
            && self.mark(&file, FAN_MARK_ADD | libc::FAN_MARK_EVICTABLE).is_ok()
        {
            then()
        }
    }

    /// Takes away the gate of the read's file.
    pub fn take_down_files(&self) {
        _ = self.mark(self.file, libc::FAN_MARK_REMOVE);
    }

    fn mark(&self, file: &OwnedFd, how: u32) -> Result<(), Errno> {
        link_to(file)
            .into_with_c_str(|it| sys::mark_reads(self.groups[FILES].as_fd(), how, CWD, it))
    }
}

pub(crate) fn shut(leaves: [BorrowedFd; 2]) {
    for leaf in leaves {
        _ = sys::mark_reads(leaf, FAN_MARK_FLUSH | FAN_MARK_MOUNT, CWD, c".");
    }
}

fn answer(group: BorrowedFd, name: RawFd, outcome: Result<(), Errno>) {
    let send = |verdict: u32| {
        rustix::io::write(group, [name as u32, verdict].map(u32::to_ne_bytes).as_flattened())
    };
    let deny = |error: Errno| send(libc::FAN_DENY | (error.raw_os_error() as u32) << 24);
    _ = match outcome {
        Ok(()) => send(libc::FAN_ALLOW),
        Err(error) => deny(error).or_else(|_| deny(Errno::IO)).or_else(|_| send(libc::FAN_DENY)),
    };
}

/// What `/proc` shows of the mount's group. Nothing here allocates or locks.
pub(crate) struct Marks(OwnedFd);

impl Marks {
    pub fn of(group: BorrowedFd) -> Result<Marks, Errno> {
        let (flags, number) = (OFlags::RDONLY, rustix::path::DecInt::from_fd(group));
        let all = rustix::fs::open(c"/proc/self/fdinfo", flags, Mode::empty())?;
        rustix::fs::openat(all, number.as_c_str(), flags, Mode::empty()).map(Marks)
    }

    /// They are until the file system has gone.
    pub fn are_on_a_file_system(&self) -> bool {
        let mut text = [0; 512];
        let len = rustix::io::pread(&self.0, &mut text, 0).unwrap_or(0);
        text[..len].windows(5).any(|it| it == b"sdev:")
    }
}

/// The connection has ended, but files may stay open. The gate lasts only as long as its group, so this leaves
/// a process behind that fails every read until the file system has gone. It neither allocates nor locks.
pub(crate) fn fail_all_reads(groups: [BorrowedFd; 3], most_waiting: &AtomicU64) {
    _ = side_process::fork(c"fuse-gate", groups, |groups| {
        let Ok(marks) = Marks::of(groups[0]) else { return };
        let is_mounted = || marks.are_on_a_file_system();
        if is_mounted() {
            _ = side_process::let_go_of_all_mounts();
        }
        while is_mounted() {
            shut(leaves(&groups));
            // Those that the gatekeeper had taken.
            for name in 0..most_waiting.load(SeqCst) + OWN_DESCRIPTORS {
                groups.iter().for_each(|group| answer(*group, name as RawFd, Err(Errno::IO)));
            }
            // The kernel fails a read itself if it cannot open the file.
            for (_, group) in with_reads(groups, LOOK_EVERY) {
                if let Some((file, _)) = sys::take_read(group) {
                    answer(group, file.as_raw_fd(), Err(Errno::IO));
                }
            }
        }
    });
}
