# The manual's figures, of one build

[The manual](../docs/performance.md) had figures of five builds. All that fits on one machine was measured again at `9894b169`, on two virtual machines with 32 cores and Linux 6.18. The commands are the manual's, and [a script](scripts/manual-figures) has most of them. The seeds were 1 to 3.
Eight commits changed the product afterwards, all to mend bugs, and were not timed. No run of batonfs had a wrong answer or an unfinished task.

## The cold night
| ms | p50 | p99 | The longest | Wrong answers |
|---|---|---|---|---|
| **The second machine,** in the manual. batonfs | 111, 113, 120 | 174, 186, 196 | 216, 247, 309 | 0 |
| MooseFS | 156, 165, 161 | 206, 221, 236 | 225, 235, 268 | 35, 32, 32 |
| JuiceFS | 183, 226, 186 | 252, 635, 258 | 264, 698, 272 | 42, 41, 40 |
| **The first machine,** by `scripts/compare`. batonfs | 98, 165, 614 | 182, 1,286, 1,712 | 260, 1,517, 1,839 | 0 |
| MooseFS | 144, 17,564, 5,571 | 188, 31,588, 8,978 | 194, 34,600, 9,661 | 33, 9, 11 |
| JuiceFS | 180, 4,686, 2,015 | 220, 13,173, 4,030 | 229, 13,321, 4,193 | 41, 40, 38 |
| The local disk | 4.7, 6.5, 6.4 | 7.2, 10.5, 10.4 | 8.7, 16.9, 18.4 | 0 |
| `721f9ec`, before and after that | 108, 183, 123 | 2,998, 4,080, 3,211 | 3,096, 4,280, 3,375 | 0 |

**We threw the first comparison away, though it met both targets.** It printed 0.08 and 0.32. But that machine's processors waited 1,724 s for their host, which hit the peers hardest. Its one quiet round gives 0.68 and 0.97.
The host took 1 to 2 s of each round on the second machine, whose ratios are 0.70 and 0.84. There the mounts used 19.3, 19.7 and 20.6 s of processor time, and the servers 9.6, 9.6 and 9.8.

On the first machine, the longest `fsync` of batonfs was 50, 112 and 138 ms, and the longest publish 31, 327 and 194. We did not keep those of the second.
The baseline's median task is as quick as today's. Its second run, and the second of everyday work, lost 120 s to the host between them, and are still in the manual.

## The first machine
| Seconds | batonfs | MooseFS | JuiceFS | `721f9ec` |
|---|---|---|---|---|
| Flat out: p50 | 2.67, 2.18, 2.52 | 5.51, 5.51, 6.42 | 6.95, 7.67, 8.26 | 4.82, 8.91, 6.62 |
| p99 | 4.46, 3.62, 4.11 | 10.9, 9.37, 11.1 | 9.37, 10.2, 11.1 | 7.27, 14.0, 8.91 |
| The longest | 4.49, 3.69, 4.21 | 11.5, 9.50, 11.7 | 9.40, 10.2, 11.1 | 7.37, 14.1, 9.17 |
| `git clone` | 3.19, 5.46, 3.86 | 2.55, 2.83, 2.99 | 2.47, 2.54, 2.64 | |
| Creating 3,000 files | 5.14, 7.68, 5.68 | 1.41, 1.48, 1.59 | 3.49, 3.56, 3.97 | |
| A cold `ls -l` | 0.27, 0.35, 0.31 | 0.53, 0.53, 0.59 | 0.05, 0.06, 0.06 | |
| Removing them | 4.06, 6.56, 4.30 | 0.67, 0.71, 0.88 | 2.04, 2.13, 2.59 | |
| Writing 512 MiB | 1.14, 1.45, 1.17 | 1.59, 1.38, 1.40 | 0.65, 0.80, 0.91 | |
| Reading it | 0.85, 0.91, 0.86 | 1.85, 0.90, 0.79 | 0.47, 0.50, 0.60 | |
| All steps | 15.6, 23.5, 17.0 | 10.2, 9.4, 10.0 | 9.9, 10.4, 11.5 | |

