//! The calls after whose answer the kernel erases cached bytes, whenever their thread next runs.
//!
//! A punch throws the pages of its hole away, stores and all, and puts zeros into those at its edges.
//! A copy throws away every page that it has touched. The thread has the inode's lock until then, so
//! the call has ended once anybody else has had that lock.

use std::collections::hash_map::Entry;
use std::sync::Arc;

use baton_fuse::NodeId;
use baton_kernel_cache::duties::Driver;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::watch;

use crate::kernel::Caches;

#[derive(PartialEq)]
pub enum Eraser {
    Punch,
    Copy,
}

pub struct Erasures {
    caches: Arc<Caches>,
    /// Each sender is dropped when its call is known to have ended.
    calls: Mutex<FxHashMap<NodeId, (Eraser, watch::Sender<()>)>>,
}

impl Erasures {
    pub fn new(caches: Arc<Caches>) -> Arc<Erasures> {
        Arc::new(Erasures { caches, calls: Mutex::default() })
    }

    /// For the request in hand. The future ends when its call has.
    pub fn begin(self: &Arc<Self>, node: NodeId, by: Eraser) -> impl Future<Output = ()> + use<> {
        let (this, (call, mut end)) = (self.clone(), watch::channel(()));
        self.calls.lock().insert(node, (by, call));
        let ours = end.clone();
        tokio::spawn(async move {
            this.caches.expire_names(node, Vec::new()).await;
            if let Entry::Occupied(call) = this.calls.lock().entry(node)
                && call.get().1.subscribe().same_channel(&ours)
            {
                call.remove();
            }
        });
        async move { _ = end.changed().await }
    }

    pub fn have_ended(&self) -> bool {
        self.calls.lock().is_empty()
    }

    /// A request has arrived for which the kernel holds the inode's lock.
    pub fn heard_with_the_lock(&self, node: NodeId) {
        self.calls.lock().remove(&node);
    }

    /// Returns once no copy that has begun can throw a page away.
    pub async fn until_copied(&self, node: NodeId) {
        let end_of =
            |(by, call): &(_, watch::Sender<()>)| (*by == Eraser::Copy).then(|| call.subscribe());
        let end = self.calls.lock().get(&node).and_then(end_of);
        if let Some(mut end) = end {
            _ = end.changed().await;
        }
    }
}
