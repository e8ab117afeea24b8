//! What a mount tells its operator about the kernel and the privileges that it has found.

use baton_fuse::Abilities;
use baton_kernel_cache::Naming;

/// Logs a warning for each thing that is missing, with what that costs.
pub fn report(abilities: Abilities) {
    let costs = [
        (
            abilities.hears_syncs,
            "without a loop device this mount cannot hear of sync and syncfs, so every write waits \
             until it is durable; mount as root, outside a user namespace and with loop devices, to \
             make writes fast",
        ),
        (
            !abilities.refuses_stores,
            "syncfs could not save the stores into a mapping, so a file that is open for writing \
             cannot be mapped shared, as SQLite's WAL mode needs; give this mount a loop device, \
             or -o loose_mappings if its programs rely only on msync and fsync",
        ),
        (
            abilities.maps_direct_files || abilities.refuses_stores,
            "this kernel cannot map a file that bypasses its page cache, so files that are open \
             for reading and writing go through that cache, which is slower when they are shared, \
             and a file that is open for appending cannot be mapped shared",
        ),
        (
            abilities.probes_inodes,
            "without the capability CAP_DAC_READ_SEARCH this mount cannot check the sizes that \
             the kernel believes, so reads bypass the kernel's page cache",
        ),
        (
            abilities.shortens_files,
            "this mount can make its kernel take in a smaller size only while it is at its mount point, \
             so once it is detached, a truncate or an outage makes reads of the last page of an \
             open file fail; mount as root, be it only of a user namespace",
        ),
        (
            abilities.sees_callers && abilities.numbers_every_caller,
            "this mount is in a pid namespace of its own, and a caller that it cannot see in /proc \
             gets an error where the kernel's request leaves its meaning open, and must append \
             with O_APPEND, since RWF_APPEND fails if another mount has just appended",
        ),
        (
            abilities.aborts_when_killed,
            "this mount cannot reach /sys/fs/fuse/connections, so if it is killed while it waits \
             for the cluster, its callers may hang until somebody runs `umount --force`",
        ),
    ];
    for (_, cost) in costs.into_iter().filter(|(has, _)| !has) {
        tracing::warn!("{cost}");
    }
}

/// Says that names will be long, or why they are worse than was asked for.
pub fn report_naming(naming: Naming, wants_long_names: bool) {
    match naming {
        Naming::Long => tracing::info!("the kernel will keep names until they are revoked"),
        Naming::Short if !wants_long_names => {}
        Naming::Short => tracing::warn!(
            "this mount cannot tell a path walk from a lock's holder by every caller's kernel stack, \
             so names stay short and cost more requests; long names take root in the first pid namespace"
        ),
        Naming::Uncached => tracing::warn!(
            "this kernel cannot be told safely that a name has expired, so it keeps none, and \
             each name in a path costs a request"
        ),
    }
}
