# What a cold task still waits for

## The problem
Through real mounts the cold night had a p50 of 79 to 95 ms and a p99 of 155 to 195. The targets are 54 and 100. **They are still missed.**

Times are from idle virtual machines with 32 cores and Linux 6.18, in ms. Counts are from traces (`BATON_LOG=baton_mount=trace`).

| On RADOS, with TLS and two gateways | p50 | p99 | Software | Scene | Textures | Output |
|---|---|---|---|---|---|---|
| `cf406c5c` | 79, 89, 95 | 155, 195, 187 | 24, 72 | 5, 20 | 14, 45 | 45, 69 |
| `0854c95b`, on another machine | 82, 84, 79 | 153, 174, 159 | 22, 56 | 4, 20 | 13, 45 | 40, 64 |
| MooseFS, in turn with that | 161 | 203 | 100, 132 | 7, 12 | 28, 49 | 25, 35 |

Each step has its p50 and p99. MooseFS gave 22 wrong answers. A local directory in memory takes 3.5 and 4.9.

## The requests
| Of a task's 460 to 500 | | Why the kernel must ask |
|---|---:|---|
| Open, flush, release | 178 | Without the flush, a lock taken later would outlast a `close` |
| First lookups, mostly of absent names | 110 | Linux cannot be told that a directory has no other names |
| ACLs | 53 | No reply can carry one, and each renewal of attributes drops it |
| Fetches | 36 | A notice could push small files at `open`. We did not try, since it can wait for a locked page |
| Writes, and their announcements | 72 | [Cached writes](cached-writes.md). Linux 7.3 needs half |
| Attributes | 37 | They time out with the lease |
| Names asked for again | 30 | They need not be |

## What changed
None of these was timed by itself.

| Change | Evidence |
|---|---|
| A directory's times count as gone 200 ms early. In their last 150 ms the kernel could not keep them, so every path through that directory cost two requests | The most requests of any task, in four short nights: 1,531, 1,015, 1,011 and 1,334 before; 852, 773, 827 and 780 after. Such tasks had spent 90 to 150 ms on software |
| Twelve misses with no change among them show that a new directory is being searched, and not filled | Modules asked for again: 26 a task before, and 9 after, on different machines |
| Gateways keep the small blocks that they have stored | A first task waited 33 ms for ten blocks. Yet the p99 of scene and textures has not moved, so **the gain is not shown** |
| Sibling listings come out of packs together | By count, 20 fewer waits for 0.1 MB more. Four mounts are no crowd, so this night does not use it |

## What did not help
A request costs about 75 µs in a night, and 10 in a loop. We took that for the waking of halted cores, and were wrong. Each row is one night of 5 s on a store in memory, unless it has more figures.

| The thread that reads requests | Software, p50 | Task, p50 |
|---|---|---|
| Polls for 60 µs, as it does | 25, 27 | 64, 72 |
| Never polls; polls for 20 µs | 25; 26 | 68; 69 |
| Polls and yields, for 60, 150, 300 and 2,000 µs | 29, 26, 24, 22 | 84, 66, 74, 59 |
| Moves to its caller's core; stays there | 28, 29; 22 | 72, 87; 66 |
| Stays there with idle priority | 24 | 69 |
| Has one Tokio worker behind it | 25 | 69 |
| Never gives memory back | 31 | 85 |
| Is one for each core, by io_uring (`397a3a09`, which has 25 and 63 without) | 19, 23 | 54, 72 |

On RADOS, polling without yielding for 200 and 1,000 µs raised the p50 from 85 to 87 and 101. Polling for 2 ms costs two thirds more processor time.

So even with no core to wake, a request costs 60 µs. The profile is flat, with no function above 5%. Our guess is that caches and predictors are cold after each switch in such a virtual machine.

## What is left
- Half of the median is output, and 11 ms of that one `fsync`.
- A short path for the 300 requests that need only a look at a table. From the profile we expect a tenth.
- The slowest tasks now have a single step of 110 to 160 ms, in textures or output. We have not traced those.

## Other figures, from one run each
Given 1,200 tasks in 3 s, four mounts had a p50 of 1.1 s and a p99 of 2.0, and MooseFS 5.4 and 10.0. That makes about 240 tasks a second against 90, where the target is three times.

| A real shot of six frames, in seconds | Local disk | batonfs | Ratio | Target |
|---|---:|---:|---:|---:|
| Install | 6.8 | 37.1 | 5.5 | 2.5 |
| Textures | 4.3 | 5.6 | 1.3 | 1.2 |
| Render | 6.6 | 9.3 | 1.4 | 1.2 |
| Publish | 1.1 | 2.6 | 2.3 | |
| Remove | 0.4 | 9.9 | 23 | |

The pixels were the same. Installing and removing have not been profiled.
