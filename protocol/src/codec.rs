//! One encoding for messages and stored records, and a seal for whatever goes to the store.

use std::marker::PhantomData;

use bytes::Bytes;
use serde::de::{DeserializeOwned, Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{BlockId, Level};

/// Raise with the first change to a message after a release. A connection uses the lower of its ends'.
pub const WIRE_VERSION: u16 = 21;
/// The oldest that this release still speaks.
pub const OLDEST_WIRE_VERSION: u16 = 20;

const SEAL: usize = 10;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Damaged {
    #[error("it is missing")]
    Missing,
    #[error("it is cut short")]
    Truncated,
    #[error("its checksum does not match")]
    Checksum,
    #[error("its hash does not match, so it has rotted or been forged")]
    Hash,
    #[error("it cannot be decoded")]
    Malformed,
    #[error("it is in store format {0}, and this program reads none before {first}", first = Level::FIRST)]
    Older(Level),
    /// No damage: whoever meets it must stop, and must not replace the object or do without it.
    #[error(transparent)]
    Newer(Newer),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Newer {
    #[error(
        "it is in store format {0}, and this program reads levels up to {newest}; run a newer release",
        newest = Level::ceiling()
    )]
    Level(Level),
    #[error("it has a kind of entry that this program does not know; run a newer release")]
    Variant,
}

pub fn encode<T: Serialize + ?Sized>(value: &T) -> Vec<u8> {
    encode_onto(value, Vec::with_capacity(96))
}

pub fn encode_onto<T: Serialize + ?Sized>(value: &T, buffer: Vec<u8>) -> Vec<u8> {
    postcard::serialize_with_flavor(value, Onto(buffer)).expect("our own types always encode")
}

/// The length of the value's encoding, found without making it.
pub fn encoded_len<T: Serialize + ?Sized>(value: &T) -> usize {
    let size = postcard::ser_flavors::Size::default();
    postcard::serialize_with_flavor(value, size).expect("our own types always encode")
}

/// Postcard's own `to_extend` copies a page or a block one byte at a time.
struct Onto(Vec<u8>);

impl postcard::ser_flavors::Flavor for Onto {
    type Output = Vec<u8>;

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // With room for a seal, so that a page is not copied again for its last ten bytes.
        self.0.reserve(bytes.len() + SEAL + 1);
        self.0.extend_from_slice(bytes);
        Ok(())
    }

    fn finalize(self) -> postcard::Result<Vec<u8>> {
        Ok(self.0)
    }
}

pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    match postcard::take_from_bytes(bytes) {
        Ok((value, [])) => Ok(value),
        _ => Err(Damaged::Malformed),
    }
}

/// For `deserialize_with`: a list of at most `MAX` items. An item can take fifty times as much room
/// in memory as on the wire, so the length of a message is not bound enough.
pub fn at_most<'de, D, T, const MAX: usize>(deserializer: D) -> Result<Vec<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct List<T, const MAX: usize>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>, const MAX: usize> Visitor<'de> for List<T, MAX> {
        type Value = Vec<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "a list of at most {MAX} items")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Vec<T>, A::Error> {
            let mut list = Vec::with_capacity(items.size_hint().unwrap_or(0).min(MAX));
            while let Some(item) = items.next_element()? {
                if list.len() == MAX {
                    return Err(A::Error::invalid_length(MAX + 1, &self));
                }
                list.push(item);
            }
            Ok(list)
        }
    }

    deserializer.deserialize_seq(List::<T, MAX>(PhantomData))
}

/// For `deserialize_with`: an option at the very end of a message. An older wire ends without it.
pub fn trailing<'de, D, T>(deserializer: D) -> Result<Option<T>, D::Error>
where
    D: Deserializer<'de>,
    T: Deserialize<'de>,
{
    struct Tail<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for Tail<T> {
        type Value = Option<T>;

        fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(formatter, "a value, or the end of the message")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Option<T>, A::Error> {
            match items.next_element::<u8>() {
                // One byte can be wrong in no other way than by being absent.
                Err(_) => Ok(None),
                Ok(Some(1..)) => items.next_element(),
                Ok(_) => Err(A::Error::custom("junk follows the message")),
            }
        }
    }

    deserializer.deserialize_tuple(2, Tail(PhantomData))
}

