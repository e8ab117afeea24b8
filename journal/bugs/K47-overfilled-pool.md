# K47: a small RADOS pool can be overfilled

## How it showed
By reading, and now in a model of four uploaders whose figures are eight seconds old. It has not been shown on a real pool with several uploaders.

## Cause
Each process paces only itself, so together they fill the rest of a pool faster than its figures follow. Without a manager Ceph gives no figures, and nobody is paced.

## Fix
While a pool has less than 128 GiB left, each process appends a byte to `data/tally` for each MiB that it uploads, and reads its length. It waits for what the others have added as it does for its own, so all together keep one pace.
That needs no clock, no lock and no list of uploaders. An upload gives the tally a quarter of a second, and then goes on without it.

Without a manager it is still open. Refusing blocks while there are no figures would stop every writer on such a cluster, however empty it is. No fixed pace is both safe for every pool and usable, and only the manager tells a pool's room.

## Cost
In a pool with that little room, each block costs one small write and one read. They now run [beside the upload](../rest-of-a-task.md), which waits only if the old figures may mislead.

## Tests
`pace::tests::so_do_several`, and on a real pool `several_fast_writers_that_fill_a_small_pool_are_told_so_and_kill_no_daemon`, which needs 9 GB and is run by hand. `so_does_one_on_a_cluster_without_a_manager` is expected to fail.

## The exact conditions in release 0.2.0
- RADOS without a manager daemon gives no figures, or stale ones, so uploads are not paced. A pool of a few gigabytes can then
  be filled faster than Ceph notices, which aborts its daemons (K47).
