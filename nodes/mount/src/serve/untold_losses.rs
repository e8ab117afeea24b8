//! Keeps the mount busy while it has lost a write that no `syncfs` has reported.
//!
//! Linux throws away our answer to an unmount's sync, so `EBUSY` is the only way for `umount(2)` not to succeed.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_client::Client;
use baton_fuse::{Caller, InodeProbe};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::caller;
use crate::threads::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(500);

/// Only `syncfs` tells its caller our answer. So `sync` and an unmount need not wait for every shard to say
/// what earlier mounts have lost.
pub async fn sync(client: &Client, caller: Caller) -> baton_client::Result<()> {
    match caller::system_call(caller.thread).await {
        Some(call) if [libc::SYS_sync, libc::SYS_umount2].contains(&call.number) => {
            client.sync_own().await
        }
        _ => client.sync_all().await,
    }
}

#[derive(Default)]
pub struct UntoldLosses {
    /// The number of the last loss that had happened when a `syncfs` failed.
    pub told: AtomicU64,
    changed: Notify,
}

impl UntoldLosses {
    /// Never returns.
    pub async fn keep_busy(&self, client: &Client, mount: &InodeProbe) {
        let mut _top = None;
        loop {
            _ = timeout(LOOK_EVERY, self.changed.notified()).await;
            _top = if client.last_loss() > Some(self.told.load(Relaxed)) {
                // We find it anew each time, since a mount that has been detached must be able to end.
                let mount = mount.clone();
                Pool::Requests.run(move || mount.keep_busy()).await
            } else {
                None
            };
        }
    }

    pub fn look_again(&self) {
        self.changed.notify_one();
    }

    /// `sync` and a remount send the same request, and tell nobody.
    pub async fn sync_has_failed(&self, client: &Client, caller: Caller) {
        let silent = [libc::SYS_sync, libc::SYS_mount, libc::SYS_fsconfig];
        if let Some(loss) = client.last_loss()
            && caller::system_call(caller.thread)
                .await
                .is_none_or(|it| !silent.contains(&it.number))
        {
            self.told.fetch_max(loss, Relaxed);
            self.look_again();
        }
    }
}
