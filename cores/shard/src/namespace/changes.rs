//! Comparing two snapshots of a home. Stamps and past keys say what differs, and the lists of homes to prune say
//! below which children anything does, so nothing is stored for this.
//!
//! It rests on two rules. Whatever adds to a home that the older snapshot has also rewrites the inode of its directory,
//! or that of a directory which is too deep to be a subtree and was born in it. And a home in which a snapshot keeps
//! anything is listed for that snapshot, or marked in its birthplace, unless the two are on different shards.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use baton_protocol::changes::{Change, Changes, Child, FileChange, Named, Place, Question};
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{Entry, Error, Id, Ino, Inode, Name};

use super::draft::read;
use super::past::{PastView, REPLY_BYTES, SMALL_LAYOUT_BYTES};
use super::versions::examine;
use crate::format::{Key, SERIAL_LIMIT};
use crate::waiting::Halt;

/// One scan looks at no more keys than this, however large the budget.
const KEYS_MAX: usize = 16_384;
/// The bytes of changed values that one scan finds, roughly.
const FOUND_BYTES: usize = REPLY_BYTES / 2;
const END_OF_FILES: Key = Key::File { serial: SERIAL_LIMIT, end: 0 };

struct Comparison<'a> {
    view: &'a PastView<'a>,
    home: Id,
    since: Option<Era>,
    /// Otherwise every change has left a past key, so the live keys need no scan.
    may_have_gained: bool,
}

/// The changes of some keys, and the key before which none is missing.
struct Differences<T> {
    changes: BTreeMap<Key, Change<T>>,
    reached: Key,
}

fn is_extent(key: Key) -> bool {
    matches!(key, Key::File { end: 1.., .. })
}

/// An inode without a name counts as absent.
fn linked(Change { before, after }: Change<Inode>) -> Option<Change<Inode>> {
    let [before, after] = [before, after].map(|it| it.filter(|it| it.nlink > 0));
    (before.is_some() || after.is_some()).then_some(Change { before, after })
}

impl PastView<'_> {
    pub(super) fn changes(&self, home: Id, question: &Question) -> Result<Changes, Halt> {
        let &Question { since, from, until, with_layouts } = question;
        if !home.is_directory() || since.is_some_and(|it| it >= self.era) {
            return Err(Error::Invalid.into());
        } else if since.is_some_and(|it| !self.draft.own.snapshots.is_kept(home, it)) {
            return Err(Error::Stale.into());
        }
        let mut comparison = Comparison { view: self, home, since, may_have_gained: true };
        let own = Key::Directory..Key::Directory.next();
        let directory = comparison.differences::<Inode>(own)?.changes.into_values().next();
        let is_still = directory.is_none() && self.get::<Inode>(home, Key::Directory)?.is_some();
        let is_shallow = home.subdirectory(SERIAL_LIMIT - 1, Ino(0)).is_subtree();
        comparison.may_have_gained = !(is_still && is_shallow);

        let mut answer = Changes {
            directory: directory.filter(|_| from == Place::Directory).and_then(linked),
            names: Vec::new(),
            files: Vec::new(),
            children: Vec::new(),
            has_all_children: comparison.may_have_gained,
            reached: from,
        };
        while answer.reached < until
            && (answer.reached == from || !self.draft.budget.is_half_spent())
        {
            let (reached, next_kind) = match answer.reached {
                Place::Directory => (Place::FIRST_NAME, Place::FIRST_NAME),
                Place::Name(_) if is_still => (Place::FIRST_FILE, Place::FIRST_FILE),
                Place::Name(hash) => {
                    (comparison.names(Key::Name(hash), &mut answer.names)?, Place::FIRST_FILE)
                }
                Place::File(serial) => {
                    (comparison.files(serial, with_layouts, &mut answer.files)?, Place::FIRST_CHILD)
                }
                Place::Child(rank) => {
                    (comparison.children(rank, &mut answer.children)?, Place::End)
                }
                Place::End => unreachable!("no place follows it"),
            };
            answer.reached = reached;
            if reached < next_kind {
                break;
            }
        }
        Ok(answer)
    }
}

