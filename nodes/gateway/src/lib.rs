//! The gateway: it holds the keys to the store, so that clients need none.
//!
//! It reads blocks in the caller's volumes, creates them under the caller's own session, and never replaces
//! or deletes one. It keeps nothing that matters, so any number may run, and any may be killed.
//! `baton gateway` runs one by itself, and every server has one inside.
//!
//! | Module | What it owns |
//! |---|---|
//! | [`link`] | One client's connection. All of its calls run in one task, so a call crosses no thread |
//! | [`outbox`] | The order in which a link's answers leave |
//! | [`budget`] | The memory that calls may hold, by link, by credential and in all |
//! | [`cache`] | Hot ranges of blocks, each fetched once however many ask |
//! | [`reads`] | What is sent for a read of a block |
//! | [`queue`] | For how long what it sends now waits behind what it has sent |
//! | [`pace`] | How much it sends beyond what is needed |
//! | [`packs`] | Quiet directories' listings and small files, which it gets from their shards |
//! | [`uploads`] | The blocks that it has created and has not yet seen committed |
//! | [`delays`] | The sessions whose uploads it keeps waiting |
//! | [`usage`] | What a link is being used for |
//! | [`backend`] | The store, and whether it is answering |

mod backend;
mod budget;
mod cache;
pub mod delays;
mod heat;
mod link;
mod one_turn;
mod outbox;
pub mod pace;
mod packs;
pub mod queue;
mod reads;
pub mod uploads;
mod usage;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use baton_net::admin::{self, BlockTraffic, SETTLE_PATIENCE};
use baton_net::blocks::{Reply, Request};
use baton_net::security::SessionSecret;
use baton_net::{Connection, Dialer, Error, clock};
use baton_protocol::message::Rights;
use baton_protocol::store::Delayed;
use baton_protocol::{BlockId, Id, NextBatch, Original, Scope, SessionId, Tick};
use baton_router::Load;
use baton_store::{Store, StoreError};
use bytes::Bytes;
use futures::future::{AbortHandle, abortable};
use parking_lot::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{sleep, timeout};

pub use self::usage::Usage;
use crate::backend::Backend;
use crate::budget::Budgets;
use crate::cache::Cache;
use crate::delays::{Delays, SLOW, Wait};
use crate::heat::Heat;
use crate::pace::Pace;
use crate::packs::Packs;
use crate::queue::Queue;
use crate::uploads::{AUDIT_GAP, Uploads};

/// Less than a client waits for a probe, so that probes do not pile up while the store is away.
const PROBE_PATIENCE: Duration = Duration::from_secs(2);

/// All in bytes.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Packs may take a quarter as much again.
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
#[derive(Clone, Debug)]
pub struct Caller {
    pub may_write: bool,
    /// The serial of its credential. All who have none share zero.
    pub credential: u64,
    pub scope: Scope,
}

impl From<Rights> for Caller {
    fn from(rights: Rights) -> Caller {
        Caller { may_write: rights.write, credential: rights.credential, scope: rights.scope }
    }
}

pub struct Gateway {
    backend: Arc<Backend>,
    cache: Arc<Cache>,
    packs: Packs,
    budgets: Budgets,
    uploads: Mutex<Uploads>,
    /// When each question about uploads was asked that no server has answered yet.
    questions: Mutex<BTreeSet<Tick>>,
    delays: Mutex<Delays>,
    heat: Mutex<Heat>,
    load: Mutex<Load<(Id, BlockId)>>,
    queue: Mutex<Queue>,
    pace: Mutex<Pace>,
    /// The puts under way. One whose block is discarded is given up, so that it frees its place.
    puts: Mutex<BTreeMap<(Id, BlockId), AbortHandle>>,
    counts: Counts,
}

/// What a new block is made of.
enum Contents {
    Body(Bytes),
    Copy(Original),
}

/// An upload waits for as long as this lives.
struct Waiting<'a>(&'a Mutex<Delays>, Wait);

