//! How every connection begins.
//!
//! 1. The caller sends eight bytes: a magic word that says whether TLS follows, its version, and
//!    whom to relay to, if anyone. A relay passes them on, and from then on copies bytes both ways
//!    without looking, so TLS runs from end to end.
//! 2. The server answers with its own eight. They never change, so any two releases can tell each
//!    other apart.
//! 3. A caller with a credential makes a TLS handshake.
//! 4. The caller sends a [`Hello`], and the server a [`Welcome`].

use baton_protocol::codec::WIRE_VERSION;
use baton_protocol::message::Rights;
use baton_protocol::{SessionId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy, split};
use tokio::net::TcpStream;

use crate::security::{Credential, SessionSecret, explain};
use crate::transport::Socket;
use crate::{Cluster, Connection, Error, names};

const PLAIN: [u8; 4] = *b"BATN";
const SECURE: [u8; 4] = *b"BATS";
const DIRECT: u16 = u16::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The [`Cluster::id`] that the caller expects, once it knows one.
    pub cluster: Option<u64>,
    pub purpose: Purpose,
    /// Shows that the session that the purpose names is the caller's.
    pub secret: Option<SessionSecret>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Answered by [`Welcome::Cluster`].
    Survey,
    /// A client's link to a shard.
    Link { shard: ShardId, session: SessionId, name: String },
    /// One shard's messages to another.
    Peer { from: ShardId, to: ShardId },
    /// One server's heartbeats to another, which may have left the address to a third. After the
    /// welcome it sends a number that tells its process from any other.
    Heartbeats { to: ShardId },
    /// One shard's messages to the server's witness, and the answers.
    Witness { to: ShardId },
    /// One [`crate::admin::Request`] and its reply.
    Admin,
    /// A client's link for blocks, to a gateway or a server. See [`crate::blocks`].
    Blocks,
    /// One [`crate::problems::Report`] from a client.
    Report,
    /// Answered by [`Welcome::Echo`]. It shows that the way leads to this server, and carries large
    /// packets in both directions.
    Echo { to: ShardId, bytes: Vec<u8> },
    /// After the welcome, the server says whether its data store has the probe with this number,
    /// which the caller has just written, or `None` if it cannot read the store.
    Probe(u64),
    /// The same for the metadata store, from another server.
    MetadataProbe(u64),
}

impl Purpose {
    /// The session that the caller acts as.
    pub(crate) fn session(&self) -> Option<SessionId> {
        match *self {
            Purpose::Link { session, .. } => Some(session),
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it is taken apart as soon as it is made")]
pub enum Welcome {
    /// `term` is that of the shard that was asked for, if any.
    Accepted {
        term: u64,
    },
    /// Also the answer of a server that does not run the shard.
    Cluster(Cluster),
    Refused(String),
    /// The one refusal that will never be taken back.
    Revoked,
    Echo(Vec<u8>),
}

/// What a server finds on a new connection.
#[allow(clippy::large_enum_variant, reason = "it is taken apart as soon as it is made")]
pub enum Arrival {
    Caller { connection: Connection, hello: Hello, rights: Rights },
    Relay(Relay),
}

/// A caller that cannot reach a server by itself.
pub struct Relay {
    /// That server, known by its own shard.
    pub server: ShardId,
    secure: bool,
    caller: Socket,
}

impl Relay {
    pub(crate) fn new(server: ShardId, secure: bool, caller: Socket) -> Relay {
        Relay { server, secure, caller }
    }

    /// Returns when the far server hangs up. We do not know the caller, and must not wait for it.
    pub async fn run(self, address: &str) -> Result<(), Error> {
        let mut server = Socket::dialled(names::connect(address).await?)?;
        Preamble { secure: self.secure, beyond: None }.send(&mut server).await?;
        let (mut from_caller, mut to_caller) = split(self.caller);
        let (mut from_server, mut to_server) = split(server);
        let forward = async {
            copy(&mut from_caller, &mut to_server).await?;
            to_server.shutdown().await?;
            std::future::pending().await
        };
        let ended = tokio::select! {
            failed = forward => failed,
            ended = copy(&mut from_server, &mut to_caller) => ended,
        };
        Ok(ended.map(drop)?)
    }
}

/// Greets the server at the other end of `stream`, or through it the server `beyond`.
pub(crate) async fn call(
    stream: TcpStream,
    beyond: Option<ShardId>,
    credential: Option<&Credential>,
    hello: &Hello,
) -> Result<(Connection, Welcome), Error> {
    let mut socket = Socket::dialled(stream)?;
    Preamble { secure: credential.is_some(), beyond }.send(&mut socket).await?;
    Preamble::read(&mut socket).await?;
    let mut connection = Connection::new(match credential {
        Some(credential) => credential.connect(socket).await.map_err(explain)?,
        None => Box::new(socket),
    });
    connection.send(hello).await?;
    // Our half of the handshake ends before the server has judged us, so this is where we hear.
    match connection.recv().await.map_err(explain)? {
        Welcome::Refused(why) => Err(Error::Refused(why)),
        Welcome::Revoked => Err(Error::Revoked),
        welcome => Ok((connection, welcome)),
    }
}

pub(crate) struct Preamble {
    pub secure: bool,
    pub beyond: Option<ShardId>,
}

impl Preamble {
    pub async fn send(&self, socket: &mut Socket) -> Result<(), Error> {
        let magic = if self.secure { SECURE } else { PLAIN };
        let route = self.beyond.map_or(DIRECT, |server| server.0);
        let bytes = [&magic[..], &WIRE_VERSION.to_le_bytes(), &route.to_le_bytes()].concat();
        Ok(socket.write_all(&bytes).await?)
    }

    /// For a server: a caller of another release is told ours.
    pub async fn receive(socket: &mut Socket) -> Result<Preamble, Error> {
        let preamble = Preamble::read(socket).await;
        if let Err(Error::Version(_)) = preamble {
            Preamble { secure: false, beyond: None }.send(socket).await?;
        }
        preamble
    }

    async fn read(socket: &mut Socket) -> Result<Preamble, Error> {
        let mut bytes = [0; 8];
        socket.read_exact(&mut bytes).await?;
        let number = |at: usize| u16::from_le_bytes([bytes[at], bytes[at + 1]]);
        let secure = bytes[..4] == SECURE;
        match (number(4), number(6)) {
            _ if !secure && bytes[..4] != PLAIN => Err(Error::Junk),
            (WIRE_VERSION, DIRECT) => Ok(Preamble { secure, beyond: None }),
            (WIRE_VERSION, server) => Ok(Preamble { secure, beyond: Some(ShardId(server)) }),
            (other, _) => Err(Error::Version(other)),
        }
    }
}
