//! The shard itself: its inputs, its timers, and the one way in which its state changes.

use std::time::Duration;

use baton_protocol::message::{Cap, ToClient, ToShard};
use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Now, SessionId, ShardId, Tick};
use rustc_hash::FxHashMap;

use crate::caps::Listings;
use crate::commit::Turns;
use crate::ids::ClientId;
use crate::interface::{ClientStatus, Config, Effect, Event, Input, Limits, LinkId, Status};
use crate::io::{Answer, Io, LogIo, Purpose};
use crate::log::{Log, Recovered, Recovery};
use crate::maintenance::{Compaction, Maintenance};
use crate::migration::Handoff;
use crate::namespace::{Change, Draft};
use crate::resignation::Resignation;
use crate::sessions::Readers;
use crate::state::{Edit, Lsn, ServiceTime, State, Step};
use crate::storage::{Cache, Loaded, WriteBack};
use crate::txn::TxnQueue;
use crate::waiting::{Wait, Waiting, Work};
use crate::writers::{Callbacks, Evictions};

/// Housekeeping runs this many times in a read lease, and every eighth time it does more.
const TICKS_PER_LEASE: u32 = 64;
/// How long a warning lasts, unless it is repeated.
const WARNING: Duration = Duration::from_millis(500);
/// What a shard may keep dirty however full the store is.
const DIRTY_BYTES_MIN: usize = 128 << 10;
/// The smallest record takes a block of the disk, and a log may grow to four times its limit.
const RECORD_ROOM: u64 = 16 << 10;

