//! How every connection begins.
//!
//! 1. The caller sends eight bytes: a magic word that says whether TLS follows, the newest version of the
//!    wire that it speaks, and whom to relay to, if anyone. A relay passes them on, and from then on
//!    copies bytes both ways without looking, so TLS runs from end to end.
//! 2. The server answers with eight of its own, which have the version of its range that is nearest to the
//!    caller's. That is the connection's, unless it is outside the caller's range. These sixteen bytes
//!    never change, so any two releases either agree, or can say why they do not.
//! 3. A caller with a credential makes a TLS handshake. From wire 21 it may first show its **card**: one byte
//!    that begins no handshake, and the eight of its session, or zeros. A busy server lets those with claims go first.
//! 4. The caller sends a [`Hello`], and the server a [`Welcome`].

use std::ops::RangeInclusive;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use baton_protocol::message::Rights;
use baton_protocol::{SessionId, ShardId, Timestamp};
use serde::{Deserialize, Deserializer, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

pub use crate::relay::Relay;
use crate::security::{ANY_SERVER, Credential, SessionSecret, explain};
use crate::transport::Socket;
use crate::{Build, Cluster, Connection, Error, wire};

const PLAIN: [u8; 4] = *b"BATN";
const SECURE: [u8; 4] = *b"BATS";
const CARD: u8 = b'C';
const DIRECT: u16 = u16::MAX;
/// Marks the route that one relay asks of another. An earlier release finds no such server, and hangs up.
const RELAYED: u16 = 1 << 15;

/// To renew its claims a mount must also ask for news and test its ways, so all calls show its session's card.
static LAST_LINKED: AtomicU64 = AtomicU64::new(0);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// The [`Cluster::id`] that the caller expects, once it knows one.
    pub cluster: Option<u64>,
    pub purpose: Purpose,
    /// Shows that the session that the purpose names is the caller's.
    pub secret: Option<SessionSecret>,
    #[serde(deserialize_with = "if_present")]
    pub about: About,
}

/// What a caller says of itself. It need not say anything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct About {
    /// As [`Build::name`] has it.
    pub release: String,
    /// The serial of the credential that its own has renewed, and under which it has its holds.
    pub first_credential: Option<u64>,
    /// Unused. It keeps its place on the wire.
    pub expects_no_witnesses: bool,
}

fn if_present<'de, D: Deserializer<'de>>(deserializer: D) -> Result<About, D::Error> {
    Ok(About::deserialize(deserializer).unwrap_or_default())
}

/// What a greeting has shown of the other end.
#[derive(Clone, Debug, Default)]
pub struct Peer {
    /// The version that the two ends have settled on.
    pub wire: u16,
    /// By a caller's own word.
    pub release: String,
    /// The serial of the credential that a caller has shown, or zero.
    pub credential: u64,
    /// When that credential does.
    pub expires: Option<Timestamp>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// Answered by [`Welcome::Cluster`] or [`Welcome::Overloaded`]. So is each `()` that follows, unless the
    /// server has hung up.
    Survey,
    /// The server hangs up once its roster has a later revision than this.
    Watch(u64),
    /// A client's link to a shard.
    Link { shard: ShardId, session: SessionId, name: String },
    /// One shard's messages to another.
    Peer { from: ShardId, to: ShardId },
    /// One server's heartbeats to another, which may have left the address to a third. After the
    /// welcome it sends a number that tells its process from any other.
    Heartbeats { to: ShardId },
    /// Always refused. It keeps its place on the wire.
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
    /// Calls to a keeper, and its replies. Servers refuse it. See [`crate::keepers`].
    Keeper,
    /// From wire 21, the same as [`Purpose::Blocks`] from a client that has some to store.
    Uploads,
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
    Expired,
    /// The answer to a survey while these servers say that they are overloaded.
    Overloaded {
        cluster: Cluster,
        servers: Vec<ShardId>,
    },
}

/// What a server finds on a new connection.
#[allow(clippy::large_enum_variant, reason = "it is taken apart as soon as it is made")]
pub enum Arrival {
    Caller { connection: Connection, hello: Hello, rights: Rights },
    Relay(Relay),
}

/// Greets the server at the other end of `stream`, or through it the server `beyond`.
pub(crate) async fn call(
    stream: TcpStream,
    beyond: Option<ShardId>,
    credential: Option<&Credential>,
    hello: &Hello,
) -> Result<(Connection, Welcome), Error> {
    call_named(stream, beyond, credential, ANY_SERVER, hello).await
}

