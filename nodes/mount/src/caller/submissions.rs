//! The flags of a write that was submitted by io_uring or libaio.
//!
//! A thread stays in `io_submit` until its writes are answered, so they are among that call's arguments.
//! An entry of a ring stays in memory until the program uses its place again. Neither says which write
//! is in hand, so we look for those that write these very bytes, and believe them only if they agree.
//! A ring's vector may be used again at once, so its entry may be the one whatever bytes it now leads to.

use std::fs::{self, File};

use bytes::Bytes;

use super::narrow::has_narrow_words;
use super::{MEMORY_PATIENCE, SystemCall, bytes_at, system_call, vector_at, words_in};
use crate::threads::Pool;

/// The size of an entry of either kind.
const ENTRY: usize = 64;
/// No ring has more entries, and we read no more of a call's.
const ENTRIES_MAX: u64 = 1 << 16;
/// An entry that has nothing to do with the write is given up after so many of its bytes.
const COMPARED_AT_ONCE: usize = 4096;

#[derive(Clone, Copy, PartialEq)]
pub enum Submitted {
    AtItsOffset,
    Append,
    /// An append of which this is only the first piece.
    LongAppend,
}

struct Entry {
    /// `None` for a file that is registered with a ring.
    descriptor: Option<i32>,
    /// `u64::MAX` stands for the descriptor's.
    offset: u64,
    address: u64,
    count: u64,
    is_vector: bool,
    flags: u32,
}

/// What the thread, which is writing `piece` at `offset` of the file `ino`, was asked to do.
pub async fn submitted(thread: u32, (ino, offset): (u64, u64), piece: Bytes) -> Option<Submitted> {
    let call = system_call(thread).await;
    let look = move || {
        let memory = File::open(format!("/proc/{thread}/mem")).ok()?;
        let libaio = call.filter(|it| it.number == libc::SYS_io_submit);
        let entries =
            libaio.map_or_else(|| of_rings(thread, &memory), |it| of_libaio(&memory, it))?;
        // A ring's calls have one number everywhere, and its workers make none.
        let of_program = || has_narrow_words(thread).map(|is_narrow| if is_narrow { 4 } else { 8 });
        let word = libaio.map(|it| it.word).or_else(of_program)?;
        let found =
            entries.iter().filter_map(|it| Some((it, it.judge((&memory, word), offset, &piece)?)));
        let found = Vec::from_iter(found);
        let (_, verdict) = found.iter().find(|(entry, _)| entry.is_for(thread, ino))?;
        let may_differ = |it: &Entry| {
            it.is_vector
                && it.appends() == (*verdict == Submitted::AtItsOffset)
                && (it.descriptor.is_none() || it.is_for(thread, ino))
        };
        let is_in_doubt = libaio.is_none() && entries.iter().any(may_differ);
        (!is_in_doubt && found.iter().all(|(_, other)| other == verdict)).then_some(*verdict)
    };
    tokio::time::timeout(MEMORY_PATIENCE, Pool::Callers.run(look)).await.ok()?.ok()?
}

fn field<const N: usize>(entry: &[u8], at: usize) -> [u8; N] {
    entry[at..at + N].try_into().expect("it has that length")
}

/// The writes among the call's `struct iocb`s.
fn of_libaio(memory: &File, call: SystemCall) -> Option<Vec<Entry>> {
    const PWRITE: u16 = 1;
    const PWRITEV: u16 = 8;
    let [_, count, list, ..] = call.arguments;
    let count = Some(count).filter(|it| *it <= ENTRIES_MAX)?;
    let list = bytes_at(memory, list, count * call.word as u64)?;
    let parse = |address: u64| {
        let entry = bytes_at(memory, address, ENTRY as u64)?;
        let opcode = u16::from_ne_bytes(field(&entry, 16));
        matches!(opcode, PWRITE | PWRITEV).then(|| Entry {
            descriptor: Some(i32::from_ne_bytes(field(&entry, 20))),
            offset: u64::from_ne_bytes(field(&entry, 40)),
            address: u64::from_ne_bytes(field(&entry, 24)),
            count: u64::from_ne_bytes(field(&entry, 32)),
            is_vector: opcode == PWRITEV,
            flags: u32::from_ne_bytes(field(&entry, 12)),
        })
    };
    Some(words_in(&list, call.word).into_iter().filter_map(parse).collect())
}

