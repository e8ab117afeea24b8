//! The strikes against a shard's tasks, as the store has them. The shard's watchdog writes them.

use baton_protocol::{ShardId, codec};
use baton_shard::Task;
use baton_store::{Condition, Store, StoreError, StoreOp, StoreReply};
use serde::{Deserialize, Serialize};

use crate::objects;

/// Beyond this many, the oldest are forgotten.
const STRIKES_MAX: usize = 256;

/// One attempt at a task that was still running when its server died.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strike {
    /// Random, to tell attempts apart.
    pub number: u64,
    pub task: Task,
    /// The task was seen to abort or to be stuck. Otherwise it was only slow.
    pub is_certain: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Strikes(Vec<Strike>);

fn key(shard: ShardId) -> String {
    format!("quarantine/{shard}")
}

impl Strikes {
    pub async fn read(store: &dyn Store, shard: ShardId) -> Result<Strikes, StoreError> {
        Ok(Strikes::read_for_swap(store, shard).await?.0)
    }

    /// A corrupt list counts as empty. That costs one more server, whose watchdog writes it anew.
    async fn read_for_swap(
        store: &dyn Store,
        shard: ShardId,
    ) -> Result<(Strikes, Condition), StoreError> {
        Ok(match objects::execute(store, StoreOp::Get { key: key(shard) }).await? {
            StoreReply::Found { body, version } => {
                (codec::unseal(&key(shard), &body).unwrap_or_default(), Condition::Matches(version))
            }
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
        objects::put(store, &key(shard), &Strikes(strikes), when).await
    }

    pub async fn clear(store: &dyn Store, shard: ShardId) -> Result<(), StoreError> {
        objects::execute(store, StoreOp::Delete { key: key(shard) }).await.map(drop)
    }

    /// The tasks that must not be tried again.
    pub fn fatal(&self) -> Vec<Task> {
        let mut fatal = Vec::new();
        for (at, Strike { task, is_certain, .. }) in self.0.iter().enumerate() {
            let is_second = self.0[..at].iter().any(|earlier| earlier.task == *task);
            if (*is_certain || is_second) && !fatal.contains(task) {
                fatal.push(*task);
            }
        }
        fatal
    }
}
