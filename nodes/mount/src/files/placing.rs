//! Whether a write lands at its offset or at the file's end, and that an append stays whole.
//!
//! The kernel passes on `O_APPEND`, but not the flags of a call that override it. It only puts an append
//! at the size that it remembers, cuts a long call into pieces, and marks none as the first or the last.

use std::ops::Range;
use std::sync::Arc;

use baton_client::{Error, Tenure};
use baton_fuse::Errno;
use baton_kernel_cache::duties::Driver;
use baton_protocol::FLUSH_INLINE_MAX;
use bytes::Bytes;
use futures::future::OptionFuture;
use tokio::time::timeout;

use super::open_file::Made;
use super::truncate::CORRECTION_PATIENCE;
use super::{Files, OpenFile, Piece};
use crate::caller::{Appending, Writer};
use crate::convert::Result;

/// An append of up to this much is made at its first piece.
const WHOLE_APPEND_MAX: u64 = 64 << 20;
/// A request has room for so many of a vector's buffers, each of at least a byte.
const BUFFERS_IN_A_REQUEST: usize = 256;

#[derive(Clone, Copy, PartialEq)]
enum Place {
    Offset,
    End,
    /// Its offset is the file's end for as long as no other mount has written.
    Both(Tenure),
    /// Its offset may be the kernel's size, and nothing shows whether the caller gave it.
    Either,
}

/// What is to be written for a piece, and where.
pub(super) struct Plan {
    place: Place,
    /// The piece, and the rest of its append if that could be found.
    data: Bytes,
    /// It may be of an append that has more to come.
    pub may_go_on: bool,
    /// How the last piece was made, if this one may be of the same call.
    before: Option<Made>,
}

impl Plan {
    pub fn is_at_its_offset(&self) -> bool {
        self.place == Place::Offset
    }
}

/// Whether Linux may have cut its call here. The page cache can cut one anywhere.
fn may_be_cut(piece: &Piece) -> bool {
    piece.is_cached || piece.data.len() >= BUFFERS_IN_A_REQUEST
}

fn is_by_an_appender(piece: &Piece) -> bool {
    piece.flags & libc::O_APPEND != 0
}

impl Files {
    /// The caller is asked only if its flags could make a difference.
    pub(super) async fn plan_piece(&self, open: &OpenFile, piece: &Piece) -> Result<Plan> {
        let before = open.take_piece_before(piece.caller.thread, piece.offset);
        let alone = |place| Plan { place, data: piece.data.clone(), may_go_on: false, before };
        let plan = if open.has_appended(piece.caller.thread, piece.offset, &piece.data) {
            alone(Place::End)
        } else if !is_by_an_appender(piece) && !self.may_be_an_append(open, piece, before) {
            alone(Place::Offset)
        } else if let Some(tenure) = open.file.ends_at(piece.offset).filter(|_| !may_be_cut(piece))
        {
            alone(Place::Both(tenure))
        } else {
            self.ask_for_plan(open, piece, before).await?
        };
        let needs_position = match plan.place {
            Place::End => false,
            Place::Both(_) => !is_by_an_appender(piece),
            Place::Offset | Place::Either => true,
        };
        if needs_position {
            self.refuse_if_position_is_lost(open, piece.caller.thread, piece.flags).await?;
        }
        Ok(plan)
    }

    /// Whether an append could have this offset. Those of its later pieces count from the first,
    /// wherever that has landed.
    fn may_be_an_append(&self, open: &OpenFile, piece: &Piece, before: Option<Made>) -> bool {
        matches!(before, Some(Made::AtTheEnd(_)))
            || self.caches.size(open.node, |size| {
                size.may_be_believed(piece.offset)
                    || before == Some(Made::InDoubt) && size.may_go_on_at(piece.offset)
            })
    }

