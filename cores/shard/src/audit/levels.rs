//! The level that it takes to read an object, going by what it holds and not by its seal.

use baton_keeper::Index;
use baton_protocol::codec::Damaged;
use baton_protocol::{Id, Level};

use super::{LOG_PROBE, home_of_page, replicated_records};
use crate::format::{Checkpoint, Head, Key, StoredPage, open};
use crate::log::Record;
use crate::state::{Dirty, Edit, SnapshotEdit, State, Step, SubtreeState, Table, Transaction};

/// It looks at edits, tables, steps, the ids of directories and the form of pages, but not into a part of a record or
/// checkpoint.
pub fn level_needed(key: &str, object: &[u8]) -> Result<Level, Damaged> {
    let level = match key.split('/').next() {
        Some("dir") => Some(of_page(key, open::<Head>(key, object)?.page)?),
        Some("leaf") => Some(of_page(key, open(key, object)?)?),
        Some("log") if !key.ends_with(LOG_PROBE) => {
            open::<Record>(key, object)?.edits.iter().map(of_edit).max()
        }
        Some("index" | "run") => {
            let records = replicated_records(key, object)?;
            let index = Index::shard_of_key(key).map(|shard| Index::open(shard, object));
            let own = index.transpose()?.map_or(Level::L17, |it| it.level_needed());
            records.iter().flat_map(|it| &it.edits).map(of_edit).chain([own]).max()
        }
        Some("snap") if !Checkpoint::is_part(key) => {
            let State { own, outbox, .. } = &open(key, object)?;
            outbox.values().map(|(_, moved)| &moved.subtree).chain([own]).map(of_subtree).max()
        }
        _ => None,
    };
    Ok(level.unwrap_or_default())
}

fn highest(levels: impl IntoIterator<Item = Level>) -> Level {
    levels.into_iter().max().unwrap_or_default()
}

fn of_id(id: Id) -> Level {
    let is_in_stripes =
        std::iter::successors(Some(id), |it| it.birthplace()).any(|it| it.is_striped());
    if is_in_stripes { Level::L18 } else { Level::FIRST }
}

fn of_key(home: Id, key: Key) -> Level {
    of_id(key.child_of(home).unwrap_or(home))
}

fn of_page(key: &str, page: StoredPage) -> Result<Level, Damaged> {
    let home = home_of_page(key).ok_or(Damaged::Malformed)?;
    let form = if page.is_packed() { Level::L15 } else { Level::FIRST };
    Ok(highest(page.entries()?.map(|(key, _)| of_key(home, key)).chain([form, of_id(home)])))
}

fn of_dirty(dirty: &Dirty) -> Level {
    let homes = dirty.homes.iter();
    highest(homes.flat_map(|(home, it)| it.entries.keys().map(|key| of_key(*home, *key))))
}

fn of_steps(id: Id, steps: &[Step]) -> Level {
    let of_step = |step: &Step| match step {
        Step::Event(..) | Step::SetAttr { .. } => Level::L18,
        Step::Name { from, to, .. } => highest(from.iter().chain(to).map(|it| of_id(it.id))),
        Step::Reparent(dir) | Step::Verify(dir) => of_id(*dir),
        Step::Relink { .. } | Step::Retire | Step::Needs(..) | Step::Trial | Step::Ruled(_) => {
            Level::FIRST
        }
    };
    highest(steps.iter().map(of_step)).max(of_id(id))
}

fn of_transaction(transaction: &Transaction) -> Level {
    highest(transaction.parts.iter().map(|(id, steps)| of_steps(*id, steps)))
}

fn of_edit(edit: &Edit) -> Level {
    match edit {
        Edit::Put { home, key, .. } => of_key(*home, *key),
        Edit::PackedPuts(puts) => {
            highest(puts.unpack().iter().flatten().map(of_edit)).max(Level::L15)
        }
        Edit::PrecopyBuffer { chunk: Some((_, dirty)), .. } => of_dirty(dirty),
        Edit::Transaction { transaction: Some(it), .. } => of_transaction(it),
        Edit::Intent { id, intent: Some(it), .. } => of_steps(*id, &it.steps),
        Edit::Import { exported, .. } => of_subtree(&exported.subtree),
        Edit::Name(..) | Edit::Loss { .. } => Level::L13,
        Edit::Volume { .. } | Edit::Usage { .. } | Edit::Shown { .. } => Level::L14,
        Edit::Snapshot(SnapshotEdit::CatalogWithHistory { .. }) => Level::L16,
        Edit::Snapshot(_) => Level::L15,
        Edit::Mark { .. } | Edit::MarkedLoss { .. } => Level::L16,
        Edit::Event(..) => Level::L18,
        Edit::LostWrites { .. } => Level::L18,
        _ => Level::FIRST,
    }
}

