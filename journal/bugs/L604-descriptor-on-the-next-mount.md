# L604: a descriptor of the next mount outlasted the old mount's lock

## How it showed
An independent test of the core found it. A lock's holder opened a file on the mount that had replaced its own. The old mount was then stopped, and that descriptor overwrote the next holder's synced bytes.

## Cause
A `write` was checked only against the locks of its own file, since an expiry ends all other descriptors. The end of another mount does not.

## Fix
A `write` is checked against all of a neighbour's lost locks, unless that had ended before this mount began. Stores into a mapping [still pass](L48-locks-of-the-last-mount.md#neighbours).

## Cost
While such a lock is open, each `write` reads `/proc`.

## Tests
`descriptor_on_the_next_mount_outlasts_the_old_mounts_lock`.
