//! A fault may cost time. It makes a call fail only if the lease ran out or the store is full.

use std::collections::HashMap;

use libc::{EIO, ENOENT, ENOSPC, ESTALE};

use super::{Case, Verdict};
use crate::history::{Batch, Call, Effect, Fault, File, FrameName, Op, Reply, Time};
use crate::promise::Promise;

/// For one client: when the oldest thing began that an error could be about.
#[derive(Default)]
struct Concerns {
    opened: HashMap<(u8, File), Time>,
    unsynced: HashMap<File, Time>,
    locked: HashMap<u8, Time>,
    gripped: HashMap<FrameName, Time>,
    planted: HashMap<Batch, Time>,
    synced_all: Time,
}

impl Concerns {
    /// `durable`: the call promises what a sync does, and so may report what one would.
    fn since(&mut self, op: &Op, durable: bool) -> Time {
        let (actor, now) = (op.actor, op.begin);
        if let Some(file) = op.call.writes() {
            if let Call::Open(_) = op.call {
                self.opened.insert((actor, file), now);
            }
            let opened = self.opened.get(&(actor, file)).copied().unwrap_or(now);
            // What was lost through a handle since closed is reported by the file's next fsync.
            let unsynced = self.unsynced.entry(file).or_insert(now);
            return match op.call {
                Call::Sync(_) => opened.min(std::mem::replace(unsynced, now)),
                _ if durable => opened.min(*unsynced),
                _ => opened,
            };
        }
        match op.call {
            Call::SyncAll => return std::mem::replace(&mut self.synced_all, now),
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
        let since = concerns.since(op, history.durable.contains(&op.stamp));
        let revocation = revocations.iter().find(|fault| trouble.revokes(fault, client.number));
        if let Some(revocation) = revocation.filter(|revocation| revocation.begin <= op.end) {
            check_revoked(case, revocation, op, verdict);
            continue;
        }
        let Some(Reply::Failed(errno)) = op.reply else { continue };
        let full = trouble.store_was_full(since, op.end);
        let expired = trouble.may_have_expired(client.number, since, op.end);
        let excused = trouble.killed_at(client.number) <= op.end
            || match errno {
                EIO => expired || full,
                ENOSPC => full,
                ESTALE => expired,
                // A draft that was only buffered may be gone before it is renamed.
                ENOENT if matches!(op.call, Call::Plant(_)) => {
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
            verdict.broken(
                if nameless { Promise::Unlinked } else { Promise::NoFailure },
                why,
                &[op],
            );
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
