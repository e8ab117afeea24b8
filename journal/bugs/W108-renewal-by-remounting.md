# W108: a second mount with a new credential succeeded, and changed nothing

## How it showed
security.md said to renew a credential by remounting. Both `mount -o remount` and a second `mount` exited with 0, the mount kept the old credential, and its calls hung once that had expired.
A tester of the operator's tools found it.

## Cause
For the sake of `mount -a`, a second mount at the same path succeeded if it named the same servers, whatever its options. And Linux passes nothing of a remount on to a FUSE process.

## Fix
A mount notes a digest of its options and its credential in `/run/baton`, and a second one fails if its own differs. security.md says to unmount, and that a remount will not do, which only Linux could change.

## Cost
Once a credential's file or a line of fstab has been changed, `mount -a` fails for that mount until it has been unmounted.

## Test
The case `second_mount_with_another_credential_or_other_options`.

## Attack
A tester found that the digest emptied a pipe, so that a mount could no longer take its credential from one. Only a regular file now goes into it, so two credentials from pipes count as the same. The case is `credential_from_a_pipe`.

## The second fix
mount(8) runs `mount.fuseblk.baton` for a remount, or `mount.baton` if fstab names the mount. The package now ships the first too. Both let Linux change its own flags, such as `ro`,
and refuse any of our options. They also refuse a remount after which the flags are as before, since that is how one would ask for a renewed credential to be read.
We first meant to refuse every remount, but `remount,ro` worked and is in use. A remount from fstab would also have dropped `nosuid` and `nodev`, which are our defaults and not mount(8)'s, so they are added.

The credential is read once, and its text goes into the digest. That also mends a mount that waited for the store, and read an empty pipe at its second try. A mount whose note is missing no longer counts as the same.

## Without the package
`make run` and a bare binary had no helper, and got Linux's silent success. Now `scripts/setup`, which `make run` begins with, copies `packaging/remount.baton` into `/sbin/fs.d`, where mount(8) looks after `/sbin`. The package's helper runs the same script.
It is a copy of a script, and no link to the binary: that may be moved, or lie where a user can replace it. It lets a remount without any change through, since a credential is now renewed in place and programs use that to drop caches.
A bare binary is its own helper once it is linked as `/sbin/mount.fuseblk.baton`. We first had every mount install the script, and took that out: a program must not write to `/sbin` unasked.

## What cannot be fixed
A remount that runs no helper still succeeds and ignores our options: the system call itself, `mount --internal-only`, and a mount(8) that has been given none.
That takes the old interface. By `fsconfig`, `fuse_parse_param` refuses every option itself.

[A review](../review-of-the-rules.md#the-proofs) noted that a remount syncs the file system, so that we could read the caller's options then and change its result. But `sync_filesystem` returns at once if the file system is read-only.
We tried it on Linux 7.3: with the mount frozen, `mount(MS_REMOUNT | MS_RDONLY, "credential=/x")` of a read-only mount returned 0. No code of ours ran, so none can change that.
Where a sync reaches us through the loop device, it also has no caller.

Linux has one refusal that we control: it will not remount for writing on a read-only device. With `blockdev --setro` on the loop device, `remount,sync_close` failed.
But `remount,ro,sync_close` still succeeded, and an honest `remount,rw` failed. So we left that.

The cases are in `mounts/options.py`.

A writable mount does get the remount's sync, but `fuse_reconfigure` drops its result. A tracer could change the call's result afterwards, when Linux has already applied flags such as `ro`. The call would then fail and yet be made, so we did not build that.
`remount_without_a_helper_succeeds_and_changes_nothing` is expected to fail.
