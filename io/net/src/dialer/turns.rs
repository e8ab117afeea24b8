//! Lets a process with thousands of sessions dial a shard for only so many at once.
//!
//! Otherwise all of their handshakes share its processors, all time out together, and all begin again.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::{SessionId, ShardId};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::CONNECT;

const AT_ONCE: usize = 64;

/// It ends when this is dropped, or soon by itself.
pub(super) type Turn = oneshot::Sender<()>;
type Waiting = BTreeMap<(ShardId, SessionId), oneshot::Sender<Turn>>;

#[derive(Default)]
pub(super) struct Turns {
    by_shard: Mutex<BTreeMap<ShardId, Arc<Semaphore>>>,
    waiting: Arc<Mutex<Waiting>>,
}

impl Turns {
    /// The session's place is kept by a task of its own. So a caller that is not run holds up no other, and
    /// one that gives up and asks again does not go to the back, where it could stay for ever.
    pub async fn take(&self, shard: ShardId, session: SessionId) -> Option<Turn> {
        let (begin, begun) = oneshot::channel();
        if self.waiting.lock().insert((shard, session), begin).is_none() {
            let new = || Arc::new(Semaphore::new(AT_ONCE));
            let turns = self.by_shard.lock().entry(shard).or_insert_with(new).clone();
            let waiting = self.waiting.clone();
            tokio::spawn(async move {
                let _permit = turns.acquire().await;
                let (turn, ended) = oneshot::channel();
                let begin = waiting.lock().remove(&(shard, session));
                _ = begin.expect("only this task removes it").send(turn);
                _ = timeout(CONNECT, ended).await;
            });
        }
        begun.await.ok()
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_session_that_keeps_giving_up_gets_its_turn_however_long_the_queue_stays() {
        let (turns, shard) = (Turns::default(), ShardId(0));
        let keep_dialling = async |number| loop {
            let _turn = turns.take(shard, SessionId(number)).await;
            tokio::time::sleep(CONNECT).await;
        };
        let impatient = async {
            for _ in 0..20 {
                if timeout(2 * CONNECT, turns.take(shard, SessionId(u64::MAX))).await.is_ok() {
                    return true;
                }
            }
            false
        };
        tokio::select! {
            biased;
            _ = join_all((1..=10 * AT_ONCE as u64).map(keep_dialling)) => unreachable!(),
            has_had_it = async { tokio::time::sleep(CONNECT).await; impatient.await } => assert!(has_had_it),
        }
    }
}
