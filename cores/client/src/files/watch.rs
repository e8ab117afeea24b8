//! Keeps an open file's writers aware of this client.
//!
//! A kernel goes on using an open file's size and pages without asking. So a file that is open in
//! an upper cache must be *covered*: by a capability, which a writer has to revoke, or by a hold,
//! which makes a writer's sync wait until the cache has caught up. For as long as it has neither, we
//! keep telling the shard that we are watching, which does as a hold does. Each counts only while the
//! file's shard hears from us. After any time without cover, the cache catches up by itself.
//!
//! A client without an upper cache says so too, though it is in no hurry for a hold. Otherwise a writer
//! could have a removed file freed under it, to be rid of its kept writes.

use std::ops::Range;

use baton_protocol::message::ToShard;
use baton_protocol::{Error as Refusal, Id, Op, Release, Tick, Token, shorten_for_drift};

use super::Files;
use super::file::{Change, File};
use super::state::watch::{Warning, Watchers};
use crate::requests::Purpose;
use crate::session::Session;
use crate::{Answer, Effect, LinkId, Ticket};

/// Every kernel's pages are a multiple of this.
const PAGE: u64 = 4096;

impl Files {
    /// See [`Core::tether`](crate::Core::tether).
    pub fn tether(&self, session: &mut Session, id: Id, ticket: Ticket) {
        let file = self.files.get(&id).filter(|it| it.keeps_its_hold());
        match file.and_then(|it| it.hold.as_ref()) {
            Some(hold) => session.ask(Op::Tether { id, token: hold.token }, Purpose::Call(ticket)),
            None => session.turn.done(ticket, Err(Refusal::Raced.into())),
        }
    }

    pub fn tethered(&mut self, id: Id, token: Token) {
        self.files.entry(id).and_modify(|file| file.watch.tether = Some(token));
    }

    /// See [`Core::tethered_until`](crate::Core::tethered_until).
    pub fn tethered_until(&self, session: &Session, id: Id) -> Option<Tick> {
        let hold = self.files.get(&id).filter(|it| it.is_tethered())?.hold.as_ref()?;
        Some(hold.confirmed + shorten_for_drift(session.config.leases.write))
    }
}

impl File {
    /// Such a hold is kept until the file is closed.
    pub fn is_tethered(&self) -> bool {
        self.keeps_its_hold() && self.hold.as_ref().map(|it| it.token) == self.watch.tether
    }

    /// A mapping asks nothing before it fails beyond its kernel's last page. So other kernels must be told of
    /// a write that begins a new one, and no size that they are told may ever be lost.
    pub fn must_show_watchers(&self, size: u64, end: u64) -> bool {
        self.watchers != Watchers::None && end.div_ceil(PAGE) > size.div_ceil(PAGE)
    }

    /// After a read lease the shard may have let a reader pass us without a word.
    pub fn must_warn_watchers(&self, session: &Session) -> bool {
        let (Warning { asked, spent }, lease) = (&self.warning, session.config.leases.read);
        self.watchers != Watchers::None
            && (asked <= spent || *asked + shorten_for_drift(lease) <= session.turn.now)
    }

    /// A reader passes a silent writer without a word. So after any gap in our lease the file counts as
    /// watched, until the answer to a later flush says that it is not.
    pub fn presume_watchers_after_silence(&mut self, session: &Session) {
        let (now, until) = (session.turn.now, self.heard_until(session));
        let may_be_passed = self.has_buffer();
        let Some(hold) = self.hold.as_mut().filter(|_| may_be_passed) else { return };
        if hold.audible_until <= now {
            (self.watchers, self.warning.spent) = (Watchers::Announced, now);
        }
        hold.audible_until = hold.audible_until.max(until);
    }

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

    pub fn is_open_without_a_hold(&self) -> bool {
        self.handles > 0 && !self.id.is_directory() && !self.keeps_its_hold()
    }

