//! What has been asked and not yet answered. A request is sent until its outcome is certain.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::events::Author;
use baton_protocol::message::{Cap, Request, ToShard};
use baton_protocol::permission::Permit;
use baton_protocol::{Id, Op, Region, Seq, ShardId, Tick, Watermark};

use crate::error::StoreRefusal;
use crate::interface::Sent;
use crate::lane::{Lane, Size};
use crate::links::Links;
use crate::route::SubtreeMap;
use crate::turn::Turn;
use crate::{Handle, LinkId, OpenFile, Stale, Ticket};

/// With each so many unanswered requests, those that have yet to leave are looked at less often.
const CROWD: usize = 4096;
/// Of the copies that are due while a request waits at an overloaded server, one in so many is sent.
const COPIES_IN_A_QUEUE: u32 = 8;
const PROMPT_REDIRECTS: u32 = 3;
const REDIRECT_PAUSE: Duration = Duration::from_millis(2);

/// Who is waiting for the answer.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Purpose {
    Call(Ticket),
    CreateOpen(Ticket, Handle),
    /// The one change that a file has in flight.
    FileChange(Id),
    FileRefresh(Id),
    FileRenewals,
    Guess,
}

impl Purpose {
    pub fn caller(self) -> Option<Ticket> {
        if let Purpose::Call(it) | Purpose::CreateOpen(it, _) = self { Some(it) } else { None }
    }

    pub fn handle(self) -> Option<Handle> {
        if let Purpose::CreateOpen(_, handle) = self { Some(handle) } else { None }
    }
}

/// The copies of a request that may have had an effect, or still may.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Copies {
    None,
    One(LinkId),
    Several(LinkId),
    OnSeveralLinks,
}

impl Copies {
    fn and_one_by(self, link: LinkId) -> Copies {
        match self {
            Copies::None => Copies::One(link),
            Copies::One(it) | Copies::Several(it) if it == link => Copies::Several(link),
            _ => Copies::OnSeveralLinks,
        }
    }
}

pub(crate) struct Pending {
    pub op: Op,
    pub handled: Vec<Cap>,
    pub purpose: Purpose,
    pub author: Author,
    /// What the upper cache still has of `handled`.
    pub told: Vec<Stale>,
    pub first_sent: Option<Tick>,
    /// Whether the grants in its reply may be taken.
    pub trusted: bool,
    /// The shards from which a file that it names has moved meanwhile. That news can overtake their replies.
    pub exporters: BTreeSet<ShardId>,
    /// Why its caller no longer wants it.
    pub withdrawn: Option<StoreRefusal>,
    /// Its caller has been given an error, and will not hear whether the change was made.
    pub is_abandoned: bool,
    /// Its caller has gone, so it is withdrawn.
    pub is_orphaned: bool,
    /// No shard may make it after this, and from then on it is sent withdrawn.
    pub last_moment: Option<Tick>,
    /// It has been sent ahead of its time, because a call has come to wait behind it.
    pub is_hurried: bool,
    /// It is heavy, and has come too late.
    awaits_certainty: bool,
    /// The link that it went by, if there has been just one.
    only_link: Option<LinkId>,
    copies: Copies,
    /// `None` while it rests after a redirect.
    lane: Option<ShardId>,
    due: Tick,
    timeouts: u32,
    redirects: u32,
    /// How often a shard has had no room to keep it.
    refusals: u32,
}

impl Pending {
    fn is_too_late(&self, now: Tick) -> bool {
        self.last_moment.is_some_and(|it| it <= now)
    }

    pub fn went_only_by(&self, link: LinkId) -> bool {
        self.only_link == Some(link)
    }

    /// The same, but a first copy that was redirected does not count.
    pub fn can_arrive_only_by(&self, link: LinkId) -> bool {
        matches!(self.copies, Copies::One(it) | Copies::Several(it) if it == link)
    }

