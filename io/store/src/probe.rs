//! Finding out whether a store's conditional writes can be trusted. Some servers ignore the
//! condition, and some check it and then write with no lock between.

use futures::future::join_all;

use crate::{Condition, OpenError, Store, StoreError, StoreOp, StoreReply, Version, key};

const ROUNDS: usize = 10;
const RACERS: usize = 8;

/// Races writers against each other on a scratch object, and refuses a store that lets two win.
pub async fn probe(store: &dyn Store) -> Result<(), OpenError> {
    // The data store may be another, and only its conditional write keeps it to one owner.
    for prefix in ["probe/", key::PROBES].repeat(ROUNDS) {
        let key = format!("{prefix}{:016x}", fastrand::u64(..));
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
    if last == swapped { Ok(()) } else { Err(untrustworthy("a refused write took effect")) }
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
        "this store lacks atomic conditional writes ({what}), and would lose data: use a \
         directory, RADOS, or an S3 server that honours If-Match and If-None-Match"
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
