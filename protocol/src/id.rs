//! Identity. An [`Id`] is a path in the birth tree, so routing by prefix needs no I/O.

use std::fmt;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

macro_rules! typed_id {
    ($(#[$doc:meta])* $name:ident($inner:ty), $format:literal) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, $format, self.0)
            }
        }
    };
}

typed_id!(
    /// One core, one log, and the subtrees it owns. Shard 0 owns everything at first.
    ShardId(u16), "{}"
);
typed_id!(
    /// One life of one client, chosen by it at random. Never zero.
    SessionId(u64), "{:016x}"
);
typed_id!(
    /// One boot of one machine. Its programs can outlive any of its mounts, and use all of them.
    Machine(u64), "{:016x}"
);
typed_id!(
    /// Numbers the requests of a session, from 1.
    Seq(u64), "{}"
);
typed_id!(
    /// Names one hold of a session on a file: the [`Seq`] of the request that took it.
    Token(u64), "{}"
);
typed_id!(
    /// The stable `st_ino`. Never used twice.
    Ino(u64), "{}"
);

impl Machine {
    /// Mounts that share a kernel count as different machines if they are given different names.
    pub fn new(boot_id: &str, name: &str) -> Machine {
        Machine(xxhash_rust::xxh3::xxh3_64(format!("{boot_id} {name}").as_bytes()))
    }
}

impl ShardId {
    pub const LIMIT: u16 = 1024;
}

impl Ino {
    pub const ROOT: Ino = Ino(1);

    /// Shards draw from disjoint ranges, with `counter` starting at 1.
    pub fn drawn(shard: ShardId, counter: u64) -> Ino {
        Ino(counter * u64::from(ShardId::LIMIT) + u64::from(shard.0))
    }
}

/// Names one move for ever: the exporter logs the number before anybody hears of it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct MoveId {
    pub exporter: ShardId,
    pub number: u64,
}

const CAPACITY: usize = 31;
/// Leaves room below the deepest subtree for one more step that is numbered by an [`Ino`].
const SUBTREE_MAX: usize = CAPACITY - 9;

const FILE: u64 = 0;
const SUBTREE: u64 = 1;
const DEEP_DIRECTORY: u64 = 2;
/// Only ever the first step.
const VOLUME: u64 = 3;

/// The id of the directory in which a thing was created, plus a serial number. It never changes.
///
/// Each step is a LEB128 number, so one id lies under another exactly when its bytes start with
/// the other's, and everything under an id follows it in order. Depth is capped: once an id is too
/// long to extend, all that is created below it is born directly in it, and moves with it.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Id {
    bytes: [u8; CAPACITY],
    len: u8,
}

impl Default for Id {
    fn default() -> Id {
        Id::ROOT
    }
}

impl Id {
    pub const ROOT: Id = Id { bytes: [0; CAPACITY], len: 0 };

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.len)]
    }

    /// Accepts only what [`Id::file`] and its siblings can make.
    pub fn from_bytes(bytes: &[u8]) -> Option<Id> {
        let mut id = Id::ROOT;
        for step in bytes.split_inclusive(|byte| byte & 0x80 == 0) {
            let number = (step.len() <= 9).then(|| decode_step(step))?;
            let fits = match number & 3 {
                SUBTREE => id.as_bytes().len() + step.len() <= SUBTREE_MAX,
                VOLUME => id == Id::ROOT && number >> 2 > 0,
                _ => true,
            };
            if !fits || !id.is_subtree() {
                return None;
            }
            id = id.extended(number);
        }
        (id.as_bytes() == bytes).then_some(id)
    }

    /// The id of anything but a directory that is created in this directory.
    pub fn file(self, ino: Ino) -> Id {
        self.alloc_dir().extended(ino.0 << 2 | FILE)
    }

    /// The id of this directory's `serial`th subdirectory.
    pub fn subdirectory(self, serial: u64, ino: Ino) -> Id {
        self.is_subtree()
            .then(|| self.extended(serial << 2 | SUBTREE))
            .filter(|id| id.as_bytes().len() <= SUBTREE_MAX)
            .unwrap_or_else(|| self.alloc_dir().extended(ino.0 << 2 | DEEP_DIRECTORY))
    }

    /// The id of the `serial`th [volume](crate::volume), from 1.
    pub fn of_volume(serial: u64) -> Id {
        Id::ROOT.extended(serial << 2 | VOLUME)
    }

    /// The volume that this is, or is in.
    pub fn volume(&self) -> Option<Id> {
        let bytes = Some(self.as_bytes()).filter(|_| u64::from(self.bytes[0]) & 3 == VOLUME)?;
        let first = bytes.split_inclusive(|byte| byte & 0x80 == 0).next()?;
        Some(Id::ROOT.extended(decode_step(first)))
    }

    pub fn is_volume(&self) -> bool {
        self.last_step().is_some_and(|(_, number)| number & 3 == VOLUME)
    }

    pub fn is_directory(&self) -> bool {
        self.last_step().is_none_or(|(_, number)| number & 3 != FILE)
    }

    /// Whether this is a directory that can move by itself.
    pub fn is_subtree(&self) -> bool {
        self.last_step().is_none_or(|(_, number)| matches!(number & 3, SUBTREE | VOLUME))
    }

    /// The directory whose pages hold this inode: a directory itself, or a file's birthplace.
    pub fn home(self) -> Id {
        if self.is_directory() { self } else { self.birthplace().unwrap_or(self) }
    }

    /// The directory in which the things that are created in this one are born.
    pub fn alloc_dir(self) -> Id {
        if self.is_subtree() { self } else { self.birthplace().unwrap_or(self) }
    }

    pub fn birthplace(self) -> Option<Id> {
        let (start, _) = self.last_step()?;
        let mut id = self;
        id.bytes[start..].fill(0);
        id.len = start as u8;
        Some(id)
    }

    /// This id, then each of its prefixes up to the root.
    pub fn lineage(self) -> impl Iterator<Item = Id> {
        std::iter::successors(Some(self), |id| id.birthplace())
    }

    /// Tells a file from the others in its home. For a file it is also its [`Ino`].
    pub fn serial(&self) -> u64 {
        self.last_step().map_or(0, |(_, number)| number >> 2)
    }

    /// Tells a directory in a volume from the others that were born in the same one, and orders them.
    pub fn rank(&self) -> u64 {
        self.serial() << 1 | u64::from(self.is_subtree())
    }

    /// True of the prefix itself too.
    pub fn is_under(&self, prefix: &Id) -> bool {
        self.as_bytes().starts_with(prefix.as_bytes())
    }

    fn last_step(&self) -> Option<(usize, u64)> {
        let (_, before) = self.as_bytes().split_last()?;
        let start = before.iter().rposition(|byte| byte & 0x80 == 0).map_or(0, |end| end + 1);
        Some((start, decode_step(&self.as_bytes()[start..])))
    }

    fn extended(mut self, mut number: u64) -> Id {
        loop {
            let more = number >= 0x80;
            self.bytes[usize::from(self.len)] = (number & 0x7f) as u8 | u8::from(more) << 7;
            self.len += 1;
            number >>= 7;
            if !more {
                return self;
            }
        }
    }
}

