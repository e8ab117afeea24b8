//! One fetch of a part of a block, from the local disk or by the host. No byte leaves here unchecked.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_net::problems::Report;
use baton_protocol::block::{PartRead, part};
use baton_protocol::codec::Damaged;

use super::memory::Run;
use super::{Block, BlockCache, Fault};
use crate::Error;
use crate::host::Proven;
use crate::transfers::Store;

/// However it ends, its bytes are then no longer coming.
pub(super) struct Fetcher {
    pub cache: BlockCache,
    pub store: Arc<Store>,
    pub of: Block,
    pub read: PartRead,
    pub number: u64,
    pub fetched: Run,
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        let run = std::mem::take(&mut self.fetched);
        self.cache.memory.lock().end(self.of, self.number, run);
    }
}

impl Fetcher {
    /// The run covers what is needed.
    pub async fn fetch(mut self) -> Result<Run, Fault> {
        let run = match self.read_the_disk().await {
            Some(run) => run,
            None => self.read_the_store().await?,
        };
        self.fetched = run.clone();
        Ok(run)
    }

    async fn read_the_disk(&self) -> Option<Run> {
        let (disk, PartRead { needed, wanted, .. }) = (self.cache.disk()?, self.read);
        let spans = [Some(wanted), (!needed.is_empty() && needed != wanted).then_some(needed)];
        for span in spans.into_iter().flatten().map(|it| it.in_whole_stripes(self.of.len)) {
            let body = disk.read(&self.key(), span.stored(self.of.len)).await;
            if let Some(Ok(run)) = body.map(|body| self.check(&Proven { span, body })) {
                return Some(run);
            }
        }
        None
    }

    async fn read_the_store(&self) -> Result<Run, Fault> {
        let (store, damage, key) = (&self.store, &self.cache.damage, self.key());
        store.blocks_fetched.fetch_add(1, Relaxed);
        let Some(mut proven) = store.read(self.read).await.map_err(Fault::Failed)? else {
            damage.note(self.of, None);
            return Err(Fault::Missing(self.of.id));
        };
        if proven.span.is_empty() && self.read.needed.is_empty() {
            return Ok(Run::default());
        }
        let mut checked = self.check(&proven);
        // A gateway may have cached a bad copy of a block that has been repaired since.
        if checked.is_err()
            && let Some(again) = self.read_afresh().await
        {
            (checked, proven) = (self.check(&again), again);
        }
        let run = checked.map_err(|why| {
            damage.note(self.of, Some(self.read.wanted.stripes()));
            store.report_damage(&key, why);
            Fault::Failed(Error::Damaged { key: key.clone(), why })
        })?;
        // A gateway may also have a good copy of a block that is still damaged.
        if damage.ends_with(self.of, &run.span.stripes())
            && self.read_afresh().await.is_some_and(|it| self.check(&it).is_ok())
        {
            store.host.report(Report::of_mending(&key));
        }
        if let Some(disk) = self.cache.disk()
            && run.span == run.span.in_whole_stripes(self.of.len)
        {
            disk.write(&key, run.span.stored(self.of.len).start, proven.body);
        }
        Ok(run)
    }

    async fn read_afresh(&self) -> Option<Proven> {
        let reply = self.store.host.read_afresh(self.read.of_the_store()).await;
        Proven::of_reply(self.read, reply.ok()?)
    }

    fn check(&self, Proven { span, body }: &Proven) -> Result<Run, Damaged> {
        let pieces = part::check(self.of.hash, *span, self.of.len, body.clone())?;
        let run = Run { span: *span, pieces: pieces.into() };
        span.covers(self.read.needed).then_some(run).ok_or(Damaged::Truncated)
    }

    fn key(&self) -> String {
        self.of.id.key(self.of.file)
    }
}
