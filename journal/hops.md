# A change, hop by hop

## The problem
With keepers, the night's output step took 56 ms for 12 commits and a block, and a FUSE request 75 to 125 µs, of which our code takes 3.5 in a loop. [Earlier work](read-path.md) had guessed at the causes. Nobody had a trace of an idle machine.

So each process wrote time stamps into one shared file: at each read and write of a socket, each FUSE request and reply, each write and sync of a ring, and each call of a task. A script followed the chain backwards from every reply.
The probes, the trials and their scripts are in `df0c4273`. Times are from idle virtual machines with 32 cores and Linux 6.18, with TLS. Two runs of one build differ by a tenth, and more when the host is busy.

## The machine's floor
| µs, at the median | At once | After 5 to 9 ms of rest |
|---|--:|--:|
| Waking a thread on another core; of that, the waker's own system call | 43 to 52; 11 to 15 | 131 to 143; 39 to 48 |
| Waking one on the same core | 5 | 36 |
| Writing 4 KiB and `fdatasync` | 179 | 543 |
| Three of those at once, on the one disk | 772 | 978 |
| The same with `O_DIRECT` and `O_DSYNC`; with no flush, which is not durable | 933; 290 | 924; 397 |
| A request to a FUSE server that does nothing and sleeps | 14 to 25 | 63 to 99 |

Keepers' syncs took 300 to 400 in a cluster, so that test of three writers is too gloomy. We did not find out why.

## One commit
These are medians of each hop, at `a07ead64`. They add up to less than the whole, since some hop is usually late.

| µs | One program's `unlink` | A create in the night, on RADOS |
|---|--:|--:|
| The mount, until it sends | 49 | 60 |
| **The shard wakes** | 77 | 93 |
| It drafts, seals, and sends to the keepers ahead of the last. A send takes 22 | 175 | 176 |
| **That keeper wakes** | 91 | 117 |
| It reads and writes | 29 | 31 |
| **It syncs** | 336 | 395 |
| It answers, and **the shard wakes** | 65 | 94 |
| The shard answers | 26 | 35 |
| **The mount wakes** | 46 | 72 |
| It answers the kernel | 114 | 95 |
| The whole | 1,112 | 1,503 |

So a commit in the night takes 1.5 ms, and not the 3 that the step's length suggested. Four wakes, the sync and the sends are three quarters of it. No timer is in the path. Beside it, Tokio wakes a few idle workers for each round trip.
If all of our own code took no time, an `unlink` on this machine would still wait 0.8 ms.

## One task
| The mean task on RADOS, 129 ms | Requests | ms |
|---|--:|--:|
| From a reply to the next request's arrival, and from the last reply to the call's return | | 66 |
| Serving what the mount has in memory | 605 | 15 |
| Writes that wait, mostly for marks | 8.7 | 14 |
| Creates and the rename | 6 | 11 |
| Reads that wait for a block or a module | 6.5 | 8 |
| `fsync` | 1 | 8 |
| Lookups and attributes from a shard | 8 | 5 |

**Half of a task is Linux passing from the program to the mount and back.** This kernel puts both on one core for 60% of the requests, and each of the others costs two wakes.
If each of those 650 passes took only 20 µs, and the other rows stayed as they are, a task would take 74 ms. The target is 52.

## What was built
| Change | Its gain by itself |
|---|---|
| **A write reads its caller's stack only if its call may be a ring's.** On Linux 6.13 to 7.2 every write read it twice, to refuse [rings that would lose their position](ring-positions.md). But without `O_DIRECT` a ring leaves its writes to workers, which show no system call, and the placing of appends relied on that already | A write took 194 µs in the mount, and takes 86. A first write sends its mark after 88 µs, and not 226. That is 4 ms of a task, and as much processor time. The two figures are from two machines |
| **The files of a series share the commits of their closes.** A closed file's flush reached the keepers just ahead of the next create, which then waited for two syncs. After 32 closes that are under 8 ms apart, a closed file rests for 8 to 16 ms | An empty file, which the first change does not touch: 1.17 ms for 1.37, and 1.6 ms of processor time for 2.1. A mount that crashes loses the files of those 16 ms too |
| **The end of a transaction waits for no drain.** Its verdict is durable by then, so the store alone comes to the same end. A story gives the keepers' records up at that very moment | A rename between shards waits for four drains and not five: 21.5 ms for 24.6. Other clients of the two shards are held up by three |

