# Figures on one machine, up to the five rules

This was a page of the manual. Each figure is of the commit that it names, and [performance.md](../docs/performance.md) has the current ones.

The main job is a [render night](benchmark.md): tasks of 570 calls arrive at a fixed rate while artists
publish and the busiest directories move, and every answer is checked. Its figure is the time that a task waits for the
file system. The night first ran cleanly at commit `721f9ec`, which this page calls the baseline. Its task and its command line
have not changed since. [night-speed.md](night-speed.md) has each attempt to make it faster.

## After the five rules

With default options, on an idle machine with 32 cores (AMD EPYC), at `7c45244a`, in three to six runs. No run had a wrong answer or an unfinished task. The rest of this page is of the older commits that it names.

| Figure, ms | `e4e4725c` | Now | `scripts/bench` with |
|---|---|---|---|
| A task's wait through four mounts, p99 | 717 to 832 | 320 to 416 | `--on rados --tls on night --tasks-per-second 10 --seconds 30 --moves-per-minute 20` |
| The same, p50 | 399 to 442 | 121 to 136 | |
| A writer's longest wait among 4,300 readers | 3,078 to 13,340 | 156 to 243 | `--mounts 0 fanout --clients 4300 --seconds 12` |

## The targets

**Witnesses and `buffer_names` are off by default, and most targets are missed.** Long names were off too when the figures below were taken.

The table is for all three options, with TLS and gateways, on RADOS, as a user who owns nothing, on an otherwise idle machine with 32 cores.
The night is of `30304df` and the rest of `c440d34`. Figures are medians of three runs, or of two for everyday work, in turn with `cb817b4` unless
marked. [The journal](second-round-figures.md) has the commands and every run.
The targets were set for default options, and those meet none of the targets for the night's waits.

| Figure | Target | Measured | |
|---|---|---|---|
| The night's wait, p50 | a third of `cb817b4`'s | 42 ms against 88: 0.47; 0.45 without gateways | **missed** |
| p99 | a third | 74 ms against 177: 0.42; 0.36 without gateways | **missed** |
| Its output step, p50 | half | 24.3 ms against 46.1: 0.53; 0.49 without gateways | **missed**; just met without gateways |
| p99 | half | 42 ms against 110: 0.38 | met |
| FUSE requests for a task | 200 | 306; 489 with default options | **missed** |
| The servers' CPU for a night | at most a fifth more | 21% more, and 60% with the gateways' own; 7% without gateways | **missed**; met without gateways |
| The store's CPU | less | 27% less | met |
| `rsync`, `venv_copy` | 15 times as fast | about 2.2 and 1.7 times, not in turn | **missed** |
| `rm_rf` | 10 times | about 2.8 times, not in turn | **missed** |
| `bigdir_create`, `bigdir_rm`, with 5,000 files | 10 times | 7.7 and 2.3 times | **missed** |
| `usd_publish` | 6 times | 1.2 times | **missed** |
| `sync -f` after any of those | 1 s | 0.02 s | met |
| `ls_l_warm`, with 5,000 files | within 3 times the disk | 2.0 times | met |
| `find_warm` | within 3 times the disk | 7.5 times | **missed** |
| `import_warm`, `import_idle` | within 1.2 times the disk | 1.7 times | **missed** |
| `ls_l_cold`, `read_tree_cold` | 10 and 3 times as fast | 1.5 times; about 1.3, not in turn | **missed** |
| One server's creates a second (default options, no TLS) | three times as many | 25,600 against 27,100 | **missed**, and perhaps slower |
| Longest `fsync` in a failover with 4,300 clients (likewise) | 4 s | 3.1 s in the worst run | met |

One of the three nights with default options had a p99 of 1,122 ms, against 434 for `cb817b4` in the same round. The host was busy then, but the cause is not proven.
These runs did not measure the targets for 5 ms more on each round trip, for `stat` over 100,000 names, or for listing a directory that is
being filled. With 10 million extents, one run on 617e31f held another client's `fsync` for 117 ms at most, against a bound of 250.

