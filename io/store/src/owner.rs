//! Which file system the blocks in a data store belong to.
//!
//! Any other would take those blocks for garbage, and delete them. So whoever opens a data store
//! looks at its owner first.

use std::sync::Arc;

use baton_protocol::codec::{Damaged, unseal};
use baton_protocol::{Identity, Sites};
use serde::{Deserialize, Serialize};

use crate::{OpenError, Store, StoreError, StoreOp, StoreReply, Vouched};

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
/// the servers, as with another `CEPH_CONF`. `sees` is as for [`Vouched`].
pub async fn open_data<F: Future<Output = Option<bool>> + Send + 'static>(
    url: &str,
    cluster: &Identity,
    sees: impl Fn(u64) -> F + Send + Sync + 'static,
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
            let vouched = Vouched::new(store, url, sees);
            // A store that is full, or that we may only read, must still be mounted.
            return match vouched.is_original().await {
                Ok(false) => Err(vouched.found_a_copy().await),
                Ok(true) | Err(_) => Ok(Arc::new(vouched)),
            };
        }
        None => format!("has no readable {}", Owner::KEY),
    };
    Err(OpenError::new(format!(
        "the servers run {cluster}, but here {url} leads to {data}, which {found}; \
         check this machine's CEPH_CONF, AWS_ENDPOINT or disks"
    )))
}
