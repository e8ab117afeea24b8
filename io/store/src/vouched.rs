//! Keeps a mount or a gateway from using a copy of the data store.
//!
//! An image of a disk or of a Ceph cluster, and a bucket's copy at another endpoint, look just like
//! their original. So a process writes a probe, and has a server look for it. Until one has found it,
//! the store is good only for bytes that their reader verifies. It is not changed, and is not believed
//! if it lacks a block or room. Those calls fail, and blocks then travel by the servers.

use std::sync::{Arc, Mutex};
use std::time::Duration;

use async_trait::async_trait;
use futures::future::{BoxFuture, Shared};
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use tokio::sync::SetOnce;
use tokio::time::timeout;

use crate::backend::unavailable;
use crate::{
    Condition, Listing, OpenError, Share, Store, StoreError, StoreOp, StoreReply, StoreResult,
    Tour, Usage, key, probe_key,
};

/// For each step. After that the attempt has failed, and the next call makes another.
const PATIENCE: Duration = Duration::from_secs(10);

/// Asks a server whether it finds the probe with this number. `None` if no server can tell.
type Sees = Box<dyn Fn(u64) -> BoxFuture<'static, Option<bool>> + Send + Sync>;
type Attempt = Shared<BoxFuture<'static, Result<bool, StoreError>>>;

/// A data store that takes no block until a server has read its probe.
#[derive(Clone)]
pub struct Vouched(Arc<Proof>);

struct Proof {
    store: Arc<dyn Store>,
    sees: Sees,
    if_a_copy: OpenError,
    is_original: SetOnce<bool>,
    /// All calls wait for this one attempt.
    under_way: Mutex<Option<Attempt>>,
    /// The probe that is in the store, and that no server has looked for yet.
    written: Mutex<Option<u64>>,
}

impl Vouched {
    pub fn new<F: Future<Output = Option<bool>> + Send + 'static>(
        store: Arc<dyn Store>,
        url: &str,
        sees: impl Fn(u64) -> F + Send + Sync + 'static,
    ) -> Vouched {
        let if_a_copy = OpenError::new(format!(
            "here {url} leads to a copy of the servers' data store, or they to a copy of ours; \
             check this machine's CEPH_CONF, AWS_ENDPOINT or disks"
        ));
        let sees: Sees = Box::new(move |number| sees(number).boxed());
        let (is_original, under_way, written) = Default::default();
        Vouched(Arc::new(Proof { store, sees, if_a_copy, is_original, under_way, written }))
    }

    /// Whether this is the servers' store. It fails if the probe cannot be written, or looked for.
    pub async fn is_original(&self) -> Result<bool, StoreError> {
        if let Some(verdict) = self.0.is_original.get() {
            return Ok(*verdict);
        }
        let attempt = lock(&self.0.under_way).get_or_insert_with(|| self.begin()).clone();
        attempt.await
    }

    /// Returns once the store is known to be a copy, and says so.
    pub async fn found_a_copy(&self) -> OpenError {
        if *self.0.is_original.wait().await {
            std::future::pending().await
        }
        self.0.if_a_copy.clone()
    }

    /// It has a task of its own, so that a caller who gives up leaves no probe behind.
    fn begin(&self) -> Attempt {
        let proof = self.0.clone();
        let attempt = tokio::spawn(async move {
            let verdict = proof.attempt().await;
            lock(&proof.under_way).take();
            verdict
        });
        attempt.map(|ended| ended.map_err(unavailable)?).boxed().shared()
    }

    async fn vouch(&self) -> Result<(), StoreError> {
        match self.is_original().await {
            Ok(true) => Ok(()),
            Ok(false) => Err(unavailable(&self.0.if_a_copy)),
            // It may be only a copy that is full.
            Err(StoreError::Full) => Err(unavailable("it has no room for a probe")),
            Err(error) => Err(error),
        }
    }
}

