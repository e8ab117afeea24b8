//! A gateway's end of one link. Three loops share one task: one reads calls, one runs them, and one
//! sends their answers. A call holds its room in the budget from its header to its answer.

use std::convert::Infallible;
use std::time::Duration;

use baton_net::blocks::{Answer, Call, FrameReader, FrameWriter, HEARTBEAT, Reply};
use baton_net::greeting::Welcome;
use baton_net::{Connection, Error};
use baton_protocol::block::OBJECT_MAX;
use bytes::Bytes;
use futures::StreamExt;
use futures::channel::mpsc;
use futures::stream::FuturesUnordered;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::budget::{Budget, Room};
use crate::{Caller, Gateway};

/// A client that takes longer than this to send or to take one frame loses its link.
const TRANSFER: Duration = Duration::from_secs(10);

struct Link<'a> {
    gateway: &'a Gateway,
    caller: Caller,
    budget: Budget<'a>,
    /// How many calls have begun to arrive, and have not been answered.
    under_way: watch::Sender<usize>,
}

/// The budget bounds the queues of these.
struct Admitted<'a, T> {
    room: Room<'a>,
    content: T,
}

type Arrived<'a> = Admitted<'a, (Call, Bytes)>;
type Answered<'a> = Admitted<'a, (u64, Reply, Vec<Bytes>)>;

pub async fn serve(
    gateway: &Gateway,
    mut connection: Connection,
    caller: Caller,
) -> Result<(), Error> {
    let Some(budget) = gateway.budgets.for_link(caller.credential) else {
        let why = "too many connections use this credential";
        timeout(TRANSFER, connection.send(&Welcome::Refused(why.into()))).await??;
        return Err(Error::Refused(why.into()));
    };
    timeout(TRANSFER, connection.send(&Welcome::Accepted { term: 0 })).await??;
    let (reader, writer) = connection.into_frames()?;
    let link = Link { gateway, caller, budget, under_way: watch::Sender::new(0) };
    let ((arrive, arrived), (answer, answered)) = (mpsc::unbounded(), mpsc::unbounded());

    let talk = async {
        let Err(error) = tokio::select! {
            biased;
            ended = link.receive(reader, arrive) => ended,
            ended = link.send(writer, answered) => ended,
        };
        error
    };
    Err(tokio::join!(talk, link.work(arrived, answer)).0)
}

impl Link<'_> {
    /// Calls are seen through after the connection has ended, and keep their room meanwhile. So a
    /// client that hangs up cannot leave work behind that nothing counts.
    async fn work<'a>(
        &'a self,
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

    async fn run<'a>(
        &'a self,
        Admitted { room, content: (call, body) }: Arrived<'a>,
    ) -> Answered<'a> {
        let result = match room.is_granted() {
            true => self.gateway.answer(self.caller, call.request, body).await,
            false => {
                Err(self.gateway.throttle("the gateway has no memory to spare for this credential"))
            }
        };
        let (reply, body) = result.unwrap_or_else(|error| (Reply::Failed(error), Vec::new()));
        Admitted { room, content: (call.number, reply, body) }
    }

    async fn receive<'a>(
        &'a self,
        mut reader: FrameReader,
        arrive: mpsc::UnboundedSender<Arrived<'a>>,
    ) -> Result<Infallible, Error> {
        loop {
            let (call, len): (Call, _) = reader.header().await?;
            let cost = call.request.cost(len);
            if u64::from(cost) > OBJECT_MAX {
                return Err(Error::TooLong(cost as usize));
            }
            self.under_way.send_modify(|calls| *calls += 1);
            let room = self.budget.reserve(cost).await;
            let body = match room.is_granted() {
                true => timeout(TRANSFER, reader.body(len, || ())).await??,
                false => timeout(TRANSFER, reader.skip_body(len)).await?.map(|()| Bytes::new())?,
            };
            let _ = arrive.unbounded_send(Admitted { room, content: (call, body) });
        }
    }

    async fn send(
        &self,
        mut writer: FrameWriter,
        mut answered: mpsc::UnboundedReceiver<Answered<'_>>,
    ) -> Result<Infallible, Error> {
        loop {
            let (reply, body, _room) = tokio::select! {
                biased;
                next = answered.next() => {
                    let Admitted { room, content: (number, reply, body) } = next.ok_or(Error::Closed)?;
                    self.under_way.send_modify(|calls| *calls -= 1);
                    (Some((number, reply)), body, Some(room))
                }
                () = self.heartbeat_is_due() => (None, Vec::new(), None),
            };
            let answer = Answer { reply, is_stalled: self.gateway.backend.is_stalled() };
            timeout(TRANSFER, writer.send(&answer, &body)).await??;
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
