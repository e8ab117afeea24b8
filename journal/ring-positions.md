# io_uring and the position of a descriptor (L201, W201)

The choice below has been [reversed](direct-writes.md): rings are refused where their position would be lost.

## The problem
Three writes by io_uring at offset -1 and an `fsync` succeeded, and only the last was in the file. A read of 30 bytes from a file of 10 gave the file three times. Node.js lost most of what it wrote.

Our writers bypassed the page cache (`FOPEN_DIRECT_IO`). For such a handle Linux takes an asynchronous call straight to `fuse_direct_IO`, which leaves the call's position alone. io_uring copies that position back to the descriptor,
and goes on from it after a short count. Through any other handle the generic code advances it.

| Linux | Loses the position |
|---|---|
| 6.1, 6.12 | With `O_DIRECT` |
| 6.18 (by its source, since 6.13) | Always |
| 7.3 | Never |

We had expected 7.3 to be like 6.18, and found out only by running the cases. So the mount asks no version: it tries a ring on a file of its own (`io/fuse/src/ring_positions.rs`), and a mended kernel pays nothing.

## Why a direct handle cannot be served
- The request of a call at -1 is that of a call whose own offset is the position. Only the ring's entry differs, and that is the program's again once it is submitted.
- To move the position from outside is in vain, since `kiocb_done` overwrites it after our answer.
- A handle's kind is fixed at its `open`, when nothing says whether a ring will ever use it.

So on such a kernel each handle either uses the page cache or refuses rings.

## Options
| Option | Outcome |
|---|---|
| `FUSE_ASYNC_DIO` | Ends the repeats of a short read, but not the lost position |
| Set `O_DIRECT` on the program's file from outside | Not built. The program sees the flag and can clear it, and its first call comes before we could |
| Passthrough to a second file of ours | Not built. `backing_file_write_iter` passes the call on as asynchronous too |
| Answer `FUSE_POLL`, which io_uring sends first, to learn of a ring for free | Not built. It comes after the `open`, and a write that needs a worker polls up to 128 times |
| Page cache only if the opener has a ring | Built, and removed: see the commit "Try page-cache handles only for openers that have a ring". With the ring made after the `open`, all 8 kinds of call without `O_DIRECT` got `EOPNOTSUPP`. An `open` and `close` beside 500 descriptors took 2,981 µs against 48, on a busy machine |
| **Page cache for all but appenders** | All 16 kinds work, whenever the ring is made. It reads nothing from `/proc` at an `open` |

Appenders stay direct, since they need no position, and the page cache would cut their lines at every page. A ring's other calls through such a handle get `EOPNOTSUPP`, after which libuv uses a thread.
The caller's stack shows whether a call is a ring's. Its system call does not, because a thread runs its ring's retries on the way back from any call.

## The stall
At first that option looked hopeless: six contended tests took 417 s against 27 s. It was one stall. A write that covers a part of a new page keeps that page locked until it is answered, and it waits for the other mounts to catch up.
Their catch-up dropped all pages, and so waited at the page of their own such write. A timer ended that after 250 ms, by returning without the wait.

That page has no bytes and gets none, so it need not be dropped. We first meant to find it out from the state of the dropping thread, but a page that is being written back looks the same, and a sync would have missed its stores.
Instead `Fills` keeps which pages may have bytes, and drops cover only those. The notice that raises the size also waits for the last page, so the mount looks at the size instead of waiting for the notice. The timer is gone for writes.

| Two mounts, 120 writes to one file | Direct | Page cache | With `Fills` |
|---|---:|---:|---:|
| 100 bytes each | 0.32 s | 15.2 s | 0.25 s |
| 10,000 bytes each | 0.35 s | 47.7 s | 0.38 s |
| Beside truncates | 0.90 s | 10.6 s | 1.0 s |

The last row took 4.3 s until a catch-up could also go around a locked page after a cut. If the kernel has dropped a page by itself, we still count it as filled. Two writes that meet such pages at once then wait for a read lease. We saw none in 1,200 random calls.

## Cost, on the kernels that need it
µs for a call, as the best of five, in two runs on a busy machine.

| | Direct | Page cache |
|---|---:|---:|
| 80 bytes, `O_APPEND` | 57, 72 | 69, 70 |
| 80 bytes at the end | 45, 61 | 72, 78 |
| 4,000 bytes at the end (two requests) | 76, 86 | 167, 185 |
| 1 MiB, `O_WRONLY` | 629, 811 | 722, 1,080 |
| 1 MiB, `O_RDWR` | 583, 889 | 928, 1,083 |
| 4 KiB read, `O_RDWR` | 50, 51 | 5, 5 |

## What is left
The next paragraph was wrong: the mount can know of a write before its copy, and [that has ended K11](cached-writes.md).

**[K11](bugs/K11-writes-through-the-page-cache.md) reaches these kernels.** A write's bytes are in its page before we hear of it. If the page is dropped and fetched in between, a reader sees them and then the old ones.
The fetch would have to wait for that write. We cannot know of it, except that somebody has the inode's lock, and that may as well be a write which is waiting for the fetch's own page. Nor can we hold the drop back, since the kernel makes its own.
So only a direct handle avoids K11, and only the other kind serves a ring that comes later. We chose to serve it: K11 needs a program that reads the very bytes which it is writing, and no byte of the file is wrong.

After an append at -1 through a direct handle, the position is that append's start. To refuse it would fail every append by io_uring, Node.js's among them.

Before Linux 6.6 a handle with `O_DIRECT` can be mapped for writing, since fio needs that kind of handle. Its writes pass the page cache by, so only K10 reaches it.

A mount that may not use io_uring cannot try it. It keeps direct handles and refuses every ring, for a look at the stack in each call. `-o ring_pages` tells it to use the page cache, and lets any kernel test that.
