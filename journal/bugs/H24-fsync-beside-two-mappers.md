# H24. Two mounts that stored into one mapping held up its `fsync`

## How it showed
Two mounts kept storing single bytes at random into one file of 1 MiB. A write with its `fsync`, or a `link`, took up to 11.9 s in the case below.

## Cause
Neither mount had the right to buffer for long, so each run of changed bytes became an extent, and the call waited behind them all.

## Fix
That of [L1](L1-old-stores.md). A mount has the right for as long as it has pages, so their runs are merged. In the same case the slowest call took 0.43 s.

## Cost
That of L1.

## Tests
The case `two_mounts_that_store_hold_up_an_fsync`.

## Attack
See [L1](L1-old-stores.md#attack), whose cases sync beside three storing mounts.

## It has come back
On b966ef9b, with the store on a disk, the case failed in CI at 8 s, and then in two of nine runs, three at a time. On 4a702828 its slowest call took 0.3 s on the same busy disk. With the store in memory it passes.
The case is unchanged, and is expected to fail sometimes.
Builds of about 29516fb1 were quick, and those of about 385f183c were slow. The fixes of W7 and of L19's log came between them, and are the suspects.
