//! Keeps a process that has lost a lock from changing anything on the strength of it.
//!
//! A program locks one file, and rewrites others by path. Such calls are new after an expiry, and
//! nothing has told the program that its lock is gone. So its changes fail until it has given the
//! lock up, closed the file, or locked it anew. That goes for whoever shares the descriptor too, and
//! for the children that it has started since it took the lock.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

use baton_client::{Access, Error, Generation};
use baton_fuse::{Caller, Errno, HandleId, NodeId, Operation, WriteSource};
use baton_protocol::{Id, Lock, LockKind};
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::time::timeout;

use super::Locks;
use crate::caller;
use crate::caller::processes::{self, Moment, Process};
use crate::convert::Result;
use crate::files::{OpenFile, Suspect, access};
use crate::threads::Pool;

/// How long a fetch waits to see what another process has mapped.
const LOOK_PATIENCE: Duration = Duration::from_secs(2);

/// What one owner holds of one file, or believes that it does.
#[derive(Clone)]
struct Held {
    kind: LockKind,
    owner: u64,
    ranges: Vec<RangeInclusive<u64>>,
    node: NodeId,
    handle: HandleId,
    /// Of whoever last took a lock. The process is zero if we cannot see it.
    process: u32,
    user: u32,
    /// When it took its first lock.
    since: Moment,
}

/// The locks that programs have been granted, and have not given up. Open files bound their number.
pub struct Holders {
    device: Option<(u32, u32)>,
    state: Mutex<State>,
}

struct State {
    generation: Generation,
    held: FxHashMap<Id, Vec<Held>>,
    lost: FxHashMap<Id, Vec<Held>>,
}

impl Holders {
    pub fn new(device: Option<(u32, u32)>) -> Arc<Holders> {
        let (held, lost) = Default::default();
        let state = Mutex::new(State { generation: Generation(0), held, lost });
        Arc::new(Holders { device, state })
    }

    /// The client has begun `generation`.
    pub fn expired(&self, generation: Generation) {
        let state = &mut *self.state.lock();
        state.generation = generation;
        for (id, held) in state.held.drain() {
            state.lost.entry(id).or_default().extend(held);
        }
    }

    /// The lock was asked for in `generation`, and has been granted.
    pub(super) fn locked(
        &self,
        (id, node, handle): (Id, NodeId, HandleId),
        (caller, lock): (Caller, Lock),
        generation: Generation,
    ) {
        let (state, now) = (&mut *self.state.lock(), Moment::now());
        let files = if generation == state.generation { &mut state.held } else { &mut state.lost };
        let (all, Lock { kind, owner, .. }) = (files.entry(id).or_default(), lock);
        let before = all.extract_if(.., |it| (it.kind, it.owner) == (kind, owner)).next();
        let since = before.as_ref().map_or(now, |it| it.since);
        let mut ranges = before.map_or(Vec::new(), |it| without(&it.ranges, lock));
        ranges.push(lock.first..=lock.last);
        let (process, user) = (if caller.thread == 0 { 0 } else { lock.pid }, caller.uid);
        all.push(Held { kind, owner, ranges, node, handle, process, user, since });
    }

    /// The owner no longer counts on these bytes.
    pub(super) fn unlocked(&self, id: Id, lock: Lock) {
        self.retain(id, |held| {
            if (held.kind, held.owner) == (lock.kind, lock.owner) {
                held.ranges = without(&held.ranges, lock);
            }
            !held.ranges.is_empty()
        });
    }

    /// `is_ended` is given each kind of lock with its owner, and the handle through which it was taken.
    pub(super) fn closed(&self, id: Id, is_ended: impl Fn(LockKind, u64, HandleId) -> bool) {
        self.retain(id, |held| !is_ended(held.kind, held.owner, held.handle));
    }

    fn retain(&self, id: Id, mut stays: impl FnMut(&mut Held) -> bool) {
        let state = &mut *self.state.lock();
        for files in [&mut state.held, &mut state.lost] {
            let Some(all) = files.get_mut(&id) else { continue };
            all.retain_mut(&mut stays);
            if all.is_empty() {
                files.remove(&id);
            }
        }
    }

