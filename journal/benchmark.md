# Measuring without fooling ourselves

Every later decision about speed rests on `baton bench`, so it had to be fair to the systems we compare with, unable to
reward a wrong answer, and fixed before anyone tuned for it. The night was written and tried on the local disk and on
CephFS before batonfs could run at all, and frozen at the tag `baseline`.

## Arrivals do not wait for the file system

A loop that starts its next task when the last one ends slows down exactly when the file system stalls, so a stall of
two seconds costs it one sample. The night's tasks are due at fixed times instead. A task that starts late has that
lateness added to its wait, and one that never ends is given the whole time until the deadline. The other scenarios do
loop without rest, because CephFS's published figures were taken that way, and so they also report their longest call.

Tokio's timers are up to a millisecond late, which would be a fifth of a task's wait on the local disk. Through system
calls each task is therefore a thread that is made 50 ms early and sleeps the rest: lateness was 0.12 ms at the median.

## Freshness is checked afterwards

Bytes are easy: each file's content is a function of the seed and its path. But whether a read was *stale* depends on
what some other client, perhaps on another machine, had finished by then. Asking it would add traffic and a coordinator,
and would change the timing. So each process notes when its writes returned and, for each version of each thing, when
the last read that saw it began. Merging the notes finds every read that began after a later write had returned. On one
machine there is no allowance at all; between machines, `merge --clock-error-ms`.

In `flush-move`, `storm` and `failover` a note for each append would be tens of millions, so there a writer and its
watcher share a process and one counter. They append rather than write at an offset, since a flush at an offset that
is applied twice looks just like one applied once.

`tools/bench/tests/planted.rs` plants six lies, from one flipped bit to a hang, and each must fail the run.

## What CephFS taught us about the workload

All on one busy machine: four ceph-fuse mounts, four active metadata servers, 20 s, one run each.

| Tasks a second outside waves | Variant | Wait p50; p99 | Requests per task | Wrong answers |
|---|---|---|---|---|
| 10.7 | | 5,770; 9,630 ms | 530 | 1 |
| 3 | | 975; 1,720 ms | 760 | 6 |
| 1.5 | | 971; 1,410 ms | 820 | 4 |
| 3 | no moves | 950; 1,280 ms | 780 | 3 |
| 3 | no moves, everything on one server | 504; 893 ms | 220 | 8 |
| 3 | `fuse_disable_pagecache` | 893; 1,440 ms | 740 | 0 |

- Our first guess at a rate, the target's own one task per client every 6 s, is more than four ceph-fuse mounts can
  serve. Its wait is then a queue that grows with the length of the run, and any ratio could be had by running longer.
  `make compare` uses 3 tasks a second, at which halving the rate again no longer changes the median.
- The checks found wrong answers at once: whoever tailed a log was told a size and then could not read that far, or
  read bytes that were never written. With the page cache turned off there were none and it was no slower, so that is
  how the comparison runs it. Maps are private, because FUSE refuses shared ones without the page cache.
- CephFS is twice as fast when nothing has ever been moved. Moves are part of the job, but docs/benchmarks.md gives
  that figure too.
- One dead client among four mounts is 20%, not 1%, and the p99 would be just the length of each system's lease. So the
  comparison has none unless asked (`--ailing-mounts`), and the library's runs always have their 1%.

## Ailing clients without more processes

Stopping one client in a hundred with `SIGSTOP` needs a process for each. The library takes all its contact with the
world from a `Host`, so the benchmark wraps that instead: a frozen client's tasks are simply not polled, while its
sockets stay open. The same wrapper swallows acknowledgements or move notices. The client has no test switches.

## Several machines

There is no agent. The timetable is a function of the flags, so a machine needs only its share and the start, and
leaves a file. `merge` refuses a run with a share missing or with different flags.
