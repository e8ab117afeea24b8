//! The locks that this mount's programs have been granted and have not given up, whether they are held or lost.

use std::collections::BTreeSet;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Client, Generation};
use baton_fuse::{Device, HandleId, NodeId, Piece};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Lock, LockKind, LockMode};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::register::{Entry, Place, Register, RegisterEstate, Slot, Standing};
use super::roll::Roll;
use super::spans::Spans;
use super::taking::Taking;
use crate::caller::processes;
use crate::shares::{Charge, Shares};

/// A lock, and the descriptor through which it was taken.
#[derive(Clone, Copy)]
pub(super) struct Taken {
    pub id: Id,
    pub node: NodeId,
    pub handle: HandleId,
    pub is_writable: bool,
    pub lock: Lock,
    pub is_private: bool,
    pub taking: Taking,
}

/// What one owner holds of one file, or believes that it does.
#[derive(Clone, Serialize, Deserialize)]
struct Granted {
    entry: Entry,
    ranges: Spans,
    /// The one through which it last locked.
    handle: HandleId,
    slot: Slot,
    #[serde(skip)]
    charge: Option<Arc<Charge>>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Holding {
    /// It is a range that ends, as a database's is. Other programs lock whole files.
    is_of_records: bool,
    /// Unless it is known to be a process's own, the process that took it.
    taker: Option<u32>,
    owner: u64,
    is_flock: bool,
    ino: u64,
}

impl Holding {
    /// `None` unless some of it is exclusive.
    fn of(entry: &Entry, ino: u64) -> Option<Holding> {
        let (owner, is_flock) = (entry.owner, entry.kind == LockKind::Flock);
        let is_of_records = !is_flock && entry.bytes.last < i64::MAX as u64;
        let taker = Some(entry.process).filter(|_| !entry.is_private);
        entry.bytes.is_exclusive.then_some(Holding { is_of_records, taker, owner, is_flock, ino })
    }
}

/// Open files bound their number.
pub struct Holders {
    device: Device,
    pub shares: Shares,
    state: Mutex<State>,
    /// Held from asking the client how long its locks stand until that is written, so that no older answer follows.
    announcing: Mutex<()>,
    /// A lock has been granted, or the client has expired.
    news: Notify,
}

struct State {
    generation: Generation,
    /// Both by inode number.
    held: FxHashMap<u64, Vec<Granted>>,
    lost: FxHashMap<u64, Vec<Granted>>,
    /// Those of `held` that have an exclusive range.
    exclusive: BTreeSet<Holding>,
    /// For looks at `/proc`, which must not be made under our lock.
    copy_of_lost: Option<Arc<Roll>>,
    register: Register,
}

#[derive(Serialize, Deserialize)]
pub struct HoldersEstate {
    held: FxHashMap<u64, Vec<Granted>>,
    lost: FxHashMap<u64, Vec<Granted>>,
    register: RegisterEstate,
}

impl Holders {
    pub fn new(place: Place) -> Holders {
        Holders::of(place.device, Register::new(place), Default::default())
    }

    fn of(
        device: Device,
        register: Register,
        [mut held, mut lost]: [FxHashMap<u64, Vec<Granted>>; 2],
    ) -> Holders {
        let shares = Shares::default();
        for it in held.values_mut().chain(lost.values_mut()).flatten() {
            it.entry.taking = register.read(it.slot).map(|it| it.taking).unwrap_or_default();
            it.charge_to(&shares);
        }
        let all = held.iter().flat_map(|(ino, all)| all.iter().map(move |it| (*ino, it)));
        let exclusive = all.filter_map(|(ino, it)| Holding::of(&it.entry, ino)).collect();
        let generation = register.standing().generation;
        let state = State { generation, held, lost, exclusive, copy_of_lost: None, register };
        let (announcing, news) = Default::default();
        Holders { device, shares, state: Mutex::new(state), announcing, news }
    }

    /// The register is not written during `offer`.
    pub(super) fn bequeath<T>(&self, offer: impl FnOnce(HoldersEstate, Vec<&File>) -> T) -> T {
        let state = self.state.lock();
        let (register, files) = state.register.bequeath();
        offer(
            HoldersEstate { held: state.held.clone(), lost: state.lost.clone(), register },
            files.collect(),
        )
    }

