//! [Packs](baton_protocol::pack), each fetched once from its directory's shard however many clients want it.

use std::sync::Arc;
use std::time::Duration;

use baton_net::{AdminClient, Dialer};
use baton_protocol::pack::PackId;
use baton_protocol::{Op, Outcome};
use bytes::Bytes;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::time::timeout;

const FETCHES_MAX: usize = 8;
/// A client has long since asked the shard itself.
const PATIENCE: Duration = Duration::from_secs(2);
/// What the bookkeeping of one pack costs in memory, roughly.
const PACK_COST: u64 = 512;

pub struct Packs {
    dialer: Dialer,
    capacity: u64,
    held: Mutex<Held>,
    fetches: Semaphore,
    idle: Mutex<Vec<AdminClient>>,
}

type Fetch = Arc<OnceCell<Option<Bytes>>>;

struct Held {
    /// Each with what it has been charged.
    packs: LruCache<PackId, (Fetch, u64)>,
    bytes: u64,
}

impl Held {
    fn put(&mut self, id: PackId, fetch: &Fetch, len: usize, capacity: u64) {
        let cost = PACK_COST + len as u64;
        self.bytes += cost;
        self.bytes -= self.packs.put(id, (fetch.clone(), cost)).map_or(0, |(_, cost)| cost);
        while self.bytes > capacity
            && let Some((_, (_, cost))) = self.packs.pop_lru()
        {
            self.bytes -= cost;
        }
    }
}

impl Packs {
    pub fn new(dialer: Dialer, capacity: u64) -> Packs {
        let held = Mutex::new(Held { packs: LruCache::unbounded(), bytes: 0 });
        Packs {
            dialer,
            capacity,
            held,
            fetches: Semaphore::new(FETCHES_MAX),
            idle: Mutex::default(),
        }
    }

    /// `None` if the directory has changed, or its shard does not answer.
    pub async fn get(&self, id: PackId) -> Option<Bytes> {
        let fetch = {
            let mut held = self.held.lock();
            held.packs.get(&id).map(|(fetch, _)| fetch.clone()).unwrap_or_else(|| {
                let fetch = Fetch::default();
                held.put(id, &fetch, 0, self.capacity);
                fetch
            })
        };
        let fetch_and_keep = async || {
            let pack = timeout(PATIENCE, self.fetch(id)).await.ok().flatten();
            let mut held = self.held.lock();
            match &pack {
                Some(pack) => held.put(id, &fetch, pack.len(), self.capacity),
                None => held.bytes -= held.packs.pop(&id).map_or(0, |(_, cost)| cost),
            }
            pack
        };
        fetch.get_or_init(fetch_and_keep).await.clone()
    }

    async fn fetch(&self, id: PackId) -> Option<Bytes> {
        let _turn = self.fetches.acquire().await;
        let mut client = self.idle.lock().pop().unwrap_or_else(|| AdminClient::new(&self.dialer));
        let answer = client.ask(Op::Pack(id)).await;
        self.idle.lock().push(client);
        if let Ok((Outcome::Pack(pack), _)) = answer { Some(pack) } else { None }
    }
}
