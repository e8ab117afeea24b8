//! Lets a process with thousands of sessions greet a server for only so many at once.
//!
//! Otherwise all of their handshakes share its processors, all time out together, and all begin again.

use std::collections::BTreeMap;
use std::sync::Arc;

use baton_protocol::ShardId;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, oneshot};
use tokio::time::timeout;

use super::CONNECT;

const AT_ONCE: usize = 64;

/// By server.
#[derive(Default)]
pub(super) struct Turns(Mutex<BTreeMap<ShardId, Arc<Semaphore>>>);

impl Turns {
    /// The turn ends when the result is dropped, or soon by itself. It is kept by a task of its own, so
    /// a caller that is not run holds up no other.
    pub async fn take(&self, server: ShardId) -> oneshot::Sender<()> {
        let new = || Arc::new(Semaphore::new(AT_ONCE));
        let turns = self.0.lock().entry(server).or_insert_with(new).clone();
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        tokio::spawn(async move {
            let _turn = turns.acquire().await;
            _ = (begin.send(()), timeout(CONNECT, ended).await);
        });
        _ = begun.await;
        end
    }
}
