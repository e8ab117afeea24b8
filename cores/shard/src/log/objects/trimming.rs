//! Deletes the records and the checkpoint that a later checkpoint has made useless. The claim names what
//! is left to delete, so that a successor finishes it.

use std::time::Duration;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{ShardId, Tick};

use super::landmarks;
use crate::format::{Claim, Trimmed, open};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::log::record::{Record, record_key};

/// Records are deleted in waves that end at multiples of this. RADOS keeps such a stretch in a few
/// objects, and removes each with one write if it is asked for all of its records at once.
const WAVE: u64 = 256;

#[derive(Default)]
pub struct Trimming {
    /// Those that no claim lists yet.
    fences: Vec<u64>,
    left: Trimmed,
    /// Whether the landmarks that this trimming makes useless have been asked for.
    has_read_landmarks: bool,
    deleting: usize,
    wave_began: Option<Tick>,
}

impl Trimming {
    pub fn new(claim: &Claim, fences: Vec<u64>) -> Trimming {
        Trimming { fences, left: claim.trimmed.clone(), ..Trimming::default() }
    }

    pub fn poll(&mut self, now: Tick) {
        if self.deleting > 0 {
            self.wave_began.get_or_insert(now);
        }
    }

    /// For how long the wave that is under way has been waiting.
    pub fn stalled_for(&self, now: Tick) -> Duration {
        self.wave_began.map_or(Duration::ZERO, |began| now - began)
    }

    pub fn objects_left(&self) -> u64 {
        self.left.records.end.saturating_sub(self.left.records.start) + self.deleting as u64
    }

    /// Deleting can be slower than appending. A long log must not wait for that, or each replay
    /// would be longer than the last.
    pub fn allows_a_checkpoint(&self, is_log_long: bool) -> bool {
        self.left.records.is_empty() || is_log_long && self.left.checkpoint.is_none()
    }

    /// What the claim after this one must name, if its checkpoint covers the objects below `end`. That
    /// includes the wave that is under way.
    pub fn plan(&mut self, claim: &Claim, end: u64) -> Trimmed {
        let (unfinished, left) = (&claim.trimmed, &self.left.records);
        let start = match left.is_empty() {
            true => claim.replay_from().min(end),
            false => left.start.saturating_sub(WAVE).max(unfinished.records.start),
        };
        let mut fences = unfinished.fences.clone();
        fences.retain(|position| *position >= start);
        fences.append(&mut self.fences);
        Trimmed { records: start..end, fences, checkpoint: claim.checkpoint }
    }

    /// The store has a claim with this plan.
    pub fn begin(&mut self, plan: &Trimmed) {
        let reached = self.left.records.start;
        self.left = plan.clone();
        self.left.records.start = self.left.records.start.max(reached);
        self.has_read_landmarks = false;
    }

    /// The claim does not list the fences that far back, so only the record can say whether it is one.
    pub fn landmark_read(&mut self, shard: ShardId, position: u64, answer: Answer, io: &mut Io) {
        let key = record_key(shard, position);
        if let Answer::Found(body, _) = answer
            && open::<Record>(&key, &body).is_ok_and(|record| !record.is_fence())
        {
            self.delete(key, io);
        }
    }

    pub fn deleted(&mut self) {
        self.deleting -= 1;
        self.wave_began.take_if(|_| self.deleting == 0);
    }

    pub fn advance(&mut self, shard: ShardId, io: &mut Io) {
        if !std::mem::replace(&mut self.has_read_landmarks, true) {
            io.cancel(|it| matches!(it, Purpose::Log(LogIo::ReadLandmark(_))));
            let records = &self.left.records;
            for &spent in
                &(&landmarks::kept_below(records.start) - &landmarks::kept_below(records.end))
            {
                io.get(Purpose::Log(LogIo::ReadLandmark(spent)), record_key(shard, spent));
            }
        }
        while self.deleting == 0 && !self.left.is_done() {
            for key in self.left.next_wave(shard) {
                self.delete(key, io);
            }
        }
    }

    fn delete(&mut self, key: String, io: &mut Io) {
        self.deleting += 1;
        io.delete(Purpose::Log(LogIo::Trim), key);
    }
}

impl Trimmed {
    fn is_done(&self) -> bool {
        self.checkpoint.is_none() && self.records.is_empty()
    }

    fn next_wave(&mut self, shard: ShardId) -> Vec<String> {
        let checkpoint = self.checkpoint.take().into_iter().flat_map(|it| it.keys(shard));
        let landmarks = landmarks::kept_below(self.records.end);
        let is_kept = |position: &u64| match self.fences.contains(position) {
            true => !is_off(Defence::FencesAreKept),
            false => landmarks.contains(position),
        };
        let len = WAVE - self.records.start % WAVE;
        let spent = self.records.by_ref().take(len as usize).filter(|position| !is_kept(position));
        checkpoint.chain(spent.map(|position| record_key(shard, position))).collect()
    }
}
