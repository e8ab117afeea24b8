//! From which moment each write has to be seen.
//!
//! A write is due when it returns. The one exception is a write whose client was in trouble before
//! it had synced: that write is due when a sync vouches for it, and may otherwise be lost.

use std::collections::HashMap;

use super::latest::Latest;
use super::trouble::Trouble;
use crate::history::{Call, Effect, File, History, NEVER, Op, Stamp, Time};
use crate::promise::Promise;

#[derive(Clone, Copy)]
pub struct Fate<'h> {
    /// The first sync that vouched for the write.
    pub sync: Option<&'h Op>,
    pub at_risk: bool,
    pub due: Time,
    /// The `Open` that gave the handle.
    pub handle: Option<Stamp>,
}

impl Fate<'_> {
    pub fn synced_by(&self) -> Time {
        self.sync.map_or(NEVER, |sync| sync.end)
    }

    /// Which promise is broken if `read` misses the write.
    pub fn owed_to(&self, read: &Op, trouble: &Trouble) -> Promise {
        let synced = self.synced_by();
        if matches!(read.call, Call::Peek(..)) {
            return Promise::Mapped;
        } else if matches!(read.call, Call::Read(File::Orphan(_), _)) {
            return Promise::Unlinked;
        } else if synced >= read.begin {
            return if self.at_risk { Promise::Fresh } else { Promise::Coherent };
        }
        let mut since = trouble.during(synced, read.end).filter(|fault| fault.begin > synced);
        let crash =
            |effect| matches!(effect, Effect::Takeover | Effect::Outage | Effect::Killed(_));
        if since.any(|fault| crash(fault.effect)) { Promise::Durable } else { Promise::Fresh }
    }
}

#[derive(Default)]
pub struct Fates<'h> {
    fates: HashMap<Stamp, Fate<'h>>,
    sync_alls: HashMap<u32, Vec<&'h Op>>,
    /// By client, and by file unless they are of all: of its failed syncs that began before a
    /// moment, the one that ended last.
    errors: HashMap<(u32, Option<File>), Latest<Time, ()>>,
    /// When a client's own view of a file may hold writes that nobody else will ever see.
    private_views: HashMap<(u32, File), Vec<(Time, Time)>>,
}

/// What came after some point of the history, for one client.
#[derive(Default)]
struct Later<'h> {
    sync_all: Option<&'h Op>,
    /// By actor and file, unless the handle failed or was closed first.
    sync: HashMap<(u8, File), &'h Op>,
}

impl<'h> Fates<'h> {
    pub fn new(history: &'h History, trouble: &Trouble) -> Self {
        let mut fates = Fates::default();
        let mut handles = HashMap::new();
        let mut errors = HashMap::<_, Vec<&Op>>::new();
        let mut sync_alls = HashMap::<u32, Vec<&Op>>::new();
        let mut handle_of = HashMap::new();
        for op in &history.ops {
            match (&op.call, op.call.writes()) {
                (Call::Open(file), _) => {
                    handles.insert((op.client(), op.actor, *file), op.stamp);
                }
                (Call::SyncAll, _) if op.done() => {
                    sync_alls.entry(op.client()).or_default().push(op)
                }
                (_, Some(file)) => {
                    handle_of
                        .insert(op.stamp, handles.get(&(op.client(), op.actor, file)).copied());
                }
                _ => {}
            }
            if matches!(op.call, Call::Sync(_) | Call::SyncAll) && op.in_doubt() && op.end != NEVER
            {
                errors.entry((op.client(), op.call.writes())).or_default().push(op);
            }
        }

        let spans = |errors: Vec<&Op>| Latest::new(errors.iter().map(|op| (op.begin, op.end, ())));
        fates.errors = errors.into_iter().map(|(whose, errors)| (whose, spans(errors))).collect();

        let mut later = HashMap::<u32, Later>::new();
        for op in history.ops.iter().rev() {
            let Some(file) = op.call.writes() else { continue };
            let later = later.entry(op.client()).or_default();
            match op.call {
                Call::Sync(_) if op.done() => drop(later.sync.insert((op.actor, file), op)),
                Call::Sync(_) | Call::Close(_) | Call::Open(_) => {
                    later.sync.remove(&(op.actor, file));
                }
                _ => {
                    if !op.done() {
                        later.sync.remove(&(op.actor, file));
                    }
                    let all = sync_alls.get(&op.client()).map_or(&[][..], Vec::as_slice);
                    later.sync_all = all.get(all.partition_point(|s| s.begin <= op.end)).copied();
                    fates.settle(op, file, later, handle_of[&op.stamp], trouble);
                }
            }
        }
        Fates { sync_alls, ..fates }
    }

    /// The first `syncfs` to succeed after a change, and whether it vouches for it.
    pub fn next_sync_all(&self, change: &Op) -> Option<(&'h Op, bool)> {
        let all = self.sync_alls.get(&change.client())?;
        let sync = *all.get(all.partition_point(|sync| sync.begin <= change.end))?;
        Some((sync, !self.told(change, sync)))
    }

    /// A loss is reported once, so a syncfs vouches for nothing that an earlier one, or an `fsync`
    /// of that file, may have reported. No other error tells a program what it has lost.
    fn told(&self, write: &Op, sync: &Op) -> bool {
        let errors = [None, write.call.writes()].map(|of| self.errors.get(&(write.client(), of)));
        let mut last = errors.into_iter().flatten().filter_map(|all| all.before(sync.end + 1));
        last.any(|(ended, ())| ended >= write.begin)
    }

    fn settle(
        &mut self,
        write: &Op,
        file: File,
        later: &Later<'h>,
        handle: Option<Stamp>,
        trouble: &Trouble,
    ) {
        let syncs = [
            later.sync.get(&(write.actor, file)).copied(),
            later.sync_all.filter(|s| !self.told(write, s)),
        ];
        let sync = syncs.into_iter().flatten().filter(|_| write.done()).min_by_key(|sync| sync.end);
        let buffered_until = sync.or(later.sync_all).map_or(NEVER, |sync| sync.end);
        let at_risk =
            !write.done() || trouble.hindered(write.client(), write.begin, buffered_until);
        let mut fate = Fate { sync, at_risk, due: write.end, handle };
        if at_risk {
            fate.due = fate.synced_by();
            let views = self.private_views.entry((write.client(), file)).or_default();
            match views.last_mut() {
                Some((from, to)) if *to == buffered_until => *from = write.begin,
                _ => views.push((write.begin, buffered_until)),
            }
        }
        self.fates.insert(write.stamp, fate);
    }

    /// Changes that are not buffered are durable when they return.
    pub fn of(&self, write: &'h Op) -> Fate<'h> {
        match write.call {
            Call::Put(_) | Call::Truncate(_) | Call::Backdate(_) => {
                Fate { sync: None, at_risk: !write.done(), due: write.done_by(), handle: None }
            }
            _ => self.fates[&write.stamp],
        }
    }

    /// Whether `read` may show its own client's writes that are at risk.
    pub fn is_private(&self, read: &Op, file: File) -> bool {
        let views = self.private_views.get(&(read.client(), file));
        views.into_iter().flatten().any(|&(from, to)| from <= read.end && read.begin <= to)
    }
}
