//! Where in its memory a thread has the bytes of a read.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::SystemCall;
use super::processes::number;
use baton_fuse::Device;

/// As the descriptor's offset.
const HERE: u64 = u64::MAX;
/// No more of an `io_submit` are looked at. Linux allows no more by default.
pub const SUBMITTED_MAX: u64 = 65536;

/// It is for the file's bytes from `at` on.
pub struct Buffer {
    pub address: u64,
    pub len: u64,
    pub at: u64,
}

#[derive(Clone, Copy)]
enum Kind {
    Plain,
    Vector,
    /// libaio, whose reads the kernel makes one after the other within the call.
    Submit,
}

#[derive(Clone, Copy)]
pub struct IoCall {
    kind: Kind,
    /// The size of the caller's pointers.
    word: usize,
    descriptor: i32,
    address: u64,
    count: u64,
    offset: u64,
}

impl IoCall {
    /// `None` unless it is one.
    pub fn read(call: SystemCall) -> Option<IoCall> {
        match call.number {
            // The `read` for 32 bits, if a 64-bit program makes it. Its own `close` reads no file.
            3 if cfg!(target_arch = "x86_64") => {
                IoCall::of(SystemCall { number: libc::SYS_read, word: 4, ..call })
            }
            number => IoCall::of(call).filter(|_| !super::WRITES.contains(&number)),
        }
    }

    pub fn of(SystemCall { number, arguments, word }: SystemCall) -> Option<IoCall> {
        use libc::*;
        let [descriptor, mut address, mut count, offset, ..] = arguments;
        #[allow(non_upper_case_globals)]
        let (kind, offset) = match number {
            SYS_read | SYS_write => (Kind::Plain, HERE),
            SYS_readv | SYS_writev => (Kind::Vector, HERE),
            SYS_pread64 | SYS_pwrite64 => (Kind::Plain, offset),
            SYS_preadv | SYS_preadv2 | SYS_pwritev | SYS_pwritev2 => (Kind::Vector, offset),
            SYS_io_submit => (Kind::Submit, 0),
            _ => return None,
        };
        if let Kind::Submit = kind {
            (address, count) = (count, address);
        }
        Some(IoCall { kind, word, descriptor: descriptor as i32, address, count, offset })
    }

    /// The buffers of each of the call's reads that takes in this byte of the file `ino` of our `device`.
    pub fn reads_at(
        self,
        (thread, memory): (u32, &File),
        device: Device,
        (ino, byte): (u64, u64),
    ) -> io::Result<Vec<Vec<Buffer>>> {
        let Kind::Submit = self.kind else {
            let Some(start) = self.start(thread, ino) else { return Ok(Vec::new()) };
            return Ok(vec![self.buffers(memory, start)?]);
        };
        // Those that have ended may have been freed.
        let read = |block| {
            let read = self.submitted(memory, block).filter(|it| it.offset <= byte)?;
            let buffers = read.buffers(memory, read.offset).ok()?;
            buffers.last().filter(|it| byte < it.at.saturating_add(it.len))?;
            read.start(thread, ino)?;
            // A file of another file system can have the same number.
            let link = format!("/proc/{thread}/fd/{}", read.descriptor);
            (baton_fuse::node_at(Path::new(&link), device) != Ok(None)).then_some(buffers)
        };
        let blocks = words_at(memory, self.address, self.count.min(SUBMITTED_MAX), self.word)?;
        Ok(blocks.into_iter().filter_map(read).collect())
    }

    /// The `struct iocb` at this address, if it is a read.
    fn submitted(self, memory: &File, address: u64) -> Option<IoCall> {
        const PREAD: u16 = 0;
        const PREADV: u16 = 7;
        let block = words_at(memory, address, 6, 8).ok()?;
        let kind = match block[2] as u16 {
            PREAD => Kind::Plain,
            PREADV => Kind::Vector,
            _ => return None,
        };
        let (descriptor, address) = ((block[2] >> 32) as i32, block[3]);
        Some(IoCall { kind, descriptor, address, count: block[4], offset: block[5], ..self })
    }

    /// Where in the file the read began, if it is one of that file. A descriptor's offset moves only
    /// when the call ends.
    fn start(self, thread: u32, ino: u64) -> Option<u64> {
        position(thread, self.descriptor, ino)
            .map(|it| if self.offset == HERE { it } else { self.offset })
    }

    pub fn buffers(self, memory: &File, mut at: u64) -> io::Result<Vec<Buffer>> {
        let count = self.count.min(libc::UIO_MAXIOV as u64);
        let words = match self.kind {
            Kind::Vector => words_at(memory, self.address, 2 * count, self.word)?,
            _ => vec![self.address, self.count],
        };
        let buffer = |&[address, len]: &[u64; 2]| {
            let end = at.saturating_add(len);
            Buffer { address, len, at: std::mem::replace(&mut at, end) }
        };
        Ok(words.as_chunks().0.iter().map(buffer).collect())
    }
}

/// The descriptor's offset, if it leads to a file with this number.
fn position(thread: u32, descriptor: i32, ino: u64) -> Option<u64> {
    let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}")).ok()?;
    number(&info, "pos").filter(|_| number(&info, "ino") == Some(ino))
}

pub fn words_at(memory: &File, address: u64, count: u64, word: usize) -> io::Result<Vec<u64>> {
    let mut bytes = vec![0; count as usize * word];
    memory.read_exact_at(&mut bytes, address)?;
    let value = |bytes: &[u8]| bytes.iter().rfold(0, |value, byte| value << 8 | u64::from(*byte));
    Ok(bytes.chunks(word).map(value).collect())
}
