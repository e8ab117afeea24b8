//! Keeps replay short: write the state out, name it in the claim, then trim the log behind it.
//! The state holds only what is not yet in pages, so its size does not follow the number of files.
//! It is stored in parts, since a store limits both the size of an object and the time that one may take.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::codec::{encode, unseal};
use baton_protocol::store::{Condition, Version};
use baton_protocol::{Id, ShardId, Tick};

use super::objects::Trimming;
use super::replicated::ReplicatedLog;
use crate::format::{Checkpoint, Claim};
use crate::interface::{Config, Event};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::quarantine::{Action, Quarantine, Task};
use crate::state::State;

/// A shard that has fallen quiet gives this much back to the store without waiting for more.
const WORTH_TRIMMING: usize = 64 << 10;
/// A run counts as so many records, which is how many heartbeats an idle shard puts into one.
const RECORDS_PER_RUN: u64 = 16;
const PART_BYTES: usize = 1 << 20;
/// So many parts are written or read at once. On a slow link more would only all be late together.
pub const PARTS_IN_FLIGHT: u16 = 8;

/// Those of a shard's checkpoints that its claim does not name, and whose writers can no longer
/// swap the claim. One that lies beyond the claim's stays, since it shows `baton adopt` that the claim
/// may be from a backup.
pub fn spent_checkpoints(shard: ShardId, claim: &Claim, mut keys: Vec<String>) -> Vec<String> {
    let named = BTreeSet::from_iter(claim.checkpoint.into_iter().flat_map(|it| it.keys(shard)));
    let term = |key: &str| key.rsplit_once('.')?.1.parse::<u64>().ok();
    keys.retain(|key| Checkpoint::place(key).is_none_or(|(_, at)| at <= claim.replay_from()));
    keys.retain(|key| !named.contains(key) && term(key).is_some_and(|it| it < claim.term));
    keys
}

#[derive(Default)]
enum Phase {
    #[default]
    Idle,
    Writing(Writing),
    /// The checkpoint is written, but the records that it covers may not all be durable yet.
    Written(Checkpoint),
    Claiming(Claim),
}

struct Writing {
    checkpoint: Checkpoint,
    encoded: Vec<u8>,
    part_bytes: usize,
    /// How many parts have been sent, and how many of those the store has.
    sent: u16,
    stored: u16,
}

impl Writing {
    fn send_parts(&mut self, shard: ShardId, io: &mut Io) {
        while self.sent < self.checkpoint.parts && self.sent - self.stored < PARTS_IN_FLIGHT {
            let key = self.checkpoint.key(shard, self.sent);
            let part = self.encoded.chunks(self.part_bytes).nth(self.sent.into());
            let body = io.level().seal_bytes(&key, part.expect("the parts were counted").to_vec());
            io.put(Purpose::Log(LogIo::WriteCheckpoint), key, body, Condition::Always);
            self.sent += 1;
        }
    }
}

#[derive(Default)]
pub struct Checkpoints {
    claim: Claim,
    claim_version: Option<Version>,
    /// `None` while the claim is being read.
    claim_read_due: Option<Tick>,
    claim_read_began: Tick,
    /// While the claim is damaged the shard serves on, but names no checkpoint and trims nothing.
    pub claim_damage: Option<String>,
    /// Another start of the shard has the claim.
    pub is_deposed: bool,
    phase: Phase,
    /// Until then a checkpoint is written only if it is long overdue.
    pub postponed_until: Tick,
    log_bytes: usize,
    checkpoint_bytes: usize,
    /// The part of the checkpoint that was waiting to be written into pages.
    checkpoint_dirty_bytes: usize,
    trimming: Trimming,
    /// Where the log's objects end, once it goes on with keepers.
    pub objects_end: Option<u64>,
    /// How many of the replicated log's runs the claim needs.
    runs: Option<u64>,
    /// The position below which the replicated log has last been told that the claim needs no record.
    told_covered: u64,
    /// When the checkpoint that is under way was begun.
    checkpoint_began: Option<Tick>,
}

