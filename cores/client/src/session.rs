//! The core itself: calls and messages come in here, and go to the part that they concern.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use baton_protocol::message::{Cap, Listing, Reply, ToClient, ToShard};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Entry, Error as Refusal, Id, Name, NameHash, Op, Outcome, Seq, Tick};

use crate::answer::Learned;
use crate::cache::{Cache, Source};
use crate::files::Files;
use crate::interface::{NEVER, Turn};
use crate::links::{Heard, Links};
use crate::losses::{Losses, Missing};
use crate::requests::{Pending, Purpose, Requests};
use crate::stranded::StoreRefusal;
use crate::unsettled::Unsettled;
use crate::upper::Upper;
use crate::write_lease::WriteLease;
use crate::{
    Answer, Attr, Config, DirPage, Effect, Error, Generation, Handle, Leased, LinkId, Stale, Stats,
    Ticket, View,
};

/// One life of one client.
pub struct Core {
    pub(crate) session: Session,
    pub(crate) files: Files,
}

/// All of a client but its files, which are built on this.
pub(crate) struct Session {
    pub config: Config,
    pub turn: Turn,
    pub links: Links,
    pub cache: Cache,
    /// Requests that were kept behind something buffered, and may now be tried again.
    pub held_back: VecDeque<(Op, Purpose, Generation)>,
    pub losses: Losses,
    /// A file has found that its hold has ended. The rest of the client has yet to follow.
    pub has_expired: bool,
    /// The files whose requests a shard has dropped since the last poll, because of its store.
    pub stranded: BTreeMap<Id, StoreRefusal>,
    pub unsettled: Unsettled,
    pub requests: Requests,
    upper: Upper,
}

impl Core {
    pub fn new(config: Config) -> Core {
        let session = Session {
            turn: Turn {
                now: Tick(0),
                wake: NEVER,
                effects: Vec::new(),
                stats: Stats::default(),
                write_lease: WriteLease::new(config.leases.write),
            },
            losses: Losses::default(),
            has_expired: false,
            stranded: BTreeMap::new(),
            unsettled: Unsettled::default(),
            links: Links::new(&config),
            cache: Cache::new(&config),
            requests: Requests::new(config.leases.read),
            held_back: VecDeque::new(),
            upper: Upper::default(),
            config,
        };
        Core { session, files: Files::default() }
    }

    /// Sets the time of the calls that follow. Read the clock after their input has arrived.
    pub fn at(&mut self, now: Tick) -> &mut Core {
        self.session.turn.now = now;
        self
    }

    /// What the driver must now do, in order.
    pub fn effects(&mut self) -> Vec<Effect> {
        while let Some((op, purpose, began)) = self.session.held_back.pop_front() {
            match purpose {
                Purpose::Call(ticket) | Purpose::CreateOpen(ticket, _)
                    if op.is_guarded() && began != self.generation() =>
                {
                    self.session.turn.done(ticket, Err(Error::Lost));
                }
                _ => self.ask_in_order(op, purpose),
            }
        }
        self.session.cache.shrink();
        self.session.pass_on_stale();
        std::mem::take(&mut self.session.turn.effects)
    }

    /// When to [`poll`](Core::poll) next. `None` while the client is idle.
    pub fn wake(&self) -> Option<Tick> {
        Some(self.session.turn.wake).filter(|wake| *wake != NEVER)
    }

    pub fn poll(&mut self) {
        self.session.links.mute().into_iter().for_each(|link| self.unlinked(link));
        self.session.turn.wake = NEVER;
        self.fail_stranded_calls();
        let session = &mut self.session;
        self.files.poll(session);
        session.requests.poll(&mut session.turn, &mut session.links);
        session.unsettled.poll(&mut session.turn, &mut session.links);
        session.links.poll(&mut session.turn);
    }

    pub fn stats(&self) -> Stats {
        self.session.turn.stats
    }

    pub fn generation(&self) -> Generation {
        self.session.turn.write_lease.generation()
    }

