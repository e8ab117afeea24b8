//! What no safe wrapper offers: loop devices, mount namespaces, file handles, a thread's own
//! descriptors, whose a thread is, whether two descriptors are one, a write that faults, and fanotify.
#![allow(unsafe_code)]

use linux_raw_sys::loop_device::{self, LOOP_CONFIGURE, LOOP_CTL_GET_FREE, loop_config};
use std::ffi::CStr;
use std::fs::File;
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use rustix::fs::{CWD, FileType, MemfdFlags, Mode, OFlags};
use rustix::io::Errno;
use rustix::mount::{self, FsMountFlags, FsOpenFlags, MountAttrFlags, MountPropagationFlags};
use rustix::process::{getgid, getuid};

use crate::Device;

/// Whether the thread is one of this process's. It needs no `/proc`.
pub fn is_our_thread(thread: u32) -> bool {
    // SAFETY: it takes no pointer, and signal zero is only checked, never sent.
    unsafe { libc::syscall(libc::SYS_tgkill, std::process::id(), thread, 0) == 0 }
}

/// One in the table of any thread.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Descriptor {
    pub thread: u32,
    pub number: u32,
}

impl Descriptor {
    /// Whether both are of one open file description. `None` if one is closed, or Linux does not say.
    pub fn is_the_same_as(self, other: Descriptor) -> Option<bool> {
        compare([self.thread, other.thread], KCMP_FILE, [self.number, other.number])
    }
}

/// Whether two threads are known to have one table of descriptors.
pub fn share_their_descriptors(threads: [u32; 2]) -> bool {
    compare(threads, KCMP_FILES, [0, 0]) == Some(true)
}

const KCMP_FILE: u32 = 0;
const KCMP_FILES: u32 = 2;

/// This waits for any `execve` of either thread.
fn compare([one, other]: [u32; 2], kind: u32, [its, others]: [u32; 2]) -> Option<bool> {
    let [one, other, kind, its, others] = [one, other, kind, its, others].map(u64::from);
    // SAFETY: these kinds take no pointer.
    let order = unsafe { libc::syscall(libc::SYS_kcmp, one, other, kind, its, others) };
    (order >= 0).then_some(order == 0)
}

/// The number by which this thread's requests come.
pub fn this_thread() -> u32 {
    rustix::thread::gettid().as_raw_pid() as u32
}

/// An empty file that lives in memory.
pub fn memory_file() -> io::Result<File> {
    Ok(File::from(rustix::fs::memfd_create("fuse", MemfdFlags::CLOEXEC)?))
}

