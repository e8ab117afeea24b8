# H119. A move never returned, and its directory went to and fro

This bug is open.

## How it showed
The simulator found it, in seed 10034209 of `--gateways`. A client asked for a directory to be moved to shard 1. It arrived there, and was offered back to shard 0 within 10 ms. The client's next try found it at shard 0 again, and so it went on for six minutes. No other call was held up.

## Cause
This is only our reading of the trace. The directory has no head in the store and seems to have been removed, and a shard offers such a subtree back to its parent's owner. A move is done only when its target answers as the owner, which it was too briefly to do.

## What is left to try
A shard could refuse to export a removed directory on request. We have not tried that. Interrupting the command should end the moves, since only its tries begin them.

## Tests
`the_move_of_a_directory_that_goes_straight_back_ends` in `testing/sim/tests/stories/seeds.rs` is expected to fail.
