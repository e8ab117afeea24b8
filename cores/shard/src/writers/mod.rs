//! Holds: the logged side of a client's rights. One hold carries a session's grant to write a
//! file, its locks on it, and its claim that the file outlive its last name.

mod delegations;
mod eviction;
mod unnotified;

use std::collections::BTreeMap;

use baton_protocol::message::{Cap, ToClient};
use baton_protocol::{
    Error, FILE_SIZE_MAX, Grant, Id, Kind, Lock, LockMode, Release, SessionId, Tick, Token,
};
use serde::{Deserialize, Serialize};

pub use self::eviction::Evictions;
pub use self::unnotified::UnnotifiedWriters;
use crate::Shard;
use crate::namespace::Draft;
use crate::sessions::ReaderId;
use crate::state::{Edit, ServiceTime};
use crate::waiting::{Halt, Wait};

/// Asking for more is a logged round trip, so a grant is generous: it bounds a faulty client, and
/// nothing has to be searched when its holder dies.
const GRANT_MIN: u64 = 64 << 20;
const LOCKS_MAX: usize = 4096;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Hold {
    pub token: Token,
    pub grant: Option<Grant>,
    pub locks: Vec<Lock>,
    /// When a request last named it.
    pub heard: ServiceTime,
    /// It is honoured no more, and ends as soon as the shard may change things.
    pub is_evicted: bool,
}

impl Hold {
    pub fn new(token: Token) -> Hold {
        Hold {
            token,
            grant: None,
            locks: Vec::new(),
            heard: ServiceTime::default(),
            is_evicted: false,
        }
    }

    pub fn renew(&mut self, heard: ServiceTime) {
        self.heard = self.heard.max(heard);
    }

    pub fn buffers(&self) -> bool {
        self.grant.is_some_and(|grant| grant.buffer)
    }

    pub fn allow(&mut self, write_to: u64, buffer: bool) {
        let size = write_to.saturating_mul(2).clamp(GRANT_MIN, FILE_SIZE_MAX);
        let size = size.max(self.grant.map_or(0, |old| old.size));
        self.grant = Some(Grant { size, buffer, delegation: self.delegation().filter(|_| buffer) });
    }

    pub fn released(mut self, release: Release) -> Option<Hold> {
        self.grant = match release {
            Release::Buffer => {
                self.grant.map(|grant| Grant { buffer: false, delegation: None, ..grant })
            }
            Release::Write => None,
            Release::Hold => return None,
        };
        Some(self)
    }

    /// Replaces whatever the lock's owner had in its range, and joins it to neighbours like it.
    pub fn lock(&mut self, mut new: Lock) -> Result<(), Error> {
        let touches = |old: &mut Lock| {
            (old.kind, old.owner) == (new.kind, new.owner)
                && old.first <= new.last.saturating_add(1)
                && new.first <= old.last.saturating_add(1)
        };
        let (first, last) = (new.first, new.last);
        for old in self.locks.extract_if(.., touches).collect::<Vec<_>>() {
            if old.mode == new.mode {
                (new.first, new.last) = (new.first.min(old.first), new.last.max(old.last));
                continue;
            }
            self.locks.extend((old.first < first).then(|| Lock { last: first - 1, ..old }));
            self.locks.extend((old.last > last).then(|| Lock { first: last + 1, ..old }));
        }
        self.locks.extend((new.mode != LockMode::Unlock).then_some(new));
        if self.locks.len() > LOCKS_MAX { Err(Error::TooLarge) } else { Ok(()) }
    }
}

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
    lock_waiters: BTreeMap<Id, BTreeMap<ReaderId, (Tick, Tick)>>,
}

impl Shard {
    /// `Ok` once every write that had returned when this read arrived is here, or its writer has
    /// been silent for a read lease. The writer goes on buffering, so readers never slow it down.
    pub(crate) fn see_buffered_writes(
        &mut self,
        id: Id,
        (session, arrived): (SessionId, u64),
    ) -> Result<(), Wait> {
        let writer = self.state.own.buffering(id).filter(|(writer, _)| *writer != session);
        let Some((writer, hold)) = writer else { return Ok(()) };
        let lease = self.config.leases.read;
        let may_be_unnotified = self.may_be_unnotified(writer);
        let reader = self.readers.of_mut(writer);
        let heard = reader.as_ref().map_or(hold.heard, |reader| reader.heard.max(hold.heard));
        let flush_request = self.callbacks.flush_requests.entry((id, writer)).or_default();
        if flush_request.answered >= arrived
            || self.served.since(heard) >= lease && !may_be_unnotified
        {
            return Ok(());
        }
        if let Some(reader) = reader.filter(|reader| reader.is_linked())
            && flush_request.asked.is_none_or(|(_, sent)| self.served.since(sent) >= lease / 8)
        {
            let nonce = self.callbacks.arrivals;
            flush_request.asked = Some((nonce, self.served));
            reader.send(ToClient::FlushRequest { id, nonce }, &mut self.io);
        }
        Err(Wait::File(id))
    }

