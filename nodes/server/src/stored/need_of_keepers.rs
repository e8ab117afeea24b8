//! A file system that was formatted to have keepers admits no client before it has them.
//!
//! That is noted by an empty object, which means nothing once the level has keepers. So one that was formatted
//! without it, or by an earlier release, is served as it is.

use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};

use crate::stored::{self, Superblock};

const KEY: &str = "needs-keepers";

/// For a file system that is being formatted, or whose operator does without keepers after all.
pub async fn set_need_of_keepers(store: &dyn Store, is_needed: bool) -> Result<(), StoreError> {
    match (is_need_of_keepers_noted(store).await?, is_needed) {
        (false, true) => stored::put(store, KEY, &(), Condition::Always).await,
        (true, false) => {
            stored::execute(store, StoreOp::Delete { key: KEY.into() }).await.map(drop)
        }
        _ => Ok(()),
    }
}

/// Whether clients must wait for `baton keepers add`.
pub async fn lacks_needed_keepers(store: &dyn Store) -> anyhow::Result<bool> {
    let has_keepers = Superblock::find(store).await?.is_some_and(|it| it.level.has_keepers());
    Ok(!has_keepers && is_need_of_keepers_noted(store).await?)
}

pub async fn is_need_of_keepers_noted(store: &dyn Store) -> Result<bool, StoreError> {
    Ok(stored::execute(store, StoreOp::Get { key: KEY.into() }).await? != StoreReply::Missing)
}
