//! What every component works with: the time, the logged state, the log, and the ways out.
//!
//! The state and the log can be read through the context, but not changed. [`Context::log`] is the
//! only way to change what the state says. The few things that may be dropped from the state without
//! an edit are listed in [`unlogged`].

mod clocks;
mod freezes;
mod hearing;
mod stored;
mod unlogged;

use std::ops::Deref;
use std::time::Duration;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Id, Now, Op, Tick, Timestamp};

use self::clocks::Clocks;
use self::freezes::Freezes;
pub use self::freezes::{Frozen, Watch};
use self::hearing::Hearing;
use self::stored::Unstored;
use crate::budget::Budget;
use crate::format::Key;
use crate::interface::{Config, Event, Limits};
use crate::io::{Answer, Io, LogIo, Purpose, StoreRefusal};
use crate::log::{Log, News, Recovered, Recovery};
use crate::quarantine::{Quarantine, Task};
use crate::state::{Edit, Lsn, ServiceTime, State};
use crate::timing::Timing;
use crate::waiting::{Halt, Wait, Waiting};

/// How long a warning of a takeover lasts, unless it is repeated.
const WARNING: Duration = Duration::from_millis(500);
/// What a shard may keep dirty however full the store is.
const DIRTY_BYTES_MIN: usize = 128 << 10;
/// The smallest record takes a block of the disk, and a log may grow to four times its limit.
const RECORD_ROOM: u64 = 16 << 10;

/// A field that anybody may read, and that only the context can change. Unlike a getter, it leaves
/// the context's other fields free to be borrowed.
pub struct ReadOnly<T>(T);

impl<T> Deref for ReadOnly<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

pub struct Context {
    /// Its limits are the ones in force, which are lower while the store is short of room.
    pub config: ReadOnly<Config>,
    pub state: ReadOnly<State>,
    pub log: ReadOnly<Log>,
    pub io: Io,
    pub waiting: Waiting,
    pub quarantine: Quarantine,
    pub budget: Budget,
    pub hearing: Hearing,
    pub freezes: Freezes,
    /// This shard's share of the room by which removals may grow the metadata, in bytes.
    pub spare_room: u64,
    /// No server that could get this shard's files is known to speak only an older wire.
    pub oldest_wire: u16,
    clocks: Clocks,
    configured: Limits,
    store_is_full: bool,
    /// When the measurement of the room began, if a newer one is worth waiting for.
    room_measured: Option<Tick>,
    has_no_log: bool,
    /// This shard's share of the room that is left in the store, in bytes.
    share_of_room: usize,
    /// Changes wait at so many dirty bytes. A store can fill in a moment, and what was dirty by then
    /// takes long to write back. So this follows the limit down only as fast as that gets on.
    dirty_ceiling: usize,
    stranded_bytes: usize,
    now: Now,
    served: ServiceTime,
    started: Tick,
    grace_until: Tick,
    grace_ended: ServiceTime,
    read_barrier: Lsn,
    txn_barrier: Lsn,
    unstored: Unstored,
}

impl Context {
    pub fn new(config: Config) -> Context {
        config.timing().check_relations();
        Context {
            configured: config.limits,
            dirty_ceiling: config.limits.dirty_bytes,
            budget: Budget::new(config.limits.keys_per_turn),
            config: ReadOnly(config),
            state: ReadOnly(State::default()),
            log: ReadOnly(Log::default()),
            io: Io::default(),
            waiting: Waiting::default(),
            quarantine: Quarantine::default(),
            hearing: Hearing::default(),
            freezes: Freezes::default(),
            clocks: Clocks::default(),
            spare_room: u64::MAX,
            oldest_wire: baton_protocol::codec::WIRE_VERSION,
            store_is_full: false,
            room_measured: None,
            has_no_log: false,
            share_of_room: usize::MAX,
            stranded_bytes: 0,
            now: Now::default(),
            served: ServiceTime::START,
            started: Tick(0),
            grace_until: Tick(0),
            grace_ended: ServiceTime::START,
            read_barrier: Lsn::default(),
            txn_barrier: Lsn::default(),
            unstored: Unstored::default(),
        }
    }

