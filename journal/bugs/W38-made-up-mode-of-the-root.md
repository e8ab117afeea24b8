# W38. The first calls on a mount met a made-up mode of the root

## How it showed
A tester of the mount found it. A call that came as soon as an ordinary user's mount was listed got `EACCES`, 12 times of 12. On a mount made by root, an ordinary user's first call entered a root of mode 700, also 12 times of 12.

## Cause
The kernel has the root before the cluster has described it: with mode 0 on an ordinary user's mount, and 755 otherwise. The mount then tries out the kernel, and sends notices about the root for that.
Those made the kernel ignore the answer for which the call was waiting, and check its permissions by the made-up mode.

Mode 0 also kept the trial itself out, and that counted as a success. So on [Linux 6.19 to 7.0](L8-calls-behind-kernel-locks.md#linux-619-to-70) an ordinary user's mount relied on notices that take no lock.

## Fix
Before its first caller is told the root's attributes, the mount has the kernel ask until it sees that it has the true mode and owner (`nodes/mount/src/kernel/root.rs`). The trial is given a mode that lets it in,
which no caller meets for the same reason. A mount still starts without waiting for the root's server.

That first fix let the caller go on after 10 s, after an error, or if the mount could not reach its root, and root's mount then let anybody in. We found that by reading.
Now the caller waits for as long as it takes, or gets the error. The timer was there for a mount that takes its own calls for a caller's, and such a mount now finds that out by asking itself.
The made-up mode is 700, and its owner is the mount's user.

## Still open
A mount that cannot reach its root, as after `umount -l`, or that does not know its own calls, has no proof. If a notice overtakes its very first answer, the made-up mode judges that call.
Only the mount's own user gets in then. To fail until there is a proof would make such a mount useless for good, and no notice sets a mode.

## Cost
A few requests, once for each mount. The first caller waits while the path to the mountpoint is held up.

## Tests
The cases `first_call_on_a_mount_meets_a_made_up_mode` and `ordinary_users_mount_trusts_notices_that_take_no_lock`.
`first_call_on_a_mount_that_is_slow_to_reach_its_root` and `first_call_on_a_detached_mount_is_let_in` are for the timer and the mode, and `first_call_on_a_detached_mount_is_kept_out` is expected to fail.
The second showed that the cases' imitation of those kernels had stopped working, since notices are no longer sent by `writev`. It is mended, and L8's case passes with it.

## Attack
Five first calls at once, two of which changed the root, met each of 36 new mounts: root's and an ordinary user's, with and without file handles, in a pid namespace or not. For half of them another mount kept changing the root. None failed, or took over 0.4 s.

Three first calls and one that was killed met each of 24 new mounts, root's and an ordinary user's, while another mount kept changing the root's mode, and half of them with the server paused: none failed. A user also got in after the mount had been moved, bound elsewhere or covered, but waited for as long as a frozen mount covered the mountpoint.

## Since then
The rest is fixed by [the side door](../seen-callers.md#the-side-door). `first_call_on_a_detached_mount_is_kept_out` passes.
