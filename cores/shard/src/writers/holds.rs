//! What requests do to holds, as functions over a [`Draft`].

use baton_protocol::message::Cap;
use baton_protocol::{
    Error, Extent, FILE_SIZE_MAX, Flush, Grant, Id, Kind, Lock, LockKind, LockMode, Outcome,
    Release, SessionId, Token,
};

use crate::namespace::Draft;
use crate::state::{Edit, Hold, Role};
use crate::waiting::Halt;

/// The edits that take all of a hold's locks away.
fn unlocking((id, session): (Id, SessionId), hold: &Hold) -> Vec<Edit> {
    let whole = |it: &Lock| Lock { mode: LockMode::Unlock, first: 0, last: u64::MAX, ..*it };
    let mut unlocks = Vec::from_iter(hold.locks.iter().map(whole));
    unlocks.sort_by_key(|it| (it.owner, it.kind == LockKind::Flock));
    unlocks.dedup_by_key(|it| (it.owner, it.kind));
    unlocks.into_iter().map(|lock| Edit::Lock { id, session, lock }).collect()
}

impl Draft<'_> {
    /// The session's hold on `id`, if it is still the one called `token`.
    pub fn hold(&self, id: Id, session: SessionId, token: Token) -> Result<Hold, Error> {
        let hold = self.own.holds.get(&(id, session));
        hold.filter(|hold| hold.token == token && !hold.is_evicted).cloned().ok_or(Error::Expired)
    }

    /// A hold's locks stay as they are, for as long as it keeps its token.
    pub fn set_hold(&mut self, id: Id, session: SessionId, hold: Option<Hold>) {
        let hold = hold.map(|hold| Hold { locks: Vec::new(), ..hold });
        self.change.edits.push(Edit::Hold { id, session, hold });
    }

    pub fn set_shown(&mut self, id: Id, session: SessionId, is_shown: bool) {
        self.change.edits.push(Edit::Shown { id, session, is_shown });
    }

    /// An evicted hold lasts only for the sake of its locks, and their holder may still give those up.
    pub fn release(
        &mut self,
        key @ (id, session): (Id, SessionId),
        token: Token,
        release: Release,
    ) -> Result<(), Error> {
        let hold = self.own.holds.get(&key).filter(|it| it.token == token && !it.locks.is_empty());
        match hold.filter(|hold| hold.is_evicted && release == Release::Hold) {
            Some(evicted) => self.change.edits.extend(unlocking(key, evicted)),
            None => self.set_hold(id, session, self.hold(id, session, token)?.released(release)),
        }
        Ok(())
    }

    /// A hold's blocks commit in order. That tells a late copy of a block that has been overwritten
    /// and collected from a block that is yet to be committed, so that the copy can be deleted.
    pub fn commit_blocks(
        &mut self,
        flush: &Flush,
        session: SessionId,
        hold: &mut Hold,
    ) -> Result<(), Error> {
        let numbers = || flush.extents.iter().filter_map(Extent::block).map(|block| block.number);
        let Some(last) = numbers().max() else { return Ok(()) };
        if numbers().any(|number| number < hold.next_block) {
            return Err(Error::Invalid);
        }
        hold.next_block = last.checked_add(1).ok_or(Error::Invalid)?;
        self.change.edits.push(Edit::NextBlock { id: flush.id, session, number: hold.next_block });
        Ok(())
    }

    /// Takes or widens a hold. Any other session's buffer must have been recalled by now.
    pub fn acquire(
        &mut self,
        (id, session): (Id, SessionId),
        mut hold: Hold,
        write_to: Option<u64>,
        to_keep: bool,
        has_a_crowd: bool,
    ) -> Result<Option<Grant>, Halt> {
        let kind = self.inode(id)?.kind;
        if let Some(write_to) = write_to {
            match kind {
                Kind::File if write_to > FILE_SIZE_MAX => return Err(Error::TooLarge.into()),
                Kind::File => {}
                _ => return Err(Error::Invalid.into()),
            }
            let is_alone =
                self.own.holds.in_role(Role::Writes, id, self.budget).all(|(of, _)| of == session);
            // Each read of the crowd's would wait for the writer. So that writes through, until it asks again.
            let is_put_off = has_a_crowd && hold.usable_grant().is_none();
            let may_buffer = is_alone && !is_put_off || to_keep || hold.buffers();
            if may_buffer {
                self.end(Cap::Inode(id));
            }
            hold.allow(write_to, may_buffer);
        }
        let grant = hold.grant;
        self.set_hold(id, session, Some(hold));
        Ok(grant)
    }

    /// Fails if the session must first hear of a truncate that has overtaken its buffer.
    pub fn check_reconciled(&self, id: Id, session: SessionId) -> Result<(), Error> {
        let hold = self.own.holds.get(&(id, session));
        hold.and_then(|hold| hold.truncated_to).map_or(Ok(()), |_| Err(Error::Truncated))
    }

    /// Notes that a truncate to `size` comes after all that this writer has buffered.
    pub fn overtake(&mut self, id: Id, writer: SessionId, size: u64) {
        if let Some(hold) = self.own.holds.get(&(id, writer)) {
            let truncated_to = Some(hold.truncated_to.map_or(size, |other| other.min(size)));
            self.set_hold(id, writer, Some(Hold { truncated_to, ..hold.clone() }));
        }
    }

    /// Tells a holder what has overtaken its buffer. `is_unused` if nobody is known to have the
    /// file open. See [`Op::Reconcile`](baton_protocol::Op::Reconcile).
    pub fn reconcile(
        &mut self,
        (id, session): (Id, SessionId),
        token: Token,
        is_unused: bool,
    ) -> Result<Outcome, Halt> {
        let mut hold = self.hold(id, session, token)?;
        let is_alone = self.own.holds.on(id, self.budget).all(|(of, _)| of == session);
        // Only a writer can be keeping writes. Anybody may take a hold without a grant.
        let may_free = is_unused && is_alone && hold.usable_grant().is_some();
        if let Some(size) = hold.truncated_to.take() {
            self.set_hold(id, session, Some(hold));
            Ok(Outcome::Truncated { size })
        } else if may_free && !id.is_directory() && self.own.orphans.contains_key(&id) {
            self.reap(id, false)?;
            Ok(Outcome::Removed)
        } else {
            Ok(Outcome::Done)
        }
    }
}
