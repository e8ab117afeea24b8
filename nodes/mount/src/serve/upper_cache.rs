//! The way from the client to the kernel: revocations, expiries, and other clients' changes.

use std::sync::{Arc, OnceLock, Weak};

use baton_client::{Attr, Error, Generation, Stale, UpperCache};
use baton_net::clock::tick as now;
use baton_protocol::{Id, Name};
use futures::future::{BoxFuture, OptionFuture};

use super::FileSystem;
use crate::expiry::Arrivals;
use crate::kernel::Caches;
use crate::locks::Holders;

/// What the client calls when it loses a capability or expires, and when another client has changed a file.
pub struct KernelCache {
    caches: Arc<Caches>,
    arrivals: Arc<Arrivals>,
    holders: Arc<Holders>,
    file_system: OnceLock<Weak<FileSystem>>,
}

impl KernelCache {
    pub fn new(caches: Arc<Caches>, arrivals: Arc<Arrivals>, holders: Arc<Holders>) -> KernelCache {
        KernelCache { caches, arrivals, holders, file_system: OnceLock::new() }
    }

    pub fn serve(&self, file_system: &Arc<FileSystem>) {
        self.file_system.get_or_init(|| Arc::downgrade(file_system));
    }
}

impl UpperCache for KernelCache {
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        let caches = self.caches.clone();
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        file_system.iter().for_each(|it| it.names.hear_of_revocations(&stale));
        let mut recall = caches.ledger().revoke(stale.clone(), now());
        let mappings = file_system.as_ref().map(|it| it.files.revoke_mappings(&mut recall));
        Box::pin(async move {
            // To drop it would call back into the client, which only the future may do.
            drop(file_system);
            futures::join!(caches.recall(recall), OptionFuture::from(mappings));
        })
    }

    fn take_pages_back(&self, id: Id) -> BoxFuture<'static, ()> {
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        let dropping = file_system.as_ref().map(|it| it.files.take_pages_back(id));
        Box::pin(async move {
            drop(file_system);
            OptionFuture::from(dropping).await;
        })
    }

    fn last_path(&self, id: Id) -> Option<Vec<Name>> {
        let ledger = self.caches.ledger();
        ledger.last_path(ledger.node(id)?)
    }

    fn remains(&self, dir: Id) -> Option<Attr> {
        self.caches.ledger().remains(dir)
    }

    fn expired(&self, generation: Generation) {
        self.holders.expired(generation);
        self.arrivals.expired(generation);
    }

    fn catch_up(&self, id: Id) -> BoxFuture<'static, ()> {
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        let file_system = file_system.filter(|_| self.caches.ledger().node(id).is_some());
        Box::pin(async move {
            if let Some(file_system) = file_system {
                let files = file_system.files.catch_up_all_nodes(id);
                file_system.locks.finish_releases(id).await;
                file_system.names.catch_up(id, file_system.read_lease).await;
                files.await;
            }
        })
    }

    fn heed_warning(&self, id: Id) -> BoxFuture<'static, ()> {
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        Box::pin(async move {
            OptionFuture::from(file_system.as_ref().map(|it| it.files.heed_warning(id))).await;
        })
    }

    fn kept_elsewhere(&self, id: Id, _why: &Error) -> bool {
        let file_system = self.file_system.get().and_then(Weak::upgrade);
        file_system.inspect(|it| it.files.hear_of_kept_writes(id));
        false
    }
}
