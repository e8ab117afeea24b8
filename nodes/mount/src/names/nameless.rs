//! Keeps the files whose last name this mount has removed, for as long as the kernel has them.
//!
//! Linux tells us of no `open` with `O_PATH`. But it forgets such a file as soon as nobody uses it, so one that it
//! still has a while later is in use. We then open it ourselves, well before its shard would free it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use baton_client::{Access, Client, File, Handle};
use baton_fuse::{NodeId, Notice, PAUSE};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Tick};
use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::kernel::Caches;
use crate::threads::Pool;

#[derive(Default)]
pub struct Nameless {
    /// The removals of the last read lease, oldest first.
    removals: Mutex<VecDeque<(Tick, Id)>>,
    has_removals: Notify,
    kept: Mutex<FxHashMap<Id, File>>,
}

/// The files of recent removals, and those that are kept.
pub type NamelessEstate = (Vec<Id>, Vec<(Id, Handle)>);

impl Nameless {
    pub fn bequeath(&self) -> NamelessEstate {
        let removed = self.removals.lock().iter().map(|(_, id)| *id).collect();
        (removed, self.kept.lock().values().map(|it| (it.id(), it.handle())).collect())
    }

    pub fn inherit(&self, client: &Client, (removed, kept): NamelessEstate) {
        removed.into_iter().for_each(|id| self.lost_a_name(id));
        self.kept.lock().extend(kept.into_iter().map(|(id, it)| (id, client.reopen(id, it))));
    }

    pub fn lost_a_name(&self, id: Id) {
        if !id.is_directory() {
            self.removals.lock().push_back((now(), id));
            self.has_removals.notify_one();
        }
    }

    /// The kernel has no node of the file any more.
    pub fn forgotten(&self, id: Id) {
        let file = self.kept.lock().remove(&id);
        drop(file);
    }

    /// Never returns.
    pub async fn keep(self: &Arc<Self>, client: &Client, caches: &Arc<Caches>, lease: Duration) {
        loop {
            if self.removals.lock().is_empty() {
                self.has_removals.notified().await;
            }
            sleep(lease / 2).await;
            let work = Arc::new(PAUSE.work());
            let is_due = |(at, _): &mut (Tick, Id)| *at + lease / 2 <= now();
            while let Some((_, id)) = { self.removals.lock().pop_front_if(is_due) } {
                if let Some(node) = { caches.ledger().node(id) } {
                    let (open, work) =
                        (self.clone().open(client.clone(), caches.clone(), node, id), work.clone());
                    tokio::spawn(open.map(|()| drop(work)));
                }
            }
        }
    }

    async fn open(self: Arc<Self>, client: Client, caches: Arc<Caches>, node: NodeId, id: Id) {
        if client.describe(id).await.is_ok_and(|it| it.value.nlink == 0) {
            let file = client.open(id, Access::Read);
            let older = self.kept.lock().insert(id, file);
            drop(older);
            if caches.ledger().node(id).is_none() {
                self.forgotten(id);
            }
            // A name that another mount has taken away can keep it in the kernel, unused.
            Pool::Locks.run(move || caches.kernel.notify(Notice::Prune(&[node]))).await;
        }
    }
}
