//! A term from its first swap on: which records are committed, and when to drain.
//!
//! One swap is under way at a time. It stores all records so far, and may also close the segment, open another,
//! trim, and add or remove one keeper.

use std::collections::VecDeque;
use std::time::Duration;

use baton_log::{Answer, Output, Progress, Tag};
use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::store::{StoreOp, Version};
use bytes::Bytes;

use super::context::Context;
use super::drain::Drain;
use super::keeper_set::{Hold, next_keepers};
use super::members::{LeftOut, choose_members, is_much_quicker};
use super::segment::Segment;
use super::setup::Limits;
use super::takeover::Inherited;
use crate::index::{Index, Member, Run, weight};
use crate::message::{Call, KeeperName, Life};
use crate::notes::Seen;
use crate::stamp::{Stamp, Writer};

/// How many records may be uncommitted in a segment, and while each drain commits all that have gathered.
const WINDOW: usize = 32;
const WINDOW_THROUGH_THE_STORE: usize = 64;
/// No record is taken while the index names this many runs. Checkpoints come long before that.
const RUNS_MAX: usize = 1 << 16;
/// Beyond so many puts that a spare name has beaten, the oldest is given up. The sweep finds it if it lands.
const BEATEN_MAX: usize = 8;

pub(super) struct Owner {
    writer: Writer,
    /// As last stored. Until the first swap is won, it is the predecessor's.
    pub index: Index,
    version: Option<Version>,
    /// When the index's tail next goes into a run, however short it is. A predecessor's does so at once.
    spill_at: Tick,
    /// The records from the index's end on, and when each was appended.
    undrained: VecDeque<(Bytes, Tick)>,
    pub undrained_bytes: usize,
    pub segment: Option<Segment>,
    left_out: LeftOut,
    hold: Hold,
    /// The term is about to end, and opens no more segments.
    pub is_leaving: bool,
    drain: Option<Drain>,
    /// When the last drain began, and how long the last two took.
    drain_began: Tick,
    drains_took: [Duration; 2],
    /// The last swap that answers may rest on. There is none until the keepers have vouched for the first.
    pub noted: Option<Stamp>,
    pub is_unvouched: bool,
    committed: u64,
    pub need_drained: u64,
    pub trim_below: u64,
    /// Runs to delete once the swap that dropped them is noted. The sweep finds any that a crash leaves.
    trimmed: Vec<(u64, Run)>,
    /// The puts of runs that no index will name. Each is deleted once it has landed.
    beaten: VecDeque<(Tag, Run)>,
    pub segments: u64,
}

/// Somebody else has changed the index.
pub(super) struct SwapLost;

impl Owner {
    pub fn new(now: Tick, inherited: Inherited, cx: &Context) -> Owner {
        let Inherited { index, version, undrained } = inherited;
        Owner {
            writer: Writer {
                term: cx.setup.term,
                nonce: cx.setup.nonce,
                first_swap: index.stamp.swaps + 1,
            },
            index,
            version,
            spill_at: now,
            undrained_bytes: undrained.iter().map(weight).sum(),
            undrained: undrained.into_iter().map(|record| (record, now)).collect(),
            segment: None,
            left_out: LeftOut::default(),
            hold: Hold::default(),
            is_leaving: false,
            drain: None,
            drain_began: now,
            drains_took: Default::default(),
            noted: None,
            is_unvouched: false,
            committed: 0,
            need_drained: 0,
            trim_below: 0,
            trimmed: Vec::new(),
            beaten: VecDeque::new(),
            segments: 0,
        }
    }

    /// How many swaps this term has won.
    pub fn swaps(&self) -> u64 {
        self.index.stamp.swaps + 1 - self.writer.first_swap
    }

    pub fn is_ours(&self, stamp: Stamp) -> bool {
        stamp.writer == self.writer
    }

    pub fn next_position(&self) -> u64 {
        self.index.stamp.end + self.undrained.len() as u64
    }

    pub fn progress(&self) -> Progress {
        Progress { committed: self.committed, drained: self.noted.map_or(0, |it| it.end) }
    }

