//! `baton format`.

use std::time::Duration;

use anyhow::{bail, ensure};
use baton_net::clock;
use baton_net::security::Authority;
use baton_protocol::{Leases, Level};
use baton_store::{Condition, StoreError};

use crate::identity::ownership;
use crate::stored::need_of_keepers::set_need_of_keepers;
use crate::stored::superblock::{KEY, Superblock, refuse_if_used};
use crate::stored::{self, Roster, credentials};

/// A lease must outlast a few appends to the log.
const READ_LEASE_MIN: Duration = Duration::from_millis(200);

/// The superblock is written last, so a format that is interrupted can simply be run again.
/// If it `needs_keepers`, it admits no client until it has them.
pub async fn format(url: &str, leases: Leases, needs_keepers: bool) -> anyhow::Result<Superblock> {
    ensure!(leases.read >= READ_LEASE_MIN, "choose a --read-lease of at least {READ_LEASE_MIN:?}");
    ensure!(leases.write >= 2 * leases.read, "choose a --write-lease of at least two read leases");
    baton_store::create(url).await?;
    let (store, sites) = baton_store::locate(url).await?;
    let mut superblock = Superblock {
        id: fastrand::u64(..),
        generation: 0,
        earlier: Vec::new(),
        sites,
        is_unadopted: false,
        leases,
        has_witnesses: false,
        level: Level::WITHOUT_KEEPERS,
    };
    if Superblock::find(&*store).await?.is_none() {
        refuse_if_used(&*store, url).await?;
        // A rival's format may write its authority and its owner between our first two reads.
        let vacant = async || {
            let begun = credentials::find(&*store).await?.map(|authority| authority.cluster());
            ownership::check_vacant(&*store, begun, url).await?;
            ownership::check_halves(url, begun.as_slice()).await
        };
        if vacant().await.is_err() {
            vacant().await?;
        }
        baton_store::probe(&*store).await?;
        unless_lost(credentials::found(&*store, &Authority::new(superblock.id)?).await)?;
        // An earlier try may have got that far, and perhaps further.
        superblock.id = credentials::read(&*store).await?.cluster();
        ownership::found(&*store, &superblock, url).await?;
        unless_lost(Roster::found(&*store).await)?;
        set_need_of_keepers(&*store, needs_keepers).await?;
        for write in baton_shard::format(clock::wall()) {
            unless_lost(stored::execute(&*store, write).await.map(drop))?;
        }
        unless_lost(stored::put(&*store, KEY, &superblock, Condition::Absent).await)?;
    }
    if Superblock::find(&*store).await?.as_ref() != Some(&superblock) {
        bail!("{url} is formatted already: serve it with `baton server`, or format another URL");
    }
    Ok(superblock)
}

fn unless_lost(result: Result<(), StoreError>) -> Result<(), StoreError> {
    result.or_else(|error| if error == StoreError::Lost { Ok(()) } else { Err(error) })
}
