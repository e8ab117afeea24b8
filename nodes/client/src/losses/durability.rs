//! The part of a sync that waits.

use baton_protocol::{Id, Op};

use crate::{Client, Result};

impl Client {
    /// Commits what this client has written to the file, and tells those who have it open.
    pub(crate) async fn commit(&self, id: Id) -> Result<()> {
        self.driver().flush_and_wait(id).await?;
        self.driver().announce(id).await
    }

    /// The store then has this client's writes to the file, and whatever anybody had done to it.
    pub(crate) async fn make_durable(&self, id: Id) -> Result<()> {
        let began = self.driver().with(|core| core.moment());
        self.commit(id).await?;
        if !self.driver().with(|core| core.owner_has_stored(id, began)) {
            self.wait_for_owners_log(id).await?;
        }
        Ok(())
    }

    /// Returns once the store has every change that the file's shard has accepted so far.
    pub async fn wait_for_owners_log(&self, id: Id) -> Result<()> {
        self.driver().ask(Op::Sync { id }).await.map(drop)
    }
}
