//! The level that it takes to read an object, going by what it holds and not by its seal.

use baton_keeper::Index;
use baton_protocol::Level;
use baton_protocol::codec::Damaged;

use super::{LOG_PROBE, replicated_records};
use crate::format::{Checkpoint, Head, StoredPage, open};
use crate::log::Record;
use crate::state::{Edit, SnapshotEdit, State, SubtreeState, Table};

/// It looks at edits, tables and the form of pages, but not into a part of a record or checkpoint.
pub fn level_needed(key: &str, object: &[u8]) -> Result<Level, Damaged> {
    let of_page = |page: StoredPage| page.is_packed().then_some(Level::L15);
    let level = match key.split('/').next() {
        Some("dir") => of_page(open::<Head>(key, object)?.page),
        Some("leaf") => of_page(open(key, object)?),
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

fn of_edit(edit: &Edit) -> Level {
    match edit {
        Edit::Import { exported, .. } => of_subtree(&exported.subtree),
        Edit::Name(..) | Edit::Loss { .. } => Level::L13,
        Edit::Volume { .. } | Edit::Usage { .. } | Edit::Shown { .. } => Level::L14,
        Edit::Snapshot(SnapshotEdit::CatalogWithHistory { .. }) => Level::L16,
        Edit::Snapshot(_) | Edit::PackedPuts(_) => Level::L15,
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
    subtree.tail().into_iter().map(of_table).max().unwrap_or_default()
}
