//! One client's session with this shard: its link, its read lease, and its unanswered requests.

use std::collections::BTreeSet;
use std::time::Duration;

use baton_protocol::flow::HEAVY_BYTES;
use baton_protocol::message::{Cap, Deadline, Fact, Fate, Reach, Reply, Request, Rights, ToClient};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Error, Id, Op, Outcome, Region, Seq, SessionId, ShardId, Tick, Token};

use super::replies::Safety;
use super::users::Users;
use super::window::{Admission, FlowWindow};
use crate::context::Context;
use crate::interface::{ClientStatus, LinkId};
use crate::io::{Io, StoreRefusal};
use crate::notices::Haste;
use crate::state::{Lsn, ServiceTime};

/// How many messages are kept for a client that came with a move and has not linked yet.
const BACKLOG_MAX: usize = 256;
/// A client that looks up so many names of one listing is taken to want them all, as `ls -l` does.
const LOOKUPS_OF_A_LONG_LISTING: u32 = 32;

pub(super) enum Link {
    Up(LinkId),
    /// The client came with a move. Its backlog is delivered whole, or never.
    Awaited(Vec<ToClient>),
    Broken,
}

pub struct ClientSession {
    pub(super) session: SessionId,
    pub(super) name: String,
    pub(super) rights: Rights,
    pub(super) link: Link,
    /// Set if it is a mount.
    pub origin: Option<baton_protocol::Origin>,
    pub users: Users,
    pub(super) heard: ServiceTime,
    /// The same by the clock, which runs on while the store refuses the log.
    pub(super) heard_at: Tick,
    pub(super) lease_until: Tick,
    /// The nonce of a renewal that came when the shard could promise nothing.
    pub(super) owed_renewal: Option<u64>,
    /// The client caches nothing, so nobody is to wait for it, here or after a move.
    pub(super) is_visiting: bool,
    /// Its link has been told of a crowd, so it lets its lease lapse between bursts of calls.
    pub(super) is_one_of_a_crowd: bool,
    /// When its lease ended, as of the last revocation that had to wait for that.
    waited_out: Tick,
    /// The shards that moves have told of this session.
    pub(super) exported_to: Vec<ShardId>,
    /// Flow control on the client's present link.
    pub(super) window: FlowWindow,
    /// The last deadline that its present link has carried.
    pub(super) deadline: Option<Deadline>,
    /// What its present link has said that it has seen, until the log has been replayed.
    pub(super) seen: Option<Reach>,
    /// The shard has had no room for all of the client's last watermark.
    is_watermark_cut: bool,
    /// A change with data, and when it came. Later ones show whether the client has had its answer.
    sampled: Option<(Seq, ServiceTime)>,
    /// When they last showed that it has not, a read lease on, or when its link was last left unread.
    lagged: Option<ServiceTime>,
    /// When its present link last brought a renewal that had long had no answer.
    pub(super) unanswered: Option<ServiceTime>,
    /// Replies that wait for the log, each with the last edit that it depends on.
    pub(super) parked: Vec<((Safety, Lsn), Reply)>,
    /// The directory that it has last listed, and how many names it has looked up there since.
    listed: (Id, u32),
    requests: u64,
    slow_revocations: u64,
}

impl ClientSession {
    pub(super) fn new(session: SessionId) -> ClientSession {
        ClientSession {
            session,
            name: String::new(),
            rights: Rights::READ_ONLY,
            link: Link::Awaited(Vec::new()),
            origin: None,
            users: Users::default(),
            heard: ServiceTime::default(),
            heard_at: Tick(0),
            lease_until: Tick(0),
            owed_renewal: None,
            is_visiting: false,
            is_one_of_a_crowd: false,
            waited_out: Tick(0),
            exported_to: Vec::new(),
            window: FlowWindow::default(),
            deadline: None,
            seen: None,
            is_watermark_cut: false,
            sampled: None,
            lagged: None,
            unanswered: None,
            parked: Vec::new(),
            listed: (Id::ROOT, 0),
            requests: 0,
            slow_revocations: 0,
        }
    }

    pub fn session(&self) -> SessionId {
        self.session
    }

    pub fn set_deadline(&mut self, deadline: Deadline) {
        self.deadline = Some(deadline);
    }

    /// The client no longer wants a change that is waiting here.
    pub fn withdraw_request(&mut self, seq: Seq) {
        self.window.withdraw(seq);
    }

    /// Whether the client still stands behind a guarded change that it has asked for. It does not
    /// once the request has gone with its link, because it may have been evicted or cut off since.
    pub fn vouches_for(&self, seq: Seq, now: Tick) -> Result<(), Error> {
        match self.deadline {
            Some(it) if seq < it.void_below && !is_off(Defence::OldCallsAreVoid) => {
                Err(Error::Expired)
            }
            _ if self.window.is_withdrawn(seq) => Err(Error::Withdrawn),
            Some(it) if it.until.has_come(now) && !is_off(Defence::ChangesHaveDeadlines) => {
                Err(Error::Overdue)
            }
            Some(_) if self.window.has(seq) => Ok(()),
            _ => Err(Error::Overdue),
        }
    }

