//! Reads the metadata as it is stored, which shows what no server will: a damaged object that
//! nobody has needed yet, and a directory that nothing leads to.

use std::collections::BTreeSet;

use anyhow::Result;
use baton_protocol::Id;
use baton_protocol::codec::Damaged;
use baton_shard::{Inventory, PAGE_PREFIXES, PREFIXES};
use baton_store::{Store, StoreOp, StoreReply};
use bytes::Bytes;
use futures::future::ready;
use futures::{Stream, StreamExt, TryStreamExt, stream};

use super::problem::{Fault, Problem};
use super::scope::READS;
use super::sums::{Bucket, Sums};
use crate::output;
use crate::walk::ADMIN_CLIENTS;

const MISSING: &str = "it is missing";

/// Fails on an object of a later level, of which this release cannot say whether it is sound.
pub async fn get(store: &dyn Store, key: &str) -> Result<Option<Bytes>> {
    let reply = store.execute(StoreOp::Get { key: key.into() }).await?;
    Ok(match baton_server::unless_newer(key, reply)? {
        StoreReply::Found { body, .. } => Some(body),
        _ => None,
    })
}

async fn fetch(store: &dyn Store, key: String) -> Result<(Option<Bytes>, String)> {
    Ok((get(store, &key).await?, key))
}

fn list(store: &dyn Store, prefixes: &[&str]) -> impl Stream<Item = Result<String>> + use<> {
    let listings = Vec::from_iter(prefixes.iter().map(|prefix| store.list(prefix)));
    stream::iter(listings).flatten().map(|listed| Ok(listed?.key))
}

fn damaged(key: impl ToString, why: impl ToString) -> Problem {
    Problem::about(Fault::DamagedObject, key, why.to_string())
}

fn unless_damaged<T: Default>(
    key: &str,
    decoded: Result<T, Damaged>,
    problems: &mut Vec<Problem>,
) -> Result<T> {
    match &decoded {
        Ok(_) => {}
        Err(Damaged::Newer(why)) => return Err(baton_server::newer(key, *why).into()),
        Err(why) => problems.push(damaged(key, why)),
    }
    Ok(decoded.unwrap_or_default())
}

/// Reads a head and its leaves. Returns how often the head has been written, if it holds anything, and
/// the keys of those that are there.
pub async fn read_home(
    store: &dyn Store,
    home: Id,
    problems: &mut Vec<Problem>,
) -> Result<(Option<u64>, Vec<String>)> {
    let key = baton_shard::head_key(home);
    let Some(head) = get(store, &key).await? else { return Ok((None, Vec::new())) };
    let (writes, leaves) = unless_damaged(&key, baton_shard::read_head(home, &head), problems)?;
    let mut leaves = stream::iter(leaves).map(|key| fetch(store, key)).buffer_unordered(READS);
    let mut present = vec![key];
    while let Some((leaf, key)) = leaves.try_next().await? {
        match leaf {
            None => problems.push(damaged(key, MISSING)),
            Some(leaf) => {
                unless_damaged(&key, baton_shard::read_leaf(&key, &leaf), problems)?;
                present.push(key);
            }
        }
    }
    Ok((writes, present))
}

/// What is wrong with a head that its shard knew to have had so many writes.
pub async fn lack_in_head(store: &dyn Store, home: Id, writes: u64) -> Result<Option<Problem>> {
    let head = baton_shard::head_key(home);
    let lack = baton_shard::lack_in_head(home, get(store, &head).await?.as_deref(), writes);
    Ok(lack.map(|why| damaged(head, why)))
}

/// What a listing of the store has shown.
#[derive(Default)]
pub struct Listed {
    pub objects: u64,
    pub problems: Vec<Problem>,
    /// They have inodes in pages that the walk may not have read.
    pub homes: BTreeSet<Id>,
}

impl Listed {
    /// Reads the logs and all that belongs to them, and the file system's own objects.
    pub async fn check_logs(&mut self, store: &dyn Store) -> Result<()> {
        let prefixes =
            Vec::from_iter(PREFIXES.into_iter().filter(|it| !PAGE_PREFIXES.contains(it)));
        let (mut inventory, mut objects) = (Inventory::default(), 0);
        let note = |key: &str, body: &[u8]| {
            inventory.add(key, body);
            objects += 1;
        };
        self.read(store, list(store, &prefixes), note).await?;
        self.objects += objects;
        self.problems.extend(inventory.missing().into_iter().map(|key| damaged(key, MISSING)));
        let own = baton_server::damaged_objects(store).await?;
        self.problems.extend(own.into_iter().map(|(key, why)| damaged(key, why)));
        Ok(())
    }

    /// Reads the pages whose keys are not among those `walked`, and a few that are.
    pub async fn check_other_pages(&mut self, store: &dyn Store, mut walked: Sums) -> Result<()> {
        let (progress, mut keys) = (output::counter("pages listed"), list(store, &PAGE_PREFIXES));
        while let Some(key) = keys.try_next().await? {
            walked.add(key.as_bytes(), (), -1);
            self.objects += 1;
            progress.inc(1);
        }
        progress.finish_and_clear();
        let differing = walked.differing();
        let is_other = |key: &String| ready(differing.contains(&Bucket::of(key.as_bytes())));
        if !differing.is_empty() {
            self.read(store, list(store, &PAGE_PREFIXES).try_filter(is_other), |_, _| {}).await?;
        }
        Ok(())
    }

    /// Reads the pages again that were found damaged.
    pub async fn recheck(&mut self, store: &dyn Store, earlier: &[Problem]) -> Result<()> {
        let keys = earlier.iter().map(|problem| problem.subject.clone());
        let pages = keys.filter(|key| PAGE_PREFIXES.iter().any(|it| key.starts_with(it)));
        self.read(store, stream::iter(pages.map(Ok)), |_, _| {}).await
    }

    async fn read(
        &mut self,
        store: &dyn Store,
        keys: impl Stream<Item = Result<String>>,
        mut note: impl FnMut(&str, &[u8]),
    ) -> Result<()> {
        let progress = output::counter("stored objects checked");
        let objects = keys.map_ok(|key| fetch(store, key)).try_buffer_unordered(ADMIN_CLIENTS);
        let mut objects = std::pin::pin!(objects);
        while let Some((body, key)) = objects.try_next().await? {
            let Some(body) = body else { continue };
            progress.inc(1);
            note(&key, &body);
            let inodes = baton_shard::inodes_in(&key, &body);
            let inodes = unless_damaged(&key, inodes, &mut self.problems)?;
            self.homes.extend(inodes.first().map(|(id, _)| id.home()));
        }
        progress.finish_and_clear();
        Ok(())
    }
}
