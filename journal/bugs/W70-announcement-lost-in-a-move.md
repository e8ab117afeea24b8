# W70. `sendfile` misses a dead writer's append after a move

## How it showed
In the round `rados-combined-1` with seed 4731, a mount was killed during an append, which a read elsewhere then showed. The directory moved 0.8 s later.
Five seconds on, io_uring, `sendfile` and `copy_file_range` on a healthy mount still ended before that append. That breaks D3.

## Cause
If a writer does not have its readers catch up, the shard does so half a read lease after the flush. That note, `Callbacks::unannounced`, is not carried by a move.
A reader that is in touch with both shards keeps its cover, and so does not look at the size by itself.

## Test
The case `sendfile_misses_the_append_of_a_dead_writer_after_a_move` is expected to fail.
