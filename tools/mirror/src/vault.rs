//! The objects of a mirror. Each is read back when it is written, and checked against its hash when it is read.

use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use baton_protocol::WINDOW;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, StoreResult, Version};
use bytes::Bytes;
use futures::StreamExt;
use lru::LruCache;
use parking_lot::Mutex;
use tokio::sync::{OnceCell, Semaphore};
use tokio::task::spawn_blocking;

use crate::format::{
    Address, HEAD, HEAD_BYTES_MAX, Head, Link, NODE_BYTES_MAX, Node, Subtree, hash,
};

/// The most objects of a batch that are being written at once.
pub const WRITES: u32 = 64;
const NODES_CACHED: NonZeroUsize = NonZeroUsize::new(1024).unwrap();
/// After each attempt that the store does not answer.
const PAUSES: [u64; 6] = [100, 400, 1000, 3000, 6000, 10_000];

pub struct Vault {
    store: Arc<dyn Store>,
    nodes: Mutex<LruCache<Address, Arc<OnceCell<Arc<Node>>>>>,
    /// Few nodes are larger than a window, and only one of those is read at a time.
    large_read: Semaphore,
    pub bytes_read: AtomicU64,
    pub bytes_written: AtomicU64,
    pub objects_deleted: AtomicU64,
}

/// The store has answered, and the object is not what its link says.
#[derive(Debug, thiserror::Error)]
#[error("the mirror's object {} is {}", .address.key(), if *.is_missing { "missing" } else { "damaged" })]
pub struct Broken {
    pub address: Address,
    pub is_missing: bool,
}

#[derive(Debug, thiserror::Error)]
#[error("its store is full; give that room, or --keep fewer snapshots")]
pub struct Full;

/// The objects that one swap of the head will name.
pub struct Batch {
    pub vault: Arc<Vault>,
    pub number: u64,
    objects: AtomicU32,
    lanes: Semaphore,
}

impl Vault {
    pub fn new(store: Arc<dyn Store>) -> Arc<Vault> {
        let (bytes_read, bytes_written, objects_deleted) = Default::default();
        let nodes = LruCache::new(NODES_CACHED).into();
        let large_read = Semaphore::new(1);
        Arc::new(Vault { store, nodes, large_read, bytes_read, bytes_written, objects_deleted })
    }

    async fn execute(&self, op: StoreOp) -> StoreResult {
        for pause in PAUSES {
            match self.store.execute(op.clone()).await {
                Err(StoreError::Unavailable(_)) => {
                    tokio::time::sleep(Duration::from_millis(pause)).await
                }
                answer => return answer,
            }
        }
        self.store.execute(op).await
    }

    /// `None` if the store has no mirror.
    pub async fn head(&self) -> Result<Option<Head>> {
        Ok(self.head_and_version().await?.map(|(head, _)| head))
    }

    pub(crate) async fn head_and_version(&self) -> Result<Option<(Head, Version)>> {
        // Only a read of the whole tells its version.
        let start = self.range(HEAD.into(), 0, HEAD_BYTES_MAX + 1).await?;
        let is_oversized = start.is_some_and(|it| it.len() as u64 > HEAD_BYTES_MAX);
        ensure!(!is_oversized, "the object `{HEAD}` is damaged, or is not that of a mirror");
        match self.execute(StoreOp::Get { key: HEAD.into() }).await? {
            StoreReply::Found { body, version } => Ok(Some((Head::unseal(&body)?, version))),
            _ => Ok(None),
        }
    }

    async fn range(&self, key: String, offset: u64, len: u64) -> Result<Option<Bytes>> {
        match self.execute(StoreOp::GetRange { key, offset, len }).await? {
            StoreReply::Found { body, .. } => Ok(Some(body)),
            _ => Ok(None),
        }
    }

    /// The key of some object, but for those by which a store is tried.
    pub(crate) async fn any_key(&self) -> Result<Option<String>> {
        let mut listing = self.store.list("");
        while let Some(listed) = listing.next().await.transpose()? {
            if !listed.key.contains("probe") && !listed.key.starts_with("ballast/") {
                return Ok(Some(listed.key));
            }
        }
        Ok(None)
    }

