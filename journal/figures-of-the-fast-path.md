# The fast path, measured

All runs were on an idle virtual machine with 32 cores (AMD EPYC), old and new in turn, with a new seed for each. [performance.md](../docs/performance.md) has the commands.
Each table is from another such machine, so compare only within one. The entries of the single changes have what each gains by itself.

## The cold night
A task's wait in ms, on RADOS with TLS and two gateways. A run has 300 tasks, so its p99 is about the third worst.

| | p99 | p50 | FUSE requests a task |
|---|---|---|---|
| `e4e4725c` | 1,040, 893, 3,015 | 528, 498, 1,548 | 2,833 to 2,898 |
| `cf406c5c` | 155, 195, 187 | 79, 89, 95 | 479 to 515 |
| JuiceFS | 360, 229, 301 | 204, 184, 208 | |
| MooseFS | 200 | 161 | |

The host took processors away during the third run of `e4e4725c` and JuiceFS, and the second of `cf406c5c`.
**The targets were half of the better peer's p99 and a third of its p50. We have 0.94 and 0.55.**

| Earlier, on another machine | p99 | p50 | Output step, p50 |
|---|---|---|---|
| `799bf1cb` | 494, 750, 475 | 208, 185, 175 | 116, 118, 106 |
| `5afbb139`: the new defaults, followed logs, shown sizes | 252, 232, 206 | 110, 94, 100 | 53, 48, 50 |
| JuiceFS; MooseFS, on a crowded host | 259; 672 | 212; 237 | |

At `cf406c5c` the steps' p50 and p99 are about 24 and 72 ms for software, 5 and 20 for the scene, 14 and 45 for textures, and 45 and 69 for output.
So half of the median is output. A create or rename in a shared directory still looks its name up first, and an `fsync` takes two rounds to the store. The number of requests has not fallen at all, and `core_queues` is off.
The night flat out and the real shot were not run.

## Everyday work
Seconds, at `cf406c5c`. The second run of batonfs had the crowded host.

| | batonfs | JuiceFS | MooseFS | Target |
|---|---|---|---|---|
| `rsync` | 2.98, 4.34, 3.66 | 3.26, 3.17, 3.64 | 3.10 | Half: **missed** |
| `git_clone` | 1.58, 2.69, 2.09 | 2.22, 2.01, 2.54 | 2.41 | Half: **missed** |
| `usd_publish` | 3.51, 6.26, 4.37 | 3.38, 3.60, 4.06 | 3.38 | Half: **missed** |
| `usd_open_cold` | 0.53, 0.74, 0.60 | 0.60, 0.60, 0.66 | 0.79 | No slower: level |
| `usd_open_warm` | 0.25, 0.33, 0.29 | 0.30, 0.37, 0.41 | 0.56 | Met |
| `rsync_noop` | 0.08, 0.15, 0.07 | 0.14, 0.16, 0.17 | 0.16 | Met |
| `read_tree_cold` | 0.24, 0.40, 0.20 | 0.62, 0.69, 0.72 | 0.64 | Met |
| `find_warm` | 0.020, 0.027, 0.021 | 0.023, 0.024, 0.027 | 0.020 | Level |
| `git_status_cold` | 0.36, 0.25, 0.40 | 0.44, 0.24, 0.40 | 0.65 | Met |
| `git_status_warm` | 0.14, 0.15, 0.05 | 0.05, 0.08, 0.12 | 0.14 | **Missed** |
| `find_cold` | 0.045, 0.054, 0.045 | 0.022, 0.025, 0.035 | 0.022 | **Missed** |
| `rm_rf` | 0.57, 0.76, 0.66 | 0.45, 0.46, 0.57 | 0.20 | **Missed** |
| `bigdir_create` | 1.47, 2.06, 1.62 | 3.20, 3.28, 3.66 | 1.37 | **Missed** |
| `bigdir_rm` | 1.11, 1.31, 1.10 | 1.96, 2.13, 2.48 | 0.69 | **Missed** |
| `ls_l_cold` | 0.40, 0.29, 0.32 | 0.05, 0.06, 0.06 | 0.44 | **Missed** |
| `ls_l_warm` | 0.24, 0.23, 0.21 | 0.04, 0.05, 0.05 | 0.42 | **Missed** |
| `big_write_fsync` | 1.16, 1.36, 1.28 | 1.02, 0.80, 0.89 | 1.24 | **Missed** |
| `big_read_cold` | 0.79, 0.91, 0.90 | 0.46, 0.53, 0.60 | 0.71 | **Missed** |

[Renames of files above 16 KiB and `rmdir`](copying-trees.md) are what `rsync` and `rm` still wait for. Nothing was done for streaming, and publishing has not been profiled.
`ls_l_warm` is hardly faster than the cold one. We suspect that [a busy directory's listing grants nothing](socket-threads.md#listing-a-busy-directory), and have not checked.
At `5afbb139`, all of `everyday` with the whole of `/usr/include` did not end within 170 s, where the peers took about 120.

## Waves

| | `0932c086` | `1ee71a50` | Target |
|---|---|---|---|
| Software: requests for a cold task | 50.6, 51.8, 52.3 | 3.46, 3.47, 3.46 | 5: met |
| ... ms of the busiest thread | 2.57, 2.33, 2.34 | 0.52, 0.51, 0.51 | 1 s for 4,300: **2.2 s** |
| ... p99, ms | 795, 594, 369 | 113, 105, 104 | |
| Shot: ms of the busiest thread | 1.73, 1.74, 1.80 | 1.49, 1.43, 1.50 | 0.25: **missed** |
| ... p99, ms | 827, 1,004, 692 | 279, 224, 239 | |
| Lookups for a CPU-second | 31,600, 24,600, 27,400 | 26,700, 26,800, 25,600 | 100,000: **missed** |
| `flush-move`: longest pause, ms | 67, 66, 65 | 65, 71, 55 | 25: **missed**, not worked on |
| `fanout --clients 10000`, ms | Not run | 596, 590, 597 | 500: **missed** |

`1ee71a50` still had [the socket threads](socket-threads.md).
`636a6b8a` has not, and is much slower. These runs were on another machine, and not in turn with those:

| | `636a6b8a` |
|---|---|
| Software: requests; ms of the busiest thread; p99 | 3.50, 3.48, 3.49; 0.71, 0.67, 0.69; 119, 106, 103 |
| Shot: ms of the busiest thread; p99 | 1.84, 1.90, 1.89; 758, 741, 1,073 |
| Lookups for a CPU-second | 28,600, 29,200, 28,900 |
| `flush-move`: longest pause | 69, 61, 65 |
| `fanout --clients 10000` | 9,715, 9,981, 8,517 |
| `fanout --clients 4300` | 575, 1,094, 576, 962, 1,096, 975 |

So the socket threads should come back once their stale reads are understood. The last row misses its 0.5 s. [It was 156 to 243 ms](ending-the-bugs-by-rules.md) without TLS, witnesses or gateways, and we have not separated those.

## Faults
The longest task of each strike, in ms, at `636a6b8a`.

| | Measured | Target |
|---|---|---|
| A daemon frozen for 20 s | 5,342, 4,861, 5,148, and no takeover | 5,000 by hedging, 1,500 with a log that moves: [missed](hedging.md) |
| A server killed | 2,233, 2,232, 2,199 | 2,300: met |
| A server frozen | 2,321, 2,302, 2,341 | 2,300: just missed |

## The night in a volume
Three nights of 6 s with 100 clients had a p99 of 1,327, 1,360 and 63 ms. Their twins without a volume gave no report, so this compares nothing. The two slow ones are not traced.
