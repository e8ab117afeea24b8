//! All of a shard's links: whose turn it is, and what memory their messages take.
//!
//! A link is weighed whenever it is touched. A credential that has no room is made to wait, and links
//! are closed only if they have kept the room for long.

use std::collections::BTreeMap;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_net::greeting::Peer;
use baton_net::{Connection, Error, clock};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Holdings, Now, SessionId, Tick, Timestamp};
use baton_shard::{Effect, Input, LinkId, Shard};
use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;

use super::link::Link;
use super::shares::{Shares, Step};
use super::socket::{Intake, Pause, Room, Weight};
use super::socket_threads::{Report, SocketJobs};
use crate::process::seats::{Need, Seat};

/// The messages that a link may hand over in one visit. An honest client that has had to wait has sent
/// renewals and copies meanwhile, and those must not keep its requests waiting for further rounds.
const SHARE: usize = 32;
const ADMITTED_AT_ONCE: usize = 8;
/// A link that has held messages for this long is not keeping up, or is not trying to.
const LINGERING: Duration = Duration::from_secs(10);
/// The same, for a credential that has just lost such links. Its others have been waiting for the room, and would
/// each keep it for as long again.
const LINGERING_AGAIN: Duration = Duration::from_secs(2);
/// Such links may hold this part of the room for requests, and of that for replies.
const LINGERING_SHARE: usize = 4;
/// Fewer links of one credential than this are not worth waking a socket thread for.
const MANY: usize = 4;
/// Beyond so many jobs the shard reads by itself, which bounds what has been read and not weighed.
const READING_JOBS_MAX: usize = 512;

pub struct Links {
    all: FxHashMap<LinkId, Link>,
    made: u64,
    shares: Shares<LinkId>,
    ring: mpsc::UnboundedSender<LinkId>,
    /// A link rings once for each time that it has waited for its socket.
    rung: mpsc::UnboundedReceiver<LinkId>,
    /// The memory of messages on their way in. The shard counts those on their way out.
    arriving: Holdings,
    /// The links that have been given messages since the last flush.
    grown: Vec<LinkId>,
    jobs: SocketJobs,
    hoarders: Hoarders,
}

/// When each credential last lost a link that had held messages for all of [`LINGERING`].
#[derive(Default)]
struct Hoarders(BTreeMap<u64, Tick>);

impl Hoarders {
    /// Of a link that has not been empty for so long.
    fn lingers(&self, credential: u64, age: Duration, now: Tick) -> bool {
        let is_hoarder = self.0.get(&credential).is_some_and(|at| now - *at < LINGERING);
        age >= if is_hoarder { LINGERING_AGAIN } else { LINGERING }
    }

    /// Younger links do not count, or a credential that is only busy would never be trusted again.
    fn note_closed(&mut self, credential: u64, age: Duration, now: Tick) {
        self.0.retain(|_, at| now - *at < LINGERING);
        self.0.extend((age >= LINGERING).then_some((credential, now)));
    }
}

/// What the links hand their messages to.
pub struct Core<'a> {
    pub shard: &'a mut Shard,
    pub effects: &'a mut Vec<Effect>,
    /// Sees each message first, with the name of its client.
    pub observe: &'a mut dyn FnMut(&ToShard, &str),
}

impl Links {
    pub fn new(jobs: SocketJobs) -> Links {
        let (ring, rung) = mpsc::unbounded_channel();
        Links {
            all: FxHashMap::default(),
            made: 0,
            shares: Shares::new(),
            ring,
            rung,
            arriving: Holdings::default(),
            grown: Vec::new(),
            jobs,
            hoarders: Hoarders::default(),
        }
    }

    pub fn add(
        &mut self,
        connection: (Connection, Seat),
        client: (SessionId, String),
        credential: u64,
    ) -> LinkId {
        self.made += 1;
        let id = LinkId(self.made);
        let mut link = Link::new((id, client, credential), connection, self.ring.clone());
        self.shares.link(credential);
        link.enqueue(Step::Visit, &mut self.shares);
        self.all.insert(id, link);
        id
    }

