//! Buffered removals of files, under a delegation that [removes](baton_protocol::Grant::removes).
//!
//! They go as [buffered creates](super::async_creates) do: the name leaves the cache, its request is
//! sent unawaited, and until the answer nothing else that concerns the directory or the file follows.

use baton_protocol::message::Cap;
use baton_protocol::{Entry, Error as Refusal, Grounds, Id, Name, NameHash, Op, Tick, Timestamp};

use super::file::File;
use super::{Answered, Files};
use crate::Error;
use crate::requests::Purpose;
use crate::session::Session;

/// Such a delegation costs others their caches, so only a client that has removed this many files
/// in a row asks for one.
const RUN_MIN: u64 = 4;

/// The removals since the last create or pause.
#[derive(Clone, Copy)]
pub(super) struct Run {
    length: u64,
    last: Tick,
    /// Where the last were, and how many.
    dir: Id,
    there: u64,
}

impl Files {
    /// Returns whether the name is gone. `grounds` are those on which the caller has been allowed this.
    pub fn unlink_buffered(
        &mut self,
        session: &mut Session,
        (dir, name, entry): (Id, &Name, Entry),
        grounds: Option<Grounds>,
        at: Timestamp,
    ) -> bool {
        if !session.config.buffer_names || entry.id.home() != dir || !dir.is_subtree() {
            return false;
        }
        self.count_removal(session, dir);
        let free = self.files.get(&dir).filter(|it| it.removes() && it.takes_names(session));
        let Some(token) = free.and_then(|it| Some(it.hold.as_ref()?.token)) else { return false };
        let Session { turn, links, cache, .. } = session;
        if self.files.contains_key(&entry.id)
            || cache.name(turn, links, dir, name).is_none_or(|it| it.value != Some(entry))
            || cache.inode(turn, links, entry.id).is_none_or(|(it, _)| it.attr.nlink != 1)
        {
            return false;
        }
        let rules = cache.inode(turn, links, dir).map(|(it, _)| it.attr.rules());
        let stand = |rules: &_| grounds.is_none_or(|it| it.rules == *rules && it.owner.is_none());
        let Some(rules) = rules.filter(stand) else { return false };

        cache.change_name(dir, name, None, at);
        cache.revoke(Cap::Inode(entry.id));
        let grounds = Some(Grounds { rules, owner: None, made: Some((token, at)) });
        let op = Op::Unlink { dir, name: name.clone(), entry, grounds };
        session.ask_keeping(op, Purpose::AsyncUnlink);
        self.update(session, dir, File::name_is_on_its_way);
        true
    }

    /// Asks for the delegation once the run is long, and ever more rarely while that is refused.
    fn count_removal(&mut self, session: &mut Session, dir: Id) {
        let now = session.turn.now;
        let before = self.removing.filter(|it| now - it.last < session.config.leases.read / 4);
        let length = 1 + before.map_or(0, |it| it.length);
        let there = 1 + before.filter(|it| it.dir == dir).map_or(0, |it| it.there);
        self.removing = Some(Run { length, last: now, dir, there });
        if length >= RUN_MIN && there.is_power_of_two() {
            self.entry(session, dir);
            self.update(session, dir, |file, session| {
                if !file.removes() && file.is_quiet() && file.jobs.is_empty() {
                    file.acquire_alone(session);
                }
            });
        }
    }

    /// Whether a buffered removal of this file may be on its way.
    pub(super) fn may_be_unlinking(&self, session: &Session, id: Id) -> bool {
        session.requests.handled().contains_key(&Cap::Inode(id))
            && self.files.get(&id.home()).is_some_and(File::removes)
    }

    pub fn unlinked(&mut self, session: &mut Session, place: (Id, NameHash), answer: Answered) {
        let has_ended = matches!(answer, Err(Error::Refused(Refusal::Expired)));
        let error = answer.err().map(|error| match error {
            Error::Refused(Refusal::Expired | Refusal::Raced | Refusal::NotFound) => Error::Lost,
            error => error,
        });
        self.name_has_arrived(session, place, error, has_ended);
    }
}

impl File {
    fn removes(&self) -> bool {
        self.grant().is_some_and(|grant| grant.removes())
    }
}