    /// Whether the client may be about to expire, or may have expired without knowing it.
    pub fn is_in_doubt(&self) -> bool {
        self.session.turn.write_lease.is_in_doubt(self.session.turn.now)
    }

    /// For how long the client may have been expired without knowing it.
    pub fn lease_lapsed_for(&self) -> Option<std::time::Duration> {
        self.session.turn.write_lease.lapsed_for(self.session.turn.now)
    }

    pub fn cached_name(&mut self, dir: Id, name: &Name) -> Option<Leased<Option<Entry>>> {
        let Session { turn, links, cache, .. } = &mut self.session;
        cache.name(turn, links, dir, name).inspect(|_| turn.stats.cache_hits += 1)
    }

    pub fn cached_attr(&mut self, id: Id) -> Option<Leased<Attr>> {
        let Session { turn, links, cache, .. } = &mut self.session;
        let (cached, until) = cache.inode(turn, links, id)?;
        let valid_for = until.min(cached.times_until) - turn.now;
        (!valid_for.is_zero()).then(|| {
            turn.stats.cache_hits += 1;
            let valid_for = if self.files.is_changing(id) { Duration::ZERO } else { valid_for };
            Leased { value: self.files.with_buffered_writes(id, &cached.attr), valid_for }
        })
    }

    /// Whether a lease covers the directory's names that have been given out and not revoked.
    pub fn has_lease_on(&mut self, dir: Id) -> bool {
        let Session { turn, links, cache, .. } = &mut self.session;
        cache.has_lease_on(turn, links, dir)
    }

    pub fn cached_page(&mut self, dir: Id, after: NameHash) -> Option<DirPage> {
        let Session { turn, links, cache, .. } = &mut self.session;
        cache.page(turn, links, dir, after).inspect(|_| turn.stats.cache_hits += 1)
    }

    pub fn cached_view(&mut self, id: Id, range: Range<u64>) -> Option<View> {
        let Session { turn, links, cache, .. } = &mut self.session;
        let (cached, _) = cache.inode(turn, links, id)?;
        self.files.view(id, cached, range).inspect(|_| turn.stats.cache_hits += 1)
    }

    /// Whether asking for the whole directory would only fetch what we have.
    pub fn has_listing(&self, dir: Id) -> bool {
        self.session.cache.has_listing(dir)
    }

    /// Called before asking for a file's layout: whether to ask for its neighbours' data as well.
    pub fn wants_neighbours(&mut self, id: Id) -> bool {
        self.session.cache.wants_neighbours(id)
    }

    /// Called when a read must wait for the store. May return the file's neighbours, as a hint of
    /// what will be read next. It may be out of date.
    pub fn had_to_fetch(&mut self, id: Id) -> Option<Arc<Listing>> {
        self.session.cache.had_to_fetch(id)
    }

    /// Asks a shard. Requests that name a hold are the core's own business.
    pub fn call(&mut self, ticket: Ticket, op: Op) {
        match op {
            Op::SetAttr { id, change } => {
                self.files.set_attr(&mut self.session, ticket, id, change);
            }
            op => self.ask_in_order(op, Purpose::Call(ticket)),
        }
    }

    /// Begins a new generation: fails every change that has not left, and voids those that have.
    fn expire(&mut self) {
        let session = &mut self.session;
        session.turn.stats.expiries += 1;
        session.turn.effects.push(Effect::Expired);
        session.requests.void_all(&mut session.turn, &mut session.links);
        self.files.expire(session);
        session.has_expired = false;
    }

    fn ask_in_order(&mut self, op: Op, purpose: Purpose) {
        if let Some((op, purpose)) = self.files.hold_back(&mut self.session, op, purpose) {
            self.session.ask(op, purpose);
        }
    }

