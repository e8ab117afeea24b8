# S24: invented blocks filled a server's memory

## How it showed
By reading, and then in a story. A client that may write one file commits thousands of blocks in each flush, which it has never uploaded, each over the last. The shard remembered them all, also in its checkpoints
and after a revocation, and deletes only 32 at a time.

## Cause
Only the freeing of large files waited for the deletions. Nothing bounded the list of garbage.

## Fix
The list has as many entries at most as the shard has holds, and no fewer than 65,536. Any more are left to the daily sweep, so that no writer waits for a thief.
Removed files are not freed while it is half full, so that their blocks fit.

## Cost
Blocks that are overwritten or cut off while the list is full come back only with the next sweep, or with `baton gc`.

## Tests
`invented_blocks_cannot_pile_up_as_garbage_without_bound` and `removed_files_are_freed_no_faster_than_the_store_deletes_and_leave_no_block`, in the shard's `forgeries.rs`.
