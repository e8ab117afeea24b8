//! What no safe wrapper offers: loop devices, mount namespaces, file handles, a thread's own
//! descriptors, whose a thread is, a write that faults, and processes that outlive us.
#![allow(unsafe_code)]

use std::ffi::{CStr, CString};
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::PathBuf;
use std::sync::atomic::AtomicU64;

use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, WaitOptions};

/// `struct loop_config` of `<linux/loop.h>`, with the fields that stay zero run together.
#[repr(C)]
struct LoopConfig {
    backing: u32,
    block_size: u32,
    before_flags: [u32; 13],
    flags: u32,
    after_flags: [u32; 60],
}

/// Whether the thread is one of this process's. It needs no `/proc`.
pub fn is_our_thread(thread: u32) -> bool {
    // SAFETY: it takes no pointer, and signal zero is only checked, never sent.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread, 0) == 0 }
}

/// An empty file that lives in memory.
pub fn memory_file() -> io::Result<File> {
    Ok(File::from(rustix::fs::memfd_create("fuse", MemfdFlags::CLOEXEC)?))
}

/// Makes a loop device, which lasts until its last user closes it.
pub fn loop_device(backing: &File) -> io::Result<(PathBuf, File)> {
    const LOOP_CONFIGURE: libc::Ioctl = 0x4C0A;
    const LOOP_CTL_GET_FREE: libc::Ioctl = 0x4C82;
    const AUTOCLEAR: u32 = 4;
    const ATTEMPTS: usize = 100;
    const { assert!(size_of::<LoopConfig>() == 304) };

    let config = LoopConfig {
        backing: backing.as_raw_fd() as u32,
        block_size: 0,
        before_flags: [0; 13],
        flags: AUTOCLEAR,
        after_flags: [0; 60],
    };
    let control = File::open("/dev/loop-control")?;
    for _ in 0..ATTEMPTS {
        // SAFETY: this request takes no argument.
        let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE) };
        if number < 0 {
            return Err(io::Error::last_os_error());
        }
        let path = loop_node(number)?;
        let configured = File::options().read(true).write(true).open(&path).and_then(|device| {
            // SAFETY: the kernel reads one `loop_config`, which outlives the call.
            let status = unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE, &config) };
            if status == 0 { Ok(device) } else { Err(io::Error::last_os_error()) }
        });
        match configured {
            // Someone else was quicker to the free device, or it is still being cleared.
            Err(error) if matches!(error.raw_os_error(), Some(libc::EBUSY | libc::ENXIO)) => {
                std::thread::sleep(std::time::Duration::from_millis(1));
            }
            result => return result.map(|device| (path, device)),
        }
    }
    Err(io::ErrorKind::ResourceBusy.into())
}

/// A container's `/dev` has only the devices that there were when it started.
fn loop_node(number: i32) -> io::Result<PathBuf> {
    let path = PathBuf::from(format!("/dev/loop{number}"));
    if !path.exists() {
        let numbers = std::fs::read_to_string(format!("/sys/block/loop{number}/dev"))?;
        let parse = |(major, minor): (&str, &str)| major.parse().ok().zip(minor.parse().ok());
        let (major, minor) = numbers.trim().split_once(':').and_then(parse).ok_or(Errno::NODEV)?;
        let (kind, device) = (FileType::BlockDevice, rustix::fs::makedev(major, minor));
        match rustix::fs::mknodat(CWD, &path, kind, Mode::RUSR | Mode::WUSR, device) {
            Ok(()) | Err(Errno::EXIST) => {}
            Err(error) => return Err(error.into()),
        }
    }
    Ok(path)
}

fn last_errno() -> Errno {
    Errno::from_io_error(&io::Error::last_os_error()).unwrap_or(Errno::IO)
}

