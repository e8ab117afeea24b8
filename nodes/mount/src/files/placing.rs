//! Whether a write lands at its offset or at the file's end, and that an append stays whole.
//!
//! The kernel passes on `O_APPEND`, but not the flags of a call that override it. It only puts an append
//! at the size that it remembers, cuts a long call into pieces, and marks none as the first or the last.
//!
//! It sends no more once their caller is killed, and may wait long for a buffer in between. So if the rest of an
//! append can be found, that lands with its first piece. The later ones are answered for as far as it has.

use std::ops::Range;
use std::sync::Arc;

use baton_client::{Error, Part, Tenure};
use baton_fuse::Errno;
use baton_protocol::FLUSH_INLINE_MAX;
use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::time::timeout;

use super::catch_up::CORRECTION_PATIENCE;
use super::long_appends::{Cut, Rest};
use super::{Files, OpenFile, Piece};
use crate::caller::{Appending, WriteId, Writer, may_be_cut};
use crate::convert::Result;

/// An append of up to this much is made at its first piece.
const WHOLE_APPEND_MAX: u64 = 64 << 20;

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Offset,
    End,
    /// Its offset is the file's end for as long as no other mount has written.
    Both(Tenure),
    /// Its offset may be the kernel's size, and nothing shows whether the caller gave it.
    Either,
}

/// Where a piece is to be written.
pub(super) struct Plan {
    place: Place,
    /// It may be of an append that has more to come.
    pub may_go_on: bool,
    /// Set if its call is a [long append](super::long_appends).
    pub cut: Option<Arc<Cut>>,
}

impl Plan {
    /// What has become of a piece of this length, if it was brought along by the first.
    fn take_landed(&mut self, len: u64) -> Option<Result<Range<u64>>> {
        let mut rest = self.cut.as_ref()?.rest.lock();
        let Rest { of, landed, failure } = rest.take()?;
        if landed.is_empty() {
            return failure.map(Err);
        }
        let end = landed.start + len;
        self.may_go_on = end < landed.end || end == landed.end && failure.is_some();
        *rest = self.may_go_on.then_some(Rest { of, landed: end..landed.end, failure });
        Some(Ok(landed.start..end.min(landed.end)))
    }
}

fn is_by_an_appender(piece: &Piece) -> bool {
    piece.flags & libc::O_APPEND != 0
}

impl Files {
    /// The caller is asked unless its flags could make no difference.
    pub(super) async fn plan_piece(&self, open: &OpenFile, piece: &Piece) -> Result<Plan> {
        let cut = self.long_appends.resume(open, piece).await?;
        let plan = match open.file.ends_at(piece.offset).filter(|_| !may_be_cut(piece)) {
            Some(tenure) => Plan { place: Place::Both(tenure), may_go_on: false, cut },
            None => self.ask_for_plan(open, piece, cut).await?,
        };
        let needs_position = match plan.place {
            Place::End => false,
            Place::Both(_) => !is_by_an_appender(piece),
            Place::Offset | Place::Either => true,
        };
        if needs_position
            && self.may_lose_position(open, piece.flags)
            && Writer::of(piece.caller.thread, piece.flags).await.may_be_a_ring()
        {
            self.refuse_if_position_is_lost(open, piece.caller.thread, piece.flags).await?;
        }
        Ok(plan)
    }

    async fn ask_for_plan(
        &self,
        open: &OpenFile,
        piece: &Piece,
        cut: Option<Arc<Cut>>,
    ) -> Result<Plan> {
        let writer = Writer::of(piece.caller.thread, piece.flags).await;
        // The offsets of its later pieces count from the first, wherever that has landed.
        let may_be_an_append =
            cut.is_some() || self.caches.size(open.node, |it| it.may_be_believed(piece.offset));
        let place = match (writer.appends().await, is_by_an_appender(piece)) {
            (Appending::Overridden(true), _) | (Appending::AsOpened, true) => Place::End,
            (Appending::Overridden(false), _) | (Appending::AsOpened, false) => Place::Offset,
            (Appending::Unknown, true) if may_be_an_append => Place::End,
            (Appending::Unknown, false) if may_be_an_append => Place::Either,
            (Appending::Unknown, _) if self.is_borne_out(open, piece.offset).await? => {
                Place::Offset
            }
            (Appending::Unknown, _) => Place::Either,
        };
        Ok(Plan { place, may_go_on: place != Place::Offset && writer.may_go_on_after(piece), cut })
    }

