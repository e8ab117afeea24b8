//! The user who makes a benchmark's system calls.
//!
//! Linux skips permission checks for root and for a file's owner, and each check can cost a FUSE
//! request. So a benchmark that is started as root makes its files as root, open to everybody, and
//! then runs its load as a user who owns none of them.

use std::io;

use rustix::fs::Mode;
use rustix::process::{Gid, Uid, geteuid, umask};
use rustix::thread::{set_thread_groups, set_thread_res_gid, set_thread_res_uid};

/// A number that is both a user and a group. It needs no account.
#[derive(Clone, Copy, Debug)]
pub struct User(u32);

impl User {
    /// Only root can act as somebody else. Anybody else runs the load as themselves.
    pub fn for_load(id: u32) -> Option<User> {
        (geteuid().is_root() && id != 0).then(|| {
            umask(Mode::empty());
            User(id)
        })
    }

    /// Changes the calling thread alone, for good. The programs that it starts inherit the user.
    pub fn assume(self) -> io::Result<()> {
        let (user, group) = (Uid::from_raw(self.0), Gid::from_raw(self.0));
        set_thread_groups(&[])?;
        set_thread_res_gid(group, group, group)?;
        Ok(set_thread_res_uid(user, user, user)?)
    }
}
