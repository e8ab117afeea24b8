//! The birth of a [striped directory](baton_protocol::stripes), and the steps that keep its stripes like it.

use std::borrow::Cow;

use baton_protocol::stripes::Policy;
use baton_protocol::{
    AttrChange, Entry, Id, Ino, Inode, Kind, Name, NewInode, Presumed, XattrMode,
};

use super::Draft;
use crate::format::Key;
use crate::state::Step;
use crate::waiting::Halt;

/// What a create is about to make.
pub(super) struct Birth<'a> {
    pub entry: Entry,
    pub new: Cow<'a, NewInode>,
}

impl Draft<'_> {
    /// Chooses its id. A directory also inherits the policy of `dir`, which may stripe it.
    pub(super) fn birth<'a>(
        &mut self,
        (dir, name): (Id, &Name),
        new: &'a NewInode,
        ino: Ino,
    ) -> Result<Birth<'a>, Halt> {
        let (kind, mut new) = (new.kind, Cow::Borrowed(new));
        if kind != Kind::Directory {
            return Ok(Birth { entry: Entry { id: dir.file(ino), ino, kind }, new });
        }
        let striped =
            self.inherit_policy(dir, &mut new)?.filter(|it| self.may_stripe && it.covers(name));
        let id = match striped.and_then(|it| dir.striped_subdirectory(it.stripes, ino)) {
            Some(id) => id,
            None => self.next_subdirectory(dir, ino)?,
        };
        Ok(Birth { entry: Entry { id, ino, kind }, new })
    }

    pub(super) fn inherit_policy(
        &self,
        dir: Id,
        new: &mut Cow<NewInode>,
    ) -> Result<Option<Policy>, Halt> {
        let policy = self.get(dir, Key::Directory)?.as_ref().and_then(Policy::of);
        Ok(policy.filter(|_| self.heeds_policies).inspect(|it| it.bequeath(new.to_mut())))
    }

    pub(super) fn put_stripes(&mut self, dir: Id, inode: &Inode) {
        for stripe in dir.stripes() {
            self.put_new(stripe, &Inode { parent: Some(dir), size: 0, ..inode.clone() });
        }
    }

    /// Takes a [`Step::SetAttr`].
    pub fn set_attr_of_copy(&mut self, id: Id, change: &AttrChange) -> Result<(), Halt> {
        let mut change = change.clone();
        // The directory's own part has the conditions, so a change also mends a copy that has gone back.
        if id.is_stripe() {
            change.presumed = Presumed::default();
            change.xattr.iter_mut().for_each(|(_, _, mode)| *mode = XattrMode::Any);
        }
        self.set_attr(id, &change)?;
        let mut inode = self.inode(id)?;
        let replaces_mtime = change.mtime.is_some() && !change.is_touch;
        // A removed directory changes without its stripes, whose mtimes count until its number passes theirs.
        inode.data_version += u64::from(inode.nlink > 0 || replaces_mtime);
        if id.is_stripe() {
            inode.count_change_of_attributes(replaces_mtime);
        }
        self.set_inode(id, &inode);
        Ok(())
    }
}

/// The same step for a directory and each of its stripes, if it has any.
pub(super) fn throughout(dir: Id, step: Step) -> impl Iterator<Item = (Id, Step)> {
    std::iter::once(dir).chain(dir.stripes()).map(move |id| (id, step.clone()))
}

pub(super) fn setting(change: &AttrChange) -> Step {
    Step::SetAttr { change: Box::new(change.clone()), is_touch: change.is_touch }
}

/// An empty change of its attributes, if it is striped. That raises its ctime, and shows whoever is reading its
/// stripes one by one that they may not fit together.
pub(super) fn restamping(dir: Id) -> impl Iterator<Item = (Id, Step)> {
    let step = dir.is_striped().then(|| setting(&AttrChange::default()));
    step.into_iter().flat_map(move |step| throughout(dir, step))
}
