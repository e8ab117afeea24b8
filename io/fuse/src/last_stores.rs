//! Finds out which files have lost stores into their mappings with the death of this process, and leaves word of that.
//!
//! Linux tells us of no store, so the shards take every file with lent pages for incomplete. But no store leaves its
//! page except by a write-back, and the [watchdog](crate::watchdog) drops every page. So a file has lost none if each
//! write-back that we have read is committed, and the watchdog reads no other. `journal/last-stores.md` has the argument.

use std::ffi::CStr;
use std::fs::{File, TryLockError};
use std::io::{self, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};

use baton_protocol::{Ino, SessionId, Tick};
use rustix::event::{PollFd, PollFlags, poll};
use rustix::fs::{FlockOperation, Mode, OFlags};
use rustix::io::Errno;

use crate::request::{WRITE_CACHE, opcode};
use crate::{Kernel, NodeId, sys};

const FOLDER: &str = "/run/baton";
/// Files that share one only share their doubts. Only those that are used take memory.
const BUCKETS: usize = 1 << 18;
/// With more buckets in doubt, no word is left.
const DOUBTS_MAX: usize = 1024;
const READERS_MAX: usize = 64;

/// The start of a request, in words of four bytes, as far as it tells a write-back from a write.
const HEAD: usize = 16;
const OPCODE: usize = 1;
const WRITE_FLAGS: usize = 15;
/// No request has these opcodes.
const IDLE: u32 = 0;
const READING: u32 = u32::MAX;

/// All of it is in memory that the watchdog shares.
#[derive(Clone, Copy)]
pub struct LastStores {
    /// The write-backs that have been read, and are not known to be committed.
    unsaved: &'static [AtomicU32],
    /// Of each thread that reads requests, what it has not counted yet.
    heads: &'static [[AtomicU32; HEAD]],
    readers: &'static AtomicU32,
    /// The handles through which a file could be mapped for writing.
    mappable: &'static AtomicU32,
    /// Zero until there has been such a handle.
    session: &'static AtomicU64,
    began: &'static AtomicU64,
}

fn bucket(file: Ino) -> usize {
    file.0 as usize % BUCKETS
}

fn path(session: SessionId, text: &mut [u8; 64]) -> &CStr {
    _ = write!(&mut text[..], "{FOLDER}/{:016x}.stores\0", session.0);
    CStr::from_bytes_until_nul(text).unwrap_or_default()
}

impl LastStores {
    pub(crate) fn new() -> io::Result<LastStores> {
        let (counts, numbers) = (sys::shared_words(2)?, sys::shared_words(2)?);
        Ok(LastStores {
            unsaved: sys::shared_words(BUCKETS)?,
            heads: sys::shared_words(HEAD * READERS_MAX)?.as_chunks().0,
            readers: &counts[0],
            mappable: &counts[1],
            session: &numbers[0],
            began: &numbers[1],
        })
    }

    /// For before the kernel gets a handle that can read and write. The word will be about the session's marks from `began` on.
    pub fn opened(self, session: SessionId, began: Tick) {
        self.began.store(began.0, SeqCst);
        self.session.store(session.0, SeqCst);
        self.mappable.fetch_add(1, SeqCst);
    }

    /// The kernel releases a handle only when what was stored through it has been written back.
    pub fn closed(self) {
        self.mappable.fetch_sub(1, SeqCst);
    }

    /// So many of the file's write-backs are committed.
    pub fn saved(self, file: Ino, write_backs: u32) {
        self.unsaved[bucket(file)].fetch_sub(write_backs, SeqCst);
    }

    pub(crate) fn may_be_in_pages(self) -> bool {
        self.mappable.load(SeqCst) > 0
    }

