//! What a shard does unasked: writing pages back, expiring holds, and giving space back.
//!
//! [`Maintenance`] decides which jobs are due. A job is then tried, and waits, like any other work.

mod absence;
mod compaction;
mod expiry;
mod pruning;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use baton_protocol::{Id, Op, SessionId, Tick};
use rustc_hash::FxHashSet;

pub use self::absence::explain_absence;
pub use self::compaction::Compaction;
pub use self::expiry::{end_idle_grant, expire_hold, fold_backlog, reap_orphan};
use self::expiry::{may_reap, spare_if_open};
pub use self::pruning::Pruning;
use crate::commit::Clients;
use crate::context::Context;
use crate::migration::Exporter;
use crate::sessions::{ClientSession, Sessions};
use crate::state::{SESSION_MEMORY, ServiceTime};
use crate::storage::{WriteBack, is_hurried, pass_count_to_birthplace};
use crate::waiting::{MaintenanceJob, Work};
use crate::writers::{Evictions, Liveness, losses};

/// Orphans reaped, and dirty directories looked at, in one round of housekeeping.
const ROUND: usize = 1024;
/// However small the budget, one round looks at this many holds and orphans.
const SWEEP_MIN: usize = 256;

#[derive(Default)]
pub struct Maintenance {
    /// When the shard last looked for what is due.
    looked: ServiceTime,
    /// How many losses were recorded in the last round, and when they were last announced.
    losses_announced: (usize, ServiceTime),
    /// Where the round of dirty directories goes on.
    next_dirty: Option<Id>,
    /// A whole round has found nothing due, so unless there is a hurry, none follows before this.
    dirty_rest_until: Tick,
    /// Where the rounds of holds and of orphans go on.
    next_hold: Option<(Id, SessionId)>,
    next_orphan: Option<Id>,
    next_head_count: Option<Id>,
}

impl Maintenance {
    /// Starts to write back the next few directories that are due.
    pub fn write_back_some(
        &mut self,
        cx: &mut Context,
        write_back: &WriteBack,
        exporter: &Exporter,
    ) {
        let (dirty, limits) = (&cx.state.own.dirty, &cx.config.limits);
        // Writing a directory costs about the same however little of it has changed. So in a hurry,
        // those with less than half their share wait for more.
        let is_hurried = is_hurried(cx);
        if !is_hurried && cx.now() < self.dirty_rest_until {
            return;
        }
        let share =
            if is_hurried { cx.writable_bytes() / dirty.homes.len() / 2 } else { usize::MAX };
        let mut room = write_back.vacancies(cx);
        let mut round = dirty.homes.range(self.next_dirty.unwrap_or(Id::ROOT)..);
        let mut due = Vec::new();
        for (home, dirty) in round.by_ref().take(if room > 0 { ROUND } else { 0 }) {
            let is_due = dirty.bytes >= share || cx.served().since(dirty.since) >= limits.dirty_age;
            if is_due && may_write_back(write_back, exporter, *home) {
                due.push(MaintenanceJob::WriteBack(*home));
                room -= 1;
                if room == 0 {
                    break;
                }
            }
        }
        self.next_dirty = round.next().map(|(home, _)| *home);
        if due.is_empty() && room > 0 && dirty.homes.len() > ROUND {
            self.dirty_rest_until = cx.now() + cx.timing().tick() / 2;
        }
        cx.waiting.start_jobs(due.into_iter());
    }