    /// By our account the kernel has had another size than this offset. No bytes are replaced on that alone, so
    /// this looks at its size. Once that was the file's own, it serves until the file is resized or shared.
    async fn is_borne_out(&self, open: &OpenFile, offset: u64) -> Result<bool> {
        let seen = *open.size_seen.lock();
        let size = match seen.filter(|(size, tenure)| open.file.ends_at(*size) == Some(*tenure)) {
            Some((size, _)) => size,
            None => self.caches.believed_size(open.node).await.ok_or(Errno::IO)?,
        };
        *open.size_seen.lock() = Some(size).zip(open.file.ends_at(size));
        Ok(size != offset && self.caches.size(open.node, |it| it.may_be_believed(size)))
    }

    /// Returns where the piece has landed.
    pub(super) async fn write_piece(
        self: &Arc<Self>,
        open: &OpenFile,
        piece: &Piece,
        plan: &mut Plan,
    ) -> Result<Range<u64>> {
        let Piece { caller, offset, ref data, .. } = *piece;
        if let Some(landed) = plan.take_landed(data.len() as u64) {
            return landed;
        }
        if piece.drop_setid {
            open.file.check_generation()?;
            self.attrs.drop_setid(open.file.id(), caller, true).await?;
        }
        if let Place::Both(tenure) = plan.place {
            if open.file.write_in(tenure, offset, data.clone()).await? {
                return Ok(piece.bytes());
            }
            *plan = self.ask_for_plan(open, piece, plan.cut.clone()).await?;
        }
        if plan.may_go_on && plan.cut.is_none() {
            if plan.place == Place::End
                && let Some(id) = WriteId::of(caller.thread)
                && let writer = Writer::of(caller.thread, piece.flags).await
                && let Some(whole) = writer.whole(piece, WHOLE_APPEND_MAX).await?
            {
                return self.append_whole(open, piece, id, whole, plan).await;
            }
            plan.cut = Some(self.begin_long_append(open, piece).await?);
        }
        match plan.place {
            Place::End => {
                let start = open.file.append(data.clone()).await?;
                return Ok(start..start + data.len() as u64);
            }
            Place::Either => {
                let _alone = open.file.cover_pages().await?;
                self.check_right_for_both(open, piece).await?;
                open.file.write_without_mending(offset, data.clone()).await?;
            }
            _ => _ = open.put(offset, Part::Bytes(data.clone())).await?,
        }
        Ok(piece.bytes())
    }

    /// Only a failure of the piece's own bytes fails it. A later one makes the call's count short.
    async fn append_whole(
        &self,
        open: &OpenFile,
        piece: &Piece,
        of: WriteId,
        mut whole: Bytes,
        plan: &mut Plan,
    ) -> Result<Range<u64>> {
        let (len, part_max) = (piece.data.len(), FLUSH_INLINE_MAX as usize);
        let has_parts = whole.len() > part_max;
        plan.may_go_on = whole.len() > len;
        let _alone =
            OptionFuture::from(has_parts.then(|| open.file.cover_pages())).await.transpose()?;
        let first = whole.split_to(if has_parts { len } else { whole.len() });
        let start = open.file.append(first.clone()).await?;
        let (mut landed, mut failure) = (start + len as u64..start + first.len() as u64, None);
        while !whole.is_empty() && failure.is_none() {
            let part = whole.split_to(whole.len().min(part_max));
            match open.file.append(part.clone()).await {
                Ok(_) => landed.end += part.len() as u64,
                Err(why) => failure = Some(why.into()),
            }
        }
        if plan.may_go_on {
            *plan.cut.insert(self.long_appends.begin(open.node, piece, None)).rest.lock() =
                Some(Rest { of, landed, failure });
        }
        Ok(start..start + len as u64)
    }

    /// For a write that may be an append, while no other mount changes the file. It fails unless its
    /// offset is right for both. Once the kernel has heard, the next try is in no doubt.
    async fn check_right_for_both(&self, open: &OpenFile, piece: &Piece) -> Result<()> {
        let (caches, node, inode) = (self.caches.clone(), open.node, open.file.attr().await?.value);
        if piece.offset == inode.size
            || self.may_have_come_first(open, piece.bytes(), inode.size).await?
        {
            return Ok(());
        }
        let has_grown = piece.offset < inode.size;
        let correcting = tokio::spawn(async move { caches.prepare_to_read(node, &inode).await });
        _ = timeout(CORRECTION_PATIENCE, correcting).await;
        let may_succeed = self.caches.size(node, |believed| believed.refuse_write(piece.offset));
        // Only a smaller size can be kept from the kernel for good.
        Err(if may_succeed || has_grown { Errno::INTR } else { Errno::AGAIN }.into())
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
        if at.end > size || self.cover_start(open) != Some(*open.cover_start.lock()) {
            return Ok(false);
        }
        match open.file.seek_data(at.start).await {
            Err(Error::NoData) => Ok(true),
            data => Ok(data? >= at.end),
        }
    }
}
