//! An operation whose ids belong to several shards, as a two-phase commit.
//!
//! Everything about it is filed under an id, and its messages are addressed to ids, so coordinator
//! and participants can each move or be taken over at any point. Parts are prepared one at a time
//! in order of id, so transactions cannot deadlock. A prepared part is an **intent**, which hides
//! what it will change from every reader until the verdict, so no observer sees half of it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_protocol::message::Cap;
use baton_protocol::{Error, Id, Outcome, Seq, Tick, Watermark};
use serde::{Deserialize, Serialize};

use crate::completions::{Call, Completion, Progress};
use crate::draft::Change;
use crate::namespace::{Plan, Step};
use crate::peer::Message;
use crate::state::{Edit, Stamp};
use crate::waiting::{Halt, Wait, Work};
use crate::{Event, Shard};

/// Orders that are waiting at a participant. Any beyond it will be sent again.
const ORDERS_MAX: usize = 1 << 16;
const EARLY_MAX: usize = 1024;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Transaction {
    parts: Vec<(Id, Vec<Step>)>,
    verdict: Option<Result<(), Error>>,
    /// Lost in a move or a takeover, after which the same orders are simply given again.
    #[serde(skip)]
    obeyed: BTreeSet<u16>,
    #[serde(skip)]
    resend_at: Tick,
}