impl Checkpoints {
    pub fn new(claim: Claim, version: Option<Version>, fences: Vec<u64>) -> Checkpoints {
        let trimming = Trimming::new(&claim, fences);
        let claim_read_due = Some(Tick(0));
        let claim_version = version;
        Checkpoints { claim, claim_version, claim_read_due, trimming, ..Default::default() }
    }

    /// A busy owner would win every race for the next position, so it looks at the claim now and
    /// then, and makes way for a successor. It looks twice as often once its leases depend on that,
    /// and at once if an append does.
    pub fn poll(
        &mut self,
        now: Tick,
        (stalled_for, is_awaited): (Duration, bool),
        config: &Config,
        io: &mut Io,
    ) {
        self.trimming.poll(now);
        let pause = config.timing().claim_poll();
        let pause = if stalled_for > pause { pause / 2 } else { pause };
        match self.claim_read_due {
            Some(Tick(0)) if !is_awaited => self.claim_read_due = Some(now + pause),
            Some(due) if due <= now || is_awaited => {
                (self.claim_read_due, self.claim_read_began) = (None, now);
                io.get(Purpose::Log(LogIo::ReadClaim), Claim::key(config.id));
            }
            _ => {}
        }
    }

    /// For how long the log has waited for one checkpoint, or for one wave of deletions.
    pub fn untrimmed_for(&self, now: Tick) -> Duration {
        let writing = self.checkpoint_began.map_or(Duration::ZERO, |began| now - began);
        writing.max(self.trimming.stalled_for(now))
    }

    /// What the records before `position` that may still be in the store count as.
    pub fn untrimmed_records(&self, position: u64) -> u64 {
        self.length(position) + self.trimming.objects_left()
    }

    /// The number of records that a replay would read. Those of a busy shard with keepers count for less, since
    /// hundreds of them share an object.
    fn length(&self, end: u64) -> u64 {
        let records = end.saturating_sub(self.claim.replay_from());
        self.runs.map_or(records, |runs| records.min(runs * RECORDS_PER_RUN))
    }

    pub fn count_runs(&mut self, log: &ReplicatedLog) {
        self.runs = Some(log.runs_from(self.claim.replay_from()));
    }

    /// Returns a moment at which nobody had claimed the shard from us, if the answer shows one.
    pub fn claim_read(&mut self, answer: Answer, config: &Config, io: &mut Io) -> Option<Tick> {
        self.claim_read_due = Some(Tick(0));
        let key = Claim::key(config.id);
        let claim = match answer {
            Answer::Found(body, _) => match unseal::<Claim>(&key, &body) {
                Ok(claim) if claim.term < self.claim.term => Err("it is an older copy".into()),
                claim => claim.map_err(|why| why.to_string()),
            },
            _ => Err("it is missing".to_string()),
        };
        if let (Err(why), None) = (&claim, &self.claim_damage) {
            io.report(Event::Damaged { key, why: why.clone() });
        }
        self.claim_damage = claim.as_ref().err().cloned();
        let claim = claim.ok()?;
        self.is_deposed |= claim.term > self.claim.term;
        ((claim.term, claim.nonce) == (self.claim.term, self.claim.nonce))
            .then_some(self.claim_read_began)
    }

