# W44: a container's root could not empty a directory that it had made read-only

## How it showed
On a mount that cannot see its callers, the root of a user namespace made a directory, filled it and ran `chmod 555`. Its `touch` and `rm -rf` there then gave `EACCES`, for as long as the kernel kept the inode.

## Cause
[S16's fix](S16-waiting-change-outlasts-a-chmod.md) judges a change of names again once the kernel has been told of two modes of the directory, and takes an unseen caller to have no capabilities.

## Fix
The answer to a `setattr` ends that doubt. Linux never ignores it, and waits for it under the lock with which it judges changes of names.

## What is left
Such a caller is still refused if the directory has an ACL, or another mount has changed its mode. A request names no capabilities, and nothing says which mode the kernel went by.
What is left to try is to answer `ESTALE` once, so that the kernel judges the call anew.

## Cost
None.

## Test
The case `unseen_caller_with_a_capability_is_refused_after_its_own_chmod`. `unseen_caller_with_a_capability_is_refused_after_another_mounts_chmod` is expected to fail.

## Attack
Two users kept making names in a directory whose times their mount kept setting, while another mount closed and opened it 320 times. No name appeared after a `chmod` had returned, whether their mount could see them or not.
