//! A fault may cost time. It makes a call fail only if the lease ran out or the store is full.

use std::collections::HashMap;

use super::{Case, Verdict};
use crate::history::{Call, Effect, Reply, Through, Time};
use crate::promise::Promise;

pub fn check<'h>(case: &Case<'h>, verdict: &mut Verdict<'h>) {
    // When the oldest thing began that an error could be about.
    let mut opened = HashMap::new();
    let mut unsynced = HashMap::<_, Time>::new();
    let mut locked = HashMap::new();
    let mut synced = HashMap::<u32, Time>::new();
    for op in &case.history.ops {
        verdict.count(Promise::NoFailure);
        let (client, actor) = (op.client(), op.actor);
        let since = match (&op.call, op.call.writes()) {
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
            (Call::Lock(_), _) => *locked.entry((client, actor)).insert_entry(op.begin).get(),
            (Call::Unlock(_), _) => locked.remove(&(client, actor)).unwrap_or(op.begin),
            _ => op.begin,
        };
        let Some(Reply::Failed(errno)) = op.reply else { continue };
        let full =
            case.trouble.during(since, op.end).any(|fault| fault.effect == Effect::StoreFull);
        // docs/semantics.md: the kernel's own answer for a directory in use that was renamed elsewhere.
        let mounted = case.history.clients[&client].through == Through::Mount;
        let excused = case.trouble.killed_at(client) <= op.end
            || errno == libc::ESTALE && op.call == Call::Tangle && mounted
            || [libc::EIO, libc::ESTALE].contains(&errno)
                && case.trouble.may_have_expired(client, since, op.end)
            || [libc::EIO, libc::ENOSPC].contains(&errno) && full;
        if !excused {
            let why = format!("a call failed: {}", std::io::Error::from_raw_os_error(errno));
            verdict.broken(Promise::NoFailure, why, &[op]);
        }
    }
}