`scripts/bench --on rados --tls on --gateways 2 changes` ran three times in turn, on `7c1f366e` and with those changes. The host was busy in the first two rounds, as `mkdir` shows, which nothing has changed.

| ms, at the median | Before | After |
|---|---|---|
| `mkdir` | 1.61, 0.97, 1.13 | 1.37, 1.42, 1.08 |
| An empty file | 2.04, 1.36, 1.37 | 1.55, 1.65, 1.17 |
| 1 kB | 4.02, 2.54, 2.90 | 2.95, 2.42, 2.14 |
| Its processor time, in all of our processes | 5.5, 3.6, 4.1 | 4.1, 3.3, 3.0 |
| 1 kB with `fsync` | 4.40, 3.07, 2.89 | 3.37, 3.36, 2.61 |
| 200 kB with `fsync` | 12.98, 8.69, 8.35 | 11.37, 10.98, 8.36 |
| A rename between shards | 39.0, 24.8, 24.6 | 27.6, 31.0, 21.5 |

## Beside the peers
`a07ead64` and `562b1267` ran in turn, three times each, on RADOS with three replicas, TLS, two gateways and default options. MooseFS followed each night of the first, and JuiceFS each of the second. The seeds were 1 to 3.
The second has all of this release's work, and not only the three changes above.

| The cold night, ms | p50 | p99 | Output, p50 | The mounts' CPU, s | The servers' | Wrong answers |
|---|---|---|---|---|---|---|
| `a07ead64` | 115, 111, 113 | 175, 191, 181 | 52, 50, 50 | 20.3, 20.1, 19.9 | 9.4, 9.1, 9.0 | 0 |
| **`562b1267`** | 110, 103, 113 | 201, 175, 193 | 47, 44, 49 | 19.3, 18.6, 19.5 | 9.6, 9.3, 9.6 | 0 |
| MooseFS | 163, 164, 185 | 212, 230, 457 | 26, 26, 28 | | | 35, 32, 33 |
| JuiceFS | 196, 178, 211 | 251, 252, 346 | 26, 24, 27 | | | 41, 43, 40 |

