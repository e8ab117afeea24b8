//! The kernel's rules for what a caller may do to an inode that is not simply its own, for when the
//! kernel has applied them to attributes, or to an inode, that another mount has replaced since.

use std::sync::OnceLock;

use baton_fuse::Caller;
use baton_protocol::{Inode, acl};

/// The capabilities that stand in for ownership or permissions, by their numbers.
#[derive(Clone, Copy)]
pub enum Power {
    Chown = 0,
    OverrideModes = 1,
    ActAsOwner = 3,
    KeepSetid = 4,
}

/// It reads `/proc` only once the caller's own user and group are not enough.
pub struct Powers {
    caller: Caller,
    /// `None` if we cannot see the thread, or if it is acting for somebody else, as the NFS server does.
    seen: OnceLock<Option<Seen>>,
}

struct Seen {
    groups: Vec<u32>,
    capabilities: u64,
}

impl Powers {
    pub fn of(caller: Caller) -> Powers {
        Powers { caller, seen: OnceLock::new() }
    }

    fn seen(&self) -> Option<&Seen> {
        let Caller { uid, thread, .. } = self.caller;
        let look = || {
            let status = super::processes::read_about(thread, "status")?;
            let field = |name| super::processes::entry(&status, name);
            let numbers =
                |name| Some(field(name)?.split_whitespace().filter_map(|it| it.parse().ok()));
            // The last is the one that counts for files.
            numbers("Uid")?.next_back().filter(|it| *it == uid)?;
            let capabilities = u64::from_str_radix(field("CapEff")?, 16).ok()?;
            Some(Seen { groups: numbers("Groups")?.collect(), capabilities })
        };
        self.seen.get_or_init(look).as_ref()
    }

    /// Anybody has every capability in a user namespace of their own, but only over its users' files.
    /// Of the callers that we cannot see, root has them all and the others have none.
    pub fn has(&self, power: Power, inode: &Inode) -> bool {
        let Some(seen) = self.seen() else { return self.caller.uid == 0 };
        let is_mapped = |map, id| {
            let read = |of: &str| std::fs::read_to_string(format!("/proc/{of}/{map}")).ok();
            let (theirs, ours) = (read(&self.caller.thread.to_string()), read("self"));
            theirs == ours || theirs.is_some_and(|theirs| maps(&theirs, id))
        };
        seen.capabilities >> power as u8 & 1 == 1
            && is_mapped("uid_map", inode.uid)
            && is_mapped("gid_map", inode.gid)
    }

    pub fn user(&self) -> u32 {
        self.caller.uid
    }

    pub fn owns(&self, inode: &Inode) -> bool {
        self.user() == inode.uid || self.has(Power::ActAsOwner, inode)
    }

    /// `None` if we cannot tell.
    pub fn is_in(&self, group: u32) -> Option<bool> {
        match group == self.caller.gid {
            true => Some(true),
            false => Some(self.seen()?.groups.contains(&group)),
        }
    }

    /// False only if the caller is sure to lack these permissions, which are bits of `rwx`.
    pub fn may_have(&self, wanted: u16, inode: &Inode) -> bool {
        let grants = |guess| {
            let is_in = |group| self.is_in(group).or(Some(guess));
            acl::surely_grants(inode, (self.caller.uid, is_in), wanted)
        };
        grants(false) || grants(true) || self.has(Power::OverrideModes, inode)
    }

    /// True only if the kernel is sure to grant them.
    pub fn surely_has(&self, wanted: u16, inode: &Inode) -> bool {
        acl::surely_grants(inode, (self.user(), |group| self.is_in(group)), wanted)
            || self.user() == 0 && self.seen().is_some() && self.has(Power::OverrideModes, inode)
    }

    /// Whether its changes of a file's bytes leave setuid and setgid. That takes the machine's own root.
    pub fn keeps_setid(&self) -> bool {
        self.user() == 0
            && self.seen().is_none_or(|it| it.capabilities >> Power::KeepSetid as u8 & 1 == 1)
    }

    /// Setgid without group execute grants nothing, so it stays if the caller could have set it.
    pub fn without_setid(&self, mode: u16, group: u32, is_privileged: bool) -> u16 {
        let stays = mode & 0o010 == 0 && (is_privileged || self.is_in(group) == Some(true));
        mode & !acl::SETUID & if stays { !0 } else { !acl::SETGID }
    }
}

pub fn links_are_protected() -> bool {
    !std::fs::read("/proc/sys/fs/protected_hardlinks").is_ok_and(|it| it.starts_with(b"0"))
}

/// Whether a `uid_map` or a `gid_map` of another namespace includes this id of ours.
fn maps(map: &str, id: u32) -> bool {
    map.lines().any(|line| {
        let numbers =
            Vec::from_iter(line.split_whitespace().filter_map(|it| it.parse::<u64>().ok()));
        matches!(numbers[..], [_, first, count] if (first..first + count).contains(&id.into()))
    })
}
