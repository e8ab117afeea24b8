//! One term of a log whose end is on keepers.
//!
//! ```text
//! takeover   get the index | ask the keepers | seal the open segment, and fetch its records
//! owner      swap the index with those records | the keepers note that | replay | append, drain, append, ...
//! ```
//!
//! An append goes to the three members at once, and is committed by the last of their answers. No timer is in that
//! path. A late member only makes the next drain begin at once.

mod closing;
mod context;
mod drain;
mod keeper_set;
mod members;
mod owner;
mod reader;
mod repair;
mod salvage;
mod segment;
mod setup;
mod takeover;

use std::time::Duration;

use baton_log::{Answer, Event, Log, Output, Progress, Tag};
use baton_protocol::{Level, Tick};
use bytes::Bytes;

use self::context::{Context, MISSING};
pub use self::context::{FOREIGN, WENT_BACK};
use self::owner::{Owner, SwapLost};
use self::reader::Reader;
pub use self::repair::{Finding, Repair};
pub use self::setup::{Limits, Listed, Setup, Status, Wait};
use self::takeover::{Step, Takeover};
use crate::index::{Index, KEEPERS_MAX};
use crate::message::{FromKeeper, KeeperName, Refusal, Reply, ToKeeper};

pub struct Replicated {
    cx: Context,
    phase: Phase,
    reader: Reader,
    /// The position of the fence, and whether it has been reported as drained.
    fence: Option<(u64, bool)>,
    progress: Progress,
}

enum Phase {
    Unread,
    Takeover(Takeover),
    Owner(Box<Owner>),
    /// The index is not what this term left. A read tells a successor from a store that has gone back.
    Diagnosing(Tag),
    Stopped,
}

impl Replicated {
    /// Nothing happens before the first [`Log::read`].
    pub fn new(setup: Setup) -> Replicated {
        let cx = Context::new(setup);
        Replicated {
            cx,
            phase: Phase::Unread,
            reader: Reader::default(),
            fence: None,
            progress: Progress::default(),
        }
    }

    /// The next index and the next run are stored at this level, so that an upgrade needs no restart.
    pub fn raise_level(&mut self, level: Level) {
        self.cx.setup.level = self.cx.setup.level.max(level);
    }

    /// The index comes to name these by one swap for each keeper that is added or removed.
    pub fn set_keepers(&mut self, mut listed: Vec<Listed>) {
        listed.sort_by(|a, b| a.name.cmp(&b.name));
        listed.dedup_by(|a, b| a.name == b.name);
        listed.truncate(KEEPERS_MAX);
        self.cx.listed = listed;
        match &self.phase {
            // What the keepers of the last read have told must outlast the next.
            Phase::Takeover(Takeover::Reading { .. }) => {}
            Phase::Takeover(takeover) => self.cx.talk_to(takeover.keepers()),
            Phase::Owner(owner) => self.cx.talk_to(&owner.index.keepers),
            Phase::Unread | Phase::Diagnosing(_) | Phase::Stopped => self.cx.talk_to(&[]),
        }
    }

    /// The caller sends these, each keeper's in order, after every call that is given the time.
    pub fn take_messages(&mut self) -> Vec<(KeeperName, ToKeeper)> {
        self.cx.notes.take_messages()
    }

    /// Replies for other callers are ignored.
    pub fn heard(
        &mut self,
        now: Tick,
        from: &KeeperName,
        message: FromKeeper,
        out: &mut Vec<Output>,
    ) {
        let Some((life, reply)) = self.cx.notes.heard(now, from, message) else { return };
        match (&mut self.phase, reply) {
            (Phase::Takeover(takeover), Reply::Records(records)) => {
                takeover.heard(from, life, records)
            }
            (Phase::Owner(owner), Reply::Synced { end }) => owner.synced(from, life, end),
            (Phase::Owner(_), Reply::Refused(Refusal::Sealed)) => self.stop(Event::Deposed, out),
            (Phase::Owner(owner), Reply::Refused(_)) => {
                owner.has_failed(now, from, &self.cx);
                if self.cx.notes.are_most_foreign(&owner.index.keepers) {
                    self.stop(self.cx.damaged_index(FOREIGN), out);
                }
            }
            // Until its first swap is won, a keeper may well know more, and then that swap is lost.
            (Phase::Owner(owner), Reply::Contradicted { stamp } | Reply::Known { stamp, .. })
                if owner.swaps() > 0
                    && !owner.is_ours(stamp)
                    && !owner.index.stamp.follows(stamp) =>
            {
                self.phase = Phase::Diagnosing(self.cx.get_index(out));
            }
            _ => {}
        }
        self.advance(out);
    }

