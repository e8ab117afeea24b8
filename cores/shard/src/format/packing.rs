//! The compact form of a run of entries. It gives back exactly what it was given, for any keys and values.
//!
//! A name is stored without its hash, in the order of inode numbers, where it resembles its neighbours.
//! An inode is stored as its difference from the one before. The numbers go into `rows`, and whatever
//! a compressor can shorten into `text`.
//!
//! Each row begins with a byte, whose lowest two bits give its kind. Numbers, keys, ids and strings are
//! as postcard writes them.
//!
//! | Kind | The rest of the row | What it takes from the text |
//! |---|---|---|
//! | 0 | Any key | Its value, as a string |
//! | 1 | An extent's key, and its value as a string | |
//! | 2, a name | The step from the last name's inode number | With bit 4, what follows that number in the value. With bit 5, the id; otherwise that is a file's in the last id's birthplace. Then the name and `/` |
//! | 3, an inode | The step from the last inode's key. With bit 5, new *ways*. Then the differences | With bit 4, what follows the first 14 numbers of the value |
//!
//! The step is 1,024 and left out, unless bit 2 says that it is stored in multiples of that, or bit 3
//! that it is stored as it is. Without bit 4, a value ends as the last of its kind did.
//! The ways have two bits for each of the 14 numbers. The lower compares it with the number before it,
//! or the first with the key's, and not with the last inode's. The higher says that a signed difference
//! is stored.
//! A section starts from zeros, empty strings and the root.

use baton_protocol::codec::{Damaged, encode_onto};
use baton_protocol::{Id, Ino, NameHash, ShardId};
use serde::{Deserialize, Serialize};

use super::SERIAL_LIMIT;
use super::page::{Key, Page};

/// The lowest two bits of a row's first byte.
const KIND: u8 = 3;
const OTHER: u8 = 0;
const EXTENT: u8 = 1;
const NAME: u8 = 2;
const INODE: u8 = 3;
/// The inode number is not the next that the last one's shard has drawn.
const SKIPS: u8 = 1 << 2;
/// It is from another shard.
const JUMPS: u8 = 1 << 3;
/// The value ends otherwise than the last of its kind.
const NEW_REST: u8 = 1 << 4;
/// A name's id does not follow from the last, or an inode has other [`Way`]s.
const NEW_FORM: u8 = 1 << 5;

const STRIDE: i64 = ShardId::LIMIT as i64;
/// A stored inode begins with so many numbers.
const FIELDS: usize = 14;

/// How one field of an inode is stored, in two bits.
type Way = u32;
/// It is compared with the field before it, and not with the same field of the last inode.
const FROM_LEFT: Way = 1;
const DIFFERS: Way = 2;

#[derive(Default)]
pub struct Streams<T> {
    pub rows: T,
    pub text: T,
}

/// What the packer and the unpacker remember of the last name and the last inode.
struct Last<'a> {
    named: u64,
    birthplace: Id,
    name_rest: &'a [u8],
    serial: u64,
    fields: [u64; FIELDS],
    ways: Way,
    inode_rest: &'a [u8],
}

const START: Last = Last {
    named: 0,
    birthplace: Id::ROOT,
    name_rest: &[],
    serial: 0,
    fields: [0; FIELDS],
    ways: 0,
    inode_rest: &[],
};

struct Named<'a> {
    name: &'a [u8],
    id: Id,
    ino: u64,
    rest: &'a [u8],
}

fn put<T: Serialize>(out: &mut Vec<u8>, value: T) {
    *out = encode_onto(&value, std::mem::take(out));
}

/// The same as [`put`], which takes a call of `memmove` for each number.
fn put_number(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

fn put_bytes(out: &mut Vec<u8>, bytes: &[u8]) {
    put_number(out, bytes.len() as u64);
    out.extend_from_slice(bytes);
}

fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, Damaged> {
    let value;
    (value, *input) = postcard::take_from_bytes(input).map_err(|_| Damaged::Malformed)?;
    Ok(value)
}

/// Takes a number only if [`put`] would write the same bytes.
fn take_exact(input: &mut &[u8]) -> Option<u64> {
    let before = *input;
    let number = take(input).ok()?;
    let len = before.len() - input.len();
    (len == 1 || before[len - 1] != 0).then_some(number)
}

fn as_name(hash: NameHash, mut rest: &[u8]) -> Option<Named<'_>> {
    let mut bytes = || take_exact(&mut rest).and_then(|len| rest.split_off(..len as usize));
    let (name, id) = (bytes()?, Id::from_bytes(bytes()?)?);
    let ino = take_exact(&mut rest)?;
    (NameHash::of(name) == hash && !name.contains(&b'/')).then_some(Named { name, id, ino, rest })
}