    fn is_withdrawn(&self, now: Tick) -> bool {
        self.withdrawn.is_some() || self.is_orphaned || self.is_too_late(now)
    }

    fn can_do_without_a_copy(&self, now: Tick) -> bool {
        !self.timeouts.is_multiple_of(COPIES_IN_A_QUEUE) && !self.is_withdrawn(now)
    }

    fn resend_at(
        &mut self,
        turn: &mut Turn,
        by_due: &mut BTreeSet<(Tick, Seq)>,
        seq: Seq,
        due: Tick,
    ) {
        by_due.remove(&(std::mem::replace(&mut self.due, due), seq));
        by_due.insert((due, seq));
        turn.wake_by(due);
    }
}

pub(crate) struct Requests {
    pub map: SubtreeMap,
    /// Whom the next requests are for.
    pub author: Author,
    pending: BTreeMap<Seq, Pending>,
    /// When each of them is sent again.
    by_due: BTreeSet<(Tick, Seq)>,
    lanes: BTreeMap<ShardId, Lane>,
    /// Until then heavy flushes are sent again even while the client is in doubt.
    answers_wanted_until: Tick,
    /// How many unanswered changes see to each capability.
    handled: BTreeMap<Cap, u32>,
    /// The permit of each handle that has one. It goes with every request about its file.
    permits: BTreeMap<OpenFile, Permit>,
    /// The requests that rest because the store refuses their shard, by target.
    stranded: BTreeSet<(Id, Seq)>,
    last: Seq,
    /// The unanswered changes whose callers have gone, and the last deadline that any of them had.
    orphans: BTreeSet<Seq>,
    orphans_until: Tick,
    /// Some change has been taken as refused on a shard's word alone, without a stored record.
    has_voided: bool,
    read_lease: Duration,
}

impl Requests {
    pub fn new(read_lease: Duration) -> Requests {
        Requests {
            map: SubtreeMap::default(),
            author: Author::default(),
            pending: BTreeMap::new(),
            by_due: BTreeSet::new(),
            lanes: BTreeMap::new(),
            answers_wanted_until: Tick(0),
            handled: BTreeMap::new(),
            permits: BTreeMap::new(),
            stranded: BTreeSet::new(),
            last: Seq(0),
            orphans: BTreeSet::new(),
            orphans_until: Tick(0),
            has_voided: false,
            read_lease,
        }
    }

    pub fn add(&mut self, op: Op, handled: Vec<Cap>, told: Vec<Stale>, purpose: Purpose) -> Seq {
        self.last.0 += 1;
        handled.iter().for_each(|cap| *self.handled.entry(*cap).or_default() += 1);
        let pending = Pending {
            op,
            handled,
            purpose,
            author: self.author,
            told,
            first_sent: None,
            trusted: true,
            exporters: BTreeSet::new(),
            withdrawn: None,
            is_abandoned: false,
            is_orphaned: false,
            last_moment: None,
            is_hurried: false,
            awaits_certainty: false,
            only_link: None,
            copies: Copies::None,
            lane: None,
            due: Tick(0),
            timeouts: 0,
            redirects: 0,
            refusals: 0,
        };
        self.pending.insert(self.last, pending);
        self.last
    }

    /// For a change that has been added, and not dispatched yet.
    pub fn set_last_moment(&mut self, seq: Seq, last_moment: Option<Tick>) {
        self.pending.get_mut(&seq).expect("it has just been added").last_moment = last_moment;
    }

    pub fn keep_permit(&mut self, open: OpenFile, permit: Permit) {
        self.permits.insert(open, permit);
    }

    pub fn drop_permit(&mut self, open: OpenFile) {
        self.permits.remove(&open);
    }

    pub fn permit_of(&self, open: OpenFile) -> Option<Permit> {
        self.permits.get(&open).copied()
    }

    /// Goes on after another process's requests, any of which may have been voided.
    pub fn follow(&mut self, last: Seq) {
        (self.last, self.has_voided) = (last, true);
    }

