//! When files are polled, and how very many holds are renewed.
//!
//! Every file is polled once in each quarter of a read lease, by a **sweep** that goes a few files at
//! a time. A file that cannot wait for that is queued by its own time. So no step takes longer, and
//! none comes more often, for there being a hundred thousand files.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use baton_protocol::{Id, Op, Outcome, RENEWALS_MAX, Renewal, ShardId, Tick, Token};

use super::file::File;
use super::{Answered, Files};
use crate::requests::Purpose;
use crate::session::Session;

/// Up to this many files are all polled whenever any is due, and each renews its own hold.
const FEW: usize = 64;
/// How many files one step of a sweep polls.
const SWEPT: usize = 1024;

#[derive(Default)]
pub(super) struct Timers {
    queue: BTreeSet<(Tick, Id)>,
    /// Where and when the sweep goes on.
    next: Option<Id>,
    next_at: Tick,
    /// When a session that is ending next goes through all files.
    ending_at: Tick,
}

fn sweep_time(session: &Session) -> Duration {
    session.config.leases.read / 4
}

impl Timers {
    /// The file has taken a step, before which the turn was to wake at `wake`.
    pub fn note(&mut self, session: &mut Session, file: &mut File, wake: Tick) {
        let due = session.turn.wake;
        session.turn.wake_by(wake);
        if due < file.due.unwrap_or(session.turn.now + sweep_time(session)) {
            self.forget(file);
            self.queue.insert((*file.due.insert(due), file.id));
        }
    }

    pub fn forget(&mut self, file: &mut File) {
        file.due.take().inspect(|due| _ = self.queue.remove(&(*due, file.id)));
    }

    pub fn check_invariants(&self, files: &BTreeMap<Id, File>) {
        assert!(self.queue.iter().all(|(due, id)| files[id].due == Some(*due)));
    }
}

impl Files {
    pub fn poll(&mut self, session: &mut Session) {
        if self.files.len() <= FEW {
            return self.poll_all(session);
        }
        session.has_many_files = true;
        let due = self.timers.queue.iter().take_while(|(due, _)| *due <= session.turn.now);
        for id in Vec::from_iter(due.take(SWEPT).map(|(_, id)| *id)) {
            self.poll_one(session, id);
        }
        if self.timers.next_at <= session.turn.now {
            let gap = sweep_time(session) / self.files.len().div_ceil(SWEPT).max(1) as u32;
            // One that is very late makes up for it, or a starved client would renew too seldom.
            let late = session.turn.now - self.timers.next_at;
            let share = late.div_duration_f64(session.config.leases.read).min(1.0);
            let most = SWEPT + (self.files.len() as f64 * share) as usize;
            // A step that is a little late does not put the others off.
            self.timers.next_at = (self.timers.next_at + gap).max(session.turn.now + gap / 2);
            self.timers.next = self.sweep(session, self.timers.next.unwrap_or(Id::ROOT), most);
        }
        session.turn.wake_by(self.timers.next_at);
        self.timers.queue.first().inspect(|(due, _)| session.turn.wake_by(*due));
    }

    /// Whether a session that is ending may go through all files now. The release of each is a step
    /// of its own, so with very many that cannot be done at every step.
    pub fn is_time_to_wind_down(&mut self, session: &mut Session) -> bool {
        let is_time = self.files.len() <= FEW || session.turn.reached(self.timers.ending_at);
        if is_time && self.files.len() > FEW {
            self.timers.ending_at = session.turn.now + sweep_time(session);
            session.turn.wake_by(self.timers.ending_at);
        }
        is_time
    }

    /// For when something has happened that may concern any file.
    pub fn poll_all(&mut self, session: &mut Session) {
        session.has_many_files = self.files.len() > FEW;
        self.sweep(session, Id::ROOT, usize::MAX);
    }

    fn poll_one(&mut self, session: &mut Session, id: Id) {
        self.files.get_mut(&id).into_iter().for_each(|file| self.timers.forget(file));
        self.update(session, id, |file, session| file.poll(session));
    }

    /// Polls so many files, and renews their holds. Returns the file that follows them.
    fn sweep(&mut self, session: &mut Session, from: Id, most: usize) -> Option<Id> {
        let (mut busy, mut due) = (Vec::new(), BTreeMap::<ShardId, Vec<(Id, Token)>>::new());
        let mut files = self.files.range_mut(from..);
        for (&id, file) in files.by_ref().take(most) {
            if session.has_many_files && file.is_at_rest() {
                self.timers.forget(file);
                let wake = session.turn.take_wake();
                file.poll(session);
                self.timers.note(session, file, wake);
            } else {
                busy.push(id);
            }
        }
        let next = files.next().map(|(id, _)| *id);
        busy.into_iter().for_each(|id| self.poll_one(session, id));
        for (&id, file) in
            self.files.range_mut(from..).take_while(|(id, _)| next.is_none_or(|next| **id < next))
        {
            if std::mem::take(&mut file.guard.awaits_batch)
                && let Some(hold) = &file.hold
            {
                due.entry(session.requests.map.owner(id)).or_default().push((id, hold.token));
            }
        }
        for holds in due.values().flat_map(|holds| holds.chunks(RENEWALS_MAX)) {
            let (id, _) = holds[0];
            for (of, _) in holds {
                self.files.get_mut(of).expect("it has a hold").guard.batched_with = Some(id);
            }
            session.ask(Op::RenewHolds { id, holds: holds.to_vec() }, Purpose::FileRenewals);
        }
        next
    }

    /// A batch that was first sent at `asked` has been answered.
    pub fn renewed(&mut self, session: &mut Session, asked: Tick, op: &Op, answer: Answered) {
        let Op::RenewHolds { id: target, holds } = op else { unreachable!("it is not a batch") };
        let renewals = match answer.map(|answer| answer.outcome) {
            Ok(Outcome::Renewed(renewals)) => renewals,
            _ => Vec::new(),
        };
        let mut sought = None;
        for (at, &(id, token)) in holds.iter().enumerate() {
            self.update(session, id, |file, session| {
                file.guard.batched_with.take_if(|with| with == target);
                let Some(hold) = file.hold.as_mut().filter(|hold| hold.token == token) else {
                    return;
                };
                match renewals.get(at) {
                    Some(Renewal::Done) => {
                        hold.renewed = hold.renewed.max(asked);
                        hold.confirmed = hold.confirmed.max(asked);
                        file.guard.awaits_batch = false;
                    }
                    // One redirect shows where the whole directory is.
                    Some(Renewal::Elsewhere) if sought.replace(id.home()) == Some(id.home()) => {}
                    _ => file.refresh(session),
                }
            });
        }
    }
}