    /// `None` if another has changed the head. That may have been after this swap.
    pub(crate) async fn swap(&self, head: &Head, old: Option<Version>) -> Result<Option<Version>> {
        let when = old.map_or(Condition::Absent, Condition::Matches);
        let body = head.seal();
        ensure!(body.len() as u64 <= HEAD_BYTES_MAX, "it has too many snapshots; --keep fewer");
        match self.execute(StoreOp::Put { key: HEAD.into(), body, when }).await {
            Ok(StoreReply::Written(version)) => Ok(Some(version)),
            Ok(other) => bail!("the store has answered a write with {other:?}"),
            Err(StoreError::Lost) => {
                Ok(self.head_and_version().await?.filter(|it| it.0 == *head).map(|it| it.1))
            }
            Err(error) => Err(error.into()),
        }
    }

    /// The bytes of a window. Fails with [`Broken`], or as the store does.
    pub(crate) async fn read(&self, link: Link) -> Result<Bytes> {
        self.checked(link, self.range(link.address.key(), 0, WINDOW + 1).await?).await
    }

    async fn read_node(&self, link: Link) -> Result<Bytes> {
        let (key, most) = (link.address.key(), NODE_BYTES_MAX as u64);
        let start = self.range(key.clone(), 0, WINDOW + 1).await?;
        if start.as_ref().is_some_and(|it| it.len() as u64 > WINDOW)
            && self.range(key.clone(), most, 1).await?.is_none_or(|it| it.is_empty())
        {
            let _turn = self.large_read.acquire().await?;
            return self.checked(link, self.range(key, 0, most).await?).await;
        }
        self.checked(link, start).await
    }

    async fn checked(&self, link: Link, body: Option<Bytes>) -> Result<Bytes> {
        let Link { address, hash: sum } = link;
        let body = body.ok_or(Broken { address, is_missing: true })?;
        self.bytes_read.fetch_add(body.len() as u64, Relaxed);
        let body = spawn_blocking(move || Some(body).filter(|it| hash(it) == sum)).await?;
        Ok(body.ok_or(Broken { address, is_missing: false })?)
    }

    pub(crate) async fn node(&self, link: Link) -> Result<Arc<Node>> {
        let cell = self.nodes.lock().get_or_insert(link.address, Default::default).clone();
        let load = async || {
            let object = self.read_node(link).await?;
            let node = spawn_blocking(move || Node::unpack(&object)).await?;
            node.map(Arc::new)
                .with_context(|| format!("the mirror's object {}", link.address.key()))
        };
        cell.get_or_try_init(load).await.cloned()
    }

    pub(crate) async fn has(&self, address: Address) -> Result<bool> {
        Ok(self.range(address.key(), 0, 1).await?.is_some())
    }

    pub(crate) async fn delete(&self, address: Address) -> Result<()> {
        self.nodes.lock().pop(&address);
        self.execute(StoreOp::Delete { key: address.key() }).await?;
        self.objects_deleted.fetch_add(1, Relaxed);
        Ok(())
    }
}

impl Batch {
    pub fn new(vault: Arc<Vault>, number: u64) -> Arc<Batch> {
        Arc::new(Batch { vault, number, objects: 0.into(), lanes: Semaphore::new(WRITES as usize) })
    }

    pub async fn write(&self, body: Bytes) -> Result<Link> {
        let (body, hash) = spawn_blocking(move || (body.clone(), hash(&body))).await?;
        let lane = self.lanes.acquire().await?;
        let address = Address { batch: self.number, number: self.objects.fetch_add(1, Relaxed) };
        let (key, vault) = (address.key(), &self.vault);
        let put = StoreOp::Put { key: key.clone(), body: body.clone(), when: Condition::Always };
        if let Err(error) = vault.execute(put).await {
            // So no more numbers are left out than there are lanes.
            lane.forget();
            return Err(match error {
                StoreError::Full => Full.into(),
                error => anyhow!("cannot write to its store: {error}"),
            });
        }
        drop(lane);
        vault.bytes_written.fetch_add(body.len() as u64, Relaxed);
        let found = vault.range(key.clone(), 0, body.len() as u64 + 1).await?;
        ensure!(
            found == Some(body),
            "the mirror's object {key} reads back differently; check its store"
        );
        Ok(Link { address, hash })
    }

    pub async fn write_node(&self, node: Node) -> Result<Subtree> {
        let (object, node) = spawn_blocking(move || (node.pack(), node)).await?;
        let (first, link) = (node.first().clone(), self.write(object).await?);
        self.vault.nodes.lock().put(link.address, OnceCell::from(Arc::new(node)).into());
        Ok(Subtree { first, link })
    }
}
