# H70. A synced file cannot be read in a move that the store has stopped

## How it showed
In the round `directory-last-0` with seed 4770, the store filled just as a directory began to move, and a mount froze. Until there was room, every read and `stat` of that mount's
synced files in that directory gave `ENOSPC` after 2.3 s. Its files elsewhere could be read. That breaks D31.

## Cause
While the log is refused, a writer of a region that is leaving never counts as silent (`is_unheard_while_refused`), since it may have been sent to the importer. So the read waits for it, and gives up.

## Test
The story `so_does_one_whose_directory_the_store_has_stopped_in_a_move` is expected to fail.