    /// The lost locks of the files that `matter`, each with those who have locked any of its bytes since.
    fn lost(&self, matter: impl Fn(Id) -> bool) -> Vec<(Held, Vec<u32>)> {
        let state = self.state.lock();
        let successors = |id, lost: &Held| {
            let all = state.held.get(id).into_iter().flatten();
            all.filter(|it| it.overlaps(lost)).map(|it| it.process).collect()
        };
        let lost = state.lost.iter().filter(|(id, _)| matter(**id));
        let each = lost.flat_map(|(id, all)| all.iter().map(move |held| (id, held)));
        each.map(|(id, held)| (held.clone(), successors(id, held))).collect()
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
        let lost = || match operation {
            // To lock a file anew, one must be able to open it.
            Open { flags } if access(*flags) == Access::Write => self.holders.lost(|it| it != id),
            // Of any other file, such a process cannot have opened a descriptor that works.
            Write { source: WriteSource::Mapping, .. } => Vec::new(),
            Write { .. } | Fallocate { .. } => self.holders.lost(|it| it == id),
            // A store has no caller, but the fetch of its page has.
            Read { handle, fills_pages: true, .. } if self.may_store_through(*handle) => {
                self.holders.lost(|it| it == id)
            }
            CopyRange { to, .. } => match self.files.get(*to) {
                Ok(to) => self.holders.lost(|it| it == to.file.id()),
                Err(_) => Vec::new(),
            },
            Make { .. } | Symlink { .. } | Create { .. } | Link { .. } | Rename { .. } => {
                self.holders.lost(|_| true)
            }
            Unlink { .. } | RemoveDir { .. } => self.holders.lost(|_| true),
            SetAttr(_) | SetXattr { .. } | RemoveXattr { .. } => self.holders.lost(|_| true),
            _ => Vec::new(),
        };
        let Some(node) = self.relied_on(caller, lost()).await else { return Ok(()) };
        // It may have just closed the file.
        self.hear_of_releases(vec![node]).await;
        self.relied_on(caller, lost()).await.map_or(Ok(()), |_| Err(Error::Lost.into()))
    }

    /// Whether this may be the `O_TRUNC` of an `open` by which a lost lock is to be taken anew, as in
    /// a shell's `exec 9>lock`.
    pub fn may_reopen(&self, id: Id, operation: &Operation) -> bool {
        matches!(operation, Operation::SetAttr(it) if it.size == Some(0) && it.handle.is_none())
            && self.holders.state.lock().lost.contains_key(&id)
    }

    /// Notes whether the caller could store into a new mapping on the strength of a lost lock.
    pub async fn note_opener(&self, open: &mut OpenFile, caller: Caller) {
        let lost = self.holders.lost(|it| it == open.file.id() && open.may_be_stored_into());
        let suspect = |_| Arc::new(Suspect { opener: caller, has_mapped: false.into() });
        open.opened_after_loss = self.relied_on(caller, lost).await.map(suspect);
    }

    /// Those who have opened the node anew, and still count on a lost lock of its file.
    async fn suspects(&self, open: &OpenFile) -> Vec<Arc<Suspect>> {
        let (lost, mut suspects) = (self.holders.lost(|it| it == open.file.id()), Vec::new());
        if lost.is_empty() {
            return suspects;
        }
        let opens = self.files.all_of(open.node).into_iter();
        for suspect in Vec::from_iter(opens.filter_map(|it| it.opened_after_loss.clone())) {
            if self.relied_on(suspect.opener, lost.clone()).await.is_some() {
                suspects.push(suspect);
            }
        }
        suspects
    }

    /// For before a fetch, whose pages every mapping of the node can then store into unasked.
    pub async fn look_for_mappings(&self, open: &OpenFile) -> Result<()> {
        let (Some(device), node) = (self.holders.device, open.node) else { return Ok(()) };
        for suspect in self.suspects(open).await {
            let thread = suspect.opener.thread;
            if !suspect.has_mapped.load(SeqCst) {
                let look = Pool::Callers.run(move || caller::may_store_into(thread, device, node));
                // Its `mmap` may be waiting for these pages. The kernel asks again after a readahead.
                let has_mapped = timeout(LOOK_PATIENCE, look).await.map_err(|_| Errno::AGAIN)?;
                suspect.has_mapped.fetch_or(has_mapped.unwrap_or(true), SeqCst);
            }
        }
        Ok(())
    }

