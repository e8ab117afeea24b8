//! Exactly once: what a shard remembers of each session's changes, until the client has its answers.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Outcome, Region, Seq, SessionId, Timestamp, Watermark};
use serde::{Deserialize, Serialize};

use super::{ServiceTime, SubtreeState};

/// A client that keeps to [`Watermark::LAG_MAX`] is never refused for this.
const RECORDS_MAX: u64 = 8 * Watermark::LAG_MAX;

/// Names one change that one client has asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Call {
    pub session: SessionId,
    pub seq: Seq,
}

/// Which share of a call a completion record is for: the whole, or one part of its transaction.
pub type Part = Option<u16>;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Completion {
    /// The record goes wherever this id is moved.
    pub id: Id,
    pub outcome: Result<Outcome, Error>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Session {
    pub answered: Watermark,
    pub completed: BTreeMap<(Seq, Part), Completion>,
    pub heard: ServiceTime,
    /// When an operator last ordered its eviction. Each of its new links is told.
    pub evicted: Option<Timestamp>,
    /// Whose share its records count against. It is not logged, and is noted soon after they are made.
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

    /// Which of the session's calls its client is known to have had answers to.
    pub fn watermark(&self, id: SessionId) -> Watermark {
        self.sessions.get(&id).map(|it| it.answered.clone()).unwrap_or_default()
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
pub const SESSION_MEMORY: Duration = Duration::from_secs(3600);
