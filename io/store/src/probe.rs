//! Finding out whether a store's conditional writes can be trusted. Some servers ignore a condition,
//! some only if the object is missing, and some check it and then write with no lock between.
//!
//! `format` races writers. A bucket can later be moved to another server, so each process also tries
//! the conditions one by one, before it first relies on one for metadata.

use async_trait::async_trait;
use futures::future::join_all;
use tokio::sync::OnceCell;

use crate::{
    Condition, Listing, OpenError, Share, Store, StoreError, StoreOp, StoreReply, StoreResult,
    Tour, Usage, Version, key,
};

const ROUNDS: usize = 10;
const RACERS: usize = 8;
const SWAP_CREATES: &str = "a swap created a missing object";

/// Races writers against each other on a scratch object, and refuses a store that lets two win.
pub async fn probe(store: &dyn Store) -> Result<(), OpenError> {
    // The data store may be another, and only its conditional write keeps it to one owner.
    for is_block in [false, true].repeat(ROUNDS) {
        let key = scratch_key(is_block);
        let verdict = round(store, &key).await;
        let deleted = store.execute(StoreOp::Delete { key }).await;
        verdict?;
        deleted.map_err(not_writable)?;
    }
    // RADOS keeps these in a way that an erasure-coded pool cannot.
    let key = format!("log/probe/{:016x}", fastrand::u64(..));
    let verdict = race(store, &key, "append", Condition::Absent, 1).await;
    let deleted = store.execute(StoreOp::Delete { key }).await;
    verdict.and(deleted.map_err(not_writable)).map(drop)
}

async fn round(store: &dyn Store, key: &str) -> Result<(), OpenError> {
    let created = race(store, key, "create", Condition::Absent, 1).await?;
    let swapped = race(store, key, "swap", Condition::Matches(created.clone()), 1).await?;
    race(store, key, "late create", Condition::Absent, 0).await?;
    let last = race(store, key, "late swap", Condition::Matches(created), 0).await?;
    if last != swapped {
        return Err(untrustworthy("a refused write took effect"));
    }
    store.execute(StoreOp::Delete { key: key.into() }).await.map_err(not_writable)?;
    // The late swap of a directory's head must not bring a removed directory back.
    if wins(store, key, "swap", Condition::Matches(last)).await.map_err(not_writable)? {
        return Err(untrustworthy(SWAP_CREATES));
    }
    race(store, key, "second create", Condition::Absent, 1).await.map(drop)
}

/// Which condition the store ignores, if any. This finds no fault that takes a race.
async fn ignored_condition(
    store: &dyn Store,
    key: &str,
) -> Result<Option<&'static str>, StoreError> {
    let no_version = || Condition::Matches(Version("0".repeat(32)));
    Ok(if wins(store, key, "swap", no_version()).await? {
        Some(SWAP_CREATES)
    } else if !wins(store, key, "create", Condition::Absent).await? {
        Some("a create of a missing object lost")
    } else if wins(store, key, "late create", Condition::Absent).await? {
        Some("a create replaced an object")
    } else if wins(store, key, "late swap", no_version()).await? {
        Some("a swap replaced another version")
    } else {
        None
    })
}

/// Whether the store says that the write has won, or shows it.
async fn wins(
    store: &dyn Store,
    key: &str,
    sent: &'static str,
    when: Condition,
) -> Result<bool, StoreError> {
    match store.execute(StoreOp::Put { key: key.into(), body: sent.into(), when }).await {
        Err(StoreError::Lost) => {}
        written => return written.map(|_| true),
    }
    let stored = store.execute(StoreOp::Get { key: key.into() }).await?;
    Ok(matches!(stored, StoreReply::Found { body, .. } if body == sent))
}

/// A store that is sent no conditional write of metadata until it has been seen to honour them.
pub struct Checked<S> {
    store: S,
    verdict: OnceCell<Option<&'static str>>,
}

impl<S: Store> Checked<S> {
    pub fn new(store: S) -> Checked<S> {
        Checked { store, verdict: OnceCell::new() }
    }
}

