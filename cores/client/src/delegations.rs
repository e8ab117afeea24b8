//! The directories that are delegated to this client: asking for them, renewing them, and giving
//! them back. See [`Delegation`].

use std::collections::{BTreeMap, BTreeSet};

use baton_protocol::{
    Delegation, Entry, Error as Refusal, Grant, Id, Ino, Kind, Op, Outcome, Release, Tick, Token,
    shorten_for_drift,
};

use crate::requests::Purpose;
use crate::session::Session;
use crate::stranded::StoreRefusal;
use crate::{Answer, Error};

/// A client asks for a delegation once it has made this many changes in quick succession that could
/// have been buffered. A render task makes fewer. Each refusal or recall doubles the number.
const RUN_MIN: u32 = 8;
const RUN_MAX: u32 = 4096;
/// A delegation that has not been used for this many read leases is given back.
const IDLE_LEASES: u32 = 2;

pub(crate) struct Delegated {
    pub token: Token,
    pub delegation: Delegation,
    /// The open files that are being written under it.
    pub writers: BTreeSet<Id>,
    pub last_used: Tick,
    next_subdirectory: u64,
    /// When we last asked something that renews it, and the same if that has been answered. `None`
    /// while the directory's `mkdir` is still queued, for then its parent's hold stands for it.
    clocks: Option<Clocks>,
    /// Nothing more is buffered under it, and it is released once its changes have left.
    is_ending: bool,
    /// Its `rmdir` is queued. The shard ends the hold when it makes that change.
    is_removed: bool,
    /// The hold has ended, perhaps by that `rmdir`.
    is_gone: bool,
    is_renewing: bool,
    is_releasing: bool,
}

#[derive(Clone, Copy)]
struct Clocks {
    renewed: Tick,
    confirmed: Tick,
}

#[derive(Default)]
pub(crate) struct Delegations {
    held: BTreeMap<Id, Delegated>,
    asked: BTreeSet<Id>,
    /// How many inode numbers are used of each range, by its first.
    inos_used: BTreeMap<Ino, u64>,
    /// How many blocks have been named under delegations. Many files share a token, and caches tell
    /// blocks apart by their ids alone.
    pub blocks: u64,
    /// The length of the current run of changes, and when the last was made.
    run: (u32, Tick),
    /// How often in a row a delegation has been refused or recalled.
    setbacks: u32,
}

impl Delegations {
    pub fn is_empty(&self) -> bool {
        self.held.is_empty() && self.asked.is_empty()
    }

    pub fn dirs(&self) -> Vec<Id> {
        self.held.keys().copied().collect()
    }

    pub fn get(&self, dir: Id) -> Option<&Delegated> {
        self.held.get(&dir)
    }

    pub fn get_mut(&mut self, dir: Id) -> Option<&mut Delegated> {
        self.held.get_mut(&dir)
    }

    pub fn is_asking(&self) -> bool {
        !self.asked.is_empty()
    }

    /// The directories whose delegations have been asked for.
    pub fn asked(&self) -> impl Iterator<Item = Id> {
        self.asked.iter().copied()
    }

    pub fn count_change(&mut self, now: Tick, pause: std::time::Duration) {
        let (length, last) = self.run;
        self.run = (if now < last + pause { length.saturating_add(1) } else { 1 }, now);
    }

    /// Somebody else wants a directory too, so the client becomes slower to ask for any. Setbacks
    /// with no change between them count as one, since a reader of a new tree recalls all of it.
    pub fn note_setback(&mut self) {
        if std::mem::take(&mut self.run.0) > 0 {
            self.setbacks = (self.setbacks + 1).min((RUN_MAX / RUN_MIN).ilog2());
        }
    }

