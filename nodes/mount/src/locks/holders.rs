//! The locks that this mount's programs have been granted and have not given up, whether they are held or lost.

use std::io;
use std::sync::Arc;

use baton_client::{Client, Generation};
use baton_fuse::{HandleId, NodeId};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Leases, Lock, LockKind, LockMode, Tick};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;

use super::register::{Device, Entry, Place, Register, Slot, Standing};
use super::reliance::{Held, LostLocks, Of};
use super::spans::Spans;
use crate::caller::processes::Moment;

/// What one owner holds of one file, or believes that it does.
struct Granted {
    entry: Entry,
    ranges: Spans,
    /// The one through which it last locked.
    handle: HandleId,
    slot: Slot,
}

/// Open files bound their number.
pub struct Holders {
    device: Device,
    state: Mutex<State>,
    granted: Notify,
}

struct State {
    generation: Generation,
    grants: u64,
    /// Both by inode number.
    held: FxHashMap<u64, Vec<Granted>>,
    lost: FxHashMap<u64, Vec<Granted>>,
    /// For looks at `/proc`, which must not be made under our lock.
    copy_of_lost: Option<Arc<LostLocks>>,
    copy_is_outdated: bool,
    register: Register,
}

impl Holders {
    pub fn new(place: Place) -> Holders {
        let (device, (held, lost, copy_of_lost)) = (place.device, Default::default());
        let (generation, register) = (Generation(0), Register::new(place));
        let state = State {
            generation,
            grants: 0,
            held,
            lost,
            copy_of_lost,
            copy_is_outdated: true,
            register,
        };
        Holders { device, state: Mutex::new(state), granted: Notify::new() }
    }

    /// Keeps telling the machine's other mounts that our locks stand. Never returns.
    pub async fn vouch(&self, client: &Client, leases: Leases) {
        // A client that is not in doubt has a quarter of its write lease left.
        let term = (leases.write / 4).min(leases.read / 2);
        loop {
            self.granted.notified().await;
            while let until = now() + term
                && self.vouch_once(if client.is_in_doubt() { Tick(0) } else { until })
            {
                tokio::time::sleep(term / 4).await;
            }
        }
    }

    /// Returns whether there is any lock.
    fn vouch_once(&self, until: Tick) -> bool {
        let State { held, lost, register, .. } = &mut *self.state.lock();
        register.vouch(if held.is_empty() { Standing::FOR_EVER } else { until }, !lost.is_empty());
        !held.is_empty() || !lost.is_empty()
    }

    /// The mount is about to give up its locks, whoever may still count on them.
    pub fn end(&self) {
        self.state.lock().register.end();
    }

    /// The client has begun `generation`.
    pub fn expired(&self, generation: Generation) {
        let state = &mut *self.state.lock();
        (state.generation, state.copy_is_outdated) = (generation, true);
        state.register.expired(generation);
        for (ino, held) in state.held.drain() {
            state.lost.entry(ino).or_default().extend(held);
        }
    }

    /// The lock was asked for in `generation`, and has been granted. Fails if it is the owner's first on the
    /// file, and other mounts could not be told of it.
    pub(super) fn locked(
        &self,
        (id, node, handle): (Id, NodeId, HandleId),
        (lock, is_private): (Lock, bool),
        generation: Generation,
    ) -> io::Result<()> {
        let state = &mut *self.state.lock();
        state.copy_is_outdated |= generation != state.generation;
        let files = if generation == state.generation { &mut state.held } else { &mut state.lost };
        let before = files.get(&id.serial()).and_then(|all| all.iter().find(|it| it.is_of(lock)));
        let (since, slot) = before.map(|it| (it.entry.since, it.slot)).unzip();
        let mut ranges = before.map_or(Spans::default(), |it| it.ranges.clone());
        ranges.apply(lock);
        let bytes = ranges.hull().expect("it is no unlock");
        state.grants += 1;
        let entry = Entry {
            node,
            id: Some(id),
            kind: lock.kind,
            is_private,
            bytes,
            is_whole: ranges.cover(&bytes.into()),
            owner: lock.owner,
            grant: state.grants,
            process: lock.pid,
            since: since.unwrap_or_else(Moment::now),
            generation,
            is_acknowledged: false,
        };
        let slot = state.register.enter(slot, &entry)?;
        let all = files.entry(id.serial()).or_default();
        all.retain(|it| !it.is_of(lock));
        all.push(Granted { entry, ranges, handle, slot });
        self.granted.notify_one();
        Ok(())
    }

