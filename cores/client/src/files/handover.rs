//! The files of a client that is handed over.

use baton_protocol::sabotage::{Defence, is_off};
use baton_protocol::{Tick, shorten_for_drift};

use super::Files;
use super::file::File;
use super::openings::Opening;
use super::state::watch::Watchers;
use crate::estate::{FileEstate, HoldEstate, OpeningEstate};
use crate::session::Session;
use crate::{Handle, OpenFile};

impl File {
    /// Without the right to buffer it has no mark, and no page of it is lent.
    fn can_be_handed_over(&self) -> bool {
        let is_idle = self.is_quiet() && self.jobs.is_empty() && !self.is_kept();
        is_idle && self.loan.is_idle() && !self.has_buffer() && !self.is_abandoned
            || is_off(Defence::HoldersComeToRest)
    }

    fn bequeath(&self) -> FileEstate {
        let hold = self.hold.as_ref().map(|it| HoldEstate {
            token: it.token,
            grant: it.grant,
            confirmed: it.confirmed.0,
        });
        FileEstate {
            id: self.id,
            hold,
            locks: self.locks.0.clone(),
            was_written: self.was_written,
            has_recorded_pages: self.marking.has_recorded_pages,
            last_block: self.last_block,
            author: self.author,
        }
    }

    fn inherit(&mut self, session: &mut Session, estate: FileEstate) {
        if let Some(HoldEstate { token, grant, confirmed }) = estate.hold {
            self.held(session, token, Tick(confirmed), grant);
        }
        if let Some(hold) = &mut self.hold {
            // A renewal finds its sponsor.
            (hold.renewed, hold.ask_buffer_at) = (Tick(0), Tick(0));
        }
        (self.locks.0, self.was_written) = (estate.locks, estate.was_written);
        self.locks.0.retain(|_| !is_off(Defence::HeirsKeepTheLocks));
        self.marking.has_recorded_pages = estate.has_recorded_pages;
        (self.last_block, self.author) = (estate.last_block, estate.author);
        self.watchers = Watchers::Announced;
        self.watch.lapse();
    }
}

impl Files {
    /// Has every right to buffer given up. Returns whether all files are at rest already.
    pub fn come_to_rest(&mut self, session: &mut Session) -> bool {
        let busy = self.files.values().filter(|it| !it.can_be_handed_over()).map(|it| it.id);
        let busy = Vec::from_iter(busy);
        busy.iter().for_each(|id| self.update(session, *id, File::recall));
        busy.is_empty()
    }

    /// No shard can have ended a hold before then. One that is no claim may still keep a file that has no name.
    pub fn held_until(&self, session: &Session) -> Option<Tick> {
        let confirmed = self.files.values().filter_map(|it| Some(it.hold.as_ref()?.confirmed));
        Some(confirmed.min()? + shorten_for_drift(session.config.leases.write))
    }

    pub fn bequeath(
        &self,
        session: &Session,
        handles: &[Handle],
    ) -> Option<(Vec<FileEstate>, Vec<OpeningEstate>)> {
        let files = self.files.values().map(|it| it.can_be_handed_over().then(|| it.bequeath()));
        let openings = handles.iter().map(|it| self.handles.get(it)?.bequeath(session, *it));
        Some((files.collect::<Option<_>>()?, openings.collect::<Option<_>>()?))
    }

    pub fn inherit(
        &mut self,
        session: &mut Session,
        files: Vec<FileEstate>,
        openings: Vec<OpeningEstate>,
    ) {
        for estate in openings {
            let OpeningEstate { handle, id, permit, .. } = estate;
            self.last_handle = self.last_handle.max(handle.0);
            self.handles.insert(handle, Opening::inherit(&estate));
            self.bind(session, handle, id);
            permit
                .into_iter()
                .for_each(|it| session.requests.keep_permit(OpenFile { id, handle }, it));
        }
        for estate in files {
            let id = estate.id;
            self.entry(session, id);
            // No revocation may be acknowledged before the upper cache has dropped its pages.
            session.withdraw_from_upper_cache(id);
            self.update(session, id, |file, session| file.inherit(session, estate));
        }
    }
}