    /// Asks for a `Create` with `write`. If that succeeds, the handle has the file open.
    pub fn create_open(&mut self, ticket: Ticket, op: Op) -> Handle {
        let handle = self.files.reserve_handle(self.generation(), crate::Access::Write);
        self.ask_in_order(op, Purpose::CreateOpen(ticket, handle));
        handle
    }

    pub fn receive(&mut self, link: LinkId, message: ToClient) {
        let Session { turn, links, .. } = &mut self.session;
        turn.stats.messages += 1;
        let heard = links.heard(turn, link);
        if matches!(heard, Heard::Closed) {
            return;
        }
        if let ToClient::Greeting(greeting) = &message {
            links.saw_clock(turn.now, link.shard, greeting.clock);
            // This comes before anything is sent again by the new link.
            if greeting.evicted.is_some_and(|ordered| turn.write_lease.is_new_eviction(ordered))
                && !is_off(Defence::EvictionsAreAnnounced)
            {
                self.expire();
            }
        }
        let Session { config, turn, links, cache, requests, unsettled, .. } = &mut self.session;
        if matches!(heard, Heard::Greeting) {
            if config.waits_for_store {
                turn.send(link, ToShard::WaitForStore);
            }
            unsettled.relinked(turn, link);
            requests.relinked(turn, links, link.shard);
        }
        if let ToClient::Reply(Reply { lease, .. }) | ToClient::Renewed { lease, .. } = message {
            links.promised(link.shard, turn.now + lease);
        }
        if let ToClient::Reply(Reply { early: Some(mark), .. }) = message {
            unsettled.shown(link.shard, mark);
        }
        match message {
            ToClient::Reply(Reply { seq, outcome: Err(Refusal::Overdue), .. }) => {
                requests.overdue(turn, links, (link, seq));
            }
            ToClient::Reply(reply) => {
                let was_in_doubt = self.is_in_doubt();
                self.replied(link, reply);
                if self.session.has_expired {
                    self.expire();
                } else if was_in_doubt && !self.is_in_doubt() {
                    self.files.poll(&mut self.session);
                }
            }
            ToClient::Settled { kept, is_final } => self.settled(link.shard, kept, is_final),
            ToClient::Clock(clock) => links.saw_clock(turn.now, link.shard, clock),
            ToClient::Redirect { seq, subtree, shard } => {
                requests.redirected(turn, links, (link, seq), (subtree, shard));
            }
            ToClient::Greeting(greeting) => requests.map.greeted(link.shard, greeting.owners),
            ToClient::Resumed => requests.distrust_sent(Some(link)),
            ToClient::Renewed { nonce, lease } => {
                let asked = if is_off(Defence::LeaseFromSending) { turn.now } else { Tick(nonce) };
                links.extend_lease(link, asked.min(turn.now), lease);
            }
            ToClient::Revoke { number, cap } => {
                turn.stats.revocations += 1;
                cache.revoke(cap);
                cache.stale.extend(requests.told(cap));
                self.session.pass_on_stale();
                // Ahead of the acknowledgement, so that the writer's first flush knows of us.
                if let Cap::Inode(id) = cap {
                    self.files.revoked(&mut self.session, id, link);
                }
                self.session.upper.acknowledge(&mut self.session.turn, link, number, cap);
            }
            ToClient::FlushRequest { id, nonce } => {
                requests.flush_requested_by(turn, links, link.shard, id);
                self.files.flush_requested(&mut self.session, id, link, nonce);
            }
            ToClient::CatchUp { id, nonce } => {
                turn.effects.push(Effect::CatchUp(id, Some((link, nonce))));
            }
            ToClient::Recall { id } => self.files.recalled(&mut self.session, id),
            ToClient::Unlocked { id, owner } => turn.effects.push(Effect::Unlocked { id, owner }),
            ToClient::Parked { seq, kept } => requests.parked(turn, links, link.shard, seq, kept),
            ToClient::StoreRefuses { seq, is_full, fate } => {
                self.stranded((link, seq), StoreRefusal { is_full }, fate);
            }
            ToClient::AckRequest { bytes } => turn.send(link, ToShard::Ack { bytes }),
            ToClient::Moved { .. } if is_off(Defence::MovedCapsTheLease) => {}
            ToClient::Moved { id, region, to } => {
                requests.map.moved(&region, to);
                cache.moved(link, links.lease_until(link), id, &region);
                links.follow_move(turn, link.shard, to);
                if is_off(Defence::OnlyTheImporterAdopts)
                    && let Some(importer) = links.current(to)
                {
                    cache.adopted(importer, id, &region);
                }
            }
            ToClient::Adopted { id, region } => {
                requests.map.moved(&region, link.shard);
                if !cache.adopted(link, id, &region) && !is_off(Defence::LateGrantsAreRefused) {
                    requests.distrust_sent(None);
                }
            }
        }
    }

