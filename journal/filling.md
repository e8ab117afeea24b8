# Making two billion files

## The problem
At 20,000 files a second for each of 24 shards, two billion take 70 minutes. Seventeen minutes need 80,000, which leaves a shard's thread 12 µs for a file.

## Does it fit?
For 20 million directories of 100 files, on 64 daemons of 20 GB and 2,000 writes a second, with three replicas:

| | Needed | There is |
|---|---|---|
| Room: one object of 4 KiB for each directory | 247 GB, and Ceph's own records | 1,280 GB |
| Writes a second: 20,000 heads, and we guess 12,000 for the logs | 96,000 | 128,000 |

So it fits with [one write for a head](heads-created-whole.md), but only if all the daemons take metadata. Twenty of them allow about a million files a second at most.

## The shard's thread
`rate --kind fill --per-directory 100` with 2 to 4 million files, three servers and the clients on four cores of a busy machine, and the store in memory:

| Step | µs of a shard's thread for a file | Requests for a directory |
|---|---|---|
| `mkdir`, then `create_many` | 20 | 3.2 |
| A batch is drafted once, with one put of the directory's inode and one revocation. Contended capabilities are looked through less often | 8.2 | 3.3 |
| Directories are made 16 at a time, and the log is packed. Parts traded servers twice a second in this run | 8.5 | 1.2 |

In the first profile, 31% was the draft. It was made twice, because the maker of a directory has its listing, and that had to be revoked first.
Another 12% was a walk over all contended capabilities in every tick, of which each directory left five. The two were not timed apart.
Batches of directories matter where those are small: with one file in each, they took the thread from 247 µs to 87 by themselves.

## On separate machines
The first of those steps made only 435,000 files a second on 24 servers, with the threads 42% busy. We had advised 768 streams, which is 32 requests in flight for a shard.
Each waits for the append in progress, for its own and for the note of the end, which took 127 ms in all. So use `--depth 64`. The appends are also [packed](packed-pages.md#the-same-in-the-log) now.
The slowest machine decided when the fill ended, so `--trades-per-minute` has the parts change places. Choosing them by their progress was dropped: a server that has finished shows no speed.

## At ten times the files
| First step, directory store | 2 million | 20 million |
|---|---|---|
| Files a second | 103,000 and 90,000 | 94,000 |
| The longest call, ms | 351 and 248 | 380 |
| Memory of three servers, MB | 611 and 493 | 1,044 |
| Cold lookups: requests a second | 29,000 and 37,000 | 31,000 |
| `status`, s | 0.05 | 0.07 |
| Replay after a kill, ms | 10 | 21 |
| The pause when a third of the files move, ms | 17 | 52 |

The pause grows with the directories for which the shard keeps capabilities, since a move carries them all. Those of clients that have left are now swept up to 64 times faster, which was not timed.
Those of live clients stay until the limit, because a client does not say what it has forgotten. Dropping a region's cached pages was also part of the pause, and now follows it.
