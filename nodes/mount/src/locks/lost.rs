//! Keeps a process that has lost a lock from changing anything on the strength of it.
//!
//! A program locks one file, and rewrites others by path. Such calls are new after an expiry, and
//! nothing has told the program that its lock is gone. So its changes fail until it has given the
//! lock up, closed the file, or locked it anew. That goes for whoever shares the descriptor too, and
//! for the children that it has started since it took the lock. It also goes for the locks of the last
//! mount in this place, which were lost when that ended.

use std::io;
use std::ops::RangeInclusive;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, Error, Generation};
use baton_fuse::{Caller, HandleId, NodeId, Operation};
use baton_protocol::{Id, Lock, LockKind};
use parking_lot::Mutex;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Locks;
use super::register::{Entry, Left, Register, Slot};
use crate::caller::processes::{self, Descriptors, Moment, Process};
use crate::convert::Result;
use crate::files::access;
use crate::threads::Pool;

/// How often we look whether anybody still has a file open that was locked on an earlier mount.
const LEFT_LOOK_EVERY: Duration = Duration::from_secs(2);

/// What one owner holds of one file, or believes that it does.
#[derive(Clone)]
struct Held {
    entry: Entry,
    ranges: Vec<RangeInclusive<u64>>,
    device: (u32, u32),
    /// The owner, and the handle through which it last locked. `None` if that was on an earlier mount.
    taken_by: Option<(u64, HandleId)>,
    slot: Option<Slot>,
}

/// The files whose lost locks matter to a request.
#[derive(Clone, Copy)]
enum Of {
    All,
    Only(Id),
    AllBut(Id),
}

impl Of {
    fn covers(self, ino: u64) -> bool {
        match self {
            Of::All => true,
            Of::Only(id) => id.serial() == ino,
            Of::AllBut(id) => id.is_directory() || id.serial() != ino,
        }
    }
}

/// The locks that programs have been granted, and have not given up. Open files bound their number.
pub struct Holders {
    device: (u32, u32),
    state: Mutex<State>,
}

struct State {
    generation: Generation,
    /// Both by inode number, which is all that a descriptor shows at little cost.
    held: FxHashMap<u64, Vec<Held>>,
    lost: FxHashMap<u64, Vec<Held>>,
    /// No lock that is held or lost was taken before then.
    since: Moment,
    register: Option<Register>,
    /// The registers of earlier mounts in our place, until their locks have been taken over.
    earlier: Vec<Arc<Left>>,
}

impl Holders {
    pub fn new(device: (u32, u32)) -> Arc<Holders> {
        let ((held, lost, register, earlier), since) = (Default::default(), Moment::now());
        let state = State { generation: Generation(0), held, lost, since, register, earlier };
        Arc::new(Holders { device, state: Mutex::new(state) })
    }

    /// Takes over the locks of the earlier mounts at this path as lost ones, each mount's once it has
    /// ended, and has ours written down for the next.
    pub fn follow_others_at(self: &Arc<Self>, mountpoint: &Path) {
        let register = Register::new(self.device, mountpoint);
        let earlier = Vec::from_iter(register.left_by_others().into_iter().map(Arc::new));
        let state = &mut *self.state.lock();
        (state.register, state.earlier) = (Some(register), earlier.clone());
        for left in earlier {
            let this = self.clone();
            let watch = move || {
                outwait_openers(&left);
                let state = &mut *this.state.lock();
                state.earlier.retain(|it| !Arc::ptr_eq(it, &left));
                state.lost.retain(|_, all| {
                    all.retain(|it| it.taken_by.is_some() || it.device != left.device);
                    !all.is_empty()
                });
                left.clear();
            };
            let thread = std::thread::Builder::new().name("old-locks".into());
            thread.spawn(watch).expect("threads can start");
        }
    }

    /// The mount is about to give up its locks, whoever may still count on them.
    pub fn end(&self) {
        self.state.lock().register.iter_mut().for_each(Register::end);
    }

    /// The client has begun `generation`.
    pub fn expired(&self, generation: Generation) {
        let state = &mut *self.state.lock();
        state.generation = generation;
        for (ino, held) in state.held.drain() {
            state.lost.entry(ino).or_default().extend(held);
        }
    }

