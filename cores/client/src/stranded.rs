//! What becomes of the calls that wait for a shard whose store says no.
//!
//! Such a shard cannot log anything, not even a refusal, so it only drops each request and says why.
//! The callers then get an error, and nothing else is given up:
//!
//! - A change that somebody is waiting for is *withdrawn*, so that it is not made long after its
//!   caller was told that it had failed. If it may have been made already, the error says so.
//! - Writes that have returned stay buffered, and their flush is sent again until it succeeds.
//! - A full store fails neither reads, nor removals, nor locks. They wait for room.

use baton_protocol::message::{Fate, Reply};
use baton_protocol::{Error as Refusal, Op, Seq};

use crate::requests::Purpose;
use crate::{Core, Error, LinkId};

/// How a shard's store says no.
#[derive(Clone, Copy)]
pub(crate) struct StoreRefusal {
    pub is_full: bool,
}

impl StoreRefusal {
    /// For a call that has changed nothing.
    pub fn error(self) -> Error {
        match self.is_full {
            true => Error::StoreFull,
            false => Error::Store("it refuses the server; `baton status` says why".into()),
        }
    }

    pub fn unknown_outcome(self) -> Error {
        Error::OutcomeUnknown { is_full: self.is_full }
    }

    /// Whether the caller of `op` gets an error, rather than waiting.
    pub fn fails(self, op: &Op) -> bool {
        match op {
            Op::Unlink { .. } => !self.is_full,
            Op::Sync { .. } => true,
            op => !self.is_full || op.is_change(),
        }
    }
}

impl Core {
    /// The shard has dropped a request.
    pub(crate) fn stranded(&mut self, (link, seq): (LinkId, Seq), why: StoreRefusal, fate: Fate) {
        let session = &mut self.session;
        let (turn, links) = (&mut session.turn, &mut session.links);
        let Some(pending) = session.requests.rest(turn, links, (link, seq)) else { return };
        let (id, purpose) = (pending.op.target(), pending.purpose);
        let (caller, may_withdraw) = match purpose {
            Purpose::Call(ticket) | Purpose::CreateOpen(ticket, _) => {
                (Some(ticket), why.fails(&pending.op))
            }
            _ => {
                session.stranded.insert(id, why);
                turn.wake_by(turn.now + session.config.leases.read / 16);
                (None, matches!(purpose, Purpose::FileChange(_)) && self.files.may_withdraw(id))
            }
        };
        if !may_withdraw {
            return;
        }
        let was_withdrawn = pending.withdrawn.replace(why).is_some();
        let is_void = fate == Fate::Void && pending.went_only_by(link);
        if is_void || !pending.op.is_change() {
            let (outcome, facts, lease) = (Err(Refusal::Withdrawn), Vec::new(), Default::default());
            self.replied(link, Reply { seq, outcome, facts, lease, early: None });
            if is_void {
                self.session.requests.tell_of_voided(&mut self.session.turn, link);
            }
        } else if fate != Fate::Unmade {
            pending.is_abandoned = true;
            match caller {
                Some(ticket) => turn.done(ticket, Err(why.unknown_outcome())),
                None => self.files.abandon_change(session, id, why),
            }
        } else if !was_withdrawn {
            session.requests.dispatch(turn, links, seq);
        }
    }

    /// Fails the calls that wait behind the files' stranded requests. One pass serves for many.
    pub(crate) fn fail_stranded_calls(&mut self) {
        let stranded = std::mem::take(&mut self.session.stranded);
        let Some(&any) = stranded.values().next() else { return };
        // A hold that cannot be confirmed makes all of the client's changes wait, on every shard.
        let everywhere = self.is_in_doubt().then_some(any);
        if let Some(why) = everywhere {
            self.session.requests.withdraw_calls(why);
        }
        self.files.fail_waiting_calls(&mut self.session, any, |id| {
            stranded.get(&id).or(stranded.get(&id.home())).copied().or(everywhere)
        });
    }
}
