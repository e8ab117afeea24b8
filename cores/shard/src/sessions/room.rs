//! The memory of replies, by credential, from when they are made until a socket has taken them.
//!
//! A link's window bounds what one session can leave here, but sessions cost nothing to make. And an
//! acknowledgement is only the client's word, so it is the driver that says what has left.

use baton_protocol::Holdings;
use baton_protocol::message::Reply;

#[derive(Default)]
pub struct ReplyRoom {
    held: Holdings,
    /// The part that has gone into the effects of this turn. The driver counts it from the next.
    handed_over: Holdings,
    /// The part that the driver has counted.
    unsent: usize,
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

    pub(super) fn made(&mut self, credential: u64, reply: &Reply) {
        self.held.take(credential, weight(reply));
    }

    pub(super) fn dropped(&mut self, credential: u64, reply: &Reply) {
        self.held.give_back(credential, weight(reply));
    }

    pub(super) fn sent(&mut self, credential: u64, reply: &Reply) {
        self.handed_over.take(credential, weight(reply));
    }

    pub fn begin_turn(&mut self) {
        self.held.give_back_all(&mut self.handed_over);
    }

    pub fn count_unsent(&mut self, credential: u64, before: usize, now: usize) {
        self.held.take(credential, now);
        self.held.give_back(credential, before);
        self.unsent = self.unsent + now - before;
    }

    pub(super) fn check_invariants<'a>(&self, parked: impl Iterator<Item = &'a Reply>) {
        let parked: usize = parked.map(weight).sum();
        assert_eq!(self.held.total(), parked + self.handed_over.total() + self.unsent);
    }
}
