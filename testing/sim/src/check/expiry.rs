//! Once a client has expired, nothing that it began or opened before then changes anything.
//!
//! The proof of an expiry is that somebody else was granted a lock which the client had not
//! released. A change of the expired client that succeeded must have taken effect before that. So
//! the other checkers are given a history in which it ended there, and they find what it overwrote.

use baton_protocol::LockMode;

use super::file::files;
use super::locks::successions;
use super::{Violation, violation};
use crate::history::{Ask, Call, History};

/// `None` if no call has to end earlier than it did.
pub(super) fn tightened(history: &History) -> Result<Option<History>, Violation> {
    let has_links = history.calls.iter().any(|call| matches!(call.ask, Ask::Link { .. }));
    let mut tightened: Option<History> = None;
    for file in files(history) {
        for (lost, taken) in successions(&file) {
            for (index, call) in history.calls.iter().enumerate() {
                let is_old = call.client == lost.client && call.generation <= lost.generation;
                if !is_old || call.end <= taken.end || !has_changed_something(call, has_links) {
                    continue;
                }
                if call.start > taken.end {
                    let what = "a client made a change after it had expired";
                    return violation(what, [lost, taken, call]).map(|()| None);
                }
                let end = &mut tightened.get_or_insert_with(|| history.clone()).calls[index].end;
                *end = taken.end.min(*end);
            }
        }
    }
    Ok(tightened)
}

fn has_changed_something(call: &Call, has_links: bool) -> bool {
    call.succeeded()
        && match &call.ask {
            Ask::Write { .. } | Ask::Append { .. } | Ask::Punch { .. } | Ask::Allocate { .. } => {
                true
            }
            Ask::Truncate { .. } | Ask::Utimens { .. } | Ask::Chgrp { .. } => true,
            Ask::Create { .. } | Ask::Link { .. } | Ask::Remove { .. } => true,
            // A rename between two names of one file succeeds and does nothing.
            Ask::Rename { from, to, .. } => from != to && !has_links,
            Ask::Lock { lock, .. } => lock.mode != LockMode::Unlock,
            _ => false,
        }
}
