# H58. Calls failed behind a writer that was waiting for a slow log

## How it showed
In 2 of 400 runs of the simulator with `--slow-store`, a truncate or an append failed with an error of the store, although the store had refused nothing.

## Cause
Those who wait for a writer [fail once it is late](L6-evicted-writers.md). The time that it is given grows with that of a block or of an append. But the log's latency is an average that rises by an eighth with each append,
so it was still milliseconds when appends had long taken four seconds. If blocks are quick, as in a data store of their own, the writer was blamed for the time that the answer to its flush waited at the shard.

## Fix
The last append counts too, if it took longer than the average (`Log::append_time`), and so does one that is under way.

## Cost
A writer that will not flush is given longer while appends are slow.

## Tests
`a_log_that_has_just_become_slow_excuses_a_writer_although_blocks_are_quick` in `cores/shard/src/writers/debts.rs`.
