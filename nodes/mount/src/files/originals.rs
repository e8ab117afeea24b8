//! What each page of a file that may be mapped for writing held when the kernel was given it.
//!
//! The kernel writes a dirty page back whole, and does not say which bytes were stored. The others
//! may be older than what another mount has synced since. Comparing the page with its original
//! finds the stores, so that only they are written. No I/O happens here.

use std::collections::BTreeMap;
use std::ops::Range;

use baton_fuse::NodeId;
use bytes::Bytes;
use parking_lot::Mutex;

const PAGE: usize = 4096;
/// This is 256 MiB. A page whose original has been pushed out is written back whole.
const PAGES_MAX: usize = 64 << 10;
/// Stores with fewer bytes than this between them are written as one, so that a page makes few extents.
const GAP_MIN: usize = 64;

/// A node, and an offset in its file.
type Key = (u64, u64);

#[derive(Default)]
pub struct Originals(Mutex<Table>);

#[derive(Default)]
struct Table {
    /// Each page has a serial number, which tells its age.
    pages: BTreeMap<Key, (u64, Bytes)>,
    by_age: BTreeMap<u64, Key>,
    last: u64,
}

/// Which of the bytes in a write-back were stored.
pub struct Stores(Vec<bool>);

impl Originals {
    /// The kernel now has `data` at `offset`, which begins a page, and zeros from there up to `len`.
    pub fn remember(&self, node: NodeId, offset: u64, data: &[u8], len: usize) {
        for start in (0..len).step_by(PAGE) {
            let mut page = data[start.min(data.len())..data.len().min(start + PAGE)].to_vec();
            page.resize(PAGE, 0);
            self.0.lock().insert((node.0, offset + start as u64), page.into());
        }
    }

    /// `None` if none of the pages has an original. A page that has none counts as stored throughout.
    pub fn compare(&self, node: NodeId, offset: u64, pages: &[u8]) -> Option<Stores> {
        let (mut stored, mut knows_any) = (Vec::with_capacity(pages.len()), false);
        for (at, page) in (offset..).step_by(PAGE).zip(pages.chunks(PAGE)) {
            let original = self.0.lock().pages.get(&(node.0, at)).map(|(_, it)| it.clone());
            knows_any |= original.is_some();
            match original {
                Some(original) => stored.extend(page.iter().zip(&original).map(|(a, b)| a != b)),
                None => stored.extend(page.iter().map(|_| true)),
            }
        }
        knows_any.then_some(Stores(stored))
    }

    pub fn forget(&self, node: NodeId) {
        let table = &mut *self.0.lock();
        for (_, (age, _)) in table.pages.extract_if((node.0, 0)..=(node.0, u64::MAX), |_, _| true) {
            table.by_age.remove(&age);
        }
    }
}

impl Table {
    fn insert(&mut self, key: Key, page: Bytes) {
        self.last += 1;
        self.by_age.insert(self.last, key);
        if let Some((age, _)) = self.pages.insert(key, (self.last, page)) {
            self.by_age.remove(&age);
        } else if self.pages.len() > PAGES_MAX {
            let (_, oldest) = self.by_age.pop_first().expect("every page has an age");
            self.pages.remove(&oldest);
        }
    }
}

impl Stores {
    /// The bytes that the file has now, which may end early, with the stores in `pages` laid over them.
    pub fn merge(&self, pages: &[u8], current: &[u8]) -> Bytes {
        let mut merged = current.to_vec();
        merged.resize(pages.len(), 0);
        for ((byte, page), is_stored) in merged.iter_mut().zip(pages).zip(&self.0) {
            *byte = if *is_stored { *page } else { *byte };
        }
        merged.into()
    }

    pub fn spans(&self) -> Vec<Range<usize>> {
        let mut spans: Vec<Range<usize>> = Vec::new();
        for at in (0..self.0.len()).filter(|at| self.0[*at]) {
            match spans.last_mut() {
                Some(last) if at - last.end < GAP_MIN => last.end = at + 1,
                _ => spans.push(at..at + 1),
            }
        }
        spans
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NODE: NodeId = NodeId(2);

    #[test]
    fn only_the_stores_in_a_page_replace_what_the_file_has_now() {
        let originals = Originals::default();
        originals.remember(NODE, 0, &[b'o'; 200], PAGE);
        let mut page = [b'o'; 200];
        (page[1], page[3], page[199]) = (b'A', b'A', b'A');
        let stores = originals.compare(NODE, 0, &page).unwrap();
        assert_eq!(stores.spans(), [1..4, 199..200]);
        assert_eq!(stores.merge(&page, b"BBBBB")[..6], *b"BABAB\0");
    }

    #[test]
    fn a_page_whose_original_was_pushed_out_counts_as_stored_throughout() {
        let originals = Originals::default();
        originals.remember(NODE, 0, &[], PAGE * (PAGES_MAX + 1));
        let spans = originals.compare(NODE, 0, &[0; 2 * PAGE]).unwrap().spans();
        assert_eq!(spans, vec![0..PAGE; 1]);
        originals.forget(NODE);
        assert!(originals.compare(NODE, PAGE as u64, &[0; PAGE]).is_none());
    }
}
