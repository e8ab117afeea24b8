# W312: the mtime of `.snapshot` differs between mounts, and stands still

## How it showed
It went back from one mount to the next, and did not move with a new snapshot. An independent test of a studio's daily work found it.

## Cause
`SnapshotTree::entrance` takes the time of each mount's first lookup.

## Why it is open
No fix was built. Two that need nothing stored were ruled out by reasoning. The newest snapshot's time goes back when that is deleted, and stands still when another is. The present time differs with each mount's clock.
So the time of the catalog's last change must be stored, and sent with the list.

## Test
The case `mtime_of_the_list_of_snapshots_stands_still`, which is expected to fail.
