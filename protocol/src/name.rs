use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::Error;

/// One step of a path: 1 to 255 bytes without `/` or NUL, and neither `.` nor `..`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct Name(#[serde(serialize_with = "as_text_for_people")] Bytes);

/// JSON gets a string, unless the name is not UTF-8.
fn as_text_for_people<S: serde::Serializer>(name: &Bytes, to: S) -> Result<S::Ok, S::Error> {
    match to.is_human_readable().then(|| str::from_utf8(name)) {
        Some(Ok(text)) => to.serialize_str(text),
        _ => name.serialize(to),
    }
}

/// A name's place in its directory, and so its `readdir` cookie, whatever splits or moves.
/// It lies in `3..2^63`. A directory refuses a second name with the same hash.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct NameHash(pub u64);

impl Name {
    pub fn new(bytes: impl AsRef<[u8]>) -> Result<Name, Error> {
        Bytes::copy_from_slice(bytes.as_ref()).try_into()
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.0
    }

    pub fn hashed(&self) -> NameHash {
        NameHash::of(&self.0)
    }
}

impl NameHash {
    pub fn of(name: &[u8]) -> NameHash {
        NameHash((xxhash_rust::xxh3::xxh3_64(name) >> 1).max(3))
    }
}

impl TryFrom<Bytes> for Name {
    type Error = Error;

    fn try_from(bytes: Bytes) -> Result<Name, Error> {
        match &bytes[..] {
            long if long.len() > 255 => Err(Error::NameTooLong),
            b"" | b"." | b".." => Err(Error::Invalid),
            name if name.contains(&b'/') || name.contains(&0) => Err(Error::Invalid),
            _ => Ok(Name(bytes)),
        }
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        String::from_utf8_lossy(&self.0).fmt(f)
    }
}

impl fmt::Debug for Name {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "\"{self}\"")
    }
}
