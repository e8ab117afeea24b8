//! Holds: the logged side of a client's rights. One hold carries a session's grant to write a
//! file, its locks on it, and its claim that the file outlive its last name.

mod delegations;
mod eviction;
mod lock_queue;
mod unnotified;

use std::collections::BTreeMap;

use baton_protocol::message::{Cap, ToClient};
use baton_protocol::{Error, FILE_SIZE_MAX, Grant, Id, Kind, Lock, SessionId, Token};

pub use self::eviction::Evictions;
use self::lock_queue::{Claim, LockQueues, are_in_conflict};
pub use self::unnotified::UnnotifiedWriters;
use crate::namespace::Draft;
use crate::shard::Shard;
use crate::state::{Edit, Hold, ServiceTime};
use crate::waiting::{Halt, Wait};

impl Draft<'_> {
    pub fn hold(&self, id: Id, session: SessionId, token: Token) -> Result<Hold, Error> {
        let hold = self.own.holds.get(&(id, session));
        hold.filter(|hold| hold.token == token && !hold.is_evicted).cloned().ok_or(Error::Expired)
    }

    pub fn set_hold(&mut self, id: Id, session: SessionId, hold: Option<Hold>) {
        self.change.edits.push(Edit::Hold { id, session, hold });
    }

    /// Any other session's buffer has been recalled by now.
    pub fn acquire(
        &mut self,
        (id, session): (Id, SessionId),
        mut hold: Hold,
        write_to: Option<u64>,
    ) -> Result<Option<Grant>, Halt> {
        let kind = self.inode(id)?.kind;
        if let Some(write_to) = write_to {
            match kind {
                Kind::File if write_to > FILE_SIZE_MAX => return Err(Error::TooLarge.into()),
                Kind::File => {}
                _ => return Err(Error::Invalid.into()),
            }
            let is_alone =
                self.own.holds_on(id).all(|(of, it)| of == session || it.grant.is_none());
            if is_alone {
                self.end(Cap::Inode(id));
            }
            hold.allow(write_to, is_alone);
        }
        let grant = hold.grant;
        self.set_hold(id, session, Some(hold));
        Ok(grant)
    }

    pub fn conflict(&self, id: Id, session: SessionId, wanted: &Lock) -> Option<Lock> {
        let rival = self.locks_on(id).find(|held| are_in_conflict(held, &(session, *wanted)));
        rival.map(|(_, lock)| lock)
    }

    fn locks_on(&self, id: Id) -> impl Iterator<Item = Claim> {
        self.own.holds_on(id).flat_map(|(of, hold)| hold.locks.iter().map(move |lock| (of, *lock)))
    }
}

/// One conversation with a buffering writer. Arrivals and nonces share one counter, so an answer
/// covers every read that arrived before its flush request was sent.
#[derive(Default)]
struct FlushRequest {
    answered: u64,
    /// The nonce in flight, and when it was last sent.
    asked: Option<(u64, ServiceTime)>,
}

/// What the shard is asking of holders, and who waits for their locks. Losing it costs only time.
#[derive(Default)]
pub struct Callbacks {
    pub arrivals: u64,
    flush_requests: BTreeMap<(Id, SessionId), FlushRequest>,
    recalls: BTreeMap<Id, ServiceTime>,
    pub lock_queues: LockQueues,
}

impl Shard {
    /// `Ok` once every write that had returned when this read arrived is here, or its writer has
    /// been silent for a read lease. The writer goes on buffering, so readers never slow it down.
    pub(crate) fn see_buffered_writes(
        &mut self,
        id: Id,
        (session, arrived): (SessionId, u64),
    ) -> Result<(), Wait> {
        let writer = self.cx.state.own.buffering(id).filter(|(writer, _)| *writer != session);
        let Some((writer, hold)) = writer else { return Ok(()) };
        let timing = self.cx.timing();
        let may_be_unnotified = self.may_be_unnotified(writer);
        let reader = self.readers.of_mut(writer);
        let heard = reader.as_ref().map_or(hold.heard, |reader| reader.heard.max(hold.heard));
        let flush_request = self.callbacks.flush_requests.entry((id, writer)).or_default();
        if flush_request.answered >= arrived
            || self.cx.served().since(heard) >= timing.writer_silence() && !may_be_unnotified
        {
            return Ok(());
        }
        if let Some(reader) = reader.filter(|reader| reader.is_linked())
            && flush_request
                .asked
                .is_none_or(|(_, sent)| self.cx.served().since(sent) >= timing.callback_resend())
        {
            let nonce = self.callbacks.arrivals;
            flush_request.asked = Some((nonce, self.cx.served()));
            reader.send(ToClient::FlushRequest { id, nonce }, &mut self.cx.io);
        }
        Err(Wait::File(id))
    }

