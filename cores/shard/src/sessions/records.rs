//! Each credential's share of the completion records, and of the watermarks' stragglers.
//!
//! One session's records are bounded, but sessions cost nothing to make and are remembered for an
//! hour. So they are counted by credential now and then, which costs a request nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use baton_protocol::permission::Principal;
use baton_protocol::{Error, Holdings, Seq, Watermark};

use super::Sessions;
use crate::context::Context;
use crate::state::{Call, FEW_RECORDS, STRAGGLERS_PER_RECORD, TxnId, only_checks};

/// The most stragglers of all shards together, beyond the few that any session may have. Every move
/// carries every watermark, so any one shard may come to have them all.
const STRAGGLERS_MAX: usize = 1 << 22;

/// As they were last counted.
#[derive(Default)]
pub struct RecordShares {
    /// For each credential, its records or else what its sessions weigh, whichever is more.
    records: Holdings,
    /// What the sessions weigh.
    sessions: Holdings,
    stragglers: Holdings,
    /// The records that unfinished transactions and intents will leave, whether or not there is room
    /// then. Those that have ended since the last count are still here.
    coming: BTreeSet<(Call, TxnId, Option<u16>)>,
}

/// For all credentials together.
fn limit(cx: &Context) -> usize {
    2 * cx.config.limits.records
}

fn beyond_the_few(watermark: &Watermark) -> usize {
    watermark.stragglers.len().saturating_sub(Watermark::FEW_STRAGGLERS)
}

/// A session stays with its first credential. Otherwise a thief with two could keep one's share empty.
fn payer(cx: &Context, Principal { credential, session }: Principal) -> u64 {
    cx.state.own.sessions.get(&session).and_then(|it| it.credential).unwrap_or(credential)
}

/// Moves can bring a credential more than its share. That must not take the others' shares, so each
/// counts only for as much as it could have taken here.
fn within_shares(amounts: impl Iterator<Item = (usize, u64)>, limit: usize) -> Holdings {
    let (mut amounts, mut holdings) = (Vec::from_iter(amounts), Holdings::default());
    amounts.sort_unstable();
    for (amount, credential) in amounts {
        let free = limit.saturating_sub(holdings.total());
        let share = limit.div_ceil(2).min(free.div_ceil(4) * 3).max(1);
        holdings.take(credential, amount.min(share));
    }
    holdings
}

impl RecordShares {
    pub fn count(&mut self, cx: &mut Context, sessions: &Sessions) {
        let own = &cx.state.own;
        let wholes = own.transactions.iter().map(|((_, call), it)| (*call, it.txn, None));
        let intents = own.intents.iter().filter(|((id, _), it)| !only_checks(*id, &it.steps));
        let parts = intents.map(|((_, call), it)| (*call, it.txn, Some(it.part)));
        self.coming = wholes.chain(parts).collect();
        self.stragglers = Holdings::default();
        let mut counts = BTreeMap::<u64, (usize, usize)>::new();
        for (id, session) in &mut cx.clocks_mut().sessions {
            if session.credential.is_none() {
                session.credential = sessions.of(*id).and_then(|client| client.credential());
            }
            let credential = session.credential.unwrap_or_default();
            let (sessions, records) = counts.entry(credential).or_default();
            *sessions += FEW_RECORDS;
            *records += session.weight();
            self.stragglers.take(credential, beyond_the_few(&session.answered));
        }
        let each = || counts.iter().map(|(credential, counts)| (*counts, *credential));
        self.sessions = within_shares(each().map(|((it, _), of)| (it, of)), limit(cx));
        self.records = within_shares(each().map(|((a, b), of)| (a.max(b), of)), limit(cx));
    }

    /// Whether there is room for a move from a shard whose sessions weigh so much. Most sessions are
    /// known to both, so this refuses no move between two shards that are within their own limits.
    pub fn may_import(cx: &Context, records: usize) -> bool {
        cx.state.own.weight_of_sessions().saturating_add(records) <= 2 * limit(cx)
    }