    /// What was on its way to or from this keeper may be lost. Saying so only saves the wait for its answers.
    pub fn link_broke(&mut self, now: Tick, keeper: &KeeperName) {
        self.cx.notes.forget(keeper);
        if let Phase::Owner(owner) = &mut self.phase {
            owner.has_failed(now, keeper, &self.cx);
        }
    }

    /// For a clean stop. Once a later record is drained, the store has the whole log, and no member's disk is needed.
    pub fn end_segments(&mut self) {
        if let Phase::Owner(owner) = &mut self.phase {
            owner.is_leaving = true;
        }
    }

    /// Whether commits end, at once or when the drain is too far behind, unless the store answers this operation.
    pub fn holds_up_commits(&self, tag: Tag) -> bool {
        match &self.phase {
            Phase::Owner(owner) if self.is_fenced() => owner.is_draining_by(tag),
            _ => true,
        }
    }

    /// How long the store has lately taken for a drain.
    pub fn drain_time(&self) -> Duration {
        if let Phase::Owner(owner) = &self.phase { owner.drain_time() } else { Duration::ZERO }
    }

    /// How many runs a replay from this position would read.
    pub fn runs_from(&self, position: u64) -> u64 {
        let Phase::Owner(owner) = &self.phase else { return 0 };
        let runs = &owner.index.runs;
        (runs.len() - runs.partition_point(|run| run.positions.end <= position)) as u64
    }

    pub fn status(&self) -> Status {
        let notes = &self.cx.notes;
        let status =
            Status { keepers: self.keepers().to_vec(), away: notes.away(), ..Status::default() };
        match &self.phase {
            Phase::Stopped => status,
            Phase::Unread | Phase::Diagnosing(_) => Status { waits: Some(Wait::Store), ..status },
            Phase::Takeover(takeover) => Status { waits: Some(takeover.waits(&self.cx)), ..status },
            Phase::Owner(owner) => Status {
                waits: match owner.noted {
                    Some(_) => None,
                    None if owner.swaps() == 0 => Some(Wait::Store),
                    None => Some(Wait::Vouching(notes.doubt(&status.keepers))),
                },
                members: owner
                    .open_segment()
                    .iter()
                    .flat_map(|it| &it.members)
                    .map(|it| it.name.clone())
                    .collect(),
                is_unvouched: owner.is_unvouched,
                undrained_records: owner.next_position() - owner.index.stamp.end,
                undrained_bytes: owner.undrained_bytes as u64,
                swaps: owner.swaps(),
                segments: owner.segments,
                ..status
            },
        }
    }

    pub fn check_invariants(&self) {
        assert!(self.progress.drained <= self.progress.committed);
        if let Phase::Owner(owner) = &self.phase {
            owner.check_invariants();
        }
    }

    fn keepers(&self) -> &[KeeperName] {
        match &self.phase {
            Phase::Takeover(takeover) => takeover.keepers(),
            Phase::Owner(owner) => &owner.index.keepers,
            _ => &[],
        }
    }

    fn is_fenced(&self) -> bool {
        self.fence.is_some_and(|(_, is_reported)| is_reported)
    }

    fn stop(&mut self, why: Event, out: &mut Vec<Output>) {
        self.phase = Phase::Stopped;
        out.push(Output::Event(why));
    }

    /// Reports what the last input has made true.
    fn advance(&mut self, out: &mut Vec<Output>) {
        let Phase::Owner(owner) = &mut self.phase else { return };
        owner.advance(&mut self.cx, out);
        if owner.noted.is_none() {
            return;
        }
        let progress = owner.progress();
        if let Err(why) = self.reader.advance(&owner.index, &mut self.cx, out) {
            return self.stop(why, out);
        }
        if let Some((position, is_reported)) = &mut self.fence
            && progress.drained > *position
        {
            let Progress { committed, drained } = std::mem::replace(&mut self.progress, progress);
            assert!(committed <= progress.committed, "a commit has been taken back");
            assert!(
                drained.max(progress.drained) <= progress.committed,
                "a drain has overtaken the commits"
            );
            if !std::mem::replace(is_reported, true) {
                out.push(Output::Event(Event::Fenced { next: *position + 1 }));
            }
        }
    }

