# The cost of a FUSE request

## The problem
A cold render task makes 440 to 500 requests, and all but about 15 are answered from the mount's memory. They still took 70 to 85 µs each whenever the cores were idle.

All figures are from four cores of a virtual machine with Linux 7.3, whose other cores had a load of 40 to 200. Variants ran in turn. Runs differ by up to a factor of two, so we give each run.

## The roofline
A server that does no work, for an `open`, `fstat`, `read` and `close` of a cached file, which are three requests. Median µs of three runs.

| The server | |
|---|---:|
| Sleeps in `poll` | 133, 101, 25 |
| Moves to its caller's core | 123, 47, 160 |
| Never sleeps | 34, 47, 50 |
| Has a ring for each core | 27, 27, 28 |
| Is pinned to one core with its caller | 24, 23, 24 |

So a request costs 8 to 12 µs at best, and about 30 more for each halted core that must wake. The floor for a task's requests is about 5 ms, and the local disk's whole task takes 3.8.

## What each change gained
Median µs, in two runs. Each pair of rows was measured together.

| | `open` to `close` | 80 bytes appended | 4 KiB appended |
|---|---:|---:|---:|
| Before | 135, 109 | 87, 65 | 102, 73 |
| Polling, and cheaper writes | 70, 77 | 39, 44 | 46, 59 |
| The same, later | 79, 56 | 20, 19 | 27, 34 |
| The deputy off the wait queue | 64, 26 | 15, 14 | 22, 24 |
| The same, later | 26, 32 | 15, 28 | 24, 21 |
| `-o core_queues` | 36, 34 | 15, 14 | 21, 20 |

- **Polling.** The thread on watch asks again for 60 µs before it sleeps, and backs off while that fails. With every core kept busy by other programs we saw no loss: 76 and 97 µs for an `open`, against 98 and 84.
- **Cheaper writes** were not timed apart from polling, except on one core, where polling is of no use: 34 µs fell to 22 for a line. Each write had sent a notice, though only the first of a run has attributes to recall.
  One of 256 bytes or more had opened `/proc/TID/syscall` in seven calls, and now reads it in one. And the client had summed a buffer's extents at each write, which was 8% of the mount's time.
- **The deputy** slept in a `poll` of the connection, for no event. FUSE wakes every such sleeper at each request. We found it only when we profiled a core instead of the mount's process.
- **A request's future** had 24 KB, because the write's future was passed by value through three levels. Its large parts are now boxed. The gain is within the noise: an `open` took 37, 34 and 36 µs before, and 34, 70 and 32 after.

## A queue for each core
This has since been [removed](smaller-mount.md), and H212 with it. [On idle cores](cold-night.md) it gained no more than here.

With `-o core_queues` each request is served on the core that made it. The night's median wait, cold and on a store in memory, was 54 and 45 ms with it, and 64 and 54 without. Before all of this it was 68 and 101.

What the device had given us for nothing:

| Trap | Remedy |
|---|---|
| Requests that wait use a core's slots up | Slots are added as needed, and all but four give their memory back |
| **A new slot takes no request that is already queued** (H212). A test with a frozen mount hung for ten minutes, until we called `statfs` on that core | After adding a slot the mount makes that call itself. So it must be allowed on every core |
| Cores have no common order, on which locks and expiries rely | They wait until every queue has been seen empty |
| An interrupt comes by the device, and can overtake its request | The same wait |
| No interrupt comes for a signal that was sent before we had the request | A request that has waited 50 ms has its thread's signals looked at |
| A side process inherits a ring's memory, which keeps the ring alive. A write that had just got a slot then outlived a killed mount | Rings are not inherited |
| New threads inherit the one core | They take all cores back |

It is off by default, as the kernel's own `enable_uring` is. A queue's thread cannot leave its core, so a program with real-time priority there could stop it while it has one of the mount's locks.
By our reading, a process that is killed while its mount is frozen also waits for the mount, if its request has a slot. Of the cases of known bugs, only H212's has been run with it.

The tests of expiry passed with it, and the POSIX tests but for the traps above; we left the large and the slowest out. Of two recorded histories, seed 9413 kept every promise. Seed 9411 had 17 calls fail.
The three that it printed got `EIO` after all servers were killed. The judge allows that with witnesses, but we had not told it that they are now the default. We did not keep that history, so this is not proven.

## What we did not do
| Idea | Why not |
|---|---|
| Pin the thread on watch to its caller's core | The caller is then woken on another: 124 µs for an `open`, against 118 |
| Keep the callers' cores awake with threads of idle priority | 78 and 93 µs against 53 |
| Huge pages for the mount's heap | The night's median was 56 and 54 ms with them, and 54 and 49 without |
| No `FLUSH` for readers, 56 a task | A lock that is taken later would outlast the `close` of such a descriptor |
| No requests for ACLs, 35 a task | Linux drops a cached ACL with each renewal of attributes, and no reply can carry one |
| No look at a sole writer's call | Only its length shows that a `writev` was not cut. To pass the inode's lock at each recall instead would save about 2 µs |

## What is left
In a night a request takes several times the processor time that it does in a loop, and no function of ours has over 4% of it. Tasks think for 50 ms between bursts, so we take the cause to be cold caches.
Fewer steps for a warm `open` and `close` are the thing to try.