    /// Chooses the identity of something new in `dir`. `None` if the numbers have run out, or a new
    /// directory would be too deep to have a delegation of its own.
    pub fn allocate(&mut self, dir: Id, kind: Kind) -> Option<Entry> {
        let parent = self.held.get_mut(&dir)?;
        let used = self.inos_used.entry(parent.delegation.first_ino).or_default();
        let (ino, serial) = (parent.delegation.ino(*used), parent.next_subdirectory);
        let is_directory = kind == Kind::Directory;
        if *used == Delegation::INOS
            || is_directory && serial + 1 == parent.delegation.subdirectories().end
        {
            // The next delegation comes with new numbers.
            parent.last_used = Tick(0);
            return None;
        }
        let id = if is_directory { dir.subdirectory(serial, ino) } else { dir.file(ino) };
        if is_directory && !id.is_subtree() {
            return None;
        }
        *used += 1;
        if is_directory {
            parent.next_subdirectory += 1;
            let child =
                Delegated::new(parent.token, parent.delegation.inherited(), None, parent.last_used);
            self.held.insert(id, child);
        }
        Some(Entry { id, ino, kind })
    }

    pub fn begin_removal(&mut self, dir: Id) {
        self.held.get_mut(&dir).into_iter().for_each(|it| it.is_removed = true);
    }

    pub fn is_idle(&self, dir: Id, session: &Session) -> bool {
        let patience = session.config.leases.read * IDLE_LEASES;
        self.get(dir).is_some_and(|it| {
            it.last_used == Tick(0) || it.last_used + patience <= session.turn.now
        })
    }
}

impl Delegated {
    fn new(token: Token, delegation: Delegation, asked: Option<Tick>, now: Tick) -> Delegated {
        Delegated {
            token,
            delegation,
            writers: BTreeSet::new(),
            last_used: now,
            next_subdirectory: delegation.first_subdirectory,
            clocks: asked.map(|asked| Clocks { renewed: asked, confirmed: asked }),
            is_ending: false,
            is_removed: false,
            is_gone: false,
            is_renewing: false,
            is_releasing: false,
        }
    }
}

impl Session {
    /// The delegation of `dir`, if changes may be buffered under it now.
    pub fn usable_delegation(&self, dir: Id) -> Option<&Delegated> {
        let lease = shorten_for_drift(self.config.leases.write) - self.config.leases.write / 4;
        self.delegations.get(dir).filter(|it| {
            !it.is_ending
                && !it.is_removed
                && it.clocks.is_none_or(|clocks| self.turn.now < clocks.confirmed + lease)
                && !self.turn.write_lease.is_in_doubt(self.turn.now)
                && self.losses.has_room()
        })
    }

    /// Asks for a delegation of `dir` if that seems worth while. Returns whether one may be coming.
    pub fn seek_delegation(&mut self, dir: Id) -> bool {
        let delegations = &mut self.delegations;
        if delegations.asked.contains(&dir) {
            return true;
        }
        // The answer to a `mkdir` may bring a delegation that the new hold would have replaced.
        let is_mkdir =
            |op: &Op| matches!(op, Op::Create { new, .. } if new.kind == Kind::Directory);
        if delegations.run.0 < RUN_MIN << delegations.setbacks
            || delegations.held.contains_key(&dir)
            || !dir.is_subtree()
            || !self.losses.has_room()
            || self.requests.any(is_mkdir)
        {
            return false;
        }
        delegations.asked.insert(dir);
        self.ask(Op::Acquire { id: dir, token: None, write_to: Some(0) }, Purpose::Delegation(dir));
        true
    }

    /// Takes up a delegation that was asked for at `asked`, by the request `token`.
    pub fn delegated(&mut self, dir: Id, token: Token, asked: Tick, grant: Option<Grant>) {
        let Some(delegation) = grant.and_then(|grant| grant.delegation) else { return };
        let mut delegated = Delegated::new(token, delegation, Some(asked), self.turn.now);
        delegated.is_ending = token.0 < self.turn.write_lease.void_below().0;
        self.delegations.held.insert(dir, delegated);
        self.tend_delegation(dir);
    }

    /// The batch that was first sent at `asked` has made the directory, and with it the hold.
    pub fn delegation_began(&mut self, dir: Id, asked: Tick) {
        if let Some(delegated) = self.delegations.get_mut(dir) {
            delegated.clocks = Some(Clocks { renewed: asked, confirmed: asked });
        }
    }

    /// The shard has no such hold.
    pub fn forget_delegation(&mut self, dir: Id) {
        self.delegations.held.remove(&dir);
        self.turn.write_lease.set_claim(dir, None);
    }

