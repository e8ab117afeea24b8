//! What is fixed when a file system is made or adopted.

use anyhow::{Context, bail, ensure};
use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Leases, Level, ShardId, Sites};
use baton_shard::Claim;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::stored::{self, Object};

pub(crate) const KEY: &str = "superblock";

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
    /// Only release 0.2.0 reads it.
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
        Ok(stored::get(store, KEY).await?.map(|(superblock, _)| superblock))
    }

    /// `change` may run many times.
    pub(crate) async fn update(
        store: &dyn Store,
        change: impl Fn(&mut Superblock),
    ) -> anyhow::Result<()> {
        loop {
            let found = stored::get::<Superblock>(store, KEY).await?;
            let (before, version) = found.context("the store's superblock is missing")?;
            let mut after = before.clone();
            change(&mut after);
            if after == before {
                return Ok(());
            }
            match stored::put(store, KEY, &after, Condition::Matches(version)).await {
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

/// A store without a superblock is new only if no server has ever run on it.
pub(crate) async fn refuse_if_used(store: &dyn Store, url: &str) -> anyhow::Result<()> {
    let claim = StoreOp::Get { key: Claim::key(ShardId(0)) };
    let is_used = stored::execute(store, claim).await? != StoreReply::Missing;
    // A rival's format may have finished, and its servers started, since the caller looked.
    ensure!(
        !is_used || Superblock::find(store).await?.is_some(),
        "{url} holds a file system whose superblock is missing; restore that object from a backup"
    );
    Ok(())
}
