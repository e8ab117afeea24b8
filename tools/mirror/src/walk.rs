//! Reads what has changed in the source with many requests at once, and hands it on in the order of its keys. So one
//! [`Position`] says how far a copy has come.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use anyhow::Result;
use baton_client::Client;
use baton_protocol::changes::{Changes, FileChange, Named, Place, Question};
use baton_protocol::snapshot::Era;
use baton_protocol::stored::Value;
use baton_protocol::{Extent, Id, NameHash, WINDOW};
use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::JoinSet;

use crate::format::{Item, Link, Position};
use crate::keys::{self, Prefix};
use crate::tree::Tree;
use crate::update::Updates;
use crate::vault::Vault;
use crate::window::{self, Draft};

/// Enough to hide the latency of the source's store, and too few to crowd out the farm.
const REQUESTS: usize = 32;
/// With more than this waiting for an earlier answer, only that is asked for.
const AHEAD_BYTES: usize = 32 << 20;
/// What a key takes in memory, beyond its bytes.
const OVERHEAD: usize = 160;

pub struct Walk {
    pub client: Client,
    pub vault: Arc<Vault>,
    pub era: Era,
    /// The snapshot to compare with, and its tree.
    pub base: Option<Base>,
    /// The files that the base lacks some bytes of. The source may have mended them.
    pub lost: Vec<Id>,
}

#[derive(Clone, Copy)]
pub struct Base {
    pub era: Era,
    pub root: Link,
}

/// All changes from `start` to the start of the next portion. A copy can stop between any two.
pub struct Portion {
    pub start: Position,
    pub updates: Updates,
    /// Its last key, if the bytes of that must be read.
    pub window: Option<Window>,
    /// The inodes that it puts or removes.
    pub inodes: u64,
}

pub struct Window {
    pub key: Bytes,
    pub file: Id,
    pub extents: Vec<Extent>,
}

/// What follows from one request.
#[derive(Default)]
struct Found {
    portions: Vec<Portion>,
    unread: Vec<Position>,
}

impl Portion {
    fn at(start: Position) -> Portion {
        Portion { start, updates: Updates::default(), window: None, inodes: 0 }
    }

    /// The memory that it takes, roughly.
    pub fn bytes(&self) -> usize {
        let extents = self.window.iter().flat_map(|it| &it.extents);
        let extents = extents.map(|it| if it.block().is_none() { it.len as usize } else { 0 });
        let lists = self.updates.puts.iter().map(Item::bytes).chain(extents);
        lists.map(|it| it + OVERHEAD).sum::<usize>() + (1 + self.updates.cleared.len()) * OVERHEAD
    }

    fn set(&mut self, key: Bytes, value: Option<Vec<u8>>) {
        match value {
            Some(value) => self.updates.puts.push(Item::new(key, value)),
            None => self.updates.cleared.push(keys::only(key)),
        }
    }
}

impl Walk {
    /// Ends early if nobody listens any more.
    pub async fn run(self, from: Position, out: mpsc::Sender<Portion>) -> Result<()> {
        let walk = Arc::new(self);
        let mut unread =
            BTreeMap::from_iter(from.with_the_rest().into_iter().map(|it| (it.key(), it)));
        for &file in &walk.lost {
            let again = Position::Window { file, number: 0 };
            if again.key() >= from.key() && walk.has_the_same_data(file).await? {
                unread.insert(again.key(), again);
            }
        }
        let (mut ready, mut ready_bytes) = (BTreeMap::<Bytes, Portion>::new(), 0);
        let (mut asked, mut requests) = (BTreeSet::new(), JoinSet::new());
        loop {
            while let Some((key, _)) = unread.first_key_value() {
                let is_awaited = asked.first().is_none_or(|it| key < it);
                let has_room =
                    asked.len() < REQUESTS && ready_bytes + unread.len() * OVERHEAD < AHEAD_BYTES;
                let is_next = is_awaited && ready.first_key_value().is_none_or(|it| key < it.0);
                if !(has_room || is_next) {
                    break;
                }
                let ((key, position), walk) =
                    (unread.pop_first().expect("it has one"), walk.clone());
                asked.insert(key.clone());
                requests.spawn(async move { (key, walk.read(position).await) });
            }
            let open = asked.first().into_iter().chain(unread.keys().next()).min();
            if let Some(next) =
                ready.first_entry().filter(|it| open.is_none_or(|open| it.key() < open))
            {
                ready_bytes -= next.get().bytes();
                if out.send(next.remove()).await.is_err() {
                    return Ok(());
                }
                continue;
            }
            let Some((key, found)) = requests.join_next().await.transpose()? else { return Ok(()) };
            let found = found?;
            asked.remove(&key);
            unread.extend(found.unread.into_iter().map(|it| (it.key(), it)));
            for portion in found.portions {
                ready_bytes += portion.bytes();
                let other = ready.insert(portion.start.key(), portion);
                assert!(other.is_none(), "two portions begin at one key");
            }
        }
    }

