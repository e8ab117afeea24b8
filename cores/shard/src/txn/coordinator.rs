//! The side of a transaction that gives the commands: it has each part prepared in turn, logs the
//! verdict, and has every part carry it out. It lives with the id that the request was sent to.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{Error, Id, Ino, Outcome, Region, Tick, Watermark};

use super::mailbox::Mailbox;
use crate::context::{Context, Frozen};
use crate::events;
use crate::interface::Event;
use crate::io::StoreRefusal;
use crate::namespace::Plan;
use crate::peer::{Phase, TxnCommand, TxnMessage};
use crate::routing::Routing;
use crate::shared_map::SharedMap;
use crate::state::{
    Call, Completion, Edit, Progress, ServiceTime, Step, Transaction, TxnId, only_checks,
};
use crate::waiting::Wait;

/// A command to prepare brings so many of the next parts, in case the same shard owns them.
const LATER_MAX: usize = 64;
/// The parts of all the transactions that have been begun here. Credentials share them.
const PARTS_MAX: usize = 1 << 16;

/// How far one round of commands has got: those to prepare, or those that give the verdict.
struct Round {
    acknowledged: BTreeSet<u16>,
    began: ServiceTime,
    resend_at: Tick,
}

impl Round {
    fn new(cx: &Context) -> Round {
        Round { acknowledged: BTreeSet::new(), began: cx.served(), resend_at: Tick(0) }
    }
}

#[derive(Default)]
pub struct Coordinator {
    /// Lost in a move or a takeover, after which the same commands are simply given again.
    rounds: BTreeMap<(Id, Call), Round>,
    /// A transaction outlives its request's link, so the limits on requests do not bound these.
    begun: SharedMap<(Id, Call), ()>,
}

impl Coordinator {
    /// Counts a transaction that is about to begin against its credential, if there is room for it.
    pub fn charge(&mut self, key: (Id, Call), credential: u64, plan: &Plan) -> Result<(), Wait> {
        if !self.begun.has_room(&key, credential, PARTS_MAX) {
            return Err(Wait::Share);
        }
        self.begun.insert(key, (), credential, plan.len());
        Ok(())
    }

    pub fn begin(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        (id, call): (Id, Call),
        credential: u64,
        parts: Vec<(Id, Vec<Step>)>,
    ) -> TxnId {
        cx.draw_inos(1);
        let txn = TxnId(Ino::drawn(cx.config.id, cx.state.inos_drawn).0);
        let transaction = Transaction { txn, credential, parts, verdict: None };
        cx.log(Edit::Transaction { id, call, transaction: Some(transaction) });
        self.send_commands(cx, mailbox, (id, call));
        txn
    }

    /// Gives again the commands that have gone unanswered, and those that came with a move.
    pub fn repeat_commands(&mut self, cx: &Context, mailbox: &mut Mailbox) {
        for key in cx.state.own.transactions.keys() {
            if self.rounds.get(key).is_none_or(|round| round.resend_at <= cx.now()) {
                self.send_commands(cx, mailbox, *key);
            }
        }
    }

    /// Aborts the transactions that could not end, so that their intents hide nothing meanwhile.
    pub fn abort_stranded(&mut self, cx: &mut Context, routing: &Routing, mailbox: &mut Mailbox) {
        let undecided = cx.state.own.transactions.iter().filter(|(_, it)| it.verdict.is_none());
        let stranded =
            undecided.filter_map(|(key, _)| Some((*key, refusal_of_parts(cx, routing, *key)?)));
        for (key, cause) in Vec::from_iter(stranded) {
            self.decide(cx, mailbox, key, Err(cause.into()));
        }
    }

    /// The same for those that are taking too long, as when a thief has lined many up behind a reader
    /// that ignores revocations. Their clients try again, behind whoever has been waiting.
    ///
    /// A snapshot waits only for the store, and not for readers, since it keeps all new ones waiting.
    pub fn abort_overdue(&mut self, cx: &mut Context, mailbox: &mut Mailbox) {
        let (timing, one_append) = (cx.timing(), cx.log.latency);
        let limit = |key: &(Id, Call)| match cx.freezes.at(key.0) >= Frozen::Transactions {
            true => {
                timing.hurried_txn_limit(one_append, cx.state.own.transactions[key].parts.len())
            }
            false => timing.txn_limit(one_append),
        };
        let old = self.rounds.iter().filter(|(key, it)| cx.served().since(it.began) >= limit(key));
        for key in Vec::from_iter(old.map(|(key, _)| *key)) {
            if cx.state.own.transactions[&key].verdict.is_none() {
                self.decide(cx, mailbox, key, Err(Error::Raced));
            }
        }
    }