## Earlier measurements

**Everything from here on is of the commit that it names, and has not been run again.** What it says about speeds and causes was true of that commit.
All but the section on extents is from `cb817b4` or before, when the load ran as root.

**The machine**, unless a section names another: one virtual machine with 32 AMD EPYC cores and Linux 6.18, running
nothing else, on a host that it shares. Everything is on it, over loopback and on one virtual disk: the clients, the
metadata servers, and RADOS (Ceph 16.2.15, three daemons, three replicas). At another hour the same night
took twice as long, so compare only within a table. Each cell lists every run, in order. No run had a wrong answer or an
unfinished task.

## The first targets, as of `cb817b4`

| Figure | Target | Measured (medians) | |
|---|---|---|---|
| The night through mounts, p99 wait per task | 10 times lower than CephFS | 138 ms against 2,408: 17 times | met; the worst round was 14 |
| | then near the local disk | 24 times its 5.8 ms | **far off** |
| | no slower than before | p99 30% above `cb54441`'s on one machine, and level on another | [**perhaps worse**](#a-slowdown-since-cb54441); cause not found |
| With 60 moves a minute against none | at most 1.5 times | 1.17 times | met; one round of three was 1.57 |
| The night with TLS against without | | p99 1.01 to 1.13 times; a quarter more server CPU | |
| A launch wave, 1,000 cold clients | requests grow with directories, not files or misses | 25 times the files, 10% more requests | met, but each small file that is read costs one |
| Uncached lookups per server CPU-second | 100,000 | 43,000; 112,000 with 8 in flight per client | **missed** with one in flight |
| Durable creates a second, one server | 67,500 | 24,400 | **missed**: 5.4 times CephFS, not 15 |
| The same in one shared directory | at least half of that | 25,400 | met as a ratio |
| Server memory per cached file | 200 B | 117 B | met |
| Per read capability | 16 B | 68 B with one holder, 14 B with five | **missed** below five holders |
| One thread through a mount | [four targets](#one-thread-through-a-mount) | untar 4.1 times as fast as ceph-fuse with `buffer_names`, and a third as fast without | untar **missed**; warm `stat` met only up to about 2,800 names |
| A server killed at peak load | the others' clients do not notice | their longest `fsync` 124 ms; 116 with no kill | met |

## The night on three file systems

    make compare        # at f45390b

Four mounts, four metadata servers, 3 tasks a second and 15 in waves, 30 moves a minute, 30 s: 150 tasks a run, so the
p99 is the second worst. CephFS uses ceph-fuse and the same RADOS. The local disk is one copy, with nothing to move.

| | batonfs on RADOS | CephFS | Local disk |
|---|---|---|---|
| **Task wait, p99**, ms | **97, 138, 154** | **2,408, 2,834, 2,163** | **5.8, 6.3, 5.8** |
| p50 | 71, 73, 73 | 1,130, 1,098, 1,028 | 4.5, 4.3, 4.4 |
| longest | 113, 140, 155 | 2,578, 2,873, 2,297 | 5.9, 6.4, 6.7 |
| Loading software, p50 | 15, 16, 17 | 905, 872, 823 | 1.1, 1.2, 1.2 |
| Reading the scene, p50 | 3.7, 4.0, 4.3 | 33, 33, 32 | 0.3, 0.3, 0.3 |
| Reading textures, p50 | 7.1, 9.7, 9.9 | 96, 91, 89 | 1.1, 1.1, 1.1 |
| Writing output, p50 | 43, 40, 40 | 90, 91, 88 | 1.9, 1.7, 1.7 |
| Longest `fsync` | 15, 19, 19 | 12, 13, 14 | 1.8, 1.6, 1.9 |
| Longest publish | 40, 43, 40 | 60, 59, 61 | 1.5, 1.2, 1.8 |
| Longest move | 14, 15, 12 | 14,600, 8,600, 8,700 | |
| Requests to the servers | 4,995, 4,959, 5,025 | 90,420, 88,518, 87,966 | |
| Servers' CPU, s | 3.5, 3.4, 3.4 | 34, 35, 33 | |
| Mounts' CPU, s | 4.9, 6.1, 5.9 | 77, 75, 72 | |
| RADOS's CPU, s | 16, 15, 15 | 17, 17, 16 | |

**This is worse than we last measured.** At `cb54441` our p99 was 94, 97 and 118 ms: 23 times below CephFS where it is now 17,
and 17 times the local disk where it is now 24. Yet minutes after this table, the same binary had 70, 76 and 85 ms in the next one.
Part of it is the host, and part may be [a real slowdown](#a-slowdown-since-cb54441).

A run makes 87,000 calls, so the servers saw 57,000 requests and spent 40 CPU seconds per million calls, against
1,020,000 and 390 for CephFS. At this rate ours are nearly idle, so that is not the cost of a request.

Two things favour us. CephFS runs without the kernel's page cache, because with it the checks found stale reads; that
did not slow it. And it is about twice as fast if nothing is ever moved and one server has everything: p50 504 ms and
p99 893 ms against 975 and 1,720, in one run each on a busy machine.

**We are 24 times the local disk** at the p99, and 16 at the median.
More than half of a task's wait is eight replicated writes in a row, of about
4 ms each: five creates, a rename, and the upload and commit of one `fsync`. A change of names is durable on three
disks when it returns, which the local disk does not promise for even one. Most of the rest is about 360 FUSE requests.

## Against the baseline

    BASELINE=path/to/baton/built/at/baseline journal/scripts/figures night

| The same night, in turn | `baseline` | `f45390b` |
|---|---|---|
| **Task wait, p99**, ms | **89, 99, 107** | **70, 76, 85** |
| p50 | 67, 70, 77 | 46, 48, 53 |
| Loading software, p50 | 9.5, 10.8, 11.0 | 11.3, 12.2, 11.9 |
| Reading the scene, p50 | 2.8, 3.2, 3.6 | 2.1, 2.3, 2.9 |
| Reading textures, p50 | 12.9, 12.4, 15.6 | 4.5, 4.9, 5.5 |
| Writing output, p50 | 39, 42, 46 | 27, 28, 31 |
| Longest `fsync` | 13, 14, 12 | 11, 17, 12 |
| Longest publish | 37, 40, 46 | 22, 25, 30 |
| Requests to the servers | 4,326, 4,293, 4,403 | 4,898, 4,879, 4,959 |
| Servers' CPU, s | 2.3, 2.4, 2.7 | 2.2, 2.4, 2.8 |
| Mounts' CPU, s | 3.8, 4.1, 4.5 | 3.2, 3.4, 3.9 |
| RADOS's CPU, s | 14.6, 14.0, 15.6 | 10.5, 11.0, 12.3 |

By medians, the p99 is 23% below the baseline's and the p50 32%. **Loading software is 10% slower** than at the baseline,
and the servers see 13% more requests.

When it was tagged, the baseline ran once on a machine at a load of 50 to 90, on the directory store and at the default
rate: p50 105 ms and p99 3,080 ms through mounts (`scripts/bench night`), and 33 and 135 ms through the library.

## A slowdown since cb54441

    BASELINE=path/to/baton/built/at/cb54441 journal/scripts/figures night

Half an hour after the last table, on another such machine, where everything was slower.

| The same night, in turn | `cb54441` | `54d06f2` |
|---|---|---|
| **Task wait, p99**, ms | **152, 137, 171** | **177, 198, 197** |
| p50 | 78, 82, 78 | 99, 106, 105 |
| Loading software, p50 | 14.7, 15.0, 14.9 | 18.0, 20.9, 18.8 |
| Reading the scene, p50 | 3.9, 4.0, 3.9 | 4.7, 4.9, 5.5 |
| Reading textures, p50 | 9.0, 8.1, 8.5 | 12.0, 14.0, 15.4 |
| Writing output, p50 | 45, 51, 45 | 50, 53, 52 |
| Longest `fsync` | 30, 28, 61 | 36, 71, 82 |
| Requests to the servers | 4,981, 4,960, 5,017 | 4,984, 4,947, 5,011 |
| Servers' CPU, s | 4.3, 4.1, 4.4 | 5.1, 5.0, 5.2 |
| Mounts' CPU, s | 5.3, 5.2, 5.6 | 6.9, 7.8, 7.7 |
| RADOS's CPU, s | 21, 20, 22 | 20, 20, 21 |

**The later commit is slower in every round**: by medians, 30% at the p99 and 34% at the p50. For the same requests its mounts use 46% more CPU, and its
servers 18%. We have not found the cause, and it did not come back on two more machines:

| p99, ms; then p50 | `cb54441` | `23771c2` | Without the allocator flag of `c350ccf` | With names kept for a whole lease |
|---|---|---|---|---|
| Nights of 12 s, in turn | 93, 139, 139; 58, 61, 74 | 116, 136, 159; 59, 75, 68 | 117, 108, 125; 61, 58, 65 | 112, 110, 128; 68, 59, 63 |
| Nights of 30 s, in turn | | 86, 101, 105; 57, 61, 74 | 90, 95, 110; 59, 66, 71 | |

The first row made us blame the flag, and `f1e8de5` removed it. The second shows no difference, so it is back. The command is
`scripts/bench --on rados night --tasks-per-second 3 --seconds 12` (or 30), with seeds 1 to 3.

The gain over the baseline may therefore depend on the machine. `cb54441` was only 10% below the baseline's p99 when those two ran in turn (103, 106, 113 ms
against 114, 142, 118), which does not square with both this table and the last. The baseline did not run here.

## The store's work

    BASELINE=path/to/baton/built/at/eefd612 scripts/figures night busy      # at e96ef3c

Before and after [the log's records came to share objects](log-segments.md), in turn. The first two nights have 100 library clients and last 20 s,
with waves at five times the rate given. Writes include the warm-up, so they are of 1,150 and 2,300 tasks.

| | Before | After |
|---|---|---|
| 30 tasks a second: **wait, p99**, ms | **692, 183, 136** | **146, 135, 112** |
| p50 | 145, 96, 85 | 73, 72, 65 |
| Writes to RADOS | 23,400, 22,700, 24,100 | 15,400, 15,800, 15,800 |
| RADOS's CPU, s | 58, 69, 67 | 45, 48, 44 |
| 60 tasks a second: **wait, p99** | **614, 240, 213** | **141, 158, 164** |
| p50 | 111, 120, 130 | 79, 78, 82 |
| Writes to RADOS | 39,800, 36,500, 36,000 | 26,500, 26,800, 26,000 |
| RADOS's CPU, s | 95, 100, 97 | 64, 67, 68 |
| The night through four mounts: **wait, p99** | **90, 116, 127** | **109, 96, 101** |
| p50 | 59, 73, 71 | 62, 66, 67 |
| RADOS's CPU, s | 15, 21, 21 | 13, 15, 15 |

Through four mounts the difference in the wait is within the noise.

## Moves, and TLS

    scripts/figures moves       # at 4347d4c

| The same night, in turn | No moves | 60 a minute | 60 a minute, with TLS |
|---|---|---|---|
| **Task wait, p99**, ms | **77, 82, 79** | **121, 89, 93** | **124, 89, 106** |
| p50 | 55, 59, 58 | 65, 61, 63 | 63, 60, 75 |
| Longest pause of a move | | 14, 12, 16 | 12, 12, 21 |
| Longest `fsync` | 11, 13, 12 | 15, 17, 13 | 13, 18, 18 |
| Longest publish | 37, 35, 33 | 62, 44, 52 | 60, 43, 60 |
| Servers' CPU, s | 2.8, 2.9, 2.8 | 3.8, 3.5, 3.6 | 4.5, 4.3, 5.1 |
| Mounts' CPU, s | 3.8, 4.0, 4.1 | 4.3, 4.1, 4.4 | 4.4, 4.3, 5.3 |

TLS covers the links to the metadata servers. The links to RADOS are plain in every column.

## A launch wave

    scripts/figures wave        # at b09e7c4

1,000 library clients, each with its own session and an empty cache, and four servers. About 990 tasks start in 10 s,
so nearly every one is its client's first. Each misses 256 times in its search path.

| Files in the software tree | 2,000, in 40 packages | 50,000, in 1,000 |
|---|---|---|
| Requests to the servers | 75,100, 81,000, 82,300 | 87,700, 88,700, 89,400 |
| Servers' CPU, s | 10.2, 9.2, 8.8 | 12.9, 11.6, 11.4 |
| Loading software, p50, ms | 32, 21, 20 | 48, 37, 35 |
| Task wait, p50 | 3,457, 136, 133 | 287, 180, 189 |
| p99 | 5,571, 236, 209 | 1,147, 373, 326 |

That is 90 requests for a cold task of 570 calls. A miss costs none, nor does a file that is not read. But a small
file that is read costs one, until the client has read enough of its directory to be
[sent it all](lean-listings.md). The first round was slow outside the software step; we did not find out why.

## One server's rate

    scripts/figures rates       # at f45390b

1,000 library clients, each with one call in flight unless it says otherwise, for 6 s. CephFS's figures are from before
this project, with 64 clients on 16 other cores, so the ratios are rough.

| | Calls a second | Per server CPU-second | p99, ms | CephFS: a second; per CPU-second |
|---|---|---|---|---|
| `stat` among 100,000 files | 58,900, 43,400, 36,800 | 58,200, 42,800, 36,400 | 42, 64, 73 | 27,000; 10,000 |
| with 8 in flight | 137,700, 113,100, 91,300 | 136,200, 111,800, 90,600 | 127, 163, 213 | |
| Create and close, private directories | 27,000, 24,400, 23,700 | 25,600, 23,200, 22,400 | 53, 59, 61 | 4,500; 2,300 |
| in one shared directory | 26,500, 25,400, 25,200 | 25,400, 24,500, 24,100 | 75, 97, 58 | 2,400; 1,300 |

Three of the four medians are below those of `b09e7c4`, which were 46,800, 106,000, 25,400 and 30,500 a second. The two commits were not run in
turn, and only the shared directory's fall, of 17%, is beyond the spread of the runs.

The shard's one thread is the limit in every row. These clients also forget directories, so a `stat` is 1.3 lookups:
counted as requests, the first row is 73,500, 57,800 and 51,500 per CPU-second. A lookup is 4 µs in the core, and two
fifths of the thread's time is the kernel's, mostly one `recv` and one `send` for each. A create and its close are two
logged requests, and 18 µs in the core alone, where the target allows 15 in all. More takes more servers, which may
share a machine.

## Server memory

    cargo run --release -p baton-shard --example cost      # at b09e7c4

The core alone, with a million files and 1,000 clients; three runs agreed to the digit. A cached file is 117 B, by the
cache's own count. By the growth of resident memory, a capability is 68 B with one holder, 34 B each with two, 17 with
four and 11 with six. A listing is one capability for a whole directory. See [shard-cost.md](shard-cost.md).

## A server killed at peak load

    scripts/figures failover    # at 54d06f2

2,000 library clients and four servers. Half of the clients append and sync without rest, nine in ten of them on the
server that gets `SIGKILL`. The rest are bystanders.

| | No kill | Kill |
|---|---|---|
| Bystanders' `fsync`, p99, ms | 41, 57, 75 | 69, 57, 52 |
| longest | 106, 145, 116 | 102, 124, 125 |
| The victims' longest `fsync` | 232, 475, 467 | 2,174, 2,213, 2,192 |

This was on the slower machine. On the other, at `f45390b`, the bystanders' longest was 59, 88 and 126 ms with no kill and 79, 81 and 104 with one,
and the victims' 2,074, 2,156 and 2,079. Against `b09e7c4`, not in turn, the victims wait less (2,488 then) and the bystanders longer, kill or no kill (54 then).

The bystanders here only append and sync. A render task reads from nearly every server, so in the night most tasks that
start during those seconds would wait too, once their read lease had run out.

## One thread through a mount

    tar -C /usr/lib -cf /tmp/python.tar python3.11      # 1,403 files in 95 directories, 53 MB
    OPTIONS="--mount-options buffer_names" scripts/compare single --files 2000 --tar /tmp/python.tar      # at f45390b
    SYSTEMS=rados scripts/compare single --files 2000 --tar /tmp/python.tar

The second command gives the column for default options. It ran ten minutes later, not in turn. ceph-fuse has the kernel's page cache here.

| | batonfs on RADOS, `buffer_names` | Default options | ceph-fuse | Local disk | Aim, by medians with `buffer_names` |
|---|---|---|---|---|---|
| Warm `stat`, thousands a second | 424, 451, 437 | 416, 255, 445 | 2.6, 2.8, 2.8 | 582, 626, 465 | Within 2 times the disk: 1.3 |
| Untar, s | 1.69, 1.66, 1.69 | 24.9, 21.0, 22.1 | 6.56, 6.99, 6.95 | 0.09, 0.10, 0.12 | 5 times ceph-fuse: **4.1, missed** |
| 4 KiB write and `fsync`, p50, ms | 2.3, 2.6, 2.8 | 3.1, 2.4, 2.4 | 4.3, 4.1, 4.3 | 0.3, 0.3, 0.2 | No slower: 1.6 times as fast |
| p99 | 8.5, 6.8, 6.9 | 5.6, 4.6, 5.2 | 5.4, 5.5, 5.8 | 0.6, 0.4, 0.4 | **A quarter slower** |
| Writing 512 MiB, MB/s | 677, 697, 699 | 638, 636, 722 | 324, 366, 333 | 2,065, 1,987, 2,087 | No slower: 2.1 times as fast |
| Reading it on another mount, MB/s | 1,219, 1,398, 1,451 | 1,378, 1,276, 1,224 | 523, 340, 354 | 2,837, 2,624, 2,147 | No slower: 3.9 times as fast |
| Creates a second | 2,865, 2,867, 3,098 | 264, 303, 327 | 1,012, 1,133, 1,041 | 33,505, 19,211, 22,410 | |
| Unlinks a second | 437, 447, 425 | 375, 412, 395 | 957, 966, 1,031 | 111,209, 115,640, 118,597 | |

**The warm `stat` is that fast only for a small set of names.** The kernel keeps a name for 0.25 s, and a pass over these 2,000 fits in that. Since these runs it no longer renews that time, so every later use of the name is a request.
From about 2,800 on it does not: a loop over 5,000 fell to 11,000 a second ([the journal](name-timeouts.md)).

What is left of the untar is one commit for each directory and eleven FUSE round trips for each file
([the journal](buffered-names.md)). **Without `buffer_names`, which is the default, the untar takes three times as long as on
ceph-fuse**, because each file waits for five durable changes. Unlinks always wait for one, and have less than half of ceph-fuse's rate.

## A file of very many extents

    scripts/bench --servers 3 --mounts 0 extents --extents 10000000
    scripts/bench --servers 3 --mounts 0 --on rados extents --extents 3000000 --depth 22

A file is built, searched with `SEEK_DATA` and `SEEK_HOLE`, rewritten, punched, truncated and removed, and checked through a second client
after each change. Meanwhile a third client syncs a file in the same directory. Its longest `fsync` must stay under 250 ms. On a heavily
loaded machine it was 214 ms in the first run and 203 ms in the second; [the journal](bounded-work.md) has each phase.

## The three failures of scale

[scale-failures.md](figures-of-the-three-failures.md) has `flush-move`, `fanout` and `storm` with all their variants, the balancer, and overload.

## Separate machines

[scale.md](figures-on-many-machines.md) has the night with 4,300 clients and 24 servers, faults under that load, scaling, and 100 million files.
