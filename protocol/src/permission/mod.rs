//! What modes, ACLs and sticky bits allow a client that may not act as root.
//!
//! A request does not say which user is asking, because a modified client could name any user that
//! its credential allows. So a shard asks whether *somebody* among the credential's [`Identities`]
//! could do the thing. An honest machine's kernel has already asked the same of the real user. The
//! one user whom that kernel lets through is root, so the client asks these questions too, of `nobody`.

mod ids;
mod permit;

use serde::{Deserialize, Serialize};

pub use self::ids::Ids;
pub use self::permit::{Permit, PermitKey, Principal};
use crate::acl::{self, Acl, SETGID, SETUID, STICKY};
use crate::{AttrChange, Error, FILE_CAPABILITIES, Id, Inode, Kind, NewInode, Op, Rename};

/// The user and the group that a squashed root becomes.
pub const NOBODY: u32 = 65534;
const RUNS_AS_GROUP: u16 = SETGID | 0o010;
const XATTR_NAME_MAX: usize = 255;

/// The users that a client may act as, each with any choice of the groups.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identities {
    pub users: Ids,
    pub groups: Ids,
}

/// What an operation needs of one inode.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    Read,
    /// To use the names in a directory.
    Search,
    /// To write to a file, or to change the names in a directory.
    Write,
    /// To change the names in a directory, also those of other users' files.
    WriteAnyName,
    Own,
    /// To give a file another name, by which more users may reach it.
    Link,
    /// To write to a file, or to change a directory itself: its times, its attributes or its `..`.
    Modify,
}

impl Identities {
    pub fn all_but_root() -> Identities {
        Identities { users: Ids::all_but_root(), groups: Ids::all_but_root() }
    }

    /// What is left of these identities for a squashed root.
    pub fn nobody(&self) -> Identities {
        let narrow =
            |ids: &Ids| if ids.contains(NOBODY) { Ids::only(NOBODY) } else { Ids::default() };
        Identities { users: narrow(&self.users), groups: narrow(&self.groups) }
    }

    pub fn owns(&self, inode: &Inode) -> bool {
        self.users.contains(inode.uid)
    }

    /// Whether only their own files' names can be removed from this directory.
    pub fn find_sticky(&self, dir: &Inode) -> bool {
        dir.kind == Kind::Directory && dir.mode & STICKY != 0 && !self.owns(dir)
    }

    pub fn meet(&self, need: Need, inode: &Inode) -> Result<(), Error> {
        let write = if inode.kind == Kind::Directory { 0o3 } else { 0o2 };
        match need {
            Need::Read if !self.are_granted(0o4, inode) => Err(Error::NoAccess),
            Need::Search if !self.are_granted(0o1, inode) => Err(Error::NoAccess),
            Need::Modify if !self.are_granted(0o2, inode) => Err(Error::NoAccess),
            Need::Write | Need::WriteAnyName if !self.are_granted(write, inode) => {
                Err(Error::NoAccess)
            }
            // The client did not expect a sticky bit, and must look again.
            Need::WriteAnyName if self.find_sticky(inode) => Err(Error::Raced),
            Need::Own if !self.owns(inode) => Err(Error::Denied),
            Need::Link if !self.may_link(inode) => Err(Error::Denied),
            _ => Ok(()),
        }
    }

    /// The rule of Linux's `fs.protected_hardlinks`. A link lets more users reach a file, and
    /// keeps its readers waiting while it is being made.
    fn may_link(&self, inode: &Inode) -> bool {
        self.owns(inode)
            || inode.kind == Kind::File && !has_powers(inode) && self.are_granted(0o6, inode)
    }

    /// Whether the mode and the ACL give one of the users all of these permission bits.
    fn are_granted(&self, bits: u16, inode: &Inode) -> bool {
        let has = |granted: u16| granted & bits == bits;
        if self.owns(inode) && has(inode.mode >> 6) {
            return true;
        }
        // With an ACL, the mode's middle bits are the mask. Linux skips an ACL whose mask is empty.
        let mask = inode.mode >> 3 & 7;
        let acl = Acl::of(inode, acl::ACCESS).filter(|_| mask != 0);
        let named_users = || acl.iter().flat_map(Acl::users).filter(|(uid, _)| *uid != inode.uid);
        if named_users().any(|(uid, granted)| self.users.contains(uid) && has(granted & mask)) {
            return true;
        }
        let mut groups = match &acl {
            Some(acl) => acl.groups(inode.gid).collect(),
            None => vec![(inode.gid, mask)],
        };
        groups.retain(|(gid, granted)| self.groups.contains(*gid) && has(granted & mask));
        if groups.is_empty() && !has(inode.mode) {
            return false;
        }
        // The groups' and the others' bits count only for a user who is not named.
        let mut named: Vec<u32> = named_users().map(|(uid, _)| uid).chain([inode.uid]).collect();
        named.sort_unstable();
        self.users.iter().any(|uid| named.binary_search(&uid).is_err())
    }

