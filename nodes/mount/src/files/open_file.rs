//! One file that the kernel has open.

use std::sync::Arc;

use baton_client::{Access, File};
use baton_fuse::{Errno, NodeId};
use baton_protocol::Tick;
use bytes::{Buf, Bytes};
use parking_lot::Mutex;

use super::long_appends::LongAppends;
use super::mappings::Mappable;
use super::offsets::TrueOffset;
use crate::convert::Result;

pub struct OpenFile {
    /// It goes before the file does, and with that the right under which its pages were lent.
    pub(super) mappable: Option<Mappable>,
    pub file: File,
    pub node: NodeId,
    pub is_direct: bool,
    /// Set until the kernel is known to have taken in the answer that created this handle.
    pub(super) creation: Mutex<Option<Creation>>,
    /// Those with which it was opened.
    pub(super) flags: i32,
    appended: Mutex<Option<Appended>>,
    /// The thread and the end of the last piece, unless it is known to have ended an append.
    last_piece: Mutex<Option<((u32, u64), Made)>>,
    pub(super) long_appends: LongAppends,
    pub(super) true_offset: Arc<TrueOffset>,
    /// The start of a stretch of cover with which the kernel had caught up before the next write began.
    pub(super) cover_start: Mutex<Tick>,
}

/// The kernel takes over the size in the answer to `CREATE` whenever this thread next runs. Until
/// then it has the directory locked, and not the file, so no proof about late sizes covers it.
#[derive(Clone, Copy)]
pub(super) struct Creation {
    pub dir: NodeId,
    pub thread: u32,
}

/// How a piece of a write was made.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Made {
    AtItsOffset,
    /// Which it left here.
    AtTheEnd(u64),
    /// At its offset, though it may be of an append that has more to come.
    InDoubt,
}

/// The rest of an append that we have made whole, and whose further pieces the kernel has yet to send.
struct Appended {
    thread: u32,
    /// Where the kernel will put the next piece, and where it is.
    offset: u64,
    landed: u64,
    rest: Bytes,
}

impl Appended {
    fn goes_on_with(&self, thread: u32, offset: u64, piece: &[u8]) -> bool {
        (self.thread, self.offset) == (thread, offset) && self.rest.starts_with(piece)
    }
}

pub fn access(flags: i32) -> Access {
    if flags & libc::O_ACCMODE == libc::O_RDONLY { Access::Read } else { Access::Write }
}

impl OpenFile {
    /// It uses the page cache.
    pub(super) fn new(file: File, node: NodeId, flags: i32) -> OpenFile {
        OpenFile {
            file,
            node,
            is_direct: false,
            mappable: None,
            creation: Mutex::default(),
            flags,
            appended: Mutex::default(),
            last_piece: Mutex::default(),
            long_appends: LongAppends::default(),
            true_offset: Arc::default(),
            cover_start: Mutex::new(Tick(0)),
        }
    }

    /// It answers this thread's `CREATE`, whose name may have come to lead to another node meanwhile.
    pub fn created(&mut self, node: NodeId, dir: NodeId, thread: u32) {
        *self.creation.get_mut() = Some(Creation { dir, thread });
        if std::mem::replace(&mut self.node, node) != node {
            self.mappable = self.mappable.take().map(|old| old.for_twin(node));
        }
    }

    pub fn is_writable(&self) -> bool {
        access(self.flags) == Access::Write
    }

    /// Whatever can be read can be mapped.
    pub fn uses_pages(&self) -> bool {
        self.flags & libc::O_ACCMODE != libc::O_WRONLY
    }

    pub fn may_be_stored_into(&self) -> bool {
        self.is_writable() && self.uses_pages()
    }

    /// Whether it was opened to append.
    pub(super) fn appends(&self) -> bool {
        self.is_writable() && self.flags & libc::O_APPEND != 0
    }

    pub(super) fn is_synchronous(&self) -> bool {
        self.flags & libc::O_DSYNC != 0
    }

    pub(super) fn note_appended(&self, thread: u32, (offset, landed): (u64, u64), rest: Bytes) {
        *self.appended.lock() =
            (!rest.is_empty()).then_some(Appended { thread, offset, landed, rest });
    }

    /// The thread's call may go on from `end`.
    pub(super) fn note_piece(&self, thread: u32, end: u64, made: Made) {
        *self.last_piece.lock() = Some(((thread, end), made));
    }

    /// How the last piece was made, if this one may be of the same call.
    pub(super) fn take_piece_before(&self, thread: u32, offset: u64) -> Option<Made> {
        let (end, made) = self.last_piece.lock().take()?;
        (end == (thread, offset)).then_some(made)
    }

    pub(super) fn has_appended(&self, thread: u32, offset: u64, piece: &[u8]) -> bool {
        self.appended.lock().as_ref().is_some_and(|it| it.goes_on_with(thread, offset, piece))
    }

    pub(super) fn expects_more_pieces(&self) -> bool {
        self.appended.lock().is_some()
    }

    /// Where this piece is, if it has been appended already.
    pub(super) fn take_appended(&self, thread: u32, offset: u64, piece: &[u8]) -> Option<u64> {
        let is_next = |it: &Appended| it.goes_on_with(thread, offset, piece);
        let Appended { landed, mut rest, .. } = self.appended.lock().take().filter(is_next)?;
        rest.advance(piece.len());
        self.note_appended(
            thread,
            (offset + piece.len() as u64, landed + piece.len() as u64),
            rest,
        );
        Some(landed)
    }

    pub async fn seek(&self, offset: u64, whence: i32) -> Result<u64> {
        Ok(match whence {
            _ if offset > i64::MAX as u64 => return Err(Errno::NXIO.into()),
            libc::SEEK_DATA => self.file.seek_data(offset).await?,
            libc::SEEK_HOLE => self.file.seek_hole(offset).await?,
            _ => return Err(Errno::INVAL.into()),
        })
    }
}
