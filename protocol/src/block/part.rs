//! A part of a block that is finer than its stripes, with the proof of just that part.
//!
//! BLAKE3's tree goes on inside a stripe, down to leaves of one KiB. So whoever has a stored stripe can leave
//! out any of its subtrees, and send their hashes instead. For each stripe that a part touches, its **proven** form has
//! the part's bytes, then those hashes from left to right, and then the stripe's stored proof.
//! A part that is whole stripes is therefore proven by just what the store has.

use std::ops::Range;

use blake3::hazmat::{
    ChainingValue, Mode, left_subtree_len, merge_subtrees_non_root, merge_subtrees_root,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{BlockHash, STRIPE, hash_subtree, object_range, proof_len, root_by_proof};
use crate::codec::Damaged;
use crate::store::StoreOp;
use crate::{BlockId, Id, WINDOW};

/// The least that can be proven.
pub const GRAIN: u32 = blake3::CHUNK_LEN as u32;

/// A range of a block's payload.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub start: u32,
    pub end: u32,
}

/// What a client asks of a block. Whoever answers sends `wanted` if there is room for it, and otherwise `needed`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PartRead {
    pub file: Id,
    pub block: BlockId,
    pub block_len: u32,
    /// A guess needs nothing.
    pub needed: Span,
    pub wanted: Span,
    /// A program is waiting for it.
    pub is_awaited: bool,
    /// How many later requests the client expects to do without, if it is sent all that it wants.
    pub saves: u8,
}

/// What a gateway says with every part, so that the next read goes where there is room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hint {
    /// For how long its answers have lately waited to be sent.
    pub queue_micros: u32,
    /// Among how many gateways the block's readers should spread, if it is more than one.
    pub width: u8,
}

impl PartRead {
    pub fn is_valid(&self) -> bool {
        let PartRead { block_len, needed, wanted, .. } = *self;
        wanted.is_provable(block_len)
            && (needed.is_empty() || needed.is_provable(block_len) && wanted.covers(needed))
    }

    /// The read of the stripes that hold all that is wanted.
    pub fn of_the_store(&self) -> StoreOp {
        let Range { start, end } = self.wanted.stored(self.block_len);
        StoreOp::GetRange { key: self.block.key(self.file), offset: start, len: end - start }
    }
}

impl Span {
    pub fn of_block(block_len: u32) -> Span {
        Span { start: 0, end: block_len }
    }

    pub fn len(self) -> u32 {
        self.end.saturating_sub(self.start)
    }

    pub fn is_empty(self) -> bool {
        self.start >= self.end
    }

    pub fn covers(self, other: Span) -> bool {
        other.is_empty() || self.start <= other.start && other.end <= self.end
    }

    pub fn within(self, other: Span) -> Span {
        Span { start: self.start.max(other.start), end: self.end.min(other.end) }
    }

    pub fn in_whole_grains(self, block_len: u32) -> Span {
        self.widened(GRAIN, block_len)
    }

    pub fn in_whole_stripes(self, block_len: u32) -> Span {
        self.widened(STRIPE as u32, block_len)
    }

    /// The numbers of the stripes that it touches.
    pub fn stripes(self) -> Range<u64> {
        super::stripes(self.start.into()..self.end.into())
    }

    /// The bytes of the stored object that hold those stripes.
    pub fn stored(self, block_len: u32) -> Range<u64> {
        object_range(self.stripes(), block_len)
    }

    fn widened(self, unit: u32, block_len: u32) -> Span {
        let end = self.end.checked_next_multiple_of(unit).unwrap_or(u32::MAX);
        Span { start: self.start - self.start % unit, end: end.min(block_len) }
    }

    fn is_provable(self, block_len: u32) -> bool {
        u64::from(block_len) <= WINDOW
            && !self.is_empty()
            && self == self.in_whole_grains(block_len)
    }

    fn each_stripe(self, block_len: u32) -> impl Iterator<Item = Span> {
        let starts = self.stripes().map(|number| (number * STRIPE) as u32);
        starts.map(move |start| Span { start, end: block_len.min(start + STRIPE as u32) })
    }

    /// Its bytes, among those of a span that covers it.
    fn among(self, outer: Span, bytes: &[u8]) -> &[u8] {
        &bytes[(self.start - outer.start) as usize..][..self.len() as usize]
    }
}

/// Makes the proven form of a part out of what was read from [`Span::stored`], unless that is short.
pub fn prove(part: Span, block_len: u32, mut stored: &[u8]) -> Option<Bytes> {
    assert!(part.is_provable(block_len));
    let mut proven = Vec::with_capacity(part.len() as usize + GRAIN as usize);
    for stripe in part.each_stripe(block_len) {
        let payload = stored.split_off(..stripe.len() as usize)?;
        proven.extend_from_slice(part.within(stripe).among(stripe, payload));
        hash_around(stripe, part, &mut |subtree| {
            if !part.covers(subtree) {
                proven.extend(hash_subtree(subtree.start.into(), subtree.among(stripe, payload)));
            }
            Some(ChainingValue::default())
        });
        proven.extend_from_slice(stored.split_off(..proof_len(block_len) as usize)?);
    }
    Some(proven.into())
}

