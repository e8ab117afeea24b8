# Volumes, quotas and scope

## The problem
Tried as a studio would use it, one runaway job filled the store for every show. Another user's save then succeeded, and could not be read elsewhere until room was made.
And any credential read every file (K55, K56), so an outsourcer's mount saw every film.

Wanted: usage that is known without a walk, `EDQUOT` for one show alone, no accepted write lost to a quota, and credentials that open only some shows.
Only the chosen option in each table was built. The others were turned down on paper, for the reasons given.

## Which volume is a file in?
| Option | |
|---|---|
| An object in the store lists the ids of volumes, and each shard logs its revisions | A directory exists before it is listed. So making a volume must close it at every shard and count what is in it. Gateways need the list too |
| **The id says so** | The kind 3 of an id's steps was free. `Id::volume` reads one byte for a file outside any volume |

With that, `EXDEV` needs no state, a volume is counted from its birth, and a certificate or a gateway needs only ids. The price: no directory can ever become a volume.
That would have been hard anyway, since a directory that has been renamed into a show keeps the ids of where it was born.

The table of names and quotas belongs to the root. So it changes in the same log record as the volume's name, and moves with the root.
A volume's serial comes from that table and only rises. So any shard can tell a removed volume from one that it has not heard of, and drop its sum.

## Counting
A subtree's total is unknown without a walk, so counts cannot move with it. Each shard logs the changes that it makes, beside their cause, and only the total over shards means anything.
The edit is no barrier, so witnesses still answer early. A blind fence loses a change and its count together.

The first design counted a removed file until it was reaped. That is 22 s later, and "remove something and try again" would have failed for so long.
So a file stops counting with its last name. But a job whose log has been removed must not write for ever. Such a file counts again from its next flush until its writer
closes it. That part is kept only in memory, and `fsck` leaves it out.

## Refusing
| Option | |
|---|---|
| Refuse new and larger grants | A grant bounds a file's size and not its bytes, so `truncate -s 1T` gets round it. The least grant is 64 MiB, for each open file. And write-backs of mapped pages ask for grants after their stores have returned |
| Take the right to buffer away near the quota | It needs no change in the client. But a handle that writes through the page cache has that right whatever happens |
| **Tell the client that the quota is near** | It then buffers nothing in that volume. A flush says whether its callers are still waiting, and only such a flush can be refused |

"Near" is 96 MiB, which is more than a mount buffers, or 1,024 files. There each write waits for the log: `dd bs=4k` made 5.6 MB/s, and `bs=1M` 267 MB/s, on a store in memory.
An overwrite, a punch and a truncate downwards succeed in a full volume, since the judgement is of what the change really adds.

Shards send each other their sums once a second, and at once when what is untold passes a quarter of their share of the room. Before a refusal, and for `df`, a shard takes a census of the others.
So room that was made at one shard is at once free at another.

| Writers, each until `EDQUOT` | Quota | Accepted, and stored |
|---|---|---|
| One mount, `dd` with 1 MiB or 4 KiB, also into a sparse file, also with `ring_pages` | 20 MiB | 20 MiB exactly |
| Four mounts at four shards, 1 MiB at a time | 50 MiB | 50, 51 and 52 MiB |
| The same | 1,024 MiB | 1,025, 1,026 and 1,029 MiB |
| Four mounts at four shards, creating | 5,000 files | 5,000 |

The bound is looser than that: each mount may have a full buffer when it hears. A store into a mapping is never refused, so a file that was made long while there was room can be filled that way.
A modified client can call all its flushes accepted. A quota stops accidents, and not thieves.

## Scope
A certificate lists the ids of its volumes. Names would need the table at every gateway, and would open a later volume of the same name. The price is that `credential issue --volumes` needs running servers.
An old server would ignore the list. But no volume exists below level 14, at which no old server can run, so no new roles were needed.

No name in a volume leads out of it. So it suffices to test the ids in a request before anything is looked up. Only the root needs a view of its own: its attributes and the credential's volumes, never a listing.
Any other name there gets `EACCES`, whether or not it exists.

A volume that is mounted by itself is given inode number 1 where replies enter the client. The mount finds its root by that number in many places, and none of them had to change.

## What the night pays
100 clients of the library for 15 s, four servers and a store in memory, on four cores of a busy machine. Six seeds, each in a plain directory and in a volume with both quotas, in turn.

| | Plain | In a volume |
|---|---|---|
| p99 of a task, ms | 52 to 104, mean 70.4 | 53 to 88, mean 67.9 |
| Servers' CPU, s | 4.7 to 6.3, mean 5.55 | 5.1 to 6.4, mean 5.77 |
| Requests | 19,304 | 19,368 |
| Store writes for each task | 28.5 | 28.6 |

The runs differ among themselves by far more than the 5% that was allowed, so they show only that the cost is not large. A profile says more: the functions of volumes and scope had 0.5% of
the servers' 26,000 samples, without what they call or what was inlined into others. A file system without volumes sends no tallies.

## What went wrong
- The simulator's first 300 seeds found a punch that was refused. Its file had been removed, and all of its bytes were taken for new.
- A shard took one census in a tick, so that a refused job could not keep all shards busy. A loop of `statfs` then took 31 ms a call. Now 32 can be saved up, and beyond that `statfs` is answered from the last.

After that, 5,000 seeds of `--volumes` passed, with 90,255 refusals and 54,973 volumes removed. Each ends by comparing every volume's usage with a walk.
Three rules were switched off in turn, to see the tests fail. Refusing any flush lost a write in the first seed. Refusing without a census failed three stories, and no random run, which does not judge
whether a volume was really full. A scope that opens any volume failed the test with a modified client.

## The census with 24 servers
Each server had one volume, and one mount called `statfs`. All ran on four cores of a busy machine, for 8 s each.

| | Of a core, for each server |
|---|---|
| No volumes | 3.3% |
| 24 idle volumes | 3.4% |
| Each asked once a second | 3.8% |
| One asked 151 times a second | 4.1% |
| All asked, 2,342 times a second together | 10.5%, and a p99 of 21 ms |
