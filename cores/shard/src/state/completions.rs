//! Exactly once: what a shard remembers of each session's changes, until the client has its answers.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::codec::encoded_len;
use baton_protocol::message::Request;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Outcome, Region, Seq, SessionId, Timestamp, Watermark};
use serde::{Deserialize, Serialize};

use super::{ServiceTime, SubtreeState, TxnId};

/// A client that keeps to [`Watermark::LAG_MAX`] is never refused for this.
const RECORDS_MAX: u64 = 8 * Watermark::LAG_MAX;

/// A session may always have this many records, and weighs as much as they do.
pub const FEW_RECORDS: usize = 8;
/// This many stragglers of a watermark weigh as much as a record.
pub const STRAGGLERS_PER_RECORD: usize = 8;

/// Names one change that one client has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    pub session: SessionId,
    pub seq: Seq,
}

/// Which share of a call a completion record is for: the whole, or one part of its transaction.
pub type Part = Option<(TxnId, u16)>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completion {
    /// The record goes wherever this id is moved.
    pub id: Id,
    #[serde(with = "baton_protocol::stored")]
    pub outcome: Result<Outcome, Error>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub answered: Watermark,
    pub completed: BTreeMap<(Seq, Part), Completion>,
    pub heard: ServiceTime,
    /// When an operator last ordered its eviction. Each of its new links is told.
    pub evicted: Option<Timestamp>,
    /// Whose share its records count against.
    pub credential: Option<u64>,
}

/// What is known of a call here.
pub enum Progress<'a> {
    New,
    Completed(&'a Completion),
    /// The client has had its answer, so this is a stray copy.
    Answered,
    /// The call is new, and the session has left too many records unclaimed to be given another.
    Hoarding,
}

impl Session {
    /// Raises the watermark, and drops the records that it covers.
    pub fn advance(&mut self, answered: &Watermark, heard: ServiceTime) {
        self.heard = self.heard.max(heard);
        if answered.below > self.answered.floor() {
            self.answered.join(answered);
            self.free_records();
        }
    }

    fn free_records(&mut self) {
        let (answered, passed) = (&self.answered, ..(self.answered.below, None));
        self.completed.extract_if(passed, |(seq, _), _| answered.covers(*seq)).for_each(drop);
    }

    /// Takes out the records of a region. The watermark goes along in any case, since a stray
    /// request may turn up in the region.
    pub fn split_off(&mut self, region: &Region) -> Session {
        let leaving = self.completed.extract_if(.., |_, done| region.contains(&done.id));
        Session { completed: leaving.collect(), answered: self.answered.clone(), ..*self }
    }

    /// No less than the encoding of what [`Session::split_off`] would take out, with its session's id.
    pub fn encoded_len_of(&self, region: &Region) -> usize {
        const OTHER_FIELDS_MAX: usize = 64;
        let leaving = self.completed.iter().filter(|(_, done)| region.contains(&done.id));
        let records: usize = leaving.map(|record| encoded_len(&record)).sum();
        records + encoded_len(&self.answered) + OTHER_FIELDS_MAX
    }

    /// Its records, and its stragglers counted as records.
    pub fn weight(&self) -> usize {
        self.completed.len() + self.answered.stragglers.len() / STRAGGLERS_PER_RECORD
    }

    pub fn absorb(&mut self, arriving: Session) {
        self.advance(&arriving.answered, arriving.heard);
        self.evicted = self.evicted.max(arriving.evicted);
        self.credential = self.credential.or(arriving.credential);
        self.completed.extend(arriving.completed);
        self.free_records();
    }
}

impl SubtreeState {
    pub fn session(&mut self, id: SessionId) -> &mut Session {
        self.sessions.entry(id).or_default()
    }

    /// Some of the session's calls that its client is known to have had answers to. It is short
    /// whatever the client has said, and leaves out none unless there are many stragglers.
    pub fn watermark(&self, id: SessionId) -> Watermark {
        let session = self.sessions.get(&id);
        session.map(|it| it.answered.cut_to(Watermark::FEW_STRAGGLERS)).unwrap_or_default()
    }

    /// What all the sessions weigh, in records.
    pub fn weight_of_sessions(&self) -> usize {
        self.sessions.values().map(|session| session.weight().max(FEW_RECORDS)).sum()
    }

    /// Nothing more can come from the sessions of these credentials, but a stray command of one of
    /// their transactions can. So the revocations take the place of their records.
    pub fn forget_revoked(&mut self, generation: u64, revoked: &BTreeSet<u64>) {
        self.revoked.extend(revoked.iter().map(|serial| (generation, *serial)));
        let is_revoked = |serial| self.revoked.contains(&(generation, serial));
        self.sessions.retain(|_, session| !session.credential.is_some_and(is_revoked));
    }

    /// `answered_below` is the watermark that came with the call.
    pub fn progress(&self, call: Call, part: Part, answered_below: Seq) -> Progress<'_> {
        let session = self.sessions.get(&call.session);
        let Some(session) = session.filter(|_| !is_off(Defence::CompletionRecords)) else {
            return Progress::New;
        };
        let lag = call.seq.0.saturating_sub(answered_below.max(session.answered.below).0);
        match session.completed.get(&(call.seq, part)) {
            _ if session.answered.covers(call.seq) => Progress::Answered,
            Some(record) => Progress::Completed(record),
            None if lag.min(session.completed.len() as u64) > RECORDS_MAX => Progress::Hoarding,
            None => Progress::New,
        }
    }
}

/// How long a silent session's watermark and completion records are kept. A change that was first
/// sent more than half as long ago is refused, so none can be applied twice.
///
/// A session is kept for as long as it has a hold, so a change that needs one may be of any age,
/// and a flush outlasts any outage.
pub const SESSION_MEMORY: Duration = Duration::from_secs(2 * Request::AGE_MAX as u64);