/// Opens an inode of the FUSE file system that `mount` is on.
pub fn open_node(
    mount: &OwnedFd,
    (node, generation): (u64, u32),
    flags: OFlags,
) -> Result<OwnedFd, Errno> {
    const FILEID_INO64_GEN: u32 = 0x81;
    // `struct file_handle`: its length and kind, then the node id and its generation.
    let handle = [12, FILEID_INO64_GEN, (node >> 32) as u32, node as u32, generation];
    let flags = (flags | OFlags::CLOEXEC).bits();
    // SAFETY: the kernel reads as much of `handle` as it says, and returns a descriptor of our own.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, mount.as_raw_fd(), &handle, flags) {
            -1 => Err(last_errno()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// The node of a FUSE file system to which this path leads. It sends that file system no request.
pub fn node_of(path: &CStr) -> Result<u64, Errno> {
    // `struct file_handle`, as above.
    let (mut handle, mut mount) = ([12u32, 0, 0, 0, 0], 0i32);
    let (cwd, follow) = (libc::AT_FDCWD, libc::AT_SYMLINK_FOLLOW);
    // SAFETY: the kernel writes no more of `handle` than it says, and one number.
    let status = unsafe {
        let call = libc::SYS_name_to_handle_at;
        libc::syscall(call, cwd, path.as_ptr(), &raw mut handle, &raw mut mount, follow)
    };
    if status == 0 {
        Ok(u64::from(handle[2]) << 32 | u64::from(handle[3]))
    } else {
        Err(last_errno())
    }
}

/// Gives the calling thread a copy of its mount namespace.
pub fn unshare_mounts() -> Result<(), Errno> {
    // SAFETY: the table of descriptors stays shared, so every thread's descriptors remain valid.
    match unsafe { libc::unshare(libc::CLONE_NEWNS) } {
        -1 => Err(last_errno()),
        _ => Ok(()),
    }
}

/// Starts a thread whose table of descriptors is its own, and has only this one and the standard
/// three. The descriptor is then closed as soon as that thread is killed, whatever others wait for.
///
/// `work` must use no other descriptor, and must hand this one to no other thread.
pub fn with_only(
    descriptor: OwnedFd,
    work: impl FnOnce(OwnedFd) + Send + 'static,
) -> io::Result<()> {
    with_only_these([descriptor], |[descriptor]| work(descriptor))
}

fn with_only_these<const N: usize>(
    descriptors: [OwnedFd; N],
    work: impl FnOnce([OwnedFd; N]) + Send + 'static,
) -> io::Result<()> {
    let kept = descriptors.each_ref().map(|it| it.as_raw_fd() as u32);
    let (mut in_order, (tell, outcome)) = (kept, std::sync::mpsc::channel());
    in_order.sort_unstable();
    let close = |first: u32, last: u32, flags: u32| {
        // SAFETY: it closes only copies, in a table that no other thread has.
        match unsafe { libc::syscall(libc::SYS_close_range, first, last, flags) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    };
    std::thread::Builder::new().spawn(move || {
        let unshared = close(in_order[N - 1] + 1, u32::MAX, libc::CLOSE_RANGE_UNSHARE);
        let has_own_table = unshared.is_ok();
        let _ = tell.send(unshared);
        if has_own_table {
            let mut first = 3;
            for next in in_order {
                let _ = close(first, next.saturating_sub(1), 0);
                first = next + 1;
            }
            // SAFETY: these copies are open, and nothing else owns them.
            work(kept.map(|it| unsafe { OwnedFd::from_raw_fd(it as i32) }));
        }
    })?;
    outcome.recv().map_err(io::Error::other)?
}

/// Makes a call on our own mount from a thread that has only the three standard descriptors. No signal
/// ends the wait for a request that we have read, so a thread that shared the connection's descriptor
/// would keep that open for good if we were killed. If no thread can be started, this one makes the call.
///
/// `call` must use no descriptor that it has not opened, hand none on, and wake no task.
pub fn apart<T: Send>(call: impl Fn() -> T + Sync) -> T {
    let alone = || {
        // SAFETY: it closes only copies, in a table that no other thread has, or else nothing.
        unsafe { libc::syscall(libc::SYS_close_range, 3, u32::MAX, libc::CLOSE_RANGE_UNSHARE) };
        call()
    };
    std::thread::scope(|scope| match std::thread::Builder::new().spawn_scoped(scope, alone) {
        Ok(thread) => thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)),
        Err(_) => call(),
    })
}

/// Dirties the first page of a file through a shared mapping, in a child process.
///
/// The store can wait for a write-back of that page, with its address space locked. If that space
/// were ours, the threads that are to answer the write-back could be waiting for the lock.
pub fn store_through_a_mapping(file: &File) -> Result<(), Errno> {
    let (tell, has_stored) = std::sync::mpsc::channel();
    let store = move |file: OwnedFd| {
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the child makes only system calls, and never returns. The kernel makes the store,
        // so a fault, or a mapping that has failed, is no signal.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                let (anywhere, file) = (std::ptr::null_mut(), file.as_raw_fd());
                let page = libc::mmap(anywhere, 1, access, libc::MAP_SHARED, file, 0);
                libc::_exit((libc::syscall(libc::SYS_getrandom, page, 1, 0) != 1).into());
            }
            child
        };
        let Some(child) = Pid::from_raw(child.max(0)) else { return };
        let wait = || rustix::process::waitpid(Some(child), WaitOptions::empty());
        let ended = rustix::io::retry_on_intr(wait).ok().flatten();
        let _ = tell.send(ended.is_some_and(|(_, status)| status.exit_status() == Some(0)));
    };
    file.try_clone().and_then(|file| with_only(file.into(), store)).map_err(|_| Errno::IO)?;
    if has_stored.recv() == Ok(true) { Ok(()) } else { Err(Errno::FAULT) }
}

