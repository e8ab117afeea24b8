//! A server's side of every new connection.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use baton_protocol::message::Rights;
use baton_protocol::{SessionId, Tick, Timestamp};
use futures::FutureExt;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, Interest};
use tokio::net::TcpStream;
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;

use super::authority::UNLISTED;
use super::register::Register;
use super::role::Holder;
use super::{Authority, Credential, Role, local};
use crate::connection::GREETING_MAX;
use crate::greeting::{Arrival, Hello, Opening, Peer, Preamble, Purpose, Relay, Welcome};
use crate::transport::{Socket, Transport};
use crate::{Connection, Error, clock, wire};

const MISSING: &str = "this cluster wants a credential; get one from `baton credential issue`, \
                       and name its file in --credential or BATON_CREDENTIAL";
const OTHER_USER: &str = "only root and the servers' own user need no credential; get one from \
                          `baton credential issue`, and name its file in --credential or BATON_CREDENTIAL";
/// A keeper cannot know whether an issued credential has been revoked.
const ISSUED: &str = "this is a keeper, which admits only servers and `baton keepers`";

/// The most that a caller may send before it has been judged.
const HELLO_MAX: usize = 16 << 10;
const RELEASE_MAX: usize = 40;

pub struct Admission {
    /// The one with which it answers.
    pub own: Credential,
    acceptor: TlsAcceptor,
    /// Otherwise a caller without a credential may do anything.
    credential_required: bool,
    /// Such a caller must be root, or the user that this process runs as.
    is_private: bool,
    /// The revocations that it knows of may be too few.
    holds_credentials_back: AtomicBool,
    known: Mutex<Known>,
}

pub enum Answered {
    Relay(Relay),
    Applicant(Applicant),
}

/// A caller that has begun its handshake, and waits for us.
pub struct Applicant {
    socket: Socket,
    secure: bool,
    wire: u16,
    /// The session that it says it calls for, which proves nothing.
    pub card: Option<SessionId>,
}

impl Applicant {
    pub fn has_hung_up(&self) -> bool {
        let ready =
            self.socket.tcp().ok().and_then(|it| it.ready(Interest::READABLE).now_or_never());
        matches!(ready, Some(Ok(ready)) if ready.is_read_closed())
    }
}

#[derive(Default)]
struct Known {
    register: Register,
    /// When the store last answered for the authority.
    reviewed: Tick,
    /// By serial, for as long as a connection uses them.
    passes: BTreeMap<u64, Pass>,
}

/// Shared by all connections with one credential, so that one flag ends them all.
struct Pass {
    expires: Timestamp,
    withdrawn: Arc<AtomicBool>,
}

impl Admission {
    pub fn new(own: &Credential, credential_required: bool) -> Admission {
        let acceptor = own.keys().acceptor.clone();
        let (own, known) = (own.clone(), Mutex::default());
        Admission {
            own,
            acceptor,
            credential_required,
            is_private: false,
            holds_credentials_back: false.into(),
            known,
        }
    }

    /// For a listener on loopback: root and this process's user need no credential, and all others do.
    pub fn private(own: &Credential) -> Admission {
        Admission { is_private: true, ..Admission::new(own, false) }
    }

    /// Why this caller needs a credential, if it does. It needs one to be relayed too, since the next
    /// server would take it for us.
    fn objection_to(&self, stream: &TcpStream) -> Option<String> {
        if !self.is_private {
            return self.credential_required.then(|| MISSING.into());
        }
        match local::user_behind(stream) {
            Ok(Some(user)) if [0, rustix::process::geteuid().as_raw()].contains(&user) => None,
            Ok(_) => Some(OTHER_USER.into()),
            Err(error) => {
                Some(format!("Linux does not say whose call this is ({error}), so {MISSING}"))
            }
        }
    }

    /// Call it every few seconds. From then on, connections whose credential has been revoked or
    /// has expired carry nothing in either direction. A revocation is never forgotten.
    pub fn review(&self, authority: &Authority, now: Timestamp) {
        let mut known = self.known.lock();
        known.register.update(authority.issued());
        known.reviewed = clock::tick();
        drop(known);
        self.revoke(Vec::new(), now);
    }

    pub fn unreviewed_for(&self) -> std::time::Duration {
        clock::tick() - self.known.lock().reviewed
    }

    /// All that it knows of, for [`Admission::revoke`] elsewhere.
    pub fn revocations(&self) -> Vec<u64> {
        self.known.lock().register.revoked.iter().copied().collect()
    }