    /// Takes a client's watermark, or as much of it as there is room for among so many shards. Returns
    /// whether that was all. A long one is counted at once.
    pub fn take_watermark(
        &mut self,
        cx: &mut Context,
        principal @ Principal { session, .. }: Principal,
        watermark: &Watermark,
        shards: usize,
    ) -> Result<bool, Error> {
        let (credential, known) = (payer(cx, principal), cx.state.own.sessions.get(&session));
        let had = known.map_or(0, |it| it.answered.stragglers.len());
        let free = had.max(Watermark::FEW_STRAGGLERS);
        let growth = watermark.stragglers.len().saturating_sub(free);
        let weight = watermark.stragglers.len().saturating_sub(had) / STRAGGLERS_PER_RECORD;
        if !watermark.is_well_formed() {
            return Err(Error::TooLarge);
        }
        if !self.admits(cx, principal) {
            return Ok(true);
        }
        let most = STRAGGLERS_MAX.min(limit(cx).saturating_mul(STRAGGLERS_PER_RECORD)) / shards;
        let is_whole = (growth == 0 || self.stragglers.has_room(credential, most))
            && (weight <= FEW_RECORDS || self.records.has_room(credential, limit(cx)));
        if is_whole {
            self.stragglers.take(credential, growth);
            self.records.take(credential, weight);
            cx.advance_watermark(session, watermark);
        } else {
            cx.advance_watermark(session, &watermark.cut_to(free));
        }
        cx.charge_session(session, credential);
        Ok(is_whole)
    }

    /// Takes the watermark that has come with a command of the call's transaction. Returns whether a
    /// part of that may be given a record.
    pub fn hear_of(
        &self,
        cx: &mut Context,
        (credential, call): (u64, Call),
        answered: &Watermark,
    ) -> bool {
        if cx.state.own.sessions.contains_key(&call.session) {
            cx.advance_watermark(call.session, answered);
        }
        self.has_room(
            cx,
            Principal { credential, session: call.session },
            (call.seq, answered.floor()),
        )
    }

    /// Whether the shard remembers the session, or has room to.
    fn admits(&self, cx: &Context, Principal { credential, session }: Principal) -> bool {
        self.sessions.has_room(credential, limit(cx))
            || cx.state.own.sessions.contains_key(&session)
    }

    /// Whether the change may be given a record. Once a credential has used its share, each of its
    /// sessions can still go on by giving a record back, or with its oldest change.
    pub fn has_room(
        &self,
        cx: &Context,
        principal @ Principal { session, .. }: Principal,
        (seq, answered_below): (Seq, Seq),
    ) -> bool {
        if self.records.has_room(payer(cx, principal), limit(cx)) {
            return true;
        }
        if !self.admits(cx, principal) {
            return false;
        }
        let records = |seqs: RangeInclusive<Seq>| {
            let (first, last) = seqs.clone().into_inner();
            let known = cx.state.own.sessions.get(&session).into_iter();
            let made = known.flat_map(|it| it.completed.range((first, None)..));
            let coming = self.coming.range((Call { session, seq: first }, TxnId(0), None)..);
            let coming = coming.take_while(|(call, ..)| *call <= Call { session, seq: last });
            made.take_while(|((of, _), _)| seqs.contains(of)).take(FEW_RECORDS).count()
                + coming.take(FEW_RECORDS).count()
        };
        let known = cx.state.own.sessions.get(&session);
        let oldest = known.and_then(|it| it.completed.keys().next()).map(|(oldest, _)| *oldest);
        // A client can give any number of transactions the number of its oldest change.
        records(Seq(0)..=Seq(u64::MAX)) < FEW_RECORDS
            || seq <= answered_below && records(seq..=seq) < FEW_RECORDS
            || oldest.is_some_and(|oldest| oldest < answered_below.min(seq))
    }

    /// A transaction, or with `part` an intent, has begun that will leave a record.
    pub fn expect(&mut self, call: Call, txn: TxnId, part: Option<u16>) {
        self.coming.insert((call, txn, part));
    }
}