impl Proof {
    async fn attempt(&self) -> Result<bool, StoreError> {
        if let Some(verdict) = self.is_original.get() {
            return Ok(*verdict);
        }
        let written = *lock(&self.written);
        let number = written.unwrap_or_else(|| fastrand::u64(..));
        let key = probe_key(number);
        if written.is_none() {
            let (key, body) = (key.clone(), "probe".into());
            let put = self.store.execute(StoreOp::Put { key, body, when: Condition::Always });
            timeout(PATIENCE, put).await.map_err(unavailable)??;
            *lock(&self.written) = Some(number);
        }
        let verdict = timeout(PATIENCE, (self.sees)(number)).await.ok().flatten();
        let silent = || unavailable("no server can read the data store; see `baton status`");
        let verdict = verdict.ok_or_else(silent)?;
        let _ = timeout(PATIENCE, self.store.execute(StoreOp::Delete { key })).await;
        let _ = self.is_original.set(verdict);
        if !verdict {
            tracing::error!("{}", self.if_a_copy);
        }
        Ok(verdict)
    }
}

fn lock<T>(shared: &Mutex<T>) -> std::sync::MutexGuard<'_, T> {
    shared.lock().expect("nothing panics under this lock")
}

#[async_trait]
impl Store for Vouched {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        let is_read = matches!(op, StoreOp::Get { .. } | StoreOp::GetRange { .. });
        if !is_read || self.0.is_original.initialized() {
            self.vouch().await?;
        }
        let is_of_a_file = !key::may_use_reserve(op.key());
        let reply = self.0.store.execute(op).await?;
        if is_of_a_file && reply == StoreReply::Missing {
            self.vouch().await?;
        }
        Ok(reply)
    }

    async fn duplicate(&self, block: crate::Duplicate) -> Result<bool, StoreError> {
        self.vouch().await?;
        self.0.store.duplicate(block).await
    }

    fn list(&self, prefix: &str) -> Listing {
        let (this, prefix) = (self.clone(), prefix.to_owned());
        let listing = async move { this.vouch().await.map(|()| this.0.store.list(&prefix)) };
        stream::once(listing).try_flatten().boxed()
    }

    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        let (this, tour) = (self.clone(), self.0.store.tour(prefix, from, share));
        stream::once(async move { this.vouch().await.map(|()| tour) }).try_flatten().boxed()
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.vouch().await?;
        self.0.store.usage().await
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;
    use std::sync::atomic::Ordering::SeqCst;

    use futures::future::join_all;

    use super::*;

    fn put() -> StoreOp {
        StoreOp::Put { key: "data/i1.1".into(), body: "x".into(), when: Condition::Always }
    }

    async fn keys(store: &dyn Store) -> Vec<String> {
        store.list("data/").map_ok(|it| it.key).try_collect().await.unwrap()
    }

    #[tokio::test]
    async fn nothing_is_stored_or_missed_until_a_server_has_found_the_one_probe() {
        for is_original in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let store = crate::create(folder.path().to_str().unwrap()).await.unwrap();
            let (answer, asked) = (Arc::new(Mutex::new(None)), Arc::new(AtomicUsize::new(0)));
            let (said, count) = (answer.clone(), asked.clone());
            let vouched = Vouched::new(store.clone(), "film", move |_| {
                count.fetch_add(1, SeqCst);
                std::future::ready(*lock(&said))
            });
            for op in [put(), StoreOp::Get { key: "data/i1.1".into() }, put()] {
                assert!(matches!(vouched.execute(op).await, Err(StoreError::Unavailable(_))));
            }
            assert!(matches!(&keys(&*store).await[..], [it] if it.starts_with(key::PROBES)));

            *lock(&answer) = Some(is_original);
            asked.store(0, SeqCst);
            let results = join_all((0..50).map(|_| vouched.execute(put()))).await;
            assert!(results.iter().all(|it| it.is_ok() == is_original));
            assert_eq!(asked.load(SeqCst), 1);
            assert_eq!(keys(&*store).await, Vec::from_iter(is_original.then_some("data/i1.1")));
        }
    }
}