    /// Starts to expire holds, reap orphans and compact files, and forgets long-silent sessions.
    pub fn start_what_is_due(
        &mut self,
        cx: &mut Context,
        clients: &mut Clients,
        compaction: &mut Compaction,
    ) {
        if cx.is_serving() {
            let defaulters =
                clients.callbacks.pursue(cx, (&mut clients.sessions, &clients.liveness));
            Evictions::evict_defaulters(cx, &mut clients.sessions, defaulters);
        }
        let most = SWEEP_MIN.max(cx.config.limits.keys_per_turn / 2);
        let holds = next_range(&cx.state.own.holds, &mut self.next_hold, most);
        clients.liveness.renew_crowded_out(cx, &clients.sessions, holds);
        clients.liveness.log_unheard(cx, &clients.sessions, holds);
        if cx.is_serving() {
            Liveness::call_back_strays(cx, &mut clients.sessions, holds);
        }
        let holds = cx.state.own.holds.range(holds);
        let holds = holds.filter(|(_, hold)| clients.liveness.is_due_to_end(cx, hold));
        let expired: Vec<_> =
            holds.map(|(&(id, session), _)| MaintenanceJob::Expire(id, session)).collect();
        cx.waiting.start_jobs(expired.into_iter());

        // Time in which somebody could not have taken a hold does not count against an orphan.
        let since = std::mem::replace(&mut self.looked, cx.served());
        if cx.may_change().is_err()
            || clients.liveness.is_any_shard_unanswering()
            || is_any_link_jammed(cx, &clients.sessions)
            || clients.sessions.kept_out.is_anybody(cx)
                && cx.state.own.orphans.len() < cx.config.limits.orphans() / 2
        {
            let served = cx.served();
            let orphaned = cx.clocks_mut().orphans.values_mut();
            orphaned.for_each(|at| *at = at.rebased(since, served));
        } else if !cx.state.own.orphans.is_empty() {
            let (served, waiting) =
                (cx.served(), cx.waiting.requests().map(|(_, it)| &it.request.op));
            let wanted = waiting.filter(|op| matches!(op, Op::Acquire { .. })).map(Op::target);
            for id in BTreeSet::from_iter(wanted) {
                cx.clocks_mut().orphans.entry(id).and_modify(|at| *at = at.rebased(since, served));
            }
        }
        let orphans = next_keys(&cx.state.own.orphans, &mut self.next_orphan, most);
        orphans.iter().for_each(|id| spare_if_open(cx, &clients.callbacks, *id));
        let orphans = orphans.into_iter().filter(|id| may_reap(cx, *id));
        let unwanted: Vec<_> = orphans.take(4 * ROUND).map(MaintenanceJob::Reap).collect();
        cx.waiting.start_jobs(unwanted.into_iter());

        let counts = &cx.state.own.head_counts;
        let excess = counts.len().saturating_sub(cx.config.limits.head_counts).min(8 * ROUND);
        if excess > 0 && cx.may_change().is_ok() {
            let homes = next_keys(counts, &mut self.next_head_count, excess);
            homes.into_iter().for_each(|home| pass_count_to_birthplace(cx, home));
        }

        let backlogs = cx.state.own.backlogs.keys().map(|file| MaintenanceJob::Fold(*file));
        cx.waiting.start_jobs(backlogs.collect::<Vec<_>>().into_iter());

        let rest = cx.timing().window_rest();
        let mut worn = compaction.due(cx.served(), rest, &cx.config.limits);
        // Compaction can add to a backlog, and much of what it would rewrite may be about to move.
        worn.retain(|job| !cx.state.own.backlogs.contains_key(&job.subject()));
        cx.waiting.start_jobs(worn.into_iter());

        let (served, own) = (cx.served(), cx.clocks_mut());
        let holders =
            LazyCell::new(|| own.holds.keys().map(|(_, of)| *of).collect::<FxHashSet<_>>());
        own.sessions.retain(|id, session| {
            if served.since(session.heard) >= SESSION_MEMORY && holders.contains(id) {
                session.heard = served;
            }
            served.since(session.heard) < SESSION_MEMORY
        });
        own.names.retain(|id, _| own.sessions.contains_key(id));
        clients.records.count(cx, &clients.sessions);

        // A successor's server, or an importer's, has not heard of them.
        let count = cx.state.own.losses.len();
        let (announced, at) = self.losses_announced;
        if count > announced || served.since(at) >= cx.timing().write_lease() {
            losses::announce_recorded(cx);
            self.losses_announced.1 = served;
        }
        self.losses_announced.0 = count;
    }
}

/// The next `most` keys of a round through the map, which starts again once it has reached the end.
fn next_keys<K: Copy + Ord, V>(map: &BTreeMap<K, V>, next: &mut Option<K>, most: usize) -> Vec<K> {
    map.range(next_range(map, next, most)).map(|(key, _)| *key).collect()
}

/// The same as a range, which can be walked without a search for each key.
fn next_range<K: Copy + Ord, V>(
    map: &BTreeMap<K, V>,
    next: &mut Option<K>,
    most: usize,
) -> (Bound<K>, Bound<K>) {
    let start = next.map_or(Bound::Unbounded, Bound::Included);
    *next = map.range((start, Bound::Unbounded)).nth(most).map(|(key, _)| *key);
    (start, next.map_or(Bound::Unbounded, Bound::Excluded))
}

/// A directory is written by one job at a time, and not while its keys are being sent ahead of a move.
pub fn may_write_back(write_back: &WriteBack, exporter: &Exporter, home: Id) -> bool {
    !write_back.is_writing(home) && !exporter.is_precopying(home)
}

/// Whether some client has long had so many requests waiting here that it could not send another.
fn is_any_link_jammed(cx: &Context, sessions: &Sessions) -> bool {
    cx.waiting.iter().any(|work| {
        matches!(work, Work::Request(it) if cx.now() - it.since > cx.timing().read_lease()
                && sessions.get(it.client).is_some_and(ClientSession::is_crowded))
    })
}
