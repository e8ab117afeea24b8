# W24. A removed file was freed under a reader that had it open

## How it showed
In the simulator's seed 32012787 with `--squashed`, once in about 20,000 seeds. A client had a file open, and another removed it. A third wrote to it on a full store, and closed it. The first one's next read failed with `ESTALE`.

## Cause
The writer's `Reconcile` discards its kept writes and frees the file unless another client holds it, or has said `Watching`. Only a client with a kernel's cache above it said that, and the reader had none.
Such a client takes its hold up to three quarters of a read lease after the removal. The move in that seed had no part in it.

There were two more ways. Nothing was said for a file that was opened by its id with no capability, until the next poll. And a successor does not know who was watching.

## Fix
Every client says `Watching` for an open file that has neither a capability nor a hold: when it opens it, when it loses the capability, and every quarter of a read lease.
A shard frees no file in this way during the first read lease that it serves.

## Cost
One message for each such file, and a writer's sync now also waits for a library client that has the file open. Kept writes to a removed file are discarded up to a read lease later after a takeover.

## Tests
`a_removed_file_is_not_freed_under_a_reader_that_has_had_no_time_to_take_a_hold` in the simulator's `kept.rs` replaces the test of that one seed.

## Attack
The story also has a reader that has looked the file up, and has had it open for two read leases when it is removed. That one keeps its file too.
