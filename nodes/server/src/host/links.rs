//! All of a shard's links: whose turn it is, and what memory their messages take.
//!
//! A link is weighed whenever it is touched. A credential that has no room is made to wait, and links
//! are closed only if they have kept the room for long.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use baton_net::greeting::Peer;
use baton_net::{Connection, Error, clock};
use baton_protocol::message::{ToClient, ToShard};
use baton_protocol::{Holdings, Now, SessionId, Tick};
use baton_shard::{Effect, Input, LinkId, Shard};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;

use super::link::{Link, Pause, Room, Weight};
use super::shares::{Chore, Shares};
use crate::memory::Seat;

/// The messages that a link may hand over in one visit. An honest client that has had to wait has sent
/// renewals and copies meanwhile, and those must not keep its requests waiting for further rounds.
const SHARE: usize = 32;
const ADMITTED_AT_ONCE: usize = 8;
/// A link that has held messages for this long is not keeping up, or is not trying to.
const LINGERING: Duration = Duration::from_secs(10);
/// Such links may hold this part of the room for requests, and of that for replies.
const LINGERING_SHARE: usize = 4;
/// Fewer links than this are not worth a thread.
const LINKS_PER_THREAD: usize = 250;
const FLUSHING_THREADS_MAX: usize = 6;

pub struct Links {
    all: FxHashMap<LinkId, Entry>,
    made: u64,
    shares: Shares<LinkId>,
    ring: mpsc::UnboundedSender<LinkId>,
    /// A link rings once for each time that it has waited for its socket, or was flushed elsewhere.
    rung: mpsc::UnboundedReceiver<LinkId>,
    /// The memory of messages on their way in. The shard counts those on their way out.
    arriving: Holdings,
    /// The links that have been given messages since the last flush.
    grown: Vec<LinkId>,
    /// Each thread that flushes has a clone of this.
    flushers: Arc<()>,
}

struct Entry {
    link: Link,
    /// For each kind of chore, whether it is in that queue.
    waits_for: [bool; 3],
    /// It was waiting for a visit at the last review, and has had none since.
    is_overdue: bool,
    /// What its credential is charged for it.
    weight: Weight,
    /// When it last weighed nothing.
    last_empty: Tick,
}

impl Entry {
    fn enqueue(&mut self, id: LinkId, chore: Chore, shares: &mut Shares<LinkId>) {
        if !std::mem::replace(&mut self.waits_for[chore as usize], true) {
            shares.push(self.link.credential, chore, id);
        }
    }

