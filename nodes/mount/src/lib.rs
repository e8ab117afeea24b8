//! A mount: the kernel's requests, translated onto the client library.
//!
//! The kernel checks permissions and caches what we let it; the client does the rest.
//! `docs/semantics.md` says what applications can rely on, and `journal/fuse.md` how we got there.
//!
//! | Module | Owns |
//! |---|---|
//! | `serve` | the way from a request to its reply, and callers who stop waiting |
//! | `names`, `attrs`, `files`, `locks` | what each request means, as an `answer` |
//! | `ledger`, `dentries`, `pages`, `size`, `places` | what the kernel may have cached |
//! | `caches`, `changes` | making the kernel forget it |
//! | `expiry` | keeping requests, descriptors and mappings from before an expiry from changing anything |
//! | `moved` | directories that the kernel has under an old parent |

mod acl;
mod answer;
mod attrs;
mod caches;
mod changes;
mod convert;
mod dentries;
mod expiry;
mod files;
mod handles;
mod ledger;
mod locks;
mod moved;
mod names;
mod pages;
mod places;
mod serve;
mod size;
mod threads;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_client::{Client, Host};
pub use baton_fuse::{MountError, MountOptions};
use baton_fuse::{Session, SyncDelivery};
use baton_net::latency::Recorder;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use crate::caches::{Caches, Forgetter};
use crate::expiry::Arrivals;
use crate::handles::Handles;
use crate::serve::FileSystem;

/// Threads that read requests. None of them ever waits for the cluster.
const READERS: usize = 4;

#[derive(Clone, Default)]
pub struct Options {
    pub kernel: MountOptions,
    pub client: baton_client::Options,
    /// `close` waits as `fsync` does.
    pub sync_close: bool,
    /// What root creates belongs to `nobody`, as servers demand of a root-squashed credential.
    pub squash_root: bool,
}

pub struct Mount {
    mountpoint: PathBuf,
    client: Client,
    readers: mpsc::Receiver<io::Result<()>>,
    sweeper: AbortHandle,
    waits: Arc<Recorder>,
}

impl Mount {
    /// Must be called within a Tokio runtime. The mount works when this returns.
    pub fn start(
        host: Arc<dyn Host>,
        at: &Path,
        mut options: Options,
    ) -> Result<Mount, MountError> {
        options.kernel.name = "baton";
        let session = Arc::new(Session::mount(at, &options.kernel)?);
        if let SyncDelivery::Missing(why) = session.sync_delivery() {
            tracing::warn!(
                "sync and syncfs will not reach this mount ({why}), so every write waits until it \
                 is durable; mount as root, with loop devices, to make writes fast"
            );
            options.client.write_through = true;
        }
        let caches = Caches::new(session.kernel(), session.inode_probe());
        let arrivals = Arrivals::new(session.kernel());
        options.client.upper_cache = Some(Arc::new(Forgetter(caches.clone(), arrivals.clone())));
        let client = Client::new(host, options.client);
        let sweeper = tokio::spawn(caches.clone().sweep(client.clone())).abort_handle();
        let file_system = Arc::new(FileSystem {
            client: client.clone(),
            caches,
            arrivals,
            files: Handles::new(),
            directories: Handles::new(),
            locks: Default::default(),
            second_tries: Default::default(),
            sync_close: options.sync_close,
            waits: Arc::default(),
            squash_root: options.squash_root,
            maps_direct_files: session.maps_direct_files(),
        });

        let (ended, readers) = mpsc::channel(READERS);
        for _ in 0..READERS {
            let (session, file_system, ended) =
                (session.clone(), file_system.clone(), ended.clone());
            let runtime = tokio::runtime::Handle::current();
            let read = move || {
                let _context = runtime.enter();
                let _ = ended.try_send(session.serve(
                    || file_system.arrivals.stamp(),
                    |request, reply, began| file_system.take(request, reply, began),
                ));
            };
            std::thread::Builder::new().name("fuse".into()).spawn(read).expect("threads can start");
        }
        Ok(Mount {
            mountpoint: at.into(),
            client,
            readers,
            sweeper,
            waits: file_system.waits.clone(),
        })
    }

    pub fn client(&self) -> &Client {
        &self.client
    }

    /// Of the kernel's requests that the cache could not answer.
    pub fn waits(&self) -> Arc<Recorder> {
        self.waits.clone()
    }

    /// Returns once the file system has been unmounted, by anybody, and its last file closed.
    pub async fn unmounted(&mut self) -> io::Result<()> {
        self.readers.recv().await.unwrap_or(Ok(()))
    }

    /// Takes the mount out of the namespace. Files that are open go on working.
    pub async fn unmount(&self) -> io::Result<()> {
        let mountpoint = self.mountpoint.clone();
        tokio::task::spawn_blocking(move || baton_fuse::unmount(&mountpoint)).await?
    }

    /// Flushes everything and ends the session. Fails if any file lacks a lost write.
    pub async fn shutdown(self) -> baton_client::Result<()> {
        self.sweeper.abort();
        self.client.shutdown().await
    }
}
