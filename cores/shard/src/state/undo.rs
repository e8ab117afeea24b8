//! What it takes to see the state as it was before its latest edits.
//!
//! Only what a read looks at can be taken back: keys, holds, losses, backlogs, intents, volumes, catalogs
//! and ownership.

use std::sync::Arc;

use baton_protocol::{Id, SessionId, ShardId};

use super::dirty::Entry;
use super::{
    Backlog, Call, Catalog, Edit, ExportedState, Hold, Intent, Loss, Lsn, ServiceTime,
    SnapshotEdit, State, SubtreeState, VolumeTable, set,
};
use crate::format::Key;

/// What one edit has replaced.
pub enum Undo {
    Put(Id, Key, Option<Entry>),
    Hold((Id, SessionId), Option<Hold>),
    Loss((Id, SessionId), Option<Loss>),
    Backlog(Id, Option<Backlog>),
    Intent((Id, Call), Option<Intent>),
    Volumes(Arc<VolumeTable>),
    Catalog(Id, Option<Arc<Catalog>>),
    /// What has left is in the outbox for this shard, since it is not delivered before it is stored.
    Export(ShardId),
}

impl Undo {
    /// For an edit that is about to be applied to `state`.
    ///
    /// An import is never taken back. Its exporter has stored it, and has given the region up for good.
    pub fn of(edit: &Edit, state: &State) -> Option<Undo> {
        let own = &state.own;
        Some(match *edit {
            Edit::Put { home, key, .. } => Undo::Put(home, key, own.dirty.get(home, key).cloned()),
            Edit::Hold { id, session, .. }
            | Edit::Shown { id, session, .. }
            | Edit::Mark { id, session, .. } => {
                Undo::Hold((id, session), own.holds.get(&(id, session)).map(Hold::without_locks))
            }
            Edit::Loss { id, session, .. }
            | Edit::MarkedLoss { id, session, .. }
            | Edit::LostWrites { id, session, .. } => {
                Undo::Loss((id, session), own.losses.get(&(id, session)).cloned())
            }
            Edit::Backlog { file, .. } => Undo::Backlog(file, own.backlogs.get(&file).cloned()),
            Edit::Intent { id, call, .. } => {
                Undo::Intent((id, call), own.intents.get(&(id, call)).cloned())
            }
            Edit::Volume { .. } => Undo::Volumes(own.volumes.clone()),
            Edit::Snapshot(
                SnapshotEdit::Catalog { volume, .. }
                | SnapshotEdit::CatalogWithHistory { volume, .. },
            ) => Undo::Catalog(volume, own.snapshots.catalogs.get(&volume).cloned()),
            Edit::Export { to, .. } => Undo::Export(to),
            _ => return None,
        })
    }

    /// What the edit has given away.
    pub fn exported<'a>(&self, state: &'a State) -> Option<&'a ExportedState> {
        let Undo::Export(to) = self else { return None };
        Some(&state.outbox[to].1)
    }
}

impl State {
    /// A copy for reading, as of the edit `through`. `undos` are of all later edits, the last first.
    pub fn as_of<'a>(&self, through: Lsn, undos: impl Iterator<Item = &'a Undo>) -> State {
        let (ownership, blind_fences) = (self.ownership.clone(), self.blind_fences);
        let mut state = State { ownership, blind_fences, ..State::default() };
        state.own.copy_for_reading(&self.own);
        for undo in undos {
            let own = &mut state.own;
            match undo {
                // The head is deleted whatever becomes of the log, and no other evidence of that is left.
                Undo::Put(home, key @ Key::Child(_), _)
                    if own.dirty.get(*home, *key).is_some_and(|it| it.value.is_none()) => {}
                Undo::Put(home, key, None) => own.dirty.take_back(*home, *key),
                Undo::Put(home, key, Some(Entry { lsn, value })) => {
                    own.dirty.put(*home, *key, value.clone(), *lsn, ServiceTime::START);
                }
                Undo::Hold(key, hold) => _ = own.holds.set(*key, hold.clone()),
                Undo::Loss(key, loss) => set(&mut own.losses, *key, loss.clone()),
                Undo::Backlog(file, backlog) => set(&mut own.backlogs, *file, backlog.clone()),
                Undo::Intent(key, intent) => set(&mut own.intents, *key, intent.clone()),
                Undo::Volumes(table) => own.volumes = table.clone(),
                Undo::Catalog(id, catalog) => {
                    set(&mut own.snapshots.catalogs, *id, catalog.clone())
                }
                Undo::Export(to) => {
                    let (_, exported) = &self.outbox[to];
                    own.copy_for_reading(&exported.subtree);
                    state.ownership.assign(&exported.region, true);
                }
            }
        }
        state.own.dirty.depend_on_nothing_after(through);
        state
    }
}

impl SubtreeState {
    fn copy_for_reading(&mut self, source: &SubtreeState) {
        source
            .dirty
            .homes
            .keys()
            .for_each(|home| self.dirty.copy_changes(&source.dirty, *home, None));
        self.holds.extend(source.holds.iter().map(|(key, hold)| (*key, hold.without_locks())));
        self.losses.extend(source.losses.clone());
        self.backlogs.extend(source.backlogs.clone());
        self.intents.extend(source.intents.clone());
        self.snapshots.absorb(source.snapshots.clone());
        if source.volumes.revision > 0 {
            self.volumes = source.volumes.clone();
        }
    }
}
