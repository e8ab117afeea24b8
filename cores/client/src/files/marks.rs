//! Keeps a [`Mark`] at the shard for all that a mount has accepted and not committed, so that a crash hides no loss.
//!
//! No write stays in the buffer, and no page is lent, before a mark that covers it is logged. The flush that
//! leaves nothing behind takes the bytes out again. A hold that has lost a write keeps its mark and gives its buffer up,
//! which turns the mark into a record.
//!
//! Each mark costs a commit, so only the first few of an open file are exact, and [habits](crate::habits) save some.

use std::ops::Range;

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{ByteRanges, Id, Mark, Op, Outcome};

use super::file::{Change, File};
use super::{Answered, Files, Write};
use crate::Error;
use crate::session::Session;

impl Files {
    /// Whether all that the mount has lost of the file is known. Stores into lent pages are not, until the last
    /// mapping has gone.
    pub fn are_losses_settled(&self, id: Id) -> bool {
        self.files.get(&id).is_none_or(|file| {
            let may_be_mapped = file.marking.has_recorded_pages && file.handles > 0;
            !(file.is_dirty() || file.loan.has_pages() || may_be_mapped)
        })
    }

    /// The upper cache has dropped stores. Returns whether a mark or a record covers them.
    pub fn lose_stores(&mut self, session: &mut Session, id: Id) -> bool {
        let mut is_marked = false;
        self.update(session, id, |file, session| {
            is_marked = match file.marking.has_pages() {
                true => file.lose_marked(session, &[]),
                false => file.marking.has_recorded_pages,
            };
        });
        is_marked
    }
}

impl File {
    /// Has the shard log a mark that covers the write, once no other change is in flight.
    pub fn mark_next_write(&mut self, session: &mut Session, bytes: Range<u64>, size: u64) {
        if let (Some(super::Job::Write(_, write, _)), None) = (self.jobs.front(), &self.change) {
            let first = self.marking.first_write(session, &bytes).filter(|_| size == 0);
            let is_one_of_many = !matches!(write, Write::At(..))
                || first.is_some_and(|it| session.habits.expects_a_stream(it));
            let reach = self.marking.reach(is_one_of_many, bytes, size);
            self.widen_mark(session, Some(reach), false);
        }
    }

    pub fn may_lend_pages(&self, session: &Session) -> bool {
        self.marking.has_pages() || !session.has_marks() || is_off(Defence::StoresAreMarked)
    }

    /// Returns whether pages may be lent. Otherwise it asks for that.
    pub fn mark_pages(&mut self, session: &mut Session) -> bool {
        if self.may_lend_pages(session) {
            return true;
        }
        if self.change.is_none() {
            self.widen_mark(session, None, true);
        }
        false
    }

    /// For pages that may have been lent while the cluster's level had no marks.
    pub fn mark_lent_pages(&mut self, session: &mut Session) {
        if self.marking.pages_refused_until <= session.turn.now {
            self.mark_pages(session);
        }
    }

    fn widen_mark(&mut self, session: &mut Session, bytes: Option<Range<u64>>, pages: bool) {
        let Some(origin) = session.config.origin else { return };
        let (since, version) =
            (session.config.on_the_machine(session.turn.now), session.requests.last().0 + 1);
        let blank = Mark { origin, since, version, bytes: ByteRanges::default(), has_pages: false };
        let old = self.marking.logged.clone().unwrap_or(blank);
        let (bytes, has_pages) = (old.bytes.with(bytes), old.has_pages || pages);
        self.send_mark(session, Mark { version, bytes, has_pages, ..old }, pages);
    }

    fn send_mark(&mut self, session: &mut Session, mark: Mark, for_pages: bool) {
        let token = self.hold.as_ref().expect("only a hold is marked").token;
        let mark = Box::new(mark);
        let op = Op::Mark { id: self.id, token, mark: mark.clone() };
        self.send(session, Change::Mark { mark, for_pages }, op);
    }

    /// A mark that no flush has blanked would become a record. Returns whether the release must wait for that.
    pub fn blank_mark_before_release(&mut self, session: &mut Session) -> bool {
        let logged = self.marking.logged.as_ref();
        let blank =
            logged.filter(|_| !self.marking.has_lost && !self.is_abandoned).map(Mark::blank);
        blank.map(|blank| self.send_mark(session, blank, false)).is_some()
    }

    pub fn mark_answered(
        &mut self,
        session: &mut Session,
        mark: Mark,
        for_pages: bool,
        answer: Answered,
    ) {
        let has_lapsed = match answer {
            Err(Error::Refused(baton_protocol::Error::PastGrant)) => true,
            // A level without marks says this too. To take a lapse for that would hide lost stores, so
            // pages get a second try.
            Err(Error::Refused(baton_protocol::Error::Invalid)) if !mark.is_blank() => {
                session.has_been_marked
                    || mark.bytes.is_empty()
                        && !std::mem::replace(&mut self.marking.has_retried, true)
            }
            _ => false,
        };
        if has_lapsed {
            // Whoever needs the grant asks anew.
            self.released(session, baton_protocol::Release::Buffer);
            self.hold.iter_mut().for_each(|it| it.grant = Some(baton_protocol::Grant::LAPSED));
            return;
        } else if mark.is_blank() {
            self.marking.logged = None;
            self.shown.ends_unless(false);
            if !answer.is_ok_and(|it| it.outcome == Outcome::Marked) {
                session.losses.mark_maybe_lost(self.id);
            }
            return;
        }
        match answer.as_ref().map(|it| &it.outcome) {
            Ok(Outcome::Marked) => {
                (self.marking.logged, self.marking.may_lack_bytes) = (Some(mark), false);
                self.marking.has_recorded_pages = false;
                session.has_been_marked = true;
            }
            Ok(_) | Err(Error::Refused(baton_protocol::Error::Invalid)) => {
                session.unmarked_until = session.turn.now + session.config.leases.write;
            }
            Err(why) if for_pages => {
                self.marking.pages_refused_until = session.turn.now + session.config.leases.read;
                self.refuse_borrowers(session, why);
            }
            Err(_) => {}
        }
        // A rival's recall has usually come meanwhile, and neither would ever get a page.
        self.loan.is_promised = for_pages;
        if !for_pages {
            self.show_answered(session, answer);
        }
    }

    /// These bytes are being dropped. Returns whether the mark covers them, and then has it recorded.
    pub fn lose_marked(&mut self, session: &mut Session, missing: &[Range<u64>]) -> bool {
        let covers = |mark: &Mark| mark.has_pages || missing.iter().all(|it| mark.bytes.covers(it));
        let is_marked = self.marking.logged.as_ref().is_some_and(covers);
        if is_marked {
            self.marking.has_lost = true;
            self.recall(session);
        }
        is_marked
    }

    /// The hold's buffer has gone, so the shard has recorded whatever was marked.
    pub fn mark_ended(&mut self, session: &mut Session) {
        self.marking.has_lost = false;
        if let Some(mark) = self.marking.logged.take() {
            self.marking.has_recorded_pages |= mark.has_pages;
            session.losses.mark_maybe_lost(self.id);
        }
    }
}
