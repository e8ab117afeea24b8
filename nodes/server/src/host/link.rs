//! One client's link, as the shard's thread knows it.

use std::sync::Arc;
use std::task::Wake;
use std::time::Duration;

use baton_net::Connection;
use baton_net::greeting::Peer;
use baton_protocol::message::{Reply, ToClient, ToShard};
use baton_protocol::{Holdings, Op, Seq, SessionId, Tick};
use baton_shard::{LinkId, Shard};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::shares::{Shares, Step};
use super::socket::{Room, Socket, Weight};
use super::socket_threads::SocketJob;
use crate::process::seats::Seat;

pub struct Link {
    id: LinkId,
    pub name: String,
    pub credential: u64,
    pub session: SessionId,
    pub peer: Box<Peer>,
    /// The shard's thread would have to wait for it while it [is away](Link::is_away).
    pub socket: Arc<Mutex<Socket>>,
    away: Option<Away>,
    /// Unless this is set, reading the socket would find nothing, and it will ring.
    pub must_be_read: bool,
    /// A job has met what only the shard may read, such as a long message.
    pub has_more: bool,
    /// The messages that wait for a flush, and the memory that they take.
    outgoing: Vec<ToClient>,
    outgoing_bytes: usize,
    /// For each kind of step, whether it is in that queue.
    waits_for: [bool; 3],
    /// It was waiting for a visit at the last review, and has had none since.
    pub is_overdue: bool,
    /// What the socket weighed when it was last touched.
    pub socket_weight: Weight,
    /// What its credential is charged for it.
    pub weight: Weight,
    /// When it last weighed nothing.
    pub last_empty: Tick,
    /// The one request whose latency is being measured, and when it was taken.
    timed: Option<(Seq, Tick)>,
    /// When its client last said anything.
    pub heard: Tick,
    /// That is what it last asked for. No program waits for such a link, so it starts no contest.
    pub looks_for_garbage: bool,
    pub seat: Seat,
}

#[derive(Clone, Copy, PartialEq)]
enum Away {
    ToBeFlushed,
    ToBeRead,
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
        Link {
            id,
            name,
            credential,
            session,
            peer: Box::new(connection.peer.clone()),
            socket: Arc::new(Mutex::new(Socket::new(connection, Arc::new(Bell(id, rung)).into()))),
            away: None,
            must_be_read: true,
            has_more: false,
            outgoing: Vec::new(),
            outgoing_bytes: 0,
            waits_for: [false; 3],
            is_overdue: false,
            socket_weight: Weight::default(),
            weight: Weight::default(),
            last_empty: Tick(0),
            timed: None,
            heard: seat.since,
            looks_for_garbage: false,
            seat,
        }
    }

    /// Whether a socket thread has it. Its steps then wait until it is back.
    pub fn is_away(&self) -> bool {
        self.away.is_some()
    }

    pub fn enqueue(&mut self, step: Step, shares: &mut Shares<LinkId>) {
        if !self.is_away() && !std::mem::replace(&mut self.waits_for[step as usize], true) {
            shares.push(self.credential, step, self.id);
        }
    }

    /// Returns whether the step can be done now.
    pub fn dequeue(&mut self, step: Step) -> bool {
        self.waits_for[step as usize] = false;
        !self.is_away()
    }

    /// Whether its client may have said something that the shard has not had.
    pub fn is_unread(&self) -> bool {
        self.must_be_read
            || self.waits_for[Step::Visit as usize]
            || self.away == Some(Away::ToBeRead)
    }

    pub fn is_worth_reading_elsewhere(&self) -> bool {
        self.must_be_read && !self.has_more && self.socket_weight.requests == 0
    }

    /// Another thread is to flush it, and to read it if that is given room.
    pub fn leave(&mut self, room: Option<Room>) -> SocketJob {
        let room = room.filter(|_| std::mem::take(&mut self.must_be_read));
        let is_unread = room.is_some() || self.is_unread();
        self.away = Some(if is_unread { Away::ToBeRead } else { Away::ToBeFlushed });
        self.socket_weight.replies += self.outgoing_bytes;
        self.pass_on();
        SocketJob { link: self.id, socket: self.socket.clone(), room }
    }

    pub fn come_back(&mut self, weight: Weight, shares: &mut Shares<LinkId>) {
        (self.away, self.socket_weight) = (None, weight);
        if self.must_be_read || weight.requests > 0 {
            self.enqueue(Step::Visit, shares);
        }
        if !self.outgoing.is_empty() {
            self.enqueue(Step::Flush, shares);
        }
    }

    pub fn note_arrival(&mut self, message: &ToShard, now: Tick) {
        self.heard = now;
        if let ToShard::Request(request) = message
            && !matches!(request.op, Op::Move { .. })
        {
            self.timed.get_or_insert((request.seq, now));
            self.looks_for_garbage = matches!(request.op, Op::FindGarbage { .. });
        }
    }

    /// Holds the message back until the link is flushed. If it answers the request that is being
    /// timed, returns how long that took.
    pub fn queue(&mut self, message: ToClient, now: Tick) -> Option<Duration> {
        let answered = match message {
            ToClient::Reply(Reply { seq, .. })
            | ToClient::Redirect { seq, .. }
            | ToClient::Parked { seq, kept: false } => Some(seq),
            _ => None,
        };
        let contents = if let ToClient::Reply(reply) = &message { reply.bytes() } else { 0 };
        self.outgoing_bytes += size_of::<ToClient>() + contents;
        self.outgoing.reserve_exact(usize::from(self.outgoing.is_empty()));
        self.outgoing.push(message);
        self.timed.take_if(|(timed, _)| Some(*timed) == answered).map(|(_, taken)| now - taken)
    }

    fn pass_on(&mut self) {
        if std::mem::take(&mut self.outgoing_bytes) > 0 {
            self.socket.lock().queue(std::mem::take(&mut self.outgoing));
        }
    }

    pub fn flush(&mut self) {
        self.pass_on();
        let mut socket = self.socket.lock();
        socket.flush();
        self.socket_weight = socket.weight();
    }

    pub fn close(mut self) {
        self.pass_on();
        self.socket.lock().close();
    }

    /// Charges its credential for what it holds now.
    pub fn weigh(&mut self, now: Tick, arriving: &mut Holdings, shard: &mut Shard) {
        let (before, mut weight) = (self.weight, self.socket_weight);
        weight.replies += self.outgoing_bytes;
        if before == Weight::default() || self.socket_weight == Weight::default() {
            self.last_empty = now;
        }
        if weight.requests != before.requests {
            arriving.take(self.credential, weight.requests);
            arriving.give_back(self.credential, before.requests);
        }
        if weight.replies != before.replies {
            shard.set_unsent(self.id, weight.replies);
        }
        self.weight = weight;
    }
}