    fn weigh(&mut self, id: LinkId, now: Tick, arriving: &mut Holdings, shard: &mut Shard) {
        let (credential, before, weight) = (self.link.credential, self.weight, self.link.weight());
        if before == Weight::default() {
            self.last_empty = now;
        }
        if weight.requests != before.requests {
            arriving.take(credential, weight.requests);
            arriving.give_back(credential, before.requests);
        }
        if weight.replies != before.replies {
            shard.set_unsent(id, weight.replies);
        }
        self.weight = weight;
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
    pub fn new() -> Links {
        let (ring, rung) = mpsc::unbounded_channel();
        Links {
            all: FxHashMap::default(),
            made: 0,
            shares: Shares::new(),
            ring,
            rung,
            arriving: Holdings::default(),
            grown: Vec::new(),
            flushers: Arc::default(),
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
        let link = Link::new((id, client, credential), connection, self.ring.clone());
        let (waits_for, weight, last_empty) = Default::default();
        let mut entry = Entry { link, waits_for, is_overdue: false, weight, last_empty };
        self.shares.link(credential);
        entry.enqueue(id, Chore::Visit, &mut self.shares);
        self.all.insert(id, entry);
        id
    }

    pub fn peers(&self) -> FxHashMap<SessionId, Peer> {
        self.all.values().map(|it| (it.link.session, it.link.peer.clone())).collect()
    }

    pub fn with(&self, is_wanted: impl Fn(&Peer) -> bool) -> Vec<LinkId> {
        self.all.iter().filter(|(_, it)| is_wanted(&it.link.peer)).map(|(id, _)| *id).collect()
    }

    pub fn close(&mut self, id: LinkId) {
        let Some(entry) = self.all.remove(&id) else { return };
        self.arriving.give_back(entry.link.credential, entry.weight.requests);
        self.shares.unlink(entry.link.credential);
        entry.link.close();
    }

    /// Each sends what its socket takes at once.
    pub fn close_all(&mut self) {
        self.all.drain().for_each(|(_, entry)| entry.link.close());
    }

    /// Returns whether any link can be visited or flushed. If not, the task is woken when one can.
    pub fn poll_ready(&mut self, cx: &mut Context, shard: &Shard) -> bool {
        while let Poll::Ready(Some(id)) = self.rung.poll_recv(cx) {
            self.ask_for_visit(id);
        }
        let has_room =
            |credential| self.arriving.has_room(credential, shard.limits().arriving_bytes);
        if let Some(credential) = self.shares.next(Chore::Admit, has_room) {
            for _ in 0..ADMITTED_AT_ONCE {
                let Some(id) = self.pop(credential, Chore::Admit) else { break };
                self.ask_for_visit(id);
            }
        }
        !self.shares.is_idle()
    }

    fn ask_for_visit(&mut self, id: LinkId) {
        if let Some(entry) = self.all.get_mut(&id) {
            entry.enqueue(id, Chore::Visit, &mut self.shares);
        }
    }

    fn pop(&mut self, credential: u64, chore: Chore) -> Option<LinkId> {
        std::iter::from_fn(|| self.shares.pop(credential, chore)).find(|id| {
            self.all.get_mut(id).map(|entry| entry.waits_for[chore as usize] = false).is_some()
        })
    }

    /// Visits links for a slice, or until some credential has no more to say. Returns whether the turn has
    /// more to take.
    pub fn visit(&mut self, mut core: Core) -> bool {
        let mut now = clock::now();
        let until = now.tick + self.shares.slice(now.tick);
        while let Some(credential) = self.shares.next(Chore::Visit, |_| true) {
            if let Some(id) = self.pop(credential, Chore::Visit) {
                self.shares.hear(credential, now.tick);
                self.visit_one(id, now, &mut core);
            }
            let began = std::mem::replace(&mut now, clock::now());
            self.shares.charge(credential, now.tick - began.tick);
            if self.shares.count(credential, Chore::Visit) == 0 {
                return false;
            } else if now.tick >= until {
                return true;
            }
        }
        self.shares.wants(Chore::Visit)
    }

    fn visit_one(&mut self, id: LinkId, now: Now, Core { shard, effects, observe }: &mut Core) {
        let entry = self.all.get_mut(&id).expect("only open links are chosen");
        let (link, limit) = (&mut entry.link, shard.limits().arriving_bytes);
        let pause = link.read(Room {
            for_requests: self.arriving.has_room(link.credential, limit),
            for_replies: shard.has_room_for_replies(link.credential),
        });
        for _ in 0..SHARE {
            let Some(message) = link.pop(now.tick) else { break };
            observe(&message, &link.name);
            shard.step(now, Input::Client { link: id, message }, effects);
            if link.has_messages() && clock::tick() - now.tick >= self.shares.slice(now.tick) {
                break;
            }
        }
        if let Some(why) = link.end() {
            if let Error::Junk | Error::TooLong(_) = why {
                tracing::warn!(client = link.name, %why, "closed a link");
            }
            self.close(id);
            return shard.step(now, Input::Unlinked(id), effects);
        }
        entry.is_overdue &= pause == Pause::Room;
        if link.has_messages() || pause == Pause::Enough {
            entry.enqueue(id, Chore::Visit, &mut self.shares);
        } else if pause == Pause::Room {
            entry.enqueue(id, Chore::Admit, &mut self.shares);
        }
        entry.weigh(id, now.tick, &mut self.arriving, shard);
    }

    /// Holds the message back until [`Links::flush`]. Now and then, returns how long its request took.
    pub fn queue(&mut self, id: LinkId, message: &ToClient, now: Tick) -> Option<Duration> {
        let entry = self.all.get_mut(&id)?;
        entry.enqueue(id, Chore::Flush, &mut self.shares);
        if self.grown.last() != Some(&id) {
            self.grown.push(id);
        }
        entry.link.queue(message, now)
    }

    /// Flushes links for a slice. The rest are weighed, and wait for the next call.
    pub fn flush(&mut self, shard: &mut Shard) {
        let mut now = clock::tick();
        let until = now + self.shares.slice(now);
        while now < until
            && let Some(credential) = self.shares.next(Chore::Flush, |_| true)
        {
            self.flush_elsewhere(credential, now, shard);
            if let Some(id) = self.pop(credential, Chore::Flush) {
                let entry = self.all.get_mut(&id).expect("only open links are chosen");
                entry.link.flush();
                entry.weigh(id, now, &mut self.arriving, shard);
            }
            let began = std::mem::replace(&mut now, clock::tick());
            self.shares.charge(credential, now - began);
        }
        for id in self.grown.drain(..) {
            if let Some(entry) = self.all.get_mut(&id)
                && entry.waits_for[Chore::Flush as usize]
            {
                entry.weigh(id, now, &mut self.arriving, shard);
            }
        }
    }

    /// Each link takes a system call, and a revocation or a move's notice goes to thousands at once.
    fn flush_elsewhere(&mut self, credential: u64, now: Tick, shard: &mut Shard) {
        let links = self.shares.count(credential, Chore::Flush);
        let threads = (links / LINKS_PER_THREAD).min(FLUSHING_THREADS_MAX);
        if threads < 2 || Arc::strong_count(&self.flushers) > 1 {
            return;
        }
        for _ in 0..threads {
            let (give, given) = std::sync::mpsc::channel::<Vec<_>>();
            let flusher = self.flushers.clone();
            let flush = move || {
                given.into_iter().flatten().for_each(call);
                drop(flusher);
            };
            if std::thread::Builder::new().spawn(flush).is_err() {
                return;
            }
            let flushes = (0..links.div_ceil(threads)).map_while(|_| {
                let id = self.pop(credential, Chore::Flush)?;
                let entry = self.all.get_mut(&id)?;
                entry.weigh(id, now, &mut self.arriving, shard);
                Some(entry.link.flush_elsewhere())
            });
            _ = give.send(flushes.collect());
        }
    }

    /// The links that have been waiting to be read ever since the last call.
    pub fn neglected(&mut self) -> Vec<LinkId> {
        let neglected = self.all.iter_mut().filter_map(|(id, it)| {
            let waits = it.waits_for[Chore::Visit as usize] || it.waits_for[Chore::Admit as usize];
            (std::mem::replace(&mut it.is_overdue, waits) && waits).then_some(*id)
        });
        neglected.collect()
    }

    /// The links that have held memory for long, as far as together they hold too much of it.
    pub fn overfull(&self, now: Tick, shard: &Shard) -> Vec<LinkId> {
        let weigh = |bytes: fn(Weight) -> usize| {
            let all = self.all.iter().filter(|(_, it)| bytes(it.weight) > 0);
            all.map(|(id, it)| (it.link.credential, bytes(it.weight), now - it.last_empty, *id))
                .collect()
        };
        let limits = shard.limits();
        let mut links = beyond(limits.reply_bytes / LINGERING_SHARE, weigh(|it| it.replies));
        links.extend(beyond(limits.arriving_bytes / LINGERING_SHARE, weigh(|it| it.requests)));
        links
    }
}

fn call(work: impl FnOnce()) {
    work();
}

/// Each link comes with its credential, its bytes, and how long ago it was empty. Returns those that must
/// go for the rest that linger to be within the limit: the fullest links of the credentials that hold most.
fn beyond<L>(limit: usize, links: Vec<(u64, usize, Duration, L)>) -> Vec<L> {
    let lingering = links.into_iter().filter(|(_, bytes, age, _)| *bytes > 0 && *age >= LINGERING);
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
        let mut links = Vec::from(old.map(|(of, bytes, link)| (of, bytes, LINGERING, link)));
        links.extend([(0, 300, LINGERING / 2, "a wave"); 4000]);
        assert_eq!(beyond(550, links.clone()), [""; 0]);
        assert_eq!(beyond(400, links), ["deaf"]);
    }
}
