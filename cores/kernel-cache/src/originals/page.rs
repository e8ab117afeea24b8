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
}

impl Original {
    /// The kernel fills a short page with zeros.
    pub fn new(fetched: Serial, content: &[u8]) -> Original {
        let mut bytes = Vec::with_capacity(PAGE as usize);
        bytes.extend_from_slice(content);
        bytes.resize(PAGE as usize, 0);
        Original { fetched, bytes: bytes.into(), voided: 0..0 }
    }

    pub fn fetched(&self) -> Serial {
        self.fetched
    }

    pub fn void(&mut self, bytes: Range<u64>) {
        self.voided = bytes.start as usize..bytes.end as usize;
    }

    /// Reports each stretch of `content` that has been stored into, and takes `content` over.
    pub fn take_stores(&mut self, at: usize, content: &[u8], mut report: impl FnMut(Range<usize>)) {
        let old = &mut self.bytes[at..at + content.len()];
        if old == content {
            return;
        }
        let is_stored =
            |byte: &usize| old[*byte] != content[*byte] && !self.voided.contains(&(at + byte));
        let mut bytes = 0..content.len();
        while let Some(start) = bytes.find(is_stored) {
            report(start..bytes.find(|it| !is_stored(it)).unwrap_or(content.len()));
        }
        old.copy_from_slice(content);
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
