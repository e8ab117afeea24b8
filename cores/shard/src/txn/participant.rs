//! The side of a transaction that takes the commands: it prepares one part as an intent, votes, and
//! later carries out the verdict. It lives with the id that the part changes.

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::message::Cap;
use baton_protocol::permission::Principal;
use baton_protocol::{Error, Id, Outcome, Region};

use super::mailbox::Mailbox;
use crate::commit::Clients;
use crate::context::Context;
use crate::io::StoreRefusal;
use crate::namespace::{Change, Draft};
use crate::peer::{Phase, TxnCommand, TxnMessage};
use crate::quarantine::{Action, Task};
use crate::routing::Routing;
use crate::state::{Call, Completion, Edit, Intent, Progress, Step, TxnId, only_checks};
use crate::storage::Cache;
use crate::waiting::{Halt, Wait, Work};

/// How many commands may be waiting. Any beyond that will be sent again.
const COMMANDS_MAX: usize = 1 << 16;

#[derive(Default)]
pub struct Participant {
    /// The commands that are being carried out, by transaction and part, each with the id that it is for.
    commands: BTreeMap<(TxnId, u16), (Id, TxnCommand)>,
    /// The intents that the last round of repeated votes saw too.
    lingering: BTreeSet<(Id, Call)>,
}

impl Participant {
    /// Queues a command for [`Participant::participate`]. A verdict replaces a command to prepare.
    pub fn take_command(&mut self, cx: &mut Context, id: Id, command: TxnCommand) {
        let (key, has_room) = ((command.txn, command.part), self.commands.len() < COMMANDS_MAX);
        match self.commands.get_mut(&key) {
            Some(_) if matches!(command.phase, Phase::Prepare { .. }) => {}
            Some(waiting) => *waiting = (id, command),
            None if has_room => {
                self.commands.insert(key, (id, command));
                cx.waiting.ready.push_back(Work::Part(key.0, key.1));
            }
            None => {}
        }
    }

    /// Carries out the command that is waiting for this part, and answers its coordinator.
    pub fn participate(
        &mut self,
        cx: &mut Context,
        (cache, routing): (&Cache, &Routing),
        clients: &mut Clients,
        mailbox: &mut Mailbox,
        (txn, part): (TxnId, u16),
    ) -> Result<(), Wait> {
        let Some((id, command)) = self.commands.get(&(txn, part)).cloned() else {
            return Ok(());
        };
        if cx.owns(id) {
            let call = command.call;
            let has_room =
                clients.records.hear_of(cx, (command.credential, call), &command.answered);
            // A client can raise its watermark too soon. That must neither strand an intent, nor
            // leave the coordinator without a vote.
            let progress = cx.state.own.progress(call, Some((txn, part)), call.seq);
            let is_over =
                !matches!(progress, Progress::New) && intent_of(cx, id, &command).is_none();
            let vote =
                |vote, goes_on| TxnMessage::Prepared { txn, call, part, by: id, vote, goes_on };
            let txn_message = match &command.phase {
                Phase::Prepare { .. } if is_over => vote(Err(Error::Forgotten), false),
                _ if is_over => TxnMessage::Finished { txn, call, part },
                Phase::Prepare { .. } if !has_room && intent_of(cx, id, &command).is_none() => {
                    vote(Err(Error::Raced), false)
                }
                Phase::Prepare { steps, .. } if lets_settle(cx, routing, (id, call), steps) => {
                    return Err(Wait::File(id));
                }
                Phase::Prepare { steps, later } => {
                    match prepare(cx, cache, clients, id, &command, steps) {
                        Ok(()) => vote(Ok(()), self.go_on(cx, &command, later)),
                        Err(Halt::Refuse(error)) => vote(Err(error), false),
                        Err(Halt::Wait(Wait::File(on))) => {
                            let cause =
                                refusal_of_verdicts(cx, routing, on).ok_or(Wait::File(on))?;
                            vote(Err(cause.into()), false)
                        }
                        Err(Halt::Wait(wait)) => return Err(wait),
                    }
                }
                Phase::Commit | Phase::Abort => {
                    match self.finish(cx, cache, clients, (id, &command), has_room) {
                        Ok(()) => TxnMessage::Finished { txn, call, part },
                        // Only damage or the quarantine can refuse now, and the verdict stands until that ends.
                        // The coordinator gives it again and again.
                        Err(Halt::Refuse(_)) => {
                            if intent_of(cx, id, &command).is_some_and(|it| !it.is_stuck) {
                                cx.note_stuck_intent((id, call));
                                cx.waiting.wake(Wait::File(id));
                            }
                            TxnMessage::Stuck { txn, call }
                        }
                        Err(Halt::Wait(wait)) => return Err(wait),
                    }
                }
            };
            mailbox.post(cx, cx.log.latest, command.coordinator, txn_message);
        } else {
            // The command may have come from this shard itself, and then nothing behind it is durable yet.
            mailbox.post(cx, cx.log.latest, id, TxnMessage::Command(command));
        }
        self.commands.remove(&(txn, part));
        Ok(())
    }

