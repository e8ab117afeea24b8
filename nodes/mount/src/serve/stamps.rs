//! The extended attributes by which any user asks whether the mount has lost a write. Every file and directory has
//! them, those of snapshots too, and none lists them.

use super::FileSystem;
use super::answer::Answer;
use crate::convert::Result;

/// See [`Client::loss_stamp`](baton_client::Client::loss_stamp).
pub const LOSS_STAMP: &str = "system.baton.loss_stamp";
/// The same, once all that the mount has accepted is stored or lost.
pub const FLUSHED_LOSS_STAMP: &str = "system.baton.flushed_loss_stamp";

pub fn is_a_stamp(name: &[u8]) -> bool {
    [LOSS_STAMP, FLUSHED_LOSS_STAMP].map(str::as_bytes).contains(&name)
}

impl FileSystem {
    pub(super) async fn stamp(&self, name: &[u8], size: u32) -> Result<Answer> {
        if name == FLUSHED_LOSS_STAMP.as_bytes() {
            self.files.collect_stores_for_sync().await?;
            self.client.store_and_show_all().await?;
        }
        Ok(Answer::Xattr(self.client.loss_stamp().into(), size))
    }
}
