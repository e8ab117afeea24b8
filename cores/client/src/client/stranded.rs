//! What becomes of the calls that wait for a shard whose store says no.
//!
//! Such a shard cannot log anything, not even a refusal, so it only drops each request and says why.
//! The callers then get an error, and nothing else is given up:
//!
//! - A change that somebody is waiting for is *withdrawn*, so that it is not made long after its
//!   caller was told that it had failed. If it may have been made already, its caller waits until the
//!   shard can say, or is killed. For a client that the servers turn away, that is once they let it in again.
//! - Writes that have returned stay buffered, and their flush is sent again until it succeeds.

use baton_protocol::message::{Fate, Reply};
use baton_protocol::{Denial, Error as Refusal};

use super::Core;
use crate::LinkId;
use crate::error::StoreRefusal;
use crate::files::Files;
use crate::interface::Sent;
use crate::requests::Purpose;
use crate::session::Session;

impl Core {
    /// An [`Effect::Dial`](crate::Effect::Dial) has been refused, and so will the next be. To the calls that
    /// wait for the shard, that is as if its store said no. Call [`Core::unlinked`] too.
    pub fn turned_away(&mut self, link: LinkId, denial: Denial) {
        let (why, session) = (StoreRefusal::Denied(denial), &mut self.session);
        if session.links.current(link.shard).is_some() || session.turn.is_waking() {
            return;
        }
        for seq in session.requests.turned_away(session.turn.now, link) {
            // That holds only of those that have gone by no other link.
            self.stranded(Sent { link, seq }, why, Fate::Void);
        }
    }

    /// The shard has dropped a request.
    pub(super) fn stranded(&mut self, sent: Sent, why: StoreRefusal, fate: Fate) {
        let (session, Sent { link, seq }) = (&mut self.session, sent);
        let (turn, links) = (&mut session.turn, &mut session.links);
        if fate == Fate::Unknown {
            session.requests.stop_waiting_for_orphan(sent);
        }
        let Some(pending) = session.requests.rest(turn, links, sent) else { return };
        if turn.is_waking() {
            return;
        }
        let (id, purpose) = (pending.op.target(), pending.purpose);
        let is_hurried = std::mem::take(&mut pending.is_hurried);
        let is_guess = matches!(purpose, Purpose::Guess);
        if purpose.caller().is_none() && !is_guess {
            self.stranded.insert(id, why);
            turn.wake_by(if is_hurried {
                turn.now
            } else {
                turn.now + session.config.leases.read / 16
            });
        }
        if !has_caller(&self.files, purpose) && !is_guess {
            return;
        }
        let was_withdrawn = pending.withdrawn.replace(why).is_some();
        let is_void = fate == Fate::Void && pending.can_arrive_only_by(link);
        // Its reply was waiting for the log. Asked again, the shard answers from its stored state.
        let is_worth_repeating = pending.op.only_looks() && fate == Fate::Unknown && !was_withdrawn;
        // Other changes take or give up the client's own claims, which it can undo.
        let must_wait = pending.op.is_guarded() && !pending.is_orphaned;
        if is_worth_repeating {
            session.requests.dispatch(turn, links, seq);
        } else if is_void || !pending.op.is_change() {
            let (outcome, facts, lease) = (Err(Refusal::Withdrawn), Vec::new(), Default::default());
            self.replied(
                link,
                Reply { seq, outcome, facts, lease, early: None, reach: Default::default() },
            );
            if is_void {
                // Its target may be on its way to any other shard.
                let Session { turn, links, requests, .. } = &mut self.session;
                links.all().for_each(|link| requests.tell_of_voided(turn, link));
            }
        } else if fate != Fate::Unmade && !must_wait {
            pending.is_abandoned = true;
            // The upper cache keeps its copy after an error, and the change may be made.
            session.cache.stale.extend(pending.told.iter().cloned());
            match purpose.caller() {
                Some(ticket) => turn.done(ticket, Err(why.unknown_outcome())),
                None => self.files.abandon_change(session, id, why),
            }
        } else if !was_withdrawn {
            session.requests.dispatch(turn, links, seq);
        }
    }

    /// Fails the calls that wait behind the files' stranded requests. One pass serves for many.
    pub(super) fn fail_stranded_calls(&mut self) {
        let stranded = std::mem::take(&mut self.stranded);
        let Some(&any) = stranded.values().next() else { return };
        // A hold that cannot be confirmed makes all of the client's changes wait, on every shard.
        let everywhere = self.is_in_doubt().then_some(any);
        if let Some(why) = everywhere {
            self.session.requests.withdraw_calls(why, |purpose| has_caller(&self.files, purpose));
        }
        self.files.fail_waiting_calls(&mut self.session, |id| {
            stranded.get(&id).or(stranded.get(&id.home())).copied().or(everywhere)
        });
    }
}

/// Whether somebody is waiting for the request, and can be told that it has failed.
fn has_caller(files: &Files, purpose: Purpose) -> bool {
    purpose.caller().is_some()
        || matches!(purpose, Purpose::FileChange(id) if files.may_withdraw(id))
}
