# H66: renames onto one name all lost, for as long as all were slow

## How it showed
In the simulator's seed 7106340 with `--squashed`, a rename onto a name that four clients wanted took 40 s, with no fault. In 30 s of that, only one rename won. That breaks D15.

## Cause
Losers queue, and the name is kept for the first for a quarter of a read lease and a few appends. On a slow network a rename that spans shards took longer than that.
So each was passed over just before it came back, was then refused for the sake of the next, and queued again.

## Fix
A loser that has been passed over may still win, as long as the name has not changed since.

## Cost
The loser whose turn it then is must look again. It stays first, and its turn begins anew.

## Tests
`a_loser_that_comes_back_late_wins_if_nobody_else_has` in the shard's `transactions.rs`, and that seed.

## Attack
Four real mounts renamed onto one name from three shards, one of them frozen for nine tenths of the time. All of them won again and again, and no call took half a second.