    /// Any other file is met among the changes.
    async fn has_the_same_data(&self, file: Id) -> Result<bool> {
        let (from, since) = (Place::File(file.serial()), self.base.map(|it| it.era));
        let question = Question { since, from, until: Place::FIRST_CHILD, with_layouts: false };
        let changed = self.client.changes(file.home(), self.era, question).await?.files;
        Ok(changed.iter().all(|it| it.id != file || !it.may_have_other_data()))
    }

    async fn read(&self, position: Position) -> Result<Found> {
        let (home, from) = match position {
            Position::Window { file, number } => return self.read_windows(file, number).await,
            Position::Directory { home } => (home, Place::Directory),
            Position::Name { home, hash } => (home, Place::Name(NameHash(hash))),
            Position::File { home, serial } => (home, Place::File(serial)),
            Position::Child { home, rank } => (home, Place::Child(rank)),
        };
        let since = self.base.map(|it| it.era);
        let question = Question { since, from, until: Place::End, with_layouts: true };
        let Changes { directory, names, files, children, has_all_children, reached } =
            self.client.changes(home, self.era, question).await?;
        let (prefix, mut found) = (Prefix::of(home), Found::default());
        found.portions.push(Portion::at(position));
        let first = &mut found.portions[0];

        let mut inodes = directory.iter().chain(files.iter().map(|it| &it.inode));
        if inodes.any(|it| it.before.is_none()) {
            for dir in home.lineage().take_while(|it| !it.is_volume()) {
                let key = Prefix::of(dir.birthplace().unwrap_or(dir)).born(dir.rank());
                first.set(key, Some(Vec::new()));
            }
        }
        let ranks = rank_of(from)..rank_of(reached);
        let mut old = if has_all_children {
            self.old_children(&prefix, ranks).await?
        } else {
            BTreeSet::new()
        };
        for child in children {
            let is_new = !old.remove(&child.id.rank());
            if is_new || child.may_have_changed {
                found.unread.push(Position::Directory { home: child.id });
            }
        }
        old.into_iter().for_each(|gone| first.set(prefix.born(gone), None));

        if let Some(change) = directory {
            first.set(prefix.directory(), change.after.as_ref().map(Value::store));
            first.inodes += 1;
        }
        for change in names {
            let Some(Named { name, .. }) = change.after.as_ref().or(change.before.as_ref()) else {
                continue;
            };
            first.set(
                prefix.name(name.hashed()),
                change.after.map(|it| (it.name, it.entry).store()),
            );
        }
        for file in files {
            found.add_file(&prefix, file)?;
        }
        // The last may be one that only stands ready.
        found.portions.retain(|it| it.bytes() > OVERHEAD);
        found.unread.extend(Position::at(home, reached));
        Ok(found)
    }

