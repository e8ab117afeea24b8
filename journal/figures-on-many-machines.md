# A studio's scale, on separate machines

This was a page of the manual. Each figure is of the commit that it names, and [performance.md](../docs/performance.md) has the current ones.

**The machines.** 154 virtual machines on shared hosts: 64 for RADOS (one daemon each, three replicas), 24 metadata servers, 64 with
about 66 library clients each, one with 66 real mounts, and one for the independent check. All have 4 cores and 16 GiB, but for the mounts'
8 and 32. Their network is a tunnel that runs on their own cores: a round trip takes 1 to 2 ms, a machine sends 250 to 370 MB/s at most, and
processors differ by up to two times. TLS was off. **Each figure is one run**, of the commit named beside it. The log's form on RADOS and the timing of a takeover have changed since, and have run only on one machine. [The journal](scale.md) has what broke, and the fixes.

| Target | Measured | |
|---|---|---|
| The night: 4,300 clients, 400,000 calls a second, bursts of five times that | Held, every answer right. Wait p50 416 ms, p99 3.2 s | met, but slow in bursts |
| 400,000 uncached requests a second | 761,000 to 1,036,000 lookups; 1,518,000 while creating | met |
| The same, when nine in ten files are not in the servers' memory | 159,000 | **missed** |
| 80% of linear at 24 servers | Creates 98%; lookups 26% | **missed for lookups** |
| Power cuts and a partition under that load | Nothing lost, stale or doubled | met |
| ... and every call within its bound | No: see below | **missed** |
| A move's pause under 100 ms, under that load | Up to 0.6 s; 1.5 s for a subtree with 1,000 busy writers | **missed** |
| The balancer spreads a night that starts on one server | In about a minute, and not evenly | **partly** |
| 100 million files, with flat costs | Created in 211 s. Lookups, memory and pauses are flat from 10 million on; the longest wait in a takeover grew | met, but for that |

## The night

    night --clients 4300 --tasks-per-second 700 --seconds 120 --warm-up 30 --client-cache-mib 96      # at 289b415

700 tasks a second are 399,000 calls. For ten seconds of each minute there are five times as many, so the mean was 664,000. 138,534 tasks
ran and 60 directories moved; 42 clients were slow or dead. Afterwards 797,526 files were read back. No answer was wrong.

![Wait per task over time. Red lines are clients that die.](scale-night.svg)

| | p50 | p99 | Longest |
|---|---|---|---|
| Wait per task, ms | 416 | 3,244 | 12,858 |
| Software; scene; textures; output | 34; 31; 52; 207 | 461; 655; 1,196; 2,540 | |
| `fsync`; publish; pause of a move | | | 5,554; 3,293; 621 |

The servers saw 56,800 requests and spent 12 CPU seconds per million calls, a third of a core each; the clients spent 47. In the run before it,
the machines' CPU was 47% at the median and 92% on the busiest, a store machine, and memory was 4% and 36%.