    pub(crate) fn replied(&mut self, link: LinkId, reply: Reply) {
        let session = &mut self.session;
        let pending = session.requests.answered(&mut session.turn, &mut session.links, reply.seq);
        let Some(pending) = pending else { return };
        let facts = reply.facts.into_iter().filter_map(Learned::decode).collect::<Vec<_>>();
        let asked = pending.first_sent.expect("only what was sent is answered");
        session.links.extend_lease(link, asked, reply.lease);
        session.learn(link, asked, &pending, reply.outcome.as_ref().ok(), &facts);
        if let Ok(outcome) = &reply.outcome {
            session.unsettled.made((link.shard, reply.early), (reply.seq, &pending.op), outcome);
        }

        let answer = reply.outcome.map(|outcome| Answer { outcome, offset: 0, facts });
        let is_void = reply.seq < session.turn.write_lease.void_below();
        let answer = answer.map_err(|refusal| match refusal {
            // It tells of the expiry that we know of, and not of another.
            Refusal::Expired if is_void && pending.op.is_guarded() => Error::Lost,
            Refusal::Withdrawn => pending.withdrawn.map_or(Error::BadAnswer, StoreRefusal::error),
            refusal => Error::Refused(refusal),
        });
        if let (Some((dir, name)), Ok(_)) = (name_made_by(&pending.op), &answer) {
            session.losses.repair(dir, Missing::Name(name));
        }
        if let (Some((dir, name)), Ok(_)) = (name_removed_by(&pending.op), &answer) {
            session.losses.repair(dir, Missing::Name(name));
        }
        match pending.purpose {
            Purpose::Call(ticket) | Purpose::CreateOpen(ticket, _) => {
                if let Ok(Answer { outcome: Outcome::Created { entry, grant }, .. }) = &answer {
                    let handle = pending.purpose.handle();
                    self.files.created(session, handle, entry.id, (reply.seq, asked), *grant);
                }
                session.turn.done(ticket, answer);
            }
            Purpose::AsyncCreate(id) => {
                let (_, name) = name_made_by(&pending.op).expect("a create makes a name");
                self.files.registered(session, (id, name), answer);
            }
            Purpose::FileChange(id) => self.files.changed(session, id, asked, answer),
            Purpose::FileRefresh(id) => self.files.refreshed(session, id, &pending.op, answer),
        }
        for cap in pending.handled {
            if let Cap::Inode(id) = cap {
                self.files.inode_changed(session, id);
            }
        }
    }

    /// An [`Effect::Dial`] has reached a shard, and nothing has been received from it yet.
    pub fn connected(&mut self, link: LinkId) {
        self.session.links.connected(&mut self.session.turn, link);
    }

    /// The link has ended, or could not be made.
    pub fn unlinked(&mut self, link: LinkId) {
        if self.session.links.broke(&mut self.session.turn, link)
            && !is_off(Defence::BrokenLinksDropTheCache)
        {
            self.session.cache.unlinked(link);
            // A file may move while we cannot be told, and its importer will wait for us only
            // a read lease from when we were last heard. A flush finds it.
            self.files.seal_all(&mut self.session);
            // Open files need to be covered again, before a writer can overlook them.
            self.files.poll(&mut self.session);
        }
    }

