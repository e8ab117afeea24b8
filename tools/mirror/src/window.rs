//! Turns the extents of one window of a file into pieces, with as few new bytes as can be.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use baton_protocol::codec::encode;
use baton_protocol::{Extent, Source, WINDOW};
use bytes::Bytes;

use crate::format::{Content, Item, Link, Origin, Piece, hash};

/// A window with more inline bytes than these keeps them in an object.
const INLINE_MAX: u64 = 16 << 10;

/// The item of a window, but for the object with its new bytes.
pub struct Draft {
    pieces: Vec<Piece>,
    /// `None` stands for the new object.
    links: Vec<Option<Link>>,
    /// What that object holds, in order.
    pub wanted: Vec<Extent>,
}

/// Whether its item has all of its bytes.
pub fn is_inline(extents: &[Extent]) -> bool {
    extents.iter().all(|it| it.block().is_none()) && inline_bytes(extents) <= INLINE_MAX
}

fn inline_bytes(extents: &[Extent]) -> u64 {
    extents.iter().filter(|it| it.block().is_none()).map(|it| it.len).sum()
}

/// By the numbers of their windows.
pub fn by_window(extents: impl IntoIterator<Item = Extent>) -> BTreeMap<u64, Vec<Extent>> {
    let mut windows = BTreeMap::<_, Vec<_>>::new();
    for extent in extents {
        for number in extent.offset / WINDOW..extent.end().div_ceil(WINDOW) {
            let part = extent.clipped(number * WINDOW..(number + 1) * WINDOW);
            windows.entry(number).or_default().extend(part);
        }
    }
    windows
}

struct Copied {
    link: Link,
    at: u32,
    len: u32,
}

impl Draft {
    /// `old` is what the mirror had for the same window.
    pub fn new(extents: &[Extent], old: Option<&Item>) -> Result<Draft> {
        let mut copied = BTreeMap::new();
        if let Some(old) = old {
            for piece in old.pieces()? {
                if let Content::Linked { link, at, len, origin } = piece.content {
                    let link = *old.links.get(link as usize).context("a piece has no object")?;
                    copied.insert(origin, Copied { link, at, len });
                }
            }
        }
        let stays_inline = inline_bytes(extents) <= INLINE_MAX;
        let mut draft = Draft { pieces: Vec::new(), links: Vec::new(), wanted: Vec::new() };
        let mut new_bytes = 0;
        for extent in extents {
            let (offset, len) = ((extent.offset % WINDOW) as u32, extent.len as u32);
            let origin = match &extent.source {
                Source::Hole => continue,
                Source::Inline(bytes) if stays_inline => {
                    draft.pieces.push(Piece { offset, content: Content::Here(bytes.clone()) });
                    continue;
                }
                Source::Inline(bytes) => {
                    Origin { hash: hash(&[b"inline", &bytes[..]].concat()), at: 0 }
                }
                Source::Block { hash, at, .. } => Origin { hash: hash.0, at: *at },
            };
            let covering = copied.range(..=origin).next_back().filter(|(from, it)| {
                from.hash == origin.hash && origin.at + len <= from.at.saturating_add(it.len)
            });
            let (link, at) = match covering {
                Some((from, it)) => (Some(it.link), it.at + (origin.at - from.at)),
                None => {
                    draft.wanted.push(extent.clone());
                    new_bytes += len;
                    (None, new_bytes - len)
                }
            };
            let index = draft.links.iter().position(|it| *it == link).unwrap_or_else(|| {
                draft.links.push(link);
                draft.links.len() - 1
            });
            let content = Content::Linked { link: index as u32, at, len, origin };
            draft.pieces.push(Piece { offset, content });
        }
        Ok(draft)
    }

    /// For when the source cannot give the wanted bytes.
    pub fn finish_without(mut self, key: Bytes) -> Item {
        let new = self.links.iter().position(Option::is_none).expect("some bytes were wanted");
        self.links.remove(new);
        for Piece { content, .. } in &mut self.pieces {
            match content {
                Content::Linked { link, len, .. } if *link as usize == new => {
                    *content = Content::Lost { len: *len }
                }
                Content::Linked { link, .. } => *link -= u32::from(*link as usize > new),
                _ => {}
            }
        }
        self.finish(key, None)
    }

    /// There must be a new object if any bytes were wanted.
    pub fn finish(self, key: Bytes, new: Option<Link>) -> Item {
        let links = self.links.into_iter().map(|it| it.or(new).expect("its bytes were wanted"));
        Item { key, value: encode(&self.pieces).into(), links: links.collect() }
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{BlockHash, BlockId};

    use super::*;
    use crate::format::Address;

    #[test]
    fn a_write_into_the_middle_of_a_block_copies_only_its_own_bytes() {
        let of_block = |byte, offset, len| {
            let (block, hash) = (BlockId::FIRST, BlockHash([byte; 32]));
            Extent {
                offset,
                len,
                source: Source::Block { block, at: 0, block_len: len as _, hash },
            }
        };
        let link = |batch| Link { address: Address { batch, number: 0 }, hash: [0; 32] };
        let (whole, patch) = (of_block(1, WINDOW, WINDOW), of_block(2, WINDOW + 100, 50));
        let first = Draft::new(std::slice::from_ref(&whole), None).unwrap();
        let first = first.finish(Bytes::new(), Some(link(1)));

        let part = |range| whole.clipped(range).unwrap();
        let patched = [part(0..patch.offset), patch.clone(), part(patch.end()..u64::MAX)];
        let second = Draft::new(&patched, Some(&first)).unwrap();
        assert_eq!(second.wanted, [patch]);
        let second = second.finish(Bytes::new(), Some(link(2)));
        assert_eq!(second.links, [link(1), link(2)]);
        let last = second.pieces().unwrap().remove(2).content;
        assert!(matches!(last, Content::Linked { link: 0, at: 150, .. }), "{last:?}");

        assert!(Draft::new(&patched, Some(&second)).unwrap().wanted.is_empty());
        assert_eq!(
            Draft::new(std::slice::from_ref(&whole), Some(&second)).unwrap().wanted,
            [whole]
        );
    }
}
