//! A page as it is stored. From level 15 on it may be **packed**, as a series of **sections** that are
//! each unpacked when a key in them is first wanted. See `journal/packed-pages.md`.
//!
//! A packed page ends with the byte 255. A section has up to 256 names or 64 other keys, and is
//! unpacked by itself. It is a `SectionHeader`, its **rows**, and its **text**, which may be one frame
//! of Zstandard.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;

use baton_protocol::Level;
use baton_protocol::codec::{Damaged, encode_onto};
use bytes::Bytes;
use serde::{Deserialize, Serialize, Serializer};
use zstd::bulk::{Compressor, Decompressor};

use super::Stored;
use super::packing::{Streams, pack};
use super::page::{Key, Page};

/// Ends a packed page. A plain one ends in the highest byte of its count.
const MARK: u8 = 0xff;
/// A section has so many names. They need company to compress, so any other entry counts as four.
const SECTION_NAMES: usize = 256;
/// A section also ends once its entries cost this much.
const SECTION_BYTES: usize = 32 << 10;
/// More than that and the longest value.
const SECTION_BYTES_MAX: usize = 16 << 20;
/// Shorter text is stored as it is.
const COMPRESSED_MIN: usize = 96;

thread_local! {
    static COMPRESSOR: RefCell<Compressor<'static>> =
        Compressor::new(1).expect("zstd has this level").into();
    static DECOMPRESSOR: RefCell<Decompressor<'static>> = RefCell::default();
}

/// Each section is this, then its rows, and then its text.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct SectionHeader {
    least: Key,
    /// What its entries [cost](Page::cost) in a plain page.
    cost: usize,
    rows: usize,
    text: usize,
    is_text_compressed: bool,
}

#[derive(Clone, Debug)]
struct Section {
    header: SectionHeader,
    /// Where its rows and its text are in the page.
    body: Range<usize>,
    plain: OnceCell<Result<Page, Damaged>>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "Bytes")]
pub struct StoredPage {
    /// Empty if there are sections.
    plain: Page,
    packed: Bytes,
    sections: Vec<Section>,
    unpacked_bytes: Cell<usize>,
}

impl StoredPage {
    pub fn is_packed(&self) -> bool {
        !self.packed.is_empty()
    }

    pub fn plain(entries: &[(Key, &[u8])]) -> StoredPage {
        StoredPage { plain: Page::of(entries), ..StoredPage::default() }
    }

    /// Tries to pack a page that costs at least `least`.
    pub fn of(entries: &[(Key, &[u8])], level: Level, least: usize) -> StoredPage {
        match (cost_of(entries) >= least).then(|| StoredPage::pack(entries, level)).flatten() {
            Some(packed) => packed.try_into().expect("no value is too long for a section"),
            None => StoredPage::plain(entries),
        }
    }

    /// `None` unless that saves a quarter: a page that is read takes the memory of both forms.
    pub fn pack(entries: &[(Key, &[u8])], level: Level) -> Option<Bytes> {
        let packed = (level >= Level::L15).then(|| pack_sections(entries));
        let packed = packed.filter(|it| it.len() <= cost_of(entries) / 4 * 3)?;
        let packed = Bytes::from(packed.into_boxed_slice());
        let has_them = |page: StoredPage| Ok(page.entries()?.eq(entries.iter().copied()));
        debug_assert_eq!(StoredPage::try_from(packed.clone()).and_then(has_them), Ok(true));
        Some(packed)
    }

    /// The memory that it takes now.
    pub fn bytes(&self) -> usize {
        let sections = size_of_val(&self.sections[..]) + self.unpacked_bytes.get();
        self.plain.bytes() + self.packed.len() + sections
    }

    /// How many different answers [`StoredPage::part`] has.
    pub fn parts(&self) -> usize {
        self.sections.len().max(1)
    }

    /// The part that a key belongs to, and the least key of the next part.
    pub fn part(&self, key: Key) -> Result<(&Page, Key), Damaged> {
        let at = self.sections.partition_point(|it| it.header.least <= key).saturating_sub(1);
        let page = if self.sections.is_empty() { &self.plain } else { self.section(at)? };
        Ok((page, self.end_of(at)))
    }

