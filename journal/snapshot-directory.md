# Showing snapshots in a mount

## The problem
An artist must be able to copy a file back from `.snapshot` with ordinary tools. The mount's ledger, leases and revocations exist for things that change, and the mount had to shrink.

## The choice
`SnapshotTree` in the client library has the nodes, the listings and the reads. The mount sends it every request whose node number has its prefix, and translates the answers in about a hundred lines.
Teaching the client's cache and the ledger an era for every id was turned down unbuilt: it touches every table on the night's path, for data that needs no coherence.

**Numbers.** `cp` and `diff` take equal inode numbers for one file, and `rsync -H` needs equal ones for hard links. An era and an inode number do not fit in 64 bits together.
A counter would differ between mounts, and after a remount an old file handle would lead to another file. A hash can collide within a snapshot.
So each era shifts all numbers by a multiple of the golden ratio. Within a snapshot that is exact, and a year of eras by the minute lie over 2^40 apart. If two nodes do meet, the second lookup fails.

**Names of snapshots** are the only thing that changes, and are not cached: one that is deleted and taken again must show the new files at once. A lookup asks whether the era that the name last had still exists, which is cheaper than a list of 1,024.
That first gave a deleted snapshot for a moment, because a shard learns which eras are kept a little after its catalog changes. A read of the volume's own id now goes by the catalog.
The cost is a request for each path: `diff -r` of 24,000 files by absolute paths took 14 s, and `tar` from inside 2.8 s. A capability could cover the names, but each expiry would then revoke it from the whole farm.

## Figures
One run each, on four shared cores with a directory store in memory.

| Through a mount | Live | In a snapshot |
|---|---|---|
| `dd` of 3 GiB, MB/s | 640 | 960 |
| `du` of 100,000 files, s | 3.0 | 2.7 |
| `tar` of 24,000 small files, s | 4.7 | 2.8 |

`du` of one directory with 200,000 files took 26 s there. It lists far ahead of its `stat`s, so each of those is a request.

`scripts/bench --mounts 0 night --clients 100 --seconds 20` used 7.7 to 7.8 s of the servers' CPU with three seeds, and 7.1 to 8.2 s with `--volume 5s=3`. On that busy machine its p99 ranged from 86 to 578 ms, which says nothing.

Four readers made 2,400 reads of overwritten files while their snapshots were deleted. None got a wrong byte. 75 came short, where Linux had the first pages cached, and the next read there failed.
