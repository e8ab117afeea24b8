//! Reads listings and small files out of [packs](baton_protocol::pack). Whatever fails here is asked of the shard.
//!
//! That is slow to happen in a crowd. Gateways are late when a wave fills them, and one shard cannot do their work.

use std::ops::Range;
use std::sync::Arc;

use baton_client_core::Answer;
use baton_protocol::pack::PackId;
use baton_protocol::{Id, Op};
use bytes::Bytes;
use futures::future::{Either, select};

use super::Driver;

/// After a pack has been late, none is tried for so many read leases.
const REST_LEASES: u32 = 5;

/// The pack has not come in time, which says nothing against it.
struct Late;

impl Driver {
    /// For a question about names whose listing has been granted, and has yet to be fetched.
    pub async fn answer_from_pack(self: &Arc<Self>, op: &Op) -> Option<Answer> {
        let (Op::Lookup { dir, .. } | Op::ReadDir { dir, .. }) = *op else { return None };
        let pack = self.look(|core| core.promised_listing(dir)).ok()??;
        for sibling in self.with(|core| core.promised_siblings(dir)) {
            let driver = self.clone();
            self.host.spawn(Box::pin(async move { _ = driver.unpack_listing(sibling).await }));
        }
        self.unpack_listing(pack).await?;
        self.with(|core| core.answer_from_listing(op))
    }

    async fn unpack_listing(self: &Arc<Self>, pack: PackId) -> Option<()> {
        let bytes = self.read_pack(pack, 0..pack.listing.len).await.ok()??;
        let listing = pack.listing.decode(&bytes)?;
        self.with(|core| core.unpack_listing(pack, listing));
        Some(())
    }

    /// Tries to get a file's layout, and with `neighbours` those of all small files beside it. Returns false
    /// if no pack has it, or the pack is late.
    pub async fn unpack_layout(self: &Arc<Self>, id: Id, neighbours: bool) -> bool {
        let Some(wanted) = self.with(|core| core.packed_layouts(id, neighbours)) else {
            return false;
        };
        let (start, end) = (wanted.files[0].2.start, wanted.files[wanted.files.len() - 1].2.end);
        let Ok(bytes) = self.read_pack(wanted.pack, start..end).await else { return false };
        let layouts = bytes.and_then(|bytes| {
            let layouts = wanted.files.into_iter().map(|(file, part, at)| {
                let bytes = bytes.get((at.start - start) as usize..(at.end - start) as usize)?;
                Some((file, part.decode(bytes)?))
            });
            layouts.collect::<Option<Vec<_>>>()
        });
        self.with(|core| core.unpack_layouts(wanted.pack, layouts));
        true
    }

    async fn read_pack(&self, pack: PackId, range: Range<u32>) -> Result<Option<Bytes>, Late> {
        if self.host.now() < *self.packs_rest_until.lock() {
            return Err(Late);
        }
        let lease = self.host.leases().read;
        let (patience, rest) = match self.look(|core| core.is_owner_crowded(pack.dir)) {
            Ok(true) => (lease, lease),
            _ => (lease / 4, lease * REST_LEASES),
        };
        match select(self.host.read_pack(pack, range), self.host.sleep(patience)).await {
            Either::Left((bytes, _)) => Ok(bytes),
            Either::Right(_) => {
                *self.packs_rest_until.lock() = self.host.now() + rest;
                Err(Late)
            }
        }
    }
}