fn decode_step(step: &[u8]) -> u64 {
    step.iter().rev().fold(0, |number, byte| number << 7 | u64::from(byte & 0x7f))
}

/// The order of the bytes, taken as two numbers, since ids are the keys of most maps.
impl Ord for Id {
    #[inline]
    fn cmp(&self, other: &Id) -> std::cmp::Ordering {
        let head = |id: &Id| id.bytes.first_chunk().copied().map(u128::from_be_bytes);
        let tail = |id: &Id| (id.bytes.last_chunk().copied().map(u128::from_be_bytes), id.len);
        head(self).cmp(&head(other)).then_with(|| tail(self).cmp(&tail(other)))
    }
}

impl PartialOrd for Id {
    #[inline]
    fn partial_cmp(&self, other: &Id) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl std::hash::Hash for Id {
    fn hash<H: std::hash::Hasher>(&self, state: &mut H) {
        state.write(self.as_bytes());
    }
}

/// `i` and the bytes in hexadecimal, as in the keys of the store.
impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("i")?;
        self.as_bytes().iter().try_for_each(|byte| write!(f, "{byte:02x}"))
    }
}

impl fmt::Debug for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl std::str::FromStr for Id {
    type Err = crate::Error;

    fn from_str(text: &str) -> Result<Id, crate::Error> {
        let parse = || {
            let hex = text.strip_prefix('i')?;
            let byte = |at: usize| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok();
            Id::from_bytes(&(0..hex.len()).step_by(2).map(byte).collect::<Option<Vec<u8>>>()?)
        };
        parse().ok_or(crate::Error::Invalid)
    }
}

impl Serialize for Id {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if serializer.is_human_readable() {
            serializer.collect_str(self)
        } else {
            serializer.serialize_bytes(self.as_bytes())
        }
    }
}

impl<'de> Deserialize<'de> for Id {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Id, D::Error> {
        let id = if deserializer.is_human_readable() {
            String::deserialize(deserializer)?.parse().ok()
        } else {
            Id::from_bytes(<&[u8]>::deserialize(deserializer)?)
        };
        id.ok_or_else(|| de::Error::custom("not an id"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_lives_in_the_directory_where_it_was_born() {
        let shot = Id::ROOT.subdirectory(1, Ino(2000)).subdirectory(300, Ino(3000));
        let frame = shot.file(Ino(1 << 40));
        assert!(frame.is_under(&shot) && !frame.is_directory());
        assert_eq!((frame.home(), shot.home(), frame.serial()), (shot, shot, 1 << 40));
        assert_eq!(frame.to_string().parse(), Ok(frame));
    }

    #[test]
    fn an_id_tells_its_volume() {
        let show = Id::of_volume(300);
        let frame = show.subdirectory(1, Ino(2)).file(Ino(3));
        assert!(show.is_volume() && show.is_subtree() && !frame.home().is_volume());
        assert_eq!([show, frame].map(|it| it.volume()), [Some(show); 2]);
        assert_eq!([Id::ROOT, Id::ROOT.subdirectory(300, Ino(2))].map(|it| it.volume()), [None; 2]);
        assert_eq!(frame.to_string().parse(), Ok(frame));
    }

    #[test]
    fn a_very_deep_tree_shares_its_deepest_subtree() {
        let mut dir = Id::ROOT;
        for depth in 1..500 {
            dir = dir.subdirectory(1, Ino((1 << 55) + depth));
            assert_eq!(Id::from_bytes(dir.as_bytes()), Some(dir));
        }
        assert!(dir.is_directory() && !dir.is_subtree());
        assert_eq!(dir.file(Ino(7)).home(), dir.alloc_dir());
        assert_eq!(dir.alloc_dir().lineage().count(), SUBTREE_MAX + 1);
    }

    #[test]
    fn bytes_that_no_shard_could_have_made_are_not_an_id() {
        let under_a_file = [4, 5];
        for junk in [&[0x85][..], &[0x85, 0], &[3], &[5, 7], &under_a_file, &[5; 40], &[0xff; 12]] {
            assert_eq!(Id::from_bytes(junk), None, "{junk:?}");
        }
    }
}
