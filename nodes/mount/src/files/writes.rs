//! The calls that change a file's bytes, and the write-back of its mappings.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Error, Tenure};
use baton_fuse::{ALL_PAGES, Caller, Errno, NodeId, page_size};
use baton_kernel_cache::{Size, Transit};
use baton_protocol::{FILE_SIZE_MAX, FLUSH_INLINE_MAX};
use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::time::timeout;

use super::erasures::Eraser;
use super::open_file::Made;
use super::truncate::CORRECTION_PATIENCE;
use super::{Files, OpenFile};
use crate::caller::{self, Appending, Submitted, WholeWrite};
use crate::convert::Result;
use crate::kernel::Transfer;

/// The most that one `copy_file_range` copies. Callers loop.
const COPY_MAX: u64 = 4 << 20;
/// An append of up to this much is made at its first piece.
const WHOLE_APPEND_MAX: u64 = 64 << 20;
/// A request has room for so many of a vector's buffers, each of at least a byte.
const BUFFERS_IN_A_REQUEST: usize = 256;
/// Linux cuts a call after a shorter piece than this only if it has that many small buffers.
const FULL_PIECE_MIN: usize = 256 << 10;

/// Where a write is to land.
#[derive(Clone, Copy, PartialEq)]
enum Place {
    Offset,
    End,
    /// Its offset is the file's end for as long as no other mount has written.
    Both(Tenure),
    /// Its offset may be the kernel's size, and nothing shows whether the caller gave it.
    Either,
}

/// A `write`, or as much of one as the kernel sends at a time.
pub struct Piece {
    pub caller: Caller,
    pub offset: u64,
    pub data: Bytes,
    /// The descriptor's flags now.
    pub flags: i32,
    /// The kernel has put the bytes into its pages.
    pub is_cached: bool,
    pub drop_setid: bool,
}

/// What is written for a piece.
struct Whole {
    data: Bytes,
    /// It is of an append, which may have more to come.
    may_go_on: bool,
}

impl Piece {
    fn bytes(&self) -> Range<u64> {
        self.offset..self.offset + self.data.len() as u64
    }

    fn is_full(&self) -> bool {
        self.data.len() >= FULL_PIECE_MIN
    }

    /// Whether Linux may have cut its call here.
    fn may_be_cut(&self) -> bool {
        self.is_cached || self.data.len() >= BUFFERS_IN_A_REQUEST
    }

    fn whole_pages(&self) -> Range<u64> {
        let page = page_size() as u64;
        self.offset.next_multiple_of(page)..self.bytes().end / page * page
    }

    fn last_page(&self) -> Range<u64> {
        let page = page_size() as u64;
        let end = self.bytes().end.next_multiple_of(page);
        end.saturating_sub(page)..end
    }

    /// What to write for it. Other mounts could append between the pieces of an append that has been
    /// cut, so the first piece brings the rest along. Any other write is taken as it is sent: nothing
    /// marks a piece as its call's first, and the rest of a later one would land beyond the call's end.
    async fn whole(&self, appends: bool, is_first: bool) -> Result<Whole> {
        let at_most = if is_first { WHOLE_APPEND_MAX } else { self.data.len() as u64 };
        let alone = |may_go_on| Whole { data: self.data.clone(), may_go_on };
        if !appends || !self.may_be_cut() {
            return Ok(alone(false));
        }
        Ok(
            match caller::whole_write(self.caller.thread, (self.offset, &self.data), at_most)
                .await?
            {
                WholeWrite::Bytes(data) => Whole { data, may_go_on: false },
                WholeWrite::InPieces => alone(true),
                // The page cache can cut a call anywhere.
                WholeWrite::Unknown => alone(self.is_full() || self.is_cached),
            },
        )
    }
}

