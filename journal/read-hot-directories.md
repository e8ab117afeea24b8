# A directory that everybody reads (H1743)

## The problem, and how we knew
[At full size](where-the-time-goes.md#what-stood-in-the-way-then) 3,800 to 8,900 requests waited in the shard that had `assets`, and a task took 5.3 s at p50. We had read that as a full thread, and meant to have several servers answer for the directory.

`night --only assets` now plays just that shard's part of each task, with the artist's publishes. A throwaway census in the server's driver counted each kind of message, and each flush of a link, which is one packet.
Unless it says otherwise, all is from debug builds on five cores of a machine whose load was 20 to 140. Trust the counts, and not the times.

With 4,300 clients and 700 tasks a second, the old build showed the same picture: up to 26,000 requests waited, while the thread was 12 to 30% busy. The clients were short of processors there.

- **The requests were not in a queue. They were parked, as reads of `show.cfg`.** Its writer got the right to buffer, so each read waited for a round trip to that one client, which was itself waiting for thousands to catch up. Parked readers then took holds, said that they were watching, and sent copies.
- **Renewals were 43% of the packets** that this shard sent without that pile, and 88% of the root's. A task uses a shard for a moment in every 5.7 s, and a link was renewed for 6 s after each use. So every client always had a lease, and every revocation was urgent.
- **A late pack sent its client to the shard.** In a whole night that had too few processors, shards sent 1.7 GB of small files for 1,600 tasks. One answer that took 0.5 s began a rest of 10 s, and each pack that was wanted during the rest was dropped for good. Gateways are late just when a wave fills them.

## What was built
A shard with over 128 links is **crowded**, and says so to each new one. Nothing changes for a smaller cluster.

| Change | What it gains by itself | What it costs |
|---|---|---|
| The writer of a file that over 128 clients have asked for gets no buffer for 2 s | No read waits for it, as its story shows. It was timed only with the rest | It writes through for that long |
| A crowded shard's lease is renewed only for an open file, an unanswered request, or a use in its last quarter | Renewals: 80,400 to 8,400, and at the root 99,800 to 9,700. Each takes 10,900 lookups instead | One round trip at each shard after a pause of 2 s, where it was 6 to 8 |
| A revocation for a lapsed reader of a crowd leaves only with another message, and is not answered | Answers: 70,200 to 42,800 | Up to 16 are kept for each link |
| Those who keep the file open are not answered while the rest are being told, and then in the packet that has them catch up | Requests for each reader and write: 3.3 to 3.8 before, and 1.3 | Such a read waits for up to 1 s |
| The window of notices grows to 512 with the crowd, and a crowd's `CatchUp` is repeated after 1 s and not 0.25 | Not measured alone. It is 20 round trips for 10,000 readers, and not 78 | |
| A late pack is not dropped. In a crowd it is awaited for 2 s, and rests for 2 | Shown only by its story | With every gateway frozen, a small file takes 2 s and not 0.5 |
| A revocation for over 1,024 says that the shard is busy, which clients take for overloaded. A parked read is not announced, and an open file waits 2 s and not 1 before it takes a hold | See below | A cut of the way to that server in the next 3 s is noticed after about 6, and not 1 |
| One of a crowd asks for news of a silent shard 4 times a second, and not 20 | Not measured | It hears of a takeover 0.1 s later, on average |

    scripts/bench --mounts 0 --tls on night --only assets --clients 2100 --tasks-per-second 350 --seconds 24 --warm-up 12

| One run each, of 16,700 tasks with the warm-up | Before | After |
|---|--:|--:|
| Packets sent by the shard of the assets; by the root's | 185,000; 113,000 | 106,000; 34,000 |
| All segments on the machine, with the handshakes | 1,279,000 | 725,000 |
| Requests for a task | 3.4 | 4.3 |
| A task's wait: p50; p99, ms | 3.3; 158 | 3.2; 18 |

    TMPDIR=/dev/shm scripts/bench --mounts 0 --tls on fanout --clients 10000 --seconds 12 --warm-up 6

| Release builds, in turn, on 32 idle cores | Before | After |
|---|---|---|
| The writer's longest wait, ms | 502; 720; 592 | **295; 321; 370** |
| Its median | 447; 471; 565 | 293; 305; 332 |
| A bystander's longest sync | 103; 208; 174 | 97; 107; 148 |

## On separate machines
These were 6 servers of 8 cores and 14 machines of clients, with the first three changes and the bound of 1 s on reads. Each is one run, with `--dial-early`.

| | |
|---|---|
| `night --only assets`, 4,300 clients and 700 tasks a second | A task waited 17 ms at p50, 86 at p99 and 266 at most. The busiest thread was 56% busy |
| `fanout --clients 10000` | **4.3 s** at the median and 5.5 at most, against 6.5 and 8.7 with takeovers before. A reader made 7.4 requests for a write |

In each write the server's tunnel was full, and it took 3,000 new connections a second from clients that tested their ways. The queue was in the network, so the server never said that it was overloaded. The word that it is busy came from that run.

## The floor
Between waves a client misses 2.3 of its 2.35 links of assets, and the settings, because they have changed since its last task. Each publish must also reach those that have a lease. That is about five exchanges for a task, and it now has six.
A writer among 10,000 readers needs two rounds, of about 60,000 packets. Where a packet costs 100 µs, six cores take a second for that, so **0.5 s is out of reach on such machines.**

[Renewing for less long lost before](packets.md#what-lost), because it counted only renewals against lookups. The gain is as much in the revocations, and in never renewing after the burst.

## Wrong turns
- **A lapsed mount would have missed a directory's rename.** `getcwd` asks nobody, and [its fix](bugs/W9-moved-working-directory.md) leaned on the 6 s of renewals. We found that by reading, after the first landing. Such a revocation is now always sent, and the rename waits for a crowd's mounts for 6 s past their leases. So a mount that died within that time can hold up the return of a directory's rename for one lease.
- **The simulator spun.** A client woke at a quarter of its lease, found exactly a quarter left, and set its timer for the same moment. No real clock shows that. We had taken the slow tests for a busy machine.
- **The lookup that ends a lapse granted a followed directory's times again,** so each `mkdir` of a publish made a round: 8,100 revocations for 1,800. It no longer tells an inode that the client has.
- We first put off every read of a file that many were watching. But a library client says that it is watching at each open, so that would have delayed tasks.

## What checked it
- Each story of `scale::bursts` fails without its mechanism. In two thirds of the random runs a crowd is two or three clients, and about 2,000 seeds passed.
- With a build that told every link of a crowd, and took two readers for one, 147 cases of caches, sizes, appends and names passed on real mounts. One failed, because it counts the commits of a log that two mounts follow.
- Two mounts behind 400 library clients saw every change after rests of up to 4 s and after moves, in `getcwd` and mappings too. So they did behind 400 clients of wire 19.
- One test had to change. The stalled importer's baseline had counted the renewals that follow each client's start, and with no stall at all the rate now rose by 17% over it.

A profile of the assets' thread is flat: the kernel has 29%, and the largest function, which allocates, 6%.

## Not built
| Option | Why not, by reasoning |
|---|---|
| Several servers that answer for one directory | The thread was not what was full. And the balancer spreads its children, which now costs a client no renewals |
| The new value with the revocation | It is not known until all have answered, so it would be another round, to clients of whom half never use it |
| Asking again for all revoked names with the next request | 30% fewer exchanges, for 60% more lookups and more revocations |
| Renewals answered by the socket threads | They cost the shard's thread 1 µs. Their packets are the cost |
| One renewal for all of a client's shards | It is still what clients need that keep files open for hours. They renew as before |
| Fewer bytes from gateways | A warm task needs about 3.8 MB of whole blocks, of which 1.8 are mapped caches. By stripes it would be 3.1 MB in seven times the requests. Guesses add 0.8, and stop while a gateway is crowded |
