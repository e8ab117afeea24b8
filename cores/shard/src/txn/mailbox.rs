//! The messages of transactions, from when they are made until they may be sent.
//!
//! A log loses only its end, so steps on one shard need not wait for each other to be durable. Only
//! a message that leaves the shard waits, and so a transaction pays for its shards, not its parts.

use std::collections::VecDeque;

use baton_protocol::Id;

use crate::context::Context;
use crate::peer::{Message, TxnMessage};
use crate::routing::Routing;
use crate::state::Lsn;

const EARLY_MAX: usize = 1024;

#[derive(Default)]
pub struct Mailbox {
    /// Messages to ids of this shard.
    local: VecDeque<(Id, TxnMessage)>,
    /// Messages to other shards, in order of the LSN that each waits for.
    outgoing: VecDeque<(Lsn, Id, TxnMessage)>,
    /// Messages for a subtree that may be on its way here.
    early: Vec<(Id, TxnMessage)>,
}

impl Mailbox {
    /// Queues a message to the owner of `to`. It leaves the shard only once `after` is durable.
    pub fn post(&mut self, cx: &Context, after: Lsn, to: Id, message: TxnMessage) {
        if cx.owns(to) {
            self.local.push_back((to, message));
        } else {
            let place = self.outgoing.partition_point(|it| it.0 <= after);
            self.outgoing.insert(place, (after, to, message));
        }
    }

    pub fn next_local(&mut self) -> Option<(Id, TxnMessage)> {
        self.local.pop_front()
    }

    /// The next outgoing message that no longer depends on anything that might be lost.
    pub fn next_outgoing(&mut self, cx: &Context) -> Option<(Id, TxnMessage)> {
        let (_, to, message) = self.outgoing.pop_front_if(|it| cx.log.await_durable(it.0))?;
        Some((to, message))
    }

    /// Passes on a message for an id that this shard does not own, if it has `hops` left.
    pub fn forward(
        &mut self,
        cx: &mut Context,
        routing: &Routing,
        to: Id,
        txn_message: TxnMessage,
        hops: u8,
    ) {
        // Its dirty keys may take a second to be sent ahead, and intents would hide their names for as long.
        if let Some(exporter) = routing.expected_from(cx, to).filter(|_| hops > 0) {
            cx.io.tell(exporter, Message::Txn { to, txn_message: txn_message.clone(), hops: 0 });
        }
        match (routing.route(cx, to), hops.checked_sub(1)) {
            (Some((_, shard)), Some(hops)) => {
                cx.io.tell(shard, Message::Txn { to, txn_message, hops })
            }
            (None, _) if self.early.len() < EARLY_MAX => self.early.push((to, txn_message)),
            _ => {}
        }
    }

    pub fn take_early(&mut self) -> Vec<(Id, TxnMessage)> {
        std::mem::take(&mut self.early)
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.outgoing.iter().map(|it| it.0).chain([cx.log.latest]).is_sorted());
        assert!(self.early.len() <= EARLY_MAX);
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Seq, SessionId};

    use super::*;
    use crate::state::{Call, TxnId};
    use crate::testkit::*;

    #[test]
    fn a_message_for_a_subtree_on_offer_also_goes_once_to_the_shard_that_still_serves_it() {
        let (mut cx, mut mailbox, mut routing) =
            (context(), Mailbox::default(), Routing::default());
        routing.set_arriving(OTHER_SHARD, Some((directory(), cx.now() + LEASE)));
        let call = Call { session: SessionId(1), seq: Seq(1) };
        for (hops, sent) in [(3, 1), (0, 0)] {
            let vote = TxnMessage::Finished { txn: TxnId(1), call, part: 0 };
            mailbox.forward(&mut cx, &routing, directory(), vote, hops);
            assert_eq!((told(&mut cx).len(), mailbox.take_early().len()), (sent, 1));
        }
    }
}