    pub fn appended(
        &mut self,
        now: Tick,
        (end, bytes): (u64, usize),
        config: &Config,
        (state, quarantine): (&State, &Quarantine),
        io: &mut Io,
    ) {
        self.log_bytes += bytes;
        let records = end - self.claim.replay_from();
        let limits = &config.limits;
        let dirty_bytes = state.own.dirty.bytes();
        let spent = self.log_bytes + self.checkpoint_dirty_bytes;
        // A large state is written less often, so that checkpoints cost no more than the log.
        let due = (records >= limits.log_records && self.log_bytes >= self.checkpoint_bytes)
            || self.length(end) >= 4 * limits.log_records
            || self.log_bytes >= limits.dirty_bytes
            || (dirty_bytes == 0 && spent >= WORTH_TRIMMING.max(self.checkpoint_bytes / 2));
        let overdue =
            self.length(end) >= 8 * limits.log_records || self.log_bytes >= 2 * limits.dirty_bytes;
        let due = if now < self.postponed_until { overdue } else { due };
        let is_long = records >= limits.log_records || self.log_bytes >= limits.dirty_bytes;
        let may_write = self.trimming.allows_a_checkpoint(is_long);
        let task = Task::of_term(Action::Checkpoint, Id::ROOT, self.claim.term);
        if due && may_write && matches!(self.phase, Phase::Idle) && quarantine.begin(task).is_ok() {
            let encoded = encode(state);
            (self.log_bytes, self.checkpoint_bytes) = (0, encoded.len());
            (self.checkpoint_dirty_bytes, self.checkpoint_began) = (dirty_bytes, Some(now));
            let least = encoded.len().div_ceil(u16::MAX.into());
            let part_bytes = PART_BYTES.min(limits.record_bytes).max(least);
            let parts = encoded.len().div_ceil(part_bytes) as u16;
            let checkpoint = Checkpoint { position: end, term: self.claim.term, parts };
            let mut writing = Writing { checkpoint, encoded, part_bytes, sent: 0, stored: 0 };
            if self.objects_end.is_none() {
                writing.send_parts(config.id, io);
            }
            quarantine.end();
            self.phase = Phase::Writing(writing);
        }
    }

    /// The position below which the stored claim needs no record, if that is news.
    pub fn take_covered(&mut self) -> Option<u64> {
        let covered = self.claim.replay_from();
        (std::mem::replace(&mut self.told_covered, covered) < covered).then_some(covered)
    }

    pub fn answered(&mut self, (what, answer): (LogIo, Answer), config: &Config, io: &mut Io) {
        match (what, answer, &mut self.phase) {
            (LogIo::WriteCheckpoint, _, Phase::Writing(writing)) => {
                writing.stored += 1;
                if writing.stored == writing.checkpoint.parts {
                    self.phase = Phase::Written(writing.checkpoint);
                }
            }
            (LogIo::WriteClaim, Answer::Won(version), Phase::Claiming(claim)) => {
                (self.claim, self.claim_version) = (claim.clone(), Some(version));
                self.trimming.begin(&self.claim.trimmed);
                (self.phase, self.checkpoint_began) = (Phase::Idle, None);
                let (position, bytes) = (self.claim.replay_from(), self.checkpoint_bytes as u64);
                io.report(Event::Checkpointed { position, bytes });
            }
            (LogIo::WriteClaim, ..) => self.is_deposed = true,
            (LogIo::ReadLandmark(position), answer, _) => {
                self.trimming.landmark_read(config.id, position, answer, io)
            }
            (LogIo::Trim, ..) => self.trimming.deleted(),
            _ => {}
        }
    }

    /// A checkpoint may stand in for the records below `coverable`.
    pub fn advance(&mut self, coverable: u64, config: &Config, io: &mut Io) {
        // One that had overtaken the keepers' drain would look to `baton adopt` as if the index were a backup's.
        if let Phase::Writing(writing) = &mut self.phase
            && (self.objects_end.is_none() || writing.checkpoint.position <= coverable)
        {
            writing.send_parts(config.id, io);
        }
        if let Phase::Written(checkpoint @ Checkpoint { position: end, .. }) = self.phase
            && end <= coverable
            && self.claim_damage.is_none()
        {
            let trimmed =
                self.trimming.plan(&self.claim, self.objects_end.map_or(end, |it| it.min(end)));
            let claim = Claim { checkpoint: Some(checkpoint), trimmed, ..self.claim.clone() };
            let key = Claim::key(config.id);
            let when = self.claim_version.clone().map_or(Condition::Absent, Condition::Matches);
            io.put(
                Purpose::Log(LogIo::WriteClaim),
                key.clone(),
                io.level().seal(&key, &claim),
                when,
            );
            self.phase = Phase::Claiming(claim);
        }
        self.trimming.advance(config.id, io);
    }
}