    pub(super) fn inherit(
        place: Place,
        HoldersEstate { held, lost, register }: HoldersEstate,
        files: &mut impl Iterator<Item = File>,
    ) -> Holders {
        Holders::of(place.device, Register::inherit(place, register, files), [held, lost])
    }

    /// Keeps the register as sure of our locks as the client is. Never returns.
    pub(super) async fn keep_announcing(&self, client: &Client, every: Duration) {
        let mut withdrawn_before = Generation(0);
        loop {
            self.announce(client);
            let (standing, is_followed) = self.standing();
            if std::mem::replace(&mut withdrawn_before, standing.generation) != standing.generation
                && !is_followed
            {
                client.withdraw_announcements_before(standing.generation);
            }
            match standing.sure_until == Standing::FOR_EVER && !standing.has_lost {
                true => self.news.notified().await,
                false => tokio::time::sleep(every).await,
            }
        }
    }

    /// Writes down until when our locks stand. A program must not hear that it has one before this.
    pub(super) fn announce(&self, client: &Client) {
        let _turn = self.announcing.lock();
        let (has_any, has_exclusive) = {
            let state = self.state.lock();
            (!state.held.is_empty(), !state.exclusive.is_empty())
        };
        let (generation, until) = client.announce_locks(has_exclusive);
        let State { lost, register, .. } = &mut *self.state.lock();
        let before = register.standing();
        if generation == before.generation {
            // One that is given up after its lease has lapsed may have been lost before that.
            let has_exclusive = has_exclusive || before.has_exclusive && until <= now();
            let sure_until = if has_any || has_exclusive { until } else { Standing::FOR_EVER };
            register.set(Standing {
                has_lost: !lost.is_empty(),
                sure_until,
                has_exclusive,
                ..before
            });
        }
    }

    /// What the register says, and whether another mount follows that.
    fn standing(&self) -> (Standing, bool) {
        let register = &self.state.lock().register;
        (register.standing(), register.is_followed())
    }

    /// Returns once the mount may give up its locks, whoever may still count on them. No other is granted.
    pub async fn end(&self, client: &Client) {
        self.announce(client);
        self.state.lock().register.end();
        let (Standing { has_exclusive: true, sure_until, .. }, true) = self.standing() else {
            return;
        };
        tracing::info!("waiting until no other mount of this machine counts on our locks");
        tokio::time::sleep(sure_until.max(now()) - now()).await;
    }

    /// The client has begun `generation`.
    pub fn expired(&self, generation: Generation) {
        let state = &mut *self.state.lock();
        let has_exclusive = !std::mem::take(&mut state.exclusive).is_empty();
        (state.generation, state.copy_of_lost) = (generation, None);
        state.register.expired(generation, has_exclusive);
        for (ino, held) in state.held.drain() {
            state.lost.entry(ino).or_default().extend(held);
        }
        self.news.notify_one();
    }

    /// The lock was asked for in `generation`, and has been granted. Fails if it is the owner's first on the
    /// file, and other mounts could not be told of it.
    pub(super) fn locked(
        &self,
        Taken { id, node, handle, is_writable, lock, is_private, taking }: Taken,
        generation: Generation,
    ) -> io::Result<()> {
        let state = &mut *self.state.lock();
        if state.register.has_ended() {
            return Err(io::ErrorKind::NotConnected.into());
        }
        let is_lost = generation != state.generation;
        state.copy_of_lost.take_if(|_| is_lost);
        let files = if is_lost { &mut state.lost } else { &mut state.held };
        let before = files.get(&id.serial()).and_then(|all| all.iter().find(|it| it.is_of(lock)));
        let old = before.and_then(|it| Holding::of(&it.entry, id.serial()));
        let mut ranges = before.map_or(Spans::default(), |it| it.ranges.clone());
        ranges.apply(lock);
        let taking = before.map_or(taking, |it| taking.after(it.entry.taking));
        let entry = Entry {
            node,
            id: Some(id),
            kind: lock.kind,
            is_private,
            is_writable: Some(is_writable),
            owner: lock.owner,
            process: lock.pid,
            generation,
            is_acknowledged: false,
            taking,
            bytes: ranges.outline().expect("it is no unlock"),
        };
        let slot = state.register.enter(before.map(|it| it.slot), &entry)?;
        if !is_lost {
            old.map(|it| state.exclusive.remove(&it));
            state.exclusive.extend(Holding::of(&entry, id.serial()));
        }
        let all = files.entry(id.serial()).or_default();
        all.retain(|it| !it.is_of(lock));
        let mut granted = Granted { entry, ranges, handle, slot, charge: None };
        granted.charge_to(&self.shares);
        all.push(granted);
        self.news.notify_one();
        Ok(())
    }

