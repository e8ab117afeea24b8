//! Honouring the [`Delegation`]s that a shard of release 0.2.0 has granted. No later one grants any.
//!
//! They come with a takeover or a move during an upgrade. Their holders have already told programs of
//! the changes that they now send, so to refuse those would take answers back.

use baton_protocol::{
    AsyncCreate, Delegation, Entry, Error, Grant, Inode, Kind, Op, SessionId, Subdirectory,
    Timestamp, Token,
};

use crate::format::Key;
use crate::namespace::{Draft, plan};
use crate::state::{Edit, Hold};
use crate::waiting::Halt;

/// The latest date of a create. No ctime is ever lowered, and the latest of all dates could not be raised
/// either. Linux lets no clock be set within thirty years of that, so no honest date is changed.
const LATEST: Timestamp = Timestamp(i64::MAX - 20 * 365 * 24 * 3600 * 1_000_000_000);

impl Draft<'_> {
    /// Makes an unlink or a rename that a client has already made under its delegation.
    pub fn change_delegated(&mut self, op: &Op, session: SessionId) -> Result<(), Halt> {
        let dir = op.target();
        let (entry, grounds, removes) = match op {
            Op::Unlink { entry, grounds, .. } => (*entry, *grounds, true),
            Op::Rename(it) if it.from_dir == it.to_dir && it.replaced.is_none() => {
                (it.entry, it.grounds[0], false)
            }
            _ => return Err(Error::Invalid.into()),
        };
        let made =
            grounds.and_then(|it| it.made).filter(|_| entry.id != dir && entry.id.home() == dir);
        let (token, at) = made.ok_or(Error::Invalid)?;
        let grant = self.hold(dir, session, token)?.grant.filter(|it| it.delegation.is_some());
        if grant.is_none_or(|it| removes && !it.removes()) {
            return Err(Error::Expired.into());
        }
        self.wall = at.min(LATEST);
        self.steps(&plan(op)?)
    }

    /// See [`Delegation::FIRST_FLUSH_BYTES`].
    pub fn completes_a_create(&self, op: &Op, session: SessionId) -> Result<bool, Halt> {
        let Op::Flush(flush) = op else { return Ok(false) };
        let bytes = flush.extents.iter().fold(0, |sum: u64, it| sum.saturating_add(it.len));
        Ok(flush.attrs.is_some()
            && bytes <= Delegation::FIRST_FLUSH_BYTES
            && self.hold(flush.id, session, flush.token).is_ok_and(|it| it.delegation().is_some())
            && self.inode(flush.id)?.size == 0)
    }

    /// Makes an inode that a client has already created under its delegation. If the client asks for
    /// a hold on the file, that hold is called `token`.
    pub fn register(
        &mut self,
        create: &AsyncCreate,
        session: SessionId,
        token: Token,
    ) -> Result<(Entry, Option<Grant>), Halt> {
        let AsyncCreate { dir, ref name, ref new, ino, at, write, .. } = *create;
        let hold = self.hold(dir, session, create.token)?;
        let delegation = hold.delegation().filter(|_| dir.is_directory()).ok_or(Error::Invalid)?;
        // A file that has had the number may be gone by now, or be on its way to being freed.
        let index = delegation.index_of(ino).filter(|it| !hold.has_used(*it));
        let index = index.ok_or(Error::Invalid)?;
        // Its creator has shown these times already.
        self.wall = at.min(LATEST);
        if let Some(subdirectory) = create.subdirectory {
            return self.register_directory(create, (subdirectory, index), (session, hold), token);
        }
        let is_plain = new.kind == Kind::File || new.kind == Kind::Symlink && !write;
        if !is_plain || self.get::<Inode>(dir, Key::inode(dir.file(ino)))?.is_some() {
            return Err(Error::Invalid.into());
        }
        let entry = self.create(dir, name, new, ino)?;
        self.change.edits.push(Edit::InoUsed { id: dir, session, index });
        let mut hold = Hold::new(token);
        if write {
            hold.allow(0, true);
            hold.grant.iter_mut().for_each(|grant| grant.delegation = Some(delegation));
            self.set_hold(entry.id, session, Some(hold.clone()));
        }
        Ok((entry, hold.grant))
    }

    /// Its inode number has the place `index` in the delegation of `parent`.
    fn register_directory(
        &mut self,
        create: &AsyncCreate,
        (Subdirectory { serial, inos }, index): (Subdirectory, u16),
        (session, mut parent): (SessionId, Hold),
        token: Token,
    ) -> Result<(Entry, Option<Grant>), Halt> {
        if create.new.kind != Kind::Directory || !parent.take_serial(serial) {
            return Err(Error::Invalid.into());
        }
        let entry = Entry { id: create.id(), ino: create.ino, kind: Kind::Directory };
        let hold = parent.pass_inos_on(index, inos, token).filter(|_| entry.id.is_subtree());
        let mut hold = hold.ok_or(Error::Invalid)?;
        self.bear(create.dir, &create.name, &create.new, entry)?;
        let first = self.reserve_subdirectories(entry.id);
        hold.grant = parent.delegation().map(|it| Grant::with_subdirectories(it, first));
        let grant = hold.grant;
        self.set_hold(create.dir, session, Some(parent));
        self.set_hold(entry.id, session, Some(hold));
        Ok((entry, grant))
    }
}
