//! The early replies whose fate this client does not know yet.
//!
//! A shard with witnesses replies before the store has what the reply depends on. That is lost only
//! if three servers are, but a sync must be sure. So the client keeps the last early mark of each
//! shard until that shard says that the mark is stored, or that it is lost. The shard that gave the
//! mark is the one to ask, wherever the files have moved since.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::message::ToShard;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::witness::LogMark;
use baton_protocol::{Flush, Id, Name, Op, Outcome, Seq, ShardId};

use crate::links::Links;
use crate::losses::Missing;
use crate::turn::Turn;
use crate::{Answer, Error, LinkId, Ticket};

const FLUSHES_KEPT: usize = 64;

#[derive(Default)]
pub(crate) struct Unsettled {
    shards: BTreeMap<ShardId, EarlyReplies>,
    /// Each sync that waits, with the marks that it waits for.
    syncs: BTreeMap<Ticket, BTreeMap<ShardId, LogMark>>,
    /// The last few flushes that were committed.
    flushes: VecDeque<(Id, Seq)>,
    has_met_witnesses: bool,
}

struct EarlyReplies {
    last: LogMark,
    /// This client's own changes, each with its LSN. The shard bounds them, because it answers early
    /// only so far ahead of the store, and says how far the store has come.
    changes: Vec<(u64, Change)>,
}

/// A change to one file or directory, and what would be missing without it.
struct Change {
    id: Id,
    missing: Missing,
    kind: ChangeKind,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum ChangeKind {
    AddsName,
    RemovesName,
    Other,
}

impl Unsettled {
    /// Whether a flush of the file that was asked for after the request `began` has been committed.
    pub fn has_flushed(&self, id: Id, began: Seq) -> bool {
        self.flushes.iter().any(|(file, seq)| *file == id && *seq > began)
    }

    /// Done once every early reply so far is known to be stored. Fails if one of them is lost.
    ///
    /// The `flushing` shard is not asked until [`Unsettled::inquire`], since it will tell with its next reply.
    pub fn settle(
        &mut self,
        turn: &mut Turn,
        links: &mut Links,
        ticket: Ticket,
        flushing: Option<ShardId>,
    ) {
        if self.shards.is_empty() || is_off(Defence::SyncsSettleEveryShard) {
            return turn.done(ticket, Ok(Answer::at(0)));
        }
        self.syncs
            .insert(ticket, self.shards.iter().map(|(shard, it)| (*shard, it.last)).collect());
        self.inquire(turn, links, ticket, flushing);
    }

    /// Asks the shards for which this sync is still waiting.
    pub fn inquire(
        &self,
        turn: &mut Turn,
        links: &mut Links,
        ticket: Ticket,
        but: Option<ShardId>,
    ) {
        let awaited = self.syncs.get(&ticket).into_iter().flat_map(BTreeMap::keys);
        for shard in awaited.filter(|shard| Some(**shard) != but) {
            links.use_shard(turn, *shard);
            if let Some((link, early)) = links.current(*shard).zip(self.shards.get(shard)) {
                turn.send(link, ToShard::Settle(early.last));
            }
        }
    }

    /// Whether any reply has ever been early.
    pub fn has_met_witnesses(&self) -> bool {
        self.has_met_witnesses
    }

    /// Whether any sync is waiting.
    pub fn has_syncs(&self) -> bool {
        !self.syncs.is_empty()
    }

    /// The shard has stored its edits up to `kept`. If that `is_final`, the rest of the term is lost.
    /// If any early reply is lost with it, this returns what the client's own changes now lack.
    pub fn settled(
        &mut self,
        turn: &mut Turn,
        shard: ShardId,
        kept: LogMark,
        is_final: bool,
    ) -> Option<Vec<(Id, Missing)>> {
        let early = self.shards.get_mut(&shard).filter(|it| it.last.term == kept.term)?;
        early.changes.retain(|(lsn, _)| *lsn > kept.lsn);
        self.syncs.retain(|ticket, marks| {
            let is_lost = is_final && marks.get(&shard).is_some_and(|mark| *mark > kept);
            marks.retain(|of, mark| *of != shard || *mark > kept);
            if is_lost || marks.is_empty() {
                turn.done(*ticket, if is_lost { Err(Error::Lost) } else { Ok(Answer::at(0)) });
            }
            !is_lost && !marks.is_empty()
        });
        let is_stored = early.last <= kept;
        let early = (is_stored || is_final).then(|| self.shards.remove(&shard))??;
        (!is_stored).then(|| missing_without(early.changes))
    }

