//! The owner's side of early answers: choosing two witnesses, sending them edits, and knowing how far
//! a reply may rely on them.
//!
//! The edits that are not in the store yet are kept here as a queue of batches. They are sent only
//! when a reply waits for them, in order, and never past a **barrier**, which is an edit that only the
//! store may vouch for. Whenever the witnesses cannot help, the reply simply waits for the store.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use baton_protocol::codec::{Damaged, decode_stored, encode};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::witness::{Batch, Order, TAIL_BYTES_MAX, ToWitness, WitnessId};
use baton_protocol::{ShardId, Tick};

use super::RECORD_OVERHEAD;
use crate::interface::{Config, Effect};
use crate::io::Io;
use crate::state::{Edit, Lsn, NUMBERS_AT_RISK, WitnessPair};
use crate::timing::Timing;

/// A witness that takes longer than this is not waited for: the append starts beside it.
const LATE: Duration = Duration::from_millis(2);
/// While so many orders are unanswered, further edits wait and then share one. Each costs four packets.
const ORDERS_IN_FLIGHT: usize = 2;

#[derive(Default)]
pub struct Witnesses {
    /// The other servers, in order of preference.
    candidates: Vec<ShardId>,
    contacts: BTreeMap<ShardId, Contact>,
    /// The pair that the log names last, and the edit that names it.
    named: Option<(WitnessPair, Lsn)>,
    /// The first `sent` of these have gone to the witnesses.
    unstored: VecDeque<Unstored>,
    sent: usize,
    sent_bytes: usize,
    /// The last edit of each of the latest orders, the oldest first.
    ordered: [Lsn; ORDERS_IN_FLIGHT],
    stored: Lsn,
    stored_inos_drawn: u64,
    /// The last edit that a reply waits for, and that the witnesses may vouch for.
    wanted: Lsn,
    /// Replies may show the edits up to this one.
    witnessed: Lsn,
    roll_call_due: Tick,
}

/// What one server has last said as a witness.
struct Contact {
    incarnation: u64,
    heard: Tick,
    holds: Lsn,
    /// When it was sent something, if it has said nothing since.
    awaited_since: Option<Tick>,
}

struct Unstored {
    through: Lsn,
    inos_drawn: u64,
    made: Tick,
    /// The same as `made` until the batch is sent.
    sent: Tick,
    /// `None` if it has a barrier, or is too long.
    batch: Option<Batch>,
}

/// Reads a batch that a witness has handed over: the count of inode numbers drawn, and the edits.
pub(super) fn open_batch(batch: &Batch) -> Result<(u64, Vec<Edit>), Damaged> {
    let (inos_drawn, edits): (u64, Vec<Edit>) = decode_stored(&batch.edits)?;
    let is_whole = batch.through.checked_sub(batch.after) == Some(edits.len() as u64);
    let is_sound = is_whole && !edits.iter().any(Edit::is_barrier);
    is_sound.then_some((inos_drawn, edits)).ok_or(Damaged::Malformed)
}

/// A successor must be able to put all that the witnesses hold into the one record of its fence.
fn tail_bytes(config: &Config) -> usize {
    TAIL_BYTES_MAX.min(config.limits.record_bytes.saturating_sub(RECORD_OVERHEAD))
}

impl Witnesses {
    pub fn new(inos_drawn: u64) -> Witnesses {
        Witnesses { stored_inos_drawn: inos_drawn, ..Witnesses::default() }
    }

    pub fn set_candidates(&mut self, candidates: &[ShardId]) {
        self.contacts.retain(|server, _| candidates.contains(server));
        candidates.clone_into(&mut self.candidates);
    }

    pub fn witnessed(&self) -> Lsn {
        self.witnessed
    }

    /// The pair that counts now. It is none while a successor might not know whom to ask.
    pub fn pair(&self) -> Option<WitnessPair> {
        let (pair, named_by) = self.named?;
        (named_by <= self.stored || is_off(Defence::NewWitnessesWaitForTheLog)).then_some(pair)
    }

