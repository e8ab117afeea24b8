# The cold night and one stream, after the work on the wave

The work on [the launch wave](where-the-time-goes.md) changed how every block is read. It was to leave the cold night through four mounts and one large stream no slower.
**Five runs of each show no cost.** Every median of `df030f31` below lies inside the range of `48cf456b`, but for the gateways' processor time, which is just under it. They show no gain in the waits either.

The two commits took five turns each, with no warm-up, on one virtual machine with 32 cores (AMD EPYC) and Linux 6.18 that ran nothing else. A turn was this, and the peers ran only in those of `df030f31`:

    scripts/ceph-local up DIR 3 21000
    BIG_MIB=512 ONLY=bigfile scripts/bench --on rados --ceph DIR --tls on --gateways 2 everyday      # then 2048; then 512 on each peer
    scripts/ceph-local down DIR
    RUNS=1 SYSTEMS="rados moosefs juicefs" scripts/compare

So every night had the seed 1 and a fresh RADOS, and the local disk was left out. No run was thrown away. Later commits were not timed, though `671a51e2` touches the mount's reads.

| The turn | 1 | 2 | 3 | 4 | 5 |
|---|--:|--:|--:|--:|--:|
| Seconds that the processors waited for their host: `48cf456b`, in turns of 65 to 72 s | 0.4 | 42 | 41 | 0.4 | 2.0 |
| `df030f31` and the peers, in turns of 139 to 143 s | 1.3 | 23 | 17 | 11 | 1.7 |

## The cold night
Each night had 500 tasks, so its p99 rests on five. No night of batonfs had a wrong answer, and none at all had an unfinished task.

| | `48cf456b` | `df030f31` | Ratio of the medians |
|---|---|---|--:|
| A task's wait: p50, ms | 105.0, 129.0, 133.1, 103.4, 117.8 | 105.5, 115.2, 103.4, 113.7, 101.4 | 0.90 |
| p99 | 185, 238, 322, 172, 185 | 188, 201, 161, 186, 179 | 1.01 |
| The longest | 251, 262, 357, 197, 248 | 210, 270, 174, 238, 234 | 0.93 |
| Software, p50 | 28.0, 35.3, 35.3, 26.8, 31.5 | 28.5, 31.5, 28.0, 30.0, 26.8 | 0.90 |
| Scene | 6.7, 8.6, 9.1, 6.3, 7.6 | 6.8, 7.4, 6.5, 7.2, 6.5 | 0.90 |
| Textures | 21.0, 25.6, 26.9, 20.7, 23.7 | 21.1, 24.1, 21.4, 23.4, 21.0 | 0.90 |
| Output | 45.1, 57.1, 59.9, 44.0, 50.2 | 45.3, 48.4, 43.8, 47.4, 42.5 | 0.90 |
| The mounts' CPU, s | 19.0, 21.7, 22.6, 18.3, 19.9 | 19.1, 20.1, 18.6, 19.8, 18.8 | 0.96 |
| The servers' | 9.5, 10.7, 11.2, 9.1, 9.8 | 8.9, 9.6, 9.1, 9.5, 8.9 | 0.94 |
| The gateways' | 2.50, 2.86, 2.89, 2.46, 2.65 | 2.37, 2.47, 2.33, 2.46, 2.31 | 0.90 |
| Requests for a task | 36.3, 35.6, 36.1, 36.5, 35.7 | 36.1, 36.5, 36.2, 36.1, 36.5 | 1.00 |

**The 0.90 is not a gain.** The host held up two turns of the older commit most, and all four steps move by the same tenth. In the turns that lost at most 2 s, the p50 was 105, 103 and 118 before, and 106 and 101 after.
[An earlier comparison](order-of-reads.md#the-times) suggested that the p50 had become a tenth slower since `473f4427`. That does not show here in any step. But this one is against `48cf456b`, on RADOS, and its runs differ by more than a tenth.

## Beside the peers
| ms | p50 | p99 | The longest | Wrong answers |
|---|---|---|---|---|
| MooseFS | 154, 187, 185, 164, 167 | 212, 399, 285, 252, 214 | 223, 419, 306, 258, 229 | 34, 34, 35, 35, 35 |
| JuiceFS | 188, 186, 174, 243, 207 | 266, 268, 221, 762, 375 | 314, 301, 233, 858, 477 | 42, 41, 42, 41, 40 |
| batonfs over the turn's better peer | 0.69, 0.62, 0.59, 0.69, 0.61 | 0.89, 0.75, 0.73, 0.74, 0.84 | 0.94, 0.89, 0.75, 0.92, 1.02 | |
| By the medians, over MooseFS | **0.63** | **0.74** | 0.91 | |
| Over JuiceFS | 0.56 | 0.69 | 0.75 | |

The targets of 0.33 and 0.50 are still missed. `9894b169` [had](figures-of-the-manual.md#the-cold-night) 0.70 and 0.84.
The 0.74 probably flatters batonfs, since MooseFS had its three worst p99 in the three turns that the host disturbed. The two quiet turns give 0.89 and 0.84.

## One large file
It is written and synced on one mount, and read on another. Every byte was right.

| Seconds | `48cf456b` | `df030f31` | Ratio of the medians |
|---|---|---|--:|
| 512 MiB: writing | 1.24, 1.74, 1.55, 1.12, 1.33 | 1.14, 1.46, 1.21, 1.25, 1.27 | 0.94 |
| Reading | 0.73, 0.97, 0.92, 0.67, 0.74 | 0.67, 0.78, 0.87, 0.72, 0.69 | 0.97 |
| Reading again | 0.20, 0.28, 0.26, 0.18, 0.21 | 0.20, 0.26, 0.23, 0.20, 0.19 | 0.93 |
| 2 GiB: writing | 4.36, 5.01, 5.52, 4.11, 4.84 | 4.97, 5.21, 5.10, 4.06, 4.85 | 1.03 |
| Reading | 3.90, 3.16, 3.62, 2.72, 2.91 | 3.07, 3.46, 3.14, 2.92, 2.88 | 0.97 |
| Reading again | 0.72, 0.74, 0.96, 0.63, 0.73 | 0.68, 0.86, 0.81, 0.72, 0.71 | 1.00 |

| 512 MiB, seconds | MooseFS | JuiceFS |
|---|---|---|
| Writing | 1.49, 1.51, 1.48, 1.60, 1.43 | 0.79, 0.89, 0.95, 0.74, 0.80 |
| Reading | 0.78, 0.78, 0.73, 0.70, 0.78 | 0.51, 0.59, 0.59, 0.46, 0.51 |
| Reading again | 0.13, 0.14, 0.11, 0.11, 0.14 | 0.15, 0.15, 0.15, 0.12, 0.13 |
