//! An operation whose ids belong to several shards, as a two-phase commit.
//!
//! Everything about it is filed under an id, and its messages are addressed to ids, so coordinator
//! and participants can each move or be taken over at any point. Parts are prepared one at a time
//! in order of id, so transactions cannot deadlock. A prepared part is an **intent**, which hides
//! what it will change from every reader until the verdict, so no observer sees half of it.
//!
//! A log loses only its end, so steps on one shard need not wait for each other to be durable. Only
//! a message that leaves the shard waits, and so a transaction pays for its shards, not its parts.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use baton_protocol::message::Cap;
use baton_protocol::{Error, Id, Outcome, Seq, Tick, Watermark};

use crate::interface::Event;
use crate::namespace::{Change, Plan};
use crate::peer::{Message, Phase, TxnCommand, TxnMessage};
use crate::shard::Shard;
use crate::state::{Call, Completion, Edit, Intent, Lsn, Progress, Step, Transaction};
use crate::waiting::{Halt, Wait, Work};

/// Commands that are waiting at a participant. Any beyond it will be sent again.
const COMMANDS_MAX: usize = 1 << 16;
const EARLY_MAX: usize = 1024;
/// A command to prepare brings so many of the next parts, in case the same shard owns them.
const LATER_MAX: usize = 8;

#[derive(Default)]
pub struct TxnQueue {
    commands: BTreeMap<(Call, u16), (Id, TxnCommand)>,
    /// Messages that wait for the log, in order of LSN.
    outgoing: VecDeque<(Lsn, Id, TxnMessage)>,
    /// Messages to this shard itself.
    local: VecDeque<(Id, TxnMessage)>,

    /// Messages for a subtree that is on its way here.
    early: Vec<(Id, TxnMessage)>,
}

impl Shard {
    pub(crate) fn begin(&mut self, id: Id, call: Call, answered_below: Seq, plan: Plan) {
        let answered = Watermark::at(answered_below.min(call.seq));
        self.cx.advance_watermark(call.session, &answered);
        let transaction = Transaction {
            parts: plan.into_iter().collect(),
            verdict: None,
            acknowledged: BTreeSet::new(),
            resend_at: Tick(0),
        };
        self.cx.log(Edit::Transaction { id, call, transaction: Some(transaction) });
        self.give_orders(id, call);
    }

    pub(crate) fn repeat_commands(&mut self) {
        let due =
            self.cx.state.own.transactions.iter().filter(|(_, it)| it.resend_at <= self.cx.now());
        for (id, call) in due.map(|(key, _)| *key).collect::<Vec<_>>() {
            self.give_orders(id, call);
        }
    }

    fn give_orders(&mut self, coordinator: Id, call: Call) {
        let answered = self.cx.clocks_mut().session(call.session).answered.clone();
        let resend_at = self.cx.now() + self.cx.timing().txn_resend();
        let Some(it) = self.cx.clocks_mut().transactions.get_mut(&(coordinator, call)) else {
            return;
        };
        it.resend_at = resend_at;
        let pending = (0..).zip(&it.parts).filter(|(part, _)| !it.acknowledged.contains(part));
        let mut commands = Vec::new();
        for (part, (id, steps)) in pending.take(if it.verdict.is_none() { 1 } else { usize::MAX }) {
            let later = it.parts.iter().skip(usize::from(part) + 1).take(LATER_MAX);
            let phase = match it.verdict {
                None => Phase::Prepare { steps: steps.clone(), later: later.cloned().collect() },
                Some(Ok(())) => Phase::Commit,
                Some(Err(_)) => Phase::Abort,
            };
            commands.push((
                *id,
                TxnCommand { coordinator, call, part, answered: answered.clone(), phase },
            ));
        }
        for (id, command) in commands {
            self.txn_queue(self.cx.txn_barrier(), id, TxnMessage::TxnCommand(command));
        }
    }

    /// An intent that a stray command made has no coordinator to end it, unless it keeps asking.
    pub(crate) fn repeat_votes(&mut self) {
        let mut votes = Vec::new();
        for (&(by, call), intent) in &mut self.cx.clocks_mut().intents {
            if std::mem::replace(&mut intent.lingers, true) {
                let (part, vote, goes_on) = (intent.part, Ok(()), false);
                votes.push((
                    intent.coordinator,
                    TxnMessage::Prepared { call, part, by, vote, goes_on },
                ));
            }
        }
        votes.into_iter().for_each(|(to, vote)| self.txn_queue(self.cx.txn_barrier(), to, vote));
    }

    fn txn_queue(&mut self, after: Lsn, to: Id, txn_message: TxnMessage) {
        if self.cx.owns(to) {
            self.txn_queue.local.push_back((to, txn_message));
        } else {
            let place = self.txn_queue.outgoing.partition_point(|it| it.0 <= after);
            self.txn_queue.outgoing.insert(place, (after, to, txn_message));
        }
    }