/// For what was stored or witnessed, and so may be from a later release.
pub fn decode_stored<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Damaged> {
    decode(bytes).map_err(|why| {
        let mut again =
            postcard::Deserializer::from_flavor(Watched { bytes, ends_in_bytes: false });
        let is_rejected = matches!(T::deserialize(&mut again), Err(postcard::Error::SerdeDeCustom));
        // Of our types, only an enum rejects a number. Ids, names and pages reject strings of bytes.
        let is_variant = is_rejected && again.finalize() == Ok(false);
        if is_variant { Damaged::Newer(Newer::Variant) } else { why }
    })
}

/// The same for a value that other bytes may follow, which it returns too.
pub fn decode_stored_start<T: DeserializeOwned>(bytes: &[u8]) -> Result<(T, &[u8]), Damaged> {
    postcard::take_from_bytes(bytes).or_else(|_| Ok((decode_stored(bytes)?, &[][..])))
}

/// Notes what was read last, since postcard's errors do not tell.
struct Watched<'a> {
    bytes: &'a [u8],
    ends_in_bytes: bool,
}

impl<'a> postcard::de_flavors::Flavor<'a> for Watched<'a> {
    type Remainder = bool;
    type Source = &'a [u8];

    fn pop(&mut self) -> postcard::Result<u8> {
        let byte = self.try_take_n(1)?[0];
        self.ends_in_bytes = false;
        Ok(byte)
    }

    fn try_take_n(&mut self, count: usize) -> postcard::Result<&'a [u8]> {
        self.ends_in_bytes = true;
        self.bytes.split_off(..count).ok_or(postcard::Error::DeserializeUnexpectedEnd)
    }

    fn finalize(self) -> postcard::Result<bool> {
        Ok(self.ends_in_bytes)
    }
}

/// The object to store under `key`, if its type is the same at every level.
pub fn seal<T: Serialize + ?Sized>(key: &str, value: &T) -> Bytes {
    Level::FIRST.seal(key, value)
}

impl Level {
    /// The object to store under `key`: the value, a level that suffices to read it, and a checksum
    /// of all three.
    pub fn seal<T: Serialize + ?Sized>(self, key: &str, value: &T) -> Bytes {
        self.seal_bytes(key, encode(value))
    }

    pub fn seal_bytes(self, key: &str, mut object: Vec<u8>) -> Bytes {
        object.extend(self.suffix());
        object.extend(self.0.to_le_bytes());
        object.extend(checksum(key, &object));
        object.into()
    }

    /// The level of an object, if its seal is whole and says more than this. Otherwise this is quick.
    pub fn passed_by(self, key: &str, object: &[u8]) -> Option<Level> {
        let (_, level, _) = split(object).filter(|(_, level, _)| *level > self)?;
        // A block has no seal, and may end in anything.
        (BlockId::from_key(key).is_none() && break_seal(key, object).is_ok()).then_some(level)
    }
}

pub fn unseal<T: DeserializeOwned>(key: &str, object: &[u8]) -> Result<T, Damaged> {
    decode_stored(unseal_bytes(key, object)?)
}

pub fn unseal_bytes<'a>(key: &str, object: &'a [u8]) -> Result<&'a [u8], Damaged> {
    match break_seal(key, object)? {
        (_, level) if level < Level::FIRST => Err(Damaged::Older(level)),
        (_, level) if level > Level::ceiling() => Err(Damaged::Newer(Newer::Level(level))),
        (value, level) => value.strip_suffix(level.suffix()).ok_or(Damaged::Malformed),
    }
}