/// The same, for whoever has a certificate with this name.
pub(crate) async fn call_named(
    stream: TcpStream,
    beyond: Option<ShardId>,
    credential: Option<&Credential>,
    name: &str,
    hello: &Hello,
) -> Result<(Connection, Welcome), Error> {
    let mut socket = Socket::dialled(stream)?;
    Preamble { secure: credential.is_some(), wire: wire::newest(), beyond, is_relayed: false }
        .send(&mut socket)
        .await?;
    let Preamble { wire, .. } = Preamble::read(&mut socket).await?;
    if !wire::spoken().contains(&wire) {
        return Err(Error::Version(wire));
    }
    let keys = credential.map(Credential::keys);
    if keys.is_some() && wire >= 21 {
        let linking = hello.purpose.session().inspect(|it| LAST_LINKED.store(it.0, Relaxed));
        let session = linking.map_or(LAST_LINKED.load(Relaxed), |it| it.0);
        socket.write_all(&[&[CARD][..], &session.to_le_bytes()].concat()).await?;
    }
    let mut connection = Connection::new(match &keys {
        Some(keys) => keys.connect(socket, name).await.map_err(explain)?,
        None => Box::new(socket),
    });
    connection.peer.wire = wire;
    let first_credential =
        hello.purpose.session().and(keys.as_ref()).and_then(|it| it.first.get().copied());
    let about = About { release: Build::ours().name(), first_credential, ..hello.about };
    let purpose = match &hello.purpose {
        Purpose::Uploads if wire < 21 => Purpose::Blocks,
        purpose => purpose.clone(),
    };
    connection.send(&Hello { about, purpose, ..*hello }).await?;
    // Our half of the handshake ends before the server has judged us, so this is where we hear.
    match connection.recv().await.map_err(explain)? {
        Welcome::Refused(why) => Err(Error::Refused(why)),
        Welcome::Expired => Err(Error::Expired),
        Welcome::Revoked => match credential.zip(keys) {
            // An operator may revoke the old one as soon as the new one is in its file.
            Some((credential, keys)) if credential.has_replaced(&keys).await => Err(Error::Closed),
            _ => Err(Error::Revoked),
        },
        welcome => Ok((connection, welcome)),
    }
}

/// A new connection whose caller has sent its first eight bytes.
pub struct Opening {
    pub(crate) socket: Socket,
    pub(crate) preamble: Preamble,
}

impl Opening {
    pub async fn read(stream: TcpStream) -> Result<Opening, Error> {
        let mut socket = Socket::accepted(stream)?;
        Ok(Opening { preamble: Preamble::read(&mut socket).await?, socket })
    }

    /// Call it after the answer. Returns once the handshake, or else the hello, has begun to arrive.
    pub(crate) async fn read_card(&mut self) -> Result<Option<SessionId>, Error> {
        if self.next_byte().await? != CARD || !self.preamble.secure {
            return Ok(None);
        }
        let mut card = [0; 9];
        self.socket.read_exact(&mut card).await?;
        self.next_byte().await?;
        let [_, session @ ..] = card;
        Ok(Some(SessionId(u64::from_le_bytes(session))))
    }

    async fn next_byte(&self) -> Result<u8, Error> {
        let mut byte = [0];
        if self.socket.tcp()?.peek(&mut byte).await? == 0 {
            Err(Error::Closed)
        } else {
            Ok(byte[0])
        }
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Preamble {
    pub secure: bool,
    pub wire: u16,
    pub beyond: Option<ShardId>,
    /// It has come by a relay already. This means nothing without `beyond`.
    pub is_relayed: bool,
}

impl Preamble {
    pub async fn send(&self, socket: &mut Socket) -> Result<(), Error> {
        let magic = if self.secure { SECURE } else { PLAIN };
        let mark = if self.is_relayed { RELAYED } else { 0 };
        let route = self.beyond.map_or(DIRECT, |server| server.0 | mark);
        let bytes = [&magic[..], &self.wire.to_le_bytes(), &route.to_le_bytes()].concat();
        Ok(socket.write_all(&bytes).await?)
    }

    /// For a server that speaks these versions. Returns the connection's, unless the caller is too old.
    /// One that is too new hangs up.
    pub async fn answer(
        self,
        socket: &mut Socket,
        spoken: RangeInclusive<u16>,
    ) -> Result<u16, Error> {
        let wire = self.wire.clamp(*spoken.start(), *spoken.end());
        Preamble { wire, beyond: None, ..self }.send(socket).await?;
        if wire <= self.wire { Ok(wire) } else { Err(Error::Version(self.wire)) }
    }

    pub async fn read(socket: &mut Socket) -> Result<Preamble, Error> {
        let mut bytes = [0; 8];
        socket.read_exact(&mut bytes).await?;
        let number = |at: usize| u16::from_le_bytes([bytes[at], bytes[at + 1]]);
        let (secure, beyond) = (bytes[..4] == SECURE, Some(number(6)).filter(|it| *it != DIRECT));
        let (beyond, is_relayed) =
            (beyond.map(|it| ShardId(it & !RELAYED)), number(6) & RELAYED != 0);
        let preamble = Preamble { secure, wire: number(4), beyond, is_relayed };
        if secure || bytes[..4] == PLAIN { Ok(preamble) } else { Err(Error::Junk) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_server_answers_with_the_nearest_version_that_it_speaks() {
        let listener = crate::listen("127.0.0.1:0").await.unwrap();
        for (newest, answer, is_served) in
            [(19, 20, false), (20, 20, true), (21, 21, true), (22, 21, true)]
        {
            let mut caller = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
            caller.write_all(&[b'B', b'A', b'T', b'N', newest, 0, 255, 255]).await.unwrap();
            let mut socket = Socket::accepted(listener.accept().await.unwrap().0).unwrap();
            let preamble = Preamble::read(&mut socket).await.unwrap();
            let wire = preamble.answer(&mut socket, 20..=21).await;
            assert_eq!(wire.ok(), is_served.then_some(answer.into()));
            let heard = caller.read_u64().await.unwrap().to_be_bytes();
            assert_eq!(heard, [b'B', b'A', b'T', b'N', answer, 0, 255, 255]);
        }
    }
}
