//! An operation whose ids belong to several shards, as a two-phase commit.
//!
//! Everything about it is filed under an id, and its messages are addressed to ids, so coordinator
//! and participants can each move or be taken over at any point. Parts are prepared one at a time
//! in order of id, so transactions cannot deadlock. A prepared part is an **intent**, which hides
//! what it will change from every reader until the verdict, so no observer sees half of it.
//!
//! A log loses only its end, so steps on one shard need not wait for each other to be durable. Only
//! a letter that leaves the shard waits, and so a transaction pays for its shards, not its parts.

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
/// An order to prepare brings so many of the next parts, in case the same shard owns them.
const LATER_MAX: usize = 8;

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

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Intent {
    pub steps: Vec<Step>,
    coordinator: Id,
    part: u16,
    /// The last round of reminders saw it too.
    #[serde(skip)]
    lingers: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    Prepare { steps: Vec<Step>, later: Vec<(Id, Vec<Step>)> },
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
    /// With `goes_on`, the next part needs no order of its own.
    Prepared {
        call: Call,
        part: u16,
        by: Id,
        vote: Result<(), Error>,
        goes_on: bool,
    },
    Finished {
        call: Call,
        part: u16,
    },
}

#[derive(Default)]
pub struct Post {
    orders: BTreeMap<(Call, u16), (Id, Order)>,
    /// Letters that wait for the log, in order of stamp.
    outgoing: VecDeque<(Stamp, Id, Letter)>,
    /// Letters to this shard itself.
    local: VecDeque<(Id, Letter)>,
    /// The last edit that an order may depend on.
    pub decided: Stamp,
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
        let mut orders = Vec::new();
        for (part, (id, steps)) in pending.take(if it.verdict.is_none() { 1 } else { usize::MAX }) {
            let later = it.parts.iter().skip(usize::from(part) + 1).take(LATER_MAX);
            let phase = match it.verdict {
                None => Phase::Prepare { steps: steps.clone(), later: later.cloned().collect() },
                Some(Ok(())) => Phase::Commit,
                Some(Err(_)) => Phase::Abort,
            };
            orders
                .push((*id, Order { coordinator, call, part, answered: answered.clone(), phase }));
        }
        for (id, order) in orders {
            self.post(self.post.decided, id, Letter::Order(order));
        }
    }

    /// An intent that a stray order made has no coordinator to end it, unless it keeps asking.
    pub(crate) fn repeat_votes(&mut self) {
        let mut votes = Vec::new();
        for (&(by, call), intent) in &mut self.state.own.intents {
            if std::mem::replace(&mut intent.lingers, true) {
                let (part, vote, goes_on) = (intent.part, Ok(()), false);
                votes
                    .push((intent.coordinator, Letter::Prepared { call, part, by, vote, goes_on }));
            }
        }
        votes.into_iter().for_each(|(to, vote)| self.post(self.post.decided, to, vote));
    }

    fn post(&mut self, after: Stamp, to: Id, letter: Letter) {
        if self.state.ownership.owns(to) {
            self.post.local.push_back((to, letter));
        } else {
            let place = self.post.outgoing.partition_point(|it| it.0 <= after);
            self.post.outgoing.insert(place, (after, to, letter));
        }
    }

    /// Sends the letters that no longer depend on anything that might be lost.
    pub(crate) fn send_letters(&mut self) -> bool {
        let durable = self.log.durable;
        let mut any = false;
        while let Some((to, letter)) = self.post.local.pop_front() {
            match self.state.ownership.owns(to) {
                true => self.deliver(to, letter, 0),
                false => self.post(self.log.latest, to, letter),
            }
            any = true;
        }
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
        let (call, part, vote, goes_on) = match letter {
            Letter::Order(order) => return self.take_order(to, order),
            // Only a stray order can have prepared a part of a transaction that is over.
            Letter::Prepared { call, part, by, vote: Ok(()), .. }
                if !self.state.own.transactions.contains_key(&(to, call)) =>
            {
                let (answered, phase) = (Watermark::default(), Phase::Abort);
                let abort = Letter::Order(Order { coordinator: to, call, part, answered, phase });
                return self.post(self.log.latest, by, abort);
            }
            Letter::Prepared { call, part, vote, goes_on, .. } => (call, part, Some(vote), goes_on),
            Letter::Finished { call, part } => (call, part, None, false),
        };
        let Some(it) = self.state.own.transactions.get_mut(&(to, call)) else { return };
        if vote.is_none() == it.verdict.is_none() || !it.obeyed.insert(part) {
            return;
        }
        let is_last = it.obeyed.len() == it.parts.len();
        match (vote, it.verdict) {
            (Some(Ok(())), _) if !is_last && goes_on => {}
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
            Some(_) if matches!(order.phase, Phase::Prepare { .. }) => {}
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
            let vote = |vote, goes_on| Letter::Prepared { call, part, by: id, vote, goes_on };
            let letter = match &order.phase {
                Phase::Prepare { .. } if is_over => vote(Err(Error::Forgotten), false),
                _ if is_over => Letter::Finished { call, part },
                Phase::Prepare { steps, later } => match self.prepare(id, &order, steps) {
                    Ok(()) => vote(Ok(()), self.go_on(&order, later)),
                    Err(Halt::Refuse(error)) => vote(Err(error), false),
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
                Phase::Commit | Phase::Abort => match self.finish(id, &order) {
                    Ok(()) => Letter::Finished { call, part },
                    // Only a damaged page can refuse now, and the verdict stands until it is mended.
                    Err(Halt::Refuse(_)) => return Err(Wait::File(id)),
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
            };
            self.post(self.log.latest, order.coordinator, letter);
        } else {
            // It may have come from this shard itself, and then nothing behind it is durable yet.
            self.post(self.log.latest, id, Letter::Order(order));
        }
        self.post.orders.remove(&(call, part));
        Ok(())
    }

    /// Returns whether the next part is ours too, and has been taken up.
    fn go_on(&mut self, order: &Order, later: &[(Id, Vec<Step>)]) -> bool {
        let next = later.split_first().filter(|((id, _), _)| self.state.ownership.owns(*id));
        let Some(((id, steps), later)) = next else { return false };
        let phase = Phase::Prepare { steps: steps.clone(), later: later.to_vec() };
        self.take_order(*id, Order { part: order.part + 1, phase, ..order.clone() });
        true
    }

    fn prepare(&mut self, id: Id, order: &Order, steps: &[Step]) -> Result<(), Halt> {
        let Order { coordinator, call, part, .. } = *order;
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
        let intent = Intent { steps: steps.to_vec(), coordinator, part, lingers: false };
        let edits = vec![Edit::Intent { id, call, intent: Some(intent) }];
        Ok(self.commit(Change { edits, ends, ..Change::default() }, call.session, |_| None)?)
    }

    fn finish(&mut self, id: Id, order: &Order) -> Result<(), Halt> {
        let (call, part, answered_below) = (order.call, order.part, order.answered.floor());
        self.may_change()?;
        let mut draft = self.draft();
        draft.heeds_intents = false;
        if order.phase == Phase::Commit {
            let intent = self.state.own.intents.get(&(id, call));
            intent.iter().flat_map(|it| &it.steps).try_for_each(|step| draft.step(id, step))?;
        }
        // Also for a part that was never prepared: a stray order to prepare it may yet arrive.
        let record = Completion { id, outcome: Ok(Outcome::Done) };
        let mut change = draft.change;
        change.edits.push(Edit::Intent { id, call, intent: None });
        change.edits.push(Edit::Completed { call, part: Some(part), answered_below, record });
        self.clear_and_apply(change, call.session, |_| None)?;
        if order.phase == Phase::Abort && self.state.ownership.owns(order.coordinator) {
            self.reads_await = self.log.latest;
        }
        self.waiting.wake(Wait::File(id));
        Ok(())
    }
}