impl Files {
    pub async fn write(self: &Arc<Self>, open: &OpenFile, piece: Piece) -> Result<()> {
        let (node, thread) = (open.node, piece.caller.thread);
        let transfer = piece.is_cached.then(|| Transfer::start(&self.caches, node));
        let _held =
            piece.is_cached.then(|| self.revocations.hold(node, Transit::Write, piece.last_page()));
        // A `pwritev2` whose first piece we took for a plain write may go on with this one too.
        let before = open.take_piece_before(thread, piece.offset);
        let place = self.place(open, &piece, before).await;
        let appends = place == Place::End && !open.has_appended(thread, piece.offset, &piece.data);
        let whole = piece.whole(appends, before.is_none()).await;
        let is_last = !whole.as_ref().is_ok_and(|it| it.may_go_on);
        let changing = self.caches.changing(node).await;
        // The pages that it has filled can be stored into, and so need the right to buffer.
        let (filled, mut lent) = (piece.whole_pages(), None);
        let write = async {
            if piece.is_cached && !filled.is_empty() {
                lent = Some(open.file.cover_pages().await?);
                self.set_deadline(open);
            }
            self.write_piece(open, (&piece, whole?), (place, before)).await
        };
        let landed = match piece.is_cached {
            true => {
                let (to, bytes) =
                    ((&open.file, &*self.revocations), (piece.offset, &piece.data[..]));
                self.mappings.write_through((node, thread), to, bytes, write).await
            }
            false => self.mappings.bypass(node, write).await,
        };
        if lent.is_some() && open.file.is_taking_pages_back() {
            self.revocations.drop_around_fetches(node, filled).await;
        }
        drop(lent);
        if is_last || landed.is_err() {
            open.long_appends.end();
        }
        if landed.is_err() {
            self.caches.size(node, Size::write_failed);
        }
        if landed?.start != piece.offset {
            self.misplaced(open, piece.is_cached).await;
        }
        drop(changing);
        self.note_cover(open);
        let finish = async {
            // The kernel follows up with an `fsync` only if the handle uses its pages.
            match (piece.flags & libc::O_DSYNC != 0, transfer) {
                (true, _) if open.is_direct => self.sync_with_stores(open).await,
                (true, _) => Ok(()),
                (false, Some(it)) => it.wait_for_others(open.file.show_to_watchers()).await,
                (false, None) => Ok(open.file.show_to_watchers().await?),
            }
        };
        let finished = open.long_appends.giving_way(&open.file, finish).await;
        if piece.is_cached && finished.is_err() {
            self.prepare_to_fail(node, piece.bytes()).await;
        }
        finished
    }

    /// For a write through the page cache that is about to be answered with an error, whatever has become
    /// of it. The kernel would fetch its pages again, over the stores that they hold by then.
    pub async fn prepare_to_fail(&self, node: NodeId, bytes: Range<u64>) {
        self.revocations.drop_under_a_write(node, &bytes).await;
    }

    /// For a write that is refused, but whose bytes the kernel has already put into its pages. They
    /// must neither pass for stores, nor take those of others with them.
    pub async fn unwrite(&self, open: &OpenFile, caller: Caller, bytes: (u64, &[u8])) {
        let (node, to) = (open.node, (&open.file, &*self.revocations));
        let _transfer = Transfer::start(&self.caches, node);
        let refusal = async { Result::<()>::Err(Errno::IO.into()) };
        _ = self.mappings.write_through((node, caller.thread), to, bytes, refusal).await;
    }