/// Checks a part's proven form, and returns its bytes in each stripe without copying. Nothing but `hash` and
/// `block_len` has to be trusted.
pub fn check(
    hash: BlockHash,
    part: Span,
    block_len: u32,
    mut proven: Bytes,
) -> Result<Vec<Bytes>, Damaged> {
    if !part.is_provable(block_len) {
        return Err(Damaged::Truncated);
    }
    let mut take = |len: usize| (len <= proven.len()).then(|| proven.split_to(len));
    let mut read = |stripe: Span| {
        let kept = part.within(stripe);
        let bytes = take(kept.len() as usize)?;
        let mut leaf = |subtree: Span| match kept.covers(subtree) {
            true => Some(hash_subtree(subtree.start.into(), subtree.among(kept, &bytes))),
            false => take(blake3::OUT_LEN)?[..].try_into().ok(),
        };
        let root = if stripe.len() < block_len {
            let ours = hash_around(stripe, kept, &mut leaf)?;
            let proof = take(proof_len(block_len) as usize)?;
            root_by_proof(stripe.stripes().start, block_len, ours, &proof)
        } else if kept == stripe {
            Some(BlockHash(blake3::hash(&bytes).into()))
        } else {
            let [left, right] = hash_halves(stripe, kept, &mut leaf)?;
            Some(BlockHash(merge_subtrees_root(&left, &right, Mode::Hash).into()))
        };
        Some((bytes, root))
    };
    let checked = |stripe| {
        let (bytes, root) = read(stripe).ok_or(Damaged::Truncated)?;
        (root == Some(hash)).then_some(bytes).ok_or(Damaged::Hash)
    };
    let pieces = part.each_stripe(block_len).map(checked).collect::<Result<_, _>>()?;
    proven.is_empty().then_some(pieces).ok_or(Damaged::Hash)
}

type Leaf<'a> = dyn FnMut(Span) -> Option<ChainingValue> + 'a;

/// The hash of a subtree. `leaf` gives those of its largest subtrees that are wholly inside the part or wholly
/// outside, from left to right.
fn hash_around(subtree: Span, part: Span, leaf: &mut Leaf) -> Option<ChainingValue> {
    if part.covers(subtree) || part.within(subtree).is_empty() {
        return leaf(subtree);
    }
    let [left, right] = hash_halves(subtree, part, leaf)?;
    Some(merge_subtrees_non_root(&left, &right, Mode::Hash))
}

fn hash_halves(subtree: Span, part: Span, leaf: &mut Leaf) -> Option<[ChainingValue; 2]> {
    let middle = subtree.start + left_subtree_len(subtree.len().into()) as u32;
    let left = hash_around(Span { end: middle, ..subtree }, part, leaf)?;
    Some([left, hash_around(Span { start: middle, ..subtree }, part, leaf)?])
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::block::encode;

    const LENGTHS: [u32; 10] =
        [1, 1024, 1025, 5000, 65_535, 65_536, 65_537, 131_072, 300_000, WINDOW as u32];

    fn payload(len: u32) -> Vec<u8> {
        (0..len).map(|n| (n % 251) as u8).collect()
    }

    fn proven(object: &[u8], part: Span, len: u32) -> Bytes {
        let stored = part.stored(len);
        prove(part, len, &object[stored.start as usize..stored.end as usize]).unwrap()
    }

    /// They begin and end at the edges of grains, stripes and the block.
    fn parts(len: u32) -> impl Iterator<Item = Span> {
        let edges = [0, 1, 2, 3, 5, 16, 33, 63, 64, 65, 127, 130, 292, 4095].map(|it| it * GRAIN);
        let edges = move || edges.into_iter().filter(move |it| *it < len).chain([len]);
        let all = edges().flat_map(move |start| edges().map(move |end| Span { start, end }));
        all.filter(|it| !it.is_empty() && it.len() < 1 << 20)
    }

    #[test]
    fn any_grains_of_a_block_of_any_length_are_checked_by_themselves() {
        for len in LENGTHS {
            let payload = payload(len);
            let (object, hash) = encode(&[&payload]);
            for part in parts(len) {
                let proven = proven(&object, part, len);
                let proofs = part.stripes().count() * proof_len(len) as usize;
                assert!(proven.len() <= part.len() as usize + proofs + 12 * blake3::OUT_LEN);
                let bytes = check(hash, part, len, proven).unwrap().concat();
                assert!(bytes == part.among(Span::of_block(len), &payload), "{part:?} of {len}");
            }
        }
    }

    #[test]
    fn a_part_that_is_altered_short_or_from_another_place_is_refused() {
        for (len, start, end) in [(5000, 1, 3), (65_536, 62, 63), (300_000, 63, 65)] {
            let (object, hash) = encode(&[&payload(len)]);
            let part = Span { start: start * GRAIN, end: end * GRAIN };
            let genuine = proven(&object, part, len);
            for at in 0..genuine.len() {
                let mut altered = genuine.to_vec();
                altered[at] ^= 1;
                assert_eq!(check(hash, part, len, altered.into()), Err(Damaged::Hash), "{at}");
                assert_eq!(check(hash, part, len, genuine.slice(..at)), Err(Damaged::Truncated));
            }
            for other in parts(len).filter(|it| *it != part) {
                assert!(check(hash, other, len, genuine.clone()).is_err(), "{other:?}");
            }
        }
    }

    #[test]
    fn damage_in_what_is_left_out_of_a_stripe_is_noticed() {
        let (object, hash) = encode(&[&payload(300_000)]);
        let (mut damaged, part) = (object.to_vec(), Span { start: 0, end: GRAIN });
        damaged[60_000] ^= 1;
        assert_eq!(check(hash, part, 300_000, proven(&damaged, part, 300_000)), Err(Damaged::Hash));
        assert_eq!(prove(part, 300_000, &object[..STRIPE as usize]), None);
    }

    #[test]
    fn a_span_that_cannot_be_proven_is_refused() {
        let (object, hash) = encode(&[&payload(5000)]);
        for (start, end) in [(0, 0), (1, 1024), (0, 1000), (0, 5120), (2048, 1024), (0, u32::MAX)] {
            assert!(check(hash, Span { start, end }, 5000, object.clone()).is_err());
        }
    }
}
