//! A call on a file fails only for a reason that the promises allow, and only while that lasts.

use std::collections::BTreeMap;

use baton_client::Error;
use baton_protocol::{Error as Refusal, Id, LockMode, Name};

use super::neighbours::unsynced_writes;
use super::{Verdict, violation};
use crate::history::{Ask, Call, History, Told, Victim};

pub(super) fn check(history: &History) -> Verdict {
    a_lost_handle_stays_lost(history)?;
    for call in &history.calls {
        let Told::Failed(error) = &call.told else { continue };
        let expired = || history.may_have_expired(call.client, call.end);
        let on_open_file = call.ask.handle().is_some() || call.ask.is_sync();
        let (allowed, what) = match error {
            _ if error.is_refusal_by_the_store() && needs_nothing_unstored(history, call) => {
                (false, "the store failed a read that needed none of the changes that it refused")
            }
            Error::Lost => (
                expired() || may_be_inherited(history, call),
                "a client that was reachable lost its write lease",
            ),
            Error::Refused(Refusal::Stale) if on_open_file => (
                expired() || was_freed_with_kept_writes(history, call),
                "an open file vanished from under a client that was reachable",
            ),
            // Had the store cost a write, the syncs of its file would go on blaming it.
            Error::StoreFull | Error::Refused(Refusal::NoSpace) => {
                (history.store_said_no(true, call), "a call blamed a store that had room")
            }
            Error::Store(_) => (
                history.store_said_no(false, call),
                "a call blamed a store that had refused nothing",
            ),
            Error::Refused(Refusal::OverQuota) => {
                (history.may_be_over_quota(call), "a quota refused what it must not")
            }
            Error::Refused(Refusal::Locked) => (matches!(call.ask, Ask::Lock { .. }), UNEXPECTED),
            // Whether these were the right answers is for the check of names to say.
            Error::Refused(
                Refusal::Stale
                | Refusal::NotFound
                | Refusal::Exists
                | Refusal::NotEmpty
                | Refusal::IsDirectory
                | Refusal::NotDirectory,
            ) => (!on_open_file, UNEXPECTED),
            Error::Refused(Refusal::Invalid) => {
                (matches!(call.ask, Ask::Rename { .. }), UNEXPECTED)
            }
            _ => (false, UNEXPECTED),
        };
        if !allowed {
            return violation(what, [call]);
        }
    }
    Ok(())
}

/// Whether the call answers for a write that another mount of its machine may have lost.
fn may_be_inherited(history: &History, call: &Call) -> bool {
    unsynced_writes(history, call).any(|write| history.may_have_expired(write.client, call.end))
}

/// Whether the call is a read that must go on while the store takes no writes. It need not if a shard
/// may have wanted a successor, or if a change of what it reads may have been under way.
fn needs_nothing_unstored(history: &History, read: &Call) -> bool {
    let is_read = |ask: &Ask| {
        matches!(ask, Ask::Read { .. } | Ask::Stat { .. } | Ask::Lookup { .. } | Ask::List { .. })
    };
    let mut earlier = history.troubles.iter().filter(|it| it.during.start < read.end);
    let has_lost_a_server =
        earlier.any(|it| matches!(it.victim, Victim::Service | Victim::AllClients));
    if !is_read(&read.ask) || has_lost_a_server || history.store_refused_reads {
        return false;
    }
    let of_the_store =
        history.troubles.iter().filter(|it| matches!(it.victim, Victim::Store | Victim::Room));
    let onset = of_the_store.map(|it| it.during.start).min().unwrap_or_default();
    let is_in = |dir: &Id| match &read.ask {
        Ask::Lookup { dir: read, .. } | Ask::List { dir: read } => read == dir,
        _ => false,
    };
    // A change of names that spans shards hides its names and its inodes until it has its verdict.
    let hides = |(dir, name): (&Id, &Name)| match &read.ask {
        Ask::Lookup { name: read, .. } => is_in(dir) && read == name,
        Ask::List { .. } => is_in(dir),
        _ => true,
    };
    let concerns = |change: &Call| match &change.ask {
        Ask::Create { dir, name, .. } => {
            let made = |file| matches!(change.told, Told::Entry(Some(it)) if it.id == file);
            let is_read = read.ask.file().map_or_else(|| hides((dir, name)), made);
            let is_under_locks =
                || may_hold_a_lock(history, change) && may_hold_a_lock(history, read);
            is_read && is_under_locks()
        }
        Ask::Link { dir, name, .. } | Ask::Remove { dir, name, .. } => hides((dir, name)),
        Ask::Rename { from, to, .. } => hides((&from.0, &from.1)) || hides((&to.0, &to.1)),
        ask => {
            !is_read(ask) && ask.file().is_some_and(|it| read.ask.file() == Some(it) || is_in(&it))
        }
    };
    let is_recent =
        |it: &&Call| it.start < read.end && onset.saturating_sub(history.leases.write) < it.end;
    !history.calls.iter().filter(is_recent).any(concerns)
}

/// Whether the call's client has asked for a lock that it had not been refused, and had not given up,
/// by the time that the call began.
fn may_hold_a_lock(history: &History, call: &Call) -> bool {
    let own = history.calls.iter().filter(|it| it.client == call.client && it.start < call.end);
    let locks = own.filter_map(|it| match it.ask {
        Ask::Lock { file, lock, .. } => Some((it, (file, lock.kind, lock.owner), lock)),
        _ => None,
    });
    locks.clone().any(|(taking, holder, taken)| {
        let is_refused = matches!(taking.told, Told::Failed(Error::Refused(Refusal::Locked)));
        let is_given_up = locks.clone().any(|(freeing, by, freed)| {
            (by, freed.mode) == (holder, LockMode::Unlock)
                && (freed.first <= taken.first && taken.last <= freed.last)
                && (taking.end < freeing.start && freeing.end < call.start)
                && freeing.succeeded()
        });
        taken.mode != LockMode::Unlock && !is_refused && !is_given_up
    })
}

/// A file that is removed while its writes are kept is freed unless another client holds it, and a
/// client that has it open says so unless it is silent.
fn was_freed_with_kept_writes(history: &History, call: &Call) -> bool {
    let before = || {
        history.calls.iter().filter(|it| it.ask.file() == call.ask.file() && it.start < call.end)
    };
    let is_write = |it: &&Call| matches!(it.ask, Ask::Write { .. } | Ask::Append { .. });
    let mut writes =
        before().filter(is_write).filter(|it| it.client != call.client && it.succeeded());
    writes.any(|write| {
        history.may_have_kept(write.start..call.end)
            && history.was_silent(call.client, write.start..call.end)
    })
}

/// Otherwise its later writes would land on top of the gap.
fn a_lost_handle_stays_lost(history: &History) -> Verdict {
    let mut losses = BTreeMap::new();
    for call in &history.calls {
        let (Ask::Write { handle, .. } | Ask::Append { handle, .. }) = call.ask else { continue };
        match (&call.told, losses.get(&handle)) {
            (Told::Failed(Error::Lost), None) => _ = losses.insert(handle, call),
            (_, Some(loss)) if call.succeeded() && loss.end < call.start => {
                return violation("a handle wrote on after it had lost its lease", [*loss, call]);
            }
            _ => {}
        }
    }
    Ok(())
}

const UNEXPECTED: &str = "a call failed in a way that nothing explains";
