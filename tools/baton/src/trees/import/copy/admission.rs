//! Decides whether a directory that is there already may be filled. Any user who can write to its parent may have
//! made it, or have given its name to another directory.

use anyhow::{Result, ensure};
use baton_protocol::{Inode, NameHash, NewInode, acl};

use super::{Dir, Import};
use crate::trees::import::source;

const ROOT: u32 = 0;
const OTHERS_SEARCH: u16 = 0o001;
const OTHERS_READ_AND_SEARCH: u16 = 0o005;
const GROUP_SEARCH: u16 = 0o010;
const GROUP_READ_AND_SEARCH: u16 = 0o050;
const GROUP_OR_OTHERS_WRITE: u16 = 0o022;

const TOO_OPEN: &str = "the directory that is there already is open to users who cannot read its source, so nothing is copied into it; --replace gives it the source's owner and mode";
const BEHIND_A_GATE: &str = "the directory that is there already belongs to a user who cannot reach its source and may be in it, so nothing is copied into it; remove it, or give it its owner yourself";
const MAY_BE_ANOTHER: &str = "the directory that is there already has names that its source lacks, which the source's owner and mode would open to other users; move it away, or give it those yourself";

/// A directory of the source that keeps other users from all that is below it.
#[derive(Clone, Copy)]
pub struct Gate {
    uid: u32,
    /// The group that may pass.
    gid: Option<u32>,
}

impl Gate {
    pub fn of(dir: &NewInode) -> Option<Gate> {
        let gid = (dir.mode & GROUP_SEARCH != 0).then_some(dir.gid);
        (dir.mode & OTHERS_SEARCH == 0).then_some(Gate { uid: dir.uid, gid })
    }

    /// A gate does not stop a process that has its working directory behind it.
    fn would_stop_the_owner_of(self, old: &Inode) -> bool {
        ![ROOT, self.uid].contains(&old.uid) && self.gid != Some(old.gid)
    }
}

fn access_acl(xattrs: &[(bytes::Bytes, bytes::Bytes)]) -> Option<&[u8]> {
    xattrs.iter().find(|(name, _)| name == acl::ACCESS).map(|(_, value)| &value[..])
}

/// Whether all who can read or search the directory `one` can also do so in `other`.
fn is_as_closed(one: &NewInode, other: &NewInode) -> bool {
    let (acl, other_acl) = (access_acl(&one.xattrs), access_acl(&other.xattrs));
    let for_all = GROUP_READ_AND_SEARCH | OTHERS_READ_AND_SEARCH;
    let is_other_public = other.mode & for_all == for_all && other_acl.is_none();
    is_other_public
        || [ROOT, other.uid].contains(&one.uid)
            && one.mode & !other.mode & for_all == 0
            && (one.mode & for_all == 0 || (one.gid, acl) == (other.gid, other_acl))
}

fn lets_users_rename(dir: &NewInode) -> bool {
    dir.uid != ROOT || dir.mode & GROUP_OR_OTHERS_WRITE != 0 && dir.mode & acl::STICKY == 0
}

impl Import {
    /// Fails unless the copy is now as private as its source. The top, which the operator has named, has no `parent`.
    pub(super) async fn admit(&self, dir: &Dir, parent: Option<&Dir>) -> Result<()> {
        let (new, inode) = (&dir.attrs.new, self.client.stat(dir.copy.id).await?.value);
        let old = source::Attrs::of(&inode).new;
        let changes_hands = old.uid != new.uid;
        if changes_hands && Gate::of(new).is_none() {
            let is_intruder = dir.gate.is_some_and(|it| it.would_stop_the_owner_of(&inode));
            ensure!(!is_intruder, BEHIND_A_GATE);
        }
        let is_closed = is_as_closed(&old, new);
        if !self.rules.replace {
            ensure!(is_closed, TOO_OPEN);
            return Ok(());
        }
        let is_opened = changes_hands && new.uid != ROOT
            || Gate::of(&old).is_some() && !is_as_closed(new, &old);
        if is_opened && parent.is_some_and(|it| lets_users_rename(&it.attrs.new)) {
            ensure!(!self.has_other_names_than_its_source(dir).await?, MAY_BE_ANOTHER);
        }
        if is_closed && !changes_hands {
            return Ok(());
        }
        let give = || self.copier.give_attrs(dir.copy.id, &inode, &dir.attrs);
        match self.confinement.change(&dir.trail, give).await {
            // If the credential may not, that is reported when the directory is finished.
            Err(_) if is_closed => Ok(()),
            given => given,
        }
    }

    async fn has_other_names_than_its_source(&self, dir: &Dir) -> Result<bool> {
        let mut next = Some(NameHash::default());
        while let Some(after) = next {
            let scanned = self.client.scan(dir.copy.id, after).await?;
            next = scanned.goes_on_after();
            for found in scanned.found {
                if !source::has(&dir.source, &found.name).await? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn directory(mode: u16, uid: u32, gid: u32) -> NewInode {
        source::Attrs::of(&Inode { mode, uid, gid, ..Inode::default() }).new
    }

    #[test]
    fn a_directory_is_as_closed_as_another_if_it_lets_no_further_user_in() {
        let source = directory(0o750, 7, 8);
        for (mode, uid, gid, is_closed) in [
            (0o750, 7, 8, true),
            (0o770, 7, 8, true),
            (0o700, 0, 0, true),
            (0o700, 9, 8, false),
            (0o750, 7, 9, false),
            (0o751, 7, 8, false),
        ] {
            assert_eq!(is_as_closed(&directory(mode, uid, gid), &source), is_closed, "{mode:o}");
        }
        assert!(is_as_closed(&directory(0o777, 9, 9), &directory(0o755, 7, 8)));
        let mut with_an_acl = source.clone();
        with_an_acl.xattrs.push((acl::ACCESS.into(), "any".into()));
        assert!(!is_as_closed(&with_an_acl, &source) && !is_as_closed(&source, &with_an_acl));
    }
}