    pub fn entries(&self) -> Result<impl Iterator<Item = (Key, &[u8])>, Damaged> {
        let sections = (0..self.sections.len()).map(|at| self.section(at));
        let parts = sections.collect::<Result<Vec<_>, _>>()?.into_iter().chain([&self.plain]);
        Ok(parts.flat_map(|part| part.from(Key::default())))
    }

    /// Unpacks it all now, unless its entries cost more than `most`. Damage shows when it is searched.
    pub fn unpack_within(&self, most: usize) {
        if self.sections.iter().map(|it| it.header.cost).sum::<usize>() <= most {
            (0..self.sections.len()).for_each(|at| _ = self.section(at));
        }
    }

    fn end_of(&self, at: usize) -> Key {
        self.sections.get(at + 1).map_or(Key::END, |next| next.header.least)
    }

    fn section(&self, at: usize) -> Result<&Page, Damaged> {
        self.sections[at].plain.get_or_init(|| self.unpack(at)).as_ref().map_err(|why| *why)
    }

    fn unpack(&self, at: usize) -> Result<Page, Damaged> {
        let Section { header, body, .. } = &self.sections[at];
        let (rows, mut text) = self.packed[body.clone()].split_at(header.rows);
        let decompressed;
        if header.is_text_compressed {
            decompressed = DECOMPRESSOR.with_borrow_mut(|it| it.decompress(text, header.cost));
            text = decompressed.as_ref().map_err(|_| Damaged::Malformed)?;
        }
        let page = Streams { rows, text }.unpack(header.cost)?;
        let first_from = |key| page.from(key).next().map(|(key, _)| key);
        if first_from(Key::default()) != Some(header.least) || first_from(self.end_of(at)).is_some()
        {
            return Err(Damaged::Malformed);
        }
        self.unpacked_bytes.update(|bytes| bytes + page.bytes());
        Ok(page)
    }
}

pub fn cost_of(entries: &[(Key, &[u8])]) -> usize {
    entries.iter().map(|(_, value)| Page::cost(value)).sum()
}

fn pack_sections(entries: &[(Key, &[u8])]) -> Vec<u8> {
    let (mut packed, mut names, mut cost) = (Vec::new(), 0, 0);
    let is_last = |(key, value): &(Key, &[u8])| {
        names += if let Key::Name(_) = key { 1 } else { 4 };
        cost += Page::cost(value);
        let is_full = names >= SECTION_NAMES || cost >= SECTION_BYTES;
        if is_full {
            (names, cost) = (0, 0);
        }
        is_full
    };
    for entries in entries.split_inclusive(is_last) {
        let Streams { rows, text } = pack(entries);
        let compress = || COMPRESSOR.with_borrow_mut(|it| it.compress(&text)).expect("it has room");
        let compressed =
            (text.len() >= COMPRESSED_MIN).then(compress).filter(|it| it.len() < text.len());
        let (is_text_compressed, text) = (compressed.is_some(), compressed.unwrap_or(text));
        let (least, cost) = (entries[0].0, cost_of(entries));
        let header =
            SectionHeader { least, cost, rows: rows.len(), text: text.len(), is_text_compressed };
        packed = encode_onto(&header, packed);
        packed.extend_from_slice(&rows);
        packed.extend_from_slice(&text);
    }
    packed.push(MARK);
    packed
}

impl TryFrom<Bytes> for StoredPage {
    type Error = Damaged;

    fn try_from(packed: Bytes) -> Result<StoredPage, Damaged> {
        let Some(mut rest) = packed.strip_suffix(&[MARK]) else {
            return Ok(StoredPage { plain: packed.try_into()?, ..StoredPage::default() });
        };
        let mut sections = Vec::<Section>::new();
        while !rest.is_empty() || sections.is_empty() {
            let (header, after): (SectionHeader, _) =
                postcard::take_from_bytes(rest).map_err(|_| Damaged::Malformed)?;
            let len = header.rows.saturating_add(header.text);
            let is_sound = len <= after.len()
                && header.cost <= SECTION_BYTES_MAX
                && header.least < Key::END
                && sections.last().is_none_or(|last| last.header.least < header.least);
            if !is_sound {
                return Err(Damaged::Malformed);
            }
            let start = packed.len() - 1 - after.len();
            sections.push(Section { header, body: start..start + len, plain: OnceCell::new() });
            rest = &after[len..];
        }
        sections.shrink_to_fit();
        Ok(StoredPage { packed, sections, ..StoredPage::default() })
    }
}