**The night has hardly changed.** Output gained 3 ms, the p50 is within the noise, and the p99 is no better. The mounts use 4% less processor time, and the servers 5% more.
So the ratios are better than [the last ones](read-path.md#beside-the-peers), 0.81 and 0.91, mostly because this is another machine: `a07ead64` has 0.69 and 0.79 here.

| Seconds | `a07ead64`, once | `562b1267` | MooseFS, once | JuiceFS, once |
|---|--:|---|--:|--:|
| 1,200 tasks within 2 s: p50 | 2.5 | 2.2, 2.4, 2.2 | 5.5 | 8.0 |
| The longest | 4.0 | 3.6, 3.8, 3.7 | 11.3 | 10.5 |
| `git clone` | 3.3 | 3.2, 3.4, 3.5 | 2.5 | 2.3 |
| Creating 3,000 files | 4.9 | 4.8, 4.8, 4.9 | 1.3 | 3.2 |
| Removing them | 4.0 | 3.9, 4.2, 4.0 | 0.64 | 1.9 |
| All steps of `git bigdir bigfile` | 14.9 | 14.8, 15.3, 15.1 | 8.0 | 9.3 |

| One program, ms at the median | RADOS, before | After | S3, before | After |
|---|---|---|--:|---|
| `mkdir` | 1.16, 1.06, 1.09 | 1.09, 1.04, 0.99 | 1.23 | 1.14, 1.15 |
| `unlink` | 1.23, 1.17, 1.31 | 1.11, 1.12, 1.06 | 1.35 | 1.19, 1.30 |
| `rename` | 1.40, 1.49, 1.79 | 1.44, 1.28, 1.32 | 1.68 | 1.55, 1.45 |
| Between shards | 28.1, 29.0, 29.1 | 21.2, 21.3, 18.6 | 60.0 | 46.4, 45.2 |
| An empty file | 1.33, 1.38, 1.47 | 1.20, 1.10, 1.13 | 1.54 | 1.22, 1.36 |
| 1 kB | 2.81, 2.63, 3.09 | 2.42, 2.17, 2.23 | 2.87 | 2.56, 2.45 |
| Its processor time | 4.0, 3.7, 4.4 | 3.2, 3.0, 2.9 | 3.9 | 3.4, 3.2 |
| 1 kB with `fsync` | 2.89, 3.02, 3.00 | 2.42, 2.45, 2.33 | 3.23 | 2.93, 2.99 |
| 200 kB with `fsync` | 9.25, 9.78, 9.30 | 8.40, 8.30, 7.46 | 18.2 | 14.9, 15.8 |

None of our changes touches `mkdir`, `unlink` or a plain `rename`, yet those are 5 to 11% quicker. We do not know why, so that much of the other rows' gains may not be ours. The earlier build ran these just after MooseFS, and the later after JuiceFS.

| Target | Reached, by the medians |
|---|---|
| `mkdir`, `unlink` and `rename` in 1 ms | 1.04, 1.11 and 1.32 on RADOS; 1.15, 1.25 and 1.50 on S3 |
| A small file in 2 ms | 2.2; 2.5 |
| p99 at most half of the better peer's | 0.84 |
| p50 at most a third | 0.67 |
| Three times the tasks, flat out | About twice, by the same estimate as before |
| Everyday work in half the time | 1.9 times as long. Removing files takes six times MooseFS's time |

**All are missed.**

## What lost
Each row is one night of 6 or 8 s on a directory. The two groups ran on two machines.

| The threads that read requests | p50; p99, ms | The mounts' CPU, s |
|---|---|--:|
| As they are | 100; 272, and 108; 232 | 7.1, 7.0 |
| Never poll | 115; 268 | 7.3 |
| Go to their caller's core, with idle priority for each reply, and a timer that frees them | 119; 283, and without polling 111; 254 | 7.7, 7.3 |
| The same at their usual priority | 92; 211 | 6.5 |
| Never poll, and have one Tokio worker behind them | 106; 225 | 6.4 |
| | | |
| As they are | 93; 200 | 8.6 |
| All wait in one `epoll`, which wakes the last to sleep; eight of them; and poll too | 115; 360, 108; 311, and 114; 194 | 11.9, 11.2, 11.0 |
| Wake another only while two programs call | 97; 227, and 109; 186 | 9.9, 9.9 |
| Wake another after 3 requests, and not 16 | 106; 278 | 9.8 |
| Spawn a waiting request's task only once it is woken | 101; 257 | 9.0 |

- **Following the caller** raised the share of requests on one core only from 60% to 70%, since several tasks call at once. Two changes of priority cost 20 µs. Without them it was the best run of its group, by about the noise.
  But that rests on this kernel's habit of waking a thread on its waker's core, and on another [it had gained nothing](request-cost.md#what-we-did-not-do). It would also bind a mount to a core that a render is using.
- **More threads** shorten the queue, and lose more by cold caches: attributes took 25 to 30 µs to serve, and not 18. We had expected them to cut the p99 of the waves.
- **Spinners of idle priority on every core** made the p50 459 ms. The host could not run 32 busy cores.
- **Committing a large first write in place of its mark** (`df42917e`) saves a commit, and no run showed it. The table above was timed with it. Its `fsync` then asks the shard one question, which takes back a third.

## What was not built
| Option | Gain | Why not |
|---|---|---|
| The shard and the mount spin while a commit is under way | Two wakes, or a tenth of a commit | It would treble the shard's processor time for each |
| Links on a runtime with one thread | With one worker the mount answered an `unlink` after 54 µs, and not 88 | 3% of a change, for a second runtime |
| No question to the shard in an `fsync` after a write that went through | A round trip, or a tenth of a small synced file | On a log of objects it makes sure of what the program has only read, and a client does not know the kind of log |
| The create carries the mark, and a timer takes it back | 8 ms of a task, and a commit of a small file's two | The window of H309 would be short, and still open |
| A mark and a warning at once, for a log that is followed | About 8 ms for the tasks whose logs are read most | A follower that also writes would spend the warning, and it would be paid twice |
| A command to prepare leaves once it is committed | One more drain of a rename's four | A participant may then hide names for a coordinator whose store refuses. That needs a model |
| Timeouts that grow with a directory's age | In the first 0.5 s of a night on a directory, tasks made 2,000 requests, and the p99 was 230 to 360 ms where it was otherwise 190. The directories at the top had changed under 2 s before, and [the kernel must ignore a change](attribute-timeouts.md) while a timeout may run | On RADOS the install takes longer than that, so the night does not meet it |
| Buffering a database's writes again | SQLite's bulk loads | [A database that has lost a write needs an operator](marks.md#a-database-loses-no-write-h1303). Each of its writes stays one commit |