    /// The upper cache has carried out an [`Effect::CatchUp`].
    pub fn caught_up(&mut self, id: Id, (link, nonce): (LinkId, u64)) {
        self.session.turn.send(link, ToShard::CaughtUp { id, nonce });
    }

    /// Done once the open file has a hold, or at once if that is long overdue.
    pub fn watch(&mut self, ticket: Ticket, id: Id) {
        self.files.watch(&mut self.session, id, Some(ticket));
    }

    /// The upper cache has carried out an [`Effect::Forget`].
    pub fn forgotten(&mut self, number: u64) {
        self.session.upper.forgotten(&mut self.session.turn, number);
    }

    /// One more step towards the end of the session. Returns whether it has come: every file is
    /// flushed and released, no cache has anything, and the shards have been told.
    pub fn wind_down(&mut self) -> bool {
        let session = &mut self.session;
        self.files.close_all(session);
        if !self.files.is_empty() || session.requests.has_changes() || !session.held_back.is_empty()
        {
            return false;
        }
        session.cache.clear();
        session.pass_on_stale();
        if session.upper.is_settled() {
            session.links.say_goodbye(&mut session.turn);
        }
        session.upper.is_settled()
    }
}

impl Session {
    /// Returns until when that shard is sure to count us as heard.
    pub fn stay_in_touch_with_owner(&mut self, id: Id) -> Tick {
        let owner = self.requests.map.owner(id);
        self.links.use_shard(&mut self.turn, owner);
        self.links.current(owner).map_or(Tick(0), |link| self.links.lease_until(link))
    }

    pub fn ask(&mut self, op: Op, purpose: Purpose) {
        let handled = ended_by(&op);
        let mut told = Vec::new();
        for cap in &handled {
            let stale = self.cache.give_up(*cap);
            // The kernel drops a directory's times by itself when it changes a name there.
            told.extend(stale.filter(|_| !matches!(cap, Cap::Times(_))));
        }
        if let Op::Rename(rename) = &op
            && !told.is_empty()
        {
            // The kernel carries what is left of one name's time over to the other.
            let to = Stale::Name(rename.to_dir, rename.to_name.clone());
            let from = Stale::Name(rename.from_dir, rename.from_name.clone());
            told.retain(|stale| *stale != to && *stale != from);
            told.extend([to, from]);
        }
        let seq = self.requests.add(op, handled, told, purpose);
        self.requests.dispatch(&mut self.turn, &mut self.links, seq);
    }

    /// Sends a buffered change. We go on using our own copy of what it changes.
    pub fn ask_keeping(&mut self, op: Op, purpose: Purpose) -> Seq {
        let handled = ended_by(&op);
        let seq = self.requests.add(op, handled, Vec::new(), purpose);
        self.requests.dispatch(&mut self.turn, &mut self.links, seq);
        seq
    }

    /// Changes to a file that had returned to their callers will never be committed.
    pub fn lose(&mut self, file: Id, why: &Error, missing: Vec<Missing>) {
        let size =
            |piece: &Missing| if let Missing::Bytes(it) = piece { it.end - it.start } else { 0 };
        let bytes = missing.iter().filter(|it| **it != Missing::EVERYTHING).map(size).sum();
        self.turn.stats.lost_writes += 1;
        self.turn.effects.push(Effect::Lost { file, bytes, why: why.clone() });
        self.losses.record(file, why, missing);
    }

    pub fn is_absent(&mut self, dir: Id, name: &Name) -> bool {
        let cached = self.cache.name(&mut self.turn, &mut self.links, dir, name);
        cached.is_some_and(|name| name.value.is_none())
    }

