use super::Case;
use super::fates::Fate;
use crate::history::{Op, Time};

type TopTwo<R, T> = [Option<(R, T)>; 2];

/// Answers "of all that had happened before this moment, which ranks highest?" in log time.
pub struct Latest<R, T> {
    /// By moment: the two highest so far.
    steps: Vec<(Time, TopTwo<R, T>)>,
}

impl<R: Ord + Copy, T: Copy> Latest<R, T> {
    /// Takes (moment, rank, item).
    pub fn new(items: impl IntoIterator<Item = (Time, R, T)>) -> Self {
        let mut items: Vec<_> = items.into_iter().collect();
        items.sort_by_key(|&(moment, ..)| moment);
        let mut top: TopTwo<R, T> = [None, None];
        let step = |(moment, rank, item)| {
            if top[0].is_none_or(|(first, _)| rank > first) {
                top = [Some((rank, item)), top[0]];
            } else if top[1].is_none_or(|(second, _)| rank > second) {
                top[1] = Some((rank, item));
            }
            (moment, top)
        };
        Latest { steps: items.into_iter().map(step).collect() }
    }

    pub fn before(&self, moment: Time) -> Option<(R, T)> {
        self.two_before(moment).next()
    }

    pub fn two_before(&self, moment: Time) -> impl Iterator<Item = (R, T)> {
        let count = self.steps.partition_point(|&(at, _)| at < moment);
        self.steps[..count].last().into_iter().flat_map(|&(_, top)| top).flatten()
    }
}

/// Answers "of all the writes that this read must see, which ranks highest?".
pub struct Owed<R, T> {
    due: Latest<R, T>,
    returned: Latest<R, T>,
    synced: Latest<R, T>,
}

impl<R: Ord + Copy, T: Copy> Owed<R, T> {
    /// Takes (when it is due or has been seen, its fate, rank, item).
    pub fn new<'h>(writes: impl Iterator<Item = (Time, Fate<'h>, R, T)> + Clone) -> Self {
        Owed {
            due: Latest::new(writes.clone().map(|(due, _, rank, item)| (due, rank, item))),
            returned: Latest::new(writes.clone().map(|(_, fate, rank, it)| (fate.due, rank, it))),
            synced: Latest::new(writes.map(|(_, fate, rank, it)| (fate.synced_by(), rank, it))),
        }
    }

    pub(super) fn to(&self, read: &Op, case: &Case) -> Option<(R, T)> {
        // The history has moved the beginning of a read through a mapping back by its lag.
        let begin = read.begin + read.call.lag();
        let returned = self.returned.before(read.begin).filter(|_| case.is_told_of_writes(read));
        let owed = [self.synced.before(begin), returned, self.due.before(case.horizon(read))];
        owed.into_iter().flatten().max_by_key(|&(rank, _)| rank)
    }
}