    fn decide(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        key @ (id, call): (Id, Call),
        verdict: Result<(), Error>,
    ) {
        let mut decided = cx.state.own.transactions[&key].clone();
        decided.verdict =
            Some(verdict.and_then(|()| events::add_for_verdict(cx, id, &decided.parts)));
        self.rounds.remove(&key);
        cx.log(Edit::Transaction { id, call, transaction: Some(decided) });
        self.send_commands(cx, mailbox, key);
    }

    /// Parts are prepared one at a time. The verdict goes to all at once.
    fn send_commands(
        &mut self,
        cx: &Context,
        mailbox: &mut Mailbox,
        (coordinator, call): (Id, Call),
    ) {
        let &Transaction { txn, credential, ref parts, verdict } =
            &cx.state.own.transactions[&(coordinator, call)];
        let round = self.rounds.entry((coordinator, call)).or_insert_with(|| Round::new(cx));
        round.resend_at = cx.now() + cx.timing().txn_resend();
        let pending = (0..).zip(parts).filter(|(part, _)| !round.acknowledged.contains(part));
        for (part, (id, steps)) in pending.take(if verdict.is_none() { 1 } else { usize::MAX }) {
            let later = parts.iter().skip(usize::from(part) + 1).take(LATER_MAX);
            let phase = match verdict {
                None => Phase::Prepare { steps: steps.clone(), later: later.cloned().collect() },
                Some(Ok(())) => Phase::Commit,
                Some(Err(_)) => Phase::Abort,
            };
            let answered = cx.state.own.watermark(call.session);
            let only_checks = only_checks(*id, steps);
            let command = TxnCommand {
                txn,
                coordinator,
                call,
                credential,
                part,
                only_checks,
                answered,
                phase,
            };
            mailbox.post(cx, cx.txn_barrier(), *id, TxnMessage::Command(command));
        }
    }

    /// Takes the vote of a part, which lives with the id `by`.
    pub fn prepared(
        &mut self,
        cx: &mut Context,
        mailbox: &mut Mailbox,
        key @ (id, call): (Id, Call),
        (txn, part, by): (TxnId, u16, Id),
        vote: Result<(), Error>,
        goes_on: bool,
    ) {
        let Some(transaction) = cx.state.own.transactions.get(&key).filter(|it| it.txn == txn)
        else {
            // Only a stray command can have prepared a part of a transaction that is over. A part that
            // takes its consent back has been prepared too.
            if matches!(vote, Ok(()) | Err(Error::Raced)) {
                let abort = TxnCommand {
                    txn,
                    coordinator: id,
                    call,
                    credential: 0,
                    part,
                    only_checks: true,
                    answered: Watermark::default(),
                    phase: Phase::Abort,
                };
                mailbox.post(cx, cx.log.latest, by, TxnMessage::Command(abort));
            }
            return;
        };
        let round = self.rounds.entry(key).or_insert_with(|| Round::new(cx));
        // Until the verdict, a part may take back its consent.
        if transaction.verdict.is_some() || !round.acknowledged.insert(part) && vote.is_ok() {
            return;
        }
        if vote.is_err() || round.acknowledged.len() == transaction.parts.len() {
            self.decide(cx, mailbox, key, vote);
        } else if !goes_on || round.acknowledged.contains(&part.saturating_add(1)) {
            // Votes can overtake each other. If the next part's came first, no other follows this one.
            self.send_commands(cx, mailbox, key);
        }
    }

