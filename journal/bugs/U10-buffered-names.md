# U10: names and attributes that a mount had buffered were missed or lost

L308, L311 and most of W304 had the same cause.

## How it showed
A review of the design showed a mount that was cut off or paused winning a name, which another did not find and then won too. Independent tests of names, of the promises and of a studio's programs found the rest.
An `fsync` vouched for a file whose rename was lost (L311). One of a parent missed its subdirectory's times (L308). After `cp -a`, ctimes moved when their attributes were committed, so `tar` failed (W304).

## Cause
Under a delegation, a mount answered before any shard knew. Every sync then had to find all that was buffered anywhere, and none could help a rival.

## Fix
No client buffers a name or an attribute, and no shard grants a delegation. To store only the calls that have a winner would have left the lost renames.
A shard can still inherit a delegation from release 0.2.0. It makes the changes that were buffered under it, since they have returned, and recalls it at the first.

## Cost
`rsync -a` of Python's library, 1,501 entries, onto a directory store on a busy machine, in one run each and without witnesses:

| | Changes | Appends | Time |
|---|---|---|---|
| Buffered | 4,947 | 1,717 | 6.3 s |
| Now | 9,648 | 10,128 | 62 s |
| Now, with the store in memory | 9,647 | 9,693 | 8.3 s |

We suspected a timer or a lease behind that factor of ten. There is none. `rsync` makes over six changes for each file, one after another, and each waits for the disk. No call took over 52 ms, and in memory a change took 0.6 ms.

## Tests
The cases of these bugs in `names/answered.py`. The shard's `delegations.rs` starts on a recorded log that has delegations.
