# Threads for a busy shard's sockets, and why they were taken out

The code is commit 9aa507d5.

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
