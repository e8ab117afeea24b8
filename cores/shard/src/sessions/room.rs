//! The memory of replies, by credential, from when they are made until a socket has taken them.
//!
//! A link's window bounds what one session can leave here, but sessions cost nothing to make. And an
//! acknowledgement is only the client's word, so it is the driver that says what has left.

use baton_protocol::Holdings;
use baton_protocol::flow::SMALL_BYTES;
use baton_protocol::message::Reply;

#[derive(Default)]
pub struct ReplyRoom {
    held: Holdings,
    /// The part that has gone into the effects of this turn. The driver counts it from the next.
    handed_over: Holdings,
}

fn weight(reply: &Reply) -> usize {
    size_of::<Reply>() + reply.bytes()
}

impl ReplyRoom {
    /// Others wait for an urgent request, so room is kept back for those.
    pub fn has(&self, credential: u64, limit: usize, is_urgent: bool) -> bool {
        let rule = if is_urgent { Holdings::has_reserve } else { Holdings::has_room };
        rule(&self.held, credential, limit)
    }

    /// Whether the credential has only a few small replies here, and others have as much or more.
    pub(super) fn is_bystander(&self, credential: u64) -> bool {
        let (own, all) = (self.held.of(credential), self.held.total());
        own < all && own <= SMALL_BYTES.min(all / 2)
    }

    pub(super) fn made(&mut self, credential: u64, reply: &Reply) {
        self.held.take(credential, weight(reply));
    }

    pub(super) fn dropped(&mut self, credential: u64, reply: &Reply) {
        self.held.give_back(credential, weight(reply));
    }

    pub(super) fn sent(&mut self, credential: u64, reply: &Reply) {
        self.handed_over.take(credential, weight(reply));
    }

    pub(super) fn begin_turn(&mut self) {
        self.held.give_back_all(&mut self.handed_over);
    }

    pub(super) fn reweigh(&mut self, credential: u64, before: usize, now: usize) {
        self.held.take(credential, now);
        self.held.give_back(credential, before);
    }

    pub(super) fn check_invariants<'a>(
        &self,
        parked: impl Iterator<Item = &'a Reply>,
        unsent: usize,
    ) {
        let parked: usize = parked.map(weight).sum();
        assert_eq!(self.held.total(), parked + self.handed_over.total() + unsent);
    }
}