    /// The latest request.
    pub fn last(&self) -> Seq {
        self.last
    }

    pub fn handled(&self) -> &BTreeMap<Cap, u32> {
        &self.handled
    }

    /// What we gave up of `cap` for a change of our own, and the upper cache may still have.
    pub fn told(&self, cap: Cap) -> impl Iterator<Item = Stale> {
        let may_be_any = matches!(cap, Cap::Home(_)) || self.handled.contains_key(&cap);
        let told = self.pending.values().take_while(move |_| may_be_any).flat_map(|it| &it.told);
        told.filter(move |it| cap == it.cap() || cap == Cap::Home(it.cap().home())).cloned()
    }

    pub fn oldest_sent(&self) -> Option<Tick> {
        self.pending.values().filter_map(|pending| pending.first_sent).min()
    }

    pub fn has_changes(&self) -> bool {
        self.pending.values().any(|pending| pending.op.is_change())
    }

    pub fn has_guarded_changes(&self) -> bool {
        self.pending.values().any(|pending| pending.op.is_guarded())
    }

    /// Takes no grant from the reply to what has been sent, except by way of `trusted`.
    pub fn distrust_sent(&mut self, trusted: Option<LinkId>) {
        for pending in self.pending.values_mut().filter(|pending| pending.first_sent.is_some()) {
            pending.trusted &= trusted.is_some_and(|link| pending.went_only_by(link));
        }
    }

    pub fn moved(&mut self, region: &Region, from: ShardId, to: ShardId) {
        self.map.moved(region, to);
        for pending in self.pending.values_mut().filter(|pending| pending.first_sent.is_some()) {
            let has_left = match &pending.op {
                Op::RenewHolds { holds, .. } => holds.iter().any(|(id, _)| region.contains(id)),
                op => region.contains(&op.target()),
            };
            pending.exporters.extend(has_left.then_some(from));
        }
    }

    /// Sends it to its probable owner, as soon as there is a link with room.
    pub fn dispatch(&mut self, turn: &mut Turn, links: &mut Links, seq: Seq) {
        let Some(pending) = self.pending.get_mut(&seq) else { return };
        self.stranded.remove(&(pending.op.target(), seq));
        let shard = pending.op.shard().unwrap_or_else(|| self.map.owner(pending.op.target()));
        let left = pending.lane.replace(shard).filter(|left| *left != shard);
        let due = turn.now + self.read_lease / 4 * (1 << pending.timeouts.min(2));
        pending.resend_at(turn, &mut self.by_due, seq, due);
        pending.awaits_certainty = false;
        let size = Size::of(&pending.op, pending.withdrawn.is_some() || pending.is_orphaned);
        self.lanes.entry(shard).or_default().enqueue(seq, size, self.last);
        links.use_shard(turn, shard);
        self.pump(turn, links, shard);
        if let Some(left) = left {
            self.lanes.entry(left).or_default().remove(seq);
            self.pump(turn, links, left);
        }
    }

    fn leave_lane(&mut self, seq: Seq) -> Option<ShardId> {
        let pending = self.pending.get_mut(&seq)?;
        let shard = pending.lane.take()?;
        self.lanes.get_mut(&shard)?.remove(seq);
        Some(shard)
    }