    pub fn now(&self) -> Tick {
        self.now.tick
    }

    pub fn wall(&self) -> Timestamp {
        self.now.wall
    }

    /// A clock that runs only while the shard serves and is not isolated, so that an outage expires nobody.
    pub fn served(&self) -> ServiceTime {
        self.served
    }

    /// When this start of the shard began its recovery.
    pub fn started(&self) -> Tick {
        self.started
    }

    /// Until then a predecessor's clients may be using what they cached, so nothing may change.
    pub fn grace_until(&self) -> Tick {
        self.grace_until
    }

    /// The holds that came from a predecessor count as renewed then.
    pub fn grace_ended(&self) -> ServiceTime {
        self.grace_ended
    }

    pub fn timing(&self) -> Timing {
        self.config.timing()
    }

    pub fn owns(&self, id: Id) -> bool {
        self.state.ownership.owns(id)
    }

    /// Whether the shard is within its own lease. Past it, a successor may be changing things.
    /// A shard whose log is refused stops serving at once, since it can change nothing.
    pub fn is_serving(&self) -> bool {
        self.now.tick < self.log.serving_until() && self.log_refusal().is_none()
    }

    /// While the store refuses appends, reading the claim still shows that no successor has changed
    /// anything. That is enough to answer a question about names, attributes or extents.
    pub fn may_answer(&self, op: &Op) -> bool {
        self.is_serving() || (op.only_looks() && self.now.tick < self.log.lease_until())
    }

    /// Why the log cannot go on, if that is because the store says no.
    pub fn log_refusal(&self) -> Option<StoreRefusal> {
        if self.has_no_log {
            return Some(StoreRefusal::Denied);
        }
        let is_recovering = self.log.term == 0;
        self.io.refusal_of(|purpose| match purpose {
            Purpose::Log(what) if self.log.holds_up_changes(what) => true,
            Purpose::Log(_) => is_recovering,
            _ => false,
        })
    }

    /// Whether the store has said no to the last try of an append or a drain, however briefly.
    pub fn is_append_refused(&self) -> bool {
        self.io.has_just_refused(
            |purpose| matches!(purpose, Purpose::Log(it) if self.log.holds_up_changes(it)),
        )
    }

    /// How many pages the store has room to hold twice, as it must while they are written back.
    pub fn pages_to_copy(&self) -> usize {
        (self.share_of_room / self.config.limits.page_bytes).max(1)
    }

    /// Whether changes that take room in the store are to be refused.
    pub fn store_is_full(&self) -> bool {
        self.store_is_full
    }

    /// Room may have been made between the last measurement and a request that `arrived` later.
    pub fn await_measurement_after(&self, arrived: Tick) -> Result<(), Wait> {
        let is_too_old = self.room_measured.is_some_and(|measured| measured < arrived);
        if is_too_old && self.expects_measurement() { Err(Wait::Measurement) } else { Ok(()) }
    }

    /// A store that is slow to tell its room holds requests up only once.
    fn expects_measurement(&self) -> bool {
        self.room_measured.is_some_and(|at| self.now.tick < at + self.timing().refusal_patience())
    }

    pub fn set_room_measured(&mut self, began: Option<Tick>) {
        let is_new = std::mem::replace(&mut self.room_measured, began) != began;
        if is_new || !self.expects_measurement() {
            self.waiting.wake(Wait::Measurement);
        }
    }

    /// The dirty bytes that write-back can clean. Those of damaged pages must not hold up the rest.
    pub fn writable_bytes(&self) -> usize {
        self.state.own.dirty.bytes().saturating_sub(self.stranded_bytes)
    }

    /// So many dirty bytes wait for damaged pages. Those whose write-back is in quarantine are added.
    pub fn set_stranded_bytes(&mut self, bytes: usize) {
        let dirty_in = |home| self.state.own.dirty.bytes_of(home, Key::default()..Key::END);
        self.stranded_bytes =
            bytes + self.quarantine.unwritable_homes().map(dirty_in).sum::<usize>();
    }