pub struct Shard {
    pub(crate) config: Config,
    pub(crate) now: Now,
    pub(crate) served: ServiceTime,
    pub(crate) started: Tick,
    /// Until then a predecessor's readers may be using what they cached.
    pub(crate) grace_until: Tick,
    /// The last expiry or abort. It changes no key, and yet a reader relies on it: a successor that
    /// never saw it would let the writer buffer again, or commit the transaction.
    pub(crate) reads_await: Lsn,
    pub(crate) io: Io,
    pub(crate) log: Log,
    pub(crate) state: State,
    pub(crate) cache: Cache,
    pub(crate) write_back: WriteBack,
    pub(crate) readers: Readers,
    pub(crate) listings: Listings,
    pub(crate) callbacks: Callbacks,
    pub(crate) waiting: Waiting,
    pub(crate) txn_queue: TxnQueue,
    pub(crate) turns: Turns,
    pub(crate) handoff: Handoff,
    pub(crate) maintenance: Maintenance,
    pub(crate) evictions: Evictions,
    pub(crate) compaction: Compaction,
    pub(crate) load: FxHashMap<Id, u64>,
    pub(crate) store_is_full: bool,
    pub(crate) resignation: Resignation,
    /// The limits in force are lower while the store is short of room.
    configured: Limits,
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
            now: Now::default(),
            served: ServiceTime::START,
            started: Tick(0),
            grace_until: Tick(0),
            reads_await: Lsn::default(),
            io: Io::default(),
            log: Log::default(),
            state: State::default(),
            cache: Cache::default(),
            write_back: WriteBack::default(),
            readers: Readers::new(config.leases.read),
            listings: Listings::default(),
            callbacks: Callbacks::default(),
            waiting: Waiting::default(),
            txn_queue: TxnQueue::default(),
            turns: Turns::default(),
            handoff: Handoff::default(),
            maintenance: Maintenance::default(),
            evictions: Evictions::default(),
            compaction: Compaction::default(),
            load: FxHashMap::default(),
            store_is_full: false,
            resignation: Resignation::None,
            configured: config.limits,
            stage: Stage::New,
            next_tick: Tick(0),
            ticks: 0,
            config,
        }
    }

    /// The bytes that the store can take before only its reserve for deletions is left.
    ///
    /// What is dirty has yet to go into pages, and perhaps into checkpoints before that. So as the
    /// room shrinks, each shard keeps less dirty and trims its log sooner. At the end it refuses changes
    /// that take room.
    pub fn set_room(&mut self, room: u64) {
        let share = room / (4 * self.handoff.peers.len() as u64 + 4);
        let share = usize::try_from(share).unwrap_or(usize::MAX).max(DIRTY_BYTES_MIN);
        self.config.limits.dirty_bytes = share.min(self.configured.dirty_bytes);
        self.config.limits.log_records =
            (share as u64 / RECORD_ROOM).min(self.configured.log_records);
        self.store_is_full = room <= 2 * self.state.own.dirty.bytes() as u64;
    }

    /// The shards that exist, to be told what this one owns and to be moved to.
    pub fn set_peers(&mut self, peers: Vec<ShardId>) {
        if self.handoff.peers != peers {
            self.handoff.peers = peers;
            self.announce_soon();
        }
    }

    pub fn step(&mut self, now: Now, input: Input, out: &mut Vec<Effect>) {
        if self.io.stopped {
            return;
        }
        self.set_clocks(now);
        match input {
            Input::Linked { link, session, name, rights } => {
                let map = ToClient::Map(self.map());
                let reader = self.readers.link(link, session, map, &mut self.io);
                (reader.name, reader.rights, reader.heard) = (name, rights, self.served);
            }
            Input::Client { link, message } => self.listen(link, message),
            Input::Unlinked(link) => self.readers.unlink(link),
            Input::Peer { from, message } => {
                self.io.counters.messages += 1;
                self.hear(from, message.0);
            }
            Input::Stored { ticket, result } => {
                if let Some((purpose, answer)) = self.io.stored(now.tick, ticket, result) {
                    self.stored(purpose, answer);
                }
            }
            Input::Move { dir, to } => self.offer(dir, to),
            Input::Evict { session, number } => self.evict(session, number),
            Input::Warn => self.log.warned_until = now.tick + WARNING,
            Input::Resign => self.resign(),
        }
        self.run();
        out.append(&mut self.io.effects);
    }

    /// Returns when to call it again, if no input comes first.
    pub fn poll(&mut self, now: Now, out: &mut Vec<Effect>) -> Tick {
        let interval = self.config.leases.read / TICKS_PER_LEASE;
        if self.io.stopped {
            return now.tick + interval;
        }
        self.set_clocks(now);
        if now.tick >= self.next_tick {
            self.next_tick = now.tick + interval;
            self.io.retry(now.tick);
            if matches!(self.stage, Stage::Running) {
                self.keep_house();
            }
        }
        if matches!(self.stage, Stage::Running) && !self.io.stopped {
            self.advance_deliveries();
            self.announce();
            self.run();
            self.advance_resignation();
            self.log.poll(now.tick, &self.config, &self.state, &mut self.io);
        }
        out.append(&mut self.io.effects);
        let sooner = [Some(self.grace_until), self.log.append_due(), self.resignation.due()];
        sooner.into_iter().flatten().filter(|at| now.tick < *at).fold(self.next_tick, Tick::min)
    }

    fn set_clocks(&mut self, now: Now) {
        let before = std::mem::replace(&mut self.now, now).tick;
        self.cache.now = now.tick;
        if matches!(self.stage, Stage::New) {
            self.started = now.tick;
            let recovery = Recovery::begin(now.tick, &self.config, &mut self.io);
            self.stage = Stage::Recovering(Box::new(recovery));
        } else if self.is_serving() {
            // A longer gap between two steps means that the process was not running.
            self.served.0 += (now.tick - before).min(self.config.leases.read / 8).as_nanos() as u64;
        }
        if before < self.grace_until && self.grace_until <= now.tick {
            self.waiting.wake(Wait::Grace);
        }
    }

    pub(crate) fn is_serving(&self) -> bool {
        self.now.tick < self.log.promised_until
    }

    fn listen(&mut self, link: LinkId, message: ToShard) {
        let Some(id) = self.readers.on_link(link) else { return };
        let Some(reader) = self.readers.get_mut(id) else { return };
        reader.heard = self.served;
        let session = reader.session;
        self.io.counters.messages += 1;
        match message {
            ToShard::Request(request) => {
                let admitted = self.admit(link, id, request);
                self.waiting.ready.extend(admitted.map(Work::Request));
            }
            ToShard::Renew { nonce } => {
                self.readers.renew(id, nonce, self.now.tick, self.log.lease_until(), &mut self.io);
            }
            ToShard::Revoked { number } => {
                if let Some(cap) = self.readers.revoked(id, number) {
                    self.waiting.wake(Wait::Revocation(cap));
                }
            }
            ToShard::FlushDone { id, nonce } => self.flush_requested(id, session, nonce),
            ToShard::Answered(watermark) if watermark.is_well_formed() => {
                self.state.own.session(session).advance(&watermark, self.served);
            }
            ToShard::Answered(_) => self.readers.close(session, &mut self.io),
            ToShard::Goodbye => self.readers.say_goodbye(session, &mut self.io),
            ToShard::Visiting => reader.is_visiting = true,
        }
    }

    fn stored(&mut self, purpose: Purpose, answer: Answer) {
        match purpose {
            Purpose::Log(what) => self.logged(what, answer),
            Purpose::Load(page) => {
                if let Loaded::Also(other) = self.cache.loaded(page, answer, &mut self.io) {
                    self.waiting.wake(Wait::Page(other));
                }
                self.waiting.wake(Wait::Page(page));
                self.waiting.wake_some(Wait::AnyPage, 2);
            }
            Purpose::WriteLeaf(home) => self.leaf_written(home),
            Purpose::CreateHead(home) => self.head_created(home, answer),
            Purpose::WriteHead(home) => {
                self.head_written(home, answer);
                self.waiting.wake(Wait::Log);
                self.write_back_some();
            }
            Purpose::Fetch(window, block) => self.fetched(window, block, answer),
            Purpose::Rewrite(window) => self.rewritten(window),
            Purpose::Collect(file, block) => self.collected(file, block),
            Purpose::Discard => {}
        }
    }

    fn logged(&mut self, what: LogIo, answer: Answer) {
        let (now, had_lease) = (self.now.tick, self.now.tick < self.log.lease_until());
        if let Stage::Recovering(recovery) = &mut self.stage {
            match recovery.answered(now, (what, answer), &self.config, &mut self.io) {
                Ok(Some(recovered)) => self.recovered(recovered),
                Ok(None) => return,
                Err(why) => return self.io.stop(why),
            }
        } else {
            self.log.answered(now, (what, answer), &self.config, &mut self.io);
        }
        let until = self.log.lease_until();
        self.readers.release(self.log.durable, now, until, &mut self.io);
        if !had_lease && now < until {
            self.readers.renew_owed(now, until, &mut self.io);
        }
        self.answer_evictions();
        // Changes wait for this, and only what is durable can be written back.
        if self.state.own.dirty.bytes() >= self.config.limits.dirty_bytes && self.is_serving() {
            self.write_back_some();
        }
        self.waiting.wake(Wait::Log);
    }

    fn recovered(&mut self, Recovered { mut state, log, leases_end, replayed, took }: Recovered) {
        // Clients that linked during the replay have sent their watermarks already.
        for (id, session) in std::mem::take(&mut self.state.own.sessions) {
            state.own.session(id).absorb(session);
        }
        self.evictions.forget_before(self.now.tick);
        self.io.report(Event::Serving { term: log.term, replayed, took });
        (self.state, self.log, self.stage) = (state, log, Stage::Running);
        self.grace_until =
            leases_end.filter(|_| !is_off(Defence::SuccessorWaits)).unwrap_or_default();
        self.expect_any_unnotified();
    }

    fn keep_house(&mut self) {
        let now = self.now.tick;
        self.ticks += 1;
        for cap in self.readers.expire(now, &mut self.io) {
            self.waiting.wake(Wait::Revocation(cap));
        }
        if self.is_serving() {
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
            self.forget_old_callbacks();
            self.forget_unnotified();
            self.forget_early_txn_messages();
            self.readers.forget_departed(now, self.served);
            self.listings.forget_old(now);
            self.evictions.forget_old(now);
            self.readers.sweep(now);
        }
        if self.ticks.is_multiple_of(4) {
            // Coming back takes a few appends. If nobody could do it in time, nobody would ever win.
            self.turns.skip_absent(self.config.leases.read / 4 + 8 * self.log.latency, now);
            self.waiting.wake_all();
        }
        for _ in 0..16 {
            if self.readers.capabilities() > self.config.limits.capabilities
                && let Some(coldest) = self.readers.sweep(now)
            {
                self.readers.recall(coldest, now, &mut self.io);
            }
        }
        self.run();
        self.cache.evict(self.config.limits.cache_bytes, self.waiting.oldest(Wait::Log));
    }

    /// Tries everything that is ready, and whatever that makes ready.
    fn run(&mut self) {
        while !self.io.stopped && (!self.waiting.ready.is_empty() || self.send_txn_messages()) {
            let Some(work) = self.waiting.ready.pop_front() else { continue };
            let tried = match &work {
                Work::Request(admitted) => self.serve(admitted),
                Work::Part(call, part) => self.participate(*call, *part),
                Work::Maintenance(job) => self.do_job(*job),
            };
            match tried {
                Ok(()) => {}
                Err(Wait::Page(page)) if !self.cache.load(page, &mut self.io) => {
                    self.waiting.park(Wait::AnyPage, work);
                }
                Err(wait) => self.waiting.park(wait, work),
            }
        }
    }

    pub(crate) fn draft(&self) -> Draft<'_> {
        Draft::new(&self.state.own, &self.cache, self.now.wall)
    }

    pub(crate) fn may_change(&self) -> Result<(), Wait> {
        let is_full = self.state.own.dirty.bytes() >= self.config.limits.dirty_bytes;
        if self.now.tick < self.grace_until {
            Err(Wait::Grace)
        } else if is_full || self.log.is_backed_up(&self.config) || !self.is_serving() {
            Err(Wait::Log)
        } else {
            Ok(())
        }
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
                && self.state.own.intents_on(id).any(|step| matches!(step, Step::Verify(_)))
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
        self.readers.clear(&ends, spare, self.now.tick, &mut self.io)?;
        self.readers.changed(&ends, session, self.now.tick);
        let puts = puts.into_iter().map(|((home, key), value)| Edit::Put { home, key, value });
        puts.chain(edits).for_each(|edit| self.log_edit(edit));
        for cap in ends {
            match cap {
                Cap::Inode(id) => self.waiting.wake(Wait::File(id)),
                Cap::Name(dir, hash) if self.turns.taken((dir, hash), session, self.now.tick) => {
                    self.waiting.wake(Wait::File(dir));
                }
                _ => {}
            }
        }
        Ok(())
    }

    pub(crate) fn log_edit(&mut self, edit: Edit) {
        match edit {
            Edit::Put { home, .. } => self.listings.forget(home),
            Edit::Hold { id, .. } => {
                self.listings.forget(id.home());
                self.hold_changed(id);
            }
            // Writing the state out holds the core, which would lengthen the move's pause.
            Edit::PrecopyBuffer { .. } | Edit::Export { .. } | Edit::Import { .. } => {
                self.log.postpone_checkpoints(self.now.tick + self.config.leases.read / 8);
            }
            _ => {}
        }
        let lsn = self.log.push(edit.clone());
        if let Edit::Transaction { .. } | Edit::Intent { .. } | Edit::Import { .. } = edit {
            self.txn_queue.decided = lsn;
        }
        self.state.apply(edit, lsn, self.served);
    }

    pub fn status(&self, now: Now) -> Status {
        let (term, stalled_for) = match &self.stage {
            Stage::New => (0, Duration::ZERO),
            Stage::Recovering(recovery) => (recovery.term(), recovery.stalled_for(now.tick)),
            Stage::Running => (self.log.term, self.log.stalled_for(now.tick)),
        };
        Status {
            term,
            serving: now.tick < self.log.promised_until && !self.io.stopped,
            stalled_for,
            log_position: self.log.position,
            subtrees: self.state.ownership.roots(),
            moves_in_flight: self.moves_in_flight() as u64,
            transactions_in_flight: self.state.own.transactions.len() as u64,
            clients: self.readers.link_count() as u64,
            capabilities: self.readers.capabilities() as u64,
            holds: self.state.own.holds.len() as u64,
            waiting: self.waiting.iter().count() as u64,
            cache_bytes: self.cache.bytes() as u64,
            dirty_bytes: self.state.own.dirty.bytes() as u64,
            counters: self.io.counters,
        }
    }

    pub fn clients(&self, now: Now) -> Vec<ClientStatus> {
        self.readers.statuses(now.tick)
    }

    /// Requests since the last call, by the directory that they were about.
    pub fn take_load(&mut self) -> Vec<(Id, u64)> {
        let ownership = &self.state.ownership;
        self.load.drain().filter(|(home, _)| ownership.owns(*home)).collect()
    }
}
