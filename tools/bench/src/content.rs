//! What every file should hold, worked out from its path, so that any process can check any read.

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// An endless run of bytes that no other file, and no other seed, shares.
#[derive(Clone, Copy, Debug)]
pub struct Content(u64);

impl Content {
    pub fn of(seed: u64, path: &str) -> Content {
        Content(xxh3_64_with_seed(path.as_bytes(), seed))
    }

    /// A size in `least..=most` that is always the same for this file.
    pub fn size_between(self, least: u64, most: u64) -> u64 {
        least + self.0 % (most - least + 1)
    }

    fn word(self, index: u64) -> u64 {
        let mixed = (self.0 ^ index).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        mixed ^ (mixed >> 29)
    }

    pub fn bytes(self, offset: u64, len: u64) -> Bytes {
        let skipped = (offset % 8) as usize;
        let mut words = vec![0; (skipped + len as usize).next_multiple_of(8)];
        for (index, word) in (offset / 8..).zip(words.chunks_exact_mut(8)) {
            word.copy_from_slice(&self.word(index).to_le_bytes());
        }
        Bytes::from(words).slice(skipped..skipped + len as usize)
    }

    /// Checks a read that should have returned `len` bytes.
    pub fn check(self, offset: u64, len: u64, data: &[u8]) -> Result<()> {
        ensure!(data.len() as u64 == len, "read {} bytes at {offset}, not {len}", data.len());
        self.check_part(offset, data)
    }

    /// Checks a read of a file that may still be growing.
    pub fn check_part(self, offset: u64, data: &[u8]) -> Result<()> {
        let expected = self.bytes(offset, data.len() as u64);
        if expected != data {
            let same = expected.iter().zip(data).take_while(|(a, b)| a == b).count();
            bail!("byte {} is wrong", offset + same as u64);
        }
        Ok(())
    }

    /// For a file that is overwritten in place. Every byte tells its version.
    pub fn version(self, version: u32, len: u64) -> Bytes {
        self.bytes(0, len).iter().map(|byte| byte ^ version as u8).collect()
    }

    /// The oldest version in a read, when none after `newest` can have been written. A read that
    /// races with a write may mix two versions, as it does on a local disk.
    pub fn oldest_version(self, newest: u32, len: u64, data: &[u8]) -> Result<u32> {
        ensure!(data.len() as u64 == len, "read {} bytes, not {len}", data.len());
        let plain = self.bytes(0, len);
        let ages = plain.iter().zip(data).map(|(a, b)| (newest as u8).wrapping_sub(a ^ b));
        let (least, most) = ages.fold((u8::MAX, 0), |(l, m), age| (l.min(age), m.max(age)));
        ensure!(
            most - least <= 1 && u32::from(most) <= newest,
            "it is no version that was written"
        );
        Ok(newest - u32::from(most))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_piece_is_the_same_however_it_is_cut() {
        let content = Content::of(1, "a");
        assert_eq!(content.bytes(13, 50), content.bytes(0, 100).slice(13..63));
        assert!(content.check(13, 50, &Content::of(2, "a").bytes(13, 50)).is_err());
        assert!(content.check(13, 50, &content.bytes(13, 49)).is_err());
    }

    #[test]
    fn a_torn_read_counts_as_its_older_version_and_noise_as_none() {
        let content = Content::of(1, "a");
        let torn = [&content.version(300, 64)[..20], &content.version(299, 64)[20..]].concat();
        assert_eq!(content.oldest_version(301, 64, &torn).unwrap(), 299);
        assert!(content.oldest_version(301, 64, &[0; 64]).is_err());
    }
}
