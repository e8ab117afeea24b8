//! What a shard does unasked: writing pages back, expiring holds, and giving space back.

mod compaction;

use std::collections::BTreeSet;
use std::mem::discriminant;

use baton_protocol::message::Cap;
use baton_protocol::{BlockId, Id, SessionId};

pub use self::compaction::Compaction;
use crate::interface::Event;
use crate::io::Purpose;
use crate::sessions::ClientSession;
use crate::shard::Shard;
use crate::state::{Lsn, SESSION_MEMORY, ServiceTime};
use crate::waiting::{Halt, MaintenanceJob, Wait, Work};

const DELETES_IN_FLIGHT: usize = 32;
/// Orphans reaped, and dirty directories looked at, in one round of housekeeping.
const ROUND: usize = 1024;
/// Work on more extents than this at a time is bulk work.
pub const BULK_EXTENTS: usize = 256;
/// Bulk work waits while more edits than this are on their way to the log.
const BULK_EDITS_UNLOGGED: u64 = 8192;
/// Large files are freed no further while this many blocks are waiting to be deleted.
const GARBAGE_MAX: usize = 16 * ROUND;

impl MaintenanceJob {
    fn subject(&self) -> Id {
        match *self {
            MaintenanceJob::WriteBack(id)
            | MaintenanceJob::ExplainAbsence(id)
            | MaintenanceJob::Expire(id, _)
            | MaintenanceJob::Reap(id)
            | MaintenanceJob::Fold(id) => id,
            MaintenanceJob::Compact(window) => window.file,
        }
    }

    /// How many of its kind may be under way.
    fn limit(&self) -> usize {
        match self {
            MaintenanceJob::WriteBack(_) => 16,
            MaintenanceJob::Compact(_) | MaintenanceJob::Fold(_) => 16,
            // One follows each load that finds nothing, so the work that asks for pages bounds them.
            MaintenanceJob::ExplainAbsence(_) => usize::MAX,
            MaintenanceJob::Expire(..) | MaintenanceJob::Reap(_) => 4 * ROUND,
        }
    }
}

#[derive(Default)]
pub struct Maintenance {
    started: BTreeSet<MaintenanceJob>,
    /// When it last looked for what is due.
    looked: ServiceTime,
    /// Where the round of dirty directories goes on.
    next_dirty: Option<Id>,
    /// The garbage as it was at this LSN, to be deleted once the log is durable that far.
    condemned: (Lsn, Vec<(Id, BlockId)>),
    deleting: usize,
    /// When bulk work was last let through.
    bulk_admitted: ServiceTime,
}

impl Shard {
    pub(crate) fn start_jobs(&mut self, maintenance: impl Iterator<Item = MaintenanceJob>) {
        let mut room = None;
        for job in maintenance {
            let room = room.get_or_insert_with(|| {
                let started = self.maintenance.started.iter();
                let alike = started.filter(|it| discriminant(*it) == discriminant(&job)).count();
                job.limit().saturating_sub(alike)
            });
            if *room > 0 && self.maintenance.started.insert(job) {
                *room -= 1;
                self.cx.waiting.ready.push_back(Work::Maintenance(job));
            }
        }
    }

    pub(crate) fn do_job(&mut self, job: MaintenanceJob) -> Result<(), Wait> {
        let done = match job {
            _ if !self.cx.owns(job.subject()) => Ok(()),
            _ if !self.cx.is_serving() => Err(Wait::Log.into()),
            MaintenanceJob::WriteBack(home) if !self.may_write_back(home) => Ok(()),
            MaintenanceJob::WriteBack(home) => self.write_back(home),
            MaintenanceJob::ExplainAbsence(home) => self.explain_absence(home),
            MaintenanceJob::Expire(id, session) => self.expire(id, session),
            MaintenanceJob::Reap(id) => self.reap(id),
            MaintenanceJob::Fold(file) => self.fold(file),
            MaintenanceJob::Compact(window) => self.compact(window),
        };
        if let Err(Halt::Wait(wait)) = done {
            return Err(wait);
        }
        // What a damaged page has stopped is still due, and will be started again.
        self.maintenance.started.remove(&job);
        Ok(())
    }

    fn may_write_back(&self, home: Id) -> bool {
        !self.write_back.is_writing(home) && !self.is_being_sent_ahead(home)
    }

