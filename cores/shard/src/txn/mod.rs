//! An operation whose ids belong to several shards, as a two-phase commit.
//!
//! Everything about it is filed under an id, and its messages are addressed to ids, so coordinator
//! and participants can each move or be taken over at any point. Parts are prepared one at a time
//! in order of id, so transactions cannot deadlock. A prepared part is an **intent**, which hides
//! what it will change from every reader until the verdict, so no observer sees half of it.
//!
//! A client can be slow about its own parts, so it must not get far with other people's. Nothing is
//! hidden before the client's right to change it has been checked, if need be by a **trial** that
//! holds nothing. An intent that only holds a directory still gives way to a change that waits.
//!
//! Nothing waits for a shard whose log the store refuses. A transaction that needs one is aborted
//! unless it has its verdict, and whatever meets an intent that only such a shard can end fails. So does
//! whatever meets an intent whose verdict needs a damaged page.

mod coordinator;
mod mailbox;
mod participant;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Region, Watermark};

use self::coordinator::Coordinator;
pub use self::coordinator::refusal_of_parts;
use self::mailbox::Mailbox;
use self::participant::Participant;
pub use self::participant::refusal_of_verdicts;
use crate::commit::Clients;
use crate::context::{Context, Frozen};
use crate::namespace::{Plan, trial};
use crate::peer::TxnMessage;
use crate::routing::Routing;
use crate::sessions::Sessions;
use crate::state::TxnId;
use crate::storage::Cache;
use crate::waiting::{Admitted, Wait};

/// How many times a message may be passed on by shards that do not own its id.
const HOPS: u8 = 3;

/// The shard's part in all transactions. It hands each message to the side that it is for.
#[derive(Default)]
pub struct Transactions {
    coordinator: Coordinator,
    participant: Participant,
    mailbox: Mailbox,
}

impl Transactions {
    /// Begins the transaction for a request. The work that waits for its target is woken at the end.
    pub fn begin(
        &mut self,
        cx: &mut Context,
        admitted: &Admitted,
        plan: Plan,
    ) -> Result<TxnId, Wait> {
        let (call, request) = (admitted.call(), &admitted.request);
        if cx.freezes.at(request.op.target()) >= Frozen::Transactions {
            return Err(Wait::Thaw);
        }
        self.coordinator.charge((request.op.target(), call), admitted.rights.credential, &plan)?;
        cx.advance_watermark(call.session, &Watermark::at(request.answered_below.min(call.seq)));
        cx.charge_session(call.session, admitted.rights.credential);
        // A client that may act as root could as well remove whatever it hides.
        let trial = admitted.rights.confined_to.as_ref().and_then(|_| trial(&request.op, &plan));
        let parts = trial.into_iter().chain(plan).collect();
        let txn = self.coordinator.begin(
            cx,
            &mut self.mailbox,
            (request.op.target(), call),
            admitted.rights.credential,
            parts,
        );
        Ok(txn)
    }

    /// Takes a message for `to`, or passes it on if this shard does not own that id.
    pub fn deliver(
        &mut self,
        cx: &mut Context,
        (routing, sessions): (&Routing, &Sessions),
        to: Id,
        message: TxnMessage,
        hops: u8,
    ) {
        match message {
            _ if !cx.owns(to) => self.mailbox.forward(cx, routing, to, message, hops),
            TxnMessage::Command(command) => self.participant.take_command(cx, to, command),
            TxnMessage::Prepared { txn, call, part, by, vote, goes_on } => {
                // The votes may have taken longer than the client's write lease. If it is alive and
                // merely has not followed a move or a takeover yet, it will try again.
                let is_abandoned = cx.state.own.transactions.contains_key(&(to, call))
                    && sessions
                        .of(call.session)
                        .is_none_or(|it| it.vouches_for(call.seq, cx.now()).is_err())
                    && !is_off(Defence::TransactionsHaveDeadlines);
                let vote = vote.and(if is_abandoned { Err(Error::Raced) } else { Ok(()) });
                self.coordinator.prepared(
                    cx,
                    &mut self.mailbox,
                    (to, call),
                    (txn, part, by),
                    vote,
                    goes_on,
                );
            }
            TxnMessage::Finished { txn, call, part } => {
                self.coordinator.finished(cx, (to, call), (txn, part))
            }
            TxnMessage::Stuck { txn, call } => self.coordinator.stuck(cx, (to, call), txn),
        }
    }

    /// Delivers or sends the messages that need wait no longer. Returns whether there were any.
    pub fn send_messages(&mut self, cx: &mut Context, around: (&Routing, &Sessions)) -> bool {
        let mut any = false;
        while let Some((to, message)) = self.mailbox.next_local() {
            match cx.owns(to) {
                true => self.deliver(cx, around, to, message, 0),
                false => self.mailbox.post(cx, cx.log.latest, to, message),
            }
            any = true;
        }
        while let Some((to, message)) = self.mailbox.next_outgoing(cx) {
            self.deliver(cx, around, to, message, HOPS);
            any = true;
        }
        any
    }

    /// Tries the command that is waiting for this part of a transaction.
    pub fn participate(
        &mut self,
        cx: &mut Context,
        around: (&Cache, &Routing),
        clients: &mut Clients,
        part: (TxnId, u16),
    ) -> Result<(), Wait> {
        self.participant.participate(cx, around, clients, &mut self.mailbox, part)
    }

    pub fn repeat_commands(&mut self, cx: &mut Context, routing: &Routing) {
        self.coordinator.abort_stranded(cx, routing, &mut self.mailbox);
        self.coordinator.abort_overdue(cx, &mut self.mailbox);
        self.coordinator.repeat_commands(cx, &mut self.mailbox);
    }

    pub fn repeat_votes(&mut self, cx: &Context, clients: &Clients) {
        self.participant.repeat_votes(cx, clients, &mut self.mailbox);
    }

    /// Drops the messages for subtrees that did not come. Those that mattered have been sent again.
    pub fn forget_old(&mut self) {
        self.mailbox.take_early();
    }

    pub fn export(&mut self, region: &Region) {
        self.coordinator.export(region);
        self.participant.export(region);
    }

    /// Delivers the messages that came ahead of a subtree, to save their senders a wait.
    pub fn import(&mut self, cx: &mut Context, around: (&Routing, &Sessions)) {
        for (to, message) in self.mailbox.take_early() {
            self.deliver(cx, around, to, message, 1);
        }
    }

    pub fn check_invariants(&self, cx: &Context) {
        self.coordinator.check_invariants(cx);
        self.participant.check_invariants(cx);
        self.mailbox.check_invariants(cx);
    }
}
