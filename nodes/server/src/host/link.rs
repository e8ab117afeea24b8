//! What one client has sent and its shard has yet to take.
//!
//! A link is read only a little ahead, and not at all while its client is far behind with the answers.
//! A client that sends too much therefore fills its own socket, and slows down.

use std::collections::VecDeque;
use std::pin::Pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};

use baton_net::{Error, Receiver, Sender};
use baton_protocol::flow::{IN_FLIGHT_MAX, REPLY_WINDOW_BYTES};
use baton_protocol::message::{MESSAGE_MAX, ToClient, ToShard};
use baton_shard::LinkId;

const READ_AHEAD_BYTES: usize = 64 << 10;
/// The window for replies keeps an honest client's backlog below this, so its renewals are always read.
const BACKLOG_BYTES: usize = 2 * REPLY_WINDOW_BYTES + MESSAGE_MAX;
/// Room for this many messages is kept while the link is idle.
const IDLE_ROOM: usize = 4;
/// Fewer links than this are not worth a thread.
const LINKS_PER_THREAD: usize = 250;
const FLUSHING_THREADS_MAX: usize = 6;

/// Each link takes a system call, and a revocation or a move's notice goes to thousands at once.
pub fn flush_all(senders: &[Sender<ToClient>]) {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| std::thread::available_parallelism().map_or(1, usize::from));
    let flush = |senders: &[Sender<ToClient>]| senders.iter().for_each(Sender::flush);
    let threads = (senders.len() / LINKS_PER_THREAD).min(FLUSHING_THREADS_MAX).min(*CORES);
    if threads < 2 {
        return flush(senders);
    }
    std::thread::scope(|scope| {
        for share in senders.chunks(senders.len().div_ceil(threads)) {
            if std::thread::Builder::new().spawn_scoped(scope, move || flush(share)).is_err() {
                flush(share);
            }
        }
    });
}

pub struct Inbox {
    pub id: LinkId,
    pub credential: u64,
    receiver: Receiver<ToShard>,
    /// Each with its length on the wire. Lease traffic is at the front.
    queue: VecDeque<(ToShard, usize)>,
    lease_traffic: usize,
    queued_bytes: usize,
    /// Why nothing more will come.
    pub end: Option<Error>,
}

impl Inbox {
    pub fn new(id: LinkId, credential: u64, receiver: Receiver<ToShard>) -> Box<Inbox> {
        let queue = VecDeque::new();
        Box::new(Inbox {
            id,
            credential,
            receiver,
            queue,
            lease_traffic: 0,
            queued_bytes: 0,
            end: None,
        })
    }

    pub fn pop(&mut self) -> Option<ToShard> {
        let (message, bytes) = self.queue.pop_front()?;
        self.queued_bytes -= bytes;
        self.lease_traffic = self.lease_traffic.saturating_sub(1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_ROOM);
        }
        Some(message)
    }

    pub fn is_empty(&self) -> bool {
        self.queue.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.queued_bytes
    }

    fn poll_fill(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        if self.receiver.backlog() > BACKLOG_BYTES {
            ready!(self.receiver.poll_drained(cx))?;
        }
        // Twice the requests in flight, so that a renewal behind all of them is seen.
        while self.queue.len() < 2 * IN_FLIGHT_MAX && self.queued_bytes < READ_AHEAD_BYTES {
            match self.receiver.poll_recv(cx)? {
                Poll::Ready(message) => self.push(message),
                Poll::Pending if self.queue.is_empty() => return Poll::Pending,
                Poll::Pending => break,
            }
        }
        Poll::Ready(Ok(()))
    }

    /// A renewal or an acknowledgement depends on no request before it, and others wait for it.
    fn push(&mut self, message: ToShard) {
        let bytes = self.receiver.last_length();
        self.queued_bytes += bytes;
        if let ToShard::Renew { .. } | ToShard::Revoked { .. } | ToShard::Ack { .. } = message {
            self.queue.insert(self.lease_traffic, (message, bytes));
            self.lease_traffic += 1;
        } else {
            self.queue.push_back((message, bytes));
        }
    }
}

/// Gives the inbox back when there is something in it, or when it has ended.
pub struct Waiting(Option<Box<Inbox>>);

impl From<Box<Inbox>> for Waiting {
    fn from(inbox: Box<Inbox>) -> Waiting {
        Waiting(Some(inbox))
    }
}

impl Future for Waiting {
    type Output = Box<Inbox>;

    fn poll(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<Box<Inbox>> {
        let inbox = self.0.as_mut().expect("not polled again once ready");
        if inbox.end.is_none() {
            inbox.end = ready!(inbox.poll_fill(cx)).err();
        }
        Poll::Ready(self.0.take().expect("seen above"))
    }
}
