//! A fault may cost time. It makes a call fail only if the lease ran out or the store says no.

use std::collections::HashMap;

use libc::{EIO, ENOENT, ENOMEM, ENOSPC, ESTALE};

use super::footprint::Footprint;
use super::unstored::Unstored;
use super::{Case, OpenBug, Verdict};
use crate::history::{
    Batch, Call, Effect, FalseStart, Fault, File, FrameName, History, Key, Means, NEVER, Op, Reply,
    Stamp, Through, Time, Trial,
};
use crate::load::tree::SLOTS;
use crate::promise::Promise;

/// Since when a loss may have made a file, or the whole client, incomplete.
#[derive(Clone, Copy)]
struct Unproven {
    since: Time,
    /// The end and the beginning of a call which shows that nothing older than itself is lost.
    proof: Option<(Time, Time)>,
}

impl Unproven {
    fn new(since: Time) -> Unproven {
        Unproven { since, proof: None }
    }

    fn at(&mut self, now: Time) -> Time {
        if let Some((_, begin)) = self.proof.take_if(|&mut (end, _)| end < now) {
            self.since = begin;
        }
        self.since
    }

    fn prove(&mut self, op: &Op) {
        if op.done() && self.proof.is_none_or(|(end, _)| op.end < end) {
            self.proof = Some((op.end, op.begin));
        }
    }
}

/// For one client: when the oldest thing began that an error could be about.
#[derive(Default)]
struct Concerns {
    opened: HashMap<(u8, File), Time>,
    /// By file, or for all of them.
    unsynced: HashMap<Option<File>, Unproven>,
    locked: HashMap<u8, Time>,
    gripped: HashMap<FrameName, Time>,
    planted: HashMap<Batch, Time>,
    descended: Time,
}

impl Concerns {
    /// A loss is reported until the file is truncated or written again, so a sync may fail for as
    /// long as none has succeeded.
    fn unsynced(&mut self, file: Option<File>, op: &Op, case: &Case) -> Time {
        let first = if file.is_some() { op.begin } else { 0 };
        let unproven = self.unsynced.entry(file).or_insert(Unproven::new(first));
        let since = unproven.at(op.begin);
        let rewrites = matches!(&op.call, Call::Write(_, slots) if *slots == (0..SLOTS));
        let is_a_sync = matches!(op.call, Call::Sync(_) | Call::SyncAll);
        if rewrites
            || matches!(op.call, Call::Truncate(_))
            || is_a_sync && case.fates.vouches_from(op) <= since
        {
            unproven.prove(op);
        }
        since
    }

    /// A mount refuses to read a file for as long as it would refuse to sync it.
    fn unreadable(&mut self, op: &Op) -> Option<Time> {
        let since = self.unsynced.get_mut(&Some(op.call.fetches()?))?.at(op.begin);
        Some(self.unsynced.get_mut(&None).map_or(since, |all| since.max(all.at(op.begin))))
    }

