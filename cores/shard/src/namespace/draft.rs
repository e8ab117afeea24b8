//! A draft: a view of the namespace with some changes that are not made yet. Nothing happens until
//! it is committed.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use baton_protocol::message::Cap;
use baton_protocol::stored::Value;
use baton_protocol::{Entry, Error, FILE_SIZE_MAX, Id, Inode, Name, NameHash, Timestamp};
use bytes::Bytes;

use crate::budget::Budget;
use crate::context::Context;
use crate::format::{Key, are_counts, overlay};
use crate::state::{Edit, Intent, Lsn, SubtreeState};
use crate::storage::Cache;
use crate::waiting::{Halt, Wait};

/// The longest id, in an old checkpoint and in a new one.
const ORPHAN_ROOM: u64 = 2 * size_of::<Id>() as u64;
/// What a shard may have however full the store is.
const ORPHANS_MIN: u64 = 2048;

/// A scan that crosses this many tombstones in a row records them as a gap.
const GAP_MIN: usize = 8;
/// Finding, or changing, one key costs about as much as stepping over this many.
const SEEK_COST: usize = 4;

/// With more than this waiting for damaged pages, the shard refuses every change to any page.
const STRANDED_MAX: usize = 256 << 20;

/// What a draft would do.
#[derive(Default)]
pub struct Change {
    pub puts: BTreeMap<(Id, Key), Option<Bytes>>,
    pub edits: Vec<Edit>,
    /// The capabilities that must be revoked first.
    pub ends: Vec<Cap>,
    /// See [`Draft::seal`].
    pub is_sealed: bool,
}

impl Change {
    /// A client can remove files faster than they are freed, or keep them from being freed.
    ///
    /// Every checkpoint lists them, so they must also fit into the store. But those that holds keep alive
    /// must not stop all removals.
    pub fn has_room_for_its_orphans(&self, cx: &Context) -> bool {
        let fit =
            (cx.spare_room / ORPHAN_ROOM).max(ORPHANS_MIN) as usize + cx.state.own.holds.len();
        cx.state.own.orphans.len() < cx.config.limits.orphans().min(fit)
            || !self.edits.iter().any(|edit| matches!(edit, Edit::Orphan { is_orphan: true, .. }))
    }
}

pub struct Draft<'a> {
    pub own: &'a SubtreeState,
    pub cache: &'a Cache,
    pub budget: &'a Budget,
    pub wall: Timestamp,
    /// See [`State::blind_fences`](crate::state::State::blind_fences).
    pub blind_fences: u64,
    /// See [`Config::generation`](crate::Config::generation).
    pub generation: u64,
    /// Whether reads wait for the intents of transactions. It is off only for a transaction that
    /// has already won its intents, and for the bytes of a file whose intents cannot end.
    pub heeds_intents: bool,
    /// Whether new directories inherit a [policy of stripes](baton_protocol::stripes::Policy), as from level 18 on.
    pub heeds_policies: bool,
    /// Whether that is applied to them. It is not for a client that could not use the directory.
    pub may_stripe: bool,
    pub change: Change,
    seen: Cell<Lsn>,
}

pub fn read<T: Value>(value: &[u8]) -> Result<T, Halt> {
    T::load(value).map_err(|_| Error::Corrupt.into())
}

