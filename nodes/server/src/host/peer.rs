//! Messages between shards. The cores resend what matters, so these may drop what does not fit.
//!
//! Large messages, which are the parts of a move, have a connection of their own. So a transaction
//! or an announcement never waits behind one. The offer opens that connection, or else the bundle would have to,
//! behind the handshakes of all the clients that have just been told of the move.

use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_net::greeting::Purpose;
use baton_net::{Connection, Error};
use baton_protocol::{ShardId, codec};
use baton_shard::{Input, PeerMessage};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};

use super::Command;
use crate::node::Node;

/// A bundle must be taken whatever its size, since its move cannot be undone. This is more than all
/// that a shard may keep in memory.
const MESSAGE_MAX: usize = u32::MAX as usize;
/// A longer message than this is bulk. It is also the most that is written in one batch.
const BATCH_BYTES: usize = 256 << 10;
const QUEUED_BYTES_MAX: usize = 8 << 20;
const QUEUED_BULK_BYTES_MAX: usize = 64 << 20;
const REDIAL: Duration = Duration::from_millis(20);

/// What one shard has to say to another. It follows that shard from host to host, through a relay
/// if need be.
pub struct Outbox {
    small: Queue<PeerMessage>,
    bulk: Queue<PeerMessage>,
}

impl Outbox {
    pub fn new(node: &Arc<Node>, from: ShardId, to: ShardId) -> Outbox {
        let [small, bulk] = [QUEUED_BYTES_MAX, QUEUED_BULK_BYTES_MAX].map(|bytes_max| {
            let (queue, queued) = Queue::new(bytes_max);
            tokio::spawn(speak(node.clone(), Route { from, to }, queued));
            queue
        });
        Outbox { small, bulk }
    }

    pub fn send(&mut self, message: PeerMessage) {
        let (bytes, bundle) = (codec::encoded_len(&message), message.bundle_number());
        let is_bulk = bytes > BATCH_BYTES || message.is_offer();
        let queue = if is_bulk { &mut self.bulk } else { &mut self.small };
        queue.push(message, bytes, bundle);
    }
}

/// Bounded by bytes, and without a second copy of a bundle whose first has yet to be written.
struct Queue<T> {
    sender: mpsc::UnboundedSender<Queued<T>>,
    room: Arc<Semaphore>,
    bytes_max: usize,
    /// The number of the last bundle, for as long as it is queued.
    bundle: Weak<u64>,
}

/// Dropping it gives its room back.
struct Queued<T> {
    message: T,
    _room: OwnedSemaphorePermit,
    _bundle: Option<Arc<u64>>,
}

impl<T> Queue<T> {
    fn new(bytes_max: usize) -> (Queue<T>, mpsc::UnboundedReceiver<Queued<T>>) {
        let ((sender, queued), room) = (mpsc::unbounded_channel(), Semaphore::new(bytes_max));
        (Queue { sender, room: Arc::new(room), bytes_max, bundle: Weak::new() }, queued)
    }

    /// A message that is larger than the whole queue is taken when the queue is empty.
    fn push(&mut self, message: T, bytes: usize, bundle: Option<u64>) {
        if self.bundle.upgrade().is_some_and(|queued| Some(*queued) == bundle) {
            return;
        }
        let bytes = (bytes + size_of::<T>()).min(self.bytes_max) as u32;
        let Ok(room) = self.room.clone().try_acquire_many_owned(bytes) else { return };
        let bundle = bundle.map(Arc::new).inspect(|it| self.bundle = Arc::downgrade(it));
        let _ = self.sender.send(Queued { message, _room: room, _bundle: bundle });
    }
}

#[derive(Clone, Copy)]
struct Route {
    from: ShardId,
    to: ShardId,
}

async fn speak(
    node: Arc<Node>,
    route: Route,
    mut queue: mpsc::UnboundedReceiver<Queued<PeerMessage>>,
) {
    while let Some(first) = queue.recv().await {
        if let Err(Error::Silent) = converse(&node, route, first, &mut queue).await {
            while queue.try_recv().is_ok() {}
        }
        tokio::time::sleep(REDIAL).await;
    }
}

async fn converse(
    node: &Node,
    Route { from, to }: Route,
    mut next: Queued<PeerMessage>,
    queue: &mut mpsc::UnboundedReceiver<Queued<PeerMessage>>,
) -> Result<(), Error> {
    let (sender, mut receiver) = node.dialer.dial_for(to, Purpose::Peer { from, to }).await?;
    loop {
        sender.queue(&next.message);
        if queue.is_empty() || sender.backlog() > BATCH_BYTES {
            receiver.drained().await?;
        }
        drop(next);
        next = tokio::select! {
            biased;
            Some(message) = queue.recv() => message,
            ended = receiver.recv() => return ended,
        };
    }
}

pub async fn listen(
    connection: Connection,
    from: ShardId,
    shard: mpsc::Sender<Command>,
) -> Result<(), Error> {
    let mut connection = connection.limit(MESSAGE_MAX);
    connection.adopt()?;
    loop {
        let input = Input::Peer { from, message: connection.recv().await? };
        shard.send(Command::Input(input)).await.map_err(|_| Error::Closed)?;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_bundle_is_not_queued_behind_its_own_copy() {
        let (mut queue, mut queued) = Queue::new(1000);
        (0..5).for_each(|_| queue.push("bundle", 100, Some(7)));
        assert_eq!(queued.len(), 1);

        let being_written = queued.try_recv().unwrap();
        queue.push("bundle", 100, Some(7));
        assert!(queued.is_empty());
        drop(being_written);
        queue.push("bundle", 100, Some(7));
        assert_eq!(queued.len(), 1);
    }

    #[test]
    fn a_queue_is_bounded_by_bytes_and_yet_takes_any_message_when_empty() {
        let (mut queue, mut queued) = Queue::new(1000);
        (0..100).for_each(|_| queue.push((), 400, None));
        queue.push((), 5000, None);
        assert_eq!(std::iter::from_fn(|| queued.try_recv().ok()).count(), 2);
        queue.push((), 5000, None);
        assert_eq!(queued.len(), 1);
    }
}