    /// `durable`: the call promises what a sync does, and so may report what one would.
    fn since(&mut self, op: &Op, durable: bool, case: &Case) -> Time {
        let (actor, now) = (op.actor, op.begin);
        if let Some(file) = op.call.writes() {
            if let Call::Open(_) = op.call {
                self.opened.insert((actor, file), now);
            }
            let opened = self.opened.get(&(actor, file)).copied().unwrap_or(now);
            let unsynced = self.unsynced(Some(file), op, case);
            return if durable || op.call.is_sync() { opened.min(unsynced) } else { opened };
        }
        match op.call {
            Call::SyncAll => return self.unsynced(None, op, case),
            Call::Put(Key::Saved(_)) => {
                return self.unsynced(Some(File::Draft(op.stamp)), op, case);
            }
            // A frame that has been renamed once has nothing left to lose.
            Call::Advance(frame, 1) => return self.unsynced(Some(File::Frame(frame)), op, case),
            Call::Try(Trial::Descend) => self.descended = now,
            Call::Try(Trial::Hoist) => return self.descended,
            Call::Read(file @ File::Orphan(_), _) => {
                return self.opened.get(&(actor, file)).copied().unwrap_or(now);
            }
            Call::Reread(name) => return self.gripped.remove(&name).unwrap_or(now),
            Call::SyncDir(batch) => return self.planted.get(&batch).copied().unwrap_or(now),
            Call::Unlock(_) => return self.locked.remove(&actor).unwrap_or(now),
            Call::Grip(name) => _ = self.gripped.insert(name, now),
            Call::Plant(spot) => _ = self.planted.entry(spot.0).or_insert(now),
            Call::Lock(_) | Call::AwaitLock(_) | Call::Share(_) => {
                _ = self.locked.insert(actor, now)
            }
            _ => {}
        }
        now
    }
}

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    let (history, trouble) = (case.history, &case.trouble);
    let revokes = |fault: &&Fault| matches!(fault.effect, Effect::Revoked(_));
    let revocations: Vec<_> = history.faults.iter().filter(revokes).collect();
    let refusals = history.faults.iter().filter(|fault| fault.refusal().is_some());
    let unstored: HashMap<_, _> =
        refusals.map(|fault| (fault.begin, Unstored::new(fault, history, trouble))).collect();
    check_starts(case, verdict);
    let tenures = tenures(history);
    let mut concerns = HashMap::<u32, Concerns>::new();
    for op in history.ops.iter().filter(|op| !op.implied && !op.call.is_program()) {
        verdict.count(Promise::NoFailure);
        let client = op.client();
        let (concerns, durable) =
            (concerns.entry(client).or_default(), history.durable.contains_key(&op.stamp));
        let since = concerns.since(op, durable, case);
        let is_a_mount = history.clients[&client].through == Through::Mount;
        let since =
            concerns.unreadable(op).filter(|_| is_a_mount).map_or(since, |it| it.min(since));
        let revocation = revocations.iter().find(|fault| trouble.revokes(fault, client));
        if let Some(revocation) = revocation.filter(|revocation| revocation.begin <= op.end) {
            check_revoked(case, revocation, op, verdict);
            continue;
        }
        let refusal = trouble.refusals(op.begin, op.end).next();
        if refusal.is_some() {
            verdict.count(Promise::FullStore);
        }
        let Some(Reply::Failed(errno)) = op.reply else { continue };
        let expired_since = |since| trouble.may_have_expired(client, since, op.end);
        if op.stamp.serial() == Stamp::UNMOUNT {
            // Its own end, which is noted as a kill, is no cause for a loss.
            let alive_until = op.end.min(trouble.killed_at(client) - 1);
            if !trouble.may_have_expired(client, since, alive_until) && refusal.is_none() {
                verdict.broken(
                    Promise::NoFailure,
                    "an unmount reported a loss with no cause",
                    &[op],
                );
            }
            continue;
        }
        // A page fault has no way to say why it failed, and is recorded as `EIO`.
        let faulted = errno == EIO
            && matches!(
                op.call,
                Call::Store(_) | Call::Peek(..) | Call::Write(File::Mapped(..), _)
            );
        let excused = trouble.killed_at(client) <= op.end
            || trouble.refusals(op.begin, op.end).any(|fault| {
                (fault.refusal() == Some(errno) || faulted)
                    && may_be_refused(case, op, fault, &unstored[&fault.begin])
            })
            || match errno {
                ENOENT | ESTALE if case.snapshots.may_be_gone(op) => true,
                EIO if op.call == Call::ReadRelic => {
                    expired_since(since) || trouble.relic_was_lost(since, op.end)
                }
                EIO => {
                    expired_since(since) || locked_since(op, &tenures).is_some_and(expired_since)
                }
                // A lookup that waited through an expiry must fail so, or Linux would make it again.
                ENOMEM => is_a_mount && has_path(case, op) && expired_since(op.begin),
                ESTALE => holds_removable_file(op) && expired_since(since),
                _ => false,
            };
        if !excused {
            let why = format!("a call failed: {}", std::io::Error::from_raw_os_error(errno));
            let nameless = matches!(
                op.call,
                Call::Reread(_) | Call::Read(File::Orphan(_), _) | Call::Write(File::Orphan(_), _)
            );
            let promise = match errno {
                ENOSPC => Promise::FullStore,
                EIO if trouble.refusals(since, op.end).next().is_some() => Promise::FullStore,
                _ if nameless => Promise::Unlinked,
                _ if op.call == Call::ReadRelic => Promise::Contained,
                _ => Promise::NoFailure,
            };
            verdict.broken(promise, why, &[op]);
        }
    }
}

fn check_starts(case: &Case, verdict: &mut Verdict) {
    for &FalseStart { client, errno, begin, end } in &case.history.false_starts {
        let is_excused = case.trouble.refusals(begin, end).any(|it| it.refusal() == Some(errno))
            || errno == EIO && case.trouble.may_have_expired(client, begin, end);
        if !is_excused {
            let error = std::io::Error::from_raw_os_error(errno);
            let why = format!("client {client} could not open its mount's root: {error}");
            verdict.broken(Promise::NoFailure, why, &[]);
        }
    }
}

/// For each mount's process, when it asked for a lock that it got, and when it had given that up.
fn tenures(history: &History) -> HashMap<u32, Vec<(Time, Time)>> {
    let (mut all, mut held) = (HashMap::<u32, Vec<_>>::new(), HashMap::new());
    for op in
        history.ops.iter().filter(|op| history.clients[&op.client()].through == Through::Mount)
    {
        let tenures = all.entry(op.client()).or_default();
        match op.call {
            Call::Lock(lock) | Call::AwaitLock(lock) | Call::Share(lock) if op.done() => {
                held.insert((op.client(), op.actor, lock), tenures.len());
                tenures.push((op.begin, NEVER));
            }
            Call::Unlock(lock) => {
                held.remove(&(op.client(), op.actor, lock)).inspect(|at| tenures[*at].1 = op.end);
            }
            _ => {}
        }
    }
    all
}

