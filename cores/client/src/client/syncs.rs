//! What syncs, renames and operators are told of writes that are [lost](crate::losses), kept or
//! [answered early](crate::unsettled).

use std::ops::Range;

use baton_protocol::witness::LogMark;
use baton_protocol::{Id, ShardId};

use super::{Core, Moment};
use crate::losses::Missing;
use crate::session::Session;
use crate::{Effect, Error, Handle, Ticket, Unstored};

impl Core {
    /// For `close`: fails if the handle's next `fsync` is already bound to.
    pub fn check_writes(&mut self, handle: Handle) -> Result<(), Error> {
        self.files.check_writes(&self.session, handle)
    }

    /// What `fsync` reports, once the file's writes are committed or lost.
    pub fn report_loss(&mut self, handle: Handle) -> Result<(), Error> {
        let id = self.files.report_loss(&self.session, handle)?;
        self.check_complete(id)
    }

    /// Fails if the file lacks a write that has been lost.
    pub fn check_complete(&self, id: Id) -> Result<(), Error> {
        self.session.losses.check(id)
    }

    /// Fails if the client has lost track of which files are incomplete.
    pub fn check_losses_are_known(&self) -> Result<(), Error> {
        self.session.losses.has_overflowed()
    }

    /// Fails once for any losses since the last time, whether or not they have been repaired.
    pub fn report_any_loss(&mut self) -> Result<(), Error> {
        self.session.losses.report_anywhere()
    }

    /// The incomplete files that follow `after`, in order.
    pub fn incomplete_files(&self, after: Option<Id>) -> impl Iterator<Item = Id> {
        self.session.losses.after(after)
    }

    /// The incomplete files and directories that lack a change of their attributes.
    pub fn lacking_attributes(&self) -> Vec<Id> {
        self.session.losses.lacking_attributes().collect()
    }

    /// Takes so many of the files of which their shards must be told whether they lack a lost write.
    pub fn take_unrecorded_losses(&mut self, most: usize) -> Vec<(Id, bool)> {
        self.session.losses.take_unrecorded(most)
    }

    /// The shard could not be told.
    pub fn loss_is_unrecorded(&mut self, id: Id) {
        self.session.losses.doubt_record(id);
    }

    /// The files with a flush from before an expiry. Only its answer will say whether it is lost.
    pub fn in_flight_at_expiry(&self) -> Vec<Id> {
        self.files.in_flight_at_expiry()
    }

    /// The incomplete files, and then those whose writes are being kept.
    pub fn unstored(&self) -> Vec<Unstored> {
        self.session.losses.list().chain(self.files.kept().filter(|_| !self.has_stopped)).collect()
    }

    /// No effect is carried out any more, so whatever is unstored is lost. Returns whether that is news.
    pub fn stop(&mut self) -> bool {
        let is_news = !std::mem::replace(&mut self.has_stopped, true);
        if is_news {
            self.files.note_all_as_lost(&mut self.session);
        }
        is_news
    }

    /// The file has no name any more. Unless it is open here, nobody can miss what it lacks.
    pub fn forget_loss(&mut self, id: Id) {
        if !self.files.is_open(id) {
            self.session.losses.forget(id);
        }
    }

    /// A person accepts these files as they are, so they are no longer incomplete.
    pub fn acknowledge_losses(&mut self, files: &[Id]) {
        self.session.losses.acknowledge(files);
    }

    /// The upper cache has dropped writes of its own, which their callers believe to be made.
    pub fn lost_above(&mut self, id: Id, bytes: Range<u64>, why: &Error) {
        self.session.lose(id, why, vec![Missing::Bytes(bytes)]);
    }

    /// A program has stored into these bytes, and a [`Write::Back`](crate::Write::Back) through the
    /// handle has written them. That makes up for whatever was lost there.
    pub fn stored(&mut self, handle: Handle, bytes: Range<u64>) {
        if let Ok(id) = self.files.check_generation(&self.session, handle) {
            self.session.losses.repair(id, Missing::Bytes(bytes));
        }
    }

    /// Whether the file's owner has stored all that it had done when a sync `began`. It has if it
    /// has committed a flush that was asked for since then.
    pub fn owner_has_stored(&self, id: Id, Moment(began): Moment) -> bool {
        self.session.unsettled.has_flushed(id, began)
    }

    /// Whether a buffered rename or unlink of the file has yet to be answered.
    pub fn is_relinking(&self, id: Id) -> bool {
        self.files.relinking.contains(&id)
    }

    /// The directories of which others may show times from before a change of ours.
    pub fn changed_directories(&mut self) -> Vec<Id> {
        self.session.changed.lately(self.session.turn.now)
    }

    /// Done once every early reply so far is known to be stored. Fails if one of them is lost.
    ///
    /// The shard of a file that the caller is `flushing` is not asked before [`Core::inquire`].
    pub fn settle(&mut self, ticket: Ticket, flushing: Option<Id>) {
        let session = &mut self.session;
        let owner = flushing.map(|id| session.requests.map.owner(id));
        session.unsettled.settle(&mut session.turn, &mut session.links, ticket, owner);
        if session.unsettled.has_syncs() {
            session.turn.wake_by(session.turn.now + session.config.leases.read / 4);
        }
    }

    /// Asks whichever shards this [`Core::settle`] is still waiting for.
    pub fn inquire(&mut self, ticket: Ticket) {
        let Session { turn, links, unsettled, .. } = &mut self.session;
        unsettled.inquire(turn, links, ticket, None);
    }

    /// A hold that was lost with early replies is found to have expired when it is next used.
    pub(super) fn settled(&mut self, shard: ShardId, kept: LogMark, is_final: bool) {
        let session = &mut self.session;
        let lost = session.unsettled.settled(&mut session.turn, shard, kept, is_final);
        let Some(lost) = lost else { return };
        session.turn.stats.lost_answers += 1;
        session.turn.effects.push(Effect::AnswersLost { shard });
        session.cache.clear();
        // The records of the lost changes are lost too, and their targets may have moved anywhere.
        let Session { turn, links, requests, .. } = session;
        links.all().for_each(|link| requests.tell_of_voided(turn, link));
        session.losses.record_unplaced(&Error::Lost);
        self.files.fail_next_syncs(&Error::Lost);
        for (id, missing) in lost {
            session.losses.record(id, &Error::Lost, [missing]);
        }
    }
}
