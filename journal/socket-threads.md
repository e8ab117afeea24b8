# Threads for a busy shard's sockets

The first design, commit 9aa507d5, was taken out. [The second](#the-second-design-errands) is in use.

## The problem
One thread ran a shard's core and all of its clients' sockets. In `bench night --only shot` with TLS, 39% of that thread was the kernel's, and a wave needs four times the tasks that it managed.

## The options
- **All sockets on other threads, always.** Every request would cross threads twice, also a lone client's. And the rules by which credentials share time and memory would have to be written again, for several threads. Not built.
- **Whichever thread reads a request runs the core.** No hop, but the watchdog and the quarantine know a shard by its thread. Not built.
- **Only the sends move.** An earlier trial saved 20%.
- **Links are lent while they are a crowd.** Built. The socket threads (`host/sockets.rs`) do only the plain case. A long message, a backlog, an error or a credential without room brings the link back to the old code, which has all of the limits.
  `host/crowds.rs` decides who is lent, so a small cluster starts no thread, and a flood's queue is never another credential's. The same threads flush a revocation to thousands of idle links, for which threads used to be started each time.

## Figures
Servers and load shared four cores of a busy machine, so more threads had no more cores to use. Single runs.

| `night --only shot --clients 1000 --tasks-per-second 200 --seconds 8` | Busiest thread, ms a task | Servers' CPU, s | p50, ms | p99, ms |
|---|---:|---:|---:|---:|
| Before | 1.68 | 8.4 | 21 | 177 |
| Three threads that never rest | 1.33 | 10.3 | 24 | 139 |
| ... that rest for 200 µs | 1.28 | 10.8 | 27 | 165 |
| ... for 500 µs | 1.12 | 9.0 | 79 | 594 |
| One thread, 500 µs | 0.91 | 6.6 | 78 | 573 |

`rate --clients 2160 --unspread` on one server went from 30,000 to 51,000 requests a second, at the same 32,000 for a CPU-second.

We had expected the thread's time to halve. It did not, because **the time for a task depends on the load:** a thread that sleeps between requests pays for a wake-up, an append and cold caches each time. Saturated, the old code took 0.79 ms.
Longer rests improve that figure and make tasks wait longer, so the rest is only 100 µs.

## Why they were taken out
With 2,000 clients and 300 tasks a second, which saturates the four cores, the thread took 0.47 to 0.78 ms a task, and 0.86 to 1.12 with the threads switched off.
But **four of ten runs with them reported stale reads** of unsynced bytes, and a fifth had `EIO`s. None of four runs without them did, though those were as slow or slower. Nor did two with a read lease of 8 s.

That fits healthy writers being taken for silent, but we did not find where their messages waited. Sampled with `ss`, no byte lay unread in the server's sockets for a second, and about as many clients' sockets lagged as the night freezes on purpose.
A first sampling showed lags of 15 s at the server, which did not recur once sockets were told apart by more than their ports. So the delay is probably inside a process: in a link's queue, a batch that is not dispatched, or a starved client.
The runs are few, and may only differ by chance. To try again, log each link's longest wait from read to visit, and give the socket threads a watchdog.

Three more runs after their removal had no stale read. But two collapsed, with median waits of 29 and 37 s, and one of those gave `EIO`s. So that collapse is not the threads'. It is not traced either.

## Listing a busy directory
Granting every settled name and inode of a directory that is being filled took 7% of the thread, for listers who then opened four files. Such a listing now grants nothing.
That alone would cost `ls -l` a request for each file, so a client that has looked up 32 names since its last page gets the grants again.

A task's flushes were to travel with its releases. They do already: a closed file's last flush carries its release.

## The second design: errands
The stale reads and the collapse were [not the threads' doing](bugs/H209-overload.md). We still did not bring the first design back, since it needed a rule for who is a crowd, and a protocol to get a link back.

Now the shard's thread keeps watching every socket. When four links of one credential wait at once, it sends each on an errand: one flush and one read, by the same code that it would run itself (`host/socket.rs`). There is no mode, so a lone request never crosses a thread.

Single runs on 32 cores that lost much time to their host, with TLS and the store in memory. "After" also has H209's longer turns and the change for fanout below.

| | Before (397a3a09) | After (2842f7b2) | ... with fat LTO and one codegen unit |
|---|---:|---:|---:|
| `night --only shot --clients 2000 --tasks-per-second 560`, whose waves are 2,800 a second: p50, p99, ms | 3,047, 21,365 | 122, 926; 99, 623 | 133, 696 |
| ... the busiest thread, ms a task | 1.04 | 0.75; 0.76 | 0.69 |
| `night --only software --clients 4300 --tasks-per-second 600`: the same | 0.55 | 0.35 | 0.37 |
| `rate --clients 2160 --unspread`: requests a second | 27,100 | 58,200 | 71,200 |
| ... for a CPU-second | 26,000 | 20,300 | 23,000 |
| `fanout --clients 4300`: the longest write, ms | 2,076 | 194 | 265 |
| `fanout --clients 10000`: the median write, ms | an error | 823 | 819 |
| Time to build, s | | 173 | 614 |

By themselves, on four busy cores, errands took the saturated shot's thread from 0.82 to 0.68–0.74 ms a task. They cost some processor time in all, for waking threads. LTO gains a tenth for three and a half times the build, so it is off.

### Where the time goes now
- **The shot's thread:** the core 60%, store operations 7%, sending to the witnesses 7%, its own reads and flushes 7%, waking the socket threads 4%. In the core nothing takes more than 3%. Of the whole, 17% is in B-trees and 10% in allocation. So moving the store and the witnesses off it could gain a seventh, and we left them.
  A task makes 16 requests, so 0.25 ms would be 16 µs for each, and the core alone takes about 27.
- **A lookup:** the socket threads alone take 17 µs, half of it in the kernel's send over loopback. So 58,000 for a CPU-second is the roofline of one packet each way, even with a core that costs nothing.

### What lost
**Rests between slices** while a crowd is talking, so that the thread is not woken for each packet (88054aac). With 250 µs: 1.36 ms a task before and after, and 26,600 and 24,600 lookups for a CPU-second. With 500 µs and a smaller crowd, 1.29 and 1.39 ms. Lookups then rose from 25,300 to 30,200, but with larger batches too, and on a noisy machine.

### What was not built
- **Spreading a shot's subdirectories during its wave.** A job's 2,000 tasks start within 0.7 s. A move under such load paused for 100 to 1,000 ms, and sends a notice and a redirect to every client.
- **Stripes.** A frame's rename into place would mostly cross them, and become a transaction. On separate machines the full server was short of packets before its shard's thread was full.

## One round less for a crowd's writer (H204)
A write and its sync made three rounds with all readers: the revocation, a `CatchUp` in the place of a `Warn`, and the sync's `CatchUp`. Now the shard refuses to warn a crowd. The writer commits first, so that one `CatchUp` does for both (bedaca17). Its time was not measured alone.

With 10,000 readers the rounds wait behind the readers' own requests, since none may cache while the writer holds the file. To put those off would speed the writer up and slow every task that reads the file, so we did not.