    /// Notes a read. Returns whether the client goes on to look up what it lists.
    pub fn looks_up_what_it_lists(&mut self, op: &Op) -> bool {
        let (last, lookups) = self.listed;
        let does = last == op.target() && lookups >= LOOKUPS_OF_A_LONG_LISTING;
        match *op {
            Op::Lookup { dir, .. } if dir == last && !does => self.listed.1 += 1,
            Op::ReadDir { dir, .. } if !does => self.listed = (dir, 0),
            _ => {}
        }
        does
    }

    pub fn set_watermark_cut(&mut self, is_cut: bool) {
        self.is_watermark_cut = is_cut;
    }

    /// If so, it is not the client's fault that its records pile up.
    pub fn is_watermark_cut(&self) -> bool {
        self.is_watermark_cut
    }

    pub fn name(&self) -> &str {
        &self.name
    }

    pub fn rights(&self) -> Rights {
        self.rights.clone()
    }

    /// It is not known of a client that came with a move and has not linked yet.
    pub fn credential(&self) -> Option<u64> {
        (!matches!(self.link, Link::Awaited(_))).then_some(self.rights.credential)
    }

    /// When the client last said anything, on any link, here or to a shard that a move came from.
    pub fn heard(&self) -> ServiceTime {
        self.heard
    }

    /// Until then the client may be using its capabilities.
    pub fn lease_until(&self) -> Tick {
        self.lease_until
    }

    /// Whether it may be using the inode without asking. A process can have entered a directory that its mount has
    /// lately used, and only a crowd's mounts keep no lease for that.
    pub fn may_be_using(&self, cx: &Context, id: Id) -> bool {
        let is_between_bursts = self.is_one_of_a_crowd
            && self.origin.is_some()
            && self.is_linked()
            && self.waited_out < self.lease_until
            && cx.now() < self.lease_until + cx.timing().directory_in_use();
        cx.now() < self.lease_until || id.is_directory() && is_between_bursts
    }

    /// Whether a revocation has had to wait for the end of its last lease.
    pub fn was_waited_out(&self) -> bool {
        self.slow_revocations > 0 && self.waited_out == self.lease_until
    }

    pub fn is_linked(&self) -> bool {
        matches!(self.link, Link::Up(_))
    }

    /// Whether `link` is the client's current one. It has sent the requests of earlier links again.
    pub fn is_on(&self, link: LinkId) -> bool {
        matches!(self.link, Link::Up(current) if current == link)
    }

    /// So many of the client's requests are waiting here that it may have no room to send others.
    pub fn is_crowded(&self) -> bool {
        self.window.is_crowded()
    }

    /// Small writes travel inside their flushes, so on a thin link a window of them takes long to come.
    /// The way back can be as slow. Then renewals come again, and say how old they are.
    pub fn note_lag(&mut self, cx: &Context, request: &Request) {
        let op = &request.op;
        if matches!(op, Op::RenewHold { .. } | Op::RenewHolds { .. }) && request.age > 0 {
            self.unanswered = Some(cx.served());
        } else if op.is_change() && op.bytes() >= HEAVY_BYTES {
            match self.sampled.filter(|(seq, _)| request.answered_below <= *seq) {
                Some((_, at)) if cx.served().since(at) < cx.timing().read_lease() => {}
                Some(_) => self.lagged = Some(cx.served()),
                None => self.sampled = Some((request.seq, cx.served())),
            }
        }
    }

    /// What it has sent is waiting in the server's own queue, and may renew any of its holds.
    pub fn note_unread(&mut self, cx: &Context) {
        self.lagged = Some(cx.served());
    }

    /// Its changes are still coming, and whatever it has said since may be behind them.
    pub fn is_lagging(&self, cx: &Context) -> bool {
        self.lagged.is_some_and(|at| cx.served().since(at) < cx.timing().crowded_renewal())
    }

    /// What it has been told may still be on its way. A client that hears nothing at all gives its link up.
    pub fn is_behind(&self, cx: &Context) -> bool {
        self.unanswered.is_some_and(|at| cx.served().since(at) < cx.timing().crowded_renewal())
    }

    /// Whether the request that has made the hold with this token is here, and unanswered.
    pub fn awaits_token(&self, token: Token) -> bool {
        self.window.has(Seq(token.0))
    }

    /// Whether a reply that may give the client a hold on `id` is waiting for the log.
    pub fn awaits_a_hold(&self, id: Id) -> bool {
        self.parked.iter().any(|(_, reply)| match reply.outcome {
            Ok(Outcome::Created { entry, .. }) => entry.id == id,
            Ok(Outcome::Held { .. }) => true,
            _ => false,
        })
    }

    pub fn send(&mut self, message: ToClient, io: &mut Io) {
        match &mut self.link {
            Link::Up(link) => io.send(*link, message),
            Link::Awaited(backlog) if backlog.len() < BACKLOG_MAX => backlog.push(message),
            Link::Awaited(_) | Link::Broken => self.link = Link::Broken,
        }
    }