    pub fn peers(&self) -> FxHashMap<SessionId, Peer> {
        self.all.values().map(|it| (it.session, Peer::clone(&it.peer))).collect()
    }

    pub fn close(&mut self, id: LinkId) {
        let Some(link) = self.all.remove(&id) else { return };
        self.arriving.give_back(link.credential, link.weight.requests);
        self.shares.unlink(link.credential);
        link.close();
    }

    /// Each sends what its socket takes at once.
    pub fn close_all(&mut self) {
        self.all.drain().for_each(|(_, link)| link.close());
    }

    /// Returns whether any link can be visited or flushed. If not, the task is woken when one can.
    pub fn poll_ready(&mut self, cx: &mut Context, shard: &mut Shard) -> bool {
        while let Some(reports) = self.jobs.poll_reports(cx) {
            let now = clock::tick();
            for Report { link, weight, has_more } in reports {
                let Some(link) = self.all.get_mut(&link) else { continue };
                (link.must_be_read, link.has_more) = (link.must_be_read || has_more, has_more);
                link.come_back(weight, &mut self.shares);
                link.weigh(now, &mut self.arriving, shard);
            }
        }
        while let Poll::Ready(Some(id)) = self.rung.poll_recv(cx) {
            self.ask_for_visit(id);
        }
        let has_room =
            |credential| self.arriving.has_room(credential, shard.limits().arriving_bytes);
        if let Some(credential) = self.shares.next(Step::Admit, has_room) {
            for _ in 0..ADMITTED_AT_ONCE {
                let Some(id) = self.pop(credential, Step::Admit) else { break };
                self.ask_for_visit(id);
            }
        }
        !self.shares.is_idle()
    }

    fn ask_for_visit(&mut self, id: LinkId) {
        if let Some(link) = self.all.get_mut(&id) {
            link.must_be_read = true;
            link.enqueue(Step::Visit, &mut self.shares);
        }
    }

    fn pop(&mut self, credential: u64, step: Step) -> Option<LinkId> {
        std::iter::from_fn(|| self.shares.pop(credential, step))
            .find(|id| self.all.get_mut(id).is_some_and(|link| link.dequeue(step)))
    }

    /// Whether the credential's links go to the socket threads. It then stays the `crowd` for the rest of the slice.
    /// Even one answer goes there while many links wait for a visit.
    fn is_crowd(&self, credential: u64, step: Step, crowd: &mut Option<u64>) -> bool {
        if [step, Step::Visit].iter().any(|it| self.shares.count(credential, *it) >= MANY) {
            *crowd = Some(credential);
        }
        *crowd == Some(credential)
    }

    /// See [`Shares::stretch`].
    pub fn stretch(&self, now: Tick) -> u32 {
        self.shares.stretch(now)
    }

    /// Visits links for a slice, or until some credential has no more to say. Returns whether the turn has
    /// more to take.
    pub fn visit(&mut self, mut core: Core) -> bool {
        let (mut now, mut crowd) = (clock::now(), None);
        let until = now.tick + self.shares.slice(now.tick);
        let has_more = loop {
            let Some(credential) = self.shares.next(Step::Visit, |_| true) else {
                break self.shares.wants(Step::Visit);
            };
            let is_crowd = self.is_crowd(credential, Step::Visit, &mut crowd);
            if let Some(id) = self.pop(credential, Step::Visit) {
                if !self.all[&id].looks_for_garbage {
                    self.shares.hear(credential, now.tick);
                }
                self.visit_one(id, is_crowd, now, &mut core);
            }
            let began = std::mem::replace(&mut now, clock::now());
            self.shares.charge(credential, now.tick - began.tick);
            let has_more = self.shares.count(credential, Step::Visit) > 0;
            if !has_more || now.tick >= until {
                break has_more;
            }
        };
        self.jobs.dispatch();
        has_more
    }