/// Writes `bytes`, followed by one byte from an address at which there is none.
pub fn write_with_unreadable_byte(device: &impl AsRawFd, bytes: &[u8]) -> Result<(), Errno> {
    let pieces = [
        libc::iovec { iov_base: bytes.as_ptr().cast_mut().cast(), iov_len: bytes.len() },
        libc::iovec { iov_base: std::ptr::null_mut(), iov_len: 1 },
    ];
    // SAFETY: the kernel only reads, and answers a bad address with `EFAULT`.
    match unsafe { libc::writev(device.as_raw_fd(), pieces.as_ptr(), 2) } {
        -1 => Err(last_errno()),
        _ => Ok(()),
    }
}

/// Leaves a tiny process behind that runs `last_act` when this one dies. Its only descriptors are the
/// two given, as numbers 0 and 1. It is a fork of many threads, so `last_act` may neither allocate nor lock.
pub fn when_we_die(
    descriptors: [OwnedFd; 2],
    last_act: impl FnOnce([BorrowedFd; 2]) + Send + 'static,
) -> io::Result<()> {
    // The child is told when the thread that forked it ends, so that thread does nothing else.
    // Nor does it share our descriptors: the last thread that does must close them, and may wait.
    with_only_these(descriptors, |descriptors| {
        let parent = std::process::id() as libc::pid_t;
        let status =
            std::fs::read_link("/proc/self").map(|it| format!("/proc/{}/status", it.display()));
        let status = CString::new(status.unwrap_or_default()).unwrap_or_default();
        // SAFETY: the child makes only async-signal-safe calls, on its own stack, and never returns.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                let mut signals = std::mem::zeroed();
                libc::sigfillset(&mut signals);
                libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
                libc::setsid();
                libc::prctl(libc::PR_SET_NAME, c"fuse-watchdog".as_ptr());
                libc::dup2(descriptors[0].as_raw_fd(), 0);
                libc::dup2(descriptors[1].as_raw_fd(), 1);
                libc::syscall(libc::SYS_close_range, 2, u32::MAX, 0);
                // This signal also wakes it if it has been stopped. Others may send it too.
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGCONT);
                libc::sigemptyset(&mut signals);
                libc::sigaddset(&mut signals, libc::SIGCONT);
                let mut signal: libc::siginfo_t = std::mem::zeroed();
                let second = libc::timespec { tv_sec: 1, tv_nsec: 0 };
                while libc::getppid() == parent
                    && !is_dumping_core(&status)
                    && (libc::sigtimedwait(&signals, &mut signal, &second) < 0
                        || signal.si_pid() != parent)
                {}
                last_act([BorrowedFd::borrow_raw(0), BorrowedFd::borrow_raw(1)]);
                libc::_exit(0);
            }
            child
        };
        drop(descriptors);
        if let Some(child) = Pid::from_raw(child.max(0)) {
            let wait = || rustix::process::waitpid(Some(child), WaitOptions::empty());
            let _ = rustix::io::retry_on_intr(wait);
        }
    })
}

