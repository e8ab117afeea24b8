//! Checks a file's extents against its inode, and its blocks against the store.

use anyhow::Result;
use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{BlockHash, BlockId, Extent, Id, Inode, Source, block};

use super::problem::{Fault, Problem};
use super::scope::Scope;

/// A file, and the id, the length and the hash of one of its blocks.
type Block = (Id, BlockId, u32, BlockHash);

pub fn flaw_in_layout(inode: &Inode, extents: &[Extent]) -> Option<String> {
    let is_sound = |extent: &Extent| extent.is_well_formed() && extent.source != Source::Hole;
    Some(if !extents.iter().all(is_sound) {
        "an extent is malformed".into()
    } else if !extents.is_sorted_by(|a, b| a.end() <= b.offset) {
        "two extents overlap".into()
    } else if extents.last().is_some_and(|last| last.end() > inode.size) {
        format!("it has data past its size of {}", inode.size)
    } else {
        let stored: u64 = extents.iter().map(|extent| extent.len).sum();
        if stored == inode.stored || inode.is_freeing && stored < inode.stored {
            return None;
        }
        format!("its extents hold {stored} bytes, and its inode says {}", inode.stored)
    })
}

pub async fn check_block(
    scope: &Scope,
    (file, block, block_len, hash): Block,
) -> Result<Option<Problem>> {
    let key = block.key(file);
    let mut stripes = block::stripes(0..block_len.into());
    if !scope.deep {
        // The last stripe shows that the block is there, is whole, and is the right one.
        stripes.start = stripes.end.saturating_sub(1);
    }
    let range = block::object_range(stripes.clone(), block_len);
    let (offset, len) = (range.start, range.end - range.start);
    Ok(match scope.store.execute(StoreOp::GetRange { key: key.clone(), offset, len }).await? {
        StoreReply::Found { body, .. } => (block::decode(hash, stripes, block_len, body).err())
            .map(|why| Problem::about(Fault::DamagedBlock, file, format!("{key}: {why}"))),
        _ => Some(Problem::about(Fault::MissingBlock, file, format!("{key} is not in the store"))),
    })
}
