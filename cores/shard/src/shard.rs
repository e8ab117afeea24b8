//! The shard itself: its inputs, its timers, and the one way in which its state changes.

use std::time::Duration;

use baton_protocol::message::{Cap, ToClient, ToShard};
use baton_protocol::{Id, Now, SessionId, ShardId, Tick};
use rustc_hash::FxHashMap;

use crate::budget::Budget;
use crate::caps::Listings;
use crate::commit::Turns;
use crate::context::Context;
use crate::format::Claim;
use crate::ids::ClientId;
use crate::interface::{ClientStatus, Config, Effect, Input, LinkId, Status};
use crate::io::{Answer, LogIo, Purpose};
use crate::log::{Recovered, Recovery};
use crate::maintenance::{Compaction, Maintenance};
use crate::migration::Handoff;
use crate::namespace::{Change, Draft};
use crate::resignation::Resignation;
use crate::sessions::Readers;
use crate::state::{Edit, Step};
use crate::storage::{Cache, Loaded, WriteBack};
use crate::txn::TxnQueue;
use crate::waiting::{MaintenanceJob, Wait, Work};
use crate::writers::{Callbacks, Evictions};

/// The most damaged objects that a status names.
const DAMAGE_LISTED: usize = 64;

pub struct Shard {
    pub(crate) cx: Context,
    pub(crate) cache: Cache,
    pub(crate) budget: Budget,
    pub(crate) write_back: WriteBack,
    pub(crate) readers: Readers,
    pub(crate) listings: Listings,
    pub(crate) callbacks: Callbacks,
    pub(crate) txn_queue: TxnQueue,
    pub(crate) turns: Turns,
    pub(crate) handoff: Handoff,
    pub(crate) maintenance: Maintenance,
    pub(crate) evictions: Evictions,
    pub(crate) compaction: Compaction,
    pub(crate) load: FxHashMap<Id, u64>,
    pub(crate) resignation: Resignation,
    stage: Stage,
    next_tick: Tick,
    ticks: u64,
}

enum Stage {
    New,
    Recovering(Box<Recovery>),
    Running,
}

impl Shard {
    pub fn new(config: Config) -> Shard {
        Shard {
            cache: Cache::default(),
            budget: Budget::new(config.limits.keys_per_turn),
            write_back: WriteBack::default(),
            readers: Readers::new(config.timing()),
            listings: Listings::default(),
            callbacks: Callbacks::default(),
            txn_queue: TxnQueue::default(),
            turns: Turns::default(),
            handoff: Handoff::default(),
            maintenance: Maintenance::default(),
            evictions: Evictions::default(),
            compaction: Compaction::default(),
            load: FxHashMap::default(),
            resignation: Resignation::None,
            stage: Stage::New,
            next_tick: Tick(0),
            ticks: 0,
            cx: Context::new(config),
        }
    }

    /// The bytes that the store can take before only its reserve for deletions is left.
    ///
    /// What is dirty has yet to go into pages, and perhaps into checkpoints before that. So as the
    /// room shrinks, each shard keeps less dirty and trims its log sooner. At the end it refuses changes
    /// that take room.
    pub fn set_room(&mut self, room: u64) {
        self.cx.set_room(room, self.handoff.peers.len());
    }

    /// The shards that exist, to be told what this one owns and to be moved to.
    pub fn set_peers(&mut self, peers: Vec<ShardId>) {
        if self.handoff.peers != peers {
            self.handoff.peers = peers;
            self.announce_soon();
        }
    }

    pub fn step(&mut self, now: Now, input: Input, out: &mut Vec<Effect>) {
        if self.cx.io.stopped {
            return;
        }
        self.set_clocks(now);
        match input {
            Input::Linked { link, session, name, rights } => {
                let map = ToClient::Map(self.map());
                let reader = self.readers.link(link, session, map, &mut self.cx.io);
                (reader.name, reader.rights, reader.heard) = (name, rights, self.cx.served());
            }
            Input::Client { link, message } => self.listen(link, message),
            Input::Unlinked(link) => self.readers.unlink(link),
            Input::Peer { from, message } => {
                self.cx.io.counters.messages += 1;
                self.hear(from, message.0);
            }
            Input::Stored { ticket, result } => {
                if let Some((purpose, answer)) = self.cx.io.stored(now.tick, ticket, result) {
                    self.stored(purpose, answer);
                }
            }
            Input::Move { dir, to } => self.offer(dir, to),
            Input::Evict { session, number } => self.evict(session, number),
            Input::Warn => self.cx.warn_of_takeover(),
            Input::Resign => self.resign(),
        }
        self.run();
        out.append(&mut self.cx.io.effects);
    }

