# What witnesses, buffered names and long names gain together

## The question
We set out to cut the night's wait to a third of `cb817b4`'s, and to make everyday writing 6 to 15 times as fast. Each mechanism had been
timed alone, on a busy machine. These are the first runs of all of them together, in turn with `cb817b4`.
[benchmarks.md](figures-on-one-machine.md#the-targets) sets them against the targets.

Each comparison ran on an otherwise idle machine with 32 cores: a virtual one, with AMD EPYC cores, on a host that it shares. The night and
the rest had different machines, and the night's ran Linux 6.18. The store was RADOS with three replicas, over loopback, started afresh for
each round. Runs through mounts had TLS, a load that ran as a user who owns nothing, and the newer tree's scripts on both sides.
Each cell lists every run, in order. **No run reported a wrong answer or an unfinished task.** Two kinds of run were cut off, as said below.

    OLD="--release path/to/baton/built/at/cb817b4"
    NEW="--release target/release/baton"
    OPTIONS="--witnesses on --mount-options buffer_names,long_names"

## The night, at `30304df`

    NIGHT="night --tasks-per-second 15 --seconds 40"        # four mounts, four servers, 1,000 tasks, 20 moves
    scripts/bench --on rados --tls on $OLD $NIGHT
    scripts/bench --on rados --tls on $NEW $NIGHT
    scripts/bench --on rados --tls on $NEW $OPTIONS $NIGHT
    scripts/bench --on rados --tls on $OPTIONS --gateways 2 $NIGHT
    scripts/bench --on local night --tasks-per-second 15 --seconds 10      # 250 tasks

The run with gateways has no `--release`, so that the benchmark can count their work. It therefore asks for its moves itself, not through the command line.

| | `cb817b4` | Default options | Three options | Three options and gateways | Local disk |
|---|---|---|---|---|---|
| **Task wait, p50**, ms | **85, 88, 112** | **72, 73, 91** | **40, 37, 41** | **42, 44, 41** | 3.6, 3.3, 4.2 |
| **p99** | **177, 165, 434** | **129, 156, 1,122** | **63, 61, 67** | **82, 74, 70** | 5.4, 4.5, 8.9 |
| longest | 201, 198, 569 | 166, 227, 1,297 | 77, 77, 72 | 97, 86, 77 | 8.8, 5.2, 10.9 |
| Writing output, p50 | 45.3, 46.1, 56.1 | 43.5, 44.0, 55.3 | 22.8, 20.9, 23.8 | 24.2, 25.9, 24.3 | 1.5, 1.2, 1.6 |
| p99 | 110, 98, 274 | 91, 114, 1,044 | 40, 35, 39 | 61, 42, 40 | 2.6, 2.0, 4.5 |
| Loading software, p50 | 27.5, 27.9, 31.7 | 17.7, 18.4, 21.4 | 8.1, 7.5, 8.4 | 8.8, 9.2, 8.6 | 0.9, 0.9, 1.1 |
| Reading the scene, p50 | 3.3, 3.5, 4.0 | 2.5, 2.7, 3.4 | 1.9, 1.8, 2.0 | 2.0, 2.0, 1.9 | 0.2, 0.2, 0.3 |
| Reading textures, p50 | 8.2, 8.3, 9.8 | 6.1, 6.4, 8.0 | 5.2, 4.5, 5.2 | 5.3, 5.5, 5.2 | 0.8, 0.7, 1.0 |
| Longest `fsync` | 23, 21, 136 | 23, 37, 101 | 27, 41, 25 | 52, 31, 30 | 2.4, 2.7, 4.0 |
| FUSE requests a task | not reported | 488, 493, 489 | 307, 306, 307 | 306, 305, 310 | |
| Requests to the servers, thousands | 23.0, 23.0, 23.1 | 23.2, 23.3, 23.4 | 22.5, 22.5, 22.7 | 26.8, 26.7, 26.8 | |
| Servers' CPU, s | 9.0, 9.0, 10.1 | 8.9, 9.3, 10.6 | 9.6, 9.1, 10.0 | 10.9, 11.3, 10.6 | |
| Gateways' CPU, s | | | | 3.6, 3.7, 3.5 | |
| Mounts' CPU, s | 22.5, 22.7, 25.4 | 19.2, 19.9, 23.0 | 16.1, 15.2, 16.7 | 16.0, 16.6, 15.7 | |
| RADOS's CPU, s | 51, 51, 55 | 50, 52, 54 | 36, 35, 37 | 37, 39, 37 | |
| Read from the store, kB a task | | | | 82, 81, 82 | |

**The host was busy in the third round.** Our cores waited for the host's for 1.5, 5.8 and 27.5 s during the old release's rounds of 81 s, and
for 12, 11 and 38 s during the new one's rounds of 182 s. That may explain the p99s of 434 and 1,122 ms, but we have not shown it. The second is
much the worse, it was nearly all in the output step, and no `fsync` took more than 101 ms. A stall of our own is not ruled out.

With the three options and gateways we are 12 times the local disk at the median. Writing output is 24 of the 42 ms, and loading software is 9.

## Everyday work, at `c440d34`

    export PYTHON=path/to/venv/bin/python FILES=5000
    ONLY="usd git bigdir" scripts/bench --on rados --tls on --mounts 2 $OLD everyday        # and with $NEW
    export ONLY="usd git bigdir python rsync"
    scripts/bench --on rados --tls on --mounts 2 $NEW $OPTIONS --gateways 2 everyday
    scripts/bench --on local everyday

To save time, the big directory has 5,000 files rather than 10,000, and the old release ran only three items. The new one has two runs,
because the time ran out before its third. Our limit of 170 s ended both runs with the options after their last timed step, before the script's
closing summary. No step or check had failed by then. The host was quiet. Times are in seconds.

| In turn | `cb817b4` | Default options | Three options and gateways | Local disk |
|---|---|---|---|---|
| `usd_publish` | 8.7, 9.2, 8.8 | 7.8, 8.7 | 7.8, 7.4 | 0.16, 0.16, 0.16 |
| `usd_open_cold` | 0.67, 0.74, 0.65 | 0.58, 0.60 | 0.67, 0.67 | 0.27, 0.29, 0.31 |
| `usd_open_warm` | 0.36, 0.46, 0.36 | 0.32, 0.29 | 0.28, 0.26 | 0.32, 0.33, 0.33 |
| `git_clone` | 4.8, 6.0, 4.8 | 4.4, 4.6 | 1.5, 1.3 | 0.45, 0.43, 0.48 |
| `git_status_cold` | 0.36, 0.44, 0.37 | 0.39, 0.38 | **0.64, 0.48** | 0.05, 0.03, 0.04 |
| `git_status_warm` | 0.08, 0.07, 0.04 | 0.04, 0.06 | 0.05, 0.09 | 0.04, 0.03, 0.04 |
| `bigdir_create` | 23.4, 24.5, 22.8 | 21.7, 21.5 | 3.2, 2.9 | 0.13, 0.13, 0.12 |
| `ls_l_cold` | 1.15, 1.33, 1.07 | 0.74, 0.74 | 0.78, 0.78 | 0.05, 0.07, 0.05 |
| `ls_l_warm` | 0.99, 1.25, 0.91 | 0.87, 0.79 | 0.10, 0.09 | 0.06, 0.05, 0.05 |
| `bigdir_rm` | 13.7, 16.2, 13.9 | 14.6, 15.0 | 6.3, 5.7 | 0.06, 0.07, 0.08 |

The next table is **not paired**. Its first column is one earlier run on another machine, with Linux 7.3, where the local disk took 0.51 s for
`rsync` and 0.30 s for `venv_copy`. Here `/usr/include` had 8,760 entries.

| | `cb817b4`, earlier | Three options and gateways | Local disk |
|---|---|---|---|
| `venv_copy` | 87 | 49, 53 | 0.65, 0.63, 0.56 |
| `import_cold` | 2.4 | **3.6, 3.2** | 1.28, 0.96, 1.00 |
| `import_warm` | 1.6 | 1.6, 1.9 | 1.10, 1.03, 0.96 |
| `import_idle` | | 1.6, 1.9 | 1.01, 1.01, 1.01 |
| `rsync` | 134 | 59, 64 | 1.72, 0.84, 0.85 |
| `rsync_noop` | | 0.32, 0.33 | 0.14, 0.14, 0.13 |
| `find_cold` | 0.50 | 0.68, 0.47 | 0.03, 0.03, 0.03 |
| `find_warm` | 0.25 | 0.21, 0.24 | 0.03, 0.03, 0.03 |
| `read_tree_cold` | 4.6 | 4.4, 2.6 | 0.23, 0.25, 0.20 |
| `rm_rf` | 23 | 8.6, 7.8 | 1.40, 1.68, 1.50 |

Every `sync -f` after a step on batonfs took 20 ms or less. The options gain most where a program makes many files in one directory, and little
where it makes many directories, or renames and sets attributes. At this commit only the creation of files is buffered. We did not profile these runs.

## One server's creates, and a failover, at `c440d34`

    scripts/bench --on rados --servers 1 --mounts 0 rate --kind create --clients 1000 --seconds 6      # each commit with its own script
    scripts/bench --on rados --servers 6 --mounts 0 failover --clients 4300 --seconds 20

Both have default options and no TLS.

| | `cb817b4` | `c440d34` |
|---|---|---|
| Creates a second | 24,700, 27,400, 27,100 | 25,800, 25,600, **21,900** |
| per server CPU-second | 23,600, 25,900, 25,700 | 24,600, 24,200, 20,800 |
| p99, ms | 63, 55, 55 | 58, 62, 71 |
| A server killed: longest `fsync`, ms | | 3,130, 2,683, 2,903 |
| p99 | | 2,097, 1,786, 2,007 |
| the bystanders' longest | | 119, 76, 85 |

The median rate of creates is 5% lower than before. That is inside the old release's range, but the third run is well below that range.

## What gave no figure
`scripts/bench --servers 3 --mounts 0 extents --extents 10000000` ran twice, and both times our limit of 190 s ended it before it reported.
The limit was a wrong guess: the phases had [added up to 202 s](bounded-work.md) on a loaded machine, and we expected an idle one to be much faster.
These runs do not tell a slow finish from a hang, so the bound of 250 ms is not confirmed at this commit.

## Ten million extents, at the third try
We had cut both runs short by our own time limit. Given longer, one run on 617e31f, on an idle machine, took 230 s and gave no wrong answer. The
bystander made 14,275 syncs. Its longest was 117 ms, during the rewrite; 75 ms during the search; 51 and 58 ms while a punch and a truncate were
freed; and 37 ms while the removed file was. That run used the client library and the directory store.
