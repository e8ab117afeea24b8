# What the fixes of 0.4.0 cost

We compared `48cf456b` with `72f2a567` on a machine that ran nothing else, with 32 cores (AMD EPYC). The two took turns, with one warm-up and three timed runs each.
The render night showed no cost beyond the spread of the runs. Opening, locking and closing a file took 28% longer.

    cargo build --locked --release --bin baton
    TMPDIR=/dev/shm scripts/bench --tls on --gateways 2 night --warm-up 0 --tasks-per-second 15 --moves-per-minute 60 --seconds 20 --json

That is the cold night through four mounts, with four servers and the store in memory. Each run had 500 tasks and 20 moves, and none had a wrong answer or an unfinished task.

After each night, a fresh cluster was started in memory by `baton up DIR --servers 4 --gateways 2 --tls --mounts 1`. One Python process then opened and closed one file on its mount for two seconds. For two more, it also took an exclusive `flock` before each close. A run's figure is the mean time of a round.

| The median, and the range | `48cf456b` | `72f2a567` | Ratio |
|---|---|---|--:|
| A task's wait, p99, ms | 156.7 (150.5 to 175.1) | 170.0 (147.5 to 173.1) | 1.08 |
| A task's wait, p50, ms | 75.3 (71.2 to 86.5) | 80.4 (75.8 to 80.9) | 1.07 |
| The longest `fsync`, ms | 11.4 (7.8 to 13.0) | 12.9 (11.3 to 14.3) | 1.13 |
| The longest publish, ms | 23.1 (18.5 to 29.1) | 24.3 (20.4 to 25.5) | 1.05 |
| The servers' CPU, s | 8.08 (8.03 to 9.08) | 8.52 (8.04 to 8.54) | 1.05 |
| The mounts' CPU, s | 17.4 (17.2 to 19.1) | 18.6 (17.7 to 18.7) | 1.07 |
| Requests for a task | 36.6 (36.0 to 36.7) | 36.6 (36.1 to 37.1) | 1.00 |
| `open` and `close`, µs | 162 (157 to 163) | 159 (157 to 170) | 0.98 |
| `open`, `flock` and `close`, µs | 1,232 (1,178 to 1,452) | 1,574 (1,537 to 1,606) | 1.28 |

In every row but the last, the newer median lies inside the older range. The night's waits and CPU times are 5% to 8% higher by the medians, and three runs cannot tell a cost of that size from noise. The p99 rests on five tasks.

In the last row the ranges do not overlap, and a round takes about 0.34 ms more. We did not measure which change causes that. We also measured nothing on RADOS or S3, or across a network.
