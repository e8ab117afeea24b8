//! Whose the files of a store are. An operator's command may run as root, or as another member of the
//! servers' group, and the servers must be able to read and replace what it writes.

use std::fs::{File, Metadata, Permissions};
use std::io;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};

use rustix::process::{getegid, geteuid};

/// The owner, the group and the mode of the staging folder.
#[derive(Clone, Copy)]
pub struct Keeper {
    user: u32,
    group: u32,
    mode: u32,
}

impl Keeper {
    /// `None` if that is this process.
    pub fn of(staging: &Metadata) -> Option<Keeper> {
        let (user, group, mode) = (staging.uid(), staging.gid(), staging.mode());
        ((user, group) != (geteuid().as_raw(), getegid().as_raw())).then_some(Keeper {
            user,
            group,
            mode,
        })
    }

    /// Hands a draft over, as far as we may. These `bits` of its mode become the staging folder's.
    pub fn give(self, draft: &File, bits: u32) -> io::Result<()> {
        let mode = draft.metadata()?.mode() & 0o7777 & !bits | self.mode & bits;
        let _ = draft.set_permissions(Permissions::from_mode(mode));
        let _ = fchown(draft, Some(self.user), Some(self.group))
            .or_else(|_| fchown(draft, None, Some(self.group)));
        Ok(())
    }
}