fn of_subtree(subtree: &SubtreeState) -> Level {
    let of_table = |table| match table {
        Table::Losses(_) | Table::Names(_) => Level::L13,
        Table::Volumes(_) | Table::Usage(_) | Table::Shown(_) => Level::L14,
        Table::Events(_) => Level::L18,
        Table::Snapshots(_) => Level::L15,
        Table::Histories(_) => Level::L16,
        Table::MarksOfHolds(_) | Table::MarksOfLosses(_) => Level::L16,
        Table::LostWrites(_) => Level::L18,
    };
    let intents = subtree.intents.iter().map(|((id, _), it)| of_steps(*id, &it.steps));
    let transactions = subtree.transactions.values().map(of_transaction);
    let tables = subtree.tail().into_iter().map(of_table);
    highest(tables.chain(intents).chain(transactions)).max(of_dirty(&subtree.dirty))
}

#[cfg(test)]
mod tests {
    use baton_protocol::events::{Action, Actor};
    use baton_protocol::{Ino, Seq, SessionId, ShardId};

    use super::*;
    use crate::format::PageId;
    use crate::state::{Call, Intent, Lsn, ServiceTime, TxnId};

    /// What it takes to read a record with the edit, and a checkpoint after it.
    fn needed_for(edit: Edit) -> [Level; 2] {
        let (mut record, mut state) = (Record::default(), State::new(ShardId(0)));
        record.edits.push(edit.clone());
        state.apply(edit, Lsn(1), ServiceTime::START);
        let (log, snap) = ("log/0/0000000000000001", "snap/0/0000000000000001.1");
        let objects =
            [(log, Level::FIRST.seal(log, &record)), (snap, Level::FIRST.seal(snap, &state))];
        objects.map(|(key, object)| level_needed(key, &object).unwrap())
    }

    #[test]
    fn an_event_or_a_change_of_attributes_among_steps_needs_level_18() {
        let (id, call) = (Id::ROOT, Call { session: SessionId(1), seq: Seq(1) });
        let actor = Actor { session: call.session, client: "".into(), credential: 0, user: None };
        for (step, level) in [
            (Step::Retire, Level::FIRST),
            (Step::Event(actor.into(), Action::Write { file: id }.into()), Level::L18),
            (Step::SetAttr { change: Box::default(), is_touch: false }, Level::L18),
        ] {
            let (txn, steps) = (TxnId(1), vec![step]);
            let parts = vec![(id, steps.clone())];
            let transaction = Some(Transaction { txn, credential: 0, parts, verdict: None });
            let intent = Some(Intent { txn, steps, coordinator: id, part: 0, is_stuck: false });
            assert_eq!(needed_for(Edit::Transaction { id, call, transaction }), [level; 2]);
            assert_eq!(needed_for(Edit::Intent { id, call, intent }), [level; 2]);
        }
    }

    #[test]
    fn so_does_a_striped_directory_and_whatever_is_born_in_it() {
        let plain = Id::ROOT.subdirectory(1, Ino(1024));
        let striped = Id::ROOT.striped_subdirectory(2, Ino(2048)).unwrap();
        let below = striped.stripes().next().unwrap().subdirectory(1, Ino(3072));
        for (dir, level) in [(plain, Level::FIRST), (striped, Level::L18), (below, Level::L18)] {
            for (home, key) in [(dir, Key::Directory), (dir.birthplace().unwrap(), Key::child(dir))]
            {
                let value = Some(bytes::Bytes::from_static(&[0]));
                assert_eq!(needed_for(Edit::Put { home, key, value }), [level; 2]);
                let head = Head { page: StoredPage::plain(&[(key, &[0])]), ..Head::default() };
                let key = PageId::head(home).key();
                assert_eq!(level_needed(&key, &Level::FIRST.seal(&key, &head)), Ok(level));
            }
        }
    }
}
