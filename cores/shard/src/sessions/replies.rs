//! When a reply may leave. Every reply to a request passes through here.
//!
//! A reply comes with the last edit that it depends on. It leaves once no failure can undo that edit,
//! and is parked with its client until then.

use baton_protocol::message::{Reply, ToClient};

use super::Sessions;
use super::client::ClientSession;
use crate::context::Context;
use crate::ids::ClientId;
use crate::state::Lsn;

/// The one rule for replies: whether a client may be shown the edits up to `lsn`.
///
/// Pages, deletions and messages to other shards do not ask here. They wait for the log itself.
fn may_reveal(cx: &Context, lsn: Lsn) -> bool {
    lsn <= cx.log.durable
}

impl Sessions {
    /// Sends a reply that depends on the edits up to `after`, now or as soon as it may leave.
    pub fn reply(&mut self, cx: &mut Context, id: ClientId, reply: Reply, after: Lsn) {
        let Some(client) = self.all.get_mut(&id) else { return };
        client.window.reply_made(reply.bulk_bytes());
        if may_reveal(cx, after) {
            send(cx, client, reply);
        } else {
            client.parked.push((after, reply));
            self.parked.insert((after, id));
        }
    }

    /// Sends the parked replies that may leave now.
    pub fn release_replies(&mut self, cx: &mut Context) {
        while let Some(&(after, id)) = self.parked.first()
            && may_reveal(cx, after)
        {
            self.parked.pop_first();
            let Some(client) = self.all.get_mut(&id) else { continue };
            while let Some(at) = client.parked.iter().position(|it| may_reveal(cx, it.0)) {
                let (_, reply) = client.parked.remove(at);
                send(cx, client, reply);
            }
        }
    }

    pub(super) fn check_replies(&self, cx: &Context) {
        for (id, client) in &self.all {
            for (after, _) in &client.parked {
                assert!(!may_reveal(cx, *after), "a reply that may leave is still parked");
                assert!(*after <= cx.log.latest && self.parked.contains(&(*after, *id)));
            }
        }
    }
}

/// A reply also renews its client's lease, as of the moment at which it leaves.
fn send(cx: &mut Context, client: &mut ClientSession, mut reply: Reply) {
    client.complete_request(reply.seq);
    if client.is_linked() {
        reply.lease = client.extend_lease(cx);
        let unacknowledged = client.window.reply_sent(reply.bulk_bytes());
        client.send(ToClient::Reply(reply), &mut cx.io);
        if let Some(bytes) = unacknowledged {
            client.send(ToClient::AckRequest { bytes }, &mut cx.io);
        }
    }
}