    pub(crate) fn write_back_some(&mut self) {
        let (dirty, limits) = (&self.cx.state.own.dirty, &self.cx.config.limits);
        // Writing a directory costs about the same however little of it has changed. So in a hurry,
        // those with less than their share wait for more.
        let is_hurried = self.cx.writable_bytes() > limits.dirty_bytes / 2;
        let share =
            if is_hurried { self.cx.writable_bytes() / dirty.homes.len() } else { usize::MAX };
        let mut room =
            MaintenanceJob::WriteBack(Id::ROOT).limit().saturating_sub(self.write_back.in_flight());
        let mut round = dirty.homes.range(self.maintenance.next_dirty.unwrap_or(Id::ROOT)..);
        let mut due = Vec::new();
        for (home, dirty) in round.by_ref().take(if room > 0 { ROUND } else { 0 }) {
            let is_due =
                dirty.bytes >= share || self.cx.served().since(dirty.since) >= limits.dirty_age;
            if is_due && self.may_write_back(*home) {
                due.push(MaintenanceJob::WriteBack(*home));
                room -= 1;
                if room == 0 {
                    break;
                }
            }
        }
        self.maintenance.next_dirty = round.next().map(|(home, _)| *home);
        self.start_jobs(due.into_iter());
    }

    pub(crate) fn start_what_is_due(&mut self) {
        self.renew_crowded_out();
        let holds = self.cx.state.own.holds.keys().filter(|(id, of)| self.has_expired(*id, *of));
        let expired: Vec<_> =
            holds.map(|(id, session)| MaintenanceJob::Expire(*id, *session)).collect();
        self.start_jobs(expired.into_iter());

        // Time in which somebody could not have taken a hold does not count against an orphan.
        let since = std::mem::replace(&mut self.maintenance.looked, self.cx.served());
        if self.cx.may_change().is_err() || self.is_any_link_jammed() {
            let served = self.cx.served();
            let orphaned = self.cx.clocks_mut().orphans.values_mut();
            orphaned.for_each(|at| *at = at.rebased(since, served));
        }
        let orphans = self.cx.state.own.orphans.keys().filter(|id| self.may_reap(**id));
        let unwanted: Vec<_> =
            orphans.take(4 * ROUND).map(|id| MaintenanceJob::Reap(*id)).collect();
        self.start_jobs(unwanted.into_iter());

        let backlogs = self.cx.state.own.backlogs.keys().map(|file| MaintenanceJob::Fold(*file));
        self.start_jobs(backlogs.collect::<Vec<_>>().into_iter());

        let rest = self.cx.timing().window_rest();
        let mut worn = self.compaction.due(self.cx.served(), rest, &self.cx.config.limits);
        // Compaction can add to a backlog, and much of what it would rewrite may be about to move.
        worn.retain(|job| !self.cx.state.own.backlogs.contains_key(&job.subject()));
        self.start_jobs(worn.into_iter());

        let (served, own) = (self.cx.served(), self.cx.clocks_mut());
        own.sessions.retain(|id, session| {
            if served.since(session.heard) >= SESSION_MEMORY
                && own.holds.keys().any(|(_, of)| of == id)
            {
                session.heard = served;
            }
            served.since(session.heard) < SESSION_MEMORY
        });
    }

    fn is_any_link_jammed(&self) -> bool {
        self.cx.waiting.iter().any(|work| {
            matches!(work, Work::Request(it) if self.cx.now() - it.since > self.cx.timing().read_lease()
                && self.readers.get(it.reader).is_some_and(ClientSession::is_crowded))
        })
    }

    fn has_expired(&self, id: Id, session: SessionId) -> bool {
        let hold = self.cx.state.own.holds.get(&(id, session));
        let lease = self.cx.timing().write_lease();
        hold.is_some_and(|hold| hold.is_evicted || self.cx.served().since(hold.heard) >= lease)
    }

    fn expire(&mut self, id: Id, session: SessionId) -> Result<(), Halt> {
        if self.has_expired(id, session) {
            self.cx.may_change()?;
            let mut draft = self.draft();
            if self.cx.state.own.holds[&(id, session)].buffers() {
                // Should it wake, this is what stops it buffering and makes it ask.
                draft.end(if id.is_directory() { Cap::Home(id) } else { Cap::Inode(id) });
            }
            draft.set_hold(id, session, None);
            self.commit(draft.change, session, |_| None)?;
            self.cx.raise_read_barrier();
            self.cx.io.report(Event::Expired { session, file: id });
        }
        Ok(())
    }