    fn visit_one(&mut self, id: LinkId, is_crowd: bool, now: Now, core: &mut Core) {
        let Core { shard, effects, observe } = core;
        let link = self.all.get_mut(&id).expect("only open links are chosen");
        let has_room = self.arriving.has_room(link.credential, shard.limits().arriving_bytes);
        let for_replies = shard.has_room_for_replies(link.credential);
        let may_leave = is_crowd && has_room && self.jobs.under_way() < READING_JOBS_MAX;
        if may_leave && link.is_worth_reading_elsewhere() {
            let room = Room { for_requests: Intake::FewShortOnes, for_replies };
            return self.jobs.add(link.leave(Some(room)));
        }
        let socket = link.socket.clone();
        let mut socket = socket.lock();
        let for_requests = if has_room { Intake::Any } else { Intake::OneShortOne };
        let pause = match link.must_be_read {
            true => socket.read(Room { for_requests, for_replies }),
            false => Pause::Socket,
        };
        (link.must_be_read, link.has_more) = (pause != Pause::Socket, false);
        for _ in 0..SHARE {
            let Some(message) = socket.pop() else { break };
            link.note_arrival(&message, now.tick);
            observe(&message, &link.name);
            shard.step(now, Input::Client { link: id, message }, effects);
            if socket.has_messages() && clock::tick() - now.tick >= self.shares.slice(now.tick) {
                break;
            }
        }
        if let Some(why) = socket.end() {
            if let Error::Junk | Error::TooLong(_) = why {
                tracing::warn!(client = link.name, %why, "closed a link");
            }
            drop(socket);
            self.close(id);
            return shard.step(now, Input::Unlinked(id), effects);
        }
        link.is_overdue &= pause == Pause::Room;
        if socket.has_messages() || pause == Pause::Enough {
            link.enqueue(Step::Visit, &mut self.shares);
        } else if pause == Pause::Room {
            link.enqueue(Step::Admit, &mut self.shares);
        }
        link.socket_weight = socket.weight();
        link.weigh(now.tick, &mut self.arriving, shard);
    }

    /// Holds the message back until [`Links::flush`]. Now and then, returns how long its request took.
    pub fn queue(&mut self, id: LinkId, message: ToClient, now: Tick) -> Option<Duration> {
        let link = self.all.get_mut(&id)?;
        link.enqueue(Step::Flush, &mut self.shares);
        if self.grown.last() != Some(&id) {
            self.grown.push(id);
        }
        link.queue(message, now)
    }

    /// Flushes links for a slice. The rest are weighed, and wait for the next call.
    pub fn flush(&mut self, shard: &mut Shard) {
        let (mut now, mut crowd) = (clock::tick(), None);
        let until = now + self.shares.slice(now);
        while now < until
            && let Some(credential) = self.shares.next(Step::Flush, |_| true)
        {
            let is_crowd = self.is_crowd(credential, Step::Flush, &mut crowd);
            if let Some(id) = self.pop(credential, Step::Flush) {
                let link = self.all.get_mut(&id).expect("only open links are chosen");
                match is_crowd {
                    true => self.jobs.add(link.leave(None)),
                    false => link.flush(),
                }
                link.weigh(now, &mut self.arriving, shard);
            }
            let began = std::mem::replace(&mut now, clock::tick());
            self.shares.charge(credential, now - began);
        }
        self.jobs.dispatch();
        for id in self.grown.drain(..) {
            if let Some(link) = self.all.get_mut(&id) {
                link.weigh(now, &mut self.arriving, shard);
            }
        }
    }

    /// The links that have been waiting to be read ever since the last call.
    pub fn neglected(&mut self) -> Vec<LinkId> {
        let neglected = self.all.iter_mut().filter_map(|(id, it)| {
            let waits = it.is_unread();
            (std::mem::replace(&mut it.is_overdue, waits) && waits).then_some(*id)
        });
        neglected.collect()
    }

    /// The links that will carry nothing more. A change that a client sent by one could not be failed.
    pub fn expired(&self, now: Timestamp) -> Vec<LinkId> {
        let expired = self.all.iter().filter(|(_, it)| it.peer.expires.is_some_and(|at| at < now));
        expired.map(|(id, _)| *id).collect()
    }

