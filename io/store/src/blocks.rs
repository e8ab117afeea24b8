//! Creating a file's block, from its bytes or from another block. Neither replaces an object.

use baton_protocol::{Original, block};
use bytes::Bytes;

use crate::{Condition, Store, StoreError, StoreOp, StoreReply};

/// A block, and the key that is to have the same bytes.
#[derive(Clone, Debug)]
pub struct Duplicate {
    pub from: String,
    pub to: String,
    /// Of the object.
    pub len: u64,
}

impl Duplicate {
    /// What takes the same place in a queue.
    pub(crate) fn as_put(&self) -> StoreOp {
        StoreOp::Put { key: self.to.clone(), body: Bytes::new(), when: Condition::Absent }
    }
}

/// It succeeds if the very same bytes are there already, as they are when a client has tried again, or has
/// tried by two gateways at once.
pub async fn create_block(store: &dyn Store, key: String, body: Bytes) -> Result<(), StoreError> {
    let put = StoreOp::Put { key: key.clone(), body: body.clone(), when: Condition::Absent };
    match store.execute(put).await {
        Err(StoreError::Lost) => {}
        result => return result.map(drop),
    }
    match read(store, &key, body.len() as u64).await? {
        Some(present) if present == body => Ok(()),
        Some(_) => Err(StoreError::Refused(format!("{key} exists, and is never replaced"))),
        None => Err(StoreError::Unavailable(format!("{key} was deleted meanwhile"))),
    }
}

/// Returns false if the original is missing or damaged.
pub async fn copy_block(
    store: &dyn Store,
    original: Original,
    key: String,
) -> Result<bool, StoreError> {
    let (from, len) = (original.block.key(original.file), original.object_len());
    if store.duplicate(Duplicate { from: from.clone(), to: key.clone(), len }).await? {
        return Ok(true);
    }
    let stripes = block::stripes(0..original.len.into());
    let is_whole = |it: &Bytes| {
        it.len() as u64 == len
            && block::decode(original.hash, stripes, original.len, it.clone()).is_ok()
    };
    match read(store, &from, len).await?.filter(is_whole) {
        Some(body) => create_block(store, key, body).await.map(|()| true),
        None => Ok(false),
    }
}

/// With one byte more if the object is longer.
async fn read(store: &dyn Store, key: &str, len: u64) -> Result<Option<Bytes>, StoreError> {
    let get = StoreOp::GetRange { key: key.into(), offset: 0, len: len + 1 };
    Ok(match store.execute(get).await? {
        StoreReply::Found { body, .. } => Some(body),
        _ => None,
    })
}
