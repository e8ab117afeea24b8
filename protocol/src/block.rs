//! Immutable blocks of file data. Each stripe has its own checksum, so that a tile can be read
//! and checked without the rest. The checksum covers the key and the position as well, so the
//! right bytes in the wrong place fail too.

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::codec::Damaged;

pub const STRIPE: u64 = 64 << 10;
const SUM: u64 = 8;

fn checksum(key: &str, stripe: u64, payload: &[u8]) -> [u8; SUM as usize] {
    xxh3_64_with_seed(payload, xxh3_64(key.as_bytes()) ^ stripe).to_le_bytes()
}

/// The object to store under `key`.
pub fn encode(key: &str, payload: &[u8]) -> Bytes {
    encode_pieces(key, &[payload])
}

/// Like [`encode`], for a payload that is not in one piece.
pub fn encode_pieces(key: &str, pieces: &[impl AsRef<[u8]>]) -> Bytes {
    let len: u64 = pieces.iter().map(|piece| piece.as_ref().len() as u64).sum();
    let mut object = BytesMut::with_capacity((len + len.div_ceil(STRIPE) * SUM) as usize);
    let mut done = 0;
    for mut rest in pieces.iter().map(AsRef::as_ref) {
        while !rest.is_empty() {
            let (number, filled) = (done / STRIPE, done % STRIPE);
            let (part, after) = rest.split_at(rest.len().min((STRIPE - filled) as usize));
            object.put_slice(part);
            (done, rest) = (done + part.len() as u64, after);
            if done % STRIPE == 0 || done == len {
                let sum = checksum(key, number, &object[(number * (STRIPE + SUM)) as usize..]);
                object.put_slice(&sum);
            }
        }
    }
    object.freeze()
}

/// The stripes that hold a range of the payload.
pub fn stripes(payload: Range<u64>) -> Range<u64> {
    payload.start / STRIPE..payload.end.div_ceil(STRIPE)
}

/// The bytes of the object that hold those stripes.
pub fn object_range(stripes: Range<u64>, block_len: u32) -> Range<u64> {
    let payload_end = (stripes.end * STRIPE).min(block_len.into());
    stripes.start * (STRIPE + SUM)..payload_end + stripes.end * SUM
}

/// Checks what was read from [`object_range`], and returns each stripe's payload without copying.
pub fn decode(
    key: &str,
    stripes: Range<u64>,
    block_len: u32,
    mut read: Bytes,
) -> Result<Vec<Bytes>, Damaged> {
    stripes
        .map(|number| {
            let len = u64::from(block_len).saturating_sub(number * STRIPE).min(STRIPE) as usize;
            if read.len() < len + SUM as usize {
                return Err(Damaged::Truncated);
            }
            let (payload, sum) = (read.split_to(len), read.split_to(SUM as usize));
            (sum[..] == checksum(key, number, &payload)).then_some(payload).ok_or(Damaged::Checksum)
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tile_is_read_and_checked_by_itself() {
        let payload: Vec<u8> = (0..200_000u32).map(|n| (n % 251) as u8).collect();
        let object = encode("data/a", &payload);
        assert_eq!(encode_pieces("data/a", &payload.chunks(999).collect::<Vec<_>>()), object);
        let wanted = stripes(140_000..200_000);
        let range = object_range(wanted.clone(), 200_000);
        let read = object.slice(range.start as usize..range.end as usize);

        let tile = decode("data/a", wanted.clone(), 200_000, read.clone()).unwrap();
        assert_eq!(tile.concat(), payload[2 * STRIPE as usize..]);
        assert_eq!(decode("data/b", wanted.clone(), 200_000, read.clone()), Err(Damaged::Checksum));
        assert_eq!(decode("data/a", wanted, 200_000, read.slice(..9)), Err(Damaged::Truncated));
    }
}
