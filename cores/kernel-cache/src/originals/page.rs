//! The original of one page, and the arithmetic of pages.

use std::ops::Range;

use super::Serial;

/// The smallest page that Linux has. A larger one is several of these.
pub const PAGE: u64 = 4096;

pub struct Original {
    fetched: Serial,
    bytes: Box<[u8]>,
    /// A write has replaced these bytes, and whatever is stored there. The page goes before the next.
    voided: Range<usize>,
    /// What it is instead if the page has missed a write through the page cache.
    if_missed: Option<Box<[u8]>>,
}

/// Why a byte of a write-back differs from its original.
#[derive(Clone, Copy, PartialEq)]
pub enum Difference {
    Stored,
    /// It has the value that a write replaced. Either the page has missed that write, or the value
    /// has been stored again.
    Unexplained,
}

impl Original {
    /// The kernel fills a short page with zeros.
    pub fn new(fetched: Serial, content: &[u8]) -> Original {
        let mut bytes = Vec::with_capacity(PAGE as usize);
        bytes.extend_from_slice(content);
        bytes.resize(PAGE as usize, 0);
        Original { fetched, bytes: bytes.into(), voided: 0..0, if_missed: None }
    }

    pub fn fetched(&self) -> Serial {
        self.fetched
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    pub fn is_in_doubt(&self) -> bool {
        self.if_missed.is_some()
    }

    /// The page has surely got these bytes.
    pub fn set(&mut self, at: usize, content: &[u8]) {
        for page in self.if_missed.iter_mut().chain([&mut self.bytes]) {
            page[at..at + content.len()].copy_from_slice(content);
        }
    }

    /// The page has got these bytes, but may have been dropped and fetched without them since.
    pub fn set_unless_missed(&mut self, at: usize, content: &[u8]) {
        self.if_missed.get_or_insert_with(|| self.bytes.clone());
        self.bytes[at..at + content.len()].copy_from_slice(content);
        self.voided = at..at + content.len();
    }

    pub fn void(&mut self, bytes: Range<u64>) {
        self.voided = bytes.start as usize..bytes.end as usize;
    }

    /// Reports each stretch of `content` that differs, and takes `content` over.
    pub fn take_stores(
        &mut self,
        at: usize,
        content: &[u8],
        mut report: impl FnMut(Range<usize>, Difference),
    ) {
        let old = &self.bytes[at..at + content.len()];
        if old != content {
            let difference = |byte: usize| match &self.if_missed {
                _ if old[byte] == content[byte] || self.voided.contains(&(at + byte)) => None,
                Some(page) if page[at + byte] == content[byte] => Some(Difference::Unexplained),
                _ => Some(Difference::Stored),
            };
            let mut start = 0;
            while start < content.len() {
                let (kind, mut rest) = (difference(start), start + 1..content.len());
                let end = rest.find(|byte| difference(*byte) != kind).unwrap_or(content.len());
                kind.into_iter().for_each(|kind| report(start..end, kind));
                start = end;
            }
        }
        self.set(at, content);
    }
}

/// The pages that these bytes touch.
pub fn indices(bytes: &Range<u64>) -> Range<u64> {
    bytes.start / PAGE..bytes.end.div_ceil(PAGE)
}

/// Cuts `data` at the ends of pages, and gives each piece its page and its offset there.
pub fn pieces(offset: u64, data: &[u8]) -> impl Iterator<Item = (u64, usize, &[u8])> {
    let end = offset + data.len() as u64;
    indices(&(offset..end)).map(move |index| {
        let (from, to) = (offset.max(index * PAGE), end.min((index + 1) * PAGE));
        (index, (from % PAGE) as usize, &data[(from - offset) as usize..(to - offset) as usize])
    })
}
