//! Keeps a server from writing to a copy that has its original's site: an image of a disk or of a
//! Ceph cluster, or a bucket of the same name at another endpoint.
//!
//! Nothing in such a store can tell it from the original. So before a server first writes to a half of
//! its store, it puts a probe there, and has that looked for: by all other servers and, if its endpoint
//! is a new one, at those that servers have used before.
//!
//! A server that is silent may be dead for good, so it is not waited for. But it is asked again until
//! it answers. A server that is alone goes by its [marks](crate::identity::high_water).

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use baton_net::admin::{Reply, Request};
use baton_net::greeting::Purpose;
use baton_net::{Dialer, Server, clock};
use baton_protocol::Tick;
use baton_protocol::codec::unseal;
use baton_store::{
    Bucket, Condition, Owner, Store, StoreError, StoreOp, StoreReply, StoreResult, Version,
    Wrapper, metadata_probe_key, probe_key,
};
use futures::StreamExt;
use futures::future::{join_all, select_all, try_join_all};
use futures::stream::FuturesUnordered;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::ownership;
use crate::stored::{self, superblock};

pub const KEY: &str = "endpoints";
const ENDPOINTS_MAX: usize = 64;
/// A server that is frozen holds up a start by this much.
const GREETING: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_secs(2);

/// Those at which servers have found the metadata, and the blocks.
pub type Endpoints = [Vec<String>; 2];

impl stored::Object for Endpoints {}

/// A store that takes no write until the other servers have been asked whether it is theirs.
pub struct Compared {
    store: Arc<dyn Store>,
    url: String,
    dialer: Dialer,
    others: Vec<Server>,
    /// That with the blocks comes last. It is the only one of a store in one piece.
    halves: Vec<Half>,
}

struct Half {
    has_blocks: bool,
    bucket: Option<Bucket>,
    /// What the others said of the first probe that could be written.
    findings: OnceCell<Vec<Finding>>,
}

#[derive(Clone)]
struct Finding {
    server: Server,
    is_found: bool,
}

impl Compared {
    /// Fails if a half is a copy, and with [`StoreError::Unavailable`] while a new endpoint may lead
    /// to one. Servers must start on a store that is full, or that they may only read.
    pub async fn admitted(
        store: Arc<dyn Store>,
        url: &str,
        dialer: Dialer,
        others: Vec<Server>,
    ) -> anyhow::Result<Compared> {
        let mut buckets = baton_store::buckets(url)?;
        let half = |has_blocks| {
            let bucket = buckets.extract_if(.., |it| it.has_blocks == has_blocks).next();
            Half { has_blocks, bucket, findings: OnceCell::new() }
        };
        let metadata = baton_store::separate_metadata(url)?.map(|_| false);
        let halves = metadata.into_iter().chain([true]).map(half).collect();
        let compared = Compared { store, url: url.into(), dialer, others, halves };
        compared.admit().await.map(|()| compared)
    }

    /// Whether a probe was written beside the metadata, and nobody has looked for it.
    pub fn is_unanswered(&self) -> bool {
        self.halves[0].findings.get().is_some_and(Vec::is_empty)
    }

    async fn admit(&self) -> anyhow::Result<()> {
        let compare = async |half| match self.findings(half).await {
            Ok(findings) => match findings.iter().find(|it| !it.is_found) {
                Some(finding) => Err(self.disagreement(half, finding)),
                None => Ok(!findings.is_empty()),
            },
            Err(error) => unless_unwritable(error),
        };
        let are_vouched = try_join_all(self.halves.iter().map(compare)).await?;
        for (half, is_vouched) in self.halves.iter().zip(are_vouched) {
            if let Some(bucket) = &half.bucket {
                while !self.list_endpoint(bucket, is_vouched).await? {}
            }
        }
        Ok(())
    }

    /// Returns false if another server changed the list meanwhile.
    async fn list_endpoint(&self, bucket: &Bucket, is_vouched: bool) -> anyhow::Result<bool> {
        let (mut all, version) = read(&*self.store).await?;
        let known = &mut all[usize::from(bucket.has_blocks)];
        if known.contains(&bucket.endpoint) {
            return Ok(true);
        }
        if !known.is_empty() && !is_found_at(&*self.store, bucket, known).await? && !is_vouched {
            bail!(StoreError::Unavailable(format!(
                "{} may be a copy: its servers have used {known:?}, and neither they nor those \
                 endpoints vouch for {:?}. If the store has moved, run `baton adopt`. If only its \
                 endpoint has a new name, delete the object `{KEY}`",
                self.url, bucket.endpoint
            )));
        }
        known.insert(0, bucket.endpoint.clone());
        known.truncate(ENDPOINTS_MAX);
        let when = version.map_or(Condition::Absent, Condition::Matches);
        match stored::put(&*self.store, KEY, &all, when).await {
            Err(StoreError::Lost) => Ok(false),
            Err(error @ StoreError::Unavailable(_)) => Err(error.into()),
            _ => Ok(true),
        }
    }

