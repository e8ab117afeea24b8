//! Fetches from the keepers the records that a store has lost by going back.
//!
//! Only the lost index knew the members of the last segment. So all keepers must answer, and all but one must
//! have their disks, which leaves two members. The longest log of the last writer counts.

use std::collections::BTreeMap;

use baton_protocol::Tick;
use bytes::Bytes;

use super::context::Context;
use crate::message::{Call, KeeperName, Records};
use crate::stamp::Stamp;

pub(super) struct Salvage {
    /// The latest that any keeper has noted.
    pub stamp: Stamp,
    start: u64,
    pub found: Vec<Bytes>,
    /// The repair has seen it whole, and found that it leads on from the index.
    pub is_checked: bool,
    answers: BTreeMap<KeeperName, Answered>,
    ask_at: Tick,
}

struct Answered {
    /// It has no record at this position, and none from `end` on.
    lacks: Option<u64>,
    end: u64,
}

pub(super) enum Outcome {
    Fetching,
    Whole,
    /// No keeper has the record at this position.
    Gap(u64),
}

impl Salvage {
    pub fn new(stamp: Stamp, start: u64) -> Salvage {
        Salvage {
            stamp,
            start,
            found: Vec::new(),
            is_checked: false,
            answers: BTreeMap::new(),
            ask_at: Tick(0),
        }
    }

    fn end(&self) -> u64 {
        self.start + self.found.len() as u64
    }

    pub fn beyond(&self, position: u64) -> &[Bytes] {
        self.found.get((position - self.start) as usize..).unwrap_or_default()
    }

    pub fn poll(&mut self, now: Tick, keepers: &[KeeperName], cx: &mut Context) -> Tick {
        if self.ask_at <= now {
            self.ask_at = now + cx.setup.limits.repeat;
            for name in keepers {
                cx.notes.send(name, Call::Salvage { writer: self.stamp.writer, from: self.end() });
            }
        }
        self.ask_at
    }

    pub fn heard(&mut self, from: &KeeperName, reply: Records) {
        if reply.writer != self.stamp.writer {
            return;
        }
        let lacks = reply.records.is_empty().then_some(reply.from);
        self.answers.insert(from.clone(), Answered { lacks, end: reply.end });
        if reply.from == self.end() && lacks.is_none() {
            self.found.extend(reply.records);
            self.ask_at = Tick(0);
        }
    }

    pub fn outcome(&self, keepers: &[KeeperName]) -> Outcome {
        let all = |test: &dyn Fn(&Answered) -> bool| {
            keepers.iter().all(|it| self.answers.get(it).is_some_and(test))
        };
        if self.stamp.end <= self.end() && all(&|it| it.end <= self.end()) {
            Outcome::Whole
        } else if all(&|it| it.lacks == Some(self.end())) {
            Outcome::Gap(self.end())
        } else {
            Outcome::Fetching
        }
    }
}