    /// The owner no longer counts on these bytes.
    pub(super) fn unlocked(&self, id: Id, lock: Lock) {
        self.retain(id, |held| {
            if held.is_of(lock) {
                held.ranges.apply(Lock { mode: LockMode::Unlock, ..lock });
            }
            !held.ranges.is_empty()
        });
    }

    /// `is_ended` is given each kind of lock with its owner, and the handle through which it was taken.
    pub(super) fn closed(&self, id: Id, is_ended: impl Fn(LockKind, u64, HandleId) -> bool) {
        self.retain(id, |held| !is_ended(held.entry.kind, held.entry.owner, held.handle));
    }

    fn retain(&self, id: Id, mut stays: impl FnMut(&mut Granted) -> bool) {
        let State { held, lost, register, copy_is_outdated, .. } = &mut *self.state.lock();
        *copy_is_outdated |= lost.contains_key(&id.serial());
        for files in [held, lost] {
            let Some(all) = files.get_mut(&id.serial()) else { continue };
            all.extract_if(.., |it| !stays(it)).for_each(|it| register.strike(it.slot));
            if all.is_empty() {
                files.remove(&id.serial());
            }
        }
    }

    pub(super) fn has_lost(&self, of: Of) -> bool {
        of.covers_any(&self.state.lock().lost)
    }

    pub(super) fn lost(&self) -> Arc<LostLocks> {
        let State { lost, copy_of_lost, copy_is_outdated, .. } = &mut *self.state.lock();
        let before = std::mem::take(copy_is_outdated).then(|| copy_of_lost.take()).flatten();
        let all = lost.values().flatten().map(|it| Held::new(it.ranges.clone(), it.entry.clone()));
        copy_of_lost.get_or_insert_with(|| LostLocks::new(self.device, all, before)).clone()
    }

    pub(super) fn note_acknowledged(&self, is_meant: impl Fn(&Entry) -> bool) {
        let State { lost, register, copy_is_outdated, .. } = &mut *self.state.lock();
        for Granted { entry, slot, .. } in
            lost.values_mut().flatten().filter(|it| is_meant(&it.entry))
        {
            (entry.is_acknowledged, *copy_is_outdated) = (true, true);
            // Otherwise other mounts only go on refusing.
            let _ = register.enter(Some(*slot), entry);
        }
    }

    /// The processes that hold all of it now.
    pub(super) fn successors(&self, lost: &Held) -> Vec<u32> {
        // The kind of one that is only presumed is unknown.
        let is_alike = |it: &&Granted| it.entry.kind == lost.entry.kind || lost.entry.id.is_none();
        let state = self.state.lock();
        let all = state.held.get(&lost.ino()).into_iter().flatten();
        all.filter(is_alike)
            .filter(|it| it.ranges.cover(&lost.ranges))
            .map(|it| it.entry.process)
            .collect()
    }
}

impl Granted {
    fn is_of(&self, lock: Lock) -> bool {
        (self.entry.kind, self.entry.owner) == (lock.kind, lock.owner)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Ino;

    use super::*;

    #[test]
    fn only_what_was_held_at_the_expiry_is_lost_and_only_until_it_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let holders = Holders::new(Place::new(folder.path(), (0, 0), "/shows".as_ref(), 1));
        let (id, kind, mode) = (Id::ROOT.file(Ino(2)), LockKind::Range, LockMode::Exclusive);
        let lock = |owner, first, last| Lock { kind, mode, owner, pid: 1, first, last };
        let file = (id, NodeId(2), HandleId(1));
        for owner in [1, 2] {
            holders.locked(file, (lock(owner, 0, 9), true), Generation(0)).unwrap();
            holders.unlocked(id, lock(owner, 0, 4));
        }
        holders.unlocked(id, lock(1, 5, u64::MAX));
        assert!(!holders.has_lost(Of::All));

        holders.expired(Generation(1));
        let shown = |it: &Granted| {
            (it.entry.owner, it.handle, it.ranges.hull().map(|it| it.first..=it.last))
        };
        let lost = Vec::from_iter(holders.state.lock().lost.values().flatten().map(shown));
        assert_eq!(lost, [(2, HandleId(1), Some(5..=9))]);
        holders.unlocked(id, lock(2, 5, 9));
        assert!(!holders.has_lost(Of::All));
    }
}