    /// Those that were born before the base was taken. Any that the source does not list have gone for good.
    async fn old_children(&self, home: &Prefix, ranks: Range<u64>) -> Result<BTreeSet<u64>> {
        let tree = Tree { vault: &self.vault, root: self.base.map(|it| it.root) };
        let (mut keys, mut old) = (home.born(ranks.start)..home.born(ranks.end), BTreeSet::new());
        while let page @ [.., last] = &tree.first(keys.clone(), 4096).await?[..] {
            old.extend(page.iter().map(|it| keys::last_number(&it.key)));
            keys.start = keys::only(last.key.clone()).end;
        }
        Ok(old)
    }

    async fn read_windows(&self, file: Id, first: u64) -> Result<Found> {
        let (mut extents, mut known) = (Vec::new(), first * WINDOW);
        while known / WINDOW == first {
            let layout = self.client.past_layout(file, self.era, known, u64::MAX).await?;
            extents.extend(
                layout.extents.iter().filter_map(|it| it.clipped(known..layout.covers.end)),
            );
            known = layout.covers.end;
        }
        let end = (known < u64::MAX).then_some(known / WINDOW);
        let mut windows = window::by_window(extents);
        windows.retain(|number, _| end.is_none_or(|end| *number < end));
        let mut found = Found::default();
        found.portions.push(Portion::at(Position::Window { file, number: first }));
        found.add_windows(&Prefix::of(file.home()), file, first, windows, Stale::Before(end))?;
        found.portions.retain(|it| it.bytes() > OVERHEAD);
        found.unread.extend(end.map(|number| Position::Window { file, number }));
        Ok(found)
    }
}

/// The first child that is not before this place.
fn rank_of(place: Place) -> u64 {
    match place {
        Place::Child(rank) => rank,
        Place::End => u64::MAX,
        _ => 0,
    }
}

/// Which of the windows that the mirror has of a file are replaced.
enum Stale {
    /// The file is new.
    None,
    /// Those before this one, or else all.
    Before(Option<u64>),
}

impl Found {
    fn last(&mut self) -> &mut Portion {
        self.portions.last_mut().expect("one is begun first")
    }

    fn add_file(&mut self, home: &Prefix, file: FileChange) -> Result<()> {
        let (id, serial, has_other_data) = (file.id, file.id.serial(), file.may_have_other_data());
        let FileChange { inode, layout, .. } = file;
        self.last().set(home.file(serial), inode.after.as_ref().map(Value::store));
        self.last().inodes += 1;
        let has_bytes = inode.after.is_some_and(|it| it.stored > 0);
        let begun = self.portions.len();
        if has_other_data && has_bytes && layout.is_none() {
            self.unread.push(Position::Window { file: id, number: 0 });
        } else {
            if has_other_data {
                let windows = window::by_window(layout.into_iter().flat_map(|it| it.extents));
                let stale = if inode.before.is_some() { Stale::Before(None) } else { Stale::None };
                self.add_windows(home, id, 0, windows, stale)?;
            }
            if self.portions.len() == begun {
                return Ok(());
            }
        }
        self.portions.push(Portion::at(Position::File { home: id.home(), serial: serial + 1 }));
        Ok(())
    }

    fn add_windows(
        &mut self,
        home: &Prefix,
        file: Id,
        mut next: u64,
        windows: BTreeMap<u64, Vec<Extent>>,
        stale: Stale,
    ) -> Result<()> {
        let (serial, has_old) = (file.serial(), matches!(stale, Stale::Before(_)));
        for (number, extents) in windows {
            let (key, portion) = (home.window(serial, number), self.last());
            portion.updates.cleared.extend(has_old.then(|| home.window(serial, next)..key.clone()));
            next = number + 1;
            if window::is_inline(&extents) {
                portion.updates.puts.push(Draft::new(&extents, None)?.finish(key, None));
            } else {
                portion.window = Some(Window { key, file, extents });
                self.portions.push(Portion::at(Position::Window { file, number: next }));
            }
        }
        if let Stale::Before(end) = stale {
            let mut rest = home.windows_from(serial, next);
            rest.end = end.map_or(rest.end, |it| home.window(serial, it));
            self.last().updates.cleared.extend(Some(rest).filter(|it| !it.is_empty()));
        }
        Ok(())
    }
}
