//! Immutable blocks of file data, and how a reader checks a part of one.
//!
//! An extent holds the BLAKE3 hash of its block's payload. BLAKE3 hashes a tree, and a stripe of
//! 64 KiB is one of its subtrees. In the stored object each stripe is followed by its proof: the
//! hashes of the sibling subtrees on the way from the stripe to the root. So one ranged read
//! fetches a tile together with all that is needed to check it, and neither the store nor any
//! cache or machine on the way has to be trusted. A gateway can prove [finer parts](part).

pub mod part;

use std::fmt;
use std::ops::Range;

use blake3::hazmat::{
    ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root,
};
use bytes::{BufMut, Bytes, BytesMut};
use serde::{Deserialize, Serialize};

pub use self::part::{Hint, PartRead, Span};
use crate::WINDOW;
use crate::codec::Damaged;

pub const STRIPE: u64 = 64 << 10;
/// The length of the object that holds the largest block.
pub const OBJECT_MAX: u64 = WINDOW + WINDOW / STRIPE * proof_len(WINDOW as u32);

/// Stands in a proof at a level where a subtree has no sibling, so that all proofs are equally long.
const NO_SIBLING: ChainingValue = [0; blake3::OUT_LEN];

/// The plain BLAKE3 hash of a block's payload.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlockHash(pub [u8; blake3::OUT_LEN]);

