//! Clients as readers: their links, read leases and capabilities. None of it is logged; a successor
//! waits out one read lease instead.
//!
//! A reader is one session, whatever its link. When a link breaks, nobody can tell what it
//! delivered, so the reader keeps its capabilities and its lease, and is asked again on its next.

mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::message::{Cap, Fact, Reply, Rights, ToClient};
use baton_protocol::{Id, Outcome, SessionId, ShardId, Tick};
use rustc_hash::FxHashMap;

pub use self::window::Admission;
use self::window::Window;
use crate::caps::{CapTable, Contention, Revocation};
use crate::ids::ClientId;
use crate::interface::{ClientStatus, Effect, LinkId};
use crate::io::Io;
use crate::state::{Lsn, ServiceTime};
use crate::timing::Timing;

/// Messages kept for an adopted reader that has not linked yet.
const BACKLOG_MAX: usize = 256;

enum Link {
    Up(LinkId),
    /// It came with a move. Its backlog is delivered whole, or never.
    Awaited(Vec<ToClient>),
    Broken,
}

pub struct ClientSession {
    pub session: SessionId,
    pub name: String,
    pub rights: Rights,
    pub heard: ServiceTime,
    pub requests: u64,
    /// Flow control on its present link.
    pub window: Window,
    /// It caches nothing, so nobody is to wait for it, here or after a move.
    pub is_visiting: bool,
    link: Link,
    pub lease_until: Tick,
    /// The shards that moves have told of it.
    pub carried_to: Vec<ShardId>,
    /// A renewal that came when the shard could promise nothing.
    owed: Option<u64>,
    /// Replies that wait for the log.
    held: Vec<(Lsn, Reply)>,
    pub slow_revocations: u64,
}

pub struct Readers {
    pub timing: Timing,
    made: u32,
    pub all: FxHashMap<ClientId, ClientSession>,
    by_link: FxHashMap<LinkId, ClientId>,
    pub by_session: FxHashMap<SessionId, ClientId>,
    held: BTreeSet<(Lsn, ClientId)>,
    pub cap_tables: BTreeMap<Id, CapTable>,
    /// Where the search for capability tables that nobody needs goes on.
    pub swept: Id,
    pub capabilities: usize,
    pub revocations: BTreeMap<Cap, Revocation>,
    pub revocations_made: u64,
    pub by_number: FxHashMap<u64, Cap>,
    pub contended: BTreeMap<Cap, Contention>,
}

impl ClientSession {
    pub fn send(&mut self, message: ToClient, io: &mut Io) {
        match &mut self.link {
            Link::Up(link) => io.send(*link, message),
            Link::Awaited(backlog) if backlog.len() < BACKLOG_MAX => backlog.push(message),
            Link::Awaited(_) | Link::Broken => self.link = Link::Broken,
        }
    }

    pub fn is_linked(&self) -> bool {
        matches!(self.link, Link::Up(_))
    }

    /// The requests of an earlier link have been sent again.
    pub fn is_on(&self, link: LinkId) -> bool {
        matches!(self.link, Link::Up(current) if current == link)
    }

    /// So many of its requests are waiting here that it may have no room to send others.
    pub fn is_crowded(&self) -> bool {
        self.window.is_crowded()
    }

    /// Whether a reply that may give it a hold on `id` is waiting for the log.
    pub fn awaits_a_hold(&self, id: Id) -> bool {
        self.held.iter().any(|(_, reply)| match reply.outcome {
            Ok(Outcome::Created { entry, .. }) => entry.id == id,
            Ok(Outcome::Held { .. }) => true,
            _ => false,
        })
    }

    fn renew(&mut self, now: Tick, until: Tick) -> Duration {
        if self.is_visiting {
            return Duration::ZERO;
        }
        self.lease_until = self.lease_until.max(until);
        until - now
    }

    fn reply(&mut self, mut reply: Reply, now: Tick, promised_until: Tick, io: &mut Io) {
        self.window.complete(reply.seq);
        if self.is_linked() {
            reply.lease = self.renew(now, promised_until);
            let unacknowledged = self.window.reply_sent(reply.bulk_bytes());
            self.send(ToClient::Reply(reply), io);
            if let Some(bytes) = unacknowledged {
                self.send(ToClient::AckRequest { bytes }, io);
            }
        }
    }