/// Zeroed words that are shared with the processes which we fork from now on. They are never freed.
pub fn shared_words(count: usize) -> io::Result<&'static [AtomicU64]> {
    let (len, access) = (count * size_of::<AtomicU64>(), libc::PROT_READ | libc::PROT_WRITE);
    let flags = libc::MAP_SHARED | libc::MAP_ANONYMOUS | libc::MAP_NORESERVE;
    // SAFETY: the mapping is new, aligned and that long, and is used only through these atomics.
    unsafe {
        match libc::mmap(std::ptr::null_mut(), len, access, flags, -1, 0) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            words => Ok(std::slice::from_raw_parts(words.cast(), count)),
        }
    }
}

/// Runs `work` in a tiny process that is killed when this one dies, and is otherwise as in [`when_we_die`].
pub fn while_we_live(
    descriptor: OwnedFd,
    mut work: impl FnMut(BorrowedFd) + Send + 'static,
) -> io::Result<()> {
    with_only(descriptor, move |descriptor| {
        let parent = std::process::id() as libc::pid_t;
        // SAFETY: the child makes only async-signal-safe calls, on its own stack, and never returns.
        let child = unsafe {
            let child = libc::fork();
            if child == 0 {
                let mut signals = std::mem::zeroed();
                libc::sigfillset(&mut signals);
                libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
                libc::setsid();
                libc::prctl(libc::PR_SET_NAME, c"fuse-deputy".as_ptr());
                libc::dup2(descriptor.as_raw_fd(), 0);
                libc::syscall(libc::SYS_close_range, 1, u32::MAX, 0);
                libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGKILL);
                if libc::getppid() == parent {
                    work(BorrowedFd::borrow_raw(0));
                }
                libc::_exit(0);
            }
            child
        };
        drop(descriptor);
        if let Some(child) = Pid::from_raw(child.max(0)) {
            let wait = || rustix::process::waitpid(Some(child), WaitOptions::empty());
            let _ = rustix::io::retry_on_intr(wait);
        }
    })
}

/// Places for child processes that each make a few `write`s, and share our memory and descriptors.
/// Starting one neither allocates nor locks.
pub struct Writers<T>(Box<[MaybeUninit<Writer<T>>]>);

type Errand<T> = (Pid, i32, fn(T, BorrowedFd), T);

#[repr(C, align(16))]
struct Writer<T> {
    stack: [u8; 16 << 10],
    errand: Errand<T>,
}