    pub(crate) fn flush_requested(&mut self, id: Id, writer: SessionId, nonce: u64) {
        if let Some(flush_request) = self.callbacks.flush_requests.get_mut(&(id, writer)) {
            flush_request.answered = flush_request.answered.max(nonce.min(self.callbacks.arrivals));
            flush_request.asked.take_if(|(asked, _)| *asked <= nonce);
            self.cx.waiting.wake(Wait::File(id));
        }
    }

    /// `Ok` once no other session buffers. A silent one is waited for until its hold expires.
    pub(crate) fn recall_buffer(&mut self, id: Id, session: SessionId) -> Result<(), Wait> {
        let writer = self.cx.state.own.buffering(id).filter(|(writer, _)| *writer != session);
        let Some((writer, _)) = writer else { return Ok(()) };
        if let Some(reader) = self.readers.of_mut(writer).filter(|reader| reader.is_linked())
            && !self.callbacks.recalls.contains_key(&id)
        {
            // A recall that overtook the grant would mean nothing to its writer.
            if reader.awaits_a_hold(id) {
                return Err(Wait::Log);
            }
            self.callbacks.recalls.insert(id, self.cx.served());
            reader.send(ToClient::Recall { id }, &mut self.cx.io);
        }
        Err(Wait::File(id))
    }

    /// `Ok` if it is the waiter's turn to ask for the lock.
    pub(crate) fn queue_for_lock(&mut self, id: Id, claim: Claim) -> Result<(), Error> {
        let held: Vec<_> = self.draft().locks_on(id).collect();
        let is_its_turn = self.callbacks.lock_queues.join(id, claim, &held, self.cx.now());
        if is_its_turn { Ok(()) } else { Err(Error::Locked) }
    }

    pub(crate) fn leave_lock_queue(&mut self, id: Id, claim: Claim) {
        self.callbacks.lock_queues.leave(id, claim);
        self.give_lock_turns(id);
    }

    /// The notice does not wait for the log. The waiter's own request is logged behind the unlock.
    pub(crate) fn give_lock_turns(&mut self, id: Id) {
        if self.callbacks.lock_queues.waiters(id).next().is_none() {
            return;
        }
        let held = self.draft().locks_on(id).collect();
        for (session, lock) in self.callbacks.lock_queues.give_turns(id, held, self.cx.now()) {
            if let Some(reader) = self.readers.of_mut(session) {
                reader.send(ToClient::Unlocked { id, owner: lock.owner }, &mut self.cx.io);
            }
        }
    }

    pub(crate) fn pass_over_absent_lock_waiters(&mut self) {
        let lease = self.cx.timing().read_lease();
        let patience = self.cx.timing().lock_turn() + 8 * self.cx.log.latency;
        let changed = self.callbacks.lock_queues.drop_absent(lease, patience, self.cx.now());
        changed.into_iter().for_each(|id| self.give_lock_turns(id));
    }

    pub(crate) fn hold_changed(&mut self, id: Id) {
        self.callbacks.recalls.remove(&id);
        self.cx.waiting.wake(Wait::File(id));
    }

    /// A client whose link is full of requests that we keep waiting has no room to renew its other
    /// holds. That is our doing, so whatever it says counts for all of them.
    pub(crate) fn renew_crowded_out(&mut self) {
        let (served, age) = (self.cx.served(), self.cx.timing().crowded_renewal());
        for ((_, session), hold) in &mut self.cx.clocks_mut().holds {
            if served.since(hold.heard) > age
                && let Some(reader) = self.readers.of(*session)
                && reader.is_crowded()
            {
                hold.renew(reader.heard);
            }
        }
    }

    pub(crate) fn forget_old_callbacks(&mut self) {
        let (holds, served) = (&self.cx.state.own, self.cx.served());
        let callbacks = &mut self.callbacks;
        callbacks.flush_requests.retain(|key, _| holds.holds.contains_key(key));
        callbacks
            .recalls
            .retain(|_, sent| served.since(*sent) < self.cx.timing().callback_resend());
    }
}