    /// Stands in for a review that is overdue.
    pub fn revoke(&self, serials: Vec<u64>, now: Timestamp) {
        let known = &mut *self.known.lock();
        known.register.revoked.extend(serials);
        known.passes.retain(|serial, pass| {
            let ended = known.register.revoked.contains(serial) || pass.expires < now;
            pass.withdrawn.store(ended, Relaxed);
            !ended && Arc::strong_count(&pass.withdrawn) > 1
        });
    }

    /// Meanwhile a caller whose credential could have been revoked can only ask how things stand.
    pub fn hold_credentials_back(&self, is_held_back: bool) {
        self.holds_credentials_back.store(is_held_back, Relaxed);
    }

    /// Zero is the serial of no credential, and of those that cannot be revoked.
    pub fn holds_back(&self, serial: u64) -> bool {
        serial != 0 && self.holds_credentials_back.load(Relaxed)
    }

    pub fn wants_credentials(&self) -> bool {
        self.credential_required
    }

    /// The credentials whose connections carry nothing, and never will again, and whose clients no
    /// renewal carries on.
    pub fn revoked(&self) -> BTreeSet<u64> {
        self.known.lock().register.ended.clone()
    }

    /// The credentials that end within a month or have just done so, and that somebody may still need.
    pub fn expiring(&self, now: Timestamp) -> Vec<(String, Timestamp)> {
        let known = self.known.lock();
        known.register.expiring(now, |serial| known.passes.contains_key(&serial))
    }

    /// [`Admission::answer`] and [`Admission::judge`] in one. The caller can make either wait, so give them deadlines.
    pub async fn accept(&self, stream: TcpStream) -> Result<Arrival, Error> {
        match self.answer(Opening::read(stream).await?).await? {
            Answered::Relay(relay) => Ok(Arrival::Relay(relay)),
            Answered::Applicant(applicant) => self.judge(applicant).await,
        }
    }

    /// The part of a greeting that costs next to nothing.
    pub async fn answer(&self, mut opening: Opening) -> Result<Answered, Error> {
        let preamble @ Preamble { secure, beyond, .. } = opening.preamble;
        if let Some(server) = beyond
            && (secure || self.objection_to(opening.socket.tcp()?).is_none())
        {
            return Ok(Answered::Relay(Relay::new(server, preamble, opening.socket)));
        }
        let wire = preamble.answer(&mut opening.socket, wire::spoken()).await?;
        let card = opening.read_card().await?;
        Ok(Answered::Applicant(Applicant { socket: opening.socket, secure, wire, card }))
    }

    /// Tells a caller that it refuses why.
    pub async fn judge(
        &self,
        Applicant { socket, secure, wire, .. }: Applicant,
    ) -> Result<Arrival, Error> {
        let (transport, holder) = if secure {
            self.shake_hands(socket).await?
        } else {
            let objection = self.objection_to(socket.tcp()?);
            (Box::new(socket) as _, objection.map_or(Ok(None), |why| Err(Error::Refused(why))))
        };
        let mut connection = Connection::new(transport).limit(HELLO_MAX);
        connection.peer.wire = wire;
        let hello: Hello = connection.recv().await?;
        let mut connection = connection.limit(GREETING_MAX);
        let release = hello.about.release.chars().filter(char::is_ascii_graphic).take(RELEASE_MAX);
        let shown = holder.iter().flatten().next();
        let (credential, expires) = (shown.map_or(0, |it| it.serial), shown.map(|it| it.expires));
        connection.peer = Peer { wire, release: release.collect(), credential, expires };
        let rights = holder.and_then(|holder| match holder {
            Some(holder) if self.own.role() == Role::Keeper && holder.serial != UNLISTED => {
                Err(Error::Refused(ISSUED.into()))
            }
            Some(holder)
                if self.holds_back(holder.serial)
                    && !matches!(hello.purpose, Purpose::Survey | Purpose::Admin) =>
            {
                Err(put_off(&hello))
            }
            Some(holder) => {
                let credential = self.first_credential(&holder, &hello)?;
                Ok(Rights {
                    credential,
                    renewals: self.renewals_of(&holder),
                    ..permit(&holder, &hello)?
                })
            }
            None => Ok(Rights::ALL),
        });
        match rights {
            Ok(rights) => Ok(Arrival::Caller { connection, hello, rights }),
            Err(refusal) => {
                let welcome = match &refusal {
                    Error::Refused(why) => Welcome::Refused(why.clone()),
                    Error::Revoked => Welcome::Revoked,
                    Error::Expired => Welcome::Expired,
                    _ => return Err(refusal),
                };
                connection.send(&welcome).await?;
                Err(refusal)
            }
        }
    }

