//! A call on a file fails only for a reason that the promises allow, and only while that lasts.

use std::collections::BTreeMap;

use baton_client::Error;
use baton_protocol::Error as Refusal;

use super::{Verdict, violation};
use crate::history::{Ask, Call, History, Told};

pub(super) fn check(history: &History) -> Verdict {
    a_lost_handle_stays_lost(history)?;
    for call in &history.calls {
        let Told::Failed(error) = &call.told else { continue };
        let expired = || history.may_have_expired(call.client, call.end);
        let on_open_file = call.ask.handle().is_some() || call.ask.is_sync();
        let (allowed, what) = match error {
            Error::Lost => (expired(), "a client that was reachable lost its write lease"),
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
