//! One client's link: what it has sent and its shard has yet to take, and what its socket has yet to.
//!
//! A link is read only a little ahead, and not at all while its client is far behind with the answers.
//! A client that sends too much therefore fills its own socket, and slows down.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker, ready};
use std::time::Duration;

use baton_net::greeting::Peer;
use baton_net::{Connection, Error, Receiver, Sender};
use baton_protocol::flow::{IN_FLIGHT_MAX, REPLY_WINDOW_BYTES, SMALL_BYTES};
use baton_protocol::message::{MESSAGE_MAX, Reply, ToClient, ToShard};
use baton_protocol::{Seq, SessionId, Tick};
use baton_shard::LinkId;
use tokio::sync::mpsc;

use crate::memory::Seat;

/// Twice the requests in flight, so that a renewal behind all of them is seen.
const READ_AHEAD: usize = 2 * IN_FLIGHT_MAX;
const READ_AHEAD_BYTES: usize = READ_AHEAD * size_of::<ToShard>() + (64 << 10);
/// The window for replies keeps an honest client's backlog below this, so its renewals are always read.
const BACKLOG_BYTES: usize = 2 * REPLY_WINDOW_BYTES + MESSAGE_MAX;
/// The most that is written to one link, or read from it, before others get the thread.
const PACE_BYTES: usize = 64 << 10;
/// Room for this many messages is kept while the link is idle.
const IDLE_ROOM: usize = 4;

pub struct Link {
    pub name: String,
    pub credential: u64,
    pub session: SessionId,
    pub peer: Peer,
    sender: Sender<ToClient>,
    receiver: Receiver<ToShard>,
    /// Asks the driver for a visit.
    bell: Waker,
    /// Each with the memory that it takes. Lease traffic is at the front.
    queue: VecDeque<(ToShard, usize)>,
    lease_traffic: usize,
    queued_bytes: usize,
    /// The length of a long message that has been given room, and has yet to arrive whole.
    expected_bytes: usize,
    /// Why nothing more will come.
    end: Option<Error>,
    /// The one request whose latency is being measured, and when it was taken.
    timed: Option<(Seq, Tick)>,
    _seat: Seat,
}

/// Whether the link's credential may hold more, of each kind.
#[derive(Clone, Copy)]
pub struct Room {
    pub for_requests: bool,
    pub for_replies: bool,
}

/// The memory that a link's messages take.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Weight {
    pub requests: usize,
    pub replies: usize,
}

/// Why a link has stopped reading.
#[derive(Clone, Copy, PartialEq)]
pub enum Pause {
    /// It rings when its socket is ready.
    Socket,
    /// It has read far enough ahead, or has ended.
    Enough,
    /// The next message is long, and its credential has no room for it.
    Room,
}

struct Bell(LinkId, mpsc::UnboundedSender<LinkId>);

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        let _ = self.1.send(self.0);
    }
}

impl Link {
    /// It sends its id to `rung` whenever it wants a visit, but only once it has had its first.
    pub fn new(
        (id, (session, name), credential): (LinkId, (SessionId, String), u64),
        (connection, seat): (Connection, Seat),
        rung: mpsc::UnboundedSender<LinkId>,
    ) -> Link {
        let peer = connection.peer.clone();
        let (sender, receiver) = connection.limit(MESSAGE_MAX).pace(PACE_BYTES).split();
        Link {
            name,
            credential,
            session,
            peer,
            sender,
            receiver,
            bell: Arc::new(Bell(id, rung)).into(),
            queue: VecDeque::new(),
            lease_traffic: 0,
            queued_bytes: 0,
            expected_bytes: 0,
            end: None,
            timed: None,
            _seat: seat,
        }
    }

    /// Goes on with what the socket would not take, and reads ahead. Without room, it still takes
    /// short messages one at a time from a client that takes its answers, so leases go on.
    pub fn read(&mut self, room: Room) -> Pause {
        if self.end.is_some() {
            return Pause::Enough;
        }
        let bell = std::mem::replace(&mut self.bell, Waker::noop().clone());
        let read = self.poll_read(&mut Context::from_waker(&bell), room);
        self.bell = bell;
        match read {
            Poll::Pending => Pause::Socket,
            Poll::Ready(Ok(pause)) => pause,
            Poll::Ready(Err(why)) => {
                self.end = Some(why);
                Pause::Enough
            }
        }
    }