    /// Shards know a client by the credential with which it began, through all renewals.
    fn first_credential(&self, holder: &Holder, hello: &Hello) -> Result<u64, Error> {
        let Some(first) = hello.about.first_credential else { return Ok(holder.serial) };
        match self.known.lock().register.renews(holder.serial, first) {
            Some(true) => Ok(first),
            Some(false) => Err(Error::Refused(format!("the credential does not renew @{first}"))),
            // The next review will tell.
            None => Err(put_off(hello)),
        }
    }

    /// One that has just been issued is not in the register yet, but says itself what it renews.
    fn renewals_of(&self, holder: &Holder) -> Option<Arc<BTreeSet<u64>>> {
        let mut all = BTreeSet::from_iter(self.known.lock().register.family_of(holder.serial));
        all.extend(holder.renews.iter().map(u64::from));
        Some(all).filter(|all| all.iter().any(|it| *it != holder.serial)).map(Arc::new)
    }

    async fn shake_hands(
        &self,
        socket: Socket,
    ) -> Result<(Box<dyn Transport>, Result<Option<Holder>, Error>), Error> {
        let mut stream = match self.acceptor.accept(socket).into_fallible().await {
            Ok(stream) => stream,
            Err((error, socket)) => {
                // Closing with bytes unread would reset the connection, and our alert with it.
                let _ = tokio::io::copy(&mut socket.take(64 << 10), &mut tokio::io::sink()).await;
                return Err(Error::Refused(error.to_string()));
            }
        };
        let certificate = stream.get_ref().1.peer_certificates().and_then(<[_]>::first);
        let holder = certificate.and_then(Holder::of).ok_or(Error::Junk)?;
        let admitted = self.pass_for(&holder).map(|withdrawn| {
            stream.socket().end_when(withdrawn);
            Some(holder)
        });
        Ok((Box::new(stream), admitted))
    }

    fn pass_for(&self, holder: &Holder) -> Result<Arc<AtomicBool>, Error> {
        let mut known = self.known.lock();
        if known.register.revoked.contains(&holder.serial) {
            return Err(Error::Revoked);
        }
        if holder.expires < clock::wall() {
            return Err(Error::Expired);
        }
        let new = || Pass { expires: holder.expires, withdrawn: Arc::default() };
        Ok(known.passes.entry(holder.serial).or_insert_with(new).withdrawn.clone())
    }
}

fn put_off(hello: &Hello) -> Error {
    Error::PutOff(hello.secret.map(|secret| secret.session()))
}

fn permit(holder: &Holder, hello: &Hello) -> Result<Rights, Error> {
    let (role, rights) = (holder.role, holder.rights());
    let needs =
        |what| Err(Error::Refused(format!("this takes {what} credential, and yours is {role}")));
    match hello.purpose {
        Purpose::Peer { .. }
        | Purpose::Heartbeats { .. }
        | Purpose::Witness { .. }
        | Purpose::MetadataProbe(_)
            if role != Role::Server =>
        {
            needs("a server's")
        }
        // Whoever answers tells the two apart by their rights.
        Purpose::Admin if !rights.admin && role != Role::Monitor => needs("an admin's"),
        _ if let Some(session) = hello.purpose.session()
            && hello.secret.map(|secret| secret.session()) != Some(session) =>
        {
            Err(Error::Refused(format!("the session {session} belongs to another client")))
        }
        Purpose::Survey
        | Purpose::Watch(_)
        | Purpose::Link { .. }
        | Purpose::Peer { .. }
        | Purpose::Heartbeats { .. }
        | Purpose::Witness { .. }
        | Purpose::Echo { .. }
        | Purpose::Probe(_)
        | Purpose::MetadataProbe(_)
        | Purpose::Blocks
        | Purpose::Uploads
        | Purpose::Report
        | Purpose::Keeper
        | Purpose::Admin => Ok(rights),
    }
}

impl Transport for TlsStream<Socket> {
    fn gather_up_to(&mut self, bytes: usize) {
        self.get_mut().1.set_buffer_limit(Some(bytes));
    }

    fn socket(&mut self) -> &mut Socket {
        self.get_mut().0
    }
}
