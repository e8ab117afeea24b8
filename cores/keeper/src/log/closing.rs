//! Finds where a predecessor's open segment ends.
//!
//! Every member has synced every committed record. So one member that is still in its named life has them all,
//! and once it is sealed no more can be committed. A member that has restarted may have an older copy of its
//! disk, so it takes two of those, and the third too if that is in touch. The longest counts. Records beyond the committed ones may come along, which
//! is as if their answers had been lost.
//!
//! If the index shows that all of those disks are older copies, nobody knows where the segment ends.

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;

use super::context::Context;
use crate::index::{MEMBERS, Member};
use crate::message::{Call, KeeperName, Life, Records};
use crate::stamp::Stamp;

pub(super) struct Closing {
    stamp: Stamp,
    members: [Member; MEMBERS],
    /// See [`Index::noted`](crate::Index::noted).
    noted: [u64; MEMBERS],
    answers: [Option<Answered>; MEMBERS],
    /// The records from the stamp's end on.
    pub found: Vec<Bytes>,
    ask_at: Tick,
}

#[derive(Clone, Copy)]
struct Answered {
    has_its_life: bool,
    has_its_disk: bool,
    has_gone_back: bool,
    end: u64,
}

impl Closing {
    pub fn new(stamp: Stamp, members: [Member; MEMBERS], noted: [u64; MEMBERS]) -> Closing {
        Closing {
            stamp,
            members,
            noted,
            answers: [None; MEMBERS],
            found: Vec::new(),
            ask_at: Tick(0),
        }
    }

    fn end(&self) -> u64 {
        self.stamp.end + self.found.len() as u64
    }

    pub fn poll(&mut self, now: Tick, cx: &mut Context) -> Tick {
        if self.ask_at <= now {
            self.ask_at = now + cx.setup.limits.repeat;
            for member in &self.members {
                cx.notes
                    .send(&member.name, Call::Seal { writer: self.stamp.writer, from: self.end() });
            }
        }
        self.ask_at
    }

    pub fn heard(&mut self, from: &KeeperName, life: Life, reply: Records) {
        let Some(number) = self.members.iter().position(|it| it.name == *from) else { return };
        if reply.writer != self.stamp.writer {
            return;
        }
        if reply.from == self.end() && !reply.records.is_empty() {
            self.found.extend(reply.records);
            self.ask_at = Tick(0);
        }
        let member = &self.members[number];
        self.answers[number] = Some(Answered {
            has_its_life: life == member.life || is_off(Defence::OneRestartedMemberCannotClose),
            has_its_disk: reply.disk == member.disk || is_off(Defence::SegmentsNameDisks),
            has_gone_back: reply.disk == member.disk && reply.stamp.swaps < self.noted[number],
            end: reply.end,
        });
    }

    /// Whether every committed record has been found.
    pub fn is_done(&self, cx: &Context) -> bool {
        let read =
            || self.answers.iter().flatten().filter(|it| it.has_its_disk && it.end <= self.end());
        let is_awaited = |(member, answer): (&Member, &Option<Answered>)| match answer {
            Some(it) => it.has_its_disk && it.end > self.end(),
            None => cx.notes.is_in_touch(&member.name),
        };
        read().any(|it| it.has_its_life)
            || read().count() >= 2
                && read().any(|it| !it.has_gone_back)
                && !self.members.iter().zip(&self.answers).any(is_awaited)
    }

    pub fn silent(&self) -> Vec<KeeperName> {
        let unanswered = self.members.iter().zip(&self.answers).filter(|(_, it)| it.is_none());
        unanswered.map(|(member, _)| member.name.clone()).collect()
    }
}
