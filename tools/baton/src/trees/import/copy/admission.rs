//! Decides whether a directory that is there already may be filled. Any user who can write to its parent may have
//! made it, or have given its name to another directory. Today's modes do not tell who could, since an earlier copy may
//! have changed them.

use anyhow::{Result, ensure};
use baton_protocol::{Id, Kind, NameHash, NewInode, acl};

use super::{Dir, Import};
use crate::trees::import::source::{self, Item, blocking};

const ROOT: u32 = 0;
const OTHERS_SEARCH: u16 = 0o001;
const OTHERS_READ_AND_SEARCH: u16 = 0o005;
const GROUP_READ_AND_SEARCH: u16 = 0o050;
const FOR_ALL: u16 = GROUP_READ_AND_SEARCH | OTHERS_READ_AND_SEARCH;

const TOO_OPEN: &str = "the directory that is there already is open to users who cannot read its source, so nothing is copied into it; --replace gives it the source's owner and mode";
const BEHIND_A_GATE: &str = "the directory that is there already belongs to a user who may be in it, and perhaps cannot reach its source, so nothing is copied into it; remove it, or give it its owner yourself";
const MAY_BE_ANOTHER: &str = "the directory that is there already has names in or below it that its source lacks, which the source's owner and mode would open to other users; move it away, or give it those yourself";

/// Who, beside root, surely passes all the directories of the source above a place. A user's groups are unknown: the
/// group of a directory that they own may have been inherited.
#[derive(Clone, Copy)]
pub enum Gate {
    Open,
    Only(u32),
}

impl Gate {
    /// For what is below `dir`.
    pub fn and(self, dir: &NewInode) -> Gate {
        match dir.mode & OTHERS_SEARCH {
            0 => Gate::Only(if self.lets_pass(dir.uid) { dir.uid } else { ROOT }),
            _ => self,
        }
    }

    fn lets_pass(self, uid: u32) -> bool {
        match self {
            Gate::Open => true,
            Gate::Only(user) => [ROOT, user].contains(&uid),
        }
    }
}

fn access_acl(xattrs: &[(bytes::Bytes, bytes::Bytes)]) -> Option<&[u8]> {
    xattrs.iter().find(|(name, _)| name == acl::ACCESS).map(|(_, value)| &value[..])
}

/// Whether all who can read or search the directory `one` can also do so in `other`.
fn is_as_closed(one: &NewInode, other: &NewInode) -> bool {
    let (acl, other_acl) = (access_acl(&one.xattrs), access_acl(&other.xattrs));
    let is_other_public = other.mode & FOR_ALL == FOR_ALL && other_acl.is_none();
    is_other_public
        || [ROOT, other.uid].contains(&one.uid)
            && one.mode & !other.mode & FOR_ALL == 0
            && (one.mode & FOR_ALL == 0 || (one.gid, acl) == (other.gid, other_acl))
}

impl Import {
    /// Fails unless the copy is now as private as its source.
    pub(super) async fn admit(&self, dir: &Dir) -> Result<()> {
        let (new, inode) = (&dir.attrs.new, self.client.stat(dir.copy.id).await?.value);
        let old = source::Attrs::of(&inode).new;
        let changes_hands = old.uid != new.uid;
        // A gate does not stop a process that has its working directory behind it.
        if changes_hands && new.mode & FOR_ALL != 0 {
            ensure!(dir.gate.lets_pass(old.uid), BEHIND_A_GATE);
        }
        let is_closed = is_as_closed(&old, new);
        if !self.rules.replace {
            ensure!(is_closed, TOO_OPEN);
            return Ok(());
        }
        let is_opened = changes_hands && new.uid != ROOT
            || old.mode & OTHERS_SEARCH == 0 && !is_as_closed(new, &old);
        if is_opened && !dir.copy.id.is_volume() && dir.copy.id != Id::ROOT {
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

    /// At any depth, since all that is below a directory is opened with it.
    async fn has_other_names_than_its_source(&self, dir: &Dir) -> Result<bool> {
        let mut left = vec![(dir.source.clone(), None::<Item>, dir.copy.id)];
        while let Some((mut source, subdirectory, copy)) = left.pop() {
            if let Some(item) = subdirectory {
                source = blocking(move || source.enter(&item)).await?;
            }
            let mut next = Some(NameHash::default());
            while let Some(after) = next {
                let scanned = self.client.scan(copy, after).await?;
                next = scanned.goes_on_after();
                for found in scanned.found {
                    let (name, is_directory) = (found.name, found.entry.kind == Kind::Directory);
                    if self.rules.excludes(&name, is_directory)
                        || !source::has(&source, &name).await?
                    {
                        return Ok(true);
                    } else if is_directory {
                        let above = source.clone();
                        let item =
                            blocking(move || Ok(Item { attrs: above.attrs(Some(&name))?, name }))
                                .await?;
                        if item.attrs.new.kind != Kind::Directory {
                            return Ok(true);
                        }
                        left.push((source.clone(), Some(item), found.entry.id));
                    }
                }
            }
        }
        Ok(false)
    }
}

#[cfg(test)]
mod tests {
    use baton_protocol::Inode;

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
