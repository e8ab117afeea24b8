//! Holds a caller to a file's current owner, group and sticky bit.
//!
//! The kernel asks for fresh attributes before it checks a mode, but tests ownership with whatever it
//! remembers. So where another mount may have changed that, we make the test again. The change then
//! goes with what the test has [presumed](Presumed), so that no `chown` can come in between.

use std::sync::Arc;

use baton_client::{Client, User};
use baton_fuse::{Caller, Errno, NodeId, SetAttr, SetTime};
use baton_protocol::acl::{self, SETGID, SETUID, STICKY};
use baton_protocol::{AttrChange, Error as Refusal, Id, Inode, Kind, Presumed};

use crate::caller::{Power, Powers, links_are_protected};
use crate::convert::Result;
use crate::kernel::Caches;

/// One caller's standing with one inode.
pub struct Standing<'a> {
    caller: Caller,
    powers: Powers,
    inode: &'a Inode,
    /// The kernel has made its tests with these very attributes.
    is_tested: bool,
    /// And its checks of permissions.
    is_checked: bool,
}

impl<'a> Standing<'a> {
    pub fn new(caller: Caller, caches: &Caches, node: NodeId, inode: &'a Inode) -> Standing<'a> {
        let ledger = caches.ledger();
        let (is_tested, is_checked) =
            (ledger.knows_the_owner(node, inode), ledger.knows_the_mode(node, inode));
        Standing { caller, powers: Powers::of(caller), inode, is_tested, is_checked }
    }

    fn require(&self, test: impl FnOnce(&Powers) -> bool) -> Result<()> {
        if self.is_tested || test(&self.powers) { Ok(()) } else { Err(Errno::PERM.into()) }
    }

    pub fn presume_owner(&self, presumed: &mut Presumed) {
        presumed.uid = Some(self.inode.uid).filter(|_| self.caller.uid != 0);
    }

    pub fn require_owner(&self, presumed: &mut Presumed) -> Result<()> {
        self.presume_owner(presumed);
        self.require(|it| it.owns(self.inode))
    }

    /// For what a local disk judges under the inode's lock, so that it cannot come after a `chmod`.
    fn require_writer(&self, presumed: &mut Presumed) -> Result<()> {
        if self.caller.uid == 0 {
            return Ok(());
        }
        (presumed.uid, presumed.gid) = (Some(self.inode.uid), Some(self.inode.gid));
        // Linux skips an ACL whose mask is empty.
        let mask = acl::xattr(self.inode, acl::ACCESS).map_or(0, |_| 0o070);
        presumed.keep_mode(STICKY | 0o222 | mask, self.inode);
        presumed.keep_acl(self.inode);
        let may = self.is_checked || self.powers.may_have(0o2, self.inode);
        if may { Ok(()) } else { Err(Errno::ACCESS.into()) }
    }

    /// Judges what was asked for, and takes a setgid bit out of `change` if the caller may not give it.
    pub fn judge(&self, asked: &SetAttr, change: &mut AttrChange) -> Result<()> {
        let (inode, is_owner) = (self.inode, self.caller.uid == self.inode.uid);
        if asked.uid.is_some() || asked.gid.is_some() {
            self.presume_owner(&mut change.presumed);
            let is_kept = asked.gid == Some(inode.gid) && self.caller.uid != 0;
            change.presumed.gid = asked.gid.filter(|_| is_kept);
            self.require(|it| {
                let may_give = |gid| gid == inode.gid || it.is_in(gid) != Some(false);
                is_owner
                    && asked.uid.is_none_or(|uid| uid == inode.uid)
                    && asked.gid.is_none_or(may_give)
                    || it.has(Power::Chown, inode)
            })?;
        }
        if asked.mode.is_some() {
            self.require_owner(&mut change.presumed)?;
            self.limit_setgid(change);
        }
        let times = [asked.atime, asked.mtime].into_iter().flatten();
        let mut times = times.filter(|_| asked.size.is_none()).peekable();
        if times.peek().is_some() {
            let is_touch = times.all(|time| matches!(time, SetTime::Now));
            if is_touch && !self.powers.owns(inode) {
                self.require_writer(&mut change.presumed)?;
            } else {
                self.require_owner(&mut change.presumed)?;
            }
        }
        Ok(())
    }

    /// Only a member of the file's group can give it a mode with the setgid bit.
    pub fn limit_setgid(&self, change: &mut AttrChange) {
        let Some(mode) = change.mode.as_mut().filter(|mode| **mode & SETGID != 0) else { return };
        let group = change.gid.unwrap_or(self.inode.gid);
        if change.gid.is_none() && self.caller.uid != 0 {
            change.presumed.gid = Some(group);
        }
        let may =
            |it: &Powers| it.is_in(group) != Some(false) || it.has(Power::KeepSetid, self.inode);
        if self.require(may).is_err() {
            *mode &= !SETGID;
        }
    }

    /// They are for whoever may write, and those of a sticky directory for its owner alone.
    pub fn judge_user_attribute(&self, presumed: &mut Presumed) -> Result<()> {
        let is_sticky = self.inode.kind == Kind::Directory && self.inode.mode & STICKY != 0;
        if is_sticky {
            self.require_owner(presumed)?;
        }
        self.require_writer(presumed)
    }

    /// The rule of `fs.protected_hardlinks`.
    pub fn judge_link(&self) -> Result<()> {
        let Inode { kind, mode, .. } = *self.inode;
        let is_plain = kind == Kind::File && mode & SETUID == 0 && !mode & (SETGID | 0o010) != 0;
        self.require(|it| {
            it.owns(self.inode)
                || is_plain && it.may_have(0o6, self.inode)
                || !links_are_protected()
        })
    }
}

/// A caller who changes names. The kernel has judged the inodes that it found, but by the time of an
/// attempt the directories may have other modes, and the names may lead to other inodes.
pub struct Namer {
    powers: Powers,
    caches: Arc<Caches>,
    /// The directories, as the kernel knows them.
    nodes: [NodeId; 2],
}

impl Namer {
    /// `None` for root, whom no mode binds.
    pub fn of(caller: Caller, caches: &Arc<Caches>, nodes: [NodeId; 2]) -> Option<Namer> {
        let powers = Powers::of(caller);
        (caller.uid != 0).then(|| Namer { powers, caches: caches.clone(), nodes })
    }
}

/// Runs a link, a removal or a rename.
pub fn for_user<F: Future>(namer: Option<Namer>, call: F) -> impl Future<Output = F::Output> {
    Client::for_user(namer.map(|it| Arc::new(it) as _), call)
}

impl User for Namer {
    fn uid(&self) -> u32 {
        self.powers.user()
    }

    fn may_change_names(&self, id: Id, dir: &Inode) -> std::result::Result<(), Refusal> {
        let is_tested = {
            let ledger = self.caches.ledger();
            let mut nodes = self.nodes.iter().filter(|it| ledger.id(**it) == Some(id));
            nodes.all(|it| ledger.knows_the_mode(*it, dir))
        };
        if is_tested || self.powers.may_have(0o3, dir) { Ok(()) } else { Err(Refusal::NoAccess) }
    }

    fn may_unname(&self, inode: &Inode) -> bool {
        self.powers.has(Power::ActAsOwner, inode)
    }

    fn may_reparent(&self, dir: &Inode) -> std::result::Result<(), Refusal> {
        if self.powers.may_have(0o2, dir) { Ok(()) } else { Err(Refusal::NoAccess) }
    }
}