    /// Other mounts could append between the pieces of an append that has been cut, so the first piece
    /// brings the rest along. The rest of a later one would land beyond the call's end.
    async fn ask_for_plan(
        &self,
        open: &OpenFile,
        piece: &Piece,
        before: Option<Made>,
    ) -> Result<Plan> {
        let writer = Writer::of(piece.caller.thread, piece.flags).await;
        let place = match (writer.appends().await, is_by_an_appender(piece)) {
            (Appending::Overridden(true), _) | (Appending::AsOpened, true) => Place::End,
            (Appending::Overridden(false), _) | (Appending::AsOpened, false) => Place::Offset,
            (Appending::Unknown, true) if self.may_be_an_append(open, piece, before) => Place::End,
            (Appending::Unknown, true) => Place::Offset,
            (Appending::Unknown, false) => Place::Either,
        };
        let may_go_on = place != Place::Offset && may_be_cut(piece);
        let plan = Plan { place, data: piece.data.clone(), may_go_on, before };
        if !may_go_on || place != Place::End {
            return Ok(plan);
        }
        let at_most = if before.is_none() { WHOLE_APPEND_MAX } else { 0 };
        let whole = writer.whole((piece.offset, piece.data.clone()), at_most).await?;
        Ok(Plan { may_go_on: whole.is_none(), data: whole.unwrap_or(plan.data), ..plan })
    }

    /// Returns where the piece has landed.
    pub(super) async fn write_piece(
        self: &Arc<Self>,
        open: &OpenFile,
        piece: &Piece,
        mut plan: Plan,
    ) -> Result<Range<u64>> {
        let Piece { caller, offset, .. } = *piece;
        if piece.drop_setid {
            open.file.check_generation()?;
            self.attrs.drop_setid(open.file.id(), caller, true).await?;
        }
        let at = |start: u64| start..start + piece.data.len() as u64;
        if let Some(landed) = open.take_appended(caller.thread, offset, &piece.data) {
            return Ok(at(landed));
        }
        if let Place::Both(tenure) = plan.place {
            if open.file.write_in(tenure, offset, plan.data).await? {
                return Ok(at(offset));
            }
            plan = self.ask_for_plan(open, piece, plan.before).await?;
        }
        let Plan { place, data, may_go_on, before } = plan;
        let must_follow = before.filter(|_| place == Place::End && open.long_appends.gave_way());
        if may_go_on
            && let Some(ended) =
                open.long_appends.wait_for_end(&open.file, open.node, self.caches.clone()).await
        {
            self.keep_others_out(open, ended).await?;
        }
        // Meanwhile no other mount changes the file.
        let must_be_alone = place == Place::Either
            || must_follow.is_some()
            || place == Place::End && data.len() > FLUSH_INLINE_MAX as usize;
        let _alone =
            OptionFuture::from(must_be_alone.then(|| open.file.cover_pages())).await.transpose()?;
        // Another mount has appended since the last piece, so the call ends with a short count.
        if let Some(Made::AtTheEnd(end)) = must_follow
            && open.file.attr().await?.value.size != end
        {
            return Err(Errno::INTR.into());
        }
        if place == Place::Either {
            self.check_right_for_both(open, piece).await?;
        }
        let note = |made| open.note_piece(caller.thread, piece.bytes().end, made);
        if place != Place::End {
            open.file.write(offset, data).await?;
            if may_be_cut(piece) {
                note(if may_go_on { Made::InDoubt } else { Made::AtItsOffset });
            }
            return Ok(at(offset));
        }
        let landed = at(open.file.append(data.clone()).await?);
        if may_go_on {
            note(Made::AtTheEnd(landed.end));
        }
        let rest = data.slice(piece.data.len()..);
        open.note_appended(caller.thread, (piece.bytes().end, landed.end), rest);
        Ok(landed)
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
        // While a write through its pages lengthens the file, the kernel takes in no size.
        let must_end_first = piece.is_cached && !has_grown;
        let correcting = tokio::spawn(async move {
            if must_end_first {
                Driver::pass_lock(&*caches, node).await;
            }
            caches.prepare_to_read(node, &inode).await
        });
        if !must_end_first {
            _ = timeout(CORRECTION_PATIENCE, correcting).await;
        }
        let may_succeed = self.caches.size(node, |believed| believed.refuse_truncate(piece.offset));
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