impl Transaction {
    pub fn resumed(self) -> Transaction {
        Transaction { obeyed: BTreeSet::new(), resend_at: Tick(0), ..self }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Prepare(Vec<Step>),
    Commit,
    Abort,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    coordinator: Id,
    call: Call,
    part: u16,
    answered: Watermark,
    phase: Phase,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Letter {
    Order(Order),
    Prepared { call: Call, part: u16, by: Id, vote: Result<(), Error> },
    Finished { call: Call, part: u16 },
}

#[derive(Default)]
pub struct Post {
    orders: BTreeMap<(Call, u16), (Id, Order)>,
    /// Letters that wait for the log, in order of stamp.
    outgoing: VecDeque<(Stamp, Id, Letter)>,
    /// Letters for a subtree that is on its way here.
    early: Vec<(Id, Letter)>,
}

impl Shard {
    pub(crate) fn begin(&mut self, id: Id, call: Call, answered_below: Seq, plan: Plan) {
        let answered = Watermark::at(answered_below.min(call.seq));
        self.state.own.session(call.session).advance(&answered, self.served);
        let transaction = Transaction {
            parts: plan.into_iter().collect(),
            verdict: None,
            obeyed: BTreeSet::new(),
            resend_at: Tick(0),
        };
        self.log_edit(Edit::Transaction { id, call, transaction: Some(transaction) });
        self.give_orders(id, call);
    }

    pub(crate) fn repeat_orders(&mut self) {
        let due =
            self.state.own.transactions.iter().filter(|(_, it)| it.resend_at <= self.now.tick);
        for (id, call) in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.give_orders(id, call);
        }
    }

    fn give_orders(&mut self, coordinator: Id, call: Call) {
        let answered = self.state.own.session(call.session).answered.clone();
        let Some(it) = self.state.own.transactions.get_mut(&(coordinator, call)) else { return };
        it.resend_at = self.now.tick + self.config.leases.read / 16;
        let pending = (0..).zip(&it.parts).filter(|(part, _)| !it.obeyed.contains(part));
        for (part, (id, steps)) in pending.take(if it.verdict.is_none() { 1 } else { usize::MAX }) {
            let phase = match it.verdict {
                None => Phase::Prepare(steps.clone()),
                Some(Ok(())) => Phase::Commit,
                Some(Err(_)) => Phase::Abort,
            };
            let order = Order { coordinator, call, part, answered: answered.clone(), phase };
            self.post.outgoing.push_back((self.log.latest, *id, Letter::Order(order)));
        }
    }

    /// Sends the letters that no longer depend on anything that might be lost.
    pub(crate) fn send_letters(&mut self) -> bool {
        let durable = self.log.durable;
        let mut any = false;
        while let Some((_, to, letter)) = self.post.outgoing.pop_front_if(|it| it.0 <= durable) {
            self.deliver(to, letter, 3);
            any = true;
        }
        any
    }

    /// Saves the senders from waiting to send them again.
    pub(crate) fn deliver_early_letters(&mut self) {
        let early = std::mem::take(&mut self.post.early);
        early.into_iter().for_each(|(to, letter)| self.deliver(to, letter, 1));
    }

    /// Whatever mattered in them has been sent again by now.
    pub(crate) fn forget_early_letters(&mut self) {
        self.post.early.clear();
    }

    pub(crate) fn deliver(&mut self, to: Id, letter: Letter, hops: u8) {
        if !self.state.ownership.owns(to) {
            match (self.route(to), hops.checked_sub(1)) {
                (Some((_, shard)), Some(hops)) => {
                    self.io.tell(shard, Message::Letter { to, letter, hops });
                }
                (None, _) if self.post.early.len() < EARLY_MAX => {
                    self.post.early.push((to, letter))
                }
                _ => {}
            }
            return;
        }
        let (call, part, vote) = match letter {
            Letter::Order(order) => return self.take_order(to, order),
            // Only a stray order can have prepared a part of a transaction that is over.
            Letter::Prepared { call, part, by, vote: Ok(()) }
                if !self.state.own.transactions.contains_key(&(to, call)) =>
            {
                let (answered, phase) = (Watermark::default(), Phase::Abort);
                let abort = Letter::Order(Order { coordinator: to, call, part, answered, phase });
                return self.post.outgoing.push_back((self.log.latest, by, abort));
            }
            Letter::Prepared { call, part, vote, .. } => (call, part, Some(vote)),
            Letter::Finished { call, part } => (call, part, None),
        };
        let Some(it) = self.state.own.transactions.get_mut(&(to, call)) else { return };
        if vote.is_none() == it.verdict.is_none() || !it.obeyed.insert(part) {
            return;
        }
        let is_last = it.obeyed.len() == it.parts.len();
        match (vote, it.verdict) {
            (Some(Ok(())), _) if !is_last => self.give_orders(to, call),
            (Some(verdict), _) => {
                let decided = Transaction { verdict: Some(verdict), ..it.clone().resumed() };
                self.log_edit(Edit::Transaction { id: to, call, transaction: Some(decided) });
                self.give_orders(to, call);
            }
            // The client hears only now, so its watermark cannot pass a part that is unfinished.
            (None, Some(verdict)) if is_last => {
                let record = Completion { id: to, outcome: verdict.map(|()| Outcome::Done) };
                let answered_below = self.state.own.session(call.session).answered.floor();
                self.log_edit(Edit::Transaction { id: to, call, transaction: None });
                self.log_edit(Edit::Completed { call, part: None, answered_below, record });
                self.io.counters.changes += 1;
                self.io.report(Event::Transacted { committed: verdict.is_ok() });
                self.waiting.wake(Wait::File(to));
            }
            (None, _) => {}
        }
    }

    fn take_order(&mut self, id: Id, order: Order) {
        let (key, has_room) = ((order.call, order.part), self.post.orders.len() < ORDERS_MAX);
        match self.post.orders.get_mut(&key) {
            Some(_) if matches!(order.phase, Phase::Prepare(_)) => {}
            Some(waiting) => *waiting = (id, order),
            None if has_room => {
                self.post.orders.insert(key, (id, order));
                self.waiting.ready.push_back(Work::Part(key.0, key.1));
            }
            None => {}
        }
    }

    pub(crate) fn obey(&mut self, call: Call, part: u16) -> Result<(), Wait> {
        let Some((id, order)) = self.post.orders.get(&(call, part)).cloned() else { return Ok(()) };
        if self.state.ownership.owns(id) {
            self.state.own.session(call.session).advance(&order.answered, self.served);
            // A client can raise its watermark too soon. That must neither strand an intent, nor
            // leave the coordinator without a vote.
            let progress = self.state.own.progress(call, Some(part), call.seq);
            let is_over = !matches!(progress, Progress::New)
                && !self.state.own.intents.contains_key(&(id, call));
            let letter = match &order.phase {
                Phase::Prepare(_) if is_over => {
                    Letter::Prepared { call, part, by: id, vote: Err(Error::Forgotten) }
                }
                _ if is_over => Letter::Finished { call, part },
                Phase::Prepare(steps) => match self.prepare(id, (call, part), steps) {
                    Ok(()) => Letter::Prepared { call, part, by: id, vote: Ok(()) },
                    Err(Halt::Refuse(error)) => {
                        Letter::Prepared { call, part, by: id, vote: Err(error) }
                    }
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
                Phase::Commit | Phase::Abort => match self.finish(id, &order) {
                    Ok(()) => Letter::Finished { call, part },
                    // Only a damaged page can refuse now, and the verdict stands until it is mended.
                    Err(Halt::Refuse(_)) => return Err(Wait::File(id)),
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
            };
            self.post.outgoing.push_back((self.log.latest, order.coordinator, letter));
        } else {
            self.deliver(id, Letter::Order(order), 1);
        }
        self.post.orders.remove(&(call, part));
        Ok(())
    }

    fn prepare(&mut self, id: Id, (call, part): (Call, u16), steps: &[Step]) -> Result<(), Halt> {
        if self.state.own.intents.contains_key(&(id, call)) {
            return Ok(());
        }
        self.may_change()?;
        self.await_turn(id, steps, call.session, part > 0)?;
        let mut draft = self.draft();
        match (steps.iter().try_for_each(|step| draft.step(id, step)), steps) {
            // If the file is gone, so is its name. Let that part refuse, as it also queues the loser.
            (Err(Halt::Refuse(Error::Raced)), [Step::Relink { by: -1, .. }]) => return Ok(()),
            (tried, _) => tried?,
        }
        let mut ends = draft.change.ends;
        ends.retain(|cap| !matches!(cap, Cap::Times(_)));
        let edits = vec![Edit::Intent { id, call, steps: Some(steps.to_vec()) }];
        Ok(self.commit(Change { edits, ends, ..Change::default() }, call.session, |_| None)?)
    }

    fn finish(&mut self, id: Id, order: &Order) -> Result<(), Halt> {
        let (call, part, answered_below) = (order.call, order.part, order.answered.floor());
        self.may_change()?;
        let mut draft = self.draft();
        draft.heeds_intents = false;
        if order.phase == Phase::Commit {
            let steps = self.state.own.intents.get(&(id, call)).into_iter().flatten();
            steps.into_iter().try_for_each(|step| draft.step(id, step))?;
        }
        // Also for a part that was never prepared: a stray order to prepare it may yet arrive.
        let record = Completion { id, outcome: Ok(Outcome::Done) };
        let mut change = draft.change;
        change.edits.push(Edit::Intent { id, call, steps: None });
        change.edits.push(Edit::Completed { call, part: Some(part), answered_below, record });
        self.clear_and_apply(change, call.session, |_| None)?;
        self.waiting.wake(Wait::File(id));
        Ok(())
    }
}
