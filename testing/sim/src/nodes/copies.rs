//! Writes whose blocks the store copies. The judges take them for any other write.

use baton_client::{BlockCopy, Copied, Excerpt, File, Host, Part, Result, Upload, Uploaded};
use baton_protocol::store::StoreError;
use baton_protocol::{BlockId, Extent, Id, Source, WINDOW, block};
use bytes::Bytes;
use futures::future::{BoxFuture, ready};
use futures::{FutureExt, TryFutureExt};

use crate::world::world;

/// How often a block has gone by the time that it is to be copied.
const GONE: f64 = 0.1;

pub async fn write(file: &File, offset: u64, data: Bytes) -> Result<()> {
    let range = offset..offset + data.len() as u64;
    let block_in = |window: u64| {
        let (start, end) = (range.start.max(window * WINDOW), range.end.min((window + 1) * WINDOW));
        let (body, hash) =
            block::encode(&[&data[(start - offset) as usize..(end - offset) as usize]]);
        if !world().dice.chance(GONE) {
            world().store.originals.borrow_mut().insert(hash, body);
        }
        let (block, len) = (BlockId { number: window, ..BlockId::FIRST }, end - start);
        Extent {
            offset: start,
            len,
            source: Source::Block { block, at: 0, block_len: len as u32, hash },
        }
    };
    let extents = (range.start / WINDOW..range.end.div_ceil(WINDOW)).map(block_in).collect();
    let excerpt = Excerpt { file: Id::ROOT, range, extents };
    match file.put(offset, Part::Excerpt(excerpt)).await? {
        0 => file.write(offset, data).await,
        copied => {
            assert_eq!(copied, data.len() as u64, "the judges take a write to be atomic");
            world().trace.count("writes that were copies");
            Ok(())
        }
    }
}

pub fn by(host: &impl Host, copy: BlockCopy) -> BoxFuture<'static, Result<Copied, StoreError>> {
    let BlockCopy { file, block, original } = copy;
    let Some(body) = world().store.originals.borrow().get(&original.hash).cloned() else {
        return ready(Ok(Copied::Declined)).boxed();
    };
    let as_a_copy = |uploaded| match uploaded {
        Uploaded::Stored => Copied::Stored,
        Uploaded::OverLimit => Copied::OverLimit,
    };
    host.upload(Upload { file, block, body, overdraft: None }).map_ok(as_a_copy).boxed()
}