| ms, at the median | RADOS | S3 |
|---|---|---|
| `mkdir` | 1.14, 1.00, 1.05 | 1.40, 1.11, 1.21 |
| `rmdir` | 1.52, 1.02, 1.12 | 1.49, 1.24, 1.40 |
| An empty file | 1.27, 1.01, 1.12 | 1.54, 1.22, 1.27 |
| `rename` | 1.63, 1.19, 1.41 | 1.84, 1.42, 1.60 |
| `unlink` | 1.26, 1.03, 1.23 | 1.52, 1.16, 1.31 |
| 1 kB | 2.85, 2.00, 2.62 | 3.14, 2.37, 2.58 |
| With `fsync` | 2.86, 2.35, 2.83 | 3.63, 2.99, 2.92 |
| 200 kB with `fsync` | 9.29, 8.23, 9.28 | 18.7, 16.3, 17.2 |
| A rename between shards | 29.9, 21.1, 25.1 | 59.0, 47.2, 47.4 |

## The second machine
| | Runs | The manual had, of older builds |
|---|---|---|
| Software: requests a task | 8.43, 8.46, 8.40 | 3.5 to 3.6 |
| Its ms of the busiest thread | 0.89, 0.88, 0.87 | 0.65 to 0.69 |
| A shot's | 1.76, 1.74, 1.77 | 1.7 |
| Thousands of lookups a second; for a CPU-second | 226, 211, 237; 23.2, 21.9, 24.1 | 194 to 225; 21 to 23 |
| A writer among 10,000 readers, ms | 445, 451, 308 | 295 to 370 |
| Among 4,300; with 1% frozen | 162, 132, 137; 2,019, 2,079, 2,061 | 127 to 175; 2,045 to 2,067 |
| A move's pause | 55, 70, 44 | 54 to 71 |
| Thousands of files a second, of 15.7 bytes each | 572, 510, 535 | |
| Thousands of directories | 22.3, 22.7, 20.8 | 19 to 22 |
| `import`; `clone`; `rm`, s | 9.3, 10.8, 9.9; 14.0, 14.0, 12.8; 4.5, 4.5, 4.9 | |
| `du`; `fsck`; a snapshot | 0.55, 0.52, 0.59; 1.25, 1.17, 1.13; 0.10, 0.08, 0.09 | |
| No volume: p50; p99, ms; the servers' CPU, s | 86, 85, 74; 150, 160, 123; 30.6, 30.5, 27.2 | A p99 of 83 to 97 |
| In a volume | 79, 82, 74; 140, 145, 125; 28.9, 30.5, 26.8 | 80 to 93 |
| The longest task with a frozen daemon, s | 6.2, 5.9, 5.6 | 4.9 to 5.3 |
| With a killed server; a frozen one | 2.5, 3.1, 3.5; 2.5, 3.3, 3.5 | 2.2; 2.3 |

`scripts/bench-overload` ran once. Offered 1,296, 2,593 and 5,186 tasks a second, it finished 1,294, 2,051 and 1,079, with 19,632, 35,852 and 37,323 requests a second and a p99 of 0.2, 1.6 and 16.6 s. There was no takeover.

**Four things are worse than the manual said, and we traced none.**
- A cold task's software takes 8.4 requests for 3.5. We suspected [the smaller credit](guesses-in-a-crowd.md#what-the-rest-is-made-of-h1743), but `78ff799d` lacks it and took 8.48, 8.46 and 8.44, in turn with 8.42, 8.41 and 8.44 on a third machine. Its p99 was 262, 101 and 101 ms, against 111, 100 and 86.
- A writer among 10,000 readers waited 80 ms longer than the old range, in two runs of three.
- A warm night's p99 is half as long again. The older build answered changes of names ahead of the store.
- Faults cost up to 1.3 s more. The older runs had no TLS, and their clients shared dialers.

## What left the manual
The rows of `import`, `rm`, `du` and `fsck` on RADOS or with millions of files, and that of [`cp`](copies.md), were not measured again. This table of small striped directories became one sentence.

| In µs | Plain | Striped |
|---|---|---|
| `mkdir` | 700 to 770 | 710 to 810 |
| Creating eight files | 7,060 to 7,660 | 7,490 to 8,180 |
| The first listing on another mount | 220 to 280 | 1,050 to 1,260 |
| The next listing, with a `stat` | 290 to 330 | 340 to 380 |
| `chmod` | 850 to 910 | 1,490 to 1,600 |
| Removing eight files | 8,120 to 8,740 | 9,250 to 10,010 |
| `rmdir` | 860 to 960 | 1,260 to 1,380 |