#[async_trait]
impl<S: Store> Store for Checked<S> {
    async fn execute(&self, op: StoreOp) -> StoreResult {
        if let StoreOp::Put { key, when, .. } = &op
            && *when != Condition::Always
            && !key::is_block(key)
            && let Some(flaw) = self.flaw(key).await?
        {
            return Err(StoreError::Refused(flaw.to_string()));
        }
        self.store.execute(op).await
    }

    async fn duplicate(&self, block: crate::Duplicate) -> Result<bool, StoreError> {
        self.store.duplicate(block).await
    }

    fn list(&self, prefix: &str) -> Listing {
        self.store.list(prefix)
    }

    fn tour(&self, prefix: &str, from: &str, share: Share) -> Tour {
        self.store.tour(prefix, from, share)
    }

    async fn usage(&self) -> Result<Usage, StoreError> {
        self.store.usage().await
    }

    async fn metadata_usage(&self) -> Result<Usage, StoreError> {
        self.store.metadata_usage().await
    }

    async fn keep_reserve(&self) -> Result<(), StoreError> {
        self.store.keep_reserve().await
    }

    async fn flaw(&self, beside: &str) -> Result<Option<OpenError>, StoreError> {
        let check = || async {
            let key = scratch_key(key::is_block(beside));
            let verdict = ignored_condition(&self.store, &key).await;
            let _ = self.store.execute(StoreOp::Delete { key }).await;
            verdict
        };
        Ok(self.verdict.get_or_try_init(check).await?.map(untrustworthy))
    }
}

fn scratch_key(is_block: bool) -> String {
    let key = if is_block { probe_key } else { metadata_probe_key };
    key(fastrand::u64(..))
}

/// Returns the object's version after the race.
async fn race(
    store: &dyn Store,
    key: &str,
    kind: &str,
    when: Condition,
    winners: usize,
) -> Result<Version, OpenError> {
    let bodies: Vec<_> = (0..RACERS).map(|racer| format!("{kind} {racer}")).collect();
    let put = |body: &String| StoreOp::Put {
        key: key.into(),
        body: body.clone().into(),
        when: when.clone(),
    };
    let outcomes = join_all(bodies.iter().map(|body| store.execute(put(body)))).await;
    let stored = store.execute(StoreOp::Get { key: key.into() }).await.map_err(not_writable)?;

    let mut won = 0;
    for (outcome, sent) in outcomes.into_iter().zip(&bodies) {
        // A write that was retried can lose to itself, so being the one stored counts as winning.
        let is_stored = matches!(&stored, StoreReply::Found { body, .. } if body == sent);
        match outcome {
            Ok(_) if !is_stored => {
                return Err(untrustworthy(&format!("a {kind} won, yet is gone")));
            }
            Ok(_) | Err(StoreError::Lost) => won += usize::from(is_stored),
            Err(error) => return Err(not_writable(error)),
        }
    }
    match stored {
        StoreReply::Found { version, .. } if won == winners => Ok(version),
        _ => Err(untrustworthy(&format!("a {kind} had {won} winners, not {winners}"))),
    }
}

fn untrustworthy(what: &str) -> OpenError {
    OpenError::new(format!(
        "this store lacks atomic conditional writes ({what}). One that ignores conditional writes \
         would lose data: use a directory, RADOS, or an S3 server that honours If-Match and \
         If-None-Match"
    ))
}

fn not_writable(error: StoreError) -> OpenError {
    OpenError::new(format!(
        "cannot write to the store ({error}): check its health and our permissions"
    ))
}

/// Whether the store that holds the blocks answers a tiny read. The key is chosen at random, and
/// need not exist, so that one frozen daemon holds up few of these reads.
pub async fn answers(store: &dyn Store) -> bool {
    let key = format!("{}{}", key::PROBES, fastrand::u8(..));
    let read = store.execute(StoreOp::GetRange { key, offset: 0, len: 1 }).await;
    !matches!(read, Err(StoreError::Unavailable(_)))
}

/// A scratch object among the blocks.
pub fn probe_key(number: u64) -> String {
    format!("{}{number:016x}", key::PROBES)
}

/// A scratch object among the metadata.
pub fn metadata_probe_key(number: u64) -> String {
    format!("probe/{number:016x}")
}