    fn lacks_a_hold(&self, session: &Session) -> bool {
        session.config.has_upper_cache && self.is_open_without_a_hold()
    }

    /// Tells the shard that the file is open, if neither a hold nor a revocation would.
    pub fn say_it_is_open(&mut self, session: &mut Session) {
        let Session { turn, links, cache, .. } = session;
        if self.is_open_without_a_hold() && cache.inode(turn, links, self.id).is_none() {
            self.keep_watching(session);
        }
    }

    /// Has the file take a hold as soon as it can, and takes the `caller` if that is to wait for it.
    /// Nobody waits for a hold that is long overdue, since it may be behind a write that waits.
    pub fn watch(&mut self, session: &mut Session, caller: &mut Option<Ticket>) {
        if self.lacks_a_hold(session) {
            let since = *self.watch.wanted_since.get_or_insert(session.turn.now);
            if session.turn.now - since < session.config.leases.read / 2 {
                self.watch.callers.extend(caller.take());
            }
            self.keep_watching(session);
        }
    }

    pub fn say_watching(&mut self, session: &mut Session, link: LinkId) {
        session.turn.send(link, ToShard::Watching { id: self.id });
        self.watch.said = Some((link, session.turn.now));
    }

    /// Says that we are watching, unless the file's shard has just heard that. A hold may be long in
    /// coming, or be refused.
    fn keep_watching(&mut self, session: &mut Session) {
        let Some(link) = session.links.current(session.requests.map.owner(self.id)) else { return };
        let lately = |at| session.turn.now < at + session.config.leases.read / 4;
        if !self.watch.said.is_some_and(|(to, at)| to == link && lately(at)) {
            self.say_watching(session, link);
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
        self.say_it_is_open(session);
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
        self.watch.wanted_since = None;
    }

    /// See [`Core::cover`](crate::Core::cover).
    pub fn cover(&mut self, session: &mut Session) -> Option<Range<Tick>> {
        self.check_cover(session);
        self.is_watching(session).then(|| self.watch.cover.clone())
    }

    /// Has the upper cache catch up if the file is covered again after a time when it was not.
    pub fn check_cover(&mut self, session: &mut Session) {
        if !self.is_watching(session) {
            return;
        }
        let (now, was_until) = (session.turn.now, self.watch.covered_until);
        let until = match self.keeps_its_hold() {
            true => {
                self.stay_in_touch_with_sponsor(session);
                self.heard_until(session)
            }
            false => self.cover_without_a_hold(session),
        };
        // The upper cache begins to drop its pages well before the cover ends.
        if until - now < session.config.leases.read * 5 / 8 {
            self.need_leases(session);
        }
        if was_until <= now && now < until {
            session.turn.effects.push(Effect::CatchUp(self.id, None));
            if self.watch.cover.end <= now {
                self.watch.cover.start = now;
            }
        }
        // An eviction breaks the link and ends the hold, and only a renewal would tell us that.
        if self.keeps_its_hold() && until == Tick(0) && was_until > until {
            self.renew(session);
        }
        self.watch.covered_until = until;
        self.watch.cover.end = self.watch.cover.end.max(until);
    }

    fn cover_without_a_hold(&mut self, session: &mut Session) -> Tick {
        let Session { turn, links, cache, .. } = session;
        if let Some((_, until)) = cache.inode(turn, links, self.id) {
            return until;
        }
        self.keep_watching(session);
        if self.watch.refused_by.is_some_and(|it| it != session.requests.map.owner(self.id)) {
            // The map is only a hint, and any shard renews a lease. Asking for a hold again finds the owner.
            self.guard.hopeless = false;
            return Tick(0);
        }
        let heard_until = session.stay_in_touch_with_owner(self.id);
        let lease = shorten_for_drift(session.config.leases.read);
        self.watch.said.map_or(Tick(0), |(_, at)| heard_until.min(at + lease))
    }
}