    /// The owner no longer counts on these bytes.
    pub(super) fn unlocked(&self, id: Id, lock: Lock) {
        self.shrink(id, |held| {
            if held.is_of(lock) {
                held.ranges.apply(Lock { mode: LockMode::Unlock, ..lock });
            }
        });
    }

    /// `is_ended` is given each kind of lock with its owner, and the handle through which it was taken.
    pub(super) fn closed(&self, id: Id, is_ended: impl Fn(LockKind, u64, HandleId) -> bool) {
        self.shrink(id, |held| {
            if is_ended(held.entry.kind, held.entry.owner, held.handle) {
                held.ranges = Spans::default();
            }
        });
    }

    fn shrink(&self, id: Id, shrink: impl Fn(&mut Granted)) {
        let State { held, lost, exclusive, register, copy_of_lost, .. } = &mut *self.state.lock();
        for (files, is_lost) in [(held, false), (lost, true)] {
            let Some(all) = files.get_mut(&id.serial()) else { continue };
            all.retain_mut(|it| {
                shrink(it);
                it.charge_to(&self.shares);
                let left = it.ranges.outline();
                if left == Some(it.entry.bytes) {
                    return true;
                }
                copy_of_lost.take_if(|_| is_lost);
                let holding = |it: &Entry| Holding::of(it, id.serial()).filter(|_| !is_lost);
                holding(&it.entry).map(|it| exclusive.remove(&it));
                it.entry.bytes = left.unwrap_or(it.entry.bytes);
                exclusive.extend(left.and(holding(&it.entry)));
                register.rewrite(it.slot, left.map(|_| &it.entry));
                left.is_some()
            });
            if all.is_empty() {
                files.remove(&id.serial());
            }
        }
    }

    /// Whether the owner would have more ranges after this request, which may be an unlock.
    pub(super) fn would_grow(&self, id: Id, lock: Lock) -> bool {
        let state = self.state.lock();
        let own = state.held.get(&id.serial()).and_then(|all| all.iter().find(|it| it.is_of(lock)));
        let mut ranges = own.map_or(Spans::default(), |it| it.ranges.clone());
        let before = ranges.count();
        ranges.apply(lock);
        ranges.count() > before
    }

    /// Whether a description of the file has a lock, or has lost one.
    pub(super) fn has_any_of_a_description(&self, id: Id) -> bool {
        let State { held, lost, .. } = &*self.state.lock();
        let mut all = [held, lost].into_iter().filter_map(|it| it.get(&id.serial())).flatten();
        all.any(|it| !it.entry.is_private)
    }

    /// `amend` is given each lock of a description of the file, with the handle through which it was taken.
    pub(super) fn amend(&self, id: Id, amend: impl Fn(&mut Entry, HandleId)) {
        let State { held, lost, register, copy_of_lost, .. } = &mut *self.state.lock();
        for (files, is_lost) in [(held, false), (lost, true)] {
            let all = files.get_mut(&id.serial()).into_iter().flatten();
            for it in all.filter(|it| !it.entry.is_private) {
                let before = it.entry.taking;
                amend(&mut it.entry, it.handle);
                if it.entry.taking != before {
                    copy_of_lost.take_if(|_| is_lost);
                    register.rewrite(it.slot, Some(&it.entry));
                }
            }
        }
    }