    /// Returns if the store turns out to be a copy, and says so. The server must then end.
    pub async fn found_a_copy(&self) -> anyhow::Error {
        select_all(self.halves.iter().map(|half| Box::pin(self.follow_up(half)))).await.0
    }

    /// Asks each server that was silent as soon as it runs. If they disagree, this one gives way,
    /// unless it has a third on its side and has run for longer. So one stray server ends no cluster.
    async fn follow_up(&self, half: &Half) -> anyhow::Error {
        let began = clock::tick();
        let mut findings = loop {
            match self.findings(half).await {
                Ok(findings) => break findings.to_vec(),
                Err(_) => sleep(ASK_AGAIN).await,
            }
        };
        if let Some(finding) = findings.iter().find(|it| !it.is_found) {
            return self.disagreement(half, finding);
        }
        while findings.len() < self.others.len() {
            let is_silent = |server: &&Server| findings.iter().all(|it| it.server != **server);
            let running =
                join_all(self.others.iter().filter(is_silent).map(|it| self.age(it, began)));
            let running = Vec::from_iter(running.await.into_iter().flatten());
            let servers = Vec::from_iter(running.iter().map(|(server, _)| server.clone()));
            let news = self.ask(half, &servers).await.unwrap_or_default();
            findings.extend(news.iter().cloned());
            let is_vouched = findings.iter().any(|it| it.is_found);
            for finding in news.iter().filter(|it| !it.is_found) {
                let why = self.disagreement(half, finding);
                if !is_vouched || running.contains(&(finding.server.clone(), Age::Older)) {
                    return why;
                }
                tracing::error!("{why}");
            }
            sleep(ASK_AGAIN).await;
        }
        std::future::pending().await
    }

    async fn age(&self, server: &Server, began: Tick) -> Option<(Server, Age)> {
        let Ok(Reply::Status(status)) = self.dialer.ask(server, &Request::Status).await else {
            return None;
        };
        let is_older = status.uptime_s >= (clock::tick() - began).as_secs_f64();
        Some((server.clone(), if is_older { Age::Older } else { Age::Younger }))
    }

    async fn findings<'a>(&self, half: &'a Half) -> Result<&'a [Finding], StoreError> {
        Ok(half.findings.get_or_try_init(|| self.ask(half, &self.others)).await?)
    }

    /// What these servers say of a fresh probe. One that has greeted us is alive, so unless another
    /// has answered, it is waited for as long as it waits for its store.
    async fn ask(&self, half: &Half, servers: &[Server]) -> Result<Vec<Finding>, StoreError> {
        if servers.is_empty() {
            return Ok(Vec::new());
        }
        let (key, purpose) = write_probe(&*self.store, half.has_blocks).await?;
        let greeted_by = Instant::now() + GREETING;
        let ask = |server: &Server| {
            let (server, purpose) = (server.clone(), purpose.clone());
            async move {
                let call = timeout_at(greeted_by, self.dialer.call(&server, purpose));
                let mut connection = call.await.ok()?.ok()?;
                let answer = timeout(stored::PATIENCE, connection.recv::<Option<bool>>());
                Some(Finding { is_found: answer.await.ok()?.ok()??, server })
            }
        };
        let (mut asked, mut findings) = (FuturesUnordered::new(), Vec::new());
        servers.iter().for_each(|server| asked.push(ask(server)));
        while let Some(finding) = match findings.is_empty() {
            true => asked.next().await,
            false => timeout_at(greeted_by, asked.next()).await.ok().flatten(),
        } {
            findings.extend(finding);
        }
        let _ = stored::execute(&*self.store, StoreOp::Delete { key }).await;
        Ok(findings)
    }

    async fn admit_write(&self, key: &str) -> Result<(), StoreError> {
        let half = &self.halves[if key.starts_with("data/") { self.halves.len() - 1 } else { 0 }];
        match self.findings(half).await?.iter().find(|it| !it.is_found) {
            Some(finding) => Err(StoreError::Refused(self.disagreement(half, finding).to_string())),
            None => Ok(()),
        }
    }

    fn disagreement(&self, half: &Half, Finding { server, .. }: &Finding) -> anyhow::Error {
        let what = if half.bucket.is_some() { "bucket" } else { "store" };
        anyhow!(
            "{} at {} does not find what is written here to {}, so one of the two has a copy of the \
             {what}. Check this machine's CEPH_CONF, AWS_ENDPOINT or disks or, to use the copy, run \
             `baton adopt`",
            server.name,
            server.address,
            self.url
        )
    }
}

