# H307. Appends beside an `unlink` of their new file stood still for a read lease

## How it showed
An independent test with a studio's programs found it. Two mounts appended to a new log while its maker removed it, and about 80 appends in 25 s took 2 s each.

## Cause
The recall of a new file waits until the kernel has taken in the answer that made it, and knew that only by the directory's lock. The `unlink` had that lock and waited for the file's, whose holder waited for the other mount, which waited for the recall.

## Fix
A request through the new handle, or another `open`, is proof too. The mount already used that for the file's size, and now tells the ledger in the same place. It costs nothing.

## Tests
The case `append_beside_an_unlink_waits_out_a_read_lease`. We first lined the three calls up behind a paused server, and that passed on the old code. So it races, with a lease that is long enough to tell from a slow machine.