    /// The store refuses the shard, so the syncs that wait for it fail. Nothing is lost.
    pub fn fail_syncs(&mut self, turn: &mut Turn, shard: ShardId, why: &Error) {
        for (ticket, _) in self.syncs.extract_if(.., |_, marks| marks.contains_key(&shard)) {
            turn.done(ticket, Err(why.clone()));
        }
    }

    /// A new link may lead to a successor, which then answers this before anything else. Returns
    /// whether that could have lost the record of a change.
    pub fn relinked(&self, turn: &mut Turn, link: LinkId) -> bool {
        let Some(early) = self.shards.get(&link.shard) else { return false };
        if !is_off(Defence::NewLinksSettleFirst) {
            turn.send(link, ToShard::Settle(early.last));
        }
        true
    }

    /// A reply has shown this client the shard's edits up to `mark`.
    pub fn shown(&mut self, shard: ShardId, mark: LogMark) {
        self.has_met_witnesses = true;
        let fresh = || EarlyReplies { last: mark, changes: Vec::new() };
        let early = self.shards.entry(shard).or_insert_with(fresh);
        early.last = early.last.max(mark);
    }

    /// Notes a request that has succeeded.
    pub fn made(
        &mut self,
        (shard, early): (ShardId, Option<LogMark>),
        (seq, op): (Seq, &Op),
        outcome: &Outcome,
    ) {
        if let (Op::Flush(flush), None) = (op, early) {
            self.flushes.truncate(FLUSHES_KEPT - 1);
            self.flushes.push_front((flush.id, seq));
        }
        if let (Some(mark), Some(early)) = (early, self.shards.get_mut(&shard)) {
            early.changes.extend(lost_without(op, outcome).into_iter().map(|it| (mark.lsn, it)));
        }
    }

    /// Keeps the shards that syncs wait for linked. A renewal also shows whether a link is alive.
    pub fn poll(&self, turn: &mut Turn, links: &mut Links) {
        for shard in self.syncs.values().flat_map(BTreeMap::keys) {
            links.use_shard(turn, *shard);
            links.renew(turn, *shard);
        }
    }
}

/// What is missing now that all of these changes are lost.
fn missing_without(mut changes: Vec<(u64, Change)>) -> Vec<(Id, Missing)> {
    changes.sort_by_key(|(lsn, change)| (change.id, change.missing.name(), *lsn));
    let runs = changes.chunk_by(|(_, a), (_, b)| a.id == b.id && a.missing == b.missing);
    runs.map(|run| (&run[0].1, &run[run.len() - 1].1))
        // A name that was made and then removed again is rightly absent.
        .filter(|(first, last)| {
            (first.kind, last.kind) != (ChangeKind::AddsName, ChangeKind::RemovesName)
        })
        .map(|(first, _)| (first.id, first.missing.clone()))
        .collect()
}

/// What would be missing if this change, which was answered early, were lost.
fn lost_without(op: &Op, outcome: &Outcome) -> Vec<Change> {
    use ChangeKind::{AddsName, Other, RemovesName};
    let naming = |id, name: &Name, kind| Change { id, missing: Missing::Name(name.hashed()), kind };
    let mut changes = match op {
        Op::Create { dir, name, .. } | Op::Link { dir, name, .. } => {
            vec![naming(*dir, name, AddsName)]
        }
        Op::Register(create) => vec![naming(create.dir, &create.name, AddsName)],
        Op::Unlink { dir, name, .. } => vec![naming(*dir, name, RemovesName)],
        Op::Rename(it) => vec![
            naming(it.from_dir, &it.from_name, if it.exchange { Other } else { RemovesName }),
            naming(it.to_dir, &it.to_name, if it.replaced.is_some() { Other } else { AddsName }),
        ],
        Op::SetAttr { id, .. } | Op::Flush(Flush { id, .. }) => {
            vec![Change { id: *id, missing: Missing::Attributes, kind: Other }]
        }
        _ => Vec::new(),
    };
    if let Outcome::Created { entry, .. } = outcome {
        changes.push(Change { id: entry.id, missing: Missing::EVERYTHING, kind: Other });
    }
    changes
}