    /// A part has carried out the verdict. The client hears only after the last, unless one is stuck.
    pub fn finished(
        &mut self,
        cx: &mut Context,
        key @ (id, call): (Id, Call),
        (txn, part): (TxnId, u16),
    ) {
        let transaction = cx.state.own.transactions.get(&key).filter(|it| it.txn == txn);
        let Some(&Transaction { credential, ref parts, verdict: Some(verdict), .. }) = transaction
        else {
            return;
        };
        let round = self.rounds.entry(key).or_insert_with(|| Round::new(cx));
        if !round.acknowledged.insert(part) || round.acknowledged.len() != parts.len() {
            return;
        }
        self.rounds.remove(&key);
        self.begun.remove(&key);
        let record = Completion { id, outcome: verdict.map(|()| Outcome::Done) };
        let answered_below = cx.state.own.watermark(call.session).floor();
        cx.log(Edit::Transaction { id, call, transaction: None });
        cx.log(Edit::Completed { call, credential, part: None, answered_below, record });
        cx.io.counters.changes += 1;
        cx.io.report(Event::Transacted { committed: verdict.is_ok() });
        cx.waiting.wake(Wait::File(id));
    }

    /// A part cannot carry out the verdict for now. That stands all the same, and the part's intent
    /// hides what it will change, so the client can have its answer.
    pub fn stuck(&mut self, cx: &mut Context, key @ (id, call): (Id, Call), txn: TxnId) {
        let transaction = cx.state.own.transactions.get(&key).filter(|it| it.txn == txn);
        let Some(&Transaction { credential, verdict: Some(verdict), .. }) = transaction else {
            return;
        };
        let answered_below = cx.state.own.watermark(call.session).floor();
        if matches!(cx.state.own.progress(call, None, answered_below), Progress::New) {
            let record = Completion { id, outcome: verdict.map(|()| Outcome::Done) };
            cx.log(Edit::Completed { call, credential, part: None, answered_below, record });
            cx.waiting.wake(Wait::File(id));
        }
    }

    pub fn export(&mut self, region: &Region) {
        self.rounds.retain(|(id, _), _| !region.contains(id));
        self.begun.retain(|(id, _), _| !region.contains(id));
    }

    pub fn check_invariants(&self, cx: &Context) {
        let mut keys = self.rounds.keys().chain(self.begun.range(..).map(|(key, _)| key));
        assert!(keys.all(|key| cx.state.own.transactions.contains_key(key)));
    }
}

/// Why the transaction cannot end, if it has a part at a shard whose log is refused.
pub fn refusal_of_parts(cx: &Context, routing: &Routing, key: (Id, Call)) -> Option<StoreRefusal> {
    let parts = &cx.state.own.transactions.get(&key)?.parts;
    parts.iter().find_map(|(id, _)| routing.refusal_of(cx, *id))
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Seq, SessionId};

    use super::*;
    use crate::testkit::*;

    #[test]
    fn parts_are_prepared_in_turn_and_one_refusal_aborts_them_all() {
        let (mut cx, mut mailbox, mut coordinator) =
            (context(), Mailbox::default(), Coordinator::default());
        let key = (Id::ROOT, Call { session: SessionId(1), seq: Seq(1) });
        let commands = |mailbox: &mut Mailbox| -> Vec<(u16, bool)> {
            let command = |(_, message)| match message {
                TxnMessage::Command(it) => (it.part, it.phase == Phase::Abort),
                other => panic!("a coordinator does not say {other:?}"),
            };
            std::iter::from_fn(|| mailbox.next_local()).map(command).collect()
        };
        let plan = [(Id::ROOT, Vec::new()), (directory(), Vec::new())].into();
        coordinator.begin(&mut cx, &mut mailbox, key, 0, plan);
        let txn = cx.state.own.transactions[&key].txn;
        assert_eq!(commands(&mut mailbox), [(0, false)]);
        coordinator.prepared(&mut cx, &mut mailbox, key, (txn, 0, Id::ROOT), Ok(()), false);
        assert_eq!(commands(&mut mailbox), [(1, false)]);
        coordinator.prepared(
            &mut cx,
            &mut mailbox,
            key,
            (txn, 1, directory()),
            Err(Error::Raced),
            false,
        );
        assert_eq!(commands(&mut mailbox), [(0, true), (1, true)]);

        for (part, left) in [(0, 1), (0, 1), (1, 0)] {
            coordinator.finished(&mut cx, key, (txn, part));
            coordinator.check_invariants(&cx);
            assert_eq!(cx.state.own.transactions.len(), left);
        }

        for vote in [Ok(()), Err(Error::Raced)] {
            coordinator.prepared(&mut cx, &mut mailbox, key, (txn, 1, directory()), vote, false);
            make_durable(&mut cx);
            assert_eq!(commands(&mut mailbox), [(1, true)], "a stray intent would stay for ever");
        }
    }
}