    /// Judges an operation by its target, and returns what it needs of other inodes. If `is_open`,
    /// the target has been opened for writing, so its mode no longer forbids that.
    pub fn judge(&self, op: &Op, target: &Inode, is_open: bool) -> Result<Vec<(Id, Need)>, Error> {
        let unless_open = |need| if is_open { Ok(()) } else { self.meet(need, target) };
        let writes = || unless_open(Need::Modify);
        let mut others = Vec::new();
        match op {
            Op::OpenForWriting { .. } => self.meet(Need::Write, target)?,
            Op::Link { entry, .. } => {
                self.meet(Need::Write, target)?;
                others.push((entry.id, Need::Link));
            }
            Op::Acquire { write_to: Some(_), .. } => unless_open(Need::Write)?,
            Op::Create { new, .. } => {
                self.meet(Need::Write, target)?;
                self.may_create(new, target)?;
            }
            Op::CreateMany { files, .. } => {
                self.meet(Need::Write, target)?;
                files.iter().try_for_each(|it| self.may_create(&it.new, target))?;
            }
            Op::UnlinkMany { .. } if self.find_sticky(target) => return Err(Error::Denied),
            Op::UnlinkMany { .. } => self.meet(Need::Write, target)?,
            // Its delegation was given to somebody who could write to the directory.
            Op::Register(create) => self.may_create(&create.new, target)?,
            Op::SetAttr { change, .. } => self.may_change(change, target, writes())?,
            Op::Flush(flush) => {
                flush.attrs.iter().try_for_each(|it| self.may_change(it, target, writes()))?
            }
            Op::Unlink { entry, .. } => {
                self.meet(Need::Write, target)?;
                others.extend(self.find_sticky(target).then_some((entry.id, Need::Own)));
            }
            Op::Rename(rename) => {
                self.meet(Need::Write, target)?;
                others.extend(self.find_sticky(target).then_some((rename.entry.id, Need::Own)));
                others.extend(needs_of_the_destination(rename));
            }
            _ => assert!(!op.properties().is_judged, "{op:?} has no rule"),
        }
        Ok(others)
    }

    fn may_create(&self, new: &NewInode, dir: &Inode) -> Result<(), Error> {
        let inherits_group = dir.mode & SETGID != 0 && new.gid == dir.gid;
        let is_allowed = self.users.contains(new.uid)
            && (inherits_group || self.groups.contains(new.gid))
            && self.may_give_mode(new.kind, new.mode, new.gid)
            && !matches!(new.kind, Kind::CharDevice | Kind::BlockDevice)
            && new.xattrs.iter().all(|(name, value)| may_set(new.kind, name, Some(value)));
        if is_allowed { Ok(()) } else { Err(Error::Denied) }
    }

    /// Only a member of a group can make a program that runs as that group.
    pub fn may_give_mode(&self, kind: Kind, mode: u16, gid: u32) -> bool {
        kind == Kind::Directory
            || mode & RUNS_AS_GROUP != RUNS_AS_GROUP
            || self.groups.contains(gid)
    }

    fn may_change(
        &self,
        change: &AttrChange,
        inode: &Inode,
        writes: Result<(), Error>,
    ) -> Result<(), Error> {
        let owns = self.meet(Need::Own, inode);
        let only_if = |is_allowed| if is_allowed { owns } else { Err(Error::Denied) };
        if let Some(uid) = change.uid {
            only_if(uid == inode.uid)?;
        }
        if let Some(gid) = change.gid {
            only_if(gid == inode.gid || self.groups.contains(gid))?;
        }
        match change.mode {
            // Every write does this much.
            Some(mode) if inode.kind == Kind::File && only_clears_setid(inode.mode, mode) => {
                writes.or(owns)?
            }
            Some(mode) => {
                only_if(self.may_give_mode(inode.kind, mode, change.gid.unwrap_or(inode.gid)))?
            }
            None => {}
        }
        if change.size.is_some() {
            writes?;
        }
        // A writer may set the times to the present, and a shard cannot know the client's present.
        if change.atime.is_some() || change.mtime.is_some() {
            owns.or(writes)?;
        }
        match &change.xattr {
            None => Ok(()),
            Some((name, None, _)) if name == FILE_CAPABILITIES => owns.or(writes),
            Some((name, value, _)) if !may_set(inode.kind, name, value.as_deref()) => {
                Err(Error::Denied)
            }
            Some((name, ..)) if name.starts_with(b"user.") && !self.find_sticky(inode) => writes,
            Some(_) => owns,
        }
    }

