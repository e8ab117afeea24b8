//! Pages that can be stored into are **lent** to the upper cache only under the right to buffer.
//!
//! A dirty page is then one more buffered write. The right is exclusive and logged, so no other client
//! changes the file until it is released or has expired. It is released only after the pages have been
//! taken back and their stores committed. After an expiry their write-backs are refused.
//!
//! A lent page may only have been loaded from. So if the hold of a file ends with no other claim, the
//! loan has **lapsed**: changes go on waiting until the pages are back, and only a store expires the client.
//!
//! A file that keeps its writes cannot release the right, so it **gives way** to a truncate instead.
//! That would not cut a dirty page off. So it gives way only while no page is lent, and reconciles
//! before it lends another, which ends the offer.

use std::collections::BTreeSet;

use baton_protocol::Id;
use baton_protocol::message::Cap;
use baton_protocol::sabotage::{Defence, is_off};

use super::Files;
use super::file::{Change, File, Job};
use super::state::loan::{Borrower, Stage};
use crate::session::Session;
use crate::{Answer, Effect, Error, Stale, Ticket};

/// A loan lasts for at least this part of a read lease, since one instruction can need several pages.
const LOANS_PER_LEASE: u32 = 128;
/// No lapsed loan holds the client's changes up for more write leases than this.
const SLOW_RETURN_LEASES: u32 = 8;

impl Files {
    pub fn borrow_pages(&mut self, session: &mut Session, ticket: Ticket, id: Id, who: Borrower) {
        self.entry(session, id);
        session.requests.hurry(&mut session.turn, &mut session.links, id);
        self.update(session, id, |file, _| {
            file.loan.users += usize::from(who == Borrower::Write);
            file.loan.borrowers.push((ticket, who));
        });
    }

    pub fn note_stores(&mut self, session: &mut Session, id: Id) {
        self.update(session, id, File::note_stores);
    }

    pub fn has_lent_pages(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| {
            matches!(file.loan.stage, Stage::Out { .. }) && file.claim().is_some()
        })
    }

    /// Has every page taken back that can be stored into. Returns whether all are back.
    pub fn call_in_all_loans(&mut self, session: &mut Session) -> bool {
        let lent =
            Vec::from_iter(self.files.values().filter(|it| it.loan.has_fetched).map(|it| it.id));
        lent.iter().for_each(|id| self.update(session, *id, |it, _| it.loan.is_called_in = true));
        lent.is_empty()
    }

    pub fn is_taking_pages_back(&self, id: Id) -> bool {
        self.files.get(&id).is_some_and(|file| file.loan.is_returning())
    }

    pub fn pages_returned(&mut self, session: &mut Session, id: Id) {
        self.update(session, id, |file, session| {
            file.loan.users -= 1;
            if file.loan.is_returning() && file.loan.users == 0 {
                (file.loan.stage, file.loan.lapse) = (Stage::None, None);
                (file.loan.has_fetched, file.loan.is_called_in) = (false, false);
                for waiter in std::mem::take(&mut file.loan.after_return) {
                    file.flush_and_wait(session, waiter);
                }
            }
        });
    }

    /// Pages can outlast our copy of the inode, which a change of our own gives up. So they are
    /// dropped at each revocation, whatever is cached.
    pub fn withdraw_mappings(&self, session: &mut Session, cap: Cap) {
        let files = match cap {
            Cap::Inode(id) => self.files.range(id..=id),
            Cap::Home(_) => self.files.range(..),
            Cap::Name(..) | Cap::Times(_) => return,
        };
        let stale = BTreeSet::from_iter(session.cache.stale.iter().map(Stale::cap));
        for (&id, _) in files.filter(|(id, it)| cap.covers_inode(**id) && !it.writers.is_empty()) {
            if !stale.contains(&Cap::Inode(id)) {
                session.withdraw_from_upper_cache(id);
            }
        }
    }
}

impl File {
    /// Whether the right is to be released as soon as the pages are back.
    fn is_wanted_back(&self) -> bool {
        self.hold.as_ref().is_some_and(|hold| hold.recalled) && !self.is_kept()
    }

    fn note_stores(&mut self, session: &mut Session) {
        self.was_written |= self.loan.has_pages();
        self.has_lost_claim |= self.loan.lapse.is_some();
        session.has_expired |= self.has_lost_claim;
    }

