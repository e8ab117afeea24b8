//! The owner's side of an open segment: who its members are, and how far each has synced.
//!
//! No record is sent twice. Whatever goes wrong ends the segment, and the drain that closes it commits
//! all that was sent.

use std::collections::VecDeque;

use baton_protocol::Tick;
use baton_protocol::sabotage::{Defence, is_off};
use bytes::Bytes;

use super::context::Context;
use crate::index::{MEMBERS, Member};
use crate::message::{Call, KeeperName, Life};
use crate::stamp::Stamp;

pub(super) struct Segment {
    /// The swap that opened it.
    pub opened: Stamp,
    pub members: [Member; MEMBERS],
    synced: [u64; MEMBERS],
    /// The position of the next record to send.
    pub sent: u64,
    /// When each record was sent that some member has yet to answer for.
    unanswered: VecDeque<Tick>,
    /// Nothing more is sent, and the next swap closes it.
    pub has_ended: bool,
}

impl Segment {
    pub fn new(opened: Stamp, members: [Member; MEMBERS]) -> Segment {
        let (synced, sent) = ([opened.end; MEMBERS], opened.end);
        Segment { opened, members, synced, sent, unanswered: VecDeque::new(), has_ended: false }
    }

    pub fn send(&mut self, now: Tick, record: &Bytes, cx: &mut Context) {
        let (writer, position) = (self.opened.writer, self.sent);
        for Member { name, life, .. } in &self.members {
            cx.notes
                .send(name, Call::Append { writer, life: *life, position, record: record.clone() });
        }
        self.sent += 1;
        self.unanswered.push_back(now);
    }

    pub fn has(&self, name: &KeeperName) -> bool {
        self.members.iter().any(|it| it.name == *name)
    }

    pub fn synced(&mut self, from: &KeeperName, life: Life, end: u64) {
        let is_it = |it: &Member| {
            it.name == *from && (it.life == life || is_off(Defence::RecordsNameALife))
        };
        if let Some(number) = self.members.iter().position(is_it) {
            self.synced[number] = end.min(self.sent).max(self.synced[number]);
        }
        let left = self.sent - self.synced.into_iter().fold(self.sent, u64::min);
        self.unanswered.drain(..self.unanswered.len() - left as usize);
    }

    /// All members have synced the records below this position.
    pub fn end(&self) -> u64 {
        let mut synced = self.synced;
        synced.sort_unstable();
        synced[usize::from(is_off(Defence::AllMembersSync))]
    }

    /// When the oldest record that lacks an answer was sent.
    pub fn waiting_since(&self) -> Option<Tick> {
        self.unanswered.front().copied()
    }

    pub fn laggards(&self) -> impl Iterator<Item = &KeeperName> {
        let least = self.sent - self.unanswered.len() as u64;
        self.members
            .iter()
            .zip(self.synced)
            .filter(move |(_, end)| *end == least)
            .map(|(it, _)| &it.name)
    }
}
