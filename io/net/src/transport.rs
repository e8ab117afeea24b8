//! The byte stream under a connection. Everything above it is the same with or without encryption.

use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::{Buf, BytesMut};
use rustix::net::sockopt;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};
use tokio::time::{Instant, sleep};

/// A dialled connection breaks when its bytes go unacknowledged for this long, so that a client
/// that is cut off from one server turns to a relay instead of waiting out TCP's quarter hour.
const DIALLER_PATIENCE: Duration = Duration::from_secs(2);
/// A server is in no such hurry: a silent client costs it a socket and nothing else.
const LISTENER_PATIENCE: Duration = Duration::from_secs(60);
const READ_AHEAD: usize = 64 << 10;
const PORT_PATIENCE: Duration = Duration::from_secs(2);

pub trait Transport: AsyncRead + AsyncWrite + Send + Unpin {
    fn socket(&mut self) -> &mut Socket;

    /// Lets so many bytes be encrypted before they are written, so that they take one system call and full packets.
    fn gather_up_to(&mut self, _bytes: usize) {}
}

/// A TCP stream that can change runtimes from under whatever wraps it.
pub struct Socket {
    stream: Option<TcpStream>,
    ended: Option<Arc<AtomicBool>>,
    /// Set if it carries bulk.
    ahead: Option<ReadAhead>,
}

/// TLS asks for 4 KiB at a time. The buffer exists only while bytes are pouring in.
#[derive(Default)]
struct ReadAhead {
    bytes: BytesMut,
    /// The last read got all that it had asked for.
    is_pouring: bool,
}

impl Socket {
    pub fn dialled(stream: TcpStream) -> io::Result<Socket> {
        Socket::tuned(stream, DIALLER_PATIENCE)
    }

    pub fn accepted(stream: TcpStream) -> io::Result<Socket> {
        sockopt::set_socket_keepalive(&stream, true)?;
        sockopt::set_tcp_keepidle(&stream, LISTENER_PATIENCE / 2)?;
        Socket::tuned(stream, LISTENER_PATIENCE)
    }

    fn tuned(stream: TcpStream, patience: Duration) -> io::Result<Socket> {
        stream.set_nodelay(true)?;
        sockopt::set_tcp_user_timeout(&stream, patience.as_millis() as u32)?;
        Ok(Socket { stream: Some(stream), ended: None, ahead: None })
    }

    /// Of one that was dialled. An overloaded machine drops packets, and a new connection would cost it many more.
    pub(crate) fn bear_with_overload(&self, patience: Duration) {
        let patience = patience.max(DIALLER_PATIENCE);
        if let Some(stream) = &self.stream {
            _ = sockopt::set_tcp_user_timeout(stream, patience.as_millis() as u32);
        }
    }

    pub(crate) fn limit_unsent(&self, bytes: u32) {
        if let Some(stream) = &self.stream {
            _ = socket2::SockRef::from(stream).set_tcp_notsent_lowat(bytes);
        }
    }

    /// From now on the calling thread's runtime watches it.
    pub fn adopt(&mut self) -> io::Result<()> {
        let stream = self.stream.take().ok_or(io::ErrorKind::NotConnected)?;
        self.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        Ok(())
    }

    /// Every read and write fails once the flag is set.
    pub fn end_when(&mut self, flag: Arc<AtomicBool>) {
        self.ended = Some(flag);
    }

    pub(crate) fn tcp(&self) -> io::Result<&TcpStream> {
        Ok(self.stream.as_ref().ok_or(io::ErrorKind::NotConnected)?)
    }

    /// Has large transfers take fewer system calls.
    pub fn read_ahead(&mut self) {
        self.ahead.get_or_insert_default();
    }

    fn stream(self: Pin<&mut Self>) -> io::Result<Pin<&mut TcpStream>> {
        if self.ended.as_ref().is_some_and(|ended| ended.load(Relaxed)) {
            return Err(io::ErrorKind::ConnectionAborted.into());
        }
        Ok(Pin::new(self.get_mut().stream.as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl Transport for Socket {
    fn socket(&mut self) -> &mut Socket {
        self
    }
}

type Ready<T> = Poll<io::Result<T>>;

impl AsyncRead for Socket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Ready<()> {
        let Some(mut ahead) = self.ahead.take() else { return self.stream()?.poll_read(cx, into) };
        let polled = ahead.poll_read(self.as_mut().stream()?, cx, into);
        self.ahead = Some(if polled.is_ready() { ahead } else { ReadAhead::default() });
        polled
    }
}

impl ReadAhead {
    fn poll_read(
        &mut self,
        mut stream: Pin<&mut TcpStream>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Ready<()> {
        if self.bytes.is_empty() && (!self.is_pouring || into.remaining() >= READ_AHEAD) {
            ready!(stream.poll_read(cx, into))?;
            self.is_pouring = into.remaining() == 0;
            return Poll::Ready(Ok(()));
        } else if self.bytes.is_empty() {
            self.bytes.reserve(READ_AHEAD);
            ready!(pin!(stream.read_buf(&mut self.bytes)).poll(cx))?;
        }
        let len = self.bytes.len().min(into.remaining());
        into.put_slice(&self.bytes[..len]);
        self.bytes.advance(len);
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Ready<usize> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Ready<usize> {
        self.stream()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Ready<()> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Ready<()> {
        self.stream()?.poll_shutdown(cx)
    }
}

/// A listener with room for a whole farm that turns to it at once after a takeover.
pub async fn listen(address: &str) -> io::Result<TcpListener> {
    let address = lookup_host(address).await?.next().ok_or(io::ErrorKind::AddrNotAvailable)?;
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    // A server that has just been killed keeps its port until the kernel has finished with it.
    let deadline = Instant::now() + PORT_PATIENCE;
    while let Err(error) = socket.bind(address) {
        if error.kind() != io::ErrorKind::AddrInUse || Instant::now() >= deadline {
            return Err(error);
        }
        sleep(PORT_PATIENCE / 100).await;
    }
    socket.listen(16_384)
}
