//! The gateway: it holds the keys to the store, so that clients need none.
//!
//! It reads blocks for any caller, creates them under the caller's own session, and never replaces
//! or deletes one. It keeps nothing that matters, so any number may run, and any may be killed.
//! `baton gateway` runs one by itself, and every server has one inside.
//!
//! | Module | What it owns |
//! |---|---|
//! | [`link`] | One client's connection. All of its calls run in one task, so a call crosses no thread |
//! | [`budget`] | The memory that calls may hold, by link, by credential and in all |
//! | [`cache`] | Hot ranges of blocks, each fetched once however many ask |
//! | [`uploads`] | The blocks that it has created and has not yet seen committed |
//! | [`backend`] | The store, and whether it is answering |

mod backend;
mod budget;
mod cache;
mod link;
mod uploads;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_net::admin::{self, BlockTraffic};
use baton_net::blocks::{Reply, Request};
use baton_net::security::SessionSecret;
use baton_net::{Connection, Dialer, Error, clock};
use baton_protocol::BlockId;
use baton_protocol::message::Rights;
use baton_store::{Store, StoreError};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::backend::Backend;
use crate::budget::Budgets;
use crate::cache::Cache;
use crate::uploads::Uploads;

/// The pause between two questions to the servers about uploads.
const AUDIT_GAP: Duration = Duration::from_millis(250);
/// Less than a client waits for a probe, so that probes do not pile up while the store is away.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);

/// All in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    pub cache: u64,
    /// For the calls that are under way. One credential gets three quarters of it at most.
    pub buffers: u64,
    /// Of blocks that have been uploaded here and are not known to be committed.
    pub uncommitted_per_session: u64,
    pub uncommitted_per_credential: u64,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            cache: 256 << 20,
            buffers: 512 << 20,
            uncommitted_per_session: 2 << 30,
            uncommitted_per_credential: 64 << 30,
        }
    }
}

/// Who is at the other end of a link.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub rights: Rights,
    /// The serial of its credential. All who have none share zero.
    pub credential: u64,
}

pub struct Gateway {
    backend: Arc<Backend>,
    cache: Arc<Cache>,
    budgets: Budgets,
    uploads: Mutex<Uploads>,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    reads: AtomicU64,
    read_bytes: AtomicU64,
    writes: AtomicU64,
    written_bytes: AtomicU64,
    denied: AtomicU64,
    throttled: AtomicU64,
}

impl Gateway {
    /// The dialer must be one that servers take orders from.
    pub fn start(store: Arc<dyn Store>, dialer: Dialer, limits: Limits) -> Arc<Gateway> {
        let backend = Backend::start(store);
        let gateway = Arc::new(Gateway {
            cache: Cache::new(backend.clone(), limits.cache),
            budgets: Budgets::new(limits.buffers),
            uploads: Mutex::new(Uploads::new(limits)),
            counts: Counts::default(),
            backend,
        });
        tokio::spawn(gateway.clone().audit_uploads(dialer));
        gateway
    }

    /// Welcomes a caller that has asked for blocks, and serves it until its connection ends.
    pub async fn serve(&self, connection: Connection, caller: Caller) -> Result<(), Error> {
        link::serve(self, connection, caller).await
    }

    /// Whether the store answers anything soon.
    pub async fn reaches_the_store(&self) -> bool {
        timeout(PROBE_PATIENCE, self.backend.next_answer()).await.is_ok()
    }

    pub fn traffic(&self) -> BlockTraffic {
        let Counts { reads, read_bytes, writes, written_bytes, denied, throttled } = &self.counts;
        let (cache_bytes, fetched_bytes) = self.cache.figures();
        let (links, buffer_bytes) = self.budgets.figures();
        BlockTraffic {
            reads: reads.load(Relaxed),
            read_bytes: read_bytes.load(Relaxed),
            fetched_bytes,
            writes: writes.load(Relaxed),
            written_bytes: written_bytes.load(Relaxed),
            denied: denied.load(Relaxed),
            throttled: throttled.load(Relaxed),
            links,
            cache_bytes,
            buffer_bytes,
            uncommitted_bytes: self.uploads.lock().bytes(),
        }
    }

