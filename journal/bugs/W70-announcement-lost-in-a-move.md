# W70. `sendfile` misses a dead writer's append after a move

## How it showed
In the round `rados-combined-1` with seed 4731, a mount was killed during an append, which a read elsewhere then showed. The directory moved 0.8 s later.
Five seconds on, io_uring, `sendfile` and `copy_file_range` on a healthy mount still ended before that append. That breaks D3.

## Cause
If a writer does not have its readers catch up, the shard does so half a read lease after the flush. That note, `Callbacks::unannounced`, was not carried by a move.
A reader that is in touch with both shards keeps its cover, and so does not look at the size by itself.

The note had four more gaps:

- A truncate left none.
- A mount that watched the file without a hold was not told.
- The note went when the writer's `CatchUp` arrived, though that could still be waiting to ask a holder when its writer died.
- It was used up even if the store had yet to take the flush, and did not fall due while the store refused the log.

## Fix
An exporter sends what it owes just before `Moved`, also to a client that has yet to link after an earlier move. The note is made for truncates too, reaches watchers, and goes by the clock.
It lasts until the writer's `CatchUp` is answered, or until the holders have been asked with the change in the store.

A takeover or a resignation loses the note, and needs none: it ends every link, and a mount that has lost its cover looks at the size again.
The rest of what a shard keeps only in memory is asked for again (flush requests, recalls, places in queues), is carried (capabilities, watchers), or only restarts a wait (debts).

## Cost
A watcher may be asked once more than it needs to be.

## Tests
The case `sendfile_misses_the_append_of_a_dead_writer_after_a_move`, and the three stories that follow `watched_log` in the shard's `leases.rs`.

## Attack
With real mounts, `sendfile` also saw the append when the server was killed, frozen or told to leave in place of the move. It saw a dead mount's truncate that lengthened the file, which it had missed before.
