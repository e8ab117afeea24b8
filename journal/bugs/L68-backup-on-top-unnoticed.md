# L68: a backup on top of its store is still served mixed with it in two ways

This is open. It is what [L57](L57-backup-on-top.md) has left, and takes a restore that operations.md forbids.

## How it showed
A backup of a store in one piece was copied over that store, and the servers were started without `adopt`. They served it, and a file that had been renamed since had both names and one link.
So it was with a snapshot of running servers, also after `adopt`, if no shard had been started again between the snapshot and the restore.

## Cause
A backup replaces only the objects that it has, so later heads and later records stay. The anchors and `end/N` go back with it, and replay ends where the later log had been trimmed.
After a restart the log has a fence of a later term than the claim. A starting shard takes that for a rival's, gives way, and finds nothing amiss at its next try, since it has raised the claim meanwhile.
Without a restart, what `adopt` finds looks like a log that has lost some records, which it is meant to accept.

## What is left to try
A server could refuse to start if it finds a record, just beyond `end/N`, of a later term than a claim that it reads afterwards. That changes nothing in the store, but would also stop a server for one claim that has gone back alone.
For a snapshot, `adopt` could refuse a checkpoint that lies beyond the end of replay. A log that has lost its end can have one too, if it was written and not yet named.

## Tests
The cases `whole_backup_on_top_that_is_started_without_adopt` and `snapshot_of_a_running_server_on_top` are expected to fail.
