//! The bytes of a file that one owner has locked, and how.

use baton_protocol::{Lock, LockMode};
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Span {
    first: u64,
    last: u64,
    is_exclusive: bool,
}

/// In order, and without overlaps.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Spans(Vec<Span>);

/// The least single lock that covers them all.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Outline {
    pub first: u64,
    pub last: u64,
    pub is_exclusive: bool,
    /// All of its bytes are locked in that mode.
    pub is_whole: bool,
    /// One that is.
    pub sample: u64,
}

impl From<Outline> for Spans {
    fn from(Outline { first, last, is_exclusive, .. }: Outline) -> Spans {
        Spans(vec![Span { first, last, is_exclusive }])
    }
}

impl Spans {
    pub fn apply(&mut self, Lock { first, last, mode, .. }: Lock) {
        let met = self.0.partition_point(|it| it.last < first)
            ..self.0.partition_point(|it| it.first <= last);
        let below = self.0[met.clone()].first().filter(|it| it.first < first);
        let above = self.0[met.clone()].last().filter(|it| last < it.last);
        let is_exclusive = mode == LockMode::Exclusive;
        let new = [
            below.map(|it| Span { last: first - 1, ..*it }),
            (mode != LockMode::Unlock).then_some(Span { first, last, is_exclusive }),
            above.map(|it| Span { first: last + 1, ..*it }),
        ];
        self.0.splice(met, new.into_iter().flatten());
    }

    /// As a shard counts them, which joins those that touch.
    pub fn count(&self) -> usize {
        let touch = |one: &Span, next: &Span| {
            one.last + 1 == next.first && one.is_exclusive == next.is_exclusive
        };
        self.0.chunk_by(touch).count()
    }

    pub fn outline(&self) -> Option<Outline> {
        let (first, last) = (self.0.first()?.first, self.0.last()?.last);
        let Span { first: sample, is_exclusive, .. } =
            *self.0.iter().find(|it| it.is_exclusive).or(self.0.first())?;
        let is_whole = self.cover(&Spans(vec![Span { first, last, is_exclusive }]));
        Some(Outline { first, last, is_exclusive, is_whole, sample })
    }

    /// Whether these keep out everybody whom the others did.
    pub fn cover(&self, others: &Spans) -> bool {
        others.0.iter().all(|other| {
            let mut next = other.first;
            for ours in &self.0[self.0.partition_point(|it| it.last < next)..] {
                if next < ours.first || other.is_exclusive && !ours.is_exclusive {
                    return false;
                }
                if other.last <= ours.last {
                    return true;
                }
                next = ours.last + 1;
            }
            false
        })
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockKind;
    use baton_protocol::LockMode::*;

    use super::*;

    fn spans(steps: &[(LockMode, u64, u64)]) -> Spans {
        let mut spans = Spans::default();
        for &(mode, first, last) in steps {
            spans.apply(Lock { kind: LockKind::Range, mode, owner: 1, pid: 1, first, last });
        }
        spans
    }

    #[test]
    fn a_lock_is_covered_only_if_each_of_its_bytes_is_locked_at_least_as_strongly() {
        let lost = spans(&[(Shared, 0, u64::MAX), (Unlock, 10, 19), (Exclusive, 5, 9)]);
        assert!(
            spans(&[(Exclusive, 0, 6), (Exclusive, 7, 9), (Shared, 20, u64::MAX)]).cover(&lost)
        );
        assert!(Spans::from(lost.outline().unwrap()).cover(&lost));
        for flaw in [(Shared, 9, 9), (Unlock, 0, 0), (Unlock, 20, 20), (Unlock, u64::MAX, u64::MAX)]
        {
            assert!(!spans(&[(Exclusive, 0, u64::MAX), flaw]).cover(&lost), "{flaw:?}");
        }
    }
}
