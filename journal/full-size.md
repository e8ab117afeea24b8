# Does the night hold at full size?

## The question, and why one machine cannot answer it
4,300 clients start 700 tasks a second, and 3,500 in a wave. A task reads about 2.5 MB through gateways and writes about half a megabyte, three times over.
One machine of 32 cores is full at about a seventh of the steady rate, nine tenths of it for the clients and RADOS ([the curve](figures-on-many-machines.md#wait-against-clients)).
`--only software` and `--only shot` fill one shard's thread, but say nothing of links, of gateways under a crowd, or of 24 servers that witness each other.

There are two questions, and a cluster for each:

1. **Before the wire of release 0.2.0 is fixed: does anything in the protocol break down with 4,300 clients and 24 servers?** TLS, gateways, witnesses, packs and hedging have never left one machine.
   Their costs grow with clients times servers or gateways, so a smaller cluster would hide them. This needs no files but the night's own.
2. **With that release: does the night meet its targets on two billion files,** also in a storm of moves, two power cuts and a partition?

## The rehearsal
`scripts/rehearse-farm` plays every role of `scripts/farm` on one machine. Its first run failed all 39 tasks that went through mounts, with `EACCES`: the library's share had made the shot's directories
with mode 755, and since the last run on many machines the mounts' load has become an ordinary user's. The library's benchmark clients now have no umask, like the mounts'.

## The first trial collapsed
At 6831b8bb, on 174 virtual machines of 4 cores: 56 daemons of RADOS, 20 of them for metadata alone, 24 servers, 24 gateways, 64 machines of library clients, and four of 8 cores with 253 real mounts.
A round trip took 2 ms. The network is a tunnel on each machine's own cores, and sent about 520 MB/s at most. The hosts took 15 to 20% of the median machine's processor, and 60% of the worst, a different one from minute to minute.

    night --clients 4300 --tasks-per-second 700 --seconds 60 --warm-up 20 --client-cache-mib 96 --patience 30

**The wait was 62 s at p50, and 62,343 calls or tasks were unfinished.** No answer was wrong. The servers were well: a create took 14 ms at p50, and the busiest shard's thread was 75% busy. The longest pause of a move was 1,044 ms.

Every gateway's link was full from the first seconds. One dropped 902,000 of 4.6 million packets, clients gave their connections up after 2 s without an acknowledgement, and new handshakes failed.
After 90 s the gateways had served about 130 MB for each client, where a cold task needs 8. A second night at 200 tasks a second filled the links just as well, which pointed to the cause: [the guessed blocks](cold-mounts.md#blocks) of cold clients.
That entry had said "we have not measured what that does to a full wave". The second night's report was lost to our own time limit.

Our first guess was wrong. `top -H` showed the gateway's main thread at 100%, and we took it for a bottleneck. That row was the whole process, as a profile showed.

### Who can know that there is a crowd
A guess had stopped if the one before took over 50 ms. By then thousands of clients had theirs on the wire, and each tried again 250 ms later. Guesses in the same directory never stopped.

| Option | |
|---|---|
| No guesses | A lone mount's first task waits for a dozen blocks in turn |
| Mark a read as a guess, and let the gateway decline it | A reader may have joined that fetch, and must then begin another. Each refusal is still a round trip |
| A gateway counts its readers | On a farm it would always have many, and an artist's `cp -r` would never gain |
| **A gateway counts its bytes, and every answer says whether it is crowded** | Chosen. A guess always follows a real read, so the client knows in time |

A gateway is crowded beyond a burst of 160 MiB and 125 MB/s. Clients then guess nothing, wait 320 ms and not 80 before they hedge, and take no link for thin.
On one busy machine, with 100 cold clients and two gateways, the gateways' CPU fell from 5.0 s to 3.0 and the p99 from 205 ms to 169, in one run each.

### Filling
`rate --kind fill --per-directory 100` made 435,000 files a second, which is 77 minutes for two billion. A shard's thread was 42% busy, and the last shard at work was no faster on an idle store. So it waited for round trips to the store, which one machine does not show.
We also ran lookups on that unfinished fill, twice. Their "wrong answers" were files that had not been made yet.

## The second trial held, and missed its targets
At 94cd575e, with crowded gateways and `--dial-early`. A wave of half-warm clients wants up to 20 GB/s, so there were 48 gateways, of 3 cores. Both pools shared all 56 daemons. That is 198 machines and 760 cores.
Each row is one night of 60 s with two waves. 253 of the 4,300 clients were real mounts.

| Night | Wait p50; p99, ms | The mounts' | Longest `fsync`; publish; pause | Wrong |
|---|---|---|---|---|
| 700 tasks a second, 30 moves and the balancer, after 40 s | 610; 6,390 | 729; 4,817 | 2,494; 4,867; 745 | 0 |
| The same with one move and no balancer, after 20 s | 782; 6,685 | 881; 5,931 | 4,646; 6,622; 179 | 0 |
| 300 tasks a second, 60 moves, and the faults below | 1,556; 10,158 | 1,237; 4,227 | 4,536; 5,756; 1,392 | 12 |

**That is worse than the 416 and 3,244 of [an earlier release](figures-on-many-machines.md),** which ran on another day, without TLS, gateways or witnesses.

| CPU in the first night's busiest 5 s, % | Gateways | Store | Servers | Library clients | Mounts |
|---|---|---|---|---|---|
| The median machine; the busiest | 62; 72 | 54; 70 | 57; 67 | 62; 77 | 77; 83 |
| Taken by the host besides | 15; 52 | 15; 59 | 15; 36 | 10; 57 | 10; 20 |

These are from each machine's `/proc/stat`. We did not record the hosts' own view.

Between waves the second night's p50 was about 230 ms and its p99 550. A task makes 32 requests and about 15 reads, nearly all in turn, and each takes 6 to 12 ms here. So the targets of 60 and 250 are below this network's floor for today's count of round trips.
In a wave the one server that has the shot fills its machine and drops packets: a create's p99 was 750 ms, and the scene's step 2.6 s. What we saw on the servers:

- **Packets cost more than requests.** A quiet server took 8,000 a second for about 1,200 requests, and was 40% busy. We take the rest for 4,300 links' renewals.
- **Slowness breeds handshakes.** A client that hears nothing for 300 ms dials other servers. They logged 6,200 handshakes given up, 1,600 of them after the start, and on the busiest the threads that shake hands used as much as the shard's.
- **After moves, writers waited out the leases of 892 sessions,** 1,543 times, against 45 without moves. Only 40 clients were slow or dead.
- **The balancer made about 80 moves,** a quarter of them in the middle of a wave and among servers that were not full.

### Faults
A server's power was cut at 21 s and a store machine's at 36. From 50 s, 11 servers were cut off from everything for 15 s. No server had a `--rack`.

Three of those 11 shards had both witnesses on their side, and were [fenced blindly](witnesses.md). Four tasks had creates lost and got `EIO`, as did their last syncs, and the audit missed their images. Those are the 12. The promises allow it, but "nothing lost" needs racks that follow the cut.

The independent check ran beside that night. In 208,335 calls nothing was lost, stale or doubled. Three syncs and 45 other calls passed their bound, and 15 programs failed because that machine had no `rsync`.
**Three of its mounts hung each other before any fault (H215),** so its last audit never ran.

## The third trial: two billion files
At becbc95f, which is the code of release 0.2.0, for 328 core-hours. The machines were those of the second trial, but the servers had 8 cores, and were in four racks of six.
The store, the servers and six machines of clients came first, and the rest only when the fill was nearly over.

    rate --kind fill --name big --files 2000000000 --per-directory 100 --data-percent 1 --data-bytes 512 --clients 96 --depth 64 --trades-per-minute 60

**That made 2,000,000,000 files in 905 s,** in 20 million directories. 20 million of them have 512 bytes of data, and the rest none, because the store had only 1,232 GiB.
It began at 2.85 million a second with every shard's thread full, and slowed to 2.4 as the trades left some servers with six parts and others with none. We evened that out by hand near the end.
The longest call took 5 s and the longest of 532 pauses 3.6 s. One daemon then used 8.0 GB, so about 450 GB in all: 75 bytes a file in each replica, most of it Ceph's units and records.

After the nights and faults below, 48 runs of `baton du` counted exactly 2,000,000,000 files and 10,240,000,000 bytes, in 292 s. `fsck` would have taken hours, and was not run.

| Night, at 700 tasks a second | Wait p50; p99, ms | The mounts' | Longest `fsync`; publish; pause | Wrong |
|---|---|---|---|---|
| 60 s after 40, with 30 moves and the balancer | 528; 7,111 | 1,098; 29,884 | 3,405; 5,720; 1,352 | 0 |
| 70 s after 20, with 70 moves, the balancer and three faults | 991; 3,867 | 1,049; 4,260 | 2,422; 4,388; 1,416 | 0 |
| **The floor:** 8 library clients and 6 tasks a second, on the idle farm | 148; 272 | | 81; 90; 63 | 0 |

- **The first night's p99 is one machine's.** Its host took 30 to 76% of it for 50 s, and its 63 mounts, which are 1.5% of the clients, fell 30 s behind.
- Between waves, once the clients were warm, p50 was about 210 ms and p99 500. In a wave's worst seconds p50 was 1,800 to 2,400.
- **With 8 cores no server is full any more.** The busiest thread passed 80% for three seconds. But every server took 24,000 to 83,000 packets a second at its peak, for 1,000 to 16,000 requests.
- In a wave the gateways sent 15 GB/s. Their machines and the clients' were then 80 to 85% busy, counting what the hosts took.
- **The floor is above the targets.** Of its 148 ms, the output takes 85 (a create 7, an `fsync` 38) and the software 40.

| CPU, % | The median machine | The busiest |
|---|---|---|
| Seen from outside, over half a minute: the fill | 75 | 94, of the store |
| The first night | 52 | 77, of the store |
| The night with faults | 49 | 85, the check's |
| Seen from inside, in the first night's busiest 5 s: gateways; store; servers; library clients; mounts | 60; 56; 32; 61; 70 | 74; 70; 40; 79; 77 |
| Taken by the hosts besides | 20 to 28 | 48 to 72 |

### Faults
A server's power was cut at 21 s, and a store machine's at 41. Each was started again 7 s later. The daemon's disk kept its unsynced writes, so for Ceph that was a kill with no reset of its connections. From 61 s, one rack was cut off from everything for 15 s.
There was no blind fence, and nothing was lost but unsynced lines of the logs of the clients that play dead. The median task took 2.3 s just after the cut.

**The independent check passed:** of 432,839 calls none was lost, stale, doubled or late. Four met W4. The longest sync took 2.5 s of its 4.

### Lookups
`rate --kind lookup` with 12,288 calls in flight made 260,000 requests a second. That is 85,000 lookups, of which 93% loaded a page, so only one request in three was cold.
The p50 was 32 ms and the p99 3.4 s: one shard had 38% more requests than the others, was full, and gathered nearly all the calls in flight. The others were 60 to 70% busy.

## The fourth trial: do fewer packets and round trips help?
Only separate machines charge 100 µs for a packet, so [those changes](packets.md) could be judged nowhere else. This took 459 core-hours, about 140 of them while the machines stood idle between our commands.
The machines were like the last. Release 0.2.0 made the same two billion files in 822 s, with their parts evened out each minute. Its 24 idle servers were then replaced by f22e215c, a second apart.

| Night, at 700 tasks a second | Wait p50; p99, ms | The mounts' | Longest `fsync`; publish; pause | Wrong | Taken by the servers' hosts, % | Load from outside: median; busiest |
|---|---|---|---|---|---|---|
| With 30 moves | 541; 3,244 | 651; 3,654 | 1,978; 4,525; 645 | 35 | 25 | 52; 72 |
| The same again | 840; 14,483 | 1,114; 13,631 | 5,505; 6,300; 2,034 | 0 | 36 | 53; 74 |
| With 70 moves and the three faults | 1,679; 25,428 | 1,704; 24,510 | 10,258; 16,725; 3,112 | 0 | 31 | 55; 73 |
| The floor | 130; 307 | | 156; 96 | 0 | | |

**The first night does not count.** The ten of its 35 stale reads that were printed began 10.6 to 13.9 ms after the write, and we allow the clocks 10. We had set those of the fill's six machines 20 minutes earlier.
Just after the run they were 13 to 22 ms off, and all others under 5. That explains it, though the report does not say whose reads they were. We kept the limit, set all clocks before each later night, and saw none.

In that night the servers used 22% less CPU than 0.2.0's had, a task made 29.1 requests for 31.4 and 9.1 writes to the store for 10.6, and its software took 25 ms for 44. **The median wait did not fall.**
An `fsync` took 75 ms for 57, and on the idle farm 54 for 38. We do not know whether that was these machines or our changes.

**The other two nights met H226.** In a wave, a hot server fell behind with handshakes, other servers could make no new connection to it, and its shard was taken although it lived. Its clients all dialled the successor, which fell behind too.
In the third night that server was also standing in for the rack that was cut off. The two nights of 0.2.0 had no such takeover, with 25 and 28% taken by the hosts. We did not run both builds on the same machines, so **we cannot say whether the new build is more prone to it.**

The independent check ran beside the third night. Nothing was lost, stale or doubled. **One sync took 4.6 s, and eight other calls were late too,** those that were printed all in the seconds after that takeover. There was no blind fence.

| `rate --kind cold`, with 12,288 in flight | Requests a second | Not in memory | p50; p99 of 32, ms | The longest pause |
|---|---|---|---|---|
| Just after the first night | 142,000 | 99% | 36; 635 | |
| Then, with 10 moves | 193,000 | 99% | 35; 399 | 153 ms |

In the first, the shards' threads were about 45% busy and the store's machines 42%, with up to 58% taken by a host. Each stream waits for the slowest of 32 reads, so we take the slowest daemon for the limit. Full threads would allow about 300,000.

## What was smaller than the brief, and what bounds it
- One file in a hundred has data, and the nights read only their own files.
- A night lasted 100 s, and the storm of moves 90 s and not ten minutes, since each writes 150 GB.
- 64 library clients or mounts shared each machine, with 96 MiB of cache each.

| Target | Best that counts | The bottleneck, and its roofline |
|---|---|---|
| p50 60 ms | 528 | Waits in turn. Five creates, a rename and a sync take 85 to 99 ms on this network when it is idle |
| p99 250 ms | 3,867 | A wave moves 15 GB/s through tunnels that use the machines' own cores, and the gateways and clients are then over 80% busy. The idle farm's p99 is 272 to 307 |
| 400,000 cold requests a second | 193,000 | As above |
| A pause of 100 ms | 153 under those requests; 1,352 in a night | Two appends in turn, and 4,300 holders. The idle farm's is 63 |
