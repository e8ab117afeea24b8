# Writes through the page cache (L204, K11)

All of this has been [deleted](direct-writes.md).

## The problem
On the kernels that [lose io_uring's position](ring-positions.md), and with `-o loose_mappings`, Linux copies a write into its pages before it sends it. [The check](check-of-the-rules.md) found two consequences.

- **L204.** The copy replaces a mapping's stores. If the write then fails, they are gone, and `fsync` succeeds.
- **K11.** A reader sees the copy. If the page is dropped and fetched before the file has the write, or the write fails, it sees the old bytes again.

## A wrong belief
We had written that the mount cannot know of a write before its copy. It can. Before each cached write Linux asks whether the file has capabilities to remove, with the inode locked.
`HANDLE_KILLPRIV_V2` lets it remember the answer, and we had asked for that to save the request. Without it the request **announces** the write, and names its thread.
Linux ignores an error in the answer. But if we say that there are capabilities, it asks us to remove them, and that error fails the write, with any number that we like and before a byte is copied.

Linux then no longer marks the writes that cost a file its setuid bit. We overlooked that at first (W216); the mount now takes the bit at the announcement.
Direct handles make no such request. A kernel that needs no cached writes keeps `HANDLE_KILLPRIV_V2`, and pays nothing.

## Options
| Option | Outcome |
|---|---|
| Direct handles unless the opener has a ring | Not built again. fio opens `O_RDWR`, so both bugs would stay on its kind of handle, and a ring that is made later would be refused |
| Report a loss whenever a cached write fails | Not built. It ends the silence and not the loss, and a full store would raise false alarms |
| Hold the inode's lock during our drops | Not built. Linux drops pages by itself at a new mtime, and at each `mmap` of a direct handle, with no request |
| Lay a write that is in hand over the fetch | Not built. If its answer is late, that hides another mount's later write |
| Never refuse, only keep | Not enough alone: nothing would bound what a full store makes the mount keep, and a `write` would never give `ENOSPC` |
| **Refuse at the announcement, keep after it, and have reads wait** | Chosen |

## The rules
1. At the announcement the mount makes the checks that can fail a write: the caller, the generation, lost locks, kept writes and the right to buffer. It takes that right again before each answer that more bytes may follow, and keeps it until they are in the file.
   At first it did so only for the first piece, and seed 9301 met a second piece that a full store left no way to keep.
   Then it let other mounts go first between pieces too, with a page locked that they needed: a contended writer made 107 writes in 20 s. It now makes 703, against 785 before all this.
2. A piece that fails all the same is kept as a mapping's stores are, also if its caller was killed. If the right has gone and the store is full, it waits for room. If it cannot be kept at all, as after an expiry, it is reported as a lost write.
   Neither rule asks the store while no handle of the file can read its pages, so a plain writer's errors are as they were. An append lies beyond the kernel's size, and may simply fail.
3. A fetch or a direct read waits for the writes that were announced before it: until the thread's next piece has come, the inode's lock has been passed, or the thread is seen asleep outside a write. It then waits for the pieces that overlap it.

The write may be waiting for the fetch's own page, which its stack shows. A readahead then fails, which frees its pages. A fetch of one page goes on if no later page is locked, since a write copies in order.
We first knew that wait by `__filemap_get_folio`. Linux 7.3 also locks a piece's pages after its answer, and seed 9112 hung there.
Seed 9301 hung too (H208): a fetch waited for a writer that had long ended, while an append had the lock and waited for the fetch. So whoever is known to have the lock ends all other writes. A thread that has ended, or is seen running outside a write, counts no more either.
A write that waits for a buffer elsewhere holds the fetch up, and after 30 read leases the fetch fails.

## What no file system behind FUSE can mend
- **A write whose buffer is a mapping of a page that a running write has changed.** If that page is dropped in between, the writer fetches it itself. To wait is a deadlock, and to fail gives `EFAULT` to every write from a mapping of its own file, since the request does not say what has been copied. So it is answered. This is a `memcpy` between ranges that overlap.
- **A write that is killed between its copy and our reading of its request.** Linux takes the request back, so we never get the bytes, and it marks the pages as unread. The dying process's `close` writes their stores back, unless another process has them fetched first.
- **Which page a blocked write is waiting for** is not shown. We take it to be the last that a request has locked. A thread that has locked a later one and lost its processor before its request would deceive us, if the earlier page had also been dropped and fetched within that one copy.

### Whether that guess can go
Take a fetch of page A, while a write sleeps at a page's lock. In one history it waits for A. In the other it has copied into A, A has been read and dropped, and it waits for a later page whose holder is starved.
Requests, stacks and `/proc` are the same in both. To wait is a deadlock in the first, to fail gives `SIGBUS` there with no fault, and to answer shows old bytes in the second. So **no rule is right while one request can carry several pages.**

| Attempt | Outcome |
|---|---|
| Pass the locks of all later pages by a notice, and see that the writer has slept on | Not built. An unlock wakes one waiter, so the writer can sleep behind a starved one, at a page that has left the file. It is a rarer guess, and drops good pages |
| Answer only if A cannot have been dropped during this copy, and otherwise fail | Not built. Each write changes the mtime, at which Linux drops all pages for the next `read`. So one reader beside one writer would get errors |
| Fail the fetch, and have a tracer repeat the reader's call | Not built. A fault inside another call cannot be repeated, and a ring's worker cannot be traced |
| Take the write's range from `/proc` | It settles only the last page, and nothing for a ring |
| **One page in each request,** by leaving `BIG_WRITES` out of the handshake | By our reading it ends the guess, and the first item above too: a write that sleeps has copied nothing. But 512 MiB took 4.4 and 4.5 s, against 0.86 and 0.81. `cp -a` of 4,300 small files took 5.0 and 4.4 s, against 5.0 and 6.2 |

Those are single runs in turn, with `ring_pages`, on a busy machine. Speed alone would be no reason to keep a wrong answer. But **that fix breaks the bound of 4 s, with no fault,** once another mount has the file open.

| Seconds for one `write` of 16 MiB, while another mount | As it is | One page in each request |
|---|---:|---:|
| Does nothing | 0.06 | 0.21 |
| Has the file open | 0.12 | 13.1 |
| Reads it | 0.13 | 9.7 |
| Writes it | 0.15 | 8.7 |

So the guess stays. Its failure has never been seen, needs a program that reads the bytes which it is writing, and leaves the file right.
The second item stands, since those bytes never reach us.

## The other two limits of these handles
**K10 with `O_DIRECT`, before Linux 6.6.** Such a handle must use the page cache, or fio's rings would be refused, and `mmap` sends no request. So the mount now fails the fetches of a process that has the file mapped shared and writable, which gives `SIGBUS`.
A page that another process has fetched is mapped with no request at all, so K10 can still reach that.

**W4: after a ring's append at -1, the position is the append's start.** The position is written after our answer, from a value that a direct handle never advances, so the mount cannot set it. A cached handle would advance it, but would cut each append at a page's end, and a ring's bytes cannot be read ahead to join them.
The request is also that of an append with an offset of its own, so to refuse it is to refuse every append by io_uring.

## Tests
`failed_write_discards_stores`, its twin under Linux 6.1, and `mapping_goes_back_during_a_write_through_the_page_cache`. The first and the last failed before the change.
`fetch_waits_for_a_writer_that_has_ended` (H208) and `cached_write_keeps_a_setuid_bit_that_another_mount_has_set` (W216) each failed before their fix. These four also pass under Linux 6.18.
`o_direct_gets_a_loose_mapping_without_the_option` shows the refusal under 6.1.

With `ring_pages`, the recorded histories of seeds 9109, 9112 and 9301 kept every promise once the faults that they had found were mended, and those of 12005, 9377 and 9412 after H208's fix.
