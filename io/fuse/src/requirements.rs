//! What a mount cannot be right without. `journal/seen-callers.md` says why it does not make do.

use rustix::io::Errno;
use rustix::thread::{CapabilitySet, capabilities};

use crate::MountError;

const CAPABILITIES: [(CapabilitySet, &str); 5] = [
    // To mount, and to read kernel stacks.
    (CapabilitySet::SYS_ADMIN, "CAP_SYS_ADMIN"),
    // To see every caller, also with `hidepid`.
    (CapabilitySet::SYS_PTRACE, "CAP_SYS_PTRACE"),
    // To reach its own inodes by file handles.
    (CapabilitySet::DAC_READ_SEARCH, "CAP_DAC_READ_SEARCH"),
    // To make calls on them, whatever their modes and owners.
    (CapabilitySet::DAC_OVERRIDE, "CAP_DAC_OVERRIDE"),
    (CapabilitySet::FOWNER, "CAP_FOWNER"),
];

/// Fails unless this process has the privileges of a mount, and can see the callers in its pid namespace.
pub fn check_requirements() -> Result<(), MountError> {
    /// `USER_NS_INIT_INO` of `<linux/nsfs.h>`.
    const FIRST_USER_NAMESPACE: u64 = 0xEFFF_FFFD;
    let not_root = |why: String| Err(MountError::NotRoot(why));
    let user = rustix::process::geteuid();
    if !user.is_root() {
        return not_root(format!("is user {}", user.as_raw()));
    }
    // A kernel that was built without user namespaces has no such link.
    if rustix::fs::stat("/proc/self/ns/user").is_ok_and(|it| it.st_ino != FIRST_USER_NAMESPACE) {
        return not_root("is root only of a user namespace".into());
    }
    let ours = capabilities(None).map_or(CapabilitySet::empty(), |it| it.effective);
    let lacking = CAPABILITIES.iter().filter(|it| !ours.contains(it.0));
    let lacking = Vec::from_iter(lacking.map(|it| it.1));
    if !lacking.is_empty() {
        return not_root(format!("lacks {}", lacking.join(", ")));
    }
    // `/proc` lists our number in each pid namespace from its own down to ours.
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    let numbers = status.lines().find_map(|line| line.strip_prefix("NSpid:"));
    if numbers.is_none_or(|it| it.split_whitespace().count() != 1) {
        return Err(MountError::ForeignProc);
    }
    for path in ["/proc/thread-self/stack", "/proc/thread-self/syscall"] {
        std::fs::read(path).map_err(|error| MountError::NoStacks(path, error))?;
    }
    // Then even root may read only its own.
    if std::fs::read("/proc/sys/kernel/yama/ptrace_scope").is_ok_and(|it| it.starts_with(b"3")) {
        return Err(MountError::NoStacks("other processes' stacks", Errno::PERM.into()));
    }
    Ok(())
}