    pub fn is_named(&self) -> bool {
        self.named.is_some()
    }

    pub fn name(&mut self, pair: Option<WitnessPair>, by: Lsn) {
        self.named = pair.map(|pair| (pair, by));
    }

    /// The pair that the log should name, if that is not the one that it names.
    pub fn replacement(&self, now: Tick, timing: Timing) -> Option<Option<WitnessPair>> {
        let named = self.named.map(|(pair, _)| pair);
        let present = |server: &ShardId| {
            let contact = self.contacts.get(server)?;
            let id = WitnessId { server: *server, incarnation: contact.incarnation };
            (now - contact.heard < timing.witness_silence()).then_some(id)
        };
        // A preferred server takes its place as soon as it is there, which keeps the work spread evenly.
        let mut chosen = self.candidates.iter().filter_map(present);
        let pair = chosen.next().zip(chosen.next()).map(<[_; 2]>::from);
        (pair != named).then_some(pair)
    }

    /// A reply waits for the edits up to `lsn`, and may leave early.
    pub fn want(&mut self, lsn: Lsn) {
        self.wanted = self.wanted.max(lsn);
    }

    /// The edit that a reply waits for, if neither the witnesses nor the store have it yet.
    pub fn awaited(&self) -> Option<Lsn> {
        Some(self.wanted).filter(|wanted| *wanted > self.witnessed.max(self.stored))
    }

    /// The last edit that is in a batch or in the store.
    pub fn batched(&self) -> Lsn {
        self.unstored.back().map_or(self.stored, |it| it.through)
    }

    /// Makes one batch of the edits that follow [`Witnesses::batched`]. They are not encoded if
    /// `bytes`, which is a rough bound on their size, says that they may be too long to send.
    pub fn add(&mut self, now: Tick, (edits, bytes): (&[Edit], usize), inos_drawn: u64) {
        let after = self.batched().0;
        let through = after + edits.len() as u64;
        let may_be_sent =
            self.named.is_some() && bytes <= TAIL_BYTES_MAX && !edits.iter().any(Edit::is_barrier);
        let batch = may_be_sent.then(|| Batch {
            after,
            through,
            edits: encode(&(inos_drawn, edits)).into(),
        });
        let through = Lsn(through);
        self.unstored.push_back(Unstored { through, inos_drawn, made: now, sent: now, batch });
    }

    /// Whether another order may go. If none may for long, the witnesses are [late](Self::late_at).
    pub fn has_room(&self) -> bool {
        self.ordered[0] <= self.witnessed.max(self.stored)
    }

    /// Sends the witnesses the batches that they lack. Returns whether all that a reply waits for
    /// has been sent.
    pub fn send(&mut self, now: Tick, term: u64, config: &Config, io: &mut Io) -> bool {
        let Some(pair) = self.pair() else { return false };
        let mut batches = Vec::new();
        while let Some(next) = self.unstored.get_mut(self.sent)
            && let Some(batch) = &next.batch
            && self.sent_bytes + batch.edits.len() <= tail_bytes(config)
            && next.inos_drawn - self.stored_inos_drawn <= NUMBERS_AT_RISK
        {
            (self.sent, self.sent_bytes) = (self.sent + 1, self.sent_bytes + batch.edits.len());
            batches.push(batch.clone());
            next.sent = now;
        }
        if let Some(last) = batches.last() {
            self.ordered[0] = Lsn(last.through);
            self.ordered.rotate_left(1);
            for WitnessId { server, .. } in pair {
                self.tell(now, server, (config.id, term), batches.clone(), io);
            }
        }
        self.sent.checked_sub(1).is_some_and(|last| self.unstored[last].through >= self.wanted)
    }

