//! The strikes against a shard's tasks, as the store has them. The shard's watchdog writes them.

use std::time::Duration;

use baton_protocol::{Id, ShardId, Timestamp, codec};
use baton_shard::{Action, Task};
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use serde::{Deserialize, Serialize};

use crate::stored;

/// Beyond this many, the oldest are forgotten.
const STRIKES_MAX: usize = 256;
/// A task is tried again after this long, in case its cause has gone. If not, that costs one server.
const STRIKE_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Longer than servers' clocks can differ.
const UNPROVEN_LIFE: Duration = Duration::from_secs(600);

/// One attempt at a task that aborted its server, or got stuck.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    /// Random, to tell attempts apart.
    pub number: u64,
    pub task: Task,
    pub at: Timestamp,
    /// Otherwise it has only spun for so long that its shard was given up, and may yet end.
    pub is_proven: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strikes(Vec<Strike>);

pub(crate) fn key(shard: ShardId) -> String {
    format!("quarantine/{shard}")
}

impl stored::Object for Strikes {}

impl Strikes {
    pub async fn read(store: &dyn Store, shard: ShardId) -> Result<Strikes, StoreError> {
        Ok(Strikes::read_for_swap(store, shard).await?.0)
    }

    /// A corrupt list counts as empty. That costs one more server, whose watchdog writes it anew.
    async fn read_for_swap(
        store: &dyn Store,
        shard: ShardId,
    ) -> Result<(Strikes, Condition), StoreError> {
        Ok(match stored::execute(store, StoreOp::Get { key: key(shard) }).await? {
            StoreReply::Found { body, version } => match codec::unseal(&key(shard), &body) {
                Err(codec::Damaged::Newer(why)) => return Err(stored::newer(&key(shard), why)),
                strikes => (strikes.unwrap_or_default(), Condition::Matches(version)),
            },
            _ => (Strikes::default(), Condition::Absent),
        })
    }

    /// Withdraws the strikes with these numbers, and adds `new`. It may be repeated.
    pub(crate) async fn replace(
        store: &dyn Store,
        shard: ShardId,
        withdrawn: &[u64],
        new: Option<Strike>,
    ) -> Result<(), StoreError> {
        let (Strikes(mut strikes), when) = Strikes::read_for_swap(store, shard).await?;
        strikes.retain(|strike| !withdrawn.contains(&strike.number));
        strikes.extend(new);
        strikes.drain(..strikes.len().saturating_sub(STRIKES_MAX));
        stored::put(store, &key(shard), &Strikes::unlike_any_before(strikes), when).await
    }

    /// The object stays, since a late copy of the write that created it would bring its strikes back.
    pub async fn clear(store: &dyn Store, shard: ShardId) -> Result<(), StoreError> {
        stored::replace(store, &key(shard), &Strikes::unlike_any_before(Vec::new())).await
    }

    /// On S3 a version is a hash of the contents, so a list that came back would let in a late swap. Each
    /// therefore has one strike with a new number, which expired long ago.
    fn unlike_any_before(mut strikes: Vec<Strike>) -> Strikes {
        let (at, task) =
            (Timestamp(0), Task { action: Action::Maintain, target: Id::ROOT, call: None });
        strikes.retain(|strike| strike.at != at);
        strikes.push(Strike { number: fastrand::u64(..), task, at, is_proven: false });
        Strikes(strikes)
    }

    /// The tasks that must not be tried now. A strike from a clock that was far ahead has expired too.
    pub fn fatal(&self, now: Timestamp) -> Vec<Task> {
        let mut fatal = Vec::new();
        for Strike { task, at, .. } in self.0.iter().filter(|it| it.is_proven) {
            if Duration::from_nanos(now.0.abs_diff(at.0)) < STRIKE_LIFE && !fatal.contains(task) {
                fatal.push(*task);
            }
        }
        fatal
    }

    pub(crate) fn unproven(&self, now: Timestamp) -> impl Iterator<Item = &Strike> {
        let is_recent =
            move |it: &Strike| Duration::from_nanos(now.0.abs_diff(it.at.0)) < UNPROVEN_LIFE;
        self.0.iter().filter(move |it| !it.is_proven && is_recent(it))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn no_list_of_strikes_comes_back() {
        let (directory, shard) = (tempfile::tempdir().unwrap(), ShardId(0));
        let store = &*baton_store::create(directory.path().to_str().unwrap()).await.unwrap();
        let body = async || match store.execute(StoreOp::Get { key: key(shard) }).await.unwrap() {
            StoreReply::Found { body, .. } => Some(body),
            _ => None,
        };
        let mut seen = std::collections::BTreeSet::from([body().await]);
        for _ in 0..3 {
            Strikes::replace(store, shard, &[], None).await.unwrap();
            assert!(seen.insert(body().await));
            Strikes::clear(store, shard).await.unwrap();
            assert!(seen.insert(body().await));
        }
    }

    #[test]
    fn a_strike_expires() {
        let task = Task { action: Action::WriteBack, target: Id::ROOT, call: None };
        let strikes = Strikes(vec![Strike { number: 1, task, at: Timestamp(0), is_proven: true }]);
        let life = STRIKE_LIFE.as_nanos() as i64;
        let fatal_at = |now| strikes.fatal(Timestamp(now)).len();
        assert_eq!([-life, 0, life - 1, life].map(fatal_at), [0, 1, 1, 0]);
    }
}
