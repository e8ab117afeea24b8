# L673: `snapshot delete` of a relative local path deleted its namesake

**Found by** an independent test of the fix of [L540](L540-namesake-of-a-volume.md).

**Cause.** Only absolute paths were looked for on the local disk.

**Fix.** All are.

**Test.** `relative_path_of_a_local_snapshot_has_a_namesake`.