    fn pump(&mut self, turn: &mut Turn, links: &mut Links, shard: ShardId) {
        let (Some(link), Some(lane)) = (links.current(shard), self.lanes.get_mut(&shard)) else {
            return;
        };
        while let Some(seq) = lane.next_to_send() {
            let answered_below = *self.pending.keys().next().expect("this one is pending");
            if seq.0 > answered_below.max(lane.told_below).0 + Watermark::LAG_MAX {
                lane.told_below = seq;
                turn.send(link, ToShard::Answered(watermark(&self.pending, seq)));
            }
            let pending = self.pending.get_mut(&seq).expect("lanes hold only what is pending");
            if let Some(last_moment) = pending.last_moment {
                links.limit_deadline(shard, seq, last_moment);
            }
            if pending.op.is_guarded() {
                links.tell_deadline(turn, shard);
            }
            if pending.first_sent.is_none() {
                turn.stats.requests += 1;
                pending.only_link = Some(link);
                if pending.due > turn.now + self.read_lease {
                    pending.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease);
                }
            } else {
                turn.stats.resends += 1;
                pending.only_link.take_if(|only| *only != link);
            }
            pending.copies = pending.copies.and_one_by(link);
            let age = (turn.now - *pending.first_sent.get_or_insert(turn.now)).as_secs() as u32;
            let age = if pending.is_withdrawn(turn.now) { Request::WITHDRAWN } else { age };
            let (handled, op) = (pending.handled.clone(), pending.op.clone());
            let open = |handle| OpenFile { id: op.target(), handle: Handle(handle) };
            let handles = open(0)..=open(u64::MAX);
            let permit = self.permits.range(handles).next().map(|(_, permit)| *permit);
            let has_locks = turn.write_lease.has_locks();
            let request = Request { seq, answered_below, age, handled, permit, has_locks, op };
            if std::mem::replace(&mut lane.told_author, pending.author) != pending.author {
                turn.send(link, ToShard::Author(pending.author));
            }
            turn.send(link, ToShard::Request(request));
        }
    }

    /// The shard has a new link, so whatever went by the old one goes again.
    pub fn relinked(&mut self, turn: &mut Turn, links: &mut Links, shard: ShardId) {
        if let Some(link) = links.current(shard).filter(|_| self.has_voided) {
            self.tell_watermark(turn, link);
        }
        let lane = self.lanes.entry(shard).or_default();
        lane.relinked();
        // A link that is slow to give its first lease is given up, so that must not wait for data.
        if lane.has_bulk_queued() {
            links.renew(turn, shard);
        }
        self.pump(turn, links, shard);
    }

    /// The request has left the shard's window. It is sent again soon if the shard has not `kept`
    /// it, and otherwise only as a precaution.
    pub fn parked(
        &mut self,
        turn: &mut Turn,
        links: &mut Links,
        by: ShardId,
        seq: Seq,
        kept: bool,
    ) {
        let Some(pending) = self.pending.get_mut(&seq) else { return };
        if !self.lanes.get_mut(&by).is_some_and(|lane| lane.park(seq)) {
            return;
        }
        let step = (self.read_lease / 64).as_nanos().max(1) as u64;
        let steps = if kept { 64 } else { 1 << pending.refusals.min(5) };
        pending.refusals += u32::from(!kept);
        // Rounded, so that thousands of parked requests share a few wake-ups.
        let due = Tick((turn.now.0 + step * steps).next_multiple_of(step));
        pending.resend_at(turn, &mut self.by_due, seq, due);
        self.pump(turn, links, by);
    }

    pub fn answered(&mut self, turn: &mut Turn, links: &mut Links, seq: Seq) -> Option<Pending> {
        self.pending.get(&seq)?.first_sent?;
        let left = self.leave_lane(seq);
        let pending = self.pending.remove(&seq)?;
        if pending.last_moment.is_some() {
            links.lift_limit(seq);
        }
        self.by_due.remove(&(pending.due, seq));
        self.stranded.remove(&(pending.op.target(), seq));
        for cap in &pending.handled {
            match self.handled.get_mut(cap) {
                Some(count @ 2..) => *count -= 1,
                _ => drop(self.handled.remove(cap)),
            }
        }
        if let Some(shard) = left {
            self.pump(turn, links, shard);
        }
        Some(pending)
    }

    pub fn redirected(
        &mut self,
        turn: &mut Turn,
        links: &mut Links,
        Sent { link: by, seq }: Sent,
        subtree: Id,
        owner: ShardId,
    ) {
        let pending = self.pending.get_mut(&seq);
        let Some(pending) = pending.filter(|pending| pending.lane == Some(by.shard)) else {
            return;
        };
        turn.stats.redirects += 1;
        if pending.copies == Copies::One(by) {
            pending.copies = Copies::None;
        }
        self.map.redirected(pending.op.target(), subtree, owner);
        // A renewal would find out anew what an older request about its file has found.
        let (target, is_renewal) =
            (pending.op.target(), matches!(pending.op, Op::RenewHold { .. }));
        let oldest =
            self.pending.values().next().filter(|it| is_renewal && it.op.target() == target);
        let known = oldest.map_or(0, |it| it.redirects);
        let pending = self.pending.get_mut(&seq).expect("it has just been found");
        pending.redirects =
            1 + if pending.redirects > 0 { pending.redirects.max(known) } else { 0 };
        if pending.redirects <= PROMPT_REDIRECTS {
            return self.dispatch(turn, links, seq);
        }
        // The shards disagree about the owner. Asking faster will not make them agree sooner.
        let pause = REDIRECT_PAUSE * (1 << (pending.redirects - PROMPT_REDIRECTS).min(10));
        pending.resend_at(turn, &mut self.by_due, seq, turn.now + pause.min(self.read_lease / 4));
        self.leave_lane(seq);
        self.pump(turn, links, by.shard);
    }

    /// Nothing that has gone by this link can have an effect.
    pub fn forget_copies_by(&mut self, link: LinkId) {
        for pending in self.pending.values_mut().filter(|it| it.can_arrive_only_by(link)) {
            pending.copies = Copies::None;
        }
    }

    /// The shard would not make the change so late. While the client is in doubt, the change is
    /// still sent now and then, because its answer may be what ends the doubt. A heavy flush is
    /// not, or on a thin link its copies would keep every renewal late.
    pub fn overdue(&mut self, turn: &mut Turn, links: &mut Links, Sent { link: by, seq }: Sent) {
        let Some(pending) = self.pending.get_mut(&seq).filter(|it| it.lane == Some(by.shard))
        else {
            return;
        };
        pending.awaits_certainty = pending.op.is_heavy();
        pending.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease / 8);
        // Another change that is too late keeps the deadline in the past until it has been withdrawn.
        let is_held_up = links.limit(by.shard).is_some_and(|it| it <= turn.now)
            && !pending.is_too_late(turn.now);
        self.leave_lane(seq);
        if !turn.write_lease.is_in_doubt(turn.now) && !is_held_up {
            self.dispatch(turn, links, seq);
        }
        self.pump(turn, links, by.shard);
    }

    /// The shard has dropped the request, so it is sent again after a pause.
    pub fn rest(
        &mut self,
        turn: &mut Turn,
        links: &mut Links,
        Sent { link: by, seq }: Sent,
    ) -> Option<&mut Pending> {
        let pending = self.pending.get_mut(&seq).filter(|it| it.lane == Some(by.shard))?;
        pending.first_sent?;
        pending.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease / 4);
        self.stranded.insert((pending.op.target(), seq));
        self.leave_lane(seq);
        self.pump(turn, links, by.shard);
        self.pending.get_mut(&seq)
    }

    /// The dial has been refused. Returns the requests that were waiting for it, which count as sent by it.
    pub fn turned_away(&mut self, now: Tick, link: LinkId) -> Vec<Seq> {
        let waiting = self.pending.iter_mut().filter(|(_, it)| it.lane == Some(link.shard));
        let send = |(seq, pending): (&Seq, &mut Pending)| {
            if pending.first_sent.is_none() {
                (pending.first_sent, pending.only_link) = (Some(now), Some(link));
                pending.copies = Copies::One(link);
            }
            *seq
        };
        waiting.map(send).collect()
    }

    /// A call is about to wait for the file. If it would wait for a request that [rests](Self::rest),
    /// that is sent now, so that a refusal which is known already costs one round trip.
    pub fn hurry(&mut self, turn: &mut Turn, links: &mut Links, id: Id) {
        let about = |id| self.stranded.range((id, Seq(0))..=(id, Seq(u64::MAX))).next();
        let any = || self.stranded.first().filter(|_| turn.write_lease.is_in_doubt(turn.now));
        if let Some(&(_, seq)) = about(id).or_else(|| about(id.home())).or_else(any) {
            self.pending.get_mut(&seq).expect("it rests").is_hurried = true;
            self.dispatch(turn, links, seq);
        }
    }

    /// Sends the watermark, so that no stray copy of a void change passes for a new one. A successor
    /// may have no record of such a change, so every later link begins with the watermark too.
    pub fn tell_of_voided(&mut self, turn: &mut Turn, link: LinkId) {
        self.has_voided = true;
        self.tell_watermark(turn, link);
    }

    fn tell_watermark(&self, turn: &mut Turn, link: LinkId) {
        turn.send(link, ToShard::Answered(watermark(&self.pending, Seq(self.last.0 + 1))));
    }

    /// Withdraws the guarded changes that `has_caller`, each from the next time that it is sent.
    pub fn withdraw_calls(&mut self, why: StoreRefusal, has_caller: impl Fn(Purpose) -> bool) {
        for pending in self.pending.values_mut() {
            if pending.op.is_guarded() && has_caller(pending.purpose) {
                pending.withdrawn = Some(why);
            }
        }
    }

    /// The client has expired. Only the shards know which of its unanswered changes they have made,
    /// so each is still seen through, behind a deadline that declares it void.
    pub fn void_all(&mut self, turn: &mut Turn, links: &mut Links) {
        turn.write_lease.expire(Seq(self.last.0 + 1));
        let guarded = self.pending.values().filter(|pending| pending.op.is_guarded());
        for shard in guarded.filter_map(|pending| pending.lane) {
            links.tell_deadline(turn, shard);
        }
    }

    /// Withdraws the guarded change with this purpose, if there is one, since its caller has gone.
    pub fn orphan(&mut self, turn: &mut Turn, links: &mut Links, is_it: impl Fn(Purpose) -> bool) {
        let mut all = self.pending.iter_mut();
        if let Some((&seq, pending)) = all.find(|(_, it)| it.op.is_guarded() && is_it(it.purpose)) {
            pending.is_orphaned = true;
            self.orphans.retain(|seq| self.pending.contains_key(seq));
            self.orphans.insert(seq);
            self.orphans_until = turn.write_lease.told_until();
            self.dispatch(turn, links, seq);
        }
    }

    /// The only shard that has had the change has dropped it, and will accept it no more. If it has done
    /// so already, it shows no holder of a lock the older state, so there is nothing to wait for.
    pub fn stop_waiting_for_orphan(&mut self, Sent { link: by, seq }: Sent) {
        if self.pending.get(&seq).is_some_and(|it| it.went_only_by(by)) {
            self.orphans.remove(&seq);
        }
    }

    /// Whether a shard may still make a change whose caller has gone.
    pub fn may_orphans_be_made(&self, turn: &mut Turn) -> bool {
        let is_asked = turn.now < self.orphans_until
            && self.orphans.iter().any(|seq| self.pending.contains_key(seq));
        let may = is_asked || !turn.orphaned_writes.is_empty();
        if may {
            turn.wake_by(turn.now + self.read_lease / 16);
        }
        may
    }

    /// Whether a shard may still make a change that was asked for before the client expired.
    pub fn may_void_changes_be_made(&self, turn: &mut Turn) -> bool {
        let mut void = self.pending.range(..turn.write_lease.void_below());
        let may = turn.now < turn.write_lease.void_until()
            && void.any(|(_, pending)| pending.op.is_guarded());
        if may {
            turn.wake_by(turn.now + self.read_lease / 16);
        }
        may
    }

    /// Only its owner asks for a file to be flushed, and it waits only for a writer that it hears
    /// from. The flush may meanwhile be waiting at a shard that is in no state to redirect it.
    pub fn flush_requested_by(
        &mut self,
        turn: &mut Turn,
        links: &mut Links,
        owner: ShardId,
        id: Id,
    ) {
        links.use_shard(turn, owner);
        if self.map.owner(id) != owner {
            self.map.redirected(id, id.home(), owner);
        }
        let is_astray = |(_, it): &(&Seq, &Pending)| {
            it.op.target() == id && it.lane.is_some_and(|shard| shard != owner)
        };
        let astray: Vec<Seq> = self.pending.iter().filter(is_astray).map(|(seq, _)| *seq).collect();
        astray.into_iter().for_each(|seq| self.dispatch(turn, links, seq));
    }

    /// A renewal has been refused. Only the answer to a change under that hold can tell why.
    pub fn want_answers(&mut self, turn: &Turn) {
        self.answers_wanted_until = turn.now + self.read_lease / 2;
    }

    pub fn poll(&mut self, turn: &mut Turn, links: &mut Links) {
        for (shard, _) in self.lanes.iter().filter(|(_, lane)| !lane.is_empty()) {
            links.need(turn, *shard);
        }
        let mut due = Vec::new();
        for (_, seq) in self.by_due.iter().take_while(|(due, _)| turn.reached(*due)) {
            let pending = self.pending.get_mut(seq).expect("only what is pending is due");
            pending.timeouts += u32::from(pending.lane.is_some());
            due.push((*seq, pending.lane));
        }
        due.sort_unstable();
        let is_no_use =
            turn.write_lease.is_in_doubt(turn.now) && self.answers_wanted_until <= turn.now;
        for (seq, waited_at) in due {
            if let Some(it) =
                self.pending.get_mut(&seq).filter(|it| it.awaits_certainty && is_no_use)
            {
                it.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease / 8);
                continue;
            }
            if let Some(shard) = waited_at.filter(|it| links.is_in_a_queue(*it))
                && self.lanes.get(&shard).is_some_and(|lane| lane.is_sent(seq))
                && let Some(it) = self.pending.get_mut(&seq)
                && self.map.owner(it.op.target()) == shard
                && it.can_do_without_a_copy(turn.now)
            {
                it.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease);
                links.use_shard(turn, shard);
                continue;
            }
            self.dispatch(turn, links, seq);
            let crowds = (self.pending.len() / CROWD) as u32;
            let unsent = self.pending.get_mut(&seq).filter(|it| it.first_sent.is_none());
            if let Some(it) = unsent.filter(|_| crowds > 0) {
                it.resend_at(turn, &mut self.by_due, seq, turn.now + self.read_lease * crowds);
            }
            // A request may rightly take long. A renewal's answer tells the driver that the shard
            // is alive, and saves it looking for a successor.
            if let Some(shard) = waited_at {
                links.renew(turn, shard);
            }
        }
    }

    pub fn check_invariants(&self) {
        let handled = self.pending.values().map(|pending| pending.handled.len()).sum::<usize>();
        assert_eq!(handled, self.handled.values().sum::<u32>() as usize);
        assert_eq!(self.by_due.len(), self.pending.len());
        assert!(self.stranded.iter().all(|(_, seq)| self.pending[seq].lane.is_none()));
        assert!(self.pending.last_key_value().is_none_or(|(seq, _)| *seq <= self.last));
    }
}

/// As far towards `below` as there is room for the changes that are still waiting.
fn watermark(pending: &BTreeMap<Seq, Pending>, below: Seq) -> Watermark {
    let changes = pending.range(..below).filter(|(_, pending)| pending.op.is_change());
    let mut changes = changes.map(|(seq, _)| *seq);
    let stragglers = changes.by_ref().take(Watermark::STRAGGLERS_MAX).collect();
    Watermark { below: changes.next().unwrap_or(below), stragglers }
}
