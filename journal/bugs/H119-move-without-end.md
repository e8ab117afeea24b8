# H119. A move never returned, and its directory went to and fro

## How it showed
The simulator found it, in seed 10034209 of `--gateways`. A client asked for a directory to be moved to shard 1. It arrived there, and was offered back to shard 0 within 10 ms. The client's next try found it at shard 0 again, and so it went on for six minutes. No other call was held up.

## Cause
The directory had been reaped, and a shard offers such a subtree back to its parent's owner. A move is done only when its target answers as the owner, which it was too briefly to do.

## Fix
The request fails with `Stale` if the directory has no inode. A trial asked whether its head was blank, but a directory is offered back from the moment at which it is reaped, and its head lasts longer.

## Tests
`a_directory_that_has_been_reaped_is_not_moved`, in the shard's `removals.rs`.
