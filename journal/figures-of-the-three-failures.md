# The three failures of scale, the balancer, and overload

This was a page of the manual. Each figure is of the commit that it names, and [performance.md](../docs/performance.md) has the current ones.

    journal/scripts/scale-failures        # every variant below, on both stores

Real servers and sockets, with library clients that loop without rest. Four servers, the clients and RADOS (three daemons) share one
32-core virtual machine that ran nothing else. **One run of each**, of 12 s (8 s for `fanout`), at `b072958`. Expect tens of percent between
runs. No run had a wrong answer, an unfinished call or a failed move. CephFS's figures are from 16 cores and at most 2,500 clients.

| Target | Measured | |
|---|---|---|
| `flush-move`: nothing lost, doubled or hung, under every fault | none | met |
| ... unserved for under 100 ms (CephFS: a move takes 0.5 to 3 s) | longest of a run: 60 to 183 ms | **missed in about half of the runs** |
| ... `fsync` p99 at most twice that without moves (CephFS: 2.5 to 15 times) | 1.8 to 2.3 times on a directory; 0.8 to 2.9 over the variants without kills | **missed in some runs** |
| `fanout`, healthy: under CephFS's 41 to 375 ms; aim for 50 | median 70 ms, longest 124 | **the aim is missed** |
| ... 1% ailing: a read lease and 0.3 s (CephFS: 60 s) | 2.12 s at most | met |
| ... other files are not held up | by 0.3 s at most | partly |
| `storm`: messages per operation up by at most 10% | 3% and 0% | met |
| ... p99 up by at most 50% | 48% and 13% | met, once narrowly |
| ... map, memory and replay time flat for 10 minutes | with writers that rest: map and replay flat; memory from 0.9 GB to 2.2, and since a fix from 0.8 to 1.5 | **missed for memory** |

## `flush-move`
2,000 clients, of which 1,000 append and sync; a move every 2 s. Times are in ms, and pairs are without moves and with them.

| Variant | Directory: longest pause | `fsync` p99 | longest | RADOS: longest pause | `fsync` p99 | longest |
|---|---|---|---|---|---|---|
| Plain | 93 | 77, 181 | 270 | 96 | 172, 141 | 266 |
| Every notice dropped | 119 | 73, 214 | 274 | 133 | 102, 212 | 269 |
| 1% of clients frozen | 95 | 95, 168 | 296 | 103 | 117, 178 | 260 |
| 300,000 cold files | 113 | 81, 163 | 272 | 183 | 195, 237 | 412 |
| Exporter killed in a move | 94 | 74, 2,490 | 2,602 | 112 | 139, 2,556 | 2,709 |
| Importer killed in a move | 611 | 76, 254 | 2,043 | 611 | 92, 170 | 1,766 |

The one shard served 16,000 to 22,000 syncs a second without moves, and is saturated, so these waits are mostly its queue. Each of these runs has two
kills at random moments; the simulator kills at every step. [The journal](moving-under-load.md) says where the pause goes.

Before and after the work in that entry, and whatever else changed between the two commits. The plain variant on a directory, three runs of each, in turn, on a quieter host:

| | `dfbc98c` | `981ae3d` |
|---|---|---|
| Longest pause, ms | 211, 256, 289 | 126, 60, 66 |
| `fsync` p99 without moves | 65, 65, 68 | 53, 46, 50 |
| ... with moves | 203, 221, 260 | 124, 81, 95 |
| ... as a multiple | 3.1, 3.4, 3.8 | 2.3, 1.8, 1.9 |
| Syncs a second, with moves | 27,300, 26,900, 24,800 | 27,900, 34,200, 28,900 |
| Memory of the four servers at the end, MB | 956, 1,005, 969 | **2,589, 2,650, 2,474**, with huge pages |

## `fanout`
One writer opens, writes and syncs a file that 3,000 clients read five times a second. A bystander syncs another file of the same directory. In ms.

