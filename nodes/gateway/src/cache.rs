//! Hot ranges of blocks, in bounded memory. Blocks are immutable, so nothing here goes stale.
//!
//! The cache knows nothing of what is inside a block. It fetches only the bytes that are asked for
//! and are neither here nor on their way, so each byte is fetched once however many clients want it.
//!
//! It also keeps the small blocks that have just been stored, since what is published is as a rule read next.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_protocol::{BlockId, Id};
use baton_store::StoreError;
use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, Shared, join_all};
use lru::LruCache;
use parking_lot::Mutex;

use crate::backend::Backend;

/// What the bookkeeping of one piece costs in memory, roughly.
const PIECE_COST: u64 = 1024;
/// Polite clients read whole stripes. A block that is cut into more pieces than this starts afresh.
const PIECES_MAX: usize = 128;
/// A longer block is part of a stream, whose readers fetch ahead.
const UPLOAD_KEPT_MAX: u64 = (1 << 20) + (64 << 10);

type Key = (Id, BlockId);
/// It yields `None` if the block is missing. Whoever waits for it drives it.
type Fetch = Shared<BoxFuture<'static, Result<Option<Bytes>, StoreError>>>;

pub struct Cache {
    backend: Arc<Backend>,
    capacity: u64,
    held: Mutex<Held>,
    fetched_bytes: AtomicU64,
}

struct Held {
    blocks: LruCache<Key, Pieces>,
    bytes: u64,
    pieces_made: u64,
    /// What each upload costs that nobody has read yet. Together they get half of the capacity.
    unread: LruCache<Key, u64>,
    unread_bytes: u64,
}

/// Disjoint, and by the offset at which each starts.
type Pieces = BTreeMap<u64, Piece>;

/// It counts towards the capacity from the moment that it is asked for.
struct Piece {
    end: u64,
    /// Tells it from a piece that takes its place after it has been evicted.
    number: u64,
    fetch: Fetch,
}

impl Cache {
    pub fn new(backend: Arc<Backend>, capacity: u64) -> Arc<Cache> {
        let (blocks, unread) = (LruCache::unbounded(), LruCache::unbounded());
        let held = Held { blocks, bytes: 0, pieces_made: 0, unread, unread_bytes: 0 };
        Arc::new(Cache { backend, capacity, held: Mutex::new(held), fetched_bytes: 0.into() })
    }

    /// The bytes that it holds, and all that it has ever fetched.
    pub fn figures(&self) -> (u64, u64) {
        (self.held.lock().bytes, self.fetched_bytes.load(Relaxed))
    }

    /// `None` if the block is missing. The bytes are fewer where the block ends.
    pub async fn read(
        self: &Arc<Self>,
        file: Id,
        block: BlockId,
        range: Range<u64>,
    ) -> Result<Option<Vec<Bytes>>, StoreError> {
        let parts = self.claim((file, block), range).into_iter();
        let parts =
            parts.map(|(fetch, wanted)| fetch.map(|got| Ok(got?.map(|it| cut(it, wanted)))));
        // Every fetch is seen through even if another fails, or it would stay half done in the cache.
        join_all(parts).await.into_iter().collect()
    }

    pub fn forget(&self, file: Id, block: BlockId) {
        self.held.lock().remove(&(file, block));
    }

    /// The store has just taken this block.
    pub fn stored(&self, key: Key, body: Bytes) {
        let end = body.len() as u64;
        if end > UPLOAD_KEPT_MAX {
            return;
        }
        let held = &mut *self.held.lock();
        held.remove(&key);
        let fetch = std::future::ready(Ok(Some(body))).boxed().shared();
        held.blocks.put(key, Pieces::from([(0, Piece { end, number: 0, fetch })]));
        held.unread.put(key, cost(0..end));
        held.bytes += cost(0..end);
        held.unread_bytes += cost(0..end);
        while held.unread_bytes > self.capacity / 2
            && let Some((&oldest, _)) = held.unread.peek_lru()
        {
            held.remove(&oldest);
        }
        held.shrink_to(self.capacity);
    }

    /// The fetches that cover the range, in order, each with the part of it that is wanted.
    fn claim(self: &Arc<Self>, key: Key, range: Range<u64>) -> Vec<(Fetch, Range<u64>)> {
        let held = &mut *self.held.lock();
        if held.blocks.peek(&key).is_some_and(|pieces| pieces.len() > PIECES_MAX) {
            held.remove(&key);
        }
        let (mut parts, mut at) = (Vec::new(), range.start);
        while at < range.end {
            let pieces = held.blocks.get_or_insert_mut(key, Pieces::new);
            let covering = pieces.range(..=at).next_back().filter(|(_, piece)| piece.end > at);
            if let Some((start, piece)) = covering {
                let end = piece.end.min(range.end);
                parts.push((piece.fetch.clone(), at - start..end - start));
                at = end;
                continue;
            }
            let end = pieces.range(at..range.end).next().map_or(range.end, |(next, _)| *next);
            held.pieces_made += 1;
            let number = held.pieces_made;
            let fetch = self.clone().fetch(key, at..end, number).boxed().shared();
            pieces.insert(at, Piece { end, number, fetch });
            held.bytes += cost(at..end);
        }
        held.unread_bytes -= held.unread.pop(&key).unwrap_or(0);
        held.shrink_to(self.capacity);
        parts
    }