    /// Returns whether the next part is ours too, and has been taken up.
    fn go_on(&mut self, cx: &mut Context, command: &TxnCommand, later: &[(Id, Vec<Step>)]) -> bool {
        let next = later.split_first().filter(|((id, _), _)| cx.owns(*id));
        let Some(((id, steps), later)) = next else { return false };
        let phase = Phase::Prepare { steps: steps.clone(), later: later.to_vec() };
        self.take_command(cx, *id, TxnCommand { part: command.part + 1, phase, ..command.clone() });
        true
    }

    /// Takes or drops the steps of the part's intent, as the verdict says.
    fn finish(
        &mut self,
        cx: &mut Context,
        cache: &Cache,
        clients: &mut Clients,
        (id, command): (Id, &TxnCommand),
        has_room: bool,
    ) -> Result<(), Halt> {
        let (call, answered_below) = (command.call, command.answered.floor());
        cx.begin_task(Task::for_call(Action::Finish, id, call))?;
        cx.may_change()?;
        let mut draft = Draft::of(cx, cache);
        draft.heeds_intents = false;
        let intent = intent_of(cx, id, command);
        if command.phase == Phase::Commit {
            intent.iter().flat_map(|it| &it.steps).try_for_each(|step| draft.step(id, step))?;
        }
        let mut change = draft.seal(cx)?;
        change.edits.extend(intent.map(|_| Edit::Intent { id, call, intent: None }));
        // A stray command to prepare a part may yet arrive. That must not have it committed twice. If
        // it was never prepared, the record only saves the wait for another abort.
        if !command.only_checks && (intent.is_some() || has_room) {
            let (credential, part) = (command.credential, Some((command.txn, command.part)));
            let record = Completion { id, outcome: Ok(Outcome::Done) };
            change.edits.push(Edit::Completed { call, credential, part, answered_below, record });
        }
        clients.revoke_and_log(cx, change, call.session, |_| None)?;
        self.lingering.remove(&(id, call));
        if command.phase == Phase::Abort && cx.owns(command.coordinator) {
            cx.raise_read_barrier();
        }
        // Otherwise one transaction after another could keep a listing or a writer's flush out.
        let goes_first = |work: &Work| match work {
            Work::Request(it) => it.needs_all_names_of(id) || it.request.op.token().is_some(),
            Work::Part(call, part) => self.commands.get(&(*call, *part)).is_some_and(
                |(_, it)| matches!(&it.phase, Phase::Prepare { steps, .. } if retires(steps)),
            ),
            Work::Maintenance(_) => false,
        };
        let is_settled = !cx.state.own.hides_a_name(id);
        cx.waiting.intent_ended(id, is_settled, goes_first);
        Ok(())
    }

    /// An intent that a stray command made has no coordinator to end it, unless it keeps asking.
    ///
    /// Any client can have any directory held still, by saying that it lies above its own. So such an
    /// intent takes back its consent if it has lingered, and a change is waiting for the directory.
    pub fn repeat_votes(&mut self, cx: &Context, clients: &Clients, mailbox: &mut Mailbox) {
        for (&(by, call), &Intent { txn, coordinator, part, ref steps, .. }) in
            &cx.state.own.intents
        {
            if !self.lingering.insert((by, call)) {
                let gives_way = is_in_the_way(cx, clients, by, steps);
                let vote = if gives_way { Err(Error::Raced) } else { Ok(()) };
                let vote = TxnMessage::Prepared { txn, call, part, by, vote, goes_on: false };
                mailbox.post(cx, cx.txn_barrier(), coordinator, vote);
            }
        }
    }

    /// Waiting commands stay. Each follows its id when it is next tried.
    pub fn export(&mut self, region: &Region) {
        self.lingering.retain(|(id, _)| !region.contains(id));
    }

    pub fn check_invariants(&self, cx: &Context) {
        assert!(self.commands.len() <= COMMANDS_MAX);
        assert!(self.lingering.iter().all(|key| cx.state.own.intents.contains_key(key)));
    }
}

/// Why some intent on `id` cannot end, if its coordinator is at a shard whose log is refused.
pub fn refusal_of_verdicts(cx: &Context, routing: &Routing, id: Id) -> Option<StoreRefusal> {
    cx.state.own.intents_filed_under(id).find_map(|it| routing.refusal_of(cx, it.coordinator))
}

