//! A server reads or writes one block for a client that cannot reach the store itself.

use baton_protocol::store::{StoreError, StoreOp, StoreReply, StoreResult, Version};
use baton_protocol::{BlockId, Id, WINDOW};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::greeting::Purpose;
use crate::{Dialer, Error, Server};

/// A block, its checksums, and room to spare.
pub const CARRIED_MAX: usize = WINDOW as usize + (64 << 10);

/// It names a block and not a key, so that no metadata can be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlockProxy {
    pub file: Id,
    pub block: BlockId,
    /// Offset and length. `None` for a write, whose body follows once the server has room for it.
    pub read: Option<(u64, u64)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proxied {
    Found(Bytes),
    Missing,
    Written,
    Failed(StoreError),
}

impl From<StoreResult> for Proxied {
    fn from(result: StoreResult) -> Proxied {
        match result {
            Ok(StoreReply::Found { body, .. }) => Proxied::Found(body),
            Ok(StoreReply::Missing | StoreReply::Deleted) => Proxied::Missing,
            Ok(StoreReply::Written(_)) => Proxied::Written,
            Err(error) => Proxied::Failed(error),
        }
    }
}

impl Dialer {
    /// Has `server` put a block, or get a range of one. Fails unless the store has answered it.
    pub async fn carry(&self, server: &Server, op: &StoreOp) -> Result<StoreResult, Error> {
        let (key, read, body) = match op {
            StoreOp::GetRange { key, offset, len } => (key, Some((*offset, *len)), None),
            StoreOp::Put { key, body, .. } => (key, None, Some(body)),
            StoreOp::Get { .. } | StoreOp::Delete { .. } => return Err(Error::Junk),
        };
        let (file, block) = BlockId::from_key(key).ok_or(Error::Junk)?;
        let connection = self.call(server, Purpose::BlockProxy(BlockProxy { file, block, read }));
        let mut connection = connection.await?.limit(CARRIED_MAX);
        if let Some(body) = body {
            connection.send(body).await?;
        }
        let version = Version(String::new());
        Ok(match connection.recv().await? {
            Proxied::Found(body) => Ok(StoreReply::Found { body, version }),
            Proxied::Missing => Ok(StoreReply::Missing),
            Proxied::Written => Ok(StoreReply::Written(version)),
            Proxied::Failed(StoreError::Unavailable(why)) => return Err(Error::Refused(why)),
            Proxied::Failed(error) => Err(error),
        })
    }
}
