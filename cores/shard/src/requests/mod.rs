//! A client's request, from its arrival to its reply.

mod changes;
mod reads;

use std::time::Duration;

use baton_protocol::message::{Fact, Reply, Request, ToClient};
use baton_protocol::{Error, LockMode, Op, Outcome};

use crate::caps::Facts;
use crate::ids::ClientId;
use crate::interface::LinkId;
use crate::namespace::Draft;
use crate::sessions::Admission;
use crate::shard::Shard;
use crate::state::{Lsn, Ownership};
use crate::waiting::{Admitted, Halt, Wait};

/// Bounds the count of requests by directory that is kept for the balancer.
const HOMES_COUNTED: usize = 1 << 16;

impl Admitted {
    fn is_allowed(&self) -> Result<(), Error> {
        let writes = match &self.request.op {
            Op::Move { .. } | Op::FindGarbage { .. } | Op::Holders { .. } if !self.rights.admin => {
                return Err(Error::Denied);
            }
            Op::Acquire { write_to, .. } => write_to.is_some(),
            Op::Lock { lock, .. } | Op::QueueForLock { lock, .. } => {
                lock.mode == LockMode::Exclusive
            }
            Op::Release { .. } => false,
            op => op.is_change(),
        };
        if writes && !self.rights.write { Err(Error::ReadOnly) } else { Ok(()) }
    }
}

/// A reply, and the last edit that must be durable before it leaves.
pub struct Answer {
    outcome: Result<Outcome, Error>,
    facts: Vec<Fact>,
    after: Lsn,
}

impl Shard {
    pub(crate) fn admit(
        &mut self,
        link: LinkId,
        id: ClientId,
        request: Request,
    ) -> Option<Box<Admitted>> {
        let reader = self.readers.get_mut(id)?;
        let (session, rights, target) = (reader.session, reader.rights, request.op.target());
        // Even a repeat of a request that is waiting shows that the holder is alive.
        let served = self.cx.served();
        if let Some(token) = request.op.token()
            && let Some(hold) = self.cx.clocks_mut().holds.get_mut(&(target, session))
            && hold.token == token
        {
            hold.renew(served);
        }
        match reader.window.admit(request.seq, request.op.bulk_bytes()) {
            Admission::Taken => {}
            Admission::Repeat => return None,
            Admission::Parked { kept } => {
                reader.send(ToClient::Parked { seq: request.seq, kept }, &mut self.cx.io);
                return None;
            }
        }
        reader.requests += 1;
        self.cx.io.counters.requests += 1;
        if self.load.len() < HOMES_COUNTED || self.load.contains_key(&target.home()) {
            *self.load.entry(target.home()).or_default() += 1;
        }
        self.callbacks.arrivals += 1;
        let (arrived, since) = (self.callbacks.arrivals, self.cx.now());
        Some(Box::new(Admitted { reader: id, link, session, rights, request, arrived, since }))
    }

    pub(crate) fn serve(&mut self, admitted: &Admitted) -> Result<(), Wait> {
        match self.try_request(admitted) {
            Err(wait @ (Wait::File(_) | Wait::Revocation(_))) => self.park(admitted, wait),
            tried => tried,
        }
    }

    /// A request that waits for other clients may wait a whole write lease, and must not keep its
    /// session's other requests out meanwhile. Returns `Ok` if the request is forgotten.
    fn park(&mut self, admitted: &Admitted, wait: Wait) -> Result<(), Wait> {
        let Request { seq, ref op, .. } = admitted.request;
        // Keeping these is what bounds the transactions that one session can have.
        let has_begun =
            self.cx.state.own.transactions.contains_key(&(op.target(), admitted.call()));
        let reader = self.readers.get_mut(admitted.reader).expect("it is linked");
        let Some(kept) = reader.window.park(seq, op.is_change(), has_begun) else {
            return Err(wait);
        };
        reader.send(ToClient::Parked { seq, kept }, &mut self.cx.io);
        if kept { Err(wait) } else { Ok(()) }
    }

    fn try_request(&mut self, admitted: &Admitted) -> Result<(), Wait> {
        let reader = self.readers.get(admitted.reader);
        let Some(reader) = reader.filter(|reader| reader.is_on(admitted.link)) else {
            return Ok(());
        };
        if !reader.window.has_room_for_replies() && !admitted.request.op.is_urgent() {
            return Err(Wait::Ack(admitted.reader));
        }
        // Past its own lease the shard may have been deposed, and a successor be changing things.
        if !self.cx.is_serving() {
            return Err(Wait::Log);
        }
        let Request { seq, ref op, .. } = admitted.request;
        if !self.cx.owns(op.target()) {
            let (subtree, shard) = self.direct(admitted).ok_or(Wait::Move)?;
            let reader = self.readers.get_mut(admitted.reader).expect("it is linked");
            reader.window.complete(seq);
            reader.send(ToClient::Redirect { seq, subtree, shard }, &mut self.cx.io);
            self.cx.io.counters.redirects += 1;
            return Ok(());
        }
        let answer = match admitted.is_allowed() {
            Err(error) => Err(error.into()),
            Ok(()) if op.is_change() => self.change(admitted),
            Ok(()) => self.read(admitted),
        };
        let Answer { outcome, facts, after } = match answer {
            Ok(answer) => answer,
            Err(Halt::Refuse(error)) => self.plainly(Err(error)),
            Err(Halt::Wait(wait)) => return Err(wait),
        };
        let reply = Reply { seq, outcome, facts, lease: Duration::ZERO };
        if after <= self.cx.log.durable {
            let until = self.cx.log.lease_until();
            self.readers.reply(admitted.reader, reply, self.cx.now(), until, &mut self.cx.io);
        } else {
            self.readers.hold(admitted.reader, reply, after);
        }
        Ok(())
    }

    /// An answer that may depend on anything done so far.
    fn plainly(&self, outcome: Result<Outcome, Error>) -> Answer {
        Answer { outcome, facts: Vec::new(), after: self.cx.log.latest }
    }

    fn facts(&mut self, admitted: &Admitted) -> (Facts<'_>, &Ownership) {
        let facts = Facts {
            view: Draft::new(&self.cx.state.own, &self.cache, &self.budget, self.cx.wall()),
            readers: &mut self.readers,
            listings: &mut self.listings,
            reader: admitted.reader,
            session: admitted.session,
            now: self.cx.now(),
            told: Vec::new(),
            left_out: None,
        };
        (facts, &self.cx.state.ownership)
    }
}
