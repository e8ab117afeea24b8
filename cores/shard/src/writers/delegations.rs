//! Holds that let a client buffer every change to one directory's home. See [`Delegation`].

use baton_protocol::message::Cap;
use baton_protocol::{
    Delegation, Entry, Error, Grant, Id, Ino, Inode, Name, NewInode, Seq, SessionId, Token,
};

use crate::context::Context;
use crate::format::Key;
use crate::namespace::Draft;
use crate::state::{Call, Hold};
use crate::waiting::Halt;

/// With more holds or intents than this below a directory, nobody looks through them for a rival.
const RIVALS_SEARCHED: usize = 4096;

impl Draft<'_> {
    /// The session's delegation of `dir`, and the token of its hold.
    pub fn delegation(&self, dir: Id, session: SessionId) -> Result<(Token, Delegation), Error> {
        let hold = self.own.holds.get(&(dir, session)).filter(|hold| !hold.is_evicted);
        hold.and_then(|hold| Some((hold.token, hold.delegation()?))).ok_or(Error::Expired)
    }

    /// Delegates a directory that exists, unless somebody else is at work in its home. Other
    /// clients lose what they cache of the home.
    pub fn delegate(
        &mut self,
        (dir, session): (Id, SessionId),
        token: Token,
        delegation: Delegation,
    ) -> Result<Option<Grant>, Halt> {
        if !dir.is_subtree() || self.inode(dir)?.nlink == 0 || self.has_rival(dir, session) {
            return Err(Error::Raced.into());
        }
        let first_subdirectory = self.reserve_subdirectories(dir, Delegation::SUBDIRECTORIES)?;
        self.end(Cap::Home(dir));
        let hold = Hold::delegating(token, Delegation { first_subdirectory, ..delegation });
        self.set_hold(dir, session, Some(hold.clone()));
        Ok(hold.grant)
    }

    /// Delegates a directory that this draft has made.
    pub fn delegate_new(
        &mut self,
        (dir, session): (Id, SessionId),
        token: Token,
        of: Delegation,
    ) -> Option<Grant> {
        self.reserve_first_subdirectories(dir, Delegation::SUBDIRECTORIES);
        let hold = Hold::delegating(token, of.inherited());
        self.set_hold(dir, session, Some(hold.clone()));
        hold.grant
    }

    /// Whether another session may write in the home, or a transaction has won an intent there.
    /// Neither would stop to recall a delegation.
    fn has_rival(&self, dir: Id, session: SessionId) -> bool {
        let holds = self.own.holds.range((dir, SessionId(0))..);
        let holds = holds.map(|((id, of), hold)| (*id, *of != session && hold.grant.is_some()));
        let first = Call { session: SessionId(0), seq: Seq(0) };
        let intents = self.own.intents.range((dir, first)..).map(|((id, _), _)| (*id, true));
        let finds_one = |claims: &mut dyn Iterator<Item = (Id, bool)>| {
            let mut below = claims.take_while(|(id, _)| id.is_under(&dir)).enumerate();
            below.any(|(count, (id, is_rival))| {
                self.budget.charge_turn(1);
                count == RIVALS_SEARCHED || is_rival && id.home() == dir
            })
        };
        finds_one(&mut { holds }) || finds_one(&mut { intents })
    }

    /// Makes what a client has already created under its delegation of `dir`.
    pub fn create_delegated(
        &mut self,
        (dir, name): (Id, &Name),
        new: &NewInode,
        entry: Entry,
        (session, token, delegation): (SessionId, Token, Delegation),
    ) -> Result<(), Halt> {
        let Entry { id, ino, kind } = entry;
        let is_unused = match kind == baton_protocol::Kind::Directory {
            _ if !dir.is_directory() || kind != new.kind || !delegation.has_ino(ino) => false,
            true => {
                delegation.subdirectories().contains(&id.serial())
                    && id.is_subtree()
                    && id == dir.subdirectory(id.serial(), ino)
                    && self.own.holds_on(id).next().is_none()
                    && self.get::<()>(dir, Key::child(id))?.is_none()
            }
            false => id == dir.file(ino) && self.get::<Inode>(dir, Key::inode(id))?.is_none(),
        };
        if !is_unused {
            return Err(Error::Invalid.into());
        }
        self.create_as(dir, name, new, entry)?;
        if id.is_directory() {
            self.delegate_new((id, session), token, delegation);
        }
        Ok(())
    }

    /// Ends a delegation whose holder has used no serial from `next_subdirectory` on. Taking the rest
    /// back keeps ids short.
    pub fn end_delegation(
        &mut self,
        (dir, session): (Id, SessionId),
        hold: &Hold,
        next_subdirectory: u64,
    ) -> Result<(), Halt> {
        if let Some(reserved) = hold.delegation().map(|it| it.subdirectories())
            && reserved.contains(&next_subdirectory)
        {
            self.return_subdirectories(dir, next_subdirectory..reserved.end)?;
        }
        self.set_hold(dir, session, None);
        Ok(())
    }
}

/// The delegation that a request would be given now. Its inode numbers follow the one that a create
/// in the same request would draw.
pub fn next_delegation(cx: &Context, root: bool) -> Delegation {
    let first_ino = Ino::drawn(cx.config.id, cx.state.inos_drawn + 2);
    Delegation { first_ino, first_subdirectory: 1, root }
}
