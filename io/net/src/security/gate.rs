//! A server's side of every new connection.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};

use baton_protocol::Timestamp;
use baton_protocol::message::Rights;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::credential::EXPIRED;
use super::role::Holder;
use super::{Credential, Role};
use crate::greeting::{Arrival, Hello, Preamble, Purpose, Relay, Welcome};
use crate::transport::{Socket, Transport};
use crate::{Connection, Error, clock};

const MISSING: &str = "this cluster wants a credential; get one from `baton credential issue`, \
                       and name its file in --credential or BATON_CREDENTIAL";

pub struct Gate {
    acceptor: TlsAcceptor,
    /// Otherwise a caller without a credential may do anything.
    credential_required: bool,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    revoked: BTreeSet<u64>,
    /// By serial, for as long as a connection uses them.
    passes: BTreeMap<u64, Arc<Pass>>,
}

/// Shared by all connections with one credential, so that one store ends them all.
struct Pass {
    holder: Holder,
    withdrawn: AtomicBool,
}

impl Gate {
    pub fn new(own: &Credential, credential_required: bool) -> Gate {
        Gate { acceptor: own.acceptor.clone(), credential_required, known: Mutex::default() }
    }

    /// Call it every few seconds. From then on, connections whose credential has been revoked or
    /// has expired carry nothing in either direction. A revocation is never forgotten.
    pub fn review(&self, revoked: BTreeSet<u64>, now: Timestamp) {
        let known = &mut *self.known.lock();
        known.revoked.extend(revoked);
        known.passes.retain(|serial, pass| {
            let ended = known.revoked.contains(serial) || pass.holder.expires < now;
            pass.withdrawn.store(ended, Relaxed);
            !ended && Arc::strong_count(pass) > 1
        });
    }

    /// Tells a caller that it refuses why. The caller can make this wait, so give it a deadline.
    pub async fn accept(&self, stream: TcpStream) -> Result<Arrival, Error> {
        let mut socket = Socket::accepted(stream)?;
        let Preamble { secure, beyond } = Preamble::receive(&mut socket).await?;
        let admitted = secure || !self.credential_required;
        if let Some(server) = beyond.filter(|_| admitted) {
            return Ok(Arrival::Relay(Relay::new(server, secure, socket)));
        }
        Preamble { secure, beyond: None }.send(&mut socket).await?;

        let (transport, role) = match secure {
            true => self.shake_hands(socket).await?,
            false if admitted => (Box::new(socket) as _, Ok(None)),
            false => (Box::new(socket) as _, Err(Error::Refused(MISSING.into()))),
        };
        let mut connection = Connection::new(transport);
        let hello = connection.recv().await?;
        match role.and_then(|role| role.map_or(Ok(Rights::ALL), |role| permit(role, &hello))) {
            Ok(rights) => Ok(Arrival::Caller { connection, hello, rights }),
            Err(refusal) => {
                let welcome = match &refusal {
                    Error::Refused(why) => Welcome::Refused(why.clone()),
                    _ => Welcome::Revoked,
                };
                connection.send(&welcome).await?;
                Err(refusal)
            }
        }
    }

    async fn shake_hands(
        &self,
        socket: Socket,
    ) -> Result<(Box<dyn Transport>, Result<Option<Role>, Error>), Error> {
        let stream = match self.acceptor.accept(socket).into_fallible().await {
            Ok(stream) => stream,
            Err((error, socket)) => {
                // Closing with bytes unread would reset the connection, and our alert with it.
                let _ = tokio::io::copy(&mut socket.take(64 << 10), &mut tokio::io::sink()).await;
                return Err(Error::Refused(error.to_string()));
            }
        };
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let holder = certificate.and_then(Holder::of).ok_or(Error::Junk)?;
        let (pass, role) = match self.pass_for(holder) {
            Ok(pass) => (Some(pass), Ok(Some(holder.role))),
            Err(refusal) => (None, Err(refusal)),
        };
        Ok((Box::new(Checked { stream, pass }), role))
    }

    fn pass_for(&self, holder: Holder) -> Result<Arc<Pass>, Error> {
        let mut known = self.known.lock();
        if known.revoked.contains(&holder.serial) {
            return Err(Error::Revoked);
        }
        if holder.expires < clock::wall() {
            return Err(Error::Refused(EXPIRED.into()));
        }
        let new = || Arc::new(Pass { holder, withdrawn: AtomicBool::new(false) });
        Ok(known.passes.entry(holder.serial).or_insert_with(new).clone())
    }
}

fn permit(role: Role, hello: &Hello) -> Result<Rights, Error> {
    let rights = role.rights();
    let needs =
        |what| Err(Error::Refused(format!("this takes {what} credential, and yours is {role}")));
    match hello.purpose {
        Purpose::Peer { .. } | Purpose::Heartbeats if role != Role::Server => needs("a server's"),
        Purpose::Admin if !rights.admin => needs("an admin's"),
        Purpose::Link { session, .. } if hello.secret.map(|s| s.session()) != Some(session) => {
            Err(Error::Refused(format!("the session {session} belongs to another client")))
        }
        Purpose::Survey
        | Purpose::Link { .. }
        | Purpose::Peer { .. }
        | Purpose::Heartbeats
        | Purpose::Admin => Ok(rights),
    }
}

/// A TLS stream that ends with its pass. One without a pass lives only to carry its refusal.
struct Checked {
    stream: TlsStream<Socket>,
    pass: Option<Arc<Pass>>,
}

impl Checked {
    fn stream(self: Pin<&mut Self>) -> io::Result<Pin<&mut TlsStream<Socket>>> {
        if self.pass.as_ref().is_some_and(|pass| pass.withdrawn.load(Relaxed)) {
            return Err(io::Error::other("the credential has been revoked, or has expired"));
        }
        Ok(Pin::new(&mut self.get_mut().stream))
    }
}

impl Transport for Checked {
    fn socket(&mut self) -> &mut Socket {
        self.stream.get_mut().0
    }
}

type Ready<T> = Poll<io::Result<T>>;

impl AsyncRead for Checked {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Ready<()> {
        self.stream()?.poll_read(cx, into)
    }
}

impl AsyncWrite for Checked {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Ready<usize> {
        self.stream()?.poll_write(cx, bytes)
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Ready<()> {
        self.stream()?.poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Ready<()> {
        self.stream()?.poll_shutdown(cx)
    }
}