    /// A revocation overtakes the replies that wait for the log, so they must not grant it again.
    pub fn withdraw(&mut self, cap: Cap) {
        let home = cap.home();
        for fact in self.held.iter_mut().flat_map(|(_, reply)| &mut reply.facts) {
            match (fact, cap) {
                (Fact::Inode { id, times_granted, .. }, Cap::Times(dir)) => {
                    *times_granted &= *id != dir;
                }
                (Fact::Inode { id, granted, times_granted, .. }, _)
                    if cap == Cap::Inode(*id) || cap == Cap::Home(id.home()) =>
                {
                    (*granted, *times_granted) = (false, false);
                }
                (Fact::Name { dir, name, granted, .. }, _) => {
                    *granted &= cap != Cap::Name(*dir, name.hashed()) && cap != Cap::Home(*dir);
                }
                (Fact::Listing { dir, granted, .. }, _) => *granted &= *dir != home,
                _ => {}
            }
        }
    }
}

impl Readers {
    pub fn new(timing: Timing) -> Readers {
        Readers {
            timing,
            made: 0,
            all: FxHashMap::default(),
            by_link: FxHashMap::default(),
            by_session: FxHashMap::default(),
            held: BTreeSet::new(),
            cap_tables: BTreeMap::new(),
            swept: Id::ROOT,
            capabilities: 0,
            revocations: BTreeMap::new(),
            revocations_made: 0,
            by_number: FxHashMap::default(),
            contended: BTreeMap::new(),
        }
    }

    pub fn get(&self, id: ClientId) -> Option<&ClientSession> {
        self.all.get(&id)
    }

    pub fn get_mut(&mut self, id: ClientId) -> Option<&mut ClientSession> {
        self.all.get_mut(&id)
    }

    pub fn on_link(&self, link: LinkId) -> Option<ClientId> {
        self.by_link.get(&link).copied()
    }

    pub fn of_mut(&mut self, session: SessionId) -> Option<&mut ClientSession> {
        self.all.get_mut(self.by_session.get(&session)?)
    }

    pub fn of(&self, session: SessionId) -> Option<&ClientSession> {
        self.all.get(self.by_session.get(&session)?)
    }

    pub fn last_lease(&self) -> Tick {
        self.all.values().map(|reader| reader.lease_until).max().unwrap_or_default()
    }

    pub fn link_count(&self) -> usize {
        self.by_link.len()
    }

    pub fn capabilities(&self) -> usize {
        self.capabilities
    }

    pub fn enrol(&mut self, session: SessionId) -> ClientId {
        if let Some(known) = self.by_session.get(&session) {
            return *known;
        }
        self.made += 1;
        let reader = ClientSession {
            session,
            name: String::new(),
            rights: Rights { write: false, root: false, admin: false },
            heard: ServiceTime::default(),
            requests: 0,
            window: Window::default(),
            is_visiting: false,
            carried_to: Vec::new(),
            link: Link::Awaited(Vec::new()),
            lease_until: Tick(0),
            owed: None,
            held: Vec::new(),
            slow_revocations: 0,
        };
        self.all.insert(ClientId(self.made), reader);
        self.by_session.insert(session, ClientId(self.made));
        ClientId(self.made)
    }

    /// Sends `greeting`, then whatever was kept for the session.
    pub fn link(
        &mut self,
        link: LinkId,
        session: SessionId,
        greeting: ToClient,
        io: &mut Io,
    ) -> &mut ClientSession {
        self.close(session, io);
        let id = self.enrol(session);
        self.by_link.insert(link, id);
        let reader = self.all.get_mut(&id).expect("just found or added");
        io.send(link, greeting);
        if let Link::Awaited(backlog) = std::mem::replace(&mut reader.link, Link::Up(link)) {
            backlog.into_iter().for_each(|message| io.send(link, message));
        } else {
            io.send(link, ToClient::Resumed);
            for (&cap, revocation) in &self.revocations {
                if revocation.waiting.contains_key(&id) {
                    io.send(link, ToClient::Revoke { number: revocation.number, cap });
                }
            }
        }
        reader
    }

    pub fn close(&mut self, session: SessionId, io: &mut Io) {
        if let Some(&ClientSession { link: Link::Up(link), .. }) = self.of(session) {
            io.effects.push(Effect::Close(link));
            self.unlink(link);
        }
    }