    /// Files that are being written under the delegation must be told first.
    pub fn end_delegation(&mut self, dir: Id) {
        self.delegations.get_mut(dir).into_iter().for_each(|it| it.is_ending = true);
        self.tend_delegation(dir);
    }

    /// Follows every change to a delegation: updates its claim, and renews or releases it if due.
    pub fn tend_delegation(&mut self, id: Id) {
        let (leases, is_queued) = (self.config.leases, self.queue.concerns(id));
        let Some(it) = self.delegations.held.get_mut(&id) else { return };
        self.turn.wake_by(self.turn.now + leases.read / 4);
        let (token, is_in_use) = (it.token, is_queued || !it.writers.is_empty());
        let claim = it.clocks.filter(|_| {
            is_in_use && !it.is_gone && token.0 >= self.turn.write_lease.void_below().0
        });
        self.turn.write_lease.set_claim(id, claim.map(|clocks| clocks.confirmed));
        let Some(clocks) = it.clocks.as_mut().filter(|_| !it.is_releasing) else { return };
        if it.is_ending && !is_in_use {
            it.is_releasing = true;
            let release = Release::Delegation { next_subdirectory: it.next_subdirectory };
            self.ask(Op::Release { id, token, release }, Purpose::Delegation(id));
        } else if !it.is_renewing
            && !it.is_gone
            && self.turn.reached(clocks.renewed + leases.write / 4)
        {
            (it.is_renewing, clocks.renewed) = (true, self.turn.now);
            self.ask(Op::RenewHold { id, token }, Purpose::Delegation(id));
        }
    }

    pub fn delegation_answered(
        &mut self,
        dir: Id,
        op: &Op,
        asked: Tick,
        answer: Result<Answer, Error>,
    ) {
        let outcome = answer.map(|answer| answer.outcome);
        if let Op::Acquire { .. } = op {
            self.delegations.asked.remove(&dir);
            match outcome {
                Ok(Outcome::Held { token, grant }) => {
                    self.delegations.setbacks = 0;
                    self.delegated(dir, token, asked, grant);
                }
                _ => self.delegations.note_setback(),
            }
            let Delegations { held, inos_used, .. } = &mut self.delegations;
            if inos_used.len() > 2 * held.len() {
                let ranges: BTreeSet<Ino> =
                    held.values().map(|it| it.delegation.first_ino).collect();
                inos_used.retain(|first, _| ranges.contains(first));
            }
            return self.wake_retries();
        }
        let is_queued = self.queue.concerns(dir);
        let Some(it) = self.delegations.get_mut(dir).filter(|it| Some(it.token) == op.token())
        else {
            return;
        };
        if let Op::Release { .. } = op {
            return self.forget_delegation(dir);
        }
        it.is_renewing = false;
        match outcome {
            Ok(_) => it.clocks.iter_mut().for_each(|clocks| clocks.confirmed = clocks.renewed),
            Err(Error::Refused(Refusal::Expired)) if it.is_releasing => {}
            // Our own `rmdir` may have ended the hold. The answer to its batch will tell.
            Err(Error::Refused(Refusal::Expired)) if it.is_removed && is_queued => {
                it.is_gone = true
            }
            Err(Error::Refused(Refusal::Expired)) if is_queued || !it.writers.is_empty() => {
                self.has_expired |= it.token.0 >= self.turn.write_lease.void_below().0;
            }
            Err(Error::Refused(Refusal::Expired)) => self.forget_delegation(dir),
            Err(_) => {}
        }
        self.tend_delegation(dir);
    }

    /// The store refuses what those callers are waiting for, so they give up buffering. Each then
    /// asks a shard, and fails or waits as any other request does.
    pub fn stop_retries(&mut self, why: StoreRefusal) {
        self.retries.drain(..).for_each(|ticket| self.turn.done(ticket, Err(why.error())));
    }

    /// Lets the callers that found no room or no delegation try again.
    pub fn wake_retries(&mut self) {
        self.retries.drain(..).for_each(|ticket| self.turn.done(ticket, Ok(Answer::at(0))));
    }
}
