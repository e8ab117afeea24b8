//! Where in its memory a thread wants the bytes of a read.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::{SystemCall, words_in};

/// As the descriptor's offset.
const HERE: u64 = u64::MAX;
/// No more of an `io_submit` are looked at. Linux allows no more by default.
const SUBMITTED_MAX: u64 = 65536;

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
pub struct ReadCall {
    kind: Kind,
    /// The size of the caller's pointers.
    word: usize,
    descriptor: i32,
    address: u64,
    count: u64,
    offset: u64,
}

impl ReadCall {
    pub fn of(SystemCall { number, arguments, word }: SystemCall) -> Option<ReadCall> {
        let [descriptor, mut address, mut count, offset, ..] = arguments;
        let (kind, word, offset) = match number {
            libc::SYS_read => (Kind::Plain, word, HERE),
            libc::SYS_readv => (Kind::Vector, word, HERE),
            libc::SYS_pread64 => (Kind::Plain, word, offset),
            libc::SYS_preadv | libc::SYS_preadv2 => (Kind::Vector, word, offset),
            libc::SYS_io_submit => (Kind::Submit, word, 0),
            // The `read` for 32 bits, if a 64-bit program makes it. Its own `close` reads no file.
            3 if cfg!(target_arch = "x86_64") => (Kind::Plain, 4, HERE),
            _ => return None,
        };
        if let Kind::Submit = kind {
            (address, count) = (count, address);
        }
        Some(ReadCall { kind, word, descriptor: descriptor as i32, address, count, offset })
    }

    /// The buffers of each of the call's reads that takes in this byte of the file `ino` of our `device`.
    pub fn reads_at(
        self,
        (thread, memory): (u32, &File),
        device: (u32, u32),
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
        Ok(self
            .words(memory, self.count.min(SUBMITTED_MAX))?
            .into_iter()
            .filter_map(read)
            .collect())
    }

    /// The `struct iocb` at this address, if it is a read.
    fn submitted(self, memory: &File, address: u64) -> Option<ReadCall> {
        const PREAD: u16 = 0;
        const PREADV: u16 = 7;
        let block = ReadCall { address, word: 8, ..self }.words(memory, 6).ok()?;
        let kind = match block[2] as u16 {
            PREAD => Kind::Plain,
            PREADV => Kind::Vector,
            _ => return None,
        };
        let (descriptor, address) = ((block[2] >> 32) as i32, block[3]);
        Some(ReadCall { kind, descriptor, address, count: block[4], offset: block[5], ..self })
    }

    /// Where in the file the read began, if it is one of that file. A descriptor's offset moves only
    /// when the call ends.
    fn start(self, thread: u32, ino: u64) -> Option<u64> {
        let info = fs::read_to_string(format!("/proc/{thread}/fdinfo/{}", self.descriptor)).ok()?;
        let field = |name| info.lines().find_map(|it| it.strip_prefix(name)?.trim().parse().ok());
        match self.offset {
            _ if field("ino:") != Some(ino) => None,
            HERE => field("pos:"),
            offset => Some(offset),
        }
    }

    fn buffers(self, memory: &File, mut at: u64) -> io::Result<Vec<Buffer>> {
        let words = match self.kind {
            Kind::Vector => self.words(memory, 2 * self.count.min(libc::UIO_MAXIOV as u64))?,
            _ => vec![self.address, self.count],
        };
        let buffer = |&[address, len]: &[u64; 2]| {
            let end = at.saturating_add(len);
            Buffer { address, len, at: std::mem::replace(&mut at, end) }
        };
        Ok(words.as_chunks().0.iter().map(buffer).collect())
    }

    /// So many from the call's address on.
    fn words(self, memory: &File, count: u64) -> io::Result<Vec<u64>> {
        let mut bytes = vec![0; count as usize * self.word];
        memory.read_exact_at(&mut bytes, self.address)?;
        Ok(words_in(&bytes, self.word))
    }
}
