//! Messages over a byte stream: four bytes of length, then the encoding.
//!
//! A connection has no task of its own. Senders write from their own thread, and whoever waits to
//! receive finishes what the socket would not take at once.

use std::future::poll_fn;
use std::marker::PhantomData;
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::{Arc, Weak};
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use baton_protocol::{Tick, codec};
use parking_lot::Mutex;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::dialer::Silence;
use crate::greeting::Peer;
use crate::transport::Transport;
use crate::wire::length_mask;
use crate::{Error, clock};

const LENGTH: usize = 4;
/// The most that one read of the socket takes.
const SCRATCH: usize = 32 << 10;
/// What an idle buffer may keep. A process holds up to 20,000 connections.
const IDLE_BYTES: usize = 1024;
/// The other end gets to send this much, until [`Connection::limit`] allows more.
pub(crate) const GREETING_MAX: usize = 256 << 10;
/// Senders bound their own backlogs. The connection is broken only if the other end has stopped
/// reading: more than this waits for it, and it has taken nothing for [`STALL`].
const BACKLOG_MAX: usize = 16 << 20;
const STALL: Duration = Duration::from_secs(10);

pub struct Connection {
    /// `None` once closed.
    transport: Option<Box<dyn Transport>>,
    message_max: usize,
    /// The most that is written, or read, at one go.
    pace: usize,
    inbox: Buffer,
    outbox: Buffer,
    /// Since when the backlog has been over [`BACKLOG_MAX`] with none of it taken.
    stalled_since: Option<Tick>,
    /// The receiver's.
    waker: Waker,
    pub(crate) silence: Option<Arc<Silence>>,
    pub peer: Peer,
}

#[derive(Default)]
struct Buffer {
    bytes: Vec<u8>,
    consumed: usize,
}

impl Buffer {
    fn unread(&self) -> &[u8] {
        &self.bytes[self.consumed..]
    }

    fn consume(&mut self, count: usize) {
        self.consumed += count;
        if self.consumed >= self.unread().len() {
            self.bytes.drain(..self.consumed);
            self.consumed = 0;
        }
        if self.bytes.is_empty() && self.bytes.capacity() > IDLE_BYTES {
            self.bytes = Vec::new();
        }
    }
}

impl Connection {
    pub(crate) fn new(transport: Box<dyn Transport>) -> Connection {
        Connection {
            transport: Some(transport),
            message_max: GREETING_MAX,
            pace: usize::MAX,
            inbox: Buffer::default(),
            outbox: Buffer::default(),
            stalled_since: None,
            waker: Waker::noop().clone(),
            silence: None,
            peer: Peer::default(),
        }
    }

    /// Sets the length of the longest message that may arrive.
    pub fn limit(mut self, message_max: usize) -> Connection {
        self.message_max = message_max;
        self
    }

    /// After writing or reading this much, it wakes the receiver to go on later. So a long backlog or
    /// a long message does not keep the thread from other connections.
    pub fn pace(mut self, bytes: usize) -> Connection {
        self.pace = bytes;
        self
    }

    /// The kernel takes no more while it has this much that it cannot send yet. The rest stays in the backlog.
    pub fn limit_unsent(mut self, bytes: u32) -> Connection {
        self.transport.iter_mut().for_each(|it| it.socket().limit_unsent(bytes));
        self
    }

    /// Hands the socket to the calling thread's runtime, so that its messages cross no thread.
    pub fn adopt(&mut self) -> Result<(), Error> {
        Ok(self.transport.as_mut().ok_or(Error::Closed)?.socket().adopt()?)
    }

    pub(crate) fn bear_with_overload(&mut self, patience: Duration) {
        self.transport.iter_mut().for_each(|it| it.socket().bear_with_overload(patience));
    }

    /// Returns once the socket has taken the message.
    pub async fn send<T: Serialize>(&mut self, message: &T) -> Result<(), Error> {
        self.queue(message);
        poll_fn(|cx| self.poll_flush(cx)).await
    }

