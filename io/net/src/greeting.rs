//! How every connection begins.
//!
//! 1. The caller sends eight bytes: a magic word, its version, and whom to relay to, if anyone.
//!    A relay passes them on, and from then on copies bytes both ways without looking.
//! 2. The server answers with its own eight. They never change, so any two releases can tell each
//!    other apart.
//! 3. The caller sends a [`Hello`], and the server a [`Welcome`].

use baton_protocol::codec::WIRE_VERSION;
use baton_protocol::message::Rights;
use baton_protocol::{SessionId, ShardId};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt, copy_bidirectional};
use tokio::net::TcpStream;

use crate::transport::Socket;
use crate::{Cluster, Connection, Error};

const MAGIC: [u8; 4] = *b"BATN";
const DIRECT: u16 = u16::MAX;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The [`Cluster::id`] that the caller expects, once it knows one.
    pub cluster: Option<u64>,
    pub purpose: Purpose,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Answered by [`Welcome::Cluster`].
    Survey,
    /// A client's link to a shard.
    Link { shard: ShardId, session: SessionId, name: String },
    /// One shard's messages to another.
    Peer { from: ShardId, to: ShardId },
    /// One server's heartbeats to another.
    Heartbeats,
    /// One [`crate::admin::Request`] and its reply.
    Admin,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Welcome {
    /// `term` is that of the shard that was asked for, if any.
    Accepted {
        term: u64,
    },
    /// Also the answer of a server that does not run the shard.
    Cluster(Cluster),
    Refused(String),
}

/// What a server finds on a new connection.
pub enum Arrival {
    Caller { connection: Connection, hello: Hello, rights: Rights },
    Relay(Relay),
}

/// A caller that cannot reach a server by itself.
pub struct Relay {
    /// That server, known by its own shard.
    pub server: ShardId,
    caller: Socket,
}

impl Relay {
    /// Returns when either side hangs up.
    pub async fn run(mut self, address: &str) -> Result<(), Error> {
        let mut server = Socket::dialled(TcpStream::connect(address).await?)?;
        server.write_all(&preamble(DIRECT)).await?;
        copy_bidirectional(&mut self.caller, &mut server).await?;
        Ok(())
    }
}

pub async fn accept(stream: TcpStream) -> Result<Arrival, Error> {
    let mut socket = Socket::accepted(stream)?;
    let route = read_preamble(&mut socket).await;
    if let Ok(DIRECT) | Err(Error::Version(_)) = route {
        socket.write_all(&preamble(DIRECT)).await?;
    }
    match route? {
        DIRECT => {
            let mut connection = Connection::new(Box::new(socket));
            let hello = connection.recv().await?;
            Ok(Arrival::Caller { connection, hello, rights: Rights::ALL })
        }
        server => Ok(Arrival::Relay(Relay { server: ShardId(server), caller: socket })),
    }
}

/// Greets the server at the other end of `stream`, or through it the server `beyond`.
pub(crate) async fn call(
    stream: TcpStream,
    beyond: Option<ShardId>,
    hello: &Hello,
) -> Result<(Connection, Welcome), Error> {
    let mut socket = Socket::dialled(stream)?;
    socket.write_all(&preamble(beyond.map_or(DIRECT, |server| server.0))).await?;
    read_preamble(&mut socket).await?;
    let mut connection = Connection::new(Box::new(socket));
    connection.send(hello).await?;
    match connection.recv().await? {
        Welcome::Refused(why) => Err(Error::Refused(why)),
        welcome => Ok((connection, welcome)),
    }
}

fn preamble(route: u16) -> Vec<u8> {
    [&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &route.to_le_bytes()].concat()
}

async fn read_preamble(socket: &mut Socket) -> Result<u16, Error> {
    let mut bytes = [0; 8];
    socket.read_exact(&mut bytes).await?;
    let number = |at: usize| u16::from_le_bytes([bytes[at], bytes[at + 1]]);
    match number(4) {
        _ if bytes[..4] != MAGIC => Err(Error::Junk),
        WIRE_VERSION => Ok(number(6)),
        other => Err(Error::Version(other)),
    }
}
