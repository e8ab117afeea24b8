//! Keeps the mount busy while it has lost a write that no `syncfs` has reported.
//!
//! Linux throws away our answer to an unmount's sync, so `EBUSY` is the only way for `umount(2)` not to succeed.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_client::Client;
use baton_fuse::{Caller, Device, InodeProbe, Session};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::caller;
use crate::threads::Pool;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const LOOKS_FOR_A_SYNCFS: u32 = 3;
const BETWEEN_LOOKS: Duration = Duration::from_millis(20);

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

pub struct UntoldLosses {
    /// The kernel sends no request for a sync. Those that we get then have no caller, and come for its write-back too.
    has_a_sentinel: bool,
    /// The number of the last loss that had happened when a `syncfs` failed.
    pub told: AtomicU64,
    changed: Notify,
}

impl UntoldLosses {
    pub fn new(session: &Session) -> UntoldLosses {
        let has_a_sentinel = session.write_backs.is_some();
        UntoldLosses { has_a_sentinel, told: AtomicU64::default(), changed: Notify::new() }
    }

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
    pub async fn sync_has_failed(&self, client: &Client, caller: Caller, device: Device) {
        let Some(loss) = client.last_loss().filter(|it| *it > self.told.load(Relaxed)) else {
            return;
        };
        let silent = [libc::SYS_sync, libc::SYS_mount, libc::SYS_fsconfig];
        let is_told = match self.has_a_sentinel {
            true => Pool::Callers.run(move || is_in_a_syncfs(device)).await,
            false => caller::system_call(caller.thread)
                .await
                .is_none_or(|it| !silent.contains(&it.number)),
        };
        if is_told {
            self.told.fetch_max(loss, Relaxed);
            self.look_again();
        }
    }
}

/// Whether some thread is seen to wait in a `syncfs` of that file system. One that runs shows no call, so we look again.
fn is_in_a_syncfs(device: Device) -> bool {
    let syncfs = format!("{} 0x", libc::SYS_syncfs);
    let waits = |thread| {
        let call = caller::processes::call_of(thread)?;
        let (descriptor, _) = call.strip_prefix(&syncfs)?.split_once(' ')?;
        caller::processes::node_of(thread, u64::from_str_radix(descriptor, 16).ok()? as i32, device)
    };
    (0..LOOKS_FOR_A_SYNCFS).any(|look| {
        std::thread::sleep(look * BETWEEN_LOOKS);
        caller::processes::other_threads().any(|it| waits(it).is_some())
    })
}
