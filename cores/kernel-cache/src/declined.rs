//! The kernel's guesses that a mount has declined to fetch of one file.
//!
//! A fault asks for 4 MiB around its page, and does not say which that is. If we fail such a request, the kernel asks
//! for the page alone. But the other pages then stay in its cache, empty, and each later use asks for only one of them.
//! So they are dropped once the file turns out to be wanted in bulk. None of this concerns what a page holds.

use std::ops::Range;

use rangemap::RangeSet;

/// A guess of no more than this costs about as much as the requests that would replace it.
const CHEAP: u64 = 128 << 10;
/// A request for one page is taken to cost as much as fetching this, while there is a crowd.
const REQUEST_BYTES: u64 = 32 << 10;
/// Once the crowd has gone, a file is asked for page by page only so often.
const PAGES_MAX: u64 = 32;
/// So many pages in order show a stream.
const STREAM: u32 = 3;
const RANGES_MAX: usize = 1024;

/// Whether gateways have had no bandwidth to spare.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Crowd {
    None,
    Lately,
    Now,
}

#[derive(Debug, Default, PartialEq, Eq)]
pub enum Ruling {
    #[default]
    Fetch,
    Decline,
    /// Fetch it, and have the kernel drop these pages, so that it guesses again.
    Relent(Vec<Range<u64>>),
}

#[derive(Default)]
pub struct Declined(Option<Box<Record>>);

#[derive(Default)]
struct Record {
    /// The kernel may have empty pages there.
    bytes: RangeSet<u64>,
    /// Since the file was opened: the bytes that were declined, and the fetches among such bytes.
    spared: u64,
    pages: u64,
    /// Where the last of those ended, and how many in a row had followed on.
    run: (u64, u32),
    has_relented: bool,
}

impl Declined {
    /// `crowd` is [`Crowd::None`] for a fetch that may not be a fault's. Nothing is declined twice, so
    /// the request that follows a failure is never failed, whatever its size.
    pub fn rule_on(&mut self, fetch: Range<u64>, crowd: Crowd) -> Ruling {
        let len = fetch.end - fetch.start;
        if let Some(record) = &mut self.0
            && record.bytes.overlaps(&fetch)
        {
            record.pages += 1;
            record.run =
                (fetch.end, if record.run.0 == fetch.start { record.run.1 + 1 } else { 1 });
            if record.goes_on(crowd) {
                return Ruling::Fetch;
            }
            record.has_relented = true;
            return Ruling::Relent(std::mem::take(&mut record.bytes).into_iter().collect());
        } else if len <= CHEAP || crowd == Crowd::None {
            return Ruling::Fetch;
        }
        let record = self.0.get_or_insert_default();
        if !record.goes_on(crowd) || record.bytes.len() >= RANGES_MAX {
            return Ruling::Fetch;
        }
        record.bytes.insert(fetch);
        record.spared += len;
        Ruling::Decline
    }

    /// The next program may use the file in another way.
    pub(crate) fn closed(&mut self) {
        let bytes = self.0.take().map(|it| it.bytes).filter(|it| !it.is_empty());
        self.0 = bytes.map(|bytes| Box::new(Record { bytes, ..Record::default() }));
    }
}

impl Record {
    fn goes_on(&self, crowd: Crowd) -> bool {
        let pages_max = match crowd {
            Crowd::None => 0,
            Crowd::Lately => PAGES_MAX,
            Crowd::Now => PAGES_MAX.max(self.spared / REQUEST_BYTES),
        };
        !self.has_relented && self.run.1 < STREAM && self.pages < pages_max
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Range<u64> = 0..4 << 20;

    /// How many of these pages are fetched alone after a guess has been declined.
    fn fetched_alone(
        declined: &mut Declined,
        pages: impl Iterator<Item = u64>,
        crowd: Crowd,
    ) -> usize {
        assert_eq!(declined.rule_on(WINDOW, Crowd::Now), Ruling::Decline);
        let mut rulings = pages.map(|page| declined.rule_on(page << 12..(page + 1) << 12, crowd));
        let alone = rulings.position(|it| it == Ruling::Relent(vec![WINDOW])).unwrap();
        assert_eq!(declined.rule_on(WINDOW, Crowd::Now), Ruling::Fetch);
        declined.closed();
        alone + 1
    }

    #[test]
    fn guesses_are_declined_until_the_file_is_wanted_in_bulk_or_the_crowd_has_gone() {
        let (mut declined, scattered) = (Declined::default(), || (1..1000).step_by(3));
        assert_eq!(fetched_alone(&mut declined, 0..1000, Crowd::Now), 3);
        assert_eq!(fetched_alone(&mut declined, scattered(), Crowd::Now), 128);
        assert_eq!(fetched_alone(&mut declined, scattered(), Crowd::Lately), 32);
        assert_eq!(fetched_alone(&mut declined, scattered(), Crowd::None), 1);
        assert!(declined.0.is_none());
    }

    #[test]
    fn nothing_is_declined_twice_nor_without_a_crowd_nor_if_it_is_short() {
        let mut declined = Declined::default();
        assert_eq!(declined.rule_on(WINDOW, Crowd::None), Ruling::Fetch);
        assert_eq!(declined.rule_on(0..CHEAP, Crowd::Now), Ruling::Fetch);
        assert_eq!(declined.rule_on(WINDOW, Crowd::Now), Ruling::Decline);
        declined.closed();
        assert_eq!(declined.rule_on(0..2 << 20, Crowd::Now), Ruling::Fetch);
    }
}