    fn learn(
        &mut self,
        link: LinkId,
        asked: Tick,
        pending: &Pending,
        outcome: Option<&Outcome>,
        facts: &[Learned],
    ) {
        if let Op::Flush(_) | Op::Register(_) = &pending.op {
            // Our own copy stands only if the shard grants it again.
            let is_regranted = |cap| pending.trusted && facts.iter().any(|fact| fact.grants(cap));
            let ended = pending.handled.iter().filter(|cap| !is_regranted(**cap));
            ended.for_each(|cap| self.cache.revoke(*cap));
        }
        if let (Op::Flush(flush), Some(Outcome::Flushed { data_version, .. })) =
            (&pending.op, outcome)
        {
            self.cache.apply_flush(flush.id, &flush.extents, *data_version);
        }
        if pending.trusted {
            let source = Source { link, asked, refused: self.requests.handled() };
            facts.iter().for_each(|fact| self.cache.learn(self.turn.now, &source, fact));
        }
        let may_span = matches!(pending.op, Op::Link { .. } | Op::Unlink { .. } | Op::Rename(_));
        if !pending.handled.is_empty() && (may_span || !pending.went_only_by(link)) {
            // Another shard may have made the change, and its earlier grant may be on its way.
            self.requests.distrust_sent(Some(link));
        }
        for told in &pending.told {
            let dropped_above =
                outcome.is_some() && !pending.is_abandoned && is_replaced_above(&pending.op, told);
            if !dropped_above && !self.cache.guard(told) {
                self.cache.stale.push(told.clone());
            }
        }
    }

    fn pass_on_stale(&mut self) {
        self.upper.forget(&mut self.turn, std::mem::take(&mut self.cache.stale));
    }
}

fn name_made_by(op: &Op) -> Option<(Id, NameHash)> {
    match op {
        Op::Create { dir, name, .. } | Op::Link { dir, name, .. } => Some((*dir, name.hashed())),
        Op::Register(create) => Some((create.dir, create.name.hashed())),
        Op::Rename(rename) => Some((rename.to_dir, rename.to_name.hashed())),
        _ => None,
    }
}

fn name_removed_by(op: &Op) -> Option<(Id, NameHash)> {
    match op {
        Op::Unlink { dir, name, .. } => Some((*dir, name.hashed())),
        Op::Rename(rename) => Some((rename.from_dir, rename.from_name.hashed())),
        _ => None,
    }
}

/// The capabilities that a change ends.
fn ended_by(op: &Op) -> Vec<Cap> {
    let naming = |dir: Id, name: &Name| [Cap::Name(dir, name.hashed()), Cap::Times(dir)];
    let mut caps = Vec::new();
    match op {
        Op::Create { dir, name, .. } => caps.extend(naming(*dir, name)),
        Op::Register(create) => {
            caps.extend(naming(create.dir, &create.name));
            caps.push(Cap::Inode(create.dir.file(create.ino)));
        }
        Op::Link { dir, name, entry } | Op::Unlink { dir, name, entry } => {
            caps.extend(naming(*dir, name));
            caps.push(Cap::Inode(entry.id));
        }
        Op::Rename(rename) => {
            caps.extend(naming(rename.from_dir, &rename.from_name));
            caps.extend(naming(rename.to_dir, &rename.to_name));
            caps.push(Cap::Inode(rename.entry.id));
            caps.extend(rename.replaced.map(|replaced| Cap::Inode(replaced.id)));
            caps.sort_unstable();
            caps.dedup();
        }
        Op::SetAttr { .. } | Op::Flush(_) => caps.push(Cap::Inode(op.target())),
        _ => {}
    }
    caps
}

/// Whether the caller of a change that succeeds puts its answer in the place of `told`.
fn is_replaced_above(op: &Op, told: &Stale) -> bool {
    match (op, told) {
        (Op::Rename(rename), Stale::Name(dir, name)) => {
            !rename.exchange && (dir, name) == (&rename.from_dir, &rename.from_name)
        }
        (_, Stale::Name(..)) | (Op::SetAttr { .. }, Stale::Inode(_)) => true,
        (_, Stale::Inode(_)) => false,
    }
}
