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
    /// The replies to the last call. Once all are there, they are compared.
    replies: BTreeMap<KeeperName, Records>,
    pub outcome: Outcome,
    ask_at: Tick,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Outcome {
    Fetching,
    Whole,
    /// No keeper has the record at this position.
    Gap(u64),
    /// Two keepers have different records at one position.
    Conflict,
}

impl Salvage {
    pub fn new(stamp: Stamp, start: u64) -> Salvage {
        Salvage {
            stamp,
            start,
            found: Vec::new(),
            is_checked: false,
            replies: BTreeMap::new(),
            outcome: Outcome::Fetching,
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

    pub fn heard(&mut self, from: &KeeperName, reply: Records, keepers: &[KeeperName]) {
        if (reply.writer, reply.from, self.outcome)
            != (self.stamp.writer, self.end(), Outcome::Fetching)
        {
            return;
        }
        self.replies.insert(from.clone(), reply);
        if !keepers.iter().all(|name| self.replies.contains_key(name)) {
            return;
        }
        let replies = std::mem::take(&mut self.replies);
        let pages = replies.values().map(|it| &it.records[..]);
        let longest = pages.clone().max_by_key(|it| it.len()).unwrap_or_default();
        self.found.extend_from_slice(longest);
        self.ask_at = Tick(0);
        let last = replies.values().map(|it| it.end).fold(self.stamp.end, u64::max);
        self.outcome = match longest {
            _ if pages.clone().any(|page| !longest.starts_with(page)) => Outcome::Conflict,
            _ if last <= self.end() => Outcome::Whole,
            [] => Outcome::Gap(self.end()),
            _ => Outcome::Fetching,
        };
    }
}