    pub fn open_segment(&self) -> Option<&Segment> {
        self.segment.as_ref().filter(|it| !it.has_ended)
    }

    /// One stall does not show that the next drain will be slow.
    pub fn drain_time(&self) -> Duration {
        self.drains_took[0].min(self.drains_took[1])
    }

    pub fn window(&self, now: Tick, cx: &Context) -> usize {
        let limits = cx.setup.limits;
        // A record waits for the drain that is under way and for its own, and either may have to store a run first.
        let age_max = limits.undrained_time + 4 * self.drain_time();
        let is_far_ahead = self.undrained_bytes >= limits.undrained_bytes
            || self.undrained.front().is_some_and(|(_, at)| now - *at >= age_max);
        match self.open_segment() {
            _ if is_far_ahead || self.index.runs.len() >= RUNS_MAX => 0,
            Some(_) => WINDOW,
            None => WINDOW_THROUGH_THE_STORE,
        }
    }

    pub fn is_draining_by(&self, tag: Tag) -> bool {
        self.drain.as_ref().is_some_and(|it| it.waits_for(tag))
    }

    pub fn append(&mut self, now: Tick, record: Bytes, cx: &mut Context) {
        self.undrained_bytes += weight(&record);
        self.undrained.push_back((record, now));
        self.send_records(now, cx);
    }

    fn send_records(&mut self, now: Tick, cx: &mut Context) {
        if let Some(segment) = self.segment.as_mut().filter(|it| !it.has_ended) {
            for (record, _) in
                self.undrained.range((segment.sent - self.index.stamp.end) as usize..)
            {
                segment.send(now, record, cx);
            }
        }
    }

    pub fn synced(&mut self, from: &KeeperName, life: Life, end: u64) {
        if let Some(segment) = &mut self.segment {
            segment.synced(from, life, end);
        }
    }

    /// Ends the segment if this keeper is a member.
    pub fn has_failed(&mut self, now: Tick, name: &KeeperName, cx: &Context) {
        if let Some(segment) = self.segment.as_mut().filter(|it| it.has(name)) {
            segment.has_ended = true;
            self.left_out.add(now, name, cx.setup.limits);
        }
    }

    pub fn stored(
        &mut self,
        now: Tick,
        tag: Tag,
        answer: Answer,
        cx: &mut Context,
    ) -> Result<(), SwapLost> {
        let Some(drain) = self.drain.take_if(|it| it.stored(tag)) else {
            self.note_beaten_runs(tag);
            return Ok(());
        };
        let Answer::Won(version) = answer else { return Err(SwapLost) };
        let Drain { index, changes_segment, trimmed, look, .. } = drain;
        self.drains_took = [self.drains_took[1], now - self.drain_began];
        let stamp = index.stamp;
        self.send_for_repairs(now, stamp.end, cx);
        let drained = self.undrained.drain(..(stamp.end - self.index.stamp.end) as usize);
        self.undrained_bytes -= drained.map(|(record, _)| weight(&record)).sum::<usize>();
        self.trimmed.extend(trimmed.into_iter().map(|run| (stamp.swaps, run)));
        if changes_segment {
            self.segment = index.members.clone().map(|members| Segment::new(stamp, members));
            self.segments += u64::from(self.segment.is_some());
        }
        if index.keepers != self.index.keepers {
            cx.talk_to(&index.keepers);
        }
        (self.index, self.version) = (index, Some(version));
        // A member takes records only after the note.
        cx.notes.publish(Seen { stamp, look });
        cx.notes.poll(now);
        self.send_records(now, cx);
        Ok(())
    }

    fn note_beaten_runs(&mut self, answered: Tag) {
        self.beaten.extend(self.drain.iter_mut().flat_map(|it| it.beaten.drain(..)));
        let place = self.beaten.iter().position(|(tag, _)| *tag == answered);
        if let Some((_, run)) = place.and_then(|it| self.beaten.remove(it)) {
            assert!(!self.index.runs.contains(&run), "the log needs {run:?}");
            self.trimmed.push((0, run));
        }
    }