    fn poll_read(&mut self, cx: &mut Context, room: Room) -> Poll<Result<Pause, Error>> {
        if self.sender.backlog() > if room.for_replies { BACKLOG_BYTES } else { SMALL_BYTES } {
            ready!(self.receiver.poll_drained(cx))?;
        }
        let ahead = if room.for_requests { READ_AHEAD } else { 1 };
        while self.queue.len() < ahead && self.queued_bytes < READ_AHEAD_BYTES {
            let length = ready!(self.receiver.poll_length(cx))?;
            if length > SMALL_BYTES && self.expected_bytes == 0 {
                if !room.for_requests {
                    _ = self.receiver.poll_drained(cx)?;
                    return Poll::Ready(Ok(Pause::Room));
                }
                self.expected_bytes = length;
            }
            let message = ready!(self.receiver.poll_recv(cx))?;
            self.push(message, length);
        }
        Poll::Ready(Ok(Pause::Enough))
    }

    /// A renewal or an acknowledgement depends on no request before it, and others wait for it. A
    /// `Watching` must stay ahead of the acknowledgement that follows it.
    fn push(&mut self, message: ToShard, length: usize) {
        let bytes = size_of::<ToShard>()
            + match &message {
                ToShard::Request(request) => request.op.bytes().max(length),
                ToShard::Answered(watermark) => size_of_val(&watermark.stragglers[..]),
                _ => 0,
            };
        (self.queued_bytes, self.expected_bytes) = (self.queued_bytes + bytes, 0);
        if let ToShard::Renew { .. }
        | ToShard::Revoked { .. }
        | ToShard::Ack { .. }
        | ToShard::Watching { .. } = message
        {
            self.queue.insert(self.lease_traffic, (message, bytes));
            self.lease_traffic += 1;
        } else {
            self.queue.push_back((message, bytes));
        }
    }

    pub fn pop(&mut self, now: Tick) -> Option<ToShard> {
        let (message, bytes) = self.queue.pop_front()?;
        self.queued_bytes -= bytes;
        self.lease_traffic = self.lease_traffic.saturating_sub(1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_ROOM);
        }
        if let ToShard::Request(request) = &message
            && !matches!(request.op, baton_protocol::Op::Move { .. })
        {
            self.timed.get_or_insert((request.seq, now));
        }
        Some(message)
    }

    pub fn has_messages(&self) -> bool {
        !self.queue.is_empty()
    }

    /// Why it has ended, once its last message has been taken.
    pub fn end(&self) -> Option<&Error> {
        self.end.as_ref().filter(|_| self.queue.is_empty())
    }

    /// Holds the message back until the link is flushed. If it answers the request that is being
    /// timed, returns how long that took.
    pub fn queue(&mut self, message: &ToClient, now: Tick) -> Option<Duration> {
        self.sender.queue(message);
        let (ToClient::Reply(Reply { seq, .. })
        | ToClient::Redirect { seq, .. }
        | ToClient::Parked { seq, kept: false }) = message
        else {
            return None;
        };
        self.timed.take_if(|(timed, _)| timed == seq).map(|(_, taken)| now - taken)
    }

    pub fn flush(&self) {
        self.sender.flush();
    }

    /// For another thread. The link then rings, since it has become lighter.
    pub fn flush_elsewhere(&self) -> impl FnOnce() + Send + use<> {
        let (sender, bell) = (self.sender.clone(), self.bell.clone());
        move || {
            sender.flush();
            bell.wake();
        }
    }

    pub fn close(self) {
        self.sender.close();
    }

    /// The few bytes that show a message's length are part of the link's seat. If they counted here,
    /// the links that wait for room could hold all of it.
    pub fn weight(&self) -> Weight {
        Weight {
            requests: self.queued_bytes + self.expected_bytes,
            replies: self.sender.buffered(),
        }
    }
}