fn break_seal<'a>(key: &str, object: &'a [u8]) -> Result<(&'a [u8], Level), Damaged> {
    let (value, level, sum) = split(object).ok_or(Damaged::Truncated)?;
    let is_whole = *sum == checksum(key, &object[..object.len() - sum.len()]);
    is_whole.then_some((value, level)).ok_or(Damaged::Checksum)
}

fn split(object: &[u8]) -> Option<(&[u8], Level, &[u8; 8])> {
    let (covered, sum) = object.split_last_chunk()?;
    let (value, level) = covered.split_last_chunk()?;
    Some((value, Level(u16::from_le_bytes(*level)), sum))
}

fn checksum(key: &str, bytes: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(bytes, xxh3_64(key.as_bytes())).to_le_bytes()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_with_too_long_a_list_is_malformed() {
        use crate::message::{Cap, HANDLED_MAX, Request};
        use crate::{Id, Op, Seq};
        let handling = |count| {
            let (handled, op) = (vec![Cap::Home(Id::ROOT); count], Op::Locate { id: Id::ROOT });
            encode(&Request {
                seq: Seq(1),
                answered_below: Seq(1),
                age: 0,
                handled,
                permit: None,
                has_locks: false,
                op,
            })
        };
        assert!(decode::<Request>(&handling(HANDLED_MAX)).is_ok());
        assert_eq!(decode::<Request>(&handling(HANDLED_MAX + 1)), Err(Damaged::Malformed));
    }

    #[test]
    fn a_touch_arrives_as_one() {
        use crate::{AttrChange, Id, Op};
        let change = |is_touch| Op::SetAttr {
            id: Id::ROOT,
            change: AttrChange { is_touch, ..AttrChange::default() },
        };
        for wire in OLDEST_WIRE_VERSION..=WIRE_VERSION {
            let mut sent = change(true);
            sent.fit_to_wire(wire);
            let mut arrived: Op = decode(&encode(&sent)).unwrap();
            arrived.take_off_wire();
            assert_eq!(arrived, change(true));
        }
    }

    #[test]
    fn a_later_level_or_variant_is_newer_and_nothing_else_is() {
        use crate::{Entry, Id};
        let next = Level(Level::NEWEST.0 + 1);
        let read = |object: Bytes| unseal::<Entry>("k", &object);
        assert_eq!(read(Level::NEWEST.seal("k", &Entry::ROOT)), Ok(Entry::ROOT));
        assert_eq!(read(next.seal("k", &Entry::ROOT)), Err(Damaged::Newer(Newer::Level(next))));
        assert_eq!(read(seal("k", &(Id::ROOT, 1, 99u8))), Err(Damaged::Newer(Newer::Variant)));
        assert_eq!(read(seal("k", &(Bytes::from_static(&[3]), 1, 0))), Err(Damaged::Malformed));
        assert_eq!(read(seal("k", &(Id::ROOT, 1))), Err(Damaged::Malformed));
        assert_eq!(read(next.seal("other", &Entry::ROOT)), Err(Damaged::Checksum));

        let block = BlockId::FIRST.key(Id::ROOT);
        assert_eq!(Level::NEWEST.passed_by("k", &next.seal("k", &())), Some(next));
        assert_eq!(Level::NEWEST.passed_by("k", &next.seal("other", &())), None);
        assert_eq!(Level::NEWEST.passed_by(&block, &next.seal(&block, &())), None);
    }

    #[test]
    fn any_flipped_bit_or_a_wrong_key_breaks_the_seal() {
        let object = seal("log/0/7", "a record");
        assert_eq!(unseal("log/0/7", &object), Ok("a record".to_string()));
        assert_eq!(unseal::<String>("log/0/8", &object), Err(Damaged::Checksum));
        for bit in 0..object.len() * 8 {
            let mut damaged = object.to_vec();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert_eq!(unseal::<String>("log/0/7", &damaged), Err(Damaged::Checksum));
        }
    }
}
