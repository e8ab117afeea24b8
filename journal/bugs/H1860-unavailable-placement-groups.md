# H1860: a shard stops all changes while a few placement groups are unavailable

**Half mended.** A run in such a group no longer stops a shard, but its index still does.

## How it showed
In [the night at full size](../where-the-time-goes.md#the-cuts-of-power-1), two daemons of RADOS were down, and two shards made no change for 30 s. Their keepers were well.

## Cause
A drain stores its runs and then swaps the index, and an owner takes no record once it is a read lease ahead of the store. So one key that waits stops the shard. Each run has a new key, so a busy shard soon meets an unavailable group, however few those are.
We did not see which objects those two shards waited for. Both stalls began in the second of the first cut, which fits the index, since that is written ten times a second. It also fits a shard in a wave, which stores a run with most drains.

## Fix
A run that is late is also written under up to three **spare names**, after 250, 500 and 1,000 ms, or later if drains have been slow. The index names the copy that is stored first, and the owner deletes the others when they land.
A spare name differs in its nonce, which readers take from the index, so the format is the same. The sweep already deletes runs that no index names.

On a store that is slow for all keys, a drain costs at most three more runs, and its patience grows with the time that drains take. A repair has no spare names, since it writes one object at a time.

| Option | |
|---|---|
| Keep the late run's records in the index's tail | The index would grow for as long as runs are late, and be written whole ten times a second. Not built |
| Give the late put up, and delete its key at once | The deletion can overtake the put, which would leave garbage without any crash |
| Let the owner run further ahead of the store | The keepers' rings would bound that at some tens of seconds. It would widen [L710](L710-sync-on-a-log-with-a-gap.md), and what is lost with all keepers, as far. Moves, transactions and write-back would wait anyway. Not built |

## What is left
The swap of `index/N` is the log's only consensus, so it can have no second place without a new format. With a share *p* of the groups unavailable, a shard now stops with that chance, and a drain with a chance of *p*⁴. Before, every drain had the first.
A takeover must also read the runs that are there, and a directory whose head is in such a group waits.

## Tests
In `cores/keeper`, `a_log_goes_on_while_the_store_keeps_some_of_its_runs_waiting` has an eighth of the runs' keys wait. Without spare names the log refused 236 of 400 records, and with them none.
`a_log_goes_on_while_the_store_keeps_its_index_waiting` is expected to fail.

The keepers' campaign passed 20,000 seeds in a trial in which, under chaos, a third of all runs were late.

We also tried RADOS itself, with one server, a mount, and a pool of one replica on six daemons. A daemon that had neither the index, the claim nor the superblock was frozen for 25 s, and never marked down. The mount set an attribute of 2 kB every 20 ms meanwhile.

| | The longest change, s | Changes in 24 s |
|---|--:|--:|
| Before | 22.7; 21.1 | 109; 177 |
| With spare names | 0.06; 0.07; 0.05 | 1,041; 1,035; 1,065 |

`fsck` found all five sound, and two of the last three still had runs under spare names.