impl Serialize for StoredPage {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.sections.is_empty() {
            true => self.plain.serialize(serializer),
            false => self.packed.serialize(serializer),
        }
    }
}

/// Decoding a page checks it, and unpacking checks a section.
impl Stored for StoredPage {
    fn is_sound(&self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use baton_protocol::stored::Value;
    use baton_protocol::{
        Entry, Extent, Id, Ino, Kind, Name, NameHash, NewInode, ShardId, Timestamp,
    };

    use super::*;
    use crate::format::Layer;

    type Entries = BTreeMap<Key, Vec<u8>>;

    fn noise(seed: u64) -> u64 {
        NameHash::of(&seed.to_le_bytes()).0
    }

    fn frames(count: u64) -> Entries {
        let (dir, mut entries) = (Id::ROOT.subdirectory(300, Ino(2)), Entries::new());
        for number in 0..count {
            let ino = Ino::drawn(ShardId(3), 1_000_000 + number);
            let name = Name::new(format!("sh010_lighting_beauty_v003.{number:04}.exr")).unwrap();
            let (id, at) = (dir.file(ino), Timestamp((1 << 60) + (noise(number) >> 24) as i64));
            let entry = Entry { id, ino, kind: Kind::File };
            entries.insert(Key::Name(name.hashed()), (name, entry).store());
            entries.insert(Key::inode(id), NewInode::default().born(ino, dir, at).store());
        }
        entries
    }

    fn borrowed(entries: &Entries) -> Vec<(Key, &[u8])> {
        entries.iter().map(|(key, value)| (*key, &value[..])).collect()
    }

    fn packed(entries: &Entries) -> StoredPage {
        StoredPage::try_from(Bytes::from(pack_sections(&borrowed(entries)))).unwrap()
    }

    #[test]
    fn a_frame_takes_a_few_bytes_but_only_from_level_15_on() {
        let entries = frames(20);
        let page = |level| StoredPage::of(&borrowed(&entries), level, 0);
        assert!((1..20 * 20).contains(&page(Level::L15).packed.len()));
        assert!(page(Level::L14).packed.is_empty());
    }

    #[test]
    fn a_search_unpacks_only_its_section() {
        let entries = frames(900);
        for (key, value) in borrowed(&entries).into_iter().step_by(37) {
            let page = packed(&entries);
            let (part, end) = page.part(key).unwrap();
            assert!(part.from(key).next() == Some((key, value)) && key < end);
            assert!(page.unpacked_bytes.get() < cost_of(&borrowed(&entries)) / 5);
        }
    }

    #[test]
    fn any_values_come_back_as_they_were() {
        for seed in 0..300 {
            let mut entries = frames(1 + seed % 90);
            let file = Id::ROOT.file(Ino(noise(seed) >> 3));
            entries.insert(Key::inode(file), baton_protocol::codec::encode(&[u64::MAX; 14]));
            entries.insert(Key::Child(seed), vec![1]);
            let extent = Extent::inline(0, "pixels".into());
            entries.insert(Key::extent(file, Layer::BASE, 6), extent.store());
            for (value, at) in entries.values_mut().zip(1000 * seed..) {
                let (dice, place) = (noise(at), (noise(at) >> 16) as usize % value.len());
                match dice % 8 {
                    0 => value[place] = (dice >> 8) as u8,
                    1 => value.truncate(place),
                    2 => value.push((dice >> 8) as u8 % 3),
                    3 => value.insert(place, 0x80),
                    _ => {}
                }
            }
            assert!(packed(&entries).entries().unwrap().eq(borrowed(&entries)), "{seed}");
        }
    }

    #[test]
    fn a_forged_page_is_an_error_or_is_in_order() {
        let sound = pack_sections(&borrowed(&frames(70)));
        let mut refused = 0;
        for bit in 0..8 * sound.len() {
            let mut forged = sound.clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            let is_sorted = StoredPage::try_from(Bytes::from(forged))
                .and_then(|page| Ok(page.entries()?.is_sorted_by(|a, b| a.0 < b.0)));
            assert_ne!(is_sorted, Ok(false), "{bit}");
            refused += usize::from(is_sorted.is_err());
        }
        assert!(refused > 0);
    }
}