#[derive(PartialEq)]
enum Age {
    Older,
    Younger,
}

impl Wrapper for Compared {
    fn inner(&self) -> &dyn Store {
        &*self.store
    }

    async fn on_execute(&self, op: StoreOp) -> StoreResult {
        if let StoreOp::Put { key, .. } = &op {
            self.admit_write(key).await?;
        }
        self.store.execute(op).await
    }

    async fn on_duplicate(&self, block: baton_store::Duplicate) -> Result<bool, StoreError> {
        self.admit_write(&block.to).await?;
        self.store.duplicate(block).await
    }
}

/// Whether the metadata, and the blocks, are in a bucket that is not known to be the one that the
/// servers have used.
pub async fn may_be_copies(store: &dyn Store, url: &str) -> anyhow::Result<[bool; 2]> {
    let (all, _) = read(store).await?;
    let mut copies = [false; 2];
    for bucket in baton_store::buckets(url)? {
        let half = usize::from(bucket.has_blocks);
        if !all[half].is_empty() && !all[half].contains(&bucket.endpoint) {
            match is_found_at(store, &bucket, &all[half]).await {
                Ok(true) => {}
                Err(error) if error.is::<StoreError>() => return Err(error),
                _ => copies[half] = true,
            }
        }
    }
    Ok(copies)
}

pub async fn forget_endpoints(store: &dyn Store) -> Result<(), StoreError> {
    match ownership::has(store, KEY).await? {
        true => stored::replace(store, KEY, &Endpoints::default()).await,
        false => Ok(()),
    }
}

/// Whether any of these endpoints has a fresh probe. Fails if one has this file system without it.
async fn is_found_at(
    store: &dyn Store,
    bucket: &Bucket,
    endpoints: &[String],
) -> anyhow::Result<bool> {
    let key = match write_probe(store, bucket.has_blocks).await {
        Ok((key, _)) => key,
        Err(error) => return unless_unwritable(error),
    };
    let landmark = if bucket.has_blocks { Owner::KEY } else { superblock::KEY };
    let look = async |endpoint: &String| {
        let there = bucket.at(endpoint).ok()?;
        let is_found = ownership::has(&*there, &key).await.ok()?;
        (is_found || ownership::has(&*there, landmark).await.ok()?).then_some(is_found)
    };
    let findings = join_all(endpoints.iter().map(look)).await;
    let _ = stored::execute(store, StoreOp::Delete { key: key.clone() }).await;
    if let Some(at) = findings.iter().position(|it| *it == Some(false)) {
        bail!(
            "what is written to {:?} is not found at {:?}, so one of the two has a copy of the \
             bucket. Check AWS_ENDPOINT or, to use the copy, run `baton adopt`",
            bucket.endpoint,
            endpoints[at]
        );
    }
    Ok(findings.contains(&Some(true)))
}

/// Returns its key, and what asks a server for it.
async fn write_probe(store: &dyn Store, has_blocks: bool) -> Result<(String, Purpose), StoreError> {
    let number = fastrand::u64(..);
    let (key, purpose) = match has_blocks {
        true => (probe_key(number), Purpose::Probe(number)),
        false => (metadata_probe_key(number), Purpose::MetadataProbe(number)),
    };
    let put = StoreOp::Put { key: key.clone(), body: "probe".into(), when: Condition::Always };
    stored::execute(store, put).await.map(|_| (key, purpose))
}

/// Nobody finds a probe that the store has not taken.
fn unless_unwritable(error: StoreError) -> anyhow::Result<bool> {
    match error {
        StoreError::Full | StoreError::Refused(_) => Ok(false),
        error => Err(error.into()),
    }
}

async fn read(store: &dyn Store) -> anyhow::Result<(Endpoints, Option<Version>)> {
    match stored::execute(store, StoreOp::Get { key: KEY.into() }).await? {
        StoreReply::Found { body, version } => {
            let damaged = || format!("the store's {KEY} is damaged; delete it");
            Ok((unseal(KEY, &body).with_context(damaged)?, Some(version)))
        }
        _ => Ok(Default::default()),
    }
}