| Readers | Directory: writer's median, longest | bystander's longest | RADOS: writer's median, longest | bystander's longest |
|---|---|---|---|---|
| Healthy | 70, 80 | 71 | 71, 124 | 63 |
| 1% slow | 129, 134 | 53 | 117, 128 | 83 |
| 1% frozen | 1,958, 2,023 | 220 | 1,679, 1,820 | 187 |
| 1% renewing without answering | 1,573, 1,886 | 239 | 1,671, 1,756 | 183 |
| 1% frozen, and the file moves | 1,860, 2,022 | 248 | 1,729, 1,942 | 277 |
| 1% not answering, and the file moves | 1,982, 2,042 | 301 | 1,909, 2,115 | 299 |

Nobody is evicted. A write costs each reader under two requests. While a writer waits out a lease, readers are served uncached, so it is 10 to 12
then: one for each read. A healthy revocation is 3,000 messages out and 3,000 in, and one thread reads them all. The bystander shares that thread.

## `storm`
4,300 clients in 60 subtrees, with nested and opposing moves. Pairs are without moves and with them.

| Moves a minute | Store | Operations a second | Messages per operation | p99 (ms) | Longest pause (ms) |
|---|---|---|---|---|---|
| 60 | Directory | 81,700, 66,300 | 2.32, 2.38 | 43, 63 | 77 |
| 60 | RADOS | 71,200, 66,200 | 2.37, 2.38 | 59, 67 | 75 |
| 60, and an importer stalls for 3 s | Directory | 61,400, 45,700 | 2.39, 2.57 | 59, 82 | 951 |
| 60, and an importer stalls for 3 s | RADOS | 73,200, 59,000 | 2.36, 2.45 | 53, 68 | 966 |
| 240 | Directory | 58,500, 51,400 | 2.41, 2.59 | 68, 87 | 72 |
| 960 | Directory | 55,700, 48,000 | 2.42, 2.96 | 75, 113 | 92 |
| 960 | RADOS | 71,500, 50,800 | 2.37, 2.91 | 53, 113 | 145 |
| 3,840 | Directory | 71,500, 29,700 | 2.35, 4.50 | 49, 383 | 150 |

**It leaves the targets between 240 and 960 moves a minute.** At 3,840 it has lost more than half of its throughput, and still completes every move.
The machine's host was crowded during the directory's runs.

### For ten minutes
    journal/scripts/long-storm 600 --rest-ms 200 [--fault kill-exporter]

One run of each, at `7afaa07`, on a directory store, after a minute without moves. **Writers rest 200 ms after each sync**, so this is 29,000 operations a second
and not the 66,000 above. The two ran side by side on a 32-core machine that ran nothing else: the plain one on 20 cores and a disk (6 GB), and the one that kills
the exporter every 8 s, to have replays to time, on 12 cores and tmpfs. Neither had a wrong answer, an unfinished call or a failed move.

| Minutes of moves | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 |
|---|---|---|---|---|---|---|---|---|---|---|---|
| Plain: subtrees in the map | 10 | 43 | 35 | 48 | 46 | 43 | 39 | 43 | 36 | 41 | 36 |
| ... cached pages, MB | 55 | 58 | 67 | 64 | 56 | 58 | 64 | 68 | 62 | 63 | 68 |
| ... memory of the four servers, MB | 818 | 922 | 1,460 | 1,411 | 1,536 | 1,764 | 1,752 | 2,154 | 2,254 | 2,129 | 2,157 |
| With kills: subtrees in the map | 10 | 35 | 38 | 37 | 42 | 37 | 40 | 43 | 33 | 33 | 48 |
| ... cached pages, MB | 54 | 98 | 154 | 206 | 191 | 210 | 181 | 204 | 156 | 199 | 245 |
| ... memory, MB | 789 | 1,361 | 2,457 | 2,733 | 2,631 | 2,172 | 2,853 | 2,267 | 2,865 | 2,949 | 2,587 |

