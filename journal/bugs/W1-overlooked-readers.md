# W1. A sync overlooked a mount that had the file open

## How it showed
With no fault, `sendfile` ended short of another mount's synced append, once 257 other files of its directory had changed.

## Cause
A sync waits only for the mounts that hold the file or have said `Watching`, and a mount said that only once, when the file's own inode was revoked. So it was overlooked
when the whole directory was revoked, when its hold took over a read lease to come or was refused, when `open` had given up waiting for the hold, and when the directory moved before the hold had come.
The server also let the answer to a revocation overtake the `Watching` that had been sent ahead of it.

## Fix
A mount says `Watching` for every open file that a revocation covers, ahead of its answer, and again every quarter of a read lease for as long as the file has neither a capability nor a hold
(`cores/client/src/files/watch.rs`). The server keeps the two in order, without which the cases of [W4](W4-unsynced-appends.md) miss their first append. A move carries those who have said so. A session that says so of more files than the shard has room for counts as watching them all.
A cover that ends with its lease is [W3](W3-reads-that-do-not-ask.md).

## Cost
The wire's version is 11. A revoked directory costs a hold for each file of it that is open. While a session counts as watching every file, each sync on that shard waits for it, for a read lease at most.

## Tests
The last two stories of `cores/client/tests/stories/watching.rs`, `a_sync_after_a_move_waits_for_a_watcher_that_has_no_hold_yet`, and the cases `sendfile_misses_a_synced_append_with_no_fault` and `sendfile_misses_a_synced_append_in_a_directory_that_is_being_filled`.

## Attack
[The readers that were set on W2](W2-zeros-and-short-reads.md#attack) missed no synced append, through moves of their directory and takeovers. The later ones found only [W35](W35-evicted-writers-reads.md).