/// The writes among the `struct io_uring_sqe`s of all of the process's rings.
fn of_rings(thread: u32, memory: &File) -> Option<Vec<Entry>> {
    const WRITEV: u8 = 2;
    const WRITE_FIXED: u8 = 5;
    const WRITE: u8 = 23;
    const FIXED_FILE: u8 = 1;
    let parse = |entry: &[u8; ENTRY]| {
        matches!(entry[0], WRITEV | WRITE_FIXED | WRITE).then(|| Entry {
            descriptor: (entry[1] & FIXED_FILE == 0).then(|| i32::from_ne_bytes(field(entry, 4))),
            offset: u64::from_ne_bytes(field(entry, 8)),
            address: u64::from_ne_bytes(field(entry, 16)),
            count: u32::from_ne_bytes(field(entry, 24)).into(),
            is_vector: entry[0] == WRITEV,
            flags: u32::from_ne_bytes(field(entry, 28)),
        })
    };
    let (maps, mut entries) = (fs::read(format!("/proc/{thread}/maps")).ok()?, Vec::new());
    for (start, end) in String::from_utf8_lossy(&maps).lines().filter_map(ring_in) {
        let ring = bytes_at(memory, start, (end - start).min(ENTRIES_MAX * ENTRY as u64))?;
        entries.extend(ring.as_chunks().0.iter().filter_map(parse));
    }
    Some(entries)
}

/// The addresses in a line of `/proc/PID/maps`, if they hold a ring's entries.
fn ring_in(line: &str) -> Option<(u64, u64)> {
    const OFFSET_OF_ENTRIES: u64 = 0x1000_0000;
    let hex = |word| u64::from_str_radix(word, 16).ok();
    let mut words = line.strip_suffix(" anon_inode:[io_uring]")?.split(' ');
    let (start, end) = words.next()?.split_once('-')?;
    (hex(words.nth(1)?)? == OFFSET_OF_ENTRIES).then_some((hex(start)?, hex(end)?))
}

impl Entry {
    fn appends(&self) -> bool {
        self.flags & libc::RWF_APPEND as u32 != 0
    }

    /// `None` unless the piece may be a part of this write.
    fn judge(
        &self,
        (memory, word): (&File, usize),
        offset: u64,
        piece: &[u8],
    ) -> Option<Submitted> {
        let appends = self.appends();
        let begins_here = appends || self.offset == u64::MAX;
        let mut skip = if begins_here { 0 } else { offset.checked_sub(self.offset)? };
        let buffers = match self.is_vector {
            true => vector_at(memory, (self.address, self.count), word)?,
            false => vec![[self.address, self.count]],
        };
        let (mut rest, mut has_more) = (piece, false);
        for [address, len] in buffers {
            let skipped = skip.min(len);
            let ours = rest.split_off(..(len - skipped).min(rest.len() as u64) as usize)?;
            for (number, part) in ours.chunks(COMPARED_AT_ONCE).enumerate() {
                let at = address.checked_add(skipped + (number * COMPARED_AT_ONCE) as u64)?;
                bytes_at(memory, at, part.len() as u64).filter(|theirs| theirs == part)?;
            }
            has_more |= skipped + (ours.len() as u64) < len;
            skip -= skipped;
        }
        rest.is_empty().then_some(match (appends, has_more) {
            (false, _) => Submitted::AtItsOffset,
            (true, false) => Submitted::Append,
            (true, true) => Submitted::LongAppend,
        })
    }

    fn is_for(&self, thread: u32, ino: u64) -> bool {
        let info = |descriptor| fs::read_to_string(format!("/proc/{thread}/fdinfo/{descriptor}"));
        let info = self.descriptor.and_then(|it| info(it).ok()).unwrap_or_default();
        info.lines().find_map(|line| line.strip_prefix("ino:")?.trim().parse().ok()) == Some(ino)
    }
}
