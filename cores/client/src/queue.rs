//! The changes that are buffered under delegations, in the order in which they were made.
//!
//! There is one queue for the whole client, and only its first changes are ever in flight. So the
//! shards always have a prefix of what the client has done, wherever the directories are. That one
//! rule puts a file's data before the rename that publishes it, and a directory before its files.

use std::collections::{BTreeMap, VecDeque};

use baton_protocol::{BlockHash, BlockId, Buffered, BufferedChange, Id, Source, Tick};

use crate::waiter::Waiter;

/// With this many changes queued, the next one waits. It bounds a sync to a few batches.
const CHANGES_MAX: usize = 2048;

pub(crate) struct Queued {
    pub buffered: Buffered,
    pub since: Tick,
    pub waiters: Vec<Waiter>,
}

#[derive(Default)]
pub(crate) struct Queue {
    changes: VecDeque<Queued>,
    /// How many changes have left the front, which is the position of the first.
    passed: u64,
    /// The position of the last change to each inode, and to anything in each home.
    last: BTreeMap<Id, u64>,
    waiters: usize,
    /// How many of the waiters are changes that are not buffered.
    changes_held_back: usize,
}

fn concerned(buffered: &Buffered) -> impl Iterator<Item = Id> {
    buffered.change.inodes().into_iter().flat_map(|id| [id, id.home()])
}

fn is_change(waiter: &Waiter) -> bool {
    matches!(waiter, Waiter::Request(request) if request.0.is_guarded())
}

impl Queue {
    pub fn iter(&self) -> impl Iterator<Item = &Queued> {
        self.changes.iter()
    }

    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.changes.is_empty()
    }

    /// Whether some change concerns this file, or anything in this directory's home.
    pub fn concerns(&self, id: Id) -> bool {
        self.last.contains_key(&id)
    }

    pub fn is_awaited(&self) -> bool {
        self.waiters > 0
    }

    /// Whether a change of names or attributes may join. None may pass one that is held back, since
    /// the two could want the same name.
    pub fn has_room(&self) -> bool {
        self.changes.len() < CHANGES_MAX && self.changes_held_back == 0
    }

    pub fn push(&mut self, buffered: Buffered, since: Tick) {
        let position = self.passed + self.changes.len() as u64;
        self.last.extend(concerned(&buffered).map(|id| (id, position)));
        self.changes.push_back(Queued { buffered, since, waiters: Vec::new() });
    }

    /// A block's hash is known only once it has been uploaded, which is after its write was queued.
    pub fn uploaded(&mut self, file: Id, uploaded: BlockId, its_hash: BlockHash) {
        let Some(last) = self.last.get(&file) else { return };
        for queued in self.changes.range_mut(..=(last - self.passed) as usize) {
            let BufferedChange::Write(flush) = &mut queued.buffered.change else { continue };
            for extent in &mut flush.extents {
                if let Source::Block { block, hash, .. } = &mut extent.source
                    && *block == uploaded
                {
                    *hash = its_hash;
                }
            }
        }
    }

    /// Keeps the waiter until every change that concerns `id` has left, or with `None` until every
    /// change has. Returns the waiter if there is no such change.
    pub fn wait_for(&mut self, id: Option<Id>, waiter: Waiter) -> Option<Waiter> {
        let index = match id {
            Some(id) => self.last.get(&id).map(|last| (last - self.passed) as usize),
            None => self.changes.len().checked_sub(1),
        };
        let Some(index) = index else { return Some(waiter) };
        self.waiters += 1;
        self.changes_held_back += usize::from(is_change(&waiter));
        self.changes[index].waiters.push(waiter);
        None
    }

    /// Forgets the waiters for which `keep` is false.
    pub fn retain_waiters(&mut self, mut keep: impl FnMut(&Waiter) -> bool) {
        for queued in &mut self.changes {
            for gone in queued.waiters.extract_if(.., |waiter| !keep(waiter)) {
                self.waiters -= 1;
                self.changes_held_back -= usize::from(is_change(&gone));
            }
        }
    }

    /// Takes out the first change, which has been made.
    pub fn pop(&mut self) -> Queued {
        let first = self.changes.pop_front().expect("only a queued change is made");
        for id in concerned(&first.buffered) {
            if self.last.get(&id) == Some(&self.passed) {
                self.last.remove(&id);
            }
        }
        self.passed += 1;
        self.release(&first);
        first
    }

    /// Takes out all changes but the first `kept`.
    pub fn split_off(&mut self, kept: usize) -> VecDeque<Queued> {
        let dropped = self.changes.split_off(kept);
        dropped.iter().for_each(|queued| self.release(queued));
        let positioned = self.changes.iter().zip(self.passed..);
        self.last.clear();
        self.last.extend(
            positioned.flat_map(|(it, at)| concerned(&it.buffered).map(move |id| (id, at))),
        );
        dropped
    }

    fn release(&mut self, queued: &Queued) {
        self.waiters -= queued.waiters.len();
        self.changes_held_back -= queued.waiters.iter().filter(|it| is_change(it)).count();
    }
}
