//! A fault may cost time. It makes a call fail only if the lease ran out or the store is full.

use std::collections::HashMap;

use libc::{EIO, ENOENT, ENOSPC, ESTALE};

use super::{Case, Verdict};
use crate::history::{Batch, Call, Effect, Fault, File, FrameName, Key, Op, Reply, Time, Trial};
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
    fn unsynced(&mut self, file: Option<File>, op: &Op) -> Time {
        let first = if file.is_some() { op.begin } else { 0 };
        let unproven = self.unsynced.entry(file).or_insert(Unproven::new(first));
        let since = unproven.at(op.begin);
        let rewrites = matches!(&op.call, Call::Write(_, slots) if *slots == (0..SLOTS));
        if rewrites || matches!(op.call, Call::Sync(_) | Call::SyncAll | Call::Truncate(_)) {
            unproven.prove(op);
        }
        since
    }

    /// `durable`: the call promises what a sync does, and so may report what one would.
    fn since(&mut self, op: &Op, durable: bool) -> Time {
        let (actor, now) = (op.actor, op.begin);
        if let Some(file) = op.call.writes() {
            if let Call::Open(_) = op.call {
                self.opened.insert((actor, file), now);
            }
            let opened = self.opened.get(&(actor, file)).copied().unwrap_or(now);
            let unsynced = self.unsynced(Some(file), op);
            return if durable || op.call.is_sync() { opened.min(unsynced) } else { opened };
        }
        match op.call {
            Call::SyncAll => return self.unsynced(None, op),
            Call::Put(Key::Saved(_)) => return self.unsynced(Some(File::Draft(op.stamp)), op),
            // A frame that has been renamed once has nothing left to lose.
            Call::Advance(frame, 1) => return self.unsynced(Some(File::Frame(frame)), op),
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
    let mut concerns = HashMap::<u32, Concerns>::new();
    for op in history.ops.iter().filter(|op| !op.implied) {
        verdict.count(Promise::NoFailure);
        let client = &history.clients[&op.client()];
        let concerns = concerns.entry(client.number).or_default();
        let since = concerns.since(op, history.durable.contains_key(&op.stamp));
        let revocation = revocations.iter().find(|fault| trouble.revokes(fault, client.number));
        if let Some(revocation) = revocation.filter(|revocation| revocation.begin <= op.end) {
            check_revoked(case, revocation, op, verdict);
            continue;
        }
        if trouble.store_was_full(op.begin, op.end) {
            verdict.count(Promise::FullStore);
        }
        let Some(Reply::Failed(errno)) = op.reply else { continue };
        let full = trouble.store_was_full(since, op.end);
        let expired = trouble.may_have_expired(client.number, since, op.end);
        let excused = trouble.killed_at(client.number) <= op.end
            || match errno {
                EIO if op.call == Call::ReadRelic => {
                    expired || trouble.relic_was_lost(since, op.end)
                }
                EIO => expired,
                ENOSPC => full && history.needs_room(op),
                ESTALE => expired,
                // A file whose create was only buffered may be gone before it is used by name.
                ENOENT if matches!(op.call, Call::Plant(_) | Call::Try(_)) => {
                    client.buffers_names && (expired || full)
                }
                _ => false,
            };
        if !excused {
            let why = format!("a call failed: {}", std::io::Error::from_raw_os_error(errno));
            let nameless = matches!(
                op.call,
                Call::Reread(_) | Call::Read(File::Orphan(_), _) | Call::Write(File::Orphan(_), _)
            );
            let promise = match errno {
                EIO | ENOSPC if full => Promise::FullStore,
                _ if nameless => Promise::Unlinked,
                _ if op.call == Call::ReadRelic => Promise::Contained,
                _ => Promise::NoFailure,
            };
            verdict.broken(promise, why, &[op]);
        }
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
