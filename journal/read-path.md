# The read side of a task's path

## The problem
On an idle machine with 32 cores, the cold night of `c03e9306` with keepers had a p50 of 120 ms and a p99 of 320, and 689 FUSE requests a task. MooseFS had 163 and 215. The targets are a third and a half of those: 54 and 105. **They are missed.**

Counts are from traces of the kernel's requests on a busy machine with Linux 7.3. Times are from an idle one with Linux 6.18, RADOS, three keepers, TLS and two gateways, unless they say otherwise.

## The budget
Requests of a task, at 8 tasks a second on a store in memory.

| | Median | The slowest six | The same, with times on demand | Why the kernel must ask |
|---|--:|--:|--:|---|
| `GETATTR` | 243 | 836 | 297 | At each `open`, `stat` and `read` of a file, and once a lease for a directory |
| `GETXATTR` | 86 | 684 | 167 | Each `GETATTR` drops the ACL, and the next check of permissions wants it |
| `LOOKUP` | 125 | 250 | 232 | Nearly all are the first of an absent name |
| `OPEN`, `FLUSH`, `RELEASE` | 178 | 178 | 178 | |
| `READ` | 38 | 73 | 63 | The first of each page |
| Changes | 43 | 43 | 43 | |

**The 200 requests that 0.3.0 has added** are the price of [files without timeouts](attribute-timeouts.md): a `GETATTR` for each of a task's 43 `fstat`s and 92 `read`s, and a `GETATTR` and a `GETXATTR` for those of its 56 `open`s that used to find the last one's timeout running.

## A directory's times on demand
Linux keeps no attributes of a directory without its times, and a shard withheld those for a read lease after it had been filled. Each step of each path then cost two requests and a look into `/proc`.

Now a shard grants them as soon as it would grant a listing, unless a crowd follows that directory's changes. A client asks again after 16 uses without them, at most 32 times a second.
With it the p99 was 230 ms where it had been 320, and the p50 was as before. Those are nights of 10 and 20 s on two such machines, and not runs in turn.

| Not built | Why |
|---|---|
| Grant them to whoever was refused before, if no name has changed since | A task's walks take a millisecond, so a directory of frames would look still to it. Thousands would then hold what every create must revoke |
| Grant them after a fixed pause | The same for a directory that changes a little less often. The rule for listings already scales with the gaps |

With 2,000 library clients on a busy machine, a create on one shot took 2.4 ms at p50 and 43 at p99 before, and 2.0 and 36 after. The simulator passed 1,960 seeds.

## A reader that skips between packages
A cold task waited 7 to 17 times for a module, mostly with the 400 kB of its neighbours. Such a reply costs the shard 2.2 ms of processor time and the mount about as much. A module alone comes in 0.3 ms.

So neighbours now come at once only if they are no more than 256 KiB or cost at most four round trips, if a pack has them, or if two waits in a row were in one directory. A crowd's reads go by packs, and are as before.
On the busy machine, the first four tasks' waits for modules summed to 107 and 98 ms before, and 43 and 67 after. A night of 6 s has 53 requests a task where it had 46, and they end once the mount is warm.

The first version lacked the 256 KiB, which is what the credit for guesses takes a wait to cost. A story of the simulator with packages of 192 kB then failed.

We did not fetch them in the background. They would stand ahead of the next module on the same link, and ahead of other mounts' creates on the shard.

## Waking
A server that does no work, on Linux 7.3 and nearly idle cores. These are µs for a lookup, in two runs.

| The server | |
|---|---|
| Sleeps | 56, 62 |
| Spins | 26, 32 |
| Is pinned to one core with its caller | 12, 13 |
| Spins with idle priority, so that the kernel wakes the caller on its core | 13, 13 |

That looked like a way to serve each caller on its own core without io_uring, which both kernels have turned off. But in the night it gained nothing that two runs can show. The code is in the commit "Try a reading thread of idle priority, and timeouts for files, to measure them".

| A night of 10 s | p50; p99, ms | Software; scene; textures; output, p50 | FUSE requests | The mounts' CPU, s |
|---|---|---|--:|--:|
| As it is | 116; 231 | 27; 7; 23; 54 | 704 | 10.9 |
| | 136; 229 | 33; 8; 26; 64 | 684 | 11.8 |
| Idle priority, and pinned, while one thread keeps calling | 134; 264 | 29; 8; 27; 66 | 689 | 11.9 |
| | 114; 234 | 23; 6; 23; 56 | 700 | 10.6 |
| The same whoever calls | 122; 285 | 26; 7; 25; 56 | 686 | 10.5 |
| Not pinned | 111; 214 | 24; 7; 22; 56 | 701 | 10.7 |
| **Unsound:** timeouts for files | 94; 224 | 20; 5; 13; 55 | 515 | 9.7 |
| That with idle priority | 102; 219 | 18; 5; 16; 60 | 519 | 9.8 |

