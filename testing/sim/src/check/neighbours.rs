//! The writes of a machine's other mounts that a call answers for. It may wait for those, and fail if they are lost.

use std::collections::BTreeSet;

use baton_client::RenameMode;
use baton_protocol::{Id, Name};

use crate::history::{Ask, Call, History, Told};

/// Those that no sync of their own mount had covered when the call began. A write that failed may have left
/// its mark behind.
pub(super) fn unsynced_writes<'h>(
    history: &'h History,
    call: &'h Call,
) -> impl Iterator<Item = &'h Call> {
    let covers = |sync: &Call, write: &Call| {
        let is_of_it = |file| matches!(sync.ask, Ask::Sync { file: it, .. } if it == file);
        sync.client == write.client
            && (matches!(sync.ask, Ask::SyncAll) || write.ask.file().is_some_and(is_of_it))
            && (write.succeeded() && sync.succeeded())
            && (write.end < sync.start && sync.end < call.start)
    };
    let renamed = renamed_by(history, call);
    let is_answered_for = move |written: Id| match call.ask {
        Ask::Sync { file, .. } | Ask::Read { file, .. } | Ask::Link { file, .. } => written == file,
        // A directory also answers for the files that were created in it.
        Ask::Rename { .. } => renamed.contains(&written) || renamed.contains(&written.home()),
        Ask::SyncAll => true,
        _ => false,
    };
    history.calls.iter().filter(move |write| {
        matches!(write.ask, Ask::Write { .. } | Ask::Append { .. })
            && write.start < call.end
            && write.client != call.client
            && history.are_together(write.client, call.client)
            && write.ask.file().is_some_and(&is_answered_for)
            && !history.calls.iter().any(|sync| covers(sync, write))
    })
}

/// All that a rename may move: whatever may ever have had its name, and whatever may have been below that.
fn renamed_by(history: &History, call: &Call) -> BTreeSet<Id> {
    let Ask::Rename { from, to, mode } = &call.ask else { return BTreeSet::new() };
    let mut names: BTreeSet<(Id, &Name)> = BTreeSet::from([(from.0, &from.1)]);
    names.extend((*mode == RenameMode::Exchange).then_some((to.0, &to.1)));
    let mut ids = BTreeSet::new();
    loop {
        let known = (names.len(), ids.len());
        for other in history.calls.iter().filter(|it| it.start < call.end) {
            let counts = |dir: &Id, name| ids.contains(dir) || names.contains(&(*dir, name));
            match (&other.ask, &other.told) {
                (_, Told::Failed(_)) => {}
                // A lookup shows what a create without an answer has made.
                (
                    Ask::Create { dir, name, .. } | Ask::Lookup { dir, name },
                    Told::Entry(Some(it)),
                ) if counts(dir, name) => {
                    ids.insert(it.id);
                }
                (Ask::Link { dir, name, file }, _) if counts(dir, name) => _ = ids.insert(*file),
                (Ask::Rename { from, to, mode }, _) => {
                    let back = *mode == RenameMode::Exchange && counts(&from.0, &from.1);
                    names.extend(counts(&to.0, &to.1).then_some((from.0, &from.1)));
                    names.extend(back.then_some((to.0, &to.1)));
                }
                _ => {}
            }
        }
        if known == (names.len(), ids.len()) {
            return ids;
        }
    }
}