impl<T: Copy + Send + 'static> Writers<T> {
    pub fn new(places: usize) -> Writers<T> {
        Writers(Box::new_uninit_slice(places))
    }

    /// The place's last child must have been waited for. It is killed if we end first, and our memory outlasts us.
    /// `work` may neither allocate nor lock, and shares `errno` with the others.
    pub fn start(
        &mut self,
        place: usize,
        to: BorrowedFd,
        (work, what): (fn(T, BorrowedFd), T),
    ) -> Option<Pid> {
        extern "C" fn write<T>(errand: *mut libc::c_void) -> i32 {
            // SAFETY: `start` has written it, and nobody writes it again while this runs.
            let (parent, to, work, what) = unsafe { errand.cast::<Errand<T>>().read() };
            let _ = rustix::process::set_parent_process_death_signal(Some(Signal::KILL));
            if rustix::process::getppid() != Some(parent) {
                return 1;
            }
            // SAFETY: it is only passed to the kernel.
            work(what, unsafe { BorrowedFd::borrow_raw(to) });
            0
        }
        let (writer, flags) = (self.0[place].as_mut_ptr(), libc::CLONE_VM | libc::CLONE_FILES);
        // SAFETY: the stack grows down from the errand, and the child has both for itself.
        let child = unsafe {
            let errand = &raw mut (*writer).errand;
            errand.write((rustix::process::getpid(), to.as_raw_fd(), work, what));
            libc::clone(write::<T>, errand.cast(), flags | libc::SIGCHLD, errand.cast())
        };
        Pid::from_raw(child.max(0))
    }
}

/// A line for each hierarchy, such as `0::/system.slice`.
pub fn own_control_groups() -> String {
    std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default()
}

/// A process that crashes waits for all of its threads to stop, and until then none of them ends.
fn is_dumping_core(status: &CStr) -> bool {
    const SIGN: &[u8] = b"\nCoreDumping:\t1";
    let mut text = [0; 16 << 10];
    let file = rustix::fs::open(status, OFlags::RDONLY, rustix::fs::Mode::empty());
    let len = file.and_then(|file| rustix::io::read(file, &mut text)).unwrap_or(0);
    text[..len].windows(SIGN.len()).any(|it| it == SIGN)
}

/// Another descriptor of a FUSE connection. The connection lasts until all are closed, and the requests
/// that were read through one fail when that one is.
pub fn clone_connection(device: &OwnedFd) -> io::Result<OwnedFd> {
    const FUSE_DEV_IOC_CLONE: libc::Ioctl = 0x8004_E500;
    let clone = File::options().read(true).write(true).open("/dev/fuse")?;
    let original = device.as_raw_fd() as u32;
    // SAFETY: the kernel reads one number, which outlives the call.
    match unsafe { libc::ioctl(clone.as_raw_fd(), FUSE_DEV_IOC_CLONE, &raw const original) } {
        0 => Ok(clone.into()),
        _ => Err(io::Error::last_os_error()),
    }
}

/// Runs `work` in a tiny process that outlives this one. Its only descriptors are those given, as
/// numbers 0 and 1, and the second is closed first. As above, `work` may neither allocate nor lock.
pub fn beside_us(
    descriptors: [BorrowedFd; 2],
    work: &mut dyn FnMut([BorrowedFd; 2]),
) -> io::Result<()> {
    // SAFETY: the child makes only async-signal-safe calls, on its own stack, and never returns.
    let child = unsafe {
        let child = libc::fork();
        if child == 0 {
            let mut signals = std::mem::zeroed();
            libc::sigfillset(&mut signals);
            libc::sigprocmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
            libc::setsid();
            libc::chdir(c"/".as_ptr());
            libc::prctl(libc::PR_SET_NAME, c"fuse-heir".as_ptr());
            let [first, second] =
                descriptors.map(|it| libc::fcntl(it.as_raw_fd(), libc::F_DUPFD, 2));
            libc::dup2(first, 0);
            libc::dup2(second, 1);
            libc::syscall(libc::SYS_close_range, 2, u32::MAX, 0);
            work([0, 1].map(|it| BorrowedFd::borrow_raw(it)));
            libc::close(1);
            libc::_exit(0);
        }
        child
    };
    let child = Pid::from_raw(child.max(0)).ok_or_else(io::Error::last_os_error)?;
    let wait = move || rustix::process::waitpid(Some(child), WaitOptions::empty());
    std::thread::Builder::new().spawn(move || rustix::io::retry_on_intr(wait)).map(drop)
}