    /// Safe to cancel.
    pub async fn recv<T: DeserializeOwned>(&mut self) -> Result<T, Error> {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn split<Out, In>(self) -> (Sender<Out>, Receiver<In>) {
        let shared = Arc::new(Mutex::new(self));
        (Sender(shared.clone(), PhantomData), Receiver(shared, PhantomData))
    }

    /// Fails if the other end has sent what has not been asked for.
    pub(crate) fn into_transport(self) -> Result<Box<dyn Transport>, Error> {
        let is_idle = self.inbox.unread().is_empty() && self.outbox.unread().is_empty();
        self.transport.filter(|_| is_idle).ok_or(Error::Junk)
    }

    fn queue<T: Serialize>(&mut self, message: &T) {
        if self.outbox.unread().len() > BACKLOG_MAX {
            let now = clock::tick();
            if now - *self.stalled_since.get_or_insert(now) > STALL {
                self.close();
            }
        }
        if self.transport.is_none() {
            return;
        }
        let mut bytes = std::mem::take(&mut self.outbox.bytes);
        let start = bytes.len();
        bytes.extend([0; LENGTH]);
        bytes = codec::encode_onto(message, bytes);
        let length = (bytes.len() - start - LENGTH) as u32 ^ length_mask(self.peer.wire);
        bytes[start..start + LENGTH].copy_from_slice(&length.to_le_bytes());
        self.outbox.bytes = bytes;
    }

    fn poll_flush(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        let mut transport = Pin::new(self.transport.as_mut().ok_or(Error::Closed)?);
        let mut allowed = self.pace;
        while let unsent @ [_, ..] = self.outbox.unread() {
            if allowed == 0 {
                return go_on_later(cx);
            }
            let piece = &unsent[..unsent.len().min(allowed)];
            let written = ready!(transport.as_mut().poll_write(cx, piece))
                .inspect_err(|error| self.silence.iter().for_each(|it| it.failed(error)))?;
            if written == 0 {
                return Poll::Ready(Err(Error::Closed));
            }
            self.outbox.consume(written);
            (allowed, self.stalled_since) = (allowed - written, None);
        }
        transport.poll_flush(cx).map_err(Error::Io)
    }

    fn poll_recv<T: DeserializeOwned>(&mut self, cx: &mut Context) -> Poll<Result<T, Error>> {
        let end = LENGTH + ready!(self.poll_length(cx))?;
        ready!(self.poll_fill(cx, end))?;
        let message = codec::decode(&self.inbox.unread()[LENGTH..end]).map_err(|_| Error::Junk)?;
        self.inbox.consume(end);
        if end > SCRATCH {
            self.inbox.bytes.shrink_to_fit();
        }
        Poll::Ready(Ok(message))
    }

    fn poll_length(&mut self, cx: &mut Context) -> Poll<Result<usize, Error>> {
        ready!(self.poll_fill(cx, LENGTH))?;
        let length = self.inbox.unread().first_chunk().expect("it has been filled");
        let length = (u32::from_le_bytes(*length) ^ length_mask(self.peer.wire)) as usize;
        Poll::Ready(if length > self.message_max {
            Err(Error::TooLong(length))
        } else {
            Ok(length)
        })
    }

    /// Reads until so many bytes are at hand.
    fn poll_fill(&mut self, cx: &mut Context, wanted: usize) -> Poll<Result<(), Error>> {
        self.waker.clone_from(cx.waker());
        let mut allowed = self.pace;
        while self.inbox.unread().len() < wanted {
            if allowed == 0 {
                return go_on_later(cx);
            }
            // What a dying peer sent last can still be read, so the read reports the failure.
            let _ = self.poll_flush(cx);
            let mut scratch = [MaybeUninit::uninit(); SCRATCH];
            let mut read = ReadBuf::uninit(&mut scratch);
            let transport = self.transport.as_mut().ok_or(Error::Closed)?;
            ready!(Pin::new(transport).poll_read(cx, &mut read))
                .inspect_err(|error| self.silence.iter().for_each(|it| it.failed(error)))?;
            if read.filled().is_empty() {
                return Poll::Ready(Err(Error::Closed));
            }
            // A long message gets all of its room at once, so that it is not copied as it grows.
            let missing = wanted - self.inbox.unread().len();
            self.inbox.bytes.reserve(if missing > SCRATCH { missing + SCRATCH } else { 0 });
            self.inbox.bytes.extend_from_slice(read.filled());
            allowed = allowed.saturating_sub(read.filled().len());
            self.silence.iter().for_each(|silence| silence.heard());
        }
        Poll::Ready(Ok(()))
    }

    /// Sends what the socket takes at once, and closes.
    fn hang_up(&mut self) {
        self.pace = usize::MAX;
        let _ = self.poll_flush(&mut Context::from_waker(Waker::noop()));
        self.close();
    }

    pub(crate) fn close(&mut self) {
        (self.transport, self.inbox, self.outbox) = Default::default();
        self.waker.wake_by_ref();
    }
}

fn go_on_later<T>(cx: &mut Context) -> Poll<T> {
    cx.waker().wake_by_ref();
    Poll::Pending
}

/// Never blocks and never fails: a broken connection shows at its [`Receiver`].
pub struct Sender<T>(Arc<Mutex<Connection>>, PhantomData<fn(T)>);

impl<T> Clone for Sender<T> {
    fn clone(&self) -> Self {
        Sender(self.0.clone(), PhantomData)
    }
}

impl<T: Serialize> Sender<T> {
    pub fn send(&self, message: &T) {
        self.queue(message);
        self.flush();
    }

