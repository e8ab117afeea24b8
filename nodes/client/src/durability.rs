//! What a sync adds when the servers answer early: making sure that the store has it all.

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Op};
use futures::future::{OptionFuture, join, try_join};

use crate::{Client, Result};

impl Client {
    /// Commits what this client has written to the file, and tells those who have it open.
    pub(crate) async fn commit(&self, id: Id) -> Result<()> {
        self.driver().flush_and_wait(id).await?;
        self.driver().announce(id).await
    }

    /// The part of `fsync` that waits. The store then has this client's writes to the file, whatever
    /// anybody had done to the file, and all that this client has been answered early.
    pub(crate) async fn make_durable(&self, id: Id) -> Result<()> {
        let (began, is_dirty, is_relinking) = self.driver().with(|core| {
            core.give_back(Some(id));
            (core.moment(), core.is_dirty(id), core.is_relinking(id))
        });
        // What other calls are answered meanwhile is not waited for.
        let settle = || {
            self.driver().begin(|core, ticket| {
                core.settle(ticket, Some(id));
                ticket
            })
        };
        let (ticket, settled) = is_dirty.then(settle).unzip();
        let flushed = self.driver().flush_and_wait(id).await;
        ticket.inspect(|ticket| self.driver().with(|core| core.inquire(*ticket)));
        let committed = async {
            flushed?;
            self.driver().announce(id).await
        };
        let (settled, committed) = join(OptionFuture::from(settled), committed).await;
        committed.and(settled.transpose())?;
        let has_stored = is_dirty && self.driver().with(|core| core.owner_has_stored(id, began));
        if is_relinking || !has_stored {
            // The answer to its own buffered create may have come since.
            try_join(self.have_owner_store(id), self.settle()).await?;
        }
        Ok(())
    }

    async fn have_owner_store(&self, id: Id) -> Result<()> {
        if is_off(Defence::SyncsAskTheOwner) { Ok(()) } else { self.wait_for_owners_log(id).await }
    }

    /// Returns once the store has every change that the file's shard has accepted so far.
    pub async fn wait_for_owners_log(&self, id: Id) -> Result<()> {
        self.driver().ask(Op::Sync { id }).await.map(drop)
    }

    /// Returns once the store has all that this client has been answered early.
    pub(crate) async fn settle(&self) -> Result<()> {
        self.driver().begin(|core, ticket| core.settle(ticket, None)).1.await.map(drop)
    }
}
