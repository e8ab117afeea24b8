//! A client's request, from its arrival to its reply.

mod changes;
mod reads;

use std::time::Duration;

use baton_protocol::message::{Fact, IN_FLIGHT_MAX, Reply, Request, ToClient};
use baton_protocol::{Error, LockMode, Op, Outcome};

use crate::caps::Facts;
use crate::ids::ClientId;
use crate::interface::LinkId;
use crate::namespace::Draft;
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
            Op::Lock { lock, .. } => lock.mode == LockMode::Exclusive,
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
        if reader.in_flight.len() >= IN_FLIGHT_MAX || reader.in_flight.contains(&request.seq) {
            return None;
        }
        reader.in_flight.push(request.seq);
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
        if !self.readers.get(admitted.reader).is_some_and(|reader| reader.is_on(admitted.link)) {
            return Ok(());
        }
        // Past its own lease the shard may have been deposed, and a successor be changing things.
        if !self.cx.is_serving() {
            return Err(Wait::Log);
        }
        let Request { seq, ref op, .. } = admitted.request;
        if !self.cx.owns(op.target()) {
            let (subtree, shard) = self.direct(admitted).ok_or(Wait::Move)?;
            let reader = self.readers.get_mut(admitted.reader).expect("it is linked");
            reader.complete_request(seq);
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
            view: Draft::new(&self.cx.state.own, &self.cache, self.cx.wall()),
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