    /// Whether the writer has an exclusive lock on a part of some file, as a database has during a transaction: its
    /// process's own, one of a description that it has taken, or one of the description through which it writes.
    pub fn locks_records(&self, id: Id, write: &Piece) -> bool {
        let first_from = |taker, owner| {
            let first = Holding { is_of_records: true, taker, owner, is_flock: false, ino: 0 };
            self.state.lock().exclusive.range(first..).next().map(|it| (it.taker, it.owner))
        };
        let is_of_its_description = || {
            let state = self.state.lock();
            let all = state.held.get(&id.serial()).into_iter().flatten();
            let mut own = all.filter(|it| it.handle == write.handle);
            own.any(|it| Holding::of(&it.entry, 0).is_some_and(|it| it.is_of_records))
        };
        let has_taken_any = |it| first_from(Some(it), 0).is_some_and(|first| first.0 == Some(it));
        let Some(first) = first_from(None, write.lock_owner) else { return false };
        first == (None, write.lock_owner)
            || first_from(Some(0), 0).is_some()
                && (is_of_its_description()
                    || processes::process_of(write.caller.thread).is_none_or(has_taken_any))
    }

    pub(super) fn has_lost(&self) -> bool {
        !self.state.lock().lost.is_empty()
    }

    pub(super) fn lost(&self) -> Arc<Roll> {
        let State { lost, copy_of_lost, .. } = &mut *self.state.lock();
        let all = lost.values().flatten().map(|it| it.entry.clone());
        copy_of_lost.get_or_insert_with(|| Roll::new(self.device, all)).clone()
    }

    pub(super) fn acknowledge(&self, is_meant: impl Fn(&Entry) -> bool) {
        let State { lost, register, copy_of_lost, .. } = &mut *self.state.lock();
        for it in lost.values_mut().flatten().filter(|it| is_meant(&it.entry)) {
            (it.entry.is_acknowledged, *copy_of_lost) = (true, None);
            register.rewrite(it.slot, Some(&it.entry));
        }
    }

    /// The processes that have taken all of that lock anew, here.
    pub(super) fn successors(&self, lost: &Entry) -> Vec<u32> {
        let state = self.state.lock();
        let mut ours = state.lost.get(&lost.ino()).into_iter().flatten();
        // Of another mount's we know only the outline.
        let ours = ours.find(|it| it.entry == *lost).map(|it| it.ranges.clone());
        let ranges = ours.unwrap_or_else(|| lost.bytes.into());
        let all = state.held.get(&lost.ino()).into_iter().flatten();
        let covering = all.filter(|it| lost.may_be_a(it.entry.kind) && it.ranges.cover(&ranges));
        covering.map(|it| it.entry.process).collect()
    }
}

impl Granted {
    fn charge_to(&mut self, shares: &Shares) {
        self.charge =
            Some(Arc::new(shares.charge_ranges(self.entry.taking.user, self.ranges.count())));
    }

    fn is_of(&self, lock: Lock) -> bool {
        (self.entry.kind, self.entry.owner) == (lock.kind, lock.owner)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Ino, Machine};

    use super::*;

    #[test]
    fn only_what_was_held_at_the_expiry_is_lost_and_only_until_it_is_given_up() {
        let folder = tempfile::tempdir().unwrap();
        let holders = Holders::new(Place::new(
            folder.path(),
            Device::default(),
            "/shows".as_ref(),
            1,
            Machine(1),
        ));
        let (id, kind, mode) = (Id::ROOT.file(Ino(2)), LockKind::Range, LockMode::Exclusive);
        let lock = |owner, first, last| Lock { kind, mode, owner, pid: 1, first, last };
        let (node, handle) = (NodeId(2), HandleId(1));
        for owner in [1, 2] {
            let lock_of_ten = lock(owner, 0, 9);
            let taken = Taken {
                id,
                node,
                handle,
                is_writable: true,
                lock: lock_of_ten,
                is_private: true,
                taking: Taking::default(),
            };
            holders.locked(taken, Generation(0)).unwrap();
            holders.unlocked(id, lock(owner, 0, 4));
        }
        holders.unlocked(id, lock(1, 5, u64::MAX));
        assert!(!holders.has_lost());

        holders.expired(Generation(1));
        let shown =
            |it: &Granted| (it.entry.owner, it.handle, it.entry.bytes.first..=it.entry.bytes.last);
        let lost = Vec::from_iter(holders.state.lock().lost.values().flatten().map(shown));
        assert_eq!(holders.standing().0.losses, 1);
        assert_eq!(lost, [(2, HandleId(1), 5..=9)]);
        holders.unlocked(id, lock(2, 5, 9));
        assert!(!holders.has_lost());
    }
}
