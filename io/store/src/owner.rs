//! Which file system the blocks in a data store belong to.
//!
//! Any other would take those blocks for garbage, and delete them. So whoever opens a data store
//! looks at its owner first.

use std::sync::Arc;
use std::time::Duration;

use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Identity, Sites};
use serde::{Deserialize, Serialize};

use crate::rados::Rados;
use crate::s3::S3;
use crate::{Condition, OpenError, Store, StoreError, StoreOp, StoreReply};

const PROBE_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Owner {
    /// As in the superblock.
    pub id: u64,
    /// As in the superblock.
    pub generation: u64,
    /// The URL of the metadata. `None` if it is in the same store as the blocks.
    pub metadata: Option<String>,
    /// Where the metadata was when this was written.
    pub metadata_site: String,
    /// The ids of the earlier owners, whose metadata may be restored.
    pub earlier: Vec<u64>,
}

impl Owner {
    pub const KEY: &str = "data/owner";
}

/// Opens the data store of a running cluster. Here its URL may lead somewhere else than it does on
/// the servers, as with another `CEPH_CONF`. `sees` is as for [`is_shared`].
pub async fn open_data<F: Future<Output = Option<bool>>>(
    url: &str,
    cluster: &Identity,
    sees: impl FnOnce(u64) -> F,
) -> Result<Arc<dyn Store>, OpenError> {
    let (store, Sites { data, .. }) = crate::locate(url).await?;
    let read = store.execute(StoreOp::Get { key: Owner::KEY.into() }).await;
    let owner = match read {
        Ok(StoreReply::Found { body, .. }) => match unseal::<Owner>(Owner::KEY, &body) {
            Err(why @ Damaged::Newer(_)) => {
                return Err(OpenError::new(format!("cannot read {} in {url}: {why}", Owner::KEY)));
            }
            owner => owner.ok(),
        },
        Ok(_) => None,
        Err(error) => {
            return Err(OpenError {
                may_pass: matches!(error, StoreError::Unavailable(_)),
                why: format!("cannot read {} in {url}: {error}", Owner::KEY),
            });
        }
    };
    let found = match owner {
        Some(Owner { id, .. }) if id != cluster.id => format!("belongs to file system {id:016x}"),
        Some(_) if data != cluster.sites.data => "is a copy".into(),
        Some(_) => {
            return match is_no_namesake(&*store, cluster, sees).await {
                Ok(false) => Err(not_shared(url, cluster)),
                Ok(true) => Ok(store),
                Err(error) => Err(OpenError {
                    may_pass: true,
                    why: format!("cannot tell whether {url} is the servers' store: {error}"),
                }),
            };
        }
        None => format!("has no readable {}", Owner::KEY),
    };
    Err(OpenError::new(format!(
        "the servers run {cluster}, but here {url} leads to {data}, which {found}; \
         check this machine's CEPH_CONF, AWS_ENDPOINT or disks"
    )))
}

/// A bucket's copy at another endpoint has the site of its original, and so has an image of a whole
/// disk or Ceph cluster. Only a probe tells them apart.
pub async fn is_no_namesake<F: Future<Output = Option<bool>>>(
    store: &dyn Store,
    cluster: &Identity,
    sees: impl FnOnce(u64) -> F,
) -> Result<bool, StoreError> {
    if !is_a_bucket(&cluster.sites.data) {
        // The site all but proves it, so an outage keeps nobody from starting.
        let probe = tokio::time::timeout(PROBE_PATIENCE, is_shared(store, sees));
        return Ok(!matches!(probe.await, Ok(Ok(false))));
    }
    match is_shared(store, sees).await {
        // A full store must still be mounted, and so must one that we may only read.
        Err(StoreError::Full | StoreError::Refused(_)) => Ok(true),
        is_shared => is_shared,
    }
}

pub fn is_a_bucket(site: &str) -> bool {
    site.starts_with(S3::SITE)
}

pub fn is_a_pool(site: &str) -> bool {
    site.starts_with(Rados::SITE)
}

/// Whether a server finds what we write. `sees` asks one for the probe with some number.
pub async fn is_shared<F: Future<Output = Option<bool>>>(
    store: &dyn Store,
    sees: impl FnOnce(u64) -> F,
) -> Result<bool, StoreError> {
    let number = fastrand::u64(..);
    let (key, body) = (crate::probe_key(number), "probe".into());
    store.execute(StoreOp::Put { key: key.clone(), body, when: Condition::Always }).await?;
    let sees = sees(number).await;
    let _ = store.execute(StoreOp::Delete { key }).await;
    let why = "no server can read the data store; see `baton status`";
    sees.ok_or_else(|| StoreError::Unavailable(why.into()))
}

pub fn not_shared(url: &str, cluster: &Identity) -> OpenError {
    OpenError::new(format!(
        "the servers run {cluster}, but here {url} leads to a copy of their data store, or they to \
         a copy of ours; check this machine's CEPH_CONF, AWS_ENDPOINT or disks"
    ))
}
