# W123. A removed directory was reported as damaged

This bug is open.

## How it showed
The simulator found it, in seed 10035748. A directory that had never been written to the store was removed and reaped, and its subtree moved several times. After a takeover, while the store was full and refused the log, a client looked for a name in it.
The shard found no head, and reported the directory as damaged. Nothing had been lost.

## Cause
It is not known. A shard believes that a head is rightly absent by the evidence of its dirty keys and of the directory's parent (`cores/shard/src/storage/absence.rs`). We suspect that this is taken from the stored state in one place and from the latest in another.

## What is left to try
Trace that, and fix it. We have not tried.

## Tests
`a_removed_directory_is_not_taken_for_a_damaged_one` in `testing/sim/tests/stories/seeds.rs` is expected to fail.
