# U5: a backup on top of a log that an old release had trimmed was served

An independent reading of [L68](L68-backup-on-top-unnoticed.md) found it.

## Cause
A replay notices later records by the landmarks that trimming spares. Some releases of levels 12 and 13 spared none.

## Fix
A server that starts on a store below level 14 lists the names of its records. It refuses one that follows more untrimmed empty positions than any crash leaves. Those are read again first, since a listing can race with appends.

## Cost
One listing of the logs at each start, until `baton upgrade`.

## RADOS
A listing there reads every name in the pool, which can take hours, so at first RADOS was left out. But a server with a [note](U3-store-that-went-back.md) sees that the log has gone back, and one without starts only if another vouches, or on the operator's word.
So only that last start lists, once. A rolling upgrade avoids it, and believes the servers of the old release that are running.

## Test
The case `old_backup_on_top_of_a_log_without_landmarks`. `old_stores.rs` shows that sound stores of those levels start.
