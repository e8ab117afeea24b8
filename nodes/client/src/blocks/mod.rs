//! The cache of file data. Blocks are immutable, so it needs no lease and is never stale.

mod disk;

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use baton_protocol::store::{StoreOp, StoreReply};
use baton_protocol::{BlockId, Id, block};
use bytes::Bytes;
use futures::FutureExt;
use futures::channel::oneshot;
use futures::future::Shared;
use lru::LruCache;
use parking_lot::Mutex;
use rustc_hash::{FxBuildHasher, FxHashMap};

use self::disk::Disk;
use crate::Error;
use crate::driver::Driver;

/// What the bookkeeping of one stripe costs in memory, roughly.
const STRIPE_COST: usize = 160;

/// Bounded, and cheap to clone. Clients that share one fetch each stripe once between them.
#[derive(Clone)]
pub struct BlockCache {
    memory: Arc<Mutex<Memory>>,
    capacity: usize,
    disk: Option<Arc<Disk>>,
}

/// A block and a stripe of it.
type Key = (BlockId, u64);
/// The file, the block, and the length of its payload.
type Block = (Id, BlockId, u32);
type Fetch = Shared<oneshot::Receiver<Result<Arc<[Bytes]>, Fault>>>;

struct Memory {
    stripes: LruCache<Key, Bytes, FxBuildHasher>,
    bytes: usize,
    fetching: FxHashMap<Key, Stripe>,
}

#[derive(Clone)]
pub(crate) enum Stripe {
    Ready(Bytes),
    /// The one at this index of what is being fetched.
    Coming(Fetch, usize),
}

#[derive(Clone)]
pub(crate) enum Fault {
    Missing(BlockId),
    Failed(Error),
}

impl Stripe {
    pub async fn bytes(self) -> Result<Bytes, Fault> {
        match self {
            Stripe::Ready(bytes) => Ok(bytes),
            Stripe::Coming(fetch, index) => {
                Ok(fetch.await.unwrap_or(Err(Fault::Failed(Error::ShutDown)))?[index].clone())
            }
        }
    }
}

impl BlockCache {
    /// Keeps up to `bytes` in memory.
    pub fn new(bytes: usize) -> BlockCache {
        let stripes = LruCache::unbounded_with_hasher(FxBuildHasher);
        let memory = Memory { stripes, bytes: 0, fetching: FxHashMap::default() };
        BlockCache { memory: Arc::new(Mutex::new(memory)), capacity: bytes, disk: None }
    }

    /// Also keeps up to `bytes` in `dir`, where they outlive the process. Needs a Tokio runtime.
    pub fn with_disk(self, dir: &Path, bytes: u64) -> io::Result<BlockCache> {
        Ok(BlockCache { disk: Some(Arc::new(Disk::open(dir, bytes)?)), ..self })
    }

    pub(crate) fn capacity(&self) -> usize {
        self.capacity
    }

    /// Each run of stripes that is neither here nor coming is fetched in one request.
    pub(crate) fn claim(
        &self,
        driver: &Arc<Driver>,
        of: Block,
        numbers: Range<u64>,
    ) -> Vec<Stripe> {
        let (mut claimed, mut fetches) = (Vec::new(), Vec::new());
        let mut memory = self.memory.lock();
        let mut number = numbers.start;
        while number < numbers.end {
            if let Some(stripe) = memory.find((of.1, number)) {
                claimed.push(stripe);
                number += 1;
                continue;
            }
            let present = (number..numbers.end).find(|next| memory.find((of.1, *next)).is_some());
            let run = number..present.unwrap_or(numbers.end);
            let (sender, fetch) = oneshot::channel();
            let fetch = fetch.shared();
            for (index, number) in run.clone().enumerate() {
                memory.fetching.insert((of.1, number), Stripe::Coming(fetch.clone(), index));
            }
            fetches.push((Fetcher { cache: self.clone(), of, run }, sender));
        }
        drop(memory);
        for (fetcher, sender) in fetches {
            let fetched = fetcher.fetch(driver.clone());
            driver.host.spawn(fetched.map(|result| drop(sender.send(result))).boxed());
        }
        claimed
    }

    fn keep(&self, block: BlockId, run: Range<u64>, stripes: &[Bytes]) {
        let mut memory = self.memory.lock();
        for (number, stripe) in run.zip(stripes) {
            if memory.stripes.put((block, number), stripe.clone()).is_none() {
                memory.bytes += STRIPE_COST + stripe.len();
            }
        }
        while memory.bytes > self.capacity
            && let Some((_, evicted)) = memory.stripes.pop_lru()
        {
            memory.bytes -= STRIPE_COST + evicted.len();
        }
    }
}

impl Memory {
    fn find(&mut self, key: Key) -> Option<Stripe> {
        let ready = self.stripes.get(&key).cloned().map(Stripe::Ready);
        ready.or_else(|| self.fetching.get(&key).cloned())
    }
}

/// However a fetch ends, its stripes are then no longer coming.
struct Fetcher {
    cache: BlockCache,
    of: Block,
    run: Range<u64>,
}

impl Drop for Fetcher {
    fn drop(&mut self) {
        let mut memory = self.cache.memory.lock();
        self.run.clone().for_each(|number| drop(memory.fetching.remove(&(self.of.1, number))));
    }
}

impl Fetcher {
    async fn fetch(self, driver: Arc<Driver>) -> Result<Arc<[Bytes]>, Fault> {
        let (file, block, block_len) = self.of;
        let key = block.key(file);
        let range = block::object_range(self.run.clone(), block_len);
        let check = |read| block::decode(&key, self.run.clone(), block_len, read);

        let on_disk = match &self.cache.disk {
            Some(disk) => disk.read(&key, range.clone()).await.and_then(|read| check(read).ok()),
            None => None,
        };
        let stripes = match on_disk {
            Some(stripes) => stripes,
            None => {
                driver.blocks_fetched.fetch_add(1, Relaxed);
                let (offset, len) = (range.start, range.end - range.start);
                let reply = driver.store(StoreOp::GetRange { key: key.clone(), offset, len }).await;
                let StoreReply::Found { body, .. } = reply.map_err(Fault::Failed)? else {
                    return Err(Fault::Missing(block));
                };
                let damaged = |why| Fault::Failed(Error::Damaged { key: key.clone(), why });
                let stripes = check(body.clone()).map_err(damaged)?;
                self.cache.disk.iter().for_each(|disk| disk.write(&key, offset, body.clone()));
                stripes
            }
        };
        // Copied, or one hot stripe would keep all that was fetched with it in memory.
        let stripes: Arc<[Bytes]> = match stripes.len() {
            1 => stripes.into(),
            _ => stripes.iter().map(|stripe| Bytes::copy_from_slice(stripe)).collect(),
        };
        self.cache.keep(block, self.run.clone(), &stripes);
        Ok(stripes)
    }
}