    /// Sends the messages that no longer depend on anything that might be lost.
    pub(crate) fn send_txn_messages(&mut self) -> bool {
        let durable = self.cx.log.durable;
        let mut any = false;
        while let Some((to, txn_message)) = self.txn_queue.local.pop_front() {
            match self.cx.owns(to) {
                true => self.deliver(to, txn_message, 0),
                false => self.txn_queue(self.cx.log.latest, to, txn_message),
            }
            any = true;
        }
        while let Some((_, to, txn_message)) =
            self.txn_queue.outgoing.pop_front_if(|it| it.0 <= durable)
        {
            self.deliver(to, txn_message, 3);
            any = true;
        }
        any
    }

    /// Saves the senders from waiting to send them again.
    pub(crate) fn deliver_early_txn_messages(&mut self) {
        let early = std::mem::take(&mut self.txn_queue.early);
        early.into_iter().for_each(|(to, txn_message)| self.deliver(to, txn_message, 1));
    }

    /// Whatever mattered in them has been sent again by now.
    pub(crate) fn forget_early_txn_messages(&mut self) {
        self.txn_queue.early.clear();
    }

    pub(crate) fn deliver(&mut self, to: Id, txn_message: TxnMessage, hops: u8) {
        if !self.cx.owns(to) {
            match (self.route(to), hops.checked_sub(1)) {
                (Some((_, shard)), Some(hops)) => {
                    self.cx.io.tell(shard, Message::Txn { to, txn_message, hops });
                }
                (None, _) if self.txn_queue.early.len() < EARLY_MAX => {
                    self.txn_queue.early.push((to, txn_message))
                }
                _ => {}
            }
            return;
        }
        let (call, part, vote, goes_on) = match txn_message {
            TxnMessage::TxnCommand(command) => return self.take_order(to, command),
            // Only a stray command can have prepared a part of a transaction that is over.
            TxnMessage::Prepared { call, part, by, vote: Ok(()), .. }
                if !self.cx.state.own.transactions.contains_key(&(to, call)) =>
            {
                let (answered, phase) = (Watermark::default(), Phase::Abort);
                let abort = TxnMessage::TxnCommand(TxnCommand {
                    coordinator: to,
                    call,
                    part,
                    answered,
                    phase,
                });
                return self.txn_queue(self.cx.log.latest, by, abort);
            }
            TxnMessage::Prepared { call, part, vote, goes_on, .. } => {
                (call, part, Some(vote), goes_on)
            }
            TxnMessage::Finished { call, part } => (call, part, None, false),
        };
        let Some(it) = self.cx.clocks_mut().transactions.get_mut(&(to, call)) else { return };
        if vote.is_none() == it.verdict.is_none() || !it.acknowledged.insert(part) {
            return;
        }
        let is_last = it.acknowledged.len() == it.parts.len();
        match (vote, it.verdict) {
            (Some(Ok(())), _) if !is_last && goes_on => {}
            (Some(Ok(())), _) if !is_last => self.give_orders(to, call),
            (Some(verdict), _) => {
                let decided = Transaction { verdict: Some(verdict), ..it.clone().resumed() };
                self.cx.log(Edit::Transaction { id: to, call, transaction: Some(decided) });
                self.give_orders(to, call);
            }
            // The client hears only now, so its watermark cannot pass a part that is unfinished.
            (None, Some(verdict)) if is_last => {
                let record = Completion { id: to, outcome: verdict.map(|()| Outcome::Done) };
                let answered_below = self.cx.clocks_mut().session(call.session).answered.floor();
                self.cx.log(Edit::Transaction { id: to, call, transaction: None });
                self.cx.log(Edit::Completed { call, part: None, answered_below, record });
                self.cx.io.counters.changes += 1;
                self.cx.io.report(Event::Transacted { committed: verdict.is_ok() });
                self.cx.waiting.wake(Wait::File(to));
            }
            (None, _) => {}
        }
    }

    fn take_order(&mut self, id: Id, command: TxnCommand) {
        let (key, has_room) =
            ((command.call, command.part), self.txn_queue.commands.len() < COMMANDS_MAX);
        match self.txn_queue.commands.get_mut(&key) {
            Some(_) if matches!(command.phase, Phase::Prepare { .. }) => {}
            Some(waiting) => *waiting = (id, command),
            None if has_room => {
                self.txn_queue.commands.insert(key, (id, command));
                self.cx.waiting.ready.push_back(Work::Part(key.0, key.1));
            }
            None => {}
        }
    }