    /// Nothing says whose the stores in a page are, so none stand while some may rest on a lost lock.
    /// A write-back comes through the descriptor that was last mapped for writing.
    pub async fn allows_stores(&self, open: &OpenFile) -> bool {
        open.opened_after_loss.iter().for_each(|it| it.has_mapped.store(true, SeqCst));
        !self.suspects(open).await.iter().any(|it| it.has_mapped.load(SeqCst))
    }

    /// Whether this descriptor can change its file, and has pages fetched only for mappings and `splice`.
    fn may_store_through(&self, handle: HandleId) -> bool {
        let open = self.files.get(handle);
        open.is_ok_and(|it| it.is_direct && it.is_writable() && it.file.check_generation().is_ok())
    }

    /// The file of one of these locks on which the caller may be counting.
    async fn relied_on(&self, caller: Caller, lost: Vec<(Held, Vec<u32>)>) -> Option<NodeId> {
        let first = lost.first().filter(|_| !caller.is_the_mount())?.0.node;
        let device = self.holders.device;
        let look = move || {
            let lineage = processes::lineage(caller.thread);
            let relies = |(held, anew): &&(Held, Vec<u32>)| match held.process {
                _ if lineage.is_empty() => held.user == caller.uid && anew.is_empty(),
                _ => held.is_relied_on(&lineage, anew, device),
            };
            lost.iter().find(relies).map(|(held, _)| held.node)
        };
        Pool::Looks.run(look).await.unwrap_or(Some(first))
    }
}

impl Held {
    fn overlaps(&self, other: &Held) -> bool {
        let meets = |ours: &RangeInclusive<u64>| {
            other.ranges.iter().any(|it| it.start() <= ours.end() && ours.start() <= it.end())
        };
        self.ranges.iter().any(meets)
    }

    /// By the first of these processes, each of which is the child of the next. Those in `anew` have
    /// taken the lock again.
    fn is_relied_on(&self, lineage: &[Process], anew: &[u32], device: Option<(u32, u32)>) -> bool {
        let is_holder = |process: &Process| process.id == self.process;
        // A `flock` outlives the process that took it, in those that share its descriptor. So does the
        // lock of an open file description, which only that tells from a process's own.
        let may_share = self.kind == LockKind::Flock
            || lineage.iter().any(is_holder)
            || self.has_outlived_its_taker(device);
        let mut child: Option<&Process> = None;
        for process in lineage {
            if anew.contains(&process.id) {
                return false;
            }
            let is_concerned = child.is_none_or(|child| self.since <= child.started);
            if may_share && is_concerned {
                let has_it = device.and_then(|device| process.has_open(device, self.node));
                if has_it.unwrap_or(is_holder(process)) {
                    return true;
                }
            }
            child = Some(process);
        }
        false
    }

    fn has_outlived_its_taker(&self, device: Option<(u32, u32)>) -> bool {
        let has_it = |taker: &Process| device.and_then(|it| taker.has_open(it, self.node));
        processes::lineage(self.process).first().is_none_or(|taker| has_it(taker) == Some(false))
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::LockMode;

    use super::*;

    #[test]
    fn only_what_was_held_at_the_expiry_is_lost_and_only_until_it_is_given_up() {
        let (holders, id) = (Holders::new(None), Id::ROOT);
        let (kind, mode) = (LockKind::Range, LockMode::Exclusive);
        let lock = |owner, first, last| Lock { kind, mode, owner, pid: 1, first, last };
        let (file, caller) = ((id, NodeId(2), HandleId(1)), Caller { uid: 0, gid: 0, thread: 1 });
        for owner in [1, 2] {
            holders.locked(file, (caller, lock(owner, 0, 9)), Generation(0));
            holders.unlocked(id, lock(owner, 0, 4));
        }
        holders.unlocked(id, lock(1, 5, u64::MAX));
        assert!(holders.lost(|_| true).is_empty());

        holders.expired(Generation(1));
        let lost = holders.lost(|_| true).into_iter().map(|(held, _)| (held.owner, held.ranges));
        assert_eq!(Vec::from_iter(lost), [(2, vec![5..=9])]);
        holders.unlocked(id, lock(2, 5, 9));
        assert!(holders.lost(|_| true).is_empty());
    }
}