    /// Closes and returns the links whose seats are wanted back. Those unheard since `idle_since` are idle.
    pub fn give_way(&mut self, holders: &FxHashSet<SessionId>, idle_since: Tick) -> Vec<LinkId> {
        let rank = |(id, link): (&LinkId, &Link)| match link.heard < idle_since && !link.is_unread()
        {
            _ if holders.contains(&link.session) => (Need::Claims, link.seat.since, *id),
            true => (Need::Idle, link.heard, *id),
            false => (Need::Working, link.seat.since, *id),
        };
        let mut links = Vec::from_iter(self.all.iter().map(rank));
        links.retain(|(need, _, id)| self.all[id].seat.is_wanted_back(*need));
        links.sort_unstable();
        // Each one that is closed may be the last that was wanted.
        let close = |(need, _, id): (Need, Tick, LinkId)| {
            self.all[&id].seat.is_wanted_back(need).then(|| self.close(id)).map(|()| id)
        };
        links.into_iter().filter_map(close).collect()
    }

    /// The links that have held memory for long, as far as together they hold too much of it.
    pub fn overfull(&mut self, now: Tick, shard: &Shard) -> Vec<LinkId> {
        let weigh = |bytes: fn(Weight) -> usize| {
            let lingers =
                |it: &Link| self.hoarders.lingers(it.credential, now - it.last_empty, now);
            let all = self.all.iter().filter(|(_, it)| bytes(it.weight) > 0);
            all.map(|(id, it)| (it.credential, bytes(it.weight), lingers(it), *id)).collect()
        };
        let limits = shard.limits();
        let mut links = beyond(limits.reply_bytes / LINGERING_SHARE, weigh(|it| it.replies));
        links.extend(beyond(limits.arriving_bytes / LINGERING_SHARE, weigh(|it| it.requests)));
        for link in links.iter().map(|id| &self.all[id]) {
            self.hoarders.note_closed(link.credential, now - link.last_empty, now);
        }
        links
    }
}

/// Each link comes with its credential, its bytes, and whether it lingers. Returns those that must
/// go for the rest that linger to be within the limit: the fullest links of the credentials that hold most.
fn beyond<L>(limit: usize, links: Vec<(u64, usize, bool, L)>) -> Vec<L> {
    let lingering = links.into_iter().filter(|(_, bytes, lingers, _)| *bytes > 0 && *lingers);
    let mut links = Vec::from_iter(lingering.map(|(of, bytes, _, link)| (of, bytes, link)));
    let mut held = BTreeMap::<u64, usize>::new();
    links.iter().for_each(|(credential, bytes, _)| *held.entry(*credential).or_default() += bytes);
    links.sort_unstable_by_key(|(credential, bytes, _)| (held[credential], *bytes));
    let mut total = 0;
    let is_over = |(_, bytes, link)| {
        total += bytes;
        (total > limit).then_some(link)
    };
    links.into_iter().filter_map(is_over).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fullest_links_of_the_credential_that_holds_most_are_closed() {
        let old = [(0, 200, "deaf"), (0, 100, "slow"), (0, 0, "idle"), (1, 250, "another's")];
        let mut links = Vec::from(old.map(|(of, bytes, link)| (of, bytes, true, link)));
        links.extend([(0, 300, false, "a wave"); 4000]);
        assert_eq!(beyond(550, links.clone()), [""; 0]);
        assert_eq!(beyond(400, links), ["deaf"]);
    }

    #[test]
    fn only_a_credential_that_has_just_lost_a_link_for_long_lingering_is_given_less_time() {
        let (mut hoarders, now) = (Hoarders::default(), Tick(1 << 40));
        assert!(hoarders.lingers(0, LINGERING, now) && !hoarders.lingers(0, LINGERING / 2, now));
        hoarders.note_closed(0, LINGERING, now);
        assert_eq!([0, 1].map(|it| hoarders.lingers(it, LINGERING_AGAIN, now)), [true, false]);
        hoarders.note_closed(0, LINGERING_AGAIN, now + LINGERING / 2);
        assert!(!hoarders.lingers(0, LINGERING / 2, now + LINGERING));
    }
}