    /// Whether changes must wait for write-back.
    pub fn is_too_dirty(&self) -> bool {
        self.writable_bytes() >= self.dirty_ceiling
    }

    /// Puts the ceiling a little above what is dirty, but no higher than `most`, nor below the limit.
    fn fit_dirty_ceiling(&mut self, most: usize) {
        let ceiling = most.min(self.writable_bytes() + DIRTY_BYTES_MIN);
        self.dirty_ceiling = ceiling.max(self.config.limits.dirty_bytes);
    }

    /// `Ok` if the quarantine lets the task be tried now.
    pub fn begin_task(&self, task: Task) -> Result<(), Halt> {
        if self.quarantine.suspects(task) {
            return Err(Wait::Suspicion.into());
        }
        Ok(self.quarantine.begin(task)?)
    }

    /// `Ok` if the log can take a change now.
    pub fn may_change(&self) -> Result<(), Wait> {
        if self.now.tick < self.grace_until {
            Err(Wait::Grace)
        } else if self.is_too_dirty() || self.log.is_backed_up(&self.config) || !self.is_serving() {
            Err(Wait::Log)
        } else {
            Ok(())
        }
    }

    /// Applies an edit to the state, and queues it for the next append.
    pub fn log(&mut self, edit: Edit) {
        if let Edit::PrecopyBuffer { .. } | Edit::Export { .. } | Edit::Import { .. } = edit {
            // Writing the state out holds the core, which would lengthen the move's pause.
            let until = self.now.tick + self.timing().checkpoint_delay();
            self.log.0.postpone_checkpoints(until);
        }
        let lsn = self.log.0.push(edit.clone());
        if let Edit::Transaction { .. } | Edit::Intent { .. } | Edit::Import { .. } = edit {
            self.txn_barrier = lsn;
        }
        self.unstored.record(lsn, &edit, &self.state);
        self.freezes.note(&edit);
        let is_import = matches!(edit, Edit::Import { .. });
        self.state.0.apply(edit, lsn, self.served);
        if is_import {
            self.fit_dirty_ceiling(self.configured.dirty_bytes);
        }
    }

    /// Something waits for the store to have the edits up to `lsn`, so their append is not put off.
    pub fn need_store(&mut self, lsn: Lsn) {
        self.log.0.need(lsn);
    }

    /// Whether a read of the claim that began after `then` has found it ours. If not, one is begun.
    pub fn confirm_claim_after(&mut self, then: Tick) -> bool {
        self.log.0.confirm_claim_after(then)
    }

    /// The last edit that a message of a transaction may depend on.
    pub fn txn_barrier(&self) -> Lsn {
        self.txn_barrier
    }

    /// The last edit that every read depends on, whichever keys it reads.
    pub fn read_barrier(&self) -> Lsn {
        self.read_barrier
    }

    /// Makes every read from now on depend on all edits so far. That is for an expiry or an abort,
    /// which changes no key although readers rely on it: a successor that never saw the edit would
    /// let the writer buffer again, or commit the transaction.
    pub fn raise_read_barrier(&mut self) {
        self.read_barrier = self.log.latest;
    }

    pub fn check_cheap_invariants(&self) {
        assert!(self.read_barrier.max(self.txn_barrier) <= self.log.latest);
        self.log.check_cheap_invariants();
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.state.terms.lsn, self.log.latest.0,
            "a successor would number edits otherwise"
        );
        assert!(self.log.durable_epoch <= self.state.epoch);
        self.log.check_invariants();
        self.waiting.check_invariants();
        self.state.check_invariants(self.log.latest);
    }
}