    /// Keepers get the records below `end` that no segment has had, just before the note that shares their sync.
    fn send_for_repairs(&self, now: Tick, end: u64, cx: &mut Context) {
        let (writer, start) = (self.writer, self.index.stamp.end);
        let unsent = self.segment.as_ref().map_or(start, |it| it.sent)..end;
        for name in &self.index.keepers {
            if self.noted.is_some() && cx.notes.prompt(now, name).is_some() {
                for position in unsent.clone() {
                    let record = self.undrained[(position - start) as usize].0.clone();
                    cx.notes.send(name, Call::Drained { writer, position, record });
                }
            }
        }
    }

    /// Works out what is noted and committed.
    pub fn advance(&mut self, cx: &mut Context, out: &mut Vec<Output>) {
        if self.swaps() == 0 {
            return;
        }
        let (keepers, latest) = (&self.index.keepers, self.index.stamp);
        if self.noted != Some(latest) || self.is_unvouched {
            let by_most = cx.notes.noted_by_most(keepers).filter(|it| latest.follows(*it));
            let noted = match self.noted {
                _ if is_off(Defence::AnswersWaitForNotes) => Some(latest),
                None => Some(latest).filter(|it| cx.notes.have_enough_noted(keepers, *it)),
                Some(_) if cx.notes.is_noted_by_the_few_left(keepers, latest) => Some(latest),
                Some(_) => by_most,
            };
            self.noted = self.noted.into_iter().chain(noted).max_by_key(|it| it.swaps);
            let swaps = |stamp: Option<Stamp>| stamp.map(|it| it.swaps);
            self.is_unvouched = swaps(by_most) < swaps(self.noted);
        }
        let Some(noted) = self.noted else { return };
        cx.notes.may_catch_up = true;
        let segment = self.segment.as_ref().filter(|it| noted.follows(it.opened));
        self.committed = self.committed.max(noted.end).max(segment.map_or(0, Segment::end));
        for (_, run) in self.trimmed.extract_if(.., |(swap, _)| *swap <= noted.swaps) {
            cx.store(StoreOp::Delete { key: run.key(cx.setup.shard) }, out);
        }
    }

    /// Returns when to call it again at the latest.
    pub fn poll(&mut self, now: Tick, cx: &mut Context, out: &mut Vec<Output>) -> Option<Tick> {
        let limits = cx.setup.limits;
        self.left_out.forgive(now, limits);
        if let Some(segment) = &mut self.segment {
            segment.has_ended |= self.is_leaving;
        }
        if let Some(segment) = self.open_segment() {
            let is_late = segment.waiting_since().is_some_and(|it| now - it >= limits.late);
            // It may be this process or all disks that have stalled, so a member is left out only once a drain has beaten it.
            let is_overtaken = segment.end() < self.progress().drained;
            let late = segment.laggards().filter(|_| is_late && is_overtaken);
            let names = segment.members.iter().map(|it| &it.name);
            let unlisted = names.filter(|name| !cx.listed.iter().any(|it| it.name == **name));
            for name in Vec::from_iter(late.chain(unlisted).cloned()) {
                self.has_failed(now, &name, cx);
            }
            if is_late {
                self.need_drained = self.next_position().max(self.need_drained);
            }
        }
        // Nothing is built on the first swap before the keepers have vouched for it.
        if self.drain.is_none() && (self.swaps() == 0 || self.noted.is_some()) {
            (self.drain, self.drain_began) = (self.begin_drain(now, cx, out), now);
        }
        if let Some(drain) = &mut self.drain {
            drain.poll(self.version.as_ref(), cx, out);
        }
        let late_at =
            self.open_segment().and_then(Segment::waiting_since).map(|it| it + limits.late);
        let drain_at = self.undrained.front().map(|(_, at)| *at + limits.drain);
        let due = late_at.into_iter().chain(drain_at).filter(|at| now < *at);
        due.chain(self.left_out.next_return(now)).chain(self.hold.until).min()
    }

