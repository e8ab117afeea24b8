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
