//! Sends the [queue](crate::queue) of buffered changes, one batch at a time, and takes the answers.
//!
//! If a change cannot be made, it is dropped with every change behind it, since those may depend on
//! it. All of them are recorded as [losses](crate::losses).

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::message::Cap;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{
    BATCH_CHANGES_MAX, Batch, BlockId, BufferedChange, Entry, Error as Refusal, Extent, Id, Op,
    Outcome, Tick,
};

use super::{Answered, Files};
use crate::answer::Learned;
use crate::losses::Missing;
use crate::queue::Queued;
use crate::requests::{Pending, Purpose};
use crate::session::Session;
use crate::{Effect, Error, LinkId};

/// A batch takes no more changes once it weighs this much.
const BATCH_BYTES: usize = 1 << 20;
/// A change that nobody waits for waits this part of a read lease for others to share its batch.
const LINGERS_PER_LEASE: u32 = 128;

/// How many queued changes an answer says were made.
fn made(op: &Op, outcome: Option<&Outcome>) -> usize {
    match (op, outcome) {
        (Op::Apply(batch), Some(Outcome::Applied { count, .. })) => batch.changes.len().min(*count),
        (Op::Apply(_), _) | (_, None) => 0,
        (_, Some(_)) => 1,
    }
}

fn blocks_of(queued: &Queued) -> impl Iterator<Item = (Id, BlockId)> {
    let flush =
        if let BufferedChange::Write(flush) = &queued.buffered.change { Some(flush) } else { None };
    flush
        .into_iter()
        .flat_map(|it| it.extents.iter().filter_map(Extent::block).map(|block| (it.id, block)))
}

impl Session {
    /// Brings the cache into line with the answer to a batch, ahead of the facts that came with it.
    pub fn confirm_batch(
        &mut self,
        link: LinkId,
        pending: &Pending,
        outcome: Option<&Outcome>,
        facts: &[Learned],
    ) {
        let is_granted =
            pending.trusted && pending.went_only_by(link) && matches!(pending.op, Op::Apply(_));
        let regranted: BTreeSet<Id> = facts.iter().filter_map(Learned::granted_inode).collect();
        for queued in self.queue.iter().take(made(&pending.op, outcome)) {
            let change = &queued.buffered.change;
            self.requests.unprotect(&change.caps());
            if let BufferedChange::Write(flush) = change {
                self.cache.wrote(flush);
            }
            // Our own copy stands only if the shard that would have to revoke it knows of it.
            for id in change.inodes() {
                if !is_granted || !self.cache.is_sponsored_by(link, id.home()) {
                    self.cache.revoke(Cap::Home(id.home()));
                } else if !regranted.contains(&id) {
                    self.cache.revoke(Cap::Inode(id));
                }
            }
        }
    }
}

impl Files {
    /// Sends the first changes, unless a batch is in flight or it is better to wait for more.
    pub fn send_batch(&mut self, session: &mut Session) {
        let Session { queue, turn, config, .. } = session;
        let Some(first) = queue.iter().next().filter(|_| self.in_flight == 0) else { return };
        let is_due = queue.is_awaited()
            || queue.len() >= BATCH_CHANGES_MAX
            || turn.reached(first.since + config.leases.read / LINGERS_PER_LEASE);
        if !is_due {
            return;
        }
        let (mut changes, mut bytes) = (Vec::new(), 0);
        for queued in queue.iter().take(BATCH_CHANGES_MAX) {
            let is_uploading = |(id, block)| self.files[&id].is_uploading(block);
            if bytes >= BATCH_BYTES || blocks_of(queued).any(is_uploading) {
                break;
            }
            bytes += queued.buffered.bytes();
            changes.push(queued.buffered.clone());
        }
        let Some(dir) = changes.first().map(|first| first.change.inodes()[0].home()) else {
            return;
        };
        let token = session.delegations.get(dir).expect("it is kept while it has changes").token;
        self.in_flight = changes.len();
        session.ask_keeping(Op::Apply(Batch { dir, token, changes }), Purpose::Batch);
    }

