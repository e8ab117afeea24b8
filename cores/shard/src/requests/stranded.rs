//! Requests that wait for something that the store refuses.
//!
//! An ordinary refusal is logged, so that no other copy of the request can succeed later. Without a
//! log the shard can only drop the request and say what it knows. The client decides the rest.

use baton_protocol::Error;
use baton_protocol::message::Fate;

use super::Handler;
use crate::io::{Purpose, StoreRefusal};
use crate::state::{Completion, Edit, Progress};
use crate::waiting::{Admitted, Wait};

impl Handler<'_> {
    /// Returns whether the request has been dropped, because the store is why it must `wait`.
    pub(super) fn drop_if_stranded(&mut self, admitted: &Admitted, wait: Wait) -> bool {
        let Some(cause) = self.refusal_behind(wait) else { return false };
        let fate = if admitted.request.op.is_change() {
            self.fate_of_change(admitted)
        } else if self.cx.now() - admitted.since >= self.cx.timing().refusal_patience() / 4 {
            Fate::Unmade
        } else {
            // A read may need no more than a word from a writer that has nothing to flush.
            return false;
        };
        if fate == Fate::Void {
            self.queue_refusal(admitted);
        }
        let client = self.clients.sessions.get_mut(admitted.client).expect("it is linked");
        client.drop_request(admitted.request.seq, cause, fate, &mut self.cx.io);
        true
    }

    /// A move that the store keeps from ending leaves its region with no shard to serve it, and the
    /// two would send a request to and fro for as long.
    pub(super) fn is_caught_in_a_move(&self, admitted: &Admitted) -> bool {
        let (request, mut moves) = (&admitted.request, self.cx.state.outbox.values());
        request.age > 0
            && self.cx.log_refusal().is_some()
            && moves.any(|(_, it)| it.region.contains(&request.op.target()))
    }

    /// Guards against a network that repeats an old copy. The queue is bounded, and beyond that only
    /// the watermark that the client sends next does so.
    fn queue_refusal(&mut self, admitted: &Admitted) {
        let (call, request) = (admitted.call(), &admitted.request);
        if !self.cx.log.is_backed_up(&self.cx.config) && !self.cx.log.is_deposed() {
            let record = Completion { id: request.op.target(), outcome: Err(Error::Withdrawn) };
            let answered_below = request.answered_below.min(call.seq);
            self.cx.log(Edit::Completed { call, part: None, answered_below, record });
        }
    }

    fn refusal_behind(&self, wait: Wait) -> Option<StoreRefusal> {
        let cx = &*self.cx;
        let has_no_room = cx.writable_bytes() >= cx.config.limits.dirty_bytes;
        match wait {
            // Only a shard that is serving decides what it means that a head is missing.
            Wait::Page(page) if self.cache.is_unexplained(page.home) => cx.log_refusal(),
            Wait::Page(page) => cx.io.refusal_of(|it| it.loads() == Some(page)),
            Wait::AnyPage => cx.io.refusal_of(|it| it.loads().is_some()),
            Wait::Log if has_no_room => cx.log_refusal().or_else(|| {
                use Purpose::{CreateHead, WriteHead, WriteLeaf};
                cx.io.refusal_of(|it| matches!(it, CreateHead(_) | WriteHead(_) | WriteLeaf(_)))
            }),
            Wait::Log | Wait::File(_) | Wait::Move | Wait::Revocation(_) => cx.log_refusal(),
            Wait::Grace | Wait::Ack(_) | Wait::Turn | Wait::Untried | Wait::Share => None,
        }
    }

    fn fate_of_change(&self, admitted: &Admitted) -> Fate {
        let (request, own) = (&admitted.request, &self.cx.state.own);
        let (id, call) = (request.op.target(), admitted.call());
        // What is known of a change moves with its target.
        let is_unmade = self.cx.owns(id)
            && matches!(own.progress(call, None, request.answered_below), Progress::New)
            && !own.transactions.contains_key(&(id, call));
        match is_unmade {
            true if request.is_withdrawn() => Fate::Void,
            true => Fate::Unmade,
            false => Fate::Unknown,
        }
    }
}
