//! What is fixed when a file system is made or adopted.

use std::time::Duration;

use anyhow::{Context, bail, ensure};
use baton_net::clock;
use baton_net::security::Authority;
use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Leases, Level, ShardId, Sites};
use baton_shard::Claim;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::objects::Object;
use crate::{Roster, credentials, objects, ownership};

pub(crate) const KEY: &str = "superblock";
/// A lease must outlast a few appends to the log.
const READ_LEASE_MIN: Duration = Duration::from_millis(200);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Superblock {
    /// Random, and drawn again by `baton adopt`, so that nothing mistakes another for this one.
    pub id: u64,
    /// Rises with every `baton adopt`.
    pub generation: u64,
    /// The ids that this metadata has had before.
    pub earlier: Vec<u64>,
    /// Where the store was when this was written.
    pub sites: Sites,
    /// It came there as a copy, which has been served and not adopted.
    pub is_unadopted: bool,
    pub leases: Leases,
    /// Whether shards answer early, once two other servers hold their edits.
    pub has_witnesses: bool,
    /// The cluster's. It is that of the seal, so a release that lacks it can read no further.
    #[serde(skip)]
    pub level: Level,
}

impl Object for Superblock {
    fn seal(&self, key: &str) -> Bytes {
        self.level.seal(key, self)
    }

    fn open(key: &str, object: &[u8]) -> Result<Superblock, Damaged> {
        let level = Level::FIRST.passed_by(key, object).unwrap_or_default();
        Ok(Superblock { level, ..unseal(key, object)? })
    }
}

impl Superblock {
    pub async fn find(store: &dyn Store) -> anyhow::Result<Option<Superblock>> {
        Ok(objects::get(store, KEY).await?.map(|(superblock, _)| superblock))
    }

    /// `change` may run many times.
    pub(crate) async fn update(
        store: &dyn Store,
        change: impl Fn(&mut Superblock),
    ) -> anyhow::Result<()> {
        loop {
            let found = objects::get::<Superblock>(store, KEY).await?;
            let (before, version) = found.context("the store's superblock is missing")?;
            let mut after = before.clone();
            change(&mut after);
            if after == before {
                return Ok(());
            }
            match objects::put(store, KEY, &after, Condition::Matches(version)).await {
                Err(StoreError::Lost) => {}
                result => return Ok(result?),
            }
        }
    }

    pub(crate) async fn read(store: &dyn Store, url: &str) -> anyhow::Result<Superblock> {
        let Some(superblock) = Superblock::find(store).await? else {
            refuse_if_used(store, url).await?;
            bail!("{url} is not formatted: check the URL, or run `baton format {url}`");
        };
        Ok(superblock)
    }
}

/// The superblock is written last, so a format that is interrupted can simply be run again.
pub async fn format(url: &str, leases: Leases, has_witnesses: bool) -> anyhow::Result<Superblock> {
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
        has_witnesses,
        level: Level::NEWEST,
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
        for write in baton_shard::format(clock::wall()) {
            unless_lost(objects::execute(&*store, write).await.map(drop))?;
        }
        unless_lost(objects::put(&*store, KEY, &superblock, Condition::Absent).await)?;
    }
    if Superblock::find(&*store).await?.as_ref() != Some(&superblock) {
        bail!("{url} is formatted already: serve it with `baton server`, or format another URL");
    }
    Ok(superblock)
}

/// A store without a superblock is new only if no server has ever run on it.
async fn refuse_if_used(store: &dyn Store, url: &str) -> anyhow::Result<()> {
    let claim = StoreOp::Get { key: Claim::key(ShardId(0)) };
    let is_used = objects::execute(store, claim).await? != StoreReply::Missing;
    // A rival's format may have finished, and its servers started, since the caller looked.
    ensure!(
        !is_used || Superblock::find(store).await?.is_some(),
        "{url} holds a file system whose superblock is missing; restore that object from a backup"
    );
    Ok(())
}

fn unless_lost(result: Result<(), StoreError>) -> Result<(), StoreError> {
    result.or_else(|error| if error == StoreError::Lost { Ok(()) } else { Err(error) })
}
