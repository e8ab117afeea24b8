//! A client's end of a link for blocks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::timeout;

use super::{
    Answer, Call, ECHO_AFTER, FrameReader, FrameWriter, LINK_WINDOW, Progress, Reply, Request,
};
use crate::greeting::Purpose;
use crate::{Dialer, Error};

const GREETING: Duration = Duration::from_secs(5);

/// What a link shows of its gateway.
#[derive(Clone, Copy, Debug)]
pub enum Sign {
    /// It works, and reaches the store.
    Life,
    Crowded,
    Sent(Progress),
    Received(Progress),
}

/// One connection to one gateway, for all the sessions of a process. It closes when it is dropped.
pub struct BlockLink {
    calls: Arc<Mutex<Calls>>,
    /// Writes have a lane of their own, so that a read never waits for a queue of uploads.
    writes: Lane,
    others: Lane,
    /// Known once the gateway has been greeted.
    wire: watch::Receiver<Option<u16>>,
}

struct Lane {
    window: Arc<Semaphore>,
    /// The window bounds it.
    queue: mpsc::UnboundedSender<Queued>,
}

/// What is to be sent, by the number of its call.
enum Queued {
    Call(u64),
    Echo(u64),
}

type Queue = mpsc::UnboundedReceiver<Queued>;

#[derive(Default)]
struct Calls {
    last_number: u64,
    unanswered: BTreeMap<u64, Unanswered>,
    /// The gateway has been short of memory since the link last had no write under way. Writes are
    /// then announced, so that their bodies are not sent in vain.
    is_crowded: bool,
    writes: usize,
    /// Why the link has broken, once it has.
    failure: Option<String>,
}

/// It keeps its place in the window until the gateway answers, even if the caller has gone.
struct Unanswered {
    request: Request,
    body: Bytes,
    is_invited: bool,
    caller: oneshot::Sender<(Reply, Bytes)>,
    _place: Option<OwnedSemaphorePermit>,
}

impl BlockLink {
    /// Calls may be made at once, and wait for the connection.
    pub fn dial(
        dialer: Dialer,
        address: String,
        heard: impl Fn(Sign) + Send + Sync + 'static,
    ) -> BlockLink {
        BlockLink::dial_for(Purpose::Blocks, dialer, address, heard)
    }

    /// The same for that purpose, or for [`Purpose::Uploads`], which a full gateway keeps seats for.
    pub fn dial_for(
        purpose: Purpose,
        dialer: Dialer,
        address: String,
        heard: impl Fn(Sign) + Send + Sync + 'static,
    ) -> BlockLink {
        let lane = || {
            let (queue, queued) = mpsc::unbounded_channel();
            (Lane { window: Arc::new(Semaphore::new(LINK_WINDOW as usize)), queue }, queued)
        };
        let ((writes, queued_writes), (others, queued_others)) = (lane(), lane());
        let (greeted, wire) = watch::channel(None);
        let link = BlockLink { calls: Arc::default(), writes, others, wire };
        let (calls, urgent) = (link.calls.clone(), link.others.queue.downgrade());
        tokio::spawn(async move {
            let run = async {
                let connection = timeout(GREETING, dialer.call_at(&address, purpose));
                let connection = connection.await??;
                greeted.send_replace(Some(connection.peer.wire));
                let (reader, writer) = connection.into_frames()?;
                tokio::select! {
                    biased;
                    ended = send(writer, &calls, queued_others, queued_writes) => ended,
                    ended = receive(reader, &calls, urgent, heard) => ended,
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

    /// The version that both ends speak, or why the link has broken before they have settled on one.
    pub async fn wire(&self) -> Result<u16, String> {
        let wire = self.wire.clone().wait_for(Option::is_some).await.ok().and_then(|it| *it);
        wire.ok_or_else(|| self.calls.lock().failure.clone().unwrap_or_default())
    }

    /// Fails only if the link breaks, and then says why. If the future is dropped before the request
    /// has left, the request is not sent.
    pub async fn call(&self, request: Request, body: Bytes) -> Result<(Reply, Bytes), String> {
        let lane = if request.is_upload() { &self.writes } else { &self.others };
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
            let call = Unanswered { request, body, is_invited: false, caller, _place: place };
            calls.unanswered.insert(number, call);
            calls.writes += usize::from(request.is_upload());
            // If nobody takes from the queue any more, the link is about to fail all of its calls.
            let _ = lane.queue.send(Queued::Call(number));
        }
        answer.await.map_err(|_| self.calls.lock().failure.clone().unwrap_or_default())
    }
}

impl Calls {
    /// What to send for this call now, if anything.
    fn frame(&mut self, number: u64) -> Option<(Request, Bytes)> {
        let call = self.unanswered.get_mut(&number)?;
        match (call.caller.is_closed(), std::mem::take(&mut call.is_invited)) {
            // Any call with this number lets the gateway give the memory to another.
            (true, true) => Some((Request::Probe, Bytes::new())),
            (true, false) => self.remove(number).and(None),
            (false, false)
                if self.is_crowded
                    && let Some(secret) = call.request.uploader() =>
            {
                Some((
                    Request::Announce { len: call.request.cost(call.body.len()), secret },
                    Bytes::new(),
                ))
            }
            (false, _) => Some((call.request, call.body.clone())),
        }
    }

    fn remove(&mut self, number: u64) -> Option<Unanswered> {
        let call = self.unanswered.remove(&number)?;
        self.writes -= usize::from(call.request.is_upload());
        self.is_crowded &= self.writes > 0;
        Some(call)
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
        let (number, frame) = match next.ok_or(Error::Closed)? {
            Queued::Call(number) => (number, calls.lock().frame(number)),
            Queued::Echo(number) => (number, Some((Request::Echo, Bytes::new()))),
        };
        if let Some((request, body)) = frame {
            writer.send(&Call { number, request }, &[body]).await?;
        }
    }
}

async fn receive(
    mut reader: FrameReader,
    calls: &Mutex<Calls>,
    urgent: mpsc::WeakUnboundedSender<Queued>,
    heard: impl Fn(Sign),
) -> Result<Infallible, Error> {
    loop {
        let (Answer { reply, is_stalled, is_crowded, received }, len) = reader.header().await?;
        let show_life = || (!is_stalled).then(|| heard(Sign::Life));
        show_life();
        if is_crowded {
            heard(Sign::Crowded);
        }
        if received.bytes > 0 {
            heard(Sign::Sent(received));
        }
        let (mut echo, mut arrived) = match reply {
            Some((number, Reply::Part { wants_echo: true, .. })) => (Some(number), 0),
            _ => (None, 0),
        };
        let progress = |progress: Progress| {
            arrived += progress.bytes as usize;
            if let Some(number) = echo.take_if(|_| arrived >= len.min(ECHO_AFTER)) {
                urgent.upgrade().inspect(|queue| _ = queue.send(Queued::Echo(number)));
            }
            show_life();
            heard(Sign::Received(progress));
        };
        let body = reader.body(len, progress).await?;
        let mut calls = calls.lock();
        match reply {
            None => {}
            Some((number, Reply::Invited)) => {
                calls.unanswered.get_mut(&number).ok_or(Error::Junk)?.is_invited = true;
                calls.is_crowded = true;
                let _ = urgent.upgrade().ok_or(Error::Closed)?.send(Queued::Call(number));
            }
            Some((number, reply)) => {
                let _ = calls.remove(number).ok_or(Error::Junk)?.caller.send((reply, body));
            }
        }
    }
}