    /// Returns where the piece has landed.
    async fn write_piece(
        self: &Arc<Self>,
        open: &OpenFile,
        (piece, Whole { data: whole, mut may_go_on }): (&Piece, Whole),
        (mut place, before): (Place, Option<Made>),
    ) -> Result<Range<u64>> {
        let Piece { caller, offset, ref data, .. } = *piece;
        if piece.drop_setid {
            open.file.check_generation()?;
            self.attrs.drop_setid(open.file.id(), caller, true).await?;
        }
        let at = |start: u64| start..start + data.len() as u64;
        if place == Place::End
            && let Some(landed) = open.take_appended(caller.thread, offset, data)
        {
            return Ok(at(landed));
        }
        if let Place::Both(tenure) = place {
            if open.file.write_in(tenure, offset, whole.clone()).await? {
                let end = piece.bytes().end;
                let made = if piece.may_be_cut() { Made::InDoubt } else { Made::AtTheEnd(end) };
                open.note_piece(caller.thread, end, made);
                return Ok(at(offset));
            }
            (place, may_go_on) = (Files::ask_for_place(piece).await, true);
        }
        let must_follow = before.filter(|_| place == Place::End && open.long_appends.gave_way());
        if may_go_on
            && place == Place::End
            && let Some(ended) =
                open.long_appends.wait_for_end(&open.file, open.node, self.caches.clone()).await
        {
            self.keep_others_out(open, ended).await?;
        }
        // Meanwhile no other mount changes the file.
        let must_be_alone = place == Place::Either
            || must_follow.is_some()
            || place == Place::End && whole.len() > FLUSH_INLINE_MAX as usize;
        let _alone =
            OptionFuture::from(must_be_alone.then(|| open.file.cover_pages())).await.transpose()?;
        // Another mount has appended since the last piece, so the call ends with a short count.
        if let Some(Made::AtTheEnd(end)) = must_follow
            && open.file.attr().await?.value.size != end
        {
            return Err(Errno::INTR.into());
        }
        let is_in_doubt = place == Place::Either && piece.may_be_cut();
        if place == Place::Either {
            place = self.settle_place(open, piece).await?;
        }
        if place != Place::End {
            open.file.write(offset, whole).await?;
            let made = if is_in_doubt { Made::InDoubt } else { Made::AtItsOffset };
            open.note_piece(caller.thread, piece.bytes().end, made);
            return Ok(at(offset));
        }
        let landed = at(open.file.append(whole.clone()).await?);
        if may_go_on {
            open.note_piece(caller.thread, piece.bytes().end, Made::AtTheEnd(landed.end));
        }
        open.note_appended(
            caller.thread,
            (piece.bytes().end, landed.end),
            whole.slice(data.len()..),
        );
        Ok(landed)
    }

    /// The kernel passes on `O_APPEND`, but not the flags of `pwritev2` that override it. It only
    /// puts an append at the size that it remembers. So we ask the caller when the offset and
    /// `O_APPEND` disagree, unless the offset is sure to be the end of the file either way.
    async fn place(&self, open: &OpenFile, piece: &Piece, before: Option<Made>) -> Place {
        let by_descriptor = piece.flags & libc::O_APPEND != 0;
        let follows_a_doubt = !by_descriptor && before == Some(Made::InDoubt);
        let by_offset = self.caches.size(open.node, |size| {
            size.may_be_believed(piece.offset) || follows_a_doubt && size.may_go_on_at(piece.offset)
        });
        let has_appended = open.has_appended(piece.caller.thread, piece.offset, &piece.data);
        match (by_descriptor, by_offset) {
            _ if has_appended => Place::End,
            (true, true) => Place::End,
            // The offsets of an append's later pieces count from the first, wherever that has landed.
            (false, false)
                if matches!(before, Some(Made::AtTheEnd(_)))
                    && Files::ask_for_place(piece).await == Place::End =>
            {
                Place::End
            }
            (false, false) => Place::Offset,
            _ => match open.file.ends_at(piece.offset) {
                Some(_) if by_descriptor => Place::End,
                // If it is an append, its other pieces must follow it whoever writes meanwhile.
                Some(_) if piece.is_full() && Files::ask_for_place(piece).await == Place::End => {
                    Place::End
                }
                Some(tenure) => Place::Both(tenure),
                None => Files::ask_for_place(piece).await,
            },
        }
    }

    async fn ask_for_place(piece: &Piece) -> Place {
        match caller::appends(piece.caller.thread).await {
            Appending::Overridden(true) => Place::End,
            Appending::Overridden(false) => Place::Offset,
            _ if piece.flags & libc::O_APPEND != 0 => Place::End,
            Appending::Unknown => Place::Either,
            Appending::AsOpened => Place::Offset,
        }
    }