    /// Only a whole answer is kept. A block that is missing may yet be uploaded, one that is short
    /// may be repaired, and an error may pass.
    async fn fetch(
        self: Arc<Self>,
        (file, block): Key,
        range: Range<u64>,
        number: u64,
    ) -> Result<Option<Bytes>, StoreError> {
        let result = self.backend.read(block.key(file), range.clone()).await;
        let len = if let Ok(Some(bytes)) = &result { bytes.len() as u64 } else { 0 };
        self.fetched_bytes.fetch_add(len, Relaxed);
        if len != range.end - range.start {
            let mut held = self.held.lock();
            let piece = held.blocks.peek(&(file, block)).and_then(|it| it.get(&range.start));
            if piece.is_some_and(|piece| piece.number == number) {
                held.remove(&(file, block));
            }
        }
        result
    }
}

impl Held {
    fn shrink_to(&mut self, capacity: u64) {
        while self.bytes > capacity
            && let Some((&coldest, _)) = self.blocks.peek_lru()
        {
            self.remove(&coldest);
        }
    }

    fn remove(&mut self, key: &Key) {
        self.unread_bytes -= self.unread.pop(key).unwrap_or(0);
        let pieces = self.blocks.pop(key).unwrap_or_default();
        self.bytes -= pieces.iter().map(|(start, piece)| cost(*start..piece.end)).sum::<u64>();
    }
}

fn cost(piece: Range<u64>) -> u64 {
    PIECE_COST + piece.end - piece.start
}

/// A small part is copied. Otherwise a client that is slow to take a tile could keep the whole of
/// an evicted block in memory, at the price of the tile.
fn cut(bytes: Bytes, wanted: Range<u64>) -> Bytes {
    let clip = |offset: u64| bytes.len().min(offset as usize);
    let part = bytes.slice(clip(wanted.start)..clip(wanted.end));
    if part.len() < bytes.len() / 2 { Bytes::copy_from_slice(&part) } else { part }
}

#[cfg(test)]
mod tests {
    use baton_protocol::{SessionId, Token};

    use super::*;

    const MIB: u64 = 1 << 20;

    fn block(number: u64) -> BlockId {
        BlockId { session: SessionId(1), token: Token(1), number }
    }

    #[tokio::test]
    async fn each_byte_is_fetched_once_and_memory_is_bounded() {
        let dir = tempfile::tempdir().unwrap();
        let backend =
            Backend::start(baton_store::create(dir.path().to_str().unwrap()).await.unwrap());
        let cache = Cache::new(backend.clone(), 3 * MIB);
        let object: Bytes = (0..MIB).map(|n| (n % 251) as u8).collect();
        let read = async |number, range: Range<u64>| {
            let pieces = cache.read(Id::ROOT, block(number), range.clone()).await.unwrap()?;
            assert!(pieces.concat() == object[range.start as usize..range.end.min(MIB) as usize]);
            Some(())
        };
        assert_eq!(read(0, 0..10).await, None);
        for number in 0..8 {
            backend.create(block(number).key(Id::ROOT), object.clone()).await.unwrap();
        }

        let overlapping = (0..100).map(|n| read(0, n % 16 * 50_000..n % 16 * 50_000 + 298_576));
        assert!(join_all(overlapping).await.iter().all(Option::is_some));
        read(0, 0..MIB).await.unwrap();
        assert_eq!(cache.figures().1, MIB);

        for number in 0..8 {
            read(number, 0..MIB).await.unwrap();
            read(0, 0..MIB).await.unwrap();
            assert!(cache.figures().0 <= 3 * MIB);
        }
        assert_eq!(cache.figures().1, 8 * MIB, "the hot block was evicted");
        read(1, 5..2 * MIB).await.unwrap();
    }

    #[tokio::test]
    async fn new_blocks_need_no_fetch_and_push_out_none_that_is_being_read() {
        let dir = tempfile::tempdir().unwrap();
        let store = baton_store::create(dir.path().to_str().unwrap()).await.unwrap();
        let cache = Cache::new(Backend::start(store), 5 * MIB);
        let store = |number| cache.stored((Id::ROOT, block(number)), vec![7; MIB as usize].into());
        let read = async |number| cache.read(Id::ROOT, block(number), 1..3).await.unwrap();
        store(0);
        assert_eq!(read(0).await.unwrap().concat(), [7, 7]);
        (1..10).for_each(store);
        let kept = join_all([0, 7, 8, 9].map(&read)).await;
        assert_eq!(Vec::from_iter(kept.iter().map(Option::is_some)), [true, false, true, true]);
    }
}
