//! Requests that wait for something that the store refuses.
//!
//! A read is answered from the stored state if it can be. Of a change, an ordinary refusal is logged,
//! so that no other copy of the request can succeed later. Without a log the shard can only drop the
//! request and say what it knows. The client decides the rest.
//!
//! While its log is refused:
//!
//! - **Buffering writers are asked as ever.** Service time stands still, so a writer counts as silent
//!   once the shard has answered reads for *R* without a word from it.
//! - **A shard tells the other shards** (`LogRefused`). They begin no transaction with it, abort those
//!   that have no verdict, and drop the requests that wait for one that has.
//! - **A server whose claim is refused takes links all the same,** and drops every request. The other
//!   servers name it to clients as the shard's *claimant*. So they do the first that would take a shard
//!   but for its damaged claim.

use baton_protocol::message::{Cap, Fate};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, NameHash, Op};

use super::{Handler, Response};
use crate::io::{LogIo, Purpose, StoreRefusal};
use crate::state::{Completion, Edit, Progress};
use crate::txn::{refusal_of_parts, refusal_of_verdicts};
use crate::waiting::{Admitted, Halt, Wait};

impl Handler<'_> {
    /// Answers from the shard's own state where the store has all that matters, since that answer
    /// may be cached, and otherwise from the stored state.
    pub(super) fn read_while_refused(&mut self, admitted: &Admitted) -> Result<Response, Halt> {
        if self.cx.owns(admitted.request.op.target()) {
            let answer = self.read(admitted);
            match self.response_to(answer) {
                Ok(response) if response.after <= self.cx.log.committed => return Ok(response),
                Ok(_) | Err(Wait::File(_) | Wait::Watchers(_)) => {}
                Err(wait) => return Err(wait.into()),
            }
        }
        let Handler {
            cx,
            cache,
            write_back,
            routing,
            accounts,
            archive,
            clients,
            transactions,
            exporter,
            compaction,
            snapshots,
        } = self;
        let answer = cx.in_stored_state(|cx| {
            Handler {
                cx,
                cache,
                write_back,
                routing,
                accounts,
                archive,
                clients,
                transactions,
                exporter,
                compaction,
                snapshots,
            }
            .read_stored(admitted)
        });
        let response = self.response_to(answer)?;
        if !is_off(Defence::StoredReadsConfirmTheClaim)
            && !self.cx.confirm_claim_after(admitted.since)
        {
            return Err(Wait::Claim.into());
        }
        Ok(Response { after: response.after.min(self.cx.log.committed), ..response })
    }

    fn read_stored(&mut self, admitted: &Admitted) -> Result<Response, Halt> {
        let op = &admitted.request.op;
        if admitted.request.has_locks && self.needs_change_under_lock(op) {
            return Err(Wait::Log.into());
        }
        self.read(admitted)
    }

    /// The reader's lock may be the very one under which that change was accepted.
    fn needs_change_under_lock(&self, op: &Op) -> bool {
        self.cx.lacks_change_under_lock(match *op {
            Op::Lookup { dir, ref name, .. } => {
                Cap::Name(dir, name.hashed())..=Cap::Name(dir, name.hashed())
            }
            Op::ReadDir { dir, after } => {
                Cap::Name(dir, after)..=Cap::Name(dir, NameHash(u64::MAX))
            }
            Op::GetAttr { id, .. }
            | Op::Stat { id, .. }
            | Op::Describe { id }
            | Op::Layout { id, .. } => Cap::Inode(id)..=Cap::Inode(id),
            _ => return false,
        })
    }

    /// Returns whether the request has been dropped, because the store is why it must `wait`.
    pub(super) fn drop_if_stranded(&mut self, admitted: &Admitted, wait: Wait) -> bool {
        let cause = self.refusal_behind(wait).or_else(|| self.refusal_elsewhere(admitted, wait));
        let Some(cause) = cause else { return false };
        let fate = if admitted.request.op.is_change() {
            self.fate_of_change(admitted)
        } else if self.may_yet_be_read(admitted, wait) {
            return false;
        } else {
            Fate::Unmade
        };
        if fate == Fate::Void && self.cx.owns(admitted.request.op.target()) {
            self.queue_refusal(admitted);
        }
        let client = self.clients.sessions.get_mut(admitted.client).expect("it is linked");
        client.drop_request(admitted.request.seq, cause, fate, &mut self.cx.io);
        true
    }

    /// Whether a read waits for something that needs no log: news of a move, or a word from a writer,
    /// which says at once if it cannot flush and is silent after a read lease.
    fn may_yet_be_read(&mut self, admitted: &Admitted, wait: Wait) -> bool {
        if !admitted.request.op.only_looks() {
            return false;
        }
        let Some(since) = self.cx.stored_state_since().map(|it| it.max(admitted.since)) else {
            // A store that is slow to show the claim only costs time.
            let is_refused = self.cx.io.refusal_of(|it| it == Purpose::Log(LogIo::ReadClaim));
            return wait == Wait::Log && self.cx.log.may_regain_lease() && is_refused.is_none();
        };
        let needs_no_log = match wait {
            Wait::Move | Wait::Revocation(_) => true,
            Wait::File(id) | Wait::Watchers(id) => self.cx.in_stored_state(|cx| {
                let is_hidden = id.is_directory() && cx.state.own.intents_on(id).next().is_some();
                cx.state.own.buffering(id).is_some() && !is_hidden
            }),
            _ => false,
        };
        needs_no_log && self.cx.now() - since < self.cx.timing().refused_read_wait()
    }

    /// While an export waits for the store, its importer could only send requests back. And should the
    /// store refuse it, a writer that had been sent there would be taken for silent here.
    pub(super) fn is_caught_in_a_move(&self, id: Id) -> bool {
        self.cx.unstored_exports().any(|it| it.region.contains(&id))
    }

    /// Guards against a network that repeats an old copy. The queue is bounded, and beyond that only
    /// the watermark that the client sends next does so.
    fn queue_refusal(&mut self, admitted: &Admitted) {
        let (call, request) = (admitted.call(), &admitted.request);
        if !self.cx.log.is_backed_up(&self.cx.config) && !self.cx.log.is_deposed() {
            let record = Completion { id: request.op.target(), outcome: Err(Error::Withdrawn) };
            let answered_below = request.answered_below.min(call.seq);
            let credential = admitted.rights.credential;
            self.cx.log(Edit::Completed { call, credential, part: None, answered_below, record });
        }
    }

    fn refusal_behind(&self, wait: Wait) -> Option<StoreRefusal> {
        let cx = &*self.cx;
        match wait {
            // It takes another page to say what it means that a head is missing.
            Wait::Page(page) if self.cache.is_unexplained(page.home) => {
                cx.io.refusal_of(|it| it.loads().is_some())
            }
            Wait::Page(page) => cx.io.refusal_of(|it| it.loads() == Some(page)),
            Wait::AnyPage => cx.io.refusal_of(|it| it.loads().is_some()),
            Wait::Segment => {
                cx.io.refusal_of(|it| matches!(it, Purpose::Events(_))).or(cx.log_refusal())
            }
            Wait::Limit(_) => None,
            Wait::Log if cx.is_too_dirty() => cx.log_refusal().or_else(|| {
                use Purpose::{CreateHead, WriteHead, WriteLeaf};
                cx.io.refusal_of(|it| matches!(it, CreateHead(_) | WriteHead(_) | WriteLeaf(_)))
            }),
            Wait::Log | Wait::File(_) | Wait::Watchers(_) | Wait::Move | Wait::Revocation(_) => {
                cx.log_refusal()
            }
            Wait::Claim | Wait::Grace | Wait::Suspicion | Wait::Ack(_) | Wait::Room(_) => None,
            Wait::Thaw
            | Wait::Measurement
            | Wait::Census
            | Wait::Turn
            | Wait::Untried
            | Wait::Crowd(_)
            | Wait::Pause(_)
            | Wait::Share => None,
        }
    }

    /// Why a change of the names of the file that `op` reads cannot end. The read need not wait for it,
    /// since it leaves the bytes alone.
    pub(super) fn refusal_of_relink(&self, op: &Op) -> Option<StoreRefusal> {
        let (cx, id) = (&*self.cx, op.target());
        if id.is_directory() || cx.state.own.intents_on(id).next().is_none() {
            return None;
        }
        let own = cx.log_refusal().filter(|_| cx.is_in_stored_state());
        own.or_else(|| refusal_of_verdicts(cx, self.routing, id))
    }

    /// Why the request's transaction, or one whose intent is in its way, cannot end.
    fn refusal_elsewhere(&self, admitted: &Admitted, wait: Wait) -> Option<StoreRefusal> {
        let (cx, Wait::File(id)) = (&*self.cx, wait) else { return None };
        // It may be waiting for something else on the same id, which takes an append or two.
        let is_stuck = cx.now() - admitted.since >= cx.timing().healthy_append();
        refusal_of_parts(cx, self.routing, (id, admitted.call()))
            .or_else(|| refusal_of_verdicts(cx, self.routing, id).filter(|_| is_stuck))
    }

    fn fate_of_change(&self, admitted: &Admitted) -> Fate {
        let (request, state) = (&admitted.request, &self.cx.state);
        let (id, call) = (request.op.target(), admitted.call());
        // What is known of a change moves with its target, but no further than the outbox until the
        // export is stored.
        let known = match self.cx.owns(id) {
            true => Some(&state.own),
            false => {
                self.cx.unstored_exports().find(|it| it.region.contains(&id)).map(|it| &it.subtree)
            }
        };
        // A stand-in, or a successor that cannot finish its takeover, has accepted nothing.
        let is_unmade = known.map_or(self.cx.log.term == 0, |known| {
            matches!(known.progress(call, None, request.answered_below), Progress::New)
                && !known.transactions.contains_key(&(id, call))
        });
        match is_unmade {
            true if request.is_withdrawn() => Fate::Void,
            true => Fate::Unmade,
            false => Fate::Unknown,
        }
    }
}