/// Every change fails while its process counts on a lock that it has lost. This is when it asked for
/// the oldest that it held during such a call.
fn locked_since(op: &Op, tenures: &HashMap<u32, Vec<(Time, Time)>>) -> Option<Time> {
    use Call::{AwaitLock, Close, Lock, Share, Unlock};
    let is_exempt = matches!(op.call, Lock(_) | AwaitLock(_) | Share(_) | Unlock(_) | Close(_));
    let changes = !is_exempt && !op.call.only_reads() && !op.call.is_sync();
    let held = tenures.get(&op.client()).filter(|_| changes)?.iter();
    held.filter(|(from, until)| *from < op.end && op.begin < *until).map(|(from, _)| *from).min()
}

/// A copy opens its other file by path.
fn has_path(case: &Case, op: &Op) -> bool {
    Footprint::of(op, case.history).has_path()
        || case.history.means.get(&op.stamp) == Some(&Means::CopyFileRange)
}

/// Whether the call uses a descriptor of a file that may have lost its last name. Only the write lease
/// keeps such a file.
fn holds_removable_file(op: &Op) -> bool {
    use Call::*;
    match op.call {
        Reread(_) | Fetch(_) | Look(_) | Plant(_) | Try(_) | Read(File::Orphan(_), _) => true,
        Get(key) | Put(key) => matches!(key, Key::Published(_) | Key::Saved(_)),
        Open(_) => false,
        _ => matches!(op.call.writes(), Some(File::Orphan(_) | File::Frame(_) | File::Draft(_))),
    }
}

/// Whether a store that says no may fail this call. A read may fail only if it needs changes that are
/// being kept, and a removal, a truncate, a `chmod` or a lock only if even the log is refused.
fn may_be_refused(case: &Case, op: &Op, refusal: &Fault, unstored: &Unstored) -> bool {
    use Call::*;
    let log_is_refused = refusal.effect != Effect::ReserveOnly;
    let is_kept = |file| case.fates.is_kept(file, op, &case.trouble);
    let is_stuck = || log_is_refused && unstored.is_needed_by(op, case.history);
    let is_hidden_from_locks = |path: String| {
        log_is_refused
            && case.condemns != Some(OpenBug::L69)
            && unstored.is_hidden_from_locks(&path, op)
    };
    // No shard can start without its log.
    let mut meanwhile = case.trouble.during(refusal.begin, refusal.end.min(op.end));
    let is_condemned = case.condemns == Some(OpenBug::H67) && op.call.only_reads();
    if log_is_refused
        && !is_condemned
        && meanwhile.any(|f| matches!(f.effect, Effect::Takeover | Effect::Outage))
    {
        return true;
    }
    match op.call {
        Lock(_) | AwaitLock(_) | Share(_) | Unlock(_) => log_is_refused,
        Truncate(_) | TruncatePath(_) | Chmod(_) => log_is_refused,
        Close(_) => case.history.durable.contains_key(&op.stamp),
        Get(Key::JobOwner(seat, job)) if is_kept(File::Job(seat, job)) => true,
        Get(_) => is_stuck(),
        _ if case.history.needs_room(op) => true,
        _ if log_is_refused && case.borrowed_by(op, op.begin).is_some() => true,
        Read(file, _) | Peek(file, _) | Tail(file, _) | Stat(file) => {
            is_kept(file) || is_hidden_from_locks(file.path())
        }
        // The step says that it had read the bytes, and failed only at its `fstat`.
        Reread(name)
            if case.history.steps.contains_key(&op.stamp)
                && log_is_refused
                && unstored.has(&name.path(), op) =>
        {
            true
        }
        Reread(name) => is_kept(File::Frame(name.0)) || is_hidden_from_locks(name.path()),
        // The call that made the file also wrote it.
        Look(spot) if !spot.is_symlink() && unstored.has(&spot.path(), op) => true,
        Probe(name) | Fetch(name) | Grip(name) => is_kept(File::Frame(name.0)) || is_stuck(),
        List(_) | Look(_) | Survey(_) | Roll => is_stuck(),
        _ => op.call.only_removes() && log_is_refused,
    }
}

fn check_revoked<'h>(case: &Case<'h>, revocation: &Fault, op: &'h Op, verdict: &mut Verdict<'h>) {
    use Call::{Advance, Get, List, Put, Tangle};
    let allowance = case.trouble.allowance;
    let needs_a_server = matches!(op.call, Put(_) | Get(_) | Advance(..) | List(_) | Tangle);
    if needs_a_server && revocation.begin + allowance < op.begin {
        verdict.count(Promise::Revoked);
        if !op.in_doubt() {
            verdict.broken(Promise::Revoked, "a revoked client was served", &[op]);
        }
    }
    let end = op.end.min(case.trouble.killed_at(op.client())).min(revocation.end);
    if end > op.begin.max(revocation.begin) + op.call.lag() + allowance {
        verdict.broken(
            Promise::Revoked,
            "a call on a revoked mount waited, and did not fail",
            &[op],
        );
    }
}
