# Storing every answer, and what that cost

## The problem
Witnesses and buffered names let an answer leave before the store had it. Independent tests showed a synced file destroyed after a power cut (L301), and names won twice (U2, U10).

## The options
- **Witnesses off by default, and only calls with a winner stored first.** Renames and removals could still be lost, so a mount that had lost one would have to stop changing anything until an operator came. `cp`, `tar` and `rsync` create with `O_EXCL`, so they would pay much of the price anyway. We did not build this.
- **Remove both.** Chosen. No answer can be taken back, so nothing has to notice or contain that, and the judges lose their excuses for it. `11d75544` has the code of both.

## The cost
These are all the fixes from `11d75544` to `ba8c7fe8` together, old and new in turn on an idle machine with 32 cores. None was measured by itself. We put the slower changes of names down to this decision, and a part of the night's to the mark that a mount logs before it buffers a write (U6).

    R="scripts/bench --on rados --tls on --gateways 2"
    L="env TMPDIR=/dev/shm scripts/bench --mounts 0 --tls on --gateways 2"
    timeout -k 10 100 $R night --warm-up 0 --tasks-per-second 15 --moves-per-minute 60 --seconds 12
    timeout -k 10 45 $L fanout --clients 4300 --warm-up 4 --seconds 8
    timeout -k 10 45 $L fanout --clients 4300 --frozen-percent 1 --warm-up 4 --seconds 8
    timeout -k 10 45 $L flush-move --clients 2000 --seconds 8
    timeout -k 10 45 $L storm --clients 4300 --warm-up 4 --seconds 8
    timeout -k 10 90 env ONLY="git bigdir bigfile" FILES=3000 $R everyday

All 36 exited 0, with wrong_answers 0 and unfinished 0 (everyday: `"wrong":[]`).
The library scenarios were cut from 20 s to 8 s to fit the time: a fanout run has 2 writes, flush-move 4 moves, storm 8 (night 12).
The machine's host was busy during the first pair.

| Figure | Old, runs 1, 2, 3 | New, runs 1, 2, 3 |
|---|---|---|
| night task_wait_p50_ms | 88.1, 60.9, 63.7 | 208.9, 131.1, 138.2 |
| night task_wait_p99_ms | 180.2, 132.1, 145.4 | 485.4, 259.1, 237.6 |
| night fsync_p99_ms | 29.6, 17.3, 18.3 | 26.1, 18.2, 17.5 |
| night fsync_max_ms | 39.7, 22, 22.9 | 29.7, 55.1, 22 |
| night pause_max_ms | 22, 9.488, 11.3 | 17.3, 11.6, 10.4 |
| fanout writer_wait_p50_ms | 179.2, 134.1, 141.3 | 163.8, 114.2, 138.2 |
| fanout writer_wait_max_ms | 189.7, 134.1, 165.1 | 201.7, 115.1, 153.9 |
| frozen writer_wait_p50_ms | 2073, 2023, 2056 | 2015, 1991, 2022 |
| frozen writer_wait_max_ms | 2090, 2051, 2071 | 2048, 2051, 2022 |
| flush-move pause_max_ms | 54.5, 49.5, 61.9 | 48.3, 52.1, 60.4 |
| flush-move fsync_p99_ms | 284.7, 270.3, 303.1 | 254, 213, 284.7 |
| flush-move fsync_max_ms | 621.2, 596.6, 690.2 | 584.5, 625.4, 672.5 |
| storm pause_max_ms | 26.5, 27.2, 36.4 | 22.4, 31, 38.1 |
| storm op_p99_ms | 170, 92.7, 114.2 | 121.9, 98.8, 102.4 |
| storm op_max_ms | 638.1, 431.1, 482.5 | 481.5, 502.8, 462.5 |
| git_clone (seconds, from here on) | 1.641, 1.230, 1.175 | 10.897, 10.828, 10.940 |
| git_clone_sync | 0.025, 0.018, 0.020 | 0.005, 0.005, 0.006 |
| git_status_cold | 0.221, 0.292, 0.238 | 0.082, 0.105, 0.120 |
| git_status_warm | 0.079, 0.109, 0.128 | 0.023, 0.042, 0.048 |
| bigdir_create | 1.457, 1.074, 0.950 | 19.480, 17.128, 17.994 |
| bigdir_create_sync | 0.015, 0.019, 0.040 | 0.006, 0.006, 0.006 |
| ls_l_cold | 0.188, 0.173, 0.215 | 0.138, 0.139, 0.196 |
| ls_l_warm | 0.041, 0.029, 0.042 | 0.029, 0.033, 0.042 |
| bigdir_rm | 1.075, 0.883, 0.778 | 15.183, 12.277, 14.335 |
| bigdir_rm_sync | 0.012, 0.009, 0.007 | 0.008, 0.006, 0.005 |
| big_write_fsync | 1.290, 1.178, 1.151 | 1.294, 1.128, 1.166 |
| big_read_cold | 0.687, 0.689, 0.719 | 0.927, 0.727, 0.688 |
| big_read_warm | 0.122, 0.115, 0.112 | 0.149, 0.141, 0.151 |

An earlier comparison, with `343ed6af` on another such machine, gave the night a p50 of 71.7, 67.6 and 70.1 ms before, and 166.9, 153.6 and 166.9 after. Its p99 went from 182.3, 157.7 and 160.8 to 319.5, 292.9 and 325.6, and its output step from 35 to 37 ms to 112 to 117.
`rsync` and `cp -a` were not measured.