    /// The lock was asked for in `generation`, and has been granted. Fails if it is the owner's first on the
    /// file, and the next mount could not be told of it.
    pub(super) fn locked(
        &self,
        (id, node, handle): (Id, NodeId, HandleId),
        (lock, is_private): (Lock, bool),
        generation: Generation,
    ) -> io::Result<()> {
        let (state, now) = (&mut *self.state.lock(), Moment::now());
        if state.held.is_empty() && state.lost.is_empty() {
            state.since = now;
        }
        let files = if generation == state.generation { &mut state.held } else { &mut state.lost };
        let (before, kind) = (files.get(&id.serial()), lock.kind);
        let before = before.and_then(|all| all.iter().find(|it| it.is_of(lock)));
        let (since, slot) = before.as_ref().map_or((now, None), |it| (it.entry.since, it.slot));
        let mut ranges = before.map_or(Vec::new(), |it| without(&it.ranges, lock));
        let span = |(first, last): (u64, u64), it: &RangeInclusive<u64>| {
            (first.min(*it.start()), last.max(*it.end()))
        };
        let (first, last) = ranges.iter().fold((lock.first, lock.last), span);
        ranges.push(lock.first..=lock.last);
        let (process, taken_by) = (lock.pid, (lock.owner, handle));
        let entry = Entry { node, kind, is_private, bytes: first..=last, process, since };
        let slot = state.register.as_mut().map(|it| it.enter(slot, &entry)).transpose()?;
        let all = files.entry(id.serial()).or_default();
        all.retain(|it| !it.is_of(lock));
        all.push(Held { entry, ranges, device: self.device, taken_by: Some(taken_by), slot });
        Ok(())
    }

    /// The owner no longer counts on these bytes.
    pub(super) fn unlocked(&self, id: Id, lock: Lock) {
        self.retain(id, |held| {
            if held.is_of(lock) {
                held.ranges = without(&held.ranges, lock);
            }
            !held.ranges.is_empty()
        });
    }

    /// `is_ended` is given each kind of lock with its owner, and the handle through which it was taken.
    pub(super) fn closed(&self, id: Id, is_ended: impl Fn(LockKind, u64, HandleId) -> bool) {
        self.retain(id, |held| {
            !held.taken_by.is_some_and(|(owner, handle)| is_ended(held.entry.kind, owner, handle))
        });
    }

    fn retain(&self, id: Id, mut stays: impl FnMut(&mut Held) -> bool) {
        let State { held, lost, register, .. } = &mut *self.state.lock();
        for files in [held, lost] {
            let Some(all) = files.get_mut(&id.serial()) else { continue };
            for slot in all.extract_if(.., |it| !stays(it)).filter_map(|it| it.slot) {
                register.iter_mut().for_each(|it| it.strike(slot));
            }
            if all.is_empty() {
                files.remove(&id.serial());
            }
        }
    }

    fn ended_mount_to_search(&self) -> Option<Arc<Left>> {
        self.state.lock().earlier.iter().find(|it| it.needs_a_search() && it.has_ended()).cloned()
    }

    fn has_lost(&self, of: Of) -> bool {
        let state = &mut *self.state.lock();
        state.take_over_from_ended_mounts();
        let lost = &state.lost;
        match of {
            Of::Only(id) => !id.is_directory() && lost.contains_key(&id.serial()),
            Of::All | Of::AllBut(_) => lost.keys().any(|ino| of.covers(*ino)),
        }
    }

    /// The file of a lost lock on which the caller may be counting. It takes no longer for there being
    /// very many that are not the caller's.
    fn relied_on(&self, caller: Caller, of: Of) -> Option<NodeId> {
        let lineage = processes::lineage(caller.thread);
        if lineage.is_empty() {
            // Nothing shows that it does not.
            return self.state.lock().all_lost(of).next().map(|it| it.entry.node);
        }
        let (since, mut takers) = (self.state.lock().since, Takers::default());
        for (at, process) in lineage.iter().enumerate() {
            let child_started = at.checked_sub(1).map(|child| lineage[child].started);
            let is_concerned = |since| child_started.is_none_or(|started| since <= started);
            if !is_concerned(since) {
                continue;
            }
            let open = Descriptors::of(process.thread);
            for (held, anew) in self.perhaps_of(process, open.as_ref(), of) {
                let is_holder = |process: &Process| process.id == held.entry.process;
                // A `flock` outlives the process that took it, in those that share its descriptor. So does
                // the lock of an open file description, which any is taken for unless we saw its call.
                if is_concerned(held.entry.since)
                    && !lineage[..=at].iter().any(|it| anew.contains(&it.id))
                    && held.is_open_in(open.as_ref()).unwrap_or(is_holder(process))
                    && (held.entry.kind == LockKind::Flock
                        || lineage.iter().any(is_holder)
                        || !held.entry.is_private && held.has_outlived_its_taker(&mut takers))
                {
                    return Some(held.entry.node);
                }
            }
        }
        None
    }

