//! Compares a log in the store with a mark, and leaves word there if the log has gone back.

use std::time::Duration;

use baton_protocol::ShardId;
use baton_protocol::codec::unseal;
use baton_shard::{Claim, Index, Mark, end_key, log_end_copy_key, record_key};
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply, Version};
use bytes::Bytes;

use crate::stored;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Or it has been trimmed since, and nothing tells against it.
    Reached,
    Short,
    /// It has gone back, and grown again.
    Forked,
}

#[derive(Clone, Copy)]
pub struct Comparison<'a> {
    pub store: &'a dyn Store,
    pub shard: ShardId,
    pub mark: Mark,
}

impl Comparison<'_> {
    pub async fn verdict(self) -> Result<Verdict, StoreError> {
        let Comparison { shard, mark, .. } = self;
        if mark.position == 0 {
            return Ok(Verdict::Reached);
        }
        if let Some(key) = mark.fence.map(|it| record_key(shard, it.position))
            && let Some((record, _)) = self.read(&key).await?
            && mark.has_lost_its_fence_to(&key, &record)
        {
            return Ok(Verdict::Forked);
        }
        let mut verdict = Verdict::Short;
        for at in mark.last_positions().rev() {
            let key = record_key(shard, at);
            match self.read(&key).await?.and_then(|(it, _)| mark.is_contradicted_by(at, &key, &it))
            {
                Some(false) => return Ok(Verdict::Reached),
                // Unless it is a late append in a position that our fence has skipped.
                Some(true) => verdict = Verdict::Forked,
                None => {}
            }
        }
        // In this order, since a claim tells of a checkpoint before the records behind that are deleted.
        let key = Claim::key(shard);
        let claim = self.read(&key).await?.map(|(it, _)| unseal::<Claim>(&key, &it).ok());
        // No shard starts on a claim that is corrupt.
        let is_trimmed =
            claim.is_some_and(|it| it.is_none_or(|it| it.replay_from() >= mark.position));
        // The keepers vouch for a log that has an index, and its last records are no objects.
        let is_replicated = !is_trimmed && self.read(&Index::key(shard)).await?.is_some();
        Ok(if is_trimmed || is_replicated { Verdict::Reached } else { verdict })
    }

    /// Keeps everybody from serving a log that has not reached the mark. One that is merely short can still be
    /// repaired, so it is only watched for a `read_lease`, in which any owner would extend it.
    pub async fn object(self, read_lease: Duration) -> Result<(), StoreError> {
        let stop_its_owner = async {
            let key = end_key(self.shard);
            let earlier = self.read(&key).await?;
            for _ in 0..8 {
                let both = earlier.clone().zip(self.read(&key).await?);
                let is_undercut =
                    both.is_some_and(|(a, b)| self.mark.is_undercut(&key, &a.0, &b.0));
                match self.verdict().await? {
                    Verdict::Reached => break,
                    Verdict::Short if !is_undercut => tokio::time::sleep(read_lease / 8).await,
                    _ => return self.swap(&key, Mark::objection).await,
                }
            }
            Ok(())
        };
        let anchor = log_end_copy_key(self.shard);
        let (anchored, stopped) = tokio::join!(self.swap(&anchor, Mark::end_copy), stop_its_owner);
        anchored.and(stopped)
    }

    async fn swap(
        self,
        key: &str,
        new: fn(Mark, &str, Option<&[u8]>) -> Option<Bytes>,
    ) -> Result<(), StoreError> {
        loop {
            let (present, version) = self.read(key).await?.unzip();
            let Some(body) = new(self.mark, key, present.as_deref()) else { return Ok(()) };
            let when = version.map_or(Condition::Absent, Condition::Matches);
            match stored::execute(self.store, StoreOp::Put { key: key.into(), body, when }).await {
                Err(StoreError::Lost) => {}
                outcome => return outcome.map(drop),
            }
        }
    }

    async fn read(self, key: &str) -> Result<Option<(Bytes, Version)>, StoreError> {
        match stored::execute(self.store, StoreOp::Get { key: key.into() }).await? {
            StoreReply::Found { body, version } => Ok(Some((body, version))),
            _ => Ok(None),
        }
    }
}