impl fmt::Debug for BlockHash {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.0[..4].iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

/// Returns the object to store, and the hash for the extents that use it. The payload is the
/// pieces, one after another.
pub fn encode(pieces: &[impl AsRef<[u8]>]) -> (Bytes, BlockHash) {
    let len = pieces.iter().map(|piece| piece.as_ref().len() as u32).sum();
    let all = stripes(0..u64::from(len));
    let mut object = BytesMut::with_capacity(object_range(all.clone(), len).end as usize);
    let mut done = 0;
    for mut rest in pieces.iter().map(AsRef::as_ref) {
        while !rest.is_empty() {
            let (part, after) = rest.split_at(rest.len().min((STRIPE - done % STRIPE) as usize));
            object.put_slice(part);
            (done, rest) = (done + part.len() as u64, after);
            if done % STRIPE == 0 || done == u64::from(len) {
                object.put_bytes(0, proof_len(len) as usize);
            }
        }
    }
    if all.end <= 1 {
        let hash = BlockHash(blake3::hash(&object).into());
        return (object.freeze(), hash);
    }

    // Where each stripe's payload lies in the object. Its proof follows it.
    let payloads: Vec<Range<usize>> = all
        .map(|number| object_range(number..number + 1, len))
        .map(|range| range.start as usize..(range.end - proof_len(len)) as usize)
        .collect();
    let mut level: Vec<ChainingValue> = (payloads.iter().zip(0..))
        .map(|(payload, number)| hash_subtree(number * STRIPE, &object[payload.clone()]))
        .collect();
    for height in 0.. {
        for (number, payload) in payloads.iter().enumerate() {
            let sibling = level.get((number >> height) ^ 1).unwrap_or(&NO_SIBLING);
            object[payload.end + height * sibling.len()..][..sibling.len()]
                .copy_from_slice(sibling);
        }
        if level.len() == 2 {
            break;
        }
        let parent = |children: &[ChainingValue]| match children {
            [left, right] => merge_subtrees_non_root(left, right, Mode::Hash),
            only => only[0],
        };
        level = level.chunks(2).map(parent).collect();
    }
    (object.freeze(), BlockHash(merge_subtrees_root(&level[0], &level[1], Mode::Hash).into()))
}

/// The stripes that hold a range of the payload.
pub fn stripes(payload: Range<u64>) -> Range<u64> {
    payload.start / STRIPE..payload.end.div_ceil(STRIPE)
}

/// The bytes of the object that hold those stripes and their proofs.
pub fn object_range(stripes: Range<u64>, block_len: u32) -> Range<u64> {
    let (payload_end, proof) = ((stripes.end * STRIPE).min(block_len.into()), proof_len(block_len));
    stripes.start * (STRIPE + proof)..payload_end + stripes.end * proof
}

/// Checks what was read from [`object_range`], and returns each stripe's payload without copying.
pub fn decode(
    hash: BlockHash,
    stripes: Range<u64>,
    block_len: u32,
    mut read: Bytes,
) -> Result<Vec<Bytes>, Damaged> {
    let [start, end] = [stripes.start, stripes.end].map(|it| (it * STRIPE) as u32);
    let stored = object_range(stripes, block_len);
    read.truncate(stored.end.saturating_sub(stored.start) as usize);
    part::check(hash, Span { start, end: end.min(block_len) }, block_len, read)
}

/// One hash for each level of the tree above the stripes. A block of one stripe needs no proof.
const fn proof_len(block_len: u32) -> u64 {
    let height = (block_len as u64).div_ceil(STRIPE).next_power_of_two().ilog2();
    height as u64 * blake3::OUT_LEN as u64
}

fn hash_subtree(offset: u64, payload: &[u8]) -> ChainingValue {
    blake3::Hasher::new().set_input_offset(offset).update(payload).finalize_non_root()
}

/// The hash that a block of several stripes has, if the stripe at this place has our hash and its proof is genuine.
fn root_by_proof(
    mut place: u64,
    block_len: u32,
    mut ours: ChainingValue,
    proof: &[u8],
) -> Option<BlockHash> {
    let (top, below) = proof.as_chunks().0.split_last()?;
    let mut last_place = (u64::from(block_len) - 1) / STRIPE;
    for sibling in below {
        if place % 2 == 1 {
            ours = merge_subtrees_non_root(sibling, &ours, Mode::Hash);
        } else if place < last_place {
            ours = merge_subtrees_non_root(&ours, sibling, Mode::Hash);
        } else if *sibling != NO_SIBLING {
            return None;
        }
        (place, last_place) = (place / 2, last_place / 2);
    }
    let (left, right) = if place == 0 { (&ours, top) } else { (top, &ours) };
    Some(BlockHash(merge_subtrees_root(left, right, Mode::Hash).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn payload(len: u64) -> Vec<u8> {
        (0..len).map(|n| (n % 251) as u8).collect()
    }

    fn read(object: &Bytes, stripe: u64, len: u32) -> Bytes {
        let range = object_range(stripe..stripe + 1, len);
        object.slice(range.start as usize..range.end as usize)
    }

    #[test]
    fn every_stripe_of_a_block_of_any_length_is_checked_by_itself_against_the_plain_hash() {
        let lengths = (1..=18).chain([33, 63, 64]).flat_map(|n| [n * STRIPE, n * STRIPE - 65_535]);
        for len in lengths {
            let payload = payload(len);
            let (object, hash) = encode(&payload.chunks(999).collect::<Vec<_>>());
            assert_eq!(hash.0, *blake3::hash(&payload).as_bytes(), "{len}");
            assert_eq!(object.len() as u64 == OBJECT_MAX, len == WINDOW);
            for (stripe, number) in payload.chunks(STRIPE as usize).zip(0..) {
                let read = read(&object, number, len as u32);
                assert!(decode(hash, number..number + 1, len as u32, read).unwrap() == [stripe]);
            }
        }
    }

    #[test]
    fn a_forged_misplaced_altered_or_short_stripe_is_refused() {
        const LEN: u32 = 300_000;
        let mut payload = payload(LEN.into());
        let (object, hash) = encode(&[&payload]);
        let check = |stripe: u64, read| decode(hash, stripe..stripe + 1, LEN, read);

        payload[70_000] ^= 1;
        let (forged, _) = encode(&[&payload]);
        assert_eq!(check(1, read(&forged, 1, LEN)), Err(Damaged::Hash));
        assert_eq!(check(1, read(&object, 2, LEN)), Err(Damaged::Hash));
        assert_eq!(check(1, read(&object, 1, LEN).slice(..9)), Err(Damaged::Truncated));

        // The last stripe has no sibling at two of the three levels.
        let last = read(&object, 4, LEN);
        for at in last.len() - 100..last.len() {
            let mut altered = last.to_vec();
            altered[at] ^= 1;
            assert_eq!(check(4, altered.into()), Err(Damaged::Hash), "{at}");
        }
    }
}
