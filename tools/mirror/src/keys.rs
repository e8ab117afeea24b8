//! The keys of a snapshot's map. They sort as a walk meets them: a home's own, and then those under each child.
//!
//! A key begins with one **step** for each directory from below the volume's top to its home, by birth. A step is the
//! count of the bytes of the directory's [rank](Id::rank), and those bytes. All numbers are big-endian.
//!
//! | After the steps | Value |
//! |---|---|
//! | 0, 0 | The directory's inode |
//! | 0, 1, the name's hash | The name, and what it leads to |
//! | 0, 2, the serial, 0 | A file's inode |
//! | 0, 2, the serial, 1, a number | The pieces of that window of the file |
//! | 0, 3, a rank | None. That child was born before the snapshot was taken |

use std::ops::Range;

use baton_protocol::changes::Place;
use baton_protocol::{Id, NameHash};
use bytes::Bytes;

use crate::format::Position;

/// Beyond every key.
pub const END: Bytes = Bytes::from_static(&[u8::MAX]);

/// The start of the keys of one home.
#[derive(Clone)]
pub struct Prefix(Vec<u8>);

impl Prefix {
    pub fn of(home: Id) -> Prefix {
        match home.birthplace().filter(|_| !home.is_volume()) {
            Some(birthplace) => Prefix::of(birthplace).below(home.rank()),
            None => Prefix(Vec::new()),
        }
    }

    fn below(mut self, rank: u64) -> Prefix {
        let zeros = ((rank | 1).leading_zeros() / 8) as usize;
        self.0.push(8 - zeros as u8);
        self.0.extend(&rank.to_be_bytes()[zeros..]);
        self
    }

    fn own(&self, kind: u8, number: u64, rest: &[u8]) -> Bytes {
        [&self.0[..], &[0, kind], &number.to_be_bytes(), rest].concat().into()
    }

    pub fn directory(&self) -> Bytes {
        [&self.0[..], &[0, 0]].concat().into()
    }

    pub fn name(&self, hash: NameHash) -> Bytes {
        self.own(1, hash.0, &[])
    }

    pub fn names_from(&self, hash: NameHash) -> Range<Bytes> {
        self.name(hash)..self.file(0)
    }

    pub fn file(&self, serial: u64) -> Bytes {
        self.own(2, serial, &[0])
    }

    pub fn window(&self, serial: u64, number: u64) -> Bytes {
        self.own(2, serial, &[&[1], &number.to_be_bytes()[..]].concat())
    }

    pub fn windows_from(&self, serial: u64, number: u64) -> Range<Bytes> {
        self.window(serial, number)..self.own(2, serial, &[2])
    }

    pub fn born(&self, rank: u64) -> Bytes {
        self.own(3, rank, &[])
    }
}

pub fn inode(id: Id) -> Bytes {
    let home = Prefix::of(id.home());
    if id.is_directory() { home.directory() } else { home.file(id.serial()) }
}

/// That of a name, a window or a child.
pub fn last_number(key: &[u8]) -> u64 {
    key.last_chunk().copied().map_or(0, u64::from_be_bytes)
}

/// This key, and no other.
pub fn only(key: Bytes) -> Range<Bytes> {
    let next = [&key[..], &[0]].concat().into();
    key..next
}

impl Position {
    pub fn at(home: Id, place: Place) -> Option<Position> {
        Some(match place {
            Place::Directory => Position::Directory { home },
            Place::Name(NameHash(hash)) => Position::Name { home, hash },
            Place::File(serial) => Position::File { home, serial },
            Place::Child(rank) => Position::Child { home, rank },
            Place::End => return None,
        })
    }

    /// A walk has met every key before this one when it gets here.
    pub fn key(self) -> Bytes {
        match self {
            Position::Directory { home } => Prefix::of(home).directory(),
            Position::Name { home, hash } => Prefix::of(home).name(NameHash(hash)),
            Position::File { home, serial } => Prefix::of(home).file(serial),
            Position::Window { file, number } => {
                Prefix::of(file.home()).window(file.serial(), number)
            }
            Position::Child { home, rank } => Prefix::of(home).below(rank).0.into(),
        }
    }

    /// Itself, and where the walk goes on in all that lies above it.
    pub fn with_the_rest(self) -> Vec<Position> {
        let (home, rest_of_home) = match self {
            Position::Window { file, .. } => {
                (file.home(), Some(Position::File { home: file.home(), serial: file.serial() + 1 }))
            }
            Position::Directory { home }
            | Position::Name { home, .. }
            | Position::File { home, .. }
            | Position::Child { home, .. } => (home, None),
        };
        let after = |it: Id| Some(Position::Child { home: it.birthplace()?, rank: it.rank() + 1 });
        let above = home.lineage().take_while(|it| !it.is_volume()).filter_map(after);
        [self].into_iter().chain(rest_of_home).chain(above).collect()
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn keys_sort_as_a_walk_meets_them() {
        let top = Id::of_volume(300);
        let [few, many] = [100, 129].map(|serial| top.subdirectory(serial, Ino(9)));
        let file = few.file(Ino(255));
        let keys = [
            inode(top),
            Prefix::of(top).name(NameHash(3)),
            Prefix::of(top).born(many.rank()),
            Position::Child { home: top, rank: 0 }.key(),
            Position::Child { home: top, rank: few.rank() }.key(),
            inode(few),
            inode(file),
            Position::Window { file, number: 0 }.key(),
            Position::Window { file, number: 256 }.key(),
            Prefix::of(few).windows_from(255, 0).end,
            inode(few.file(Ino(256))),
            inode(few.subdirectory(1 << 55, Ino(9))),
            inode(many),
            END,
        ];
        assert!(keys.is_sorted_by(|a, b| a < b));
        let rest = Position::Window { file, number: 1 }.with_the_rest();
        assert!(rest.len() == 3 && rest.is_sorted_by_key(|it| it.key()));
    }
}