    /// Sends a [notice](crate::notices).
    pub fn notify(&mut self, notice: ToClient, haste: Haste, cx: &mut Context) {
        let now = cx.now();
        let urgent = match self.link {
            Link::Up(link) => cx.io.notices.hold(now, link, notice, haste),
            _ => Some(notice),
        };
        urgent.into_iter().for_each(|notice| self.send(notice, &mut cx.io));
    }

    /// Takes a request on, unless it is here already or does not fit in the client's window.
    pub fn begin_request(&mut self, request: &Request, io: &mut Io) -> bool {
        match self.window.admit(request.seq, request.op.bulk_bytes()) {
            Admission::Taken => {
                self.requests += 1;
                self.users.count_request();
                return true;
            }
            Admission::Repeat => {}
            Admission::Parked { kept } => {
                self.send(ToClient::Parked { seq: request.seq, kept }, io)
            }
        }
        false
    }

    /// Moves a waiting request out of the client's window. Returns whether the shard still keeps it.
    pub fn park_request(&mut self, request: &Request, must_keep: bool, io: &mut Io) -> bool {
        let seq = request.seq;
        let Some(kept) = self.window.park(seq, request.op.is_change(), must_keep) else {
            return true;
        };
        self.send(ToClient::Parked { seq, kept }, io);
        kept
    }

    /// Drops a request that its credential has no room for. The client will send it again later.
    pub fn forget_request(&mut self, seq: Seq, io: &mut Io) {
        self.window.complete(seq);
        self.send(ToClient::Parked { seq, kept: false }, io);
    }

    pub fn has_room_for_replies(&self) -> bool {
        self.window.has_room_for_replies()
    }

    /// The client has received this many bytes of replies on its present link.
    pub fn acknowledge(&mut self, bytes: u64) {
        self.window.acknowledge(bytes);
    }

    /// The request is being answered, by a reply or by a redirect.
    pub fn complete_request(&mut self, seq: Seq) {
        self.window.complete(seq);
    }

    /// The request cannot be answered, because the store says no.
    pub fn drop_request(&mut self, seq: Seq, cause: StoreRefusal, fate: Fate, io: &mut Io) {
        self.window.complete(seq);
        self.send(ToClient::StoreRefuses { seq, is_full: cause == StoreRefusal::Full, fate }, io);
    }

    pub fn heard_at(&self) -> Tick {
        self.heard_at
    }

    pub fn mark_visiting(&mut self) {
        self.is_visiting = true;
    }

    /// Counts a revocation that had to wait out the client's lease.
    pub fn count_slow_revocation(&mut self) {
        (self.slow_revocations, self.waited_out) = (self.slow_revocations + 1, self.lease_until);
    }

    /// Extends the client's lease as far as the shard's own, and returns what is then left of it.
    ///
    /// It reaches no further than one read lease past the client's last message. Otherwise the late
    /// answer to a client that has frozen would make others wait for that client a second time.
    pub(super) fn extend_lease(&mut self, cx: &Context) -> Duration {
        if self.is_visiting {
            return Duration::ZERO;
        }
        let left = cx.timing().read_lease().saturating_sub(cx.served().since(self.heard));
        let until = cx.log.lease_until().min(cx.now() + left);
        self.lease_until = self.lease_until.max(until);
        until - cx.now()
    }

    /// A revocation overtakes the replies that wait for the log, so those must not
    /// grant `cap` again.
    pub fn withdraw(&mut self, cap: Cap) {
        let home = cap.home();
        for fact in self.parked.iter_mut().flat_map(|(_, reply)| &mut reply.facts) {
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
                (Fact::Listing { dir, granted, .. } | Fact::Pack { dir, granted, .. }, _) => {
                    *granted &= *dir != home
                }
                _ => {}
            }
        }
    }

    /// The news of a move overtakes the replies that wait for the log's end. The importer's revocations
    /// may do so too, so those must grant nothing of the region.
    pub(super) fn withdraw_region(&mut self, region: &Region) {
        let facts = self.parked.iter().flat_map(|(_, reply)| &reply.facts);
        let homes = facts.map(|fact| match fact {
            Fact::Inode { id, .. }
            | Fact::Incomplete { id, .. }
            | Fact::Quota { volume: id, .. } => id.home(),
            Fact::Name { dir, .. } | Fact::Listing { dir, .. } | Fact::Pack { dir, .. } => *dir,
        });
        for home in BTreeSet::from_iter(homes.filter(|home| region.contains(home))) {
            self.withdraw(Cap::Home(home));
        }
    }

    pub(super) fn status(&self, now: Tick) -> ClientStatus {
        ClientStatus {
            session: self.session,
            name: self.name.clone(),
            credential: self.rights.credential,
            lease_left: self.lease_until - now,
            requests: self.requests,
            slow_revocations: self.slow_revocations,
        }
    }
}
