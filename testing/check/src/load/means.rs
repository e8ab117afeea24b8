//! Reading and writing by each of the system calls that Linux has for it.

use std::cell::{Cell, RefCell};
use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::OnceLock;

use io_uring::{IoUring, opcode, types};
use rustix::fs::{AtFlags, StatxFlags, copy_file_range, fcntl_getfl, fstatfs, sendfile, statx};
use rustix::pipe::{SpliceFlags, splice};

use super::stores::StoresSince;
use super::tree::LARGE;
use crate::history::{Means, Time, now};

/// What a pipe is sure to hold, wherever in a page the bytes begin.
const PIPEFUL: usize = 32 << 10;

/// The other end of `copy_file_range`, which must be on the same mount. It is that mount's alone.
pub struct Scratch(pub PathBuf);

impl Scratch {
    /// It truncates what an earlier call may have lost.
    fn open(&self) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(true).open(&self.0)
    }
}

/// This asks the mount nothing.
fn kernels_size(file: &File) -> Option<u64> {
    let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
    statx(file, "", flags, StatxFlags::SIZE).ok().map(|it| it.stx_size)
}

/// Short only at the end of the file.
pub fn read(
    file: &File,
    means: Means,
    scratch: &Scratch,
    offset: u64,
    len: usize,
) -> io::Result<Vec<u8>> {
    let (mut bytes, mut filled) = (vec![0; len], 0);
    while filled < len {
        let read = read_some(file, means, scratch, offset + filled as u64, &mut bytes[filled..])?;
        filled += read;
        // A plain read or a small copy has no other reason to be short, so that is judged as the end.
        // Each copy costs a commit, and copying on would chase a log for as long as it grew.
        if read == 0 || matches!(means, Means::Plain | Means::CopyFileRange) {
            break;
        } else if filled < len {
            go_on();
        }
    }
    bytes.truncate(filled);
    Ok(bytes)
}

thread_local!(static WENT_ON: RefCell<Vec<Time>> = const { RefCell::new(Vec::new()) });

fn go_on() {
    WENT_ON.with_borrow_mut(|moments| moments.push(now()));
}

/// When one system call had done its part and the next began, since this thread last asked.
pub fn went_on_at() -> Vec<Time> {
    WENT_ON.take()
}

fn read_some(
    file: &File,
    means: Means,
    scratch: &Scratch,
    mut offset: u64,
    bytes: &mut [u8],
) -> io::Result<usize> {
    match means {
        Means::Plain => file.read_at(bytes, offset),
        Means::IoUring | Means::Libaio => {
            let stores = StoresSince::now();
            match submit(file, means, false, offset, bytes.as_mut_ptr(), bytes.len()) {
                // We read instead, as libuv does.
                Err(error)
                    if matches!(means, Means::IoUring)
                        && error.raw_os_error() == Some(libc::EOPNOTSUPP)
                        && stores.may_refuse_a_ring(fcntl_getfl(file)?) =>
                {
                    file.read_at(bytes, offset)
                }
                read => read,
            }
        }
        Means::CopyFileRange => {
            let (copy, size) = (scratch.open()?, kernels_size(file));
            let len =
                match copy_file_range(file, Some(&mut offset), &copy, Some(&mut 0), bytes.len()) {
                    // The file has grown while the call waited (D17), so we read instead, as `cp` does.
                    Err(rustix::io::Errno::PERM) if kernels_size(file) > size => {
                        return file.read_at(bytes, offset);
                    }
                    copied => copied?,
                };
            // If the copy is short because it was lost, the sync says why.
            let read = copy.read_exact_at(&mut bytes[..len], 0);
            read.or_else(|error| copy.sync_all().and(Err(error))).map(|()| len)
        }
        Means::Splice | Means::Sendfile => {
            let ((mut out, into), len) = (io::pipe()?, bytes.len().min(PIPEFUL));
            let len = match means {
                Means::Splice => {
                    splice(file, Some(&mut offset), &into, None, len, SpliceFlags::empty())?
                }
                _ => sendfile(&into, file, Some(&mut offset), len)?,
            };
            out.read_exact(&mut bytes[..len]).map(|()| len)
        }
    }
}

thread_local!(static INTERRUPTED: Cell<bool> = const { Cell::new(false) });

/// Makes the call again after `EINTR`, if it is one that an open bug may fail so.
pub fn again_if<T>(may_fail: bool, mut call: impl FnMut() -> io::Result<T>) -> io::Result<T> {
    loop {
        match call() {
            Err(error) if may_fail && error.kind() == io::ErrorKind::Interrupted => {
                INTERRUPTED.set(true);
            }
            result => return result,
        }
    }
}

/// Whether this thread has made a call again since it last asked.
pub fn was_interrupted() -> bool {
    INTERRUPTED.take()
}

pub fn write(
    file: &File,
    means: Means,
    scratch: &Scratch,
    mut offset: u64,
    mut bytes: &[u8],
) -> io::Result<()> {
    while !bytes.is_empty() {
        let hides_flags = matches!(means, Means::IoUring | Means::Libaio);
        let written = again_if(hides_flags, || write_some(file, means, scratch, offset, bytes))?;
        if written == 0 {
            return Err(io::ErrorKind::WriteZero.into());
        }
        (offset, bytes) = (offset + written as u64, &bytes[written..]);
    }
    Ok(())
}

