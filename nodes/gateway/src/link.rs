//! A gateway's end of one link. Its loops share one task: one reads calls, three find memory for those
//! that must wait, one runs them, and one sends their answers.
//!
//! The link is read however busy the gateway is, so that no read or probe waits behind an upload.
//! A write that finds no memory loses its body and keeps its place, and the client is invited to send
//! it again when its turn comes. Each link has one call of each lane in the gateway's queues for
//! memory, so links take turns. No call is turned away for having waited.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use baton_net::blocks::{
    Answer, Call, FRAME_MAX, FrameReader, FrameWriter, HEARTBEAT, Progress, Reply, Request,
};
use baton_net::greeting::Welcome;
use baton_net::{Connection, Error, clock};
use baton_protocol::block::OBJECT_MAX;
use bytes::Bytes;
use futures::channel::mpsc;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, Room};
use crate::outbox::{Outbox, Parcel};
use crate::queue::Sounding;
use crate::{Caller, Gateway, Usage};

/// A client that takes longer than this to send or to take one frame, or to accept an invitation,
/// loses its link, unless that has carried [`LEAST_PROGRESS`] meanwhile.
const TRANSFER: Duration = Duration::from_secs(10);
const LEAST_PROGRESS: usize = 64 << 10;
/// No answer can pass what the socket has taken.
const UNSENT_MAX: u32 = FRAME_MAX as u32 / 2;
/// Enough for the largest frame at that pace.
const TRANSFERS_MAX: u64 = OBJECT_MAX / LEAST_PROGRESS as u64 + 1;

struct Link<'a> {
    gateway: &'a Gateway,
    caller: Caller,
    usage: &'a Usage,
    budget: &'a Budget<'a>,
    /// How many calls have begun to arrive, and have not been answered.
    under_way: watch::Sender<usize>,
    /// The memory that is kept for the call with this number.
    invitation: watch::Sender<Option<(u64, Room<'a>)>>,
    /// Since the last answer.
    received: Mutex<Progress>,
    /// The bytes of all frames so far.
    bytes_in: AtomicUsize,
    bytes_out: AtomicUsize,
    /// The call whose answer has asked for an echo that has not come yet.
    sounding: Mutex<Option<(u64, Sounding)>>,
    number: u64,
}

/// Gives `transfer` up once the count of bytes that `moved` gives all but stands still.
async fn while_moving<T>(
    moved: impl Fn() -> usize,
    transfer: impl Future<Output = T>,
) -> Result<T, Error> {
    let (mut transfer, mut left) = (pin!(transfer), TRANSFERS_MAX);
    loop {
        let before = moved();
        left -= 1;
        match timeout(TRANSFER, &mut transfer).await {
            Err(_) if left > 0 && moved() - before >= LEAST_PROGRESS => {}
            ended => return Ok(ended?),
        }
    }
}

/// The calls of one lane that wait for memory, in order.
struct Waiting<'a> {
    queue: mpsc::UnboundedSender<(Call, Room<'a>, Arc<()>)>,
    /// Each call that waits has a clone of this.
    places: Arc<()>,
}

// A call holds its room from its header to its answer, which bounds the queues of these.
type Arrived<'a> = (Call, Bytes, Room<'a>);
type Answered<'a> = (Request, Parcel<Room<'a>>);

pub async fn serve(
    gateway: &Gateway,
    (mut connection, caller): (Connection, Caller),
    usage: &Usage,
    end: impl Future<Output = ()>,
) -> Result<(), Error> {
    let budget = gateway.budgets.for_link(caller.credential);
    timeout(TRANSFER, connection.send(&Welcome::Accepted { term: 0 })).await??;
    let (reader, writer) = connection.limit_unsent(UNSENT_MAX).into_frames()?;
    let (under_way, invitation) = (watch::Sender::new(0), watch::Sender::new(None));
    let link = Link {
        gateway,
        caller,
        usage,
        budget: &budget,
        under_way,
        invitation,
        received: Mutex::default(),
        bytes_in: AtomicUsize::new(0),
        bytes_out: AtomicUsize::new(0),
        sounding: Mutex::default(),
        number: fastrand::u64(..),
    };
    let ((arrive, arrived), (answer, answered)) = (mpsc::unbounded(), mpsc::unbounded());
    let [(awaited, awaited_queue), (ahead, ahead_queue), (uploads, uploads_queue)] =
        [(); 3].map(|()| Waiting::new());

    let invite = answer.clone();
    let talk = async {
        let Err(error) = tokio::select! {
            // Receiving can use up the task's whole turn, and must not hold back a heartbeat.
            biased;
            ended = link.send(writer, answered) => ended,
            ended = link.receive(reader, [awaited, ahead, uploads], arrive.clone()) => ended,
            ended = admit(awaited_queue, arrive.clone()) => ended,
            ended = admit(ahead_queue, arrive) => ended,
            ended = link.invite(uploads_queue, invite) => ended,
            () = end => Err(Error::Closed),
        };
        link.invitation.send_replace(None);
        error
    };
    Err(tokio::join!(talk, link.work(arrived, answer)).0)
}

