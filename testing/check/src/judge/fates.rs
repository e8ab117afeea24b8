//! From which moment each write has to be seen, and from which it may no longer take effect.
//!
//! A write is due when it returns, whatever becomes of the store. The one exception is a write whose
//! client was in trouble before it had synced: that write is due when a sync vouches for it, and may
//! otherwise be lost. Every sync that succeeds vouches for all that its client had written to the files
//! that it covers, through whatever handle, and whatever errors were reported in between. Only a mount's
//! sync of a log leaves out what may have been lost before its handle was opened.

use std::collections::HashMap;

use super::expiries::{Expiries, Expiry};
use super::footprint::{changed_paths, directory};
use super::trouble::Trouble;
use crate::history::{Call, Effect, File, History, NEVER, Op, Stamp, Through, Time};
use crate::promise::Promise;

#[derive(Clone, Copy)]
pub struct Fate<'h> {
    /// The first sync that vouched for the write.
    pub sync: Option<&'h Op>,
    /// Whether some sync that covers the write had failed before that one.
    pub doubted: bool,
    pub at_risk: bool,
    pub due: Time,
    /// The write has taken effect by now or never will, so writes that begin later come after it.
    pub placed: Time,
    /// The `Open` that gave the handle.
    pub open: Option<&'h Op>,
    /// The expiry that ended that handle.
    pub expiry: Option<Expiry<'h>>,
}

impl<'h> Fate<'h> {
    pub fn synced_by(&self) -> Time {
        self.sync.map_or(NEVER, |sync| sync.end)
    }

    /// If the write ever took effect, it had by now.
    pub fn fenced_at(&self) -> Time {
        self.expiry.map_or(NEVER, |expiry| expiry.latest)
    }

    /// The calls that show the write's handle to be from before an expiry.
    pub fn fence(&self) -> impl Iterator<Item = &'h Op> + use<'h> {
        [self.expiry.and(self.open), self.expiry.and_then(|e| e.proof)].into_iter().flatten()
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
        } else if self.doubted && self.at_risk {
            return Promise::Reported;
        }
        let mut since = trouble.during(synced, read.end).filter(|fault| fault.begin > synced);
        let crash =
            |effect| matches!(effect, Effect::Takeover | Effect::Outage | Effect::Killed(_));
        if since.any(|fault| crash(fault.effect)) { Promise::Durable } else { Promise::Fresh }
    }
}

/// One client's syncs of one file, or of all, in the order in which they began.
#[derive(Default)]
struct Syncs<'h> {
    returned: Vec<&'h Op>,
    succeeded: Vec<&'h Op>,
}

pub struct Fates<'h> {
    history: &'h History,
    fates: HashMap<Stamp, Fate<'h>>,
    /// By client, and by file unless they are of all.
    syncs: HashMap<(u32, Option<File>), Syncs<'h>>,
    /// See [`Fates::vouches_from`].
    horizons: HashMap<Stamp, Time>,
    /// By client, the unmount after which its process named what it had lost.
    reports: HashMap<u32, &'h Op>,
    /// When a client's own view of a file may hold writes that nobody else will ever see.
    private_views: HashMap<(u32, File), Vec<(Time, Time)>>,
    /// When a store that said no may have left a client with changes of a file that it could not send.
    kept: HashMap<File, Vec<(u32, Time, Time)>>,
}

/// For each sync of a log on a mount, the time from which the mount cannot have expired before the log was opened.
fn horizons(history: &History, trouble: &Trouble) -> HashMap<Stamp, Time> {
    let (mut of_handles, mut of_syncs) = (HashMap::new(), HashMap::new());
    for op in
        history.ops.iter().filter(|it| history.clients[&it.client()].through == Through::Mount)
    {
        match op.call {
            Call::Open(file) if file.is_log() && op.done() => {
                let (mut early, mut late) = (0, op.begin);
                while early < late {
                    let middle = early.midpoint(late);
                    match trouble.may_have_expired(op.client(), middle, op.end) {
                        true => early = middle + 1,
                        false => late = middle,
                    }
                }
                of_handles.insert((op.client(), op.actor, file), late);
            }
            Call::Sync(file) => {
                of_syncs.extend(
                    of_handles.get(&(op.client(), op.actor, file)).map(|it| (op.stamp, *it)),
                );
            }
            _ => {}
        }
    }
    of_syncs
}

impl<'h> Fates<'h> {
    pub fn new(history: &'h History, trouble: &Trouble) -> Self {
        let reports = history.ops.iter().filter(|op| history.lacking.contains_key(&op.stamp));
        let reports = reports.map(|op| (op.client(), op)).collect();
        let (fates, syncs, private_views, kept) = Default::default();
        let horizons = horizons(history, trouble);
        let mut fates = Fates { history, fates, syncs, horizons, reports, private_views, kept };
        for op in history.ops.iter().filter(|op| matches!(op.call, Call::Sync(_) | Call::SyncAll)) {
            let syncs = fates.syncs.entry((op.client(), op.call.writes())).or_default();
            // A sync that the store refuses leaves the writes where they are.
            let refused = !op.done() && trouble.refusals(op.begin, op.end).next().is_some();
            syncs.returned.extend((op.reply.is_some() && !refused).then_some(op));
            syncs.succeeded.extend(op.done().then_some(op));
        }
        let expiries = Expiries::new(history, trouble);
        let implied: HashMap<Stamp, &Op> =
            history.ops.iter().filter(|op| op.implied).map(|op| (op.stamp, op)).collect();
        let mut opens = HashMap::new();
        for op in &history.ops {
            let handle = ((op.client(), op.actor), op.call.writes());
            match op.call {
                Call::Open(_) => _ = opens.insert(handle, op),
                Call::Sync(_) | Call::Close(_) => {}
                _ if handle.1.is_some() || matches!(op.call, Call::Put(_)) => {
                    let open = opens.get(&handle).copied();
                    let implied = history.durable.get(&op.stamp).map(|sync| implied[sync]);
                    let fate = fates.decide(op, implied, trouble);
                    let expiry = expiries.fencing(op, open, history);
                    let fate = Fate { open, expiry, ..fate };
                    let placed = fate.placed.min(fate.fenced_at());
                    fates.fates.insert(op.stamp, Fate { placed, ..fate });
                }
                _ => {}
            }
        }
        fates
    }