    /// Asks now and then who is there, which also lets the witnesses drop what is stored.
    pub fn call_roll(&mut self, now: Tick, term: u64, config: &Config, io: &mut Io) {
        if self.candidates.len() < 2 || now < self.roll_call_due {
            return;
        }
        let interval = config.timing().roll_call();
        self.roll_call_due = now + interval;
        let is_prompt =
            |it: &ShardId| self.contacts.get(it).is_some_and(|it| now - it.heard < 2 * interval);
        let pair = self.named.map(|(pair, _)| pair.map(|it| it.server));
        // Those that come after a prompt pair are not needed.
        let last = pair.filter(|pair| pair.iter().all(is_prompt)).map(|[_, last]| last);
        let end = self.candidates.iter().position(|it| Some(*it) == last);
        let called = self.candidates[..end.map_or(self.candidates.len(), |it| it + 1)].to_vec();
        for server in called {
            self.tell(now, server, (config.id, term), Vec::new(), io);
        }
    }

    fn tell(
        &mut self,
        now: Tick,
        to: ShardId,
        (shard, term): (ShardId, u64),
        batches: Vec<Batch>,
        io: &mut Io,
    ) {
        if let Some(contact) = self.contacts.get_mut(&to) {
            contact.awaited_since.get_or_insert(now);
        }
        let order = Order::Hold { stored: self.stored.0, batches };
        io.effects.push(Effect::Witness { to, message: ToWitness { shard, term, order } });
    }

    /// When the witnesses will have kept a reply waiting for too long. For one that has stopped
    /// answering that is in the past, so that it costs no further reply any time.
    pub fn late_at(&self) -> Tick {
        let first = self.unstored.partition_point(|it| it.through <= self.witnessed);
        let sent = self.unstored.get(first).map(|it| it.sent);
        let pair = self.pair().into_iter().flatten();
        let awaited = pair.filter_map(|it| self.contacts.get(&it.server)?.awaited_since);
        awaited.chain(sent).min().unwrap_or_default() + LATE
    }

    pub fn heard(&mut self, now: Tick, WitnessId { server, incarnation }: WitnessId, holds: Lsn) {
        if self.candidates.contains(&server) {
            let earlier = self.contacts.get(&server).filter(|it| it.incarnation == incarnation);
            let holds = earlier.map_or(holds, |it| it.holds.max(holds));
            self.contacts
                .insert(server, Contact { incarnation, heard: now, holds, awaited_since: None });
        }
    }

    /// Lets replies show all that both witnesses hold, unless the store is too far behind.
    pub fn advance(&mut self, now: Tick, timing: Timing) {
        let (Some(pair), Some(oldest)) = (self.pair(), self.unstored.front()) else { return };
        if now - oldest.made >= timing.unstored_age() && !is_off(Defence::EarlyAnswersStayRecent) {
            return;
        }
        let [one, other] = pair.map(|id| {
            let contact = self.contacts.get(&id.server);
            contact.filter(|it| it.incarnation == id.incarnation).map_or(Lsn(0), |it| it.holds)
        });
        let held = if is_off(Defence::BothWitnessesHold) { one.max(other) } else { one.min(other) };
        self.witnessed = self.witnessed.max(held.min(self.batched()));
    }

    /// The store has the edits up to `lsn`.
    pub fn stored(&mut self, lsn: Lsn) {
        self.stored = lsn;
        while let Some(done) = self.unstored.pop_front_if(|it| it.through <= lsn) {
            self.stored_inos_drawn = done.inos_drawn;
            if self.sent > 0 {
                self.sent -= 1;
                self.sent_bytes -= done.batch.map_or(0, |it| it.edits.len());
            }
        }
    }

    pub fn check_invariants(&self, latest: Lsn) {
        let ends = self.unstored.iter().map(|it| it.through);
        assert!([self.stored].into_iter().chain(ends).is_sorted_by(|a, b| a < b));
        assert!(self.witnessed <= self.batched() && self.wanted.max(self.batched()) <= latest);
        let sent = self.unstored.iter().take(self.sent);
        let sent = sent.map(|it| it.batch.as_ref().expect("a barrier was sent").edits.len());
        assert!(self.sent_bytes == sent.sum::<usize>() && self.sent_bytes <= TAIL_BYTES_MAX);
    }
}
