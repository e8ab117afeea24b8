//! A mount: the kernel's requests, translated onto the client library.
//!
//! The kernel checks permissions and caches what we let it; the client does the rest.
//! `docs/semantics.md` says what applications can rely on, and `journal/fuse.md` how we got there.
//!
//! | Module | Owns |
//! |---|---|
//! | `serve` | the way from a request to its reply, and callers who stop waiting |
//! | `names`, `attrs`, `files`, `locks` | what each request means, as an `answer` |
//! | `caches`, `changes` | carrying out the rules of `baton-kernel-cache` for what the kernel may keep |
//! | `long_names` | holding path walks back while the kernel has a revoked name |
//! | `expiry` | keeping requests, descriptors and mappings from before an expiry from changing anything |
//! | `abandoned_locks` | locks that end without a word from the kernel |
//! | `file_handles` | inodes that the kernel has forgotten, and that a handle still names |
//! | `write_back` | mapped pages that would undo a `write` |
//! | `caller`, `threads` | what `/proc` adds to a request |
//! | `moved` | directories that the kernel has under an old parent |

mod abandoned_locks;
mod acl;
mod answer;
mod attrs;
mod caches;
mod caller;
mod changes;
mod convert;
mod expiry;
mod file_handles;
mod files;
mod handles;
mod locks;
mod long_names;
mod moved;
mod names;
mod old_calls;
mod originals;
mod serve;
mod threads;
mod write_back;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use baton_client::{Client, Host};
pub use baton_fuse::{MountError, MountOptions};
use baton_fuse::{Session, SyncDelivery};
use baton_net::latency::Recorder;
use futures::future::OptionFuture;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;

use crate::caches::{Caches, KernelCache};
use crate::expiry::Arrivals;
pub use crate::file_handles::HandleTable;
use crate::handles::Handles;
use crate::long_names::LOOKS_FOR_A_WALK;
use crate::serve::FileSystem;

/// Threads that read requests. None of them ever waits for the cluster.
const READERS: usize = 4;
/// A long name lasts only while the client caches it. A listed file that is in use counts four times.
const FACTS_FOR_LONG_NAMES: usize = 1_000_000;

#[derive(Clone, Default)]
pub struct Options {
    pub kernel: MountOptions,
    pub client: baton_client::Options,
    /// `close` waits as `fsync` does.
    pub sync_close: bool,
    /// The kernel keeps names until they are revoked, and not for a quarter of a second.
    pub long_names: bool,
    /// What root creates belongs to `nobody`, as servers demand of a root-squashed credential.
    pub squash_root: bool,
    /// Without one, file handles last for this mount's life, as far as a table in memory reaches.
    pub handle_table: Option<Arc<HandleTable>>,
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
        let arrivals = Arrivals::new(session.kernel(), session.inode_probe());
        let kernel_cache = Arc::new(KernelCache::new(caches.clone(), arrivals.clone()));
        options.client.upper_cache = Some(kernel_cache.clone());
        if options.long_names {
            options.client.cached_facts = options.client.cached_facts.max(FACTS_FOR_LONG_NAMES);
        }
        let client = Client::new(host, options.client);
        let file_system = Arc::new(FileSystem {
            client: client.clone(),
            caches,
            arrivals,
            files: Handles::new(),
            directories: Handles::new(),
            locks: Default::default(),
            bypasses: Default::default(),
            handle_table: options
                .handle_table
                .or_else(|| HandleTable::in_memory().ok().map(Arc::new)),
            originals: Default::default(),
            second_tries: Default::default(),
            sync_close: options.sync_close,
            long_names: options.long_names,
            looks_for_a_walk: if options.long_names { LOOKS_FOR_A_WALK } else { 0 }.into(),
            waits: Arc::default(),
            squash_root: options.squash_root,
            maps_direct_files: session.maps_direct_files(),
        });
        kernel_cache.serve(&file_system);
        let sweeping = file_system.clone();
        let sweeper = tokio::spawn(async move {
            let sweep = sweeping.caches.clone().sweep(sweeping.client.clone());
            let shed = sweeping.long_names.then(|| sweeping.caches.clone().shed());
            tokio::join!(sweep, OptionFuture::from(shed), sweeping.watch_for_abandoned_locks())
        })
        .abort_handle();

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