- **The map is flat**, and so are the plain run's cached pages and dirty keys (18 to 25 MB).
- **Replay time is flat.** 75 kills caused 150 replays. By fifths of them, the median was 156, 152, 166, 130, 153 ms. The longest took 338 ms.
- **Memory is not flat.** It grew for seven minutes, to 2.6 times its start, and then stayed between 2,129 and 2,329 MB. Three minutes are too few to call that a plateau.
  [It was the allocator](moving-under-load.md#memory-that-grew-for-seven-minutes), and no leak. The fix (`c350ccf`) has been measured only on a crowded machine, with `--rest-ms 400`:

| Memory in MB, by minutes of moves | Operations a second | 0 | 2 | 4 | 6 | 8 | 10 | Cached pages at the end |
|---|---|---|---|---|---|---|---|---|
| Before | 6,900 | 754 | 854 | 1,142 | 1,365 | 2,209 | 2,537 | 201 |
| After, side by side with it, at a load of 60 to 430 | 7,000 | 769 | 795 | 1,002 | 1,020 | 1,433 | 1,453 | 235 |
| After, at a load of 120 to 200 | 10,500 | 618 | 744 | 880 | 930 | 1,108 | 956 | 205 |

That is less, and still not flat. In the last run the allocator's own share stayed between 600 and 730 MB from the third minute on. What grew was the cached pages, which `--cache` bounds.

| Pairs are without moves and with them | Moves | Operations a second | Messages per operation | p99 (ms) | Longest pause (ms) |
|---|---|---|---|---|---|
| Plain | 600 | 29,117, 29,394 | 2.88, 2.99 | 23, 18 | 135 |
| With kills | 675 | 30,113, 25,431 | 2.83, 3.16 | 53, 226 | 2,402 |

The plain run meets the targets for messages (up 4%) and p99, and its longest pause is over 100 ms. A limit of 760 s ended its script while it was cleaning up, after the report.

**We have no clean ten minutes on RADOS**, nor without rest. Two earlier runs, one on RADOS, filled their disk in the last minute and do not count; local RADOS needs 35 GB for this.
They showed cached pages growing from 78 MB to 329 in eight minutes: compaction was behind with the appends, and took the files in the order of their ids, so the others'
pages grew without end. It now takes the most worn first, and four times as many. The dead store also showed [a leak](moving-under-load.md#a-leak-while-the-store-is-dead).

## The balancer
    cargo run --release -p baton-testing --example spread

Twenty-four real servers on one busy machine, two runs. When 24 shots on one of them turned hot, the busiest was within 4% of the mean after 12 s. That took 23 moves, and
14 more placed cold shots ahead. When a wave came to those, the busiest had 1.4 times the mean from the start, where it had 13 before they were placed. It made no
move under steady load, nor for the wave or for bursts. When one directory turned hotter than all the rest, it made three. See [the journal](balancer.md).

`testing/cluster/tests/balancing.rs` shows on real servers that nothing moves while none is busy, that a new server gets a share, that each move is logged with its
reason, and that pins, drains and the switch outlast a restart. `cores/balancer/tests/farm.rs` has each case at full size.

## Overload
    cargo run --release -p baton-testing --example overload

One server, three runs, on a machine at a load of 30 in the first and 130 to 190 in the others. Each flooding link keeps that many requests unanswered, so every row asks for far more than twice what the server can do.

| Links, and requests each | Answers a second, in thousands | Memory, MiB | A polite client's longest renewal, ms |
|---|---|---|---|
| 1 with 100,000 | 677, 246, 409 | 26, 18, 18 | 13, 83, 47 |
| 16 with 128 | 777, 178, 316 | 28, 19, 19 | 8, 22, 16 |
| 256 with 128 | 167, 123, 208 | 36, 28, 27 | 18, 92, 59 |
| 2,000 with 128 | 210, 160, 151 | 95, 89, 87 | 82, 357, 332 |
| 4,300 with 128 | 205, 80, 143 | 175, 167, 166 | 257, 1,682, 1,272 |

| Clients writing small files, and files at once each | Files a second | Memory, MiB | A polite client's longest `fsync`, ms |
|---|---|---|---|
| None | | 32, 25, 23 | 95, 223, 122 |
| 1 with 2,000 | 2,839, 824, 1,517 | 86, 42, 86 | 64, 141, 105 |
| 16 with 128 | 9,040, 2,375, 3,698 | 256, 133, 149 | 98, 266, 270 |
| 128 with 128 | 4,046, 1,648, 1,735 | 570, 242, 339 | 215, 114, 190 |

One flooding client costs the others nothing that matters. From 256 links to 4,300, throughput about holds; a few links are faster because their answers share
system calls. With eight times as many file writers it halves. A renewal that takes over a second lets its lease lapse, which happened only with 4,300 flooders on
a crowded machine. `balancing.rs` has the test.
