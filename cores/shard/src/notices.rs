//! Paces the **notices** that go to a crowd: revocations, and the news of a move.
//!
//! Thousands of packets at once overflow the machine's queues, and every reply, append and bundle waits
//! behind them. So a notice is held back, and only a window of them is unanswered at a time. Any other
//! message takes its link's notices along, ahead of itself. To a client, a held notice is therefore one that
//! is slow on its way, which the protocol allows for.

use std::collections::VecDeque;

use baton_protocol::Tick;
use baton_protocol::message::ToClient;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::interface::{Config, LinkId};

/// A link that has so many notices is worth a packet.
const HELD_MAX: usize = 16;
/// A larger crowd has a wider window, up to [`WINDOWS_MAX`] times the least, so that it takes about so many round trips.
const ROUND_TRIPS: usize = 16;
const WINDOWS_MAX: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Haste {
    /// It matters only once its client has another lease from this shard, so it is never worth a packet.
    None,
    InTurn,
    AtOnce,
}

impl Haste {
    /// What it comes to for a notice to so many clients. Only a crowd is made to wait.
    pub fn among(self, clients: usize, config: &Config) -> Haste {
        if clients > config.limits.notices { self } else { Haste::AtOnce }
    }
}

#[derive(Default)]
pub struct Notices {
    held: FxHashMap<LinkId, (Haste, Vec<ToClient>)>,
    /// Since when each link has waited. Its notices may have left meanwhile.
    in_turn: VecDeque<(Tick, LinkId)>,
    /// The links that have lately had their turn, and those among them that have said nothing since.
    told: VecDeque<(Tick, LinkId)>,
    unanswered: FxHashSet<LinkId>,
    /// The most links that have been in turn at once, since none was.
    longest_line: usize,
}

impl Notices {
    /// Returns the notice if it is to be sent now.
    pub fn hold(
        &mut self,
        now: Tick,
        link: LinkId,
        notice: ToClient,
        haste: Haste,
    ) -> Option<ToClient> {
        let held = self.held.get(&link);
        if haste == Haste::AtOnce || held.is_some_and(|(_, notices)| notices.len() == HELD_MAX) {
            return Some(notice);
        }
        if held.map_or(Haste::None, |(most, _)| *most) < haste {
            self.in_turn.push_back((now, link));
        }
        let (most, notices) = self.held.entry(link).or_insert((haste, Vec::new()));
        *most = haste.max(*most);
        notices.push(notice);
        None
    }

    pub fn take(&mut self, link: LinkId) -> Vec<ToClient> {
        self.held.remove(&link).map(|(_, notices)| notices).unwrap_or_default()
    }

    pub fn heard(&mut self, link: LinkId) {
        self.unanswered.remove(&link);
    }

    /// The next link whose notices should be [taken](Notices::take) and sent now.
    pub fn next(&mut self, now: Tick, config: &Config) -> Option<LinkId> {
        let timing = config.timing();
        let older = |age| move |(since, _): &mut (Tick, LinkId)| now - *since >= age;
        while let Some((_, link)) = self.told.pop_front_if(older(timing.tick())) {
            self.unanswered.remove(&link);
        }
        let (line, least) = (self.in_turn.len(), config.limits.notices);
        self.longest_line = if line == 0 { 0 } else { line.max(self.longest_line) };
        let window = (self.longest_line / ROUND_TRIPS).clamp(least, least * WINDOWS_MAX);
        loop {
            let (_, link) = match self.unanswered.len() < window {
                true => self.in_turn.pop_front()?,
                false => self.in_turn.pop_front_if(older(timing.notice_wait()))?,
            };
            if self.held.contains_key(&link) {
                self.told.push_back((now, link));
                self.unanswered.insert(link);
                return Some(link);
            }
        }
    }
}