/// Makes a loop device, which lasts until its last user closes it.
pub fn loop_device(backing: &File, size_limit: u64) -> io::Result<(PathBuf, File)> {
    const ATTEMPTS: usize = 100;
    // SAFETY: it is plain data.
    let mut config: loop_config = unsafe { std::mem::zeroed() };
    (config.fd, config.info.lo_sizelimit) = (backing.as_raw_fd() as u32, size_limit);
    config.info.lo_flags = loop_device::LO_FLAGS_AUTOCLEAR as u32;
    let control = File::open("/dev/loop-control")?;
    for _ in 0..ATTEMPTS {
        // SAFETY: this request takes no argument.
        let number = unsafe { libc::ioctl(control.as_raw_fd(), LOOP_CTL_GET_FREE as _) };
        if number < 0 {
            return Err(io::Error::last_os_error());
        }
        let path = loop_node(number)?;
        let configured = File::options().read(true).write(true).open(&path).and_then(|device| {
            // SAFETY: the kernel reads one `loop_config`, which outlives the call.
            let status = unsafe { libc::ioctl(device.as_raw_fd(), LOOP_CONFIGURE as _, &config) };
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
        let Device { major, minor } = Device::parse(numbers.trim()).ok_or(Errno::NODEV)?;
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
    mount: impl AsFd,
    (node, generation): (u64, u32),
    flags: OFlags,
) -> Result<OwnedFd, Errno> {
    const FILEID_INO64_GEN: u32 = 0x81;
    // `struct file_handle`: its length and kind, then the node id and its generation.
    let handle = [12, FILEID_INO64_GEN, (node >> 32) as u32, node as u32, generation];
    let flags = (flags | OFlags::CLOEXEC).bits();
    // SAFETY: the kernel reads as much of `handle` as it says, and returns a descriptor of our own.
    unsafe {
        match libc::syscall(libc::SYS_open_by_handle_at, mount.as_fd().as_raw_fd(), &handle, flags)
        {
            -1 => Err(last_errno()),
            descriptor => Ok(OwnedFd::from_raw_fd(descriptor as i32)),
        }
    }
}

/// The node of a FUSE file system to which this path leads, and its generation. It sends that file system no request.
pub fn handle_of(path: &CStr) -> Result<(u64, u32), Errno> {
    let [_, _, high, low, generation] = raw_handle(CWD, path, 0)?;
    Ok((u64::from(high) << 32 | u64::from(low), generation))
}

/// The same generation, if the path leads to an overlay's file and a FUSE file lies beneath that.
pub fn generation_under_overlay(dir: BorrowedFd, path: &CStr) -> Option<u32> {
    const OVL_FILEID_V1: u32 = 0xf8;
    let handle: [u32; 11] = raw_handle(dir, path, libc::AT_HANDLE_FID).ok()?;
    matches!(handle, [36, OVL_FILEID_V1, ..]).then_some(handle[10])
}

/// `struct file_handle`, as above.
fn raw_handle<const N: usize>(dir: BorrowedFd, path: &CStr, flags: i32) -> Result<[u32; N], Errno> {
    let (mut handle, mut mount, flags) = ([0; N], 0i32, flags | libc::AT_SYMLINK_FOLLOW);
    handle[0] = 4 * (N as u32 - 2);
    // SAFETY: the kernel writes no more of `handle` than it says, and one number.
    let status = unsafe {
        let (call, dir) = (libc::SYS_name_to_handle_at, dir.as_raw_fd());
        libc::syscall(call, dir, path.as_ptr(), &raw mut handle, &raw mut mount, flags)
    };
    if status == 0 { Ok(handle) } else { Err(last_errno()) }
}

/// Moves the calling thread, for good, into a mount namespace that shares no mounts with any other.
pub fn enter_private_namespace() -> Result<(), Errno> {
    // SAFETY: the table of descriptors stays shared, so every thread's descriptors remain valid.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::NEWNS)? };
    rustix::mount::mount_change(c"/", MountPropagationFlags::PRIVATE | MountPropagationFlags::REC)
}

/// Changes the working directory of the calling thread, which shares it with no other from then on.
pub fn enter_alone(dir: &OwnedFd) -> Result<(), Errno> {
    // SAFETY: as above.
    unsafe { rustix::thread::unshare_unsafe(rustix::thread::UnshareFlags::FS)? };
    rustix::process::fchdir(dir)
}

/// Returns a mount that is attached nowhere, as an `O_PATH` descriptor.
pub fn mount_nowhere(kind: &str, options: &[(&str, &str)]) -> Result<OwnedFd, Errno> {
    mount_with(kind, options, MountAttrFlags::empty())
}

/// The same for a new FUSE file system, which is served through `device`.
pub fn mount_connection(
    device: &OwnedFd,
    block_device: Option<&Path>,
    options: &[(&str, &str)],
    flags: MountAttrFlags,
) -> Result<OwnedFd, Errno> {
    let [fd, user, group] =
        [device.as_raw_fd() as u32, getuid().as_raw(), getgid().as_raw()].map(|it| it.to_string());
    let mut all =
        vec![("fd", &*fd), ("rootmode", "40000"), ("user_id", &user), ("group_id", &group)];
    all.extend(block_device.and_then(Path::to_str).map(|it| ("source", it)));
    all.extend(options);
    mount_with(if block_device.is_some() { "fuseblk" } else { "fuse" }, &all, flags)
}

fn mount_with(
    kind: &str,
    options: &[(&str, &str)],
    flags: MountAttrFlags,
) -> Result<OwnedFd, Errno> {
    let context = mount::fsopen(kind, FsOpenFlags::FSOPEN_CLOEXEC)?;
    options.iter().try_for_each(|&(key, value)| match value {
        "" => mount::fsconfig_set_flag(&context, key),
        _ => mount::fsconfig_set_string(&context, key, value),
    })?;
    mount::fsconfig_create(&context)?;
    mount::fsmount(&context, FsMountFlags::FSMOUNT_CLOEXEC, flags)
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

pub fn with_only_these<const N: usize>(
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

/// Dirties the first page of a file through a shared mapping, and ends this process with whether it could.
pub fn store_through_a_mapping([file]: [BorrowedFd; 1]) {
    let (anywhere, access) = (std::ptr::null_mut(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the kernel makes the store, so a fault, or a mapping that has failed, is no signal.
    unsafe {
        let page = libc::mmap(anywhere, 1, access, libc::MAP_SHARED, file.as_raw_fd(), 0);
        libc::_exit((libc::syscall(libc::SYS_getrandom, page, 1, 0) != 1).into())
    }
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

/// Zeroed words that are shared with the processes which we fork from now on. They are never freed.
pub fn shared_words<W: Word>(count: usize) -> io::Result<&'static [W]> {
    map_words(count, libc::MAP_ANONYMOUS | libc::MAP_NORESERVE, -1)
}

/// The same, at the start of a [`memory_file`] that is long enough.
pub fn words_in<W: Word>(file: &File, count: usize) -> io::Result<&'static [W]> {
    map_words(count, 0, file.as_raw_fd())
}

fn map_words<W: Word>(count: usize, flags: i32, file: i32) -> io::Result<&'static [W]> {
    let (len, access) = (count * size_of::<W>(), libc::PROT_READ | libc::PROT_WRITE);
    // SAFETY: the mapping is new, aligned and that long, and is used only through these atomics.
    unsafe {
        match libc::mmap(std::ptr::null_mut(), len, access, libc::MAP_SHARED | flags, file, 0) {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            words => Ok(std::slice::from_raw_parts(words.cast(), count)),
        }
    }
}

/// Reads into `buffer`. The kernel puts the first bytes into `head`, where they outlast this process.
pub fn read_by_way_of(
    file: BorrowedFd,
    head: &[AtomicU32],
    buffer: &mut [u8],
) -> Result<usize, Errno> {
    let (start, rest) = buffer.split_at_mut(size_of_val(head));
    let parts = [
        libc::iovec { iov_base: head.as_ptr().cast_mut().cast(), iov_len: start.len() },
        libc::iovec { iov_base: rest.as_mut_ptr().cast(), iov_len: rest.len() },
    ];
    // SAFETY: both parts are that long, and atomics may be written through a shared reference.
    let len = unsafe { libc::readv(file.as_raw_fd(), parts.as_ptr(), 2) };
    let len = usize::try_from(len).map_err(|_| last_errno())?;
    for (bytes, word) in start.as_chunks_mut().0.iter_mut().zip(head) {
        *bytes = word.load(Relaxed).to_ne_bytes();
    }
    Ok(len)
}

/// An atomic integer.
pub trait Word {}
impl Word for AtomicU32 {}
impl Word for AtomicU64 {}

/// A line for each hierarchy, such as `0::/system.slice`.
pub fn own_control_groups() -> String {
    std::fs::read_to_string("/proc/self/cgroup").unwrap_or_default()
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

/// A fanotify group that may decide on reads, and is told their threads. Beyond a limit they would pass unasked.
pub fn fanotify_group() -> io::Result<OwnedFd> {
    let kind = libc::FAN_CLASS_PRE_CONTENT | libc::FAN_REPORT_TID | libc::FAN_NONBLOCK;
    let flags = kind | libc::FAN_CLOEXEC | libc::FAN_UNLIMITED_QUEUE | libc::FAN_UNLIMITED_MARKS;
    // Opening a read's file must not wait for a lease on it, whose holder may be that reader.
    let opening = libc::O_RDONLY | libc::O_CLOEXEC | libc::O_NONBLOCK;
    // SAFETY: it takes no pointer, and returns a descriptor of our own.
    unsafe {
        match libc::fanotify_init(flags, opening as u32) {
            -1 => Err(io::Error::last_os_error()),
            group => Ok(OwnedFd::from_raw_fd(group)),
        }
    }
}

/// How many of the file's pages the kernel has.
pub fn cached_pages(file: &OwnedFd) -> Result<u64, Errno> {
    const CACHESTAT: libc::c_long = 451;
    let (all, mut counts) = ([0u64; 2], [0u64; 5]);
    // SAFETY: the arrays are laid out as `struct cachestat_range` and `struct cachestat`.
    match unsafe { libc::syscall(CACHESTAT, file.as_raw_fd(), &all, &mut counts, 0) } {
        0 => Ok(counts[0]),
        _ => Err(last_errno()),
    }
}

/// Changes the group's marks for the permission to read or to list.
pub fn mark_reads(group: BorrowedFd, how: u32, dir: BorrowedFd, path: &CStr) -> Result<(), Errno> {
    mark(group, (how, libc::FAN_ACCESS_PERM | libc::FAN_ONDIR), dir, path)
}

pub fn mark(
    group: BorrowedFd,
    (how, events): (u32, u64),
    dir: BorrowedFd,
    path: &CStr,
) -> Result<(), Errno> {
    let group = group.as_raw_fd();
    // SAFETY: the kernel only reads the path.
    match unsafe { libc::fanotify_mark(group, how, events, dir.as_raw_fd(), path.as_ptr()) } {
        0 => Ok(()),
        _ => Err(last_errno()),
    }
}

/// The file and the thread of the next read that waits for the group's permission.
pub fn take_read(group: BorrowedFd) -> Option<(OwnedFd, u32)> {
    // SAFETY: the event is plain data, of which the kernel writes one, with a descriptor of our own.
    unsafe {
        let mut event: libc::fanotify_event_metadata = std::mem::zeroed();
        let len = libc::read(group.as_raw_fd(), (&raw mut event).cast(), size_of_val(&event));
        (len > 0 && event.fd >= 0).then(|| (OwnedFd::from_raw_fd(event.fd), event.pid as u32))
    }
}
