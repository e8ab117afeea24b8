//! The real kernel and the real clock, for the duties of `baton-kernel-cache`.

use std::sync::Arc;

use baton_fuse::{NodeId, Notice, apart};
use baton_kernel_cache::duties::{self, Driver, Position};
use baton_kernel_cache::{Chore, Errand, Ledger};
use baton_net::clock::tick as now;
use baton_protocol::{Name, Tick};
use tokio::time::timeout;

use super::Caches;
use crate::threads::{self, Pool};

/// A notice for a name that nobody uses only waits for the lock.
const NO_NAME: &[u8] = b".baton-no-name";

impl Driver for Caches {
    fn now(&self) -> Tick {
        now()
    }

    fn with_ledger<T>(&self, act: impl FnOnce(&mut Ledger) -> T) -> T {
        act(&mut self.ledger())
    }

    async fn wait(&self, until: Tick, is_over: impl Fn(&Ledger) -> bool) {
        _ = timeout(until - now(), threads::until(&self.woken, || is_over(&self.ledger()))).await;
    }

    fn wake(&self) {
        self.woken.notify_waiters();
    }

    fn start(&self, chore: Chore) {
        let caches = self.shared();
        tokio::spawn(async move { duties::do_chore(&*caches, chore).await });
    }

    fn drop_attrs(&self, node: NodeId) -> bool {
        self.forget_attrs(node)
    }

    async fn expire_names(&self, dir: NodeId, names: Vec<Name>) {
        let kernel = self.kernel.clone();
        let expire = move || {
            let all = names.iter().map(Name::as_bytes).chain(names.is_empty().then_some(NO_NAME));
            all.for_each(|name| _ = kernel.notify(Notice::Name(dir, name)))
        };
        Pool::Locks.run(expire).await
    }

    async fn pass_lock(&self, dir: NodeId) {
        if self.trial.notices_miss_locks() {
            let caches = self.shared();
            let _ = Pool::Locks.run(move || apart(|| caches.pass_by_a_call(dir))).await;
        } else {
            self.expire_names(dir, Vec::new()).await;
        }
    }

    async fn drop_name(&self, dir: NodeId, name: Name) {
        self.ledger().refuse_name(&(dir, name.clone()));
        let kernel = self.kernel.clone();
        Pool::Locks.run(move || kernel.notify(Notice::NameGone(dir, name.as_bytes()))).await;
    }

    async fn run(&self, errand: Errand) -> bool {
        self.shared().run_errand(errand).await
    }

    fn position(&self, thread: u32) -> Position {
        self.trial.position(thread)
    }
}

impl Caches {
    fn shared(&self) -> Arc<Caches> {
        self.this.upgrade().expect("whoever calls has a reference")
    }
}