    /// The lost locks of files with the inode numbers that the process has `open`, or else those that it
    /// took. Each comes with the processes that have locked any of its bytes since.
    fn perhaps_of(
        &self,
        process: &Process,
        open: Option<&Descriptors>,
        of: Of,
    ) -> Vec<(Held, Vec<u32>)> {
        let state = self.state.lock();
        let with_successors = |it: &Held| (it.clone(), state.successors(it));
        let Some(open) = open else {
            let taken = state.all_lost(of).filter(|it| it.entry.process == process.id);
            return taken.map(with_successors).collect();
        };
        let lost = open.inos().filter(|ino| of.covers(*ino)).filter_map(|it| state.lost.get(&it));
        lost.flatten().map(with_successors).collect()
    }
}

impl State {
    fn take_over_from_ended_mounts(&mut self) {
        for left in self.earlier.extract_if(.., |it| it.has_ended() && !it.needs_a_search()) {
            for entry in left.entries().to_vec() {
                self.since = self.since.min(entry.since);
                let (all, ranges) =
                    (self.lost.entry(entry.node.ino().0), vec![entry.bytes.clone()]);
                let held = Held { entry, ranges, device: left.device, taken_by: None, slot: None };
                all.or_default().push(held);
            }
        }
    }

    fn all_lost(&self, of: Of) -> impl Iterator<Item = &Held> {
        self.lost.iter().filter(move |(ino, _)| of.covers(**ino)).flat_map(|(_, all)| all)
    }

    fn successors(&self, lost: &Held) -> Vec<u32> {
        let all = self.held.get(&lost.entry.node.ino().0).into_iter().flatten();
        all.filter(|it| it.overlaps(lost)).map(|it| it.entry.process).collect()
    }
}

/// Returns once that mount has ended, and no process has any of its locked files open.
fn outwait_openers(left: &Left) {
    let entries = left.entries();
    let mut nodes = FxHashMap::<u64, Vec<NodeId>>::default();
    entries.iter().for_each(|it| nodes.entry(it.node.ino().0).or_default().push(it.node));
    let has_any = |process: &u32| {
        Descriptors::of(*process).is_some_and(|open| {
            let mut nodes = open.inos().filter_map(|ino| nodes.get(&ino)).flatten();
            nodes.any(|node| open.has(left.device, *node) == Some(true))
        })
    };
    let takers = || entries.iter().map(|it| it.process).collect::<FxHashSet<_>>().into_iter();
    while !entries.is_empty()
        && !left.is_replaced()
        && let Some(opener) = takers().chain(processes::all()).find(has_any)
    {
        while !left.is_replaced() && has_any(&opener) {
            std::thread::sleep(LEFT_LOOK_EVERY);
        }
    }
}

fn without(ranges: &[RangeInclusive<u64>], lock: Lock) -> Vec<RangeInclusive<u64>> {
    let rest = |range: &RangeInclusive<u64>| {
        let below = lock.first.checked_sub(1).map(|last| *range.start()..=last.min(*range.end()));
        let above = lock.last.checked_add(1).map(|first| first.max(*range.start())..=*range.end());
        below.into_iter().chain(above).filter(|it| !it.is_empty())
    };
    ranges.iter().flat_map(rest).collect()
}

impl Locks {
    /// Fails if the request, which is about `id`, is a change by somebody who counts on a lost lock.
    pub async fn guard(&self, id: Id, caller: Caller, operation: &Operation) -> Result<()> {
        use Operation::*;
        let of = match operation {
            // A store into its mapping would have no caller, and look like one of the lock's next holder.
            Open { flags } if flags & libc::O_ACCMODE == libc::O_RDWR => Of::All,
            // This cannot be mapped. A shell locks a file anew through such a descriptor.
            Open { flags } if access(*flags) == Access::Write => Of::AllBut(id),
            // Of any other file, such a process cannot have opened a descriptor that works.
            Write { .. } | Fallocate { .. } => Of::Only(id),
            CopyRange { to, .. } => Of::Only(self.files.get(to.0)?.file.id()),
            _ if operation.changes_names() => Of::All,
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => Of::All,
            _ => return Ok(()),
        };
        self.guard_against(of, caller).await
    }