    /// Long enough for any client that has it open, and is within its lease, to have taken a hold.
    fn may_reap(&self, id: Id) -> bool {
        let own = &self.cx.state.own;
        own.orphans
            .get(&id)
            .is_some_and(|at| self.cx.served().since(*at) >= self.cx.timing().orphan_life())
            && own.holds_on(id).next().is_none()
    }

    fn reap(&mut self, id: Id) -> Result<(), Halt> {
        if self.may_reap(id) {
            // Nobody can name a removed directory, so it would stay a subtree root for ever. It stays
            // an orphan until it is back at its birthplace, so that a failed offer is made again.
            let parent = id.birthplace().filter(|_| self.cx.state.ownership.boundary(id) == id);
            let is_partly_reaped = self.draft().is_partly_reaped(id)?;
            if let Some(parent) = parent.filter(|_| is_partly_reaped) {
                self.route(parent).into_iter().for_each(|(_, shard)| self.offer(id, shard));
                return Ok(());
            }
            self.cx.may_change()?;
            if is_partly_reaped && !id.is_directory() {
                self.pace_freeing(id)?;
            }
            let mut draft = self.draft();
            let is_gone = draft.reap(id, parent.is_some())?;
            self.commit(draft.change, SessionId(0), |_| None)?;
            if !is_gone {
                return Err(Wait::Turn.into());
            }
            self.cx.io.report(Event::Reaped { id });
        }
        Ok(())
    }

    pub(crate) fn backlog_changed(&mut self, file: Id) {
        self.cx.waiting.wake(Wait::File(file));
        self.start_jobs([MaintenanceJob::Fold(file)].into_iter());
    }

    fn fold(&mut self, file: Id) -> Result<(), Halt> {
        if !self.cx.state.own.backlogs.contains_key(&file) {
            return Ok(());
        }
        self.cx.may_change()?;
        self.pace_freeing(file)?;
        let mut draft = self.draft();
        draft.fold(file)?;
        self.commit(draft.change, SessionId(0), |_| None)?;
        if self.cx.state.own.backlogs.contains_key(&file) {
            return Err(Wait::Turn.into());
        }
        self.cx.io.report(Event::Freed { file });
        Ok(())
    }

    fn pace_freeing(&mut self, file: Id) -> Result<(), Wait> {
        if self.cx.state.garbage.len() >= GARBAGE_MAX {
            return Err(Wait::Log);
        }
        self.pace_bulk_work(file.home())
    }

    /// Work that changes thousands of keys at a time waits until the log has caught up, and until
    /// its directory has no more than its share of the dirty keys. So it never brings the shard to
    /// the limits at which every change must wait. Others may keep the shard that busy for ever,
    /// so now and then a step is let through regardless.
    pub(crate) fn pace_bulk_work(&mut self, home: Id) -> Result<(), Wait> {
        let dirty = &self.cx.state.own.dirty;
        let (own_bytes, limit) =
            (dirty.homes.get(&home).map_or(0, |it| it.bytes), self.cx.config.limits.dirty_bytes);
        let is_crowded = own_bytes >= limit / 8 || dirty.bytes() >= limit / 4 * 3;
        if own_bytes >= limit / 16
            && self.write_back.in_flight() < MaintenanceJob::WriteBack(home).limit()
        {
            self.start_jobs([MaintenanceJob::WriteBack(home)].into_iter());
        }
        let is_log_behind = self.cx.log.latest.0 - self.cx.log.durable.0 > BULK_EDITS_UNLOGGED;
        let waited = self.cx.served().since(self.maintenance.bulk_admitted);
        if (is_crowded || is_log_behind) && waited < self.cx.timing().bulk_wait() {
            return Err(Wait::Log);
        }
        self.maintenance.bulk_admitted = self.cx.served();
        Ok(())
    }

    pub(crate) fn collect_garbage(&mut self) {
        let Maintenance { condemned: (lsn, blocks), deleting, .. } = &mut self.maintenance;
        if blocks.is_empty() && *deleting == 0 {
            *lsn = self.cx.log.latest;
            blocks.extend(self.cx.state.garbage.iter().take(4 * ROUND));
        }
        while *lsn <= self.cx.log.durable
            && *deleting < DELETES_IN_FLIGHT
            && let Some((file, block)) = blocks.pop()
        {
            *deleting += 1;
            self.cx.io.delete(Purpose::Collect(file, block), block.key(file));
        }
    }

    pub(crate) fn collected(&mut self, file: Id, block: BlockId) {
        self.cx.forget_collected(file, block);
        self.maintenance.deleting -= 1;
        self.collect_garbage();
    }
}