fn write_some(
    mut file: &File,
    means: Means,
    scratch: &Scratch,
    mut offset: u64,
    bytes: &[u8],
) -> io::Result<usize> {
    match means {
        Means::Plain => file.write_at(bytes, offset),
        Means::IoUring | Means::Libaio => {
            submit(file, means, true, offset, bytes.as_ptr().cast_mut(), bytes.len())
        }
        Means::CopyFileRange => {
            let source = scratch.open()?;
            go_on();
            source.write_all_at(bytes, 0)?;
            // Only what the store has can be copied by the store.
            if bytes.len() >= LARGE {
                go_on();
                source.sync_all()?;
            }
            go_on();
            Ok(copy_file_range(&source, Some(&mut 0), file, Some(&mut offset), bytes.len())?)
        }
        Means::Splice => {
            let ((out, mut into), len) = (io::pipe()?, bytes.len().min(PIPEFUL));
            into.write_all(&bytes[..len])?;
            Ok(splice(&out, None, file, Some(&mut offset), len, SpliceFlags::empty())?)
        }
        Means::Sendfile => {
            let source =
                File::from(rustix::fs::memfd_create("source", rustix::fs::MemfdFlags::CLOEXEC)?);
            source.write_all_at(bytes, 0)?;
            file.seek(SeekFrom::Start(offset))?;
            Ok(sendfile(file, &source, Some(&mut 0), bytes.len())?)
        }
    }
}

/// A write beyond the largest file, or from memory that is not there.
pub fn misfire(file: &File, means: Means, appends: bool) -> io::Result<()> {
    let mut bytes = [0; 4096];
    let (offset, buffer) = match fastrand::bool() {
        // The judge is tried out on tmpfs, where either of the others would lengthen the file.
        _ if !is_fuse(file) => (0, std::ptr::null_mut()),
        true if !appends => (1 << 61, bytes.as_mut_ptr()),
        _ => (1 << 40, std::ptr::null_mut()),
    };
    submit(file, means, true, offset, buffer, bytes.len()).map(drop)
}

fn is_fuse(file: &File) -> bool {
    static IS_FUSE: OnceLock<bool> = OnceLock::new();
    *IS_FUSE.get_or_init(|| fstatfs(file).map_or(true, |fs| fs.f_type == libc::FUSE_SUPER_MAGIC))
}

/// One asynchronous read or write, and the wait for it. `buffer` is null, or has `len` bytes that
/// stay borrowed until this returns.
fn submit(
    file: &File,
    means: Means,
    write: bool,
    offset: u64,
    buffer: *mut u8,
    len: usize,
) -> io::Result<usize> {
    let result = match means {
        Means::IoUring => by_io_uring(file, write, offset, buffer, len)?,
        _ => by_libaio(file, write, offset, buffer, len)?,
    };
    usize::try_from(result).map_err(|_| io::Error::from_raw_os_error(-result as i32))
}

#[allow(unsafe_code)]
fn by_io_uring(
    file: &File,
    write: bool,
    offset: u64,
    buffer: *mut u8,
    len: usize,
) -> io::Result<i64> {
    thread_local!(static RING: RefCell<IoUring> = IoUring::new(1).expect("io_uring is off").into());
    let fd = types::Fd(file.as_raw_fd());
    let entry = match write {
        true => opcode::Write::new(fd, buffer, len as u32).offset(offset).build(),
        false => opcode::Read::new(fd, buffer, len as u32).offset(offset).build(),
    };
    RING.with_borrow_mut(|ring| {
        // SAFETY: this does not return before the kernel has finished with the buffer.
        unsafe { ring.submission().push(&entry) }.expect("the ring is empty");
        loop {
            if let Err(error) = ring.submit_and_wait(1) {
                assert_eq!(error.kind(), io::ErrorKind::Interrupted, "io_uring: {error}");
            } else if let Some(completion) = ring.completion().next() {
                return Ok(completion.result().into());
            }
        }
    })
}

/// The system calls that libaio wraps.
#[allow(unsafe_code)]
fn by_libaio(
    file: &File,
    write: bool,
    offset: u64,
    buffer: *mut u8,
    len: usize,
) -> io::Result<i64> {
    // Destroying a context takes tens of milliseconds, so each thread keeps one.
    thread_local!(static CONTEXT: u64 = {
        let mut context = 0u64;
        // SAFETY: the kernel writes one word there.
        assert_eq!(unsafe { libc::syscall(libc::SYS_io_setup, 1, &mut context) }, 0, "AIO is off");
        context
    });
    let context = CONTEXT.with(|context| *context);
    // SAFETY: an `iocb` is plain numbers.
    let mut request: libc::iocb = unsafe { std::mem::zeroed() };
    (request.aio_lio_opcode, request.aio_fildes) = (write.into(), file.as_raw_fd() as u32);
    (request.aio_buf, request.aio_nbytes) = (buffer as u64, len as u64);
    request.aio_offset = offset as i64;
    // SAFETY: this does not return before the kernel has finished with the request and the buffer.
    if unsafe { libc::syscall(libc::SYS_io_submit, context, 1i64, &[&raw mut request]) } != 1 {
        return Err(io::Error::last_os_error());
    }
    // An `io_event`, whose third word is the result.
    let mut event = [0i64; 4];
    // SAFETY: the kernel writes one event there. Only a signal can end the wait without one.
    while unsafe { libc::syscall(libc::SYS_io_getevents, context, 1i64, 1i64, &mut event, 0usize) }
        != 1
    {}
    Ok(event[2])
}