/// What the shard's loop does to the clocks and the log.
impl Context {
    pub fn set_time(&mut self, now: Now) {
        let before = std::mem::replace(&mut self.now, now).tick;
        self.hearing.pass_time(before, now.tick, self.config.timing());
        if self.is_serving() && !self.hearing.is_isolated(now.tick) {
            self.served.0 +=
                (now.tick - before).min(self.timing().longest_step()).as_nanos() as u64;
        }
        if now.tick - before > self.timing().longest_step() || self.log.lease_until() <= now.tick {
            self.unstored.note_break(now.tick);
        }
        if before < self.grace_until && self.grace_until <= now.tick {
            // Until now a deposed owner may have been confirming renewals, of which the log says nothing.
            self.grace_ended = self.served;
            let holds = self.state.0.own.holds.values_mut();
            let lively = holds.filter(|hold| hold.renewed() >= ServiceTime::START);
            lively.for_each(|hold| hold.graced = Some(self.served));
            self.waiting.wake(Wait::Grace);
        }
    }

    /// Lowers the limits to this shard's share of the `room` that is left in the store.
    pub fn set_room(&mut self, room: u64, shards: usize) {
        let share = room / (4 * shards as u64 + 4);
        let share = usize::try_from(share).unwrap_or(usize::MAX).max(DIRTY_BYTES_MIN);
        self.share_of_room = share;
        // At this length a checkpoint is long overdue.
        self.log.0.room_for_records = Some(share as u64 / RECORD_ROOM * 8);
        self.fit_into_room();
        self.store_is_full = room <= 2 * self.state.own.dirty.bytes() as u64;
    }

    pub fn set_limits(&mut self, limits: Limits) {
        (self.configured, self.config.0.limits) = (limits, limits);
        self.fit_into_room();
    }

    fn fit_into_room(&mut self) {
        let (share, limits) = (self.share_of_room, &mut self.config.0.limits);
        limits.dirty_bytes = share.min(self.configured.dirty_bytes);
        limits.log_records = (share as u64 / RECORD_ROOM).min(self.configured.log_records);
        self.fit_dirty_ceiling(self.dirty_ceiling.min(self.configured.dirty_bytes));
    }

    pub fn do_without_a_log(&mut self) {
        self.has_no_log = true;
    }

    pub fn begin_recovery(&mut self) -> Recovery {
        self.started = self.now.tick;
        Recovery::begin(self.now.tick, &self.config, &mut self.io)
    }

    pub fn recovered(
        &mut self,
        Recovered { mut state, log, leases_end, replayed, took }: Recovered,
    ) {
        // Clients that linked during the replay have sent their watermarks already.
        for (id, session) in std::mem::take(&mut self.state.0.own.sessions) {
            state.own.session(id).absorb(session);
        }
        self.io.report(Event::Serving { term: log.term, replayed, took });
        (self.state.0, self.log.0) = (state, log);
        self.fit_dirty_ceiling(self.configured.dirty_bytes);
        self.grace_until =
            leases_end.filter(|_| !is_off(Defence::SuccessorWaits)).unwrap_or_default();
    }

    pub fn hurry_log(&mut self, lsn: Lsn) {
        self.log.0.hurry(lsn);
    }

    /// Starts an append, if one is due.
    pub fn poll_log(&mut self) {
        if self.waiting.has(Wait::Log) {
            self.need_store(self.log.latest);
        }
        // Only what is durable can be written back.
        if self.writable_bytes() > self.config.limits.dirty_bytes / 2 {
            self.log.await_durable(self.log.latest);
        }
        self.log.0.poll(self.now.tick, &self.config, (&self.state, &self.quarantine), &mut self.io);
    }

    pub fn log_answered(&mut self, what: LogIo, answer: Answer) {
        self.log.0.answered(self.now.tick, (what, answer), &self.config, &mut self.io);
    }

    pub fn log_heard(&mut self, news: News) {
        self.log.0.hear(self.now.tick, news, &self.config, &mut self.io);
    }

    /// Another server may be about to take the shard, so leases are kept short for a moment.
    pub fn warn_of_takeover(&mut self) {
        self.log.0.warned_until = self.now.tick + WARNING;
    }

    /// Caps the shard's own lease, and with it all its clients' leases.
    pub fn promise_no_more_than(&mut self, until: Tick) {
        self.log.0.promise_no_more_than(until);
    }

    /// Lifts that cap. No successor may have been told of it.
    pub fn promise_again(&mut self) {
        self.log.0.promise_again();
    }
}