We did not check that Linux 6.18 brings the caller to the server's core as 7.3 does, so this may only show that it does not. But [a queue for each core](cold-night.md#what-did-not-help) gained at most a fifth there too.
The real thing would also need a second thread to rescue the first from a caller that goes on to compute, and a way to keep new threads from inheriting its priority.

**Locking the ledger once** was not built. In a loop, all of our own code takes 3.5 µs of a request, and the kernel 5.6 of the mount's time. The night's requests take 75 to 125 µs each.

## Why files still get no timeouts
They would save 180 requests and 20 to 30 ms. We looked for a sound form again.

- **The gaps of W483 can be closed,** if only unchanged files get a timeout of a few ticks, and the answer with a change waits that out.
- **A late start cannot.** Linux counts a timeout from when the caller runs again. If the machine is paused between our answer and that moment, the timeout begins after the lease, and only a race with the deputy ends it. `fstat` and `read` would then join W22. FUSE has no absolute deadline.

## Why ACLs are still asked for
`FUSE_POSIX_ACL` is fixed when a mount starts, and an `ENOSYS` for extended attributes lasts as long as it does. So a mount that has done without could never honour a first `setfacl`, which must work by default. A setting of the file system would save 86 requests, but only for whoever changes it.

## Beside the peers
`c03e9306` and `84bbf238` ran in turn, three times each, with default options and seed 1, and the peers after each run of the second. The first has no keepers by default. The machine was otherwise idle, but in the last round its host took much processor time, which shows flat out.

| The cold night, ms | p50 | p99 | Software; scene; textures; output, in the first run | FUSE requests | The mounts' CPU, s |
|---|---|---|---|---|---|
| `c03e9306` | 285, 218, 257 | 557, 346, 393 | 41; 9; 29; 177 | 668, 668, 675 | 24.8, 21.8, 23.9 |
| **`84bbf238`** | 125, 121, 129 | 197, 191, 211 | 31; 7; 25; 56 | 655, 652, 654 | 21.0, 20.9, 21.5 |
| MooseFS | 163, 156, 150 | 328, 217, 208 | 103; 7; 24; 26 | | |
| JuiceFS | 202, 211, 210 | 397, 643, 317 | 140; 8; 21; 26 | | |

| 1,200 tasks within 2 s; seconds | p50 | The longest |
|---|---|---|
| `c03e9306` | 4.4, 4.4, 4.3 | 7.2, 6.9, 6.8 |
| **`84bbf238`** | 2.4, 2.5, 4.6 | 3.9, 4.3, 6.6 |
| MooseFS | 6.5, 5.9, 9.0 | 11.9, 10.8, 16.4 |
| JuiceFS | 7.9, 8.4, 10.3 | 10.5, 10.8, 12.8 |

batonfs gave no wrong answer. In the cold night MooseFS gave 35 each time, and JuiceFS 40 to 42.

| Target | Reached, by the medians |
|---|---|
| p99 at most half of the better peer's | 0.91, and the ranges overlap |
| p50 at most a third | 0.81 |
| Three times the tasks, flat out | About twice. That is an estimate from the longest wait, the 2 s of arrivals and a task's second of computing |
| Everyday work in half the time | 1.75 times as long: 17.0 s against 9.7, for `git bigdir bigfile` in one run. Removing 3,000 files takes six times MooseFS's time |

**The p50's gain is that of keepers.** `c03e9306` with keepers had 109 to 121 on another such machine, so nothing else shows at the median. Its p99 was 317 to 334 there. Software's p99 fell from 120 to 127 ms to 66 to 80.

One program's changes on RADOS with keepers and TLS took, in ms at p50 and p99 in one run: an empty file 1.54 and 3.1; one of 1 kB 2.85 and 5.1, or 3.00 and 6.6 with `fsync`; a rename 1.53 and 3.2; an unlink 1.10 and 2.6; a `mkdir` 1.08 and 2.3; 200 kB with `fsync` 8.84 and 15.7.

## What stands in the way
- **Reads take 57 ms of the median,** in about 620 requests of which each answers something that only we can know. That alone is above the target of 54.
- **Output takes as long,** nearly all of it in commits that follow each other.
- **Flat out, one directory's lock is the limit.** Linux holds it through a create's lookup and commit, so a mount adds about 300 names a second to a shot's frames. With 1,200 tasks in 3 s, output's p99 was 2.9 s of the task's 3.5, and each mount used one core.
- **A path through `.snapshot`** asks for every step. Reading 763 files there takes 12,300 requests, against 6,200 in the live tree.
- **A cold `ls -l`** takes one `GETATTR` and one `GETXATTR` for each file, for the reasons above. **A cold tile** takes two requests and one round trip to a gateway, where JuiceFS reads its store directly.
