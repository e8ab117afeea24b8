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
