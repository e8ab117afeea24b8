//! Reading a snapshot. A key has its live value there if that is old enough, or else the version that
//! spans the snapshot's era, if any.

use std::ops::Range;

use baton_protocol::snapshot::{Era, Past, PastInode, PastRead};
use baton_protocol::stored::Value;
use baton_protocol::{
    Entry, Error, Extent, FILE_SIZE_MAX, Id, Inode, Kind, Layout, Name, NameHash, WINDOW,
};

use super::data::layout_weight;
use super::draft::{Draft, read};
use super::versions::examine;
use crate::format::{Key, PastCuts};
use crate::state::{Backlog, Cut, Ownership};
use crate::waiting::Halt;

/// The bytes of values that one reply has, roughly.
pub(super) const REPLY_BYTES: usize = 512 << 10;
const NAMES_BYTES: usize = 32 << 10;
pub(super) const SMALL_LAYOUT_BYTES: usize = 20 << 10;

/// A volume as one of its snapshots has it.
pub struct PastView<'a> {
    pub(super) draft: Draft<'a>,
    pub(super) era: Era,
    pub(super) ownership: &'a Ownership,
}

/// Decoded values in order of their keys, and the key before which none is missing.
type Found<T> = (Vec<(Key, T)>, Key);

impl<'a> PastView<'a> {
    pub fn new(draft: Draft<'a>, era: Era, ownership: &'a Ownership) -> PastView<'a> {
        PastView { draft, era, ownership }
    }

    pub fn read(&self, id: Id, read: &PastRead) -> Result<Past, Halt> {
        if !self.draft.own.snapshots.is_kept(id, self.era) {
            return Err(Error::Stale.into());
        } else if let PastRead::Changes(question) = read {
            return Ok(Past::Changes(self.changes(id, question)?.into()));
        }
        let inode = self.inode(id)?;
        match *read {
            PastRead::Changes(_) => unreachable!("it needs no inode"),
            PastRead::Inode => Ok(Past::Inode(self.with_layout(id, inode, SMALL_LAYOUT_BYTES))),
            PastRead::Lookup(_) | PastRead::Names { .. } if !id.is_directory() => {
                Err(Error::NotDirectory.into())
            }
            PastRead::Lookup(ref name) => {
                let found = self.get::<(Name, Entry)>(id, Key::Name(name.hashed()))?;
                let names = self.with_inodes(found.into_iter().filter(|(it, _)| it == name));
                Ok(Past::Names { names, resume: None })
            }
            PastRead::Names { after } => {
                let keys = Key::Name(after).next()..Key::FIRST_FILE;
                let (names, reached) = self.scan(id, keys, NAMES_BYTES)?;
                let resume = if let Key::Name(it) = reached { Some(it.0 - 1) } else { None };
                let names = self.with_inodes(names.into_iter().map(|(_, name)| name));
                Ok(Past::Names { names, resume: resume.map(NameHash) })
            }
            PastRead::Layout { .. } if inode.kind != Kind::File => Err(Error::Invalid.into()),
            PastRead::Layout { offset, len, searched } => {
                let range = offset..offset.saturating_add(len.max(1));
                self.layout((id, &inode), range, searched, REPLY_BYTES)
            }
        }
    }

    /// The first values among `keys`: as many as the budget and `bytes` allow, and perhaps none. But it
    /// always gets past the first key.
    fn scan<T: Value>(&self, home: Id, keys: Range<Key>, bytes: usize) -> Result<Found<T>, Halt> {
        let (budget, mut found) = (self.draft.budget, Vec::new());
        let (mut reached, mut spent) = (keys.end, 0);
        self.draft.scan(home, keys.clone(), |key, value| {
            if examine(key, value)?.0.era <= self.era {
                found.push((key, read(value)?));
            }
            spent += value.len();
            if spent > bytes || budget.is_half_spent() {
                reached = key.next();
            }
            Ok(key.next() < reached)
        })?;
        let (mut last, mut spent) = (None, 0);
        let versions = keys.start.until(Era::default())..reached.until(Era::default());
        self.draft.scan(home, versions, |key, value| {
            let (live, until) = key.version_of().ok_or(Error::Corrupt)?;
            match last.replace(live) {
                // The snapshots bound the versions of one key.
                Some(same) if same == live => budget.refund(1),
                Some(_) if spent > bytes || budget.is_spent() => {
                    reached = live;
                    return Ok(false);
                }
                _ => {}
            }
            if self.era < until {
                spent += value.len();
                if examine(key, value)?.0.era <= self.era {
                    found.push((live, read(value)?));
                }
            }
            Ok(true)
        })?;
        found.retain(|(key, _)| *key < reached);
        found.sort_by_key(|(key, _)| *key);
        let has_one_each = found.is_sorted_by(|a, b| a.0 < b.0);
        if has_one_each { Ok((found, reached)) } else { Err(Error::Corrupt.into()) }
    }

    pub(super) fn get<T: Value>(&self, home: Id, key: Key) -> Result<Option<T>, Halt> {
        Ok(self.scan(home, key..key.next(), usize::MAX)?.0.pop().map(|(_, value)| value))
    }

    fn inode(&self, id: Id) -> Result<Inode, Halt> {
        let inode: Inode = self.get(id.home(), Key::inode(id))?.ok_or(Error::Stale)?;
        match inode {
            Inode { nlink: 0, .. } => Err(Error::Stale.into()),
            _ if inode.size > FILE_SIZE_MAX => Err(Error::Corrupt.into()),
            _ => Ok(inode),
        }
    }

    /// Adds the inodes that need no other shard or page, for as long as the budget lasts.
    fn with_inodes(
        &self,
        names: impl Iterator<Item = (Name, Entry)>,
    ) -> Vec<(Name, Entry, Option<Box<PastInode>>)> {
        let mut room = REPLY_BYTES;
        let mut inode_of = |id: Id| {
            let is_at_hand = room > 0
                && !id.is_striped()
                && self.ownership.owns(id)
                && !self.draft.budget.is_spent();
            let inode = is_at_hand.then(|| self.inode(id))?.ok()?;
            let found = self.with_layout(id, inode, SMALL_LAYOUT_BYTES.min(room / 4));
            room = room.saturating_sub(found.bytes());
            Some(found)
        };
        names.map(|(name, entry)| (name, entry, inode_of(entry.id))).collect()
    }

    pub(super) fn with_layout(&self, id: Id, inode: Inode, bytes: usize) -> Box<PastInode> {
        let is_wanted = inode.kind == Kind::File && !self.draft.budget.is_spent();
        let layout = match is_wanted.then(|| self.layout((id, &inode), 0..u64::MAX, 0, bytes)) {
            Some(Ok(Past::Layout(it))) if it.covers.end == u64::MAX => Some(it),
            _ => None,
        };
        Box::new(PastInode { inode, layout: layout.filter(|it| layout_weight(it) <= bytes as u64) })
    }

    /// It is known that no extent ends after the start of `range` and before `searched`.
    fn layout(
        &self,
        (file, inode): (Id, &Inode),
        range: Range<u64>,
        searched: u64,
        bytes: usize,
    ) -> Result<Past, Halt> {
        let mut layout = Layout { covers: range.start..u64::MAX, extents: Vec::new() };
        if inode.stored == 0 || range.start >= inode.size {
            return Ok(Past::Layout(layout));
        }
        let (layer, stretch) = self.backlog(file, inode)?.layers().at(range.start);
        let key = |end: u64| Key::extent(file, layer, end);
        // No extent crosses the end of a window.
        let last = range.end.min(stretch.end).min(inode.size).next_multiple_of(WINDOW);
        let keys = key(searched.clamp(range.start + 1, last))..key(last + 1);
        let (found, reached) = self.scan::<Extent>(file.home(), keys.clone(), bytes)?;
        let Key::File { end, .. } = reached else { unreachable!("it is among the keys") };
        let searched = if reached == keys.end { last + 1 } else { (end - 1) % FILE_SIZE_MAX + 1 };
        let mut known = (searched - 1) / WINDOW * WINDOW;
        for (at, extent) in found {
            if !extent.is_well_formed() || at != key(extent.end()) {
                return Err(Error::Corrupt.into());
            }
            known = known.max(extent.end());
            layout.extents.extend(extent.clipped(stretch.clone()));
        }
        match known.min(stretch.end) {
            known if known <= range.start => return Ok(Past::Searched(searched)),
            known if known < inode.size => layout.covers.end = known,
            _ => {}
        }
        Ok(Past::Layout(layout))
    }

    fn backlog(&self, file: Id, inode: &Inode) -> Result<Backlog, Halt> {
        let mut backlog = Backlog::default();
        if inode.is_freeing {
            let PastCuts(cuts) = self.get(file.home(), Key::cuts(file))?.ok_or(Error::Corrupt)?;
            backlog.cuts.extend(cuts.into_iter().map(|(range, layer)| Cut { range, layer }));
        }
        if backlog.is_sound() { Ok(backlog) } else { Err(Error::Corrupt.into()) }
    }
}
