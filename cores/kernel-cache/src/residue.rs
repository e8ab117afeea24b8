//! How many bytes of one file the kernel may still have, and where. It does not say when it lets a page go.

use std::ops::Range;

const REGION: u64 = 32 << 20;

#[derive(Clone, Copy)]
struct Region {
    start: u64,
    bytes: u64,
    /// The number of its last fetch.
    fetched: u64,
}

/// By default nothing is known, as of the pages that another process has fetched.
#[derive(Default)]
pub struct Residue {
    is_known: bool,
    /// In order.
    regions: Vec<Region>,
    bytes: u64,
    fetches: u64,
}

impl Residue {
    pub fn none() -> Residue {
        Residue { is_known: true, ..Residue::default() }
    }

    pub fn bytes(&self) -> Option<u64> {
        self.is_known.then_some(self.bytes)
    }

    pub fn fetches(&self) -> u64 {
        self.fetches
    }

    pub fn fetched(&mut self, bytes: Range<u64>) {
        self.fetches += 1;
        for start in (bytes.start / REGION * REGION..bytes.end).step_by(REGION as usize) {
            let at = self.regions.partition_point(|it| it.start < start);
            if self.regions.get(at).is_none_or(|it| it.start != start) {
                self.regions.insert(at, Region { start, bytes: 0, fetched: 0 });
            }
            let region = &mut self.regions[at];
            let more = bytes.end.min(start + REGION) - bytes.start.max(start);
            let more = more.min(REGION - region.bytes);
            (region.bytes, region.fetched) = (region.bytes + more, self.fetches);
            self.bytes += more;
        }
    }

    /// Whatever the first so many `fetches` have brought of these bytes has been dropped.
    pub fn dropped(&mut self, bytes: &Range<u64>, fetches: u64) {
        let is_gone = |it: &mut Region| {
            it.fetched <= fetches && bytes.start <= it.start && it.start + REGION <= bytes.end
        };
        self.bytes -= self.regions.extract_if(.., is_gone).map(|it| it.bytes).sum::<u64>();
        self.is_known |= *bytes == (0..u64::MAX);
    }

    /// The stretches that were fetched longest ago, and have at least so many bytes together, or else the whole file.
    pub fn oldest(&self, bytes: u64) -> Vec<Range<u64>> {
        if self.bytes().is_none_or(|all| all <= bytes) {
            return Vec::from_iter(std::iter::once(0..u64::MAX));
        }
        let (mut regions, mut found) = (self.regions.clone(), 0);
        regions.sort_unstable_by_key(|it| it.fetched);
        let is_needed = |it: &Region| {
            found += it.bytes;
            found - it.bytes < bytes
        };
        regions.into_iter().take_while(is_needed).map(|it| it.start..it.start + REGION).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_oldest_region_goes_first_and_one_that_is_fetched_during_its_drop_still_counts() {
        let mut residue = Residue::none();
        for bytes in [2 * REGION..3 * REGION, 2 * REGION..3 * REGION, REGION - 10..REGION + 20] {
            residue.fetched(bytes);
        }
        assert_eq!(residue.bytes(), Some(REGION + 30));
        let oldest = residue.oldest(1);
        assert_eq!(oldest, [const { 2 * REGION..3 * REGION }]);
        residue.dropped(&oldest[0], residue.fetches());
        assert_eq!(residue.bytes(), Some(30));

        let began = residue.fetches();
        residue.fetched(0..5);
        residue.dropped(&(0..u64::MAX), began);
        assert_eq!(residue.bytes(), Some(15));
    }
}
