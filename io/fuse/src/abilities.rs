//! What this kernel, and our privileges under it, let a mount do.
//!
//! Each is found by trying it, or from a feature that the kernel offers in the handshake. A version
//! says nothing, since distributions carry features back into old kernels.

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Abilities {
    /// `sync` and `syncfs` wait for our answer to a `SyncFs`. Otherwise they succeed without us.
    pub hears_syncs: bool,
    /// A file that was opened as `direct` can be mapped with `MAP_SHARED`.
    pub maps_direct_files: bool,
    /// The session has declined that, and must open as `direct` every file that can be written.
    /// Nothing can then be stored into a mapping, which `syncfs` would not save.
    pub refuses_stores: bool,
    /// `Notice::Name` spares the working directories and mount points below the name.
    pub expires_names: bool,
    /// The kernel knows `Notice::Prune`.
    pub prunes: bool,
    /// The session has an `InodeProbe`.
    pub probes_inodes: bool,
    /// It has that or a `SideDoor`, and so can make the kernel take in a smaller size.
    pub shortens_files: bool,
    /// Our `/proc` numbers threads as requests do. If not, nothing may be looked up there.
    pub sees_callers: bool,
    /// No caller is outside our pid namespace, so none comes as thread zero.
    pub numbers_every_caller: bool,
    /// The connection is aborted when this process is killed, whatever its threads wait for.
    pub aborts_when_killed: bool,
}

/// `/proc` lists our number in each pid namespace from its own down to ours.
pub(crate) fn proc_is_of_our_pid_namespace() -> bool {
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let numbers = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
    numbers.is_some_and(|numbers| numbers.split_whitespace().count() == 1)
}

pub(crate) fn is_in_the_first_pid_namespace() -> bool {
    /// `PID_NS_INIT_INO` of `<linux/nsfs.h>`.
    const FIRST: u64 = 0xEFFF_FFFC;
    rustix::fs::stat("/proc/self/ns/pid").is_ok_and(|namespace| namespace.st_ino == FIRST)
}