    /// The sync says nothing of the writes that began before this.
    pub fn vouches_from(&self, sync: &Op) -> Time {
        self.horizons.get(&sync.stamp).copied().unwrap_or(0)
    }

    /// Of the syncs that cover a change, the first to return and the first to succeed. Even one that
    /// fails waits until all that it covers is committed or lost, unless the store refuses it.
    pub fn syncs_after(&self, change: &Op) -> (Option<&'h Op>, Option<&'h Op>) {
        let first = |which: for<'s> fn(&'s Syncs<'h>) -> &'s [&'h Op]| {
            let covering =
                [None, change.call.writes()].map(|of| self.syncs.get(&(change.client(), of)));
            let next = covering.into_iter().flatten().map(which).filter_map(|syncs| {
                let mut later =
                    syncs[syncs.partition_point(|sync| sync.begin <= change.end)..].iter();
                later.find(|sync| !sync.done() || self.vouches_from(sync) <= change.begin)
            });
            next.copied().min_by_key(|sync| sync.end)
        };
        let unmount = || self.report_without(change);
        (first(|syncs| &syncs.returned), first(|syncs| &syncs.succeeded).or_else(unmount))
    }

    /// An unmount that reports a loss vouches for the files and directories that it does not name.
    fn report_without(&self, change: &Op) -> Option<&'h Op> {
        let unmount = *self.reports.get(&change.client())?;
        let is_named = |path: &str| {
            let mut named = self.history.lacking[&unmount.stamp].iter();
            named.any(|named| named == path.trim_end_matches('/'))
        };
        let is_lacking = |path: &String| {
            is_named(path) || change.call.changes_names() && is_named(directory(path))
        };
        (!changed_paths(change, self.history).iter().any(is_lacking)).then_some(unmount)
    }

    fn decide(&mut self, write: &'h Op, implied: Option<&'h Op>, trouble: &Trouble) -> Fate<'h> {
        use Call::{Backdate, Chmod, Chown, Put, Store, Truncate, TruncatePath};
        let client = write.client();
        let placed = if write.done() { write.end } else { trouble.void_by(write) };
        let mut fate = Fate {
            sync: None,
            doubted: false,
            at_risk: !write.done(),
            due: write.done_by(),
            placed,
            open: None,
            expiry: None,
        };
        let unbuffered = matches!(write.call, Put(_) | Truncate(_) | TruncatePath(_))
            || matches!(write.call, Chown(_) | Chmod(_) | Backdate(_));
        let Some(file) = write.call.writes() else { return fate };
        let (returned, succeeded) = self.syncs_after(write);
        let returned = implied.filter(|sync| sync.done()).or(returned);
        let buffered_until = returned.map_or(NEVER, |sync| sync.end);
        let unsent_until = match trouble.refusals(write.begin, write.end).map(|f| f.end).max() {
            // A change that failed may wait at its server until the store recovers, whatever syncs say.
            Some(end) if !write.done() => buffered_until.max(end.saturating_add(trouble.allowance)),
            _ if unbuffered && write.done() => write.end,
            _ => buffered_until,
        };
        if trouble.refusals(write.begin, unsent_until).next().is_some() {
            let kept = self.kept.entry(file).or_default();
            if kept.last().is_none_or(|&(by, _, to)| (by, to) != (client, unsent_until)) {
                kept.push((client, write.begin, unsent_until));
            }
        }
        if unbuffered {
            return fate;
        }

        fate.sync = implied.filter(|sync| sync.done()).or(succeeded).filter(|_| write.done());
        fate.doubted = returned.is_some_and(|sync| !sync.done());
        // A dirty page is not even in the mount's hands before a sync.
        if let Store(_) = write.call {
            fate.at_risk = true;
            fate.placed = fate.synced_by().min(trouble.dead_by(client));
        }
        fate.at_risk |= trouble.hindered(client, write.begin, buffered_until);
        if fate.at_risk {
            fate.due = fate.synced_by();
            let views = self.private_views.entry((client, file)).or_default();
            if views.last().is_none_or(|&(_, to)| to != buffered_until) {
                views.push((write.begin, buffered_until));
            }
        }
        fate
    }

    pub fn of(&self, write: &'h Op) -> Fate<'h> {
        self.fates[&write.stamp]
    }

    /// The clients that may be keeping writes to the file during this call.
    pub fn keepers(&self, file: File, op: &Op) -> impl Iterator<Item = u32> {
        let kept = self.kept.get(&file).into_iter().flatten();
        kept.filter(|&&(_, from, to)| from <= op.end && op.begin <= to).map(|&(client, ..)| client)
    }

    /// Whether the store says no during this call, and the file has writes that wait for it.
    pub fn is_kept(&self, file: File, op: &Op, trouble: &Trouble) -> bool {
        self.keepers(file, op).next().is_some()
            && trouble.refusals(op.begin, op.end).next().is_some()
    }

    /// Whether `read` may show its own client's writes that are at risk.
    pub fn is_private(&self, read: &Op, file: File) -> bool {
        let views = self.private_views.get(&(read.client(), file));
        views.into_iter().flatten().any(|&(from, to)| from <= read.end && read.begin <= to)
    }
}
