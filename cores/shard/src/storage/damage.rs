//! The pages that are known to be missing or corrupt, and the dirty keys that wait for them.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use baton_protocol::{Id, Region, Tick};

use crate::format::{Key, PageId};
use crate::state::Dirty;

/// After this long, work that needs a damaged page has it read again, in case it has been put back.
const BELIEVED_FOR: Duration = Duration::from_secs(1);
/// After this much longer, the page is read again even if nothing needs it.
const RECHECK: Duration = Duration::from_secs(4);
/// Beyond this many records, those that no dirty key waits for are forgotten.
const RECORDS_MAX: usize = 1 << 14;

/// What is wrong with a missing head of which nobody can say, for now, whether it should be there.
pub const IN_DOUBT: &str = "it is missing, and its parent cannot say whether it should be";

struct Record {
    why: String,
    keys: Range<Key>,
    believed_until: Tick,
    stranded_bytes: usize,
}

#[derive(Default)]
pub struct DamagedPages {
    records: BTreeMap<PageId, Record>,
    stranded_bytes: usize,
}

impl DamagedPages {
    /// Records that `page`, which holds `keys`, is damaged. Returns whether that is news.
    pub fn insert(
        &mut self,
        (page, keys): (PageId, Range<Key>),
        why: String,
        dirty: &Dirty,
        now: Tick,
    ) -> bool {
        let is_news = !self.records.contains_key(&page);
        if is_news && self.records.len() >= RECORDS_MAX {
            self.records.retain(|_, it| it.stranded_bytes > 0 || now < it.believed_until);
        }
        // A head's record covers its leaves, and no dirty key may be counted twice.
        self.remove_in(page.home, |other| other == page || page.leaf.is_none());
        let stranded_bytes = dirty.bytes_of(page.home, keys.clone());
        self.stranded_bytes += stranded_bytes;
        self.records
            .insert(page, Record { why, keys, believed_until: now + BELIEVED_FOR, stranded_bytes });
        is_news
    }

    /// Forgets those damaged pages of a home for which `is_over` returns true.
    pub fn remove_in(&mut self, home: Id, is_over: impl Fn(PageId) -> bool) {
        let over: Vec<_> = self.pages_of(home).filter(|page| is_over(*page)).collect();
        for record in over.iter().filter_map(|page| self.records.remove(page)) {
            self.stranded_bytes -= record.stranded_bytes;
        }
    }

    pub fn forget(&mut self, region: &Region) {
        self.records.retain(|page, _| !region.contains(&page.home));
        self.stranded_bytes = self.records.values().map(|record| record.stranded_bytes).sum();
    }

    /// Whether the page was found damaged so recently that reading it again is pointless.
    pub fn is_believed(&self, page: PageId, now: Tick) -> bool {
        self.records.get(&page).is_some_and(|record| now < record.believed_until)
    }

    pub fn is_in_doubt(&self, home: Id) -> bool {
        self.records.get(&PageId::head(home)).is_some_and(|record| record.why == IN_DOUBT)
    }

    pub fn is_any_in(&self, home: Id) -> bool {
        self.pages_of(home).next().is_some()
    }

    /// Whether some of these keys of a home belong in a damaged page.
    pub fn holds_any(&self, home: Id, keys: Range<Key>) -> bool {
        let mut damaged = self.pages_of(home).map(|page| &self.records[&page].keys);
        damaged.any(|held| held.start < keys.end && keys.start < held.end)
    }

    /// The dirty bytes that cannot be written back until their pages are put back.
    pub fn stranded_bytes(&self) -> usize {
        self.stranded_bytes
    }

    pub fn due_for_recheck(&self, now: Tick) -> impl Iterator<Item = PageId> {
        let due = self.records.iter().filter(move |(_, it)| it.believed_until + RECHECK <= now);
        due.map(|(page, _)| *page)
    }

    /// Each page's key in the store, and what is wrong with it.
    pub fn list(&self) -> impl Iterator<Item = (String, String)> {
        self.records.iter().map(|(page, record)| (page.key(), record.why.clone()))
    }

    pub fn count(&self) -> usize {
        self.records.len()
    }

    fn pages_of(&self, home: Id) -> impl Iterator<Item = PageId> {
        let from_head = self.records.range(PageId::head(home)..).map(|(page, _)| *page);
        from_head.take_while(move |page| page.home == home)
    }
}
