//! Tells a bucket from its copy at another endpoint, which has the same name and so the same site.
//!
//! Nothing in a bucket can tell them apart, so a server that starts writes a probe, and has it looked
//! for: by the other servers and, if its endpoint is a new one, at those that servers have used before.

use std::time::Duration;

use anyhow::{Context, anyhow, bail};
use baton_net::greeting::Purpose;
use baton_net::{Dialer, Server};
use baton_protocol::codec::unseal;
use baton_store::{Bucket, Condition, Owner, Store, StoreError, StoreOp, StoreReply, Version};
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::{objects, ownership, superblock};

pub const KEY: &str = "endpoints";
const ENDPOINTS_MAX: usize = 64;
/// A server that is frozen, or is starting too, holds up a start by this much.
const AT_THE_START: Duration = Duration::from_secs(1);
const ASK_AGAIN: Duration = Duration::from_secs(2);

/// Those at which servers have found the metadata, and the blocks.
pub type Endpoints = [Vec<String>; 2];

impl objects::Object for Endpoints {}

/// What somebody who has the original says of our probe.
struct Finding {
    who: String,
    is_found: bool,
}

/// The buckets of one process, and the servers that have yet to vouch for them.
pub struct Inquiry {
    url: String,
    buckets: Vec<Bucket>,
    others: Vec<Server>,
}

impl Inquiry {
    pub fn new(url: &str, others: Vec<Server>) -> anyhow::Result<Inquiry> {
        Ok(Inquiry { url: url.into(), buckets: baton_store::buckets(url)?, others })
    }

    /// Fails if a bucket is a copy, and with [`StoreError::Unavailable`] while it may be one.
    /// Returns whether another server has vouched for all.
    pub async fn admit(&self, store: &dyn Store, dialer: &Dialer) -> anyhow::Result<bool> {
        let mut is_vouched = true;
        for bucket in &self.buckets {
            let (mut all, version) = read(store).await?;
            let known = &mut all[usize::from(bucket.has_blocks)];
            if known.is_empty()
                || known.contains(&bucket.endpoint)
                || self.ask(store, bucket, None, known, objects::PATIENCE).await?
            {
                is_vouched &= self.ask(store, bucket, Some(dialer), &[], AT_THE_START).await?;
            } else if !self.ask(store, bucket, Some(dialer), &[], objects::PATIENCE).await? {
                bail!(StoreError::Unavailable(format!(
                    "{} may be a copy: its servers have used {known:?}, and neither they nor those \
                     endpoints vouch for {:?}. If the store has moved, run `baton adopt`. If only \
                     its endpoint has a new name, delete the object `{KEY}`",
                    self.url, bucket.endpoint
                )));
            }
            if !known.contains(&bucket.endpoint) {
                known.insert(0, bucket.endpoint.clone());
                known.truncate(ENDPOINTS_MAX);
                let when = version.map_or(Condition::Absent, Condition::Matches);
                match objects::put(store, KEY, &all, when).await {
                    Err(StoreError::Lost) => return Box::pin(self.admit(store, dialer)).await,
                    Err(error @ StoreError::Unavailable(_)) => return Err(error.into()),
                    _ => {}
                }
            }
        }
        Ok(is_vouched || self.others.is_empty())
    }

    /// One endpoint may lead two machines to two stores, as `localhost` does. So the servers that
    /// were silent at the start are asked until one answers. Returns only if that finds a copy.
    pub async fn follow_up(&self, store: &dyn Store, dialer: &Dialer) -> anyhow::Error {
        for bucket in &self.buckets {
            loop {
                match self.ask(store, bucket, Some(dialer), &[], objects::PATIENCE).await {
                    Ok(true) => break,
                    Err(error) if !error.is::<StoreError>() => return error,
                    _ => sleep(ASK_AGAIN).await,
                }
            }
        }
        std::future::pending().await
    }

    /// Whether the metadata, and the blocks, are in a bucket that is not known to be the one that
    /// the servers have used.
    pub async fn may_be_copies(&self, store: &dyn Store) -> anyhow::Result<[bool; 2]> {
        let (all, _) = read(store).await?;
        let mut copies = [false; 2];
        for bucket in &self.buckets {
            let half = usize::from(bucket.has_blocks);
            if !all[half].is_empty() && !all[half].contains(&bucket.endpoint) {
                match self.ask(store, bucket, None, &all[half], objects::PATIENCE).await {
                    Ok(true) => {}
                    Err(error) if error.is::<StoreError>() => return Err(error),
                    _ => copies[half] = true,
                }
            }
        }
        Ok(copies)
    }

    /// Whether anybody finds a fresh probe. Fails if somebody has this file system without it.
    async fn ask(
        &self,
        store: &dyn Store,
        bucket: &Bucket,
        dialer: Option<&Dialer>,
        endpoints: &[String],
        patience: Duration,
    ) -> anyhow::Result<bool> {
        if endpoints.is_empty() && self.others.is_empty() {
            return Ok(false);
        }
        let number = fastrand::u64(..);
        let (key, purpose, landmark) = match bucket.has_blocks {
            true => (baton_store::probe_key(number), Purpose::Probe(number), Owner::KEY),
            false => (metadata_probe_key(number), Purpose::MetadataProbe(number), superblock::KEY),
        };
        match objects::put(store, &key, &(), Condition::Always).await {
            // Servers must start on a store that is full, or that they may only read.
            Err(StoreError::Full | StoreError::Refused(_)) => return Ok(false),
            written => written?,
        }
        let ask_server = async |server: &Server| {
            let mut connection = dialer?.call(server, purpose.clone()).await.ok()?;
            let is_found = connection.recv::<Option<bool>>().await.ok()??;
            Some(Finding { who: format!("{} at {}", server.name, server.address), is_found })
        };
        let ask_endpoint = async |endpoint: &String| {
            let there = bucket.at(endpoint).ok()?;
            let is_found = ownership::has(&*there, &key).await.ok()?;
            let is_ours = is_found || ownership::has(&*there, landmark).await.ok()?;
            is_ours.then(|| Finding { who: format!("the endpoint {endpoint:?}"), is_found })
        };
        let (servers, endpoints) = tokio::join!(
            join_all(self.others.iter().map(|it| timeout(patience, ask_server(it)))),
            join_all(endpoints.iter().map(|it| timeout(patience, ask_endpoint(it))))
        );
        let _ = objects::execute(store, StoreOp::Delete { key: key.clone() }).await;
        let findings = Vec::from_iter(servers.into_iter().chain(endpoints).flatten().flatten());
        match findings.iter().find(|it| !it.is_found) {
            None => Ok(!findings.is_empty()),
            Some(Finding { who, .. }) => Err(anyhow!(
                "here {} leads to {:?}, and {who} does not find what is written there, so one of \
                 the two has a copy of the bucket. Check AWS_ENDPOINT or, to use the copy, run \
                 `baton adopt`",
                self.url,
                bucket.endpoint
            )),
        }
    }
}

pub fn metadata_probe_key(number: u64) -> String {
    format!("probe/{number:016x}")
}

async fn read(store: &dyn Store) -> anyhow::Result<(Endpoints, Option<Version>)> {
    match objects::execute(store, StoreOp::Get { key: KEY.into() }).await? {
        StoreReply::Found { body, version } => {
            let damaged = || format!("the store's {KEY} is damaged; delete it");
            Ok((unseal(KEY, &body).with_context(damaged)?, Some(version)))
        }
        _ => Ok(Default::default()),
    }
}