impl Comparison<'_> {
    fn names(&self, first: Key, names: &mut Vec<Change<Named>>) -> Result<Place, Halt> {
        let found = self.differences::<(Name, Entry)>(first..Key::FIRST_FILE)?;
        let named = |it: Option<(Name, Entry)>| it.map(|(name, entry)| Named { name, entry });
        let changes = found.changes.into_values();
        names.extend(changes.map(|it| Change { before: named(it.before), after: named(it.after) }));
        Ok(if let Key::Name(hash) = found.reached { Place::Name(hash) } else { Place::FIRST_FILE })
    }

    fn files(
        &self,
        serial: u64,
        with_layouts: bool,
        files: &mut Vec<FileChange>,
    ) -> Result<Place, Halt> {
        let first = Key::File { serial: serial.min(SERIAL_LIMIT), end: 0 };
        let found = self.differences::<Inode>(first..END_OF_FILES)?;
        let mut room = REPLY_BYTES;
        for (key, change) in found.changes {
            let (Key::File { serial, .. }, Some(inode)) = (key, linked(change)) else { continue };
            if !files.is_empty() && (room == 0 || with_layouts && self.view.draft.budget.is_spent())
            {
                return Ok(Place::File(serial));
            }
            let mut file = FileChange { id: self.home.file(Ino(serial)), inode, layout: None };
            if let Some(inode) = &file.inode.after
                && with_layouts
                && file.may_have_other_data()
            {
                let found = self.view.with_layout(file.id, inode.clone(), SMALL_LAYOUT_BYTES);
                (room, file.layout) = (room.saturating_sub(found.bytes()), found.layout);
            }
            files.push(file);
        }
        Ok(match found.reached {
            Key::File { serial: serial @ ..SERIAL_LIMIT, end } => {
                Place::File(serial + u64::from(end > 0))
            }
            _ => Place::FIRST_CHILD,
        })
    }

    fn children(&self, rank: u64, children: &mut Vec<Child>) -> Result<Place, Halt> {
        let (PastView { draft, era, ownership }, home) = (self.view, self.home);
        let volume = home.volume().ok_or(Error::Invalid)?;
        // The first era has the regions that have arrived, and have not been looked at yet.
        let lists = draft.own.snapshots.homes.range((volume, Era::default())..(volume, *era));
        let matters = |keeper: Era| keeper == Era::default() || Some(keeper) >= self.since;
        let lists = Vec::from_iter(lists.filter(|(key, _)| matters(key.1)).map(|(_, it)| it));
        let elsewhere = BTreeSet::from_iter(ownership.region(home).holes);
        let (mut seen, mut reached) = (0, Place::End);
        draft.scan(home, Key::Child(rank)..Key::Name(Default::default()), |key, _| {
            let id = key.child_of(home).ok_or(Error::Corrupt)?;
            if seen > 0 && (seen >= KEYS_MAX || draft.budget.is_spent()) {
                reached = Place::Child(id.rank());
                return Ok(false);
            }
            seen += 4 + lists.len();
            draft.budget.charge_turn(lists.len());
            let leads_to_one =
                |ids: &BTreeSet<Id>| ids.range(id..).next().is_some_and(|it| it.is_under(&id));
            let mut may_have_changed =
                lists.iter().copied().chain([&elsewhere]).any(leads_to_one) || self.since.is_none();
            if let Some(since) = self.since.filter(|_| !may_have_changed) {
                draft.scan(home, Key::mark(id, since)..Key::mark(id, *era), |_, _| {
                    may_have_changed = true;
                    Ok(false)
                })?;
            }
            if may_have_changed || self.may_have_gained {
                children.push(Child { id, may_have_changed });
            }
            Ok(true)
        })?;
        Ok(reached)
    }

    /// Passes over extents, and always gets past the first key.
    fn differences<T: Value>(&self, keys: Range<Key>) -> Result<Differences<T>, Halt> {
        let (PastView { draft, era, .. }, home) = (self.view, self.home);
        let is_between = |it: Era| Some(it) > self.since && it <= *era;
        let (mut changes, mut reached) = (BTreeMap::<_, Change<T>>::new(), keys.end);
        let (mut seen, mut bytes, mut is_found) = (0, 0, false);
        let live = if self.may_have_gained { keys.clone() } else { keys.end..keys.end };
        draft.scan(home, live, |key, value| {
            if !is_extent(key) {
                is_found = is_between(examine(key, value)?.0.era);
                if is_found {
                    changes.entry(key).or_default().after = Some(read(value)?);
                }
            }
            (seen, bytes) = (seen + 1, bytes + usize::from(is_found) * value.len());
            if seen >= KEYS_MAX || bytes > FOUND_BYTES || draft.budget.is_half_spent() {
                reached = key.next();
            }
            Ok(key.next() < reached)
        })?;
        let (mut last, mut seen, mut bytes) = (None, 0, 0);
        let versions = keys.start.until(Era::default())..reached.until(Era::default());
        draft.scan(home, versions, |key, value| {
            let (live, until) = key.version_of().ok_or(Error::Corrupt)?;
            match last.replace(live) {
                // The snapshots bound the versions of one key.
                Some(same) if same == live => draft.budget.refund(1),
                Some(_) if seen >= KEYS_MAX || bytes > FOUND_BYTES || draft.budget.is_spent() => {
                    reached = live;
                    return Ok(false);
                }
                _ => {}
            }
            seen += 1;
            if is_extent(live) || Some(until) <= self.since {
                return Ok(true);
            }
            let written = examine(key, value)?.0.era;
            if Some(written) <= self.since && is_between(until) {
                changes.entry(live).or_default().before = Some(read(value)?);
                bytes += 2 * value.len();
            } else if is_between(written) && *era < until {
                changes.entry(live).or_default().after = Some(read(value)?);
                bytes += value.len();
            }
            Ok(true)
        })?;
        if !self.may_have_gained {
            let mut bytes = 0;
            for (number, (key, change)) in changes.iter_mut().enumerate() {
                if number > 0 && (bytes > FOUND_BYTES || draft.budget.is_spent()) {
                    reached = *key;
                    break;
                }
                change.after = self.view.get(home, *key)?;
                bytes += change.after.as_ref().map_or(0, baton_protocol::codec::encoded_len);
            }
        }
        changes.retain(|key, _| *key < reached);
        Ok(Differences { changes, reached })
    }
}
