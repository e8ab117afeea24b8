# Copying without the bytes

## The problem
Versioning a cache, and bringing a tree back from a snapshot, read and stored every byte again through the client. A trial as a studio would make it took 6.8 s for 2 GB, and 12 s for 330 names.

## Sharing blocks, or copying them
| Option | Verdict |
|---|---|
| Share blocks, with counts of their users | It would save space too. But a shard tells that a block is garbage by looking at one window of one file, and two files can be on two shards, in two volumes and in any number of snapshots. Every overwrite would become a transaction. Not built |
| **The store copies each block to a new name** | Chosen. The name is under the target's hold, the hash stays valid, and an ordinary flush commits it. Shards, the format and `fsck` did not change |

A copy is a write that goes through, and never lies in the buffer: a buffered one would be lost if its original were overwritten before the upload.
It is only a shortcut. If a block is missing, a gateway is old or over its limit for a read lease, or the store is slow or full, nothing is committed and the caller reads and writes the bytes. So it needs no overdrafts, hedges or second opinions of its own.

`baton clone` is `import` with another source, as `restore` is. It got resuming, hard links, `--replace` and its refusals from there.

## Who copies
`cp` and a sync of one cold file, with TLS and two gateways, in turn with a mount of `a07ead64`. The machine was very busy, and the store was on it, so the network was free.

| Store | Before, s | After | The mount's CPU before; after, s |
|---|---|---|---|
| A directory, 512 MiB, by hard links | 2.3, 1.6, 1.9 | 0.09, 0.08, 0.09 | 1.3; 0.02 |
| RADOS, 256 MiB, by the gateway | 1.7, 1.8, 1.6 | 1.8, 1.2, 1.2 | 1.3; 0.08 |
| radosgw, 256 MiB, by `CopyObject`, with flushes that could shrink to one block | 1.8, 2.3, 3.2 | 3.6, 4.0, 4.1 | 1.0; 0.14 |
| **The same with eight blocks at least** | 2.9, 2.6, 2.8 | 4.1, 3.1, 3.4 | 1.1; 0.17 |
| The same, by the gateway | 2.8, 2.6, 2.2 | 2.7, 2.2, 1.9 | 1.1; 0.13 |

The last two rows are of debug builds. The third is `239075f7`: it halved a flush that took long, which on a store with slow answers only made it idle.

**(The figures for radosgw were those of a bug, [P3702](bugs/W3205-copy-of-a-damaged-block.md), and the hard links are gone.)**

**On radosgw, `CopyObject` is slower than reading and writing, by a fifth to two fifths, where the network is free.** We look at the target before, since a gateway must replace nothing and few servers take a condition on a copy. We look again afterwards, since a copy can fail after its status has been sent.
We kept it, because it is the only way in which a client with the store's keys moves no bytes, and a real network is not free. We have not measured it on one.

librados has `copy_from` only in its C++ interface, and we load the C one. So on RADOS somebody reads and writes each block, and checks its hash on the way.

## Trees
Seconds, in one run each, on a store in memory. One file in a hundred has a block, and the others up to 2 kB.

| | `import` | `clone` | `clone` of a snapshot |
|---|--:|--:|--:|
| 10,000 files, 100 to a directory | 1.2 | 2.2 | 0.9 |
| 100,000 | 5.9 | 7.3 | 6.7 |
| 100,000 tiny ones in one directory | 2.1 | 20.6 | 2.9 |
| The same by pages, in a debug build | 3.1 | 4.9 | 4.4 |

A large directory's listing has no inodes, so the first version asked for each file. `cp -a` took 5.4 s for 1,000 of those files.

A scan does not say which files lack a lost write, and an empty file is never read. So a clone asks for the losses of each page's homes, and goes file by file if there are any.

## Tests
The simulator's `--copies` makes a third of all writes copies, of which a tenth find their original gone. Its originals belong to no file, so only real clusters test the race with a source that is overwritten.
With block numbers planted that repeat, and holes left out, 22 of 40 seeds failed, and so did the test on a real directory store.