    pub(crate) fn participate(&mut self, call: Call, part: u16) -> Result<(), Wait> {
        let Some((id, command)) = self.txn_queue.commands.get(&(call, part)).cloned() else {
            return Ok(());
        };
        if self.cx.owns(id) {
            self.cx.advance_watermark(call.session, &command.answered);
            // A client can raise its watermark too soon. That must neither strand an intent, nor
            // leave the coordinator without a vote.
            let progress = self.cx.state.own.progress(call, Some(part), call.seq);
            let is_over = !matches!(progress, Progress::New)
                && !self.cx.state.own.intents.contains_key(&(id, call));
            let vote = |vote, goes_on| TxnMessage::Prepared { call, part, by: id, vote, goes_on };
            let txn_message = match &command.phase {
                Phase::Prepare { .. } if is_over => vote(Err(Error::Forgotten), false),
                _ if is_over => TxnMessage::Finished { call, part },
                Phase::Prepare { steps, later } => match self.prepare(id, &command, steps) {
                    Ok(()) => vote(Ok(()), self.go_on(&command, later)),
                    Err(Halt::Refuse(error)) => vote(Err(error), false),
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
                Phase::Commit | Phase::Abort => match self.finish(id, &command) {
                    Ok(()) => TxnMessage::Finished { call, part },
                    // Only a damaged page can refuse now, and the verdict stands until it is mended.
                    Err(Halt::Refuse(_)) => return Err(Wait::File(id)),
                    Err(Halt::Wait(wait)) => return Err(wait),
                },
            };
            self.txn_queue(self.cx.log.latest, command.coordinator, txn_message);
        } else {
            // It may have come from this shard itself, and then nothing behind it is durable yet.
            self.txn_queue(self.cx.log.latest, id, TxnMessage::TxnCommand(command));
        }
        self.txn_queue.commands.remove(&(call, part));
        Ok(())
    }

    /// Returns whether the next part is ours too, and has been taken up.
    fn go_on(&mut self, command: &TxnCommand, later: &[(Id, Vec<Step>)]) -> bool {
        let next = later.split_first().filter(|((id, _), _)| self.cx.owns(*id));
        let Some(((id, steps), later)) = next else { return false };
        let phase = Phase::Prepare { steps: steps.clone(), later: later.to_vec() };
        self.take_order(*id, TxnCommand { part: command.part + 1, phase, ..command.clone() });
        true
    }

    fn prepare(&mut self, id: Id, command: &TxnCommand, steps: &[Step]) -> Result<(), Halt> {
        let TxnCommand { coordinator, call, part, .. } = *command;
        if self.cx.state.own.intents.contains_key(&(id, call)) {
            return Ok(());
        }
        self.cx.may_change()?;
        self.await_turn(id, steps, call.session, part > 0)?;
        let mut draft = self.draft();
        match (steps.iter().try_for_each(|step| draft.step(id, step)), steps) {
            // If the file is gone, so is its name. Let that part refuse, as it also queues the loser.
            (Err(Halt::Refuse(Error::Raced)), [Step::Relink { by: -1, .. }]) => return Ok(()),
            (tried, _) => tried?,
        }
        self.check_writable(&draft.change)?;
        let mut ends = draft.change.ends;
        ends.retain(|cap| !matches!(cap, Cap::Times(_)));
        // A recall can take a write lease, and the earlier parts' intents would stay all that time.
        self.recall_directories(&ends, call.session).map_err(|_| Error::Delegated)?;
        let intent = Intent { steps: steps.to_vec(), coordinator, part, lingers: false };
        let edits = vec![Edit::Intent { id, call, intent: Some(intent) }];
        Ok(self.commit(Change { edits, ends, ..Change::default() }, call.session, |_| None)?)
    }

    fn finish(&mut self, id: Id, command: &TxnCommand) -> Result<(), Halt> {
        let (call, part, answered_below) = (command.call, command.part, command.answered.floor());
        self.cx.may_change()?;
        let mut draft = self.draft();
        draft.heeds_intents = false;
        if command.phase == Phase::Commit {
            let intent = self.cx.state.own.intents.get(&(id, call));
            intent.iter().flat_map(|it| &it.steps).try_for_each(|step| draft.step(id, step))?;
        }
        // Also for a part that was never prepared: a stray command to prepare it may yet arrive.
        let record = Completion { id, outcome: Ok(Outcome::Done) };
        let mut change = draft.change;
        change.edits.push(Edit::Intent { id, call, intent: None });
        change.edits.push(Edit::Completed { call, part: Some(part), answered_below, record });
        self.clear_and_apply(change, call.session, |_| None)?;
        if command.phase == Phase::Abort && self.cx.owns(command.coordinator) {
            self.cx.raise_read_barrier();
        }
        self.cx.waiting.wake(Wait::File(id));
        Ok(())
    }
}