fn as_inode(mut rest: &[u8]) -> Option<([u64; FIELDS], &[u8])> {
    let mut fields = [0; FIELDS];
    for field in &mut fields {
        *field = take_exact(&mut rest)?;
    }
    Some((fields, rest))
}

fn file_in(birthplace: Id, ino: u64) -> Option<Id> {
    (ino < SERIAL_LIMIT).then(|| birthplace.file(Ino(ino)))
}

pub fn pack(entries: &[(Key, &[u8])]) -> Streams<Vec<u8>> {
    let (mut out, mut last, mut names) = (Streams::<Vec<u8>>::default(), START, Vec::new());
    for &(key, value) in entries {
        match key {
            Key::Name(hash) if let Some(named) = as_name(hash, value) => names.push(named),
            Key::File { serial, end: 0 } if let Some(inode) = as_inode(value) => {
                out.put_inode(&mut last, serial, inode);
            }
            // Hashes do not compress, and a file's bytes would take the shard too long.
            Key::File { end: 1.., .. } => {
                put(&mut out.rows, (EXTENT, key));
                put_bytes(&mut out.rows, value);
            }
            _ => {
                put(&mut out.rows, (OTHER, key));
                put_bytes(&mut out.text, value);
            }
        }
    }
    names.sort_by_key(|named| named.ino);
    names.iter().for_each(|named| out.put_name(&mut last, named));
    out
}

impl Streams<Vec<u8>> {
    /// Begins the row of a name or an inode. Each pair has the last one's part, and this one's.
    fn put_start<'a>(
        &mut self,
        (kind, is_new_form): (u8, bool),
        (last_ino, ino): (&mut u64, u64),
        (last_rest, rest): (&mut &'a [u8], &'a [u8]),
    ) {
        let step = ino.wrapping_sub(std::mem::replace(last_ino, ino)) as i64;
        let mut flags = kind | if is_new_form { NEW_FORM } else { 0 };
        if std::mem::replace(last_rest, rest) != rest {
            flags |= NEW_REST;
            put_bytes(&mut self.text, rest);
        }
        match step {
            STRIDE => self.rows.push(flags),
            _ if step % STRIDE == 0 => put(&mut self.rows, (flags | SKIPS, step / STRIDE)),
            _ => put(&mut self.rows, (flags | JUMPS, step)),
        }
    }

    fn put_name<'a>(&mut self, last: &mut Last<'a>, &Named { name, id, ino, rest }: &Named<'a>) {
        let is_new_form = file_in(last.birthplace, ino) != Some(id);
        self.put_start((NAME, is_new_form), (&mut last.named, ino), (&mut last.name_rest, rest));
        if is_new_form {
            put(&mut self.text, id);
            last.birthplace = id.birthplace().unwrap_or(Id::ROOT);
        }
        self.text.extend_from_slice(name);
        self.text.push(b'/');
    }

    fn put_inode<'a>(
        &mut self,
        last: &mut Last<'a>,
        serial: u64,
        (fields, rest): ([u64; FIELDS], &'a [u8]),
    ) {
        let (mut ways, mut steps, mut left) = (0, [0; FIELDS], serial);
        for (at, field) in fields.into_iter().enumerate() {
            let [down, across] = [last.fields[at], left].map(|it| field.wrapping_sub(it) as i64);
            let is_across = across.unsigned_abs() < down.unsigned_abs();
            let (way, step) = if is_across { (FROM_LEFT, across) } else { (0, down) };
            ways |= (way | if step == 0 { 0 } else { DIFFERS }) << (2 * at);
            (steps[at], left) = (step, field);
        }
        let form = (INODE, ways != last.ways);
        self.put_start(form, (&mut last.serial, serial), (&mut last.inode_rest, rest));
        if ways != last.ways {
            put(&mut self.rows, ways);
        }
        steps.into_iter().filter(|step| *step != 0).for_each(|step| put(&mut self.rows, step));
        (last.fields, last.ways) = (fields, ways);
    }
}

