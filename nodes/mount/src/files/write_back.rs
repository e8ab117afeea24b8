//! Keeps the write-back of a mapped page from undoing a `write` to the same page.
//!
//! A `write` bypasses the page cache, so we drop the pages that it covers afterwards. But a mapping
//! may have fetched and dirtied such a page a moment before the write took effect. The kernel then
//! writes the whole page back, old bytes included. So each change stays on record here until its
//! pages are gone, and is laid over every write-back that arrives meanwhile.

use std::ops::Range;
use std::sync::Arc;

use baton_fuse::NodeId;
use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::RwLock;

use crate::convert::Result;

/// A change to a file's bytes that did not go through the page cache.
#[derive(Clone, PartialEq)]
pub struct Bypass {
    pub range: Range<u64>,
    /// `None` stands for zeros.
    pub data: Option<Bytes>,
}

impl Bypass {
    pub fn write(offset: u64, data: Bytes) -> Bypass {
        Bypass { range: offset..offset + data.len() as u64, data: Some(data) }
    }

    fn lay_over(&self, offset: u64, pages: Bytes) -> Bytes {
        let start = self.range.start.max(offset);
        let end = self.range.end.min(offset + pages.len() as u64);
        if start >= end {
            return pages;
        }
        let within = |base: u64| (start - base) as usize..(end - base) as usize;
        let mut pages = BytesMut::from(pages);
        match &self.data {
            Some(data) => pages[within(offset)].copy_from_slice(&data[within(self.range.start)]),
            None => pages[within(offset)].fill(0),
        }
        pages.freeze()
    }
}

/// The [`Bypasses`] of the files that are being written just now.
#[derive(Default)]
pub struct BypassTable(Mutex<FxHashMap<NodeId, Arc<Bypasses>>>);

impl BypassTable {
    pub fn of(&self, node: NodeId) -> Arc<Bypasses> {
        let mut table = self.0.lock();
        // Before the table grows, it sheds the files that nobody is writing any more.
        if table.len() == table.capacity() {
            table.retain(|_, bypasses| Arc::strong_count(bypasses) > 1);
        }
        table.entry(node).or_default().clone()
    }
}

/// The changes to one file whose pages are still being dropped. The kernel locks the inode for
/// each, so there is more than one only when a caller has been killed.
#[derive(Default)]
pub struct Bypasses(RwLock<Vec<Bypass>>);

impl Bypasses {
    /// Makes a change, and has its pages dropped. No write-back runs while the change is made.
    /// Returns where the change landed.
    pub async fn make(
        &self,
        change: impl Future<Output = Result<Bypass>>,
        drop_pages: impl AsyncFnOnce(Range<u64>),
    ) -> Result<Range<u64>> {
        let mut on_record = self.0.write().await;
        let bypass = change.await?;
        on_record.push(bypass.clone());
        drop(on_record);
        drop_pages(bypass.range.clone()).await;
        let mut on_record = self.0.write().await;
        let at = on_record.iter().position(|other| other.range == bypass.range);
        on_record.remove(at.expect("only its maker takes a change off the record"));
        Ok(bypass.range)
    }

    pub async fn write_back<T>(
        &self,
        offset: u64,
        pages: Bytes,
        write: impl AsyncFnOnce(Bytes) -> T,
    ) -> T {
        let on_record = self.0.read().await;
        write(on_record.iter().fold(pages, |pages, bypass| bypass.lay_over(offset, pages))).await
    }
}

#[cfg(test)]
mod tests {
    use futures::executor::block_on;

    use super::*;

    #[test]
    fn a_page_that_is_written_back_while_it_is_dropped_keeps_the_write() {
        let bypasses = Bypasses::default();
        let written_back = || bypasses.write_back(100, "old page".into(), async |pages| pages);
        let write = async { Ok(Bypass::write(98, "..new".into())) };
        let dropping = async |_| assert_eq!(written_back().await, "new page");
        block_on(bypasses.make(write, dropping)).unwrap();
        assert_eq!(block_on(written_back()), "old page");
    }
}
