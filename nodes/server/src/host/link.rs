//! One client's link: what it has sent and its shard has yet to take, and what its socket has yet to.
//!
//! A link is read only a little ahead, and not at all while its client is far behind with the answers.
//! A client that sends too much therefore fills its own socket, and slows down.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use baton_net::greeting::Peer;
use baton_net::{Connection, Error, Receiver, Sender};
use baton_protocol::flow::{IN_FLIGHT_MAX, REPLY_WINDOW_BYTES, SMALL_BYTES};
use baton_protocol::message::{MESSAGE_MAX, Reply, ToClient, ToShard};
use baton_protocol::{Seq, SessionId, Tick};
use baton_shard::LinkId;
use tokio::sync::mpsc;

use super::bell::bell;
use super::sockets::{Order, Report, SocketThreads};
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
    id: LinkId,
    pub name: String,
    pub credential: u64,
    pub session: SessionId,
    pub peer: Peer,
    sender: Sender<ToClient>,
    place: Place,
    /// Its socket is registered with another thread's runtime.
    is_watched_elsewhere: bool,
    /// The memory of the bulky replies since it was lent, unless its socket is known to have taken them.
    unconfirmed_bytes: usize,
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

/// Who works its socket.
enum Place {
    Here(Receiver<ToShard>),
    Lent,
    /// With the messages that must not overtake those which the other thread has.
    Returning(Vec<ToClient>),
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
            id,
            place: Place::Here(receiver),
            is_watched_elsewhere: false,
            unconfirmed_bytes: 0,
            bell: bell(id, rung),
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
        } else if !self.is_here() {
            return Pause::Socket;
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
            ready!(self.receiver().poll_drained(cx))?;
        }
        let ahead = if room.for_requests { READ_AHEAD } else { 1 };
        while self.may_read_ahead(ahead) {
            let length = ready!(self.receiver().poll_length(cx))?;
            if length > SMALL_BYTES && self.expected_bytes == 0 {
                if !room.for_requests {
                    _ = self.receiver().poll_drained(cx)?;
                    return Poll::Ready(Ok(Pause::Room));
                }
                self.expected_bytes = length;
            }
            let message = ready!(self.receiver().poll_recv(cx))?;
            self.push(message, length);
        }
        Poll::Ready(Ok(Pause::Enough))
    }

    fn receiver(&mut self) -> &mut Receiver<ToShard> {
        let Place::Here(receiver) = &mut self.place else { unreachable!("it is read only here") };
        receiver
    }

    fn may_read_ahead(&self, messages: usize) -> bool {
        self.queue.len() < messages && self.queued_bytes < READ_AHEAD_BYTES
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

    /// Holds the message back until the link is flushed. Returns whether the link has become heavier.
    pub fn queue(&mut self, message: ToClient, threads: Option<&mut SocketThreads>) -> bool {
        let Some(threads) = threads.filter(|_| !self.is_here()) else {
            self.sender.queue(&message);
            return true;
        };
        let bytes = if let ToClient::Reply(reply) = &message { reply.bulk_bytes() } else { 0 };
        self.unconfirmed_bytes += bytes;
        if let Place::Returning(held) = &mut self.place {
            held.push(message);
        } else {
            threads.order(self.id, Order::Send(self.id, message));
            if bytes > 0 {
                threads.order(self.id, Order::Confirm(self.id, bytes));
            }
        }
        bytes > 0
    }

    /// If the message answers the request that is being timed, returns how long that took.
    pub fn time(&mut self, message: &ToClient, now: Tick) -> Option<Duration> {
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

    /// The same, by another thread.
    pub fn flush_by(&self, threads: &mut SocketThreads) {
        threads.order(self.id, Order::Flush(self.id, self.sender.clone()));
    }

    pub fn is_here(&self) -> bool {
        matches!(self.place, Place::Here(_))
    }

    /// Has another thread work its socket, if that has nothing left over.
    pub fn lend(&mut self, threads: &mut SocketThreads) {
        if self.is_here()
            && self.weight() == Weight::default()
            && let Place::Here(receiver) = std::mem::replace(&mut self.place, Place::Lent)
        {
            let is_new = !std::mem::replace(&mut self.is_watched_elsewhere, true);
            threads.order(self.id, Order::Take(self.id, self.sender.clone(), receiver, is_new));
        }
    }

    pub fn recall(&mut self, threads: &mut SocketThreads) {
        if let Place::Lent = self.place {
            self.place = Place::Returning(Vec::new());
            threads.order(self.id, Order::GiveBack(self.id));
        }
    }

    /// A link that is back for good has its socket watched by this thread again.
    pub fn settle(&mut self) {
        if let Place::Here(receiver) = &mut self.place
            && std::mem::take(&mut self.is_watched_elsewhere)
            && let Err(why) = receiver.adopt()
        {
            self.end.get_or_insert(why);
        }
    }

    pub fn hear(&mut self, report: Report, threads: &mut SocketThreads) {
        match report {
            Report::Message(message, length) => {
                self.push(message, length);
                if !self.may_read_ahead(READ_AHEAD) {
                    self.recall(threads);
                }
            }
            Report::Lighter(bytes) => self.unconfirmed_bytes -= bytes,
            Report::Stuck(end) => {
                self.end = end;
                self.recall(threads);
            }
            Report::Back(receiver) => {
                if let Place::Returning(held) =
                    std::mem::replace(&mut self.place, Place::Here(receiver))
                {
                    held.iter().for_each(|message| self.sender.queue(message));
                }
                self.unconfirmed_bytes = 0;
            }
        }
    }

    pub fn close(self, threads: Option<&mut SocketThreads>) {
        match (&self.place, threads) {
            (Place::Lent, Some(threads)) => threads.order(self.id, Order::Close(self.id)),
            _ => self.sender.close(),
        }
    }

    /// The few bytes that show a message's length are part of the link's seat. If they counted here,
    /// the links that wait for room could hold all of it.
    pub fn weight(&self) -> Weight {
        Weight {
            requests: self.queued_bytes + self.expected_bytes,
            replies: if self.is_here() { self.sender.buffered() } else { self.unconfirmed_bytes },
        }
    }
}