    /// Counts the request if it is a write-back, and returns whether it is.
    pub(crate) fn note(self, request: &[u8]) -> bool {
        let word =
            |at: usize| request.as_chunks().0.get(at).map_or(0, |it| u32::from_ne_bytes(*it));
        if is_write_back(word) {
            let node = NodeId(u64::from_ne_bytes(request.as_chunks().0[2]));
            self.unsaved[bucket(node.ino())].fetch_add(1, SeqCst);
        }
        is_write_back(word)
    }

    /// For a thread that is about to read requests.
    pub(crate) fn intake(self) -> Intake {
        Intake { stores: self, head: &self.heads[self.readers.fetch_add(1, SeqCst) as usize] }
    }

    /// Whether a thread may have taken a write-back from the kernel, and died before it had counted that.
    pub(crate) fn may_have_missed_one(self) -> bool {
        self.heads.iter().any(|head| {
            head[OPCODE].load(SeqCst) == READING || is_write_back(|at| head[at].load(SeqCst))
        })
    }

    /// For the watchdog, before anybody can tell that the mount is dead. Whoever wants the word waits from then on.
    pub(crate) fn begin_word(self) -> Option<Draft> {
        let session = Some(SessionId(self.session.load(SeqCst))).filter(|it| it.0 != 0)?;
        _ = rustix::fs::mkdir(FOLDER, Mode::from_raw_mode(0o755));
        let (flags, mode) = (OFlags::WRONLY | OFlags::CREATE | OFlags::TRUNC, Mode::RUSR);
        let file = rustix::fs::open(path(session, &mut [0; 64]), flags, mode).ok()?;
        rustix::fs::flock(&file, FlockOperation::LockExclusive).ok()?;
        Some(Draft { stores: self, file })
    }
}

fn is_write_back(word: impl Fn(usize) -> u32) -> bool {
    word(OPCODE) == opcode::WRITE && word(WRITE_FLAGS) & WRITE_CACHE != 0
}

/// One thread's way to read requests, so that no write-back vanishes with it unnoticed.
pub(crate) struct Intake {
    stores: LastStores,
    head: &'static [AtomicU32; HEAD],
}

impl Intake {
    /// A killed thread ends as it returns from its read. So while a death in a read would cast doubt on any file, it
    /// reads only when there is a request, and has the kernel put the start of that where the watchdog sees it.
    pub fn read(&self, kernel: &Kernel, buffer: &mut [u8]) -> Result<usize, Errno> {
        let (is_watched, device) = (self.stores.may_be_in_pages(), kernel.device.as_fd());
        let at_once = Some(&Default::default());
        if is_watched && poll(&mut [PollFd::new(&device, PollFlags::IN)], at_once) == Ok(0) {
            return Err(Errno::AGAIN);
        }
        self.head[WRITE_FLAGS].store(WRITE_CACHE, SeqCst);
        self.head[OPCODE].store(READING, SeqCst);
        let read = match is_watched {
            true => sys::read_by_way_of(device, self.head, buffer),
            false => rustix::io::read(device, &mut *buffer),
        };
        _ = read.inspect(|len| _ = self.stores.note(&buffer[..*len]));
        self.head[OPCODE].store(IDLE, SeqCst);
        read
    }
}

/// A word that is empty, and so vouches for nothing, unless it is [finished](Draft::finish). It neither allocates nor locks.
pub(crate) struct Draft {
    stores: LastStores,
    file: OwnedFd,
}

impl Draft {
    /// If every write-back has been `counted`, the word has the time, the number of buckets in doubt, and those.
    /// Otherwise it tells a person why not, which is no such list.
    pub fn finish(self, counted: Result<(), &str>) {
        if let Err(why) = counted {
            _ = rustix::io::write(&self.file, why.as_bytes());
            return;
        }
        let (mut numbers, mut len) = ([[0; 8]; 2 + DOUBTS_MAX], 2);
        let counts = self.stores.unsaved.iter().map(|it| it.load(SeqCst));
        for (bucket, _) in (0u64..).zip(counts).filter(|(_, count)| *count > 0) {
            let Some(number) = numbers.get_mut(len) else { return };
            (*number, len) = (bucket.to_le_bytes(), len + 1);
        }
        numbers[0] = self.stores.began.load(SeqCst).to_le_bytes();
        numbers[1] = (len as u64 - 2).to_le_bytes();
        _ = rustix::io::write(&self.file, numbers[..len].as_flattened());
    }
}

