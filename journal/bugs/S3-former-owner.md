# S3: a file's former owner kept `chmod`

## How it showed
A review of commit 61f4243 found it. After root's `chown` on another mount, the former owner's `chmod` succeeded, and with `-o suid` made a program that ran as root. The new owner's was refused.

## Cause
Linux tests ownership with the attributes that it remembers, and the mount trusted those tests. It also worked out new modes from attributes that could change before the request arrived.

## Fix
Where the kernel may have remembered another owner, group or special bits, the mount repeats its tests with the current ones (`nodes/mount/src/owners.rs`): for `chmod`, `chown`, times, ACLs, the setgid bit,
attributes of sticky directories, and hard links. A change carries what it has presumed of the owner, the group and the mode. If that has changed, the shard refuses, and the mount judges it again.

The kernel refuses a new owner before it asks us, so a `chown` makes the other kernels ask:
- The mounts that have the file open, or had its inode cached, catch up. A mount keeps the attributes of open directories and working directories cached for that.
- `RecallName` revokes the name by which the `chown` found the inode, or the one that its mount has given it since, so that a path leads to a lookup.
- A lookup for a call that tests ownership waits for the attributes, however slow they are, if the mount can see the call. A tester of names found that `utime`, `utimes`, `futimesat` and `setxattrat` had been left out, which is mended.

**Still open:** a new owner is refused until a `stat` if it gets to the inode in another way, such as an `O_PATH` descriptor, on a mount that no longer cached the attributes. Linux tells us of no such descriptor.
With `default_permissions`, which ACLs require, `fuse_do_setattr` (`fs/fuse/dir.c`) begins with `setattr_prepare`, which refuses the call before any request is made, however old the attributes are, and no notice sets an owner. So only a `chown` that reached every mount whose kernel has the inode would be exact,
and none can reach one that is frozen or cut off. That part cannot be mended. For idle mounts it would take a lease on each cached inode for ever, and a `stat` of the mount's own for each `chown`, which we have not built. The call changes nothing, and succeeds after a `stat`.
A caller that the mount cannot see is also refused if the attributes take over 20 ms, outside a sticky directory (`unseen_new_owner_behind_a_slow_server`). To wait there would make all of its lookups of others' files wait for those files' servers. We have not tried that.

## Cost
The wire changes. A `chown` that changes a file's owner or group takes one more round trip, and waits up to half a read lease for a mount that has it open or cached and is slow.
Each mount that caches it gets up to two more messages. A mount looks at the directories that users other than root have open four times in a read lease, and so keeps its lease.
On a loaded machine, `chown -R` of 1,000 files that another mount had listed went from 0.6–1.1 s to 1.2–1.5 s, and from 2.3 s to 3.4 s with that mount frozen.

## Tests
The cases `former_owner_changes_the_mode`, `…_by_path`, `former_owner_changes_other_things`, `former_member_makes_a_setgid_program`, `chmod_races_with_a_chown`, `new_owner_cannot_change_the_mode` and `new_owner_at_once`,
and `a_change_of_attributes_is_refused_once_what_it_presumes_has_changed` in the shard's stories. `owners_and_the_privileged_are_not_refused` guards against refusing too much.
The other cases named `new_owner_…`, and the story `after_a_change_of_owner_those_who_cached_the_inode_catch_up_and_lose_its_name`, are for the new owner. `new_owner_of_what_is_only_pointed_at` and `new_owner_on_a_frozen_mount` are expected to fail.
`former_owner_goes_where_a_chown_does_not_reach` shows that none of the ways which a `chown` misses lets the former owner through.

## Attack
Three users made random calls through two mounts, by path and through old descriptors, and each result was compared with that of a local file system: `chmod`, `chown`, times, ACLs, attributes, links, renames, removals and writes to setuid files.
That was done with the defaults, with `long_names`, and with every fast path. No former owner got through. The new owner of an open directory was refused if its mode had been changed just before the `chown`, which is mended.
After that, 40 s in each of the three settings showed no difference. The first fix had also left the new owner refused by a cached name, by another link, in an open directory and behind a slow server. Each of those has its case.
Two mounts that gave the same directories away by turns, amid moves, never waited more than 0.1 s, and a file system mounted on such a directory stayed.

The black box then found the new owner refused with `buffer_names`. A `chown` told nobody while its mount could still buffer the file's changes, though another had the file open or its name cached.
Now it tells nobody only if the directory is still delegated too, and the file is open nowhere else. The case is `new_owner_of_a_file_that_was_created_in_a_buffer`.

After the mend, a new owner's utime, futimesat and setxattrat succeeded behind a paused server.

## The exact conditions in release 0.2.0
- **A new owner can be refused with `EPERM`** after another mount's `chown`, until a `stat`, since Linux tests ownership with what it remembers (S3). A `chown` sets that right for open files and directories, and for the name that it was given,
  on mounts that answer within half a read lease. It can miss an `O_PATH` descriptor, another hard link and the mount point,
  if their mount no longer caches their attributes.