impl<'a> Streams<&'a [u8]> {
    /// Fails as soon as the entries [cost](Page::cost) more than `most`.
    pub fn unpack(mut self, most: usize) -> Result<Page, Damaged> {
        let (mut last, mut cost) = (START, 0);
        let (mut values, mut entries) = (Vec::with_capacity(most), Vec::with_capacity(most / 48));
        let mut names = Vec::with_capacity(most / 48);
        while let Some(&flags) = self.rows.split_off_first() {
            let start = values.len();
            let key = match flags & KIND {
                NAME => self.take_name(&mut last, flags, &mut values)?,
                INODE => self.take_inode(&mut last, flags, &mut values)?,
                kind => {
                    let key = take(&mut self.rows)?;
                    let stream = if kind == EXTENT { &mut self.rows } else { &mut self.text };
                    values.extend_from_slice(take(stream)?);
                    key
                }
            };
            cost += Page::cost(&values[start..]);
            if cost > most {
                return Err(Damaged::Malformed);
            }
            match key {
                Key::Name(hash) => names.push((hash, start as u32, values.len() as u32)),
                _ => entries.push((key, start..values.len())),
            }
        }
        // Only names are out of order, and their hashes are far quicker to sort than keys.
        names.sort_unstable_by_key(|(hash, ..)| *hash);
        let names = names.iter().map(|it| (Key::Name(it.0), it.1 as usize..it.2 as usize));
        let (before, after) =
            entries.split_at(entries.partition_point(|it| it.0 < Key::Name(NameHash(0))));
        let all = before.iter().cloned().chain(names).chain(after.iter().cloned());
        let all = Vec::from_iter(all.map(|(key, at)| (key, &values[at])));
        all.is_sorted_by(|a, b| a.0 < b.0).then(|| Page::of(&all)).ok_or(Damaged::Malformed)
    }

    fn take_start(&mut self, flags: u8, ino: &mut u64, rest: &mut &'a [u8]) -> Result<(), Damaged> {
        if flags & NEW_REST != 0 {
            *rest = take(&mut self.text)?;
        }
        *ino = ino.wrapping_add_signed(match flags & (SKIPS | JUMPS) {
            0 => STRIDE,
            SKIPS => take::<i64>(&mut self.rows)?.wrapping_mul(STRIDE),
            _ => take(&mut self.rows)?,
        });
        Ok(())
    }

    fn take_name(
        &mut self,
        last: &mut Last<'a>,
        flags: u8,
        value: &mut Vec<u8>,
    ) -> Result<Key, Damaged> {
        self.take_start(flags, &mut last.named, &mut last.name_rest)?;
        let id = if flags & NEW_FORM == 0 {
            file_in(last.birthplace, last.named).ok_or(Damaged::Malformed)?
        } else {
            let id: Id = take(&mut self.text)?;
            last.birthplace = id.birthplace().unwrap_or(Id::ROOT);
            id
        };
        let len = memchr::memchr(b'/', self.text).ok_or(Damaged::Malformed)?;
        let name = &self.text[..len];
        self.text = &self.text[len + 1..];
        put_bytes(value, name);
        put_bytes(value, id.as_bytes());
        put_number(value, last.named);
        value.extend_from_slice(last.name_rest);
        Ok(Key::Name(NameHash::of(name)))
    }

    fn take_inode(
        &mut self,
        last: &mut Last<'a>,
        flags: u8,
        value: &mut Vec<u8>,
    ) -> Result<Key, Damaged> {
        self.take_start(flags, &mut last.serial, &mut last.inode_rest)?;
        if flags & NEW_FORM != 0 {
            last.ways = take(&mut self.rows)?;
        }
        let mut left = last.serial;
        for (at, field) in last.fields.iter_mut().enumerate() {
            let way = last.ways >> (2 * at);
            let base = if way & FROM_LEFT == 0 { *field } else { left };
            let step = if way & DIFFERS == 0 { 0 } else { take(&mut self.rows)? };
            *field = base.wrapping_add_signed(step);
            left = *field;
            put_number(value, left);
        }
        value.extend_from_slice(last.inode_rest);
        Ok(Key::File { serial: last.serial, end: 0 })
    }
}