impl Drop for Waiting<'_> {
    fn drop(&mut self) {
        self.0.lock().end(clock::tick(), self.1);
    }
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
            packs: Packs::new(dialer.clone(), limits.cache / 4),
            budgets: Budgets::new(limits.buffers),
            uploads: Mutex::new(Uploads::new(limits)),
            questions: Mutex::default(),
            delays: Mutex::default(),
            heat: Mutex::default(),
            load: Mutex::default(),
            queue: Mutex::default(),
            pace: Mutex::default(),
            puts: Mutex::default(),
            counts: Counts::default(),
            backend,
        });
        tokio::spawn(gateway.clone().audit_uploads(dialer));
        gateway
    }

    /// Welcomes a caller that has asked for blocks, and serves it until its connection ends.
    pub async fn serve(&self, connection: Connection, caller: Caller) -> Result<(), Error> {
        self.serve_until(connection, caller, &Usage::default(), std::future::pending()).await
    }

    /// The same, but it hangs up at the `end`, and keeps `usage` current.
    pub async fn serve_until(
        &self,
        connection: Connection,
        caller: Caller,
        usage: &Usage,
        end: impl Future<Output = ()>,
    ) -> Result<(), Error> {
        one_turn::in_one_turn(link::serve(self, (connection, caller), usage, end)).await
    }

    /// Whether the store answers anything soon.
    pub async fn reaches_the_store(&self) -> bool {
        timeout(PROBE_PATIENCE, self.backend.next_answer()).await.is_ok()
    }

    pub fn delayed(&self) -> Delayed {
        self.delays.lock().lately(clock::tick())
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
        caller: &Caller,
        request: Request,
        body: Bytes,
    ) -> Result<(Reply, Vec<Bytes>), StoreError> {
        let source =
            if let Request::Copy { original, .. } = request { Some(original.file) } else { None };
        if request.subject().into_iter().chain(source).any(|id| !caller.scope.contains(id)) {
            return Err(self.deny("the file is in none of the credential's volumes".into()));
        }
        let reply = match request {
            Request::Read { file, block, offset, len, fresh, may_go_elsewhere } => {
                if fresh {
                    self.cache.forget(file, block);
                }
                return self.read_stored((file, block), offset, len, may_go_elsewhere).await;
            }
            Request::Part { read, bid, width } => {
                return self.read_part(read, bid, width).await;
            }
            Request::Pack { pack, offset, len } => {
                let range = offset as usize..offset as usize + len as usize;
                let Some(pack) = self.packs.get(pack).await.filter(|it| range.end <= it.len())
                else {
                    return Ok((Reply::Missing, Vec::new()));
                };
                // A slice would keep all of an evicted pack in memory.
                return Ok((
                    Reply::Found,
                    self.counted(vec![Bytes::copy_from_slice(&pack[range])]),
                ));
            }
            Request::Write { file, block, secret } => {
                self.check_owner(caller, block, secret)?;
                self.create(caller, file, block, None, Contents::Body(body)).await?
            }
            Request::Overdraw { file, block, secret, batch } => {
                self.check_owner(caller, block, secret)?;
                self.create(caller, file, block, Some(batch), Contents::Body(body)).await?
            }
            Request::Copy { file, block, secret, original } => {
                self.check_owner(caller, block, secret)?;
                self.create(caller, file, block, None, Contents::Copy(original)).await?
            }
            Request::Announce { .. } | Request::Echo => unreachable!("the link takes it"),
            Request::Discard { file, block, secret } => {
                self.check_owner(caller, block, secret)?;
                self.puts.lock().remove(&(file, block)).inspect(AbortHandle::abort);
                self.cache.forget(file, block);
                if !self.uploads.lock().discard(clock::tick(), caller.credential, (file, block)) {
                    self.count_throttled();
                    return Err(StoreError::Unavailable("too many blocks await deletion".into()));
                }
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

    async fn create(
        &self,
        caller: &Caller,
        file: Id,
        block: BlockId,
        overdraft: Option<NextBatch>,
        contents: Contents,
    ) -> Result<Reply, StoreError> {
        let key = (file, block);
        let bytes = match &contents {
            Contents::Body(body) => body.len() as u64,
            Contents::Copy(original) => original.object_len(),
        };
        if !self.uploads.lock().begin(clock::tick(), caller.credential, key, bytes, overdraft) {
            self.count_throttled();
            if overdraft.is_some_and(|batch| self.is_not_at_fault(caller, block.session, batch)) {
                self.delays.lock().note(clock::tick(), block.session);
            }
            // The blocks that are in its way may be waiting for room, which could take any time.
            let is_full = overdraft.is_some()
                && self.backend.usage().await.is_ok_and(|usage| usage.available < bytes);
            let cut_off = self.uploads.lock().cut_off(clock::tick());
            return if is_full {
                Err(StoreError::Full)
            } else {
                cut_off.map_or(Ok(Reply::OverLimit), Err)
            };
        }
        let waiting = self.keep_waiting(block.session, SLOW);
        let (put, handle) = abortable(async {
            match &contents {
                Contents::Body(body) => {
                    self.backend.create(block.key(file), body.clone()).await.map(|()| true)
                }
                Contents::Copy(original) => self.backend.copy(*original, block.key(file)).await,
            }
        });
        self.puts.lock().insert(key, handle);
        let created =
            put.await.unwrap_or_else(|_| Err(StoreError::Unavailable("it was discarded".into())));
        self.puts.lock().remove(&key);
        drop(waiting);
        self.uploads.lock().end(clock::tick(), key);
        if !created? {
            return Ok(Reply::Missing);
        } else if let Contents::Body(body) = contents {
            self.cache.stored(key, body);
        }
        self.counts.writes.fetch_add(1, Relaxed);
        self.counts.written_bytes.fetch_add(bytes, Relaxed);
        Ok(Reply::Done)
    }

    /// For a session that is refused an overdraft. Its own may be long committed, if servers are slow
    /// to say so.
    fn is_not_at_fault(&self, caller: &Caller, session: SessionId, batch: NextBatch) -> bool {
        self.uploads.lock().waits_for_neighbours(session, caller.credential, batch)
            || self.questions.lock().first().is_some_and(|asked| clock::tick() - *asked > SLOW)
    }

    /// The first `grace` of the wait is no delay.
    fn keep_waiting(&self, session: SessionId, grace: Duration) -> Waiting<'_> {
        Waiting(&self.delays, self.delays.lock().begin(session, clock::tick() + grace))
    }

    fn check_owner(
        &self,
        caller: &Caller,
        block: BlockId,
        secret: SessionSecret,
    ) -> Result<(), StoreError> {
        let why = match caller.may_write {
            true if secret.session() == block.session => return Ok(()),
            true => format!("the session {} belongs to another client", block.session),
            false => "this takes a writer's credential".into(),
        };
        Err(self.deny(why))
    }

    fn deny(&self, why: String) -> StoreError {
        self.counts.denied.fetch_add(1, Relaxed);
        StoreError::Refused(why)
    }

    fn count_throttled(&self) {
        self.counts.throttled.fetch_add(1, Relaxed);
    }

    /// Asks the servers what has become of the uploads. They delete those that are garbage.
    ///
    /// A server that is slow to answer is left to it, and another gets the next question.
    async fn audit_uploads(self: Arc<Self>, dialer: Dialer) {
        let mut questions = BTreeMap::<String, JoinHandle<()>>::new();
        loop {
            sleep(AUDIT_GAP).await;
            questions.retain(|_, question| !question.is_finished());
            let (asked_at, cluster) = (clock::tick(), dialer.cluster());
            // A server that runs no shard is probably away.
            let hosts = cluster.servers.iter().filter_map(|server| cluster.host_of(server.shard));
            let idle = hosts.filter(|server| !questions.contains_key(&server.address));
            let Some(server) = fastrand::choice(idle.collect::<Vec<_>>()) else { continue };
            let due = self.uploads.lock().take_due(asked_at);
            if due.is_empty() {
                continue;
            }
            let (gateway, dialer, asked) = (self.clone(), dialer.clone(), server.clone());
            let mut question = tokio::spawn(async move {
                gateway.questions.lock().insert(asked_at);
                let reply = dialer.ask(&asked, &admin::Request::Settle(due)).await;
                gateway.questions.lock().remove(&asked_at);
                match reply {
                    Ok(admin::Reply::Settled(blocks)) => {
                        gateway.uploads.lock().settle(asked_at, &blocks);
                    }
                    _ => dialer.refresh().await,
                }
            });
            if timeout(SETTLE_PATIENCE, &mut question).await.is_err() {
                questions.insert(server.address.clone(), question);
            }
        }
    }
}