    /// The take-back may be waiting for a write or a truncate of this file, which waits for its outcome.
    /// Without one it is only slow.
    pub fn give_up_on_lapsed_loan(&mut self, session: &mut Session) {
        let is_changing = !self.jobs.is_empty() || matches!(self.change, Some(Change::SetAttr(..)));
        let lease = session.config.leases.write;
        let patience = if is_changing { lease / 2 } else { lease * SLOW_RETURN_LEASES };
        if self.loan.lapse.is_some_and(|lapse| session.turn.reached(lapse.heard + patience)) {
            self.note_stores(session);
        }
    }

    pub fn advance_loan(&mut self, session: &mut Session) {
        if session.is_ending {
            // Write-backs borrow too, and must go on.
            let fetches = self.loan.borrowers.extract_if(.., |(_, who)| who.fetches());
            fetches.for_each(|(it, _)| session.turn.done(it, Err(Error::ShutDown)));
        }
        let has_right = self.keeps_its_buffer() && !self.is_abandoned && !self.writers.is_empty();
        let is_promised = std::mem::take(&mut self.loan.is_promised);
        let may_lend = has_right && (is_promised || !self.is_wanted_back());
        let least = session.config.leases.read / LOANS_PER_LEASE;
        if let Stage::Out { since } = self.loan.stage {
            let is_wanted = !may_lend || !self.loan.after_return.is_empty();
            if !has_right
                || self.loan.is_called_in
                || is_wanted && session.turn.reached(since + least)
            {
                self.loan.stage = Stage::Returning;
                self.loan.users += 1;
                session.turn.effects.push(Effect::TakePagesBack(self.id));
                if is_off(Defence::StoresGoFirst) {
                    self.loan.stage = Stage::None;
                }
            }
        }
        if self.loan.has_fetched && has_right && !self.loan.is_returning() {
            self.mark_lent_pages(session);
        }
        if self.loan.borrowers.is_empty() {
            return;
        }
        let fetches = self.loan.borrowers.iter().any(|(_, who)| who.fetches());
        if fetches && has_right && self.loan.has_pages() {
            self.mark_pages(session);
        }
        if self.is_grant_in_doubt(session) {
            self.renew_if_due(session);
        } else if !self.loan.has_pages()
            && may_lend
            && !self.may_be_cut_off()
            && !session.turn.write_lease.doubts_neighbours(session.turn.now)
        {
            if self.loan.has_given_way {
                self.reconcile_next();
            } else if (!fetches || self.mark_pages(session)) && self.secure_buffer(session) {
                self.loan.stage = Stage::Out { since: session.turn.now };
                if self.is_wanted_back() {
                    session.turn.wake_by(session.turn.now + least);
                }
            }
        }
        let has_writes = self.loan.borrowers.iter().any(|(_, who)| *who == Borrower::Write);
        self.was_written |= has_writes && self.loan.has_pages();
        let stage = self.loan.stage;
        // Without a writer of this generation, no write-back would be accepted.
        let needs_no_right = self.writers.is_empty();
        let may_fetch = self.may_lend_pages(session);
        let may_go = |(_, who): &mut (Ticket, Borrower)| match stage {
            _ if needs_no_right => true,
            _ if who.fetches() && !may_fetch => false,
            Stage::None => false,
            Stage::Out { .. } => true,
            Stage::Returning => matches!(who, Borrower::Write | Borrower::FetchBesideWrite),
        };
        for (ticket, who) in self.loan.borrowers.extract_if(.., may_go) {
            self.loan.has_fetched |= who.fetches() && stage != Stage::None;
            session.turn.done(ticket, Ok(Answer::at(0)));
        }
        let may_ask = self.change.is_none() && !self.is_abandoned;
        if may_ask && stage == Stage::None && !needs_no_right && !self.has_buffer() {
            self.acquire_alone(session);
        }
    }

    pub fn refuse_borrowers(&mut self, session: &mut Session, why: &Error) {
        self.loan.borrowers.drain(..).for_each(|(it, _)| session.turn.done(it, Err(why.clone())));
    }

    /// Whether the next job is a write-back that others may be waiting for.
    pub fn is_write_back_awaited(&self) -> bool {
        self.loan.has_pages()
            && matches!(self.jobs.front(), Some(Job::Write(_, write, _)) if write.is_of_a_mapping())
    }
}