type Queue<'a> = mpsc::UnboundedReceiver<(Call, Room<'a>, Arc<()>)>;

impl<'a> Waiting<'a> {
    fn new() -> (Waiting<'a>, Queue<'a>) {
        let (queue, queued) = mpsc::unbounded();
        (Waiting { queue, places: Arc::new(()) }, queued)
    }

    fn is_empty(&self) -> bool {
        Arc::strong_count(&self.places) == 1
    }

    fn push(&self, call: Call, room: Room<'a>) {
        let _ = self.queue.unbounded_send((call, room, self.places.clone()));
    }
}

/// Lets the calls that have no body run, as memory is found for them.
async fn admit<'a>(
    mut waiting: Queue<'a>,
    arrive: mpsc::UnboundedSender<Arrived<'a>>,
) -> Result<Infallible, Error> {
    loop {
        let (call, mut room, _place) = waiting.next().await.ok_or(Error::Closed)?;
        room.fill().await;
        let _ = arrive.unbounded_send((call, Bytes::new(), room));
    }
}

impl<'a> Link<'a> {
    /// Calls are seen through after the connection has ended, and keep their room meanwhile. So a
    /// client that hangs up cannot leave work behind that nothing counts.
    async fn work(
        &self,
        mut arrived: mpsc::UnboundedReceiver<Arrived<'a>>,
        answer: mpsc::UnboundedSender<Answered<'a>>,
    ) {
        let mut running = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some(call) = arrived.next() => running.push(self.run(call)),
                Some(answered) = running.next() => drop(answer.unbounded_send(answered)),
                else => return,
            }
        }
    }

    async fn run(&self, (call, body, room): Arrived<'a>) -> Answered<'a> {
        let _call = self.usage.begin(call.request.is_upload());
        let result = self.gateway.answer(&self.caller, call.request, body).await;
        let (reply, body) = result.unwrap_or_else(|error| (Reply::Failed(error), Vec::new()));
        (call.request, Parcel { number: call.number, reply, body, room: Some(room) })
    }

    async fn receive(
        &self,
        mut reader: FrameReader,
        lanes: [Waiting<'a>; 3],
        arrive: mpsc::UnboundedSender<Arrived<'a>>,
    ) -> Result<Infallible, Error> {
        loop {
            let (call, len): (Call, _) = reader.header().await?;
            let (cost, is_upload) = (call.request.cost(len), call.request.is_upload());
            if u64::from(cost) > OBJECT_MAX {
                return Err(Error::TooLong(cost as usize));
            } else if len > 0 && !is_upload {
                return Err(Error::Junk);
            } else if call.request == Request::Echo {
                let asked = self.sounding.lock().take_if(|(number, _)| *number == call.number);
                let (_, sounding) = asked.ok_or(Error::Junk)?;
                self.gateway.queue.lock().echoed(clock::tick(), self.number, sounding);
                continue;
            }
            self.under_way.send_modify(|calls| *calls += 1);
            let _call = self.usage.begin(is_upload);
            let lane = call.request.lane();
            let waiting = &lanes[lane as usize];
            let kept = self.take_invitation(call.number).filter(|it| it.is_for(cost, lane));
            let (room, may_run) = match (call.request, kept) {
                (Request::Announce { .. }, kept) => {
                    drop(kept);
                    (self.budget.enter(cost, lane).await, false)
                }
                (_, Some(room)) => (room, true),
                (Request::Probe, None) => (self.budget.enter_probe().await, true),
                (_, None) => {
                    let mut room = self.budget.enter(cost, lane).await;
                    let may_run = waiting.is_empty() && room.try_to_fill();
                    (room, may_run)
                }
            };
            let moved = || self.bytes_in.load(Relaxed);
            let note = |bytes| _ = self.bytes_in.fetch_add(bytes, Relaxed);
            if may_run {
                let count = |Progress { bytes, took }| {
                    note(bytes as usize);
                    let sum = &mut *self.received.lock();
                    (sum.bytes, sum.took) = (sum.bytes + bytes, sum.took + took);
                };
                let body = while_moving(moved, reader.body(len, count)).await??;
                let _ = arrive.unbounded_send((call, body, room));
            } else {
                self.gateway.count_throttled();
                while_moving(moved, reader.skip_body(len, note)).await??;
                waiting.push(call, room);
            }
        }
    }

    /// Asks for the writes that wait, one at a time, as memory is found for them.
    async fn invite(
        &self,
        mut waiting: Queue<'a>,
        answer: mpsc::UnboundedSender<Answered<'a>>,
    ) -> Result<Infallible, Error> {
        loop {
            let (call, mut room, _place) = waiting.next().await.ok_or(Error::Closed)?;
            let _call = self.usage.begin(true);
            if !room.try_to_fill() {
                let session = call.request.uploader().expect("only uploads are invited").session();
                let _waiting = self.gateway.keep_waiting(session, Duration::ZERO);
                room.fill().await;
            }
            self.invitation.send_replace(Some((call.number, room)));
            let (number, reply) = (call.number, Reply::Invited);
            let _ = answer.unbounded_send((
                call.request,
                Parcel { number, reply, body: Vec::new(), room: None },
            ));
            let mut invitation = self.invitation.subscribe();
            // The invitation, and the write after it, may each be behind other frames.
            let moved = || self.bytes_in.load(Relaxed) + self.bytes_out.load(Relaxed);
            while_moving(moved, invitation.wait_for(Option::is_none).map(drop)).await?;
        }
    }

    fn take_invitation(&self, number: u64) -> Option<Room<'a>> {
        let mut taken = None;
        self.invitation.send_if_modified(|invitation| {
            taken = invitation.take_if(|(invited, _)| *invited == number);
            taken.is_some()
        });
        taken.map(|(_, room)| room)
    }

    async fn send(
        &self,
        mut writer: FrameWriter,
        mut answered: mpsc::UnboundedReceiver<Answered<'_>>,
    ) -> Result<Infallible, Error> {
        let mut outbox = Outbox::new();
        loop {
            while let Some(Some((request, parcel))) = answered.next().now_or_never() {
                outbox.push(&request, parcel);
            }
            let (mut reply, body, _room) = match outbox.pop() {
                Some((Parcel { number, reply, body, room }, is_last)) => {
                    if is_last {
                        self.under_way.send_modify(|calls| *calls -= 1);
                    }
                    (Some((number, reply)), body, room)
                }
                None => tokio::select! {
                    biased;
                    next = answered.next() => {
                        let (request, parcel) = next.ok_or(Error::Closed)?;
                        outbox.push(&request, parcel);
                        continue;
                    }
                    () = self.heartbeat_is_due() => (None, Vec::new(), None),
                },
            };
            let is_stalled = reply.is_some() && self.gateway.backend.is_stalled();
            let received = std::mem::take(&mut *self.received.lock());
            let len = body.iter().map(Bytes::len).sum();
            let is_crowded = self.gateway.budgets.is_crowded_with(len);
            if let Some((number, Reply::Part { wants_echo, .. })) = &mut reply
                && let sounding @ None = &mut *self.sounding.lock()
            {
                *sounding =
                    self.gateway.queue.lock().sound(clock::tick(), len).map(|it| (*number, it));
                *wants_echo = sounding.is_some();
            }
            let answer = Answer { reply, is_stalled, is_crowded, received };
            let note = |bytes| _ = self.bytes_out.fetch_add(bytes, Relaxed);
            let sending = writer.send_and_tell(&answer, &body, note);
            while_moving(|| self.bytes_out.load(Relaxed), sending).await??;
            // While the socket takes all that it is given, nothing else would let the link read its calls.
            if len == FRAME_MAX {
                tokio::task::yield_now().await;
            }
        }
    }

    /// A heartbeat tells a waiting client that no other gateway would do better. So none is sent
    /// while the store is silent.
    async fn heartbeat_is_due(&self) {
        let _ = self.under_way.subscribe().wait_for(|calls| *calls > 0).await;
        sleep(HEARTBEAT).await;
        if self.gateway.backend.is_stalled() {
            self.gateway.backend.next_answer().await;
        }
    }
}
