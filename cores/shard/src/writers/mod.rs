//! Holds: the logged side of a client's rights. One hold carries a session's grant to write a
//! file, its locks on it, and its claim that the file outlive its last name.

mod delegations;
mod eviction;
mod unnotified;

use std::collections::BTreeMap;

use baton_protocol::message::{Cap, ToClient};
use baton_protocol::{
    Error, FILE_SIZE_MAX, Grant, Id, Kind, Lock, LockMode, SessionId, Tick, Token,
};

pub use self::eviction::Evictions;
pub use self::unnotified::UnnotifiedWriters;
use crate::ids::ClientId;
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
        let held = self.own.holds_on(id).flat_map(|(of, it)| it.locks.iter().map(move |l| (of, l)));
        let mut rivals = held.filter(|(of, lock)| (*of, lock.owner) != (session, wanted.owner));
        let (_, lock) = rivals.find(|(_, lock)| {
            lock.kind == wanted.kind
                && (lock.first <= wanted.last && wanted.first <= lock.last)
                && wanted.mode != LockMode::Unlock
                && (lock.mode == LockMode::Exclusive || wanted.mode == LockMode::Exclusive)
        })?;
        Some(*lock)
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
    /// With when each was first and last refused.
    lock_waiters: BTreeMap<Id, BTreeMap<ClientId, (Tick, Tick)>>,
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

    pub(crate) fn await_unlock(&mut self, id: Id, reader: ClientId) {
        let (waiters, now) = (self.callbacks.lock_waiters.entry(id).or_default(), self.cx.now());
        waiters.entry(reader).or_insert((now, now)).1 = now;
    }

    /// Those who have kept asking for a lock, and since when. One refusal may be of a mere try.
    pub(crate) fn lock_waiters(&self, id: Id) -> impl Iterator<Item = (ClientId, Tick)> {
        let refused = self.callbacks.lock_waiters.get(&id).into_iter().flatten();
        refused.filter_map(|(reader, &(first, last))| {
            (first < last && self.cx.now() - last < self.cx.timing().read_lease())
                .then_some((*reader, first))
        })
    }

    pub(crate) fn hold_changed(&mut self, id: Id) {
        self.callbacks.recalls.remove(&id);
        self.cx.waiting.wake(Wait::File(id));
        for (waiter, _) in self.callbacks.lock_waiters.remove(&id).into_iter().flatten() {
            if let Some(reader) = self.readers.get_mut(waiter) {
                reader.send(ToClient::Unlocked { id }, &mut self.cx.io);
            }
        }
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
        callbacks.lock_waiters.retain(|id, waiters| {
            waiters.retain(|waiter, _| self.readers.get(*waiter).is_some());
            holds.holds_on(*id).next().is_some()
        });
    }
}
