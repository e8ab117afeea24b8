//! What is fixed when a file system is made.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_net::clock;
use baton_net::security::Authority;
use baton_protocol::Leases;
use baton_store::{Condition, Store, StoreError};
use serde::{Deserialize, Serialize};

use crate::{credentials, objects};

const KEY: &str = "superblock";
/// Holds the id of the one file system that has its blocks in this store. The sweep of any other
/// would take them all for garbage.
const OWNER: &str = "data/owner";
/// A lease must outlast a few appends to the log.
const READ_LEASE_MIN: Duration = Duration::from_millis(200);

/// Its seal holds the format's version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Random, so that a client never mistakes another cluster for this one.
    pub id: u64,
    pub leases: Leases,
}

impl Superblock {
    pub async fn find(store: &dyn Store) -> anyhow::Result<Option<Superblock>> {
        Ok(objects::get(store, KEY).await?.map(|(superblock, _)| superblock))
    }

    pub async fn read(store: &dyn Store, url: &str) -> anyhow::Result<Superblock> {
        let advice =
            || format!("{url} is not formatted: check the URL, or run `baton format {url}`");
        let superblock = Superblock::find(store).await?.with_context(advice)?;
        ensure!(
            owner(store).await? == Some(superblock.id),
            "the data store in {url} is not this file system's: give the URL that was formatted"
        );
        Ok(superblock)
    }
}

/// The superblock is written last, so a format that is interrupted can simply be run again.
pub async fn format(url: &str, leases: Leases) -> anyhow::Result<Superblock> {
    ensure!(leases.read >= READ_LEASE_MIN, "choose a --read-lease of at least {READ_LEASE_MIN:?}");
    ensure!(leases.write >= 2 * leases.read, "choose a --write-lease of at least two read leases");
    let store = baton_store::create(url).await?;
    let mut superblock = Superblock { id: fastrand::u64(..), leases };
    if Superblock::find(&*store).await?.is_none() {
        baton_store::probe(&*store).await?;
        unless_lost(credentials::found(&*store, &Authority::new(superblock.id)?).await)?;
        // An earlier try may have got that far, and perhaps further.
        superblock.id = credentials::read(&*store).await?.cluster();
        unless_lost(objects::put(&*store, OWNER, &superblock.id, Condition::Absent).await)?;
        ensure!(
            owner(&*store).await? == Some(superblock.id),
            "another file system keeps its data in that store; give each a store of its own"
        );
        unless_lost(objects::execute(&*store, baton_shard::format(clock::wall())).await.map(drop))?;
        unless_lost(objects::put(&*store, KEY, &superblock, Condition::Absent).await)?;
    }
    if Superblock::find(&*store).await? != Some(superblock) {
        bail!("{url} is formatted already: serve it with `baton server`, or format another URL");
    }
    Ok(superblock)
}

async fn owner(store: &dyn Store) -> anyhow::Result<Option<u64>> {
    Ok(objects::get(store, OWNER).await?.map(|(id, _)| id))
}

fn unless_lost(result: Result<(), StoreError>) -> Result<(), StoreError> {
    result.or_else(|error| if error == StoreError::Lost { Ok(()) } else { Err(error) })
}
