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

Three of those 11 shards had both witnesses on their side, and were [fenced blindly](../docs/semantics.md#witnesses). Four tasks had creates lost and got `EIO`, as did their last syncs, and the audit missed their images. Those are the 12. The promises allow it, but "nothing lost" needs racks that follow the cut.

The independent check ran beside that night. In 208,335 calls nothing was lost, stale or doubled. Three syncs and 45 other calls passed their bound, and 15 programs failed because that machine had no `rsync`.
**Three of its mounts hung each other before any fault (H215),** so its last audit never ran.
