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
`remount_with_another_credential_changes_nothing` is expected to fail.

## Attack
A tester found that the digest emptied a pipe, so that a mount could no longer take its credential from one. Only a regular file now goes into it, so two credentials from pipes count as the same. The case is `credential_from_a_pipe`.

## The second fix
mount(8) runs `mount.fuseblk.baton` for a remount, or `mount.baton` if fstab names the mount. The package now ships the first too. Both let Linux change its own flags, such as `ro`,
and refuse any of our options. They also refuse a remount after which the flags are as before, since that is how one would ask for a renewed credential to be read.
We first meant to refuse every remount, but `remount,ro` worked and is in use. A remount from fstab would also have dropped `nosuid` and `nodev`, which are our defaults and not mount(8)'s, so they are added.

The credential is read once, and its text goes into the digest. That also mends a mount that waited for the store, and read an empty pipe at its second try. A mount whose note is missing no longer counts as the same.

`mount --internal-only`, the system call itself, and a machine without the package still get Linux's silent success: `fuse_parse_param` ignores every option of a remount by the old interface, and no request is sent.
The cases are in `mounts/options.py`.
