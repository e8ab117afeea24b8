//! What the log says of its own writers: their fences and, for those of release 0.2.0, where a fence has
//! cut off edits that may have been [answered early](baton_protocol::witness).

use std::collections::VecDeque;

use baton_protocol::message::Reach;
use baton_protocol::witness::WitnessId;
use serde::{Deserialize, Serialize};

/// The most inode numbers that release 0.2.0 drew ahead of the store while it answered early. A directory
/// takes an inode number too, so this also bounds the serial numbers of subdirectories. A blind
/// fence skips this many of both.
pub const NUMBERS_AT_RISK: u64 = 1 << 18;
const CUTS_KEPT: usize = 64;
/// A client that has not heard from a shard for more starts than this must be mounted again.
const FENCES_KEPT: usize = 4096;

pub type WitnessPair = [WitnessId; 2];

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Terms {
    /// The term of the last fence.
    pub current: u64,
    /// The LSN of the last edit of that term.
    pub lsn: u64,
    pub witnesses: Option<WitnessPair>,
    /// The terms that blind fences have ended, each with its last edit that was kept.
    cuts: VecDeque<(u64, u64)>,
    /// Blind fences that ended terms up to this one have been forgotten.
    forgotten_through: u64,
    /// The last fences, each at its position.
    pub fences: VecDeque<Reach>,
}

impl Terms {
    /// A fence has ended the current term.
    pub fn begin(&mut self, fence: Reach) {
        self.fences.push_back(fence);
        if self.fences.len() > FENCES_KEPT {
            self.fences.pop_front();
        }
        (self.current, self.lsn, self.witnesses) = (fence.term, 0, None);
    }

    /// Whether the log lacks something that a client has seen, in this term or an earlier one, or may
    /// lack it, because that term is too long ago to tell.
    pub fn has_forgotten(&self, seen: Reach) -> bool {
        let is_ours = self.fences.iter().any(|it| (it.term, it.began) == (seen.term, seen.began));
        !is_ours || self.fences.iter().any(|it| seen.term < it.term && seen.position > it.position)
    }

    /// The current term is being ended without word from its witnesses.
    pub(super) fn cut(&mut self) {
        self.cuts.push_back((self.current, self.lsn));
        if self.cuts.len() > CUTS_KEPT {
            self.forgotten_through = self.cuts.pop_front().map_or(0, |(term, _)| term);
        }
    }

    pub fn blind_fences_remembered(&self) -> usize {
        self.cuts.len()
    }
}