    /// Holds the message back until [`Sender::flush`], so that many share one system call. Breaks
    /// the connection if the other end is far behind and has stopped reading.
    pub fn queue(&self, message: &T) {
        let mut connection = self.0.lock();
        connection.queue(message);
        if let (Some(silence), Some(_)) = (&connection.silence, &connection.transport) {
            silence.sent();
        }
    }

    /// The same for a message that has no answer, so that silence after it is no cause for suspicion.
    pub fn queue_unanswered(&self, message: &T) {
        self.0.lock().queue(message);
    }

    pub fn flush(&self) {
        let mut connection = self.0.lock();
        let waker = connection.waker.clone();
        if let Poll::Ready(Err(_)) = connection.poll_flush(&mut Context::from_waker(&waker)) {
            waker.wake();
        }
    }

    /// The version of the wire that both ends speak.
    pub fn wire(&self) -> u16 {
        self.0.lock().peer.wire
    }

    /// Bytes that the socket has not taken yet.
    pub fn backlog(&self) -> usize {
        self.0.lock().outbox.unread().len()
    }

    /// The memory that the backlog takes.
    pub fn buffered(&self) -> usize {
        let outbox = &self.0.lock().outbox.bytes;
        if outbox.is_empty() { 0 } else { outbox.capacity() }
    }

    /// Sends what the socket takes at once, and hangs up.
    pub fn close(&self) {
        self.0.lock().hang_up();
    }

    pub(crate) fn downgrade(&self) -> Weak<Mutex<Connection>> {
        Arc::downgrade(&self.0)
    }
}

/// Keep a task waiting on it: that also sends what the socket would not take at once. Dropping it
/// is like [`Sender::close`], since a sender on another thread may have queued its last words.
pub struct Receiver<T>(Arc<Mutex<Connection>>, PhantomData<fn() -> T>);

impl<T: DeserializeOwned> Receiver<T> {
    /// Safe to cancel. After an error the connection is of no more use.
    pub async fn recv(&mut self) -> Result<T, Error> {
        poll_fn(|cx| self.poll_recv(cx)).await
    }

    pub fn poll_recv(&mut self, cx: &mut Context) -> Poll<Result<T, Error>> {
        self.0.lock().poll_recv(cx)
    }

    /// How many bytes the next message takes on the wire. Little of it has been read yet.
    pub fn poll_length(&mut self, cx: &mut Context) -> Poll<Result<usize, Error>> {
        self.0.lock().poll_length(cx)
    }

    /// The same as [`Sender::backlog`].
    pub fn backlog(&self) -> usize {
        self.0.lock().outbox.unread().len()
    }

    /// Waits until the socket has taken all that was sent, reading nothing meanwhile.
    pub async fn drained(&mut self) -> Result<(), Error> {
        poll_fn(|cx| self.poll_drained(cx)).await
    }

    pub fn poll_drained(&mut self, cx: &mut Context) -> Poll<Result<(), Error>> {
        let mut connection = self.0.lock();
        connection.waker.clone_from(cx.waker());
        connection.poll_flush(cx)
    }
}

impl<T> Drop for Receiver<T> {
    fn drop(&mut self) {
        let mut connection = self.0.lock();
        connection.waker = Waker::noop().clone();
        connection.hang_up();
    }
}
