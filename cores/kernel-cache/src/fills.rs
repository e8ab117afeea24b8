//! Which of a file's pages the kernel may have bytes in.

use std::ops::Range;

/// More stretches than this are kept as one, with all that lies between them.
const STRETCHES_MAX: usize = 64;

/// Orders the requests that have filled pages.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub struct Fill(u64);

#[derive(Default)]
pub struct Fills {
    /// Each with the last fill in it. They may overlap.
    stretches: Vec<(Range<u64>, Fill)>,
    last: Fill,
}

impl Fills {
    pub fn add(&mut self, mut bytes: Range<u64>) {
        if bytes.is_empty() {
            return;
        }
        let (is_full, new) = (self.stretches.len() == STRETCHES_MAX, bytes.clone());
        self.stretches.retain(|(old, _)| {
            let joins = is_full || old.start <= new.end && new.start <= old.end;
            if joins {
                bytes = bytes.start.min(old.start)..bytes.end.max(old.end);
            }
            !joins
        });
        self.last.0 += 1;
        self.stretches.push((bytes, self.last));
    }

    pub fn last(&self) -> Fill {
        self.last
    }

    /// A drop of all pages has ended, which began after this fill.
    pub fn dropped(&mut self, fill: Fill) {
        self.stretches.retain(|(_, last)| *last > fill);
    }

    pub fn is_empty(&self) -> bool {
        self.stretches.is_empty()
    }

    pub fn were_any(&self) -> bool {
        self.last > Fill(0)
    }

    /// The parts of these bytes that may be filled.
    pub fn within(&self, bytes: &Range<u64>) -> Vec<Range<u64>> {
        let part = |(it, _): &(Range<u64>, Fill)| it.start.max(bytes.start)..it.end.min(bytes.end);
        self.stretches.iter().map(part).filter(|it| !it.is_empty()).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_drop_spares_what_was_filled_after_it_began() {
        let mut fills = Fills::default();
        [0..10, 20..30].into_iter().for_each(|it| fills.add(it));
        let began = fills.last();
        [30..40, 50..60].into_iter().for_each(|it| fills.add(it));
        assert_eq!(fills.within(&(5..55)), [5..10, 20..40, 50..55]);
        fills.dropped(began);
        assert_eq!(fills.within(&(0..100)), [20..40, 50..60]);
        fills.dropped(fills.last());
        assert!(fills.is_empty() && fills.were_any());
    }

    #[test]
    fn many_stretches_become_one_that_misses_none() {
        let mut fills = Fills::default();
        (0..1000).for_each(|it| fills.add(it * 20..it * 20 + 10));
        assert!(fills.stretches.len() <= STRETCHES_MAX);
        assert!((0..1000).all(|it| !fills.within(&(it * 20..it * 20 + 1)).is_empty()));
    }
}