    pub(crate) fn flush_requested(&mut self, id: Id, writer: SessionId, nonce: u64) {
        if let Some(flush_request) = self.callbacks.flush_requests.get_mut(&(id, writer)) {
            flush_request.answered = flush_request.answered.max(nonce.min(self.callbacks.arrivals));
            flush_request.asked.take_if(|(asked, _)| *asked <= nonce);
            self.waiting.wake(Wait::File(id));
        }
    }

    /// `Ok` once no other session buffers. A silent one is waited for until its hold expires.
    pub(crate) fn recall_buffer(&mut self, id: Id, session: SessionId) -> Result<(), Wait> {
        let writer = self.state.own.buffering(id).filter(|(writer, _)| *writer != session);
        let Some((writer, _)) = writer else { return Ok(()) };
        if let Some(reader) = self.readers.of_mut(writer).filter(|reader| reader.is_linked())
            && !self.callbacks.recalls.contains_key(&id)
        {
            // A recall that overtook the grant would mean nothing to its writer.
            if reader.awaits_a_hold(id) {
                return Err(Wait::Log);
            }
            self.callbacks.recalls.insert(id, self.served);
            reader.send(ToClient::Recall { id }, &mut self.io);
        }
        Err(Wait::File(id))
    }

    pub(crate) fn await_unlock(&mut self, id: Id, reader: ReaderId) {
        let (waiters, now) = (self.callbacks.lock_waiters.entry(id).or_default(), self.now.tick);
        waiters.entry(reader).or_insert((now, now)).1 = now;
    }

    /// Those who have kept asking for a lock, and since when. One refusal may be of a mere try.
    pub(crate) fn lock_waiters(&self, id: Id) -> impl Iterator<Item = (ReaderId, Tick)> {
        let refused = self.callbacks.lock_waiters.get(&id).into_iter().flatten();
        refused.filter_map(|(reader, &(first, last))| {
            (first < last && self.now.tick - last < self.config.leases.read)
                .then_some((*reader, first))
        })
    }

    pub(crate) fn hold_changed(&mut self, id: Id) {
        self.callbacks.recalls.remove(&id);
        self.waiting.wake(Wait::File(id));
        for (waiter, _) in self.callbacks.lock_waiters.remove(&id).into_iter().flatten() {
            if let Some(reader) = self.readers.get_mut(waiter) {
                reader.send(ToClient::Unlocked { id }, &mut self.io);
            }
        }
    }

    /// A client whose link is full of requests that we keep waiting has no room to renew its other
    /// holds. That is our doing, so whatever it says counts for all of them.
    pub(crate) fn renew_crowded_out(&mut self) {
        for ((_, session), hold) in &mut self.state.own.holds {
            if self.served.since(hold.heard) > self.config.leases.write / 4
                && let Some(reader) = self.readers.of(*session)
                && reader.is_crowded()
            {
                hold.renew(reader.heard);
            }
        }
    }

    pub(crate) fn forget_old_callbacks(&mut self) {
        let (holds, served) = (&self.state.own, self.served);
        let callbacks = &mut self.callbacks;
        callbacks.flush_requests.retain(|key, _| holds.holds.contains_key(key));
        callbacks.recalls.retain(|_, sent| served.since(*sent) < self.config.leases.read / 8);
        callbacks.lock_waiters.retain(|id, waiters| {
            waiters.retain(|waiter, _| self.readers.get(*waiter).is_some());
            holds.holds_on(*id).next().is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockKind;

    use super::*;

    fn lock(mode: LockMode, first: u64, last: u64) -> Lock {
        Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first, last }
    }

    #[test]
    fn unlocking_the_middle_splits_a_lock_and_locking_it_again_joins_it() {
        let mut hold = Hold::new(Token(1));
        hold.lock(lock(LockMode::Shared, 0, u64::MAX)).unwrap();
        hold.lock(lock(LockMode::Unlock, 10, 19)).unwrap();
        assert_eq!(
            hold.locks,
            [lock(LockMode::Shared, 0, 9), lock(LockMode::Shared, 20, u64::MAX)]
        );
        hold.lock(lock(LockMode::Shared, 10, 19)).unwrap();
        assert_eq!(hold.locks, [lock(LockMode::Shared, 0, u64::MAX)]);
    }
}