    pub fn unlink(&mut self, link: LinkId) {
        if let Some(reader) = self.by_link.remove(&link).and_then(|id| self.all.get_mut(&id)) {
            (reader.link, reader.owed) = (Link::Broken, None);
            reader.held.clear();
            reader.window = Window::default();
        }
    }

    pub fn renew(&mut self, id: ClientId, nonce: u64, now: Tick, until: Tick, io: &mut Io) {
        let Some(reader) = self.all.get_mut(&id) else { return };
        reader.owed = (until <= now).then_some(nonce);
        if reader.owed.is_none() {
            let lease = reader.renew(now, until);
            reader.send(ToClient::Renewed { nonce, lease }, io);
        }
    }

    pub fn renew_owed(&mut self, now: Tick, until: Tick, io: &mut Io) {
        let linked = self.all.iter().filter(|(_, reader)| reader.is_linked());
        let owed: Vec<_> = linked.filter_map(|(id, reader)| Some((*id, reader.owed?))).collect();
        owed.into_iter().for_each(|(id, nonce)| self.renew(id, nonce, now, until, io));
    }

    /// Sends the reply at the next [`Readers::release`] that finds the log durable up to `after`.
    pub fn hold(&mut self, id: ClientId, reply: Reply, after: Lsn) {
        if let Some(reader) = self.all.get_mut(&id) {
            reader.window.reply_made(reply.bulk_bytes());
            reader.held.push((after, reply));
            self.held.insert((after, id));
        }
    }

    pub fn reply(&mut self, id: ClientId, reply: Reply, now: Tick, until: Tick, io: &mut Io) {
        if let Some(reader) = self.all.get_mut(&id) {
            reader.window.reply_made(reply.bulk_bytes());
            reader.reply(reply, now, until, io);
        }
    }

    pub fn release(&mut self, durable: Lsn, now: Tick, until: Tick, io: &mut Io) {
        while let Some(&(after, id)) = self.held.first()
            && after <= durable
        {
            self.held.pop_first();
            let Some(reader) = self.all.get_mut(&id) else { continue };
            while let Some(at) = reader.held.iter().position(|(after, _)| *after <= durable) {
                let (_, reply) = reader.held.remove(at);
                reader.reply(reply, now, until, io);
            }
        }
    }

    /// Forgets readers that can no longer be caching anything, nor be owed a wait for their buffers.
    pub fn forget_departed(&mut self, now: Tick, served: ServiceTime) {
        let patience = self.timing.adopted_client_wait();
        self.all.retain(|_, reader| {
            let has_departed = match reader.link {
                Link::Up(_) => false,
                _ if served.since(reader.heard) < self.timing.writer_silence() => false,
                Link::Awaited(_) => now >= reader.lease_until + patience,
                Link::Broken => now >= reader.lease_until + self.timing.read_lease(),
            };
            if has_departed {
                self.by_session.remove(&reader.session);
            }
            !has_departed
        });
    }

    pub fn statuses(&self, now: Tick) -> Vec<ClientStatus> {
        let linked = self.all.values().filter(|reader| reader.is_linked());
        let status = |reader: &ClientSession| ClientStatus {
            session: reader.session,
            name: reader.name.clone(),
            lease_left: reader.lease_until - now,
            requests: reader.requests,
            slow_revocations: reader.slow_revocations,
        };
        linked.map(status).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_client_that_keeps_dialling_a_shard_without_a_store_leaves_no_readers_behind() {
        let (lease, session) = (Duration::from_secs(2), SessionId(1));
        let (mut readers, mut io) = (
            Readers::new(Timing::new(baton_protocol::Leases { read: lease, write: lease })),
            Io::default(),
        );
        let mut dial = |readers: &mut Readers, link| {
            let greeting = ToClient::Renewed { nonce: 0, lease: Duration::ZERO };
            readers.link(LinkId(link), session, greeting, &mut io).heard = ServiceTime::START;
        };
        let promised = Tick(0) + lease * 10;
        dial(&mut readers, 0);
        readers.of_mut(session).unwrap().lease_until = promised;

        // The store dies, so the served clock stands still.
        (1..=100).for_each(|link| dial(&mut readers, link));
        readers.unlink(LinkId(100));
        readers.forget_departed(promised + lease, ServiceTime::START);
        assert_eq!(readers.all.len(), 1, "it may still buffer");
        assert_eq!(readers.of(session).unwrap().lease_until, promised);
    }
}
