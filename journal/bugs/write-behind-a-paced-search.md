# A write waited for a search that gave way to write-back

## How it showed
In the simulator's seed 32002218 with `--squashed`, on c8fb9a7d. A write of one cell took 2.7 s, with no fault.

## Cause
The file's backlog was full, mostly of blocks that had to be searched for, so the write waited for that search. Each step of it was paced as bulk work, which waits while its directory has many dirty keys, although a search dirties none.

## Fix
A search gives way only to a full log record, and to garbage that is waiting to be deleted. On that commit, with a full backlog not paced, the same write took 0.11 s.

## Cost
None was seen.

## Tests
`a_search_for_garbage_does_not_wait_for_its_directory_to_be_written_back` in the shard's `budget.rs`.
