//! Reads every object of some snapshots, and checks it against the hash in its link.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use anyhow::Result;
use futures::future::BoxFuture;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::format::{Kept, Link, Node};
use crate::tree::fan_out;
use crate::vault::{Broken, Vault};

/// Objects with the bytes of files that are read at once.
const READS: usize = 32;
const LISTED_MAX: usize = 100;

#[derive(Default)]
pub struct Verified {
    pub objects: AtomicU64,
    pub broken: AtomicU64,
    /// What is wrong with the first of those.
    pub faults: Mutex<Vec<String>>,
}

struct Check<'a> {
    vault: &'a Vault,
    /// Older objects have been checked with an earlier snapshot.
    first_batch: u64,
    snapshot: &'a Kept,
    found: &'a Verified,
    reads: Semaphore,
}

/// Of each snapshot it reads the objects from that batch on.
pub async fn verify(vault: &Vault, snapshots: &[(&Kept, u64)], found: &Verified) -> Result<()> {
    for &(snapshot, first_batch) in snapshots {
        let check = Check { vault, first_batch, snapshot, found, reads: Semaphore::new(READS) };
        check.node(snapshot.root).await?;
    }
    Ok(())
}

impl Check<'_> {
    fn node(&self, link: Link) -> BoxFuture<'_, Result<()>> {
        async move {
            let Some(node) = self.judge(link, self.vault.node(link)).await? else { return Ok(()) };
            let (work, at_once): (Vec<_>, _) = match &*node {
                Node::Leaf(items) => {
                    let links = items.iter().flat_map(|it| &it.links);
                    (links.map(|it| self.bytes(*it).boxed()).collect(), READS)
                }
                Node::Branch { height, children } => {
                    (children.iter().map(|it| self.node(it.link)).collect(), fan_out(*height))
                }
            };
            stream::iter(work).buffer_unordered(at_once).try_collect().await
        }
        .boxed()
    }

    async fn bytes(&self, link: Link) -> Result<()> {
        let _lane = self.reads.acquire().await?;
        self.judge(link, self.vault.read(link)).await.map(drop)
    }

    async fn judge<T>(
        &self,
        link: Link,
        read: impl Future<Output = Result<T>>,
    ) -> Result<Option<T>> {
        if link.address.batch < self.first_batch {
            return Ok(None);
        }
        self.found.objects.fetch_add(1, Relaxed);
        match read.await {
            Err(error) if error.is::<Broken>() => {
                if self.found.broken.fetch_add(1, Relaxed) < LISTED_MAX as u64 {
                    let name = &self.snapshot.taken.name;
                    self.found.faults.lock().push(format!("{error}; @{name} needs it"));
                }
                Ok(None)
            }
            read => read.map(Some),
        }
    }
}