    /// The mode of a file after one of these users has changed its bytes. Mounts clear the setuid
    /// and setgid bits before they write, but a modified client need not.
    pub fn mode_after_a_write(&self, inode: &Inode) -> u16 {
        let setuid = if self.owns(inode) { 0 } else { SETUID };
        let setgid = if self.may_give_mode(inode.kind, inode.mode, inode.gid) { 0 } else { SETGID };
        inode.mode & !(setuid | setgid)
    }
}

fn needs_of_the_destination(rename: &Rename) -> Vec<(Id, Need)> {
    let Rename { entry, to_dir, replaced, exchange, into_sticky, .. } = *rename;
    let mut needs = match replaced {
        None => vec![(to_dir, Need::Write)],
        Some(replaced) if into_sticky => vec![(to_dir, Need::Write), (replaced.id, Need::Own)],
        Some(_) => vec![(to_dir, Need::WriteAnyName)],
    };
    // A directory that gets a new parent has its `..` changed.
    let moved = [Some(entry), replaced.filter(|_| exchange)].into_iter().flatten();
    let reparented = moved.filter(|it| it.id.is_directory() && rename.changes_parent());
    needs.extend(reparented.map(|it| (it.id, Need::Modify)));
    needs
}

fn only_clears_setid(old: u16, new: u16) -> bool {
    new != old && new & !old == 0 && (old ^ new) & !(SETUID | SETGID) == 0
}

/// Whether those who reach the file can do more with it than they could with a copy of their own.
fn has_powers(inode: &Inode) -> bool {
    inode.mode & SETUID != 0
        || inode.mode & RUNS_AS_GROUP == RUNS_AS_GROUP
        || acl::xattr(inode, FILE_CAPABILITIES).is_some()
}

/// Whether Linux lets anybody but root set or remove such an extended attribute. SELinux lets owners
/// label their files.
fn may_set(kind: Kind, name: &[u8], value: Option<&[u8]>) -> bool {
    match name {
        acl::ACCESS | acl::DEFAULT => {
            value.is_none_or(|it| Acl::parse(it).is_some_and(|it| it.is_well_formed()))
        }
        b"security.selinux" => true,
        _ => {
            name.starts_with(b"user.")
                && name.len() <= XATTR_NAME_MAX
                && !name.contains(&0)
                && matches!(kind, Kind::File | Kind::Directory)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn artists() -> Identities {
        Identities { users: "1000-1001".parse().unwrap(), groups: "50".parse().unwrap() }
    }

    fn may_write(mode: u16, (uid, gid): (u32, u32), entries: &[(u8, u8, u32)]) -> bool {
        let mirrored = [(0x01, 0, 0), (0x10, 0, 0), (0x20, 0, 0)];
        let entries = entries.iter().chain(mirrored.iter().filter(|_| !entries.is_empty()));
        let entries = entries.flat_map(|&(tag, granted, id)| {
            [tag, 0, granted, 0].into_iter().chain(u32::to_le_bytes(id))
        });
        let acl = [2, 0, 0, 0].into_iter().chain(entries).collect();
        let xattrs = vec![(acl::ACCESS.into(), acl)];
        artists().meet(Need::Write, &Inode { mode, uid, gid, xattrs, ..Inode::default() }).is_ok()
    }

    #[test]
    fn one_user_with_the_permission_is_enough() {
        assert!(may_write(0o600, (1001, 7), &[]) && !may_write(0o400, (1001, 7), &[]));
        assert!(may_write(0o020, (7, 50), &[]) && !may_write(0o020, (7, 51), &[]));
        assert!(may_write(0o002, (7, 7), &[]) && !may_write(0o775, (0, 0), &[]));
    }

    #[test]
    fn an_acl_grants_within_its_mask_and_its_named_users_get_nothing_else() {
        const USER: u8 = 0x02;
        const OWN_GROUP: u8 = 0x04;
        const GROUP: u8 = 0x08;
        assert!(may_write(0o660, (7, 7), &[(USER, 6, 1000)]));
        assert!(!may_write(0o640, (7, 7), &[(USER, 6, 1000)]));
        assert!(may_write(0o660, (7, 7), &[(GROUP, 6, 50)]));
        // The mask is not the owning group's permission.
        assert!(!may_write(0o660, (7, 50), &[(OWN_GROUP, 4, 0), (USER, 6, 8)]));
        assert!(may_write(0o666, (7, 7), &[(USER, 4, 1000)]));
        assert!(!may_write(0o666, (7, 7), &[(USER, 4, 1000), (USER, 4, 1001)]));
        assert!(may_write(0o606, (7, 7), &[(USER, 4, 1000), (USER, 4, 1001)]));
    }

    #[test]
    fn a_write_takes_away_the_powers_that_its_writer_could_not_have_given() {
        let after = |mode, uid, gid| {
            artists().mode_after_a_write(&Inode { mode, uid, gid, ..Inode::default() })
        };
        assert_eq!(after(0o6777, 0, 0), 0o777);
        assert_eq!(after(0o6777, 1000, 50), 0o6777);
    }
}
