//! What is sent for a read of a block.
//!
//! A client would like all of a small block, since that saves it round trips. But a thousand clients' whole
//! blocks make a queue, in which each waits far longer. So the gateway, which alone sees them all, sends
//! more than is needed only while it has room. Every part comes with a hint of where to ask for the next.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::blocks::Reply;
use baton_net::clock;
use baton_protocol::block::{PartRead, Span, part};
use baton_protocol::{BlockId, Id};
use baton_router::is_worth_a_detour;
use baton_store::StoreError;
use bytes::Bytes;

use crate::Gateway;

/// A reply, and the pieces of its body.
type Answer = Result<(Reply, Vec<Bytes>), StoreError>;

impl Gateway {
    pub(crate) async fn read_stored(
        &self,
        (file, block): (Id, BlockId),
        offset: u32,
        len: u32,
        may_go_elsewhere: bool,
    ) -> Answer {
        if may_go_elsewhere && self.heat.lock().is_hot(clock::tick(), (file, block), len) {
            return Ok((Reply::Hot, Vec::new()));
        }
        let range = offset.into()..u64::from(offset) + u64::from(len);
        Ok(match self.cache.read(file, block, range).await? {
            Some(pieces) => (Reply::Found, self.counted(pieces)),
            None => (Reply::Missing, Vec::new()),
        })
    }

    pub(crate) async fn read_part(&self, read: PartRead, bid: Duration, width: u8) -> Answer {
        let PartRead { file, block, block_len, needed, wanted, .. } = read;
        if !read.is_valid() {
            return Err(StoreError::Refused("that is no part of a block".into()));
        }
        let now = clock::tick();
        let delay = self.queue.lock().delay(now);
        let hint = self.load.lock().hint(now, delay.queue, &(file, block));
        let sent = if is_worth_a_detour(hint, needed.len(), width) {
            Span::default()
        } else if self.pace.lock().has_room(now, delay, bid, (needed.len(), wanted.len())) {
            wanted
        } else {
            needed
        };
        self.load.lock().count((file, block), sent.len().max(needed.len()));
        let reply = Reply::Part { sent, wants_echo: false, hint, rest: 0 };
        if sent.is_empty() {
            return Ok((reply, Vec::new()));
        }
        // What is not sent now is fetched all the same, since this client or another asks for it next.
        let fetched = wanted.stored(block_len);
        let Some(pieces) = self.cache.read(file, block, fetched.clone()).await? else {
            return Ok((Reply::Missing, Vec::new()));
        };
        let stored = sent.stored(block_len);
        let stored = within(pieces, stored.start - fetched.start..stored.end - fetched.start);
        Ok((reply, self.counted(proven(sent, block_len, stored))))
    }

    pub(crate) fn counted(&self, body: Vec<Bytes>) -> Vec<Bytes> {
        self.counts.reads.fetch_add(1, Relaxed);
        self.counts.read_bytes.fetch_add(body.iter().map(|it| it.len() as u64).sum(), Relaxed);
        body
    }
}

/// The body is empty if the block is short, so that the client finds it so.
fn proven(span: Span, block_len: u32, stored: Vec<Bytes>) -> Vec<Bytes> {
    match &stored[..] {
        _ if span == span.in_whole_stripes(block_len) => stored,
        [only] => Vec::from_iter(part::prove(span, block_len, only)),
        several => Vec::from_iter(part::prove(span, block_len, &several.concat())),
    }
}

/// That range of the pieces, as far as they go.
fn within(pieces: Vec<Bytes>, range: Range<u64>) -> Vec<Bytes> {
    let mut start = 0;
    let cut = pieces.into_iter().map(|piece| {
        let clip = |offset: u64| piece.len().min(offset.saturating_sub(start) as usize);
        let cut = piece.slice(clip(range.start)..clip(range.end));
        start += piece.len() as u64;
        cut
    });
    cut.filter(|it| !it.is_empty()).collect()
}
