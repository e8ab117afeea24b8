# S3: a file's former owner kept `chmod`

## How it showed
After root's `chown` on another mount, the former owner's `chmod` succeeded, and with `-o suid` made a program that ran as root. The new owner's was refused.

## Cause
Linux tests ownership with the attributes that it remembers, and the mount trusted those tests. It also worked out new modes from attributes that could change before the request arrived.

## Fix
Where the kernel may have remembered another owner, group or special bits, the mount repeats its tests with the current ones (`nodes/mount/src/owners.rs`): for `chmod`, `chown`, times, ACLs, the setgid bit,
attributes of sticky directories, and hard links. A change carries what it has presumed of the owner, the group and the mode. If that has changed, the shard refuses, and the mount judges it again.
A `chown` has the mounts that have the file open catch up, and they make their kernels ask.

**Still open:** the kernel refuses a new owner before it asks us. That is not set right for an open directory, or for a name that the kernel has cached.

## Cost
The wire changes. A `chown` that changes a file's owner or group takes one more round trip, and waits up to half a read lease for a mount that has the file open and is slow.

## Tests
The cases `former_owner_changes_the_mode`, `…_by_path`, `former_owner_changes_other_things`, `former_member_makes_a_setgid_program`, `chmod_races_with_a_chown`, `new_owner_cannot_change_the_mode` and `new_owner_at_once`,
and `a_change_of_attributes_is_refused_once_what_it_presumes_has_changed` in the shard's stories. `owners_and_the_privileged_are_not_refused` guards against refusing too much.
`new_owner_of_an_open_directory` and `new_owner_by_a_cached_name` are expected to fail.