    fn diagnose(&self, answer: Answer) -> Event {
        let Answer::Found(body, _) = answer else { return self.cx.damaged_index(MISSING) };
        match Index::open(self.cx.setup.shard, &body) {
            Ok(index) if index.stamp.writer.term > self.cx.setup.term => Event::Deposed,
            Ok(_) => self.cx.damaged_index(WENT_BACK),
            Err(why) => self.cx.damaged_index(why),
        }
    }
}

impl Log for Replicated {
    fn read(&mut self, _: Tick, from: u64, out: &mut Vec<Output>) {
        self.reader.want(from);
        if let Phase::Unread = self.phase {
            self.phase = Phase::Takeover(Takeover::begin(&mut self.cx, out));
        }
        self.advance(out);
    }

    /// The first swap has shut earlier terms out already, so the fence is a record like any other.
    fn fence(&mut self, now: Tick, position: u64, record: Bytes, out: &mut Vec<Output>) {
        self.fence = Some((position, false));
        self.append(now, position, record, out);
        self.need_drained(position + 1);
    }

    fn append(&mut self, now: Tick, position: u64, record: Bytes, _: &mut Vec<Output>) {
        if let Phase::Owner(owner) = &mut self.phase {
            assert!(self.fence.is_some() && owner.noted.is_some(), "the log has not been read");
            assert_eq!(position, owner.next_position());
            owner.append(now, record, &mut self.cx);
        }
    }

    fn need_drained(&mut self, below: u64) {
        if let Phase::Owner(owner) = &mut self.phase {
            owner.need_drained = below.max(owner.need_drained);
        }
    }

    fn trim(&mut self, below: u64, _: &mut Vec<Output>) {
        if let Phase::Owner(owner) = &mut self.phase {
            owner.trim_below = below.max(owner.trim_below);
        }
    }

    fn stored(&mut self, now: Tick, tag: Tag, answer: Answer, out: &mut Vec<Output>) {
        match &mut self.phase {
            Phase::Takeover(takeover) => {
                if let Err(why) = takeover.stored(tag, answer, &mut self.cx) {
                    self.stop(why, out);
                }
            }
            Phase::Owner(_) if self.reader.waits_for(tag) => self.reader.stored(tag, answer),
            Phase::Owner(owner) => match owner.stored(now, tag, answer, &mut self.cx) {
                Ok(()) => {}
                // The predecessor has drained once more.
                Err(SwapLost) if owner.swaps() == 0 => {
                    self.phase = Phase::Takeover(Takeover::begin(&mut self.cx, out));
                }
                Err(SwapLost) => self.phase = Phase::Diagnosing(self.cx.get_index(out)),
            },
            Phase::Diagnosing(awaited) if *awaited == tag => self.stop(self.diagnose(answer), out),
            Phase::Unread | Phase::Diagnosing(_) | Phase::Stopped => {}
        }
        self.advance(out);
    }

    fn poll(&mut self, now: Tick, out: &mut Vec<Output>) -> Option<Tick> {
        let mut due = None;
        if let Phase::Takeover(takeover) = &mut self.phase {
            match takeover.poll(now, &mut self.cx, out) {
                Ok(Step::Wait(until)) => due = until,
                Ok(Step::Done(it)) => {
                    self.phase = Phase::Owner(Box::new(Owner::new(now, *it, &self.cx)))
                }
                Err(why) => self.stop(why, out),
            }
        }
        if !matches!(self.phase, Phase::Takeover(_) | Phase::Owner(_)) {
            return None;
        }
        self.cx.notes.poll(now);
        self.advance(out);
        if let Phase::Owner(owner) = &mut self.phase {
            due = owner.poll(now, &mut self.cx, out);
            due = due.into_iter().chain(owner.poll_late_runs(now, &mut self.cx, out)).min();
        }
        due.into_iter().chain(self.cx.notes.poll(now)).min()
    }

    fn progress(&self) -> Progress {
        self.progress
    }

    fn window(&self, now: Tick) -> usize {
        match &self.phase {
            Phase::Owner(owner) if self.is_fenced() => owner.window(now, &self.cx),
            _ => 0,
        }
    }
}
