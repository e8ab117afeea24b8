# H46: many lost locks held up every other process

## How it showed
One process had 2,000 `fcntl` locks when its mount expired. Another, which had none, then waited over 20 s to create one file.

## Cause
[L9's fix](L9-lost-locks.md) asked of each lost lock whether the caller relied on it, and for each read all descriptors of the caller, its ancestors and the lock's taker again.

## Fix
Those of each process are read once, and only the lost locks of their inode numbers are looked at.

## Cost
None. While a lost lock lasts, a change by path still takes longer the more descriptors its own process and its ancestors have.

## Tests
The case `many_lost_locks_hold_up_other_processes`.
