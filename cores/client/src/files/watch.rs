//! Keeps an open file's writers aware of this client.
//!
//! A kernel goes on using an open file's size and pages without asking. So a file that is open in
//! an upper cache must be *covered*: by a capability, which a writer has to revoke, or by a hold,
//! which makes a writer's sync wait until the cache has caught up. Either counts only while the
//! file's shard hears from us. After any time without cover, the cache catches up by itself.

use baton_protocol::{Release, Tick};

use super::file::{Change, File};
use crate::session::Session;
use crate::{Answer, Effect, Ticket};

pub(super) struct Watch {
    /// Since when the file has needed a hold that it does not have.
    wanted_since: Option<Tick>,
    /// Callers of [`Core::watch`](crate::Core::watch) that wait for that hold.
    callers: Vec<Ticket>,
    /// When the cover that we last saw will end, unless its lease is renewed.
    covered_until: Tick,
}

impl Watch {
    /// Whoever opens a file brings the upper cache up to date with it.
    pub fn new(session: &Session) -> Watch {
        let covered_until = session.turn.now + session.config.leases.read / 2;
        Watch { wanted_since: None, callers: Vec::new(), covered_until }
    }
}

impl File {
    fn is_watching(&self, session: &Session) -> bool {
        self.handles > 0 && !self.id.is_directory() && session.config.has_upper_cache
    }

    /// A hold whose release is on its way covers nothing, though the file is open again.
    pub fn keeps_its_hold(&self) -> bool {
        let is_releasing = matches!(
            self.change,
            Some(Change::Release(Release::Hold) | Change::Flush { then: Some(Release::Hold), .. })
        );
        self.hold.is_some() && !self.is_abandoned && !is_releasing
    }

    pub fn lacks_a_hold(&self, session: &Session) -> bool {
        self.is_watching(session) && !self.keeps_its_hold()
    }

    /// Has the file take a hold as soon as it can, and takes the `caller` if that is to wait for it.
    /// Nobody waits for a hold that is long overdue, since it may be behind a write that waits.
    pub fn watch(&mut self, session: &Session, caller: &mut Option<Ticket>) {
        if self.lacks_a_hold(session) {
            let since = *self.watch.wanted_since.get_or_insert(session.turn.now);
            if session.turn.now - since < session.config.leases.read / 2 {
                self.watch.callers.extend(caller.take());
            }
        }
    }

    pub fn wants_a_hold(&self) -> bool {
        self.watch.wanted_since.is_some()
    }

    /// The hold cannot be logged, and reading must go on without it.
    pub fn stop_waiting_for_hold(&mut self, session: &mut Session) {
        let overdue = session.turn.now.earlier_by(session.config.leases.read / 2);
        self.watch.wanted_since.iter_mut().for_each(|since| *since = overdue.min(*since));
        self.watch.callers.drain(..).for_each(|it| session.turn.done(it, Ok(Answer::at(0))));
    }

    /// For when the file may have lost its cover without any revocation.
    pub fn watch_unless_cached(&mut self, session: &mut Session) {
        if !session.cache.has_inode(self.id) {
            self.watch(session, &mut None);
        }
    }

    /// Asks for the hold that is wanted, or tells those who wanted it that it has come.
    pub fn advance_watch(&mut self, session: &mut Session) {
        let Some(since) = self.watch.wanted_since else { return };
        if self.lacks_a_hold(session) && !self.guard.hopeless {
            if self.hold.is_none() && self.is_quiet() {
                self.acquire(session, None);
            }
            return;
        }
        // Writers may have come and gone meanwhile. A caller fetches the attributes itself, unless
        // it has waited so long that it may have given up.
        let is_late = session.turn.now - since >= session.config.leases.read / 4;
        if self.is_watching(session) && (self.watch.callers.is_empty() || is_late) {
            session.turn.effects.push(Effect::CatchUp(self.id, None));
        }
        self.watch.callers.drain(..).for_each(|it| session.turn.done(it, Ok(Answer::at(0))));
        self.watch = Watch::new(session);
    }

    /// Has the upper cache catch up if the file is covered again after a time when it was not.
    pub fn check_cover(&mut self, session: &mut Session) {
        if !self.is_watching(session) {
            return;
        }
        let until = if self.keeps_its_hold() {
            session.stay_in_touch_with_owner(self.id)
        } else {
            let Session { turn, links, cache, .. } = session;
            cache.inode(turn, links, self.id).map_or(Tick(0), |(_, until)| until)
        };
        let now = session.turn.now;
        if self.watch.covered_until <= now && now < until {
            session.turn.effects.push(Effect::CatchUp(self.id, None));
        }
        // An eviction breaks the link and ends the hold, and only a renewal would tell us that.
        if self.keeps_its_hold() && until == Tick(0) && self.watch.covered_until > until {
            self.renew(session);
        }
        self.watch.covered_until = until;
    }
}
