//! A client's end of a link for blocks.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::{Arc, Weak};
use std::time::Duration;

use baton_protocol::Id;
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
    /// One for each [lane](super::Lane).
    windows: [Window; 3],
    /// Writes have a queue of their own, so that a read never waits for it. The windows bound both.
    writes: mpsc::UnboundedSender<Queued>,
    others: mpsc::UnboundedSender<Queued>,
    /// Known once the gateway has been greeted.
    wire: watch::Receiver<Option<u16>>,
}

/// While it is full, the reads of different files take turns.
struct Window {
    bytes: Arc<Semaphore>,
    /// Of the calls that wait with one file, only the holder of its lock is in line for `bytes`.
    lines: Mutex<BTreeMap<Option<Id>, Weak<tokio::sync::Mutex<()>>>>,
}

impl Window {
    fn new() -> Window {
        Window { bytes: Arc::new(Semaphore::new(LINK_WINDOW as usize)), lines: Mutex::default() }
    }

    async fn enter(&self, file: Option<Id>, cost: u32) -> Option<OwnedSemaphorePermit> {
        let line = {
            let mut lines = self.lines.lock();
            if let Some(line) = lines.get(&file).and_then(Weak::upgrade) {
                line
            } else if let Ok(place) = self.bytes.clone().try_acquire_many_owned(cost) {
                return Some(place);
            } else {
                let line = Arc::default();
                lines.insert(file, Arc::downgrade(&line));
                line
            }
        };
        let line = scopeguard::guard(line, |line| {
            let mut lines = self.lines.lock();
            if Arc::into_inner(line).is_some() {
                lines.remove(&file);
            }
        });
        let _first = line.lock().await;
        self.bytes.clone().acquire_many_owned(cost).await.ok()
    }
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

/// An answer whose body is arriving.
struct Arriving {
    reply: Option<(u64, Reply)>,
    body: Vec<u8>,
    len: usize,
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
        let ((writes, queued_writes), (others, queued_others)) =
            (mpsc::unbounded_channel(), mpsc::unbounded_channel());
        let (greeted, wire) = watch::channel(None);
        let windows = [(); 3].map(|()| Window::new());
        let link = BlockLink { calls: Arc::default(), windows, writes, others, wire };
        let (calls, urgent) = (link.calls.clone(), link.others.downgrade());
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
        let queue = if request.is_upload() { &self.writes } else { &self.others };
        let file = request.subject().filter(|_| !request.is_upload());
        let cost = request.cost(body.len()).min(LINK_WINDOW);
        let place = match request {
            Request::Probe => None,
            _ => self.windows[request.lane() as usize].enter(file, cost).await,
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
            let _ = queue.send(Queued::Call(number));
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

    /// The length of a body whose first frame has `len`. `None` if that is far more than its call has asked for.
    fn whole_len(&self, reply: &Option<(u64, Reply)>, len: usize) -> Option<usize> {
        let Some((number, Reply::Part { rest: rest @ 1.., .. })) = reply else { return Some(len) };
        let asked = self.unanswered.get(number)?.request.cost(0) as usize;
        Some(len + *rest as usize).filter(|len| *len <= 2 * asked)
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
    // By their calls' numbers, between their frames.
    let mut begun = BTreeMap::<u64, Arriving>::new();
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
        let mut arriving = match reply {
            Some((number, Reply::More)) => begun.remove(&number).ok_or(Error::Junk)?,
            Some((number, _)) if begun.contains_key(&number) => return Err(Error::Junk),
            reply => {
                let len = calls.lock().whole_len(&reply, len).ok_or(Error::Junk)?;
                Arriving { reply, body: Vec::with_capacity(len), len }
            }
        };
        let rest = (arriving.len - arriving.body.len()).checked_sub(len).ok_or(Error::Junk)?;
        reader.append_body(&mut arriving.body, len, progress).await?;
        if let Some((number, _)) = arriving.reply
            && rest > 0
        {
            begun.insert(number, arriving);
            continue;
        }
        let (reply, body) = (arriving.reply, arriving.body.into());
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
