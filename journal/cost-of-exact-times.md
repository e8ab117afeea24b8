# What the fixes of locks, notes and directories' times cost

A render night's slowest tasks wait longer: by the medians, p99 rose by 40%, the kernel's requests by 14% and the
mounts' CPU time by 21%. The servers get no more requests. The loads that use no mounts keep their throughput,
but the longest fsync during moves was longer in every run.

Old is `d5b32af5`, new is `c3f9af34`. Three runs of each, alternating, on one machine with 32 idle cores (AMD EPYC).

```sh
scripts/bench --on rados --tls on --gateways 2 night --warm-up 0 --tasks-per-second 15 --moves-per-minute 60 --seconds 12
bench() { TMPDIR=/dev/shm scripts/bench --mounts 0 --tls on --gateways 2 "$@"; }
bench fanout --clients 4300 --warm-up 4 --seconds 8
bench fanout --clients 4300 --warm-up 4 --seconds 8 --frozen-percent 1
bench flush-move --clients 2000 --rest-ms 100 --seconds 6
bench storm --clients 4300 --seconds 8
```

All 30 runs exited with 0, with no wrong answer, no unfinished call and no failed move.

| Load | Figure | Old | New |
| --- | --- | --- | --- |
| night (300 tasks, 12 moves) | task's wait, p50, ms | 159, 136, 143 | 163, 159, 144 |
| | **task's wait, p99, ms** | 305, 244, 277 | 414, 387, 330 |
| | **task's wait, longest, ms** | 312, 256, 295 | 496, 454, 382 |
| | **kernel requests a task** | 464, 464, 463 | 528, 528, 529 |
| | server requests a task | 33.9, 33.5, 33.4 | 33.8, 33.9, 33.8 |
| | **mounts' CPU, s** | 10.1, 9.3, 9.5 | 12.1, 11.5, 11.1 |
| | servers' CPU, s | 6.5, 5.9, 6.1 | 6.7, 6.5, 6.2 |
| fanout (2 writes) | writer's longest wait, ms | 160, 123, 159 | 161, 127, 175 |
| fanout, 1% frozen (2 writes) | writer's longest wait, ms | 2054, 2008, 2064 | 2067, 2045, 2053 |
| flush-move (3 moves) | operations a second | 7405, 7662, 8147 | 7577, 7908, 7828 |
| | fsync, p50, ms | 20.7, 16.6, 12.6 | 19.5, 13.8, 15.8 |
| | fsync, p99, ms | 338, 219, 196 | 254, 232, 251 |
| | **fsync, longest, ms** | 546, 548, 451 | 553, 724, 586 |
| | longest pause, ms | 55, 47, 54 | 54, 71, 64 |
| storm (8 moves) | operations a second | 73307, 79376, 80849 | 76626, 77412, 76452 |
| | operation, p50, ms | 19.5, 18.4, 17.9 | 18.8, 18.8, 18.9 |
| | operation, p99, ms | 105, 97, 100 | 99, 100, 102 |
| | operation, longest, ms | 458, 448, 421 | 448, 483, 463 |
| | longest pause, ms | 36, 28, 27 | 26, 34, 23 |

Bold marks ranges that do not overlap. The runs are short: the longest fsync of three moves is weak evidence.

An earlier measurement of the same night compared `d5b32af5` with `ec641e96` (directories' times, with small fixes
of tools). It shows about the same cost, which points to directories' times rather than locks or notes.

| Figure | `d5b32af5` | `ec641e96` |
| --- | --- | --- |
| task's wait, p50, ms | 160, 173, 164 | 196, 183, 164 |
| task's wait, p99, ms | 285, 352, 330 | 473, 459, 375 |
| kernel requests a task | 463 | 526 to 534 |

## Everyday work: not settled

```sh
TMPDIR=/dev/shm ONLY="git make bigdir bigfile rsync" timeout 75 scripts/bench everyday
```

The limit was too short: it ended all six runs, old and new, in the rsync item (exit status 124). The earlier steps'
times were kept for only two old runs and one new one; none of those steps was wrong. Python and USD were not run.
Only `make` stands out, and one run does not prove it. Measure it again with `ONLY=make`.

| Step, s | Old | New |
| --- | --- | --- |
| `git_clone` | 2.571, 2.958 | 2.798 |
| `git_status_cold` | 0.185, 0.144 | 0.135 |
| `git_status_warm` | 0.061, 0.052 | 0.036 |
| `make` | 1.663, 1.741 | 2.515 |
| `bigdir_create` | 11.891, 13.801 | 13.110 |
| `ls_l_cold` | 0.676, 0.885 | 0.794 |
| `ls_l_warm` | 0.133, 0.190 | 0.162 |
| `bigdir_rm` | 10.180, 11.737 | 11.276 |
| `big_write_fsync` | 0.868, 0.961 | 1.009 |
| `big_read_cold` | 0.292, 0.320 | 0.295 |
| `big_read_warm` | 0.136, 0.128 | 0.131 |