    /// Where a write that may be an append is to land, while no other mount changes the file. If nothing
    /// shows that, it fails unless its offset is right for both.
    /// Once the kernel has heard, the next try is in no doubt.
    async fn settle_place(&self, open: &OpenFile, piece: &Piece) -> Result<Place> {
        let (caches, node, inode) = (self.caches.clone(), open.node, open.file.attr().await?.value);
        let (bytes, at) = (piece.bytes(), (node.ino().0, piece.offset));
        if bytes.start == inode.size {
            return Ok(Place::Offset);
        }
        let submitted = caller::submitted(piece.caller.thread, at, piece.data.clone()).await;
        match submitted {
            Some(Submitted::AtItsOffset) => return Ok(Place::Offset),
            Some(Submitted::Append) => return Ok(Place::End),
            // Nothing would show that its other pieces are to follow it.
            Some(Submitted::LongAppend) | None => {}
        }
        // It would fail again and again, if the kernel cannot be told of a smaller size meanwhile.
        let stays_in_doubt = bytes.start > inode.size
            && piece.is_cached
            && !caches.size(node, |it| it.is_invented(bytes.start));
        if submitted.is_none()
            && (stays_in_doubt || self.may_have_come_first(open, bytes.clone(), inode.size).await?)
        {
            return Ok(Place::Offset);
        }
        let correcting = tokio::spawn(async move { caches.prepare_to_read(node, &inode).await });
        _ = timeout(CORRECTION_PATIENCE, correcting).await;
        let may_succeed = self.caches.size(node, |believed| believed.refuse_truncate(bytes.start));
        Err(if may_succeed { Errno::INTR } else { Errno::AGAIN }.into())
    }

    /// Whether these bytes are also right for an append, as one that came just before the changes that
    /// have lengthened the file. Those waited for us, so none had returned when our call began, and they
    /// have left a hole there.
    async fn may_have_come_first(
        &self,
        open: &OpenFile,
        at: Range<u64>,
        size: u64,
    ) -> Result<bool> {
        let is_invented = self.caches.size(open.node, |it| it.is_invented(at.start));
        if at.end > size || is_invented || self.cover_start(open) != Some(*open.cover_start.lock())
        {
            return Ok(false);
        }
        match open.file.seek_data(at.start).await {
            Err(Error::NoData) => Ok(true),
            data => Ok(data? >= at.end),
        }
    }

    /// An append has not landed where the kernel meant it to, so its size and pages are wrong.
    async fn misplaced(&self, open: &OpenFile, is_cached: bool) {
        let (caches, node) = (self.caches.clone(), open.node);
        let has_pages = caches.pages(node, |pages| {
            pages.wrote(false);
            pages.is_open() && pages.may_be_mapped()
        });
        let (client, id) = (self.client.clone(), open.file.id());
        let correcting = tokio::spawn(async move {
            if has_pages {
                caches.drop_some_pages(node, vec![ALL_PAGES]).await;
            }
            if let Ok(attr) = client.getattr(id).await {
                caches.show_new_bytes(node, &attr.value).await;
            }
        });
        // Otherwise the kernel may keep a page locked until we answer.
        if !is_cached {
            let _ = correcting.await;
        }
    }

    /// Unless it `is_allowed`, the stores in these pages are lost.
    pub async fn write_back(
        &self,
        open: &OpenFile,
        (offset, pages): (u64, &Bytes),
        is_allowed: bool,
    ) -> Result<()> {
        let _transfer = Transfer::start(&self.caches, open.node);
        let bytes = offset..offset + pages.len() as u64;
        let _held = self.revocations.hold(open.node, Transit::WriteBack, bytes);
        // No writers of different generations share a node, so the handle is as old as the mapping.
        let outcome =
            self.mappings.write_back(open.node, &open.file, (offset, pages), is_allowed).await;
        if open.file.check_room_for_stores().is_err() {
            // The next store must fault, so that it can be refused.
            self.caches.try_to_drop_pages(open.node, Duration::ZERO).await;
        }
        outcome
    }

