//! The part of a link that any thread can work: what its client has sent and the shard has yet to take, and
//! what the kernel has yet to.
//!
//! It is read only a little ahead, and not at all while its client is far behind with the answers. A client
//! that sends too much therefore fills its own socket, and slows down.

use std::collections::VecDeque;
use std::task::{Context, Poll, Waker, ready};

use baton_net::{Connection, Error, Receiver, Sender};
use baton_protocol::flow::{IN_FLIGHT_MAX, REPLY_WINDOW_BYTES, SMALL_BYTES};
use baton_protocol::message::{MESSAGE_MAX, ToClient, ToShard};

/// Twice the requests in flight, so that a renewal behind all of them is seen.
const READ_AHEAD: usize = 2 * IN_FLIGHT_MAX;
const READ_AHEAD_BYTES: usize = READ_AHEAD * size_of::<ToShard>() + (64 << 10);
const UNWEIGHED_BYTES: usize = 8 << 10;
/// The window for replies keeps an honest client's backlog below this, so its renewals are always read.
const BACKLOG_BYTES: usize = 2 * REPLY_WINDOW_BYTES + MESSAGE_MAX;
/// The most that is written to one link, or read from it, before others get the thread.
const PACE_BYTES: usize = 64 << 10;
/// Room for this many messages is kept while the link is idle.
const IDLE_ROOM: usize = 4;

pub struct Socket {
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
    unencoded: Vec<ToClient>,
}

/// Whether the link's credential may hold more, of each kind.
#[derive(Clone, Copy)]
pub struct Room {
    pub for_requests: Intake,
    pub for_replies: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Intake {
    Any,
    /// Many links are being read at once, and will be weighed only afterwards.
    FewShortOnes,
    /// There is no room, but leases must go on.
    OneShortOne,
}

/// The memory that a link's messages take.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Weight {
    pub requests: usize,
    pub replies: usize,
}

/// Why a socket is read no further.
#[derive(Clone, Copy, PartialEq)]
pub enum Pause {
    /// It rings when it is ready.
    Socket,
    /// It has read far enough ahead, or has ended.
    Enough,
    /// The next message is long, and has not been given room.
    Room,
}

impl Socket {
    pub fn new(connection: Connection, bell: Waker) -> Socket {
        // Nobody is charged for what the kernel holds, and megabytes there would hide a client that never reads.
        let connection = connection.limit_unsent(REPLY_WINDOW_BYTES as u32);
        let (sender, receiver) = connection.limit(MESSAGE_MAX).pace(PACE_BYTES).split();
        Socket {
            sender,
            receiver,
            bell,
            queue: VecDeque::new(),
            lease_traffic: 0,
            queued_bytes: 0,
            expected_bytes: 0,
            end: None,
            unencoded: Vec::new(),
        }
    }

    /// Goes on with what the kernel would not take, and reads ahead if the client takes its answers.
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
        let bytes = match room.for_requests {
            Intake::Any => READ_AHEAD_BYTES,
            Intake::FewShortOnes => UNWEIGHED_BYTES,
            Intake::OneShortOne => 1,
        };
        while self.queue.len() < READ_AHEAD && self.queued_bytes < bytes {
            let length = ready!(self.receiver.poll_length(cx))?;
            if length > SMALL_BYTES && self.expected_bytes == 0 {
                if room.for_requests != Intake::Any {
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

    pub fn pop(&mut self) -> Option<ToShard> {
        let (message, bytes) = self.queue.pop_front()?;
        self.queued_bytes -= bytes;
        self.lease_traffic = self.lease_traffic.saturating_sub(1);
        if self.queue.is_empty() {
            self.queue.shrink_to(IDLE_ROOM);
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

    /// They are encoded by the next flush.
    pub fn queue(&mut self, messages: Vec<ToClient>) {
        match self.unencoded.is_empty() {
            true => self.unencoded = messages,
            false => self.unencoded.extend(messages),
        }
    }

    fn encode(&mut self) {
        std::mem::take(&mut self.unencoded).iter().for_each(|it| self.sender.queue(it));
    }

    pub fn flush(&mut self) {
        if !self.unencoded.is_empty() {
            self.encode();
            self.sender.flush();
        }
    }

    /// Sends what the kernel takes at once, and hangs up.
    pub fn close(&mut self) {
        self.encode();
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
