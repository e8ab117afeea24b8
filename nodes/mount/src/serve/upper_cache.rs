//! The way from the client to the kernel: revocations, expiries, and other clients' changes.

use std::sync::{Arc, OnceLock, Weak};

use baton_client::{Attr, Error, Generation, Stale, UpperCache};
use baton_net::clock::tick as now;
use baton_protocol::{Id, MarkReport, Name};
use futures::future::{BoxFuture, FutureExt, OptionFuture};

use super::FileSystem;

/// What the client calls when it loses a capability or expires, and when another client has changed a file.
#[derive(Default)]
pub struct KernelCache(OnceLock<Weak<FileSystem>>);

impl KernelCache {
    /// Until then no request may be served.
    pub fn serve(&self, file_system: &Arc<FileSystem>) {
        self.0.get_or_init(|| Arc::downgrade(file_system));
    }

    fn with<T>(&self, act: impl FnOnce(&Arc<FileSystem>) -> T) -> Option<T> {
        let file_system = self.0.get()?.upgrade()?;
        let outcome = act(&file_system);
        // To drop it would call back into the client, which may be locked.
        Arc::into_inner(file_system).map(|last| tokio::spawn(async { drop(last) }));
        Some(outcome)
    }

    fn begin<F: Future<Output = ()> + Send + 'static>(
        &self,
        work: impl FnOnce(Arc<FileSystem>) -> F,
    ) -> BoxFuture<'static, ()> {
        OptionFuture::from(self.with(|it| work(it.clone()))).map(drop).boxed()
    }
}

impl FileSystem {
    /// After an abort, as by `umount -f`, the kernel may refuse notices and still answer from its caches. So we give
    /// nothing back for a read lease, as if we had died. Timeouts run out meanwhile, and the watchdog ends the pages.
    pub async fn outwait_an_abort(&self) {
        if self.caches.kernel.is_aborted() && self.caches.ledger().has_live_nodes() {
            let wait = || {
                tracing::warn!(
                    "the connection was aborted, so programs that map files here may be killed"
                );
                tokio::time::sleep(self.leases.read)
            };
            self.abort_is_outwaited.get_or_init(wait).await;
        }
    }
}

impl UpperCache for KernelCache {
    fn forget(&self, stale: Vec<Stale>) -> BoxFuture<'static, ()> {
        self.begin(|it| {
            it.names.hear_of_revocations(&stale);
            let mut recall = it.caches.ledger().revoke(stale, now());
            let mappings = it.files.revoke_mappings(&mut recall);
            async move {
                it.files.spare_the_tethered(&mut recall);
                futures::join!(it.caches.recall(recall), mappings);
                it.outwait_an_abort().await
            }
        })
    }

    fn take_pages_back(&self, id: Id) -> BoxFuture<'static, ()> {
        self.begin(|it| {
            let taken = it.files.take_pages_back(id);
            taken.then(async move |()| it.outwait_an_abort().await)
        })
    }

    fn knows_stores_saved(&self, record: MarkReport) -> BoxFuture<'static, bool> {
        crate::files::knows_stores_saved(record).boxed()
    }

    fn last_path(&self, id: Id) -> Option<Vec<Name>> {
        self.with(|it| it.caches.ledger().last_path(id))?
    }

    fn remains(&self, dir: Id) -> Option<Attr> {
        self.with(|it| it.caches.ledger().remains(dir))?
    }

    fn expired(&self, generation: Generation) {
        self.with(|it| {
            it.locks.holders.expired(generation);
            it.arrivals.expired(generation);
            it.untold_losses.look_again();
        });
    }

    fn catch_up(&self, id: Id) -> BoxFuture<'static, ()> {
        self.begin(|it| async move {
            if it.caches.ledger().node(id).is_some() {
                let files = it.files.catch_up_all_nodes(id);
                // The asker would only be told of a lock that is still there.
                _ = tokio::time::timeout(it.leases.read, it.locks.finish_releases(id)).await;
                tokio::join!(it.names.catch_up(id, it.leases.read), files);
            }
        })
    }

    fn heed_warning(&self, id: Id) -> BoxFuture<'static, ()> {
        self.begin(|it| async move { it.files.heed_warning(id).await })
    }

    fn kept_elsewhere(&self, id: Id, _why: &Error) -> bool {
        self.with(|it| it.files.hear_of_kept_writes(id));
        false
    }
}