    /// Returns when to call it again, if no input comes first.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Effect>) -> Tick {
        let interval = self.cx.timing().tick();
        if self.cx.io.stopped {
            return now.tick + interval;
        }
        self.set_clocks(now);
        if now.tick >= self.next_tick {
            self.next_tick = now.tick + interval;
            self.cx.io.retry(now.tick);
            if matches!(self.stage, Stage::Running) {
                self.keep_house();
            } else {
                self.forget_old_links();
            }
        }
        if matches!(self.stage, Stage::Running) && !self.cx.io.stopped {
            self.advance_deliveries();
            self.announce();
            self.run();
            self.advance_resignation();
            self.cx.poll_log();
        }
        out.append(&mut self.cx.io.effects);
        self.budget.begin_turn();
        self.cx.waiting.begin_turn();
        if !self.cx.waiting.ready.is_empty() && !self.cx.io.stopped {
            return now.tick;
        }
        let sooner =
            [Some(self.cx.grace_until()), self.cx.log.append_due(), self.resignation.due()];
        sooner.into_iter().flatten().filter(|at| now.tick < *at).fold(self.next_tick, Tick::min)
    }

    fn set_clocks(&mut self, now: Now) {
        self.cx.set_time(now);
        self.cache.now = now.tick;
        if matches!(self.stage, Stage::New) {
            self.stage = Stage::Recovering(Box::new(self.cx.begin_recovery()));
        }
    }

    fn listen(&mut self, link: LinkId, message: ToShard) {
        let Some(id) = self.readers.on_link(link) else { return };
        let Some(reader) = self.readers.get_mut(id) else { return };
        reader.heard = self.cx.served();
        let session = reader.session;
        self.cx.io.counters.messages += 1;
        match message {
            ToShard::Request(request) => {
                let admitted = self.admit(link, id, request);
                self.cx.waiting.ready.extend(admitted.map(Work::Request));
            }
            ToShard::Renew { nonce } => {
                self.readers.renew(
                    id,
                    nonce,
                    self.cx.now(),
                    self.cx.log.lease_until(),
                    &mut self.cx.io,
                );
            }
            ToShard::Revoked { number } => {
                if let Some(cap) = self.readers.revoked(id, number) {
                    self.cx.waiting.wake(Wait::Revocation(cap));
                }
            }
            ToShard::FlushDone { id, nonce } => self.flush_requested(id, session, nonce),
            ToShard::Answered(watermark) if watermark.is_well_formed() => {
                self.cx.advance_watermark(session, &watermark);
            }
            ToShard::Answered(_) => self.readers.close(session, &mut self.cx.io),
            ToShard::Ack { bytes } => {
                reader.window.acknowledge(bytes);
                self.cx.waiting.wake(Wait::Ack(id));
            }
            ToShard::Goodbye => self.readers.say_goodbye(session, &mut self.cx.io),
            ToShard::Visiting => reader.is_visiting = true,
        }
    }

    fn stored(&mut self, purpose: Purpose, answer: Answer) {
        match purpose {
            Purpose::Log(what) => self.logged(what, answer),
            Purpose::Load(page) => {
                match self.cache.loaded(page, answer, &self.cx.state.own.dirty, &mut self.cx.io) {
                    Loaded::Settled => {}
                    Loaded::Also(other) => self.cx.waiting.wake(Wait::Page(other)),
                    Loaded::Absent => {
                        let job = MaintenanceJob::ExplainAbsence(page.home);
                        self.cx.waiting.ready.push_back(Work::Maintenance(job));
                    }
                }
                self.cx.waiting.wake(Wait::Page(page));
                self.cx.waiting.wake_some(Wait::AnyPage, 2);
            }
            Purpose::WriteLeaf(home) => self.leaf_written(home),
            Purpose::CreateHead(home) => self.head_created(home, answer),
            Purpose::WriteHead(home) => {
                self.head_written(home, answer);
                self.cx.waiting.wake(Wait::Log);
                self.write_back_some();
            }
            Purpose::Fetch(window, block) => self.fetched(window, block, answer),
            Purpose::Rewrite(window) => self.rewritten(window),
            Purpose::Collect(file, block) => self.collected(file, block),
            Purpose::Discard => {}
        }
    }

    fn logged(&mut self, what: LogIo, answer: Answer) {
        let (now, had_lease) = (self.cx.now(), self.cx.now() < self.cx.log.lease_until());
        if let Stage::Recovering(recovery) = &mut self.stage {
            match recovery.answered(now, (what, answer), &self.cx.config, &mut self.cx.io) {
                Ok(Some(recovered)) => self.recovered(recovered),
                Ok(None) => return,
                Err(why) => return self.cx.io.stop(why),
            }
        } else {
            self.cx.log_answered(what, answer);
        }
        let until = self.cx.log.lease_until();
        self.readers.release(self.cx.log.durable, now, until, &mut self.cx.io);
        if !had_lease && now < until {
            self.readers.renew_owed(now, until, &mut self.cx.io);
        }
        self.answer_evictions();
        // Changes wait for this, and only what is durable can be written back.
        if self.cx.writable_bytes() >= self.cx.config.limits.dirty_bytes && self.cx.is_serving() {
            self.write_back_some();
        }
        self.cx.waiting.wake(Wait::Log);
    }

    fn recovered(&mut self, recovered: Recovered) {
        self.evictions.forget_before(self.cx.now());
        self.cx.recovered(recovered);
        self.stage = Stage::Running;
        self.expect_any_unnotified();
    }

    /// A replay lasts as long as the store is away, and clients go on dialling all that time.
    fn forget_old_links(&mut self) {
        // Trying a request again drops it if its link has gone.
        self.cx.waiting.wake_all();
        self.run();
        // Nobody has been promised anything yet, so nobody need be remembered for a lease.
        let lease = self.cx.timing().read_lease().as_nanos() as u64;
        self.readers
            .forget_departed(self.cx.now(), crate::state::ServiceTime(self.cx.served().0 + lease));
    }

    fn keep_house(&mut self) {
        let now = self.cx.now();
        self.ticks += 1;
        for cap in self.readers.expire(now, &mut self.cx.io) {
            self.cx.waiting.wake(Wait::Revocation(cap));
        }
        if self.cx.is_serving() {
            self.advance_offers();
            self.discard_unclaimed_precopies();
            self.repeat_commands();
            if self.ticks.is_multiple_of(8) {
                self.repeat_votes();
            }
            self.write_back_some();
            self.collect_garbage();
        }
        if self.ticks.is_multiple_of(8) {
            self.start_what_is_due();
            self.cache.recheck_damage(&mut self.cx.io);
            self.forget_old_callbacks();
            self.forget_unnotified();
            self.forget_early_txn_messages();
            self.readers.forget_departed(now, self.cx.served());
            self.listings.forget_old(now);
            self.evictions.forget_old(now);
            self.readers.sweep(now);
        }
        if self.ticks.is_multiple_of(4) {
            // Coming back takes a few appends. If nobody could do it in time, nobody would ever win.
            self.turns.skip_absent(self.cx.timing().rename_turn() + 8 * self.cx.log.latency, now);
            self.pass_over_absent_lock_waiters();
            self.cx.waiting.wake_all();
        }
        for _ in 0..16 {
            if self.readers.capabilities() > self.cx.config.limits.capabilities
                && let Some(coldest) = self.readers.sweep(now)
            {
                self.readers.recall(coldest, now, &mut self.cx.io);
            }
        }
        self.run();
        self.cache.evict(self.cx.config.limits.cache_bytes, self.cx.waiting.oldest(Wait::Log));
    }

    /// Tries everything that is ready, and whatever that makes ready, as far as the turn's budget
    /// goes.
    fn run(&mut self) {
        self.cx.set_stranded_bytes(self.cache.damaged().stranded_bytes());
        while !self.cx.io.stopped && (!self.cx.waiting.ready.is_empty() || self.send_txn_messages())
        {
            let Some(work) = self.cx.waiting.ready.pop_front() else { continue };
            let has_room = self.budget.begin_work(matches!(work, Work::Maintenance(_)));
            let tried = match &work {
                _ if !has_room => Err(Wait::Untried),
                Work::Request(admitted) => self.serve(admitted),
                Work::Part(call, part) => self.participate(*call, *part),
                Work::Maintenance(job) => self.do_job(*job),
            };
            match tried {
                Ok(()) => {}
                Err(Wait::Page(page)) if !self.cache.load(page, &mut self.cx.io) => {
                    self.cx.waiting.park(Wait::AnyPage, work);
                }
                Err(wait) => self.cx.waiting.park(wait, work),
            }
        }
    }

    pub(crate) fn draft(&self) -> Draft<'_> {
        Draft::new(&self.cx.state.own, &self.cache, &self.budget, self.cx.wall())
    }

    /// Makes a drafted change, unless a transaction or a reader is still in its way.
    pub(crate) fn commit(
        &mut self,
        change: Change,
        session: SessionId,
        spare: impl Fn(Cap) -> Option<ClientId>,
    ) -> Result<(), Wait> {
        for cap in &change.ends {
            if let Cap::Inode(id) = *cap
                && self.cx.state.own.intents_on(id).any(|step| matches!(step, Step::Verify(_)))
            {
                return Err(Wait::File(id));
            }
        }
        self.recall_directories(&change.ends, session)?;
        self.clear_and_apply(change, session, spare)
    }

    pub(crate) fn clear_and_apply(
        &mut self,
        Change { puts, edits, ends }: Change,
        session: SessionId,
        spare: impl Fn(Cap) -> Option<ClientId>,
    ) -> Result<(), Wait> {
        ends.iter().for_each(|cap| self.listings.forget(cap.home()));
        self.readers.clear(&ends, spare, self.cx.now(), &mut self.cx.io)?;
        self.readers.changed(&ends, session, self.cx.now());
        let puts = puts.into_iter().map(|((home, key), value)| Edit::Put { home, key, value });
        for edit in puts.chain(edits) {
            let relocked = if let Edit::Hold { id, .. } = edit { Some(id) } else { None };
            match edit {
                Edit::Put { home, .. } => self.listings.forget(home),
                Edit::Hold { id, .. } => {
                    self.listings.forget(id.home());
                    self.hold_changed(id);
                }
                Edit::Backlog { file, .. } => self.backlog_changed(file),
                _ => {}
            }
            self.cx.log(edit);
            relocked.into_iter().for_each(|id| self.give_lock_turns(id));
        }
        for cap in ends {
            match cap {
                Cap::Inode(id) => self.cx.waiting.wake(Wait::File(id)),
                Cap::Name(dir, hash) if self.turns.taken((dir, hash), session, self.cx.now()) => {
                    self.cx.waiting.wake(Wait::File(dir));
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub fn status(&self, now: Now) -> Status {
        let (term, stalled_for) = match &self.stage {
            Stage::New => (0, Duration::ZERO),
            Stage::Recovering(recovery) => (recovery.term(), recovery.stalled_for(now.tick)),
            Stage::Running => (self.cx.log.term, self.cx.log.stalled_for(now.tick)),
        };
        let claim_damage = self.cx.log.claim_damage();
        let claim_damage = claim_damage.map(|why| (Claim::key(self.cx.config.id), why.into()));
        Status {
            term,
            serving: now.tick < self.cx.log.promised_until && !self.cx.io.stopped,
            stalled_for,
            log_position: self.cx.log.position,
            subtrees: self.cx.state.ownership.roots(),
            moves_in_flight: self.moves_in_flight() as u64,
            transactions_in_flight: self.cx.state.own.transactions.len() as u64,
            clients: self.readers.link_count() as u64,
            capabilities: self.readers.capabilities() as u64,
            holds: self.cx.state.own.holds.len() as u64,
            waiting: self.cx.waiting.iter().count() as u64,
            cache_bytes: self.cache.bytes() as u64,
            dirty_bytes: self.cx.state.own.dirty.bytes() as u64,
            damaged_objects: (self.cache.damaged().count() + claim_damage.iter().len()) as u64,
            damage: claim_damage
                .into_iter()
                .chain(self.cache.damaged().list())
                .take(DAMAGE_LISTED)
                .collect(),
            counters: self.cx.io.counters,
        }
    }

    /// Panics if any component is in a state that it should never reach. It takes time in
    /// proportion to the state, so it is for the simulator and for tests.
    pub fn check_invariants(&self) {
        self.cx.check_invariants();
    }

    pub fn clients(&self, now: Now) -> Vec<ClientStatus> {
        self.readers.statuses(now.tick)
    }

    /// Requests since the last call, by the directory that they were about.
    pub fn take_load(&mut self) -> Vec<(Id, u64)> {
        let ownership = &self.cx.state.ownership;
        self.load.drain().filter(|(home, _)| ownership.owns(*home)).collect()
    }
}