impl<'a> Draft<'a> {
    pub fn new(
        own: &'a SubtreeState,
        cache: &'a Cache,
        budget: &'a Budget,
        wall: Timestamp,
    ) -> Draft<'a> {
        let (change, seen) = Default::default();
        Draft {
            own,
            cache,
            budget,
            wall,
            blind_fences: 0,
            generation: 0,
            heeds_intents: true,
            heeds_policies: false,
            may_stripe: false,
            change,
            seen,
        }
    }

    /// An empty draft of the state as it is now.
    pub fn of(cx: &'a Context, cache: &'a Cache) -> Draft<'a> {
        let (blind_fences, generation) = (cx.state.blind_fences, cx.config.generation);
        Draft {
            blind_fences,
            generation,
            ..Draft::new(&cx.state.own, cache, &cx.budget, cx.wall())
        }
    }

    /// The last edit that anything read so far depends on.
    pub fn seen(&self) -> Lsn {
        self.seen.get()
    }

    pub fn saw(&self, lsn: Lsn) {
        self.seen.set(self.seen.get().max(lsn));
    }

    pub fn get<T: Value>(&self, home: Id, key: Key) -> Result<Option<T>, Halt> {
        let value = match self.change.puts.get(&(home, key)) {
            Some(value) => {
                self.budget.charge_turn(SEEK_COST);
                value.as_deref()
            }
            None => self.committed(home, key)?,
        };
        value.map(read).transpose()
    }

    /// The value apart from this draft's own changes.
    pub(super) fn committed(&self, home: Id, key: Key) -> Result<Option<&'a [u8]>, Halt> {
        self.budget.charge_turn(SEEK_COST);
        if let Some(entry) = self.own.dirty.get(home, key) {
            self.saw(entry.lsn);
            return Ok(entry.value.as_deref());
        }
        let next = self.cache.page(home, key)?.0.from(key).next();
        Ok(next.filter(|(found, _)| *found == key).map(|(_, value)| value))
    }

    /// Visits the keys in order, for as long as `visit` returns true. Each key is charged to the
    /// budget, and `visit` must stop once that is spent.
    pub fn scan(
        &self,
        home: Id,
        keys: Range<Key>,
        mut visit: impl FnMut(Key, &[u8]) -> Result<bool, Halt>,
    ) -> Result<(), Halt> {
        if keys.is_empty() {
            return Ok(());
        }
        self.budget.charge_turn(SEEK_COST);
        let mut drafted = self.change.puts.range((home, keys.start)..(home, keys.end)).peekable();
        let mut goes_on = true;
        let mut step = |key: Key, value: Option<&[u8]>| {
            let Some(value) = value else { return Ok(true) };
            self.budget.charge(1);
            visit(key, value)
        };
        self.scan_committed(home, keys, |key, value| {
            let mut is_replaced = false;
            while goes_on && let Some(((_, at), new)) = drafted.next_if(|((_, at), _)| *at <= key) {
                (goes_on, is_replaced) = (step(*at, new.as_deref())?, *at == key);
            }
            goes_on = goes_on && (is_replaced || step(key, Some(value))?);
            Ok(goes_on)
        })?;
        while goes_on && let Some(((_, key), value)) = drafted.next() {
            goes_on = step(*key, value.as_deref())?;
        }
        Ok(())
    }

    /// Scans what there is apart from this draft's own changes. If tombstones use up the budget,
    /// the work waits for the next turn, in which it jumps over those that it has crossed.
    fn scan_committed(
        &self,
        home: Id,
        mut keys: Range<Key>,
        mut visit: impl FnMut(Key, &[u8]) -> Result<bool, Halt>,
    ) -> Result<(), Halt> {
        let gaps = self.own.dirty.homes.get(&home).map(|dirty| &dirty.gaps);
        // The first of the tombstones and gaps since the last key that exists, and their number.
        let run = Cell::new((keys.start, 0));
        let end_run = |end: Key| {
            if let ((start, GAP_MIN..), Some(gaps)) = (run.replace((end, 0)), gaps) {
                gaps.record(start..end);
            }
        };
        let cross = |removed: Range<Key>| {
            let (start, steps) = run.get();
            run.set((if steps == 0 { removed.start } else { start }, steps + 1));
            self.budget.charge(1);
            if steps + 1 >= GAP_MIN && self.budget.is_spent() {
                end_run(removed.end);
                return Err(Wait::Turn);
            }
            Ok(())
        };
        let mut pages = 0;
        while keys.start < keys.end {
            let gap = gaps.and_then(|gaps| gaps.at_or_after(keys.start));
            let gap = gap.unwrap_or(Key::END..Key::END);
            if gap.start <= keys.start {
                keys.start = gap.end;
                cross(gap)?;
                continue;
            }
            let (page, next) = self.cache.page(home, keys.start).inspect_err(|_| {
                end_run(keys.start);
                self.cache.expect(home, &keys, pages);
            })?;
            let end = next.min(keys.end).min(gap.start);
            pages += usize::from(end == next);
            let clean = page.from(keys.start).take_while(|(key, _)| *key < end);
            for (key, value) in overlay(clean, self.own.dirty.range(home, keys.start..end)) {
                let Some(value) = value else {
                    cross(key..key.next())?;
                    continue;
                };
                end_run(key);
                if !visit(key, value)? {
                    return Ok(());
                }
            }
            keys.start = end;
        }
        end_run(keys.start);
        Ok(())
    }

    pub fn put<T: Value>(&mut self, home: Id, key: Key, value: Option<&T>) {
        self.budget.charge_turn(SEEK_COST);
        let value = value.map(|value| Bytes::from(value.store().into_boxed_slice()));
        self.change.puts.insert((home, key), value);
    }

    pub fn remove(&mut self, home: Id, key: Key) {
        self.change.puts.insert((home, key), None);
    }

    pub fn end(&mut self, cap: Cap) {
        if !self.change.ends.contains(&cap) {
            self.change.ends.push(cap);
        }
    }

    /// Refuses a change that could not be written back. A change to keys that are dirty already
    /// reads no page, and so would not notice the damage by itself.
    pub fn check_writable(&self) -> Result<(), Halt> {
        let damaged = self.cache.damaged();
        if damaged.stranded_bytes() > STRANDED_MAX && !self.change.puts.is_empty() {
            return Err(Error::Corrupt.into());
        }
        let mut doubtful = self.change.puts.keys().filter(|(home, _)| damaged.is_any_in(*home));
        doubtful.try_for_each(|&(home, key)| self.cache.page(home, key).map(drop))
    }

    pub fn await_hidden_names(&self, dir: Id) -> Result<(), Halt> {
        self.heed(dir, |cap| matches!(cap, Cap::Name(..)))
    }

    /// Waits for any transaction that has declared a matching step on `id`.
    fn heed(&self, id: Id, hides: impl Fn(Cap) -> bool) -> Result<(), Halt> {
        let is_in_the_way =
            |it: &&Intent| it.steps.iter().filter_map(|step| step.ends(id)).any(&hides);
        let in_the_way = self.own.intents_filed_under(id).filter(is_in_the_way);
        match in_the_way.map(|it| it.is_stuck).max().filter(|_| self.heeds_intents) {
            Some(true) => Err(Error::Corrupt.into()),
            Some(false) => Err(Wait::File(id).into()),
            None => Ok(()),
        }
    }

    pub fn inode(&self, id: Id) -> Result<Inode, Halt> {
        self.heed(id, |cap| cap == Cap::Inode(id))?;
        let inode: Inode = self.get(id.home(), Key::inode(id))?.ok_or(Error::Stale)?;
        let is_sound =
            inode.size.max(inode.stored) <= FILE_SIZE_MAX && are_counts([inode.data_version]);
        if is_sound { Ok(inode) } else { Err(Error::Corrupt.into()) }
    }

    pub fn set_inode(&mut self, id: Id, inode: &Inode) {
        self.recount(id, inode);
        self.put(id.home(), Key::inode(id), Some(inode));
        self.end(Cap::Inode(id));
    }

    /// The name in `dir` that has this hash, which need not be the name that was hashed.
    pub fn name(&self, dir: Id, hash: NameHash) -> Result<Option<(Name, Entry)>, Halt> {
        self.heed(dir, |cap| cap == Cap::Name(dir, hash))?;
        self.get(dir, Key::Name(hash))
    }

    /// The first names after a hash, and whether more may follow. They are at most `most`, and
    /// fewer if the budget runs out, but never none while the directory has any.
    pub fn names(
        &self,
        dir: Id,
        after: NameHash,
        most: usize,
    ) -> Result<(Vec<(Name, Entry)>, bool), Halt> {
        self.await_hidden_names(dir)?;
        self.saw(self.own.dirty.homes.get(&dir).map_or_else(Lsn::default, |dirty| dirty.latest));
        let (mut names, mut more) = (Vec::new(), false);
        self.scan(dir, Key::Name(after).next()..Key::FIRST_FILE, |_, value| {
            more = names.len() == most || !names.is_empty() && self.budget.is_spent();
            if !more {
                names.push(read(value)?);
            }
            Ok(!more)
        })?;
        Ok((names, more))
    }

    /// The inodes of the first files that were born in a directory: at most `most`, and fewer if
    /// the budget runs out.
    pub fn inodes_born_in(&self, dir: Id, most: usize) -> Result<Vec<Inode>, Halt> {
        let (mut inodes, mut rest) = (Vec::new(), Some(Key::FIRST_FILE));
        while let Some(start) = rest.take().filter(|_| inodes.len() < most)
            && !self.budget.is_spent()
        {
            self.scan(dir, start..Key::FIRST_PAST, |key, value| {
                let Key::File { serial, end } = key else { return Err(Error::Corrupt.into()) };
                if end == 0 {
                    inodes.push(read(value)?);
                }
                // The next scan starts after the file's extents, however many they are.
                rest = serial.checked_add(1).map(|serial| Key::File { serial, end: 0 });
                Ok(false)
            })?;
        }
        Ok(inodes)
    }

    /// Whether the directory has any name at all.
    pub fn has_names(&self, dir: Id) -> Result<bool, Halt> {
        Ok(self.names(dir, NameHash(0), 0)?.1)
    }
}