/// Whether the watchdog of this machine's dead mount has found that the file lacks no store into the pages of a mark that
/// was made at `since`. It is `None` while the watchdog is still at work.
pub fn were_stores_saved(session: SessionId, file: Ino, since: Tick) -> Option<bool> {
    let open = |path: &CStr| rustix::fs::open(path, OFlags::CLOEXEC, Mode::empty()).map(File::from);
    let (Ok(mut word), mut bytes) = (open(path(session, &mut [0; 64])), Vec::new()) else {
        return Some(false);
    };
    if let Err(TryLockError::WouldBlock) = word.try_lock_shared() {
        return None;
    }
    _ = word.read_to_end(&mut bytes);
    Some(vouches_for(&bytes, file, since))
}

fn vouches_for(word: &[u8], file: Ino, since: Tick) -> bool {
    let numbers = Vec::from_iter(word.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
    matches!(&numbers[..], [began, count, doubts @ ..]
        if *began <= since.0 && *count == doubts.len() as u64 && !doubts.contains(&(bucket(file) as u64)))
}

#[cfg(test)]
mod tests {
    use std::io::Seek;

    use super::*;

    fn write_to(file: Ino, flags: u32) -> Vec<u8> {
        let mut words = [0; HEAD];
        (words[OPCODE], words[WRITE_FLAGS]) = (opcode::WRITE, flags);
        let mut request = words.map(u32::to_ne_bytes).concat();
        request[16..24].copy_from_slice(&file.0.to_ne_bytes());
        request
    }

    #[test]
    fn only_a_whole_word_vouches_and_only_for_later_marks_of_files_with_no_unsaved_write_back() {
        let (stores, [written, saved, unsaved]) = (LastStores::new().unwrap(), [7, 8, 9].map(Ino));
        stores.opened(SessionId(1), Tick(100));
        for (file, flags) in [(written, 0), (saved, 1), (unsaved, 1), (unsaved, 1)] {
            stores.note(&write_to(file, flags));
        }
        [saved, unsaved].into_iter().for_each(|file| stores.saved(file, 1));
        let (mut file, mut word) = (tempfile::tempfile().unwrap(), Vec::new());
        Draft { stores, file: file.try_clone().unwrap().into() }.finish(Ok(()));
        file.rewind().and_then(|()| file.read_to_end(&mut word)).unwrap();

        let verdicts = [written, saved, unsaved].map(|it| vouches_for(&word, it, Tick(100)));
        assert_eq!(verdicts, [true, true, false]);
        assert!(!vouches_for(&word, saved, Tick(99)));
        assert!(!vouches_for(b"the connection was aborted first", saved, Tick(u64::MAX)));
        assert!((0..word.len()).all(|len| !vouches_for(&word[..len], saved, Tick(100))));
    }

    #[test]
    fn a_thread_that_dies_in_its_read_casts_doubt_unless_it_has_read_another_kind_of_request() {
        let stores = LastStores::new().unwrap();
        let (head, (from, mut to)) = (stores.intake().head, io::pipe().unwrap());
        head[OPCODE].store(READING, SeqCst);
        assert!(stores.may_have_missed_one());
        for flags in [WRITE_CACHE, 0] {
            let (request, mut buffer) = ([write_to(Ino(7), flags), vec![1; 9]].concat(), [0; 99]);
            to.write_all(&request).unwrap();
            let len = sys::read_by_way_of(from.as_fd(), head, &mut buffer).unwrap();
            assert_eq!((&buffer[..len], stores.may_have_missed_one()), (&request[..], flags != 0));
        }
    }
}
