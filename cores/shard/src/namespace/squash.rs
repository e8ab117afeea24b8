//! What a client that may not be root is refused, so that it can plant nothing that would act as
//! root on another machine. All other permissions are its mount's to check.

use baton_protocol::{AttrChange, Error, FILE_CAPABILITIES, Inode, Kind, NewInode, Op, RootCheck};

use super::draft::Draft;
use crate::waiting::Halt;

/// A client is believed about its groups, and an ACL's mask shows as the group's bits.
pub fn only_root_may_write(inode: &Inode) -> bool {
    inode.uid == 0 && inode.mode & 0o022 == 0
}

impl Draft<'_> {
    /// Refuses an operation that needs root, judging by its target. The directory that a rename
    /// leads to may be elsewhere, and is judged by a
    /// [`Step::Unprivileged`](crate::state::Step::Unprivileged).
    pub fn check_without_root(&self, op: &Op) -> Result<(), Halt> {
        let target_is = |is: fn(&Inode) -> bool| match self.inode(op.target()) {
            // The operation itself reports a missing target, with the right error.
            Err(Halt::Refuse(Error::Stale)) => Ok(false),
            inode => inode.map(|inode| is(&inode)),
        };
        let denies = |new: &NewInode| {
            let is_device = matches!(new.kind, Kind::CharDevice | Kind::BlockDevice);
            let is_potent = new.xattrs.iter().any(|(name, _)| name == FILE_CAPABILITIES);
            Ok::<_, Halt>(new.uid == 0 || is_device || is_potent || target_is(only_root_may_write)?)
        };
        let forbids = |change: &AttrChange| {
            Ok::<_, Halt>(match change {
                _ if change.uid == Some(0) || change.gives_capabilities() => true,
                AttrChange { mode: None, uid: None, gid: None, xattr: None, .. } => {
                    target_is(only_root_may_write)?
                }
                _ => target_is(|inode| inode.uid == 0)?,
            })
        };
        let is_denied = match op.properties().root_check {
            RootCheck::None => false,
            RootCheck::WritesTarget => target_is(only_root_may_write)?,
            RootCheck::Creates(new) => denies(new)?,
            RootCheck::SetsAttributes(change) => forbids(change)?,
        };
        if is_denied { Err(Error::Denied.into()) } else { Ok(()) }
    }
}
