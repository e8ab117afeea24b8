# U5: a backup on top of a log that an old release had trimmed was served

An independent reading of [L68](L68-backup-on-top-unnoticed.md) found it.

## Cause
A replay notices later records by the landmarks that trimming spares. Some releases of levels 12 and 13 spared none.

## Fix
A server that starts on a store below level 14 lists the names of its records. It refuses one that follows more untrimmed empty positions than any crash leaves. Those are read again first, since a listing can race with appends.

## Cost
One listing of the logs at each start, until `baton upgrade`.

## What is left
RADOS is not listed, since that reads every name in the pool, and would keep each server down for hours. `baton adopt`, which every restore needs, lists there too.

## Test
The case `old_backup_on_top_of_a_log_without_landmarks`. `old_stores.rs` shows that sound stores of those levels start.
