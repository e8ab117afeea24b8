# W8: a directory's mtime was old after its `fsync`

## How it showed
One mount made a file and synced its directory. A mount that had been paused for a moment then showed the directory's old mtime.

## Cause
A change of a name waits only 50 ms for those who cache the directory's times, and not at all for more than eight. While several mounts fill a directory, its times are not even granted,
and each mount keeps them for a read lease. A sync did nothing about any of this.

## Fix
`fsync` of a directory sends `CatchUp`. If a name has changed since the last one, the shard revokes the times from everybody who has the directory's inode, and waits as for any revocation.
`syncfs` does the same for each directory in which the mount has lately changed a name. To make each change wait instead would have left the busy directories out.

## Cost
A directory's `fsync` takes a round trip, and up to a read lease if a mount that caches the directory is silent. `syncfs` sends a request for each directory that it changed in the last few seconds.

## Tests
`a_directorys_sync_waits_for_whoever_may_show_its_old_times` in the shard's stories, and the case `directory_mtime_is_old_after_fsync`.

## Attack
A mount that was paused through a create, a `mkdir`, a link, a removal and a rename between servers showed both directories' new times and link counts after `fdatasync` or `syncfs`, with `buffer_names` and `long_names` too.