    /// Returns the reply, and the pieces of its body.
    async fn answer(
        &self,
        caller: Caller,
        request: Request,
        body: Bytes,
    ) -> Result<(Reply, Vec<Bytes>), StoreError> {
        let reply = match request {
            Request::Read { file, block, offset, len, fresh } => {
                if fresh {
                    self.cache.forget(file, block);
                }
                let range = offset.into()..u64::from(offset) + u64::from(len);
                let Some(pieces) = self.cache.read(file, block, range).await? else {
                    return Ok((Reply::Missing, Vec::new()));
                };
                let bytes = pieces.iter().map(|piece| piece.len() as u64).sum();
                self.counts.reads.fetch_add(1, Relaxed);
                self.counts.read_bytes.fetch_add(bytes, Relaxed);
                return Ok((Reply::Found, pieces));
            }
            Request::Write { file, block, secret } => {
                self.check_owner(caller, block, secret)?;
                let bytes = body.len() as u64;
                let begun = self.uploads.lock().begin(clock::tick(), caller, (file, block), bytes);
                begun.map_err(|why| self.throttle(why))?;
                let created = self.backend.create(block.key(file), body).await;
                self.uploads.lock().end(clock::tick(), (file, block));
                created?;
                self.counts.writes.fetch_add(1, Relaxed);
                self.counts.written_bytes.fetch_add(bytes, Relaxed);
                Reply::Done
            }
            Request::Discard { file, block, secret } => {
                self.check_owner(caller, block, secret)?;
                let noted = self.uploads.lock().discard(clock::tick(), caller, (file, block));
                noted.map_err(|why| self.throttle(why))?;
                Reply::Done
            }
            Request::Space => {
                let usage = self.backend.usage().await?;
                Reply::Space { total: usage.total, available: usage.available }
            }
            Request::Probe if self.reaches_the_store().await => Reply::Done,
            Request::Probe => return Err(StoreError::Unavailable("it is silent".into())),
        };
        Ok((reply, Vec::new()))
    }

    fn check_owner(
        &self,
        caller: Caller,
        block: BlockId,
        secret: SessionSecret,
    ) -> Result<(), StoreError> {
        let why = match caller.rights.write {
            true if secret.session() == block.session => return Ok(()),
            true => format!("the session {} belongs to another client", block.session),
            false => "this takes a writer's credential".into(),
        };
        self.counts.denied.fetch_add(1, Relaxed);
        Err(StoreError::Refused(why))
    }

    /// A client that meets a limit is told what it is told of a silent store, so it tries again.
    fn throttle(&self, why: &str) -> StoreError {
        self.counts.throttled.fetch_add(1, Relaxed);
        StoreError::Unavailable(why.into())
    }

    /// Asks the servers what has become of the uploads. They delete those that are garbage.
    async fn audit_uploads(self: Arc<Self>, dialer: Dialer) {
        loop {
            sleep(AUDIT_GAP).await;
            let (asked_at, cluster) = (clock::tick(), dialer.cluster());
            let due = self.uploads.lock().take_due(asked_at);
            if due.is_empty() {
                continue;
            }
            // A server that runs no shard is probably away.
            let hosts = cluster.servers.iter().filter_map(|server| cluster.host_of(server.shard));
            let Some(server) = fastrand::choice(hosts.collect::<Vec<_>>()) else { continue };
            match dialer.ask(server, &admin::Request::Settle(due)).await {
                Ok(admin::Reply::Settled(blocks)) => self.uploads.lock().settle(asked_at, &blocks),
                _ => dialer.refresh().await,
            }
        }
    }
}
