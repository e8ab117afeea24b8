//! Which of a session's changes have been answered, so that their completion records can go.

use serde::{Deserialize, Serialize};

use crate::Seq;
use crate::codec::at_most;

/// Every change before `below` has been answered, except the stragglers.
///
/// One number is nearly always enough. But a request may wait for as long as a shard is away, and
/// must not keep every later record alive on all the other shards.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermark {
    pub below: Seq,
    /// In order.
    #[serde(deserialize_with = "at_most::<_, _, { Watermark::STRAGGLERS_MAX }>")]
    pub stragglers: Vec<Seq>,
}

impl Watermark {
    /// A client sends no request further than this beyond the watermark that the link has carried.
    pub const LAG_MAX: u64 = 1024;
    pub const STRAGGLERS_MAX: usize = 1 << 16;
    /// A shard always has room for this many, and passes no more on with a transaction's commands.
    pub const FEW_STRAGGLERS: usize = 8;

    pub fn at(below: Seq) -> Watermark {
        Watermark { below, stragglers: Vec::new() }
    }

    pub fn covers(&self, seq: Seq) -> bool {
        seq < self.below && self.stragglers.binary_search(&seq).is_err()
    }

    /// The first change that it does not cover.
    pub fn floor(&self) -> Seq {
        self.stragglers.first().map_or(self.below, |first| self.below.min(*first))
    }

    /// One with no more than so many stragglers, which covers nothing that this one does not.
    pub fn cut_to(&self, most: usize) -> Watermark {
        let below = self.stragglers.get(most).map_or(self.below, |next| self.below.min(*next));
        Watermark { below, stragglers: self.stragglers.iter().take(most).copied().collect() }
    }

    pub fn is_well_formed(&self) -> bool {
        self.stragglers.len() <= Watermark::STRAGGLERS_MAX
            && self.stragglers.is_sorted_by(|a, b| a < b)
    }

    /// Comes to cover whatever either did, since watermarks may arrive in any order.
    pub fn join(&mut self, other: &Watermark) {
        let below = self.below;
        self.stragglers.retain(|seq| !other.covers(*seq));
        self.stragglers
            .extend(other.stragglers.iter().filter(|seq| (below..other.below).contains(seq)));
        self.stragglers.shrink_to_fit();
        self.below = below.max(other.below);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_join_covers_exactly_what_either_side_did() {
        let every = (0..5).flat_map(|below| (0..1u64 << below).map(move |bits| (below, bits)));
        let every: Vec<_> = every
            .map(|(below, bits)| Watermark {
                below: Seq(below),
                stragglers: (0..below).filter(|at| bits >> at & 1 == 1).map(Seq).collect(),
            })
            .collect();
        for (a, b) in every.iter().flat_map(|a| every.iter().map(move |b| (a, b))) {
            let mut joined = a.clone();
            joined.join(b);
            assert!(joined.is_well_formed());
            let cut = a.cut_to(2);
            assert!(cut.stragglers.len() <= 2 && cut.floor() == a.floor());
            assert!((0..6).map(Seq).all(|it| a.covers(it) || !cut.covers(it)));
            assert!((0..6).map(Seq).all(|it| joined.covers(it) == (a.covers(it) || b.covers(it))));
        }
    }
}
