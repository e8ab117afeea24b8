# Removals from a full store could use up its reserve

## How it showed
`many_busy_shards_together_leave_the_room_that_deletions_need` failed now and then on a loaded machine: a removal failed, with the disk full to its last block.
At `61f4243` too, twelve logs grew to 1,831 records during the removals, and left 4.6 MB of a reserve of 11.

## Cause
Each removal is a record, and nothing held appends back while trimming fell behind. A directory store also staked a claim for each record that it deleted, which was slow, and took a block of the disk.
So a log on a disk that was quite full could not be trimmed at all.

## Fix
A log that has outgrown its share of the room is appended to only as often as an idle one, until it has been trimmed (`Log::crowded_until`). Log records are never swapped, so a directory store deletes them without a claim.
In six runs, three at a time, at least 9.9 MB stayed free.

## Cost
While a store is nearly full and trimming is behind, a change can wait an eighth of a read lease longer.

## Tests
`removals_from_a_full_store_do_not_outrun_the_trimming_of_the_log` in `cores/shard/tests/stories/storage.rs`, and `a_log_can_be_trimmed_on_a_disk_that_is_full_to_the_last_block` in `testing/stores/tests/conformance/directory.rs`.