    /// The same, for a write that has only been announced.
    pub async fn guard_write(&self, id: Id, caller: Caller) -> Result<()> {
        self.guard_against(Of::Only(id), caller).await
    }

    async fn guard_against(&self, of: Of, caller: Caller) -> Result<()> {
        let Some(node) = self.relied_on(caller, of).await else { return Ok(()) };
        // It may have just closed the file.
        self.hear_of_releases(vec![node]).await;
        self.relied_on(caller, of).await.map_or(Ok(()), |_| Err(Error::Lost.into()))
    }

    /// Whether this may be the `O_TRUNC` of an `open` by which a lost lock is to be taken anew, as in
    /// a shell's `exec 9>lock`.
    pub fn may_reopen(&self, id: Id, operation: &Operation) -> bool {
        matches!(operation, Operation::SetAttr(it) if it.size == Some(0) && it.handle.is_none())
            && self.holders.has_lost(Of::Only(id))
    }

    async fn relied_on(&self, caller: Caller, of: Of) -> Option<NodeId> {
        while let Some(left) =
            self.holders.ended_mount_to_search().filter(|_| !caller.is_the_mount())
        {
            Pool::Looks.run(move || _ = left.entries()).await;
        }
        if !self.holders.has_lost(of) || caller.is_the_mount() {
            return None;
        }
        let holders = self.holders.clone();
        Pool::Looks.run(move || holders.relied_on(caller, of)).await
    }
}

/// The descriptors of the processes that took locks, as far as they have been looked at. `None` for one that has gone.
type Takers = FxHashMap<u32, Option<Option<Descriptors>>>;

impl Held {
    fn overlaps(&self, other: &Held) -> bool {
        let meets = |ours: &RangeInclusive<u64>| {
            other.ranges.iter().any(|it| it.start() <= ours.end() && ours.start() <= it.end())
        };
        self.ranges.iter().any(meets)
    }

    fn is_of(&self, lock: Lock) -> bool {
        self.entry.kind == lock.kind && self.taken_by.is_some_and(|(owner, _)| owner == lock.owner)
    }

    fn is_open_in(&self, descriptors: Option<&Descriptors>) -> Option<bool> {
        descriptors?.has(self.device, self.entry.node)
    }

    fn has_outlived_its_taker(&self, takers: &mut Takers) -> bool {
        let look =
            || processes::lineage(self.entry.process).first().map(|it| Descriptors::of(it.thread));
        let taker = takers.entry(self.entry.process).or_insert_with(look);
        taker.as_ref().is_none_or(|open| self.is_open_in(open.as_ref()) == Some(false))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{Ino, LockMode};

    use super::*;

    #[test]
    fn only_what_was_held_at_the_expiry_is_lost_and_only_until_it_is_given_up() {
        let (holders, id) = (Holders::new((7, 0)), Id::ROOT.file(Ino(2)));
        let (kind, mode) = (LockKind::Range, LockMode::Exclusive);
        let lock = |owner, first, last| Lock { kind, mode, owner, pid: 1, first, last };
        let file = (id, NodeId(2), HandleId(1));
        for owner in [1, 2] {
            holders.locked(file, (lock(owner, 0, 9), true), Generation(0)).unwrap();
            holders.unlocked(id, lock(owner, 0, 4));
        }
        holders.unlocked(id, lock(1, 5, u64::MAX));
        assert!(!holders.has_lost(Of::All));

        holders.expired(Generation(1));
        let lost = Vec::from_iter(holders.state.lock().all_lost(Of::All).cloned());
        let lost = lost.into_iter().map(|held| (held.taken_by, held.ranges));
        assert_eq!(Vec::from_iter(lost), [(Some((2, HandleId(1))), vec![5..=9])]);
        holders.unlocked(id, lock(2, 5, 9));
        assert!(!holders.has_lost(Of::All));
    }
}
