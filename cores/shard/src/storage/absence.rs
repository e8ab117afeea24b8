//! Telling a head that is rightly absent from one that the store has lost.
//!
//! A missing head is believed to be empty only on positive evidence, of which there are two kinds:
//!
//! - [`Key::AllDirty`] is dirty in the home itself. It is logged when a directory is made, and again
//!   before an empty head is deleted, and says that the dirty keys are all that the home holds.
//! - The home's birthplace has no [`Key::Child`] for it. That key is made with the directory, and
//!   is removed only after the head has been deleted.
//!
//! A shard that owns a dead home but not its birthplace can use only the first kind. It keeps that
//! one key dirty, and offers the home to the birthplace's owner.

use baton_protocol::{Error, Id};

use crate::format::{Key, PageId};
use crate::namespace::Change;
use crate::shard::Shard;
use crate::state::Edit;
use crate::waiting::{Halt, Wait};

/// With more than this waiting for damaged pages, the shard refuses every change to any page.
const STRANDED_MAX: usize = 256 << 20;

impl Shard {
    /// Decides what it means that the head of `home` was found missing or blank.
    pub(crate) fn explain_absence(&mut self, home: Id) -> Result<(), Halt> {
        if !self.cache.is_unexplained(home) {
            return Ok(());
        }
        let explained = match self.owned_birthplace(home) {
            _ if self.cx.state.own.dirty.is_all_dirty(home) => Ok(()),
            None => Err("it is missing"),
            Some(birthplace) => match self.draft().get::<()>(birthplace, Key::child(home)) {
                Ok(None) => Ok(()),
                Ok(Some(())) => Err("it is missing"),
                Err(Halt::Refuse(_)) => Err("it is missing, and its parent is damaged"),
                Err(wait) => return Err(wait),
            },
        };
        self.cache.explain(home, explained, &self.cx.state.own.dirty, &mut self.cx.io);
        self.cx.waiting.wake(Wait::Page(PageId::head(home)));
        Ok(())
    }

    /// Logs the evidence that `home` holds nothing, which must be durable before its head is deleted.
    pub(super) fn declare_dead(&mut self, home: Id) {
        self.cx.log(Edit::Put { home, key: Key::AllDirty, value: None });
    }

    /// Passes the evidence that the head of `home` was rightly deleted to its birthplace.
    pub(super) fn forget_dead(&mut self, home: Id) {
        let Some(birthplace) = self.owned_birthplace(home) else {
            self.cx.forget_dead(home, true);
            if let Some((_, shard)) = home.birthplace().and_then(|parent| self.route(parent)) {
                self.offer(home, shard);
            }
            return;
        };
        self.cx.log(Edit::Put { home: birthplace, key: Key::child(home), value: None });
        self.cx.forget_dead(home, false);
    }

    /// A move parts `dir` from its birthplace. If `dir` is dead, it must take evidence of that along.
    /// Returns false while its head has yet to be read.
    pub(crate) fn may_part_from_birthplace(&mut self, dir: Id) -> bool {
        let dirty = &self.cx.state.own.dirty;
        let is_alive = dirty.get(dir, Key::Directory).is_some_and(|entry| entry.value.is_some());
        if is_alive || dirty.is_all_dirty(dir) || self.owned_birthplace(dir).is_none() {
            return true;
        }
        match self.cache.head(dir) {
            Ok((head, _)) if head.is_blank() => self.declare_dead(dir),
            Ok(_) | Err(Halt::Refuse(_)) => {}
            Err(Halt::Wait(_)) => {
                self.cache.load(PageId::head(dir), &mut self.cx.io);
                return false;
            }
        }
        true
    }

    /// `Ok` if the home has no head and never will have one again, so that no leaf of it is needed.
    pub(crate) fn check_dead(&self, home: Id) -> Result<(), Halt> {
        let mut dirty = self.cx.state.own.dirty.range(home, Key::default()..Key::END);
        let is_dead = self.cache.head(home)?.0.is_blank() && dirty.all(|(_, it)| it.is_none());
        if is_dead { Ok(()) } else { Err(Error::NotEmpty.into()) }
    }

    /// Refuses a change that could not be written back. A change to keys that are dirty already
    /// reads no page, and so would not notice the damage by itself.
    pub(crate) fn check_writable(&self, change: &Change) -> Result<(), Halt> {
        let damaged = self.cache.damaged();
        if damaged.stranded_bytes() > STRANDED_MAX && !change.puts.is_empty() {
            return Err(Error::Corrupt.into());
        }
        let mut doubtful = change.puts.keys().filter(|(home, _)| damaged.is_any_in(*home));
        doubtful.try_for_each(|&(home, key)| self.cache.page(home, key).map(drop))
    }

    fn owned_birthplace(&self, home: Id) -> Option<Id> {
        home.birthplace().filter(|birthplace| self.cx.owns(*birthplace))
    }
}