    pub async fn fallocate(
        self: &Arc<Self>,
        open: &OpenFile,
        caller: Caller,
        offset: u64,
        length: u64,
        mode: i32,
    ) -> Result<()> {
        const ZEROING: i32 = libc::FALLOC_FL_PUNCH_HOLE | libc::FALLOC_FL_ZERO_RANGE;
        if mode & !(ZEROING | libc::FALLOC_FL_KEEP_SIZE) != 0 {
            return Err(Errno::OPNOTSUPP.into());
        }
        let lengthens = mode & libc::FALLOC_FL_KEEP_SIZE == 0;
        // The hole is punched first, and could not be taken back.
        if lengthens && offset.saturating_add(length) > FILE_SIZE_MAX {
            return Err(Errno::FBIG.into());
        }
        open.file.check_generation()?;
        self.attrs.drop_setid(open.file.id(), caller, false).await?;
        let _changing = self.caches.changing(open.node).await;
        self.caches.pages(open.node, |pages| pages.wrote(true));
        if mode & ZEROING != 0 {
            self.punch(open, offset..offset + length, lengthens).await?;
        }
        if lengthens {
            open.file.allocate(offset + length).await?;
        }
        Ok(open.file.show_to_watchers().await?)
    }

    /// The kernel [erases](super::erasures) the hole in its pages only after our answer. Another mount's
    /// write must not be in them by then, or the zeros would hide it, and pass for stores over it.
    async fn punch(
        self: &Arc<Self>,
        open: &OpenFile,
        hole: Range<u64>,
        lengthens: bool,
    ) -> Result<()> {
        let (this, node, bytes) = (self.clone(), open.node, hole.clone());
        // Otherwise one punch after another could keep other mounts out for ever.
        if open.file.is_taking_pages_back() {
            _ = timeout(open.file.read_lease(), self.client.prepare_to_map(open.file.id())).await;
        }
        let eraser = if lengthens { Eraser::Zeroing(hole.clone()) } else { Eraser::Punch };
        let erased = self.erasures.begin(node, eraser);
        let ended = async move {
            erased.await;
            // The zeros may have replaced a store that is in the file already.
            if this.caches.pages(node, |pages| pages.may_be_mapped()) {
                this.revocations.drop_around_fetches(node, bytes).await;
            }
        };
        self.keep_others_out(open, ended).await?;
        let punch = async {
            open.file.punch_hole(hole.start, hole.end - hole.start).await?;
            Ok(hole)
        };
        self.mappings.bypass(node, punch).await.map(drop)
    }

    /// Saves the trip through the kernel's pages and back.
    pub async fn copy_range(
        &self,
        (from, from_offset): (&OpenFile, u64),
        (to, to_offset): (&OpenFile, u64),
        length: u64,
        caller: Caller,
    ) -> Result<usize> {
        let data = from.file.read(from_offset, length.min(COPY_MAX) as usize).await?;
        self.prepare_for_next_read(from).await?;
        let (len, end) = (data.len(), to_offset + data.len() as u64);
        if len == 0 {
            return Ok(0);
        }
        // Afterwards the kernel throws away every page that the copy has touched, with the stores
        // in it. If we decline, it reads and writes instead. A later `open` waits for the call's end.
        drop(self.erasures.begin(to.node, Eraser::Copy));
        if self.mappings.may_be_stored_into(to.node) {
            return Err(Errno::OPNOTSUPP.into());
        }
        to.file.check_generation()?;
        self.attrs.drop_setid(to.file.id(), caller, false).await?;
        let _changing = self.caches.changing(to.node).await;
        let write = async {
            to.file.write(to_offset, data).await?;
            Ok(to_offset..end)
        };
        self.mappings.bypass(to.node, write).await?;
        if to.is_synchronous() {
            self.sync_with_stores(to).await?;
        }
        to.file.show_to_watchers().await?;
        Ok(len)
    }
}