**The ceiling is the store.** Between bursts a task waits about 200 ms. A burst writes 1.8 GB/s, three times over, and reads each new shot from a few
daemons, which then queue. An `fsync` that waits in such a queue passes [its bound](../docs/semantics.md#how-long-a-call-can-take) with no fault in force.

| Clients | Tasks a second | Store daemons, servers | Seconds, after warming up for | Wait p50, ms | p99 | Commit |
|---|---|---|---|---|---|---|
| 540 | 110 | 8, 6 | 40, 10 | 257 | 602 | about 917ae65 |
| 4,300 | 700 | 64, 24 | 40, 10 | 428 | 3,391 | aaac1b5 |
| 10,000, with caches of 32 MiB | 700 | 64, 24 | 20, 5 | 2,654 | 8,847 | 0550776 |

These three differ in more than their clients, so they are no curve; [one machine has one](#wait-against-clients). The 10,000 got right answers, but nearly every task was its client's first or second,
and waited for the servers that have the software.

## Faults under that load
The same night for 150 s, and beside it [the independent check](../docs/testing.md) on four more mounts and two library clients. A server's power is cut, then a store
machine's, and then 11 of the 24 servers are partitioned away for 20 s. A power cut drops what was not synced.

| Commit | Store daemons for metadata alone | Calls checked | Lost, stale or doubled | Syncs beyond the bound | Other calls beyond it | Longest `fsync` in the partition | The night's p99 |
|---|---|---|---|---|---|---|---|
| 289b415 | none | 770,730 | 0 | 0 | **114** | 3.79 s | 13.1 s |
| fe83139 | 12 | 655,295 | 0 | **1** | **14** | **4.58 s** | 5.1 s |
| 0550776 | 18 | 770,441 | 0 | 0 | **1**, of 4.13 s | 3.38 s | 3.6 s |

The bound is 4 s. Each row follows fixes for the one before. In the first two, the server lost its power in the middle of three moves, which all completed. In the
last, every fault came 25 s later than meant, so that cut missed those moves. One more run was lost when five store machines filled their disks.
The night itself had no wrong answer in any of the three, and its longest `fsync` was 10 to 11 s in each. `fsck` was not run to its end here.

In another run on separate machines, two reads were stale after a power cut. We have mended [a likely cause in the benchmark's client](slow-failover.md#a-frozen-client-in-a-shared-dialer), and have not repeated that run.

Earlier, at 5f159c1 on eight machines, the power of every server and every store machine was cut at once. The check found nothing lost or stale in 688,935 calls,
and `fsck --deep` found nothing.

## The three failures, and the balancer
At 0550776, each during a night at the full rate. The last column is at dbf848b, before moves were made in instalments, on the smaller cluster of
[the section on files](#a-hundred-million-files) with no night. No answer was wrong.

| | During a night | Alone |
|---|---|---|
| `flush-move --clients 2000`: `fsync` p99 without and with moves | 106, **1,229** ms | 52, 219 ms |
| ... longest pause | **1,454** ms | 1,136 ms once, else 175 to 245 |
| `fanout --clients 3000`: the writer's longest wait | 334 ms, as the night ended | 64 ms |
| ... with `--frozen-percent 1 --moving` | 2,186 ms | 1,988 ms |
| `storm --clients 4300`: p99 without and with moves | 84, 79 ms (16 s, `--rest-ms 50`) | 24, 26 ms (30 s) |
| ... longest pause | 413 ms | 139 ms |

With `night --unspread`, 4,300 cold clients started on one server. The balancer made 145 moves in the first minute, and the median wait fell from 15 s
to 0.3 s by the 50th second. But the busiest server then still had six times the mean of requests. And each later wave came to new shots, which were cold and so
still on the first server: its tasks waited about 10 s. The p99 of that whole night was 24 s. The balancer now [places such shots ahead](balancer.md#a-wave-is-over-before-any-move-can-help), which we could show only on one machine.

## More servers

    rate --kind create --depth 6 --seconds 6                     # 180 clients for each server, at 289b415
    rate --kind lookup --depth 4 --seconds 6 --prepared          # 48,000 files for each, from --kind fill

![Throughput against servers](scale-servers.svg)

| Servers | 1 | 3 | 6 | 12 | 24 |
|---|---|---|---|---|---|
| Durable creates a second | 32,300 | 101,900 | 193,000 | 366,600 | 757,400 |
| Lookup requests a second | 120,900 | 245,100 | 373,400 | 612,000 | 760,800 |
| ... per server CPU-second | 125,100 | 93,100 | 74,100 | 68,100 | 61,400 |
| ... on the smaller cluster, with `--depth 2`, at 0662ef1 | 107,500 | 256,500 | 452,000 | 681,400 | 1,036,100 |

A creating client talks to one server, and a looking client to all. So a server's connections grow with the cluster, fewer requests share each system call and packet,
and each costs twice as much. [One machine confirms that](#lookups). The other half of the loss looks like the slowest machine setting the pace: at 24 the mean server was half idle, with a p50 of 13 ms and
a p99 of 393. We did not confirm that.

## A hundred million files
At dbf848b, on 12 store machines and 18 client machines of 8 cores, and the 24 servers. 4,320 clients really created 100,000,000 empty files, a thousand to a directory,
at 474,000 a second. Then 144 clients looked up files at random, while five subtrees moved and one server was killed.

| Files | 1 million | 10 million | 100 million |
|---|---|---|---|
| `--cache`, and the share of the files that it holds | 400 KiB, 9% | 5 MiB, 11% | 40 MiB, 9% |
| `stat`, p50 and p99, ms | 2.1, 6.8 | 3.7, 8.2 | 4.0, 9.3 |
| Memory of a server, MB | 80 | 146 | 113 |
| Pause of a move, ms | 16 to 23 | 18 to 27 | 20 to 27 |
| Takeover: replay, ms | 40 | 398 | 27 |
| Longest `stat` with the moves and the kill, ms | 251 | 625 | 1,275 |

With a million, clients know a third of the directories already, which saves a request. While filling, a server grew to 530 MB. With 4,320 clients, lookups
among the 100 million reached 77,000 a second (159,000 requests): each miss reads a whole page of 111 KB, which was about all that the network carried.

The store held **111 bytes and 0.001 objects a file**: 11.12 GB in 100,051 objects, before replication.

**For 2 billion files, an extrapolation:** 222 GB of metadata, or about 320 GB with one block each, so 1 TB with three replicas. Add whole any file of up to 16 KiB.
There is one object for each directory, from 2 million at a thousand files each to 100 million at twenty. 24 servers with `--cache 8GiB` would hold over half of it.

## Afterwards, on one machine
These came after the separate machines were gone. They are from [the one quiet machine](figures-on-one-machine.md) of 32 cores, with everything on it. Each cell lists every run, and no answer was wrong.

### Wait against clients

    RUNS=2 scripts/figures curve      # at 35120a5

Four servers, RADOS, and library clients, for 20 s with two waves. At the target's rate for each client this machine is nearly full with 500. So on the curve each client
starts a task once a minute, a tenth as often, and only their number changes. Nearly every task is then its client's first, with empty caches.

| Clients | Tasks a second | Wait p50, ms | p99 | CPU of servers; clients; RADOS, s |
|---|---|---|---|---|
| 500 | 8 | 79, 92 | 124, 156 | 5; 11; 22 |
| 1,000 | 16 | 91, 108 | 139, 162 | 9; 21; 38 |
| 2,000 | 33 | 107, 119 | 189, 211 | 15; 44; 63 |
| 4,300 | 71 | 221, 192 | 1,589, 569 | 28; 126; 106 |
| 10,000 | 166 | 4,948, 3,670 | 12,517, 11,665 | 48; 235; 135 |
| 500, at the target's rate | 83 | 131, 163 | 389, 594 | 18; 58; 96 |

**It holds to 2,000, bends at 4,300 and does not hold at 10,000**, though every task ended and was right. What stops it is the machine's processors. A wave has three times
the mean rate, so at 4,300 it wants about 40 of the 32 cores, nine tenths of them for the clients and RADOS. The CPU figures are means of the two runs.

### A night that starts on one server

    BASELINE=path/to/baton/with/the/old/balancer scripts/figures unspread      # at 35120a5

| 1,200 clients, 24 servers | Before placing ahead | After |
|---|---|---|
| Wait p99, ms | 1,434, 195, 211 | 373, 194, 160 |
| The busiest server's share of the requests | 61%, 61%, 59% | 57%, 59%, 58% |

**This shows no gain, and no harm.** The first server averages under 6,000 requests a second, barely enough for the balancer to call it busy, and one machine cannot run
the clients that would saturate it. The gain is shown only with [a synthetic load](balancer.md#a-wave-is-over-before-any-move-can-help).

### Cold lookups

    RUNS=1 scripts/figures cold      # at 35120a5

Four servers that hold a tenth of 4 million files answered 75,600 requests a second, in one run. That is 18,900 each, where the separate ones managed 6,600 with their
links full of pages. So the miss there was ours and the network's together: a whole page for each cold file, over 250 to 370 MB/s. [Two ways to read less](scale.md#not-solved) were not taken.

### Lookups

    scripts/figures lookups      # at e96ef3c

| Servers | Clients, and calls in flight on each | Thousands of requests a second | ... per server CPU-second | Cores used by servers; clients |
|---|---|---|---|---|
| 1 | 180, 4 | 118, 115, 123 | 117, 114, 122 | 1; 5 |
| 3 | 540, 4 | 200, 205, 217 | 66, 68, 72 | 3; 10 |
| 6 | 1,080, 4 | 310, 299, 314 | 52, 50, 52 | 6; 16 |
| 12 | 2,160, 4 | 396, 372, 416 | 34, 33, 35 | 12; 18 |
| 1 | 720, 1 | 68, 61, 72 | 68, 61, 72 | 1; 2 |
| 1 | 2,160, 1 | 57, 62, 67 | 57, 62, 66 | 1; 2 |
| 3 | 180, 12 | 283, 279, 290 | 94, 92, 96 | 3; 12 |
| 6 | 180, 24 | 156, 190, 211 | 36, 40, 43 | 5; 11 |
| 12 | 180, 48 | 115, 159, 163 | 16, 20, 22 | 7; 10 |

The first four rows repeat the run on separate machines. **The cause is that requests stop sharing packets**, and not anything between the servers: the next two rows show one server
falling just as far, once each request comes alone. Against the first of those, 3 servers are at 101% of linear and 6 at 76%; 12 fill the machine. The 61,400 a CPU-second at 24 separate
servers is the same figure. Why those were also half idle we still do not know, and the target stays missed.

The last three rows were meant to keep four calls on each connection. That restores 80% at 3 servers. Beyond, the servers wait for the clients, perhaps because dozens
of threads then share each client's one lock.

## Repeating it
[`scripts/farm`](../scripts/farm) starts each role. Copy the repository and `target/release/baton` to every machine, and install Ceph or carry it with `scripts/ceph-bundle`.
Keep the clocks together, with NTP or by setting them before each run: a read counts as stale if it began `CLOCK_ERROR_MS` after a newer write (20; we used 10).

    scripts/farm join /var/farm MONITOR_ADDRESS OWN_ADDRESS      # everywhere
    scripts/farm monitor /var/farm                               # on the monitor
    scripts/farm osd /var/farm N /disk 20                        # on store machine N, from 0 to 63
    scripts/farm format /var/farm 64 18                          # once
    scripts/farm server /var/farm sN                             # on each server

    export BATON_CLUSTER=SERVER:7400,SERVER:7400                 # on client machine I, from 0 to 63, all at once:
    scripts/farm bench /var/farm I/65 first night --clients 4300 --tasks-per-second 700 --seconds 120 --warm-up 30 --client-cache-mib 96

Share 64 runs the same command with `--mounts /mnt/1,...`, after `scripts/farm mount` for each. Share 0 prints the report and leaves the plot in `/var/farm`.
That night writes about 250 GB with its replicas, and leaves them there.
