//! A client's end of a link for blocks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::time::timeout;

use super::{Answer, Call, FrameReader, FrameWriter, LINK_WINDOW, Reply, Request};
use crate::greeting::Purpose;
use crate::{Dialer, Error};

const GREETING: Duration = Duration::from_secs(5);

/// One connection to one gateway, for all the sessions of a process. It closes when it is dropped.
pub struct BlockLink {
    calls: Arc<Mutex<Calls>>,
    /// Writes have a lane of their own, so that a read never waits for a queue of uploads.
    writes: Lane,
    others: Lane,
}

struct Lane {
    window: Arc<Semaphore>,
    /// The window bounds it.
    queue: mpsc::UnboundedSender<(Call, Bytes)>,
}

type Queue = mpsc::UnboundedReceiver<(Call, Bytes)>;

#[derive(Default)]
struct Calls {
    last_number: u64,
    unanswered: BTreeMap<u64, Unanswered>,
    /// Why the link has broken, once it has.
    failure: Option<String>,
}

/// It keeps its place in the window until the gateway answers, even if the caller has gone.
struct Unanswered {
    caller: oneshot::Sender<(Reply, Bytes)>,
    _place: Option<OwnedSemaphorePermit>,
}

impl BlockLink {
    /// Calls may be made at once, and wait for the connection. `heard` is called at each sign that
    /// the gateway works and reaches the store.
    pub fn dial(
        dialer: Dialer,
        address: String,
        heard: impl Fn() + Send + Sync + 'static,
    ) -> BlockLink {
        let lane = || {
            let (queue, queued) = mpsc::unbounded_channel();
            (Lane { window: Arc::new(Semaphore::new(LINK_WINDOW as usize)), queue }, queued)
        };
        let ((writes, queued_writes), (others, queued_others)) = (lane(), lane());
        let link = BlockLink { calls: Arc::default(), writes, others };
        let calls = link.calls.clone();
        tokio::spawn(async move {
            let run = async {
                let connection = timeout(GREETING, dialer.call_at(&address, Purpose::Blocks));
                let (reader, writer) = connection.await??.into_frames()?;
                tokio::select! {
                    biased;
                    ended = send(writer, &calls, queued_others, queued_writes) => ended,
                    ended = receive(reader, &calls, heard) => ended,
                }
            };
            let Err(error) = run.await;
            let mut calls = calls.lock();
            calls.failure = Some(format!("cannot reach {address}: {error}"));
            calls.unanswered.clear();
        });
        link
    }

    pub fn is_broken(&self) -> bool {
        self.calls.lock().failure.is_some()
    }

    /// Fails only if the link breaks, and then says why. If the future is dropped before the request
    /// has left, the request is not sent.
    pub async fn call(&self, request: Request, body: Bytes) -> Result<(Reply, Bytes), String> {
        let lane = if let Request::Write { .. } = request { &self.writes } else { &self.others };
        let cost = request.cost(body.len()).min(LINK_WINDOW);
        let place = match request {
            Request::Probe => None,
            _ => lane.window.clone().acquire_many_owned(cost).await.ok(),
        };
        let (caller, answer) = oneshot::channel();
        {
            let mut calls = self.calls.lock();
            calls.failure.clone().map_or(Ok(()), Err)?;
            calls.last_number += 1;
            let number = calls.last_number;
            calls.unanswered.insert(number, Unanswered { caller, _place: place });
            // If nobody takes from the queue any more, the link is about to fail all of its calls.
            let _ = lane.queue.send((Call { number, request }, body));
        }
        answer.await.map_err(|_| self.calls.lock().failure.clone().unwrap_or_default())
    }
}

async fn send(
    mut writer: FrameWriter,
    calls: &Mutex<Calls>,
    mut others: Queue,
    mut writes: Queue,
) -> Result<Infallible, Error> {
    loop {
        let next = tokio::select! {
            biased;
            next = others.recv() => next,
            next = writes.recv() => next,
        };
        let (call, body) = next.ok_or(Error::Closed)?;
        if calls.lock().unanswered.get(&call.number).is_some_and(|it| !it.caller.is_closed()) {
            writer.send(&call, &[body]).await?;
        } else {
            calls.lock().unanswered.remove(&call.number);
        }
    }
}

async fn receive(
    mut reader: FrameReader,
    calls: &Mutex<Calls>,
    heard: impl Fn(),
) -> Result<Infallible, Error> {
    loop {
        let (Answer { reply, is_stalled }, len) = reader.header().await?;
        let progress = || {
            if !is_stalled {
                heard();
            }
        };
        progress();
        let body = reader.body(len, &progress).await?;
        if let Some((number, reply)) = reply {
            let unanswered = calls.lock().unanswered.remove(&number).ok_or(Error::Junk)?;
            let _ = unanswered.caller.send((reply, body));
        }
    }
}