    /// The batch in flight, which was first sent at `asked`, has been answered.
    pub fn batch_answered(
        &mut self,
        session: &mut Session,
        op: &Op,
        asked: Tick,
        answer: Answered,
    ) {
        let outcome = answer.map(|answer| answer.outcome);
        let (count, is_batch) = (made(op, outcome.as_ref().ok()), matches!(op, Op::Apply(_)));
        let is_watched = matches!(outcome, Ok(Outcome::Applied { watched: true, .. }));
        let mut touched = BTreeSet::new();
        for _ in 0..count {
            let Queued { buffered, waiters, .. } = session.queue.pop();
            match &buffered.change {
                BufferedChange::Create { entry, .. } => session.delegation_began(entry.id, asked),
                BufferedChange::Unlink { entry, .. } if entry.id.is_directory() && is_batch => {
                    session.forget_delegation(entry.id);
                }
                BufferedChange::Unlink { entry, .. } => session.end_delegation(entry.id),
                BufferedChange::Write(flush) => {
                    let file = self.files.get_mut(&flush.id).expect("it has a queued change");
                    self.dirty -= file.batches.pop_front().expect("one for each write").cost;
                    session.turn.effects.extend(is_watched.then_some(Effect::Watched(flush.id)));
                }
                _ => {}
            }
            self.dequeued(&buffered.change, &mut touched);
            waiters.into_iter().for_each(|waiter| session.tell(waiter, Ok(0)));
        }
        self.in_flight = 0;
        let was_voided = std::mem::take(&mut self.is_voided);
        let error = match outcome {
            _ if was_voided => Some(Error::Lost),
            // Its directories are at different shards, so it needs a transaction. A create never
            // does, and as a plain request it would be given another id.
            Ok(Outcome::Applied { count: 0, .. }) => {
                let first = session.queue.iter().next().expect("it was in the batch");
                if let BufferedChange::Create { .. } = first.buffered.change {
                    Some(Error::BadAnswer)
                } else {
                    self.in_flight = 1;
                    session.ask_keeping(first.buffered.change.to_op(), Purpose::Batch);
                    None
                }
            }
            Ok(_) if count > 0 => None,
            Ok(_) => Some(Error::BadAnswer),
            // A transaction may be aborted for reasons that pass.
            Err(Error::Refused(Refusal::Raced | Refusal::Delegated)) if !is_batch => None,
            Err(Error::Refused(Refusal::Expired)) => {
                session.has_expired = true;
                None
            }
            Err(error) => Some(error),
        };
        if let Some(error) = error {
            touched.append(&mut self.drop_queued(session, 0, &error));
        }
        self.follow_up(session, touched);
    }

    /// Drops the queued write that needed the block, and all behind it. Returns whether there was one.
    pub(super) fn upload_failed(
        &mut self,
        session: &mut Session,
        block: (Id, BlockId),
        error: &Error,
    ) -> bool {
        let at = session.queue.iter().position(|queued| blocks_of(queued).any(|it| it == block));
        let Some(at) = at else { return false };
        let touched = self.drop_queued(session, at, error);
        self.follow_up(session, touched);
        true
    }

    /// The client has expired. Only the shard knows how much of the batch in flight it has made.
    pub(super) fn void_queue(&mut self, session: &mut Session) {
        for file in self.files.values_mut() {
            file.has_lost_claim |= file.delegated.is_some() || file.queued > 0;
        }
        self.drop_queued(session, self.in_flight, &Error::Lost);
        self.is_voided = self.in_flight > 0;
    }

    fn dequeued(&mut self, change: &BufferedChange, touched: &mut BTreeSet<Id>) {
        for id in change.inodes() {
            self.files.get_mut(&id).expect("it has a queued change").queued -= 1;
            touched.extend([id, id.home()]);
        }
    }

