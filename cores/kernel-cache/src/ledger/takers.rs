//! The threads that have been given short names, and may not have run since.
//!
//! A short name's timeout starts only when its thread runs. So for as long as that thread may be starved,
//! the names in its directory count as just given.

use std::time::Duration;

use baton_protocol::Tick;

use super::Ledger;
use crate::node_id::NodeId;
use crate::timing::{NAME_IS_GONE_IN, NAME_LEASE};

/// Most threads have made another request by then.
const LOOK_AFTER: Duration = Duration::from_millis(300);
/// If its thread has run by then, a name is gone within its lease.
const LATE_AFTER: Duration = Duration::from_millis(500);
/// Taking in an answer is over in far less processor time.
const ENOUGH_TIME: Duration = Duration::from_millis(10);

pub(super) struct Taker {
    dir: NodeId,
    given_at: Tick,
    /// Its processor time, when we first looked.
    had_run_for: Option<Duration>,
}

impl Ledger {
    pub(super) fn gave_short_name(&mut self, thread: u32, dir: NodeId, now: Tick) {
        self.takers.insert(thread, Taker { dir, given_at: now, had_run_for: None });
    }

    /// The thread has taken in what it was given, if only just now.
    pub(super) fn has_run(&mut self, thread: u32, now: Tick) {
        let Some(Taker { dir, given_at, .. }) = self.takers.remove(&thread) else { return };
        if now - given_at > LATE_AFTER {
            self.prolong_short_names(dir, now + NAME_IS_GONE_IN);
        }
    }

    /// A change has the directory's lock, so whoever had it before has run.
    pub(super) fn all_have_run_in(&mut self, dir: NodeId, now: Tick) {
        let takers = self.takers.iter().filter(|(_, it)| it.dir == dir).map(|(thread, _)| *thread);
        Vec::from_iter(takers).into_iter().for_each(|thread| self.has_run(thread, now));
    }

    /// Those about which [`Ledger::hear_of_taker`] must be told, before any name counts as timed out.
    pub fn late_takers(&self, now: Tick) -> Vec<u32> {
        let late = self.takers.iter().filter(|(_, it)| now - it.given_at > LOOK_AFTER);
        late.map(|(thread, _)| *thread).collect()
    }

    /// If the thread may have yet to take its answer in, `has_run_for` is all the time that it has had. Returns its
    /// directory, if that has doubtful names which would otherwise have counted as gone.
    pub fn hear_of_taker(
        &mut self,
        thread: u32,
        has_run_for: Option<Duration>,
        now: Tick,
    ) -> Option<NodeId> {
        let taker = self.takers.get_mut(&thread).filter(|it| now - it.given_at > LOOK_AFTER)?;
        let (dir, is_late) = (taker.dir, now - taker.given_at > LATE_AFTER);
        let may_be_starved =
            has_run_for.is_some_and(|it| it < *taker.had_run_for.get_or_insert(it) + ENOUGH_TIME);
        let bar =
            self.gate(dir).filter(|it| it.is_shut()).and_then(|it| it.bars_until(self.last_doubt));
        if !may_be_starved {
            self.has_run(thread, now);
        } else if is_late {
            self.prolong_short_names(dir, now + NAME_LEASE);
        }
        let has_lapsed = bar.is_some_and(|until| until <= now);
        (has_lapsed && self.gate(dir).and_then(|it| it.bars_until(self.last_doubt)) > Some(now))
            .then_some(dir)
    }

    fn prolong_short_names(&mut self, dir: NodeId, until: Tick) {
        self.each(&[dir], |_, dir| dir.gate.iter_mut().for_each(|gate| gate.prolong(until)));
    }
}