    /// Writes late runs under spare names. Returns when the next is due.
    pub fn poll_late_runs(
        &mut self,
        now: Tick,
        cx: &mut Context,
        out: &mut Vec<Output>,
    ) -> Option<Tick> {
        let excess = self.beaten.len().saturating_sub(BEATEN_MAX);
        out.extend(self.beaten.drain(..excess).map(|(tag, _)| Output::Cancel(tag)));
        let patience = (2 * cx.setup.limits.repeat).max(4 * self.drain_time());
        let drain = self.drain.as_mut()?;
        while drain.spare_name_at(self.drain_began, patience)? <= now {
            drain.try_a_spare_name(cx, out);
        }
        drain.spare_name_at(self.drain_began, patience)
    }

    fn begin_drain(&mut self, now: Tick, cx: &mut Context, out: &mut Vec<Output>) -> Option<Drain> {
        let limits = cx.setup.limits;
        let keepers = self.noted.and_then(|_| next_keepers(&self.index, cx));
        if self.noted.is_some() && self.hold.keeps_back(now, &self.index, cx) {
            return None;
        }
        let are_records_due = self.undrained.front().is_some_and(|(_, at)| {
            self.open_segment().is_none()
                || self.need_drained > self.index.stamp.end
                || now - *at >= limits.drain
                || self.undrained_bytes >= limits.undrained_bytes / 2
        });
        if are_records_due {
            self.end_a_slow_segment(now, cx);
        }
        let changes_segment = self.open_segment().is_none();
        let members = match changes_segment {
            true if self.is_leaving => None,
            true => choose_members(
                now,
                keepers.as_ref().unwrap_or(&self.index.keepers),
                &self.left_out,
                cx,
            ),
            false => self.index.members.clone(),
        };
        let is_due = are_records_due
            || self.swaps() == 0
            || changes_segment && (self.segment.is_some() || members.is_some())
            || keepers.is_some()
            || self.index.runs.first().is_some_and(|run| run.positions.end <= self.trim_below)
            || cx.notes.wants_a_look();
        if !is_due {
            return None;
        }
        let mut index = self.index.clone();
        index.stamp = Stamp {
            writer: self.writer,
            swaps: index.stamp.swaps + 1,
            end: self.next_position(),
            keeper_changes: index.stamp.keeper_changes + u64::from(keepers.is_some()),
        };
        let spills = self.spills(now, limits);
        index.tail.extend(self.undrained.iter().map(|(record, _)| record.clone()));
        (index.keepers, index.members) = (keepers.unwrap_or(index.keepers), members);
        let noted = |it: &Member| cx.notes.swaps_noted(&it.name, it.life);
        index.noted =
            index.members.as_ref().map(|all| all.each_ref().map(noted)).unwrap_or_default();
        if spills {
            self.spill_at = now + limits.tail_time;
        }
        Some(Drain::begin(index, changes_segment, self.trim_below, spills, cx, out))
    }

    /// Whether the next drain first moves the index's tail into runs, which takes one more write in turn.
    /// One that something waits for leaves that to the drain after it, unless the last has done so too.
    fn spills(&self, now: Tick, limits: Limits) -> bool {
        let stored = self.index.tail.iter().map(weight).sum::<usize>();
        let is_awaited = self.open_segment().is_none() || self.need_drained > self.index.stamp.end;
        let (bytes_max, spill_at) =
            match is_awaited && self.swaps() > 0 && stored <= limits.tail_bytes {
                true => (limits.run_bytes / 2, self.spill_at + limits.tail_time / 4),
                false => (limits.tail_bytes, self.spill_at),
            };
        stored + self.undrained_bytes > bytes_max || spill_at <= now
    }

    fn end_a_slow_segment(&mut self, now: Tick, cx: &Context) {
        if let Some(segment) = &mut self.segment
            && let Some(others) = choose_members(now, &self.index.keepers, &self.left_out, cx)
        {
            segment.has_ended |= is_much_quicker(&others, &segment.members, cx);
        }
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.undrained_bytes,
            self.undrained.iter().map(|(it, _)| weight(it)).sum::<usize>()
        );
        assert!(
            self.progress().drained <= self.committed && self.committed <= self.next_position()
        );
        assert!(self.open_segment().is_none_or(|it| it.sent == self.next_position()));
        if self.swaps() > 0 {
            assert_eq!(self.segment.as_ref().map(|it| &it.members), self.index.members.as_ref());
        }
    }
}