/// A trial has the id of a later part, whose intent it must leave alone.
fn intent_of<'a>(cx: &'a Context, id: Id, command: &TxnCommand) -> Option<&'a Intent> {
    let intent = cx.state.own.intents.get(&(id, command.call));
    intent.filter(|it| (it.txn, it.part) == (command.txn, command.part))
}

/// Whether the steps hold still a directory for which a change is waiting.
fn is_in_the_way(cx: &Context, clients: &Clients, id: Id, steps: &[Step]) -> bool {
    steps.iter().any(|step| matches!(step, Step::Verify(_)))
        && clients.caps.has_waiting_change(Cap::Inode(id), cx.now())
}

/// Whether the steps must not hide a name yet, because a listing waits for those that are hidden.
/// Transactions take ids in order, so the ones that it waits for never wait for this one.
fn lets_settle(cx: &Context, routing: &Routing, (dir, call): (Id, Call), steps: &[Step]) -> bool {
    cx.waiting.is_settling(dir)
        && steps.iter().any(|step| matches!(step, Step::Name { .. }))
        && !retires(steps)
        && !cx.state.own.intents.contains_key(&(dir, call))
        && refusal_of_verdicts(cx, routing, dir).is_none()
        && cx.state.own.intents_filed_under(dir).all(|it| !it.is_stuck)
}

fn retires(steps: &[Step]) -> bool {
    steps.contains(&Step::Retire)
}

/// Checks the part's steps, revokes what they will change, and logs them as an intent.
fn prepare(
    cx: &mut Context,
    cache: &Cache,
    clients: &mut Clients,
    id: Id,
    command: &TxnCommand,
    steps: &[Step],
) -> Result<(), Halt> {
    cx.begin_task(Task::for_call(Action::Prepare, id, command.call))?;
    let TxnCommand { txn, coordinator, call, part, .. } = *command;
    match cx.state.own.intents.get(&(id, call)) {
        Some(intent) if intent.txn == txn => return Ok(()),
        // Another transaction has the same call. Its intent says nothing about these steps.
        Some(_) => return Err(Error::Raced.into()),
        None => {}
    }
    // The record that this part has been committed before may be gone.
    if cx.state.own.revoked.contains(&(cx.config.generation, command.credential)) {
        return Err(Error::Denied.into());
    }
    cx.may_change()?;
    // Any number may hold a directory still at once, so they could keep a change of it waiting for ever.
    if is_in_the_way(cx, clients, id, steps) {
        return Err(Error::Raced.into());
    }
    if retires(steps) && cx.state.own.hides_a_name(id) {
        cx.waiting.let_settle(id);
    }
    clients.renames.await_turn((cx, cache), id, steps, call.session, part > 0)?;
    let mut draft = Draft::of(cx, cache);
    match (steps.iter().try_for_each(|step| draft.step(id, step)), steps) {
        // If the file is gone, so is its name. Let that part refuse, as it also queues the loser.
        (Err(Halt::Refuse(Error::Raced)), [.., Step::Relink { by: -1, .. }]) => return Ok(()),
        (tried, [.., Step::Trial]) => return tried,
        (tried, _) => tried?,
    }
    draft.check_writable()?;
    if !draft.has_room_for_its_past(cx)? {
        return Err(Error::NoSpace.into());
    }
    if !draft.change.has_room_for_its_orphans(cx) {
        return Err(Error::Raced.into());
    }
    cx.quarantine.check_writable(draft.change.puts.keys().map(|(home, _)| *home))?;
    let ends = draft.change.ends;
    let caller = Principal { credential: command.credential, session: call.session };
    clients.watch_a_move(cx, id, steps, caller);
    clients.keep_the_mover(cx, id, steps, caller);
    let intent = Intent { txn, steps: steps.to_vec(), coordinator, part, is_stuck: false };
    let edits = vec![Edit::Intent { id, call, intent: Some(intent) }];
    // A coordinator on this shard can decide before the intent is stored, and nobody here knows
    // whether its caller holds a lock.
    let mut hidden = if cx.owns(coordinator) { ends.clone() } else { Vec::new() };
    hidden.retain(|cap| !matches!(cap, Cap::Times(_)));
    clients.deferrals.preparing(call, id.home());
    match clients.commit(cx, Change { edits, ends, ..Change::default() }, call.session, |_| None) {
        Err(Wait::Revocation(cap)) if part > 0 && clients.deferrals.gives_way(cx, call, cap) => {
            return Err(Error::Delegated.into());
        }
        committed => committed?,
    }
    cx.note_change_under_lock(hidden);
    if !only_checks(id, steps) {
        clients.records.expect(call, txn, Some(part));
    }
    Ok(())
}