    fn follow_up(&mut self, session: &mut Session, touched: BTreeSet<Id>) {
        for id in touched {
            self.update(session, id, |_, _| {});
            session.tend_delegation(id);
        }
        session.wake_retries();
    }

    /// Drops all but the first `kept` changes, with the writes that have yet to join them, and gives
    /// up every delegation. Returns the files that may now be able to go on.
    fn drop_queued(&mut self, session: &mut Session, kept: usize, why: &Error) -> BTreeSet<Id> {
        let mut dropped = session.queue.split_off(kept);
        session.turn.stats.queue_drops += u64::from(!dropped.is_empty());
        let mut survivors = match is_off(Defence::ALossDropsAllLaterChanges) && *why != Error::Lost
        {
            true => dropped.split_off(dropped.len().min(1)),
            false => Default::default(),
        };
        for Queued { buffered, since, waiters } in survivors.drain(..) {
            session.queue.push(buffered, since);
            waiters.into_iter().for_each(|it| _ = session.queue.wait_for(None, it));
        }
        let mut touched = self.drop_writes(session, why);

        // A name is missing only if the changes to it do not cancel out, as a temporary name's do.
        let mut names: BTreeMap<_, (Option<Entry>, Option<Entry>)> = BTreeMap::new();
        for Queued { buffered, waiters, .. } in dropped {
            let change = buffered.change;
            for (dir, name, before, after) in change.names() {
                names.entry((dir, name.hashed())).or_insert((before, after)).1 = after;
            }
            match change {
                BufferedChange::Create { entry, .. } => {
                    session.forget_delegation(entry.id);
                    session.lose(entry.id, why, vec![Missing::EVERYTHING]);
                    self.files.get_mut(&entry.id).expect("it is queued").loss = Some(why.clone());
                }
                BufferedChange::SetAttr { id, .. } => {
                    session.lose(id, why, vec![Missing::Attributes])
                }
                _ => {}
            }
            session.requests.unprotect(&change.caps());
            change.inodes().into_iter().for_each(|id| session.cache.revoke(Cap::Home(id.home())));
            self.dequeued(&change, &mut touched);
            for waiter in waiters {
                if let Some(waiter) = session.queue.wait_for(None, waiter) {
                    session.tell(waiter, Ok(0));
                }
            }
        }
        for ((dir, name), _) in names.into_iter().filter(|(_, (before, after))| before != after) {
            session.lose(dir, why, vec![Missing::Name(name)]);
        }
        // The next changes had better hear the reason for themselves.
        session.delegations.note_setback();
        for dir in session.delegations.dirs() {
            session.delegations.get_mut(dir).into_iter().for_each(|it| it.writers.clear());
            session.end_delegation(dir);
        }
        touched
    }

    /// Drops what has been written under delegations and is not in the queue. Returns those files.
    fn drop_writes(&mut self, session: &mut Session, why: &Error) -> BTreeSet<Id> {
        let mut kept = BTreeMap::<Id, usize>::new();
        for queued in session.queue.iter() {
            if let BufferedChange::Write(flush) = &queued.buffered.change {
                *kept.entry(flush.id).or_default() += 1;
            }
        }
        let mut touched = BTreeSet::new();
        for file in self.files.values_mut().filter(|it| it.delegated.is_some() || it.queued > 0) {
            let kept = kept.get(&file.id).copied().unwrap_or(0);
            self.dirty -= file.cost();
            match why {
                _ if file.batches.len() == kept && file.buffer.is_empty() => {}
                Error::StoreFull | Error::Refused(Refusal::NoSpace) => {
                    file.discard_batches(session, kept, why.clone());
                }
                _ => file.drop_batches(session, kept, why.clone()),
            }
            self.dirty += file.cost();
            file.delegated = None;
            touched.insert(file.id);
        }
        touched
    }
}
