# H70. A synced file cannot be read in a move that the store has stopped

## How it showed
In the round `directory-last-0` with seed 4770, the store filled just as a directory began to move, and a mount froze. Until there was room, every read and `stat` of that mount's
synced files in that directory gave `ENOSPC` after 2.3 s. Its files elsewhere could be read. That breaks D31.

## Cause
While the log is refused, a writer of a region that is leaving never counted as silent (`is_unheard_while_refused`), since it might have been sent to the importer. So the read waited for it, and gave up.

## Fix
A shard sends nobody to the importer before the store has the export. So such a writer is silent as any other is.

## Cost
A request that meets a move waits for the export's append at the exporter, and no longer at the importer. So it makes its way there afterwards, which adds a round trip, or a new link, to its wait.

## Tests
The stories `so_does_one_whose_directory_the_store_has_stopped_in_a_move` and `a_writer_whose_flush_has_met_a_stopped_move_is_not_taken_for_silent`.
