//! A call on a file fails only for a reason that the promises allow.

use std::collections::BTreeMap;
use std::time::Duration;

use baton_client::Error;
use baton_protocol::Error as Refusal;

use super::{Verdict, violation};
use crate::history::{Ask, Call, History, Told, Victim};

pub(super) fn check(history: &History) -> Verdict {
    a_lost_handle_stays_lost(history)?;
    for call in &history.calls {
        let Told::Failed(error) = &call.told else { continue };
        let expired = || history.may_have_expired(call.client, call.end);
        let troubled = |victim| !history.troubled(victim, Duration::ZERO..call.end).is_zero();
        let on_open_file = call.ask.handle().is_some() || call.ask.is_sync();
        let (allowed, what) = match error {
            Error::Lost => (expired(), "a client that was reachable lost its write lease"),
            Error::Refused(Refusal::Stale) if on_open_file => (
                expired() || found_no_room(history, call),
                "an open file vanished from under a client that was reachable",
            ),
            Error::StoreFull | Error::Refused(Refusal::NoSpace) => {
                (troubled(Victim::Room), "a call blamed a store that had room")
            }
            Error::Store(_) => (
                history.store_refused.iter().any(|during| during.start < call.end),
                "a call blamed a store that had refused nothing",
            ),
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

/// Whether the file's create was buffered, and may since have met a full store.
fn found_no_room(history: &History, call: &Call) -> bool {
    history.calls.iter().any(|create| {
        matches!(create.told, Told::Entry(Some(entry)) if Some(entry.id) == call.ask.file())
            && history.may_be_buffered(create)
            && history.found_no_room(create.client, create.start..call.end)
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
