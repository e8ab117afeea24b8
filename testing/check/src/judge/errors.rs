//! A fault may cost time. It makes a call fail only if the lease ran out or the store is full.

use std::collections::HashMap;

use super::{Case, Verdict};
use crate::history::{Call, Effect, Fault, Op, Reply, Through, Time};
use crate::promise::Promise;

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    // When the oldest thing began that an error could be about.
    let mut opened = HashMap::new();
    let mut unsynced = HashMap::<_, Time>::new();
    let mut locked = HashMap::new();
    let mut reoriented = HashMap::new();
    let may_have_moved = |op: &&Op| {
        op.call == Call::Tangle
            && (op.done() || op.in_doubt() && op.reply != Some(Reply::Failed(libc::ESTALE)))
    };
    let tangles: Vec<_> = case.history.ops.iter().filter(may_have_moved).collect();
    let mut busy_until = HashMap::new();
    let mut gripped = HashMap::new();
    let mut planted = HashMap::new();
    let mut synced = HashMap::<u32, Time>::new();
    let revokes = |fault: &&Fault| matches!(fault.effect, Effect::Revoked(_));
    let revocations: Vec<_> = case.history.faults.iter().filter(revokes).collect();
    for op in &case.history.ops {
        verdict.count(Promise::NoFailure);
        let (client, actor) = (op.client(), op.actor);
        let overlap = op.begin + 2 * case.history.clock_error;
        let within_a_write =
            busy_until.insert((client, actor), op.end) > Some(overlap) && op.done();
        let since = match (&op.call, op.call.writes()) {
            // A write that is durable when it returns is not "the next fsync".
            (Call::Sync(_), _) if within_a_write => op.begin,
            (Call::Open(file), _) => {
                unsynced.entry((client, *file)).or_insert(op.begin);
                *opened.entry((client, actor, *file)).insert_entry(op.begin).get()
            }
            (Call::Close(file), _) => opened.remove(&(client, actor, *file)).unwrap_or(op.begin),
            // What was lost through a handle since closed is reported by the file's next fsync.
            (Call::Sync(file), _) => {
                let opened = opened.get(&(client, actor, *file)).copied().unwrap_or(op.begin);
                unsynced.insert((client, *file), op.begin).map_or(opened, |last| last.min(opened))
            }
            (_, Some(file)) => opened.get(&(client, actor, file)).copied().unwrap_or(op.begin),
            (Call::SyncAll, _) => synced.insert(client, op.begin).unwrap_or(0),
            (Call::Reorient, _) => *reoriented.entry(client).insert_entry(op.begin).get(),
            (Call::Grip(name), _) => *gripped.entry((client, *name)).insert_entry(op.begin).get(),
            (Call::Reread(name), _) => gripped.remove(&(client, *name)).unwrap_or(op.begin),
            (Call::Plant(spot), _) => {
                planted.entry((client, spot.0)).or_insert(op.begin);
                op.begin
            }
            (Call::SyncDir(batch), _) => {
                planted.get(&(client, *batch)).copied().unwrap_or(op.begin)
            }
            (Call::Lock(_) | Call::AwaitLock(_), _) => {
                *locked.entry((client, actor)).insert_entry(op.begin).get()
            }
            (Call::Unlock(_), _) => locked.remove(&(client, actor)).unwrap_or(op.begin),
            _ => op.begin,
        };
        let revocation = revocations.iter().find(|fault| case.trouble.revokes(fault, client));
        let needs_a_server = matches!(
            op.call,
            Call::Put(_) | Call::Get(_) | Call::Advance(..) | Call::List(_) | Call::Tangle
        );
        if needs_a_server && revocation.is_some_and(|r| r.begin + case.trouble.allowance < op.begin)
        {
            verdict.count(Promise::Revoked);
            if !op.in_doubt() {
                verdict.broken(Promise::Revoked, "a revoked client was served", &[op]);
            }
        }
        if let Some(revocation) = revocation
            && op.end.min(case.trouble.killed_at(client)).min(revocation.end)
                > op.begin.max(revocation.begin) + op.call.lag() + case.trouble.allowance
        {
            verdict.broken(
                Promise::Revoked,
                "a call on a revoked mount waited, and did not fail",
                &[op],
            );
        }
        let Some(Reply::Failed(errno)) = op.reply else { continue };
        let full = case.trouble.store_was_full(since, op.end);
        let expired = case.trouble.may_have_expired(client, since, op.end);
        // A draft that was only buffered may be gone before it is renamed.
        let buffered =
            matches!(op.call, Call::Plant(_)) && case.history.clients[&client].buffers_names;
        // docs/semantics.md: the kernel's own answer for a directory that was just renamed elsewhere.
        let outrun = || {
            let since = reoriented.get(&client).copied().unwrap_or(0);
            let since = since.max(op.begin.saturating_sub(case.trouble.allowance));
            let moved = |other: &&Op| {
                other.client() != client
                    && other.begin <= op.end
                    && since
                        <= other.end.min(
                            case.trouble
                                .killed_at(other.client())
                                .saturating_add(case.trouble.allowance),
                        )
            };
            case.history.clients[&client].through == Through::Mount && tangles.iter().any(moved)
        };
        let excused = case.trouble.killed_at(client) <= op.end
            || errno == libc::ESTALE && op.call == Call::Tangle && outrun()
            || revocation.is_some_and(|revocation| revocation.begin <= op.end)
            || errno == libc::ENOENT && buffered && (expired || full)
            || [libc::EIO, libc::ESTALE].contains(&errno) && expired
            || [libc::EIO, libc::ENOSPC].contains(&errno) && full;
        if !excused {
            let why = format!("a call failed: {}", std::io::Error::from_raw_os_error(errno));
            let reread = matches!(op.call, Call::Reread(_));
            verdict.broken(if reread { Promise::Unlinked } else { Promise::NoFailure }, why, &[op]);
        }
    }
}
