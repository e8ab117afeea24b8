# W44: a container's root could not empty a directory that it had made read-only

## How it showed
A tester of the mount found it. On a mount that cannot see its callers, the root of a user namespace made a directory, filled it and ran `chmod 555`. Its `touch` and `rm -rf` there then gave `EACCES`, for as long as the kernel kept the inode.

## Cause
[S16's fix](S16-waiting-change-outlasts-a-chmod.md) judges a change of names again once the kernel has been told of two modes of the directory, and takes an unseen caller to have no capabilities.

## Fix
The answer to a `setattr` ends that doubt. Linux never ignores it, and waits for it under the lock with which it judges changes of names.

That left another mount's `chmod`, and ACLs, as a tester of the mount found. A request names no capabilities, so only the kernel can judge such a caller.
Before it refuses, the mount now has the kernel ask until it has taken in the directory's mode. The call has the directory locked meanwhile, so none that an older mode has let through is left.
The doubt ends with an answer of `ESTALE`, upon which Linux judges the call anew.

## What is left
Such a caller is still refused if it gives a read-only directory another parent, since nothing says which inode the kernel has judged. So it is for a `touch` or a `user.` attribute after another mount's `chmod`,
which Linux does not start again if it is made through a descriptor. A change of names is refused if the mount cannot reach the directory within 2 s.

## Cost
Such a refusal takes some calls of the mount's own. A call that has started again already, or that Linux does not start again, as `bind`, gets `ESTALE` in place of `EACCES`.

## Tests
The cases `unseen_caller_with_a_capability_is_refused_after_its_own_chmod`, `…_after_another_mounts_chmod` and `unseen_callers_are_judged_again_by_a_new_mode_or_acl`.
`unseen_caller_with_a_capability_cannot_move_a_closed_directory` is expected to fail.

## Attack
Two users kept making names in a directory whose times their mount kept setting, while another mount closed and opened it 320 times. No name appeared after a `chmod` had returned, whether their mount could see them or not.

The root of a user namespace made 13 kinds of change after another mount's `chmod 555`, also without file handles and where notices take no lock, and only `bind` failed, with `ESTALE`. Beside 20 changes of mode a second, 8 of about 1,800 calls gave `ESTALE`. No name appeared after an ACL had shut its user out, in 112 rounds.

## Since then
The rest is refused, and the second judgement is gone, since [a mount now serves only callers that it can see](../seen-callers.md). The root of a user namespace on a host's mount is seen. Cases above that had `unseen` in their names now run with callers that are seen, or are gone.
